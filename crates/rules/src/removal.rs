//! When a replica may leave. One that has left erases its keys, and its disk then serves nobody.

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::{Change, Directory};
use kedge_history::{Holdings, Seqnos};
use kedge_store::ReplicaId;
use kedge_trust::Seqno;

use crate::quorum::Quorum;

/// Whether a majority of those `staying` have, on their disks or in the archive, all history up to
/// `sealed` that the leaver has. Those that did not answer are not in `holdings`.
///
/// A service's only replica is replaced. The new one votes as soon as it has a snapshot, the old
/// one erases its keys, and no node can read an earlier payment.
pub fn is_handed_over(
    leaver: &Holdings,
    sealed: Seqno,
    staying: &Quorum,
    holdings: &BTreeMap<ReplicaId, Holdings>,
) -> bool {
    let owed = leaver.may_hold(sealed);
    let lacks = |held: &Holdings| -> Seqnos { owed.clone() - &held.within_reach() };
    staying.may_commit(|id| holdings.get(id).is_some_and(|held| lacks(held).is_empty()))
}

/// Whether `changes` would leave the service with no replica, and so with nobody to undo them.
pub fn leaves_no_replica(directory: &Directory, changes: &[Change]) -> bool {
    let mut names = BTreeSet::from_iter(directory.replicas().map(|replica| &replica.name));
    for change in changes {
        match change {
            Change::AddReplica(replica) => _ = names.insert(&replica.name),
            Change::RemoveReplica { name } => _ = names.remove(name),
            _ => {}
        }
    }
    names.is_empty()
}

/// Whether going from the voters `now` to `next` gives up the means to reopen after a restart.
///
/// Five replicas recover while one is down, and another is removed. A third crashes, and the late
/// one returns. Four voters need four disks for a roll call, and the late one's does not count.
pub fn leaves_too_few_disks(
    now: &Quorum,
    next: &Quorum,
    counts: impl Fn(&ReplicaId) -> bool,
) -> bool {
    now.outlasts_a_rollback(&counts) && !next.outlasts_a_rollback(counts)
}
