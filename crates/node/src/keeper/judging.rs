//! What a keeper judges besides its [log](kedge_local::AppendOnly), and what it does about a verdict.
//!
//! A block's time and digests are judged only as the leader brings it. Another keeper has done that.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Finding;
use kedge_local::{AppendOnly, OpenLedger, Owner, end_of};
use kedge_protocol::Refusal;
use kedge_rules::keepers::verdict::{LONGEST_LEAP, check_derived, held_by_a_majority, latest_time};
use kedge_rules::keepers::{Disk, End};
use kedge_rules::safeguards::Safeguard::{
    KeepersJudgeAgainAfterACrash, KeepersSignOnlyTheirOwnDigests,
};
use kedge_store::{Entry, Index};
use kedge_tasks::offload;
use kedge_trust::{Code, Evidence, Seqno, Signature, Time};
use tokio::time::Instant;

use super::fellows::Round;
use super::{Held, Keeper, LONG_WAIT, Life};

/// A keeper that has just started needs a moment for its filters.
const BLIND_FOR: Duration = Duration::from_secs(2);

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

    /// Runs the log until the keeper must restore, and says why.
    ///
    /// A block that does not execute may be false, or this keeper's memory may be. It is taken for
    /// false only if it fails at the same place after a restore: `failed_after` keeps that place.
    pub(super) async fn judge(
        &self,
        held: &Held,
        failed_after: &mut Option<Option<End>>,
    ) -> String {
        loop {
            let fault = held.log.run().await;
            if !fault.is_repeat && failed_after.replace(fault.before) != Some(fault.before) {
                return fault.why;
            }
            let why = fault.why.clone();
            let done = match held.log.refuse(fault).await {
                true => "takes no more entries",
                false => "has refused it",
            };
            self.host.alarm(format!(
                "{why}. This keeper {done}. If the others say the same, the service key is in the \
                 wrong hands: run a recovery onto clean machines"
            ));
        }
    }

    /// Refuses the leader's entries if they contradict what this keeper has worked out.
    pub(super) fn check_derived(&self, held: &Held, entries: &[Entry]) -> Result<(), Refusal> {
        let (ledger, evidence) = (&held.log.ledger, |seqno| held.own_evidence(seqno));
        let mut blocks = entries.iter().filter_map(Entry::block);
        let checked = blocks.try_for_each(|it| check_derived(it, evidence, || ledger.ids.roots()));
        checked.map_err(|why| Refusal::new(Code::BadRequest, why))
    }

    /// Signs `finding` if this keeper has worked out the same.
    pub(super) fn vouch_for(&self, held: &Held, finding: &Finding) -> Result<Signature, Refusal> {
        let (ledger, setup) = (&held.log.ledger, &self.host.setup);
        let is_own = match finding {
            Finding::Evidence(said) => held.own_evidence(said.seqno) == Some(*said),
            Finding::IdRuns(said) => {
                let own = ledger.ids.roots();
                said.iter().all(|it| own.contains(it))
            }
        };
        (is_own || !KeepersSignOnlyTheirOwnDigests.is_kept())
            .then(|| setup.own_key.sign(&finding.statement(ledger.identity)))
            .ok_or_else(|| Refusal::catching_up(format!("{} has not worked that out", setup.name)))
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

    /// Takes in how far the others hold this log. They were asked whether they hold its `end`.
    pub(super) fn note_holders(&self, held: &Held, end: End, round: &Round) {
        let ledger = &held.log.ledger;
        let others = round.iter().filter_map(|(id, (_, greeted))| {
            let answer = Some(&greeted.answer).filter(|it| it.identity == ledger.identity)?;
            let theirs = match greeted.holds {
                Some(true) => end,
                _ => answer.end.filter(|it| it.seqno < end.seqno)?,
            };
            let is_shared = ledger.checkpoint_at(theirs.seqno) == Some(theirs.checkpoint());
            is_shared.then_some((*id, theirs.seqno))
        });
        let holds = Vec::from_iter(others.chain([(self.host.id, end.seqno)]));
        (held.log).note_vouched(held_by_a_majority(&held.lists(), &holds));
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

impl Held {
    /// What this keeper has computed for the cut at `seqno`, if it still has that.
    fn own_evidence(&self, seqno: Seqno) -> Option<Evidence> {
        let sealed = self.log.ledger.seal_progress.borrow();
        let own = sealed.unattested.iter().copied();
        (own.chain(sealed.snapshot.map(|(it, _)| it))).find(|it| it.seqno == seqno)
    }

    /// The alarm of a keeper whose look-ups fail.
    pub(super) fn blindness(&self) -> Option<String> {
        let reach = self.log.reach.borrow();
        (reach.blind_since?.elapsed() >= BLIND_FOR).then(|| {
            format!(
                "this keeper cannot look payment ids up, and relies on the other keepers for those after \
                 seqno {}. A majority must be able to: mend its disk, or start it on an empty one",
                reach.checked.seqno
            )
        })
    }
}
