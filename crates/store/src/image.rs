//! The state at a cut, from the last rotation of slices and its deltas.
//!
//! This plans the reads and puts their results together; the caller makes them, from whichever
//! copies it has and as many at once as it likes. Nothing between an old snapshot and the rotation
//! is read, and nothing here is believed: the state is released only if it has the proven digest.

use std::{
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
};

use bytes::Bytes;
use kedge_books::{Delta, FullTerms, Slice, State, Unverified};
use kedge_trust::{Format, Link, ProvenEvidence, Seqno, merkle::Frontier};

use crate::{
    error::{Error, InFile, Result},
    format::v2::Place,
    frame::{self, FrameError, Kind},
    segment::{
        Manifest, SegmentName,
        manifest::{check, hash},
    },
};

/// A state that is being gathered. Add all that is [`Self::wanted`] until nothing is, which takes
/// one round, or two if the rotation is long.
pub struct Image {
    name: SegmentName,
    /// The cut of the older state.
    known: Seqno,
    /// The segments that end here or later are needed.
    from: Seqno,
    /// The last seqnos of the segments that have been asked for.
    asked: BTreeSet<Seqno>,
    /// The first seqno of the oldest of those.
    read_from: Seqno,
    wanted: Vec<Extent>,
    terms: Vec<FullTerms>,
    slices: Vec<Slice>,
    deltas: Vec<Delta>,
}

/// One read.
#[derive(Clone, Debug)]
pub struct Extent {
    pub name: SegmentName,
    pub bytes: Range<u64>,
    place: Place,
    holds: Holds,
}

#[derive(Clone, Copy, Debug)]
enum Holds {
    Terms,
    SliceAndDelta,
    Manifest,
}

/// What an [`Extent`] held.
#[derive(Clone, Debug)]
pub struct Fetched(Content);

#[derive(Clone, Debug)]
enum Content {
    Terms(FullTerms),
    SliceAndDelta(Slice, Box<Delta>),
    Places(Vec<Place>),
}

impl Image {
    /// Begins the state at the cut of `manifest`. What is still current in the state at `known`, an
    /// earlier cut, is not read, and nor are the terms of the first `full_chunks`. `None` if the
    /// first rotation after an upgrade is not yet whole, and `known` is from before it began.
    pub fn new(manifest: &Manifest, known: Seqno, full_chunks: u32) -> Option<Self> {
        let stored = &manifest.stored;
        let (newest, earliest) = (stored.recent.last()?, stored.recent.first()?);
        let oldest = Seqno(stored.rotation.first()?.cut);
        let named_from = stored.pages.first().unwrap_or(earliest).segment.first();
        if oldest == Seqno(0) && known.next() < named_from {
            return None;
        }
        let mut image = Self {
            name: newest.segment.into(),
            known,
            read_from: newest.segment.first(),
            from: oldest.max(known.next()),
            asked: BTreeSet::new(),
            wanted: Vec::new(),
            terms: Vec::new(),
            slices: Vec::new(),
            deltas: Vec::new(),
        };
        if image.from < earliest.segment.first() {
            let pages = stored.pages.iter();
            let pages = pages.filter(|page| page.segment.last() >= image.from);
            (image.wanted).extend(pages.map(|page| Extent::of(page, Holds::Manifest)));
        }
        image.want_segments(&stored.recent);
        let lacks = |chunks: &[u32]| chunks.iter().any(|chunk| *chunk >= full_chunks);
        let lacking = stored.terms.iter().filter(|(_, chunks)| lacks(chunks));
        (image.wanted).extend(lacking.map(|(place, _)| Extent::of(place, Holds::Terms)));
        Some(image)
    }

    fn want_segments(&mut self, places: &[Place]) {
        for place in places {
            let last = place.segment.last();
            if last >= self.from && self.asked.insert(last) {
                self.read_from = self.read_from.min(place.segment.first());
                self.wanted.push(Extent::of(place, Holds::SliceAndDelta));
            }
        }
    }

    /// The reads that have become necessary since the last call. They may all be made at once.
    pub fn wanted(&mut self) -> Vec<Extent> {
        std::mem::take(&mut self.wanted)
    }

    /// How many reads [`Self::wanted`] would give.
    pub fn reads(&self) -> usize {
        self.wanted.len()
    }

