//! Trying nodes in order, without giving up on one that is merely slow.
//!
//! When a whole fleet starts, the first packet to any node can take seconds. A short time limit
//! would then abandon each path just before it opens, and a long one would wait out every dead
//! machine. So a slow attempt goes on, and the next runs beside it.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

/// Attempts under way. Dropping it ends them.
pub struct Race<F> {
    running: FuturesUnordered<F>,
    head_start: Duration,
}

impl<F: Future> Race<F> {
    pub fn new(head_start: Duration) -> Self {
        Self {
            running: FuturesUnordered::new(),
            head_start,
        }
    }

    /// Starts an attempt, and another after each head start, until one ends. Returns its outcome,
    /// or `None` if there is no attempt left to start or to wait for.
    pub async fn next(&mut self, mut start: impl FnMut() -> Option<F>) -> Option<F::Output> {
        loop {
            self.running.extend(start());
            if let Ok(outcome) = timeout(self.head_start, self.running.next()).await {
                return outcome;
            }
        }
    }
}
