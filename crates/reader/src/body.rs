//! Reads whole sections of a proved segment, from the first copy that bears the proof out.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use kedge_books::{Block, Delta};
use kedge_store::{Entry, Parts, Payload, Sealed, SegmentName};
use kedge_trust::merkle::CompactRange;
use kedge_trust::{Evidence, Seqno};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::description::Derived;
use crate::rebuild::Rebuilt;
use crate::{Error, ProvenSegment, Reader, SegmentCopy};

/// Twelve threads hash about twice as fast as a fast disk reads.
const MOST_HASHERS: usize = 12;

/// Hashing ahead has threads of its own. In the shared pool, a thread that waited for the rest of
/// the segment being executed would take up a later one's hashing, and hold the execution up.
static HASHERS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = rayon::current_num_threads().min(MOST_HASHERS);
    ThreadPoolBuilder::new()
        .num_threads(threads)
        .build()
        .expect("the system can start threads")
});

/// One copy of a segment, with every checksum right.
pub struct WholeFile {
    pub bytes: Bytes,
    pub sealed: Sealed,
    pub parts: Parts,
}

impl WholeFile {
    /// The file `name`, if its transactions lead from its own start to the root in that name. Nothing ties it
    /// to a ledger.
    pub fn by_itself(name: SegmentName, bytes: Bytes) -> Option<Self> {
        let sealed = Sealed::parse(&name.to_string(), &bytes).ok()?;
        let (parts, range) = (sealed.split(&bytes).ok()?, &sealed.summary().range);
        (hashed(range.start(), &parts.entries).ok()? == *range).then_some(Self {
            bytes,
            sealed,
            parts,
        })
    }
}

impl Reader {
    /// The segment's entries, whose leaves hash to its proved range, and the copy that they came
    /// from. Signatures, which authenticate nothing once a key is retired, are not looked at.
    /// `check` may find more wrong with them.
    pub fn all_entries(
        &self,
        segment: &ProvenSegment,
        check: impl Fn(&SegmentCopy, &[Entry]) -> Result<(), Error>,
    ) -> Result<(SegmentCopy, Vec<Entry>), Error> {
        self.first_good_or_rebuilt(segment.name(), |copy, derived| {
            let entries = match derived {
                Derived::Stored => {
                    self.with_summary(segment, copy, |sealed| sealed.entries(&*copy.source))?
                }
                Derived::Rebuilt => Rebuilt::read(copy)?.entries,
            };
            segment.check_leaves(copy, &entries)?;
            check(copy, &entries).map(|()| (copy.clone(), entries))
        })
    }

    /// The blocks among [`Self::all_entries`].
    pub fn blocks(&self, segment: &ProvenSegment) -> Result<Vec<Block>, Error> {
        let (_, entries) = self.all_entries(segment, |_, _| Ok(()))?;
        let block = |entry: Entry| match entry.payload {
            Payload::Block(block) => Some(Arc::unwrap_or_clone(block)),
            Payload::Blank | Payload::Members(_) => None,
        };
        Ok(entries.into_iter().filter_map(block).collect())
    }

    /// The segment's delta, if some copy has the one that `evidence` names.
    pub fn delta(&self, segment: &ProvenSegment, evidence: &Evidence) -> Result<Delta, Error> {
        self.delta_if(segment, |delta| delta.hash() == evidence.delta)
    }

    /// Any well-formed copy of the segment's delta. Nothing vouches for it.
    pub fn unproved_delta(&self, segment: &ProvenSegment) -> Result<Delta, Error> {
        self.delta_if(segment, |_| true)
    }

    fn delta_if(
        &self,
        segment: &ProvenSegment,
        fits: impl Fn(&Delta) -> bool,
    ) -> Result<Delta, Error> {
        self.first_good(segment.name(), |copy| {
            let bytes = self.with_summary(segment, copy, |sealed| sealed.delta(&*copy.source))?;
            let delta = Delta::decode(bytes).ok();
            delta.filter(&fits).ok_or_else(|| {
                copy.damaged(segment.first(), "its delta is not the one in the evidence")
            })
        })
    }

    /// The first copy that passes [`ProvenSegment::read_whole`] and `check`.
    pub fn file(
        &self,
        segment: &ProvenSegment,
        mut check: impl FnMut(&SegmentCopy, &WholeFile) -> Result<(), Error>,
    ) -> Result<WholeFile, Error> {
        self.first_good(segment.name(), |copy| {
            let file = segment.read_whole(copy)?;
            check(copy, &file).map(|()| file)
        })
    }

    /// Runs `read` with the copy's own summary, since a copy's offsets are its own.
    pub fn with_summary<T>(
        &self,
        segment: &ProvenSegment,
        copy: &SegmentCopy,
        read: impl FnOnce(&Sealed) -> kedge_store::Result<T>,
    ) -> Result<T, Error> {
        let read = match segment.sealed().filter(|_| copy == segment.copy()) {
            Some(sealed) => read(sealed),
            None => {
                let description = self.describe(copy, Derived::Stored)?;
                read(description.sealed.as_ref().expect("it is the stored one"))
            }
        };
        read.map_err(|error| copy.failed(error))
    }
}

impl ProvenSegment {
    /// Reads one copy, and checks every checksum and that it is this segment. It does not hash the
    /// transactions: see [`Self::check_leaves`].
    pub fn read_unhashed(&self, copy: &SegmentCopy) -> Result<WholeFile, Error> {
        let bytes = copy.read(0..copy.open()?.length())?;
        let sealed = Sealed::parse(&copy.name.to_string(), &bytes);
        let sealed = sealed.map_err(|error| copy.failed(error))?;
        let parts = sealed.split(&bytes).map_err(|error| copy.failed(error))?;
        if sealed.head().start != *self.start().frontier()
            || sealed.summary().range != *self.range()
        {
            return Err(copy.damaged(self.first(), "it is not a segment of this ledger"));
        }
        Ok(WholeFile {
            bytes,
            sealed,
            parts,
        })
    }

    /// Reads one copy, and checks every checksum and that its transactions are the proved ones.
    pub fn read_whole(&self, copy: &SegmentCopy) -> Result<WholeFile, Error> {
        let file = self.read_unhashed(copy)?;
        self.check_leaves(copy, &file.parts.entries).map(|()| file)
    }

    /// Checks on many threads that `entries`, read from `copy`, hash to the proved range.
    pub fn check_leaves(&self, copy: &SegmentCopy, entries: &[Entry]) -> Result<(), Error> {
        let found = hashed(self.range().start(), entries)
            .map_err(|first| copy.damaged(first, "its blocks are out of order"))?;
        if found != *self.range() {
            let problem = kedge_trust::Error::RootMismatch(self.last());
            return Err(copy.damaged(self.first(), problem));
        }
        Ok(())
    }
}

/// The range of the leaves in `entries`, from `start` on. Fails with the first block that does not follow on.
pub(crate) fn hashed(start: u64, entries: &[Entry]) -> Result<CompactRange, Seqno> {
    let blocks: Vec<&Block> = entries.iter().filter_map(Entry::block).collect();
    let ranges: Vec<CompactRange> =
        HASHERS.install(|| blocks.par_iter().map(|block| range_of(block)).collect());
    let mut found = CompactRange::new(start);
    for (block, range) in blocks.iter().zip(&ranges) {
        found.merge(range).map_err(|_| block.first)?;
    }
    Ok(found)
}

fn range_of(block: &Block) -> CompactRange {
    CompactRange::of_leaves(block.first.index(), &block.leaf_hashes())
}
