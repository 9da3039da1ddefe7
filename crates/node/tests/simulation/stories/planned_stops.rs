//! Three of seven replicas are down, and a fourth restarts.

use kedge_recovery::Milestone;

use super::{SEEDS, busy};
use crate::runner::for_seeds;
use crate::world::{SECOND, World};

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
        plan.attestation.disks_intact = true;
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
