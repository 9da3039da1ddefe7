//! One replica's memory goes wrong. The audit shows that no false snapshot was published, and that
//! no false outcome was acknowledged.

use super::{SEEDS, busy};
use crate::banks::DORMANT;
use crate::runner::for_seeds;

/// `rank` 0 is the leader.
fn is_found_out(seed: u64, rank: usize, account: &'static str) {
    let mut world = busy(seed, 5);
    let ranks = world.by_rank();
    let victim = ranks[rank];
    // A replica answers reads from its own memory, which only the next comparison shows to be wrong.
    world.banks.stop_reading();
    world.machines[victim]
        .request(|replica| async move { replica.corrupt(account, -1 << 40).await });
    world.expect("it raises an alarm", |world| {
        let alarms = world.status(victim).alarms;
        alarms.iter().any(|alarm| alarm.contains("state is wrong"))
    });

    let found_at = world.banks.record.known_committed();
    world.expect("all publish snapshots again", |world| {
        ranks
            .iter()
            .all(|place| world.status(*place).snapshot_seqno > Some(found_at))
    });
    assert!(
        ranks
            .iter()
            .all(|place| *place == victim || world.status(*place).alarms.is_empty())
    );
    world.finish();
}

#[test]
fn a_follower_with_a_false_digest_raises_an_alarm_and_rebuilds() {
    for_seeds(SEEDS, |seed| is_found_out(seed, 1, DORMANT));
}

#[test]
fn a_leader_with_a_false_digest_stops_no_healthy_replica() {
    for_seeds(SEEDS, |seed| is_found_out(seed, 0, DORMANT));
}

#[test]
fn a_follower_that_computes_false_outcomes_raises_an_alarm_and_rebuilds() {
    for_seeds(SEEDS, |seed| is_found_out(seed, 1, "A0"));
}

#[test]
fn a_leader_that_computes_false_outcomes_commits_none_of_them() {
    for_seeds(SEEDS, |seed| is_found_out(seed, 0, "A0"));
}

#[test]
fn a_recovery_that_meets_a_wrong_state_in_memory_goes_on_from_the_files() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 3);
        let victim = world.by_rank()[seed as usize % 3];
        world.banks.stop_reading();
        world.machines[victim]
            .request(|replica| async move { replica.corrupt(DORMANT, -1 << 40).await });
        world.until_acknowledged(3);
        let report = world
            .recover(|plan| plan.choices.from_files = false)
            .unwrap();
        // A snapshot that falls before the fence finds the fault first, and the replica rebuilds.
        let was_found = !world.status(victim).alarms.is_empty();
        assert!(was_found || report.path != kedge_restore::Path::Memory);
        world.until_acknowledged(20);
        world.finish();
    });
}
