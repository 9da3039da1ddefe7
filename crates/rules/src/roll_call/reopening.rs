//! Whether a roll call that has enough disks may reopen the service under the same identity.
//!
//! [`roll_call`](crate::roll_call) counts the disks and chooses the log. This weighs what lies
//! outside them: the replicas' [`Marks`].

use std::collections::BTreeMap;

use kedge_store::ReplicaId;

use crate::marks::Marks;
use crate::roll_call::Presence;

/// What the marks show of the candidate's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reopening {
    /// It has all that they tell of.
    Whole,
    /// It lacks something that an absent or running node may have.
    WaitForOthers,
    /// Every disk was put back, and whoever does that means them to reopen.
    RolledBack,
    /// The same, but to before a change of the operators.
    ///
    /// A stolen operator's key is revoked, and every disk is put back to before that. The service
    /// would obey the thief again, whereas a recovery takes the operators from the notes.
    NeedsRecovery,
}

pub fn judge(
    candidate: ReplicaId,
    answers: &BTreeMap<ReplicaId, Presence>,
    marks: &Marks,
    lacks_noted_operators: impl FnOnce() -> bool,
) -> Reopening {
    let log_of = |id: &ReplicaId| answers.get(id)?.log_summary.as_ref();
    let Some(log) = log_of(&candidate) else {
        return Reopening::WaitForOthers;
    };
    let helps = |id: &ReplicaId| log_of(id).is_some_and(|own| own.counts && own.last <= log.last);
    if marks.admit(log, helps) {
        Reopening::Whole
    } else if !log.quorum.voters().iter().all(helps) || answers.values().any(Presence::is_cleared) {
        Reopening::WaitForOthers
    } else if lacks_noted_operators() {
        Reopening::NeedsRecovery
    } else {
        Reopening::RolledBack
    }
}
