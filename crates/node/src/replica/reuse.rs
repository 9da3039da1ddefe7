//! What a replica holds already when a recovery reaches it, so that it need not read it again: the
//! engine that the fence stopped, or the log that the look verified.

use std::iter::once;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_restore::Finished;
use kedge_store::{Entry, Tail};
use kedge_trust::{Fingerprint, Seqno};
use parking_lot::Mutex;

use super::Replica;
use crate::engine::Engine;
use crate::protocol::steps::LogEnd;
use crate::protocol::{Choices, FetchEntries, Prepare, Request};
use crate::tasks::offload;

/// A replica that lacks more of the log than this restores instead.
const MOST_ENTRY_BYTES: usize = 32 << 20;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

pub type FileLengths = Vec<(String, u64)>;

/// Forgotten whenever an engine starts, since nothing else changes the log.
#[derive(Default)]
pub struct AtHand {
    /// The engine that was last called off, with nothing wrong with it.
    stopped: Mutex<Option<Arc<Engine>>>,
    /// A log that was verified, with the lengths that its files had.
    verified: Mutex<Option<(FileLengths, Tail)>>,
}

impl AtHand {
    pub fn keep_engine(&self, engine: Arc<Engine>) {
        *self.stopped.lock() = Some(engine);
    }

    pub fn engine(&self, identity: &Fingerprint) -> Option<Arc<Engine>> {
        (self.stopped.lock().clone()).filter(|engine| engine.core.identity == *identity)
    }

    pub fn keep_log(&self, files: FileLengths, tail: Tail) {
        *self.verified.lock() = Some((files, tail));
    }

    /// The log that was verified, if its `files` are as they were.
    pub fn log(&self, identity: &Fingerprint, files: &FileLengths) -> Option<Tail> {
        let verified = self.verified.lock();
        let (then, tail) = verified.as_ref()?;
        (then == files && tail.head().key.fingerprint() == *identity).then(|| tail.clone())
    }

    pub fn forget_log(&self) {
        self.verified.lock().take();
    }

    /// The entries that a peer lacks, if the log at hand goes on from the peer's.
    pub fn entries(&self, identity: &Fingerprint, wanted: &FetchEntries) -> Option<Vec<Entry>> {
        let after = wanted.previous;
        let entries: Vec<_> = match self.engine(identity) {
            Some(engine) => engine.holds(after).then(|| engine.entries_after(after))?,
            None => {
                let verified = self.verified.lock();
                let (_, tail) = verified.as_ref()?;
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
        self.forget_log();
    }
}

impl Choices {
    /// Whether the operator has asked for something that only a restore from files does.
    fn needs_files(&self) -> bool {
        self.full_replay || self.snapshot.is_some() || !self.receipts.is_empty()
    }
}

impl Replica {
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
