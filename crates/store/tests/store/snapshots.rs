//! Snapshots cost what changed, survive crashes and full disks, and are thinned safely.

use std::collections::BTreeSet;

use kedge_books::State;
use kedge_store::{
    Disk, Error, FileSource, MemoryDisk, PIECES, Retention, SNAPSHOTS, Sealer,
    snapshot::{self, PieceFile, SnapshotFile},
    write_atomic,
};
use kedge_trust::{Epoch, Evidence, Format, Seqno};

use crate::fixture::{Ledger, Node, anchor, digest_of};

/// Enough accounts for several chunks, so that deltas are stacked between bases.
const MANY: usize = 50_000;

fn node(format: Format, disk: &MemoryDisk, accounts: usize) -> Node {
    Node::new(disk.clone(), Ledger::in_format(format, 1, accounts, 20))
}

fn seqnos(disk: &MemoryDisk) -> Vec<Seqno> {
    let listed = snapshot::list(disk).unwrap();
    listed.iter().map(|snapshot| snapshot.seqno).collect()
}

fn read(disk: &MemoryDisk, seqno: Seqno) -> SnapshotFile {
    SnapshotFile::read(disk, &snapshot::name(seqno)).unwrap()
}

fn files_of(disk: &MemoryDisk, seqno: Seqno) -> Vec<PieceFile> {
    let packing = read(disk, seqno).packing;
    packing
        .files(&packing.read_outline(&[disk]).unwrap())
        .collect()
}

fn piece_bytes(disk: &MemoryDisk) -> u64 {
    disk.list(PIECES).unwrap().iter().map(|file| file.1).sum()
}

#[track_caller]
fn assert_verifies(disk: &MemoryDisk, evidence: Evidence) {
    assert_eq!(digest_of(&[disk], evidence.seqno).unwrap(), evidence.state);
}

#[track_caller]
fn assert_all_verify(disk: &MemoryDisk, story: &str) {
    for seqno in seqnos(disk) {
        digest_of(&[disk], seqno).unwrap_or_else(|error| panic!("{story}: {error}"));
    }
}

#[test]
fn a_snapshot_costs_what_changed_and_its_deltas_stay_few() {
    let disk = MemoryDisk::new(0);
    let mut node = node(Format::NEWEST, &disk, MANY);
    node.sealer.set_retention(Retention::KeepAll);
    node.snapshot().unwrap();
    let whole = piece_bytes(&disk);
    assert_verifies(&disk, node.snapshot().unwrap());
    assert!(piece_bytes(&disk) - whole < whole / 500);
    assert!(node.sealer.snapshot_bytes() > whole);
    (0..38).for_each(|_| assert_verifies(&disk, node.snapshot().unwrap()));
    let deltas = |seqno| read(&disk, seqno).packing.deltas.len();
    let deltas: Vec<_> = seqnos(&disk).into_iter().map(deltas).collect();
    assert_eq!(deltas.len(), 40);
    assert!((5..20).contains(deltas.iter().max().unwrap()), "{deltas:?}");
}

#[test]
fn pieces_come_and_go_a_few_at_a_time_and_a_cut_adds_only_its_delta() {
    let disk = MemoryDisk::new(0);
    let mut node = Node::new(disk.clone(), Ledger::in_format(Format::NEWEST, 1, MANY, 80));
    let mut newest = node.snapshot().unwrap();
    let mut pieces = BTreeSet::from_iter(disk.list(PIECES).unwrap());
    let mut changes = || {
        let now = BTreeSet::from_iter(disk.list(PIECES).unwrap());
        (&std::mem::replace(&mut pieces, now) ^ &pieces).len()
    };
    let mut bases = BTreeSet::new();
    for _ in 0..2400 {
        node.ledger.pay(2);
        let cut = node.follow().unwrap();
        assert!(changes() <= 1);
        if let Some(cut) = cut {
            let staged = node.sealer.stage(&disk, &cut).unwrap();
            newest = node.publish(staged).unwrap();
            assert_eq!(changes(), 1);
            bases.insert(read(&disk, newest.seqno).packing.outline);
        }
    }
    assert!(bases.len() > 3);
    assert_verifies(&disk.power_loss(), newest);
}

