//! Gets a suspect replica cleared: by a leader's word if there is one, or else by a roll call.
//!
//! The decisions are those of [`crate::rules`]; this only carries the messages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kedge_books::Member;
use kedge_store::ReplicaId;
use kedge_trust::{Fingerprint, Term};
use tokio::time::{Instant, sleep, timeout};

use super::{Phase, Replica};
use crate::Refusal;
use crate::engine::{Ending, Engine};
use crate::protocol::{CallRoll, Permit, Promise, Request, Roll, TypedCall, Vouch};
use crate::recovery::gather;
use crate::rules::clearance::{Candidacy, Clearance};
use crate::rules::roll_call::{self, Verdict};
use crate::tasks::offload;

const INTERVAL: Duration = Duration::from_millis(50);
/// A permit or a leader's word lapses when no leader has been heard for this long.
const SILENCE: Duration = Duration::from_secs(2);
/// How long a roll call that could go ahead waits for the remaining replicas.
const STRAGGLERS: Duration = Duration::from_secs(1);
const ROLL_TIMEOUT: Duration = Duration::from_millis(500);
/// For a call that ends in a sync.
const SYNC_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica that lags by more transactions than this restores instead of following the log.
const FAR_BEHIND: u64 = 4_000_000;

const WAY_ON: &str = "Start them; if their disks are lost, run a recovery";

pub type Rolls = BTreeMap<ReplicaId, (Member, Roll)>;

pub fn fenced(identity: &Fingerprint) -> Refusal {
    Refusal::recovering(format!(
        "a recovery has ended identity {identity}. If it has finished, put the new certificate in \
         this replica's service.pem; if it was interrupted, run the same recover command again"
    ))
}

/// Runs as long as the engine does.
pub async fn run(replica: &Replica, engine: &Engine, first: bool) {
    let clearing = Clearing {
        replica,
        engine,
        identity: engine.core.identity,
    };
    tokio::join!(clearing.clear(), clearing.seek(first));
}

impl Replica {
    /// Calls the roll of the other replicas. It stops waiting for more once `enough` have answered.
    pub(super) async fn roll(
        &self,
        identity: Fingerprint,
        enough: impl Fn(&Rolls) -> bool,
    ) -> Rolls {
        let call = &CallRoll.under(identity);
        let ask = async |member: Member| {
            let connection = self.host.connection(&member);
            (
                connection.id(),
                connection
                    .ask(call, ROLL_TIMEOUT)
                    .await
                    .map(|roll| (member, roll)),
            )
        };
        let rolls = gather(self.contacts().into_iter().map(ask), enough, Duration::ZERO)
            .await
            .answers;
        // A replica that was cut off may not know the one that leads now.
        let current = rolls.values().filter(|(_, roll)| roll.is_cleared());
        self.host
            .introduce(current.flat_map(|(_, roll)| roll.members.clone()));
        rolls
    }
}

