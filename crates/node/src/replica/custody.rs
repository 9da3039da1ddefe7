//! The history behind a running engine: read for callers, and tended in the background.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_restore::{Custodian, History, Share, Sources, Step, own_log, write_sidecars};
use kedge_store::{Gentle, ReplicaId};
use kedge_trust::{Chain, Seqno};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::Replica;
use crate::Refusal;
use crate::engine::{Engine, Kept};
use crate::tasks::offload;

const IDLE: Duration = Duration::from_millis(500);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 60 * 60);
/// Upkeep yields to payments: it moves at most this many bytes a second, half of the time.
const BYTES_A_SECOND: f64 = 200e6;

pub struct Custody {
    history: History,
    kept: watch::Receiver<Kept>,
    status: watch::Receiver<kedge_restore::Custody>,
    stopping: CancellationToken,
    task: TaskTracker,
}

impl Custody {
    pub fn start(replica: &Arc<Replica>, engine: &Arc<Engine>) -> Self {
        let (setup, kept) = (&replica.host.setup, engine.kept.clone());
        let (chain, open) = (Chain::clone(&engine.core.chain), kept.borrow().open.clone());
        let history = History::new(
            Arc::new(Gentle(setup.disk.clone())),
            setup.archive.clone(),
            chain,
            open,
            kept.borrow().vetted.clone(),
        );
        let (report, status) = watch::channel(Default::default());
        let (stopping, task) = (CancellationToken::new(), TaskTracker::new());
        let upkeep = Upkeep {
            replica: replica.clone(),
            engine: engine.clone(),
            acquaintances: replica.contacts(),
            history: history.at(kept.borrow().open.clone()),
            report,
            stopping: stopping.clone(),
        };
        task.spawn(stopping.clone().run_until_cancelled_owned(upkeep.run()));
        task.close();
        Self {
            history,
            kept,
            status,
            stopping,
            task,
        }
    }

    /// The committed history, as far as the keeper has come.
    pub fn history(&self) -> History {
        self.history.at(self.kept.borrow().open.clone())
    }

    /// The committed history, once it reaches `seqno`.
    pub async fn history_to(&self, seqno: Seqno) -> Result<History, Refusal> {
        let mut kept = self.kept.clone();
        kept.borrow().hurry_to(seqno);
        let reached = kept.wait_for(|kept| kept.seqno >= seqno).await.map(drop);
        reached.map_err(|_| Refusal::catching_up("this replica is restarting; try another"))?;
        Ok(self.history())
    }

    pub fn status(&self) -> kedge_restore::Custody {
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

struct Upkeep {
    replica: Arc<Replica>,
    engine: Arc<Engine>,
    /// After a recovery onto new machines, only replicas that no longer vote hold early history.
    acquaintances: Vec<Member>,
    history: History,
    report: watch::Sender<kedge_restore::Custody>,
    stopping: CancellationToken,
}

impl Upkeep {
    async fn run(self) {
        let mut custodian = Custodian::new(self.replica.host.setup.disk_budget);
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
                share = self.consort_with(&now.0, now.1);
                company = now;
            }
            let (history, began) = (
                self.history.at(self.engine.kept.borrow().open.clone()),
                Instant::now(),
            );
            let scrub_due = began >= scrub_began + SCRUB_EVERY && !self.report.borrow().scrubbing;
            if scrub_due {
                scrub_began = began;
            }
            let step;
            (custodian, step) = offload(move || {
                if scrub_due {
                    custodian.scrub_again(&history);
                }
                let step = custodian.step(&history, share);
                (custodian, step)
            })
            .await;
            self.note(custodian.status());
            if !has_sidecars
                && self.engine.core.signer.epoch.0 > 0
                && step == Step::Idle
                && self.replica.open().is_ok()
            {
                has_sidecars = true;
                self.refresh_sidecars().await;
            }
            pause = match step {
                Step::Idle => IDLE,
                Step::Worked { bytes } => Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND)
                    .max(began.elapsed().min(IDLE)),
            };
        }
    }

    /// Tells the history whom to ask for what it lacks, and gives this replica's share of upkeep.
    fn consort_with(&self, members: &BTreeMap<ReplicaId, Member>, is_complete: bool) -> Share {
        let own = self.replica.host.id;
        let peers = members
            .iter()
            .filter(|(id, _)| **id != own)
            .map(|(_, peer)| peer);
        let is_former = |known: &&Member| !members.contains_key(&ReplicaId::of(&known.key));
        let former = self
            .acquaintances
            .iter()
            .filter(|_| !is_complete)
            .filter(is_former);
        let shelves = peers
            .chain(former)
            .map(|peer| self.replica.shelf_of(peer, &self.stopping));
        self.history.set_peers(shelves.collect());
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
                    shelves: host.own_shelves(),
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

    fn note(&self, status: kedge_restore::Custody) {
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
