//! Slices, full terms and manifests, parsed without the checks that would turn a forgery away.

use std::sync::LazyLock;

use bytes::Bytes;
use kedge_books::{Delta, FullTerms, Slice, State, Unverified};
use kedge_store::{
    FileSource, Image, Manifest, MemoryDisk, Ranges, Sealed, encode_note, write_atomic,
    write_doubled_note,
};
use kedge_trust::Format;
use kedge_trust::ProvenEvidence;

use crate::sample::SAMPLE;
use crate::{pick, picking};

const FRAME_HEADER: usize = 16;

/// The segments in format 2, each between the state at its start and its delta.
static SEGMENTS: LazyLock<Vec<&(State, Sealed, Bytes)>> = LazyLock::new(|| {
    let segments = SAMPLE.segments.iter();
    Vec::from_iter(segments.filter(|(_, sealed, _)| !sealed.head().earlier.is_empty()))
});

static EVIDENCE: LazyLock<Vec<ProvenEvidence>> = LazyLock::new(|| {
    let receipts = SAMPLE.snapshots.iter();
    let proven = receipts.map(|(file, sidecar)| file.receipt.verify(&SAMPLE.anchor, Some(sidecar)));
    Vec::from_iter(proven.map(|leaf| leaf.unwrap().evidence().unwrap()))
});

fn body(sealed: &Sealed, from: u64, to: u64) -> Bytes {
    SAMPLE.files[sealed.name()].slice(from as usize + FRAME_HEADER..to as usize)
}

/// Each true slice, then every part of each state, then the terms of a chunk.
pub fn slices() -> Vec<Vec<u8>> {
    let stored = SEGMENTS.iter().map(|(_, sealed, _)| {
        let at = sealed.summary().offsets;
        body(sealed, at.slice, at.delta).to_vec()
    });
    let whole = SEGMENTS.iter().map(|(state, ..)| {
        let mut slice = Vec::new();
        (state.parts()).for_each(|part| state.put_part(part, &mut slice));
        slice
    });
    let terms = SEGMENTS[0].0.full_terms(&[0]).0;
    picking(stored.chain(whole).chain([terms]))
}

pub fn slice(input: &[u8]) {
    let Some(((before, sealed, delta), bytes)) = pick(&SEGMENTS, input) else {
        return;
    };
    let deltas = [Delta::decode(delta.clone()).unwrap()];
    let decode = |format| FullTerms::decode(format, bytes).ok();
    let terms = Vec::from_iter([Format::V2, Format::V3].into_iter().filter_map(decode));
    for (cut, older) in [(before.seqno(), &State::empty()), (sealed.last(), before)] {
        let parts = (terms.clone(), Vec::from_iter(Slice::decode(cut, bytes)));
        let _ = Unverified::from_slices(older.clone(), parts, &deltas, sealed.end().clone());
    }
}

pub fn manifests() -> Vec<Vec<u8>> {
    picking(SEGMENTS.iter().map(|(_, sealed, _)| {
        let at = sealed.summary().offsets;
        body(sealed, at.manifest, at.summary)
    }))
}

/// Whatever a manifest says, following it ends, and gives the true state or none.
pub fn manifest(input: &[u8]) {
    let Some(((before, sealed, delta), bytes)) = pick(&SEGMENTS, input) else {
        return;
    };
    let Ok(manifest) = Manifest::decode(Bytes::copy_from_slice(bytes)) else {
        return;
    };
    let Some(mut image) = Image::new(&manifest, SEGMENTS[0].0.seqno(), 0) else {
        return;
    };
    let mut wanted = image.wanted();
    if wanted.is_empty() {
        wanted = manifest.links_extents();
    }
    _ = manifest
        .ranges()
        .map(|it| it.holding(sealed.last()).is_some());
    while let Some(extent) = wanted.pop() {
        let range = extent.bytes.start as usize..extent.bytes.end as usize;
        let file = SAMPLE.files.get(&extent.name.to_string());
        let found = file.and_then(|file| Some(file.slice_ref(file.get(range)?)));
        if let Ok(fetched) = extent.decode(found.unwrap_or_default()) {
            image.add(fetched);
            wanted.extend(image.wanted());
        }
    }
    let Some(evidence) = EVIDENCE.iter().find(|it| it.seqno == sealed.last()) else {
        return;
    };
    let older = Some(SEGMENTS[0].0.clone());
    if let Ok(state) = image.finish((older, None), sealed.end().clone(), evidence) {
        let mut truth = before.clone();
        let delta = Delta::decode(delta.clone()).unwrap();
        truth.apply(&delta, sealed.end().clone()).unwrap();
        assert!(state.balances().eq(truth.balances()));
    }
}

const RANGES_FILE: &str = "ranges/99999999999999999-1";

pub fn range_files() -> Vec<Vec<u8>> {
    let summaries = || SEGMENTS.iter().map(|(_, sealed, _)| sealed.summary());
    let ranges = Ranges {
        start: SEGMENTS[0].1.head().start.clone(),
        ranges: summaries().map(|it| it.range.clone()).collect(),
    };
    vec![encode_note(&ranges)[FRAME_HEADER..].to_vec()]
}

/// Whatever a file of ranges says, what is found in it covers the seqno that was asked for.
pub fn range_file(input: &[u8]) {
    let disk = MemoryDisk::new(0);
    write_doubled_note(&disk, RANGES_FILE, input).unwrap();
    let doubled = disk.read(RANGES_FILE, 0..u64::MAX).unwrap();
    write_atomic(&disk, RANGES_FILE, &doubled[..doubled.len() / 2]).unwrap();
    for (_, sealed, _) in SEGMENTS.iter() {
        for ranges in Ranges::find(&disk, sealed.last()) {
            let found = ranges.holding(sealed.last());
            assert!(found.is_none_or(|(_, range)| range.end() >= sealed.last().0));
        }
    }
}
