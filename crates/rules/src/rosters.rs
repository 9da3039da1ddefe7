//! When a replica signs a roster with its own key, and who has left the rosters.

use std::collections::BTreeSet;

use kedge_trust::{
    Anchor, Fingerprint, LineageRecords, Roster, RosterEntry, Signed, Statement, majority,
};

/// Whether a replica signs `next`, when its committed state has the roster `current` and the
/// replicas `listed`. It must take in only replicas that are listed, and drop only those that are not.
pub fn may_sign_roster(current: &Roster, next: &Roster, listed: &[RosterEntry]) -> bool {
    current.may_become(next, listed)
}

/// The replicas that an identity's committed `rosters` once named, and that neither the last of them
/// nor the directory, which has those `listed`, names now.
pub fn departed<'a>(rosters: &[&'a Roster], listed: &[RosterEntry]) -> Vec<&'a RosterEntry> {
    let last = rosters.last().into_iter().flat_map(|last| &last.replicas);
    let mut seen = BTreeSet::from_iter(last.chain(listed).map(|entry| entry.key));
    let newest_first = rosters.iter().rev().flat_map(|roster| &roster.replicas);
    newest_first
        .filter(|entry| seen.insert(entry.key))
        .collect()
}

/// The replicas that an identity before `current` removed, and that neither a later roster nor the
/// directory names. Those that a recovery left out are not among them: they may be added again.
pub fn departed_earlier<'a>(
    rosters: &'a [Signed<Roster>],
    current: &Fingerprint,
    listed: &[RosterEntry],
) -> Vec<&'a RosterEntry> {
    let mut seen = BTreeSet::from_iter(listed.iter().map(|entry| entry.key));
    let (mut departed, mut later) = (Vec::new(), None);
    for roster in rosters.iter().rev().map(|it| &it.statement) {
        let were_removed = later == Some(roster.identity) && roster.identity != *current;
        departed.extend((roster.replicas.iter()).filter(|it| seen.insert(it.key) && were_removed));
        later = Some(roster.identity);
    }
    departed
}

/// The last of `rosters` that follow from the anchor's own, if they have dropped the replica `key`.
pub fn last_roster_without(
    anchor: &Anchor,
    rosters: &[Signed<Roster>],
    key: &Fingerprint,
) -> Option<Roster> {
    let (identity, first) = (anchor.fingerprint(), anchor.roster()?);
    let mut records = LineageRecords::default();
    let own = rosters
        .iter()
        .filter(|it| it.statement.identity == identity);
    for roster in own.skip_while(|it| it.statement.hash() != first) {
        let _unfit = records.add_roster(roster);
    }
    let departed = departed(&records.rosters_of(&identity), &[]);
    let is_dropped = departed.iter().any(|entry| entry.key == *key);
    records.last_roster().filter(|_| is_dropped).cloned()
}

/// How many of the certificate's replicas, or keepers, have left, if one more would make a majority.
///
/// Machines are replaced one by one, and their disks end up in one skip. Together their keys can
/// lead away any caller that has seen no later roster.
pub fn is_recovery_due(
    first: &BTreeSet<Fingerprint>,
    last: &BTreeSet<Fingerprint>,
) -> Option<usize> {
    let left = first.difference(last).count();
    (left > 0 && left + 1 >= majority(first.len())).then_some(left)
}
