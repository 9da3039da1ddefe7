//! The history behind a running engine: read for callers, and tended in the background.

mod peers;

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use kedge_api::service::{Progress, Readiness, Status};
use kedge_history::{
    AccountIndex, Coverage, History, Maintenance, MaintenanceStatus, Pace, Seqnos, Settings, Shape,
    Worker, budget,
};
use kedge_local::{SealProgress, Write};
use kedge_protocol::Refusal;
use kedge_restore::{Sources, own_log, write_sidecars};
use kedge_rules::history::may_say_open;
use kedge_store::ReplicaId;
use kedge_tasks::{in_background, offload, watch};
use kedge_trust::{Chain, Format, Seqno, Time};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::{Replica, unseated};
use crate::engine::Engine;
use peers::Peers;

/// How long an idle worker rests, and how often the peers' answers are taken in.
const IDLE: Duration = Duration::from_millis(250);
/// While payments flow, a scrub rests this many times as long as it has worked.
const BUSY_REST: u32 = 3;
const LONGEST_REST: Duration = Duration::from_secs(2);
/// A recovery that goes well has started the next engine by then, which uploads for both.
const LAST_UPLOAD_GAP: Duration = Duration::from_secs(2);
/// How far the ledger's time may be ahead of this node's clock with no alarm.
const TIME_AHEAD_MILLIS: u64 = 60_000;
/// Sidecars only save time at the next recovery, so they wait until payments have got going.
const SIDECARS_DELAY: Duration = Duration::from_millis(500);

pub struct MaintenanceHandle {
    shared: Arc<Shared>,
    replica: Weak<Replica>,
    has_archive: bool,
    stopping: CancellationToken,
    task: TaskTracker,
}

/// What the handle shares with its task.
struct Shared {
    history: History,
    maintenance: Maintenance,
    index: AccountIndex,
    seal_progress: watch::Receiver<SealProgress>,
    status: watch::Sender<MaintenanceStatus>,
    began: Instant,
    /// Set while the ledger's time is well ahead of this node's clock.
    time_alarm: Mutex<Option<String>>,
}

impl MaintenanceHandle {
    pub fn start(replica: &Arc<Replica>, engine: &Arc<Engine>) -> Self {
        let (host, seal_progress) = (&replica.host, engine.seal_progress.clone());
        let SealProgress { open, vetted, .. } = seal_progress.borrow().clone();
        let (setup, chain) = (&host.setup, Chain::clone(&engine.core.chain));
        let history = History::new(
            setup.disk.clone(),
            setup.archive.clone(),
            chain,
            open,
            vetted,
        );
        let settings = Settings {
            id: host.id,
            disk_budget: setup.disk_budget,
            counts: engine.log_summary().counts,
            is_first_epoch: engine.core.chain.links().is_empty(),
        };
        let shared = Arc::new(Shared {
            maintenance: Maintenance::new(&history, settings),
            index: AccountIndex::new(setup.secret, Shape::default()),
            history,
            seal_progress,
            status: watch::Sender::default(),
            began: Instant::now(),
            time_alarm: Mutex::default(),
        });
        let (stopping, task) = (CancellationToken::new(), TaskTracker::new());
        let maintenance = MaintenanceTask {
            replica: replica.clone(),
            engine: engine.clone(),
            shared: shared.clone(),
        };
        let peers = Peers::new(replica, engine.core.identity, &stopping);
        task.spawn(
            stopping
                .clone()
                .run_until_cancelled_owned(maintenance.run(peers)),
        );
        task.close();
        Self {
            shared,
            replica: Arc::downgrade(replica),
            has_archive: setup.archive.is_some(),
            stopping,
            task,
        }
    }

    /// The committed history, as far as the sealer task has come.
    pub fn history(&self) -> History {
        self.shared.history()
    }

