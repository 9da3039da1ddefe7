//! A service with `recover_after` reopens with nobody acting, and only when it must. Nobody hands any
//! node a certificate.

use std::collections::BTreeSet;
use std::ops::Range;

use kedge_api::service::Role;
use kedge_books::Change;
use kedge_protocol::keeper::Standing;
use kedge_recovery::{Milestone, withdraw};
use kedge_store::{read_note, write_note};
use kedge_trust::{Checkpoint, Fingerprint, Lineage};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::runner::for_seeds;
use crate::world::{Machine, OPERATOR, SECOND, Shape, TICK, World, operator_key};

const SEEDS: Range<u64> = 0..2;
/// Longer than any excuse that replicas can make.
const LONG: u32 = 20;

/// So many replicas in three sites, three spares in a fourth, and five keepers, at a random moment.
pub fn unattended(seed: u64, replicas: usize) -> World {
    shaped(
        seed,
        Shape {
            keepers: 5,
            ..Shape::of(replicas)
        },
    )
}

fn shaped(seed: u64, shape: Shape) -> World {
    let mut world = World::new(seed, Shape { spares: 3, ..shape });
    world.list_spares(shape.replicas..shape.replicas + 3);
    world.recover_after(SECOND);
    world.until_acknowledged(20);
    world.pass_a_moment();
    world
}

impl World {
    fn go_dark(&mut self, places: impl IntoIterator<Item = usize>) {
        for place in places {
            self.net.darken(self.machines[place].member.key);
            self.machines[place].lose_power();
        }
    }

    /// Stops in the very tick.
    pub(super) fn until_first_fence(&mut self) {
        let end = self.now + LONG * SECOND;
        while self.fenced_keepers() == 0 {
            assert!(self.now < end, "nobody fences\n{}", self.describe());
            self.step();
        }
    }

    #[track_caller]
    fn until_succeeded(&mut self, successors: usize) {
        self.expect("a successor opens", |it| it.successors() >= successors);
        self.run_for(SECOND / 5);
        self.until_acknowledged(10);
    }

    /// Every machine comes back into the service, which has had just so many successors.
    #[track_caller]
    fn end_with(&mut self, successors: usize) {
        self.audit();
        self.until_open(0..self.machines.len());
        assert_eq!(self.successors(), successors);
    }
}

#[test]
fn two_sites_go_dark_or_are_cut_off_and_their_replicas_rejoin_as_spares() {
    for_seeds(SEEDS, |seed| {
        let (mut world, lost) = (unattended(seed, 7), [0, 1, 3, 4, 6]);
        world.banks.pay_with_ids_too();
        match seed % 2 {
            0 => world.go_dark(lost),
            _ => world.isolate(&lost),
        }
        let is_open = world.run_until(2 * SECOND, |it| it.successors() == 1);
        assert!(is_open, "{}", world.describe());
        world.until_succeeded(1);
        world.end_with(1);
        assert_eq!(lost.map(|it| world.status(it).role), [Role::Spare; 5]);
    });
}

#[test]
fn a_replica_with_a_slow_disk_keeps_its_seat() {
    for_seeds(0..4, |seed| {
        let mut world = unattended(seed, 3);
        world.go_dark(0..2);
        world.machines[2].disk_delay = SECOND * 3 / 10;
        world.until_first_fence();
        world.machines[2].disk_delay = Default::default();
        world.until_succeeded(1);
        world.end_with(1);
        assert_ne!(world.status(2).role, Role::Spare);
    });
}

#[test]
fn replicas_whose_disks_are_full_or_hang_get_no_time_to_reopen() {
    for_seeds(0..4, |seed| {
        let mut world = unattended(seed, 5);
        for machine in &mut world.machines[..3] {
            match seed % 2 {
                0 => machine.disk.set_capacity(0),
                _ => machine.disk_delay = 60 * SECOND,
            }
        }
        let end = world.now + 12 * SECOND;
        while world.successors() == 0 {
            assert!(world.now < end, "{}", world.describe());
            world.start(0..3);
            world.run_for(SECOND / 2);
        }
        world.until_succeeded(1);
    });
}

#[test]
fn a_replica_that_loses_the_keepers_as_the_others_go_dark_gets_no_seat() {
    for_seeds(0..6, |seed| {
        let mut world = unattended(seed, 3);
        world.run_for(SECOND / 6 * seed as u32);
        world.go_dark(0..2);
        let (replica, keepers) = (world.keys(&[2]), world.keeper_keys(0..3));
        world.block(&replica, &keepers);
        world.block(&keepers, &replica);
        world.until_succeeded(1);
        let voters = world.status(world.leader().unwrap()).voters;
        assert!(
            !voters.contains(&world.machines[2].member.name),
            "{voters:?}"
        );
    });
}

