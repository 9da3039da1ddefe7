//! Lets a busy caller's requests leave together, in one packet rather than one each.
//!
//! Some networks run out of packets a second long before they run out of bytes. A request waits for
//! others at most a small share of the time that answers have been taking, so on a quick network,
//! or for a caller with little to send, nothing waits.

use std::time::Duration;

use tokio::time::Instant;

const SHARE_OF_LATENCY: u32 = 6;
/// The timer cannot keep a shorter gap.
const SHORTEST_GAP: Duration = Duration::from_millis(1);
const LONGEST_GAP: Duration = Duration::from_millis(2);
/// About this many of the last values make up a usual one.
const MEMORY: u32 = 64;

#[derive(Default)]
pub(crate) struct Coalescer {
    usual_latency: Duration,
    /// Between requests, counting no pause as more than twice the longest gap.
    usual_pause: Duration,
    last_ready: Option<Instant>,
    departure: Option<Instant>,
}

impl Coalescer {
    pub(crate) fn note_latency(&mut self, latency: Duration) {
        blend(&mut self.usual_latency, latency);
    }

    /// When a request that is ready `now` should leave, unless that is at once.
    pub(crate) fn join(&mut self, now: Instant) -> Option<Instant> {
        let pause = self
            .last_ready
            .replace(now)
            .map_or(Duration::MAX, |last| now - last);
        blend(&mut self.usual_pause, pause.min(2 * LONGEST_GAP));
        let gap = (self.usual_latency / SHARE_OF_LATENCY).min(LONGEST_GAP);
        if gap < SHORTEST_GAP.max(self.usual_pause) {
            return None;
        }
        let departure = match self.departure {
            Some(next) if next > now => next,
            Some(last) => now.max(last + gap),
            None => now,
        };
        self.departure = Some(departure);
        (departure > now).then_some(departure)
    }
}

fn blend(usual: &mut Duration, latest: Duration) {
    *usual = (*usual * (MEMORY - 1) + latest) / MEMORY;
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many microseconds each request waits, given when it is ready.
    fn waits<const N: usize>(latency_ms: u64, ready_at: [u64; N]) -> [u128; N] {
        let (mut coalescer, start) = (Coalescer::default(), Instant::now());
        (0..1000).for_each(|_| coalescer.note_latency(Duration::from_millis(latency_ms)));
        ready_at.map(|micros| {
            let now = start + Duration::from_micros(micros);
            coalescer.join(now).map_or(0, |at| (at - now).as_micros())
        })
    }

    #[test]
    fn close_requests_on_a_slow_network_leave_together() {
        assert_eq!(waits(500, [0, 100, 1900, 2100]), [0, 1900, 100, 1900]);
    }

    #[test]
    fn nothing_waits_on_a_quick_network_or_after_a_pause() {
        assert_eq!(waits(5, [0, 100, 200]), [0; 3]);
        assert_eq!(waits(500, [0, 2000, 9000]), [0; 3]);
    }

    #[test]
    fn a_caller_with_little_to_send_does_not_wait_for_company() {
        let in_twos: [u64; 2000] =
            std::array::from_fn(|n| n as u64 / 2 * 10_000 + n as u64 % 2 * 500);
        assert_eq!(waits(500, in_twos)[1990..], [0; 10]);
    }
}
