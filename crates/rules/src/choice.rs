//! Which log a recovery takes, and when it must say that something was lost.
//!
//! Blank and membership entries are unsigned, so only disks that count compete by entry id. When
//! too few do, histories compete by what the anchor signed, and the result is a recorded loss.

use std::ops::RangeInclusive;

use kedge_store::ReplicaId;
use kedge_trust::{Completeness, Seqno, Term};

use super::disks::{self, Attestation, LogSummaries, LogSummary, TooFew};
use super::quorum::Quorum;
use super::safeguards::Safeguard::{LossBeginsAtTheParting, VotersLogIsPreferred};

/// The best log among the disks that count.
///
/// A planted file is a true log cut short, then padded with blank entries. Its last id is the
/// highest, and payments are missing. Within one term, the log with more signed payments wins.
///
/// A leader is voted out, and appends on until it has gone. Its log is the longest, but no replica
/// takes the word of one that has left, so none would sign for it. Where the voters' disks hold all
/// that was acknowledged, theirs is taken.
///
/// Never one with an earlier membership: the fences would be confirmed on the old voters, while a
/// new one has forgotten its fence, and goes on paying with the leader.
pub fn counted(logs: &LogSummaries) -> Option<(ReplicaId, &LogSummary)> {
    let (holder, best) = best_among(logs, |_| true)?;
    let is_whole = |log: &LogSummary| without_loss(logs, log, false).is_ok();
    let has_left = !best.quorum.contains(&holder) && VotersLogIsPreferred.is_kept();
    let of_voters =
        (has_left && is_whole(best)).then(|| best_among(logs, |id| best.quorum.contains(id)));
    let is_as_good = |(_, log): &(_, &LogSummary)| log.quorum == best.quorum && is_whole(log);
    (of_voters.flatten().filter(is_as_good)).or(Some((holder, best)))
}

fn best_among(
    logs: &LogSummaries,
    competes: impl Fn(&ReplicaId) -> bool,
) -> Option<(ReplicaId, &LogSummary)> {
    let reach = |log: &LogSummary| (log.last.map(|last| last.term), log.seqno);
    let counting = || logs.iter().filter(|(id, log)| log.counts && competes(id));
    let furthest = counting().map(|(_, log)| reach(log)).max()?;
    disks::best(counting().filter(|(_, log)| reach(log) == furthest))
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
    let (holder, grounds) = lossless(logs, false)?;
    matches!(grounds, Completeness::Quorum { .. }).then_some(holder)
}

/// Whether the best of `logs` holds all that the replicas ever committed, by a count of their disks.
pub fn meet_every_majority(logs: &LogSummaries, disks_intact: bool) -> bool {
    lossless(logs, disks_intact).is_some()
}

/// The holder of the best log and the grounds for it, if it holds all that was acknowledged.
pub fn lossless(logs: &LogSummaries, disks_intact: bool) -> Option<(ReplicaId, Completeness)> {
    let (holder, log) = counted(logs)?;
    Some((holder, without_loss(logs, log, disks_intact).ok()?))
}

/// The grounds on which `chosen` holds everything that was acknowledged.
pub fn without_loss(
    logs: &LogSummaries,
    chosen: &LogSummary,
    disks_intact: bool,
) -> Result<Completeness, TooFew> {
    let attested = Attestation {
        disks_intact,
        accept_loss_after: None,
    };
    disks::completeness(logs, chosen, attested)
}

/// The record of a loss after the end of `acceptable`, if the operator has `accepted` one within it.
///
/// A service moves to new machines and takes payments. They are destroyed, and all seven old disks
/// still count. Passing over the recorded successor loses those payments, whatever the count.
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
    let own = without_loss(logs, chosen, false).map_or_else(|few| few.last_seqno, |_| chosen.seqno);
    let partings = partings
        .into_iter()
        .filter(|_| LossBeginsAtTheParting.is_kept());
    partings.fold(own.min(committed), Seqno::min)
}

/// A commit point that some replica knows of, and `chosen` may lack.
pub fn lost_through(logs: &LogSummaries, chosen: &LogSummary) -> Option<Seqno> {
    without_loss(logs, chosen, false).err()?.lost_through
}

/// How many of the `voters` have a disk that counts, and how many voters there are.
pub fn tally(logs: &LogSummaries, voters: &Quorum) -> (u32, u32) {
    let voters = voters.voters();
    let counts = |id: &&ReplicaId| logs.get(id).is_some_and(|log| log.counts);
    let disks = voters.iter().filter(counts).count();
    (disks as u32, voters.len() as u32)
}
