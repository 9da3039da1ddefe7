//! Maintenance keeps history whole, and never gives up a copy that it cannot do without.

use std::sync::atomic::Ordering;

use kedge_history::{History, Maintenance, MaintenanceOutcome, MaintenanceStatus, Share, Vetted};
use kedge_store::{Disk, SegmentName, snapshot, write_atomic};

use crate::fixture::{FORGERY, LEDGER, Ledger, Probe, all_pages};

/// Steps until maintenance has long had nothing to do but retry.
fn settle(maintenance: &mut Maintenance, history: &History) -> MaintenanceStatus {
    for _ in 0..1000 {
        maintenance.step(history, Share::ALL);
    }
    maintenance.status()
}

fn has_snapshot_at(disk: &Probe, segment: usize) {
    write_atomic(disk, &snapshot::name(LEDGER.sealed(segment).last()), b"").unwrap();
}

#[test]
fn an_empty_disk_is_filled_from_whichever_peers_have_true_copies() {
    let (disk, liar) = (LEDGER.disk(|_| false), FORGERY.disk(|_| true));
    write_atomic(&*liar, &LEDGER.files[7].0, &LEDGER.with_false_payments(7)).unwrap();
    let (history, mut maintenance) = (LEDGER.history(&disk, None), Maintenance::new(None));
    history.set_peers(vec![liar.clone(), LEDGER.disk(|number| number > 7)]);
    let partial = settle(&mut maintenance, &history);
    assert!(!partial.history_complete && partial.problem.is_some());
    assert!(disk.files() == LEDGER.files[8..]);
    history.set_peers(vec![
        liar,
        LEDGER.disk(|number| number % 2 == 0),
        LEDGER.disk(|number| number % 2 == 1),
    ]);
    let whole = settle(&mut maintenance, &history);
    assert!(
        whole.history_complete && !whole.scrubbing && whole.problem.is_none(),
        "{whole:?}"
    );
    assert!(disk.files() == LEDGER.files);
}

