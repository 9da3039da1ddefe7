//! Five replicas recover while one is down, another is removed, and then all lose power.
//!
//! Four voters need all four disks for a roll call. The random faults must let the operator step in
//! when the service is right to wait, and only then.

use kedge_api::service::Service;
use kedge_books::{Change, Request};

use super::{SEEDS, busy};
use crate::chaos::Latecomers;
use crate::runner::for_seeds;
use crate::world::{OPERATOR, SECOND, World};

const LATE: usize = 4;
const REMOVED: usize = 3;

#[test]
fn a_removal_before_a_latecomer_has_caught_up_can_need_the_operator() {
    for_seeds(SEEDS, |seed| {
        let mut world = recovered_without_one(seed);
        assert!(is_excused_after_a_removal_and_a_power_loss(&mut world));
        world.assert_closed();
        world.recover(|_| {}).unwrap();
        world.finish();
    });
}

#[test]
fn a_removal_after_a_latecomer_has_caught_up_needs_nobody() {
    for_seeds(SEEDS, |seed| {
        let mut world = recovered_without_one(seed);
        world.mend();
        world.until_open([LATE]);
        assert!(!is_excused_after_a_removal_and_a_power_loss(&mut world));
        world.audit();
    });
}

fn recovered_without_one(seed: u64) -> World {
    let mut world = busy(seed, 5);
    world.machines[LATE].kill();
    world.recover(|_| {}).unwrap();
    world.until_open(0..LATE);
    world
}

fn is_excused_after_a_removal_and_a_power_loss(world: &mut World) -> bool {
    let name = world.machines[REMOVED].member.name.clone();
    let mut latecomers = Latecomers::default();
    latecomers.note_removal(world.anchor().fingerprint(), name.clone());
    let request = Request::Changes(vec![Change::RemoveReplica { name }]);
    world.insist(0..REMOVED, |replica| {
        let request = request.clone();
        async move { replica.submit(OPERATOR, request).await }
    });
    world.expect("four replicas vote", |world| {
        (0..REMOVED).all(|place| world.status(place).voters.len() == 4)
    });
    world.run_for(SECOND);
    world.cut_all_power();
    world.mend();
    world.run_for(SECOND);
    latecomers.leave_too_few(world)
}
