//! A keeper's rounds among the others: it greets them to wake, and goes on doing so slowly, to learn
//! that it lags, is on a branch, or has missed a recovery.
//!
//! [`kedge_rules::keepers::Waking`] decides. This carries the messages and keeps the time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kedge_books::Member;
use kedge_peer::Version;
use kedge_protocol::keeper::{AskPast, Ending, Greet, Greeted};
use kedge_protocol::steps::{Authority, KeptSuccessor};
use kedge_protocol::{Refusal, Request};
use kedge_rules::keepers::{Disk, End, Fenced, Heard, settled};
use kedge_store::ReplicaId;
use kedge_tasks::gather;
use kedge_trust::{Checkpoint, Fingerprint};
use tokio::time::{sleep, timeout};

use super::load::LogSource;
use super::note::Stance;
use super::{Held, Keeper};

const INTERVAL: Duration = Duration::from_millis(500);
/// The same for a keeper that does not count yet.
const WAKING_INTERVAL: Duration = Duration::from_millis(50);
/// Rounds are at least this far apart, however the keeper is stirred.
const LEAST_INTERVAL: Duration = Duration::from_millis(5);
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the rest have to answer, once a majority of the others has.
const GRACE: Duration = Duration::from_millis(100);

/// The replies of one round.
pub type Round = BTreeMap<ReplicaId, (Member, Greeted)>;

impl Keeper {
    /// Stores another keeper's start, and only then says how this one stands.
    pub(super) async fn be_greeted(
        &self,
        caller: Fingerprint,
        greet: Greet,
    ) -> Result<Greeted, Refusal> {
        let (held, caller) = (self.held(&self.identity())?, ReplicaId::of(&caller));
        if self.stance().note.standing.starts.of(&caller) < greet.start {
            (self.change_note(move |note, _| note.standing.greet(caller, greet.start))).await?;
        }
        let (answer, stance) = self.answer_for(&held)?;
        let sealed = held.log.ledger.window.read().sealed_end();
        let sealed = sealed.map(|(_, seqno)| seqno).unwrap_or_default();
        Ok(Greeted {
            answer,
            ending: stance.note.standing.ending.clone(),
            released: held.log.released_end(),
            sealed,
            lull: self.lull(&held),
            holds: held.holds_at_hand(greet.point).await,
        })
    }

    /// Runs until the keeper's log must give way to another.
    pub(super) async fn keep_up(&self, held: &Arc<Held>) -> LogSource {
        let (mut before, mut may_hurry) = (Round::new(), false);
        let mut last_end = None;
        loop {
            let end = held.log.end();
            if last_end.replace(end) == Some(end) && held.log.released_end() == Some(end) {
                // After a restart, nothing else would show that a rival of this block is dead.
                let noting =
                    self.change_note(move |note, _| note.released = Some(end.checkpoint()));
                let _failure_stops_the_node = noting.await;
            }
            // A keeper on a branch makes a quick majority useless, so every other round waits for all.
            may_hurry = !may_hurry || self.stance().waking.counts();
            let round = self.greet_all(held, end.checkpoint(), may_hurry).await;
            self.note_holders(held, end, &round);
            self.witness(held, end, &round).await;
            self.fetch_what_waits(held, &round).await;
            self.hear_of_lull(held, end, &round).await;
            let elsewhere = self.hear(held, round.clone()).await;
            self.follow(elsewhere).await;
            // What was released a round ago and is not here yet, the leader is not bringing.
            let is_waking = !self.stance().waking.counts() && held.expects(&self.host.id);
            self.catch_up(held, if is_waking { &round } else { &before })
                .await;
            self.try_to_wake(held, &round).await;
            if let Some(source) = self.better_log(held, end, &round).await {
                return source;
            }
            before = round;
            sleep(LEAST_INTERVAL).await;
            let interval = if is_waking { WAKING_INTERVAL } else { INTERVAL };
            let _either_way = timeout(interval, self.stirred.notified()).await;
        }
    }

    /// Greets the others, asking whether they hold `point`.
    pub(super) async fn greet_all(&self, held: &Held, point: Checkpoint, may_hurry: bool) -> Round {
        let start = self.stance().note.standing.start();
        let (identity, greet) = (held.log.ledger.identity, Greet { start, point });
        let ask = async |fellow: Member| {
            let connection = self.host.connection(&fellow);
            let greeted = self.greet(&connection, identity, greet).await;
            if greeted.as_ref().is_err_and(|why| !why.is_silence()) {
                self.introduce_to(&connection).await;
            }
            (connection.id(), greeted.map(|greeted| (fellow, greeted)))
        };
        let others = held.lists().without(&self.host.id);
        let is_enough = |round: &Round| may_hurry && others.may_elect(|id| round.contains_key(id));
        let asked = Vec::from_iter(self.fellows().into_iter().map(ask));
        let mut round = gather(asked, is_enough, GRACE).await.answers;
        round.retain(|id, (_, greeted)| greeted.answer.keeper == *id);
        round
    }