#[test]
fn every_replica_is_lost_twice_while_two_keepers_are_down() {
    for_seeds(SEEDS, |seed| {
        let mut world = unattended(seed, 3);
        if seed % 2 == 0 {
            world.require_approvals();
        }
        world.keepers[3..].iter_mut().for_each(Machine::lose_power);
        for (successors, replicas) in [(1, 0..3), (2, 3..6)] {
            world.go_dark(replicas.clone());
            world.until_succeeded(successors);
            world.start(replicas);
            world.until_open(0..6);
        }
        world.end_with(2);
    });
}

/// The last blocks are unreleased, so their cuts lack digests. Of those, the opening records only the last.
#[test]
fn where_all_must_sign_a_keeper_may_restart_at_any_step_of_a_run() {
    for_seeds(0..8, |seed| {
        let shape = Shape {
            keepers: 5,
            all_sign: true,
            snapshot_every: 10,
            ..Shape::of(3)
        };
        let mut world = shaped(seed, shape);
        world.keepers[4].lose_power();
        world.block(&world.keeper_keys(0..4), &world.keys(&[0, 1, 2]));
        world.run_for(SECOND / 4);
        world.go_dark(0..3);
        world.until_first_fence();
        let ticks = world.random.random_range(0..40);
        world.run_for(TICK * ticks);
        world.keepers[0].lose_power();
        world.keepers[0].start();
        world.until_succeeded(1);
        world.finish();
    });
}

#[test]
fn a_leader_that_only_the_keepers_cannot_hear_lives_on_and_acknowledges_nothing_false() {
    for_seeds(0..4, |seed| {
        let mut world = unattended(seed, 3);
        world.block(&world.keys(&[0, 1, 2]), &world.keeper_keys(0..3));
        world.until_first_fence();
        world.run_for(TICK * (seed as u32 % 4).pow(3));
        world.net.heal();
        world.until_succeeded(1);
        world.end_with(1);
    });
}

#[test]
fn replicas_that_are_cut_off_from_most_keepers_all_lose_their_seats() {
    for_seeds(0..4, |seed| {
        let mut world = unattended(seed, 3);
        world.block(&world.keys(&[0, 1, 2]), &world.keeper_keys(0..3));
        world.go_dark(0..seed as usize % 2);
        world.until_succeeded(1);
        assert!((3..6).all(|it| world.status(it).role != Role::Spare));
    });
}

/// Each death comes a random number of ticks after the first fence, so at any step of the run.
#[test]
fn rivals_that_die_anywhere_beside_a_roll_call_and_an_operator_leave_one_open_successor() {
    for_seeds(0..12, |seed| {
        let mut world = unattended(seed, 3);
        world.banks.pay_with_ids_too();
        world.go_dark(0..3);
        world.until_first_fence();
        for _ in 0..world.random.random_range(1..6) {
            let ticks = world.random.random_range(0..60);
            world.run_for(TICK * ticks);
            match world.random.random_range(0..8) {
                0 => world.start(0..3),
                1 => {
                    let plan = world.operator.plan();
                    world.operator.begin(plan, None);
                }
                2 => {
                    let keeper = &mut world.keepers[seed as usize % 5];
                    keeper.lose_power();
                    keeper.start();
                }
                count => {
                    for spare in (3..6).choose_multiple(&mut world.random, count - 2) {
                        world.machines[spare].lose_power();
                        world.machines[spare].start();
                    }
                }
            }
        }
        world.expect("the commands end", |it| !it.operator.is_busy());
        if !world.operator.is_unfinished() {
            world.until_succeeded(1);
        }
        world.finish();
    });
}

/// The replicas are back before anyone can go on, and most keepers hear their leader again.
#[test]
fn a_fence_on_one_keeper_is_finished_long_after_its_reports_have_lapsed() {
    for_seeds(SEEDS, |seed| {
        let mut world = unattended(seed, 3);
        let (spares, far) = (world.keys(&[3, 4, 5]), world.keeper_keys(1..5));
        world.net.set_apart(&spares, &far, 10 * TICK);
        world.machines[..3].iter_mut().for_each(Machine::pause);
        world.until_first_fence();
        world.block(&spares, &far);
        world.go_dark(3..6);
        world.run_for(10 * SECOND);
        assert_eq!(world.fenced_keepers(), 1);
        world.start(0..3);
        world.until_succeeded(1);
        world.end_with(1);
    });
}

/// A fenced node loads no directory, and no keeper that its certificate names is left.
#[test]
fn nodes_that_restart_behind_the_fence_find_keepers_that_were_all_replaced() {
    for_seeds(0..1, |seed| {
        let shape = Shape {
            keepers: 3,
            unlisted_keepers: 3,
            ..Shape::of(3)
        };
        let mut world = shaped(seed, shape);
        for leaving in 0..3 {
            world.replace_keeper(leaving, leaving + 3);
            world.until_listed(&[0, 1, 2]);
            world.keepers[leaving].shelve();
        }
        world.until_acknowledged(10);
        world.go_dark(0..3);
        world.until_first_fence();
        world.expect("the spares are fenced", |it| {
            (3..6).all(|spare| {
                (it.status(spare).message.iter()).any(|it| it.starts_with("a recovery"))
            })
        });
        world.cut_all_power();
        world.start(3..6);
        world.until_succeeded(1);
        world.audit();
    });
}

