//! What a mirror last knew of the service, for when it has no books and no replica answers.
//!
//! A mirror that restarts in a disaster must still know its operators, to answer their recovery, and
//! must still tell banks where the service has gone.

use std::collections::BTreeMap;

use kedge_books::{Directory, Member, Principal};
use kedge_store::{Disk, read_doubled_note, write_doubled_note};
use kedge_trust::{Fingerprint, Lineage, Seqno};
use serde::{Deserialize, Serialize};

const NOTE: &str = "known";
/// Callers from further back are answered once the books are open.
pub(super) const NOTED_STEPS: usize = 32;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Known {
    /// The identity and seqno of the directory from which the next three come.
    pub as_of: Option<(Fingerprint, Seqno)>,
    pub keys: BTreeMap<Fingerprint, Principal>,
    pub mirrors: Vec<Member>,
    pub spares: Vec<Member>,
    pub lineage: Option<Lineage>,
    /// Its own, for HTTPS.
    pub certificate: Option<Vec<u8>>,
}

impl Known {
    pub fn read(disk: &dyn Disk) -> Self {
        let read = || -> Result<_, Box<dyn std::error::Error>> {
            let note = read_doubled_note(disk, NOTE)?;
            Ok(note.map(|json| serde_json::from_slice(&json)).transpose()?)
        };
        let known = read().inspect_err(|error| tracing::warn!("{NOTE}: {error}"));
        known.ok().flatten().unwrap_or_default()
    }

    /// Blocks.
    pub fn write(&self, disk: &dyn Disk) {
        let json = serde_json::to_vec(self).expect("it is plain data");
        if let Err(error) = write_doubled_note(disk, NOTE, &json) {
            tracing::warn!("{error}");
        }
    }

    /// Whether this is from later than books that stand at `seqno`, as after a restart.
    pub fn is_after(&self, identity: Fingerprint, seqno: Seqno) -> bool {
        (self.as_of).is_some_and(|(under, noted)| under == identity && noted > seqno)
    }

    pub fn take(&mut self, as_of: (Fingerprint, Seqno), directory: &Directory) {
        let keys = directory.keys().map(|(key, holder)| (*key, holder.clone()));
        (self.as_of, self.keys) = (Some(as_of), keys.collect());
        self.mirrors = directory.mirrors().cloned().collect();
        self.spares = directory.spares().cloned().collect();
    }
}

/// Whether no word for the last step is still to come.
pub(super) fn is_whole(lineage: &Lineage) -> bool {
    !lineage.lacks_last_succession() && !lineage.awaits_opened()
}
