//! The ledger that a mirror keeps for a service without keepers: what a recovery would otherwise lose.
//!
//! It is a keeper's ledger, cut down to its newest part. It reads the feed as a child mirror would,
//! and has a state of its own, so the mirror serves on whatever becomes of its disk.
//!
//! ```text
//! the books pass a segment's start -> begin -> hold -> (any failure) -> begin again
//! beside that: compare what earlier runs have left with the service's history, and trim
//! ```
//!
//! Invariants:
//! - While the disk keeps up, no read is answered from a block that it has not synced.
//! - A log gives way only to one that goes as far, or that the open service has put in its place.
//! - A file is deleted only once roots have shown that the service's history holds it.

mod begin;
mod compare;
mod donors;
mod hold;
mod offered;
mod read_back;
mod trim;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use kedge_books::{Directory, State};
use kedge_history::{Coverage, Seqnos};
use kedge_local::lost;
use kedge_store::{COMMIT, Disk, Head, InFile};
use kedge_tasks::{offload, watch};
use kedge_trust::{Fingerprint, Seqno};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::begin::Start;
use self::hold::Held;
pub(super) use self::offered::{Offered, signed_commit};
use super::Mirror;
use super::backoff::Backoff;
use super::relay::Archived;

/// The sealed segments that a mirror keeps unless it is told otherwise: two minutes of a full load.
pub const DEFAULT_DISK_BUDGET: u64 = 1 << 30;
/// Reads wait this long for the disk, and then go on without it until it has caught up.
const PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_RETRY: Duration = Duration::from_secs(10);
/// In place of a seqno, while nothing waits for the disk.
const UNAWAITED: Seqno = Seqno(u64::MAX);

/// The data directory's ledger, as it outlasts every round and every recovery.
pub(super) struct Store {
    disk: Arc<dyn Disk>,
    /// Held by the one [`Keeping`] that may change the files.
    turn: tokio::sync::Mutex<()>,
    /// What this process has last synced.
    end: Mutex<Option<SignedTip>>,
    /// The alarms that last until the process ends.
    news: Mutex<BTreeSet<String>>,
    /// Why each [`Job`] fails.
    failures: Mutex<[Option<String>; 3]>,
    lost: lost::Alarms,
}

/// The end of a log, under the service's signatures.
#[derive(Clone, PartialEq)]
struct SignedTip {
    identity: Fingerprint,
    header: Bytes,
    /// It shows that the last block was committed, which that block's own header cannot.
    checkpoint: Bytes,
}

#[derive(Clone, Copy)]
enum Job {
    Writing,
    Tidying,
    Mending,
}

impl Store {
    /// Blocks.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let store = Self {
            lost: lost::Alarms::read(&*disk),
            turn: Default::default(),
            end: Mutex::default(),
            news: Mutex::default(),
            failures: Mutex::default(),
            disk,
        };
        store.distrust();
        if let Err(error) = kedge_store::remove_partial_files(&*store.disk) {
            tracing::warn!("{error}");
        }
        store
    }

    pub fn alarms(&self) -> Vec<String> {
        let failures = self.failures.lock().clone().into_iter().flatten();
        let all = self.news.lock().clone().into_iter().chain(failures);
        all.chain(self.lost.list()).collect()
    }

    /// Raises an alarm that lasts until the process ends.
    pub fn alarm(&self, what: String) {
        if self.news.lock().insert(what.clone()) {
            tracing::error!("alarm: {what}");
        }
    }

    fn report(&self, job: Job, failure: Option<String>) {
        let alarm = failure.map(|why| match job {
            Job::Writing => {
                format!("this mirror cannot keep its log, so a recovery could not use it: {why}")
            }
            Job::Tidying => format!("this mirror cannot compare or trim its older files: {why}"),
            Job::Mending => format!("this mirror cannot replace segments that it has lost: {why}"),
        });
        let before = std::mem::replace(&mut self.failures.lock()[job as usize], alarm.clone());
        if let (None, Some(alarm)) = (before, alarm) {
            tracing::error!("alarm: {alarm}");
        }
    }

    /// Has `kedge lost` fail until the disk has been compared again. Blocks.
    fn distrust(&self) {
        if let Err(error) = lost::note_uncompared(&*self.disk) {
            self.report(Job::Tidying, Some(error.to_string()));
        }
    }

    /// Brings the file [`COMMIT`] up to the log's end. It proves itself, so it is not synced. Blocks.
    fn note_commit(&self) -> kedge_store::Result<()> {
        let Some(end) = self.end.lock().clone() else {
            return Ok(());
        };
        let draft = format!("{COMMIT}.partial");
        (self.disk.create(&draft))
            .and_then(|mut file| file.append(&end.checkpoint))
            .and_then(|()| self.disk.rename(&draft, COMMIT))
            .in_file(COMMIT)
    }
}

