//! Keeps a far follower hearing from its leader.
//!
//! Raft sends a heartbeat only when the last is answered. A follower 300 ms away would hear one every
//! 300 ms, and stand when it came 50 ms late. The leader's own lease has mostly run out by then, so it
//! gives its vote, and a busy service elects for ever. So a heartbeat is repeated while it travels.

use std::pin::pin;
use std::time::Duration;

use kedge_protocol::Refusal;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

pub const INTERVAL: Duration = Duration::from_millis(50);
/// A leader that gets no answer within its lease takes no entry. After this long it may be deposed.
const GRACE: Duration = Duration::from_secs(3);

/// The heartbeats to one follower.
pub struct Heartbeats {
    lease: Duration,
    /// When the follower last answered after more than an interval, yet within the lease.
    was_far: Mutex<Option<Instant>>,
}

impl Heartbeats {
    pub fn new(lease: Duration) -> Self {
        let was_far = None.into();
        Self { lease, was_far }
    }

    /// Waits for the `answer` to a heartbeat that was sent at `asked`.
    pub async fn repeat_until<T, Sent: Future>(
        &self,
        answer: impl Future<Output = Result<T, Refusal>>,
        asked: Instant,
        repeat: impl Fn() -> Sent,
    ) -> Result<T, Refusal> {
        let is_far = self.was_far.lock().is_some_and(|at| at.elapsed() < GRACE);
        let mut answer = pin!(answer);
        let answer = loop {
            if !is_far || asked.elapsed() >= self.lease {
                break answer.await?;
            }
            match timeout(INTERVAL, &mut answer).await {
                Ok(answer) => break answer?,
                Err(_) => drop(repeat().await),
            }
        };
        if (INTERVAL..self.lease).contains(&asked.elapsed()) {
            *self.was_far.lock() = Some(Instant::now());
        }
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    /// How often each heartbeat is repeated, if they take these round trips in turn.
    async fn repeats(round_trips: &[u64]) -> Vec<u32> {
        let (heartbeats, mut counts) = (Heartbeats::new(Duration::from_millis(350)), Vec::new());
        for millis in round_trips {
            let count = Cell::new(0);
            let answer = async {
                sleep(Duration::from_millis(*millis)).await;
                Ok(())
            };
            let repeat = || async { count.set(count.get() + 1) };
            let answered = heartbeats.repeat_until(answer, Instant::now(), repeat);
            answered.await.unwrap();
            counts.push(count.get());
        }
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn a_far_follower_hears_at_each_interval_also_when_an_answer_is_late() {
        assert_eq!(repeats(&[290, 290, 450, 290]).await, [0, 5, 7, 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_near_follower_that_pauses_gets_no_repeats() {
        assert_eq!(repeats(&[1, 1000, 1]).await, [0, 0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_is_too_far_to_take_entries_stops_holding_the_vote() {
        let counts = repeats(&[290, 1100, 1100, 1100, 1100]).await;
        assert_eq!(counts, [0, 7, 7, 7, 0]);
    }
}
