//! Waits between attempts, which grow and are jittered so that a fleet never retries in step.

use std::time::Duration;

pub struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Backoff {
    pub fn up_to(longest: Duration) -> Self {
        Self {
            next: Duration::from_millis(50),
            longest,
        }
    }

    pub async fn wait(&mut self) {
        tokio::time::sleep(jittered(self.next)).await;
        self.next = self.longest.min(self.next * 2);
    }
}

/// Between half of `span` and one and a half times it.
pub fn jittered(span: Duration) -> Duration {
    span.mul_f64(rand::random_range(0.5..1.5))
}
