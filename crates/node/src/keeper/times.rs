//! What time the keepers allow, and the leader's blocks that wait for it.
//!
//! Each greeting's answer says what that fellow allows. [`kedge_rules::keepers::times`] decides.

use std::collections::BTreeMap;

use kedge_local::end_of;
use kedge_peer::Version;
use kedge_protocol::keeper::{Greet, GreetTimed, Greeted};
use kedge_protocol::{Connection, Refusal, Request};
use kedge_rules::keepers::times::{allowed, restarts_the_pace, taken};
use kedge_store::{Entry, ReplicaId};
use kedge_trust::{Fingerprint, Time};
use kedge_wire::LedgerTime;
use tokio::time::Instant;

use super::fellows::{CALL_TIMEOUT, Round};
use super::{Held, Keeper, LONG_WAIT};
use crate::running_time::RunningTime;

#[derive(Default)]
pub(super) struct Times {
    /// The ledger's time when it was last looked at.
    seen: Option<Time>,
    pace: Option<RunningTime>,
    /// What each fellow last allowed. One that has died since still has its say, so that one slow clock
    /// among the rest holds nothing back. `None` for one of release 0.6.0, which is taken to agree.
    fellows: BTreeMap<ReplicaId, Option<RunningTime>>,
    /// The time of the last block that had to wait, and when that came.
    leap: Option<(Time, Instant)>,
}

impl Times {
    fn waiting(&self) -> Option<Time> {
        let (time, came) = self.leap?;
        (came.elapsed() < LONG_WAIT).then_some(time)
    }

    pub(super) fn alarm(&self) -> Option<String> {
        let time = self.waiting()?;
        Some(format!(
            "the leader has dated a block {time}, far ahead of most keepers' clocks, so it waits. Set \
             those clocks. If they are right, run a recovery onto clean machines"
        ))
    }
}

impl Held {
    /// What it confirms to a bank whose order was refused for its time.
    pub(super) fn ledger_time(&self) -> Option<LedgerTime> {
        let has_forgotten = self.log.ledger.ids.has_forgotten()?;
        let reach = self.log.reach.borrow();
        let directories = [reach.newest_directory(), reach.released_directory()];
        Some(LedgerTime {
            time: reach.time,
            keeps_ids: !has_forgotten
                && directories.iter().all(|it| it.forget_ids_after().is_none()),
        })
    }
}

impl Keeper {
    /// How far the ledger's time can have come since this keeper saw it, at the pace of real time.
    fn paced(&self) -> Time {
        let held = self.held.load_full();
        let ledger = held.map(|it| it.log.reach.borrow().time);
        let (clock, times) = ((self.host.setup.clock)(), &mut self.life.lock().times);
        let paced = times.pace.map(RunningTime::now).unwrap_or_default();
        let new = ledger.filter(|it| times.seen.replace(*it) != Some(*it));
        match new.filter(|it| restarts_the_pace(*it, clock, paced)) {
            Some(time) => times.pace.insert(time.into()).now(),
            None => paced,
        }
    }

    /// What it tells its fellows.
    pub(super) fn allowed_time(&self) -> Time {
        allowed((self.host.setup.clock)(), self.paced())
    }

    /// `None` until it has heard enough of them.
    fn time_allowed_by_most(&self) -> Option<Time> {
        let (lists, own) = (self.held.load_full()?.lists(), self.allowed_time());
        let life = self.life.lock();
        let fellows = life.times.fellows.iter();
        let fellows = fellows.map(|(id, said)| (*id, said.map_or(own, RunningTime::now)));
        taken(&lists, (self.host.id, own), fellows)
    }

    /// The latest time that it takes from a leader.
    pub(super) fn latest_time(&self) -> Time {
        (self.time_allowed_by_most().unwrap_or_default()).max(self.paced())
    }

    /// Greets a fellow, and notes what time that one allows.
    pub(super) async fn greet(
        &self,
        fellow: &Connection,
        identity: Fingerprint,
        greet: Greet,
    ) -> Result<Greeted, Refusal> {
        let (greeted, time) = if fellow.version().await? >= Version::V5 {
            let call = GreetTimed(greet).under(identity);
            let (greeted, time) = fellow.ask(&call, CALL_TIMEOUT).await?;
            (greeted, Some(RunningTime::from(time)))
        } else {
            (
                fellow.ask(&greet.under(identity), CALL_TIMEOUT).await?,
                None,
            )
        };
        self.life.lock().times.fellows.insert(fellow.id(), time);
        Ok(greeted)
    }

    /// Leaves out the leader's entries from the first block that is dated too late.
    pub(super) fn hold_leap_back(&self, entries: &mut Vec<Entry>) {
        let latest = self.latest_time();
        let leap = |entry: &Entry| Some(entry.block()?.stamp?.time).filter(|it| *it > latest);
        if let Some(time) = entries.iter().find_map(leap) {
            if self.time_allowed_by_most().is_some() {
                self.life.lock().times.leap = Some((time, Instant::now()));
            }
            self.stirred.notify_one();
            let before = entries.iter().take_while(|it| leap(it).is_none());
            let last = before
                .enumerate()
                .filter(|(_, it)| end_of(it).is_some())
                .last();
            entries.truncate(last.map_or(0, |(place, _)| place + 1));
        }
    }

    /// Fetches what the others hold, if the leader's next block waits here. A majority has allowed that.
    ///
    /// This keeper has just started, and has heard fewer fellows than the others have. One of those dies, and
    /// the block that it allowed is not released without this one.
    pub(super) async fn fetch_what_waits(&self, held: &Held, round: &Round) {
        if self.life.lock().times.waiting().is_some() {
            for (fellow, greeted) in round.values() {
                let is_here = greeted.answer.identity == held.log.ledger.identity;
                if let Some(end) = greeted
                    .answer
                    .end
                    .filter(|_| is_here && greeted.holds == Some(true))
                {
                    self.fetch(held, fellow, end).await;
                }
            }
        }
    }
}
