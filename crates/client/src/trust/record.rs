//! The newest checkpoint that any process in a folder has stored.
//!
//! It is one sector that is written in place, which takes microseconds, so it can be stored before
//! every reply. It can show that something was lost, but never that nothing was: the file may be a
//! copy, or lack a reply that could not be stored.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kedge_trust::{Checkpoint, Fingerprint};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::files::open_own;
use super::state::State;

const SECTOR: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    /// With `decisions`, whose replies may be delivered.
    identity: Fingerprint,
    decisions: u64,
    pub(super) checkpoint: Option<Checkpoint>,
}

impl Record {
    /// What `found` becomes under `state`. Only a person's later decision drops its checkpoint.
    pub(super) fn under(state: &State, found: Option<Self>) -> Self {
        let found = found.filter(|found| found.decisions >= state.decisions);
        Self {
            identity: state.identity,
            decisions: state.decisions,
            checkpoint: found.and_then(|found| found.checkpoint),
        }
    }

    /// Whether another process has gone on from `state`.
    pub(super) fn is_beyond(&self, state: &State) -> bool {
        (self.decisions, !state.has_held(self.identity)) > (state.decisions, false)
    }
}

pub(super) fn path_beside(state: &Path) -> PathBuf {
    state.with_added_extension("seen")
}

/// `None` if it is missing or damaged.
pub(super) fn read(path: &Path) -> Option<Record> {
    let mut sector = [b' '; SECTOR];
    let length = File::open(path).ok()?.read_at(&mut sector, 0).ok()?;
    serde_json::from_slice(&sector[..length]).ok()
}

/// Gives the file, which is not synced yet.
pub(super) fn write(path: &Path, record: &Record) -> io::Result<File> {
    let mut fields = json!(record);
    // A client of release 0.4.0 in the same folder needs these, and then follows no possible loss.
    (fields["shared"], fields["synced"], fields["boot"]) = (json!(true), json!(false), json!(""));
    let mut sector = serde_json::to_vec(&fields)?;
    sector.resize(SECTOR - 1, b' ');
    sector.push(b'\n');
    let file = open_own(path, OpenOptions::new().write(true))?;
    file.write_all_at(&sector, 0)?;
    Ok(file)
}
