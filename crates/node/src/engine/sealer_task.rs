//! Follows the committed log off the write path: seals segments, and publishes each snapshot once
//! the ledger's evidence matches what this replica computed.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kedge_api::feed::Snapshot;
use kedge_books::{Committed, State};
use kedge_history::Vetted;
use kedge_protocol::Refusal;
use kedge_store::snapshot::Staged;
use kedge_store::{
    Cut, Disk, Entry, HighWaterMark, Index, InterruptibleDisk, OpenPart, Payload, Sealer,
    SegmentFile, retire_logs,
};
use kedge_tasks::pool::Pool;
use kedge_trust::{Evidence, Receipt, Seqno, leaf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::sealed::OwnSegment;
use super::writer::Write;
use super::{Core, Ending};

/// Applying waits once the sealer task is this many bytes behind: enough to ride out a few seconds of a
/// slow disk at a million payments a second.
const BACKLOG_BYTES: u32 = 512 << 20;
/// Cuts that wait for their evidence. An older one goes without a snapshot.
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
    /// What this replica computed for the cuts that have no evidence yet, oldest first.
    pub unattested: Vec<Evidence>,
    /// The newest snapshot that it published or started from, and its size.
    pub snapshot: Option<(Evidence, u64)>,
    /// Learns of each segment before `open` moves past it.
    pub vetted: Vetted,
    /// The furthest that any reader has waited for.
    wanted: watch::Sender<Seqno>,
}

impl SealProgress {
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

pub struct Feed {
    entries: mpsc::UnboundedSender<QueuedEntry>,
    room: Arc<Semaphore>,
}

impl Feed {
    pub async fn send(&self, entry: Entry, committed: Option<Committed>) -> io::Result<()> {
        let bytes = u32::try_from(entry.encoded_len())
            .map_or(BACKLOG_BYTES, |bytes| bytes.min(BACKLOG_BYTES));
        let _room = self
            .room
            .clone()
            .acquire_many_owned(bytes)
            .await
            .map_err(io::Error::other)?;
        self.entries
            .send(QueuedEntry {
                entry,
                committed,
                _room,
            })
            .map_err(|_| io::Error::other("the sealer stopped"))
    }
}

/// A cut that waits for its evidence.
struct Waiting {
    evidence: Evidence,
    /// `None` if the disk had no room for its pieces.
    staged: Option<Staged>,
    /// Kept only while there are mirrors to seed.
    state: Option<State>,
}

pub struct SealerTask {
    core: Arc<Core>,
    sealer: Sealer,
    entries: mpsc::UnboundedReceiver<QueuedEntry>,
    /// What had been taken from `entries`, and not fed, when the engine ended.
    unfed: Vec<QueuedEntry>,
    waiting: VecDeque<Waiting>,
    seal_progress: watch::Sender<SealProgress>,
}

impl SealerTask {
    pub fn new(
        core: Arc<Core>,
        sealer: Sealer,
        snapshot: Option<(Evidence, u64)>,
    ) -> (Self, Feed, watch::Receiver<SealProgress>) {
        let (sender, entries) = mpsc::unbounded_channel();
        let open = sealer.open_part().clone();
        let (seal_progress, watched) = watch::channel(SealProgress {
            seqno: open.seqno(),
            open,
            unattested: Vec::new(),
            snapshot,
            vetted: Vetted::default(),
            wanted: watch::Sender::default(),
        });
        let feed = Feed {
            entries: sender,
            room: Arc::new(Semaphore::new(BACKLOG_BYTES as usize)),
        };
        (
            Self {
                core,
                sealer,
                entries,
                unfed: Vec::new(),
                waiting: VecDeque::new(),
                seal_progress,
            },
            feed,
            watched,
        )
    }

    /// Runs until the engine ends, and gives itself back unless a write failed. `first` is a cut to
    /// stage before anything else.
    pub async fn run(mut self, first: Option<Cut>) -> Option<Self> {
        let (core, mut ending) = (self.core.clone(), self.core.ending.subscribe());
        if let Some(cut) = first {
            (self, ()) = self
                .blocking(move |sealer_task| sealer_task.stage(&cut))
                .await;
        }
        let mut wanted = self.seal_progress.borrow().wanted.subscribe();
        let mut batch = Vec::new();
        loop {
            tokio::select! {
                biased;
                _ = ending.wait_for(Option::is_some) => break,
                taken = self.entries.recv_many(&mut batch, ENTRIES_PER_ROUND) => if taken == 0 { break },
            }
            let next_round = (batch.len() < ENTRIES_PER_ROUND).then(|| Instant::now() + ROUND);
            // A majority can commit a closing block before this replica has written it.
            if batch.iter().any(|fed| fed.entry.closes())
                && core.log.writer.write(Write::Flush).await.is_err()
            {
                return None;
            }
            let (fed, result);
            fed = std::mem::take(&mut batch);
            (self, result) = self
                .blocking(move |sealer_task| sealer_task.follow(fed))
                .await;
            if let Err(refusal) = result {
                core.host.fail(refusal);
                return None;
            }
            if let Some(next_round) = next_round {
                let reached = self.sealer.open_part().seqno();
                tokio::select! {
                    biased;
                    _ = ending.wait_for(Option::is_some) => break,
                    _ = wanted.wait_for(|wanted| *wanted > reached) => {}
                    () = sleep_until(next_round) => {}
                }
            }
        }
        Some(self)
    }

