//! A data directory in each format version, which every later release must open whole.

use std::path::{Path, PathBuf};

use kedge_books::{Delta, Executor, State};
use kedge_store::{
    Entry, FileSource, HighWaterMark, LEDGER, LocalDisk, Log, MemoryDisk, PIECES, SNAPSHOTS,
    Sealed, Sealer, SegmentFile, snapshot, write_atomic,
};
use kedge_trust::Format;

use crate::fixture::{Ledger, Node, digest_of, identity, members, tail};

fn golden(format: Format) -> LocalDisk {
    LocalDisk::new(Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/golden/v{format}")))
}

fn replay(executor: &mut Executor, entries: &[Entry]) {
    for block in entries.iter().filter_map(Entry::block) {
        executor.replay(block).unwrap();
        executor.commit();
    }
}

#[test]
fn a_directory_of_each_version_opens_whole() {
    Format::ALL.into_iter().for_each(opens_whole);
}

fn opens_whole(format: Format) {
    let (disk, mut executor) = (golden(format), Executor::new(State::empty()));
    let (segments, snapshots) = (
        SegmentFile::list(&disk).unwrap(),
        snapshot::list(&disk).unwrap(),
    );
    assert_eq!((segments.len(), snapshots.len()), (4, 3));
    for (segment, snapshot) in segments.iter().zip(snapshots) {
        let name = segment.name.to_string();
        let sealed = Sealed::open(&disk, &name, segment.length).unwrap();
        let parts = sealed
            .split(&disk.read(&name, 0..u64::MAX).unwrap())
            .unwrap();
        replay(&mut executor, &parts.entries);
        assert_eq!(executor.state().frontier(), sealed.end());
        assert_eq!(Delta::decode(parts.delta).unwrap().seqno(), sealed.last());
        assert_eq!(
            parts.index.stripes.bytes_of(sealed.first(), sealed.last()),
            Some(sealed.body())
        );
        assert_eq!(
            digest_of(&[&disk], snapshot.seqno).unwrap(),
            executor.digest()
        );
    }
    let tail = tail(&disk);
    replay(&mut executor, &tail.segments[0].entries);
    assert_eq!(tail.membership().unwrap().1, members(3));
    assert_eq!(
        HighWaterMark::read(&disk).unwrap().unwrap().seqno,
        executor.tip()
    );
}

#[test]
fn segments_and_snapshots_are_written_to_the_same_bytes_as_ever() {
    Format::ALL.into_iter().for_each(is_written_alike);
}

fn is_written_alike(format: Format) {
    let (disk, mut executor) = (golden(format), Executor::new(State::empty()));
    let mut sealer = None;
    for segment in &SegmentFile::list(&disk).unwrap()[..3] {
        let name = segment.name.to_string();
        let file = disk.read(&name, 0..u64::MAX).unwrap();
        let sealed = Sealed::parse(&name, &file).unwrap();
        let sealer = sealer
            .get_or_insert_with(|| Sealer::new(State::empty(), sealed.head().clone(), None, None));
        let cuts = sealed.entries(&disk).unwrap().into_iter().map(|entry| {
            let committed = entry.block().map(|block| {
                executor.replay(block).unwrap();
                executor.commit()
            });
            sealer.feed(&entry, committed.as_ref())
        });
        assert_eq!(Vec::from_iter(cuts.flatten())[0].bytes(), file, "{name}");

        let name = snapshot::name(sealed.last());
        let snapshot = snapshot::SnapshotFile::read(&disk, &name).unwrap();
        assert_eq!(snapshot.encode(), disk.read(&name, 0..u64::MAX).unwrap());
    }
}

#[test]
fn a_log_of_each_version_can_be_continued() {
    Format::ALL.into_iter().for_each(can_be_continued);
}

fn can_be_continued(format: Format) {
    let copy = MemoryDisk::new(0);
    copy_directory(&golden(format), &copy);
    Log::open(std::sync::Arc::new(copy.clone()), &tail(&copy)).unwrap();
    assert_eq!(
        copy.list(LEDGER).unwrap(),
        golden(format).list(LEDGER).unwrap()
    );
}

fn manifest_path(format: Format) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/golden/v{format}.manifest"))
}

/// The last manifest of a ledger with full terms, and a rotation too long for one manifest to name.
fn long_rotation(format: Format) -> Vec<u8> {
    let ledger = Ledger::in_format(format, 0, 2 * 16_384 + 2, 2);
    let mut node = Node::new(MemoryDisk::new(0), ledger);
    (0..400).for_each(|_| node.ledger.open(2));
    node.follow()
        .unwrap()
        .unwrap()
        .manifest()
        .unwrap()
        .bytes()
        .to_vec()
}

#[test]
fn a_long_rotation_takes_the_same_turns_as_ever() {
    for format in [Format::V2, Format::V3, Format::V4, Format::V5] {
        assert!(long_rotation(format) == std::fs::read(manifest_path(format)).unwrap());
    }
}

#[test]
#[ignore = "writes the golden files, which never change once their format is released"]
fn write_golden_files() {
    let format = Format::NEWEST;
    let disk = MemoryDisk::new(0);
    let mut node = Node::new(disk.clone(), Ledger::in_format(format, 1, 6, 20));
    for _ in 0..3 {
        node.ledger.pay_with_ids(4);
        node.snapshot().unwrap();
    }
    node.follow().unwrap();
    let (identity, seqno) = (identity(), tail(&disk).last_seqno());
    HighWaterMark { identity, seqno }.write(&disk).unwrap();
    copy_directory(&disk, &golden(format));
    std::fs::write(manifest_path(format), long_rotation(format)).unwrap();
}

fn copy_directory(from: &dyn FileSource, to: &dyn kedge_store::Disk) {
    for folder in ["", LEDGER, SNAPSHOTS, PIECES] {
        for (name, length) in from.list(folder).unwrap() {
            write_atomic(to, &name, &from.read(&name, 0..length).unwrap()).unwrap();
        }
    }
}
