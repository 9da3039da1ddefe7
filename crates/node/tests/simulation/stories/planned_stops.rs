//! Three of seven replicas are down, and a fourth restarts.

use kedge_recovery::Milestone;

use super::{SEEDS, busy};
use crate::runner::for_seeds;
use crate::world::{SECOND, TICK, World};

/// The four that are left, the leader first.
fn three_down(seed: u64) -> (World, Vec<usize>) {
    let mut world = busy(seed, 7);
    let mut left = world.by_rank();
    left.split_off(4)
        .into_iter()
        .for_each(|place| world.machines[place].kill());
    world.until_acknowledged(10);
    (world, left)
}

impl World {
    fn stop_cleanly(&mut self, place: usize) {
        self.machines[place].stop();
        self.expect("it stops", |world| !world.machines[place].is_running());
    }
}

#[test]
fn each_of_the_four_can_be_restarted_in_turn_the_leader_too() {
    for_seeds(SEEDS, |seed| {
        let (mut world, left) = three_down(seed);
        for (turn, &place) in left.iter().chain(&left[..1]).enumerate() {
            world.stop_cleanly(place);
            world.run_for(SECOND * (turn as u32 % 3) * 2);
            world.start([place]);
            world.until_open(left.clone());
            world.until_acknowledged(10);
        }
        world.finish();
    });
}

#[test]
fn the_four_can_be_restarted_although_they_are_far_apart() {
    for_seeds(0..8, |seed| {
        let (mut world, left) = three_down(seed);
        let keys = world.keys(&left);
        for turn in 0..keys.len() {
            (world.net).set_apart(&keys[turn..=turn], &keys[..turn], SECOND / 8);
        }
        for _ in 0..2 {
            world.until_acknowledged(10);
            let leader = world.by_rank()[0];
            let place = match seed % 4 {
                0 => *left.iter().find(|place| **place != leader).unwrap(),
                _ => leader,
            };
            world.stop_cleanly(place);
            world.start([place]);
            world.until_open(left.clone());
        }
        world.until_acknowledged(10);
    });
}

#[test]
fn a_replica_can_be_stopped_again_at_any_moment_of_its_return() {
    for_seeds(0..24, |seed| {
        let (mut world, left) = three_down(seed);
        world.stop_cleanly(left[1]);
        world.start([left[1]]);
        world.run_for(TICK * 4 * seed as u32);
        world.stop_cleanly(left[1]);
        world.start([left[1]]);
        world.until_open(left);
        world.until_acknowledged(10);
    });
}

#[test]
fn a_replica_can_be_stopped_at_any_moment_of_the_election_that_the_third_loss_brings() {
    for_seeds(0..24, |seed| {
        let mut world = busy(seed, 7);
        let ranks = world.by_rank();
        (ranks[5..].iter()).for_each(|place| world.machines[*place].kill());
        world.until_acknowledged(10);
        match seed % 2 {
            0 => world.machines[ranks[0]].kill(),
            _ => world.machines[ranks[0]].lose_power(),
        }
        world.run_for(SECOND / 40 * seed as u32);
        let stopped = ranks[1 + seed as usize / 2 % 4];
        world.stop_cleanly(stopped);
        world.start([stopped]);
        world.until_open(ranks[1..5].to_vec());
        world.until_acknowledged(10);
    });
}

#[test]
fn after_a_crash_the_service_waits_and_says_why() {
    for_seeds(SEEDS, |seed| {
        let (mut world, left) = three_down(seed);
        world.machines[left[1]].kill();
        world.start([left[1]]);
        world.assert_closed();
        let message = world.status(left[1]).message.unwrap();
        assert!(message.contains("without a planned stop"), "{message}");
        world.finish();
    });
}

