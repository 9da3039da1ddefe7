//! What a keeper judges besides its [log](kedge_local::AppendOnly), and what it does about a verdict.
//!
//! A block's time and digests are judged only as the leader brings it. Another keeper has done that.

use std::sync::Arc;

use kedge_local::{AppendOnly, OpenLedger, Owner, end_of};
use kedge_rules::keepers::Disk;
use kedge_rules::keepers::verdict::{LONGEST_LEAP, latest_time};
use kedge_rules::safeguards::Safeguard::KeepersJudgeAgainAfterACrash;
use kedge_store::{Entry, Index};
use kedge_tasks::offload;
use kedge_trust::Time;
use tokio::time::Instant;

use super::fellows::Round;
use super::{Held, Keeper, LONG_WAIT, Life};

impl Keeper {
    /// Starts the keeper's log on a loaded ledger. It holds at once only what a whole disk has pledged.
    ///
    /// A false block is synced, and the power fails before its verdict. If the keeper then showed all that
    /// its disk has, that block would count towards a release.
    pub(super) async fn take_over(&self, ledger: Arc<OpenLedger>) -> AppendOnly {
        let (pledger, identity) = (self.pledger.clone(), ledger.identity);
        let is_whole = self.stance().note.standing.disk == Disk::Whole;
        let pledged = match KeepersJudgeAgainAfterACrash.is_kept() {
            true => (pledger.under(&identity).filter(|_| is_whole)).map(|it| it.index),
            false => Some(Index(u64::MAX)),
        };
        offload(move || {
            let own = pledger.clone();
            let log = AppendOnly::new(ledger, pledged, move |last| own.note(identity, last));
            let noted = pledger.note(identity, log.end().entry);
            noted.unwrap_or_else(|why| pledger.fail(why));
            log
        })
        .await
    }

    /// The latest time that it takes from a leader.
    pub(super) fn latest_time(&self) -> Time {
        let held = self.held.load_full();
        let ledger = held.map(|it| it.log.reach.borrow().time);
        let pace = &mut self.life.lock().pace;
        let reached = |(time, since): &(Time, Instant)| {
            Time::from_millis(time.millis() + since.elapsed().as_millis() as u64)
        };
        // The leader's pace may have begun before this keeper started. Only a start gives that room, or
        // an intruder would gain it with every restore.
        let room = pace.map_or(LONGEST_LEAP, |_| 0);
        if let Some(time) = ledger.filter(|it| Some(*it) > pace.as_ref().map(reached)) {
            *pace = Some((Time::from_millis(time.millis() + room), Instant::now()));
        }
        let paced = pace.as_ref().map(reached).unwrap_or_default();
        latest_time((self.host.setup.clock)(), paced)
    }

    /// Leaves out the leader's entries from the first block that is dated too late.
    pub(super) fn hold_leap_back(&self, entries: &mut Vec<Entry>) {
        let latest = self.latest_time();
        let leap = |entry: &Entry| Some(entry.block()?.stamp?.time).filter(|it| *it > latest);
        if let Some(time) = entries.iter().find_map(leap) {
            self.life.lock().leap = Some((time, Instant::now()));
            self.stirred.notify_one();
            let before = entries.iter().take_while(|it| leap(it).is_none());
            let last = before
                .enumerate()
                .filter(|(_, it)| end_of(it).is_some())
                .last();
            entries.truncate(last.map_or(0, |(place, _)| place + 1));
        }
    }

    /// Fetches what the others hold, if the leader's next block waits here. They have judged its time.
    ///
    /// This keeper's clock is slow, and another keeper is down. The block is not released without this one.
    pub(super) async fn fetch_what_waits(&self, held: &Held, round: &Round) {
        let leap = self.life.lock().leap;
        if leap.is_some_and(|(_, came)| came.elapsed() < LONG_WAIT) {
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

impl Life {
    pub(super) fn alarm_of_leap(&self) -> Option<String> {
        let (time, _) = self.leap.filter(|(_, came)| came.elapsed() < LONG_WAIT)?;
        Some(format!(
            "the leader has dated a block {time}, far ahead of this keeper's clock, so it waits. Set \
             this clock. If it is right, and the others say the same, run a recovery onto clean machines"
        ))
    }
}
