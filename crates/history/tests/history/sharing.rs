//! Replicas divide the reading of an archive between them, and leave none of it out.

use std::time::Duration;

use kedge_history::Peer;

use crate::archive::{disk_and_its_archive, mark};
use crate::fixture::{FORGERY, LEDGER, LONG};
use crate::rig::{Rig, run_together};

#[test]
fn replicas_that_began_verifying_before_they_heard_of_each_other_part_ways() {
    let archive = LONG.disk(|_| true);
    mark(&archive, 1, 0);
    let rig = |id| {
        let disk = LONG.disk(|_| false);
        Rig::of(
            id,
            &disk,
            LONG.history(&disk, Some(&archive)),
            Some(u64::MAX),
        )
    };
    let mut rigs = Vec::from_iter((0..4).map(rig));
    for rig in &mut rigs {
        while rig.maintenance.checked().is_empty() {
            rig.step(Vec::new());
        }
    }
    // They step side by side, so each hears only what the others had done a step ago.
    for _ in 0..200 {
        let all = Vec::from_iter(rigs.iter().map(Rig::as_peer));
        for (own, rig) in all.iter().zip(&mut rigs) {
            let is_other = |peer: &&Peer| peer.id != own.id;
            rig.step(all.iter().filter(is_other).cloned().collect());
        }
    }
    assert!(rigs.iter().all(Rig::is_complete));
    let checked = rigs.iter().map(|rig| rig.maintenance.checked().count());
    let (checked, sealed) = (checked.sum::<u64>(), rigs[0].status().sealed);
    assert!(checked < 2 * sealed, "{checked} of {sealed}");
}

#[test]
fn a_days_scrub_covers_the_whole_archive_though_a_replica_has_restarted() {
    let (_, archive) = disk_and_its_archive();
    let disks = [(); 3].map(|()| LEDGER.disk(|_| true));
    let start = |id: usize| {
        let history = LEDGER.history(&disks[id], Some(&archive));
        Rig::of(id as u64, &disks[id], history, None)
    };
    let (mut rigs, minute) = ([0, 1, 2].map(start), Duration::from_secs(60));
    run_together(&mut rigs, minute);
    rigs[1] = start(1);
    rigs[1].now = rigs[0].now;
    run_together(&mut rigs, minute);

    for (name, bytes) in &LEDGER.files {
        archive.disk.flip_bit(name, bytes.len() as u64 * 2).unwrap();
    }
    rigs.iter_mut().for_each(|rig| rig.now += 25 * 60 * minute);
    run_together(&mut rigs, minute);
    assert!(archive.files() == LEDGER.files);
}

#[test]
fn a_keeper_writes_nothing_to_the_archive_and_drops_only_what_it_has_read_there() {
    use kedge_store::Disk;

    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| false));
    Rig::new(&LEDGER.disk(|_| true), Some(&archive), None).settle();
    archive.remove(&LEDGER.files[3].0).unwrap();
    let before = archive.files();
    crate::rig::has_snapshot_at(&disk, 8);
    Rig::keeper(&disk, &archive).settle();
    let kept = (0..10).filter(|number| disk.length(&LEDGER.files[*number].0).is_ok());
    assert_eq!(Vec::from_iter(kept), [3, 8, 9]);
    assert!(archive.files() == before);
}

#[test]
fn a_keeper_gives_the_replicas_time_to_mark_a_new_archive() {
    let archive = LEDGER.disk(|_| false);
    let mut keeper = Rig::keeper(&LEDGER.disk(|_| true), &archive);
    assert_eq!(keeper.run_for(Duration::from_secs(5)).archive_alarm, None);
    let alarm = keeper.settle().archive_alarm;
    assert!(alarm.unwrap().contains("marker is missing"));
    Rig::new(&LEDGER.disk(|_| true), Some(&archive), None).settle();
    assert_eq!(keeper.settle().archive_alarm, None);
}

#[test]
fn a_replica_that_returns_with_a_gap_verifies_only_what_is_new_to_it() {
    use kedge_store::{FileSource, write_atomic};

    let (archive, disk) = (LONG.disk(|_| true), LONG.disk(|_| false));
    mark(&archive, 1, 0);
    let start = |history| Rig::of(0, &disk, history, Some(u64::MAX));
    let left_at = LONG.files.len() * 3 / 4;
    let head = LONG.sealed(left_at).head().clone();
    let (whole, new) = (LONG.history(&disk, Some(&archive)), head.first());
    let mut before = start(whole.at(kedge_store::OpenPart::new(head)));
    before.settle();
    assert!(before.is_complete());
    let note = disk.read("verified", 0..u64::MAX).unwrap();

    let mut returned = start(whole);
    returned.settle();
    assert!(returned.is_complete());
    let checked = returned.maintenance.checked();
    assert_eq!(checked.runs().next().map(|run| *run.start()), Some(new));

    // The same note says nothing of another history, though the disk cannot tell them apart.
    let disk = FORGERY.disk(|_| false);
    for (name, bytes) in &FORGERY.files {
        write_atomic(&*archive, name, bytes).unwrap();
    }
    write_atomic(&*disk, "verified", &note).unwrap();
    let mut other = Rig::of(
        0,
        &disk,
        FORGERY.history(&disk, Some(&archive)),
        Some(u64::MAX),
    );
    assert_eq!(other.settle().sealed, other.maintenance.checked().count());
}
