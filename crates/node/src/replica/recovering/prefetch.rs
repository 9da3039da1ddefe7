//! What a machine with no log does while the operators approve a recovery: it fetches the history that
//! the dry run found, and restores the state at its start. All of it stays in memory.
//!
//! That state depends only on the head of the history's first open segment, so it serves whichever
//! end the recovery then chooses. A restore verifies the entries that it is given under the anchor,
//! and proves the state at their head. The recovery takes it only for a verified log with an equal
//! head, root included, and executes all of that log on it. What was executed ahead is uncommitted, and
//! is rolled back unless that log has the very same entries.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Directory, Member};
use kedge_protocol::steps::Prefetch;
use kedge_protocol::{Choices, Prepare, Refusal};
use kedge_restore::{Options, Progress, Report, Restored, Sources, restore_after};
use kedge_store::{Entry, Fetch, FileSource, Head, ReplicaId, Tail};
use kedge_tasks::offload;
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Anchor, Code, Fingerprint, Seqno};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::replica::Replica;

/// A state takes gigabytes, and a dry run may be all that happens.
const KEPT_FOR: Duration = Duration::from_secs(3600);
const OUTRUN_INTERVAL: Duration = Duration::from_secs(1);
/// With no snapshot, a longer ledger is left to the recovery, whose replicas divide its replay.
const LONGEST_REPLAY: Seqno = Seqno(250_000);

/// A restore that a dry run began.
pub(crate) struct EarlyRestore {
    anchor: Anchor,
    head: Head,
    choices: Choices,
    pub progress: Arc<Progress>,
    restored: Mutex<Option<Result<Restored, Refusal>>>,
    /// The verified log that begins there, if a keeper supplied it, with that keeper's key.
    pub kept_log: Mutex<Option<(Fingerprint, Tail)>>,
    last_asked: Mutex<Instant>,
    ended: CancellationToken,
    cancelled: CancellationToken,
}

/// Where an early restore reads besides the disk.
pub(super) struct Others {
    pub sources: Vec<Arc<dyn FileSource>>,
    pub relay: Option<Arc<dyn Fetch>>,
    /// Ends their reads.
    pub cancelled: CancellationToken,
}

impl EarlyRestore {
    fn cancel(&self) {
        self.progress.cancel();
        self.cancelled.cancel();
        self.restored.lock().take();
        self.kept_log.lock().take();
    }

    fn is_for(&self, anchor: &Anchor, choices: &Choices) -> bool {
        self.anchor == *anchor && self.choices == *choices
    }

    /// Whether it has failed or expired, or a recovery has taken its state.
    pub(super) fn is_spent(&self) -> bool {
        self.ended.is_cancelled() && !matches!(*self.restored.lock(), Some(Ok(_)))
            || self.cancelled.is_cancelled()
    }

    pub(super) async fn until_ready(&self) -> Result<(), Refusal> {
        self.ended.cancelled().await;
        let message = "a recovery or another dry run has taken over";
        match &*self.restored.lock() {
            Some(restored) => restored.as_ref().map(drop).map_err(Refusal::clone),
            None => Err(Refusal::new(Code::Interrupted, message)),
        }
    }

    /// How it has reached its state, if a snapshot was named for that and it is still at hand.
    pub(super) fn named_report(&self) -> Option<Report> {
        self.choices.snapshot.as_ref()?;
        Some(self.restored.lock().as_ref()?.as_ref().ok()?.report.clone())
    }

    async fn expire(self: Arc<Self>) {
        let due = || *self.last_asked.lock() + KEPT_FOR;
        while Instant::now() < due() && !self.cancelled.is_cancelled() {
            self.cancelled.run_until_cancelled(sleep_until(due())).await;
        }
        self.cancel();
    }
}

/// Without the evidence of the last cut, the segment before it would have to be executed.
fn holds_evidence(log: &Tail) -> bool {
    let mut records = (log.entries().filter_map(Entry::block)).flat_map(|block| block.records());
    records.any(|record| leaf::kind(record) == Some(Kind::Evidence))
}

