//! The order in which a mirror asks others for the live feed.
//!
//! It tries its parent, the parent's stand-ins, the followers among the replicas and last the
//! leader. A node with no free slot names those that it feeds, which are alive and so are tried
//! next. Each referral leads down the tree and the tree has leaves, so a search ends with a slot.

use std::collections::{BTreeSet, VecDeque};

use kedge_books::Member;
use kedge_trust::Fingerprint;

use crate::position::{Position, Rank};

/// Lying mirrors could refer a searcher onwards for ever.
const MOST_REFERRALS: usize = 48;

/// A node to ask.
#[derive(Clone, Debug, PartialEq)]
pub struct Candidate {
    pub member: Member,
    /// Everyone else has been asked, so a leader should accept too, and a replica make room.
    pub insist: bool,
}

/// One pass over the nodes that a mirror may follow.
pub struct Search {
    me: Member,
    queue: VecDeque<Candidate>,
    /// Referrals from replicas wait here, since another replica may have a free slot.
    deferred: Vec<Member>,
    replicas_left: usize,
    seen: BTreeSet<Fingerprint>,
    replicas: Vec<Member>,
}

impl Search {
    /// `shunned` has failed this mirror, and is left out.
    pub fn new(position: &Position, shunned: &BTreeSet<Fingerprint>) -> Self {
        let mut replicas = position.replicas.clone();
        // Roots start at different replicas, which have few slots each.
        let start = position.place.checked_rem(replicas.len()).unwrap_or(0);
        replicas.rotate_left(start);
        let parents = position
            .parents
            .iter()
            .filter(|parent| !shunned.contains(&parent.key));
        let ask = |insist| {
            move |member: &Member| Candidate {
                member: member.clone(),
                insist,
            }
        };
        Self {
            me: position.me.clone(),
            queue: parents
                .chain(&replicas)
                .map(ask(false))
                .chain(replicas.iter().map(ask(true)))
                .collect(),
            deferred: Vec::new(),
            replicas_left: replicas.len(),
            seen: position
                .parents
                .iter()
                .map(|parent| parent.key)
                .chain(shunned.iter().copied())
                .collect(),
            replicas,
        }
    }

    /// `by` had no slot, and feeds `others`.
    pub fn referred(&mut self, by: &Member, others: Vec<Member>) {
        if self.replicas.contains(by) && self.replicas_left > 0 {
            self.deferred.extend(others);
        } else {
            self.try_next(others);
        }
    }

    fn try_next(&mut self, others: Vec<Member>) {
        for member in others {
            let senior = Rank::of(&member) < Rank::of(&self.me);
            if senior && self.seen.len() < MOST_REFERRALS && self.seen.insert(member.key) {
                self.queue.push_front(Candidate {
                    member,
                    insist: false,
                });
            }
        }
    }
}

impl Iterator for Search {
    type Item = Candidate;

    fn next(&mut self) -> Option<Candidate> {
        if self.replicas_left == 0 {
            let deferred = std::mem::take(&mut self.deferred);
            self.try_next(deferred);
        }
        let candidate = self.queue.pop_front()?;
        if self.replicas.contains(&candidate.member) {
            self.replicas_left = self.replicas_left.saturating_sub(1);
        }
        Some(candidate)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::position::tests::fleet;
    use crate::relay::SLOTS;
    use crate::slots::{Claim, StreamSlot, StreamSlots};

    /// Lets every living mirror search, in a random order, until none is without a slot.
    fn settle(
        living: &mut [Position],
        random: &mut StdRng,
    ) -> BTreeMap<Fingerprint, (Member, StreamSlot)> {
        let replicas = living[0].replicas.iter().map(|replica| (replica.key, 1));
        let nodes = living
            .iter()
            .map(|position| (position.me.key, SLOTS))
            .chain(replicas);
        let nodes: BTreeMap<_, _> = nodes
            .map(|(key, slots)| (key, (StreamSlots::default(), slots)))
            .collect();
        let mut upstream: BTreeMap<Fingerprint, (Member, StreamSlot)> = BTreeMap::new();
        for _pass in 0..50 {
            upstream.retain(|_, (_, slot)| !slot.is_lost());
            living.shuffle(random);
            for position in living.iter() {
                let mut search = Search::new(position, &BTreeSet::new());
                while !upstream.contains_key(&position.me.key) {
                    let Some(Candidate { member, insist }) = search.next() else {
                        break;
                    };
                    let Some((slots, capacity)) = nodes.get(&member.key) else {
                        continue;
                    };
                    let claim = if position.replicas.contains(&member) {
                        Claim::at_replica(insist)
                    } else if position.parents.first() == Some(&member) {
                        Claim::Child
                    } else {
                        Claim::Stranger
                    };
                    match slots.take(&position.me, claim, *capacity) {
                        Ok(slot) => drop(upstream.insert(position.me.key, (member, slot))),
                        Err(others) => search.referred(&member, others),
                    }
                }
            }
        }
        upstream
    }

    #[test]
    fn the_tree_repairs_itself_whoever_dies() {
        let whole = fleet(400);
        for (seed, dead) in [0.0, 0.2, 0.2, 0.5, 0.9].into_iter().enumerate() {
            let mut random = StdRng::seed_from_u64(seed as u64);
            let mut living = whole.clone();
            living.retain(|_| !random.random_bool(dead));
            let upstream = settle(&mut living, &mut random);
            for position in &living {
                let path = std::iter::successors(Some(&position.me), |node| {
                    upstream
                        .get(&node.key)
                        .filter(|(_, slot)| !slot.is_lost())
                        .map(|(up, _)| up)
                });
                let top = path.take(20).last().unwrap();
                assert!(
                    position.replicas.contains(top),
                    "seed {seed}: {} is cut off",
                    position.me.name
                );
            }
        }
    }
}
