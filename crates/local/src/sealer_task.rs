//! Follows the committed log off the write path: seals segments, and publishes each snapshot once
//! the ledger's evidence matches what this replica computed.

use std::collections::VecDeque;
use std::future::{pending, ready};
use std::panic::resume_unwind;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_books::{Committed, Past};
use kedge_history::Vetted;
use kedge_protocol::{Checkpoint, Inclusion, Refusal};
use kedge_store::snapshot::{Increment, Packer, Staged};
use kedge_store::{
    Cut, Disk, Entry, HighWaterMark, Index, InterruptibleDisk, OpenPart, Sealer, SegmentFile,
};
use kedge_tasks::{pool::Pool, watch};
use kedge_trust::{Evidence, Fingerprint, Receipt, Seqno, leaf};
use parking_lot::RwLock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::lost::EndedLog;
use crate::{OwnSegment, Owner, Window, Write, Writer};

/// Applying waits once the sealer task is this many bytes behind: enough to ride out a few seconds of a
/// slow disk at a million payments a second.
const BACKLOG_BYTES: u32 = 512 << 20;
/// Cuts that wait for their evidence or its receipt. An older one goes without a snapshot.
const WAITING_CUTS: usize = 16;
/// Waking for every block would cost more than following it, so rounds begin this far apart unless
/// a reader waits or a round was full.
const ROUND: Duration = Duration::from_millis(20);
const ENTRIES_PER_ROUND: usize = 1024;

/// How far the sealer task has come.
#[derive(Clone)]
pub struct SealProgress {
    pub seqno: Seqno,
    /// Everything after the sealed segments, up to `seqno`.
    pub open: OpenPart,
    /// The same, or while the task waits for its disk, a copy that goes further, even past a cut. A
    /// payee has seconds to see a hold, so feeds must not wait for a seal or a snapshot.
    pub ahead: OpenPart,
    /// What this replica computed for the cuts that have no evidence yet, oldest first.
    pub unattested: Vec<Evidence>,
    /// The evidence of the oldest snapshot that lacks only a receipt, which takes the service key.
    pub unpublished: Option<Inclusion>,
    /// The newest snapshot that it published or started from, and its size.
    pub snapshot: Option<(Evidence, u64)>,
    /// That snapshot's state, for mirrors, if the task has stood at its cut.
    pub past: Option<Arc<Past>>,
    /// Learns of each segment before `open` moves past it.
    pub vetted: Vetted,
    /// The furthest that any reader has waited for.
    wanted: watch::Sender<Seqno>,
}

impl SealProgress {
    /// Readers never see the ledger shrink, though the sealer may be behind what they were shown.
    fn show(&mut self, open: &OpenPart) {
        if open.seqno() >= self.seqno {
            (self.seqno, self.open) = (open.seqno(), open.clone());
        }
        self.show_to_feeds(open);
    }

    fn show_to_feeds(&mut self, ahead: &OpenPart) {
        if ahead.seqno() >= self.ahead.seqno() {
            self.ahead = ahead.clone();
        }
    }

    /// Asks the sealer task not to rest before it has reached `seqno`.
    pub fn hurry_to(&self, seqno: Seqno) {
        if seqno > self.seqno {
            self.wanted
                .send_modify(|wanted| *wanted = seqno.max(*wanted));
        }
    }
}

struct QueuedEntry {
    entry: Entry,
    committed: Option<Committed>,
    _room: OwnedSemaphorePermit,
}

/// Other work on the disk, done between rounds so that it too ends when the task rests.
type Errand = Box<dyn FnOnce(&mut SealerTask) + Send>;

pub struct Feed {
    entries: mpsc::UnboundedSender<QueuedEntry>,
    room: Arc<Semaphore>,
    errands: mpsc::Sender<Errand>,
}

impl Feed {
    /// Waits for room for `entry`; `None` once the feed is closed.
    pub async fn reserve(&self, entry: &Entry) -> Option<OwnedSemaphorePermit> {
        let bytes = u32::try_from(entry.encoded_len())
            .map_or(BACKLOG_BYTES, |bytes| bytes.min(BACKLOG_BYTES));
        self.room.clone().acquire_many_owned(bytes).await.ok()
    }

    pub fn send(&self, entry: Entry, committed: Option<Committed>, _room: OwnedSemaphorePermit) {
        // The task goes only after a failed write, which stops the node.
        let _ = self.entries.send(QueuedEntry {
            entry,
            committed,
            _room,
        });
    }

