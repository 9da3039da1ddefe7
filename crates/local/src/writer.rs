//! The one task that writes the log and the vote, in the order in which they were asked for.
//!
//! Everything that waits is written together and synced once. After any failure the disk's content
//! is unknown, so nothing more is confirmed and the node stops.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kedge_protocol::Refusal;
use kedge_store::{Disk, Entry, HighWaterMark, Index, Log};
use kedge_tasks::offload;
use kedge_trust::Fingerprint;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::Owner;

pub enum Write {
    Append(Vec<Entry>),
    TruncateAfter(Option<Index>),
    /// Writes a note, such as a vote, once all that came before is durable.
    Note(Box<dyn FnOnce() -> Result<(), Refusal> + Send>),
    /// Nothing, but it is confirmed only after all that came before.
    Flush,
    /// Fails if the log's file has gone, which otherwise only the next write would show.
    Check,
    /// Nothing, but it makes a round, after which the [sequel](Writer::after_each_round) runs.
    Nudge,
    /// Notes exactly how far the log reaches, and ends the task.
    Close,
}

type Waiter = Box<dyn FnOnce() + Send>;
type Sequel = Box<dyn Fn() -> Result<(), Refusal> + Send + Sync>;

/// The queue is bounded by consensus, which has only so many entries in flight.
#[derive(Clone)]
pub struct Writer {
    queue: mpsc::UnboundedSender<(Write, Waiter)>,
    /// When the write that is under way began.
    began: Arc<Mutex<Option<Instant>>>,
    sequel: Arc<OnceLock<Sequel>>,
}

fn stopped() -> io::Error {
    io::Error::other("the log is no longer being written")
}

impl Writer {
    pub(crate) fn spawn(
        disk: Arc<dyn Disk>,
        owner: Arc<dyn Owner>,
        identity: Fingerprint,
        log: Log,
    ) -> Self {
        let (sender, queue) = mpsc::unbounded_channel();
        let sequel = Arc::default();
        let files = Files {
            sequel: Arc::clone(&sequel),
            disk,
            owner,
            identity,
            log,
        };
        let began = Arc::default();
        tokio::spawn(run(files, queue, Arc::clone(&began)));
        Self {
            queue: sender,
            began,
            sequel,
        }
    }

    /// Has the thread that syncs call `sequel` once it has confirmed a round of writes.
    pub(crate) fn after_each_round(&self, sequel: Sequel) {
        assert!(self.sequel.set(sequel).is_ok(), "a log has one borrower");
    }

    /// For how long the disk has kept the present write waiting.
    pub fn waited(&self) -> Duration {
        self.began.lock().map_or(Duration::ZERO, |it| it.elapsed())
    }

    /// Calls `durable` once `write` and all before it are, on the thread that synced them.
    pub fn queue(&self, write: Write, durable: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let queued = self.queue.send((write, Box::new(durable)));
        queued.map_err(|_| stopped())
    }

    /// Returns once `write` and all before it are durable.
    pub async fn write(&self, write: Write) -> io::Result<()> {
        let (done, durable) = oneshot::channel();
        self.queue(write, || _ = done.send(()))?;
        durable.await.map_err(|_| stopped())
    }
}

async fn run(
    mut files: Files,
    mut queue: mpsc::UnboundedReceiver<(Write, Waiter)>,
    began: Arc<Mutex<Option<Instant>>>,
) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, 1024).await > 0 {
        let closes = batch
            .iter()
            .position(|(write, _)| matches!(write, Write::Close));
        batch.truncate(closes.map_or(batch.len(), |at| at + 1));
        let (writes, waiters): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let result;
        *began.lock() = Some(Instant::now());
        (files, result) = offload(move || {
            // Confirming from this thread saves waking one more on the way to a commit.
            let result = files
                .write(writes)
                .map(|()| waiters.into_iter().for_each(|confirm| confirm()))
                .and_then(|()| files.sequel.get().map_or(Ok(()), |sequel| sequel()));
            (files, result)
        })
        .await;
        *began.lock() = None;
        if let Err(error) = result {
            return files.owner.fail(error);
        }
        if closes.is_some() {
            return;
        }
    }
}

struct Files {
    disk: Arc<dyn Disk>,
    owner: Arc<dyn Owner>,
    identity: Fingerprint,
    log: Log,
    sequel: Arc<OnceLock<Sequel>>,
}

impl Files {
    fn write(&mut self, writes: Vec<Write>) -> Result<(), Refusal> {
        let is_check = |write: &Write| matches!(write, Write::Check);
        if writes.iter().any(is_check) {
            self.log.check_in_place()?;
        }
        if (writes.iter()).all(|write| matches!(write, Write::Check | Write::Nudge)) {
            return Ok(());
        }
        let mut appended = None;
        for write in writes {
            match write {
                Write::Append(entries) => {
                    self.log.append(&entries)?;
                    appended = appended.max(entries.last().map(|entry| entry.id));
                }
                Write::TruncateAfter(last) => self.log.truncate_after(last)?,
                Write::Note(write) => {
                    self.log.sync()?;
                    write()?;
                }
                Write::Flush | Write::Check | Write::Nudge => {}
                Write::Close => {
                    self.log.sync()?;
                    let mark = HighWaterMark {
                        identity: self.identity,
                        seqno: self.log.last_seqno(),
                    };
                    mark.write(&*self.disk)?;
                }
            }
        }
        self.log.sync()?;
        appended.map_or(Ok(()), |last| self.owner.note_synced(self.identity, last))
    }
}
