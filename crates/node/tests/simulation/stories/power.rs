//! Power cuts, rotten logs and full disks lose nothing, and need no recovery.

use kedge_store::{Disk, FileSource, SET_ASIDE, Tail};

use super::{SEEDS, busy};
use crate::runner::for_seeds;
use crate::tampering::open_segments;
use crate::world::{Shape, World};

#[test]
fn the_service_restarts_by_itself_after_all_lose_power_under_load() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 7);
        let anchor = world.anchor();
        for requests in 1..=5 {
            world.cut_power_everywhere();
            world.start(0..7);
            world.until_acknowledged(7 * requests);
        }
        world.finish();
        assert_eq!(world.anchor(), anchor);
    });
}

#[test]
fn after_a_power_cut_a_bare_majority_waits_and_says_for_whom() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 7);
        world.cut_all_power();
        world.start(0..4);
        world.assert_closed();
        assert!(world.status(0).message.unwrap().contains("r4, r5, r6"));
        world.start([4]);
        world.until_acknowledged(10);
        world.finish();
    });
}

/// Three of the four that hold the newest payments have damage in mid-log, and at first meet only
/// each other and the three that lag.
#[test]
fn damage_in_mid_log_is_repaired_from_peers_and_never_taken_for_a_torn_end() {
    for_seeds(SEEDS, |seed| {
        let shape = Shape {
            snapshot_every: 10_000,
            ..Shape::of(7)
        };
        let mut world = World::new(seed, shape);
        let ranks = world.by_rank();
        let (leader, damaged, lagging) = (ranks[0], &ranks[1..4], &ranks[4..]);
        world.until_acknowledged(10);
        world.isolate(lagging);
        world.until_acknowledged(60);

        let identity = world.anchor().fingerprint();
        for place in damaged {
            world.machines[*place].lose_power();
            let disk = &world.machines[*place].disk;
            let name = open_segments(disk).remove(0);
            let middle = disk.length(&name).unwrap() as usize / 2;
            let rot = |bytes: &mut Vec<u8>| match place % 2 {
                0 => bytes[middle] ^= 1,
                _ => bytes[middle..middle + 512].fill(0),
            };
            disk.tamper(&name, rot).unwrap();
            assert!(
                Tail::read(disk, &identity)
                    .unwrap()
                    .unwrap()
                    .damage
                    .is_some()
            );
        }
        world.net.heal();
        world.isolate(&[leader]);
        world.start(damaged.iter().copied());
        world.assert_elects_nobody(&ranks[1..]);

        world.finish();
        for place in damaged {
            assert!(
                world
                    .status(*place)
                    .alarms
                    .iter()
                    .any(|alarm| alarm.contains("damaged"))
            );
            assert!(
                !world.machines[*place]
                    .disk
                    .list(SET_ASIDE)
                    .unwrap()
                    .is_empty()
            );
        }
    });
}

#[test]
fn disks_that_all_fill_up_lose_nothing() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 5);
        for (room, machine) in (0..).step_by(1500 * seed as usize + 1).zip(&world.machines) {
            machine.disk.set_capacity(machine.disk.used() + room);
        }
        world.expect("a majority has stopped", |world| {
            world
                .machines
                .iter()
                .filter(|machine| machine.is_running())
                .count()
                < 3
        });
        world.assert_closed();
        world.finish();
    });
}
