//! Nothing that becomes of the operator's machines loses a payment or gives a false
//! answer. No recovery here has a flag for a loss.

use std::ops::Range;

use kedge_books::Change;
use kedge_recovery::Milestone::{Choose, Fence, Mint, Publish, Record};
use kedge_trust::Code;
use rand::Rng;

use crate::runner::for_seeds;
use crate::world::{Machine, SECOND, Shape, TICK, World};

const SEEDS: Range<u64> = 0..4;
const REPLICAS: [usize; 3] = [0, 1, 2];

/// Three replicas that are paying, at a random moment.
pub(super) fn kept(seed: u64, keepers: usize, unlisted_keepers: usize) -> World {
    under_load(
        seed,
        Shape {
            keepers,
            unlisted_keepers,
            ..Shape::of(3)
        },
    )
}

pub(super) fn under_load(seed: u64, shape: Shape) -> World {
    let mut world = World::new(seed, shape);
    world.banks.pay_with_ids_too();
    world.until_acknowledged(40);
    world.pass_a_moment();
    world
}

impl World {
    pub(super) fn pass_a_moment(&mut self) {
        let ticks = self.random.random_range(0..100);
        self.run_for(TICK * ticks);
    }

    /// Destroys every replica and spare, and starts empty machines in their place.
    pub fn wipe_all(&mut self) {
        self.machines.iter_mut().for_each(Machine::wipe);
        self.machines.iter_mut().for_each(Machine::start);
    }

    pub fn machine_images(&mut self) -> Vec<Machine> {
        self.machines
            .iter_mut()
            .map(|it| it.image(self.net.clone()))
            .collect()
    }

    pub fn go_back_to(&mut self, images: Vec<Machine>) {
        self.cut_all_power();
        self.machines = images;
        self.machines.iter_mut().for_each(Machine::start);
    }

    #[track_caller]
    pub(super) fn recover_and_pay(&mut self) {
        let recovered = self.recover(|_| {});
        assert!(recovered.is_ok(), "{recovered:?}\n{}", self.describe());
        self.until_acknowledged(10);
    }

    /// Only keepers 0 to 2 take some payments. Then the replicas are destroyed, and keeper 0 forgets.
    fn forget_on_one_of_a_bare_majority(&mut self, is_emptied: bool) {
        let backup = self.keepers[0].disk.backup();
        self.isolate_keepers(&[3, 4]);
        self.until_acknowledged(20);
        self.wipe_all();
        match is_emptied {
            true => self.keepers[0].empty_disk(),
            false => self.keepers[0].put_back(backup),
        }
    }

    pub(super) fn replace_keeper(&mut self, leaving: usize, joining: usize) {
        self.keepers_may_change = true;
        let name = self.keepers[leaving].member.name.clone();
        let joining = Change::AddKeeper(self.keepers[joining].member.clone());
        self.change(&REPLICAS, vec![joining, Change::RemoveKeeper { name }]);
    }
}

#[test]
fn every_replica_and_spare_is_destroyed_twice_and_nothing_is_lost() {
    for_seeds(SEEDS, |seed| {
        let mut world = under_load(
            seed,
            Shape {
                keepers: 5,
                spares: 2,
                ..Shape::of(5)
            },
        );
        let spares = world.machines[5..]
            .iter()
            .map(|it| Change::AddSpare(it.member.clone()));
        world.change(&REPLICAS, spares.collect());
        for _ in 0..2 {
            world.until_acknowledged(20);
            world.wipe_all();
            world
                .recover(|plan| plan.spares = plan.contacts.split_off(5))
                .unwrap();
        }
        world.audit();
    });
}

#[test]
fn two_keepers_that_are_down_hold_up_neither_payments_nor_a_recovery() {
    for_seeds(SEEDS, |seed| {
        let mut world = kept(seed, 5, 0);
        world.keepers[3..].iter_mut().for_each(Machine::lose_power);
        world.until_acknowledged(40);
        world.wipe_all();
        world.recover_and_pay();
        world.audit();
    });
}