    /// The sealer, and all that was committed but not fed to it. Returns once Raft has let go.
    pub async fn into_backlog(mut self) -> (Sealer, Vec<(Entry, Option<Committed>)>) {
        let unqueue = |queued: QueuedEntry| (queued.entry, queued.committed);
        let mut backlog = Vec::from_iter(self.unfed.into_iter().map(unqueue));
        while let Some(queued) = self.entries.recv().await {
            backlog.push(unqueue(queued));
        }
        (self.sealer, backlog)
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
        while self.core.ending.borrow().is_none()
            && let Some(QueuedEntry {
                entry, committed, ..
            }) = &batch.next()
        {
            let cut = self.sealer.feed(entry, committed.as_ref());
            for leaf in committed.iter().flat_map(Committed::evidence) {
                let segment = cut.as_ref().map_or(self.sealer.open_part(), Cut::segment);
                let receipt = self.receipt(segment, &leaf);
                self.compare(&receipt)?;
            }
            if let Some(cut) = cut {
                self.seal(entry, &cut)?;
                self.stage(&cut);
                self.retire_logs(0);
            }
            // A leader's entry has committed, so this identity is final. A rerun of the command that
            // made it may still ask for its parent's log, which therefore stays until the next seal.
            if entry.payload == Payload::Blank {
                self.retire_logs(1);
            }
        }
        self.unfed.extend(batch);
        self.report();
        write_snapshot(&self.core, |disk| self.sealer.tend(disk));
        Ok(())
    }

    /// Clears away the logs of earlier epochs, but for the newest `kept`.
    fn retire_logs(&self, kept: usize) {
        let (host, links) = (&self.core.host, self.core.chain.links());
        let ended = &links[..links.len().saturating_sub(kept)];
        if let Err(error) = retire_logs(&*host.setup.disk, ended) {
            host.alarm(format!("cannot remove an earlier identity's log: {error}"));
        }
    }

    fn seal(&mut self, closing: &Entry, cut: &Cut) -> Result<(), Refusal> {
        let (disk, seqno) = (&*self.core.host.setup.disk, cut.evidence.seqno);
        cut.seal_in_place(disk)?;
        HighWaterMark {
            identity: self.core.identity,
            seqno,
        }
        .write(disk)?;
        let file = SegmentFile {
            name: cut.name(),
            length: disk.length(&cut.name().to_string())?,
        };
        let segment = OwnSegment::new(file, cut.segment().entries_from(Index(0)));
        self.core
            .log
            .window
            .write()
            .seal(closing.id, seqno, segment);
        (self.seal_progress.borrow().vetted).add_own(cut.name(), cut.segment().stripes());
        self.report();
        Ok(())
    }

    fn stage(&mut self, cut: &Cut) {
        let staged = write_snapshot(&self.core, |disk| self.sealer.stage(disk, cut));
        let state = self.sealer.state();
        let state = (state.directory().mirrors().len() > 0).then(|| state.clone());
        self.waiting.push_back(Waiting {
            evidence: cut.evidence,
            staged,
            state,
        });
        if self.waiting.len() > WAITING_CUTS {
            self.waiting.pop_front();
        }
    }

    /// Takes committed evidence, and publishes its snapshot if this replica computed the same.
    fn compare(&mut self, receipt: &Receipt) -> Result<(), Refusal> {
        let recorded = Evidence::decode(leaf::body(receipt.leaf()))?;
        let at = self
            .waiting
            .iter()
            .position(|cut| cut.evidence.seqno == recorded.seqno);
        let Some(cut) = at.and_then(|at| self.waiting.remove(at)) else {
            return Ok(());
        };
        if cut.evidence != recorded {
            let what = format!(
                "its digests at seqno {} differ from the majority's",
                recorded.seqno
            );
            self.core.end(Ending::Diverged(what));
            return Ok(());
        }
        if let Some(state) = cut.state {
            self.core.subscriber.published(Snapshot {
                receipt: receipt.clone(),
                state,
            });
        }
        let published = cut.staged.and_then(|staged| {
            write_snapshot(&self.core, |disk| {
                self.sealer.publish(disk, staged, receipt)
            })
        });
        if published.is_some() {
            let snapshot = Some((recorded, self.sealer.snapshot_bytes()));
            self.seal_progress
                .send_modify(|seal_progress| seal_progress.snapshot = snapshot);
        }
        Ok(())
    }

    fn receipt(&self, segment: &OpenPart, leaf: &[u8]) -> Receipt {
        let seqno = leaf::seqno(leaf).expect("an executed leaf has a seqno");
        let (mut nodes, tree) = (segment.nodes_for(seqno), segment.frontier());
        let path = nodes
            .inclusion_proof(seqno.index(), tree.size())
            .expect("the segment holds the leaf");
        self.core
            .signer
            .receipt(tree.seqno(), tree.root(), leaf, path)
    }

    fn report(&self) {
        self.seal_progress.send_modify(|seal_progress| {
            seal_progress.open = self.sealer.open_part().clone();
            seal_progress.seqno = seal_progress.open.seqno();
            seal_progress.unattested = self.waiting.iter().map(|cut| cut.evidence).collect();
        });
    }
}

/// A snapshot only saves time. So a failure to write one stops nothing, and the writing gives way
/// as soon as the engine ends: a fence waits for this task.
fn write_snapshot<T>(
    core: &Core,
    write: impl FnOnce(&dyn Disk) -> kedge_store::Result<T>,
) -> Option<T> {
    let has_ended = || core.ending.borrow().is_some();
    let written = write(&InterruptibleDisk {
        disk: &*core.host.setup.disk,
        is_interrupted: has_ended,
    });
    if let Err(error) = &written
        && !has_ended()
    {
        core.host.alarm(format!("cannot write a snapshot: {error}"));
    }
    written.ok()
}
