//! The hard limit on the snapshot bytes that one replica sends to mirrors.
//!
//! The replicas together may send [`COPIES`] times a snapshot's size at once, and earn that again
//! every [`REFILL`], whatever the fleet's size. Each also keeps under [`PACE`], so that seeding
//! takes neither the link nor the cores that consensus uses.

use std::time::Duration;

use tokio::time::Instant;

const COPIES: f64 = 2.0;
const REFILL: Duration = Duration::from_secs(15);
/// Bytes a second.
const PACE: f64 = 24e6;
/// Rationing a snapshot smaller than this would cost time and save nothing.
const LEAST_ALLOWANCE: f64 = 4e6;

/// What a piece counts as: its size on the wire, unless it packs so well that asking for it again
/// and again would keep the replica's cores busy at no cost.
pub fn cost(packed: u64, plain: u64) -> u64 {
    packed.max(plain / 8)
}

/// Each limit is kept as the time by which everything sent so far will have been earned.
pub struct Budget {
    volume_earned: Instant,
    pace_earned: Instant,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self {
            volume_earned: now,
            pace_earned: now,
        }
    }

    /// Books `bytes` of a snapshot of `snapshot_bytes`, and returns when they may be sent.
    pub fn book(
        &mut self,
        bytes: u64,
        snapshot_bytes: u64,
        replicas: usize,
        now: Instant,
    ) -> Instant {
        let allowance =
            LEAST_ALLOWANCE.max(COPIES * snapshot_bytes as f64 / replicas.max(1) as f64);
        self.volume_earned = self.volume_earned.max(now) + REFILL.mul_f64(bytes as f64 / allowance);
        let in_credit = now + (self.volume_earned - now).saturating_sub(REFILL);
        let paced = self.pace_earned.max(now);
        self.pace_earned = paced + Duration::from_secs_f64(bytes as f64 / PACE);
        in_credit.max(paced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_much_is_asked_the_replicas_send_under_three_snapshots_in_seven_seconds() {
        let (start, snapshot, piece) = (Instant::now(), 450_000_000, 500_000);
        let mut budget = Budget::new(start);
        let times: Vec<_> = (0..5000)
            .map(|_| budget.book(piece, snapshot, 7, start) - start)
            .collect();
        let sent_within = |seconds| {
            times
                .iter()
                .filter(|&&time| time < Duration::from_secs(seconds))
                .count() as u64
                * piece
        };
        assert!(sent_within(1) as f64 <= PACE + piece as f64);
        assert!((2 * snapshot..3 * snapshot).contains(&(7 * sent_within(7))));
    }

    #[test]
    fn a_piece_that_packs_to_nothing_cannot_keep_a_replica_packing() {
        let (start, piece) = (Instant::now(), 500_000);
        let mut budget = Budget::new(start);
        let due = (0..5000).map(|_| budget.book(cost(20, piece), 450_000_000, 7, start));
        let in_a_second = due.filter(|&due| due - start < Duration::from_secs(1));
        assert!(in_a_second.count() as u64 * piece < 200_000_000);
    }
}