    /// Has the task do `errand`; `None` if it has failed.
    pub async fn ask<T: Send + 'static>(
        &self,
        errand: impl FnOnce(&mut SealerTask) -> T + Send + 'static,
    ) -> Option<T> {
        let (done, result) = oneshot::channel();
        let errand = move |task: &mut SealerTask| drop(done.send(errand(task)));
        self.errands.send(Box::new(errand)).await.ok()?;
        result.await.ok()
    }

    pub fn close(&self) {
        self.room.close();
    }

    pub fn is_closed(&self) -> bool {
        self.room.is_closed()
    }
}

/// A cut whose snapshot is not published yet.
struct Waiting {
    evidence: Evidence,
    /// Where the ledger records the same evidence, once it does.
    recorded: Option<Inclusion>,
    /// `None` if the disk had no room for its pieces, or they have yet to be written.
    staged: Option<Staged>,
    past: Option<Arc<Past>>,
}

/// An epoch's first snapshot, while another thread writes it.
///
/// On an empty disk that takes 17 s for 100 million accounts. If the task waited, it would seal nothing
/// meanwhile, just when the banks send all that they have held back.
struct Apart {
    seqno: Seqno,
    writing: JoinHandle<(Packer, Option<Staged>)>,
    /// The cuts since, whose snapshots build on it.
    later: Vec<(Seqno, Increment)>,
}

/// The rest of the ledger, as its sealer task sees it.
#[derive(Clone)]
pub struct Surroundings {
    pub disk: Arc<dyn Disk>,
    pub owner: Arc<dyn Owner>,
    pub identity: Fingerprint,
    pub window: Arc<RwLock<Window>>,
    pub writer: Writer,
    pub resting: CancellationToken,
    pub divergence: watch::Sender<Option<String>>,
}

pub struct SealerTask {
    around: Surroundings,
    sealer: Sealer,
    entries: mpsc::UnboundedReceiver<QueuedEntry>,
    errands: mpsc::Receiver<Errand>,
    /// The logs of earlier identities that have been compared, and are still on the disk.
    ended: Vec<EndedLog>,
    /// What had been taken from `entries`, and not fed, when it was told to rest.
    unfed: Vec<QueuedEntry>,
    waiting: VecDeque<Waiting>,
    apart: Option<Apart>,
    seal_progress: watch::Sender<SealProgress>,
}

impl SealerTask {
    pub fn new(
        around: Surroundings,
        mut sealer: Sealer,
        snapshot: Option<(Evidence, u64)>,
    ) -> (Self, Feed, watch::Receiver<SealProgress>) {
        let (entry_sender, entries) = mpsc::unbounded_channel();
        let (errand_sender, errands) = mpsc::channel(1);
        let open = sealer.open_part().clone();
        let (seal_progress, watched) = watch::channel(SealProgress {
            seqno: open.seqno(),
            ahead: open.clone(),
            open,
            unattested: Vec::new(),
            unpublished: None,
            snapshot,
            past: snapshot.and_then(|_| sealer.keep()),
            vetted: Vetted::default(),
            wanted: watch::Sender::default(),
        });
        let feed = Feed {
            entries: entry_sender,
            room: Arc::new(Semaphore::new(BACKLOG_BYTES as usize)),
            errands: errand_sender,
        };
        let task = Self {
            around,
            sealer,
            entries,
            errands,
            ended: Vec::new(),
            unfed: Vec::new(),
            waiting: VecDeque::new(),
            apart: None,
            seal_progress,
        };
        (task, feed, watched)
    }

