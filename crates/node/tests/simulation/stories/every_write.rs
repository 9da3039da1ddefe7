//! The power fails at the first write of a procedure, then at the second, and so on to its last.
//!
//! Here the seed is the number of that write. Each story returns whether the procedure reached it,
//! and the last seed must lie beyond its end, which shows that no write was left out.

use kedge_api::service::Status;
use kedge_recovery::Milestone;
use kedge_trust::{Format, Seqno};

use super::{SEEDS, busy};
use crate::runner::for_seeds;
use crate::world::{Machine, Shape, WAIT_TIMEOUT, World};

/// The one world whose writes are counted.
const WORLD: u64 = 1;
const ALL: [usize; 3] = [0, 1, 2];

/// Tries the first `usual` writes, and more for as long as the procedure reaches them: how many it
/// has depends on how the world's timing divides payments into blocks and segments.
fn for_every_write(usual: u64, story: impl Fn(u64) -> bool + Sync) {
    let tell = |seeds| for_seeds(seeds, |writes| (writes, story(writes)));
    let (mut reached, mut most) = (tell(0..usual), usual);
    while reached.contains(&(most - 1, true)) && most < 2 * usual {
        reached.extend(tell(most..most + 10));
        most += 10;
    }
    let count = reached
        .iter()
        .filter(|(_, was_reached)| *was_reached)
        .count();
    println!("the power failed at {count} writes");
    assert!(!reached.contains(&(0, false)), "it writes nothing");
    assert!(
        !reached.contains(&(most - 1, true)),
        "it has more than {most} writes"
    );
}

/// Places among the world's machines and keepers.
struct Victims<'a>(&'a [usize], &'a [usize]);

impl Victims<'_> {
    fn doom(&self, world: &World, writes: u64) {
        (self.0.iter()).for_each(|place| world.machines[*place].disk.fail_after(writes));
        (self.1.iter()).for_each(|place| world.keepers[*place].disk.fail_after(writes));
    }

    /// `None` for each that has failed.
    fn statuses(&self, world: &World) -> Vec<Option<Status>> {
        let machines = self.0.iter().map(|place| world.machines[*place].status());
        let keepers = self.1.iter().map(|place| world.keepers[*place].status());
        machines.chain(keepers).collect()
    }
}

/// Dooms the disks of `victims`, and runs until each has failed or has a snapshot from `seqno` on.
/// Says whether any failed.
fn interrupt(world: &mut World, victims: &Victims, writes: u64, seqno: Seqno) -> bool {
    victims.doom(world, writes);
    let is_over = |world: &World| {
        let mut statuses = victims.statuses(world).into_iter().flatten();
        statuses.all(|status| status.snapshot_seqno >= Some(seqno))
    };
    let is_over = world.run_until(WAIT_TIMEOUT / 10, is_over);
    let has_failed = victims.statuses(world).iter().any(Option::is_none);
    assert!(is_over || has_failed, "{}", world.describe());
    has_failed
}

/// From the fence to the first snapshot under the new identity. The last replica's disk is empty.
fn recovery(victims: Victims, writes: u64) -> bool {
    let mut world = busy(WORLD, 3);
    world.come_to_rest();
    world.machines[2].empty_disk();
    world.start([2]);
    let (end, plan) = (world.status(0).commit, world.operator.plan());
    world.operator.begin(plan, None);
    let was_reached = interrupt(&mut world, &victims, writes, end);
    world.finish();
    was_reached
}

#[test]
fn a_recovery_survives_a_power_loss_at_every_write_of_a_holder() {
    for_every_write(100, |writes| recovery(Victims(&[0], &[]), writes));
}

#[test]
fn a_recovery_survives_a_power_loss_at_every_write_of_an_empty_replica() {
    for_every_write(170, |writes| recovery(Victims(&[2], &[]), writes));
}

#[test]
fn a_recovery_survives_a_power_loss_at_every_write_of_all_replicas() {
    for_every_write(170, |writes| recovery(Victims(&ALL, &[]), writes));
}

#[test]
fn a_recovery_survives_a_power_loss_at_every_write_of_all_keepers() {
    for_every_write(70, |writes| recovery(Victims(&[], &ALL), writes));
}

#[test]
fn a_recovery_that_dies_at_each_step_in_turn_is_finished_by_the_next() {
    use Milestone::{Choose, Fence, Mint, Publish, Record};
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 7);
        for milestone in [Fence, Choose, Mint, Mint, Record, Publish] {
            let plan = world.operator.plan();
            world.operator.begin(plan, Some(milestone));
            world.expect("the command dies", |world| !world.operator.is_busy());
            world.cut_power_everywhere();
            world.start(0..7);
        }
        world.finish();
    });
}

/// From the last payments of a segment, through sealing it, to its snapshot and the thinning after.
#[test]
fn snapshotting_survives_a_power_loss_at_every_write_of_all_replicas() {
    for_every_write(180, |writes| {
        let mut world = World::new(
            WORLD,
            Shape {
                snapshot_every: 10,
                ..Shape::of(3)
            },
        );
        world.until_acknowledged(70);
        let next = world.banks.record.known_committed().next();
        let was_reached = interrupt(&mut world, &Victims(&ALL, &[]), writes, next);
        world.finish();
        was_reached
    });
}

/// From the first start on the disks of release 0.1.0, through the last resort, to the first snapshot
/// in today's format.
fn upgrade(victims: Victims, writes: u64) -> bool {
    let mut world = World::released(WORLD);
    let next = world.banks.record.known_committed().next();
    world.banks.resume();
    victims.doom(&world, writes);
    world.machines.iter_mut().for_each(Machine::start_on_hold);
    let plan = world.operator.plan();
    world.operator.begin(plan, None);
    let is_upgraded = |status: &Option<Status>| {
        (status.iter()).any(|it| {
            it.storage_format == Some(Format::NEWEST.into()) && it.snapshot_seqno > Some(next)
        })
    };
    let has_failed = |world: &World| victims.statuses(world).iter().any(Option::is_none);
    world.expect("the upgrade ends or is cut short", |world| {
        has_failed(world) || victims.statuses(world).iter().all(is_upgraded)
    });
    let was_reached = has_failed(&world);
    world.cut_all_power();
    if world.anchor() == world.first_anchor {
        world.machines.iter_mut().for_each(Machine::start_on_hold);
    }
    world.reopen();
    // A snapshot that was cut short gives way to the next, so the banks pay on meanwhile.
    world.mend();
    world.expect(
        "every replica has a snapshot in the newest format",
        |world| (world.machines.iter()).all(|it| is_upgraded(&it.status())),
    );
    world.audit();
    was_reached
}

#[test]
fn an_upgrade_survives_a_power_loss_at_every_write_of_one_replica() {
    for_every_write(170, |writes| upgrade(Victims(&[0], &[]), writes));
}

#[test]
fn an_upgrade_survives_a_power_loss_at_every_write_of_all_replicas() {
    for_every_write(170, |writes| upgrade(Victims(&ALL, &[]), writes));
}
