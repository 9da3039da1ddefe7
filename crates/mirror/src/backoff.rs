//! Waits between attempts, which grow and are jittered so that a fleet never retries in step.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use rand::Rng;

use crate::chance;

pub struct Backoff(ExponentialBackoff);

impl Backoff {
    /// Waits that double from 50 ms to `longest`, on average: the jitter adds up to as much again.
    pub fn up_to(longest: Duration) -> Self {
        let waits = ExponentialBuilder::new()
            .with_min_delay(Duration::from_millis(50) * 2 / 3)
            .with_max_delay(longest * 2 / 3)
            .with_jitter()
            .with_jitter_seed(chance::random().random())
            .without_max_times();
        Self(waits.build())
    }

    pub async fn wait(&mut self) {
        tokio::time::sleep(self.0.next().expect("the waits have no end")).await;
    }
}

/// Between half of `span` and one and a half times it.
pub fn jittered(span: Duration) -> Duration {
    span.mul_f64(chance::random().random_range(0.5..1.5))
}
