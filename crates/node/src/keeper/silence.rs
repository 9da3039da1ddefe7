//! What a keeper hears of the service, and its report when that falls silent.
//!
//! [`kedge_rules::keepers::unattended`] decides. This keeps the time, which says only when a recovery
//! starts: one that starts needlessly loses nothing.
//!
//! Invariant: time counts as silence only while the keeper runs, counts, and can be reached.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::OptionFuture;
use kedge_protocol::Refusal;
use kedge_protocol::keeper::{AgreeToChange, AwaitSilence, Awaited, Plea, Pulse, Silent};
use kedge_protocol::steps::Authority;
use kedge_rules::keepers::End;
use kedge_rules::keepers::unattended::{
    Challenges, Fenced, Lull, REOPENING, Recurrences, UNOPENED, Vigil, is_planned_stop,
    refutes_planned_stop,
};
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::{Code, Fingerprint, Lineage, Signed, Silence, Term};
use parking_lot::MutexGuard;
use tokio::time::{Instant, sleep, timeout};

use super::fellows::Round;
use super::following::is_automatic;
use super::{Held, Keeper, LONG_WAIT};

const TICK: Duration = Duration::from_millis(100);
/// A keeper that has not looked at the time for this long was paused.
const STALL: Duration = Duration::from_millis(400);
/// Replicas and spares ask all the time. If none has for this long, none could.
const OUT_OF_TOUCH: Duration = AwaitSilence::LONGEST.saturating_add(STALL);
/// A node that hears a leader this long after the keeper last did knows more than the keeper.
const IN_DOUBT_AFTER: Duration = Duration::from_millis(400);
/// How long these pleas hold, unless they are repeated.
const REOPENING_HOLDS: Duration = Duration::from_secs(1);
const HOLD_HOLDS: Duration = Duration::from_secs(5);
/// How long a keeper that stops waits to hear whether the others carry on.
const FAREWELL: Duration = Duration::from_millis(500);
/// More than any two lists have keepers.
const MOST_CHALLENGES: usize = 256;

/// Its times count from the keeper's start.
pub struct Signs {
    began: Instant,
    /// When this was last brought up to date.
    now: Duration,
    silent_since: Duration,
    /// When a replica or spare last called.
    called: Duration,
    /// When a leader last did. One that has lacked keepers for long calls without a pulse.
    fed: Duration,
    pulse: Option<Pulse>,
    /// When that came.
    pulsed: Duration,
    /// The replicas that were at work then, were stopped on purpose, and have not run since. Any other
    /// node's stop is no part of the service's, and that node may never return.
    stopped: BTreeSet<ReplicaId>,
    reopening_until: Duration,
    /// The nodes that have heard a leader during this silence, and how long their word holds.
    led_until: BTreeMap<Fingerprint, Duration>,
    /// The nodes whose disks are full or hang, and how long their word holds.
    unwritable_until: BTreeMap<ReplicaId, Duration>,
    held_until: Duration,
    challenges: Challenges,
    recurrences: Recurrences,
}

impl Signs {
    pub fn new() -> Self {
        let (now, silent_since, called, reopening_until, held_until) = Default::default();
        Self {
            began: Instant::now(),
            now,
            silent_since,
            called,
            pulse: None,
            pulsed: now,
            fed: now,
            stopped: BTreeSet::new(),
            reopening_until,
            led_until: BTreeMap::new(),
            unwritable_until: BTreeMap::new(),
            held_until,
            challenges: Challenges::default(),
            recurrences: Recurrences::default(),
        }
    }

    /// The keeper has gone on under another identity.
    pub fn forget(&mut self) {
        (self.pulse, self.stopped, self.led_until, self.held_until) = Default::default();
        self.silent_since = self.now;
    }

    pub fn note_automatic_recovery(&mut self) {
        self.recurrences.note(self.now);
    }

    /// Three keepers are cut off from everyone. When the links are back, a spare reaches them a moment
    /// before the leader does. They would report a silence that was their own.
    pub fn note_call(&mut self) {
        if self.now > std::mem::replace(&mut self.called, self.now) + OUT_OF_TOUCH {
            self.silent_since = self.now;
        }
    }

    pub fn is_fresh(&self, challenges: &[u64]) -> bool {
        self.challenges.is_fresh(self.now, challenges)
    }

    fn is_in_doubt(&self) -> bool {
        self.now >= self.silent_since + IN_DOUBT_AFTER
    }