    /// The committed history, once it reaches `seqno`.
    pub async fn history_to(&self, seqno: Seqno) -> Result<History, Refusal> {
        let mut seal_progress = self.shared.seal_progress.clone();
        seal_progress.borrow().hurry_to(seqno);
        let reached = seal_progress
            .wait_for(|seal_progress| seal_progress.seqno >= seqno)
            .await
            .map(drop);
        reached.map_err(|_| Refusal::catching_up("this replica is restarting; try another"))?;
        Ok(self.history())
    }

    pub fn index(&self) -> AccountIndex {
        self.shared.index.clone()
    }

    pub fn status(&self) -> MaintenanceStatus {
        self.shared.status.borrow().clone()
    }

    pub fn upkeep(&self) -> &Maintenance {
        &self.shared.maintenance
    }

    /// Adds how the history stands to an otherwise finished `status`, which may then not say `open`.
    pub fn describe(&self, status: &mut Status) {
        let own = self.status();
        // Until it has caught up, a replica does not know how much history there is.
        status.index_complete = self.shared.index.is_complete();
        status.history_complete =
            own.coverage == Coverage::Complete && status.state == Readiness::Open;
        status.history_copies = own.copies;
        describe_archive(own.clone(), status);
        // Maintenance counts now and then. An operator who is shown 0 just after a payment, or
        // before the first count, would destroy the only disks that have it.
        if self.has_archive {
            let archived = own.archived.clone().unwrap_or_default();
            let since = (Seqnos::up_to(status.commit) - &archived).count();
            status.unarchived = status.unarchived.max(since);
        }
        let time_alarm = self.shared.time_alarm.lock().clone();
        status
            .alarms
            .extend(time_alarm.into_iter().chain(self.shared.index.alarm()));
        let progress = |phase: &str, done, total| Progress {
            phase: phase.into(),
            done,
            total,
            seconds_left: None,
        };
        status.scrub = own
            .scrub
            .map(|(done, total)| progress("scrubbing", done, total));
        if status.state != Readiness::Open
            || own
                .arrival
                .is_some_and(|arrival| may_say_open(arrival, own.coverage))
        {
            return;
        }
        (status.state, status.refilling) = (Readiness::CatchingUp, own.arrival.is_some());
        status.progress = Some(progress(
            "refilling",
            own.sealed - own.missing.count(),
            own.sealed,
        ));
        let mut message =
            "this node is at work, but has yet to fetch or verify part of its history".to_owned();
        if !own.missing.is_empty() {
            message += &format!(" (seqnos {})", own.missing);
        }
        message += "; replace no other disk until it is open";
        message.extend(
            own.problem
                .map(|problem| format!(". It is held up: {problem}")),
        );
        status.message = Some(message);
    }

    /// Returns once maintenance no longer touches the ledger's files. A step in flight is abandoned, so
    /// that a fence never waits for the archive.
    pub async fn stop(&self) {
        self.stopping.cancel();
        self.task.wait().await;
        let maintenance = self.shared.maintenance.clone();
        offload(move || maintenance.release_disk()).await;
        if let Some(replica) = self.replica.upgrade() {
            let stopping = replica.stopping.clone();
            let uploading = self.shared.clone().upload_the_end(replica);
            tokio::spawn(stopping.run_until_cancelled_owned(uploading));
        }
    }
}

/// Adds what is known of the archive and of damage, which holds whether or not an engine runs.
pub(super) fn describe_archive(own: MaintenanceStatus, status: &mut Status) {
    (status.unarchived, status.opening_archived) = (own.unarchived, own.opening_archived);
    status.archive_failing = own.archive_alarm.is_some();
    status
        .alarms
        .extend(own.damage_alarm.into_iter().chain(own.archive_alarm));
}

