//! A replica's part in the [`Upkeep`] of its history: its peers, its index by account, and its watch
//! on the ledger's time.

mod closed;

use std::sync::{Arc, Weak};
use std::time::Duration;

use kedge_api::service::Status;
use kedge_history::{
    AccountIndex, Coverage, History, Maintenance, MaintenanceStatus, Settings, Shape,
};
use kedge_local::Upkeep;
use kedge_protocol::Refusal;
use kedge_store::ReplicaId;
use kedge_tasks::offload;
use kedge_trust::{Seqno, Time};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::engine::Engine;
use crate::host::Holders;
use crate::replica::{Replica, recovering::unseated};
pub(crate) use closed::describe_archive;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How far the ledger's time may be ahead of this node's clock with no alarm.
const TIME_AHEAD_MILLIS: u64 = 60_000;

pub struct MaintenanceHandle {
    shared: Arc<Shared>,
    replica: Weak<Replica>,
    stopping: CancellationToken,
    task: TaskTracker,
}

/// What the handle shares with its task.
struct Shared {
    upkeep: Upkeep,
    index: AccountIndex,
    /// Set while the ledger's time is well ahead of this node's clock.
    time_alarm: Mutex<Option<String>>,
}

impl MaintenanceHandle {
    pub fn start(replica: &Arc<Replica>, engine: &Arc<Engine>) -> Self {
        let (host, setup) = (&replica.host, &replica.host.setup);
        let settings = Settings {
            id: host.id,
            disk_budget: setup.disk_budget,
            counts: engine.log_summary().counts,
            is_intact: !host.durable_state.get().counts_for.is_empty(),
            is_first_epoch: engine.core.chain.links().is_empty(),
            only_reads_archive: false,
        };
        let ledger = engine.core.ledger.clone();
        let shared = Arc::new(Shared {
            upkeep: Upkeep::new(ledger, host.clone(), setup.archive.clone(), settings),
            index: AccountIndex::new(setup.secret, Shape::default()),
            time_alarm: Mutex::default(),
        });
        let (stopping, task) = (CancellationToken::new(), TaskTracker::new());
        let maintenance = MaintenanceTask {
            replica: replica.clone(),
            engine: engine.clone(),
            shared: shared.clone(),
        };
        let holders = Holders::new(host, engine.core.identity, &stopping);
        task.spawn((stopping.clone()).run_until_cancelled_owned(maintenance.run(holders)));
        task.close();
        Self {
            shared,
            replica: Arc::downgrade(replica),
            stopping,
            task,
        }
    }

    /// The committed history, as far as the sealer task has come.
    pub fn history(&self) -> History {
        self.shared.upkeep.history()
    }

    /// The committed history, once it reaches `seqno`.
    pub async fn history_to(&self, seqno: Seqno, for_feed: bool) -> Result<History, Refusal> {
        self.shared.upkeep.history_to(seqno, for_feed).await
    }

    pub fn index(&self) -> AccountIndex {
        self.shared.index.clone()
    }

    pub fn status(&self) -> MaintenanceStatus {
        self.shared.upkeep.status()
    }

    pub fn upkeep(&self) -> &Maintenance {
        &self.shared.upkeep.maintenance
    }

    /// Adds how the history stands to an otherwise finished `status`, which may then not say `open`.
    pub fn describe(&self, status: &mut Status) {
        let Shared {
            upkeep,
            index,
            time_alarm,
        } = &*self.shared;
        status.index_complete = index.is_complete();
        upkeep.describe(status);
        if let Some(replica) = (self.replica.upgrade()).filter(|it| it.host.setup.archive.is_some())
        {
            let at_a_standstill = replica.last_maintenance.lock().clone();
            match replica.open() {
                Ok(running) => closed::add_unapplied(&running.engine, at_a_standstill, status),
                Err(_) => describe_archive(at_a_standstill, status),
            }
        }
        (status.alarms).extend(time_alarm.lock().clone().into_iter().chain(index.alarm()));
    }

    /// Returns once maintenance no longer touches the ledger's files.
    pub async fn stop(&self) {
        self.stopping.cancel();
        self.task.wait().await;
        self.shared.upkeep.release_disk().await;
    }
}

