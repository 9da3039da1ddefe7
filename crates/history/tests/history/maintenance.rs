//! Maintenance keeps history whole, and never gives up a copy that it cannot do without.

use std::time::Duration;

use kedge_history::{Arrival, Coverage, History, Vetted};
use kedge_store::{Disk, FileSource, SegmentName, write_atomic};

use crate::fixture::{FORGERY, LEDGER, Ledger, all_pages};
use crate::rig::{Rig, has_snapshot_at, run_together};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[test]
fn an_empty_disk_is_filled_from_whichever_peers_have_true_copies() {
    let (disk, liar) = (LEDGER.disk(|_| false), FORGERY.disk(|_| true));
    write_atomic(&*liar, &LEDGER.files[7].0, &LEDGER.with_false_payments(7)).unwrap();
    let mut rig = Rig::new(&disk, None, None);
    rig.donors = vec![liar.clone(), LEDGER.disk(|number| number > 7)];
    assert!(rig.settle().problem.is_some() && !rig.is_complete());
    assert!(disk.files() == LEDGER.files[8..]);
    rig.donors = vec![
        liar,
        LEDGER.disk(|number| number % 2 == 0),
        LEDGER.disk(|number| number % 2 == 1),
    ];
    let whole = rig.settle();
    assert!(
        rig.is_complete() && whole.scrub.is_none() && whole.problem.is_none(),
        "{whole:?}"
    );
    assert!(disk.files() == LEDGER.files);
}

#[test]
fn a_refill_draws_on_every_peer() {
    let disks = [false, true, true, true].map(|holds| LEDGER.disk(|_| holds));
    let rig = |(id, disk)| Rig::of(id, disk, LEDGER.history(disk, None), None);
    let mut rigs: Vec<_> = (0..).zip(&disks).map(rig).collect();
    run_together(&mut rigs[1..], Duration::from_secs(1));
    disks.iter().for_each(|disk| _ = disk.take_bytes_read());
    run_together(&mut rigs, Duration::from_secs(1));
    let size: u64 = LEDGER
        .files
        .iter()
        .map(|(_, bytes)| bytes.len() as u64)
        .sum();
    assert!(disks[0].files() == LEDGER.files);
    assert!(
        disks[1..]
            .iter()
            .all(|disk| disk.take_bytes_read() > size / 5)
    );
}

#[test]
fn only_a_budget_lets_a_replica_lean_on_the_archive() {
    for (budget, first_kept) in [(None, 0), (Some(u64::MAX), 20)] {
        let (disk, archive) = (
            LEDGER.disk(|number| number >= 20),
            LEDGER.disk(|number| number < 15),
        );
        has_snapshot_at(&disk, 30);
        let mut rig = Rig::new(&disk, Some(&archive), budget);
        rig.donors.push(LEDGER.disk(|number| number >= 10));
        assert!(rig.settle().unarchived == 0 && rig.is_complete());
        assert!(disk.files() == LEDGER.files[first_kept..] && archive.files() == LEDGER.files);
    }
}

#[test]
fn the_scrub_repairs_the_disk_and_the_archive_from_each_other() {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| true));
    let name = |number: usize| &LEDGER.files[number].0;
    let delta_of = |ledger: &Ledger, number| ledger.sealed(number).delta_range();
    let alike = (6..)
        .find(|number| delta_of(&LEDGER, *number) == delta_of(&FORGERY, *number))
        .unwrap();
    let delta = delta_of(&LEDGER, alike);
    let false_delta = &FORGERY.files[alike].1[delta.start as usize..delta.end as usize];
    disk.disk.flip_bit(name(1), 80_000).unwrap();
    disk.disk
        .tamper(name(2), |bytes| bytes.truncate(5000))
        .unwrap();
    write_atomic(&*disk, name(3), &LEDGER.with_false_payments(3)).unwrap();
    write_atomic(&*archive, name(4), &LEDGER.with_false_payments(4)).unwrap();
    archive.disk.tamper(name(5), Vec::clear).unwrap();
    write_atomic(
        &*archive,
        name(alike),
        &LEDGER.spliced(alike, delta, false_delta),
    )
    .unwrap();
    let status = Rig::new(&disk, Some(&archive), None).settle();
    assert!(disk.files() == LEDGER.files && archive.files() == LEDGER.files);
    assert_eq!(
        (status.repaired, status.scrub, status.problem),
        (6, None, None)
    );
}

