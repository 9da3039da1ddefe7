//! The archive is known by its marker, gets the end of the log, and is believed only once read.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use kedge_history::Coverage;
use kedge_store::{
    Archive, Disk, FileSource, Index, Marker, UNSEALED, Unsealed, UnsealedName, write_atomic,
};
use kedge_trust::LedgerId;

use crate::fixture::{FORGERY, LEDGER, Probe, all_pages};
use crate::rig::{Rig, has_snapshot_at, run_together};

pub fn marker_of(archive: &Arc<Probe>) -> Option<Marker> {
    Marker::read(&Archive::on_disk(archive.clone())).unwrap()
}

pub fn mark(archive: &Arc<Probe>, ledger: u8, generation: u64) {
    let marker = Marker {
        ledger: LedgerId([ledger; 16]),
        generation,
    };
    marker.write(&Archive::on_disk(archive.clone())).unwrap();
}

pub fn all_files(place: &Probe) -> Vec<(String, u64)> {
    ["", "ledger", UNSEALED]
        .map(|folder| place.list(folder).unwrap())
        .concat()
}

/// Runs a replica whose budget would have it drop most of `disk`, and requires that nothing moves.
#[track_caller]
pub fn is_refused(disk: &Arc<Probe>, archive: &Arc<Probe>, why: &str) -> Rig {
    has_snapshot_at(disk, 30);
    let (before, mut rig) = (
        (disk.files(), all_files(archive)),
        Rig::new(disk, Some(archive), Some(1)),
    );
    let status = rig.settle();
    assert!(
        status
            .archive_alarm
            .as_ref()
            .is_some_and(|alarm| alarm.contains(why)),
        "{status:?}"
    );
    assert_eq!(status.unarchived, LEDGER.leaves.len() as u64);
    assert!(before == (disk.files(), all_files(archive)));
    rig
}

/// A disk that has filled an archive.
pub fn disk_and_its_archive() -> (Arc<Probe>, Arc<Probe>) {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| false));
    let status = Rig::new(&disk, Some(&archive), None).settle();
    assert_eq!(
        (status.unarchived, status.copies, status.archive_alarm),
        (0, 2, None)
    );
    assert!(archive.files() == LEDGER.files && marker_of(&archive).is_some());
    (disk, archive)
}

#[test]
fn a_bare_mount_point_gets_no_uploads_even_from_a_replica_that_has_lost_its_note() {
    let (disk, _) = disk_and_its_archive();
    is_refused(&disk, &LEDGER.disk(|_| false), "marker is missing");
    disk.remove("verified").unwrap();
    is_refused(&disk, &LEDGER.disk(|_| false), "sealed for it");
}

#[test]
fn a_disk_that_has_dropped_segments_begins_no_new_archive() {
    let rig = is_refused(
        &LEDGER.disk(|number| number > 5),
        &LEDGER.disk(|_| false),
        "oldest",
    );
    assert!(!rig.is_complete());
}

#[test]
fn an_emptied_replica_learns_from_its_peers_that_there_was_an_archive() {
    let ((disk, _), bare) = (disk_and_its_archive(), LEDGER.disk(|_| false));
    let disks = [LEDGER.disk(|_| true), LEDGER.disk(|_| true), disk];
    let rig = |(id, disk)| Rig::of(id, disk, LEDGER.history(disk, Some(&bare)), None);
    let mut rigs: Vec<_> = (0..).zip(&disks).map(rig).collect();
    rigs[2].step(Vec::new());
    run_together(&mut rigs, Duration::from_secs(20));
    assert!(rigs.iter().all(|rig| rig.status().archive_alarm.is_some()));
    assert_eq!(all_files(&bare), []);
}

#[test]
fn another_ledgers_archive_is_left_alone_with_or_without_a_marker() {
    let other = FORGERY.disk(|number| number > 0);
    is_refused(&LEDGER.disk(|_| true), &other, "none of its first segments");
    mark(&other, 7, 0);
    is_refused(&LEDGER.disk(|_| true), &other, "archive of ledger");
}