    /// Runs until it is told to rest, and gives itself back unless a write failed. `first` is a cut
    /// to stage before anything else.
    pub async fn run(mut self, first: Option<Cut>) -> Option<Self> {
        let resting = self.around.resting.clone();
        let mut batch = Vec::new();
        if let Some(cut) = first {
            // That may copy the state, and every bank needs a checkpoint to pay.
            let ahead = (self.ahead_by(&[]), true);
            (self, ()) = (self.slowly(ahead, &mut batch, move |task| task.stage_first(&cut))).await;
        }
        let mut wanted = self.seal_progress.borrow().wanted.subscribe();
        loop {
            tokio::select! {
                biased;
                () = resting.cancelled() => break,
                Some(errand) = self.errands.recv() => {
                    let ahead = (self.ahead_by(&batch), false);
                    (self, ()) = self.slowly(ahead, &mut batch, errand).await;
                    continue;
                }
                written = Self::written(&mut self.apart) => {
                    let ahead = (self.ahead_by(&batch), false);
                    (self, ()) = self.slowly(ahead, &mut batch, |task| task.stack_on(written)).await;
                    continue;
                }
                () = ready(()), if !batch.is_empty() => {}
                taken = self.entries.recv_many(&mut batch, ENTRIES_PER_ROUND) => if taken == 0 { break },
            }
            let next_round = (batch.len() < ENTRIES_PER_ROUND).then(|| Instant::now() + ROUND);
            let (fed, result);
            fed = std::mem::take(&mut batch);
            (self, result) = if fed.iter().any(|fed| fed.entry.closes()) {
                // A majority can commit a closing block before this replica has written it.
                self.around.writer.write(Write::Flush).await.ok()?;
                let ahead = (self.ahead_by(&fed), false);
                (self.slowly(ahead, &mut batch, move |task| task.follow(fed))).await
            } else {
                self.blocking(move |task| task.follow(fed)).await
            };
            if let Err(refusal) = result {
                self.around.owner.fail(refusal);
                return None;
            }
            if self.sealer.needs_tending() {
                let ahead = (self.ahead_by(&batch), false);
                (self, ()) = self.slowly(ahead, &mut batch, Self::tend).await;
            }
            if let Some(next_round) = next_round {
                let reached = self.sealer.open_part().seqno();
                tokio::select! {
                    biased;
                    () = resting.cancelled() => break,
                    () = async { drop(wanted.wait_for(|wanted| *wanted > reached).await) } => {}
                    Some(errand) = self.errands.recv() => (self, ()) = self.blocking(errand).await,
                    () = sleep_until(next_round) => {}
                }
            }
        }
        self.unfed.append(&mut batch);
        if self.apart.is_some() {
            let (packer, _) = Self::written(&mut self.apart).await;
            self.sealer.take_back(packer);
        }
        Some(self)
    }

    async fn written(apart: &mut Option<Apart>) -> (Packer, Option<Staged>) {
        match apart {
            Some(Apart { writing, .. }) => match writing.await {
                Ok(written) => written,
                Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                // The runtime is shutting down.
                Err(_) => pending().await,
            },
            None => pending().await,
        }
    }

    /// A copy of the open part, which goes on through `unfed`.
    fn ahead_by(&self, unfed: &[QueuedEntry]) -> OpenPart {
        let mut ahead = self.sealer.open_part().clone();
        (self.unfed.iter().chain(unfed))
            .for_each(|it| ahead.push(&it.entry, it.committed.as_ref()));
        ahead
    }

