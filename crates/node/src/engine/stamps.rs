//! The time and the secret that a leader gives each block, and the newest format that it may write.
//!
//! Every answer to an append carries the follower's [`Reading`], so none of this costs a round
//! trip: a leader makes no block until a majority has answered its first entry.
//!
//! Invariant: no minority of clocks decides the time. Recorded times never decrease, so a single reading
//! that was ten years ahead would be repeated for ten years.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kedge_books::{Directory, Member, Stamp};
use kedge_protocol::Reading;
use kedge_rules::clocks::Clocks;
use kedge_rules::keepers::verdict::latest_time_of;
use kedge_rules::safeguards::Safeguard::LeadersHeedTheKeepersClocks;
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
/// How long a new leader waits for a further clock, when those that it has heard disagree.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a new leader waits to hear that it may upgrade, before it writes the older format.
const FORMAT_TIMEOUT: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A follower's reading, which it took at some moment between `asked` and `came`.
#[derive(Clone, Copy)]
struct Heard {
    reading: Reading,
    asked: Instant,
    came: Instant,
}

pub struct Stamps {
    /// Each follower's last.
    readings: Mutex<BTreeMap<ReplicaId, Heard>>,
    /// The latest time and format that each keeper takes, and when it said so.
    keepers: Mutex<BTreeMap<ReplicaId, (Reading, Instant)>>,
    /// Held while a leaf that makes a time final is on its way, so that other reads share it.
    pub settling: tokio::sync::Mutex<()>,
    /// While a hold is open: a time of the ledger's, and when this leader first saw it.
    paced_from: Mutex<Option<(Time, Instant)>>,
    secrets: Mutex<StdRng>,
}

impl Stamps {
    pub fn new(setup: &Setup) -> Self {
        Self {
            readings: Mutex::default(),
            keepers: Mutex::default(),
            settling: Default::default(),
            paced_from: Mutex::default(),
            secrets: Mutex::new(StdRng::from_seed((setup.entropy)())),
        }
    }

    /// Clocks that were wrong in different terms must not add up to a majority.
    pub fn forget(&self) {
        self.readings.lock().clear();
        self.keepers.lock().clear();
        *self.paced_from.lock() = None;
    }

    pub fn note_keeper(&self, keeper: ReplicaId, latest: Reading) {
        self.keepers.lock().insert(keeper, (latest, Instant::now()));
    }

    /// The earliest time for the block after one of the time `last`, whatever the clocks read.
    ///
    /// Most clocks are a year ahead for one payment, and are set right. If the ledger's time stood still
    /// until they reached it, a hold of seven seconds would keep its funds for a year. So while a hold is
    /// open, that time goes on at half speed: no hold ends early, and the clocks still catch up.
    fn paced(&self, last: Time, is_hold_open: bool) -> Time {
        let reached = |(time, since): &(Time, Instant)| {
            Time::from_millis(time.millis() + since.elapsed().as_millis() as u64 / 2)
        };
        let mut from = self.paced_from.lock();
        from.take_if(|from| !is_hold_open || reached(from) < last);
        match is_hold_open {
            true => reached(from.get_or_insert((last, Instant::now()))),
            false => Time::UNSET,
        }
    }
}

impl Core {
    pub fn reading(&self) -> Reading {
        Reading::at((self.host.setup.clock)())
    }

    pub(super) fn note_reading(&self, follower: ReplicaId, reading: Reading, asked: Instant) {
        let heard = Heard {
            reading,
            asked,
            came: Instant::now(),
        };
        self.stamps.readings.lock().insert(follower, heard);
    }

    /// The stamp for a block that follows one whose time is `last`.
    pub(super) fn stamp(&self, last: Time, is_hold_open: bool) -> Stamp {
        Stamp {
            time: self.time_after(last, is_hold_open),
            secret: self.stamps.secrets.lock().random(),
        }
    }

    /// The time of [`Self::stamp`].
    pub(super) fn time_after(&self, last: Time, is_hold_open: bool) -> Time {
        let now = self.clocks().map_or(last, |clocks| clocks.choose(last));
        let latest = self.latest_for_keepers().unwrap_or(last);
        now.max(self.stamps.paced(last, is_hold_open)).min(latest)
    }

    /// The latest time that the keepers take now, once any has been heard.
    pub(super) fn latest_for_keepers(&self) -> Option<Time> {
        let lists = self.log.release.keeper_lists();
        if lists.voters().is_empty() || !LeadersHeedTheKeepersClocks.is_kept() {
            return Some(Time::MAX);
        }
        let now = |(id, (latest, heard)): (&ReplicaId, &(Reading, Instant))| {
            (
                *id,
                Time::from_millis(latest.time.millis() + heard.elapsed().as_millis() as u64),
            )
        };
        latest_time_of(
            &lists,
            &Vec::from_iter(self.stamps.keepers.lock().iter().map(now)),
        )
    }

