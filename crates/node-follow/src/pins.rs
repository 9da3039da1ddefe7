//! Where a node's last step began, kept so that it can cross to a successor that supersedes that step.

use kedge_store::{Disk, read_doubled_note, write_doubled_note};
use kedge_trust::{Fingerprint, Followed, Parent};

const NOTE: &str = "parent";

/// What was noted on the way to `identity`. Blocks.
pub fn read_parent(disk: &dyn Disk, identity: Fingerprint) -> Option<Parent> {
    let json = read_doubled_note(disk, NOTE).ok()??;
    let (of, parent): (Fingerprint, Option<Parent>) = serde_json::from_slice(&json).ok()?;
    parent.filter(|_| of == identity)
}

/// Without the note, only a person can make the node cross. Blocks.
pub fn write_parent(disk: &dyn Disk, followed: &Followed) {
    let note = (followed.anchor().fingerprint(), followed.pins().parent);
    let json = serde_json::to_vec(&note).expect("it is plain data");
    if let Err(error) = write_doubled_note(disk, NOTE, &json) {
        tracing::warn!("{error}");
    }
}
