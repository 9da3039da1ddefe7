//! Gets a suspect replica cleared: by a leader's word if there is one, or else by a roll call.
//!
//! The decisions are those of [`kedge_rules`]; this only carries the messages, and keeps the time.

use std::collections::BTreeSet;
use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::{CallRoll, Confirm, Request, Roll, Vouch};
use kedge_rules::clearance::{Candidacy, Clearance};
use kedge_rules::discard::{self, Finding};
use kedge_rules::marks::Marks;
use kedge_rules::roll_call::reopening::{self, Reopening};
use kedge_rules::roll_call::{self, Verdict};
use kedge_store::{EntryId, ReplicaId};
use kedge_tasks::offload;
use kedge_trust::{Code, Fingerprint};
use tokio::time::{Instant, sleep};

use super::abstaining::{Abstention, has_won_in_vain};
use super::campaign::{Deferred, PATIENCE};
use super::roll::{self, RollWatch, Rolls, SYNC_TIMEOUT};
use super::{campaign, loss, lost_operators, planned_stop};
use crate::engine::{Ending, Engine};
use crate::replica::{Phase, Replica, Running};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A permit or a leader's word lapses when no leader has been heard for this long.
const SILENCE: Duration = Duration::from_secs(2);
/// Machines that get their power back together start within about this time. A roll call does not go
/// ahead without some of them until the last of the others has been up so long, restoring meanwhile.
const START_SPREAD: Duration = Duration::from_millis(500);
/// No roll call begins this soon after a promise to another, which is probably still under way.
const ROLL_CALL_TIME: Duration = Duration::from_millis(500);

/// How often the commit point is marked, while it moves.
const MARK_INTERVAL: Duration = Duration::from_secs(1);

const CATCHING_UP: &str = "this replica is catching up with the leader";
const ROLLED_BACK: &str = "the replicas' disks were rolled back. Unless a recovery finds all that \
    they had acknowledged since, have the banks reconcile";
const WAY_ON: &str =
    "Start them, or mend the links to them; if their disks are lost, run a recovery";

pub fn fenced(identity: &Fingerprint) -> Refusal {
    Refusal::recovering(format!(
        "a recovery has ended identity {identity}. If it has finished, put the new certificate in \
         this replica's service.pem; if it was interrupted, run the same recover command again"
    ))
}

/// Runs as long as the engine does, until a loss is known, or until the replica resigns, which takes a
/// new engine. The replica that is `first` in a new epoch calls its roll at once.
pub async fn run(replica: &Replica, running: &Running, first: bool) {
    let clearing = Clearing {
        replica,
        running,
        engine: &running.engine,
        identity: running.engine.core.identity,
    };
    tokio::select! {
        biased;
        () = clearing.seek(first) => {}
        () = clearing.clear() => {}
        () = clearing.mark_progress() => {}
        () = lost_operators::run(&running.engine) => {}
        () = loss::settle_doubts(replica, running) => {}
    }
}

struct Clearing<'a> {
    replica: &'a Replica,
    running: &'a Running,
    engine: &'a Engine,
    identity: Fingerprint,
}

