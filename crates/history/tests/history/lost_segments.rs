//! Segments are lost from every place.

use std::sync::Arc;
use std::time::Duration;

use kedge_history::{AccountIndex, Coverage, History, Sought};
use kedge_reader::Meter;
use kedge_store::{Disk, FileSource, RANGES, SegmentName, write_atomic};
use kedge_trust::merkle::{CompactRange, Frontier, leaf_hash};
use kedge_trust::{Format, Hash, Seqno};

use crate::fixture::{BANKS, Ledger, Probe, anchor, signer};
use crate::rig::{Rig, run_together};

/// The segments whose first transaction has no receipt that verifies.
fn unprovable(ledger: &Ledger, history: &History) -> Vec<usize> {
    let is_proved = |seqno: Seqno| {
        let receipt = history.receipt(seqno, &signer(2)).ok().flatten();
        let proved = receipt.and_then(|receipt| receipt.verify(&anchor(2), None).ok());
        proved.is_some_and(|leaf| leaf.bytes() == ledger.leaves[seqno.index() as usize])
    };
    let numbers = 0..ledger.files.len();
    (numbers.filter(|number| !is_proved(ledger.sealed(*number).first()))).collect()
}

fn with_ranges_of(source: &Probe, disk: Arc<Probe>) -> Arc<Probe> {
    for (name, length) in source.list(RANGES).unwrap() {
        let bytes = source.read(&name, 0..length).unwrap();
        disk.create(&name).unwrap().append(&bytes).unwrap();
    }
    disk
}

fn tended(ledger: &Ledger, disk: &Arc<Probe>, archive: Option<&Arc<Probe>>) {
    Rig::of(0, disk, ledger.history(disk, archive), None).settle();
}

#[test]
fn lost_segments_of_an_earlier_format_hide_only_their_own_transactions() {
    for format in [Format::V1, Format::V2] {
        let ledger = Ledger::upgraded_from(format, 1);
        let (disk, archive) = (ledger.disk(|_| true), ledger.disk(|_| false));
        tended(&ledger, &disk, Some(&archive));
        let is_old = |number: &usize| ledger.sealed(*number).head().format == format;
        let old = (0..ledger.files.len()).filter(is_old).count();
        assert!(old > 20 && old < ledger.files.len(), "{old} old segments");

        for first in 0..old {
            let lost = Vec::from_iter(first..old.min(first + 1 + first % 5));
            let rest = || ledger.disk(|number| !lost.contains(&number));
            let by_disk = ledger.history(&with_ranges_of(&disk, rest()), None);
            assert_eq!(unprovable(&ledger, &by_disk), lost, "format {format}");
            let archive = with_ranges_of(&archive, rest());
            let by_archive = ledger.history(&ledger.disk(|_| false), Some(&archive));
            assert_eq!(unprovable(&ledger, &by_archive), lost, "format {format}");
        }
    }
}

#[test]
fn the_ranges_of_another_history_prove_nothing_and_hide_nothing() {
    let [ledger, forgery] = [1, 2].map(|seed| Ledger::upgraded_from(Format::V2, seed));
    let [honest, forged] = [&ledger, &forgery].map(|ledger| {
        let disk = ledger.disk(|_| true);
        tended(ledger, &disk, None);
        disk
    });
    let holds_16384 = |number: &usize| ledger.sealed(*number).last() >= Seqno(16_384);
    let lost = (0..ledger.files.len()).find(holds_16384).unwrap();
    let disk = with_ranges_of(&forged, ledger.disk(|number| number > lost));
    let history = ledger.history(&disk, None);
    history.set_peers(vec![forgery.disk(|number| number < lost)]);
    assert_eq!(unprovable(&ledger, &history), Vec::from_iter(0..=lost));
    assert!(history.leaf(Seqno(100)).is_err());

    let peer = with_ranges_of(&honest, ledger.disk(|number| number < lost));
    history.set_peers(vec![peer]);
    assert_eq!(unprovable(&ledger, &history), [lost]);
}