struct Clearing<'a> {
    replica: &'a Replica,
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
        let mut is_open = false;
        loop {
            let (clearance, entry) = (self.clearance(), applied.borrow_and_update().entry);
            let held =
                |clearance: Clearance| entry.map_or(clearance, |entry| clearance.hold(entry));
            is_open &= clearance == Clearance::Cleared;
            if !is_open && held(clearance) == Clearance::Cleared {
                if let Err(refusal) = self.note_open().await {
                    return self.replica.host.fail(refusal);
                }
                self.change(held);
                is_open = self.clearance() == Clearance::Cleared;
                self.engine.allow_elections(is_open);
                if let Some(running) = self.replica.running() {
                    self.replica.enter(Phase::of(running));
                }
                tracing::info!("open under identity {}", self.identity);
            }
            if is_open {
                sleep(INTERVAL).await;
            } else {
                let _ = timeout(INTERVAL, applied.changed()).await;
            }
        }
    }

    /// Notes durably that the disk counts and the identity has opened, and destroys older keys.
    async fn note_open(&self) -> Result<(), Refusal> {
        self.engine.flush().await?;
        let (core, identity) = (self.engine.core.clone(), self.identity);
        offload(move || {
            let ancestors = core
                .chain
                .links()
                .iter()
                .map(|link| link.claims().previous.fingerprint());
            core.host
                .durable_state
                .update(|durable_state| durable_state.open(identity, ancestors))?;
            let setup = &core.host.setup;
            if let Some(archive) = &setup.archive {
                archive.note_in(&*setup.disk)?;
            }
            Ok(setup.vault.keep_only(&identity)?)
        })
        .await
    }

    /// Whenever no leader is at work here, finds one or helps to make one.
    async fn seek(&self, mut first: bool) {
        let (mut seen, mut since) = (self.clearance(), Instant::now());
        let (mut could_call_since, mut leader_checked) = (None, Instant::now());
        loop {
            let clearance = self.clearance();
            if clearance != seen {
                (seen, since) = (clearance, Instant::now());
            }
            let is_abandoned = since.elapsed() > SILENCE
                && (!self.engine.is_led(SILENCE) || self.is_misled(&mut leader_checked).await);
            if is_abandoned || matches!(clearance, Clearance::Suspect | Clearance::Promised) {
                self.lapse(clearance);
                let waited = first
                    || could_call_since.is_some_and(|since: Instant| since.elapsed() > STRAGGLERS);
                let could_call = self.look_around(waited).await;
                could_call_since =
                    could_call.then(|| could_call_since.unwrap_or_else(Instant::now));
            } else if clearance == Clearance::Cleared && self.engine.is_led(INTERVAL * 4) {
                self.replica.host.forget_introductions();
                (first, could_call_since) = (false, None);
            }
            let is_opening = self.engine.term() <= Term(2) && since.elapsed() < SILENCE;
            sleep(if is_opening { INTERVAL / 10 } else { INTERVAL }).await;
        }
    }

    /// Whether the leader says that it has lost its majority. Its heartbeats still arrive then, yet
    /// this replica may be the one that has to call the roll. A good answer is trusted for a while.
    async fn is_misled(&self, checked: &mut Instant) -> bool {
        let leader = self.engine.leader().filter(|_| !self.engine.is_leading());
        let Some(leader) = leader.filter(|_| checked.elapsed() > SILENCE) else {
            return false;
        };
        let (connection, call) = (
            self.replica.host.connection(&leader),
            CallRoll.under(self.identity),
        );
        let roll = connection.ask(&call, ROLL_TIMEOUT).await;
        let is_misled = roll.is_ok_and(|roll| !roll.leading);
        if !is_misled {
            *checked = Instant::now();
        }
        is_misled
    }

    /// Gives up a `stale` promise, permit or leader's word, so that another can be asked for. A
    /// replica that won its roll call keeps the permit, since nobody else could vouch for it.
    fn lapse(&self, stale: Clearance) {
        let own = self.engine.candidacy();
        let has_won = own.replica == self.replica.host.id && self.engine.is_leading();
        self.change(|now| match now {
            Clearance::Cleared => now,
            _ if now != stale => now,
            Clearance::Permitted(_) | Clearance::Suspect if has_won => now.permit(own),
            _ => Clearance::Suspect,
        });
    }

    /// Returns whether a roll call could go ahead.
    async fn look_around(&self, waited: bool) -> bool {
        let host = &self.replica.host;
        let leader = |rolls: &Rolls| {
            let leaders = rolls.values().filter(|(_, roll)| roll.leading);
            leaders.max_by_key(|(_, roll)| roll.presence.term).cloned()
        };
        let own = self.replica.answer_roll(&self.identity);
        let verdict = |rolls: &Rolls| {
            let presences = rolls
                .iter()
                .map(|(id, (_, roll))| (*id, roll.presence.clone()));
            roll_call::decide(&presences.chain([(host.id, own.presence.clone())]).collect())
        };
        let is_new_epoch = own.presence.term == Term(0) && waited;
        let enough = |rolls: &Rolls| {
            leader(rolls).is_some()
                || (is_new_epoch && matches!(verdict(rolls), Verdict::Call { .. }))
        };
        let rolls = self.replica.roll(self.identity, enough).await;
        if let Some((leader, roll)) = leader(&rolls) {
            self.follow(&leader, &roll).await;
            return false;
        }
        let reason = match verdict(&rolls) {
            Verdict::Call {
                candidacy,
                all_present,
            } => {
                // A new epoch's logs are all the same, so whoever was told to can call its roll.
                let candidacy = if is_new_epoch
                    && rolls
                        .values()
                        .all(|(_, roll)| roll.presence.term == Term(0))
                {
                    Candidacy {
                        replica: host.id,
                        ..candidacy
                    }
                } else {
                    candidacy
                };
                if candidacy.replica == host.id && (all_present || waited) {
                    self.call(candidacy, &rolls).await;
                }
                return true;
            }
            Verdict::Fenced => fenced(&self.identity),
            Verdict::NotNeeded => self.waiting_for_leader(&rolls),
            Verdict::WaitFor(missing) => self.waiting_for(&missing),
        };
        self.replica.wait_because(reason);
        false
    }

    fn waiting_for(&self, missing: &BTreeSet<ReplicaId>) -> Refusal {
        Refusal::recovering(format!(
            "the roll call needs one more than a majority with their disks, and waits for: {}. \
             {WAY_ON}",
            self.names_of(missing)
        ))
    }

    /// Silent replicas are presumed to be electing a leader, but in the worst disasters they are gone.
    fn waiting_for_leader(&self, rolls: &Rolls) -> Refusal {
        let quorum = self.engine.log_summary().quorum;
        let answers = |id: &ReplicaId| *id == self.replica.host.id || rolls.contains_key(id);
        if quorum.may_elect(answers) {
            return Refusal::catching_up("this replica is waiting for a leader to vouch for it");
        }
        let silent = quorum.voters().into_iter().filter(|id| !answers(id));
        Refusal::catching_up(format!(
            "no leader is possible among the replicas that answer, so this one waits for: {}. {WAY_ON}",
            self.names_of(&silent.collect())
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
        if roll
            .sealed
            .is_some_and(|(_, seqno)| seqno.0 > self.engine.log_summary().seqno.0 + FAR_BEHIND)
        {
            return self.engine.core.end(Ending::Behind);
        }
        if self.clearance() != Clearance::Suspect {
            return;
        }
        let call = Vouch.under(self.identity);
        match self
            .replica
            .host
            .connection(leader)
            .ask(&call, SYNC_TIMEOUT)
            .await
        {
            Ok(barrier) => {
                self.change(|clearance| clearance.vouch(barrier));
                self.replica.wait_because(Refusal::catching_up(
                    "this replica is catching up with the leader",
                ));
            }
            Err(refusal) => self
                .replica
                .wait_because(Refusal::catching_up(refusal.message)),
        }
    }

    /// Collects promises, and stands if there are enough.
    async fn call(&self, candidacy: Candidacy, rolls: &Rolls) {
        let (host, before) = (&self.replica.host, Term(candidacy.term.0 - 1));
        if self.engine.step_into(before).await != Ok(true) {
            return;
        }
        let own = self.engine.log_summary();
        let ask = async |id: &ReplicaId, call: TypedCall<()>| {
            (
                *id,
                host.connection(&rolls[id].0).ask(&call, SYNC_TIMEOUT).await,
            )
        };
        let enough = |others: &BTreeMap<ReplicaId, ()>| {
            own.counts
                && roll_call::may_stand(
                    &own.quorum,
                    &others.keys().copied().chain([host.id]).collect(),
                )
        };
        let start = |id| rolls[id].1.start;
        let asked = rolls.keys().map(|id| {
            ask(
                id,
                Promise {
                    candidacy,
                    last: own.last,
                    start: start(id),
                }
                .under(self.identity),
            )
        });
        let promised = gather(asked, enough, INTERVAL / 2).await.answers;
        if !enough(&promised) || self.engine.term() != before {
            return;
        }
        let permits = promised.keys().map(|id| {
            ask(
                id,
                Permit {
                    candidacy,
                    start: start(id),
                }
                .under(self.identity),
            )
        });
        gather(permits, enough, INTERVAL / 2).await;
        tracing::info!(
            "{} replicas answered the roll; standing in term {}",
            promised.len() + 1,
            candidacy.term
        );
        self.change(|clearance| clearance.permit(candidacy));
        self.engine.stand().await;
    }
}
