//! The history behind an open ledger: read for callers, and tended in the background.
//!
//! Every node that holds a ledger scrubs, repairs, refills and trims it by this one code. The node
//! only says who its peers are, with [`Upkeep::hear`].

mod status;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kedge_history::{
    History, Maintenance, MaintenanceStatus, Pace, Peer, Settings, Worker, budget,
};
use kedge_protocol::Refusal;
use kedge_restore::{Progress, Sources, own_log, write_sidecars};
use kedge_rules::history::may_say_open;
use kedge_store::{Archive, FileSource, Index, ReplicaId};
use kedge_tasks::{in_background, offload};
use kedge_trust::{Anchor, Chain, Seqno, Time};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{OpenLedger, Owner, SealProgress, Write};

/// How long an idle worker rests, and how often the peers' answers are taken in.
const IDLE: Duration = Duration::from_millis(250);
/// While payments flow, a scrub rests this many times as long as it has worked.
const BUSY_REST: u32 = 3;
const LONGEST_REST: Duration = Duration::from_secs(2);
/// Sidecars only save time at the next recovery, so they wait until payments have got going.
const SIDECARS_DELAY: Duration = Duration::from_millis(500);

pub struct Upkeep {
    pub maintenance: Maintenance,
    ledger: Arc<OpenLedger>,
    owner: Arc<dyn Owner>,
    archive: Option<Arc<Archive>>,
    settings: Settings,
    history: History,
    status: Mutex<MaintenanceStatus>,
    began: Instant,
}

impl Upkeep {
    /// Reads and writes nothing yet.
    pub fn new(
        ledger: Arc<OpenLedger>,
        owner: Arc<dyn Owner>,
        archive: Option<Arc<Archive>>,
        settings: Settings,
    ) -> Self {
        let SealProgress { open, vetted, .. } = ledger.seal_progress.borrow().clone();
        let chain = Chain::clone(&ledger.chain);
        let history = History::new(ledger.disk.clone(), archive.clone(), chain, open, vetted);
        let maintenance = Maintenance::new(&history, settings);
        let window = ledger.window.read();
        maintenance.note_inherited(window.range(Index::after(window.base()).0..u64::MAX));
        drop(window);
        Self {
            maintenance,
            ledger,
            owner,
            archive,
            settings,
            history,
            status: Mutex::default(),
            began: Instant::now(),
        }
    }

    /// The released history, as far as the sealer task has come.
    pub fn history(&self) -> History {
        let open = self.ledger.seal_progress.borrow().open.clone();
        self.history.at(open)
    }

    /// The released history, once it reaches `seqno`. Only a plain page may be read from one `for_feed`.
    pub async fn history_to(&self, seqno: Seqno, for_feed: bool) -> Result<History, Refusal> {
        let mut progress = self.ledger.seal_progress.clone();
        progress.borrow().hurry_to(seqno);
        let has_reached =
            |it: &SealProgress| it.seqno >= seqno || for_feed && it.ahead.seqno() >= seqno;
        let part = |it: &SealProgress| {
            if it.seqno >= seqno {
                &it.open
            } else {
                &it.ahead
            }
            .clone()
        };
        let part = progress.wait_for(has_reached).await.map(|it| part(&it));
        let part =
            part.map_err(|_| Refusal::catching_up("this node is restarting; try another"))?;
        Ok(self.history.at(part))
    }

    pub fn status(&self) -> MaintenanceStatus {
        self.status.lock().clone()
    }

    /// The time as [`Maintenance`] counts it.
    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// Runs the workers, and any `more`, until it is dropped. The node knows its files by `secret`.
    pub async fn run(&self, more: Option<Box<dyn Worker>>, secret: &[u8; 32]) {
        let workers = self
            .maintenance
            .workers(&self.history)
            .into_iter()
            .chain(more);
        let working = join_all(workers.map(|worker| self.work(worker)));
        let progress = self.ledger.seal_progress.clone();
        let ids = (self.ledger.ids).run(&self.maintenance, secret, progress, || self.history());
        tokio::join!(biased; working, ids, self.watch_the_log());
    }