#[test]
fn thinning_keeps_the_recent_ones_and_each_epochs_first() {
    let disk = MemoryDisk::new(0);
    let mut node = node(Format::NEWEST, &disk, 10);
    let mut all = Vec::new();
    for n in 0..300 {
        node.ledger.epoch = Epoch(n / 70);
        let seqno = node.snapshot().unwrap().seqno;
        write_atomic(&disk, &snapshot::sidecar_name(&snapshot::name(seqno)), b"").unwrap();
        all.push(seqno);
    }
    let kept = seqnos(&disk);
    assert!(kept.ends_with(&all[292..]) && kept.len() < 25, "{kept:?}");
    assert!(all.iter().step_by(70).all(|first| kept.contains(first)));
    assert!(kept.iter().any(|seqno| all[281..292].contains(seqno)));
    assert_eq!(disk.list(SNAPSHOTS).unwrap().len(), 2 * kept.len());
    assert_all_verify(&disk, "thinned");
    // Pieces go during the next segment, in which no base is under way if one was just finished.
    let has_new_base = |cut: Evidence| read(&disk, cut.seqno).packing.deltas.len() == 1;
    assert!((0..20).any(|_| has_new_base(node.snapshot().unwrap())));
    node.cut().unwrap();
    let mut needed: Vec<_> = seqnos(&disk)
        .iter()
        .flat_map(|seqno| files_of(&disk, *seqno))
        .collect();
    needed.sort_unstable();
    needed.dedup();
    assert_eq!(disk.list(PIECES).unwrap().len(), needed.len());
}

#[test]
fn a_pinned_snapshot_that_was_damaged_for_a_while_has_kept_its_pieces() {
    for is_in_outline in [false, true] {
        let disk = MemoryDisk::new(0);
        let mut node = node(Format::NEWEST, &disk, 10);
        let cut = (0..30).map(|_| node.snapshot().unwrap()).last().unwrap();
        let (file, pin) = (read(&disk, cut.seqno), "snapshots/audit.snapshot");
        let pieces = files_of(&disk, cut.seqno);
        write_atomic(&disk, pin, &file.encode()).unwrap();
        let rotten = match is_in_outline {
            true => file.packing.outline.name(),
            false => pin.to_owned(),
        };
        (0..20).for_each(|_| _ = node.snapshot().unwrap());
        disk.flip_bit(&rotten, 200).unwrap();
        let before = disk.list(PIECES).unwrap().len();
        (0..400).for_each(|_| _ = node.snapshot().unwrap());
        disk.flip_bit(&rotten, 200).unwrap();
        pieces.iter().for_each(|it| _ = it.read(&disk).unwrap());
        assert!(disk.list(PIECES).unwrap().len() < before + 200);
    }
}

#[test]
fn removing_one_snapshot_harms_no_other() {
    let disk = MemoryDisk::new(0);
    let mut node = node(Format::NEWEST, &disk, MANY);
    let base = node.snapshot().unwrap();
    node.snapshot().unwrap();
    disk.remove(&snapshot::name(base.seqno)).unwrap();
    node.snapshot().unwrap();
    assert_all_verify(&disk, "the base's own snapshot is gone");
}

#[test]
fn a_crash_at_any_write_leaves_only_snapshots_that_verify() {
    for format in Format::ALL {
        for writes in 0.. {
            let disk = MemoryDisk::new(writes);
            let mut node = node(format, &disk, 10);
            let mut newest = (0..14).map(|_| node.snapshot().unwrap()).last().unwrap();
            disk.fail_after(writes);
            let published = (0..8).map_while(|_| node.snapshot().ok());
            newest = published.last().unwrap_or(newest);
            if !disk.has_failed() {
                return assert!(writes > 100);
            }
            let disk = disk.power_loss();
            assert_verifies(&disk, newest);
            assert_all_verify(&disk, &format!("{writes} writes"));
        }
    }
}