#[test]
fn an_archive_that_has_gone_backwards_is_refused_until_an_operator_vouches_for_it() {
    let ((disk, _), older) = (disk_and_its_archive(), LEDGER.disk(|number| number < 20));
    mark(&older, 1, 0);
    let mut rig = is_refused(&disk, &older, "gone backwards");
    mark(&older, 1, 5);
    assert_eq!(rig.settle().archive_alarm, None);
    assert!(older.files() == LEDGER.files && disk.files() == LEDGER.files[30..]);
    mark(&older, 1, 0);
    assert!(rig.settle().archive_alarm.is_some() && !rig.is_complete());
}

#[test]
fn an_archive_with_no_marker_gets_one_once_it_has_served_a_verified_segment() {
    let archive = LEDGER.disk(|number| number == 1);
    let (name, good) = &LEDGER.files[1];
    write_atomic(&*archive, name, &LEDGER.with_false_payments(1)).unwrap();
    let mut rig = is_refused(
        &LEDGER.disk(|_| true),
        &archive,
        "none of its first segments",
    );
    write_atomic(&*archive, name, good).unwrap();
    assert_eq!(rig.settle().archive_alarm, None);
    assert!(marker_of(&archive).is_some() && archive.files() == LEDGER.files);
}

#[test]
fn a_damaged_copy_in_the_archive_never_counts() {
    let (disk, archive) = (LEDGER.disk(|number| number >= 20), LEDGER.disk(|_| true));
    archive.disk.flip_bit(&LEDGER.files[7].0, 80_000).unwrap();
    let mut rig = Rig::new(&disk, Some(&archive), Some(u64::MAX));
    for _ in 0..200 {
        rig.step(Vec::new());
        assert!(!rig.is_complete());
    }
    let status = rig.settle();
    assert_eq!((status.copies, status.damage_alarm.is_some()), (0, true));
    rig.donors.push(LEDGER.disk(|_| true));
    let status = rig.settle();
    assert_eq!((status.copies, status.damage_alarm), (1, None));
    assert!(rig.is_complete() && archive.files() == LEDGER.files);
}

#[test]
fn a_budget_drops_only_what_the_archive_gives_back_and_no_snapshot_needs() {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|number| number < 9));
    write_atomic(
        &*archive,
        &LEDGER.files[2].0,
        &LEDGER.with_false_payments(2),
    )
    .unwrap();
    has_snapshot_at(&disk, 30);
    let mut rig = Rig::new(&disk, Some(&archive), Some(1));
    archive.down.store(true, Ordering::Relaxed);
    let status = rig.settle();
    assert!(
        rig.is_complete() && status.scrub.is_none() && status.archive_alarm.is_some(),
        "{status:?}"
    );
    assert!(disk.files() == LEDGER.files);
    archive.down.store(false, Ordering::Relaxed);
    assert!(rig.settle().archive_alarm.is_none() && rig.is_complete());
    assert!(disk.files() == LEDGER.files[30..] && archive.files() == LEDGER.files);
    assert!(all_pages(&rig.history, 10_000, None).unwrap() == LEDGER.leaves);
}

#[test]
fn power_loss_at_any_write_to_the_archive_leaves_every_segment_somewhere() {
    for writes in 0..60 {
        let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|number| number > 5));
        has_snapshot_at(&disk, 8);
        archive.disk.fail_after(writes);
        Rig::new(&disk, Some(&archive), Some(1)).run_for(Duration::from_secs(1));
        let survivors = [disk.disk.power_loss(), archive.disk.power_loss()];
        for (name, bytes) in &LEDGER.files {
            let holds =
                |disk| FileSource::read(disk, name, 0..u64::MAX).is_ok_and(|found| found == bytes);
            assert!(survivors.iter().any(holds), "{name} after {writes} writes");
        }
    }
}

#[test]
fn the_end_of_the_log_goes_first_and_again_if_it_vanishes() {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| false));
    let mut rig = Rig::new(&disk, Some(&archive), None);
    while !rig.status().opening_archived {
        rig.step(Vec::new());
    }
    assert!(rig.now < Duration::from_secs(1) && archive.files().last() == LEDGER.files.last());
    for _ in 0..2 {
        let (newest, _) = archive.list(UNSEALED).unwrap().remove(0);
        let run = Unsealed::read(&*archive, &UnsealedName::parse(&newest).unwrap()).unwrap();
        assert!(run.entries.iter().eq(LEDGER.open.entries_from(Index(0))));
        archive.remove(&newest).unwrap();
        rig.settle();
    }
}

