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
use kedge_rules::keepers::Answer;
use kedge_rules::keepers::times::{LONGEST_LEAP, allowed_by_most};
use kedge_rules::safeguards::Safeguard::LeadersHeedTheKeepersClocks;
use kedge_store::ReplicaId;
use kedge_trust::{Format, Time};
use kedge_wire::LedgerTime;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::Core;
use crate::host::Setup;
use crate::running_time::RunningTime;

/// A replica that has been silent this long has no say in the time.
const READING_LIFE: Duration = Duration::from_secs(3600);
/// A keeper that has been silent this long has no say in it either, if enough others have.
const LIMIT_LIFE: Duration = Duration::from_secs(1);
/// How long a new leader waits for a further clock, when those that it has heard disagree.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a new leader waits to hear that it may upgrade, before it writes the older format.
const FORMAT_TIMEOUT: Duration = Duration::from_millis(100);
const LONGEST_UNRECORDED: Duration = Duration::from_secs(30);
/// Twice this, and a bank whose clock is right has its orders refused as early.
const LONGEST_LAG_MILLIS: u64 = 5 * 60_000;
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
    /// Each keeper's last.
    keepers: Mutex<BTreeMap<ReplicaId, Reading>>,
    /// The latest time that each keeper took when it last counted. Until then it has not heard its fellows.
    limits: Mutex<BTreeMap<ReplicaId, RunningTime>>,
    /// Held while a leaf that makes a time final is on its way, so that other reads share it.
    pub settling: tokio::sync::Mutex<()>,
    /// A time of the ledger's, since this leader first saw it.
    paced_from: Mutex<Option<RunningTime>>,
    secrets: Mutex<StdRng>,
}

impl Stamps {
    pub fn new(setup: &Setup) -> Self {
        Self {
            readings: Mutex::default(),
            keepers: Mutex::default(),
            limits: Mutex::default(),
            settling: Default::default(),
            paced_from: Mutex::default(),
            secrets: Mutex::new(StdRng::from_seed((setup.entropy)())),
        }
    }

    /// Clocks that were wrong in different terms must not add up to a majority.
    pub fn forget(&self) {
        self.readings.lock().clear();
        self.keepers.lock().clear();
        self.limits.lock().clear();
        *self.paced_from.lock() = None;
    }

    pub fn note_keeper(&self, answer: &Answer, latest: Reading) {
        self.keepers.lock().insert(answer.keeper, latest);
        if answer.counts {
            self.limits.lock().insert(answer.keeper, latest.time.into());
        }
    }

    /// The earliest time for the block after one of the time `last`, whatever the clocks read.
    ///
    /// Most clocks are a year ahead for one payment, and are set right. If the ledger's time stood still
    /// until they reached it, a hold of seven seconds would keep its funds for a year, and an order would
    /// be good as long. So that time goes on at half speed: nothing ends early, and the clocks still catch up.
    fn paced(&self, last: Time) -> Time {
        let mut from = self.paced_from.lock();
        from.take_if(|from| from.at_half_speed() < last);
        from.get_or_insert(last.into()).at_half_speed()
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
    pub(super) fn stamp(&self, last: Time) -> Stamp {
        Stamp {
            time: self.time_after(last),
            secret: self.stamps.secrets.lock().random(),
        }
    }

    /// The time of [`Self::stamp`].
    pub(super) fn time_after(&self, last: Time) -> Time {
        self.time_by(self.clocks().map_or(last, |it| it.choose(last)), last)
    }

    fn time_by(&self, clocks: Time, last: Time) -> Time {
        let latest = self.latest_for_keepers().unwrap_or(last);
        clocks.max(self.stamps.paced(last)).min(latest)
    }

    /// Whether a leaf must record that the time has gone on without the clocks, since a block of the time `last`
    /// was `made`.
    ///
    /// Only the ledger keeps that progress through a restart. A new leader would take the time back to the
    /// last block, and keepers would wait with the next for as long as the ledger had been quiet.
    pub(super) fn must_record_time(&self, last: Time, made: Instant) -> bool {
        let is_without = |clocks: Clocks| {
            let clocks = clocks.choose(last);
            let now = self.time_by(clocks, last);
            now != clocks && now.millis() > last.millis() + 1000
        };
        made.elapsed() >= LONGEST_UNRECORDED && self.clocks().is_some_and(is_without)
    }

    /// The latest time that the keepers take now, once a majority has been heard.
    ///
    /// A silent keeper's limit stands still, since its pace does if it is down.
    pub(super) fn latest_for_keepers(&self) -> Option<Time> {
        let lists = self.log.release.keeper_lists();
        if lists.voters().is_empty() || !LeadersHeedTheKeepersClocks.is_kept() {
            return Some(Time::MAX);
        }
        let limits = self.stamps.limits.lock();
        let heard_within = |life| {
            let heard = limits.iter().filter(|(_, it)| it.age() < life);
            let now = heard.map(|(id, it)| (*id, it.after(it.age().min(LIMIT_LIFE))));
            allowed_by_most(&lists, &Vec::from_iter(now))
        };
        heard_within(LIMIT_LIFE).or_else(|| heard_within(Duration::MAX))
    }

    /// `None` until this leader has heard the clocks.
    pub(super) fn ledger_time(&self) -> Option<LedgerTime> {
        let paced = (*self.stamps.paced_from.lock())?.at_half_speed();
        let clocks = self.clocks()?.choose(paced);
        let is_set = self.directory.load().forget_ids_after().is_some();
        Some(LedgerTime {
            time: clocks.min(self.latest_for_keepers()?).max(paced),
            keeps_ids: !is_set && !self.ledger.ids.has_forgotten()?,
        })
    }

    /// The alarm of a leader whose voters' clocks are far from the keepers'.
    pub(super) fn alarm_of_clocks(&self) -> Option<String> {
        let (now, latest) = (
            self.clocks()?.choose(Time::UNSET),
            self.latest_for_keepers().filter(|it| *it < Time::MAX)?,
        );
        let lag = latest.millis().saturating_sub(now.millis() + LONGEST_LEAP);
        // The limit for a ledger that is ahead of every clock says nothing of the keepers'.
        let paced = (*self.stamps.paced_from.lock())?.at_half_speed();
        let is_paced = paced.millis() > now.millis() + LONGEST_LEAP;
        if now > latest {
            Some(format!(
                "most replicas' clocks read {now}, far ahead of most keepers', so new transactions are \
                 dated {latest}. Set the clocks that are wrong"
            ))
        } else {
            (lag > LONGEST_LAG_MILLIS && !is_paced).then(|| {
                format!(
                    "the replicas' clocks date new transactions {now}, far behind most keepers' \
                     clocks. Set the clocks that are wrong"
                )
            })
        }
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
        let of_keeper = |id| self.stamps.keepers.lock().get(&id).copied();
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