#[test]
fn a_failed_write_costs_one_snapshot_and_no_more() {
    for format in Format::ALL {
        let disk = MemoryDisk::new(0);
        let mut node = node(format, &disk, MANY);
        for writes in (0..40).chain(0..12) {
            let cut = node.cut().unwrap();
            disk.fail_once_after(writes);
            let staged = node.sealer.stage(&disk, &cut);
            let _ = staged.and_then(|staged| node.publish(staged));
            disk.fail_once_after(1 << 40);
            assert_verifies(&disk, node.snapshot().unwrap());
        }
        assert_all_verify(&disk.power_loss(), "after failed writes");
    }
}

#[test]
fn a_full_disk_spoils_no_snapshot_and_keeps_no_scraps() {
    for format in Format::ALL {
        let disk = MemoryDisk::new(0);
        let mut node = node(format, &disk, MANY);
        let before = node.snapshot().unwrap();
        node.cut().unwrap();
        let cut = node.cut().unwrap();
        let used = disk.used();
        disk.set_capacity(used + 200_000);
        assert!(matches!(
            node.sealer.stage(&disk, &cut),
            Err(Error::Io { .. })
        ));
        assert_eq!(disk.used(), used);
        assert_verifies(&disk, before);
        disk.set_capacity(u64::MAX);
        assert_verifies(&disk, node.snapshot().unwrap());
    }
}

#[test]
fn a_damaged_or_missing_file_is_never_built_on() {
    for format in Format::ALL {
        for (victim, bit) in
            (0..14).flat_map(|victim| [None, Some(13), Some(77)].map(|bit| (victim, bit)))
        {
            let disk = MemoryDisk::new(0);
            let mut node = node(format, &disk, MANY);
            node.snapshot().unwrap();
            let newest = node.snapshot().unwrap().seqno;
            let files = files_of(&disk, newest);
            let name = files[victim % files.len()].name();
            let bits = disk.length(&name).unwrap() * 8;
            match bit {
                None => disk.remove(&name).unwrap(),
                Some(bit) => disk.flip_bit(&name, bit % bits).unwrap(),
            }
            assert!(matches!(
                digest_of(&[&disk], newest),
                Err(Error::Damaged { .. })
            ));
            assert_verifies(&disk, node.snapshot().unwrap());
        }
    }
}

#[test]
fn a_restarted_node_builds_on_its_snapshot_only_if_this_disk_has_it() {
    for format in Format::ALL {
        let source = MemoryDisk::new(0);
        let mut node = node(format, &source, MANY);
        let first = node.snapshot().unwrap();
        let (file, head) = (
            read(&source, first.seqno),
            node.sealer.open_part().head().clone(),
        );
        let proven = file
            .receipt
            .verify(&anchor(), None)
            .unwrap()
            .evidence()
            .unwrap();
        let state: State = snapshot::load(&[&source], &file.packing, &proven).unwrap();
        let skipped = node.ledger.steps.len() - 1;
        node.ledger.fill_segment(10);
        for (disk, deltas) in [(source.backup(), 1), (MemoryDisk::new(1), 0)] {
            let manifest = file.packing.manifest_in(&proven);
            let mut sealer = Sealer::new(
                state.clone(),
                head.clone(),
                manifest,
                Some(file.packing.clone()),
            );
            let mut steps = node.ledger.steps[skipped..].iter();
            let cut = steps.find_map(|(entry, done)| sealer.feed(entry, done.as_ref()));
            let staged = sealer.stage(&disk, &cut.unwrap()).unwrap();
            let evidence = *staged.evidence();
            let receipt = node.ledger.clone().record(evidence);
            sealer.publish(&disk, staged, &receipt).unwrap();
            assert_verifies(&disk, evidence);
            assert_eq!(read(&disk, evidence.seqno).packing.deltas.len(), deltas);
        }
    }
}

#[test]
fn staged_pieces_outlive_a_collection() {
    let disk = MemoryDisk::new(0);
    let mut node = node(Format::NEWEST, &disk, 10);
    let stage = |node: &mut Node| {
        let cut = node.cut().unwrap();
        node.sealer.stage(&disk, &cut).unwrap()
    };
    let waiting: Vec<_> = (0..9).map(|_| stage(&mut node)).collect();
    for staged in waiting {
        assert_verifies(&disk, node.publish(staged).unwrap());
    }
}