    /// The alarm of a leader whose blocks are dated by the keepers' clocks.
    pub(super) fn alarm_of_clocks(&self) -> Option<String> {
        let (now, latest) = (
            self.clocks()?.choose(Time::UNSET),
            self.latest_for_keepers()?,
        );
        (now > latest).then(|| {
            format!(
                "most replicas' clocks read {now}, far ahead of most keepers', so new transactions are \
                 dated {latest}. Set the clocks that are wrong"
            )
        })
    }

    /// The format that a ledger in `format`, with that `directory`, must move to now: the newest, once
    /// every voter, spare and keeper has said that it can write it.
    ///
    /// Nothing is served before format 4, which only a drill of an old ledger has yet to reach. That step
    /// waits for no voter, since every program that can talk to this one writes it.
    pub(super) fn due_upgrade(&self, format: Format, directory: &Directory) -> Option<Format> {
        let can_write = |newest| newest >= Some(Format::NEWEST.into());
        let due = match format < Format::NEWEST && self.formats(directory).all(can_write) {
            true => Format::NEWEST,
            false => Format::V4,
        };
        (format < due).then_some(due)
    }

    /// The newest format of each node that holds the log, if it has said.
    fn formats(&self, directory: &Directory) -> impl Iterator<Item = Option<u8>> {
        let id = |node: &Member| ReplicaId::of(&node.key);
        let (mut replicas, mut keepers) = (self.voters(), self.log.release.keeper_lists().voters());
        replicas.extend(directory.spares().map(id));
        // A drill has no keepers, though its directory names the service's.
        keepers.extend(
            directory
                .keepers()
                .filter(|_| !self.chain.is_drill())
                .map(id),
        );
        let of_keeper = |id| self.stamps.keepers.lock().get(&id).map(|(it, _)| *it);
        let readings = replicas.into_iter().map(|id| self.reading_of(id));
        (readings.chain(keepers.into_iter().map(of_keeper))).map(|it| Some(it?.newest_format))
    }

    /// Gives the nodes that were not needed to elect this leader a moment to be heard, if the
    /// first block depends on them.
    pub(super) async fn hear_voters(&self, format: Format, directory: &Directory) {
        let began = Instant::now();
        let awaits_format = || {
            (format < Format::NEWEST && began.elapsed() < FORMAT_TIMEOUT)
                && self.formats(directory).any(|newest| newest.is_none())
        };
        let awaits_clock = || {
            (began.elapsed() < CLOCK_TIMEOUT && !self.clocks().is_some_and(|it| it.agree()))
                && (self.voters().into_iter()).any(|id| self.reading_of(id).is_none())
        };
        while awaits_format() || awaits_clock() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The least that the clocks of the voters that have been heard read now.
    pub(super) fn clocks(&self) -> Option<Clocks> {
        self.clocks_if_read_at(|heard| heard.came)
    }

    /// The latest that it can be by the voters' clocks, however late their answers came.
    pub(super) fn latest_time(&self) -> Option<Time> {
        Some(self.clocks_if_read_at(|heard| heard.asked)?.latest())
    }

    /// What each voter last read, and the time that has passed here since `moment`.
    fn clocks_if_read_at(&self, moment: fn(&Heard) -> Instant) -> Option<Clocks> {
        let voters = self.voters();
        let times = (voters.iter().filter_map(|id| self.heard_from(*id))).map(|heard| {
            let age = moment(&heard).elapsed().as_millis() as u64;
            Time::from_millis(heard.reading.time.millis() + age)
        });
        Clocks::of(voters.len(), times)
    }

    fn reading_of(&self, replica: ReplicaId) -> Option<Reading> {
        Some(self.heard_from(replica)?.reading)
    }

    fn heard_from(&self, replica: ReplicaId) -> Option<Heard> {
        if replica == self.host.id {
            let (asked, reading, came) = (Instant::now(), self.reading(), Instant::now());
            return Some(Heard {
                reading,
                asked,
                came,
            });
        }
        let heard = self.stamps.readings.lock().get(&replica).copied();
        heard.filter(|heard| heard.came.elapsed() < READING_LIFE)
    }

    fn voters(&self) -> BTreeSet<ReplicaId> {
        self.log.window.read().quorum().voters()
    }
}