    /// Takes in the replies, and gives the keepers that have gone on under another identity.
    pub(super) async fn hear(&self, held: &Held, round: Round) -> Vec<Member> {
        let mut round = self.without_revoked_fences(held, round).await;
        let withdrawal = self.check_withdrawals(held, &mut round).await;
        let parent_end = |successor: &KeptSuccessor| Checkpoint::of(&successor.opening.head.start);
        let mut held_ends = BTreeSet::new();
        for (_, greeted) in round.values() {
            if let Some(ending) = &greeted.ending
                && let Some((_, successor)) = &ending.fence.record
                && held.holds(parent_end(successor)).await == Some(true)
            {
                held_ends.insert(parent_end(successor));
            }
        }
        let hearing = self.change_stance(
            move |Stance {
                      note,
                      proofs,
                      waking,
                  }| {
                proofs.withdrawal = withdrawal.or(proofs.withdrawal.take());
                let was_suspended = note.standing.fenced() == Fenced::ByOperators;
                let is_elsewhere = |(_, it): &(Member, Greeted)| {
                    let (standing, ending) = (&mut note.standing, it.ending.as_ref());
                    let holds_log_of = |successor: &_| held_ends.contains(&parent_end(successor));
                    waking.hear(standing, &it.answer, ending, holds_log_of) == Heard::Elsewhere
                };
                let elsewhere = round.into_values().filter(is_elsewhere);
                let elsewhere = elsewhere.map(|(fellow, _)| fellow).collect();
                // Whoever withdraws a recovery wants the nodes to finish it.
                note.is_stopped &= !was_suspended || note.standing.fenced() == Fenced::ByOperators;
                elsewhere
            },
        );
        hearing.await.unwrap_or_default()
    }

    /// Leaves out the keepers that were fenced by a key which is no operator's, even by their own logs.
    ///
    /// A keeper that is cut off misses a revocation, and that operator fences it. If its answer were
    /// taken, each restart would copy the fence, until the service was closed.
    async fn without_revoked_fences(&self, held: &Held, mut round: Round) -> Round {
        let is_unknown = |it: &Ending| matches!(&it.authority, Authority::Operator { key, .. } if !self.is_operator(key));
        let is_suspect = |greeted: &Greeted| {
            greeted.answer.identity == held.log.ledger.identity
                && greeted.ending.as_ref().is_some_and(is_unknown)
        };
        let is_waking = !self.stance().waking.counts();
        for (fellow, greeted) in round.values() {
            if let Some(end) = greeted
                .answer
                .end
                .filter(|_| is_waking && is_suspect(greeted))
            {
                self.fetch(held, fellow, end).await;
            }
        }
        round.retain(|_, (_, greeted)| !is_suspect(greeted));
        round
    }

    /// Syncs the ends that the others showed until the keeper counts. The commonest come first, so
    /// that it takes no lone branch that it could do without.
    async fn try_to_wake(&self, held: &Held, round: &Round) {
        let (stance, mut synced) = (self.stance(), BTreeSet::new());
        if stance.waking.counts() {
            return;
        }
        let mut ends = Vec::from_iter(stance.waking.ends());
        let showing = |end| stance.waking.ends().filter(|(_, it)| *it == end).count();
        ends.sort_by_key(|(_, end)| (Reverse(showing(*end)), *end));
        for (id, end) in ends {
            let is_listed = held.lists().contains(&id) && held.expects(&self.host.id);
            if let Some((fellow, _)) = round.get(&id).filter(|_| is_listed) {
                self.fetch(held, fellow, end).await;
            }
            let is_held = held.holds_at_hand(end.checkpoint()).await == Some(true);
            synced.extend(is_held.then(|| end.checkpoint()));
            if let Disk::Owes(rival) = stance.note.standing.disk {
                synced.extend((held.holds(rival).await == Some(true)).then_some(rival));
            }
            if !is_held {
                let (fellow, greeted) = round.get(&id).map(|(a, b)| (a, b)).unzip();
                let mut is_void = self
                    .is_void(held, (fellow, end), held.released_before)
                    .await;
                if is_void != Some(true) && greeted.is_some_and(|it| it.holds == Some(false)) {
                    let point = self.settled_point(held, round).await;
                    is_void = self.is_void(held, (fellow, end), point).await;
                }
                let noting = self.change_note(move |note, waking| {
                    // A log that was copied has only its donor's word for what is released.
                    match is_void == Some(true) && note.standing.disk == Disk::Whole {
                        true => waking.pass_over(&id, end),
                        false => waking.forget(&id),
                    }
                });
                let _failure_stops_the_node = noting.await;
            }
            if self.wake(held, synced.clone()).await {
                return;
            }
        }
        // Keepers that were heard under an earlier identity show no end.
        if !self.wake(held, synced).await {
            self.wait_because(self.why_it_waits(held, round));
        }
    }

