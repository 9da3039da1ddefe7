//! Sealed segments: the same bytes however they are made, and everything needed to skip them.

use std::sync::Arc;

use kedge_books::{State, parties};
use kedge_store::{
    Cut, Entry, Error, FileSource, Index, Log, MemoryDisk, Sealed, Sealer, SegmentFile, SegmentName,
};
use kedge_trust::{Format, Seqno, TrustedRoot, leaf, merkle};

use crate::fixture::{Ledger, Node, anchor, entries_on, genesis_head, tail};

fn open(disk: &MemoryDisk, cut: &Cut) -> Sealed {
    let name = cut.name().to_string();
    Sealed::open(disk, &name, cut.bytes().len() as u64).unwrap()
}

fn leaves(entries: &[Entry]) -> impl Iterator<Item = &[u8]> {
    let blocks = entries.iter().filter_map(Entry::block);
    blocks.flat_map(|block| block.records())
}

/// A second segment of 3,000 payments, of which bank 1 sent only a few in the middle.
fn long_segment(format: Format, disk: &MemoryDisk) -> (Cut, kedge_trust::Evidence) {
    let mut node = Node::new(disk.clone(), Ledger::in_format(format, 2, 100, 3000));
    let first = node.snapshot().unwrap();
    for block in 0..30 {
        node.ledger.pay_within(usize::from(block == 15), 100);
    }
    let cut = node.follow().unwrap().unwrap();
    cut.seal_in_place(disk).unwrap();
    (cut, first)
}

#[test]
fn sealing_in_place_and_copying_give_the_same_bytes() {
    for format in Format::ALL {
        let (disk, other) = (MemoryDisk::new(0), MemoryDisk::new(1));
        let (cut, _) = long_segment(format, &disk);
        cut.write_copy(&other).unwrap();
        let read = |disk: &MemoryDisk| disk.read(&cut.name().to_string(), 0..u64::MAX).unwrap();
        assert_eq!(read(&disk), read(&other));
        assert_eq!(Some(tail(&disk).head()), cut.next_head());
    }
}

#[test]
fn a_summary_proves_its_evidence_without_the_body() {
    for format in Format::ALL {
        let disk = MemoryDisk::new(0);
        let (cut, first) = long_segment(format, &disk);
        let sealed = open(&disk, &cut);
        let summary = sealed.summary();
        let root = TrustedRoot::from_block(&summary.signature, &anchor()).unwrap();
        let span = root.span(&summary.head.start, &summary.range).unwrap();
        let [record] = summary.evidence.as_slice() else {
            panic!("the segment holds one evidence record");
        };
        let proven = span.prove(&record.leaf, &record.proof).unwrap();
        assert_eq!(*proven.evidence().unwrap(), first);
        let delta = kedge_books::Delta::decode(sealed.delta(&disk).unwrap()).unwrap();
        assert_eq!(delta.hash(), cut.evidence.delta);
    }
}

#[test]
fn the_index_finds_any_transaction_and_skips_other_banks() {
    for format in Format::ALL {
        let disk = MemoryDisk::new(0);
        let sealed = open(&disk, &long_segment(format, &disk).0);
        let stripes = sealed.index(&disk).unwrap().stripes;
        for seqno in (sealed.first().0..=sealed.last().0).step_by(97).map(Seqno) {
            let entries = sealed.entries_at(&disk, stripes.bytes_of(seqno, seqno).unwrap());
            assert!(leaves(&entries.unwrap()).any(|found| leaf::seqno(found) == Some(seqno)));
        }
        let own: Vec<_> = stripes.from_seqno(Seqno(1), Some("bank1")).collect();
        assert!(own.len() == 1 && stripes.all().len() > 4);
        let entries = sealed.entries_at(&disk, own[0].bytes.clone()).unwrap();
        let payments = leaves(&entries).filter_map(parties);
        assert_eq!(payments.filter(|banks| banks.include("bank1")).count(), 100);
        assert_eq!(stripes.from_seqno(Seqno(1), Some("no bank")).count(), 0);
    }
}

