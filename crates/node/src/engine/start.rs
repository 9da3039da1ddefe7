//! Assembles an engine around the ledger that it borrows.

use std::sync::{Arc, Weak};

use futures::FutureExt;
use kedge_local::OpenLedger;
use kedge_protocol::Refusal;
use kedge_store::Index;
use kedge_tasks::{Batched, watch};
use kedge_trust::{Code, ServiceKey};
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{Config, SnapshotPolicy};
use tokio::sync::mpsc;

use super::apply::Applier;
use super::log::{RaftLog, last_membership};
use super::outbound::Outbound;
use super::sealed::skip_unreadable;
use super::stamps::Stamps;
use super::types::Seeded;
use super::{Core, Ending, Engine, Raft, attest, forward, listing, members, receipts, sequencer};
use crate::config::LeaderTimeout;
use crate::host::Host;

/// Requests that wait for a block. Admission control bounds their bytes.
const PROPOSALS: usize = 65_536;

fn config(lease: LeaderTimeout) -> Config {
    let lease = lease.get().as_millis() as u64;
    Config {
        cluster_name: "kedge".into(),
        // The longest timeout is the lease. Raft stands a random timeout after it.
        heartbeat_interval: super::heartbeats::INTERVAL.as_millis() as u64,
        election_timeout_min: lease * 4 / 7,
        election_timeout_max: lease,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // A follower may come back with less than it acknowledged. It is suspect until it is whole.
        allow_log_reversion: Some(true),
        // Followers then apply only what the leader has, which is how they learn what is released.
        enable_relaxed_read: Some(true),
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
        ledger: Arc<OpenLedger>,
        key: Option<Arc<ServiceKey>>,
    ) -> Result<Arc<Self>, Refusal> {
        let core = Arc::new(Core {
            signer: Default::default(),
            identity: ledger.identity,
            chain: ledger.chain.clone(),
            directory: ledger.directory.clone(),
            applied: ledger.applied.clone(),
            machine: ledger.machine.clone(),
            log: RaftLog::new(host.clone(), &ledger),
            subscriber: (host.setup.subscribe)(),
            ending: watch::Sender::new(None),
            stamps: Stamps::new(&host.setup),
            contact: None.into(),
            dispute: None.into(),
            doubts_links: false.into(),
            packer: Default::default(),
            send_order: Default::default(),
            host,
            ledger,
        });
        // The log may be a peer's copy, or from a run that ended between the entry and its mark.
        let mark = {
            let (window, first) = (core.log.window.read(), &core.ledger.head.membership);
            let entries = window.range(Index::after(window.base()).0..u64::MAX);
            let last = last_membership(entries).or_else(|| first.clone());
            last.and_then(|last| core.log.mark_voters(last))
        };
        if let Some(mark) = mark {
            core.log.writer.write(mark).await?;
        }
        let config = Arc::new(
            config(core.host.setup.leader_timeout)
                .validate()
                .expect("the settings agree with each other"),
        );
        let applier = Applier::new(core.clone());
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
        let (proposals, proposed) = mpsc::channel(PROPOSALS);
        let mut tasks = tokio::task::JoinSet::new();
        let (forwarded, waiting) = mpsc::channel(forward::WAITING);
        let engine = Arc::new_cyclic(|engine: &Weak<Self>| {
            let (engine, asker) = (engine.clone(), engine.clone());
            let (log_ends, asking) = Batched::new(move || {
                let engine = asker.upgrade();
                async { engine.ok_or_else(Refusal::no_leader)?.log_end().await }
            });
            let (commit_points, confirming) = Batched::new(move || {
                let engine = engine.upgrade();
                async { engine.ok_or_else(Refusal::no_leader)?.commit_point().await }
            });
            tasks.spawn(confirming);
            tasks.spawn(asking);
            Self {
                seal_progress: core.ledger.seal_progress.clone(),
                core,
                deposits: Default::default(),
                has_shown_token: false.into(),
                raft,
                guard: Default::default(),
                may_stand: false.into(),
                promised_at: None.into(),
                last_asked: Default::default(),
                cannot_send: Default::default(),
                doubts_leader: false.into(),
                too_far: None.into(),
                proposals,
                bulk_proposed: Default::default(),
                lineage_noted: Default::default(),
                vouching: Default::default(),
                policy: Default::default(),
                pace: Default::default(),
                commit_points,
                log_ends,
                forwarded,
                voting: Default::default(),
                removing: Default::default(),
                handed_over: Default::default(),
                upkeep: Default::default(),
                tasks: Default::default(),
                writing: Default::default(),
            }
        });
        key.into_iter().for_each(|key| engine.take_key(key));
        engine.allow_elections(false);
        tasks.spawn(super::nearest::run(engine.clone()));
        tasks.spawn(super::distance::run(engine.clone()));
        tasks.spawn(super::standby::run(engine.clone()));
        tasks.spawn(forward::run(engine.clone(), waiting));
        tasks.spawn(sequencer::run(engine.clone(), proposed));
        tasks.spawn(super::keepers::run(engine.clone()));
        tasks.spawn(listing::run(engine.clone()));
        tasks.spawn(members::run(engine.clone()));
        tasks.spawn(super::lineage::run(engine.clone()));
        tasks.spawn(super::lineage::dismiss(engine.clone()));
        tasks.spawn(super::policy::run(engine.clone()));
        tasks.spawn(super::vouching::run(engine.clone()));
        tasks.spawn(super::ids::run(engine.clone()));
        tasks.spawn(attest::run(engine.clone()));
        tasks.spawn(skip_unreadable(engine.clone()).map(drop));
        tasks.spawn(receipts::run(engine.clone()).map(drop));
        tasks.spawn(watch_ledger(engine.clone()).map(drop));
        tasks.spawn(watch_raft(engine.clone()));
        *engine.tasks.lock() = tasks;
        Ok(engine)
    }
}

async fn watch_ledger(engine: Arc<Engine>) -> Option<()> {
    let mut diverged = engine.core.ledger.diverged.clone();
    let what = diverged.wait_for(Option::is_some).await.ok()?.clone()?;
    engine.core.end(Ending::Diverged(what));
    Some(())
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