    /// Does `work` that waits for the disk. What is committed meanwhile goes to `taken`, and is shown
    /// to feeds on `ahead`. While that `is_open`, which ends at a cut, every reader is shown it.
    async fn slowly<T: Send + 'static>(
        mut self,
        (mut ahead, mut is_open): (OpenPart, bool),
        taken: &mut Vec<QueuedEntry>,
        work: impl FnOnce(&mut Self) -> T + Send + 'static,
    ) -> (Self, T) {
        let mut entries = std::mem::replace(&mut self.entries, mpsc::unbounded_channel().1);
        let progress = self.seal_progress.clone();
        let showing = async {
            loop {
                if is_open {
                    progress.send_modify(|progress| progress.show(&ahead));
                } else if entries.is_empty() {
                    progress.send_modify(|progress| progress.show_to_feeds(&ahead));
                }
                let Some(queued) = entries.recv().await else {
                    return pending().await;
                };
                ahead.push(&queued.entry, queued.committed.as_ref());
                is_open &= !queued.entry.closes();
                taken.push(queued);
            }
        };
        let result;
        (self, result) = tokio::select! {
            biased;
            done = self.blocking(work) => done,
            never = showing => never,
        };
        self.entries = entries;
        (self, result)
    }

    /// The sealer, and all that was committed but not fed to it. The feed must be closed.
    pub fn into_backlog(mut self) -> (Sealer, Vec<(Entry, Option<Committed>)>) {
        let queued = std::iter::from_fn(|| self.entries.try_recv().ok());
        let backlog = self.unfed.into_iter().chain(queued);
        let backlog = backlog.map(|queued| (queued.entry, queued.committed));
        (self.sealer, backlog.collect())
    }

    async fn blocking<T: Send + 'static>(
        mut self,
        work: impl FnOnce(&mut Self) -> T + Send + 'static,
    ) -> (Self, T) {
        Pool::Snapshots
            .run(move || {
                let result = work(&mut self);
                (self, result)
            })
            .await
    }

    fn follow(&mut self, batch: Vec<QueuedEntry>) -> Result<(), Refusal> {
        let mut batch = batch.into_iter();
        while !self.around.resting.is_cancelled()
            && let Some(QueuedEntry {
                entry, committed, ..
            }) = &batch.next()
        {
            let before = self.sealer.state().directory().clone();
            let cut = self.sealer.feed(entry, committed.as_ref());
            let (
                Surroundings {
                    owner, identity, ..
                },
                state,
            ) = (&self.around, self.sealer.state());
            if !Arc::ptr_eq(&before, state.directory()) {
                owner.note_directory(*identity, state.seqno(), state.directory())?;
            }
            for leaf in committed.iter().flat_map(Committed::evidence) {
                let segment = cut.as_ref().map_or(self.sealer.open_part(), Cut::segment);
                self.compare(inclusion(leaf, segment))?;
            }
            if let Some(cut) = cut {
                self.seal(entry, &cut)?;
                self.stage(&cut);
                self.retire_logs();
            }
        }
        self.unfed.extend(batch);
        self.report();
        Ok(())
    }

    fn tend(&mut self) {
        write_snapshot(&self.around, |disk| self.sealer.tend(disk));
    }

    /// Keeps what the ledger lacks of these logs, and takes on clearing them away.
    pub fn set_aside(&mut self, logs: Vec<EndedLog>) {
        let Surroundings { disk, owner, .. } = &self.around;
        self.ended.clear();
        for log in logs {
            match log.set_aside(&**disk) {
                Ok(alarm) => {
                    alarm.into_iter().for_each(|alarm| owner.alarm(alarm));
                    self.ended.extend(Some(log).filter(|it| it.branch.is_exact));
                }
                Err(error) => owner.alarm(format!("cannot set an earlier log aside: {error}")),
            }
        }
        self.retire_logs();
    }

    /// A rerun of the command that made this identity may still ask for its parent's log, which
    /// therefore stays until the epoch's first seal.
    fn retire_logs(&mut self) {
        let (Surroundings { disk, owner, .. }, head) =
            (&self.around, self.sealer.open_part().head());
        let is_due =
            |log: &mut EndedLog| head.previous.is_some() || log.branch.epoch.next() < head.epoch;
        for log in self.ended.extract_if(.., is_due) {
            if let Err(error) = log.retire(&**disk) {
                owner.alarm(format!("cannot remove an earlier identity's log: {error}"));
            }
        }
    }

    fn seal(&mut self, closing: &Entry, cut: &Cut) -> Result<(), Refusal> {
        let (disk, seqno) = (&*self.around.disk, cut.evidence.seqno);
        cut.seal_in_place(disk)?;
        HighWaterMark {
            identity: self.around.identity,
            seqno,
        }
        .write(disk)?;
        let file = SegmentFile {
            name: cut.name(),
            length: cut.length(),
        };
        let segment = OwnSegment::new(file, cut.segment().entries_from(Index(0)));
        let vetted = self.seal_progress.borrow().vetted.clone();
        vetted.add_own(cut.name(), cut.segment().stripes());
        vetted.keep_in_hand(cut.segment());
        self.report();
        // Last, since the window must hold all that follows the open part's head.
        (self.around.window.write()).seal(closing.id, seqno, segment);
        Ok(())
    }

    fn stage_first(&mut self, cut: &Cut) {
        let Some(stage) = self.sealer.stage_apart(cut) else {
            return self.stage(cut);
        };
        let around = self.around.clone();
        let write = move || {
            let mut lent = None;
            let staged = write_snapshot(&around, |disk| {
                let (packer, staged) = stage(disk);
                lent = Some(packer);
                staged
            });
            (lent.expect("it has run"), staged)
        };
        self.apart = Some(Apart {
            seqno: cut.evidence.seqno,
            writing: tokio::spawn(Pool::FirstSnapshot.run(write)),
            later: Vec::new(),
        });
        self.await_evidence(cut, None);
    }

    /// Stages the cuts that have come while the `first` was written.
    fn stack_on(&mut self, (packer, first): (Packer, Option<Staged>)) {
        let Apart { seqno, later, .. } = self.apart.take().expect("it was being written");
        self.sealer.take_back(packer);
        let later = later.into_iter().map(|(seqno, cut)| {
            let stacked = write_snapshot(&self.around, |disk| self.sealer.stack(disk, cut));
            (seqno, stacked.flatten())
        });
        for (seqno, staged) in [(seqno, first)].into_iter().chain(later) {
            if let Some(cut) = (self.waiting.iter_mut()).find(|it| it.evidence.seqno == seqno) {
                cut.staged = staged;
            }
        }
        self.report();
    }

    fn stage(&mut self, cut: &Cut) {
        let staged = match &mut self.apart {
            Some(apart) => {
                apart.later.push((cut.evidence.seqno, Increment::of(cut)));
                None
            }
            None => write_snapshot(&self.around, |disk| self.sealer.stage(disk, cut)),
        };
        self.await_evidence(cut, staged);
    }

    fn await_evidence(&mut self, cut: &Cut, staged: Option<Staged>) {
        self.waiting.push_back(Waiting {
            evidence: cut.evidence,
            recorded: None,
            staged,
            past: self.sealer.keep(),
        });
        if self.waiting.len() > WAITING_CUTS {
            self.waiting.pop_front();
        }
    }

    /// Takes committed evidence, and lets its snapshot be published if this node computed the same.
    fn compare(&mut self, inclusion: Inclusion) -> Result<(), Refusal> {
        let recorded = Evidence::decode(leaf::body(&inclusion.leaf))?;
        let is_for = |cut: &&mut Waiting| cut.evidence.seqno == recorded.seqno;
        match self.waiting.iter_mut().find(is_for) {
            Some(cut) if cut.evidence == recorded => cut.recorded = Some(inclusion),
            Some(_) => {
                let seqno = recorded.seqno;
                let what = format!("its digests at seqno {seqno} differ from the majority's");
                self.around.divergence.send_replace(Some(what));
                self.around.resting.cancel();
            }
            None => {}
        }
        Ok(())
    }

    pub fn publish(&mut self, receipt: &Receipt) -> Option<Arc<Past>> {
        let is_for = |cut: &Waiting| {
            (cut.recorded.as_ref()).is_some_and(|recorded| recorded.leaf == receipt.leaf())
        };
        let cut = self.waiting.remove(self.waiting.iter().position(is_for)?)?;
        let published = cut.staged.and_then(|staged| {
            write_snapshot(&self.around, |disk| {
                self.sealer.publish(disk, staged, receipt)
            })
        });
        // Evidence may be recorded out of order.
        let shown = self.seal_progress.borrow().snapshot;
        let is_newest = shown.is_none_or(|(it, _)| it.seqno <= cut.evidence.seqno);
        if published.is_some() && is_newest {
            let snapshot = Some((cut.evidence, self.sealer.snapshot_bytes()));
            (self.seal_progress)
                .send_modify(|it| (it.snapshot, it.past) = (snapshot, cut.past.clone()));
        }
        self.report();
        let has_mirrors = self.sealer.state().directory().mirrors().len() > 0;
        cut.past.filter(|_| has_mirrors && is_newest)
    }

    pub fn sealer(&self) -> &Sealer {
        &self.sealer
    }

    fn report(&self) {
        let unattested = self.waiting.iter().filter(|cut| cut.recorded.is_none());
        self.seal_progress.send_modify(|progress| {
            progress.show(self.sealer.open_part());
            progress.unattested = unattested.map(|cut| cut.evidence).collect();
            let recorded = self.waiting.iter().find_map(|cut| cut.recorded.clone());
            progress.unpublished = recorded.filter(|_| self.apart.is_none());
        });
    }
}

/// Of a `leaf` that `segment` holds, under the tree at that segment's end.
fn inclusion(leaf: Bytes, segment: &OpenPart) -> Inclusion {
    let seqno = leaf::seqno(&leaf).expect("an executed leaf has a seqno");
    let (mut nodes, tree) = (segment.nodes_for(seqno), segment.frontier());
    let path = nodes.inclusion_proof(seqno.index(), tree.size());
    Inclusion {
        tree: Checkpoint::of(&tree),
        path: path.expect("the segment holds the leaf"),
        leaf,
    }
}

/// A snapshot only saves time. So a failure to write one stops nothing, and the writing gives way
/// as soon as the task is told to rest: a fence waits for it.
fn write_snapshot<T>(
    around: &Surroundings,
    write: impl FnOnce(&dyn Disk) -> kedge_store::Result<T>,
) -> Option<T> {
    let is_resting = || around.resting.is_cancelled();
    let written = write(&InterruptibleDisk {
        disk: &*around.disk,
        is_interrupted: is_resting,
    });
    if let Err(error) = &written
        && !is_resting()
    {
        (around.owner).alarm(format!("cannot write a snapshot: {error}"));
    }
    written.ok()
}

#[cfg(test)]
mod tests;
