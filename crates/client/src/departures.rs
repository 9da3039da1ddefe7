//! When the next request of gathered payments leaves.
//!
//! Every node checks a signature for each request, which costs as much as a dozen payments in it. So a
//! request leaves at once only while few are in flight. Beyond that, the more there are, the further
//! apart they leave. A fixed number in flight would not do: answers come in bursts, the requests that
//! follow them leave in a burst too, and the next payments wait for a whole round trip. Nor does any
//! payment wait here for an answer that never comes.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

const FEW: u32 = 4;
const GAP_FOR_EACH: Duration = Duration::from_millis(1);
const LONGEST_GAP: Duration = Duration::from_millis(8);

pub(crate) struct Departures {
    traffic: watch::Sender<Traffic>,
    longest_gap: Duration,
}

impl Default for Departures {
    fn default() -> Self {
        Self {
            traffic: watch::Sender::default(),
            longest_gap: LONGEST_GAP,
        }
    }
}

#[derive(Default)]
struct Traffic {
    in_flight: u32,
    last: Option<Instant>,
}

/// Its request counts as in flight until this is dropped.
pub(crate) struct InFlight(watch::Sender<Traffic>);

impl Departures {
    /// These have no signature, and cost only one node.
    pub(crate) fn of_reads() -> Self {
        Self {
            longest_gap: GAP_FOR_EACH,
            ..Self::default()
        }
    }

    /// When the next may leave, unless that is now.
    pub(crate) fn next(&self, now: Instant) -> Option<Instant> {
        let Traffic { in_flight, last } = *self.traffic.borrow();
        let due = last? + (GAP_FOR_EACH * in_flight).min(self.longest_gap);
        (in_flight >= FEW && due > now).then_some(due)
    }

    pub(crate) async fn until_due(&self) {
        if let Some(due) = self.next(Instant::now()) {
            let mut traffic = self.traffic.subscribe();
            drop(timeout_at(due, traffic.wait_for(|it| it.in_flight < FEW)).await);
        }
    }

    pub(crate) fn depart(&self, now: Instant) -> InFlight {
        self.traffic.send_modify(|it| {
            it.in_flight += 1;
            it.last = Some(now);
        });
        InFlight(self.traffic.clone())
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        self.0.send_modify(|it| it.in_flight -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_grows_with_the_requests_in_flight_and_ends_with_them() {
        let (departures, now) = (Departures::default(), Instant::now());
        let gap = |now| departures.next(now).map_or(0, |at| (at - now).as_micros());
        let mut in_flight = Vec::new();
        let gaps = [0, 3, 4, 5, 1000, 3].map(|count| {
            in_flight.resize_with(count, || departures.depart(now));
            assert_eq!(gap(now + LONGEST_GAP), 0);
            gap(now)
        });
        assert_eq!(gaps, [0, 0, 4000, 5000, 8000, 0]);
    }
}
