//! Assembles an engine from a restored state and the log that follows it.

use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use futures::FutureExt;
use kedge_books::{Executor, Signer};
use kedge_protocol::Refusal;
use kedge_protocol::Vote;
use kedge_rules::clearance::Candidacy;
use kedge_store::{Cut, HighWaterMark, Log, ReplicaId, Sealer, Tail};
use kedge_tasks::{Batched, offload};
use kedge_trust::{Chain, Code, Evidence, ServiceKey, Term};
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{Config, SnapshotPolicy};
use tokio::sync::{RwLock, mpsc, watch};
use tokio_util::task::TaskTracker;

use super::apply::Applier;
use super::log::RaftLog;
use super::machine::Machine;
use super::outbound::Outbound;
use super::sealed::skip_unreadable;
use super::sealer_task::SealerTask;
use super::stamps::Stamps;
use super::types::Seeded;
use super::window::Window;
use super::writer::Writer;
use super::{Applied, Core, Ending, Engine, Raft, attest, forward, listing, members, sequencer};
use crate::host::Host;

/// Requests that wait for a block. Admission control bounds their bytes.
const PROPOSALS: usize = 65_536;

/// A verified state, and the replica's own log from there on.
pub struct Loaded {
    pub executor: Executor,
    pub sealer: Sealer,
    pub chain: Chain,
    pub tail: Tail,
    /// The cut that the state is at, if the log holds its evidence and it has no snapshot yet.
    pub cut: Option<Cut>,
    /// The snapshot that the state came from, and its size.
    pub snapshot: Option<(Evidence, u64)>,
    /// How the state was restored, unless a recovery handed it over.
    pub report: Option<kedge_restore::Report>,
}

fn config() -> Config {
    Config {
        cluster_name: "kedge".into(),
        // A follower stands after the longest timeout and then a random one: 550 to 700 ms.
        heartbeat_interval: 50,
        election_timeout_min: 200,
        election_timeout_max: 350,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // A follower may come back with less than it acknowledged. It is suspect until it is whole.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_payload_entries: 4096,
        broadcast_submitted_on_append: Some(true),
        backoff: Some("10ms 20ms ...100ms".into()),
        ..Config::default()
    }
}

impl Engine {
    pub async fn start(
        host: Arc<Host>,
        loaded: Loaded,
        key: Arc<ServiceKey>,
    ) -> Result<Arc<Self>, Refusal> {
        let Loaded {
            executor,
            sealer,
            chain,
            tail,
            cut,
            snapshot,
            report,
        } = loaded;
        let (head, identity) = (tail.head().clone(), key.public().fingerprint());
        let log = open_log(&host, tail).await?;
        let applied = Applied {
            entry: head.previous,
            seqno: head.start.seqno(),
            format: executor.committed().format(),
        };
        let core = Arc::new(Core {
            signer: Signer {
                key,
                ledger: head.ledger,
                epoch: head.epoch,
            },
            chain: Arc::new(chain),
            directory: ArcSwap::new(executor.committed().directory()),
            applied: watch::Sender::new(applied),
            subscriber: (host.setup.subscribe)(),
            machine: Arc::new(RwLock::new(Machine::new(executor, head.previous))),
            ending: watch::Sender::new(None),
            stamps: Stamps::new(&host.setup),
            contact: None.into(),
            dispute: None.into(),
            send_order: Default::default(),
            host,
            identity,
            log,
        });
        let (sealer_task, feed, seal_progress) = SealerTask::new(core.clone(), sealer, snapshot);
        let config = Arc::new(
            config()
                .validate()
                .expect("the settings agree with each other"),
        );
        let applier = Applier::new(core.clone(), feed, &head);
        let raft = Raft::new(
            core.host.id.0,
            config,
            Outbound::new(core.clone()),
            core.log.clone(),
            applier,
        );
        let raft = Seeded::scope(core.host.start.0, raft)
            .await
            .map_err(|error| {
                Refusal::new(Code::LedgerDamaged, format!("the log is unusable: {error}"))
            })?;
        let writing = TaskTracker::new();
        let estate = super::vacate::Estate::new(writing.spawn(sealer_task.run(cut)), report);
        let (proposals, proposed) = mpsc::channel(PROPOSALS);
        let mut tasks = tokio::task::JoinSet::new();
        let (forwarded, waiting) = mpsc::channel(forward::WAITING);
        let engine = Arc::new_cyclic(|engine: &Weak<Self>| {
            let engine = engine.clone();
            let (commit_points, confirming) = Batched::new(move || {
                let engine = engine.upgrade();
                async { engine.ok_or_else(Refusal::no_leader)?.commit_point().await }
            });
            tasks.spawn(confirming);
            Self {
                core,
                seal_progress,
                deposits: Default::default(),
                raft,
                guard: Default::default(),
                promised_at: None.into(),
                proposals,
                bulk_proposed: Default::default(),
                pace: Default::default(),
                commit_points,
                forwarded,
                voting: Default::default(),
                tasks: Default::default(),
                writing,
                estate,
            }
        });
        tasks.spawn(forward::run(engine.clone(), waiting));
        tasks.spawn(sequencer::run(engine.clone(), proposed));
        tasks.spawn(listing::run(engine.clone()));
        tasks.spawn(members::run(engine.clone()));
        tasks.spawn(super::lineage::run(engine.clone()));
        tasks.spawn(super::lineage::dismiss(engine.clone()));
        tasks.spawn(attest::run(engine.clone()));
        tasks.spawn(skip_unreadable(engine.clone()).map(drop));
        tasks.spawn(watch_raft(engine.clone()));
        *engine.tasks.lock() = tasks;
        Ok(engine)
    }
}

async fn open_log(host: &Arc<Host>, tail: Tail) -> Result<RaftLog, Refusal> {
    let identity = tail.head().key.fingerprint();
    let mut window = Window::new(tail.head());
    tail.entries().for_each(|entry| window.push(entry.clone()));
    // A log copied from a peer can be from a later term than any vote on this disk.
    let stored = host
        .durable_state
        .get()
        .vote
        .filter(|(under, _)| *under == identity);
    let unvoted = Candidacy {
        term: window.last().map_or(Term(0), |last| last.term),
        replica: ReplicaId(0),
    };
    let candidacy = stored.map_or(unvoted, |(_, vote)| vote.max(unvoted));
    let disk = host.setup.disk.clone();
    let log = offload(move || {
        let log = Log::open(disk.clone(), &tail)?;
        // The open segments may yet be cut back, so only what is sealed is known for good.
        HighWaterMark {
            identity,
            seqno: tail.head().start.seqno(),
        }
        .write(&*disk)?;
        Ok::<_, Refusal>(log)
    })
    .await?;
    let writer = Writer::spawn(host.clone(), identity, log);
    Ok(RaftLog::new(
        window,
        writer,
        Vote {
            candidacy,
            won: false,
        },
        host.setup.disk.clone(),
    ))
}

async fn watch_raft(engine: Arc<Engine>) {
    let mut server = engine.raft.server_metrics();
    while server.changed().await.is_ok() {}
    let why = engine
        .raft
        .metrics()
        .borrow_watched()
        .running_state
        .clone()
        .err();
    engine.core.end(Ending::Halted(
        why.map_or("for no known reason".into(), |why| why.to_string()),
    ));
}
