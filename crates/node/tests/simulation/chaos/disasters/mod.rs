//! Random disasters, each recovered from by the runbook, up to three in a seed.
//!
//! In each the directory [changes](life) while some replicas and backups fall behind, a leader may be
//! deposed with a tail, and any number of machines [are struck](strike). In half of them so are most
//! keepers, which leaves only the last resort. The operator [plans and recovers](runbook), through
//! interruptions, and the result [is judged](verdict).

mod life;
mod office;
mod runbook;
mod strike;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Member;
use kedge_store::MemoryDisk;
use kedge_trust::{Fingerprint, OwnKey, Seqno};
use kedge_wire::Listing;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::runner::for_seeds;
use crate::world::{Shape, TICK, World};
use office::Office;

/// Machines that wait to be prepared, and how many of them one disaster may take.
const STOCK: usize = 24;
const RESERVE: usize = 12;

struct Disasters {
    world: World,
    random: StdRng,
    /// The machines that have not been prepared yet.
    stock: Vec<usize>,
    /// Every operator's key that was ever made, oldest first.
    keys: Vec<OwnKey>,
    office: Office,
    /// A copy of it, perhaps from before some changes and recoveries.
    old_office: Office,
    /// The directory as it was last read.
    listing: Listing,
    /// Each key that was revoked or removed, and a seqno by which it was.
    outcasts: BTreeMap<Fingerprint, Seqno>,
    /// How much of this identity's history each machine was last seen to have applied.
    applied: BTreeMap<usize, Seqno>,
    /// Images of this identity's data directories, each with its machine and what that had applied.
    images: Vec<(usize, MemoryDisk, Seqno)>,
    /// What has happened, by name.
    seen: BTreeSet<&'static str>,
}

fn run(seed: u64) -> (BTreeSet<&'static str>, u64) {
    let mut disasters = Disasters::new(seed);
    for _ in 0..*[1, 1, 2, 3].choose(&mut disasters.random).unwrap() {
        let has_tail = disasters.live();
        let mut scene = disasters.strike(has_tail);
        let recovery = disasters.recover(&mut scene);
        disasters.judge(&scene, &recovery);
        disasters.rebuild(scene.needs_the_last_resort);
        if disasters.stock.len() < RESERVE {
            break;
        }
    }
    disasters.world.audit();
    (disasters.seen, disasters.world.net.trace())
}

impl Disasters {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let replicas = *[3, 5, 5, 7].choose(&mut random).unwrap();
        let shape = Shape {
            spares: STOCK,
            snapshot_every: *[8, 30, 100, 1000].choose(&mut random).unwrap(),
            has_archive: random.random_ratio(1, 3),
            latency: TICK * *[1, 1, 3].choose(&mut random).unwrap(),
            disk_time: TICK * *[0, 1, 3].choose(&mut random).unwrap(),
            keepers: *[3, 3, 5].choose(&mut random).unwrap(),
            ..Shape::of(replicas)
        };
        let mut world = World::with_shelved_spares(random.random(), shape);
        let listing = world.directory(&[0]);
        let office = Office::of(&listing);
        let mut disasters = Self {
            world,
            random,
            stock: (replicas..replicas + STOCK).rev().collect(),
            keys: Vec::new(),
            old_office: office.clone(),
            office,
            listing,
            outcasts: BTreeMap::new(),
            applied: BTreeMap::new(),
            images: Vec::new(),
            seen: BTreeSet::new(),
        };
        disasters.set_up();
        disasters
    }

    fn note(&mut self, event: &'static str) {
        tracing::info!("{:?}: {event}", self.world.now);
        self.seen.insert(event);
    }

    fn member(&self, place: usize) -> Member {
        self.world.machines[place].member.clone()
    }

    fn places<'a>(&self, members: impl IntoIterator<Item = &'a Member>) -> Vec<usize> {
        let machines = &self.world.machines;
        let place = |it: &Member| machines.iter().position(|one| one.member.key == it.key);
        members.into_iter().filter_map(place).collect()
    }

    /// Those of `members` that are running.
    fn running<'a>(&self, members: impl IntoIterator<Item = &'a Member>) -> Vec<usize> {
        let mut places = self.places(members);
        places.retain(|place| self.world.machines[*place].is_running());
        places
    }

    fn keeper_places<'a>(&self, members: impl IntoIterator<Item = &'a Member>) -> Vec<usize> {
        let keepers = &self.world.keepers;
        let place = |it: &Member| keepers.iter().position(|one| one.member.key == it.key);
        members.into_iter().filter_map(place).collect()
    }

    fn running_keepers<'a>(&self, members: impl IntoIterator<Item = &'a Member>) -> Vec<usize> {
        let mut places = self.keeper_places(members);
        places.retain(|place| self.world.keepers[*place].is_running());
        places
    }

    /// Starts a machine that has never served, as the office prepares it.
    fn prepare(&mut self) -> usize {
        let (place, anchor) = (self.stock.pop().expect("enough"), self.world.anchor());
        let machine = &mut self.world.machines[place];
        (machine.is_shelved, machine.operator) = (false, self.office.key);
        machine.certificate.set(anchor);
        machine.start();
        place
    }
}

#[test]
fn a_recovery_keeps_what_survived_does_as_it_said_and_opens() {
    let seeds = for_seeds(0..70, run);
    let mut counts = BTreeMap::<_, usize>::new();
    for event in seeds.iter().flat_map(|(seen, _)| seen) {
        *counts.entry(event).or_default() += 1;
    }
    println!("{} seeds, and how many had each: {counts:#?}", seeds.len());
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs the flag in .cargo/config.toml")]
fn a_disaster_replays_exactly() {
    for_seeds(0..4, |seed| assert_eq!(run(seed), run(seed)));
}
