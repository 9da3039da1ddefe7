//! The ledger of one identity, loaded, as consensus borrows it.
//!
//! ```text
//! entries -> window and writer -> segment files
//!        \-> machine (executes, commits) -> sealer task (seals, snapshots)
//! ```

use std::sync::Arc;

use arc_swap::ArcSwap;
use bytes::Bytes;
use kedge_books::{Committed, Directory, Executor, Past, State};
use kedge_history::History;
use kedge_ids::Ids;
use kedge_protocol::{Checkpoint, Refusal};
use kedge_restore::{Installed, Report, Restored};
use kedge_store::snapshot::SnapshotFile;
use kedge_store::{
    Cut, Disk, Entry, EntryId, FileSource, Head, HighWaterMark, Index, Log, Sealer, Tail,
};
use kedge_tasks::{in_background, watch};
use kedge_trust::{Chain, Evidence, Fingerprint, Format, Receipt, Seqno, leaf};
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::machine::{self, Machine};
use crate::sealer_task::{Feed, SealProgress, SealerTask, Surroundings};
use crate::{LogReader, Owner, Window, Write, Writer, lost};

/// A verified state, and the node's own log from there on.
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
    pub report: Option<Report>,
}

impl Loaded {
    /// The state at the start of `tail`. `near` has the snapshot that it came from. Blocks.
    pub fn restored(restored: Restored, tail: Tail, near: &[Arc<dyn FileSource>]) -> Self {
        let describe = |file: &SnapshotFile| {
            let sources = Vec::from_iter(near.iter().map(|source| &**source));
            let outline = file.packing.read_outline(&sources).ok()?;
            let bytes = file.packing.files(&outline).map(|piece| piece.size()).sum();
            Some((
                Evidence::decode(leaf::body(file.receipt.leaf())).ok()?,
                bytes,
            ))
        };
        Self {
            snapshot: restored.snapshot().and_then(describe),
            executor: restored.executor,
            sealer: restored.sealer,
            chain: restored.chain,
            tail,
            cut: None,
            report: Some(restored.report),
        }
    }

    /// The start of the epoch that a recovery has installed, whose log is `opening`.
    pub fn installed(installed: Installed, opening: Tail) -> Self {
        Self {
            executor: installed.executor,
            sealer: installed.sealer,
            chain: installed.chain,
            tail: opening,
            cut: installed.first_cut,
            snapshot: None,
            report: None,
        }
    }
}

/// How far the committed log has been applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Applied {
    pub entry: Option<EntryId>,
    pub seqno: Seqno,
    pub format: Format,
    /// The holds that an accepted loss keeps from expiring.
    pub waiting_holds: usize,
}

pub struct OpenLedger {
    pub identity: Fingerprint,
    /// Where the log began when it was opened.
    pub head: Head,
    pub chain: Arc<Chain>,
    /// As of the commit point.
    pub directory: Arc<ArcSwap<Directory>>,
    pub applied: watch::Sender<Applied>,
    pub machine: Arc<RwLock<Machine>>,
    pub window: Arc<parking_lot::RwLock<Window>>,
    pub writer: Writer,
    /// It answers while its borrower's upkeep runs it.
    pub ids: Ids,
    pub seal_progress: watch::Receiver<SealProgress>,
    /// Says how the state differs from the one that the ledger records, once it does.
    pub diverged: watch::Receiver<Option<String>>,
    pub(crate) disk: Arc<dyn Disk>,
    feed: Feed,
    resting: CancellationToken,
    sealer_task: Mutex<Option<JoinHandle<Option<SealerTask>>>>,
    /// Set once the loan is taken back, unless a write has failed.
    stopped_sealer: Mutex<Option<SealerTask>>,
    restored: Option<Report>,
    /// Never released, so that a read that is still under way cannot see the emptied machine.
    emptied: Mutex<Option<OwnedRwLockWriteGuard<Machine>>>,
}

/// The state at the commit point. It was verified when it was restored, and by every block since.
pub(crate) struct Books {
    pub executor: Executor,
    pub sealer: Sealer,
    /// The committed entries that the sealer has yet to be fed, with what committing them gave.
    pub backlog: Vec<(Entry, Option<Committed>)>,
    /// The restore that the state came from, if nothing has been committed since.
    pub restored: Option<Report>,
}

