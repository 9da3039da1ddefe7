//! The replicas that one attempt may call, how it asks them, and which of them show signs of life.
//!
//! No step has a time limit of its own that a slow disk or link could reach. It is given up when
//! its replica stops answering on a second connection, or has restarted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use kedge_books::Member;
use kedge_peer::Network;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Vitals, Watch};
use kedge_protocol::{Connection, Connections, RecoveryStep, Request, Start, TypedCall};
use kedge_rules::admission;
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_tasks::{Answered, Asking};
use kedge_trust::Code;
use kedge_wire::Progress;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::Plan;

/// A replica that has said nothing for this long is given up on.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// Ends the wait for a live replica whose disk hangs, in a step that handles a few segments at most.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
/// A replica that a step depends on is done without after this much silence, if it can be.
pub const STALL_TIMEOUT: Duration = Duration::from_millis(800);
/// A restore may replay terabytes.
const ENDLESS: Duration = Duration::from_secs(365 * 24 * 3600);
pub const WATCH_INTERVAL: Duration = Duration::from_millis(200);
const TELL_INTERVAL: Duration = Duration::from_secs(2);

/// One step, asked of several replicas.
pub type Round<'a, T> = Asking<BoxFuture<'a, Answered<T>>, T>;

pub fn id_of(member: &Member) -> ReplicaId {
    ReplicaId::of(&member.key)
}

/// Whether those that `have` done a step are enough for the new epoch to be recovered in turn.
pub fn are_enough(members: &[Member], have: impl Fn(&ReplicaId) -> bool) -> bool {
    Quorum::new([members.iter().map(id_of).collect()]).outlasts_a_rollback(have)
}

pub struct Contacts<'a> {
    pub plan: &'a Plan,
    network: Arc<dyn Network>,
    connections: Connections,
    listed: BTreeMap<ReplicaId, Member>,
    signs: Mutex<BTreeMap<ReplicaId, Signs>>,
    /// The spare for each replica that the look found lost.
    pub stand_ins: Mutex<BTreeMap<ReplicaId, Member>>,
    began: Instant,
    /// When progress was last told.
    told: Mutex<Instant>,
}

/// What was last heard from one replica.
#[derive(Clone, Copy, Default)]
struct Signs {
    heard: Option<Instant>,
    /// Whether its last call failed for want of an answer.
    is_gone: bool,
    start: Option<Start>,
    is_restoring: bool,
}

impl<'a> Contacts<'a> {
    pub fn new(plan: &'a Plan, network: Arc<dyn Network>) -> Self {
        let is_named = |member: &&Member| plan.replicas.iter().flatten().any(|one| one == *member);
        let listed = plan.contacts.iter().chain(&plan.spares);
        let listed = listed.filter(|member| !plan.drill || is_named(member));
        Self {
            plan,
            connections: Connections::new(network.clone()),
            network,
            listed: (listed.map(|member| (id_of(member), member.clone()))).collect(),
            signs: Mutex::default(),
            stand_ins: Mutex::default(),
            began: Instant::now(),
            told: Mutex::new(Instant::now()),
        }
    }

    /// The replicas that the operator's file lists. Only these are asked to change anything.
    pub fn listed(&self) -> &BTreeMap<ReplicaId, Member> {
        &self.listed
    }

    pub fn name(&self, id: &ReplicaId) -> &str {
        &self.listed[id].name
    }

    /// The new identity's replicas, if the directory lists `recovered`.
    pub fn new_members(&self, recovered: &[Member]) -> Vec<Member> {
        let members = admission::replicas_after(self.plan.replicas.as_deref(), recovered);
        let stand_ins = self.stand_ins.lock();
        let place = |one| self.corrected(stand_ins.get(&id_of(one)).unwrap_or(one));
        members.iter().map(place).collect()
    }

    /// `member` at the operator's address for it, which overrides the ledger's.
    pub fn corrected(&self, member: &Member) -> Member {
        self.listed.get(&id_of(member)).unwrap_or(member).clone()
    }

    /// The certificate of the identity that is being recovered.
    pub fn anchor(&self) -> String {
        self.plan.anchor.pem().into()
    }

    /// Asks `step` of each of `ids` that is listed.
    pub fn round<S>(&self, ids: impl IntoIterator<Item = ReplicaId>, step: S) -> Round<'_, S::Reply>
    where
        S: Request<Family = RecoveryStep, Reply: Send> + Clone + Send + 'static,
    {
        let listed = ids.into_iter().filter(|id| self.listed.contains_key(id));
        Asking::new(listed.map(|id| self.ask(id, step.clone())))
    }

    pub fn ask<S>(&self, id: ReplicaId, step: S) -> BoxFuture<'_, Answered<S::Reply>>
    where
        S: Request<Family = RecoveryStep, Reply: Send> + Clone + Send + 'static,
    {
        let may_restore = step.clone().into().may_restore();
        let limit = if may_restore { ENDLESS } else { STEP_TIMEOUT };
        let call = step.under(self.plan.anchor.fingerprint());
        async move { (id, self.call_within(id, &call, limit).await) }.boxed()
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        id: ReplicaId,
        call: &TypedCall<T>,
    ) -> Result<T, Refusal> {
        self.call_within(id, call, STEP_TIMEOUT).await
    }

