//! A time that was told, and that runs on by this process's monotonic clock.

use std::time::Duration;

use kedge_trust::Time;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) struct RunningTime {
    told: Time,
    since: Instant,
}

impl From<Time> for RunningTime {
    fn from(told: Time) -> Self {
        let since = Instant::now();
        Self { told, since }
    }
}

impl RunningTime {
    pub(crate) fn age(self) -> Duration {
        self.since.elapsed()
    }

    pub(crate) fn now(self) -> Time {
        self.after(self.age())
    }

    pub(crate) fn at_half_speed(self) -> Time {
        self.after(self.age() / 2)
    }

    pub(crate) fn after(self, span: Duration) -> Time {
        Time::from_millis(self.told.millis().saturating_add(span.as_millis() as u64))
    }
}
