//! Decides which followers get a new entry at once.
//!
//! A commit needs only a majority, and every copy that is sent competes with the others for the
//! leader's network. So the voters that are furthest ahead get an entry first, and the rest a
//! little later, with whatever else has come by then. If one of the first falters, another
//! overtakes it and takes its place. So does the furthest node of every other site: a site that is
//! lost has then already sent all that it acknowledged, for as long as the links held.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kedge_books::{Directory, Member};
use kedge_rules::quorum::Quorum;
use kedge_store::{EntryId, ReplicaId};

#[derive(Default)]
pub struct SendOrder {
    /// The followers, by how far their logs reach: the furthest first, and equals in the order of
    /// arrival.
    order: Vec<(ReplicaId, Option<EntryId>)>,
    /// Those that a release waits for, once enough have answered.
    first: Option<BTreeSet<ReplicaId>>,
    directory: Arc<Directory>,
    /// Of the nodes that were given one. Where none was, a majority is spread widely enough.
    sites: BTreeMap<ReplicaId, String>,
}

impl SendOrder {
    pub fn place(&mut self, directory: &Arc<Directory>) {
        if !Arc::ptr_eq(&self.directory, directory) {
            let placed = |node: &Member| {
                let site = directory.named_site(&node.name)?;
                Some((ReplicaId::of(&node.key), site.to_owned()))
            };
            self.sites = directory.log_holders().filter_map(placed).collect();
            self.directory = directory.clone();
        }
    }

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
        self.first = self.choose(quorum, leader);
        !was_first && self.goes_first(follower)
    }

    /// Whether a release waits for `follower`, or too few have answered to tell.
    pub fn goes_first(&self, follower: ReplicaId) -> bool {
        (self.first.as_ref()).is_none_or(|first| first.contains(&follower))
    }

    fn choose(&self, quorum: &Quorum, leader: ReplicaId) -> Option<BTreeSet<ReplicaId>> {
        let (mut first, order) = (
            BTreeSet::from([leader]),
            self.order.iter().map(|(id, _)| *id),
        );
        let mut voters = order.clone().filter(|id| quorum.contains(id));
        while !quorum.may_commit(|id| first.contains(id)) {
            first.insert(voters.next()?);
        }
        for id in order {
            let site = self.sites.get(&id);
            if site.is_some() && first.iter().all(|other| self.sites.get(other) != site) {
                first.insert(id);
            }
        }
        Some(first)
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
    fn the_furthest_node_of_every_site_goes_with_the_majority() {
        let quorum = Quorum::new([(0..5).map(ReplicaId).collect()]);
        let sites = (0..)
            .map(ReplicaId)
            .zip(["a", "a", "a", "b", "b", "c", "c"].map(String::from));
        let mut send_order = SendOrder {
            sites: sites.collect(),
            ..SendOrder::default()
        };
        for follower in [1, 2, 4, 3, 6, 5] {
            send_order.note(&quorum, ReplicaId(0), ReplicaId(follower), None);
        }
        let first = (1..7).filter(|follower| send_order.goes_first(ReplicaId(*follower)));
        assert_eq!(Vec::from_iter(first), [1, 2, 4, 6]);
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
