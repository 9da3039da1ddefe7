//! The rotation of the state through the sealed segments.
//!
//! Each segment holds the next slice of the state at its cut, and a manifest that says where every
//! other part last lay. A manifest follows from the one before, the segment and the state, and its
//! hash is in the cut's evidence. So a restored replica goes on exactly as its peers do.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::{List, Part, State};
use kedge_trust::merkle::CompactRange;
use kedge_trust::{Evidence, Format, Hash, Seqno};

use super::ids::{KeyedBlock, SealedIds};
use super::{Head, SegmentName};
use crate::{
    Ranges,
    format::v2::{self, Name, Place, Slot},
    format::{v3, v4},
    frame::{self, FrameError, Kind},
};

// These five are part of the format. See journal/decisions/state-slices.md.

/// A slice is allowed one byte for this many of its segment's entries.
const SHARE: u64 = 50;
/// It is allowed more if a rotation would otherwise take more than about this many segments.
const LONGEST_ROTATION: u64 = 256;
/// A manifest names this many segments itself, and the rest through earlier manifests.
const PAGE: u64 = 64;
/// What a chunk is taken to need before its first slice.
const UNKNOWN_CHUNK: u32 = 64 << 10;
/// A manifest repeats the ranges of this many segments before its own.
const RANGES_REPEATED: usize = 3;

/// Where the parts of the state at one cut lie. Believe it only if it [`Self::is_in`] the evidence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    pub(crate) stored: v2::Manifest,
    /// From the cut at which the state is in format 3.
    more: Option<v3::Manifest>,
    ids: Arc<SealedIds>,
    bytes: Bytes,
    hash: Hash,
}

impl Manifest {
    pub fn decode(bytes: Bytes) -> Result<Self, FrameError> {
        let (stored, rest) =
            postcard::take_from_bytes::<v2::Manifest>(&bytes).map_err(FrameError::malformed)?;
        let (more, rest) = match rest {
            [] => (None, rest),
            _ => postcard::take_from_bytes(rest)
                .map(|(more, rest)| (Some(more), rest))
                .map_err(FrameError::malformed)?,
        };
        let ids = match rest {
            [] => SealedIds::default(),
            _ => frame::deserialize::<v4::Manifest>(rest)?.into(),
        };
        if stored.recent.is_empty() {
            return Err(FrameError::malformed("a manifest names no segment"));
        }
        Ok(Self {
            hash: hash(&[&bytes]),
            stored,
            more,
            ids: Arc::new(ids),
            bytes,
        })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Whether this is the manifest that `evidence` records.
    pub fn is_in(&self, evidence: &Evidence) -> bool {
        evidence.manifest == Some(self.hash)
    }

    /// The cut that it describes.
    pub fn seqno(&self) -> Seqno {
        self.own().segment.last()
    }

    /// The length of all sealed segments in format 2, up to this cut.
    pub fn ledger_bytes(&self) -> u64 {
        u64::from_be_bytes(self.stored.ledger_bytes)
    }

    /// The cut at which format 2 began.
    pub fn began(&self) -> Seqno {
        Seqno(self.stored.began)
    }

    /// The first cut in format 3, if this is in that format.
    pub fn packed_from(&self) -> Option<Seqno> {
        self.more.as_ref().map(|more| Seqno(more.packed_from))
    }

    /// The ranges of the last few segments, if this is in format 3.
    pub fn ranges(&self) -> Option<Ranges> {
        self.more.as_ref().map(|more| Ranges {
            start: more.start.clone(),
            ranges: more.ranges.clone(),
        })
    }

    /// The payment ids up to this cut.
    pub fn ids(&self) -> &SealedIds {
        &self.ids
    }

    /// The cut at which `part` was last sliced, which is 0 if never. `None` if there is no such part.
    pub fn sliced_at(&self, part: Part) -> Option<Seqno> {
        let mut slots = self.stored.rotation.iter();
        Some(Seqno(slots.find(|slot| slot.part == part.number())?.cut))
    }

    fn own(&self) -> &Place {
        self.stored.recent.last().expect("checked on the way in")
    }

    /// Whether these frames are the head, and the terms, ids and slice, of its segment.
    pub(super) fn covers(&self, head: &[u8], slices: &[u8]) -> bool {
        self.stored.content == hash(&[head, slices])
    }
}

/// A manifest that lacks only the length of its segment.
pub(super) struct Draft(v2::Manifest, Option<v3::Manifest>, SealedIds);

/// The segment that is being sealed.
pub(super) struct Sealing<'a> {
    pub head: &'a Head,
    pub name: SegmentName,
    pub range: CompactRange,
    pub entry_bytes: u64,
    pub blocks: Vec<KeyedBlock<'a>>,
    pub state: &'a State,
    pub delta: &'a [u8],
}

