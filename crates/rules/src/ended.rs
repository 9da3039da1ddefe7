//! What becomes of a node's log once its identity has ended.
//!
//! Two disks are rolled back, and a recovery counts them while the two good ones are away. Its link
//! says that nothing was lost. The good two return, take the new certificate, and clear away the only
//! copies of 500 acknowledged payments.
//!
//! So a log is compared with the ledger that went on, by roots, before any of it is given up. The
//! finding stops the service only on the word of one of its replicas, about the log that this one
//! wrote itself. A retired key's signature alone authenticates nothing.

use kedge_trust::{Checkpoint, Seqno};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Fate {
    /// The ledger holds all of it.
    Held,
    /// The rest was not known to be committed, and the recovery was sure that it was not.
    Uncommitted,
    /// The operators accepted the loss of the rest.
    WrittenOff,
    /// Committed transactions are gone, and no link admits it.
    Hidden,
}

/// The last of a log's block `ends` that the ledger `holds`. Whatever holds one holds those before.
pub fn last_shared(
    ends: &[Checkpoint],
    mut holds: impl FnMut(Checkpoint) -> bool,
) -> Option<Seqno> {
    let held = match ends.last() {
        Some(last) if holds(*last) => ends.len(),
        _ => ends.partition_point(|end| holds(*end)),
    };
    ends[..held].last().map(|end| end.seqno)
}

/// Of a log that is `committed` so far and ends at `last`, and that the ledger holds up to `shared`.
/// A loss was `accepted` after that seqno, if one was.
pub fn fate(shared: Seqno, (committed, last): (Seqno, Seqno), accepted: Option<Seqno>) -> Fate {
    match accepted {
        _ if shared >= last => Fate::Held,
        Some(after) if shared >= after.min(committed) => Fate::WrittenOff,
        None if shared >= committed => Fate::Uncommitted,
        _ => Fate::Hidden,
    }
}

/// Whether a link since an identity records the loss of what followed `shared` in it. `accepted` has
/// what each of those links does record, and is empty if the identity is no ancestor.
pub fn is_recorded(shared: Seqno, accepted: impl Iterator<Item = Option<Seqno>>) -> bool {
    accepted.flatten().any(|after| after <= shared)
}

/// Whether the identity is an ancestor, and its loss is not [recorded](is_recorded).
pub fn is_unrecorded(shared: Seqno, accepted: impl Iterator<Item = Option<Seqno>>) -> bool {
    let mut accepted = accepted.peekable();
    accepted.peek().is_some() && !is_recorded(shared, accepted)
}
