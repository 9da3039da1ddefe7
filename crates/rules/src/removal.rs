//! When a replica may leave. One that has left erases its keys, and its disk then serves nobody.

use std::collections::BTreeMap;

use kedge_books::{Change, Directory};
use kedge_history::{Holdings, Seqnos};
use kedge_store::ReplicaId;
use kedge_trust::Seqno;

use crate::keepers::unattended::FEWEST_SEATS;
use crate::quorum::Quorum;

/// Whether a majority of those `staying` have `within_reach` all history up to `sealed` that the
/// leaver has: on their disks or, under a budget, in an archive that they have found at work. Those
/// that did not answer are left out.
///
/// A service's only replica is replaced. The new one votes as soon as it has a snapshot, the old
/// one erases its keys, and no node can read an earlier payment.
pub fn is_handed_over(
    leaver: &Holdings,
    sealed: Seqno,
    staying: &Quorum,
    within_reach: &BTreeMap<ReplicaId, Seqnos>,
) -> bool {
    let owed = leaver.may_hold(sealed);
    let has_all = |held: &Seqnos| (owed.clone() - held).is_empty();
    staying.may_commit(|id| within_reach.get(id).is_some_and(has_all))
}

/// Whether `changes` would leave the service with no replica, and so with nobody to undo them.
pub fn leaves_no_replica(directory: &Directory, changes: &[Change]) -> bool {
    let mut after = directory.clone();
    for change in changes {
        let _the_executor_judges_that = after.apply(change);
    }
    after.replicas().len() == 0
}

/// Whether `changes` take a replica of `before` for a spare, and leave too few `after` them.
///
/// The removal of two spares is approved. An unattended recovery seats them and a third, and the plan
/// then leaves one voter.
pub fn mistakes_replicas(before: &Directory, changes: &[Change], after: &Directory) -> bool {
    let is_seated = |change: &Change| matches!(change, Change::RemoveSpare { name } if before.replica(name).is_some() && after.replica(name).is_none());
    after.replicas().len() < FEWEST_SEATS && changes.iter().any(is_seated)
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