impl Shared {
    /// Brings the archive level with what had committed, unless another engine starts first.
    ///
    /// Without this: a recovery fences the replicas and then refuses; the last seconds of payments
    /// never reach the archive, though nothing says so; and the disks are lost that night.
    async fn upload_the_end(self: Arc<Self>, replica: Arc<Replica>) {
        let history = self.history();
        let mut uploader = self.maintenance.last_uploader(&history);
        loop {
            let status = self
                .maintenance
                .status(history.seqno(), self.began.elapsed());
            let is_level = status.unarchived == 0;
            *replica.last_maintenance.lock() = status;
            sleep(LAST_UPLOAD_GAP).await;
            let Some(mut worker) = uploader.filter(|_| !is_level && replica.running().is_none())
            else {
                return;
            };
            let (history, now) = (history.clone(), self.began.elapsed());
            uploader = Some(in_background(move || (worker.step(&history, now), worker).1).await);
        }
    }

    /// Times never decrease, so after one payment under clocks that were a year ahead, all the next
    /// year's would carry that instant.
    fn watch_the_time(&self, clock: Time) {
        let Some(latest) = self.history().latest_time() else {
            return;
        };
        let alarm = (latest.millis() > clock.millis() + TIME_AHEAD_MILLIS).then(|| {
            format!(
                "the ledger's time, {latest}, is ahead of this node's clock. If that clock is wrong, \
                 set it. Otherwise most clocks were once ahead: every payment is dated {latest} \
                 until then, so banks must reconcile by seqno"
            )
        });
        let before = std::mem::replace(&mut *self.time_alarm.lock(), alarm.clone());
        if let (Some(alarm), None) = (alarm, before) {
            tracing::error!("alarm: {alarm}");
        }
    }

    fn history(&self) -> History {
        let open = self.seal_progress.borrow().open.clone();
        self.history.at(open)
    }
}

struct MaintenanceTask {
    replica: Arc<Replica>,
    engine: Arc<Engine>,
    shared: Arc<Shared>,
}

impl MaintenanceTask {
    async fn run(self, peers: Peers) {
        let Shared {
            history,
            maintenance,
            index,
            ..
        } = &*self.shared;
        let mut workers = maintenance.workers(history);
        workers.push(maintenance.indexer(index, self.replica.host.setup.disk_budget));
        let working = join_all(workers.into_iter().map(|worker| self.work(worker)));
        tokio::join!(biased; self.listen(peers), working, self.watch_the_log(), self.confirm_on_demand(), self.refresh_sidecars());
    }

    async fn work(&self, mut worker: Box<dyn Worker>) {
        let mut seqno = self.shared.history.seqno();
        loop {
            let (history, began, is_urgent) =
                (self.shared.history(), Instant::now(), worker.is_urgent());
            let (before, now) = (
                std::mem::replace(&mut seqno, history.seqno()),
                self.shared.began.elapsed(),
            );
            let step = move || {
                let pace = worker.step(&history, now);
                (worker, pace)
            };
            let pace;
            (worker, pace) = match is_urgent {
                true => offload(step).await,
                false => in_background(step).await,
            };
            self.publish();
            let is_busy = before < self.shared.seal_progress.borrow().seqno;
            match pace {
                Pace::Idle => sleep(IDLE.min(self.shared.began.elapsed() / 4 + IDLE / 10)).await,
                Pace::Yield if is_busy => {
                    sleep(LONGEST_REST.min(began.elapsed() * BUSY_REST)).await
                }
                Pace::Yield | Pace::Hurry => sleep(Duration::from_millis(1)).await,
            }
        }
    }

    /// A quiet ledger may not write for days, and a replica with no log must not count meanwhile.
    async fn watch_the_log(&self) {
        while (self.engine.core.ledger.writer.write(Write::Check).await).is_ok() {
            sleep(IDLE).await;
        }
    }

    async fn confirm_on_demand(&self) {
        let Shared {
            maintenance, began, ..
        } = &*self.shared;
        loop {
            sleep(IDLE).await;
            let asked_at = began.elapsed();
            if maintenance.wants_confirmation()
                && let Ok(applied) = self.engine.catch_up().await
            {
                maintenance.confirm(asked_at, applied.seqno);
            }
        }
    }

