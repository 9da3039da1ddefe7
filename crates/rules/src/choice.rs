//! From where the last resort records its loss, and what the replicas' disks can still show.
//!
//! Only keepers prove that nothing is lost. A count of the disks decides just who is given up for
//! dead, and whether an identity can have had a leader that no answer shows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kedge_store::ReplicaId;
use kedge_trust::{Completeness, Seqno, Term};

use super::disks::{self, LogSummaries, LogSummary};
use super::quorum::Quorum;
use super::safeguards::Safeguard::LossBeginsAtTheParting;

/// The best log among the disks that count, unless one shows that it lacks a committed transaction.
fn counted(logs: &LogSummaries) -> Option<(ReplicaId, &LogSummary)> {
    let (holder, best) = disks::best(logs.iter().filter(|(_, log)| log.counts))?;
    known_loss(logs, best).is_none().then_some((holder, best))
}

fn counts(logs: &LogSummaries, id: &ReplicaId) -> bool {
    logs.get(id).is_some_and(|log| log.counts)
}

/// The `logs`, of which one that cannot be true does not count. A majority voted for whoever wrote
/// its last entry, so some disk has `voted` in that term.
pub fn plausible(
    logs: impl IntoIterator<Item = (ReplicaId, LogSummary)>,
    voted: impl IntoIterator<Item = Term>,
) -> LogSummaries {
    let voted = voted.into_iter().max().unwrap_or_default();
    let judge = |(id, mut log): (ReplicaId, LogSummary)| {
        log.counts &= log.last.is_none_or(|last| last.term <= voted);
        (id, log)
    };
    logs.into_iter().map(judge).collect()
}

/// The holder of the best log, if more than a bare majority of its voters have disks that count.
pub fn of_most_voters(logs: &LogSummaries) -> Option<ReplicaId> {
    let (holder, best) = counted(logs)?;
    (best.quorum.outlasts_a_rollback(|id| counts(logs, id))).then_some(holder)
}

/// Whether the best of `logs` holds all that the replicas ever committed, by a count of their disks.
///
/// One more than a majority meets every majority in two disks, of which one may have been rolled
/// back. A bare majority must have kept running, or be attested.
pub fn meet_every_majority(logs: &LogSummaries, disks_intact: bool) -> bool {
    let is_sure = |id: &ReplicaId| counts(logs, id) && (disks_intact || logs[id].cleared);
    of_most_voters(logs).is_some()
        || counted(logs).is_some_and(|(_, it)| it.quorum.may_elect(is_sure))
}

/// The record of a loss after the end of `acceptable`, if the operator has `accepted` one within it.
pub fn with_loss(
    logs: &LogSummaries,
    chosen: &LogSummary,
    acceptable: RangeInclusive<Seqno>,
    accepted: Option<Seqno>,
) -> Option<Completeness> {
    let ((disks, of), after) = (tally(logs, &chosen.quorum), *acceptable.end());
    (acceptable.contains(&accepted?)).then_some(Completeness::LossAccepted { disks, of, after })
}

/// The seqno after which a loss would have to be accepted, where other histories part from `chosen`
/// after the seqnos `partings`.
///
/// A successor ends this identity at 314, and takes payments. The operator goes back to disks that
/// went on to 609. A loss "after 609" tells the banks that all up to there is as they saw it.
///
/// It is never beyond what is known to be `committed` of `chosen`. A leader logs 300 payments alone,
/// and the next one acknowledges others at their seqnos. Only the first disk survives. Its tail is
/// kept, but a loss after that tail would hide every one of those others.
pub fn loss_begins_after(
    logs: &LogSummaries,
    (chosen, committed): (&LogSummary, Seqno),
    partings: impl IntoIterator<Item = Seqno>,
) -> Seqno {
    let own = known_loss(logs, chosen).map_or(chosen.seqno, |(after, _)| after);
    let partings = partings
        .into_iter()
        .filter(|_| LossBeginsAtTheParting.is_kept());
    partings.fold(own.min(committed), Seqno::min)
}

/// Where `chosen` may part from an acknowledged history, given the `tails` that it lacks: for each
/// disk that has one, its commit point. A tail on a majority of the disks is no deposed leader's.
///
/// Five of seven machines go back to images, reopen in an earlier term than the service had reached,
/// and acknowledge one block. No later block signs that commit. The other two have the later term
/// and the higher commit point, so their history is kept, and the block looks like a tail.
pub fn parting_from_most(chosen: &LogSummary, tails: &BTreeMap<ReplicaId, Seqno>) -> Option<Seqno> {
    let is_on_most = chosen.quorum.may_commit(|id| tails.contains_key(id));
    tails.values().copied().max().filter(|_| is_on_most)
}

/// A commit point that some replica knows of, and `chosen` may lack.
pub fn lost_through(logs: &LogSummaries, chosen: &LogSummary) -> Option<Seqno> {
    Some(known_loss(logs, chosen)?.1)
}

/// The seqnos between which committed transactions are known to be at stake: a replica has reported
/// a loss, or a disk that counts has a commit point beyond the end of the chosen log.
fn known_loss(logs: &LogSummaries, chosen: &LogSummary) -> Option<(Seqno, Seqno)> {
    let reported = (logs.values().filter_map(|log| log.loss.as_ref()))
        .min_by_key(|loss| loss.rank())
        .map(|loss| (loss.after.min(chosen.seqno), loss.through));
    let ahead = (logs.values()).filter(|log| log.counts && log.committed > chosen.seqno);
    let losses = (reported.into_iter()).chain(ahead.map(|log| (chosen.seqno, log.committed)));
    losses.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
}

/// How many of the `voters` have a disk that counts, and how many voters there are.
pub fn tally(logs: &LogSummaries, voters: &Quorum) -> (u32, u32) {
    let voters = voters.voters();
    let disks = voters.iter().filter(|id| counts(logs, id)).count();
    (disks as u32, voters.len() as u32)
}

#[cfg(test)]
mod tests {
    use kedge_store::{EntryId, Index};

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
        let all = [log(4, 10), log(4, 10), log(2, 50)];
        let mut logs = LogSummaries::from_iter((0..).map(ReplicaId).zip(all));
        assert_eq!(lost_through(&logs, &log(4, 10)), Some(Seqno(50)));
        assert!(!meet_every_majority(&logs, true));
        logs.get_mut(&ReplicaId(2)).unwrap().counts = false;
        assert_eq!(lost_through(&logs, &log(4, 10)), None);
        assert!(meet_every_majority(&logs, false));
    }

    #[test]
    fn only_a_tail_on_a_majority_of_the_disks_dates_a_loss() {
        let mut tails = BTreeMap::from([(ReplicaId(0), Seqno(4)), (ReplicaId(9), Seqno(3))]);
        assert_eq!(parting_from_most(&log(6, 10), &tails), None);
        tails.insert(ReplicaId(1), Seqno(5));
        assert_eq!(parting_from_most(&log(6, 10), &tails), Some(Seqno(5)));
    }
}
