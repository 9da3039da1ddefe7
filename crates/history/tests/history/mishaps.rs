//! What operators do to disks and archives by mistake is noticed, and costs no segment.

use std::time::Duration;

use kedge_history::MaintenanceStatus;
use kedge_store::{Disk, FileSource};

use crate::archive::{all_files, disk_and_its_archive, is_refused, mark};
use crate::fixture::{FORGERY, LEDGER};
use crate::rig::{Rig, has_snapshot_at, run_together};

#[track_caller]
fn has_archive_alarm(status: &MaintenanceStatus, words: &str) {
    let alarm = status.archive_alarm.as_deref().unwrap_or_default();
    assert!(alarm.contains(words), "{status:?}");
}

#[test]
fn emptied_replicas_begin_no_archive_at_a_bare_mount_point_even_once_refilled_and_restarted() {
    let (bare, disks) = (
        LEDGER.disk(|_| false),
        [(); 3].map(|()| LEDGER.disk(|_| false)),
    );
    let emptied = |(id, disk)| {
        let mut rig = Rig::emptied(id, disk, &bare);
        rig.donors.push(LEDGER.disk(|_| true));
        rig
    };
    let restarted = |(id, disk)| Rig::of(id, disk, LEDGER.history(disk, Some(&bare)), None);
    let run = |mut rigs: Vec<Rig>| {
        run_together(&mut rigs, Duration::from_secs(30));
        assert!(rigs.iter().all(Rig::is_complete));
        assert_eq!(all_files(&bare), []);
        has_archive_alarm(&rigs[0].status(), "kedge archive init");
        rigs
    };
    run((0..).zip(&disks).map(emptied).collect());
    let mut rigs = run((0..).zip(&disks).map(restarted).collect());
    mark(&bare, 1, 5);
    run_together(&mut rigs, Duration::from_secs(30));
    assert!(bare.files() == LEDGER.files && rigs[0].status().archive_alarm.is_none());
}

/// The older copy lacks only the last segment that was dropped, and those after it.
#[test]
fn an_older_copy_of_the_archive_is_refused_after_a_kill_at_any_drop() {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| false));
    Rig::new(&disk, None, None).settle();
    let mut rig = Rig::new(&disk, Some(&archive), Some(1));
    let dropped = || LEDGER.files.len() - disk.files().len();
    for kept_from in [3, 4, 20, 30] {
        has_snapshot_at(&disk, kept_from);
        while dropped() < kept_from {
            let before = dropped();
            rig.step(Vec::new());
            if dropped() > before {
                let older = LEDGER.disk(|number| number + 1 < dropped());
                mark(&older, 1, 0);
                is_refused(&disk.copy(), &older, "gone backwards");
            }
        }
    }
}

#[test]
fn nothing_is_dropped_on_the_name_of_a_snapshot_that_has_rotted() {
    let (disk, archive) = disk_and_its_archive();
    has_snapshot_at(&disk, 10);
    for (piece, _) in kedge_store::FileSource::list(&*disk, kedge_store::PIECES).unwrap() {
        kedge_store::write_atomic(&*disk, &piece, b"rot").unwrap();
    }
    Rig::new(&disk, Some(&archive), Some(1)).settle();
    assert!(disk.files() == LEDGER.files);
}

#[test]
fn segments_that_were_dropped_just_before_a_kill_are_not_taken_for_damage() {
    let (disk, archive) = disk_and_its_archive();
    has_snapshot_at(&disk, 10);
    let mut rig = Rig::new(&disk, Some(&archive), Some(1));
    rig.settle();
    has_snapshot_at(&disk, 30);
    while disk.files().len() == LEDGER.files.len() - 10 {
        rig.step(Vec::new());
    }
    let mut rig = Rig::new(&disk, Some(&archive), Some(1));
    let status = rig.settle();
    assert_eq!((status.repaired, status.damage_alarm), (0, None));
    assert!(rig.is_complete() && disk.files() == LEDGER.files[30..]);
}

#[test]
fn old_objects_that_expire_under_the_marker_are_missed_within_a_minute() {
    for budget in [None, Some(1)] {
        let (disk, archive) = disk_and_its_archive();
        has_snapshot_at(&disk, 30);
        let mut rig = Rig::new(&disk, Some(&archive), budget);
        rig.settle();
        for (name, _) in &LEDGER.files[..12] {
            archive.remove(name).unwrap();
        }
        let status = rig.settle();
        match budget {
            None => assert!(status.repaired == 12 && archive.files() == LEDGER.files),
            Some(_) => assert!(status.damage_alarm.is_some() && !rig.is_complete()),
        }
    }
}

#[test]
fn a_segment_that_is_gone_from_behind_the_scrub_is_missed_before_history_is_called_complete() {
    let disk = LEDGER.disk(|_| true);
    let mut rig = Rig::new(&disk, None, None);
    rig.settle();
    rig.now += Duration::from_secs(24 * 60 * 60);
    rig.step(Vec::new());
    disk.remove(&LEDGER.files[3].0).unwrap();
    let mut again = Rig::new(&disk, None, None);
    for _ in 0..50 {
        again.step(Vec::new());
        assert!(!again.is_complete());
    }
    assert!(again.settle().damage_alarm.is_some());
}

#[test]
fn a_clone_that_shares_the_archive_alarms_both_sides_until_an_operator_has_seen_to_it() {
    let (archive, copied) = (LEDGER.disk(|_| false), FORGERY.disk(|_| true));
    mark(&archive, 1, 0);
    let mut clone = Rig::of(0, &copied, FORGERY.history(&copied, Some(&archive)), None);
    assert_eq!(clone.settle().archive_alarm, None);
    let mut real = Rig::new(&LEDGER.disk(|_| true), Some(&archive), None);
    has_archive_alarm(&real.settle(), "another history");
    has_archive_alarm(&clone.settle(), "another history");
    let holds =
        |(name, bytes): &(String, bytes::Bytes)| archive.read(name, 0..u64::MAX).unwrap() == *bytes;
    assert!(LEDGER.files.iter().chain(&FORGERY.files).all(holds));
    mark(&archive, 1, 5);
    assert_eq!(real.settle().archive_alarm, None);
}