#[test]
fn the_open_part_proves_each_of_its_leaves_and_never_changes() {
    for format in Format::ALL {
        let mut node = Node::new(MemoryDisk::new(0), Ledger::in_format(format, 3, 10, 700));
        node.snapshot().unwrap();
        (0..300).for_each(|_| node.ledger.pay(2));
        node.follow().unwrap();
        let part = node.sealer.open_part().clone();
        node.snapshot().unwrap();
        let (end, mut nodes) = (part.frontier(), part.nodes());
        assert_eq!(end.size() - part.head().start.size(), 601);
        for seqno in (part.head().first().0..=end.size()).map(Seqno) {
            let leaf = &part.blocks_from(seqno).next().unwrap().leaf(seqno).unwrap();
            part.add_tile_leaves(&mut nodes, seqno);
            let path = nodes.inclusion_proof(seqno.index(), end.size()).unwrap();
            let hash = merkle::leaf_hash(leaf);
            assert!(merkle::verify_inclusion(
                &hash,
                seqno.index(),
                end.size(),
                &path,
                &end.root()
            ));
        }
    }
}

#[test]
fn a_crash_while_sealing_leaves_the_segment_open_or_sealed() {
    for format in Format::ALL {
        for (seed, writes) in (0..20).flat_map(|seed| (0..7).map(move |writes| (seed, writes))) {
            let disk = MemoryDisk::new(seed);
            let mut node = Node::new(disk.clone(), Ledger::in_format(format, 4, 4, 30));
            let cut = node.cut().unwrap();
            disk.fail_after(writes);
            let done = cut.seal_in_place(&disk).is_ok();
            let (disk, story) = (disk.power_loss(), format!("seed {seed}, {writes} writes"));
            assert_eq!(tail(&disk).damage, None, "{story}");
            if matches!(
                SegmentFile::list(&disk).unwrap()[0].name,
                SegmentName::Open { .. }
            ) {
                assert!(
                    !done && entries_on(&disk) == node.ledger.entries(),
                    "{story}"
                );
            }
            Log::open(Arc::new(disk.clone()), &tail(&disk)).unwrap();
            cut.seal_in_place(&disk).unwrap();
            let sealed = disk.read(&cut.name().to_string(), 0..u64::MAX).unwrap();
            assert_eq!(sealed, cut.bytes(), "{story}");
        }
    }
}

#[test]
fn a_segment_is_not_sealed_before_this_log_has_closed_it() {
    for format in Format::ALL {
        let mut ledger = Ledger::in_format(format, 5, 4, 30);
        let mut rival = ledger.clone();
        ledger.fill_segment(5);
        rival.elect();
        rival.fill_segment(5);
        let mut sealer = Sealer::new(State::empty(), genesis_head(format), None, None);
        let mut steps = ledger.steps.iter();
        let cut = steps.find_map(|(entry, committed)| sealer.feed(entry, committed.as_ref()));
        for entries in [ledger.entries()[..4].to_vec(), rival.entries()] {
            let disk = MemoryDisk::new(0);
            let mut log = Log::create(Arc::new(disk.clone()), genesis_head(format)).unwrap();
            log.append(&entries).unwrap();
            let sealed = cut.as_ref().unwrap().seal_in_place(&disk);
            assert!(matches!(sealed, Err(Error::OutOfOrder(_))));
            assert_eq!(entries_on(&disk), entries);
        }
    }
}

#[test]
fn sealed_entries_cannot_be_truncated() {
    for format in Format::ALL {
        let disk = MemoryDisk::new(0);
        let cut = Node::new(disk.clone(), Ledger::in_format(format, 6, 4, 30))
            .cut()
            .unwrap();
        let mut log = Log::open(Arc::new(disk.clone()), &tail(&disk)).unwrap();
        cut.seal_in_place(&disk).unwrap();
        let truncated = log.truncate_after(Some(Index(2)));
        assert!(matches!(truncated, Err(Error::OutOfOrder(_))));
    }
}

#[test]
fn every_byte_of_a_sealed_segment_is_under_a_checksum() {
    for format in Format::ALL {
        let mut node = Node::new(MemoryDisk::new(0), Ledger::in_format(format, 7, 4, 10));
        node.snapshot().unwrap();
        let cut = node.cut().unwrap();
        let (name, file) = (cut.name().to_string(), cut.bytes());
        let check = |name: &str, file: Vec<u8>| {
            let file = file.into();
            Sealed::parse(name, &file)?.split(&file)
        };
        check(&name, file.to_vec()).unwrap();
        for byte in 0..file.len() {
            let mut flipped = file.to_vec();
            flipped[byte] ^= 1 << (byte % 8);
            assert!(check(&name, flipped).is_err(), "flipped at {byte}");
            assert!(
                check(&name, file[..byte].to_vec()).is_err(),
                "cut at {byte}"
            );
        }
        assert!(check(&name.replacen("/0", "/1", 1), file.to_vec()).is_err());
    }
}
