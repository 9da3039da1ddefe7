//! One bad copy, however well made, never defeats a good one, and the report names it.

use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};

use bytes::Bytes;
use kedge_books::Block;
use kedge_restore::{Options, Sources, restore};
use kedge_store::{Entry, FileSource, Payload, Sealed};

use super::forger::SegmentParts;
use super::history::*;
use crate::harness::files_under;

/// Copies the data directory to `archive/`.
fn archive(history: &History) -> PathBuf {
    let (data, archive) = (history.path("data"), history.path("archive"));
    for file in files_under(&data) {
        let copy = archive.join(file.strip_prefix(&data).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
    archive
}

/// Gives each transaction a block of its own, which tears requests apart and changes no hash.
fn split_blocks(parts: &mut SegmentParts) {
    let entries = Entry::decode_all(std::mem::take(&mut parts.entries).into()).unwrap();
    for entry in entries {
        let Some(block) = entry.block() else { continue };
        for (seqno, record) in (block.first.0..).zip(block.records()) {
            let framed = [&(record.len() as u16).to_le_bytes(), record].concat();
            let payload = Payload::Block(
                Block {
                    first: kedge_trust::Seqno(seqno),
                    count: 1,
                    records: Bytes::from(framed),
                    closes: None,
                    ..block.clone()
                }
                .into(),
            );
            Entry { payload, ..entry }.encode(&mut parts.entries);
        }
    }
}

#[test]
fn a_copy_with_the_right_transactions_in_false_blocks_gives_way_to_the_next() {
    let history = History::small_in_format_1();
    let (archive, segments) = (archive(&history), history.segments());
    for segment in [&segments[7], &segments[11]] {
        let mut parts = SegmentParts::read(&history, segment);
        split_blocks(&mut parts);
        parts.replace(&history, segment);
    }
    let replay = || history.run("rehearse --full-replay");
    assert_eq!(replay().refused().code, "ledger_damaged");
    let report = history.same_state(replay().with("--archive", &archive));
    for segment in [&segments[7], &segments[11]] {
        assert!(
            warned(&report, "copy_damaged").contains(segment.name()),
            "{report}"
        );
    }
}

#[test]
fn a_bad_piece_comes_from_the_next_source_and_the_report_says_so() {
    let history = History::synth(&format!("{SMALL} --snapshots ends"));
    let (archive, newest) = (archive(&history), history.snapshots().pop().unwrap());
    let pieces = files_under(&history.path("data/snapshots/pieces"));
    pieces.iter().for_each(|piece| flip(piece, 0));
    let report = history.same_state(history.run("rehearse").with("--archive", &archive));
    assert_used(
        &report,
        &newest,
        report["snapshot"]["chain_from"].as_str().unwrap(),
    );
    assert!(
        warned(&report, "copy_damaged").contains("data/snapshots/pieces/"),
        "{report}"
    );
    assert!(rejections(&report).is_empty());
}

/// Its summary and its table of sections are sound, and say that the entries take 512 MiB.
#[test]
fn a_huge_file_that_ends_as_a_segment_should_is_not_read() {
    const HOLE: u64 = 1 << 29;
    let history = History::small();
    let (archive, first) = (archive(&history), history.segments().remove(0));
    let (path, mut summary) = (history.file_of(&first), first.summary().clone());
    let at = summary.offsets;
    let mut end = fs::read(&path).unwrap()[at.index as usize..at.summary as usize].to_vec();
    let moved = <[u64; 7]>::from(at).map(|offset| offset + HOLE * u64::from(offset >= at.index));
    summary.offsets = moved.into();
    summary.encode(&mut end);
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(&end, at.index + HOLE).unwrap();
    Sealed::open_end(&history.disk(), first.name()).unwrap();

    let replay = history.run("rehearse --full-replay");
    let report = history.same_state(replay.with("--archive", &archive));
    assert!(report["bytes_read"].as_u64() < Some(20 << 20), "{report}");
    assert!(warned(&report, "copy_damaged").contains("longer than its transactions"));
}

#[test]
fn a_file_far_longer_than_its_name_allows_is_not_read() {
    let history = History::small();
    let (archive, first) = (archive(&history), history.segments().remove(0));
    let file = fs::File::create(history.file_of(&first)).unwrap();
    file.set_len(1 << 40).unwrap();
    let report = history
        .run("rehearse --full-replay")
        .with("--archive", &archive);
    let report = history.same_state(report);
    assert!(
        report["bytes_read"].as_u64().unwrap() < 20 << 20,
        "{report}"
    );
    assert!(warned(&report, "copy_damaged").contains(first.name()));
}

/// Answers nothing until its channel closes.
struct Hanging(Mutex<mpsc::Receiver<()>>);

impl FileSource for Hanging {
    fn label(&self) -> String {
        "a source that hangs".to_owned()
    }

    fn list(&self, _: &str) -> io::Result<Vec<(String, u64)>> {
        _ = self.0.lock().unwrap().recv();
        Err(io::ErrorKind::TimedOut.into())
    }

    fn read(&self, name: &str, _: Range<u64>) -> io::Result<Bytes> {
        self.list(name).map(|_| Bytes::new())
    }
}

#[test]
fn a_source_that_hangs_for_ever_does_not_stop_a_restore_that_has_its_disk() {
    for history in [History::small(), History::small_in_format_1()] {
        let (_release, hang) = mpsc::channel();
        let sources = Sources {
            sources: vec![
                Arc::new(history.disk()),
                Arc::new(Hanging(Mutex::new(hang))),
            ],
        };
        let path = || {
            let (anchor, tail) = (history.anchor(), history.tail());
            let restored = restore(&sources, &anchor, &tail, &Options::default()).unwrap();
            let report = serde_json::json!(restored.finish(&tail).unwrap().report);
            assert_eq!(report["state_digest"], history.made["state_digest"]);
            report["path"].clone()
        };
        assert_eq!(path(), "snapshot");
        let oldest = history.keep_only_snapshot(0);
        history.remove_sidecars();
        assert_eq!(path(), "snapshot");
        remove(oldest);
        assert_eq!(path(), "full_replay");
    }
}

#[test]
fn a_snapshot_from_a_peer_is_fetched_once_although_it_is_kept() {
    let history =
        History::synth("--size 12MB --accounts 40000 --snapshots ends --snapshot-every 9000");
    let (own, meter) = (
        kedge_store::LocalDisk::new(history.path("own")),
        kedge_reader::Meter::default(),
    );
    let peer: Arc<dyn FileSource> = Arc::new(history.disk());
    let sources = Sources {
        sources: vec![Arc::new(own.clone()), meter.on(&peer)],
    };
    let (anchor, tail) = (history.anchor(), history.tail());
    let restored = restore(&sources, &anchor, &tail, &Options::default()).unwrap();
    let before = meter.bytes();
    restored.keep_snapshot(&own, &[]).unwrap();
    assert!(
        meter.bytes() - before < before / 100,
        "{before}, then {}",
        meter.bytes()
    );
    let kept = own.path(&restored.snapshot().unwrap().name());
    history.verify(&kept).ok();
}
