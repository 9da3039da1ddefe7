//! At most one service acknowledges, and no acknowledgement from either side is lost.

use kedge_trust::Code;
use rand::Rng;

use super::{SEEDS, busy};
use crate::runner::for_seeds;
use crate::world::{SECOND, TICK};

#[test]
fn a_recovery_ends_the_old_service_that_runs_on_behind_a_partition() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 7);
        let (ranks, old) = (world.by_rank(), world.anchor());
        let (left_behind, reachable) = ranks.split_at(2);
        world.isolate(left_behind);
        world.recover(|_| {}).unwrap();
        world.until_acknowledged(20);

        assert!(world.machines[ranks[0]].is_open_under(&old));
        world.banks.targets = left_behind.to_vec();
        world.assert_closed();
        world.banks.targets = reachable.to_vec();
        world.until_acknowledged(20);
        world.finish();
    });
}

#[test]
fn a_recovery_on_the_smaller_side_refuses_and_stops_nothing() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 7);
        let (ranks, anchor) = (world.by_rank(), world.anchor());
        world.cut_off(&ranks[..4], 0..2);
        let refusal = world.recover(|plan| plan.attestation.disks_intact = true);
        assert_eq!(refusal.unwrap_err().code, Code::TooFewKeepers);
        world.until_acknowledged(20);
        world.audit();
        assert_eq!(world.anchor(), anchor);
    });
}

#[test]
fn of_two_recoveries_at_once_only_one_succeeds_the_identity() {
    for_seeds(0..20, |seed| {
        let mut world = busy(seed, 5);
        let (first, second) = (world.operator.plan(), world.operator.plan());
        let first = world.operator.begin(first, None);
        let head_start = TICK * world.random.random_range(0..60);
        world.run_for(head_start);
        let second = world.operator.begin(second, None);
        world.expect("both commands end", |world| !world.operator.is_busy());

        // A command that adopts its rival's identity recovers from that one, an epoch later.
        let results = [first, second].map(|run| world.operator.result(run).unwrap());
        if let [Ok(one), Ok(other)] = results {
            assert_ne!(one.epoch, other.epoch);
        }
        world.run_for(SECOND);
        world.finish();
    });
}
