//! The hard limit on the snapshot bytes that one replica sends to mirrors.
//!
//! The replicas together may send [`COPIES`] times a snapshot's size at once, and earn that again
//! every [`REFILL`], whatever the fleet's size. Each also keeps to a [`pace`], so that seeding
//! leaves room on the link that consensus uses.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const COPIES: f64 = 2.0;
const REFILL: Duration = Duration::from_secs(15);
/// Bytes a second from all followers together, which is about what a mirror's cores can take in.
const PACE_OF_ALL: f64 = 300e6;
/// And from any one: four fifths of a gigabit link.
const PACE_OF_ONE: f64 = 100e6;
/// How much unused pace is saved up, so that the time spent packing and waking is not lost.
const SAVINGS: Duration = Duration::from_millis(5);
/// Rationing a snapshot smaller than this would cost time and save nothing.
const LEAST_ALLOWANCE: f64 = 4e6;

/// What a piece counts as: its size on the wire, unless it packs so well that asking for it again
/// and again would keep the replica's cores busy at no cost.
pub fn cost(packed: u64, plain: u64) -> u64 {
    packed.max(plain / 8)
}

/// The leader seeds only if no follower will.
fn pace(replicas: usize) -> f64 {
    PACE_OF_ONE.min(PACE_OF_ALL / (replicas.max(2) - 1) as f64)
}

pub struct Budget(Mutex<Earned>);

/// Each limit is kept as the time by which everything booked so far will have been earned.
struct Earned {
    volume: Instant,
    pace: Instant,
}

/// Bytes that may be sent when they are due. Dropped before that, they are given back, so a mirror
/// that asks and hangs up runs up no debt for the others.
pub struct Booking<'a> {
    budget: &'a Budget,
    due: Instant,
    volume: Duration,
    pace: Duration,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(Earned {
            volume: now,
            pace: now,
        }))
    }

    /// Books `bytes` of a snapshot of `snapshot_bytes`.
    pub fn book(
        &self,
        bytes: u64,
        snapshot_bytes: u64,
        replicas: usize,
        now: Instant,
    ) -> Booking<'_> {
        let allowance =
            LEAST_ALLOWANCE.max(COPIES * snapshot_bytes as f64 / replicas.max(1) as f64);
        let volume = REFILL.mul_f64(bytes as f64 / allowance);
        let pace = Duration::from_secs_f64(bytes as f64 / pace(replicas));
        let mut earned = self.0.lock();
        earned.volume = earned.volume.max(now) + volume;
        let in_credit = now + (earned.volume - now).saturating_sub(REFILL);
        let paced = earned.pace.max(now.checked_sub(SAVINGS).unwrap_or(now));
        earned.pace = paced + pace;
        Booking {
            budget: self,
            due: in_credit.max(paced),
            volume,
            pace,
        }
    }
}

impl Booking<'_> {
    pub async fn wait(self) {
        sleep_until(self.due).await;
    }
}

impl Drop for Booking<'_> {
    fn drop(&mut self) {
        if Instant::now() < self.due {
            let mut earned = self.budget.0.lock();
            earned.volume -= self.volume;
            earned.pace -= self.pace;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_much_is_asked_the_replicas_send_under_three_snapshots_in_seven_seconds() {
        let (start, snapshot, piece) = (Instant::now(), 450_000_000, 500_000);
        let budget = Budget::new(start);
        let booked: Vec<_> = (0..5000)
            .map(|_| budget.book(piece, snapshot, 7, start))
            .collect();
        let times: Vec<_> = booked.iter().map(|booking| booking.due - start).collect();
        let sent_within = |seconds| {
            times
                .iter()
                .filter(|&&time| time < Duration::from_secs(seconds))
                .count() as u64
                * piece
        };
        assert!(sent_within(1) as f64 <= pace(7) + piece as f64);
        assert!((2 * snapshot..3 * snapshot).contains(&(7 * sent_within(7))));
        assert!(7 * sent_within(15) <= 4 * snapshot);
    }

    #[test]
    fn the_followers_of_three_replicas_or_more_can_fill_a_gigabit_link() {
        let (start, snapshot, piece) = (Instant::now(), 4_500_000_000, 250_000);
        for replicas in 3..=9 {
            let budget = Budget::new(start);
            let share = snapshot * 2 / 5 / (replicas as u64 - 1);
            let book = |_| budget.book(piece, snapshot, replicas, start);
            let booked = Vec::from_iter((0..share / piece).map(book));
            let took = booked.last().unwrap().due - start;
            assert!(took.as_secs_f64() < (snapshot * 2 / 5) as f64 / 125e6);
        }
    }

    #[test]
    fn a_piece_that_packs_to_nothing_cannot_keep_a_replica_packing() {
        let (start, piece) = (Instant::now(), 500_000);
        let budget = Budget::new(start);
        let booked: Vec<_> = (0..5000)
            .map(|_| budget.book(cost(20, piece), 450_000_000, 7, start))
            .collect();
        let in_a_second = booked
            .iter()
            .filter(|booking| booking.due - start < Duration::from_secs(1));
        assert!(in_a_second.count() as u64 * piece <= 8 * pace(7) as u64);
    }

    #[tokio::test(start_paused = true)]
    async fn only_pieces_that_were_waited_for_delay_the_next() {
        let start = Instant::now();
        let budget = Budget::new(start);
        let book = || budget.book(pace(7) as u64, 4_500_000_000, 7, Instant::now());
        book().wait().await;
        (0..5000).for_each(|_| drop(book()));
        book().wait().await;
        assert_eq!(book().due - start, Duration::from_secs(2));
    }
}
