//! Rolled-back replicas leave a dead branch on two keepers, and two of the other three are then lost.

use std::ops::Range;
use std::time::Duration;

use kedge_recovery::Milestone::{Choose, Fence, Mint, Publish, Record};
use kedge_recovery::Plan;
use kedge_trust::{Code, Seqno};

use super::keepers::kept;
use crate::runner::for_seeds;
use crate::world::{Machine, SECOND, Shape, World};

/// Keepers 0 and 1 hold payments that nobody was told of. The replicas have forgotten those, and
/// reach only the other three.
fn with_a_dead_branch(mut world: World) -> World {
    world.come_to_rest();
    let images = world.machine_images();
    world.keep_the_replicas_from(2..5);
    world.banks.resume();
    world.run_for(SECOND / 2);
    world.banks.halt();
    world.machines.iter_mut().for_each(Machine::lose_power);
    world.net.heal();
    world.isolate_keepers(&[0, 1]);
    world.machines = images;
    world.machines.iter_mut().for_each(Machine::start);
    world
}

impl World {
    /// Their connections end, or else what is sent meanwhile would arrive once the network heals.
    fn keep_the_replicas_from(&mut self, keepers: Range<usize>) {
        let keepers = self.keeper_keys(keepers);
        self.block(&self.keys(&[0, 1, 2]), &keepers);
        (keepers.into_iter()).for_each(|key| self.net.sever(key, Duration::ZERO));
    }

    fn lose_the_replicas_and_two_keepers(&mut self) {
        self.wipe_all();
        self.keepers[2..4].iter_mut().for_each(Machine::lose_power);
        self.net.heal();
    }

    /// A first run is killed after a step that `seed` picks, if any.
    fn recover_beside_rivals(&mut self, seed: u64, flags: impl Fn(&mut Plan)) {
        let refusal = self
            .recover(|plan| plan.kind = kedge_recovery::Kind::LAST_RESORT)
            .unwrap_err();
        assert!(refusal.message.contains("rival histories"), "{refusal}");
        if let Some(step) = [Fence, Choose, Mint, Record, Publish].get(seed as usize % 6) {
            let mut plan = self.operator.plan();
            flags(&mut plan);
            self.operator.begin(plan, Some(*step));
            self.expect("the command dies", |world| !world.operator.is_busy());
        }
        let recovered = self.recover(flags);
        assert!(recovered.is_ok(), "{recovered:?}\n{}", self.describe());
        self.until_acknowledged(10);
        self.keepers[2..4].iter_mut().for_each(Machine::start);
        self.audit();
    }
}

#[test]
fn the_branch_that_is_known_to_be_released_is_recovered_with_no_loss() {
    for_seeds(0..6, |seed| {
        let mut world = with_a_dead_branch(kept(seed, 5, 0));
        world.banks.resume();
        world.until_acknowledged(40);
        world.lose_the_replicas_and_two_keepers();
        world.recover_beside_rivals(seed, |_| {});
    });
}

#[test]
fn a_branch_that_no_release_tells_apart_is_recovered_once_a_loss_is_accepted() {
    for_seeds(0..6, |seed| {
        // No holds are placed, since those would wait for their banks to acknowledge the loss.
        let mut world = World::new(
            seed,
            Shape {
                keepers: 5,
                ..Shape::of(3)
            },
        );
        world.until_acknowledged(40);
        let mut world = with_a_dead_branch(world);
        let anchor = world.operator.plan().anchor;
        world.expect("the replicas reopen", |world| {
            world.machines.iter().all(|it| it.is_open_under(&anchor))
        });
        world.keep_the_replicas_from(2..4);
        world.banks.resume();
        world.run_for(SECOND / 2);
        world.lose_the_replicas_and_two_keepers();
        assert_eq!(world.recover(|_| {}).unwrap_err().code, Code::TooFewKeepers);
        world.recover_beside_rivals(seed, |plan| {
            plan.attestation.accept_loss_after = Some(Seqno(0));
        });
    });
}

#[test]
fn keepers_that_restart_before_any_release_wake_on_the_branch_that_three_held() {
    for_seeds(0..6, |seed| {
        let mut world = with_a_dead_branch(kept(seed, 5, 0));
        let anchor = world.operator.plan().anchor;
        world.expect("the replicas reopen", |world| {
            world.machines.iter().all(|it| it.is_open_under(&anchor))
        });
        world.block(&world.keeper_keys(2..5), &world.keys(&[0, 1, 2]));
        world.banks.resume();
        world.run_for(SECOND / 2);
        world.wipe_all();
        // All restart, or only one of the three, and perhaps again before they meet the other two.
        let restarting = if seed % 2 == 0 { 0..5 } else { 2..3 };
        for _ in 0..=seed % 3 {
            for keeper in &mut world.keepers[restarting.clone()] {
                keeper.lose_power();
                keeper.start();
            }
            world.run_for(SECOND);
        }
        world.net.heal();
        world.expect("all count", |world| {
            (0..5).all(|it| world.keeper_counts(it))
        });
        world.recover_and_pay();
        world.audit();
    });
}
