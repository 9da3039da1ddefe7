//! Whether a roll call that has enough disks may reopen the service under the same identity.
//!
//! [`roll_call`](crate::roll_call) counts the disks and chooses the log. This weighs what lies
//! outside them: the replicas' [`Marks`], and word of a recovery.

use std::collections::BTreeMap;

use kedge_store::ReplicaId;
use kedge_trust::Seqno;

use crate::marks::Marks;
use crate::roll_call::Presence;

/// What the marks show of the candidate's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reopening {
    /// It has all that they tell of.
    Whole,
    /// It lacks something that an absent or running node may have.
    WaitForOthers,
    /// Every disk was put back, and whoever does that means them to reopen. The log ends here.
    RolledBack(Seqno),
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
        Reopening::RolledBack(log.seqno)
    }
}

/// What a look for a recovery of this identity has found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Word {
    Ended,
    /// No node that answered knows of one, and the archive, if there is one, holds no notice.
    NoRecovery,
    /// No node that answered knows of one, and the archive could not be read, for this reason.
    ArchiveUnread(String),
}

impl Word {
    /// Keepers hold the fence themselves, so with them the archive is not needed.
    ///
    /// The service is recovered from the archive onto new machines. The old ones start while their
    /// archive is slow or not mounted yet, take that for no notice, and settle payments.
    ///
    /// Nor is it needed by a candidate that `is_opening`: a recovery gave it this identity, and it has
    /// neither stopped nor opened since. That recovery has judged the archive, which may be lost or new.
    pub fn allows_reopening(&self, has_keepers: bool, is_opening: bool) -> bool {
        match self {
            Self::Ended => false,
            Self::NoRecovery => true,
            Self::ArchiveUnread(_) => has_keepers || is_opening,
        }
    }
}