    /// The transactions between the older state and the segments asked for so far.
    pub fn unread(&self) -> Option<RangeInclusive<Seqno>> {
        Some(self.known.next()..=Seqno(self.read_from.0.checked_sub(1)?))
            .filter(|unread| !unread.is_empty())
    }

    pub fn add(&mut self, fetched: Fetched) {
        match fetched.0 {
            Content::Terms(terms) => self.terms.push(terms),
            Content::SliceAndDelta(slice, delta) => {
                self.slices.push(slice);
                self.deltas.push(*delta);
            }
            Content::Places(places) => self.want_segments(&places),
        }
    }

    /// How many deltas have been added.
    pub fn deltas(&self) -> usize {
        self.deltas.len()
    }

    /// Builds the state, whose tree is `end`, and releases it if it is the one in `evidence`.
    /// `older` and `terms` hold what [`Self::new`] was told not to read.
    pub fn finish(
        mut self,
        (older, terms): (Option<State>, Option<FullTerms>),
        end: Frontier,
        evidence: &ProvenEvidence,
    ) -> Result<State> {
        self.deltas.sort_by_key(Delta::seqno);
        self.terms.splice(..0, terms);
        let older = older.unwrap_or_else(State::empty);
        Unverified::from_slices(older, (self.terms, self.slices), &self.deltas, end)
            .and_then(|state| state.verify(evidence))
            .map_err(|error| Error::damaged(&self.name.to_string(), error))
    }
}

impl Manifest {
    /// The reads that give [`Fetched::links`] as of this cut.
    pub fn links_extents(&self) -> Vec<Extent> {
        let mut places = Vec::from_iter(&self.stored.links_at);
        places.dedup();
        Vec::from_iter(
            places
                .into_iter()
                .map(|it| Extent::of(it, Holds::SliceAndDelta)),
        )
    }
}

impl Extent {
    fn of(place: &Place, holds: Holds) -> Self {
        Self {
            name: place.segment.into(),
            bytes: place.offset..place.offset.saturating_add(place.length),
            place: *place,
            holds,
        }
    }

    /// Whether [`Image::add`] learns of more reads from it, and takes nothing else.
    pub fn names_others(&self) -> bool {
        matches!(self.holds, Holds::Manifest)
    }

    /// Parses what was read, and checks it against the manifest. After an error, try another copy.
    /// This is most of the work of loading, so do it on the threads that fetch.
    pub fn decode(&self, bytes: Bytes) -> Result<Fetched> {
        self.parse(bytes).in_file(&self.name.to_string())
    }

    fn parse(&self, mut bytes: Bytes) -> Result<Fetched, FrameError> {
        let expect = |found| match check(found) == self.place.check {
            true => Ok(()),
            false => Err(FrameError::malformed(
                "it is not what the ledger's manifest names",
            )),
        };
        Ok(Fetched(match self.holds {
            Holds::Terms => {
                let (kind, format) = match frame::claims_layout(&bytes, Kind::Terms) {
                    true => (Kind::Terms, Format::V2),
                    false => (Kind::Terms3, Format::V3),
                };
                let terms = FullTerms::decode(format, &frame::body(bytes, kind)?);
                let terms = terms.map_err(FrameError::malformed)?;
                expect(terms.hash())?;
                Content::Terms(terms)
            }
            Holds::SliceAndDelta => {
                expect(hash(&[&bytes]))?;
                let slice = frame::take(&mut bytes, Kind::Slice)?;
                let slice = Slice::decode(self.place.segment.last(), &slice);
                let delta = Delta::decode(frame::body(bytes, Kind::Delta)?);
                Content::SliceAndDelta(
                    slice.map_err(FrameError::malformed)?,
                    Box::new(delta.map_err(FrameError::malformed)?),
                )
            }
            Holds::Manifest => {
                let manifest = Manifest::decode(frame::body(bytes, Kind::Manifest)?)?;
                expect(manifest.hash())?;
                Content::Places(manifest.stored.recent)
            }
        }))
    }
}

impl Fetched {
    /// The links that it holds. Only a walk from the anchor gives them a meaning.
    pub fn links(&self) -> Vec<Link> {
        match &self.0 {
            Content::SliceAndDelta(slice, _) => slice.links().cloned().collect(),
            Content::Terms(_) | Content::Places(_) => Vec::new(),
        }
    }
}
