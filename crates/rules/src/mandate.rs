//! When a replica or spare takes a recovery's steps from another node, with no operator behind them.

use std::collections::BTreeSet;

use kedge_trust::{Fingerprint, KeeperList, Lineage};

use crate::fence::{Ballot, Fence};

/// What a keeper has signed behind its fence.
pub struct Word {
    pub signers: BTreeSet<Fingerprint>,
    pub identity: Fingerprint,
    pub ballot: Option<Ballot>,
    /// The node that raised the fence, unless operators did.
    pub runner: Option<Fingerprint>,
}

/// Whether a majority of the `keepers` is fenced on `identity` for the attempt `ballot` of `runner`.
/// That identity can release nothing more, so stopping a replica costs it nothing.
pub fn is_given(
    keepers: &KeeperList,
    (identity, ballot, runner): (Fingerprint, Ballot, Fingerprint),
    words: impl IntoIterator<Item = Word>,
) -> bool {
    let wanted = (identity, Some(ballot), Some(runner));
    let fitting = (words.into_iter()).filter(|it| (it.identity, it.ballot, it.runner) == wanted);
    keepers.has_majority(&fitting.flat_map(|word| word.signers).collect())
}

/// Whether a node with this `fence` on an identity may run or help its unattended recovery. Only the
/// last resort leaves a record on a node. A fence with no round is its own, raised on a notice or a
/// listed node's word, of which the keepers know only if they have a record too.
///
/// The last resort opens on clean machines, and the old keepers come back. The old replicas recover
/// the ended identity through them. No notice names that successor, so it pays for good.
pub fn may_take_part<S>(fence: Option<&Fence<S>>, keepers_have_record: bool) -> bool {
    fence.is_none_or(|it| it.record.is_none() && (it.ballot.round > 0 || keepers_have_record))
}

/// Whether a majority of the `keepers` has signed that `parent` gives way to the certificate in `lineage`.
///
/// A spare's run is outbid after its fence. It hands the others a certificate of its own making, and
/// they would give up their anchors for one that the keepers never follow.
pub fn leads_on(keepers: &KeeperList, parent: Fingerprint, lineage: &Lineage) -> bool {
    lineage.keeper_successions.last().is_some_and(|signed| {
        let said = &signed.statement;
        (said.parent, &said.certificate) == (parent, &lineage.certificate)
            && keepers.has_majority(&signed.signers())
    })
}

#[cfg(test)]
mod tests {
    use kedge_trust::{LedgerId, RosterEntry};

    use super::*;

    const IDENTITY: Fingerprint = Fingerprint([10; 32]);
    const RUNNER: Fingerprint = Fingerprint([11; 32]);
    const OTHER: Fingerprint = Fingerprint([12; 32]);
    const BALLOT: Ballot = Ballot {
        round: 1,
        attempt: 7,
    };

    fn word(keeper: u8) -> Word {
        Word {
            signers: [Fingerprint([keeper; 32])].into(),
            identity: IDENTITY,
            ballot: Some(BALLOT),
            runner: Some(RUNNER),
        }
    }

    #[test]
    fn a_node_that_knows_of_a_last_resort_takes_no_part() {
        let fence = |ballot, record: Option<()>| Fence {
            ballot,
            record: record.map(|it| (ballot, it)),
        };
        assert!(may_take_part::<()>(None, false));
        assert!(may_take_part(Some(&fence(BALLOT, None)), false));
        assert!(!may_take_part(Some(&fence(BALLOT, Some(()))), true));
        assert!(!may_take_part(Some(&fence(Ballot::default(), None)), false));
        assert!(may_take_part(Some(&fence(Ballot::default(), None)), true));
    }

    #[test]
    fn only_a_majority_fenced_for_that_very_attempt_gives_a_mandate() {
        let entry = |keeper: u8| RosterEntry {
            name: format!("keeper{keeper}"),
            url: String::new(),
            key: Fingerprint([keeper; 32]),
        };
        let ledger = LedgerId(Default::default());
        let keepers = KeeperList::after(None, ledger, IDENTITY, (1..=3).map(entry).collect());
        let with = |second| is_given(&keepers, (IDENTITY, BALLOT, RUNNER), [word(1), second]);
        let altered = |change: fn(&mut Word)| {
            let mut second = word(2);
            change(&mut second);
            with(second)
        };
        assert!(with(word(2)));
        assert!(!with(word(1)) && !with(word(4)));
        assert!(!altered(|word| word.identity = OTHER));
        assert!(!altered(|word| word.runner = Some(OTHER)));
        assert!(!altered(|word| word.runner = None));
        assert!(!altered(|word| word.ballot = Some(Ballot::default())));
    }
}
