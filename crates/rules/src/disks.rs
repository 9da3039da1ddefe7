//! Which log survives, and whether enough disks took part to know that it is complete.
//!
//! Any majority may be the only holders of a payment. One more than a majority meets every
//! majority in two disks, so one of the two may have been rolled back unnoticed.

use std::collections::{BTreeMap, BTreeSet};

use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Completeness, Seqno};
use serde::{Deserialize, Serialize};

use super::discard::Loss;
use super::quorum::Quorum;

/// What one replica holds of one identity's log.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSummary {
    pub last: Option<EntryId>,
    pub seqno: Seqno,
    /// How far it knows the ledger to be committed.
    pub committed: Seqno,
    /// A loss that has stopped this replica.
    pub loss: Option<Loss>,
    /// The newest membership in this log.
    pub quorum: Quorum,
    /// False for a disk that was emptied, damaged or copied, and has not caught up since.
    pub counts: bool,
    /// Whether the replica has kept running since it stopped being suspect.
    pub cleared: bool,
}

pub type LogSummaries = BTreeMap<ReplicaId, LogSummary>;

/// What the operator attests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attestation {
    /// No disk that takes part was restored or damaged.
    pub disks_intact: bool,
    /// Whatever follows this seqno may be lost, and the other replicas will never start again.
    pub accept_loss_after: Option<Seqno>,
}

/// Why a recovery may not go ahead.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TooFew {
    pub disks: usize,
    pub of: usize,
    pub bare_majority: bool,
    /// The last seqno that is sure to be kept, which the operator must repeat to accept a loss.
    pub last_seqno: Seqno,
    /// A commit point that the chosen log may lack. No number of disks makes up for that.
    pub lost_through: Option<Seqno>,
}

/// The log with the highest entry id. A longer log from an older term is a dead leader's tail.
/// Among equals, a disk that counts comes first, then a voter, then the lowest id.
pub fn best<'a>(
    log_summaries: impl IntoIterator<Item = (&'a ReplicaId, &'a LogSummary)>,
) -> Option<(ReplicaId, &'a LogSummary)> {
    let rank = |(id, held): &(&ReplicaId, &LogSummary)| {
        let votes = held.quorum.contains(id);
        (held.last, held.counts, votes, std::cmp::Reverse(**id))
    };
    log_summaries
        .into_iter()
        .max_by_key(rank)
        .map(|(id, held)| (*id, held))
}

/// Decides whether `chosen`, the best of `log_summaries`, may be recovered, and on what grounds.
pub fn completeness(
    log_summaries: &LogSummaries,
    chosen: &LogSummary,
    attested: Attestation,
) -> Result<Completeness, TooFew> {
    let counts = |id: &ReplicaId| log_summaries.get(id).is_some_and(|held| held.counts);
    let running = |id: &ReplicaId| counts(id) && log_summaries[id].cleared;
    let everyone = chosen.quorum.voters();
    let loss = known_loss(log_summaries, chosen);
    let found = TooFew {
        disks: everyone.iter().filter(|id| counts(id)).count(),
        of: everyone.len(),
        bare_majority: loss.is_none() && chosen.quorum.may_elect(counts),
        last_seqno: loss.map_or(chosen.seqno, |(after, _)| after),
        lost_through: loss.map(|(_, through)| through),
    };
    let (disks, of) = (found.disks as _, found.of as _);
    if loss.is_none() && chosen.quorum.outlasts_a_rollback(counts) {
        Ok(Completeness::Quorum { disks, of })
    } else if loss.is_none() && chosen.quorum.may_elect(running) {
        Ok(Completeness::MajorityRunning { disks, of })
    } else if found.bare_majority && attested.disks_intact {
        Ok(Completeness::MajorityAttested { disks, of })
    } else if attested.accept_loss_after == Some(found.last_seqno) {
        Ok(Completeness::LossAccepted {
            disks,
            of,
            after: found.last_seqno,
        })
    } else {
        Err(found)
    }
}

/// The seqnos between which committed transactions are known to be at stake: a replica has reported
/// a loss, or a disk that counts has a commit point beyond the end of the chosen log.
fn known_loss(log_summaries: &LogSummaries, chosen: &LogSummary) -> Option<(Seqno, Seqno)> {
    let reported = log_summaries.values().filter_map(|held| held.loss.as_ref());
    let reported = reported
        .min_by_key(|loss| loss.rank())
        .map(|loss| (loss.after.min(chosen.seqno), loss.through));
    let ahead = log_summaries
        .values()
        .filter(|held| held.counts && held.committed > chosen.seqno);
    let losses = reported
        .into_iter()
        .chain(ahead.map(|held| (chosen.seqno, held.committed)));
    losses.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
}

/// Whether a successor that `recorded` hold is final: every later recovery will find it.
///
/// It takes as many disks as the count rested on. A bare majority of five would let a rolled-back
/// disk be the only one shared with a rival, and would leave one fence answer unconfirmed.
///
/// The same count says that the old service is surely over, when it is given the replicas that have
/// not restarted between their own fence and the last answer of all. One that lost its disk and
/// rejoined in between has forgotten its fence. Even a record that never becomes final must wait for
/// that, since a later attempt would adopt it.
pub fn is_final(
    fenced: &LogSummaries,
    chosen: &LogSummary,
    recorded: &BTreeSet<ReplicaId>,
) -> bool {
    let counts = |id: &ReplicaId| fenced.get(id).is_some_and(|held| held.counts);
    let holds = |id: &ReplicaId| counts(id) && recorded.contains(id);
    if chosen.quorum.outlasts_a_rollback(counts) {
        chosen.quorum.outlasts_a_rollback(holds)
    } else if chosen.quorum.may_elect(counts) {
        chosen.quorum.may_elect(holds)
    } else {
        // The operator accepted a loss, and attested that these are the only disks left.
        fenced.keys().all(|id| recorded.contains(id))
    }
}

#[cfg(test)]
mod tests {
    use kedge_store::Index;
    use kedge_trust::Term;

    use super::*;

    fn log(term: u64, seqno: u64) -> LogSummary {
        LogSummary {
            last: Some(EntryId {
                term: Term(term),
                index: Index(seqno),
            }),
            seqno: Seqno(seqno),
            committed: Seqno(seqno),
            loss: None,
            quorum: Quorum::new([(0..3).map(ReplicaId).collect()]),
            counts: true,
            cleared: true,
        }
    }

    #[test]
    fn a_commit_point_beyond_the_chosen_log_is_a_loss_only_on_a_disk_that_counts() {
        let mut logs: LogSummaries = (0..)
            .map(ReplicaId)
            .zip([log(4, 10), log(4, 10), log(2, 50)])
            .collect();
        let judge = |logs: &LogSummaries, accepted: Option<u64>| {
            let attested = Attestation {
                disks_intact: true,
                accept_loss_after: accepted.map(Seqno),
            };
            completeness(logs, best(logs).unwrap().1, attested)
        };
        assert_eq!(
            judge(&logs, None).unwrap_err().lost_through,
            Some(Seqno(50))
        );
        assert!(matches!(
            judge(&logs, Some(10)),
            Ok(Completeness::LossAccepted { .. })
        ));
        logs.get_mut(&ReplicaId(2)).unwrap().counts = false;
        assert!(matches!(
            judge(&logs, None),
            Ok(Completeness::MajorityRunning { .. })
        ));
    }
}