#[test]
fn a_survivor_that_has_a_little_more_uploads_only_that() {
    let archive = LEDGER.disk(|_| false);
    let rig = |id, open: &kedge_store::OpenPart| {
        let (disk, chain) = (LEDGER.disk(|_| true), LEDGER.chain.clone());
        let archive = Some(Arc::new(Archive::on_disk(archive.clone())));
        let vetted = Default::default();
        let history =
            kedge_history::History::new(disk.clone(), archive, chain, open.clone(), vetted);
        Rig::of(id, &disk, history, None)
    };
    let mut rigs = [rig(0, &LEDGER.earlier), rig(1, &LEDGER.open)];
    run_together(&mut rigs, Duration::from_secs(30));
    let names = archive.list(UNSEALED).unwrap();
    let [newest, before] =
        [0, 1].map(|place| UnsealedName::parse(&names[place].0).unwrap().indexes);
    assert!(
        !before.is_empty() && newest.start == before.end,
        "{names:?}"
    );
    assert_eq!(Index(newest.end), Index::after(LEDGER.open.last_id()));
}

#[test]
fn replicas_share_the_uploads_and_cover_for_one_that_cannot() {
    let archive = LEDGER.disk(|_| false);
    let cut_off = LEDGER.disk(|_| false);
    cut_off.down.store(true, Ordering::Relaxed);
    let disks = [(); 4].map(|()| LEDGER.disk(|_| true));
    let rig = |(id, disk)| {
        let history = LEDGER.history(disk, Some(if id == 0 { &cut_off } else { &archive }));
        Rig::of(id, disk, history, None)
    };
    let mut rigs: Vec<_> = (0..).zip(&disks).map(rig).collect();
    run_together(&mut rigs, Duration::from_secs(10));
    assert!(archive.files() == LEDGER.files);
    assert!(
        rigs[1..]
            .iter()
            .all(|rig| (rig.status().unarchived, rig.status().copies) == (0, 5))
    );
    let size: u64 = LEDGER
        .files
        .iter()
        .map(|(_, bytes)| bytes.len() as u64)
        .sum();
    assert!(
        archive.take_bytes_read() < 3 * size,
        "each replica read it all"
    );
}

#[test]
fn replicas_take_turns_to_upload_and_cover_for_one_that_is_down() {
    let uploads = |archive: &Probe| archive.created.load(Ordering::Relaxed) as usize;
    let seven_on = |archive: &Arc<Probe>| {
        let rig = |id| {
            let disk = LEDGER.disk(|_| true);
            let mut rig = Rig::of(id, &disk, LEDGER.history(&disk, Some(archive)), None);
            rig.step_the_disks_worker();
            rig
        };
        Vec::from_iter((0..7).map(rig))
    };
    let archive = LEDGER.disk(|_| false);
    run_together(&mut seven_on(&archive), Duration::from_secs(10));
    assert!(archive.files() == LEDGER.files);
    assert_eq!(uploads(&archive), LEDGER.files.len());

    // The others all say that they work, and do nothing.
    let archive = LEDGER.disk(|_| false);
    let mut others = seven_on(&archive);
    let mut third = others.remove(2);
    let mut run_until = |seconds| {
        while third.now < Duration::from_secs(seconds) {
            third.step(others.iter().map(Rig::as_peer).collect());
        }
    };
    run_until(4);
    assert_eq!(uploads(&archive), 0);
    run_until(30);
    assert!(archive.files() == LEDGER.files);
}

#[test]
fn an_outage_in_mid_scrub_takes_nothing_away_from_what_was_verified() {
    let (disk, archive) = (LEDGER.disk(|number| number >= 35), LEDGER.disk(|_| true));
    Rig::new(&disk, Some(&archive), Some(u64::MAX)).settle();
    for steps in 1..6 {
        let mut rig = Rig::new(&disk, Some(&archive), Some(u64::MAX));
        (0..steps).for_each(|_| rig.step(Vec::new()));
        archive.down.store(true, Ordering::Relaxed);
        let status = rig.settle();
        assert!(
            status.missing.is_empty() && status.damage_alarm.is_none(),
            "{status:?}"
        );
        archive.down.store(false, Ordering::Relaxed);
        assert_eq!(rig.settle().scrub, None);
    }
}