    /// A leader loses only its links to the keepers, and hands over within seconds. A spare that hears
    /// no replica would meanwhile end the identity.
    fn note_whether_led(&mut self, node: Fingerprint, is_led: bool) {
        match is_led && self.is_in_doubt() {
            true => self.led_until.insert(node, self.now + REOPENING_HOLDS),
            false => self.led_until.remove(&node),
        };
    }

    fn reopen_for(&mut self, span: Duration) {
        self.reopening_until = self.reopening_until.max(self.now + span);
    }

    /// Four of seven disks are full. The replicas still answer each other, and would get 15 s to reopen.
    fn is_reopening(&self, held: &Held) -> bool {
        let holds = |until: &Duration| self.now < *until;
        let can_write = |id: &ReplicaId| !self.unwritable_until.get(id).is_some_and(holds);
        (self.led_until.values().chain([&self.reopening_until])).any(holds)
            && self.at_work(held).0.may_commit(can_write)
    }

    fn is_held(&self) -> bool {
        self.now < self.held_until
    }

    /// The voters, and those of them that were last at work.
    fn at_work(&self, held: &Held) -> (Quorum, BTreeSet<ReplicaId>) {
        match &self.pulse {
            Some(pulse) => (pulse.voters.clone(), pulse.present.clone()),
            None => {
                let voters = held.log.ledger.window.read().quorum();
                (voters.clone(), voters.voters())
            }
        }
    }

    /// Whether the replicas that were stopped on purpose leave no majority of those that were at work.
    fn is_planned_stop(&self, held: &Held) -> bool {
        let (voters, present) = self.at_work(held);
        !self.stopped.is_empty()
            && is_planned_stop(&voters, |id| {
                self.stopped.contains(id) || !present.contains(id)
            })
    }
}