impl Draft {
    /// Appends the terms, ids, slice and delta to `out`, whose first byte lies at `base` in the
    /// file. Gives the offsets of the slice and the delta.
    pub fn new(
        previous: Option<&Manifest>,
        segment: &Sealing<'_>,
        (base, out): (u64, &mut Vec<u8>),
    ) -> (Self, [u64; 2]) {
        let mut next = previous.map_or_else(|| first(segment), follow);
        let (slice, parts) = rotate(&mut next, segment);
        let more = (segment.state.format() >= Format::V3).then(|| more(previous, segment));
        let packed_from = more.as_ref().map_or(0, |more| more.packed_from);
        let filled = take_unstored_terms(&mut next, &parts, segment.state, packed_from);
        let (terms, terms_hash) = segment.state.full_terms(&filled);

        let put = |out: &mut Vec<u8>, kind, body: &[u8]| {
            let start = out.len();
            frame::put(out, kind, |out| out.extend_from_slice(body));
            start
        };
        let kind = more.as_ref().map_or(Kind::Terms, |_| Kind::Terms3);
        let at_terms = put(out, kind, &terms);
        let at_ids = out.len();
        let mut ids = previous.map(Manifest::ids).cloned().unwrap_or_default();
        if segment.head.format >= Format::V4 {
            ids.seal(&segment.blocks, segment.name, (base, out));
        }
        if let Some(days) = segment.state.directory().forget_ids_after() {
            ids.forget_after(days);
        }
        let (at_slice, at_delta) = (
            put(out, Kind::Slice, &slice),
            put(out, Kind::Delta, segment.delta),
        );
        let place = |start: usize, end: usize, hash: Hash| Place {
            segment: Name::of(segment.name).expect("the segment is sealed"),
            offset: base + start as u64,
            length: (end - start) as u64,
            check: check(hash),
        };
        if !filled.is_empty() {
            (next.terms).push((place(at_terms, at_ids, terms_hash), filled));
        }
        let own = place(at_slice, out.len(), hash(&[&out[at_slice..]]));
        next.recent.push(own);
        for page in parts.iter().filter_map(|part| page_of_links(*part)) {
            next.links_at.resize(next.links_at.len().max(page + 1), own);
            next.links_at[page] = own;
        }
        next.content = hash(&[&segment.head.encode(), &out[at_terms..at_delta]]);
        next.offset = base + out.len() as u64;
        forget_old_segments(&mut next);
        (
            Self(next, more, ids),
            [at_slice, at_delta].map(|at| base + at as u64),
        )
    }

    /// The length of the manifest's frame.
    pub fn length(&self) -> u64 {
        (frame::HEADER + self.encode().len()) as u64
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::serialize(&mut bytes, &self.0);
        (self.1.iter()).for_each(|more| frame::serialize(&mut bytes, more));
        (self.2.stored().iter()).for_each(|ids| frame::serialize(&mut bytes, ids));
        bytes
    }

    /// The manifest of a segment that is `length` bytes long.
    pub fn finish(mut self, length: u64) -> Manifest {
        let before = u64::from_be_bytes(self.0.ledger_bytes);
        self.0.ledger_bytes = before.saturating_add(length).to_be_bytes();
        let (bytes, Self(stored, more, ids)) = (self.encode(), self);
        Manifest {
            hash: hash(&[&bytes]),
            bytes: bytes.into(),
            more,
            ids: Arc::new(ids),
            stored,
        }
    }
}

/// What the first segment in this format starts from. After an upgrade the state is already large,
/// so its parts wait for their turns.
fn first(segment: &Sealing<'_>) -> v2::Manifest {
    let waiting = |part: Part| Slot {
        part: part.number(),
        cut: 0,
        size: match part {
            Part::Chunk(_) => UNKNOWN_CHUNK,
            _ => 0,
        },
    };
    let is_upgrade = segment.head.start.size() > 0;
    // The day is small, and would wait behind the last chunk, which is the largest part.
    let parts = (segment.state.parts()).filter(|part| is_upgrade && *part != Part::Day);
    v2::Manifest {
        rotation: parts.map(waiting).collect(),
        began: segment.head.start.size(),
        ..v2::Manifest::default()
    }
}

/// What the segment after that of `previous` starts from.
fn follow(previous: &Manifest) -> v2::Manifest {
    let mut next = previous.stored.clone();
    next.ordinal = next.ordinal.wrapping_add(1);
    if next.ordinal.is_multiple_of(PAGE) {
        next.pages.push(Place {
            segment: previous.own().segment,
            offset: previous.stored.offset,
            length: (frame::HEADER + previous.bytes.len()) as u64,
            check: check(previous.hash),
        });
    }
    next
}

