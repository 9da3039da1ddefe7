//! Signs of life from one node, by which a slow link is told from a dark one.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kedge_wire::tcp::time_to_cross;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// A node that gives no sign of life for this long is left.
pub(crate) const LONGEST_SILENCE: Duration = Duration::from_secs(2);
/// Questions that follow each other within this are one spell of asking.
const LONGEST_GAP: Duration = Duration::from_millis(2250);
/// The buffers on the way may take so many times as long to drain as one write has waited.
const BUFFERED_WRITES: u32 = 16;
const LONGEST_DRAIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Pulse(Mutex<Beats>);

#[derive(Default)]
struct Beats {
    heard_at: Option<Instant>,
    /// When a part of a long request or reply last crossed.
    streamed_at: Option<Instant>,
    /// A long request is on its way until then, and holds up all that is sent after it.
    excused_until: Option<Instant>,
    /// The first and the last question of the latest spell.
    asked: Option<(Instant, Instant)>,
}

/// The bytes of one request, and of as much of its reply as has come.
pub(crate) type Length = AtomicUsize;

impl Pulse {
    pub(crate) fn beat(&self) {
        self.0.lock().heard_at = Some(Instant::now());
    }

    pub(crate) fn streamed(&self) {
        let (mut beats, now) = (self.0.lock(), Some(Instant::now()));
        (beats.heard_at, beats.streamed_at) = (now, now);
    }

    /// The node has taken more of a request, after the socket had been full for `waited`.
    pub(crate) fn drained(&self, waited: Duration) {
        self.streamed();
        self.excuse((waited * BUFFERED_WRITES).min(LONGEST_DRAIN));
    }

    /// Whether a long request may still be on its way.
    pub(crate) fn is_excused(&self) -> bool {
        self.0.lock().excused_until > Some(Instant::now())
    }

    /// Returns once nothing long has crossed for `limit`. Neither a trickle nor other calls' bytes
    /// put that off by more than an exchange of this `length` may take.
    pub(crate) async fn until_still(&self, limit: Duration, length: &Length) {
        let began = Instant::now();
        let left = || {
            let beats = self.0.lock();
            let moved_at = beats.streamed_at.max(beats.excused_until).unwrap_or(began);
            let latest = began + time_to_cross(length.load(Relaxed));
            (moved_at.clamp(began, latest) + limit).checked_duration_since(Instant::now())
        };
        while let Some(left) = left() {
            sleep(left).await;
        }
    }

    pub(crate) fn was_heard_within(&self, time: Duration) -> bool {
        (self.0.lock().heard_at).is_some_and(|at| at.elapsed() < time)
    }

    pub(crate) fn is_streaming(&self) -> bool {
        let streamed_at = self.0.lock().streamed_at;
        streamed_at.is_some_and(|at| at.elapsed() < LONGEST_SILENCE)
    }

    /// No grace is no excuse. Otherwise each request to a dark node would begin its silence anew.
    pub(crate) fn excuse(&self, grace: Duration) {
        let until = (!grace.is_zero()).then(|| Instant::now() + grace);
        let mut beats = self.0.lock();
        beats.excused_until = beats.excused_until.max(until);
    }

    /// Notes a question, and gives the time since which the node has been asked without a break.
    pub(crate) fn ask(&self) -> Instant {
        let (mut beats, now) = (self.0.lock(), Instant::now());
        let unbroken = beats.asked.filter(|(_, last)| last.elapsed() < LONGEST_GAP);
        let first = unbroken.map_or(now, |(first, _)| first);
        beats.asked = Some((first, now));
        first
    }

    /// The outcome of `work`, unless the node is silent for `silence` after `since`, or the work
    /// takes `longest`.
    pub(crate) async fn unless_silent<T>(
        &self,
        since: Instant,
        (silence, longest): (Duration, Duration),
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let left = || {
            let beats = self.0.lock();
            let last = beats.heard_at.max(beats.excused_until);
            (last.map_or(since, |last| last.max(since)) + silence)
                .checked_duration_since(Instant::now())
        };
        let silent = async {
            while let Some(left) = left() {
                sleep(left).await;
            }
        };
        tokio::select! {
            biased;
            done = timeout(longest, work) => done.ok(),
            () = silent => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_a_long_request_excuses_a_nodes_silence() {
        let (pulse, since) = (Pulse::default(), Instant::now() - 2 * LONGEST_SILENCE);
        let limits = (LONGEST_SILENCE, Duration::MAX);
        let is_dark = || {
            let waiting = pulse.unless_silent(since, limits, std::future::pending::<()>());
            waiting.now_or_never().is_some()
        };
        pulse.excuse(Duration::ZERO);
        assert!(is_dark());
        pulse.excuse(Duration::from_secs(600));
        assert!(!is_dark());
    }
}