/// Segment `number` with one block's signature changed, under right checksums.
fn with_a_false_signature(number: usize) -> Vec<u8> {
    let (sealed, bytes) = (LEDGER.sealed(number), LEDGER.files[number].1.to_vec());
    let mut entries = sealed.split(&bytes.into()).unwrap().entries;
    let first = entries.iter_mut().find_map(kedge_store::Entry::block_mut);
    let block = first.unwrap();
    let mut signature = block.signature.to_vec();
    *signature.last_mut().unwrap() ^= 1;
    block.signature = signature.into();
    let mut body = Vec::new();
    entries.iter().for_each(|entry| entry.encode(&mut body));
    LEDGER.spliced(number, sealed.body(), &body)
}

#[test]
fn a_false_copy_on_the_disk_never_replaces_the_archives_true_one() {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| true));
    write_atomic(&*disk, &LEDGER.files[2].0, &with_a_false_signature(2)).unwrap();
    has_snapshot_at(&disk, 30);
    let mut rig = Rig::new(&disk, Some(&archive), Some(1));
    assert_eq!(rig.settle().damage_alarm, None);
    assert!(archive.files() == LEDGER.files && disk.files() == LEDGER.files[30..]);
}

#[test]
fn a_copy_on_the_disk_with_a_false_signature_never_counts() {
    for is_there_at_the_start in [true, false] {
        let disk = LEDGER.disk(|_| true);
        let mut rig = Rig::new(&disk, None, None);
        if !is_there_at_the_start {
            rig.settle();
            assert!(rig.is_complete());
            rig.now += Duration::from_secs(24 * 60 * 60);
        }
        write_atomic(&*disk, &LEDGER.files[2].0, &with_a_false_signature(2)).unwrap();
        assert!(rig.settle().damage_alarm.is_some() && !rig.is_complete());
        rig.donors.push(LEDGER.disk(|_| true));
        rig.settle();
        assert!(rig.is_complete() && disk.files() == LEDGER.files);
    }
}

#[test]
fn nothing_is_called_missing_before_the_archive_has_been_asked() {
    for budget in [None, Some(u64::MAX)] {
        let (disk, archive) = (LEDGER.disk(|number| number == 20), LEDGER.disk(|_| true));
        let mut rig = Rig::new(&disk, Some(&archive), budget);
        for _ in 0..20 {
            rig.step_the_disks_worker();
            let status = rig.status();
            assert_eq!((status.problem, status.coverage), (None, Coverage::Partial));
        }
        assert_eq!(rig.settle().coverage, Coverage::Complete);
    }
}

#[test]
fn replicas_that_come_empty_together_divide_the_archive_and_take_no_older_word() {
    let archive = LEDGER.disk(|_| true);
    mark(&archive, 1, 0);
    let rig = |id| {
        let disk = LEDGER.disk(|_| false);
        Rig::of(
            id,
            &disk,
            LEDGER.history(&disk, Some(&archive)),
            Some(u64::MAX),
        )
    };
    let mut rigs = Vec::from_iter((0..4).map(rig));
    rigs.iter_mut().for_each(Rig::step_the_disks_worker);
    let all = Vec::from_iter(rigs.iter().map(Rig::as_peer));
    for rig in &rigs {
        let others = all
            .iter()
            .filter(|peer| peer.id != rig.as_peer().id)
            .cloned();
        rig.maintenance
            .hear(&rig.history, others.collect(), None, rig.now);
    }
    run_together(&mut rigs, Duration::from_secs(10));
    assert!(rigs.iter().all(Rig::is_complete));
    let checked: u64 = rigs
        .iter()
        .map(|rig| rig.maintenance.checked().count())
        .sum();
    let sealed = rigs[0].status().sealed;
    assert!(checked < 2 * sealed, "{checked} of {sealed}");

    archive.disk.flip_bit(&LEDGER.files[7].0, 80_000).unwrap();
    rigs.push(rig(4));
    rigs[4].now = rigs[0].now;
    run_together(&mut rigs, Duration::from_secs(10));
    assert!(!rigs[4].is_complete());
}
