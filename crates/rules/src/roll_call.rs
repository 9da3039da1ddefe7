//! Restarting under the same identity when too many replicas are suspect to vouch for each other.
//!
//! A roll call is an election that needs one more vote than usual. The candidate first collects
//! durable promises from one more than a majority, so no other replica can win the same term even
//! with the help of one forgotten vote. Only then are those replicas permitted to help it, and it
//! stands.

pub mod reopening;

use std::collections::{BTreeMap, BTreeSet};

use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Seqno, Term};
use serde::{Deserialize, Serialize};

use super::clearance::Candidacy;
use super::disks::{self, LogSummary};
use super::quorum::Quorum;
use super::safeguards::Safeguard;

/// One replica's answer to the roll.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Presence {
    /// `None` when it has no log of this identity, or has not yet verified it.
    pub log_summary: Option<LogSummary>,
    pub term: Term,
    pub fenced: bool,
    /// While it restores from a disk that counts, the commit point that is signed in its log.
    pub restoring: Option<Seqno>,
}

impl Presence {
    pub fn is_cleared(&self) -> bool {
        self.log_summary.as_ref().is_some_and(|log| log.cleared)
    }
}

/// The last change of the voters that a replica has taken. It is stored outside the data directory
/// before the entry is acknowledged, so every change that is committed has a majority's marks.
///
/// A service grows from one replica to seven. The first is rolled back, is a roll call by itself,
/// and takes payments beside the other six.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VotersMark {
    pub entry: EntryId,
    pub quorum: Quorum,
}

impl VotersMark {
    /// The mark to store for a membership `entry`, unless `mark` is later or has the same voters. A
    /// change that is under way may be a second try, of which only the later can be committed.
    pub fn after(mark: Option<&Self>, entry: EntryId, quorum: Quorum) -> Option<Self> {
        let is_changing = quorum != quorum.after_change();
        let is_news = |mark: &Self| entry > mark.entry && (is_changing || quorum != mark.quorum);
        mark.is_none_or(is_news).then_some(Self { entry, quorum })
    }

    /// Whether the replica may promise its vote to a log that ends in `last`. This is Raft's rule
    /// for votes, applied to what the replica's log once held.
    pub fn admits(&self, last: Option<EntryId>) -> bool {
        last >= Some(self.entry) || !Safeguard::VotersAreMarked.is_kept()
    }