struct MaintenanceTask {
    replica: Arc<Replica>,
    engine: Arc<Engine>,
    shared: Arc<Shared>,
}

impl MaintenanceTask {
    async fn run(self, holders: Holders) {
        let (Shared { upkeep, index, .. }, setup) = (&*self.shared, &self.replica.host.setup);
        let indexer = upkeep.maintenance.indexer(index, setup.disk_budget);
        let working = upkeep.run(Some(indexer), &setup.secret);
        let announcing = self.replica.keep_announcing(&self.engine);
        tokio::join!(biased; self.listen(holders), working, self.confirm_on_demand(), self.refresh_sidecars(), announcing);
    }

    async fn confirm_on_demand(&self) {
        let upkeep = &self.shared.upkeep;
        loop {
            sleep(POLL_INTERVAL).await;
            let asked_at = upkeep.age();
            if upkeep.maintenance.wants_confirmation()
                && let Ok(applied) = self.engine.catch_up().await
            {
                upkeep.maintenance.confirm(asked_at, applied.seqno);
            }
        }
    }

    /// Tells the upkeep who the peers are and what they hold.
    async fn listen(&self, mut holders: Holders) {
        let (Shared { upkeep, index, .. }, setup) = (&*self.shared, &self.replica.host.setup);
        // After a recovery onto new machines, only nodes that do not vote hold early history.
        let (mut former, mut is_read, mut is_noted) = (self.replica.contacts(), false, false);
        loop {
            if !is_read {
                let disk = setup.disk.clone();
                if let Ok(noted) = offload(move || unseated::recall(&*disk)).await {
                    (is_read, is_noted) = (true, !noted.is_empty());
                    former.splice(..0, noted);
                }
            }
            self.watch_the_time((setup.clock)());
            let is_complete = upkeep.status().coverage == Coverage::Complete;
            if is_complete {
                index.note_verified(setup.disk_budget.is_none());
            }
            if is_complete && std::mem::take(&mut is_noted) {
                let disk = setup.disk.clone();
                offload(move || unseated::forget(&*disk)).await;
            }
            let core = &self.engine.core;
            holders.ask_for_checks(upkeep.maintenance.shares_checks());
            let mut sources = Vec::new();
            if !is_complete && !core.chain.is_drill() {
                sources.extend(
                    former
                        .iter()
                        .chain(core.directory.load().keepers())
                        .cloned(),
                );
            }
            let mut heard = holders.update(self.engine.membership(), &sources);
            // A machine that lost its seat is often switched off, and each would cost a reader seconds.
            let directory = core.directory.load_full();
            let is_keeper = |id| directory.keepers().any(|it| ReplicaId::of(&it.key) == id);
            heard.sort_by_key(|peer| !peer.is_member && !is_keeper(peer.id));
            heard.extend(holders.imported().filter(|_| !is_complete));
            let leader = self.engine.leader().map(|it| ReplicaId::of(&it.key));
            upkeep.hear(heard, leader, (setup.clock)()).await;
        }
    }

    /// Times never decrease, so after one payment under clocks that were a year ahead, all the next
    /// year's would carry that instant.
    fn watch_the_time(&self, clock: Time) {
        let Some(latest) = self.shared.upkeep.history().latest_time() else {
            return;
        };
        let alarm = (latest.millis() > clock.millis() + TIME_AHEAD_MILLIS).then(|| {
            format!(
                "the ledger's time, {latest}, is ahead of this node's clock. If that clock is wrong, \
                 set it. Otherwise most clocks were once ahead: payments are dated ahead \
                 until the clocks catch up, so banks must reconcile by seqno"
            )
        });
        let before = std::mem::replace(&mut *self.shared.time_alarm.lock(), alarm.clone());
        if let (Some(alarm), None) = (alarm, before) {
            tracing::error!("alarm: {alarm}");
        }
    }

    async fn refresh_sidecars(&self) {
        while self.replica.open().is_err() {
            sleep(POLL_INTERVAL).await;
        }
        let progress = self.replica.job.lock().progress.clone();
        (self
            .shared
            .upkeep
            .refresh_sidecars(self.replica.anchor.load_full(), progress))
        .await;
    }
}