impl Replica {
    pub(crate) fn prefetch(self: Arc<Self>, step: Prefetch) -> Result<(), Refusal> {
        let anchor = Anchor::from_pem(step.anchor.as_bytes())?;
        *self.searches.fetched_from.lock() = Some(ReplicaId::of(&step.holder.key));
        // The holder's own restore must be under way before it is asked to rehearse.
        if let Some(log) = self
            .searches
            .get(step.end)
            .filter(|_| step.holder.key == self.host.setup.key)
        {
            self.restore_found(&anchor, &log, &step.restorers);
            return Ok(());
        }
        // The others may have the log sooner, and ask for this machine's share.
        let sharing = self.relay((&[], &step.restorers), &self.stopping);
        tokio::spawn(async move {
            let _until_the_restore_holds_it = sharing;
            let begin = |log: &Tail| self.restore_found(&anchor, log, &step.restorers);
            let on_part = |part: &Tail| _ = holds_evidence(part).then(|| begin(part));
            let fetching = self.fetch_found(&anchor, &step.holder, step.end, on_part);
            match self.stopping.run_until_cancelled(fetching).await {
                Some(Ok(log)) => {
                    tracing::info!("fetched the history up to seqno {}", step.end.seqno);
                    begin(&log);
                }
                Some(Err(why)) => tracing::warn!("could not fetch the history ahead: {why}"),
                None => {}
            }
        });
        Ok(())
    }

    fn restore_found(&self, anchor: &Anchor, log: &Tail, restorers: &[Member]) {
        let is_named = restorers.iter().any(|one| one.key == self.host.setup.key);
        if is_named && self.host.archive_source().is_some() && self.running().is_none() {
            let cancelled = self.stopping.child_token();
            let archive = Others {
                sources: Vec::from_iter(self.host.archive_source()),
                relay: self.relay((&[], restorers), &cancelled),
                cancelled,
            };
            self.restore_early((anchor, log), &Choices::default(), archive);
        }
    }

    /// Begins to restore the state at the start of `log` from the disk and `others`, unless that has
    /// been begun. Any other early restore is called off, or carried on from. `None` during a step of a recovery.
    pub(super) fn restore_early(
        &self,
        (anchor, log): (&Anchor, &Tail),
        choices: &Choices,
        others: Others,
    ) -> Option<Arc<EarlyRestore>> {
        if self.job.lock().is_step {
            return None;
        }
        // A named snapshot that fails gives way to a full replay, which must be tried before the fence too.
        let is_long = log.head().first() > LONGEST_REPLAY;
        let early = Arc::new(EarlyRestore {
            anchor: anchor.clone(),
            head: log.head().clone(),
            choices: choices.clone(),
            progress: Arc::new(match is_long && choices.snapshot.is_none() {
                true => Progress::short_of_a_full_replay(),
                false => Progress::default(),
            }),
            restored: Mutex::default(),
            kept_log: Mutex::default(),
            last_asked: Instant::now().into(),
            ended: CancellationToken::new(),
            cancelled: others.cancelled,
        });
        let earlier = {
            let mut current = self.early_restore.lock();
            if let Some(same) = &*current
                && same.is_for(anchor, choices)
                && same.head == early.head
            {
                *same.last_asked.lock() = Instant::now();
                return Some(same.clone());
            }
            current.replace(early.clone()).and_then(|it| {
                let state = it.restored.lock().take();
                it.cancel();
                state.filter(|_| it.is_for(anchor, choices))?.ok()
            })
        };
        let mut sources = others.sources;
        sources.insert(0, self.host.setup.disk.clone());
        let (log, work) = (log.clone(), early.clone());
        let restoring = offload(move || {
            let options = Options {
                progress: work.progress.clone(),
                relay: others.relay,
                ..work.choices.clone().into_options()
            };
            let mut restored =
                restore_after(earlier, &Sources { sources }, &work.anchor, &log, &options)
                    .inspect_err(|why| {
                        tracing::info!("leaving the restore to the recovery: {why}")
                    });
            restored.iter_mut().for_each(|it| it.run_ahead(&log));
            *work.restored.lock() = Some(restored.map_err(Refusal::from));
            work.ended.cancel();
        });
        tokio::spawn(restoring);
        tokio::spawn(early.clone().expire());
        Some(early)
    }

