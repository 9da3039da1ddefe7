//! The time and the secret that a leader gives each block, and the newest format that it may write.
//!
//! Every answer to an append carries the follower's [`Reading`], so none of this costs a round
//! trip: a leader makes no block until a majority has answered its first entry.
//!
//! Invariant: no one clock decides the time. Recorded times never decrease, so a single reading
//! that was ten years ahead would be repeated for ten years.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kedge_books::Stamp;
use kedge_protocol::Reading;
use kedge_store::ReplicaId;
use kedge_trust::{Format, Time};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::Core;
use crate::host::Setup;

/// A replica that has been silent this long has no say in the time.
const READING_LIFE: Duration = Duration::from_secs(3600);
/// Clocks that differ by no more than this many milliseconds agree.
const AGREEMENT: u64 = 2000;
/// The most milliseconds by which the later of two clocks that disagree may move the time on.
const LONGEST_LEAP: u64 = 24 * 3600 * 1000;
/// How long a new leader waits for a further clock, when those that it has heard disagree.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a new leader waits to hear that it may upgrade, before it writes the older format.
const FORMAT_TIMEOUT: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct Stamps {
    /// Each follower's last reading, and when it came.
    readings: Mutex<BTreeMap<ReplicaId, (Reading, Instant)>>,
    secrets: Mutex<StdRng>,
}

impl Stamps {
    pub fn new(setup: &Setup) -> Self {
        Self {
            readings: Mutex::default(),
            secrets: Mutex::new(StdRng::from_seed((setup.entropy)())),
        }
    }

    pub fn note(&self, follower: ReplicaId, reading: Reading) {
        self.readings
            .lock()
            .insert(follower, (reading, Instant::now()));
    }
}

impl Core {
    pub fn reading(&self) -> Reading {
        Reading {
            time: (self.host.setup.clock)(),
            newest_format: Format::NEWEST.into(),
        }
    }

    /// The stamp for a block that follows one whose time is `last`.
    pub(super) fn stamp(&self, last: Time) -> Stamp {
        Stamp {
            time: self.medians().map_or(last, |medians| choose(medians, last)),
            secret: self.stamps.secrets.lock().random(),
        }
    }

    /// The format that a ledger in `format` must move to now: the newest, once every voter can write it.
    ///
    /// Nothing is served in format 1, whose payments have no salt and stay guessable for ever. That
    /// step waits for no voter, since every program that can talk to this one writes format 2.
    pub(super) fn due_upgrade(&self, format: Format) -> Option<Format> {
        let can_write =
            |id| (self.reading_of(id)).is_some_and(|it| it.newest_format >= Format::NEWEST.into());
        let due = match format < Format::NEWEST && self.voters().into_iter().all(can_write) {
            true => Format::NEWEST,
            false => Format::V2,
        };
        (format < due).then_some(due)
    }

    /// Gives the voters that were not needed to elect this leader a moment to be heard, if the
    /// first block depends on them.
    pub(super) async fn hear_voters(&self, format: Format) {
        let began = Instant::now();
        let clocks_agree = || {
            self.medians()
                .is_some_and(|(lower, upper)| upper.millis() - lower.millis() <= AGREEMENT)
        };
        while self
            .voters()
            .into_iter()
            .any(|id| self.reading_of(id).is_none())
            && ((format < Format::NEWEST && began.elapsed() < FORMAT_TIMEOUT)
                || (!clocks_agree() && began.elapsed() < CLOCK_TIMEOUT))
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The lower and the upper median of the voters' clocks, if a majority's are known.
    fn medians(&self) -> Option<(Time, Time)> {
        let voters = self.voters();
        let readings = voters.iter().filter_map(|id| self.reading_of(*id));
        let mut times: Vec<_> = readings.map(|reading| reading.time).collect();
        times.sort_unstable();
        let middle = times.len() / 2;
        (times.len() >= kedge_trust::majority(voters.len()))
            .then(|| (times[(times.len() - 1) / 2], times[middle]))
    }

    /// What a replica would read now: what it last read, and the time that has passed here since.
    fn reading_of(&self, replica: ReplicaId) -> Option<Reading> {
        if replica == self.host.id {
            return Some(self.reading());
        }
        let (reading, heard) = *self.stamps.readings.lock().get(&replica)?;
        let age = Some(heard.elapsed()).filter(|age| *age < READING_LIFE)?;
        Some(Reading {
            time: Time::from_millis(reading.time.millis() + age.as_millis() as u64),
            ..reading
        })
    }

    fn voters(&self) -> BTreeSet<ReplicaId> {
        self.log.window.read().quorum().voters()
    }
}

/// The lower median, unless the ledger's own time shows it to be the wrong one of the two.
///
/// With two of three replicas up and one of their clocks years behind, the lower median would stop
/// the ledger's time. The leap is bounded in case the other clock is wrong too.
fn choose((lower, upper): (Time, Time), last: Time) -> Time {
    let behind = last.millis().saturating_sub(lower.millis());
    let ahead = upper.millis().saturating_sub(last.millis());
    if behind > ahead.max(AGREEMENT) && ahead <= LONGEST_LEAP {
        upper
    } else {
        lower
    }
}