impl Keeper {
    /// The signs as of now.
    pub(super) fn signs(&self) -> MutexGuard<'_, Signs> {
        let (stance, mut signs) = (self.stance(), self.signs.lock());
        let now = signs.began.elapsed();
        let unseen = now - std::mem::replace(&mut signs.now, now);
        let is_listening = stance.waking.counts() && self.held.load().is_some();
        if !is_listening || stance.note.is_stopped || signs.is_held() {
            signs.silent_since = now;
        } else if unseen > STALL {
            signs.silent_since += unseen;
        }
        signs
    }

    pub(super) async fn keep_time(&self) -> Infallible {
        loop {
            drop(self.signs());
            sleep(TICK).await;
        }
    }

    /// Takes a message of the leader's, with or without a sign of life.
    pub(super) async fn note_pulse(
        &self,
        held: &Held,
        pulse: Option<Pulse>,
    ) -> Result<(), Refusal> {
        let is_back = {
            let mut signs = self.signs();
            signs.note_call();
            signs.fed = signs.now;
            let Some(pulse) = pulse else { return Ok(()) };
            signs.silent_since = (signs.silent_since).max(signs.now.saturating_sub(pulse.age));
            signs.stopped.retain(|id| pulse.present.contains(id));
            (signs.pulse, signs.pulsed) = (Some(pulse), signs.now);
            signs.reopening_until = Duration::ZERO;
            self.stance().note.is_stopped && !signs.is_planned_stop(held)
        };
        if is_back && !self.stopping.is_cancelled() {
            self.change_note(|note, _| note.is_stopped = false).await?;
            self.note_any_planned_stop(held).await?;
        }
        Ok(())
    }

    pub(super) async fn hear_plea(
        &self,
        held: &Held,
        caller: Fingerprint,
        plea: Plea,
    ) -> Result<(), Refusal> {
        let is_last_back = {
            let (mut signs, id) = (self.signs(), ReplicaId::of(&caller));
            let was_stopped = signs.stopped.remove(&id);
            signs.unwritable_until.remove(&id);
            match plea {
                Plea::Unwritable => {
                    let until = signs.now + REOPENING_HOLDS;
                    signs.unwritable_until.insert(id, until);
                }
                Plea::Running => {}
                Plea::Reopening => signs.reopen_for(REOPENING_HOLDS),
                Plea::Held => signs.held_until = signs.now + HOLD_HOLDS,
                Plea::Stopping if signs.at_work(held).1.contains(&id) => {
                    _ = signs.stopped.insert(id)
                }
                Plea::Stopping => {}
            }
            let is_last_back = was_stopped && signs.stopped.is_empty() && signs.pulse.is_some();
            // Replicas that were stopped before these may be the next to start.
            if is_last_back && self.stance().note.is_stopped {
                signs.reopen_for(REOPENING);
            }
            is_last_back
        };
        // With three of seven down, two more are restarted cleanly, and cannot rejoin. Nobody means the
        // service to be stopped any longer, and yet it would never be recovered.
        if is_last_back && self.stance().note.is_stopped && !self.stopping.is_cancelled() {
            return self.change_note(|note, _| note.is_stopped = false).await;
        }
        self.note_any_planned_stop(held).await
    }

    async fn note_any_planned_stop(&self, held: &Held) -> Result<(), Refusal> {
        if self.stance().note.is_stopped || !self.signs().is_planned_stop(held) {
            return Ok(());
        }
        self.change_note(|note, _| note.is_stopped = true).await?;
        // The last of them came back while the note was being synced, and so found nothing to end.
        if self.signs().stopped.is_empty() && !self.stopping.is_cancelled() {
            self.change_note(|note, _| note.is_stopped = false).await?;
        }
        Ok(())
    }

    /// The whole service is stopped, the keepers first, so they hear no replica say so. Keepers and spares
    /// are started first, and would take the missing replicas for a disaster.
    ///
    /// A keeper whose stop leaves a majority at work is only being patched. One that has begun to stop
    /// answers nobody, so of all that stop together, no more than a minority can find that.
    pub(super) async fn note_own_stop(&self) {
        let Ok(held) = self.held(&self.identity()) else {
            return;
        };
        let vigil = self.vigil(&held);
        let unheard_for = {
            let signs = self.signs();
            (signs.pulse.as_ref()).map(|_| vigil.silent_for.min(signs.now - signs.fed))
        };
        let is_alive = unheard_for.is_some() && unheard_for < vigil.recover_after;
        if !is_alive || vigil.fenced != Fenced::No || self.host.has_failed() {
            return;
        }
        let greeting = self.greet_all(&held, held.log.end().checkpoint(), true);
        let round = timeout(FAREWELL, greeting).await.unwrap_or_default();
        let carries_on = |id: &ReplicaId| {
            (round.get(id)).is_some_and(|(_, it)| it.answer.counts && it.holds == Some(true))
        };
        if !held.lists().may_commit(carries_on) {
            let _as_after_a_crash = self.change_note(|note, _| note.is_stopped = true).await;
        }
    }

    pub(super) fn lull(&self, held: &Held) -> Option<Lull> {
        self.signs().pulse.as_ref()?;
        let vigil = self.vigil(held);
        match vigil.is_stopped {
            true => Some(Lull::Planned),
            false => vigil.due_in()?.is_zero().then_some(Lull::Unannounced),
        }
    }

    /// Ends a planned stop that the others have seen end. This keeper's log had that `end` as it asked.
    ///
    /// A keeper notes a planned stop, and is away while the service reopens and pays. After a power cut
    /// nobody remembers how the service fell silent, but the others' logs show that it went on.
    pub(super) async fn hear_of_lull(&self, held: &Held, end: End, round: &Round) {
        let identity = held.log.ledger.identity;
        let others = round.values().map(|(_, it)| it);
        let others = others.filter(|it| it.answer.identity == identity);
        let saw = Vec::from_iter(others.clone().filter_map(|it| it.lull));
        let has_gone_on = (others.filter_map(|it| it.released)).any(|it| it.seqno > end.seqno);
        let is_over = self.stance().note.is_stopped && {
            let signs = &mut *self.signs();
            let is_cut_off = signs.pulse.is_none() || signs.now > signs.pulsed + OUT_OF_TOUCH;
            let has_missed_it = signs.pulse.is_none() && signs.stopped.is_empty();
            let is_over = has_gone_on && is_cut_off || has_missed_it && refutes_planned_stop(&saw);
            if is_over {
                (signs.pulse, signs.stopped) = Default::default();
            }
            is_over
        };
        if is_over {
            let _failure_stops_the_node = self.change_note(|note, _| note.is_stopped = false).await;
        }
    }

    fn vigil(&self, held: &Held) -> Vigil {
        let recover_after = held.log.reach.borrow().newest_directory().recover_after();
        let ((answer, stance), signs) = (self.answer(|| None), self.signs());
        let was_automatic =
            |it: &Lineage| it.links.last().is_some_and(|link| is_automatic(it, link));
        let is_unopened = held.log.end().entry.term == Term(0)
            && (stance.note.lineage.iter())
                .any(|it| it.certificate == self.anchor.load().pem() && was_automatic(it));
        Vigil {
            recover_after: recover_after.or(is_unopened.then_some(UNOPENED)),
            recurrences: signs.recurrences.count(signs.now),
            counts: answer.counts,
            silent_for: signs.now - signs.silent_since,
            is_reopening: signs.is_reopening(held),
            is_held: signs.is_held(),
            is_stopped: stance.note.is_stopped,
            fenced: stance.note.standing.fenced(),
        }
    }

    /// Why no recovery would start by itself, although the directory asks for that, and whether that is
    /// cause for an alarm.
    pub(super) fn why_it_reports_nothing(&self, held: &Held) -> Option<(String, bool)> {
        let vigil = self.vigil(held);
        let why = match (vigil.is_held, vigil.is_stopped) {
            (true, _) => "while a replica or spare runs with --hold",
            (_, true) => "until the service has opened again, since it was stopped on purpose",
            _ => return None,
        };
        let signs = self.signs();
        let is_alarming = vigil.is_held || signs.now > signs.pulsed + LONG_WAIT;
        (vigil.recover_after).map(|_| (format!("no recovery starts by itself {why}"), is_alarming))
    }

    /// Answers at the instant that a report is due.
    pub(super) async fn await_silence(
        &self,
        caller: Fingerprint,
        identity: Fingerprint,
        AwaitSilence { challenges, is_led }: AwaitSilence,
    ) -> Result<Awaited, Refusal> {
        check_bounded(&challenges)?;
        self.held_for_node(&identity, &caller)?;
        self.signs().note_whether_led(caller, is_led);
        let (is_fresh, began) = (self.signs().is_fresh(&challenges), Instant::now());
        let silent = loop {
            let (news, held) = (self.changed.notified(), self.held(&identity)?);
            let (vigil, left) = (
                self.vigil(&held),
                AwaitSilence::LONGEST.saturating_sub(began.elapsed()),
            );
            let due_in = vigil.due_in().unwrap_or(Duration::MAX);
            if is_fresh && due_in.is_zero() {
                let is_fenced = vigil.fenced != Fenced::No;
                break Some(
                    self.report_silence(Silence {
                        identity,
                        challenges,
                        is_fenced,
                    })
                    .await?,
                );
            }
            let asks_back = is_led && began.elapsed() >= TICK && self.signs().is_in_doubt();
            if !is_fresh || left.is_zero() || asks_back {
                break None;
            }
            let lapse = match vigil.is_reopening || is_led {
                true => TICK,
                false => left,
            };
            let _either_way = timeout(left.min(due_in).min(lapse), news).await;
        };
        Ok(self.awaited(&*self.held(&identity)?, silent))
    }

    /// Lets the leader fence as a silence would, if the operators have named other keepers.
    pub(super) async fn agree_to_change(
        &self,
        held: &Held,
        AgreeToChange { challenges }: AgreeToChange,
    ) -> Result<Awaited, Refusal> {
        check_bounded(&challenges)?;
        let is_fresh = self.signs().is_fresh(&challenges);
        let agrees =
            is_fresh && held.calls_for_other_keepers() && self.vigil(held).allows_a_change();
        let word = agrees.then_some(Silence {
            identity: held.log.ledger.identity,
            challenges,
            is_fenced: false,
        });
        let silent = OptionFuture::from(word.map(|word| self.report_silence(word))).await;
        Ok(self.awaited(held, silent.transpose()?))
    }

    fn awaited(&self, held: &Held, silent: Option<Silent>) -> Awaited {
        let random = || u64::from_le_bytes((self.host.setup.entropy)().as_chunks().0[0]);
        let vigil = self.vigil(held);
        let is_unattended = vigil.recover_after.is_some() && vigil.fenced != Fenced::ByOperators;
        let signs = &mut *self.signs();
        let challenge = signs.challenges.issue(signs.now, random);
        Awaited {
            challenge,
            silent,
            is_unattended,
        }
    }

    async fn report_silence(&self, silence: Silence) -> Result<Silent, Refusal> {
        let held = self.until_held(&silence.identity).await?;
        let look = self.report(&held, &BTreeSet::new()).await?;
        let fenced_by = match (self.stance().note.standing.ending.as_ref()).map(|it| &it.authority)
        {
            Some(Authority::Silence { reports, .. }) => reports.clone(),
            _ => Vec::new(),
        };
        Ok(Silent {
            word: Signed::by(&self.host.setup.own_key, silence),
            fenced_by,
            look,
            last_step: self.runner_idle_for(),
        })
    }
}

fn check_bounded(challenges: &[u64]) -> Result<(), Refusal> {
    (challenges.len() <= MOST_CHALLENGES)
        .then_some(())
        .ok_or_else(|| Refusal::new(Code::BadRequest, "too many challenges"))
}
