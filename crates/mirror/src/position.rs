//! Where a mirror stands in the fleet: whom it swaps pieces with, and whom it follows.
//!
//! A position is a pure function of the ledger's list of mirrors, so every node computes the same
//! ones with no coordinator. It names a few dozen peers whatever the fleet's size.
//!
//! - The **swarm** is three rings, each ordered by different bytes of the mirrors' keys. Their
//!   union is a random graph, which stays connected and shallow when many mirrors die.
//! - The **relay tree** is a heap in order of [`Rank`]. A mirror follows only a replica or a
//!   mirror of lower rank, and rank depends on the name alone, so the tree has no cycle even
//!   while mirrors disagree about the list.

use kedge_books::{Directory, Member};
use kedge_trust::Fingerprint;
use serde::{Deserialize, Serialize};

/// How many mirrors fetch pieces from the replicas, a share each.
pub const GATEWAYS: usize = 8;
/// How many mirrors follow a replica directly while the tree is whole.
const ROOTS: usize = 4;
/// A mirror's children while the tree is whole. Each costs it one copy of the live feed.
pub const FAN_OUT: usize = 2;
const RINGS: usize = 3;
/// How many neighbours a mirror fetches from at once. The others stand in for dead ones.
pub const ACTIVE_NEIGHBOURS: usize = 2 * RINGS;

/// Far more parents and replicas than any mirror has.
const MOST_UPSTREAM: usize = 256;

/// The order of mirrors: by name, with `mirror9` before `mirror10`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank<'a>(usize, &'a str);

impl<'a> Rank<'a> {
    pub fn of(member: &'a Member) -> Self {
        Self(member.name.len(), &member.name)
    }
}

/// One mirror's view of the fleet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub me: Member,
    /// How many mirrors rank below this one.
    pub place: usize,
    pub fleet: usize,
    /// Peers in the swarm, nearest first. The relation is mutual.
    pub neighbours: Vec<Member>,
    /// Whom to follow: the parent, then its stand-ins. Empty for a root.
    pub parents: Vec<Member>,
    pub children: Vec<Member>,
    /// Those that come here when their own parent is dead.
    pub fallback_children: Vec<Member>,
    pub replicas: Vec<Member>,
}

impl Position {
    /// The position of the mirror that holds `key`, if it is one of `mirrors`.
    pub fn of<'a>(
        key: &Fingerprint,
        mirrors: impl IntoIterator<Item = &'a Member>,
        replicas: impl IntoIterator<Item = &'a Member>,
    ) -> Option<Self> {
        let mut fleet: Vec<&Member> = mirrors.into_iter().collect();
        fleet.sort_unstable_by_key(|member| Rank::of(member));
        let place = fleet.iter().position(|member| member.key == *key)?;
        let members = |places: &mut dyn Iterator<Item = usize>| -> Vec<Member> {
            places
                .filter_map(|place| fleet.get(place).copied().cloned())
                .collect()
        };
        let mut replicas: Vec<Member> = replicas.into_iter().cloned().collect();
        replicas.sort_by(|a, b| Rank::of(a).cmp(&Rank::of(b)));
        Some(Self {
            me: fleet[place].clone(),
            place,
            fleet: fleet.len(),
            neighbours: neighbours(&fleet, key),
            parents: members(&mut stand_ins(place).into_iter()),
            children: members(&mut children(place)),
            fallback_children: members(
                &mut children(place)
                    .flat_map(children)
                    .chain(children(place ^ 1)),
            ),
            replicas,
        })
    }

    pub fn in_directory(key: &Fingerprint, directory: &Directory) -> Option<Self> {
        Self::of(key, directory.mirrors(), directory.replicas())
    }

    /// How many mirrors lie between this one and a replica while the tree is whole.
    pub fn depth(&self) -> u32 {
        std::iter::successors(parent(self.place), |&above| parent(above)).count() as u32
    }

    /// Whether a position that came from a peer could be one that [`Position::of`] made.
    pub fn is_plausible(&self) -> bool {
        self.place < self.fleet
            && self.neighbours.len() <= 2 * ACTIVE_NEIGHBOURS
            && self.parents.len() + self.replicas.len() <= MOST_UPSTREAM
    }

    /// The peer that holds `key`, among those that may come to this mirror.
    pub fn dependant(&self, key: &Fingerprint) -> Option<&Member> {
        let mut dependants = self
            .neighbours
            .iter()
            .chain(&self.children)
            .chain(&self.fallback_children);
        dependants.find(|member| member.key == *key)
    }
}