#[test]
fn only_a_budget_lets_a_replica_lean_on_the_archive() {
    for (budget, first_kept) in [(None, 0), (Some(u64::MAX), 15)] {
        let (disk, archive) = (
            LEDGER.disk(|number| number >= 20),
            LEDGER.disk(|number| number < 15),
        );
        has_snapshot_at(&disk, 30);
        let history = LEDGER.history(&disk, Some(&archive));
        history.set_peers(vec![LEDGER.disk(|number| number >= 10)]);
        let status = settle(&mut Maintenance::new(budget), &history);
        assert!(status.history_complete && status.unarchived == 0);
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
    let status = settle(
        &mut Maintenance::new(None),
        &LEDGER.history(&disk, Some(&archive)),
    );
    assert!(disk.files() == LEDGER.files && archive.files() == LEDGER.files);
    assert_eq!(
        (status.repaired, status.scrubbing, status.problem),
        (6, false, None)
    );
}

#[test]
fn damage_with_no_good_copy_is_reported_and_the_file_is_left_alone() {
    let disk = LEDGER.disk(|_| true);
    let (history, mut maintenance) = (LEDGER.history(&disk, None), Maintenance::new(None));
    assert!(settle(&mut maintenance, &history).history_complete);
    disk.disk.flip_bit(&LEDGER.files[3].0, 80_000).unwrap();
    let damaged = disk.files();
    assert!(all_pages(&history, 10_000, None).is_err());
    let status = settle(&mut maintenance, &history);
    assert!(!status.history_complete && status.problem.is_some() && disk.files() == damaged);
    history.set_peers(vec![LEDGER.disk(|_| true)]);
    assert!(settle(&mut maintenance, &history).history_complete && disk.files() == LEDGER.files);
}

#[test]
fn a_later_scrub_finds_a_segment_that_was_deleted() {
    let disk = LEDGER.disk(|_| true);
    let (history, mut maintenance) = (LEDGER.history(&disk, None), Maintenance::new(None));
    history.set_peers(vec![LEDGER.disk(|_| true)]);
    settle(&mut maintenance, &history);
    disk.remove(&LEDGER.files[3].0).unwrap();
    maintenance.scrub_again(&history);
    assert!(settle(&mut maintenance, &history).history_complete && disk.files() == LEDGER.files);
}

#[test]
fn a_segment_sealed_here_is_first_read_back_by_the_next_scrub() {
    let (disk, vetted, own) = (LEDGER.disk(|_| true), Vetted::default(), LEDGER.sealed(3));
    let name = SegmentName::sealed(own.head(), own.end());
    vetted.add_own(name, &own.index(&*disk).unwrap().stripes);
    write_atomic(&*disk, &LEDGER.files[3].0, &LEDGER.with_false_payments(3)).unwrap();
    let (chain, open) = (LEDGER.chain.clone(), LEDGER.open.clone());
    let history = History::new(disk.clone(), None, chain, open, vetted);
    history.set_peers(vec![LEDGER.disk(|_| true)]);
    let mut maintenance = Maintenance::new(None);
    let first = settle(&mut maintenance, &history);
    assert_eq!((first.repaired, first.scrubbing), (0, false));
    maintenance.scrub_again(&history);
    assert_eq!(settle(&mut maintenance, &history).repaired, 1);
    assert!(disk.files() == LEDGER.files);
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
    let (history, mut maintenance) = (
        LEDGER.history(&disk, Some(&archive)),
        Maintenance::new(Some(1)),
    );
    archive.down.store(true, Ordering::Relaxed);
    let status = settle(&mut maintenance, &history);
    assert!(
        status.history_complete && !status.scrubbing && status.problem.is_some(),
        "{status:?}"
    );
    assert!(disk.files() == LEDGER.files);
    archive.down.store(false, Ordering::Relaxed);
    assert!(settle(&mut maintenance, &history).history_complete);
    assert!(disk.files() == LEDGER.files[30..] && archive.files() == LEDGER.files);
    assert!(all_pages(&history, 10_000, None).unwrap() == LEDGER.leaves);
}

#[test]
fn once_the_disk_is_released_nothing_on_it_changes() {
    let (disk, archive) = (
        LEDGER.disk(|number| number != 3),
        LEDGER.disk(|number| number != 3),
    );
    has_snapshot_at(&disk, 30);
    let (history, before) = (LEDGER.history(&disk, Some(&archive)), disk.files());
    history.set_peers(vec![LEDGER.disk(|_| true)]);
    history.release_disk();
    settle(&mut Maintenance::new(Some(1)), &history);
    assert!(disk.files() == before);
}

#[test]
fn power_loss_at_any_write_to_the_archive_leaves_every_segment_somewhere() {
    for writes in 0..40 {
        let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|number| number > 5));
        has_snapshot_at(&disk, 8);
        archive.disk.fail_after(writes);
        let (history, mut maintenance) = (
            LEDGER.history(&disk, Some(&archive)),
            Maintenance::new(Some(1)),
        );
        for _ in 0..24 {
            maintenance.step(&history, Share::ALL);
        }
        let survivors = [disk.disk.power_loss(), archive.disk.power_loss()];
        for (name, bytes) in &LEDGER.files {
            let holds = |disk| {
                kedge_store::FileSource::read(disk, name, 0..u64::MAX)
                    .is_ok_and(|found| found == bytes)
            };
            assert!(survivors.iter().any(holds), "{name} after {writes} writes");
        }
    }
}

#[test]
fn replicas_take_turns_to_upload_and_cover_for_one_that_is_down() {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| false));
    let (history, mut maintenance) = (
        LEDGER.history(&disk, Some(&archive)),
        Maintenance::new(None),
    );
    let share = Share { rank: 2, of: 7 };
    while maintenance.status().scrubbed == 0 {
        maintenance.step(&history, share);
    }
    assert!((1..LEDGER.files.len() / 2).contains(&archive.files().len()));
    let idle = (0..200)
        .filter(|_| maintenance.step(&history, share) == MaintenanceOutcome::Idle)
        .count();
    assert!(idle > 0 && archive.files() == LEDGER.files);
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
    settle(&mut Maintenance::new(None), &history);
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
    let status = settle(&mut Maintenance::new(Some(u64::MAX)), &history);
    assert!(!status.history_complete);
    assert!(all_pages(&history, 10_000, Some("rare")).unwrap() == rare);
}
