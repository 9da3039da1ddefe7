//! Writes fresh sidecars for a directory's snapshots, from segment summaries alone.

use std::io;
use std::sync::Arc;

use kedge_reader::{Meter, Window, prefetch};
use kedge_store::{Disk, FileSource, InFile, Tail, snapshot};
use kedge_trust::Anchor;
use serde::Serialize;

use crate::anchored::AnchoredLedger;
use crate::candidate::{Candidate, Unused};
use crate::progress::{Phase, Progress};
use crate::{Error, Rejected, Sources};

/// Each sidecar weighs 1, so this bounds how many wait to be written.
const SIDECARS: Window = Window {
    readers: 16,
    bytes: 64,
};

/// What [`write_sidecars`] did.
#[derive(Clone, Debug, Serialize)]
pub struct SidecarsWritten {
    pub written: u64,
    /// The snapshots that the anchor's ledger does not vouch for. Their sidecars are left alone.
    pub rejected: Vec<Rejected>,
    pub bytes_read: u64,
}

/// Gives every snapshot on `disk` a sidecar that leads to `anchor`, whose log is `tail`.
/// Each is verified before it is written. `sources` hold the sealed ledger.
pub fn write_sidecars(
    disk: Arc<dyn Disk>,
    sources: &Sources,
    anchor: &Anchor,
    tail: &Tail,
    progress: &Progress,
) -> Result<SidecarsWritten, Error> {
    let meter = Meter::default();
    let candidates =
        Candidate::list(&Sources::one(disk.clone() as Arc<dyn FileSource>).metered(&meter));
    let ledger = AnchoredLedger::open(&sources.metered(&meter), anchor, tail)?;
    let make = |candidate: &Candidate| -> Result<Vec<u8>, Rejected> {
        match candidate.collect(&ledger, &candidate.read()?.0.receipt) {
            Ok((sidecar, _)) => Ok(sidecar.to_bytes()),
            Err(Unused::Ledger(gap)) => Err(candidate.reject(gap.code(), gap)),
            Err(Unused::Rejected(rejected) | Unused::BadSidecar(rejected)) => Err(rejected),
            Err(Unused::Ahead | Unused::Unrecorded(..)) => {
                unreachable!("only loading looks at the cut")
            }
        }
    };
    progress.begin(Phase::CheckingSnapshots, candidates.len() as u64);
    let mut done = SidecarsWritten {
        written: 0,
        rejected: Vec::new(),
        bytes_read: 0,
    };
    prefetch(
        &candidates,
        SIDECARS,
        |_| 1,
        make,
        |sidecars| {
            candidates
                .iter()
                .zip(sidecars)
                .try_for_each(|(candidate, sidecar)| {
                    match sidecar {
                        Ok(bytes) => {
                            let name = snapshot::sidecar_name(candidate.name());
                            replace(&*disk, &name, &bytes)
                                .in_file(&name)
                                .map_err(|error| Error::storage(&*disk, error))?;
                            done.written += 1;
                        }
                        Err(rejected) => done.rejected.push(rejected),
                    }
                    progress.advance(1)
                })
        },
    )?;
    progress.begin(Phase::Done, 0);
    Ok(SidecarsWritten {
        bytes_read: meter.bytes(),
        ..done
    })
}

/// Neither atomic nor synced: a sidecar that a crash loses or tears is only collected again.
/// The old file is removed rather than overwritten, since a backup may share it by a hard link.
fn replace(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => disk.create(name)?.append(bytes),
    }
}
