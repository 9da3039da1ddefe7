//! How many bytes may be in flight, by how long reads take. It follows LEDBAT (RFC 6817).
//!
//! The quickest read of the last minutes shows the way with no queue. The quickest of a round shows
//! it now: jitter delays some reads, but a queue delays them all.

use std::ops::Range;
use std::time::{Duration, Instant};

/// A window is filled by about this many reads, and a round has half as many.
pub const READS: u64 = 8;
const SHORTEST_READ: u64 = 64 << 10;
const LONGEST_READ: u64 = 4 << 20;
/// Readers that begin together take each other's first queue for the length of the way.
const FIRST_BYTES: u64 = 512 << 10;
const LEAST_BYTES: u64 = 128 << 10;
const MOST_BYTES: u64 = 64 << 20;
/// However far the source is, and whatever the queue, the window allows this many bytes a second.
const LEAST_RATE: f64 = 4e6;
/// A route may change, so the quickest read is forgotten after once or twice this time.
const MEMORY: Duration = Duration::from_secs(120);

pub struct Window {
    bytes: u64,
    in_flight: u64,
    /// The quickest reads before `remembered_at`, and since.
    quickest: [Duration; 2],
    remembered_at: Instant,
    round: Round,
}

/// The reads that began under the window as it is now.
struct Round {
    began: Instant,
    reads: u64,
    quickest: Duration,
    was_full: bool,
}

impl Round {
    fn new(began: Instant) -> Self {
        Self {
            began,
            reads: 0,
            quickest: Duration::MAX,
            was_full: false,
        }
    }
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes: FIRST_BYTES,
            in_flight: 0,
            quickest: [Duration::MAX; 2],
            remembered_at: now,
            round: Round::new(now),
        }
    }

    pub fn read_length(&self) -> u64 {
        (self.bytes / READS).clamp(SHORTEST_READ, LONGEST_READ)
    }

    pub fn has_room(&self) -> bool {
        self.in_flight < self.bytes
    }

    pub fn begin(&mut self, bytes: u64) {
        self.in_flight += bytes;
        self.round.was_full |= self.in_flight >= self.bytes * 3 / 4;
    }

    pub fn end(&mut self, bytes: u64) {
        self.in_flight -= bytes;
    }

    /// Takes in the time of one read. `allowed` is the longest queue that it may keep up, if any.
    pub fn learn(&mut self, read: Range<Instant>, allowed: Option<Duration>) {
        let took = read.end - read.start;
        if read.end >= self.remembered_at + MEMORY {
            (self.quickest, self.remembered_at) = ([self.quickest[1], took], read.end);
        }
        self.quickest[1] = self.quickest[1].min(took);
        if read.start < self.round.began {
            return;
        }
        self.round.reads += 1;
        self.round.quickest = self.round.quickest.min(took);
        if self.round.reads < READS / 2 {
            return;
        }
        let (unqueued, now) = (self.quickest[0].min(self.quickest[1]), self.round.quickest);
        let factor = match allowed {
            None => 0.0,
            // It goes further than it must, so that the queue drains and every reader sees the way
            // without it.
            Some(allowed) if now > unqueued + allowed => {
                (unqueued + allowed).div_duration_f64(now).max(0.5) * 0.75
            }
            Some(_) if self.round.was_full => 1.125,
            Some(_) => 1.0,
        };
        let least = LEAST_BYTES.max((LEAST_RATE * unqueued.as_secs_f64()) as u64);
        self.bytes = ((self.bytes as f64 * factor) as u64)
            .max(least)
            .min(MOST_BYTES);
        self.round = Round::new(read.end);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const ALLOWED: Duration = Duration::from_millis(8);
    const SECONDS: u32 = 20;

    /// Readers share a link of `rate` bytes a second, of which payments take the part `taken`. Gives
    /// the part of the rest that they use, and the longest queue after the first second.
    fn share(readers: usize, rate: f64, taken: f64, round_trip: Duration) -> (f64, Duration) {
        let (start, left) = (Instant::now(), rate * (1.0 - taken));
        let mut windows = Vec::from_iter((0..readers).map(|_| Window::new(start)));
        let (mut now, mut free_at, mut flying) = (start, start, VecDeque::new());
        let (mut carried, mut longest) = (0, Duration::ZERO);
        while now < start + Duration::from_secs(SECONDS.into()) {
            for (reader, window) in windows.iter_mut().enumerate() {
                while window.has_room() {
                    let bytes = window.read_length();
                    window.begin(bytes);
                    free_at = free_at.max(now) + Duration::from_secs_f64(bytes as f64 / left);
                    flying.push_back((reader, bytes, now..free_at + round_trip));
                }
            }
            if now > start + Duration::from_secs(1) {
                longest = longest.max(free_at.saturating_duration_since(now));
            }
            let (reader, bytes, read) = flying.pop_front().unwrap();
            (now, carried) = (read.end, carried + bytes);
            windows[reader].end(bytes);
            windows[reader].learn(read, Some(ALLOWED));
        }
        (carried as f64 / left / f64::from(SECONDS), longest)
    }

    #[test]
    fn readers_use_most_of_what_payments_leave_of_any_link_and_keep_its_queue_short() {
        for rate in [125e6, 300e6, 1250e6] {
            for (readers, taken, millis) in [(1, 0.0, 30), (1, 0.8, 30), (7, 0.1, 30), (7, 0.1, 1)]
            {
                let (used, queue) = share(readers, rate, taken, Duration::from_millis(millis));
                let case = format!("{readers} at {rate}, {taken}, {millis} ms: {used}, {queue:?}");
                assert!(used > 0.6 && queue < 5 * ALLOWED, "{case}");
            }
        }
    }

    #[test]
    fn a_window_that_must_give_way_keeps_to_its_least() {
        let (now, round_trip) = (Instant::now(), Duration::from_millis(30));
        let mut window = Window::new(now);
        (0..READS).for_each(|_| window.learn(now..now + round_trip, None));
        assert_eq!(window.bytes, LEAST_BYTES);
    }
}