#[test]
fn payments_wait_while_two_keepers_are_down_and_a_third_has_restarted() {
    for_seeds(SEEDS, |seed| {
        let mut world = kept(seed, 5, 0);
        world.keepers[2..].iter_mut().for_each(Machine::lose_power);
        world.keepers[2].start();
        world.assert_closed();
        world.keepers[3].start();
        world.until_acknowledged(10);
        world.audit();
    });
}

#[test]
fn three_keepers_of_which_one_restarted_reopen_only_on_an_attestation() {
    for_seeds(SEEDS, |seed| {
        let mut world = kept(seed, 5, 0);
        world.keepers[2..].iter_mut().for_each(Machine::lose_power);
        world.keepers[2].start();
        world.wipe_all();
        assert_eq!(world.recover(|_| {}).unwrap_err().code, Code::TooFewKeepers);
        world
            .recover(|plan| plan.attestation.disks_intact = true)
            .unwrap();
        world.until_acknowledged(10);
        world.audit();
    });
}

#[test]
fn a_keeper_that_forgot_makes_no_majority_with_two_that_lag() {
    for_seeds(SEEDS, |seed| {
        let mut world = kept(seed, 5, 0);
        world.forget_on_one_of_a_bare_majority(seed % 2 == 0);
        world.net.heal();
        world.isolate_keepers(&[1, 2]);
        world.keepers[0].start();
        world.run_for(3 * SECOND);
        assert!(!world.keeper_counts(0));
        assert_eq!(world.recover(|_| {}).unwrap_err().code, Code::TooFewKeepers);

        world.net.heal();
        world.isolate_keepers(&[2]);
        world.run_for(3 * SECOND);
        world.recover_and_pay();
        world.audit();
    });
}

#[test]
fn replicas_that_all_go_back_to_images_stay_closed_until_one_recovery_brings_everything_back() {
    for_seeds(SEEDS, |seed| {
        let mut world = kept(seed, 5, 0);
        world.isolate_keepers(&[3, 4][..seed as usize % 3]);
        let images = world.machine_images();
        world.until_acknowledged(20);
        world.go_back_to(images);
        world.net.heal();
        world.assert_closed();
        world.recover_and_pay();
        world.audit();
    });
}

#[test]
fn images_from_before_a_recovery_stay_closed() {
    for_seeds(SEEDS, |seed| {
        let mut world = kept(seed, 3, 0);
        let images = world.machine_images();
        world.recover_and_pay();
        world.go_back_to(images);
        world.assert_closed();
        world.recover_and_pay();
        world.audit();
    });
}

/// The banks use both sets. At first each reaches keepers of its own, and both the middle one.
#[test]
fn replicas_and_their_clones_never_both_acknowledge() {
    for_seeds(0..8, |seed| {
        let mut world = kept(seed, 5, 0);
        world.come_to_rest();
        let originals = world.keys(&REPLICAS);
        let net = world.net.for_clones(&originals);
        let clones = Vec::from_iter(world.machines.iter_mut().map(|it| it.image(net.clone())));
        world.machines.extend(clones);
        if seed % 2 == 0 {
            world.cut_all_power();
        }
        let clones = Vec::from_iter(originals.iter().map(|key| net.address(*key)));
        world.block(&originals, &world.keeper_keys(3..5));
        world.block(&clones, &world.keeper_keys(0..2));
        world.start(0..6);
        world.run_for(SECOND * (seed as u32 % 4));
        world.banks.resume();
        world.until_acknowledged(20);
        world.net.heal();
        world.until_acknowledged(20);

        world
            .machines
            .drain(3..)
            .for_each(|mut clone| clone.lose_power());
        world.recover_and_pay();
        world.audit();
    });
}

#[test]
fn a_recovery_that_dies_at_any_step_is_finished_though_its_machines_are_destroyed_too() {
    for_seeds(0..15, |seed| {
        let mut world = kept(seed, 5, 0);
        world.wipe_all();
        let (plan, step) = (
            world.operator.plan(),
            [Fence, Choose, Mint, Record, Publish][seed as usize % 5],
        );
        world.operator.begin(plan, Some(step));
        world.expect("the command dies", |world| !world.operator.is_busy());
        if seed % 3 > 0 {
            world.wipe_all();
        }
        if seed % 3 > 1 {
            world.keepers.iter_mut().for_each(Machine::lose_power);
            world.keepers[1..].iter_mut().for_each(Machine::start);
        }
        world.recover_and_pay();
        world.audit();
    });
}

