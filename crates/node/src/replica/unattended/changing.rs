//! Moves the service to the keepers that the operators have named, by a recovery that the leader runs.
//!
//! The leader feeds a newcomer from the moment that it is named. The listed keepers agree to be fenced
//! once they have seen those names released. From there on it is a recovery like any that starts by
//! itself: if this node dies, another finishes it, and the next leader tries again.
//!
//! Invariant: nothing is fenced until a majority of the next list counts and has caught up.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kedge_books::{Directory, Member};
use kedge_peer::{Network, Version};
use kedge_protocol::keeper::{AgreeToChange, Awaited, HasHistory, Probe};
use kedge_protocol::{Connection, Connections, Refusal, Request, TimeSync};
use kedge_recovery::{Kind, Plan, Unattended, recover_unattended};
use kedge_rules::keepers::{List, ids, keepers_in, next_list, wanted};
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_tasks::offload;
use kedge_trust::{Fingerprint, Seqno};
use tokio::time::{Instant, sleep, timeout};

use crate::engine::Engine;
use crate::keeper::LONG_WAIT;
use crate::replica::Replica;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A keeper has caught up if it holds what was applied this long ago.
const LAG: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long newcomers that are ready wait for the others, so that one recovery will do.
const TOGETHER: Duration = Duration::from_secs(2);
/// How long replicas that are away keep their seats, if a successor could not open without them.
const RESTART: Duration = Duration::from_secs(5);
/// A recovery takes some sixty syncs in turn, at each replica that it needs.
const SLOW_SYNC: Duration = Duration::from_millis(200);
/// After a run. It doubles with each that has fenced, since those cost the banks a pause.
const RETRY: Duration = Duration::from_millis(500);
const MOST_DOUBLINGS: u32 = 7;

/// Why a keeper could not be relied on now.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unready {
    Silent,
    /// Release 0.5.0 records no successor with other keepers.
    Old,
    Behind,
    Asleep,
}

/// Why no change is made now. Catching up takes as long as it takes, and is no cause for an alarm.
type Wait = Option<String>;

impl Replica {
    pub(super) async fn change_keepers(&self, network: Arc<dyn Network>) -> Infallible {
        let (mut waits_since, mut some_ready_since, mut refused_since) = (None, None, None);
        let (mut fenced_runs, mut next_run) = (0, Instant::now());
        loop {
            sleep(POLL_INTERVAL).await;
            let Some(engine) = self.leader_with_a_change() else {
                (waits_since, some_ready_since, refused_since) = (None, None, None);
                *self.unattended.holdup.lock() = None;
                if self.open().is_ok_and(|it| !has_a_change(&it.engine)) {
                    (fenced_runs, next_run) = (0, Instant::now());
                }
                continue;
            };
            if Instant::now() < next_run {
                continue;
            }
            let connections = Arc::new(Connections::new(network.clone()));
            let makes_do = refused_since.is_some_and(|since: Instant| since.elapsed() >= RESTART);
            let planned = self.plan_change(&engine, &connections, &mut some_ready_since, makes_do);
            let (planned, identity) = (planned.await, engine.core.identity);
            drop(engine);
            let wait = match planned {
                Ok(plan) => {
                    let wait = self.run_change(plan, &network, connections).await;
                    fenced_runs += u32::from(self.host.is_fenced(&identity));
                    next_run = Instant::now() + RETRY * (1 << fenced_runs.min(MOST_DOUBLINGS));
                    refused_since = wait.as_ref().and(refused_since.or(Some(Instant::now())));
                    wait
                }
                Err(wait) => {
                    refused_since = None;
                    wait
                }
            };
            waits_since = (wait.as_ref()).map(|_| waits_since.unwrap_or_else(Instant::now));
            let has_lasted = waits_since.is_some_and(|since| since.elapsed() >= LONG_WAIT);
            *self.unattended.holdup.lock() = wait.filter(|_| has_lasted);
        }
    }

    fn leader_with_a_change(&self) -> Option<Arc<Engine>> {
        let engine = self.open().ok()?.engine.clone();
        (has_a_change(&engine) && engine.is_leading() && engine.is_at_work() && self.may_stand_by())
            .then_some(engine)
    }

