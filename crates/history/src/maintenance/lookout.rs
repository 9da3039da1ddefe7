//! The worker that looks at the archive's marker, and for other histories. No upload waits behind it.

use std::time::Duration;

use super::recognise::GuardedArchive;
use super::rivals::Rivals;
use super::state::Recognition;
use super::{Pace, Worker};
use crate::History;

pub(super) const LOOK_INTERVAL: Duration = Duration::from_secs(5);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Lookout {
    archive: GuardedArchive,
    next_look: Duration,
    rivals: Rivals,
}

impl Lookout {
    pub fn new(archive: GuardedArchive) -> Self {
        Self {
            archive,
            next_look: Duration::ZERO,
            rivals: Rivals::default(),
        }
    }
}

impl Worker for Lookout {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        if !self.archive.state().has_started {
            return Pace::Idle;
        }
        let mut looked = Ok(());
        if now >= self.next_look {
            let recognition = self.archive.look(history, now);
            if recognition == Recognition::Recognised && self.archive.may_write() {
                looked = self.rivals.look(&self.archive, history, now);
            }
            self.next_look = now
                + match recognition {
                    Recognition::Recognised => LOOK_INTERVAL,
                    Recognition::Refused(_) | Recognition::Failing(_) => RETRY_INTERVAL,
                    // It waits to hear from its peers.
                    Recognition::Unknown => RETRY_INTERVAL.min(now / 2),
                };
        }
        if let Err(error) = looked.and(self.rivals.judge(&self.archive, history, now)) {
            tracing::debug!("the archive was not searched for another history: {error}");
        }
        Pace::Idle
    }

    fn is_urgent(&self) -> bool {
        true
    }
}