    /// How far a majority, of those in `round` and this keeper, stands by this log.
    async fn settled_point(&self, held: &Held, round: &Round) -> Option<Checkpoint> {
        let (ledger, lists) = (&held.log.ledger, held.lists());
        let call = &AskPast.under(ledger.identity);
        let ask = async |(fellow, _): &(Member, Greeted)| {
            let connection = self.host.connection(fellow);
            (connection.version().await.ok()? >= Version::V4).then_some(())?;
            let reply = connection.ask(call, CALL_TIMEOUT).await.ok();
            reply.filter(|(answer, _)| answer.keeper == connection.id())
        };
        let replies = join_all(Vec::from_iter(round.values().map(ask))).await;
        let (answer, stance) = self.answer(|| Some(held.log.end()));
        let end = answer.end?;
        let own = (answer, stance.proofs.past.clone());
        let replies = Vec::from_iter(replies.into_iter().flatten().chain([own]));
        settled(ledger.identity, &lists, &replies, |it| {
            it.seqno <= end.seqno && ledger.checkpoint_at(it.seqno) == Some(*it)
        })
    }

    /// Whether the `end` of `fellow` comes before, or parts from, a `point` that has no released rival.
    async fn is_void(
        &self,
        held: &Held,
        (fellow, end): (Option<&Member>, End),
        point: Option<Checkpoint>,
    ) -> Option<bool> {
        let (start, point) = (self.stance().note.standing.start(), point?);
        if end.seqno <= point.seqno {
            return Some(true);
        }
        let call = Greet { start, point }.under(held.log.ledger.identity);
        let greeted = self.host.connection(fellow?).ask(&call, CALL_TIMEOUT).await;
        greeted
            .ok()
            .map(|it| (it.answer.end, it.holds) == (Some(end), Some(false)))
    }

    async fn wake(&self, held: &Held, synced: BTreeSet<Checkpoint>) -> bool {
        let (lists, are_founders) = (held.lists(), held.has_kept_nothing());
        let woken = self.change_note(move |note, waking| {
            waking.wake(&mut note.standing, (&lists, are_founders), |it| {
                synced.contains(it)
            })
        });
        let counts = woken.await == Ok(true);
        if counts {
            let now = (self.host.setup.clock)().millis() as f64 / 1000.0;
            self.life.lock().open_since.get_or_insert(now);
            tracing::info!("this keeper counts, from seqno {}", held.log.end().seqno);
        }
        counts
    }

    fn why_it_waits(&self, held: &Held, round: &Round) -> String {
        let (lists, mut silent) = (held.lists(), self.fellows());
        if !held.expects(&self.host.id) {
            return "the list of keepers does not name this one. A new keeper is listed once it has \
                    caught up; one that was removed may be stopped"
                .into();
        }
        let is_missed = |id: ReplicaId| lists.contains(&id) && !round.contains_key(&id);
        silent.retain(|it| is_missed(ReplicaId::of(&it.key)));
        let mut why =
            "this keeper counts once it has heard a majority of the others, and holds all \
                       that they hold"
                .to_owned();
        let is_unsure = |disk: Disk| !disk.vouches(held.has_kept_nothing());
        let unsure = round.values().filter(|(_, it)| is_unsure(it.answer.disk));
        let mut unsure = Vec::from_iter(unsure.map(|(fellow, _)| fellow.name.as_str()));
        if is_unsure(self.stance().note.standing.disk) {
            unsure.push(&self.host.setup.name);
        }
        if !unsure.is_empty() {
            unsure.sort_unstable();
            let names = unsure.join(", ");
            why += &format!(". These may have lost what they held, and vouch for nothing: {names}");
            if silent.is_empty() {
                why += ". If this lasts, run a recovery";
            }
        }
        if !silent.is_empty() {
            let names = Vec::from_iter(silent.into_iter().map(|it| it.name)).join(", ");
            why += &format!(". Start these, or mend the links to them: {names}");
        }
        why
    }
}
