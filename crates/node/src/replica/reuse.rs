//! What a replica holds already when a recovery reaches it, so that it need not read it again: the
//! engine that the fence stopped, or the log that the look read.

use std::iter::once;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::steps::LogEnd;
use kedge_protocol::{FetchEntries, Prepare, Request};
use kedge_restore::Finished;
use kedge_store::{Draft, Entry, Head, Tail};
use kedge_tasks::offload;
use kedge_trust::{Fingerprint, Seqno};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use super::Replica;
use crate::engine::Engine;

/// A replica that lacks more of the log than this restores instead.
const MOST_ENTRY_BYTES: usize = 32 << 20;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

pub type FileLengths = Vec<(String, u64)>;

/// Forgotten whenever an engine starts, since nothing else changes the log.
#[derive(Default)]
pub struct AtHand {
    /// The engine that was last called off, with nothing wrong with it.
    stopped: Mutex<Option<Arc<Engine>>>,
    /// A log that was read, with the lengths that its files had.
    read: Mutex<Option<(FileLengths, Tail)>>,
    is_distrusted: AtomicBool,
}

impl AtHand {
    pub fn keep_engine(&self, engine: Arc<Engine>) {
        *self.stopped.lock() = Some(engine);
    }

    pub fn engine(&self, identity: &Fingerprint) -> Option<Arc<Engine>> {
        (self.stopped.lock().clone()).filter(|engine| engine.core.identity == *identity)
    }

    pub fn keep_log(&self, files: FileLengths, tail: Tail) {
        *self.read.lock() = Some((files, tail));
    }

    /// The log that was read, if its `files` are as they were.
    pub fn log(&self, identity: &Fingerprint, files: &FileLengths) -> Option<Tail> {
        let read = self.read.lock();
        let (then, tail) = read.as_ref()?;
        (then == files && tail.head().key.fingerprint() == *identity).then(|| tail.clone())
    }

    /// Makes every later read of the log verify it, where otherwise only its restore would.
    pub fn distrust_log(&self) {
        self.is_distrusted.store(true, Ordering::Relaxed);
        self.read.lock().take();
    }

    pub fn is_log_distrusted(&self) -> bool {
        self.is_distrusted.load(Ordering::Relaxed)
    }

    /// The head of the first open segment, and all the entries from there on.
    fn open_part(&self, identity: &Fingerprint) -> Option<(Head, Vec<Entry>)> {
        if let Some(engine) = self.engine(identity) {
            let head = engine.seal_progress.borrow().open.head().clone();
            let entries = engine.entries_after(head.previous);
            return Some((head, entries));
        }
        let read = self.read.lock();
        let (_, tail) = read.as_ref()?;
        Some((tail.head().clone(), tail.entries().cloned().collect()))
    }

    /// The entries that a peer lacks, if the log at hand goes on from the peer's.
    pub fn entries(&self, identity: &Fingerprint, wanted: &FetchEntries) -> Option<Vec<Entry>> {
        let after = wanted.previous;
        let entries: Vec<_> = match self.engine(identity) {
            Some(engine) => engine.holds(after).then(|| engine.entries_after(after))?,
            None => {
                let read = self.read.lock();
                let (_, tail) = read.as_ref()?;
                let ids =
                    once(tail.head().previous).chain(tail.entries().map(|entry| Some(entry.id)));
                let skipped = Vec::from_iter(ids).iter().rposition(|id| *id == after)?;
                (tail.head().key.fingerprint() == *identity).then_some(())?;
                tail.entries().skip(skipped).cloned().collect()
            }
        };
        let entries = wanted.lacking(&entries)?;
        let bytes: usize = entries.iter().map(Entry::encoded_len).sum();
        (bytes <= MOST_ENTRY_BYTES).then(|| entries.to_vec())
    }

    pub fn forget(&self) {
        self.stopped.lock().take();
        self.read.lock().take();
        self.is_distrusted.store(false, Ordering::Relaxed);
    }
}

impl Replica {
    /// Starts on the sealed copy of the open segment at hand, as far as the chosen `log` goes.
    pub(super) fn begin_draft(
        &self,
        identity: &Fingerprint,
        log: LogEnd,
    ) -> Option<JoinHandle<Option<Draft>>> {
        let LogEnd::Entry(Some(last), _) = log else {
            return None;
        };
        let (head, mut entries) = self.at_hand.open_part(identity)?;
        entries.retain(|entry| entry.id <= last);
        entries.truncate(
            entries
                .iter()
                .position(Entry::closes)
                .map_or(usize::MAX, |at| at + 1),
        );
        let disk = self.host.setup.disk.clone();
        // If it fails, the installation writes the whole copy, and reports what is wrong.
        Some(tokio::spawn(offload(move || {
            Draft::write(disk, head, entries).ok()
        })))
    }

    /// Brings the stopped engine's state to the end of the chosen log, if that can be done and is
    /// worth it. Otherwise the state is let go, to make room for a restore.
    pub(super) async fn reuse(&self, identity: &Fingerprint, step: &Prepare) -> Option<Finished> {
        let engine = self.at_hand.engine(identity)?;
        let (held, committed) = engine.vacate().await?;
        let LogEnd::Entry(last, seqno) = step.log else {
            return None;
        };
        let sealed = engine.sealed_end().map_or(Seqno(0), |(_, sealed)| sealed);
        let size =
            held.executor.committed().account_count() as u64 + seqno.0.saturating_sub(sealed.0);
        if step.choices.needs_files() || size < step.choices.reuse_from {
            return None;
        }
        let ends_there =
            |rest: &Vec<Entry>| rest.last().map(|entry| entry.id).or(committed) == last;
        let mut rest = engine.entries_after(committed);
        rest.retain(|entry| Some(entry.id.index) <= last.map(|last| last.index));
        if !ends_there(&rest) {
            rest = (self
                .fetch_entries(identity, &step.holder, FetchEntries::beyond(committed, &[]))
                .await)
                .filter(ends_there)?;
        }
        let finished = offload(move || held.finish(&rest)).await;
        let note = |error: &_| tracing::warn!("{error}; restoring from the files instead");
        finished.inspect_err(note).ok()
    }

    pub(super) async fn fetch_entries(
        &self,
        identity: &Fingerprint,
        holder: &Member,
        wanted: FetchEntries,
    ) -> Option<Vec<Entry>> {
        let (connection, call) = (self.host.connection(holder), wanted.under(*identity));
        connection.ask(&call, FETCH_TIMEOUT).await.ok()?
    }
}