/// One round's work on the [`Store`]. A round follows one history, so all that it learns stays true.
pub(super) struct Keeping {
    mirror: Arc<Mirror>,
    ended: CancellationToken,
    /// The newest segment that the books have entered. `None` for a service with keepers.
    start: watch::Sender<Option<Arc<Start>>>,
    /// The round's first, until the ledger has tried it.
    ///
    /// After a recovery the books pass three segments while the last ledger closes. Begun at the newest,
    /// this one would lack payments that the mirror then shows, and they go with the replicas.
    first_start: Mutex<Option<Arc<Start>>>,
    /// Of the snapshot from which the round began. The feed does not bring it, and the swarm moves on.
    first_receipt: Option<Bytes>,
    /// How far reads may go.
    kept: watch::Sender<Seqno>,
    /// All that a replica has signed to be in the archive, if there is one.
    archived: Mutex<Option<Seqnos>>,
    /// The newest seqno that has been deleted for want of room.
    crowded_out: Mutex<Seqno>,
    held: ArcSwapOption<Held>,
    /// Only an open ledger vouches for what the books have executed after this. One that has failed
    /// may have lost any of it.
    owed_after: Mutex<Seqno>,
}

impl Keeping {
    /// Works in the background until the guard is dropped, and then syncs and closes the ledger.
    pub fn spawn(mirror: &Arc<Mirror>) -> (Arc<Self>, DropGuard) {
        let keeping = Arc::new(Self {
            mirror: mirror.clone(),
            ended: mirror.stopped.child_token(),
            start: watch::Sender::new(None),
            first_start: Mutex::default(),
            first_receipt: (mirror.swarm.stock.newest()).map(|it| it.offer().receipt.clone()),
            kept: watch::Sender::new(UNAWAITED),
            archived: Mutex::default(),
            crowded_out: Mutex::default(),
            held: ArcSwapOption::empty(),
            owed_after: Mutex::default(),
        });
        *mirror.keeping.lock() = Arc::downgrade(&keeping);
        let this = keeping.clone();
        tokio::spawn(async move {
            let _turn = this.store().turn.lock().await;
            tokio::join!(biased; this.keep_holding(), this.keep_tidying());
            // A mirror that is only stopping has seen nothing to doubt.
            if !this.mirror.home.stopping.is_cancelled() {
                this.blocking(|this| this.store().distrust()).await;
            }
        });
        let guard = keeping.ended.clone().drop_guard();
        (keeping, guard)
    }

    /// Returns once no round that has ended is still writing.
    pub async fn until_closed(store: &Store) {
        drop(store.turn.lock().await);
    }

    /// Copies the books' `state` just before the segment with that `head`, if a ledger is to be kept.
    pub fn start_at(&self, head: &Head, state: &State) -> Option<Start> {
        (head.key == self.mirror.swarm.anchor.key() && !self.mirror.has_keepers(state.directory()))
            .then(|| Start::new(head.clone(), state.clone()))
    }