/// What a manifest in format 3 adds.
fn more(previous: Option<&Manifest>, segment: &Sealing<'_>) -> v3::Manifest {
    let before = previous.and_then(|previous| previous.more.clone());
    let mut more = before.unwrap_or_else(|| v3::Manifest {
        packed_from: segment.state.seqno().0,
        start: segment.head.start.clone(),
        ranges: Vec::new(),
    });
    if more.ranges.len() > RANGES_REPEATED {
        (more.start.append(&more.ranges.remove(0))).expect("the manifest is in the evidence");
    }
    more.ranges.push(segment.range.clone());
    more
}

/// Which page of the links `part` is, if any. In format 2 they are all one.
fn page_of_links(part: Part) -> Option<usize> {
    match part {
        Part::Links => Some(0),
        Part::Page(List::Links, page) => Some(page as usize),
        _ => None,
    }
}

/// Takes the parts whose turn has come, and gives them with their slice.
///
/// A new part is taken at once, so that every part lies somewhere. So are links that have changed,
/// so that the manifest leads to them all. Neither counts against the allowance.
fn rotate(next: &mut v2::Manifest, segment: &Sealing<'_>) -> (Vec<u8>, Vec<Part>) {
    let (state, cut) = (segment.state, segment.state.seqno().0);
    let mut queue = VecDeque::from(std::mem::take(&mut next.rotation));
    let links = state.links().len() as u64;
    let before = std::mem::replace(&mut next.links, links);
    if before != links || state.format() >= Format::V3 {
        queue.retain(|slot| slot.part != Part::Links.number());
    }
    if before != links {
        let grown = Part::Page(List::Links, State::page_of_link(before));
        queue.retain(|slot| slot.part != grown.number());
    }
    let known: HashSet<_> = queue.iter().map(|slot| slot.part).collect();
    let total: u64 = queue.iter().map(|slot| u64::from(slot.size)).sum();
    let mut allowance = (segment.entry_bytes / SHARE).max(total.div_ceil(LONGEST_ROTATION));

    let (mut slice, mut parts) = (Vec::new(), Vec::new());
    let mut take = |part: Part| {
        let before = slice.len();
        state.put_part(part, &mut slice);
        parts.push(part);
        Slot {
            part: part.number(),
            cut,
            size: u32::try_from(slice.len() - before).expect("the limits keep parts small"),
        }
    };
    let new = state.parts().filter(|part| !known.contains(&part.number()));
    queue.extend(new.map(&mut take));
    while next.debt < allowance
        && let Some(due) = queue.pop_front_if(|slot| slot.cut < cut)
    {
        let slot = take(Part::from_number(due.part).expect("the manifest is in the evidence"));
        allowance -= std::mem::replace(&mut next.debt, slot.size.into());
        queue.push_back(slot);
    }
    next.debt = next.debt.saturating_sub(allowance);
    next.rotation = queue.into();
    (slice, parts)
}

/// The chunks among `parts` that are sliced for the first time since they filled, or since terms are
/// packed. Their earlier copies are forgotten.
fn take_unstored_terms(
    next: &mut v2::Manifest,
    parts: &[Part],
    state: &State,
    packed_from: u64,
) -> Vec<u32> {
    let full = parts.iter().filter_map(|part| match part {
        Part::Chunk(index) if *index < state.full_chunks() => Some(*index),
        _ => None,
    });
    let current = (next.terms.iter()).filter(|(place, _)| place.segment.last().0 >= packed_from);
    let stored: HashSet<_> = current.flat_map(|(_, chunks)| chunks).collect();
    let filled = Vec::from_iter(full.filter(|index| !stored.contains(index)));
    next.terms.retain_mut(|(_, chunks)| {
        chunks.retain(|chunk| !filled.contains(chunk));
        !chunks.is_empty()
    });
    filled
}

fn forget_old_segments(next: &mut v2::Manifest) {
    let oldest = next.rotation.first().map_or(0, |slot| slot.cut);
    let is_needed = |place: &Place| place.segment.last().0 >= oldest;
    next.pages.retain(is_needed);
    next.recent.retain(is_needed);
    (next.recent).drain(..next.recent.len().saturating_sub(PAGE as usize));
}

pub(crate) fn hash(parts: &[&[u8]]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part);
    }
    Hash(hasher.finalize().into())
}

pub(crate) fn check(hash: Hash) -> [u8; 8] {
    *hash.0.first_chunk().expect("a hash is longer")
}
