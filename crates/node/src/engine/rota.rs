//! Decides which followers get a new entry at once.
//!
//! A commit needs only a majority, and every copy that is sent competes with the others for the
//! leader's network. So the followers that are furthest ahead get an entry first, and the rest a
//! little later, with whatever else has come by then. If one of the first falters, another
//! overtakes it and takes its place. Only speed depends on this: every follower gets every entry.

use std::cmp::Reverse;

use kedge_store::{EntryId, ReplicaId};

/// Followers by how far their logs reach, the furthest first, and equals in the order of arrival.
#[derive(Default)]
pub struct Rota(Vec<(ReplicaId, Option<EntryId>)>);

impl Rota {
    /// Notes that `follower` holds the log up to `last`, and says whether that made it one of the
    /// first `count`.
    pub fn note(&mut self, count: usize, follower: ReplicaId, last: Option<EntryId>) -> bool {
        let was_first = self.is_among_first(count, follower);
        if !self.0.contains(&(follower, last)) {
            self.0.retain(|(known, _)| *known != follower);
            self.0.push((follower, last));
            self.0.sort_by_key(|(_, last)| Reverse(*last));
        }
        !was_first && self.is_among_first(count, follower)
    }

    /// Whether `follower` is one of the first `count`, or there are not yet so many.
    pub fn is_among_first(&self, count: usize, follower: ReplicaId) -> bool {
        self.0.len() < count || self.0[..count].iter().any(|(id, _)| *id == follower)
    }
}

#[cfg(test)]
mod tests {
    use kedge_store::Index;
    use kedge_trust::Term;

    use super::*;

    fn first_two_after(answers: &[(u64, u64)]) -> Vec<u64> {
        let mut rota = Rota::default();
        for &(follower, index) in answers {
            let (term, index) = (Term(1), Index(index));
            rota.note(2, ReplicaId(follower), Some(EntryId { term, index }));
        }
        let is_first = |follower: &u64| rota.is_among_first(2, ReplicaId(*follower));
        (1..=4).filter(is_first).collect()
    }

    #[test]
    fn nobody_waits_until_enough_have_answered() {
        assert_eq!(first_two_after(&[(3, 1)]), [1, 2, 3, 4]);
    }

    #[test]
    fn the_quickest_keep_their_place_until_one_is_overtaken() {
        let level = [(3, 1), (2, 1), (1, 1), (4, 1), (3, 1)];
        assert_eq!(first_two_after(&level), [2, 3]);
        let overtaken = [&level[..], &[(2, 2), (4, 2)]].concat();
        assert_eq!(first_two_after(&overtaken), [2, 4]);
    }
}
