//! Tells when this client's own machine or link is overloaded, so that it asks less and waits longer.
//!
//! Hundreds of workers return together, and each asks every node 25 times a second. Their link
//! fills, each takes the nodes for silent and connects again, and none gets as far as paying.
//!
//! A handshake waits for nothing but processors and links. If several in a row are slow, the cause is
//! what they share. A client with room to work never backs off, however long the outage.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::pulse::LONGEST_SILENCE;

const IN_A_ROW: usize = 3;
/// A handshake with the other side of the world takes less.
const SLOW: Duration = Duration::from_millis(700);
const SLOWEST: Duration = Duration::from_secs(3);
const MEMORY: Duration = Duration::from_secs(15);

/// How long the last handshakes took, and when each ended.
#[derive(Default)]
pub(crate) struct Pace(Mutex<VecDeque<(Duration, Instant)>>);

impl Pace {
    pub(crate) fn note_handshake(&self, took: Duration) {
        let mut last = self.0.lock();
        last.truncate(IN_A_ROW - 1);
        last.push_front((took, Instant::now()));
    }

    /// The least time between two questions to one node.
    pub(crate) fn gap(&self) -> Duration {
        let last = self.0.lock();
        let is_recent = (last.get(IN_A_ROW - 1)).is_some_and(|(_, at)| at.elapsed() < MEMORY);
        let fastest = last.iter().map(|(took, _)| *took).min();
        (fastest.filter(|it| is_recent && *it >= SLOW)).map_or(Duration::ZERO, |it| it.min(SLOWEST))
    }

    /// A node that gives no sign of life for this long is left.
    pub(crate) fn silence(&self) -> Duration {
        LONGEST_SILENCE + 3 * self.gap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_whose_every_handshake_is_slow_backs_off() {
        let pace = Pace::default();
        let after = |millis| {
            pace.note_handshake(Duration::from_millis(millis));
            pace.gap().as_millis()
        };
        assert_eq!([9000, 9000, 60, 900, 2000].map(after), [0; 5]);
        assert_eq!([1000, 9000, 9000, 9000].map(after), [900, 1000, 1000, 3000]);
        assert!(pace.silence() > 5 * LONGEST_SILENCE);
        assert_eq!((after(60), pace.silence()), (0, LONGEST_SILENCE));
    }
}