    /// Asks a replica that need not be listed, so `call` must change nothing.
    pub async fn enquire<T: DeserializeOwned>(
        &self,
        member: &Member,
        call: &TypedCall<T>,
    ) -> Answered<T> {
        let connection = self.connections.to(&self.corrected(member));
        let answer = connection.ask(call, SILENCE_TIMEOUT).await;
        let answer = answer.map_err(|refusal| named(&member.name, refusal));
        (id_of(member), answer)
    }

    async fn call_within<T: DeserializeOwned>(
        &self,
        id: ReplicaId,
        call: &TypedCall<T>,
        limit: Duration,
    ) -> Result<T, Refusal> {
        let connection = self.connections.to(&self.listed[&id]);
        tokio::select! {
            biased;
            answer = connection.ask(call, limit) => {
                self.note(id, &answer);
                answer.map_err(|refusal| named(self.name(&id), refusal))
            }
            what = self.until_lost(id) => {
                Err(Refusal::new(Code::NoReply, format!("{} {what}", self.name(&id))))
            }
        }
    }

    async fn until_lost(&self, id: ReplicaId) -> &'static str {
        let mut start = self.signs_of(&id).start;
        loop {
            sleep(WATCH_INTERVAL).await;
            let signs = self.signs_of(&id);
            if signs.heard.unwrap_or(self.began).elapsed() > SILENCE_TIMEOUT {
                return "has stopped answering";
            }
            start = start.or(signs.start);
            if start != signs.start {
                return "has restarted";
            }
        }
    }

    /// The replicas that have answered anything within `span`, and not failed to since.
    pub fn live(&self, span: Duration) -> BTreeSet<ReplicaId> {
        self.those(|signs| !signs.is_gone && signs.heard.is_some_and(|at| at.elapsed() < span))
    }

    /// The replicas that have the chosen log, and are restoring it.
    pub fn restoring(&self) -> BTreeSet<ReplicaId> {
        self.those(|signs| signs.is_restoring)
    }

    fn those(&self, wanted: impl Fn(&Signs) -> bool) -> BTreeSet<ReplicaId> {
        let signs = self.signs.lock();
        let found = signs.iter().filter(|(_, signs)| wanted(signs));
        found.map(|(id, _)| *id).collect()
    }

    /// Does `work` while watching every listed replica.
    pub async fn watching<T>(&self, work: impl Future<Output = T>) -> T {
        let watches = join_all(self.listed.keys().map(|id| self.watch(*id)));
        tokio::select! {
            biased;
            result = work => result,
            never = watches.then(|_| std::future::pending()) => never,
        }
    }

    async fn watch(&self, id: ReplicaId) {
        // A connection of its own, since a late reply would end the one that the steps are on.
        let connection = Connection::new(self.network.clone(), self.listed[&id].clone());
        let watch = Watch.under(self.plan.anchor.fingerprint());
        loop {
            sleep(WATCH_INTERVAL).await;
            let answer = connection.ask(&watch, SILENCE_TIMEOUT / 3).await;
            self.note(id, &answer);
            if let Ok(Vitals { start, progress }) = answer {
                self.signs.lock().entry(id).and_modify(|signs| {
                    (signs.start, signs.is_restoring) = (Some(start), progress.is_some());
                });
                progress.inspect(|progress| self.tell(id, progress));
            }
        }
    }

    fn signs_of(&self, id: &ReplicaId) -> Signs {
        self.signs.lock().get(id).copied().unwrap_or_default()
    }

    fn note<T>(&self, id: ReplicaId, answer: &Result<T, Refusal>) {
        let mut signs = self.signs.lock();
        let signs = signs.entry(id).or_default();
        signs.is_gone = answer.as_ref().is_err_and(Refusal::is_silence);
        if !signs.is_gone {
            signs.heard = Some(Instant::now());
        }
    }

    fn tell(&self, id: ReplicaId, progress: &Progress) {
        let mut told = self.told.lock();
        if told.elapsed() >= TELL_INTERVAL {
            *told = Instant::now();
            let left = (progress.seconds_left).map(|left| format!(", about {left:.0} s left"));
            let phase = progress.phase.replace('_', " ");
            let percent = progress.done * 100 / progress.total.max(1);
            let (name, left) = (self.name(&id), left.unwrap_or_default());
            tracing::info!("{name}: {phase}, {percent}%{left}");
        }
    }
}

/// Makes a refusal say which replica it is from.
fn named(name: &str, refusal: Refusal) -> Refusal {
    if refusal.message.starts_with(name) {
        return refusal;
    }
    Refusal::new(refusal.code, format!("{name}: {refusal}"))
}
