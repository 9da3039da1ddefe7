//! A data directory in format version 1, which every later release must open whole.

use std::path::Path;

use kedge_books::{Delta, Executor, State};
use kedge_store::{
    Entry, FileSource, HighWaterMark, LEDGER, LocalDisk, Log, MemoryDisk, PIECES, SNAPSHOTS,
    Sealed, Sealer, SegmentFile, snapshot, write_atomic,
};

use crate::fixture::{Ledger, Node, digest_of, identity, members, tail};

fn golden() -> LocalDisk {
    LocalDisk::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/v1"))
}

fn replay(executor: &mut Executor, entries: &[Entry]) {
    for block in entries.iter().filter_map(Entry::block) {
        executor.replay(block).unwrap();
        executor.commit();
    }
}

#[test]
fn a_version_1_directory_opens_whole() {
    let (disk, mut executor) = (golden(), Executor::new(State::empty()));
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
fn version_1_segments_and_snapshots_are_written_to_the_same_bytes_as_ever() {
    let (disk, mut executor) = (golden(), Executor::new(State::empty()));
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
fn a_version_1_log_can_be_continued() {
    let copy = MemoryDisk::new(0);
    copy_directory(&golden(), &copy);
    Log::open(std::sync::Arc::new(copy.clone()), &tail(&copy)).unwrap();
    assert_eq!(copy.list(LEDGER).unwrap(), golden().list(LEDGER).unwrap());
}

#[test]
#[ignore = "writes the golden files, which never change once their format is released"]
fn write_golden_files() {
    let disk = MemoryDisk::new(0);
    let mut node = Node::new(
        disk.clone(),
        Ledger::in_format(kedge_trust::Format::V1, 1, 6, 20),
    );
    for _ in 0..3 {
        node.snapshot().unwrap();
    }
    node.follow().unwrap();
    let (identity, seqno) = (identity(), tail(&disk).last_seqno());
    HighWaterMark { identity, seqno }.write(&disk).unwrap();
    copy_directory(&disk, &golden());
}

fn copy_directory(from: &dyn FileSource, to: &dyn kedge_store::Disk) {
    for folder in ["", LEDGER, SNAPSHOTS, PIECES] {
        for (name, length) in from.list(folder).unwrap() {
            write_atomic(to, &name, &from.read(&name, 0..length).unwrap()).unwrap();
        }
    }
}
