//! A recovery's search of an archive and a mirror, by a node that knows some of the log already.
//!
//! The last sealed segment of the sample stands in for the open one. The input is one entry of it or
//! its head, given right checksums, or else the whole file.

use std::iter::once;
use std::sync::{Arc, LazyLock};

use kedge_restore::{Search, Sources, furthest_with, verify_blocks};
use kedge_store::{Entry, LEDGER, MemoryDisk, SegmentName, Tail, Unsealed, write_atomic};

use crate::directory::{HEADER, put_frame};
use crate::sample::SAMPLE_3;
use crate::{pick, picking};

static LOG: LazyLock<Unsealed> = LazyLock::new(|| {
    let (_, sealed, _) = &SAMPLE_3.segments[SAMPLE_3.segments.len() - 1];
    assert!(sealed.head().key == SAMPLE_3.anchor.key());
    Unsealed {
        head: sealed.head().clone(),
        entries: sealed
            .split(&SAMPLE_3.files[sealed.name()])
            .unwrap()
            .entries,
    }
});

static FRAMES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let encoded = |entry: &Entry| {
        let mut frame = Vec::new();
        entry.encode(&mut frame);
        frame
    };
    (once(LOG.head.encode()).chain(LOG.entries.iter().map(encoded))).collect()
});

#[derive(Clone, Copy)]
struct Case {
    /// The frame that the input replaces, if not all.
    frame: Option<usize>,
    /// How many entries the node knows.
    known: usize,
    is_on_disk: bool,
}

static CASES: LazyLock<Vec<Case>> = LazyLock::new(|| {
    let mut cases = Vec::new();
    for frame in (0..FRAMES.len()).map(Some).chain([None]) {
        for known in [0, 1, LOG.entries.len() - 1, LOG.entries.len()] {
            cases.extend([false, true].map(|is_on_disk| Case {
                frame,
                known,
                is_on_disk,
            }));
        }
    }
    assert!(cases.len() <= 256);
    cases
});

pub fn seeds() -> Vec<Vec<u8>> {
    picking(CASES.iter().map(|case| match case.frame {
        Some(frame) => FRAMES[frame][HEADER..].to_vec(),
        None => FRAMES.concat(),
    }))
}

/// What is found is signed and true, and the forgery hides nothing that the sealed segments hold.
pub fn run(input: &[u8]) {
    let Some((case, body)) = pick(&CASES, input) else {
        return;
    };
    let file = case.frame.map_or(body.to_vec(), |frame| {
        let mut file = FRAMES[..frame].concat();
        put_frame(&mut file, &FRAMES[frame], body);
        [file, FRAMES[frame + 1..].concat()].concat()
    });
    let [archive, disk] = [0, 1].map(|seed| Arc::new(MemoryDisk::new(seed)));
    let is_before = |name: &str| {
        name.starts_with(LEDGER)
            && matches!(SegmentName::parse(name), Some(SegmentName::Sealed { last, .. }) if last < LOG.head.first())
    };
    for (name, bytes) in SAMPLE_3.files.iter().filter(|(name, _)| is_before(name)) {
        write_atomic(&*archive, name, bytes).unwrap();
    }
    match case.is_on_disk {
        true => write_atomic(&*disk, &LOG.head.open_name().to_string(), &file).unwrap(),
        false => write_atomic(&*archive, &LOG.name(), &file).unwrap(),
    }
    let known = Tail::new(LOG.head.clone(), LOG.entries[..case.known].to_vec());
    let search = Search {
        known: Vec::from_iter((case.known > 0).then_some(known)),
        ..Search::default()
    };
    let sources = vec![disk as _, archive as _];
    let found = furthest_with(&Sources { sources }, &SAMPLE_3.anchor, &search).unwrap();
    verify_blocks(&SAMPLE_3.anchor, &found.tail).unwrap();
    for block in found.tail.entries().filter_map(Entry::block) {
        let truth = &SAMPLE_3.leaves[block.first.index() as usize..];
        assert!((block.leaves().zip(truth)).all(|(leaf, truth)| leaf == truth));
    }
    assert_eq!(found.tail.last_seqno(), found.signed.end.seqno);
    assert!(found.signed.end.seqno >= LOG.head.start.seqno());
    let is_true = file == FRAMES.concat();
    assert!(!is_true || found.tail.last_id() == LOG.entries.last().map(|last| last.id));
}
