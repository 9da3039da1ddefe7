//! Disks that hold less than they did, or more than their snapshots show.

use std::sync::Arc;

use kedge_restore::{Options, Sources, own_log, restore};
use kedge_store::{Disk, SNAPSHOTS, SegmentFile, SegmentName, snapshot};
use kedge_trust::Code;

use super::{SEEDS, busy};
use crate::runner::for_seeds;
use crate::tampering::{files, open_segments};
use crate::world::{Machine, SECOND, WAIT_TIMEOUT, World};

/// Leaves the newest payments on exactly four of seven replicas. Returns those and the others.
fn four_hold_more(world: &mut World) -> (Vec<usize>, Vec<usize>) {
    let mut holders = world.by_rank();
    let lagging = holders.split_off(4);
    world.isolate(&lagging);
    world.run_for(SECOND / 10);
    world.until_acknowledged(10);
    (holders, lagging)
}

/// One holder forgets, and then meets only the three that lag, which for even seeds restart too.
fn the_forgetful_side_elects_nobody(seed: u64, rolls_back: bool) {
    let mut world = busy(seed, 7);
    let backups: Vec<_> = world.machines.iter().map(|one| one.disk.backup()).collect();
    let (holders, mut side) = four_hold_more(&mut world);
    let (forgetful, machine) = (holders[1], &mut world.machines[holders[1]]);
    match rolls_back {
        true => machine.swap_disk(backups[forgetful].clone()),
        false => machine.empty_disk(),
    }
    side.push(forgetful);
    if seed.is_multiple_of(2) {
        side.iter().for_each(|place| world.machines[*place].kill());
    }
    world.net.heal();
    world.isolate(&side);
    world.start(side.clone());
    world.assert_elects_nobody(&side);
    world.assert_closed();
    world.finish();
}

#[test]
fn an_emptied_holder_and_the_three_that_lag_elect_nobody() {
    for_seeds(SEEDS, |seed| the_forgetful_side_elects_nobody(seed, false));
}

#[test]
fn a_rolled_back_holder_and_the_three_that_lag_elect_nobody() {
    for_seeds(SEEDS, |seed| the_forgetful_side_elects_nobody(seed, true));
}

#[test]
fn the_last_resort_finds_the_payments_although_one_holder_was_rolled_back() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 7);
        let backups: Vec<_> = world.machines.iter().map(|one| one.disk.backup()).collect();
        let (holders, lagging) = four_hold_more(&mut world);
        world.cut_all_power();
        world.lose_keepers();
        world.machines[holders[0]].swap_disk(backups[holders[0]].clone());
        world.net.heal();
        world.start(lagging.into_iter().chain([holders[0]]));
        assert_eq!(world.recover(|_| {}).unwrap_err().code, Code::TooFewLedgers);

        world.start([holders[1]]);
        world.recover(|_| {}).unwrap();
        world.finish();
    });
}

/// A disk with the newest payments starts from an old snapshot while cut off, loses power at some
/// write, and is then the only one with them that the last resort finds.
#[test]
fn newer_entries_survive_a_restart_from_an_old_snapshot() {
    for_seeds(0..24, |seed| {
        let mut world = busy(seed, 7);
        world.until_acknowledged(60);
        let (holders, lagging) = four_hold_more(&mut world);
        world.come_to_rest();
        world.cut_all_power();

        let (witness, machine) = (holders[1], &mut world.machines[holders[1]]);
        for newer in &snapshot::list(&machine.disk).unwrap()[1..] {
            machine.disk.remove(&newer.name).unwrap();
        }
        machine.disk.fail_after(seed);
        world.isolate(&[witness]);
        world.start([witness]);
        world.run_for(2 * SECOND);
        world.machines[witness].lose_power();

        world.net.heal();
        world.lose_keepers();
        world.machines[holders[0]].empty_disk();
        world.start(lagging.into_iter().chain([witness, holders[0]]));
        let plan = world.operator.plan();
        world.recover_with_loss(plan).unwrap();
        world.finish();
    });
}

#[test]
fn a_recovery_does_without_a_segment_that_only_one_replica_had_sealed() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 3);
        let lone = loop {
            world.step();
            let open = |place: usize| open_segments(&world.machines[place].disk);
            let is_ahead = |place: &usize| {
                let mut others = (0..3).filter(|other| other != place);
                others.all(|other| open(other).get(1) == open(*place).first())
            };
            if let Some(place) = (0..3).find(is_ahead) {
                break place;
            }
            assert!(world.now < WAIT_TIMEOUT, "the replicas always seal in step");
        };
        world.machines.iter_mut().for_each(Machine::kill);
        let disk = &world.machines[lone].disk;
        let mut names = SegmentFile::list(disk)
            .unwrap()
            .into_iter()
            .map(|file| file.name);
        let sealed = names.rfind(|name| matches!(name, SegmentName::Sealed { .. }));
        disk.remove(&sealed.unwrap().to_string()).unwrap();
        if seed % 2 == 1 {
            world.lose_keepers();
        }

        world.start(0..3);
        world.recover(|_| {}).unwrap();
        world.finish();
    });
}

/// A new keeper restores from a snapshot of the parent, while nobody gives it any older segment.
#[test]
fn a_restore_knows_every_ancestor_without_the_first_epochs_segments() {
    for_seeds(0..2, |seed| {
        let mut world = busy(seed, 3);
        for _ in 0..2 {
            world.recover(|_| {}).unwrap();
            world.until_acknowledged(80);
        }
        world.come_to_rest();
        let kept = world.status(0).snapshot_seqno.unwrap();
        world.recover(|_| {}).unwrap();
        world.run_for(SECOND);

        let (disk, anchor) = (world.machines[0].disk.backup(), world.anchor());
        let mut snapshots = snapshot::list(&disk).unwrap().into_iter();
        let snapshot = snapshots.find(|it| it.seqno == kept).unwrap();
        for name in files(&disk, SNAPSHOTS) {
            if name != snapshot.name {
                disk.remove(&name).unwrap();
            }
        }
        for SegmentFile { name, .. } in SegmentFile::list(&disk).unwrap() {
            if matches!(name, SegmentName::Sealed { last, .. } if last < kept) {
                disk.remove(&name.to_string()).unwrap();
            }
        }
        let tail = own_log(&disk, &anchor).unwrap();
        let sources = Sources {
            sources: vec![Arc::new(disk)],
        };
        let restored = restore(&sources, &anchor, &tail, &Options::default()).unwrap();
        assert_eq!(restored.chain.links().len(), 3);
    });
}
