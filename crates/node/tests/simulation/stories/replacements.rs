//! A removed replica erases its keys, which cannot be undone.

use std::sync::Arc;

use kedge_api::service::Service;
use kedge_books::Change;
use kedge_node::replica::Replica;

use super::SEEDS;
use crate::runner::for_seeds;
use crate::world::{SECOND, Shape, TICK, Task, World};

impl World {
    fn dismissal_of(&self, place: usize) -> Task<()> {
        let removed = async |replica: Arc<Replica>| replica.removed().await;
        self.machines[place].request(removed).unwrap()
    }

    fn votes(&self, place: usize) -> bool {
        let name = &self.machines[place].member.name;
        self.leader()
            .is_some_and(|leader| self.status(leader).voters.contains(name))
    }
}

#[test]
fn a_replica_that_was_removed_and_taken_back_keeps_its_keys() {
    for_seeds(SEEDS, |seed| {
        let mut world = super::busy(seed, 4);
        let ranks = world.by_rank();
        let (others, absent) = (&ranks[..3], ranks[3]);
        let (member, dismissal) = (
            world.machines[absent].member.clone(),
            world.dismissal_of(absent),
        );
        world.machines[absent].pause();
        let name = member.name.clone();
        world.change(others, vec![Change::RemoveReplica { name }]);
        world.expect("it is out", |world| !world.votes(absent));
        world.run_for(SECOND / 2);
        world.change(others, vec![Change::AddReplica(member)]);
        world.run_for(SECOND / 4);
        world.start([absent]);
        world.expect("it is back", |world| world.votes(absent));
        world.run_for(2 * SECOND);
        assert!(!dismissal.is_finished());
        world.finish();
    });
}

/// By then the word comes every five seconds, and the replica calls the roll all the while.
#[test]
fn a_replica_that_restarts_after_its_removal_leaves_at_the_first_word() {
    for_seeds(SEEDS, |seed| {
        let mut world = super::busy(seed, 4);
        world.come_to_rest();
        let ranks = world.by_rank();
        let (others, absent) = (&ranks[..3], ranks[3]);
        world.machines[absent].kill();
        let name = world.machines[absent].member.name.clone();
        world.change(others, vec![Change::RemoveReplica { name }]);
        world.expect("it is out", |world| !world.votes(absent));
        world.run_for(10 * SECOND);
        world.start([absent]);
        let dismissal = world.dismissal_of(absent);
        assert!(world.run_until(6 * SECOND, |_| dismissal.is_finished()));
        world.finish();
    });
}

#[test]
fn a_replica_that_works_stays_until_its_replacement_has_joined() {
    for_seeds(SEEDS, |seed| {
        let mut world = World::new(
            seed,
            Shape {
                spares: 1,
                ..Shape::of(3)
            },
        );
        world.machines[3].kill();
        let (name, dismissal) = (world.machines[2].member.name.clone(), world.dismissal_of(2));
        let newcomer = Change::AddReplica(world.machines[3].member.clone());
        world.change(&[0, 1], vec![newcomer, Change::RemoveReplica { name }]);
        world.run_for(5 * SECOND);
        assert!(world.votes(2) && !dismissal.is_finished());

        world.start([3]);
        world.expect("it is replaced", |world| {
            world.votes(3) && !world.votes(2) && dismissal.is_finished()
        });
        world.finish();
    });
}

/// Says whether a bank follows a recovery that comes, by the seed, so long after the leader's removal.
fn recover_as_the_leader_is_replaced(seed: u64) -> (World, bool) {
    let shape = Shape {
        spares: 1,
        ..Shape::of(3)
    };
    let mut world = World::new(seed, shape);
    let (first, newcomer) = (world.anchor(), world.machines[3].member.clone());
    world.change(&[0, 1], vec![Change::AddReplica(newcomer)]);
    world.expect("it has joined", |world| world.votes(3));
    let ranks = world.by_rank();
    let name = world.machines[ranks[0]].member.name.clone();
    world.change(&ranks[1..], vec![Change::RemoveReplica { name }]);
    world.run_for(SECOND * seed as u32 / 80);
    world.recover(|_| {}).unwrap();
    world.until_open([ranks[1]]);
    let from = Some(first.fingerprint());
    let lineage = world.insist([ranks[1]], |replica| async move { replica.lineage(from) });
    (world, lineage.follow(&first, None).is_ok())
}

#[test]
fn a_recovery_at_any_moment_of_the_leaders_replacement_is_signed() {
    for_seeds(0..40, |seed| {
        let (mut world, is_followed) = recover_as_the_leader_is_replaced(seed);
        assert!(is_followed);
        world.finish();
    });
}

/// Four disks of the five voters count, but only three of the four on the next roster.
#[test]
fn a_recovery_at_any_moment_of_a_removal_is_signed_although_another_disk_is_empty() {
    for_seeds(0..20, |seed| {
        let shape = Shape {
            disk_time: 10 * TICK,
            ..Shape::of(5)
        };
        let mut world = World::new(seed, shape);
        world.until_open(0..5);
        let (first, ranks) = (world.anchor(), world.by_rank());
        world.machines[ranks[3]].empty_disk();
        let name = world.machines[ranks[4]].member.name.clone();
        world.change(&ranks[..3], vec![Change::RemoveReplica { name }]);
        world.run_for(SECOND * (seed as u32 % 20) / 50);
        world.start([ranks[3]]);
        world.recover(|_| {}).unwrap();
        world.until_open([ranks[1]]);
        let from = Some(first.fingerprint());
        let lineage = world.insist([ranks[1]], |replica| async move { replica.lineage(from) });
        assert!(lineage.follow(&first, None).is_ok());
        world.finish();
    });
}
