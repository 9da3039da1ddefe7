//! What a machine with no log does while the operators approve a recovery: it fetches the history that
//! the dry run found, and restores the state at its start. All of it stays in memory.
//!
//! That state depends only on the head of the history's first open segment, so it serves whichever
//! end the recovery then chooses. A restore verifies the entries that it is given under the anchor,
//! and proves the state at their head. The recovery takes it only for a verified log with an equal
//! head, root included, and executes all of that log on it.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::Prefetch;
use kedge_restore::{Options, Progress, Restored, Sources, restore};
use kedge_store::{Entry, Head, ReplicaId, Tail};
use kedge_tasks::offload;
use kedge_trust::Anchor;
use kedge_trust::leaf::{self, Kind};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Replica;

/// A state takes gigabytes, and a dry run may be all that happens.
const KEPT_FOR: Duration = Duration::from_secs(3600);

/// A restore that a dry run began.
pub(super) struct EarlyRestore {
    anchor: Anchor,
    head: Head,
    pub progress: Arc<Progress>,
    restored: Mutex<Option<Restored>>,
    ended: CancellationToken,
    cancelled: CancellationToken,
}

impl EarlyRestore {
    fn cancel(&self) {
        self.progress.cancel();
        self.cancelled.cancel();
        self.restored.lock().take();
    }

    fn begins(&self, anchor: &Anchor, log: &Tail) -> bool {
        self.anchor == *anchor && self.head == *log.head()
    }
}

/// Without the evidence of the last cut, the segment before it would have to be executed.
fn holds_evidence(log: &Tail) -> bool {
    let mut records = (log.entries().filter_map(Entry::block)).flat_map(|block| block.records());
    records.any(|record| leaf::kind(record) == Some(Kind::Evidence))
}

impl Replica {
    pub(super) fn prefetch(self: Arc<Self>, step: Prefetch) -> Result<(), Refusal> {
        let anchor = Anchor::from_pem(step.anchor.as_bytes())?;
        *self.searches.fetched_from.lock() = Some(ReplicaId::of(&step.holder.key));
        // The holder's own restore must be under way before it is asked to rehearse.
        if let Some(log) = self
            .searches
            .get(step.end)
            .filter(|_| step.holder.key == self.host.setup.key)
        {
            self.restore_early(&anchor, &log, &step.restorers);
            return Ok(());
        }
        tokio::spawn(async move {
            let begin = |log: &Tail| self.restore_early(&anchor, log, &step.restorers);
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

    /// Begins to restore the state at the start of `log` from the archive, unless that has been begun.
    fn restore_early(self: &Arc<Self>, anchor: &Anchor, log: &Tail, restorers: &[Member]) {
        let is_idle = !self.job.lock().is_step && self.running().is_none();
        if !is_idle || restorers.iter().all(|one| one.key != self.host.setup.key) {
            return;
        }
        let cancelled = self.stopping.child_token();
        let Some(archive) = self.shared_archive(restorers, &cancelled) else {
            return;
        };
        let early = Arc::new(EarlyRestore {
            anchor: anchor.clone(),
            head: log.head().clone(),
            progress: Arc::new(Progress::short_of_a_full_replay()),
            restored: Mutex::default(),
            ended: CancellationToken::new(),
            cancelled,
        });
        {
            let mut current = self.early_restore.lock();
            if current.as_ref().is_some_and(|it| it.begins(anchor, log)) {
                return;
            }
            current.replace(early.clone()).inspect(|it| it.cancel());
        }
        let sources = vec![self.host.setup.disk.clone(), archive];
        let (log, work) = (log.clone(), early.clone());
        let restoring = offload(move || {
            let options = Options {
                progress: work.progress.clone(),
                ..Options::default()
            };
            match restore(&Sources { sources }, &work.anchor, &log, &options) {
                Ok(restored) => *work.restored.lock() = Some(restored),
                Err(why) => tracing::info!("leaving the restore to the recovery: {why}"),
            }
            work.ended.cancel();
        });
        tokio::spawn(restoring);
        tokio::spawn(async move {
            early.cancelled.run_until_cancelled(sleep(KEPT_FOR)).await;
            early.cancel();
        });
    }

    /// The state at the start of `log`, once the restore that a dry run began has ended.
    pub(super) async fn restored_early(&self, anchor: &Anchor, log: &Tail) -> Option<Restored> {
        let early = self.early_restore.lock().clone();
        let early = early.filter(|early| early.begins(anchor, log))?;
        early.ended.cancelled().await;
        early.restored.lock().take()
    }

    /// Waits for the restore that a dry run began, and notes its directory for a rehearsal.
    pub(super) async fn rehearse_early(&self) {
        let Some(early) = self.early_restore.lock().clone() else {
            return;
        };
        early.ended.cancelled().await;
        if let Some(restored) = &*early.restored.lock() {
            let directory = restored.executor.committed().directory();
            *self.searches.rehearsed.lock() = Some((early.head.clone(), directory));
        }
    }

    pub(super) fn forget_early_restore(&self) {
        let early = self.early_restore.lock().take();
        early.inspect(|early| early.cancel());
    }
}