    /// Takes in who the peers are and what they hold, and returns when that is next due.
    pub async fn hear(&self, peers: Vec<Peer>, leader: Option<ReplicaId>, clock: Time) {
        self.maintenance.note_time(clock);
        (self.maintenance).hear(&self.history, peers, leader, self.age());
        let snapshot = self.ledger.seal_progress.borrow().snapshot;
        if let Some((evidence, _)) = snapshot {
            self.maintenance.note_snapshot(evidence);
        }
        let before = self.publish();
        self.idle().await;
        if before < self.ledger.seal_progress.borrow().seqno {
            budget::note_payments();
        }
    }

    /// Lets the snapshots of earlier identities verify on their own under this one, which has opened.
    pub async fn refresh_sidecars(&self, anchor: Arc<Anchor>, progress: Arc<Progress>) {
        if self.ledger.head.epoch.0 == 0 {
            return;
        }
        sleep(SIDECARS_DELAY).await;
        let (disk, archive) = (self.ledger.disk.clone(), self.archive.clone());
        let own: Arc<dyn FileSource> = disk.clone();
        let sources = [own].into_iter().chain(archive.map(|it| it as _)).collect();
        let written = in_background(move || {
            let log = own_log(&*disk, &anchor)?;
            write_sidecars(disk, &Sources { sources }, &anchor, &log, &progress)
        });
        if let Err(error) = written.await {
            tracing::debug!("the sidecars are not refreshed: {error}");
        }
    }

    /// Once [`Self::run`] is dropped, returns when nothing touches the ledger's files any more. A step
    /// in flight is abandoned, so that a fence never waits for the archive.
    pub async fn release_disk(&self) {
        let maintenance = self.maintenance.clone();
        offload(move || maintenance.release_disk()).await;
    }

    async fn idle(&self) {
        sleep(IDLE.min(self.age() / 4 + IDLE / 10)).await;
    }

    async fn work(&self, mut worker: Box<dyn Worker>) {
        let mut seqno = self.history.seqno();
        loop {
            let (history, began, is_urgent) = (self.history(), Instant::now(), worker.is_urgent());
            let (before, now) = (std::mem::replace(&mut seqno, history.seqno()), self.age());
            let step = move || {
                let pace = worker.step(&history, now);
                (worker, pace)
            };
            let pace;
            (worker, pace) = match is_urgent {
                true => offload(step).await,
                false => in_background(step).await,
            };
            let is_busy = before < self.publish();
            match pace {
                Pace::Idle => self.idle().await,
                Pace::Yield if is_busy => {
                    sleep(LONGEST_REST.min(began.elapsed() * BUSY_REST)).await
                }
                Pace::Yield | Pace::Hurry => sleep(Duration::from_millis(1)).await,
            }
        }
    }

    /// A quiet ledger may not write for days, and a node with no log must not count meanwhile.
    async fn watch_the_log(&self) {
        while self.ledger.writer.write(Write::Check).await.is_ok() {
            sleep(IDLE).await;
        }
    }

    /// Brings the status up to date, and gives the seqno for which it stands.
    fn publish(&self) -> Seqno {
        let seqno = self.ledger.seal_progress.borrow().seqno;
        self.maintenance.note_committed(seqno, self.age());
        let now = self.maintenance.status(seqno, self.age());
        if (now.arrival).is_some_and(|arrival| may_say_open(arrival, now.coverage)) {
            self.maintenance.note_open();
        }
        let before = std::mem::replace(&mut *self.status.lock(), now.clone());
        if now.repaired > before.repaired {
            let what = "a sealed segment was damaged or missing, on this disk or in the archive, and \
                        has been repaired";
            self.owner.alarm(what.into());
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
        seqno
    }
}
