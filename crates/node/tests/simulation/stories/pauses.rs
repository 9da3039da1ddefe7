//! One replica is paused or dies at some moment of a recovery, whatever its part in it.

use rand::Rng;

use super::busy;
use crate::runner::for_seeds;
use crate::world::{SECOND, TICK, World};

/// How many ticks a recovery of seven replicas takes, with some to spare.
const TICKS: u32 = 90;

/// The replica that has made the next identity's key, before any other holds it.
fn minter(world: &World) -> Option<usize> {
    world
        .machines
        .iter()
        .position(|machine| machine.vault.keys() > 1)
}

#[track_caller]
fn assert_recovers_without(mut world: World, place: usize, run: crate::world::Run, seed: u64) {
    match seed % 2 {
        0 => world.machines[place].pause(),
        _ => world.machines[place].lose_power(),
    }
    // The clock is the simulation's, so this bounds the waits and not the machine's speed.
    let has_ended = world.run_until(5 * SECOND, |world| !world.operator.is_busy());
    assert!(has_ended, "{}", world.describe());
    world.operator.result(run).unwrap().as_ref().unwrap();
    world.until_acknowledged(20);
    world.finish();
}

#[test]
fn a_recovery_outlasts_its_minter() {
    for_seeds(0..24, |seed| {
        let mut world = busy(seed, 7);
        let plan = world.operator.plan();
        let run = world.operator.begin(plan, None);
        while minter(&world).is_none() {
            assert!(world.operator.is_busy(), "{}", world.describe());
            world.step();
        }
        let place = minter(&world).unwrap();
        world.run_for(TICK * (seed as u32 / 2));
        assert_recovers_without(world, place, run, seed);
    });
}

#[test]
fn a_recovery_outlasts_any_one_replica_at_any_moment() {
    for_seeds(0..48, |seed| {
        let mut world = busy(seed, 5);
        // The leader is the likeliest to have the only copy of the best log.
        let place = world.by_rank()[world.random.random_range(0..2) * 3];
        let plan = world.operator.plan();
        let run = world.operator.begin(plan, None);
        let moment = TICK * world.random.random_range(0..TICKS);
        let old = world.anchor();
        let is_published = |world: &World| world.anchor() != old;
        let end = world.now + moment;
        while world.now < end && !is_published(&world) {
            world.step();
        }
        assert_recovers_without(world, place, run, seed);
    });
}