impl OpenLedger {
    /// Makes all of `tail` durable on `disk`, and gives its writer. Blocks.
    pub(crate) fn open_log(disk: Arc<dyn Disk>, tail: &Tail) -> Result<Log, Refusal> {
        let log = Log::open(disk.clone(), tail)?;
        // The open segments may yet be cut back, so only what is sealed is known for good.
        let mark = HighWaterMark {
            identity: tail.head().key.fingerprint(),
            seqno: tail.head().start.seqno(),
        };
        mark.write(&*disk)?;
        Ok(log)
    }

    pub(crate) fn start(
        (disk, owner, ids): (Arc<dyn Disk>, Arc<dyn Owner>, Ids),
        loaded: Loaded,
        log: Log,
    ) -> Self {
        let (head, mut executor) = (loaded.tail.head().clone(), loaded.executor);
        let (identity, chain) = (head.key.fingerprint(), Arc::new(loaded.chain));
        let mut window = Window::new(&head);
        (loaded.tail.entries()).for_each(|entry| window.push(entry.clone()));
        let window = Arc::new(parking_lot::RwLock::new(window));
        let writer = Writer::spawn(disk.clone(), owner.clone(), identity, log);
        let (resting, (divergence, diverged)) = (CancellationToken::new(), watch::channel(None));
        let around = Surroundings {
            disk: disk.clone(),
            owner,
            identity,
            window: window.clone(),
            writer: writer.clone(),
            resting: resting.clone(),
            divergence,
        };
        let (task, feed, seal_progress) = SealerTask::new(around, loaded.sealer, loaded.snapshot);
        Self {
            directory: Arc::new(ArcSwap::new(executor.committed().directory())),
            applied: watch::Sender::new(Applied {
                entry: head.previous,
                seqno: head.start.seqno(),
                format: executor.committed().format(),
                waiting_holds: executor.waiting_holds(),
            }),
            machine: Arc::new(RwLock::new(Machine::new(executor, head.previous))),
            sealer_task: Mutex::new(Some(tokio::spawn(task.run(loaded.cut)))),
            stopped_sealer: Mutex::default(),
            restored: loaded.report,
            emptied: Mutex::default(),
            identity,
            head,
            chain,
            window,
            writer,
            ids,
            seal_progress,
            diverged,
            disk,
            feed,
            resting,
        }
    }

    /// Commits the next entry, acknowledges its requests, and hands it to the sealer.
    /// After an error that is no [`kedge_trust::Code::CatchingUp`], the state is wrong.
    pub async fn commit(self: &Arc<Self>, entry: &Entry) -> Result<(), Refusal> {
        let taken_back = || Refusal::catching_up("the ledger takes no more entries");
        let room = self.feed.reserve(entry).await.ok_or_else(taken_back)?;
        let bytes = |machine: &Machine| match machine.has_executed(entry) {
            true => 0,
            false => entry.encoded_len(),
        };
        let (this, entry) = (self.clone(), entry.clone());
        // All under the machine's lock, so that nothing is ever committed and not passed on.
        let commit = move |machine: &mut Machine| {
            if this.feed.is_closed() {
                return Err(taken_back());
            }
            let committed = machine.commit(&entry).map_err(|divergence| {
                let message =
                    format!("a committed block does not match this replica's state: {divergence}");
                Refusal::new(kedge_trust::Code::LedgerDamaged, message)
            })?;
            let waiting_holds = machine.executor.waiting_holds();
            let view = machine.executor.committed();
            this.directory.store(view.directory());
            this.applied.send_replace(Applied {
                entry: Some(entry.id),
                seqno: view.seqno(),
                format: view.format(),
                waiting_holds,
            });
            this.feed.send(entry, committed, room);
            Ok(())
        };
        machine::with(&self.machine, bytes, commit).await
    }

    /// Publishes the snapshot that waits for this verified receipt: see
    /// [`SealProgress::unpublished`]. Gives its state, if there are mirrors to seed.
    pub async fn publish(&self, receipt: Receipt) -> Option<Arc<Past>> {
        self.feed.ask(move |task| task.publish(&receipt)).await?
    }