/// Keepers 0 to 2 record a successor. All lose power, and keeper 0 stays down.
fn restart_beside_a_record(seed: u64, empties_keeper_4: bool) -> World {
    let mut world = kept(seed, 5, 0);
    world.isolate_keepers(&[3, 4]);
    world.until_acknowledged(3);
    world.wipe_all();
    let plan = world.operator.plan();
    world.operator.begin(plan, Some(Record));
    world.expect("the command dies", |world| !world.operator.is_busy());
    world.keepers.iter_mut().for_each(Machine::lose_power);
    if empties_keeper_4 {
        world.keepers[4].empty_disk();
    }
    world.net.heal();
    world.keepers[1..].iter_mut().for_each(Machine::start);
    world.run_for(5 * SECOND);
    world
}

#[test]
fn keepers_that_missed_a_record_fetch_its_log_and_wake() {
    for_seeds(SEEDS, |seed| {
        let mut world = restart_beside_a_record(seed, false);
        let counts = |it: usize| {
            world.keepers[it]
                .status()
                .and_then(|it| it.keeper)
                .is_some_and(|it| it.counts)
        };
        assert!((1..5).all(counts));
        world.recover_and_pay();
        world.audit();
    });
}

/// The emptied keeper, the absent one and a third that was rolled back may have held a payment.
#[test]
fn with_one_of_those_emptied_it_takes_the_absent_keeper_or_an_attestation() {
    for_seeds(SEEDS, |seed| {
        for is_attested in [false, true] {
            let mut world = restart_beside_a_record(seed, true);
            assert_eq!(world.recover(|_| {}).unwrap_err().code, Code::TooFewKeepers);
            if !is_attested {
                world.keepers[0].start();
                world.run_for(5 * SECOND);
            }
            let recovered = world.recover(|plan| plan.attestation.disks_intact = is_attested);
            assert!(recovered.is_ok(), "{recovered:?}\n{}", world.describe());
            world.expect("the emptied keeper counts", |world| world.keeper_counts(4));
            world.reopen();
            world.audit();
        }
    });
}

#[test]
fn of_two_recoveries_through_keepers_only_one_succeeds_the_identity() {
    for_seeds(0..12, |seed| {
        let mut world = kept(seed, 5, 0);
        let runs = [(); 2].map(|()| {
            let plan = world.operator.plan();
            world.pass_a_moment();
            world.operator.begin(plan, None)
        });
        world.expect("both commands end", |world| !world.operator.is_busy());
        if let [Ok(one), Ok(other)] = runs.map(|run| world.operator.result(run).unwrap()) {
            assert_ne!(one.epoch, other.epoch);
        }
        world.finish();
    });
}

#[test]
fn every_keeper_is_replaced_in_turn_and_the_new_ones_alone_reopen_the_service() {
    for_seeds(SEEDS, |seed| {
        let mut world = kept(seed, 3, 3);
        for leaving in 0..3 {
            world.replace_keeper(leaving, leaving + 3);
            world.until_listed(&REPLICAS);
            world.keepers[leaving].shelve();
            world.until_acknowledged(10);
        }
        world.wipe_all();
        world.recover_and_pay();
        world.audit();
    });
}

#[test]
fn a_keeper_that_restarts_between_two_heartbeats_commits_the_last_block() {
    for_seeds(SEEDS, |seed| {
        let mut world = World::new(seed, Shape::of(1));
        world.until_acknowledged(10);
        world.come_to_rest();
        world.pass_a_moment();
        let commit = |world: &World| world.keepers[0].status().map(|it| it.commit);
        let last = commit(&world);
        world.keepers[0].kill();
        world.keepers[0].start();
        world.expect("it commits all again", |world| commit(world) == last);
    });
}
