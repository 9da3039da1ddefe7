//! What a keeper demands of a block, beyond its signature and its outcomes.
//!
//! Invariant: nothing here refuses a block that a sound leader makes. Raft has committed it, so every
//! later payment would wait for a recovery.

use std::num::NonZeroU32;

use kedge_books::{Block, Change, IdRunRoot, Version};
use kedge_store::ReplicaId;
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Evidence, Seqno, Time};

use crate::quorum::Quorum;
use crate::safeguards::Safeguard::{KeepersCopyOnlyFromKeepers, OwnLeavesAreJudged};

const DAY_MILLIS: u64 = 24 * 3600 * 1000;

/// Refuses a block, other than an opening, with one of the service's own leaves that could do lasting
/// harm. `changes` are the block's. Gives the operators' newest version after it.
///
/// An intruder records a second endorsement, and every node's chain is spoilt. Or he records the highest
/// version there is, and no operator's change can be told from an older one again.
pub fn check_own_leaves(
    block: &Block,
    changes: &[Change],
    mut newest: Version,
) -> Result<Version, &'static str> {
    if !OwnLeavesAreJudged.is_kept() {
        return Ok(newest);
    }
    let opens = |record| matches!(leaf::kind(record), Some(Kind::Genesis | Kind::Endorsement));
    if block.records().any(opens) || changes.iter().any(|it| matches!(it, Change::Plan(_))) {
        return Err("it has a transaction that belongs only in an opening");
    }
    let time = block.stamp.map(|it| it.time).unwrap_or_default();
    for change in changes {
        if let Change::Intent(intent) = change {
            // A leader that has just upgraded goes on from versions that no leaf records.
            if intent.version > newest.next(time).max(Version(time.millis() + DAY_MILLIS)) {
                return Err("it gives an operator's change a version that is yet to come");
            }
            newest = newest.max(intent.version);
        }
    }
    Ok(newest)
}

/// What a keeper with no log may copy from another node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Credit {
    Nothing,
    /// An opening, with the history before it. That is the word of the operators who enlisted the keeper.
    Opening,
    /// The sealed history as judged, and the rest to judge.
    Log,
}

impl Credit {
    /// `is_keeper` is `None` under a certificate that is older than the keepers, and so names none.
    ///
    /// An intruder on a replica seals the true log and a forged payment. An emptied keeper copies that,
    /// holds the others' ends, and wakes. Its log is then the furthest.
    pub fn of(is_keeper: Option<bool>, is_enlisted: bool) -> Self {
        match is_keeper.filter(|_| KeepersCopyOnlyFromKeepers.is_kept()) {
            None | Some(true) => Self::Log,
            Some(false) if is_enlisted => Self::Opening,
            Some(false) => Self::Nothing,
        }
    }
}

/// How long a ledger has remembered ids, as far as a keeper can tell.
#[derive(Debug, Clone, Copy, Default)]
pub struct Memory {
    /// What the sealed history may have forgotten is dated before this.
    pub forgotten_before: Option<Time>,
    /// The least that `forget_ids_after` has been since.
    pub days: Option<NonZeroU32>,
}

impl Memory {
    /// Whether a block of the time `now` may use an id again that was used at the time `first`.
    /// Nodes forget a list at different moments, so this goes by the earliest.
    pub fn may_have_forgotten(self, first: Time, now: Time) -> bool {
        let age = now.millis().saturating_sub(first.millis());
        Some(first) < self.forgotten_before
            || (self.days).is_some_and(|days| age > u64::from(days.get()) * DAY_MILLIS)
    }
}

/// How far a majority holds one log, given how far each keeper does. So long as a majority can look ids
/// up, one of them has done so for all of that.
///
/// An intruder gives a bank's resend to the one keeper that cannot. If that keeper sealed it, the others
/// would copy it as history.
pub fn held_by_a_majority(keepers: &Quorum, holds: &[(ReplicaId, Seqno)]) -> Seqno {
    reached_by_a_majority(keepers, holds).unwrap_or_default()
}

/// Refuses a block that records other digests or roots than those that the keeper has worked out.
///
/// An intruder records the digest of a state with his own balances, and puts that state in the archive.
pub fn check_derived(
    block: &Block,
    evidence: impl Fn(Seqno) -> Option<Evidence>,
    runs: impl Fn() -> Vec<IdRunRoot>,
) -> Result<(), String> {
    for record in block.records().filter(|_| OwnLeavesAreJudged.is_kept()) {
        if leaf::kind(record) == Some(Kind::Evidence)
            && let Ok(said) = Evidence::decode(leaf::body(record))
            && evidence(said.seqno).is_some_and(|own| own != said)
        {
            return Err(format!(
                "its digests at seqno {} are not this keeper's",
                said.seqno
            ));
        }
        if leaf::kind(record) == Some(Kind::IdRuns) {
            let (said, own) = (IdRunRoot::in_leaf(record), runs());
            let differ =
                |a: &IdRunRoot, b: &IdRunRoot| (a.level, a.last) == (b.level, b.last) && a != b;
            if said.iter().any(|it| own.iter().any(|own| differ(own, it))) {
                return Err("its hash of a run of ids is not this keeper's".into());
            }
        }
    }
    Ok(())
}

pub(super) fn reached_by_a_majority<T: Ord + Copy>(
    keepers: &Quorum,
    each: &[(ReplicaId, T)],
) -> Option<T> {
    let is_reached = |value: &T| {
        let reaches = |id: &ReplicaId| each.iter().any(|(by, own)| by == id && own >= value);
        !keepers.voters().is_empty() && keepers.may_elect(reaches)
    };
    each.iter().map(|(_, it)| *it).filter(is_reached).max()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_may_be_used_again_only_if_some_node_can_have_forgotten_it() {
        let day = |days| Time::from_millis(days * DAY_MILLIS);
        let memory = |forgotten_before, days| Memory {
            forgotten_before,
            days: NonZeroU32::new(days),
        };
        assert!(!memory(None, 0).may_have_forgotten(day(1), day(1000)));
        assert!(!memory(None, 5).may_have_forgotten(day(1), day(6)));
        assert!(memory(None, 5).may_have_forgotten(day(1), day(7)));
        assert!(memory(Some(day(2)), 0).may_have_forgotten(day(1), day(7)));
        assert!(!memory(Some(day(2)), 0).may_have_forgotten(day(2), day(1000)));
    }
}