    /// Who must be counted for the replica's own log, which ends in `last` and names `quorum`.
    ///
    /// The founder of seven is rolled back while the others are dark. A recovery finds one disk of
    /// one, and records that nothing was lost.
    pub fn widen(self, last: Option<EntryId>, quorum: Quorum) -> Quorum {
        match self.admits(last) {
            true => quorum,
            false => Quorum::new(
                [quorum, self.quorum]
                    .into_iter()
                    .flat_map(Quorum::into_sets),
            ),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    /// A recovery has begun, and only a recovery can finish it.
    Fenced,
    /// Enough replicas are healthy, or silent and presumed so, to elect a leader by themselves.
    NotNeeded,
    /// Too few disks count. These voters are absent, or present with a disk that does not.
    WaitFor(BTreeSet<ReplicaId>),
    /// This candidacy may collect promises. `all_present` says that waiting would add nobody.
    Call {
        candidacy: Candidacy,
        all_present: bool,
    },
}

/// Decides from the answers of all replicas that could be reached, the caller's included.
pub fn decide(answers: &BTreeMap<ReplicaId, Presence>) -> Verdict {
    if answers.values().any(|answer| answer.fenced) {
        return Verdict::Fenced;
    }
    let held = |id: &ReplicaId| {
        answers
            .get(id)
            .and_then(|answer| answer.log_summary.as_ref())
    };
    let counts = |id: &ReplicaId| held(id).is_some_and(|log_summary| log_summary.counts);
    let logs = answers
        .keys()
        .filter(|id| counts(id))
        .filter_map(|id| Some((id, held(id)?)));
    let Some((candidate, best)) = best_able_to_stand(logs.clone()) else {
        return Verdict::WaitFor(answers.keys().copied().collect());
    };
    let healthy = |id: &ReplicaId| {
        !answers.contains_key(id) || held(id).is_some_and(|log_summary| log_summary.cleared)
    };
    // Mid-change, the healthy replicas elect by their own membership, which may not be the newest.
    let can_win = |(_, own): (_, &LogSummary)| {
        let would_vote =
            |id: &ReplicaId| healthy(id) && held(id).is_none_or(|log| log.last <= own.last);
        own.quorum.may_elect(would_vote)
    };
    let favourite = best_able_to_stand(logs.filter(|(id, _)| healthy(id)));
    if best.quorum.may_elect(healthy) && favourite.is_none_or(can_win) {
        return Verdict::NotNeeded;
    }
    let mut missing = best.quorum.voters();
    missing.retain(|id| !counts(id));
    if !best.quorum.outlasts_a_rollback(counts) {
        return Verdict::WaitFor(missing);
    }
    // Only more than one rollback can cause this, and a moment's wait then saves the payments.
    let is_ahead = |id: &ReplicaId| {
        answers
            .get(id)
            .is_some_and(|answer| answer.restoring > Some(best.seqno))
    };
    if missing.iter().any(is_ahead) {
        return Verdict::WaitFor(missing.into_iter().filter(is_ahead).collect());
    }
    let highest = answers
        .values()
        .map(|answer| answer.term.0)
        .max()
        .unwrap_or(0);
    // The term in between is the one that the candidate steps into while it collects promises.
    let candidacy = Candidacy {
        term: Term(highest + 2),
        replica: candidate,
    };
    Verdict::Call {
        candidacy,
        all_present: missing.is_empty(),
    }
}

/// The roll call to hold if the candidates `passed` call none, should there be one. They are left out
/// if the rest are enough. Otherwise their promises are needed, and so is a log as good as the best.
pub fn pass_over(
    answers: &BTreeMap<ReplicaId, Presence>,
    passed: &BTreeSet<ReplicaId>,
) -> Option<Verdict> {
    let mut rest = answers.clone();
    rest.retain(|id, _| !passed.contains(id));
    if let call @ Verdict::Call { .. } = decide(&rest) {
        return Some(call);
    }
    let mut call = decide(answers);
    let Verdict::Call { candidacy, .. } = &mut call else {
        return None;
    };
    let best = answers[&candidacy.replica].log_summary.as_ref()?;
    let is_as_good = |id: &&ReplicaId| {
        (rest[id].log_summary.as_ref())
            .is_some_and(|log| log.counts && log.last == best.last && log.quorum.contains(id))
    };
    candidacy.replica = *rest.keys().find(is_as_good)?;
    Some(call)
}

/// The end of the best log among `answers`, whether or not its disk counts.
pub fn furthest(answers: &BTreeMap<ReplicaId, Presence>) -> Option<EntryId> {
    let logs = answers.values().filter_map(|it| it.log_summary.as_ref());
    logs.filter_map(|log| log.last).max()
}

/// Whether nobody has stood in this epoch yet. Its logs are then all the same, so any may be the
/// candidate's.
pub fn is_new_epoch(answers: &BTreeMap<ReplicaId, Presence>) -> bool {
    answers.values().all(|answer| answer.term == Term(0))
}

/// The best log of a replica that can stand. One that only listens cannot, although it may hold an
/// entry that the leader sent and never synced. One that is being removed can, until that is
/// committed, and so while the best of the others still has it among its old voters.
fn best_able_to_stand<'a>(
    logs: impl Iterator<Item = (&'a ReplicaId, &'a LogSummary)> + Clone,
) -> Option<(ReplicaId, &'a LogSummary)> {
    let votes = |id, log: &LogSummary| log.quorum.contains(id);
    let (_, voter) = disks::best(logs.clone().filter(|(id, log)| votes(*id, log)))?;
    let is_leaving = |id| voter.quorum.before_change().contains(id);
    disks::best(logs.filter(|(id, log)| votes(*id, log) || is_leaving(*id)))
}

/// Whether the candidate may stand. A promise is a durable Raft vote, from a disk that counts,
/// given in the same start in which the replica answered the roll.
pub fn may_stand(quorum: &Quorum, promised: &BTreeSet<ReplicaId>) -> bool {
    quorum.outlasts_a_rollback(|id| promised.contains(id))
}
