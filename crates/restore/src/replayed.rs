//! How a replay ends: at the tail's start, in a failure, or at a copy that is to be passed over.

use kedge_books::Executor;
use kedge_reader::{ProvenSegment, Reader, SegmentCopy};
use kedge_store::{Entry, Manifest};
use kedge_trust::Evidence;
use parking_lot::Mutex;

use crate::Error;

/// The state at the start of the tail, and how the segments before it were crossed.
pub(crate) struct Replayed {
    pub executor: Executor,
    /// That of the cut at which the executor stands, if the segment before is in format 2.
    pub manifest: Option<Manifest>,
    /// Of that cut too, if its segment was sealed again.
    pub evidence: Option<Evidence>,
    pub crossed: Crossed,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Crossed {
    pub deltas_applied: u64,
    pub segments_executed: u64,
    /// The length of all those segments, and the transactions in them.
    pub bytes: u64,
    pub transactions: u64,
}

impl Crossed {
    pub fn join(&mut self, other: Crossed) {
        self.deltas_applied += other.deltas_applied;
        self.segments_executed += other.segments_executed;
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.transactions += other.transactions;
    }

    pub fn add(&mut self, segment: &ProvenSegment) {
        self.bytes = self.bytes.saturating_add(segment.length());
        self.transactions += transactions(segment);
    }
}

/// Why a replay stopped. Either way its state is spoilt.
pub(crate) enum Stopped {
    Failed(Error),
    /// A copy had the right transactions in false blocks, or evidence did not count. Neither will be
    /// used again.
    FalseCopy,
}

impl<E: Into<Error>> From<E> for Stopped {
    fn from(error: E) -> Self {
        Stopped::Failed(error.into())
    }
}

/// Whether some copy of `segment` has other entries than those that `failed` to execute. If so,
/// the copies before it that have those are rejected. The tree fixes a segment's transactions, but
/// not how they are divided into blocks.
pub(crate) fn prefer_another_copy(
    reader: &Reader,
    segment: &ProvenSegment,
    failed: &[Entry],
) -> bool {
    let blame = |copy: &SegmentCopy| copy.damaged(segment.first(), "its blocks do not execute");
    let alike = Mutex::new(Vec::new());
    let other = reader.all_entries(segment, |copy, entries| {
        if entries != failed {
            return Ok(());
        }
        alike.lock().push(copy.clone());
        Err(blame(copy))
    });
    let alike = alike.into_inner();
    let is_worth_it = other.is_ok() && !alike.is_empty();
    for copy in alike.iter().filter(|_| is_worth_it) {
        reader.reject(copy, &blame(copy));
    }
    is_worth_it
}

pub(crate) fn transactions(segment: &ProvenSegment) -> u64 {
    segment.last().0 - segment.start().seqno().0
}