    async fn plan_change(
        &self,
        engine: &Engine,
        connections: &Connections,
        some_ready_since: &mut Option<Instant>,
        makes_do: bool,
    ) -> Result<Plan, Wait> {
        let (identity, lately) = (engine.core.identity, engine.core.applied.borrow().seqno);
        sleep(LAG).await;
        let directory = engine.core.directory.load_full();
        let listed = directory.keeper_list(&identity).map(ids).ok_or(None)?;
        let keepers = keepers_in(&directory, &identity).into_iter().rev();
        let keepers = BTreeMap::from_iter(keepers.map(|it| (ReplicaId::of(&it.key), it)));
        let judge = async |(id, keeper): (&ReplicaId, &Member)| {
            let (keeper, is_new) = (connections.to(keeper), !listed.contains(id));
            let why = readiness(&keeper, (identity, lately), is_new).await;
            why.err().map(|why| (*id, why))
        };
        let unready = join_all(keepers.iter().map(judge)).await;
        let unready = BTreeMap::from_iter(unready.into_iter().flatten());
        let (wanted, holdup) = (wanted(&directory), || holdup(&keepers, &unready));
        let is_upgraded = unready.values().all(|why| *why != Unready::Old);
        let next = next_list(&listed, &wanted, |id| !unready.contains_key(id));
        let next = next.filter(|_| is_upgraded).ok_or_else(holdup)?;
        let is_partial = (&wanted - &listed)
            .iter()
            .any(|it| unready.contains_key(it));
        if is_partial && some_ready_since.get_or_insert_with(Instant::now).elapsed() < TOGETHER {
            return Err(holdup());
        }
        let mut dark = check_replicas(engine, &directory, connections).await?;
        self.check_disks(identity, &directory, &dark, connections)
            .await?;
        dark.extend(
            (unready.iter()).filter_map(|(id, why)| (*why == Unready::Silent).then_some(id)),
        );
        let members = |of: &List| Vec::from_iter(of.iter().map(|id| keepers[id].clone()));
        let asked = members(&(&listed - &dark));
        let challenges = agreement(identity, &asked, Vec::new(), connections).await;
        let challenges = challenges.values().map(|it| it.challenge).collect();
        let mut agreed = agreement(identity, &asked, challenges, connections).await;
        agreed.retain(|_, it| it.silent.is_some());
        if !Quorum::new([listed.clone()]).may_elect(|id| agreed.contains_key(id)) {
            let why =
                "too few of them agree to it. See that they count, and that no node is on hold";
            return Err(Some(why.into()));
        }
        let words = agreed.into_values().flat_map(|it| it.silent);
        let (anchor, replicas) = (self.anchor.load_full(), directory.replicas().cloned());
        (anchor.fingerprint() == identity)
            .then_some(())
            .ok_or(None)?;
        Ok(Plan {
            spares: directory.spares().cloned().collect(),
            keepers: members(&listed),
            kind: Kind::Unattended(Unattended {
                runner: self.host.id,
                silences: words.map(|it| it.word).collect(),
                looks: Vec::new(),
                dark,
                next_keepers: members(&next),
                makes_do,
            }),
            ..Plan::new((*anchor).clone(), replicas.collect(), self.random())
        })
    }

    /// One replica takes a second over each sync, which no payment waits for. The successor
    /// would wait for dozens of them, and the banks with it.
    async fn check_disks(
        &self,
        identity: Fingerprint,
        directory: &Directory,
        dark: &List,
        connections: &Connections,
    ) -> Result<(), Wait> {
        let (id_of, call) = (
            |it: &Member| ReplicaId::of(&it.key),
            &TimeSync.under(identity),
        );
        let if_slow = async |replica: Member| {
            let time = match id_of(&replica) == self.host.id {
                true => timeout(CALL_TIMEOUT, self.time_a_sync())
                    .await
                    .ok()
                    .and_then(Result::ok),
                false => connections.to(&replica).ask(call, CALL_TIMEOUT).await.ok(),
            };
            time.is_none_or(|it| it > SLOW_SYNC).then_some(replica)
        };
        let live = directory.replicas().filter(|it| !dark.contains(&id_of(it)));
        let slow = join_all(Vec::from_iter(live.cloned().map(if_slow))).await;
        let slow = Vec::from_iter(slow.into_iter().flatten());
        if slow.is_empty() {
            return Ok(());
        }
        Err(Some(format!(
            "payments would pause for long, since these replicas' disks are slow or fail: {}. Mend or \
             stop them",
            Vec::from_iter(slow.into_iter().map(|it| it.name)).join(", ")
        )))
    }

    pub(crate) async fn time_a_sync(&self) -> Result<Duration, Refusal> {
        let turn = self.unattended.timing.clone().try_lock_owned();
        let turn = turn.map_err(|_| Refusal::catching_up("its disk has yet to finish a sync"))?;
        let (disk, began) = (self.host.setup.disk.clone(), Instant::now());
        offload(move || (kedge_store::try_a_sync(&*disk), turn).0).await?;
        Ok(began.elapsed())
    }

