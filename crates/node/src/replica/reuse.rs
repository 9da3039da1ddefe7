//! What a replica holds already when a recovery reaches it, so that it need not read it again: the
//! engine that the fence stopped, or the log that the look verified.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_restore::Finished;
use kedge_store::{Entry, EntryId, Tail};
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

    /// The log that was verified, if its `files` are as they were. It is given once.
    pub fn take_log(&self, identity: &Fingerprint, files: &[(String, u64)]) -> Option<Tail> {
        let (then, tail) = self.verified.lock().take()?;
        (then == files && tail.head().key.fingerprint() == *identity).then_some(tail)
    }

    pub fn forget(&self) {
        let forgotten = (self.stopped.lock().take(), self.verified.lock().take());
        drop(forgotten);
    }
}

impl Choices {
    /// Whether the operator has asked for something that only a restore from files does.
    fn needs_files(&self) -> bool {
        self.full_replay || self.snapshot.is_some() || !self.receipts.is_empty()
    }
}

impl Replica {
    /// The stopped engine's entries after `after`, for a peer whose log ends sooner.
    pub(super) fn entries_for(
        &self,
        identity: &Fingerprint,
        after: Option<EntryId>,
    ) -> Option<Vec<Entry>> {
        let entries = self.at_hand.engine(identity)?.entries_after(after);
        let bytes: usize = entries.iter().map(Entry::encoded_len).sum();
        (bytes <= MOST_ENTRY_BYTES).then_some(entries)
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
            rest =
                (self.fetch_entries(identity, &step.holder, committed).await).filter(ends_there)?;
        }
        let finished = offload(move || held.finish(&rest)).await;
        let note = |error: &_| tracing::warn!("{error}; restoring from the files instead");
        finished.inspect_err(note).ok()
    }

    async fn fetch_entries(
        &self,
        identity: &Fingerprint,
        holder: &Member,
        after: Option<EntryId>,
    ) -> Option<Vec<Entry>> {
        let (connection, call) = (
            self.host.connection(holder),
            FetchEntries(after).under(*identity),
        );
        connection.ask(&call, FETCH_TIMEOUT).await.ok()?
    }
}