    /// A piece of balances of a snapshot that this ledger published.
    pub async fn balances_at(&self, past: Arc<Past>, chunk: u32) -> Option<Bytes> {
        let errand = move |task: &mut SealerTask| task.sealer().balances_at(&past, chunk);
        self.feed.ask(errand).await?
    }

    /// Compares what the disk holds of earlier identities with `history`, this ledger's own, and sets
    /// aside what that lacks. Says whether all could be compared. Until then no such log is removed.
    pub async fn compare_ended(&self, history: History) -> bool {
        let (disk, chain) = (self.disk.clone(), self.chain.clone());
        let holds = move |earlier| history.has_passed(earlier).ok();
        let compared = in_background(move || lost::compare(&*disk, chain.links(), &holds)).await;
        let note = |error: &_| tracing::warn!("cannot read an earlier identity's log: {error}");
        let Ok(logs) = compared.inspect_err(note) else {
            return false;
        };
        let is_exact = logs.iter().all(|log| log.branch.is_exact);
        self.feed.ask(|task| task.set_aside(logs)).await;
        is_exact
    }

    /// Has the sealer give up what it is writing, ahead of [`Self::take_back`].
    pub fn rest(&self) {
        self.resting.cancel();
    }

    /// Ends the loan, dropping the entries from `refuted` on. Once this returns the log is durable,
    /// its exact end is noted, and nothing here touches the disk again.
    pub async fn take_back(&self, refuted: Option<Index>) {
        self.rest();
        self.feed.close();
        let task = self.sealer_task.lock().take();
        if let Some(task) = task {
            let stopped = task.await.ok().flatten();
            *self.stopped_sealer.lock() = stopped;
        }
        if let Some(refuted) = refuted {
            let last = refuted.0.checked_sub(1).map(Index);
            self.window.write().truncate_after(last);
            let _ = self.writer.write(Write::TruncateAfter(last)).await;
        }
        let _ = self.writer.write(Write::Close).await;
        self.machine.write().await.roll_back_to(0);
    }

    /// Whether the loan is over, and the state still here.
    pub(crate) fn has_books(&self) -> bool {
        self.stopped_sealer.lock().is_some()
    }

    pub(crate) async fn take_books(&self) -> Option<Books> {
        let sealer_task = self.stopped_sealer.lock().take()?;
        let mut machine = self.machine.clone().write_owned().await;
        machine.roll_back_to(0);
        let executor = std::mem::replace(&mut machine.executor, Executor::new(State::empty()));
        let is_as_restored = machine.committed() == self.head.previous;
        *self.emptied.lock() = Some(machine);
        let (sealer, backlog) = sealer_task.into_backlog();
        Some(Books {
            executor,
            sealer,
            backlog,
            restored: self.restored.clone().filter(|_| is_as_restored),
        })
    }

    /// The entries after `previous`, if the log in memory has that entry or begins right after it.
    pub fn entries_after(&self, previous: Option<EntryId>) -> Option<Vec<Entry>> {
        let (window, first) = (self.window.read(), Index::after(previous));
        let found = previous.and_then(|id| Some(window.get(id.index)?.id));
        let joins = previous == window.base() || (previous.is_some() && previous == found);
        (joins && window.evicted(first).is_none())
            .then(|| window.range(first.0..u64::MAX).cloned().collect())
    }

    pub fn reader(&self) -> LogReader {
        LogReader::new(self.window.clone(), self.disk.clone())
    }

    /// The part of the log that is not sealed.
    pub fn tail(&self) -> Option<Tail> {
        let head = self.seal_progress.borrow().open.head().clone();
        let entries = self.entries_after(head.previous)?;
        let mut tail = Tail::new(head, Vec::new());
        tail.extend(entries).ok()?;
        Some(tail)
    }

    /// The last seqno that was sealed, signed as committed, or applied.
    pub fn committed(&self) -> Seqno {
        let applied = self.applied.borrow().seqno;
        self.window.read().signed_commit().max(applied)
    }

    /// The end of the block that holds `seqno`, if that is in memory.
    pub fn checkpoint_at(&self, seqno: Seqno) -> Option<Checkpoint> {
        self.window.read().checkpoint_at(seqno)
    }
}
