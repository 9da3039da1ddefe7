//! Slices, full terms and manifests, parsed without the checks that would turn a forgery away.

use std::ptr;
use std::sync::LazyLock;

use bytes::Bytes;
use kedge_books::{Delta, FullTerms, NewAccount, Request, Slice, State, Unverified};
use kedge_store::{
    FileSource, Image, Manifest, MemoryDisk, Ranges, Sealed, encode_note, write_atomic,
    write_doubled_note,
};
use kedge_trust::{Format, ProvenEvidence, Term};

use crate::directory::HEADER;
use crate::messages::signer;
use crate::sample::{SAMPLE_3, Sample, samples};
use crate::{pick, picking};

/// A segment in format 2 or 3, between the state at its start and its delta.
struct Segment {
    sample: &'static Sample,
    /// The state at its sample's upgrade.
    first: &'static State,
    before: &'static State,
    sealed: &'static Sealed,
    delta: Delta,
    evidence: Option<ProvenEvidence>,
}

static SEGMENTS: LazyLock<Vec<Segment>> = LazyLock::new(|| {
    let mut segments = Vec::new();
    for sample in samples() {
        let mut first = None;
        for (before, sealed, delta) in &sample.segments {
            if !sealed.head().earlier.is_empty() {
                segments.push(Segment {
                    sample,
                    first: first.get_or_insert(before),
                    before,
                    sealed,
                    delta: Delta::decode(delta.clone()).unwrap(),
                    evidence: sample.evidence(sealed.last()),
                });
            }
        }
    }
    segments
});

impl Segment {
    fn body(&self, from: u64, to: u64) -> Bytes {
        self.sample.files[self.sealed.name()].slice(from as usize + HEADER..to as usize)
    }
}

/// Each true slice, then every part of each state, then the terms of a chunk.
pub fn slices() -> Vec<Vec<u8>> {
    let stored = SEGMENTS.iter().map(|segment| {
        let at = segment.sealed.summary().offsets;
        segment.body(at.slice, at.delta).to_vec()
    });
    let whole = SEGMENTS.iter().map(|Segment { before, .. }| {
        let mut slice = Vec::new();
        (before.parts()).for_each(|part| before.put_part(part, &mut slice));
        slice
    });
    let terms = SEGMENTS[0].before.full_terms(&[0]).0;
    picking(stored.chain(whole).chain([terms]))
}

pub fn slice(input: &[u8]) {
    let Some((segment, bytes)) = pick(&SEGMENTS, input) else {
        return;
    };
    let (before, sealed, deltas) = (segment.before, segment.sealed, [segment.delta.clone()]);
    let decode = |format| FullTerms::decode(format, bytes).ok();
    let terms = Vec::from_iter([Format::V2, Format::V3].into_iter().filter_map(decode));
    for (cut, older) in [(before.seqno(), &State::empty()), (sealed.last(), before)] {
        let parts = (terms.clone(), Vec::from_iter(Slice::decode(cut, bytes)));
        parts.1.iter().for_each(|slice| _ = slice.trace(1));
        let _ = Unverified::from_slices(older.clone(), parts, &deltas, sealed.end().clone());
    }
}

/// A state in format 3 with one full chunk of accounts, whose ids differ in length.
static FULL: LazyLock<State> = LazyLock::new(|| {
    let (before, _) = &SAMPLE_3.blocks[SAMPLE_3.blocks.len() - 1];
    let (mut executor, mut ids) = (before.clone(), 0..);
    while executor.state().full_chunks() == 0 {
        let account = |id: u64| NewAccount {
            id: format!("{id:x}"),
            bank: "bank01".into(),
            currency: "EUR".into(),
            credit_limit: id % 3,
        };
        let accounts = (&mut ids).take(1000).map(account).collect();
        executor.execute(&[Request::accounts(accounts).unwrap()], &signer(), Term(1));
        executor.commit();
    }
    executor.into_state()
});

pub fn packed_terms() -> Vec<Vec<u8>> {
    vec![FULL.full_terms(&[0]).0]
}

/// Whatever unpacks is hashed as a restore does, which reads every row.
pub fn terms(input: &[u8]) {
    let _ = FullTerms::decode(Format::V3, input);
}

pub fn manifests() -> Vec<Vec<u8>> {
    picking(SEGMENTS.iter().map(|segment| {
        let at = segment.sealed.summary().offsets;
        segment.body(at.manifest, at.summary)
    }))
}

/// Whatever a manifest says, following it ends, and gives the true state or none.
pub fn manifest(input: &[u8]) {
    let Some((segment, bytes)) = pick(&SEGMENTS, input) else {
        return;
    };
    let Ok(manifest) = Manifest::decode(Bytes::copy_from_slice(bytes)) else {
        return;
    };
    let Some(mut image) = Image::new(&manifest, segment.first.seqno(), 0) else {
        return;
    };
    let (mut wanted, end) = (image.wanted(), segment.sealed.end());
    if wanted.is_empty() {
        wanted = manifest.links_extents();
    }
    _ = (manifest.ranges()).map(|it| it.holding(end.seqno()).is_some());
    while let Some(extent) = wanted.pop() {
        let range = extent.bytes.start as usize..extent.bytes.end as usize;
        let file = segment.sample.files.get(&extent.name.to_string());
        let found = file.and_then(|file| Some(file.slice_ref(file.get(range)?)));
        if let Ok(fetched) = extent.decode(found.unwrap_or_default()) {
            image.add(fetched);
            wanted.extend(image.wanted());
        }
    }
    let older = Some(segment.first.clone());
    if let Some(evidence) = &segment.evidence
        && let Ok(state) = image.finish((older, None), end.clone(), evidence)
    {
        let mut truth = segment.before.clone();
        truth.apply(&segment.delta, end.clone()).unwrap();
        assert!(state.balances().eq(truth.balances()));
    }
}

const RANGES_FILE: &str = "ranges/99999999999999999-1";

pub fn range_files() -> Vec<Vec<u8>> {
    let of_one = SEGMENTS.iter().filter(|it| ptr::eq(it.sample, &*SAMPLE_3));
    let ranges = Ranges {
        start: of_one.clone().next().unwrap().sealed.head().start.clone(),
        ranges: of_one.map(|it| it.sealed.summary().range.clone()).collect(),
    };
    vec![encode_note(&ranges)[HEADER..].to_vec()]
}

/// Whatever a file of ranges says, what is found in it covers the seqno that was asked for.
pub fn range_file(input: &[u8]) {
    let disk = MemoryDisk::new(0);
    write_doubled_note(&disk, RANGES_FILE, input).unwrap();
    let doubled = disk.read(RANGES_FILE, 0..u64::MAX).unwrap();
    write_atomic(&disk, RANGES_FILE, &doubled[..doubled.len() / 2]).unwrap();
    for Segment { sealed, .. } in SEGMENTS.iter() {
        for ranges in Ranges::find(&disk, sealed.last()) {
            let found = ranges.holding(sealed.last());
            assert!(found.is_none_or(|(_, range)| range.end() >= sealed.last().0));
        }
    }
}