#[test]
fn a_state_that_differs_from_the_recorded_evidence_is_never_published() {
    let disk = MemoryDisk::new(0);
    let mut node = node(Format::NEWEST, &disk, 10);
    let cut = node.cut().unwrap();
    let staged = node.sealer.stage(&disk, &cut).unwrap();
    let mut recorded = cut.evidence;
    recorded.state.0[0] ^= 1;
    let receipt = node.ledger.record(recorded);
    assert!(node.sealer.publish(&disk, staged, &receipt).is_err());
    assert_eq!(seqnos(&disk), []);
}

#[test]
fn a_packing_of_another_state_is_refused() {
    let disk = MemoryDisk::new(0);
    let mut node = node(Format::NEWEST, &disk, MANY);
    let [old, new] = [(); 2].map(|()| read(&disk, node.snapshot().unwrap().seqno));
    let mut stale = new.clone();
    stale.packing.deltas.clear();
    let mut relabelled = old.clone();
    relabelled.packing.end = new.packing.end.clone();
    for forged in [stale, relabelled] {
        write_atomic(&disk, &new.name(), &forged.encode()).unwrap();
        let loaded = digest_of(&[&disk], new.packing.end.seqno());
        assert!(matches!(loaded, Err(Error::Damaged { .. })));
    }
}

#[test]
fn a_snapshot_that_is_called_off_begins_no_further_file_and_harms_no_later_one() {
    for format in Format::ALL {
        let disk = MemoryDisk::new(0);
        let mut node = node(format, &disk, MANY);
        let cut = node.cut().unwrap();
        let before = disk.writes();
        let called_off = kedge_store::InterruptibleDisk {
            disk: &disk,
            is_interrupted: || disk.writes() > before + 2,
        };
        assert!(node.sealer.stage(&called_off, &cut).is_err());
        assert_eq!(disk.list(PIECES).unwrap(), []);
        cut.seal_in_place(&disk).unwrap();
        assert_verifies(&disk, node.snapshot().unwrap());
    }
}

#[test]
fn each_piece_comes_from_whichever_source_has_it_whole() {
    let one = MemoryDisk::new(0);
    let mut node = node(Format::NEWEST, &one, MANY);
    node.snapshot().unwrap();
    let evidence = node.snapshot().unwrap();
    let other = one.backup();
    for (place, file) in files_of(&one, evidence.seqno).iter().enumerate() {
        [&one, &other][place % 2].flip_bit(&file.name(), 3).unwrap();
    }
    assert_eq!(
        digest_of(&[&one, &other], evidence.seqno).unwrap(),
        evidence.state
    );
    let file = read(&one, evidence.seqno);
    for target in [MemoryDisk::new(2), one.backup()] {
        snapshot::copy((&[&one, &other], |_: &_| None), &file, &target).unwrap();
        assert_verifies(&target.power_loss(), evidence);
    }
}

#[test]
fn a_load_beside_a_state_needs_no_file_of_the_terms_that_they_share() {
    let disk = MemoryDisk::new(0);
    let evidence = node(Format::NEWEST, &disk, MANY).snapshot().unwrap();
    let SnapshotFile {
        packing, receipt, ..
    } = read(&disk, evidence.seqno);
    let proven = receipt.verify(&anchor(), None).unwrap().evidence().unwrap();
    let terms = snapshot::load(&[&disk], &packing, &proven).unwrap().terms();
    let mut shared = packing.read_outline(&[&disk]).unwrap().pieces;
    shared.retain(|entry| terms.piece(entry).is_some());
    assert_eq!(shared.len(), 3);
    for mut entry in shared {
        disk.remove(&PieceFile::from(&entry).name()).unwrap();
        entry.hash = evidence.state;
        assert!(terms.piece(&entry).is_none());
    }
    assert!(snapshot::load(&[&disk], &packing, &proven).is_err());
    let mut state = snapshot::load_sharing(&[&disk], &packing, &proven, &terms).unwrap();
    assert_eq!(state.digest(), evidence.state);
}