impl Clearing<'_> {
    fn clearance(&self) -> Clearance {
        self.engine.core.clearance()
    }

    fn change(&self, change: impl FnOnce(Clearance) -> Clearance) {
        self.replica.host.change_clearance(self.identity, change);
    }

    /// Opens the replica each time that it comes to hold the entry that clears it.
    async fn clear(&self) {
        let mut applied = self.engine.core.applied.subscribe();
        let mut changes = self.replica.host.watch_clearance();
        let mut is_open = false;
        loop {
            changes.mark_unchanged();
            let (clearance, entry) = (self.clearance(), applied.borrow_and_update().entry);
            let held =
                |clearance: Clearance| entry.map_or(clearance, |entry| clearance.hold(entry));
            is_open &= clearance == Clearance::Cleared;
            if !is_open && held(clearance) == Clearance::Cleared {
                // One that was cleared all along may be passing through older entries again.
                if clearance != Clearance::Cleared
                    && let Err(refusal) = lost_operators::review(self.engine).await
                {
                    return self.replica.host.fail(refusal);
                }
                if let Err(refusal) = self.note_open().await {
                    return self.replica.host.fail(refusal);
                }
                self.change(held);
                is_open = self.clearance() == Clearance::Cleared;
                self.engine.allow_elections(is_open);
                if let Some(running) = self.replica.running() {
                    self.replica.enter(Phase::of(running));
                }
                let now = (self.replica.host.setup.clock)().millis() as f64 / 1000.0;
                self.replica.lasting.lock().open_since.get_or_insert(now);
                tracing::info!("open under identity {}", self.identity);
            }
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                _ = applied.changed(), if !is_open => {}
            }
        }
    }

    /// Keeps a recent commit point beside the key. It only ever holds a roll call or a recovery back,
    /// so payments never wait for it. A change of the operators is marked at once.
    async fn mark_progress(&self) {
        let identity = self.identity;
        let operators = || self.replica.host.operators.noted();
        let mut noted = operators();
        loop {
            let since = Instant::now();
            while since.elapsed() < MARK_INTERVAL && operators() == noted {
                sleep(POLL_INTERVAL).await;
            }
            noted = operators();
            let (host, applied) = (
                self.replica.host.clone(),
                self.engine.core.applied.borrow().entry,
            );
            let committed = self.engine.commit_checkpoint();
            if let Some(entry) = applied.filter(|_| applied > host.marks.reached(&identity))
                && let Err(why) =
                    offload(move || host.marks.note_reached(identity, (entry, committed))).await
            {
                tracing::warn!("cannot mark the commit point: {why}");
            }
        }
    }

    /// Notes durably that the disk counts and the identity has opened, and destroys older keys.
    async fn note_open(&self) -> Result<(), Refusal> {
        self.engine.flush().await?;
        let peers = self.engine.follow_directory();
        self.replica.host.peers.lock().recovery_is_over();
        let (core, identity) = (self.engine.core.clone(), self.identity);
        let committed = self.engine.commit_checkpoint();
        offload(move || {
            // Every disk was put back on purpose. The old history's mark may have a later term than
            // the new one reaches for long, and would hold up every roll call until then.
            let applied = core.applied.borrow().entry;
            if let Some(entry) = applied.filter(|_| applied < core.host.marks.reached(&identity)) {
                core.host.marks.note_reached(identity, (entry, committed))?;
            }
            // A drill retires nothing: the identity that it copied serves on.
            let links =
                (core.chain.links().iter()).filter(|link| !link.claims().completeness.is_drill());
            let ancestors = links.map(|link| link.claims().previous.fingerprint());
            core.host.durable_state.update(|durable_state| {
                durable_state.open(identity, ancestors);
                durable_state.peers = peers.or(durable_state.peers.take());
            })?;
            Ok(core.host.setup.vault.keep_only(&identity)?)
        })
        .await
    }

    /// Whenever no leader is at work here, finds one or helps to make one.
    async fn seek(&self, mut first: bool) {
        let (mut seen, mut since) = (self.clearance(), Instant::now());
        let (mut watch, mut leader_checked) = (None, Instant::now());
        let (mut deferred, mut explained) = (Deferred::default(), Instant::now());
        let mut abstention = Abstention::default();
        while self
            .replica
            .host
            .durable_state
            .get()
            .loss(&self.identity)
            .is_none()
        {
            let clearance = self.clearance();
            if clearance != seen {
                (seen, since) = (clearance, Instant::now());
            }
            let patience = match clearance {
                Clearance::Permitted(_) => SILENCE + self.engine.time_for_a_vote(),
                _ => SILENCE,
            };
            let is_renewed = matches!(clearance, Clearance::Permitted(_))
                && self.engine.promised_ago().is_some_and(|ago| ago < patience);
            let is_abandoned = since.elapsed() > patience
                && !is_renewed
                && (!self.engine.is_led(SILENCE)
                    || self
                        .is_misled(
                            &mut leader_checked,
                            watch.as_ref().map(|watch: &RollWatch| &watch.rolls),
                        )
                        .await);
            if !is_abandoned && !matches!(clearance, Clearance::Suspect | Clearance::Promised) {
                (watch, first) = (None, first && clearance != Clearance::Cleared);
                abstention = Abstention::default();
                if clearance != Clearance::Cleared && since.max(explained).elapsed() > SILENCE {
                    if since.elapsed() > PATIENCE
                        && has_won_in_vain(self.replica, self.engine).await
                    {
                        tracing::info!("this replica reaches too few keepers, and resigns");
                        return self.change(|_| Clearance::Suspect);
                    }
                    self.replica.wait_because(self.waiting_for_release().await);
                    explained = Instant::now();
                }
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let own = self.engine.candidacy();
            let won =
                (own.replica == self.replica.host.id && self.engine.is_leading()).then_some(own);
            self.change(|now| {
                if now == clearance {
                    now.lapse(won)
                } else {
                    now
                }
            });
            let looking = watch.get_or_insert_with(|| RollWatch::new(self.replica, self.identity));
            looking.next().await;
            let has_heard_all = looking.has_heard_all();
            if self
                .act_on(
                    &looking.rolls,
                    (has_heard_all, first),
                    (&mut deferred, &mut abstention),
                )
                .await
            {
                watch = None;
                if self.clearance() == clearance {
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
    }

    /// Whether the leader says that it has lost its majority. Its heartbeats still arrive then, yet
    /// this replica may be the one that has to call the roll. A good answer is trusted for a while.
    async fn is_misled(&self, checked: &mut Instant, rolls: Option<&Rolls>) -> bool {
        let leader = self.engine.leader().filter(|_| !self.engine.is_leading());
        let Some(leader) = leader.filter(|_| checked.elapsed() > SILENCE) else {
            return false;
        };
        let is_misled = match rolls.and_then(|rolls| rolls.get(&ReplicaId::of(&leader.key))) {
            Some((_, roll)) => !roll.leading,
            None => {
                let (connection, call) = (
                    self.replica.host.connection(&leader),
                    CallRoll.under(self.identity),
                );
                connection
                    .ask(&call, self.replica.roll_timeout())
                    .await
                    .is_ok_and(|roll| !roll.leading)
            }
        };
        if !is_misled {
            *checked = Instant::now();
        }
        is_misled
    }

    /// Returns whether it called on anyone, which leaves the answers out of date.
    async fn act_on(
        &self,
        rolls: &Rolls,
        (has_heard_all, first): (bool, bool),
        (deferred, abstention): (&mut Deferred, &mut Abstention),
    ) -> bool {
        let host = &self.replica.host;
        if let Some(known) = rolls.values().find_map(|(_, roll)| roll.loss.clone()) {
            host.note_loss(self.identity, known).await;
            return true;
        }
        if let Some((leader, roll)) = roll::leader(rolls, |roll| roll.leading) {
            self.follow(leader, roll).await;
            return true;
        }
        if let Some((leader, roll)) = roll::leader(rolls, |roll| roll.elected)
            && self.resume(leader, roll).await
        {
            return true;
        }
        let own = self.replica.answer_roll(&self.identity);
        let answers = roll::presences(rolls, (host.id, own.presence.clone()));
        let everyone = || rolls.values().map(|(_, roll)| roll).chain([&own]);
        let marks = roll::marks(rolls, (host.id, &own));
        let is_behind_mark = !self.engine.may_promise(roll_call::furthest(&answers));
        let is_under_way =
            everyone().any(|roll| roll.promised_ago.is_some_and(|ago| ago < ROLL_CALL_TIME));
        let (mut verdict, mut passed) = (roll_call::decide(&answers), BTreeSet::new());
        while let Verdict::Call { candidacy, .. } = verdict
            && candidacy.replica != host.id
            && deferred.is_in_vain(self.engine, candidacy.replica, is_under_way)
        {
            passed.insert(candidacy.replica);
            match roll_call::pass_over(&answers, &passed) {
                Some(call) => verdict = call,
                None => break,
            }
        }
        let reopening = match verdict {
            Verdict::Call { candidacy, .. } => {
                reopening::judge(candidacy.replica, &answers, &marks, || {
                    lost_operators::are_not_in_log(self.engine, everyone())
                })
            }
            _ => Reopening::Whole,
        };
        let reason = match verdict {
            Verdict::Fenced => fenced(&self.identity),
            _ if is_behind_mark => Refusal::catching_up(
                "this disk was rolled back to before a change of the replicas, and no replica that \
                 answers has that change. Start today's replicas, and check that this one can reach \
                 them; if their disks are lost, run a recovery",
            ),
            _ if reopening == Reopening::WaitForOthers => Refusal::catching_up(format!(
                "disks were rolled back, and no replica that could lead has all that was committed. \
                 This one waits for the others. {WAY_ON}"
            )),
            _ if reopening == Reopening::NeedsRecovery => {
                if !host.alarms().iter().any(|raised| raised == ROLLED_BACK) {
                    host.alarm(ROLLED_BACK.into());
                }
                Refusal::recovering(
                    "every disk was rolled back to before the replicas last noted the operators, so \
                     the ledger may list a key that was revoked since. Put back later disks, or run \
                     a recovery, which keeps today's operators",
                )
            }
            Verdict::Call {
                candidacy,
                all_present,
            } => {
                let is_new = roll_call::is_new_epoch(&answers);
                let first = first && is_new;
                // A recovery has told one replica to call this roll, and a rival would void its votes.
                let is_anothers = is_new && self.engine.core.ledger.head.epoch.0 > 0;
                let may_come = (!all_present || is_anothers)
                    && everyone().any(|roll| roll.serving_for < START_SPREAD);
                let is_due = first || (candidacy.replica == host.id && !may_come && !is_under_way);
                if is_due && !is_new && abstention.lasts(self.engine, rolls).await {
                    self.replica.wait_because(Refusal::catching_up(
                        "this replica reaches too few keepers, and lets another lead if one can",
                    ));
                    return false;
                }
                if is_due && (is_new || self.is_unrecovered().await) {
                    let own = Candidacy {
                        replica: host.id,
                        ..marks.raise(candidacy)
                    };
                    let heeded = match reopening {
                        // Keepers hold all that was acknowledged, and keep the service closed if this log lacks any.
                        Reopening::RolledBack => Marks::default(),
                        _ => marks,
                    };
                    campaign::run(self.engine, own, rolls, &heeded).await;
                }
                return is_due;
            }
            _ if !has_heard_all => return false,
            Verdict::NotNeeded => self.waiting_for_leader(rolls, &own),
            Verdict::WaitFor(missing) => Refusal::recovering(format!(
                "the roll call needs one more than a majority with their disks, and waits for: {}. \
                 {WAY_ON}",
                self.names_of(&missing)
            )),
        };
        self.replica.wait_because(reason);
        false
    }

    /// Whether this replica may stand, after a look for a recovery of its identity.
    async fn is_unrecovered(&self) -> bool {
        let term = self.engine.term();
        !self.replica.look_for_recovery(Duration::ZERO).await && self.engine.term() == term
    }

    /// A leader is at work, and the entry that will clear this replica has yet to be applied.
    async fn waiting_for_release(&self) -> Refusal {
        let asked = async {
            let leader = self.engine.leader().filter(|_| !self.engine.is_leading())?;
            let call = Confirm(Default::default()).under(self.identity);
            let connection = self.replica.host.connection(&leader);
            let refusal = connection
                .ask(&call, self.replica.roll_timeout())
                .await
                .err()?;
            (refusal.is(Code::NoLeader) && refusal != Refusal::no_leader()).then_some(refusal)
        };
        Refusal::catching_up(match self.engine.shortfall().or(asked.await) {
            Some(shortfall) => format!("nothing can be applied: {}", shortfall.message),
            None => CATCHING_UP.into(),
        })
    }

    /// Silent replicas are presumed to be electing a leader, but in the worst disasters they are gone.
    fn waiting_for_leader(&self, rolls: &Rolls, own: &Roll) -> Refusal {
        let (quorum, own_id) = (self.engine.log_summary().quorum, self.replica.host.id);
        let answer = |id: &ReplicaId| {
            rolls
                .get(id)
                .map(|(_, roll)| roll)
                .or((*id == own_id).then_some(own))
        };
        let mut silent = quorum.voters();
        silent.retain(|id| answer(id).is_none());
        let silent = self.names_of(&silent);
        if quorum.may_elect(|id| answer(id).is_some_and(Roll::is_cleared)) {
            let waits = "this replica is waiting for a leader to vouch for it";
            return Refusal::catching_up(match silent.is_empty() {
                true => waits.into(),
                false => format!("{waits}. If that lasts, mend its links to: {silent}"),
            });
        }
        if !quorum.may_elect(|id| answer(id).is_some()) {
            return Refusal::catching_up(format!(
                "no leader is possible among the replicas that answer, so this one waits for: {silent}. {WAY_ON}"
            ));
        }
        let mut suspect = quorum.voters();
        suspect.retain(|id| answer(id).is_some_and(|roll| !roll.is_cleared()));
        Refusal::catching_up(format!(
            "the replicas that answer take no payments by themselves. They are a majority, but {} \
             restarted without a planned stop under the present leader, and a disk may be rolled back \
             in a crash, so no such replica votes until the others commit without it. This one waits \
             for: {silent}. Start them, or mend the links to them; if they are gone, run a recovery, \
             which loses nothing that the keepers hold, but changes the certificate",
            self.names_of(&suspect)
        ))
    }

    fn names_of(&self, ids: &BTreeSet<ReplicaId>) -> String {
        let members = self.engine.membership().members;
        let mut names: Vec<_> = ids
            .iter()
            .filter_map(|id| Some(members.get(id)?.name.as_str()))
            .collect();
        names.sort_unstable();
        names.join(", ")
    }

    /// Asks the leader to commit an entry without this replica.
    async fn follow(&self, leader: &Member, roll: &Roll) {
        let finding = loss::compare(self.replica, self.running, leader, roll.presence.term).await;
        let own = self.engine.log_summary();
        if roll
            .sealed
            .is_some_and(|(_, sealed)| discard::is_far_behind(own.seqno, sealed))
        {
            if discard::may_set_aside(own.counts, finding) {
                self.engine.core.end(Ending::Behind);
            }
            return;
        }
        if self.clearance() != Clearance::Suspect
            || finding == Some(Finding::Lacking)
            || self.resume(leader, roll).await
        {
            return;
        }
        let (connection, call) = (
            self.replica.host.connection(leader),
            Vouch.under(self.identity),
        );
        match connection.ask(&call, SYNC_TIMEOUT).await {
            Ok(barrier) => self.take_word(barrier),
            Err(refusal) => self
                .replica
                .wait_because(Refusal::catching_up(refusal.message)),
        }
    }

    /// Returns whether the leader knows this replica's planned stop. It has then vouched for it.
    async fn resume(&self, leader: &Member, roll: &Roll) -> bool {
        if self.clearance() != Clearance::Suspect || roll.presence.term != self.engine.term() {
            return false;
        }
        let redeemed = planned_stop::redeem(self.engine, leader).await;
        let entry = redeemed.and_then(Result::ok);
        entry.inspect(|entry| self.take_word(*entry)).is_some()
    }

    fn take_word(&self, barrier: EntryId) {
        self.change(|clearance| clearance.vouch(barrier));
        self.replica.wait_because(Refusal::catching_up(CATCHING_UP));
    }
}
