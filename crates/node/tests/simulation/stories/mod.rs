//! Scripted disasters, most of them from other systems' post-mortems. Each runs under several
//! seeds, with the banks paying throughout, and ends in the full audit.

mod approvals;
mod branches;
mod changing_keepers;
mod clocks;
mod corruption;
mod days;
mod disasters;
mod every_write;
mod failing_seats;
mod false_leader;
mod forgetful_disks;
mod keepers;
mod late_attempts;
mod latecomers;
mod lost_payments;
mod old_services;
mod outsiders;
mod partial_cuts;
mod pauses;
mod planned_stops;
mod power;
mod replacements;
mod rival_branches;
mod rivals;
mod rotation;
mod sites;
mod unattended;
mod visitors;
mod waves;
mod wrong_clocks;

use kedge_api::service::{Role, Status};

use crate::world::{Machine, SECOND, Shape, World};

pub use sites::four_sites;
pub use unattended::unattended;

const SEEDS: std::ops::Range<u64> = 0..8;

/// A cluster that has taken payments and made a few snapshots.
fn busy(seed: u64, replicas: usize) -> World {
    let mut world = World::new(seed, Shape::of(replicas));
    world.until_acknowledged(60);
    world
}

impl World {
    /// Every machine, the leader first.
    fn by_rank(&mut self) -> Vec<usize> {
        self.expect("there is a leader", |world| world.leader().is_some());
        let mut places = Vec::from_iter(0..self.machines.len());
        places.rotate_left(self.leader().unwrap());
        places
    }

    fn status(&self, place: usize) -> Status {
        self.machines[place].status().expect("it is running")
    }

    fn cut_all_power(&mut self) {
        self.machines.iter_mut().for_each(Machine::lose_power);
    }

    /// The keepers lose theirs too, and are the first to start again.
    fn cut_power_everywhere(&mut self) {
        self.cut_all_power();
        self.keepers.iter_mut().for_each(Machine::lose_power);
        self.keepers.iter_mut().for_each(Machine::start);
    }

    /// Stops the banks, and lets the replicas write all that was acknowledged.
    fn come_to_rest(&mut self) {
        self.banks.wind_down();
        self.expect("no request is in doubt", |world| world.banks.is_idle());
        self.run_for(SECOND / 2);
    }

    /// Checks that the banks get no acknowledgement, once those on their way have arrived.
    #[track_caller]
    fn assert_closed(&mut self) {
        self.run_for(SECOND / 2);
        let before = self.banks.acknowledged();
        self.run_for(6 * SECOND);
        assert_eq!(self.banks.acknowledged(), before, "{}", self.describe());
    }

    #[track_caller]
    fn assert_elects_nobody(&mut self, side: &[usize]) {
        let leads = |world: &World| {
            side.iter()
                .any(|place| world.status(*place).role == Role::Leader)
        };
        assert!(!self.run_until(10 * SECOND, leads), "{}", self.describe());
    }
}
