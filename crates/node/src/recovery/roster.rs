//! The replicas that one attempt has heard of, and how it asks them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_store::ReplicaId;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::Plan;
use super::choose_log::{self, Surveys};
use super::gather::{Gathered, gather};
use crate::Refusal;
use crate::peer::Network;
use crate::protocol::steps::Watch;
use crate::protocol::{Connection, Connections, DiskReport, RecoveryStep, Request, TypedCall};
use crate::rules::disks;
use crate::service::Progress;

/// For a step that reads or writes a few segments at most.
const STEP_TIMEOUT: Duration = Duration::from_secs(15);
/// A restore may replay terabytes, so it is waited for as long as the replica shows signs of life.
const ENDLESS: Duration = Duration::from_secs(365 * 24 * 3600);
const WATCH_INTERVAL: Duration = Duration::from_secs(2);
/// How long stragglers get, once enough replicas have answered a survey.
const GRACE: Duration = Duration::from_millis(250);

pub type Answered<T> = (ReplicaId, Result<T, Refusal>);

pub fn id_of(member: &Member) -> ReplicaId {
    ReplicaId::of(&member.key)
}

pub struct Roster<'a> {
    pub plan: &'a Plan,
    network: Arc<dyn Network>,
    connections: Connections,
    /// The operator's address for a replica overrides the ledger's.
    known: BTreeMap<ReplicaId, Member>,
    /// When progress was last told.
    told: Mutex<Instant>,
}

impl<'a> Roster<'a> {
    pub fn new(plan: &'a Plan, network: Arc<dyn Network>) -> Self {
        let (connections, told) = (
            Connections::new(network.clone()),
            Mutex::new(Instant::now()),
        );
        let mut roster = Self {
            plan,
            network,
            connections,
            known: BTreeMap::new(),
            told,
        };
        roster.learn(plan.replicas.iter().flatten().chain(&plan.contacts));
        roster
    }

    pub fn learn<'m>(&mut self, members: impl IntoIterator<Item = &'m Member>) {
        for member in members {
            self.known
                .entry(id_of(member))
                .or_insert_with(|| member.clone());
        }
    }

    pub fn member(&self, id: ReplicaId) -> &Member {
        &self.known[&id]
    }

    /// The certificate of the identity that is being recovered.
    pub fn anchor(&self) -> String {
        self.plan.anchor.pem().into()
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        id: ReplicaId,
        call: &TypedCall<T>,
    ) -> Answered<T> {
        (
            id,
            self.connections
                .to(self.member(id))
                .ask(call, STEP_TIMEOUT)
                .await,
        )
    }

    pub async fn ask<S: Request<Family = RecoveryStep>>(
        &self,
        id: ReplicaId,
        step: S,
    ) -> Answered<S::Reply> {
        self.call(id, &self.for_anchor(step)).await
    }

    /// Asks for a step that includes a restore, or may be queued behind one.
    pub async fn ask_long<S: Request<Family = RecoveryStep>>(
        &self,
        id: ReplicaId,
        step: S,
    ) -> Answered<S::Reply> {
        let (connection, call) = (self.connections.to(self.member(id)), self.for_anchor(step));
        tokio::select! {
            biased;
            answer = connection.ask(&call, ENDLESS) => (id, answer),
            silence = self.watch(id) => (id, Err(silence)),
        }
    }

    /// Tells the operator how far a replica has come, until it falls silent.
    async fn watch(&self, id: ReplicaId) -> Refusal {
        // A connection of its own, since a late reply would end the one that the step is on.
        let connection = Connection::new(self.network.clone(), self.member(id).clone());
        let (watch, mut heard) = (self.for_anchor(Watch), Instant::now());
        loop {
            sleep(WATCH_INTERVAL).await;
            match connection.ask(&watch, STEP_TIMEOUT).await {
                Ok(progress) => {
                    heard = Instant::now();
                    progress.inspect(|progress| self.tell(id, progress));
                }
                Err(silence) if heard.elapsed() > STEP_TIMEOUT => return silence,
                Err(_) => {}
            }
        }
    }

    fn tell(&self, id: ReplicaId, progress: &Progress) {
        let mut told = self.told.lock();
        if told.elapsed() >= WATCH_INTERVAL {
            *told = Instant::now();
            let left = progress
                .seconds_left
                .map(|left| format!(", about {left:.0} s left"));
            let (phase, percent) = (
                progress.phase.replace('_', " "),
                progress.done * 100 / progress.total.max(1),
            );
            tracing::info!(
                "{}: {phase}, {percent}%{}",
                self.member(id).name,
                left.unwrap_or_default()
            );
        }
    }

    /// Asks every known replica, and then those that the best log names. `step` is given them all.
    pub async fn survey<S: Request<Family = RecoveryStep, Reply = DiskReport> + Clone>(
        &mut self,
        step: impl Fn(Vec<Member>) -> S,
    ) -> Gathered<DiskReport> {
        let mut all = Gathered {
            answers: Surveys::new(),
            refusals: Vec::new(),
        };
        let mut asked = BTreeSet::new();
        loop {
            let fresh: Vec<_> = self
                .known
                .keys()
                .copied()
                .filter(|id| asked.insert(*id))
                .collect();
            if fresh.is_empty() {
                return all;
            }
            let step = step(self.known.values().cloned().collect());
            let calls = fresh.iter().map(|id| self.ask(*id, step.clone()));
            let is_ample = |more: &Surveys| {
                let both = all.answers.clone().into_iter().chain(more.clone());
                choose_log::is_ample(&both.collect())
            };
            let more = gather(calls, is_ample, GRACE).await;
            all.answers.extend(more.answers);
            all.refusals.extend(more.refusals);
            // An imported history's one member is no machine.
            if self.plan.import.is_none()
                && let Some((best, _)) = disks::best(&choose_log::log_summaries(&all.answers))
            {
                self.learn(&all.answers[&best].members);
            }
        }
    }

    fn for_anchor<S: Request<Family = RecoveryStep>>(&self, step: S) -> TypedCall<S::Reply> {
        step.under(self.plan.anchor.fingerprint())
    }
}