    async fn run_change(
        &self,
        plan: Plan,
        network: &Arc<dyn Network>,
        connections: Arc<Connections>,
    ) -> Wait {
        let identity = plan.anchor.fingerprint();
        // Its own fence ends this node's lead, and it may have to begin again behind that.
        let is_due = || self.anchor.load().fingerprint() == identity;
        let _only_run = self.unattended.running.lock().await;
        let outcome = recover_unattended(plan, network.clone(), connections, &is_due).await;
        let Err(refused) = outcome else {
            tracing::info!("recovered identity {identity}, to go on with other keepers");
            return None;
        };
        let why = refused.refusal.message;
        tracing::debug!("the keepers were not changed: {why}");
        Some(format!("the recovery that would do it fails: {why}"))
    }
}

fn has_a_change(engine: &Engine) -> bool {
    (engine.core.directory.load()).keepers_are_changing(&engine.core.identity)
}

/// Five keepers are replaced in turn, each by one that has only a snapshot so far. The replicas are then
/// lost, and with them the last copy of every earlier payment. So one that `is_new` needs the history.
async fn readiness(
    keeper: &Connection,
    (identity, lately): (Fingerprint, Seqno),
    is_new: bool,
) -> Result<(), Unready> {
    let unready = |why: Refusal| match why.is_silence() {
        true => Unready::Silent,
        false => Unready::Behind,
    };
    let answer = keeper.ask(&Probe.under(identity), CALL_TIMEOUT).await;
    let answer = answer.map_err(unready)?;
    if is_old(keeper).await == Some(true) {
        return Err(Unready::Old);
    }
    let history = HasHistory.under(identity);
    let has_history = !is_new || keeper.ask(&history, CALL_TIMEOUT).await.map_err(unready)?;
    if answer.is_fenced || !answer.counts {
        Err(Unready::Asleep)
    } else if answer.end.is_none_or(|end| end.seqno < lately) || !has_history {
        Err(Unready::Behind)
    } else {
        Ok(())
    }
}

/// `None` if the node does not answer.
async fn is_old(node: &Connection) -> Option<bool> {
    let version = timeout(CALL_TIMEOUT, node.version()).await.ok()?.ok()?;
    Some(version < Version::V4)
}

/// Gives the replicas and spares that do not answer. A recovery seats the directory's replicas, so it
/// waits until those are the voters.
async fn check_replicas(
    engine: &Engine,
    directory: &Directory,
    connections: &Connections,
) -> Result<List, Wait> {
    let named = directory.replicas().map(|it| ReplicaId::of(&it.key));
    if Quorum::of(&engine.membership()) != Quorum::new([named.collect()]) {
        return Err(None);
    }
    let ask = async |node: &Member| (node.clone(), is_old(&connections.to(node)).await);
    let nodes = join_all(Vec::from_iter(directory.log_holders().map(ask))).await;
    if let Some((node, _)) = nodes.iter().find(|(_, is_old)| *is_old == Some(true)) {
        return Err(Some(format!("{} {}", node.name, Unready::Old.in_words())));
    }
    let silent = nodes.iter().filter(|(_, is_old)| is_old.is_none());
    Ok(silent.map(|(node, _)| ReplicaId::of(&node.key)).collect())
}

async fn agreement(
    identity: Fingerprint,
    keepers: &[Member],
    challenges: Vec<u64>,
    connections: &Connections,
) -> BTreeMap<ReplicaId, Awaited> {
    let call = &AgreeToChange { challenges }.under(identity);
    let ask = async |keeper: &Member| {
        let keeper = connections.to(keeper);
        Some((keeper.id(), keeper.ask(call, CALL_TIMEOUT).await.ok()?))
    };
    let answers = join_all(keepers.iter().map(ask)).await;
    answers.into_iter().flatten().collect()
}

fn holdup(keepers: &BTreeMap<ReplicaId, Member>, unready: &BTreeMap<ReplicaId, Unready>) -> Wait {
    let lines =
        (unready.iter()).map(|(id, why)| format!("{} {}", keepers[id].name, why.in_words()));
    (unready.values().any(|why| *why != Unready::Behind)).then(|| Vec::from_iter(lines).join("; "))
}

impl Unready {
    fn in_words(self) -> &'static str {
        match self {
            Self::Silent => "does not answer",
            Self::Old => "runs an earlier release, and must be upgraded or stopped",
            Self::Behind => "is catching up",
            Self::Asleep => "does not count, and its status says why",
        }
    }
}
