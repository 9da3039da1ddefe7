//! How late a block may be dated. Times never go back, so one leap would spoil every deadline for good.
//!
//! Invariant: no keeper takes a block from a leader unless a majority of the keepers allow its time. So
//! whatever one of them holds, another may fetch, a start may load and a recovery may choose, and none of
//! those looks at a clock.

use kedge_store::ReplicaId;
use kedge_trust::Time;

use super::verdict::reached_by_a_majority;
use crate::quorum::Quorum;
use crate::safeguards::Safeguard::{LeapsNeedAMajority, LeapsWait};

/// How many milliseconds a block may be dated ahead of the keepers' clocks.
pub const LONGEST_LEAP: u64 = 10 * 60 * 1000;

/// The latest time that one keeper allows.
///
/// A ledger that is ahead of its `clock` already may go on at the pace of real time, which has brought it
/// to `paced`. Any room beyond that would be taken again after each start.
pub fn allowed(clock: Time, paced: Time) -> Time {
    match LeapsWait.is_kept() {
        true => paced.max(Time::from_millis(clock.millis() + LONGEST_LEAP)),
        false => Time::MAX,
    }
}

/// Whether the pace begins anew from a new block's `time`, when it had come to `paced`.
///
/// Every clock is a day ahead and is set right, and the ledger falls back into step. If the pace ran on
/// from that day, an intruder could leap there a year later.
pub fn restarts_the_pace(time: Time, clock: Time, paced: Time) -> bool {
    time > paced || time <= allowed(clock, Time::UNSET)
}

/// The latest time that a majority of `keepers` have `said`. One that is unheard allows nothing.
///
/// One clock of five is a year ahead, and two keepers are down. If those counted as the latest that is heard,
/// the one would decide.
pub fn allowed_by_most(keepers: &Quorum, said: &[(ReplicaId, Time)]) -> Option<Time> {
    reached_by_a_majority(keepers, said)
}

/// The latest time that the keeper `id` takes from a leader, beyond the ledger's pace, given what it allows
/// itself and what its `fellows` do. A block that is dated later waits. `None` if too few have been heard.
///
/// An intruder gives a block to the one keeper whose clock is fast. If that keeper took it, its log would be
/// the furthest, and a recovery cannot tell that the block was never acknowledged.
pub fn taken(
    keepers: &Quorum,
    (id, own): (ReplicaId, Time),
    fellows: impl Iterator<Item = (ReplicaId, Time)>,
) -> Option<Time> {
    match keepers.voters().is_empty() || !LeapsNeedAMajority.is_kept() {
        true => Some(own),
        false => allowed_by_most(keepers, &Vec::from_iter(fellows.chain([(id, own)]))),
    }
}
