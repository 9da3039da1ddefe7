//! Reads what a proved segment holds, from the first copy that bears the proof out.

use std::sync::LazyLock;

use bytes::Bytes;
use kedge_books::{Block, Delta};
use kedge_store::{Entry, InFile, Payload, Sealed};
use kedge_trust::ProvenEvidence;
use kedge_trust::merkle::CompactRange;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Error;
use crate::catalogue::{End, SegmentCopy};
use crate::ledger::{Ledger, Segment};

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

impl Ledger {
    /// The segment's blocks, whose leaves hash to its proved range. Their signatures, which
    /// authenticate nothing once a key is retired, are not looked at.
    pub fn blocks(&self, segment: &Segment) -> Result<Vec<Block>, Error> {
        self.first_good(segment, |copy, sealed| {
            let entries = sealed
                .entries(&*copy.source)
                .map_err(|error| copy.failed(error))?;
            segment.check_leaves(copy, &entries)?;
            let block = |entry: Entry| match entry.payload {
                Payload::Block(block) => Some(block),
                Payload::Blank | Payload::Members(_) => None,
            };
            Ok(entries.into_iter().filter_map(block).collect())
        })
    }

    /// The evidence for the segment's delta, if the ledger holds any.
    pub fn evidence_of(&self, segment: &Segment) -> Option<&ProvenEvidence> {
        let evidence = self.evidence_at(segment.sealed.last())?;
        (evidence.after == segment.sealed.head().start.seqno()).then_some(evidence)
    }

    /// The segment's delta, if some copy has the one that proved evidence names.
    pub fn delta(&self, segment: &Segment) -> Option<Delta> {
        let evidence = self.evidence_of(segment)?;
        let found = self.first_good(segment, |copy, sealed| {
            let bytes = sealed
                .delta(&*copy.source)
                .map_err(|error| copy.failed(error))?;
            let delta = Delta::decode(bytes)
                .ok()
                .filter(|delta| delta.hash() == evidence.delta);
            delta.ok_or_else(|| {
                copy.damaged(sealed.first(), "its delta is not the one in the evidence")
            })
        });
        found
            .inspect_err(|error| tracing::debug!(%error, "executing this segment instead"))
            .ok()
    }

    /// The whole file with its entries, every checksum right and the leaves as proved.
    pub fn file(&self, segment: &Segment) -> Result<(Bytes, Vec<Entry>), Error> {
        self.catalogue
            .first_good(End::at(segment.sealed.end()), |copy| {
                read_whole(segment, copy)
            })
    }

    /// The copy on the first source that has one, good or not.
    pub fn best_copy<'a>(&'a self, segment: &'a Segment) -> &'a SegmentCopy {
        self.catalogue
            .copies(End::at(segment.sealed.end()))
            .first()
            .unwrap_or(&segment.copy)
    }

    /// Tries each copy with its own summary, since a copy's offsets are its own.
    fn first_good<T>(
        &self,
        segment: &Segment,
        attempt: impl Fn(&SegmentCopy, &Sealed) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.catalogue
            .first_good(End::at(segment.sealed.end()), |copy| {
                if copy.is(&segment.copy) {
                    attempt(copy, &segment.sealed)
                } else {
                    attempt(copy, &copy.open()?)
                }
            })
    }
}

/// One copy's whole file with its entries, if every checksum is right and the leaves are as proved.
pub(crate) fn read_whole(
    segment: &Segment,
    copy: &SegmentCopy,
) -> Result<(Bytes, Vec<Entry>), Error> {
    let name = copy.file.name.to_string();
    let read = || {
        let bytes = copy
            .source
            .read(&name, 0..copy.file.length)
            .in_file(&name)?;
        let parts = Sealed::parse(&name, &bytes)?.split(&bytes)?;
        Ok((bytes, parts.entries))
    };
    let (bytes, entries) = read().map_err(|error| copy.failed(error))?;
    segment.check_leaves(copy, &entries)?;
    Ok((bytes, entries))
}

impl Segment {
    pub fn damaged(&self, problem: impl ToString) -> Error {
        self.copy.damaged(self.sealed.first(), problem)
    }

    fn check_leaves(&self, copy: &SegmentCopy, entries: &[Entry]) -> Result<(), Error> {
        let proved = &self.sealed.summary().range;
        let blocks: Vec<&Block> = entries.iter().filter_map(Entry::block).collect();
        let ranges: Vec<CompactRange> =
            HASHERS.install(|| blocks.par_iter().map(|block| range_of(block)).collect());
        let mut found = CompactRange::new(proved.start());
        for (block, range) in blocks.iter().zip(&ranges) {
            let merged = found.merge(range);
            merged.map_err(|_| copy.damaged(block.first, "its blocks are out of order"))?;
        }
        if found != *proved {
            let problem = kedge_trust::Error::RootMismatch(self.sealed.last());
            return Err(copy.damaged(self.sealed.first(), problem));
        }
        Ok(())
    }
}

fn range_of(block: &Block) -> CompactRange {
    let mut range = CompactRange::new(block.first.index());
    block
        .leaf_hashes()
        .into_iter()
        .for_each(|hash| range.push(hash));
    range
}