#[test]
fn a_disk_that_is_rolled_back_to_its_stop_cannot_use_its_token_again() {
    for_seeds(SEEDS, |seed| {
        let (mut world, left) = three_down(seed);
        world.stop_cleanly(left[1]);
        let stopped = world.machines[left[1]].disk.backup();
        world.start([left[1]]);
        world.until_open([left[1]]);
        world.until_acknowledged(20);

        world.machines[left[1]].swap_disk(stopped);
        world.start([left[1]]);
        world.assert_closed();
        assert!(!world.is_open(left[1]));
        world.finish();
    });
}

#[test]
fn a_disk_that_is_rolled_back_past_its_fence_has_no_token() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 3);
        let ranks = world.by_rank();
        let (leader, returning) = (ranks[0], ranks[1]);
        world.stop_cleanly(returning);
        let stopped = world.machines[returning].disk.backup();
        world.isolate(&[leader]);
        world.start([returning]);
        world.run_for(SECOND);
        let mut plan = world.operator.plan();
        plan.replicas = Some(
            ranks[1..]
                .iter()
                .map(|place| world.machines[*place].member.clone())
                .collect(),
        );
        world.operator.begin(plan, Some(Milestone::Fence));
        world.expect("the command dies", |world| !world.operator.is_busy());
        assert!(
            world
                .status(returning)
                .message
                .unwrap()
                .contains("recovery")
        );

        world.machines[returning].swap_disk(stopped);
        world.net.heal();
        world.isolate(&[leader, returning]);
        world.start([returning]);
        world.assert_closed();
    });
}

#[test]
fn a_deposed_leader_honours_no_token() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 7);
        let ranks = world.by_rank();
        let (old_side, returning) = (&ranks[..2], ranks[2]);
        world.come_to_rest();
        world.stop_cleanly(returning);
        let stopped = world.machines[returning].disk.backup();
        world.isolate(old_side);
        world.banks.resume();
        world.until_acknowledged(10);
        world.start([returning]);
        world.until_open([returning]);
        world.until_acknowledged(10);

        world.machines[returning].swap_disk(stopped);
        world.net.heal();
        world.isolate(&ranks[..3]);
        world.start([returning]);
        let is_cleared = world.run_until(10 * SECOND, |world| world.is_open(returning));
        assert!(!is_cleared, "{}", world.describe());
        world.finish();
    });
}

/// A follower stops and is imaged, and is fenced with three others as a bare majority. The image is
/// put back beside the leader and the last two, who hear from nobody else. Says whether it serves.
fn image_a_stopped_follower(seed: u64, cut_off_first: bool) -> bool {
    let mut world = busy(seed, 7);
    let ranks = world.by_rank();
    let (stalled, imaged) = (&ranks[..3], ranks[3]);
    if cut_off_first {
        world.block(&world.keys(&ranks[..4]), &world.keys(&ranks[4..]));
        world.until_acknowledged(10);
    }
    world.stop_cleanly(imaged);
    let machine = &world.machines[imaged];
    let image = (machine.disk.backup(), machine.vault.image(), world.anchor());
    stalled
        .iter()
        .for_each(|place| world.machines[*place].pause());
    world.net.heal();
    world.start([imaged]);
    world.run_for(SECOND);
    let onto = ranks[3..]
        .iter()
        .map(|place| world.machines[*place].member.clone());
    let onto = onto.collect();
    world.recover(|plan| plan.replicas = Some(onto)).unwrap();

    ranks[4..]
        .iter()
        .for_each(|place| world.machines[*place].lose_power());
    let machine = &mut world.machines[imaged];
    machine.swap_disk(image.0);
    machine.vault = image.1.into();
    machine.certificate.set(image.2);
    world.start(ranks[..4].iter().copied());
    world.run_until(8 * SECOND, |world| world.status(imaged).serves())
}

#[test]
fn an_image_of_a_stopped_replica_does_not_revive_an_identity_that_a_recovery_ended() {
    for_seeds(SEEDS, |seed| {
        assert!(!image_a_stopped_follower(seed, false));
        // Its leader needed it, and holds its token.
        assert!(!image_a_stopped_follower(seed, true));
    });
}