fn parent(place: usize) -> Option<usize> {
    Some(place.checked_sub(ROOTS)? / FAN_OUT)
}

fn children(place: usize) -> impl Iterator<Item = usize> {
    (0..FAN_OUT).map(move |child| ROOTS + place * FAN_OUT + child)
}

/// The parent, the grandparent and the parent's sibling.
fn stand_ins(place: usize) -> Vec<usize> {
    let Some(first) = parent(place) else {
        return Vec::new();
    };
    [Some(first), parent(first), Some(first ^ 1)]
        .into_iter()
        .flatten()
        .collect()
}

/// The nearest mirror each way on each ring, then the second nearest.
fn neighbours(fleet: &[&Member], me: &Fingerprint) -> Vec<Member> {
    let rings: Vec<Vec<&Member>> = (0..RINGS)
        .map(|ring| onward_from(me, fleet, ring))
        .collect();
    let mut found: Vec<Member> = Vec::new();
    for distance in 0..2 {
        let each_way = rings
            .iter()
            .flat_map(|ring| [ring.get(distance), ring.iter().nth_back(distance)]);
        for &member in each_way.flatten() {
            if !found.contains(member) {
                found.push(member.clone());
            }
        }
    }
    found
}

/// The other mirrors as one meets them going round a ring from `me`.
fn onward_from<'a>(me: &Fingerprint, fleet: &[&'a Member], ring: usize) -> Vec<&'a Member> {
    let point = |key: &Fingerprint| u64::from_be_bytes(key.0.as_chunks().0[ring]);
    let mut others: Vec<&Member> = fleet
        .iter()
        .copied()
        .filter(|other| other.key != *me)
        .collect();
    others.sort_by_key(|other| point(&other.key).wrapping_sub(point(me)));
    others
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    pub fn members(role: &str, count: usize) -> Vec<Member> {
        let mut random = StdRng::seed_from_u64((role.len() * count) as u64);
        let member = |number| Member {
            name: format!("{role}{number}"),
            url: format!("https://{role}{number}:1"),
            key: Fingerprint(random.random()),
        };
        (1..=count).map(member).collect()
    }

    pub fn fleet(count: usize) -> Vec<Position> {
        let (mirrors, replicas) = (members("mirror", count), members("replica", 7));
        mirrors
            .iter()
            .map(|me| Position::of(&me.key, &mirrors, &replicas).unwrap())
            .collect()
    }

    #[test]
    fn a_mirror_is_expected_by_every_peer_that_it_turns_to() {
        for size in [1, 2, 5, 40, 301] {
            let fleet = fleet(size);
            for position in &fleet {
                for peer in position.neighbours.iter().chain(&position.parents) {
                    let theirs = fleet.iter().find(|other| other.me == *peer).unwrap();
                    assert!(
                        theirs.dependant(&position.me.key).is_some(),
                        "of {size}: {peer:?}"
                    );
                }
                assert!(
                    position
                        .parents
                        .iter()
                        .all(|up| Rank::of(up) < Rank::of(&position.me))
                );
            }
        }
    }

    #[test]
    fn the_swarm_stays_connected_and_shallow_when_a_fifth_of_it_dies() {
        let living: Vec<Position> = fleet(1000)
            .into_iter()
            .filter(|p| p.place % 5 != 4)
            .collect();
        let mut reached = BTreeSet::from([living[0].me.key]);
        for _hop in 0..6 {
            let touches = |p: &&Position| p.neighbours.iter().any(|n| reached.contains(&n.key));
            let next: Vec<_> = living.iter().filter(touches).map(|p| p.me.key).collect();
            reached.extend(next);
        }
        assert_eq!(reached.len(), living.len());
    }
}