    /// Notes that the books have executed a block: the `start` before it, and what its run says of the
    /// archive. A replica that has just started knows of less than is there, so that only grows.
    pub fn pass(&self, start: Option<Start>, archived: Archived) {
        if let Some(seqnos) = archived {
            let mut known = self.archived.lock();
            let known = known.get_or_insert_default();
            if !seqnos.is_empty() {
                known.insert(seqnos);
            }
        }
        if let Some(start) = start.map(Arc::new) {
            if self.start.borrow().is_none() {
                *self.first_start.lock() = Some(start.clone());
                *self.owed_after.lock() = start.seqno();
                self.kept.send_replace(Seqno(0));
            }
            self.start.send_replace(Some(start));
        }
    }

    /// Waits until the disk has what the books have executed, which left this `directory`.
    pub async fn until_kept(&self, seqno: Seqno, directory: &Directory) {
        if self.mirror.has_keepers(directory) {
            self.start.send_if_modified(|start| start.take().is_some());
            *self.first_start.lock() = None;
            return;
        }
        let mut kept = self.kept.subscribe();
        let waiting = async { drop(kept.wait_for(|kept| *kept >= seqno).await) };
        if timeout(PATIENCE, waiting).await.is_err() {
            tracing::warn!("answering reads ahead of the disk, which is slow");
            self.kept.send_replace(UNAWAITED);
        }
    }

    /// Whether a recovery would find a state here, and all that the archive lacks and the budget allows.
    pub fn is_whole(&self) -> bool {
        (self.held.load().as_ref()).is_some_and(|held| {
            held.has_state() && held.upkeep.status().coverage == Coverage::Complete
        })
    }

    /// How many transactions up to `seqno` the disk has yet to take, if a ledger is to be kept.
    pub fn unsynced_through(&self, seqno: Seqno) -> u64 {
        let beyond = |synced: Seqno| seqno.0.saturating_sub(synced.0);
        let is_wanted = self.start.borrow().is_some();
        match &*self.held.load() {
            Some(held) => beyond(held.log.end().seqno) + self.skipped_by(held),
            None if is_wanted => beyond(*self.owed_after.lock()),
            None => 0,
        }
    }

    /// How many executed transactions precede `held`'s log, until the upkeep has fetched them all.
    fn skipped_by(&self, held: &Held) -> u64 {
        let began = held.log.ledger.head.start.seqno();
        match held.upkeep.status().coverage {
            Coverage::Complete => 0,
            _ => began.0.saturating_sub(self.owed_after.lock().0),
        }
    }

    fn store(&self) -> &Store {
        &self.mirror.home.store
    }

    fn identity(&self) -> Fingerprint {
        self.mirror.swarm.anchor.fingerprint()
    }

    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let this = self.clone();
        offload(move || work(&this)).await
    }

    /// Runs `work`, unless the round ends or the service gets keepers first.
    async fn while_wanted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut start = self.start.subscribe();
        tokio::select! {
            biased;
            () = self.ended.cancelled() => None,
            () = async { drop(start.wait_for(Option::is_none).await) } => None,
            done = work => Some(done),
        }
    }

    async fn keep_holding(self: &Arc<Self>) {
        let (mut starts, mut backoff) = (self.start.subscribe(), Backoff::up_to(LONGEST_RETRY));
        loop {
            let newest = async { starts.wait_for(Option::is_some).await.ok()?.clone() };
            let Some(Some(start)) = self.ended.run_until_cancelled(newest).await else {
                return;
            };
            let start = self.first_start.lock().take().unwrap_or(start);
            let failure = match self.begin(start).await {
                Ok(Some(held)) => self.hold(held).await,
                Ok(None) => None,
                Err(why) => Some(why),
            };
            self.kept.send_replace(UNAWAITED);
            self.store().report(Job::Writing, failure);
            self.while_wanted(backoff.wait()).await;
        }
    }
}
