//! Decides which followers get a new entry at once.
//!
//! A commit needs only a majority, and every copy that is sent competes with the others for the
//! leader's network. So the voters that are furthest ahead get an entry first, and the rest a
//! little later, with whatever else has come by then. If one of the first falters, another
//! overtakes it and takes its place. Only speed depends on this: every follower gets every entry.

use std::cmp::Reverse;

use kedge_rules::quorum::Quorum;
use kedge_store::{EntryId, ReplicaId};

#[derive(Default)]
pub struct SendOrder {
    /// The followers that vote, by how far their logs reach: the furthest first, and equals in the
    /// order of arrival.
    order: Vec<(ReplicaId, Option<EntryId>)>,
    /// How many of them make a majority with the leader, once enough have answered.
    needed: Option<usize>,
}

impl SendOrder {
    /// Notes that `follower` holds the log up to `last`, and says whether it has just come to go
    /// first.
    pub fn note(
        &mut self,
        quorum: &Quorum,
        leader: ReplicaId,
        follower: ReplicaId,
        last: Option<EntryId>,
    ) -> bool {
        let was_first = self.goes_first(follower);
        if !self.order.contains(&(follower, last)) {
            self.order.retain(|(known, _)| *known != follower);
            self.order.push((follower, last));
            self.order.sort_by_key(|(_, last)| Reverse(*last));
        }
        self.order.retain(|(id, _)| quorum.contains(id));
        self.needed = (0..=self.order.len()).find(|&count| {
            quorum.may_commit(|id| *id == leader || self.is_among_first(count, *id))
        });
        !was_first && self.goes_first(follower)
    }

    /// Whether a commit waits for `follower`, or too few have answered to tell.
    pub fn goes_first(&self, follower: ReplicaId) -> bool {
        self.needed
            .is_none_or(|count| self.is_among_first(count, follower))
    }

    fn is_among_first(&self, count: usize, follower: ReplicaId) -> bool {
        self.order[..count].iter().any(|(id, _)| *id == follower)
    }
}

#[cfg(test)]
mod tests {
    use kedge_store::Index;
    use kedge_trust::Term;

    use super::*;

    /// Which of the followers 1 to 5 go first under the leader 0.
    fn first_after(voters: &[&[u64]], answers: &[(u64, u64)]) -> Vec<u64> {
        let set = |ids: &&[u64]| ids.iter().copied().map(ReplicaId).collect();
        let quorum = Quorum::new(voters.iter().map(set));
        let mut send_order = SendOrder::default();
        for &(follower, index) in answers {
            let (term, index) = (Term(1), Index(index));
            let last = Some(EntryId { term, index });
            send_order.note(&quorum, ReplicaId(0), ReplicaId(follower), last);
        }
        let is_first = |follower: &u64| send_order.goes_first(ReplicaId(*follower));
        (1..=5).filter(is_first).collect()
    }

    fn first_two_after(answers: &[(u64, u64)]) -> Vec<u64> {
        first_after(&[&[0, 1, 2, 3, 4]], answers)
    }

    #[test]
    fn nobody_waits_until_enough_have_answered() {
        assert_eq!(first_two_after(&[(3, 1)]), [1, 2, 3, 4, 5]);
    }

    #[test]
    fn the_quickest_keep_their_place_until_one_is_overtaken() {
        let level = [(3, 1), (2, 1), (1, 1), (4, 1), (3, 1)];
        assert_eq!(first_two_after(&level), [2, 3]);
        let overtaken = [&level[..], &[(2, 2), (4, 2)]].concat();
        assert_eq!(first_two_after(&overtaken), [2, 4]);
    }

    #[test]
    fn a_learner_never_takes_a_voters_place() {
        assert_eq!(first_two_after(&[(3, 1), (2, 1), (5, 2)]), [2, 3]);
    }

    #[test]
    fn during_a_change_a_majority_of_both_sets_goes_first() {
        let answers = [(1, 1), (4, 1), (2, 1), (3, 1)];
        assert_eq!(first_after(&[&[0, 1, 2], &[0, 3, 4]], &answers), [1, 4]);
    }

    #[test]
    fn a_leader_that_no_longer_votes_needs_one_more() {
        assert_eq!(
            first_after(&[&[1, 2, 3]], &[(3, 1), (1, 1), (2, 1)]),
            [1, 3]
        );
    }
}
