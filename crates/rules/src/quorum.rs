//! Which sets of replicas are enough, and for what.
//!
//! Committing and electing both take a majority today. They are separate questions all the same,
//! and safety rests only on how the answers relate: whoever may elect meets every commit.

use std::collections::BTreeSet;

use kedge_store::{Membership, ReplicaId};
use kedge_trust::{majority, spare_majority};
use serde::{Deserialize, Serialize};

/// The voters of a membership: one set, or the old and the new in mid-change, when each must agree.
/// With no voters, nothing is enough.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Quorum(Vec<BTreeSet<ReplicaId>>);

impl Quorum {
    pub fn new(sets: impl IntoIterator<Item = BTreeSet<ReplicaId>>) -> Self {
        Self(sets.into_iter().collect())
    }

    pub fn into_sets(self) -> Vec<BTreeSet<ReplicaId>> {
        self.0
    }

    pub fn of(membership: &Membership) -> Self {
        Self(membership.voters.clone())
    }

    /// Whether an entry that these replicas hold is committed.
    pub fn may_commit(&self, has: impl Fn(&ReplicaId) -> bool) -> bool {
        self.reaches(has, committers)
    }

    /// Whether these replicas' votes make a leader. Two such sets meet, and each meets every commit.
    pub fn may_elect(&self, has: impl Fn(&ReplicaId) -> bool) -> bool {
        self.reaches(&has, majority) && self.meets_every_commit(has)
    }

    /// Whether nothing can have been committed without one of these replicas.
    pub fn meets_every_commit(&self, has: impl Fn(&ReplicaId) -> bool) -> bool {
        self.reaches(has, |size| size + 1 - committers(size))
    }

    /// Whether these replicas may elect even without any one of them, or are all that there are.
    ///
    /// Four of seven hold a payment. One of the four is rolled back, and meets the other three.
    /// They are a majority, and none has the payment. A fifth disk would have it.
    pub fn outlasts_a_rollback(&self, has: impl Fn(&ReplicaId) -> bool) -> bool {
        self.reaches(has, spare_majority)
    }

    /// Whether `id` votes, in either set.
    pub fn contains(&self, id: &ReplicaId) -> bool {
        self.0.iter().any(|set| set.contains(id))
    }

    /// Everyone who votes, in either set.
    pub fn voters(&self) -> BTreeSet<ReplicaId> {
        self.0.iter().flatten().copied().collect()
    }

    /// The quorum as it was before any change that is under way.
    #[must_use]
    pub fn before_change(&self) -> Self {
        Self::new(self.0.first().cloned())
    }

    /// The quorum as it will be after any change that is under way.
    #[must_use]
    pub fn after_change(&self) -> Self {
        Self::new(self.0.last().cloned())
    }

    /// The quorum of the others.
    #[must_use]
    pub fn without(&self, id: &ReplicaId) -> Self {
        Self::new(self.0.iter().map(|set| set - &BTreeSet::from([*id])))
    }

    fn reaches(&self, has: impl Fn(&ReplicaId) -> bool, needed: fn(usize) -> usize) -> bool {
        let enough =
            |set: &BTreeSet<_>| set.iter().filter(|id| has(id)).count() >= needed(set.len());
        !self.0.is_empty() && self.0.iter().all(|set| !set.is_empty() && enough(set))
    }
}

/// How many of `size` voters commit an entry. Raft's library counts the same way.
fn committers(size: usize) -> usize {
    majority(size)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn among(bits: u32) -> impl Fn(&ReplicaId) -> bool {
        move |id| bits >> id.0 & 1 == 1
    }

    #[test]
    fn every_election_meets_every_commit_and_a_margin_meets_it_twice() {
        for size in 1..=7 {
            let (quorum, all) = (
                Quorum::new([(0..size).map(ReplicaId).collect()]),
                (1u32 << size) - 1,
            );
            let commits: Vec<_> = (0..=all)
                .filter(|&set| quorum.may_commit(among(set)))
                .collect();
            for set in 0..=all {
                let shared = commits
                    .iter()
                    .map(|commit| (commit & set).count_ones())
                    .min();
                assert_eq!(quorum.meets_every_commit(among(set)), shared > Some(0));
                assert!(!quorum.may_elect(among(set)) || shared > Some(0));
                assert!(!quorum.outlasts_a_rollback(among(set)) || shared > Some(1) || set == all);
            }
        }
    }

    #[test]
    fn in_the_middle_of_a_change_both_sets_must_agree() {
        let quorum = Quorum::new([[0, 1, 2], [2, 3, 4]].map(|set| set.map(ReplicaId).into()));
        assert!(!quorum.may_commit(among(0b00111)) && quorum.may_commit(among(0b01110)));
        assert!(quorum.before_change().may_commit(among(0b00111)));
        assert!(!Quorum::default().may_commit(|_| true));
    }
}
