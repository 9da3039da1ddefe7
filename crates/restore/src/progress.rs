//! How far a restore has come, for a terminal or a status page to read from another thread.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Error;

/// An estimate from a shorter sample than this would mostly measure start-up.
const LEAST_SAMPLE: Duration = Duration::from_millis(200);

/// What a restore is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    #[default]
    Starting,
    /// Proving segment summaries under the anchor. Counts transactions.
    ProvingSegments,
    LoadingSnapshot,
    ReadingSlices,
    /// Applying deltas, and executing the segments that have none. Counts transactions.
    CatchingUp,
    /// Counts transactions.
    FullReplay,
    /// Copying to the node's own disk what was read from elsewhere. Counts transactions.
    Keeping,
    /// Counts snapshots.
    CheckingSnapshots,
    Done,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Phase::Starting => "starting",
            Phase::ProvingSegments => "proving segments",
            Phase::LoadingSnapshot => "loading the snapshot",
            Phase::ReadingSlices => "reading slices",
            Phase::CatchingUp => "applying deltas",
            Phase::FullReplay => "replaying in full",
            Phase::Keeping => "copying to this disk",
            Phase::CheckingSnapshots => "checking snapshots",
            Phase::Done => "done",
        })
    }
}

/// One look at a [`Progress`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub phase: Phase,
    pub done: u64,
    pub total: u64,
    /// Of this phase, at its pace so far; unknown for its first moments.
    pub seconds_left: Option<f64>,
}

/// Shared between a restore and whoever watches it. The clock here decides nothing.
#[derive(Debug, Default)]
pub struct Progress {
    current: Mutex<(Reading, Option<Instant>)>,
    cancelled: AtomicBool,
    cancels_at: Option<Phase>,
}

impl Progress {
    /// For a restore that is cancelled if no snapshot will do.
    pub fn short_of_a_full_replay() -> Self {
        Self {
            cancels_at: Some(Phase::ProvingSegments),
            ..Self::default()
        }
    }

    pub fn reading(&self) -> Reading {
        let (reading, began) = *self.current.lock();
        let sample = began
            .map(|began| began.elapsed())
            .filter(|sample| *sample >= LEAST_SAMPLE);
        let seconds_left = sample.and_then(|sample| reading.estimate(sample));
        Reading {
            seconds_left,
            ..reading
        }
    }

    /// Makes the restore return [`Error::Cancelled`] at its next step.
    pub fn cancel(&self) {
        self.cancelled.store(true, Ordering::Relaxed);
    }

    pub(crate) fn begin(&self, phase: Phase, total: u64) {
        tracing::debug!(%phase, total, "restore");
        if self.cancels_at == Some(phase) {
            self.cancel();
        }
        *self.current.lock() = (
            Reading {
                phase,
                total,
                ..Reading::default()
            },
            Some(Instant::now()),
        );
    }

    /// Records work done, and tells the caller to stop if the restore was cancelled.
    pub(crate) fn advance(&self, amount: u64) -> Result<(), Error> {
        if self.cancelled.load(Ordering::Relaxed) {
            return Err(Error::Cancelled);
        }
        let reading = &mut self.current.lock().0;
        reading.done = reading.done.saturating_add(amount).min(reading.total);
        Ok(())
    }
}

impl Reading {
    fn estimate(&self, sample: Duration) -> Option<f64> {
        (self.done > 0)
            .then(|| sample.as_secs_f64() * (self.total - self.done) as f64 / self.done as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_left_follows_the_pace_so_far() {
        let quarter = Reading {
            done: 25,
            total: 100,
            ..Reading::default()
        };
        assert_eq!(quarter.estimate(Duration::from_secs(2)), Some(6.0));
        assert_eq!(Reading::default().estimate(Duration::from_secs(2)), None);
    }

    #[test]
    fn a_cancelled_restore_stops_at_its_next_step() {
        let progress = Progress::default();
        assert!(progress.advance(1).is_ok());
        progress.cancel();
        assert!(matches!(progress.advance(1), Err(Error::Cancelled)));
    }
}
