//! Makes the feeds read together, so that they share one confirmation by a majority. Each would
//! otherwise ask again as soon as it was answered, and payments would wait behind all that asking.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The least time between two rounds of reads for callers who follow the ledger.
const ROUND_GAP: Duration = Duration::from_millis(15);

pub(super) struct Rounds(Mutex<Instant>);

impl Rounds {
    pub(super) fn new() -> Self {
        Self(Mutex::new(Instant::now()))
    }

    /// When the next round begins, which after a quiet spell is now.
    pub(super) fn next(&self) -> Instant {
        let (mut round, now) = (self.0.lock(), Instant::now());
        if *round <= now {
            *round = now.max(*round + ROUND_GAP);
        }
        *round
    }
}