    /// The early restore for these `choices`, if it is under way or its state is still at hand.
    pub(super) fn early_restore_for(
        &self,
        anchor: &Anchor,
        choices: &Choices,
    ) -> Option<Arc<EarlyRestore>> {
        let early = self.early_restore.lock().clone();
        let early = early.filter(|early| early.is_for(anchor, choices) && !early.is_spent())?;
        *early.last_asked.lock() = Instant::now();
        Some(early)
    }

    /// Drops the state of `early` once this node's own log has moved on, as that of a healthy service does.
    pub(super) async fn drop_once_outrun(self: Arc<Self>, early: Arc<EarlyRestore>) {
        let is_outrun = || {
            let own = self.ledger.loaded(&early.anchor.fingerprint());
            own.is_some_and(|own| {
                own.seal_progress.borrow().open.head().first() > early.head.first()
            })
        };
        let watching = async {
            early.ended.cancelled().await;
            sleep(OUTRUN_INTERVAL).await;
            while !is_outrun() {
                sleep(OUTRUN_INTERVAL).await;
            }
        };
        early.cancelled.run_until_cancelled(watching).await;
        early.cancel();
    }

    pub(crate) fn is_staged(&self) -> bool {
        (self.early_restore.lock().iter()).any(|early| early.kept_log.lock().is_some())
    }

    /// The keeper's log whose start a dry run has restored, once that has ended.
    ///
    /// One operator's dry run names a keeper of his own, which alters what no block's signature covers.
    /// The real keepers then refuse the opening of the run that the others have approved.
    pub(crate) async fn staged_log(&self, anchor: &Anchor, step: &Prepare) -> Option<Tail> {
        let early = self.early_restore.lock().clone();
        let early = early.filter(|early| early.is_for(anchor, &step.choices))?;
        let (keeper, log) = early.kept_log.lock().take()?;
        step.sources.iter().find(|source| source.key == keeper)?;
        early.until_ready().await.ok().map(|()| log)
    }

    /// The state that a dry run has restored, once that has ended, unless the log is known to start
    /// elsewhere.
    pub(crate) async fn restored_early(
        &self,
        anchor: &Anchor,
        log: Option<&Tail>,
        choices: &Choices,
    ) -> Option<Restored> {
        let early = self.early_restore.lock().clone()?;
        if !early.is_for(anchor, choices) || log.is_some_and(|log| *log.head() != early.head) {
            return None;
        }
        early.ended.cancelled().await;
        early.restored.lock().take()?.ok()
    }

    /// Waits for the restore that a dry run began, and notes its directory for a rehearsal.
    pub(crate) async fn rehearse_early(&self) {
        let Some(early) = self.early_restore.lock().clone() else {
            return;
        };
        early.ended.cancelled().await;
        if let Some(Ok(restored)) = &*early.restored.lock() {
            let directory = restored.executor.committed().directory();
            *self.searches.rehearsed.lock() = Some((early.head.clone(), directory));
        }
    }

    /// Executes `log` on a copy of the state that a dry run has restored for it, if there is one, and
    /// gives the directory at its start. Blocks.
    pub(super) fn try_on_early_restore(
        &self,
        anchor: &Anchor,
        log: &Tail,
    ) -> Option<(Arc<Directory>, Result<(), kedge_restore::Error>)> {
        let early = self.early_restore.lock().clone();
        let early = early.filter(|it| it.anchor == *anchor && it.head == *log.head())?;
        let (directory, trial) = match &*early.restored.lock() {
            Some(Ok(restored)) => (restored.executor.committed().directory(), restored.trial()),
            _ => return None,
        };
        Some((directory, trial(log)))
    }

    pub(crate) fn forget_early_restore(&self) {
        let early = self.early_restore.lock().take();
        early.inspect(|early| early.cancel());
    }
}