#[test]
fn damage_with_no_good_copy_is_reported_and_the_file_is_left_alone() {
    let disk = LEDGER.disk(|_| true);
    let mut rig = Rig::new(&disk, None, None);
    assert_eq!(rig.settle().coverage, Coverage::Complete);
    disk.disk.flip_bit(&LEDGER.files[3].0, 80_000).unwrap();
    let damaged = disk.files();
    assert!(all_pages(&rig.history, 10_000, None).is_err());
    let status = rig.settle();
    assert!(!rig.is_complete() && status.damage_alarm.is_some() && disk.files() == damaged);
    rig.donors.push(LEDGER.disk(|_| true));
    assert!(
        rig.settle().damage_alarm.is_none() && rig.is_complete() && disk.files() == LEDGER.files
    );
}

#[test]
fn a_later_scrub_finds_segments_that_were_deleted_from_the_disk_and_the_archive() {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| true));
    let mut rig = Rig::new(&disk, Some(&archive), None);
    rig.settle();
    disk.remove(&LEDGER.files[3].0).unwrap();
    archive.remove(&LEDGER.files[9].0).unwrap();
    rig.now += DAY;
    assert!(rig.settle().repaired == 2 && rig.is_complete());
    assert!(disk.files() == LEDGER.files && archive.files() == LEDGER.files);
}

#[test]
fn a_segment_sealed_here_is_read_back_but_first_hashed_by_the_next_scrub() {
    let (disk, vetted) = (LEDGER.disk(|_| true), Vetted::default());
    for own in [3, 4].map(|number| LEDGER.sealed(number)) {
        let name = SegmentName::sealed(own.head(), own.end());
        vetted.add_own(name, &own.index(&*disk).unwrap().stripes);
    }
    disk.disk.flip_bit(&LEDGER.files[4].0, 80_000).unwrap();
    let (chain, open) = (LEDGER.chain.clone(), LEDGER.open.clone());
    let mut rig = Rig::of(
        0,
        &disk,
        History::new(disk.clone(), None, chain, open, vetted),
        None,
    );
    rig.donors.push(LEDGER.disk(|_| true));
    assert_eq!(rig.settle().repaired, 1);
    write_atomic(&*disk, &LEDGER.files[3].0, &LEDGER.with_false_payments(3)).unwrap();
    rig.now += DAY;
    assert_eq!(rig.settle().repaired, 2);
    assert!(disk.files() == LEDGER.files);
}

#[test]
fn a_restart_believes_its_note_and_goes_on_with_the_scrub() {
    let disk = LEDGER.disk(|_| true);
    let mut rig = Rig::new(&disk, None, None);
    rig.settle();
    rig.now += DAY;
    disk.take_bytes_read();
    rig.step(Vec::new());
    let (done, total) = rig.status().scrub.unwrap();
    assert!(0 < done && done < total);
    let (mut again, before) = (Rig::new(&disk, None, None), disk.take_bytes_read());
    assert!(again.settle().scrub.is_none() && again.is_complete());
    let size: u64 = LEDGER
        .files
        .iter()
        .map(|(_, bytes)| bytes.len() as u64)
        .sum();
    let after = disk.take_bytes_read();
    assert!(
        before > size / 4 && after < size * 4 / 5,
        "{before} and {after} of {size}"
    );
}

#[test]
fn what_was_done_to_a_stopped_replicas_files_is_found_before_it_claims_them() {
    for number in [0, 17] {
        let disk = LEDGER.disk(|_| true);
        Rig::new(&disk, None, None).settle();
        disk.remove(&LEDGER.files[number].0).unwrap();
        let mut rig = Rig::new(&disk, None, None);
        for _ in 0..50 {
            rig.step(Vec::new());
            assert!(!rig.is_complete());
        }
        assert_eq!(rig.status().coverage, Coverage::AllThereIs);
    }
}

