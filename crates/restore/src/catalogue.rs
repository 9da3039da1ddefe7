//! Which segment files the sources hold, by their names alone. Nothing here is verified.
//!
//! A sealed segment is looked up by where it ends, its last seqno and the tree's root there,
//! because that is what the segment after it vouches for. Files of other branches and other
//! ledgers are therefore never asked for.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use kedge_store::{FileSource, Prefix, Sealed, SegmentFile, SegmentName};
use kedge_trust::{Hash, Seqno, merkle::Frontier};

use crate::prefetch::read_all;
use crate::sources::place;
use crate::{Error, Sources};

/// Where a sealed segment ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct End {
    pub last: Seqno,
    root: Prefix,
}

impl End {
    pub fn new(last: Seqno, root: &Hash) -> Self {
        End {
            last,
            root: root.into(),
        }
    }

    pub fn at(frontier: &Frontier) -> Self {
        End::new(Seqno(frontier.size()), &frontier.root())
    }
}

/// One copy of a segment.
#[derive(Clone)]
pub struct SegmentCopy {
    pub source: Arc<dyn FileSource>,
    pub file: SegmentFile,
}

impl SegmentCopy {
    /// Reads a sealed segment's summary.
    pub fn open(&self) -> Result<Sealed, Error> {
        Sealed::open(&*self.source, &self.file.name.to_string(), self.file.length)
            .map_err(|error| self.failed(error))
    }

    pub(crate) fn is(&self, other: &SegmentCopy) -> bool {
        Arc::ptr_eq(&self.source, &other.source) && self.file == other.file
    }

    /// Blames this copy for a failure to read it.
    pub fn failed(&self, error: kedge_store::Error) -> Error {
        Error::reading(&*self.source, self.file.name.first(), error)
    }

    /// Blames this copy for what was found in it.
    pub fn damaged(&self, seqno: Seqno, problem: impl ToString) -> Error {
        Error::damaged(self, seqno, problem)
    }
}

impl fmt::Display for SegmentCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&place(&*self.source, self.file.name))
    }
}

/// The segment files of all sources at one moment.
#[derive(Clone, Default)]
pub struct Catalogue {
    /// The copies of each, in the sources' order.
    sealed: BTreeMap<End, Vec<SegmentCopy>>,
    open: Vec<SegmentCopy>,
    /// The sources' labels, each with the reason if it could not be listed.
    places: Vec<String>,
}

impl Catalogue {
    /// Lists all sources at once. One that fails counts as empty, and is named if it is missed.
    pub fn list(sources: &Sources) -> Self {
        let listings = read_all(&sources.sources, |source| SegmentFile::list(&**source));
        let mut catalogue = Catalogue::default();
        for (source, listing) in sources.sources.iter().zip(listings) {
            match listing {
                Ok(files) => {
                    catalogue.places.push(source.label());
                    files.into_iter().for_each(|file| {
                        catalogue.add(SegmentCopy {
                            source: source.clone(),
                            file,
                        })
                    });
                }
                Err(error) => {
                    tracing::warn!(shelf = source.label(), %error, "going on without this source");
                    catalogue.places.push(format!(
                        "{} (which could not be listed: {error})",
                        source.label()
                    ));
                }
            }
        }
        catalogue
    }

    fn add(&mut self, copy: SegmentCopy) {
        match copy.file.name {
            SegmentName::Sealed { last, root, .. } => self
                .sealed
                .entry(End { last, root })
                .or_default()
                .push(copy),
            SegmentName::Open { .. } => self.open.push(copy),
        }
    }

    /// The copies of the sealed segment that ends at `end`, best first.
    pub fn copies(&self, end: End) -> &[SegmentCopy] {
        self.sealed.get(&end).map_or(&[], Vec::as_slice)
    }

    /// Every sealed segment of every branch with its copies, in the order of their last seqnos.
    pub fn sealed(&self) -> impl DoubleEndedIterator<Item = (End, &[SegmentCopy])> {
        self.sealed
            .iter()
            .map(|(end, copies)| (*end, copies.as_slice()))
    }

    /// Those of [`Self::sealed`] whose last seqno is in `seqnos`.
    pub fn ending_in(
        &self,
        seqnos: RangeInclusive<Seqno>,
    ) -> impl DoubleEndedIterator<Item = (End, &[SegmentCopy])> {
        let (low, high) = (
            End::new(*seqnos.start(), &Hash([0; 32])),
            End::new(*seqnos.end(), &Hash([0xff; 32])),
        );
        let found = (low <= high).then(|| self.sealed.range(low..=high));
        found
            .into_iter()
            .flatten()
            .map(|(end, copies)| (*end, copies.as_slice()))
    }

    /// The open segments of every identity.
    pub fn open(&self) -> &[SegmentCopy] {
        &self.open
    }

    /// Tries `attempt` on each copy of the segment that ends at `end`, until one passes.
    /// If none does, the error is the best copy's.
    pub fn first_good<T>(
        &self,
        end: End,
        mut attempt: impl FnMut(&SegmentCopy) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut failure = None;
        for copy in self.copies(end) {
            match attempt(copy) {
                Ok(value) => return Ok(value),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        Err(failure.unwrap_or_else(|| self.missing(end)))
    }

    pub fn missing(&self, end: End) -> Error {
        Error::Missing {
            file: format!("ledger/*-{:020}-{}.segment", end.last.0, end.root),
            last: end.last,
            places: self.places.join(" or "),
        }
    }

    /// The size of the sealed ledger up to `last`, as far as the names lead back without a gap.
    pub(crate) fn bytes_up_to(&self, mut last: Seqno) -> u64 {
        let mut bytes = 0u64;
        for (end, copies) in self.sealed().rev() {
            if end.last == last {
                bytes = bytes.saturating_add(copies[0].file.length);
                last = Seqno(copies[0].file.name.first().0.saturating_sub(1));
            }
        }
        bytes
    }
}