    /// Tells maintenance who the peers are and what they hold.
    async fn listen(&self, mut peers: Peers) {
        // After a recovery onto new machines, only replicas that no longer vote hold early history.
        let contacts = self.replica.contacts();
        let disk = self.replica.host.setup.disk.clone();
        let mut former = offload(move || unseated::recall(&*disk)).await;
        let mut is_noted = !former.is_empty();
        former.extend(contacts);
        former.retain(|_| !self.engine.core.chain.is_drill());
        let Shared {
            history,
            maintenance,
            status,
            seal_progress,
            began,
            ..
        } = &*self.shared;
        let mut committed = history.seqno();
        loop {
            let before = std::mem::replace(&mut committed, seal_progress.borrow().seqno);
            if before < committed {
                budget::note_payments();
            }
            self.shared
                .watch_the_time((self.replica.host.setup.clock)());
            maintenance.note_time((self.replica.host.setup.clock)());
            let is_complete = status.borrow().coverage == Coverage::Complete;
            if is_complete && std::mem::take(&mut is_noted) {
                let disk = self.replica.host.setup.disk.clone();
                offload(move || unseated::forget(&*disk)).await;
            }
            let is_upgraded = self.engine.core.applied.borrow().format >= Format::V3;
            peers.ask_for_checks(is_upgraded && maintenance.shares_checks());
            let mut heard = peers.update(
                self.engine.membership(),
                if is_complete { &[] } else { &former },
            );
            heard.extend(peers.imported().filter(|_| !is_complete));
            let leader = self
                .engine
                .leader()
                .map(|leader| ReplicaId::of(&leader.key));
            maintenance.hear(history, heard, leader, began.elapsed());
            let snapshot = seal_progress.borrow().snapshot;
            if let Some((evidence, _)) = snapshot {
                maintenance.note_snapshot(evidence);
            }
            self.publish();
            sleep(IDLE.min(began.elapsed() / 4 + IDLE / 10)).await;
        }
    }

    fn publish(&self) {
        let Shared {
            maintenance,
            status,
            seal_progress,
            began,
            ..
        } = &*self.shared;
        let sealed = seal_progress.borrow().seqno;
        let now = maintenance.status(sealed, began.elapsed());
        if now
            .arrival
            .is_some_and(|arrival| may_say_open(arrival, now.coverage))
        {
            maintenance.note_open();
        }
        if now.coverage == Coverage::Complete {
            let is_on_disk = self.replica.host.setup.disk_budget.is_none();
            self.shared.index.note_verified(is_on_disk);
        }
        let before = status.send_replace(now.clone());
        if now.repaired > before.repaired {
            self.replica
                .host
                .alarm("a sealed segment was damaged or missing, on this disk or in the archive, and has been repaired".into());
        }
        for (now, before) in [
            (now.archive_alarm, before.archive_alarm),
            (now.damage_alarm, before.damage_alarm),
        ] {
            if let (Some(alarm), None) = (now, before) {
                tracing::error!("alarm: {alarm}");
            }
        }
        if let (Some(problem), None) = (now.problem, before.problem) {
            tracing::warn!("{problem}");
        }
    }

    /// Lets the snapshots of earlier identities verify on their own under this one.
    async fn refresh_sidecars(&self) {
        if self.engine.core.ledger.head.epoch.0 == 0 {
            return;
        }
        while self.replica.open().is_err() {
            sleep(IDLE).await;
        }
        sleep(SIDECARS_DELAY).await;
        let (host, anchor) = (self.replica.host.clone(), self.replica.anchor.load_full());
        let progress = self.replica.job.lock().progress.clone();
        let written = in_background(move || {
            let (disk, sources) = (
                host.setup.disk.clone(),
                Sources {
                    sources: host.own_sources(),
                },
            );
            write_sidecars(
                disk.clone(),
                &sources,
                &anchor,
                &own_log(&*disk, &anchor)?,
                &progress,
            )
        });
        if let Err(error) = written.await {
            tracing::debug!("the sidecars are not refreshed: {error}");
        }
    }
}
