//! The identities that an operator has put in a certificate's file, by recovering or by accepting.
//!
//! In that very folder, each is a person's decision. A bank is told of a payment that a recovery
//! loses, and is then given a copy of the operator's folder. With the operator's decision, it would
//! pay on. So each names the inode of its list, which no copy has.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use kedge_trust::{Fingerprint, Halt, Link, Seqno};
use serde::{Deserialize, Serialize};

use super::Stop;
use super::files::open_own;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Publication {
    identity: Fingerprint,
    inode: u64,
    /// What this step or an earlier one in the list admits: the loss that reaches furthest back.
    pub(super) admits: Option<Stop>,
}

impl Publication {
    /// The last line for `identity` in the list beside `certificate`.
    pub(super) fn of(identity: Fingerprint, certificate: &Path) -> Option<Self> {
        let all = all_in(&published_beside(certificate));
        all.into_iter().rfind(|it| it.identity == identity)
    }

    /// Whether it was made beside `certificate`, and not in a folder of which this is a copy.
    pub(super) fn is_made_at(&self, certificate: &Path) -> bool {
        (published_beside(certificate).metadata()).is_ok_and(|it| it.ino() == self.inode)
    }
}

/// It is hidden, so that no pattern which hands out the certificate takes it along.
pub fn published_beside(certificate: &Path) -> PathBuf {
    let name = certificate.file_name().unwrap_or_default().display();
    certificate.with_file_name(format!(".{name}.published"))
}

/// Lists `identity`, to which `link` leads, before it is put in `certificate`. Blocks.
pub fn publish(certificate: &Path, identity: Fingerprint, link: Option<&Link>) -> io::Result<()> {
    list(certificate, identity, link.and_then(Halt::claimed_by)).map(drop)
}

/// Lists `identity`, the way to which has `admitted` so much. Blocks.
pub(super) fn list(
    certificate: &Path,
    identity: Fingerprint,
    admitted: impl IntoIterator<Item = Halt>,
) -> io::Result<Publication> {
    let path = published_beside(certificate);
    let earlier = all_in(&path).pop().and_then(|it| it.admits);
    let admitted = (earlier.iter().map(Stop::halt))
        .chain(admitted)
        .min_by_key(|it| it.lost_after().unwrap_or(Seqno(u64::MAX)));
    let mut file = open_own(&path, OpenOptions::new().append(true))?;
    let publication = Publication {
        identity,
        inode: file.metadata()?.ino(),
        admits: admitted.map(|it| Stop::new(&it, identity, String::new())),
    };
    // The line's end comes first, so that one which a crash has cut short spoils no other.
    file.write_all(format!("\n{}", serde_json::to_string(&publication)?).as_bytes())?;
    file.sync_all()?;
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(publication)
}

fn all_in(path: &Path) -> Vec<Publication> {
    let bytes = std::fs::read(path).unwrap_or_default();
    let lines = bytes.split(|it| *it == b'\n');
    lines.flat_map(serde_json::from_slice).collect()
}
