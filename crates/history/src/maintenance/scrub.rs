//! When a scrub runs: daily, from where it stopped, and for a bounded sample after each start.
//!
//! The sample finds what was done to a stopped replica's files without making a restart cost in
//! proportion to the ledger. If it finds a fault, the whole scrub is due at once.

use std::time::Duration;

use kedge_reader::ProvenSegment;

use super::backlog::Batch;
use super::inventory::ScrubPlace;
use super::state::Progress;
use crate::seqnos::Seqnos;

/// Small, since a step runs without a pause.
pub(super) const BATCH: Batch = Batch {
    segments: 16,
    bytes: 8 << 20,
};
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
/// The rest is counted down in steps of this size, so that an idle replica seldom writes its note.
const REST_STEP: Duration = Duration::from_secs(10 * 60);
const SAMPLE_BYTES: u64 = 256 << 20;
/// What a small segment counts for, which makes a sample 1,024 segments at most.
const LEAST_BYTES: u64 = SAMPLE_BYTES >> 10;

/// Verifying the copies for the first time is the first pass.
impl Default for ScrubPlace {
    fn default() -> Self {
        Self {
            left: Seqnos::default(),
            total: 0,
            rest: SCRUB_INTERVAL,
            passes: 0,
        }
    }
}

pub(super) struct Scrub {
    sample_left: u64,
    /// The time up to which the rest has been counted down.
    counted: Duration,
}

impl Scrub {
    pub fn new() -> Self {
        Self {
            sample_left: SAMPLE_BYTES,
            counted: Duration::ZERO,
        }
    }

    /// What to check now. `copies` are those that a new pass would cover. Also gives whether a pass
    /// has just ended.
    pub fn due(
        &mut self,
        place: &mut ScrubPlace,
        work: &mut Progress,
        copies: &Seqnos,
        now: Duration,
    ) -> (Seqnos, bool) {
        if now >= self.counted + REST_STEP {
            place.rest = place.rest.saturating_sub(now - self.counted);
            self.counted = now;
        }
        let is_due = place.rest.is_zero() || self.sample_left > 0;
        if is_due && !work.is_scrubbing && place.left.is_empty() {
            (place.left, place.total) = (copies.clone(), copies.count());
        }
        let has_ended = is_due && place.left.is_empty();
        if has_ended {
            place.rest = SCRUB_INTERVAL;
            self.sample_left = 0;
        }
        (work.is_scrubbing, work.is_sampled) = (is_due && !has_ended, self.sample_left == 0);
        match work.is_scrubbing {
            true => (place.left.clone(), false),
            false => (Seqnos::default(), has_ended),
        }
    }

    pub fn is_sampling(&self) -> bool {
        self.sample_left > 0
    }

    pub fn note(&mut self, place: &mut ScrubPlace, segment: &ProvenSegment, was_good: bool) {
        place.left.remove(segment.first()..=segment.last());
        if !was_good && self.sample_left > 0 {
            place.rest = Duration::ZERO;
        }
        self.sample_left = self
            .sample_left
            .saturating_sub(segment.length().max(LEAST_BYTES));
    }
}