#[test]
fn an_emptied_disk_has_all_there_is_only_with_the_files_that_nobody_can_prove() {
    let ledger = Ledger::upgraded_from(Format::V2, 1);
    let holds_16384 = |number: &usize| ledger.sealed(*number).last() >= Seqno(16_384);
    let lost = (0..ledger.files.len()).find(holds_16384).unwrap();
    let (name, bytes) = &ledger.files[1];
    // Without its last byte, a segment still has all of its entries.
    let length = bytes.len();
    for (kept, is_damaged) in [(length, false), (length - 1, false), (length / 8, true)] {
        let (old, new) = (ledger.disk(|number| number != lost), ledger.disk(|_| false));
        assert!(unprovable(&ledger, &ledger.history(&old, None)).contains(&1));
        write_atomic(&*old, name, &bytes[..kept]).unwrap();
        let mut rigs = [
            Rig::of(0, &old, ledger.history(&old, None), None),
            Rig::emptied_of(1, &new, ledger.history(&new, None)),
        ];
        run_together(&mut rigs, Duration::from_secs(30));
        let status = rigs[1].status();
        if is_damaged {
            assert_eq!(status.coverage, Coverage::Partial);
            assert!(status.problem.unwrap().contains(name));
        } else {
            assert_eq!(status.coverage, Coverage::AllThereIs);
            assert!(new.files() == old.files());
        }
    }
}

#[test]
fn a_long_gap_in_the_newest_format_hides_only_its_own_transactions() {
    let ledger = &crate::fixture::LEDGER;
    let disk = ledger.disk(|_| true);
    tended(ledger, &disk, None);
    let lost = Vec::from_iter(2..ledger.files.len() - 2);
    let rest = with_ranges_of(&disk, ledger.disk(|number| !lost.contains(&number)));
    assert!(lost.len() > 8);
    assert_eq!(unprovable(ledger, &ledger.history(&rest, None)), lost);
}

#[test]
fn a_search_past_a_long_gap_asks_a_peer_little() {
    let ledger = &crate::fixture::LEDGER;
    let (whole, first_kept) = (ledger.disk(|_| true), ledger.files.len() - 3);
    tended(ledger, &whole, None);
    let newest = || with_ranges_of(&whole, ledger.disk(|number| number >= first_kept));
    let (history, calls) = (ledger.history(&newest(), None), Meter::default());
    history.set_peers(vec![calls.on(&(newest() as _))]);

    let sought = Sought::new(BANKS[0], &[], &["never used".into()], None);
    let index = AccountIndex::new([1; 32], crate::statements::SHAPE);
    let found = history.for_one_search().sent(&index, &sought, Seqno(1), 1);
    let last_lost = ledger.sealed(first_kept - 1).last();
    assert_eq!(found.unwrap().1, Some(Seqno(1)..=last_lost));
    assert!(calls.reads() < 10, "{} calls", calls.reads());
}

/// A known issue. One file claims to begin just before a true cut, and the other to end there.
#[test]
#[should_panic(expected = "sound segments are hidden")]
fn planted_files_hide_no_segment_of_format_1() {
    let ledger = Ledger::upgraded_from(Format::V1, 1);
    let hashes = Vec::from_iter(ledger.leaves.iter().map(|leaf| leaf_hash(leaf)));
    let tree_of = |leaves: &[Hash]| {
        let mut tree = Frontier::new();
        leaves.iter().for_each(|leaf| tree.push(*leaf));
        tree
    };
    let disk = ledger.disk(|_| true);
    for number in 1..20 {
        let (before, sealed) = (ledger.sealed(number - 1), ledger.sealed(number));
        let (cut, end) = (before.last().0 as usize - 1, sealed.last().0 as usize);
        let mut summary = sealed.summary().clone();
        summary.head.start = tree_of(&hashes[..cut]);
        summary.range = CompactRange::of_leaves(cut as u64, &hashes[cut..end]);
        (summary.evidence, summary.offsets) = (Vec::new(), [0; 7].into());
        let mut file = Vec::new();
        summary.encode(&mut file);
        let begins = SegmentName::sealed(&summary.head, sealed.end());
        let ends = SegmentName::sealed(before.head(), &tree_of(&hashes[1..=cut]));
        write_atomic(&*disk, &begins.to_string(), &file).unwrap();
        write_atomic(&*disk, &ends.to_string(), b"").unwrap();
    }
    let hidden = unprovable(&ledger, &ledger.history(&disk, None));
    assert!(hidden.is_empty(), "sound segments are hidden: {hidden:?}");
}
