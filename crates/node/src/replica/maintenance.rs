//! The history behind a running engine: read for callers, and tended in the background.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_history::{History, Maintenance, MaintenanceOutcome, MaintenanceStatus, Share};
use kedge_restore::{Sources, own_log, write_sidecars};
use kedge_store::{ReplicaId, ThrottledDisk};
use kedge_trust::{Chain, Seqno};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::Replica;
use crate::Refusal;
use crate::engine::{Engine, SealProgress};
use crate::tasks::offload;

const IDLE: Duration = Duration::from_millis(500);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 60 * 60);
/// MaintenanceTask yields to payments: it moves at most this many bytes a second, half of the time.
const BYTES_A_SECOND: f64 = 200e6;

pub struct MaintenanceHandle {
    history: History,
    seal_progress: watch::Receiver<SealProgress>,
    status: watch::Receiver<MaintenanceStatus>,
    stopping: CancellationToken,
    task: TaskTracker,
}

impl MaintenanceHandle {
    pub fn start(replica: &Arc<Replica>, engine: &Arc<Engine>) -> Self {
        let (setup, seal_progress) = (&replica.host.setup, engine.seal_progress.clone());
        let (chain, open) = (
            Chain::clone(&engine.core.chain),
            seal_progress.borrow().open.clone(),
        );
        let history = History::new(
            Arc::new(ThrottledDisk(setup.disk.clone())),
            setup.archive.clone(),
            chain,
            open,
            seal_progress.borrow().vetted.clone(),
        );
        let (report, status) = watch::channel(Default::default());
        let (stopping, task) = (CancellationToken::new(), TaskTracker::new());
        let maintenance = MaintenanceTask {
            replica: replica.clone(),
            engine: engine.clone(),
            former_peers: replica.contacts(),
            history: history.at(seal_progress.borrow().open.clone()),
            report,
            stopping: stopping.clone(),
        };
        task.spawn(
            stopping
                .clone()
                .run_until_cancelled_owned(maintenance.run()),
        );
        task.close();
        Self {
            history,
            seal_progress,
            status,
            stopping,
            task,
        }
    }

    /// The committed history, as far as the sealer task has come.
    pub fn history(&self) -> History {
        self.history.at(self.seal_progress.borrow().open.clone())
    }

    /// The committed history, once it reaches `seqno`.
    pub async fn history_to(&self, seqno: Seqno) -> Result<History, Refusal> {
        let mut seal_progress = self.seal_progress.clone();
        seal_progress.borrow().hurry_to(seqno);
        let reached = seal_progress
            .wait_for(|seal_progress| seal_progress.seqno >= seqno)
            .await
            .map(drop);
        reached.map_err(|_| Refusal::catching_up("this replica is restarting; try another"))?;
        Ok(self.history())
    }

    pub fn status(&self) -> MaintenanceStatus {
        self.status.borrow().clone()
    }

    /// Returns once upkeep no longer touches the ledger's files. A step in flight is abandoned, so
    /// that a fence never waits for the archive.
    pub async fn stop(&self) {
        self.stopping.cancel();
        self.task.wait().await;
        let history = self.history.clone();
        offload(move || history.release_disk()).await;
    }
}

struct MaintenanceTask {
    replica: Arc<Replica>,
    engine: Arc<Engine>,
    /// After a recovery onto new machines, only replicas that no longer vote hold early history.
    former_peers: Vec<Member>,
    history: History,
    report: watch::Sender<MaintenanceStatus>,
    stopping: CancellationToken,
}

impl MaintenanceTask {
    async fn run(self) {
        let mut maintenance = Maintenance::new(self.replica.host.setup.disk_budget);
        let (mut company, mut share) = (Default::default(), Share::ALL);
        let (mut pause, mut scrub_began) = (Duration::ZERO, Instant::now());
        let mut has_sidecars = false;
        loop {
            sleep(pause).await;
            let now = (
                self.engine.membership().members,
                self.report.borrow().history_complete,
            );
            if now != company {
                share = self.set_peers(&now.0, now.1);
                company = now;
            }
            let (history, began) = (
                self.history
                    .at(self.engine.seal_progress.borrow().open.clone()),
                Instant::now(),
            );
            let scrub_due = began >= scrub_began + SCRUB_EVERY && !self.report.borrow().scrubbing;
            if scrub_due {
                scrub_began = began;
            }
            let step;
            (maintenance, step) = offload(move || {
                if scrub_due {
                    maintenance.scrub_again(&history);
                }
                let step = maintenance.step(&history, share);
                (maintenance, step)
            })
            .await;
            self.note(maintenance.status());
            if !has_sidecars
                && self.engine.core.signer.epoch.0 > 0
                && step == MaintenanceOutcome::Idle
                && self.replica.open().is_ok()
            {
                has_sidecars = true;
                self.refresh_sidecars().await;
            }
            pause = match step {
                MaintenanceOutcome::Idle => IDLE,
                MaintenanceOutcome::Worked { bytes } => {
                    Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND)
                        .max(began.elapsed().min(IDLE))
                }
            };
        }
    }

    /// Tells the history whom to ask for what it lacks, and gives this replica's share of upkeep.
    fn set_peers(&self, members: &BTreeMap<ReplicaId, Member>, is_complete: bool) -> Share {
        let own = self.replica.host.id;
        let peers = members
            .iter()
            .filter(|(id, _)| **id != own)
            .map(|(_, peer)| peer);
        let is_former = |known: &&Member| !members.contains_key(&ReplicaId::of(&known.key));
        let former = self
            .former_peers
            .iter()
            .filter(|_| !is_complete)
            .filter(is_former);
        let file_sources = peers
            .chain(former)
            .map(|peer| self.replica.source_of(peer, &self.stopping));
        self.history.set_peers(file_sources.collect());
        Share {
            rank: members.range(..own).count(),
            of: members.len(),
        }
    }

    /// Lets the snapshots of earlier identities verify on their own under this one.
    async fn refresh_sidecars(&self) {
        let (host, anchor) = (self.replica.host.clone(), self.replica.anchor.load_full());
        let progress = self.replica.job.lock().progress.clone();
        let written = offload(move || {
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

    fn note(&self, status: MaintenanceStatus) {
        let before = self.report.send_replace(status.clone());
        if status.repaired > before.repaired {
            self.replica
                .host
                .alarm("a sealed segment was damaged, and has been repaired".into());
        }
        if let Some(problem) = status
            .problem
            .filter(|now| Some(now) != before.problem.as_ref())
        {
            tracing::warn!("{problem}");
        }
    }
}