#[test]
fn a_note_from_another_disk_or_another_history_is_not_believed() {
    let (full, copy) = (LEDGER.disk(|_| true), LEDGER.disk(|number| number == 0));
    Rig::new(&full, None, None).settle();
    let note = full.read("verified", 0..u64::MAX).unwrap();
    for (id, ledger) in [(1, &LEDGER), (0, &FORGERY)] {
        write_atomic(&*copy, "verified", &note).unwrap();
        let mut rig = Rig::of(id, &copy, ledger.history(&copy, None), None);
        rig.step(Vec::new());
        let status = rig.status();
        assert_eq!(
            (status.missing.count(), status.arrival),
            (status.sealed, Some(Arrival::Behind))
        );
    }
}

#[test]
fn once_the_disk_is_released_nothing_on_it_changes() {
    let (disk, archive) = (
        LEDGER.disk(|number| number != 3),
        LEDGER.disk(|number| number != 3),
    );
    has_snapshot_at(&disk, 30);
    for budget in [None, Some(1)] {
        let (mut rig, before) = (Rig::new(&disk, Some(&archive), budget), disk.files());
        rig.donors.push(LEDGER.disk(|_| true));
        rig.maintenance.release_disk();
        (0..100).for_each(|_| rig.step(Vec::new()));
        assert!(disk.files() == before && disk.list("").unwrap().is_empty());
    }
}

#[test]
fn a_banks_page_skips_stripes_only_on_the_word_of_a_checked_index() {
    let disk = LEDGER.disk(|_| true);
    let (history, rare) = (
        LEDGER.history(&disk, None),
        LEDGER.readable_by(Some("rare")),
    );
    assert!(all_pages(&history, 10_000, Some("rare")).unwrap() == rare);
    let unchecked = disk.take_bytes_read();
    Rig::of(0, &disk, history.clone(), None).settle();
    disk.take_bytes_read();
    assert!(all_pages(&history, 10_000, Some("rare")).unwrap() == rare);
    let checked = disk.take_bytes_read();
    assert!(checked < unchecked / 3, "{checked} of {unchecked} bytes");
    assert!(all_pages(&history, 61, Some("steady")).unwrap() == LEDGER.readable_by(Some("steady")));
}

/// Segment `number` with the rare bank's name misspelt in its index, under right checksums.
fn with_index_hiding_rare(number: usize) -> Option<Vec<u8>> {
    let at = LEDGER.sealed(number).summary().offsets;
    let mut frame = LEDGER.files[number].1[at.index as usize..at.terms as usize].to_vec();
    let (header, body) = frame.split_at_mut(16);
    body[body.windows(5).position(|bytes| bytes == b"\x04rare")? + 4] = b'a';
    header[8..12].copy_from_slice(&crc32fast::hash(body).to_be_bytes());
    let check = crc32fast::hash(&header[..12]);
    header[12..].copy_from_slice(&check.to_be_bytes());
    Some(LEDGER.spliced(number, at.index..at.terms, &frame))
}

#[test]
fn a_false_index_in_the_archive_hides_no_payment_from_its_bank() {
    let (disk, archive) = (LEDGER.disk(|_| false), LEDGER.disk(|_| true));
    let forged = |number: usize| Some((&LEDGER.files[number].0, with_index_hiding_rare(number)?));
    let (name, bytes) = (0..).find_map(forged).unwrap();
    write_atomic(&*archive, name, &bytes).unwrap();
    let (history, rare) = (
        LEDGER.history(&disk, Some(&archive)),
        LEDGER.readable_by(Some("rare")),
    );
    assert!(all_pages(&history, 10_000, Some("rare")).unwrap() == rare);
    let status = Rig::of(0, &disk, history.clone(), Some(u64::MAX)).settle();
    assert_ne!(status.coverage, Coverage::Complete);
    assert!(all_pages(&history, 10_000, Some("rare")).unwrap() == rare);
}