#[test]
fn machines_that_all_go_back_to_images_recover_by_themselves() {
    for_seeds(SEEDS, |seed| {
        let mut world = unattended(seed, 3);
        let images = world.machine_images();
        world.until_acknowledged(20);
        let earlier = seed as usize % 2;
        if earlier > 0 {
            world.go_dark(0..3);
            world.until_succeeded(earlier);
        }
        world.go_back_to(images);
        world.until_succeeded(earlier + 1);
        world.end_with(earlier + 1);
    });
}

#[test]
fn nobody_fences_until_three_listed_machines_can_be_seated() {
    for_seeds(0..1, |seed| {
        let mut world = unattended(seed, 3);
        world.machines[5].pause();
        let name = world.machines[5].member.name.clone();
        world.change(&[0, 1], vec![Change::RemoveSpare { name }]);
        world.go_dark(0..3);
        world.start([5]);
        world.assert_closed();
        world.assert_no_recovery_began();
        world.start([0]);
        world.until_succeeded(1);
        assert_eq!(world.status(0).voters, ["r0", "r3", "r4"]);
        world.audit();
        assert_eq!(world.machines[5].vault.keys(), 0);
    });
}

#[test]
fn an_operators_fence_suspends_automatic_runs_until_it_is_finished_or_withdrawn() {
    for_seeds(SEEDS, |seed| {
        let mut world = unattended(seed, 3);
        let plan = world.operator.plan();
        world.operator.begin(plan, Some(Milestone::Choose));
        world.expect("the command dies", |it| !it.operator.is_busy());
        world.run_for(LONG * SECOND);
        assert_eq!(world.successors(), 0);
        if seed % 2 == 0 {
            world.reopen();
        } else {
            let (plan, network) = (world.operator.plan(), world.net.port(OPERATOR));
            world.command(withdraw(plan, network)).unwrap();
        }
        world.end_with(1);
    });
}

#[test]
fn keepers_take_a_withdrawal_from_each_other_only_if_an_operator_signed_it() {
    for_seeds(SEEDS, |seed| {
        let mut world = unattended(seed, 3);
        let plan = world.operator.plan();
        world.operator.begin(plan, Some(Milestone::Choose));
        world.expect("the command dies", |it| !it.operator.is_busy());
        world.run_for(SECOND);
        world.forge_a_withdrawal_on(0);
        world.keepers[1].lose_power();
        world.keepers[..2].iter_mut().for_each(Machine::start);
        world.run_for(LONG * SECOND);
        assert_eq!(world.successors(), 0);

        // The nodes need the two that the operator does not reach.
        world.block(&[OPERATOR], &world.keeper_keys(3..5));
        world.block(&world.keys(&[0, 1, 2, 3, 4, 5]), &world.keeper_keys(0..2));
        let (mut plan, network) = (world.operator.plan(), world.net.port(OPERATOR));
        plan.own_key = Some(operator_key().into());
        world.command(withdraw(plan, network)).unwrap();
        world.expect("a node finishes it", |it| it.successors() == 1);
        world.net.heal();
        world.end_with(1);
    });
}

impl World {
    /// Stops that keeper, and makes its note say that operators have withdrawn.
    fn forge_a_withdrawal_on(&mut self, place: usize) {
        type Certificate = Option<(Fingerprint, Vec<u8>)>;
        type Identities = BTreeSet<Fingerprint>;
        type Rest = (
            Identities,
            Option<Lineage>,
            Certificate,
            bool,
            Identities,
            u64,
            Option<Checkpoint>,
        );
        self.keepers[place].lose_power();
        let disk = &self.keepers[place].disk;
        let (mut standing, rest): (Standing, Rest) = read_note(disk, "keeper").unwrap().unwrap();
        let fence = standing.ending.as_ref().unwrap().fence.ballot;
        standing.withdraw(fence).unwrap();
        write_note(disk, "keeper", &(standing, rest)).unwrap();
    }
}

#[test]
fn a_planned_stop_and_a_hold_start_no_recovery() {
    for_seeds(SEEDS, |seed| {
        let mut world = unattended(seed, 3);
        if seed % 2 == 0 {
            world.machines[..3].iter_mut().for_each(Machine::stop);
        } else {
            world.machines[..3].iter_mut().for_each(Machine::kill);
            world.machines[0].start_on_hold();
        }
        world.run_for(LONG * SECOND);
        world.machines[0].kill();
        world.end_with(0);
        world.assert_no_recovery_began();
    });
}

#[test]
fn after_a_power_cut_everywhere_the_roll_call_comes_first() {
    for_seeds(SEEDS, |seed| {
        let mut world = unattended(seed, 3);
        world.cut_all_power();
        world.keepers.iter_mut().for_each(Machine::lose_power);
        world.run_for(LONG * SECOND);
        world.end_with(0);
        world.assert_no_recovery_began();
    });
}
