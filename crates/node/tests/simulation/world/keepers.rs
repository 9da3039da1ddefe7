//! The keepers' machines. They have no archive, and nobody hands them a new certificate.

use std::collections::BTreeSet;
use std::ops::Range;

use kedge_api::service::Service;
use kedge_books::Member;
use kedge_node::keeper::Keeper;
use kedge_trust::{Fingerprint, KeeperList};
use rand::Rng;

use super::machine::Surroundings;
use super::{Machine, SECOND, WAIT_TIMEOUT, World, invent};

impl World {
    pub(super) fn add_keepers(&mut self, keepers: Vec<Member>, seeds: Vec<[u8; 32]>) {
        let replicas = self.machines.iter().map(|machine| &machine.member);
        let surroundings = Surroundings {
            net: self.net.clone(),
            time: self.time.clone(),
            members: replicas.chain(&keepers).cloned().collect(),
            archive: None,
            disk_budget: None,
        };
        for (member, own_seed) in keepers.iter().cloned().zip(seeds) {
            let mut keeper = Machine::new(
                member,
                self.anchor(),
                surroundings.clone(),
                self.random.random(),
            );
            (keeper.own_seed, keeper.operator) = (own_seed, self.operator.key);
            self.keepers.push(keeper);
        }
        self.operator.keepers.extend(keepers);
    }

    /// Starts new keepers with empty disks, as the operator prepares them, and gives their places.
    pub fn prepare_keepers(&mut self, count: usize) -> Range<usize> {
        let places = self.keepers.len()..self.keepers.len() + count;
        let (seeds, keepers) = invent("k", places.clone(), &mut self.random);
        self.add_keepers(keepers, seeds);
        self.keepers[places.clone()]
            .iter_mut()
            .for_each(Machine::start);
        places
    }

    /// Prepares three keepers. The operator's command is then the last resort, until one run succeeds.
    pub fn turn_to_the_last_resort(&mut self) -> Range<usize> {
        self.operator.takes_the_last_resort = true;
        self.prepare_keepers(KeeperList::FEWEST)
    }

    /// Destroys every keeper, and turns to the last resort. Gives the places of the new ones.
    pub fn lose_keepers(&mut self) -> Range<usize> {
        self.keepers.iter_mut().for_each(Machine::shelve);
        self.turn_to_the_last_resort()
    }

    /// These keepers were taken for lost, and were only off.
    pub fn bring_back_keepers(&mut self, places: Range<usize>) {
        for keeper in &mut self.keepers[places] {
            keeper.is_shelved = false;
            keeper.start();
        }
    }

    pub fn keeper_images(&mut self) -> Vec<Machine<Keeper>> {
        let keepers = self.keepers.iter_mut();
        keepers.map(|it| it.image(self.net.clone())).collect()
    }

    /// Every keeper goes back to an image of its whole machine, which is more than the service survives.
    pub fn put_keepers_back(&mut self, images: &mut [Machine<Keeper>]) {
        self.keepers.iter_mut().for_each(Machine::lose_power);
        for (keeper, image) in self.keepers.iter_mut().zip(images) {
            *keeper = image.image(self.net.clone());
            keeper.start();
        }
    }

    pub fn keeper_keys(&self, places: impl IntoIterator<Item = usize>) -> Vec<Fingerprint> {
        places
            .into_iter()
            .map(|place| self.keepers[place].member.key)
            .collect()
    }

    /// Cuts these keepers off from everyone but each other.
    pub fn isolate_keepers(&self, side: &[usize]) {
        self.cut_off(&[], side.iter().copied());
    }

    /// Whether a keeper counts under the newest identity, and is not fenced.
    pub fn keeper_counts(&self, place: usize) -> bool {
        self.keepers[place].is_open_under(&self.anchor())
    }

    pub fn fenced_keepers(&self) -> usize {
        let standings = self.keepers.iter().filter_map(|it| it.status()?.keeper);
        standings.filter(|it| it.fenced).count()
    }

    /// Waits until the signed list has just the keepers that the operator has named, and gives them.
    #[track_caller]
    pub fn until_listed(&mut self, replicas: &[usize]) -> Vec<usize> {
        let end = self.now + WAIT_TIMEOUT;
        loop {
            let listing = self.directory(replicas);
            let named = BTreeSet::from_iter(listing.keepers.iter().map(|it| &it.name));
            if named == listing.listed_keepers.iter().collect() {
                let is_named = |place: &usize| named.contains(&self.keepers[*place].member.name);
                return (0..self.keepers.len()).filter(is_named).collect();
            }
            assert!(
                self.now < end,
                "{named:?} are never listed\n{}",
                self.describe()
            );
            self.run_for(SECOND / 4);
        }
    }

    /// Every listed keeper comes to count, holds the whole ledger, and can lead the first bank here.
    #[track_caller]
    pub fn check_keepers(&mut self, replicas: &[usize]) {
        let (known, first) = (
            self.banks.record.known_committed(),
            self.first_anchor.clone(),
        );
        for place in self.until_listed(replicas) {
            self.expect("every listed keeper counts and is current", |world| {
                let status = world.keepers[place].status();
                world.keeper_counts(place) && status.is_some_and(|it| it.commit >= known)
            });
            let lineage = self.keepers[place].read(|it| it.lineage(Some(first.fingerprint())));
            let lineage = lineage.unwrap().unwrap();
            if lineage.links.iter().all(|it| it.claims().may_be_followed()) {
                assert_eq!(
                    *lineage.follow(&first, None).unwrap().anchor(),
                    self.anchor()
                );
            }
        }
    }
}
