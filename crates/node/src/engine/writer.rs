//! The one task that writes the log and the vote, in the order in which they were asked for.
//!
//! Everything that waits is written together and synced once. After any failure the disk's content
//! is unknown, so nothing more is confirmed and the node stops.

use std::io;
use std::sync::Arc;

use kedge_protocol::Refusal;
use kedge_rules::clearance::Candidacy;
use kedge_store::{Entry, HighWaterMark, Index, Log};
use kedge_tasks::offload;
use kedge_trust::Fingerprint;
use openraft::storage::IOFlushed;
use tokio::sync::{mpsc, oneshot};

use super::types::Types;
use crate::host::Host;

pub enum Write {
    Append(Vec<Entry>),
    TruncateAfter(Option<Index>),
    Vote(Candidacy),
    /// Nothing, but it is confirmed only after all that came before.
    Flush,
    /// Notes exactly how far the log reaches, and ends the task.
    Close,
}

enum Waiter {
    Raft(IOFlushed<Types>),
    Task(oneshot::Sender<()>),
}

/// The queue is bounded by Raft, which has only so many entries in flight.
#[derive(Clone)]
pub struct Writer(mpsc::UnboundedSender<(Write, Waiter)>);

fn stopped() -> io::Error {
    io::Error::other("the log is no longer being written")
}

impl Writer {
    pub fn spawn(host: Arc<Host>, identity: Fingerprint, log: Log) -> Self {
        let (sender, queue) = mpsc::unbounded_channel();
        tokio::spawn(run(
            Files {
                host,
                identity,
                log,
            },
            queue,
        ));
        Self(sender)
    }

    pub fn append(&self, entries: Vec<Entry>, durable: IOFlushed<Types>) -> io::Result<()> {
        self.0
            .send((Write::Append(entries), Waiter::Raft(durable)))
            .map_err(|_| stopped())
    }

    /// Returns once `write` and all before it are durable.
    pub async fn write(&self, write: Write) -> io::Result<()> {
        let (done, durable) = oneshot::channel();
        self.0
            .send((write, Waiter::Task(done)))
            .map_err(|_| stopped())?;
        durable.await.map_err(|_| stopped())
    }
}

async fn run(mut files: Files, mut queue: mpsc::UnboundedReceiver<(Write, Waiter)>) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, 1024).await > 0 {
        let closes = batch
            .iter()
            .position(|(write, _)| matches!(write, Write::Close));
        batch.truncate(closes.map_or(batch.len(), |at| at + 1));
        let (writes, waiters): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let result;
        (files, result) = offload(move || {
            // Confirming from this thread saves waking one more on the way to a commit.
            let result = files
                .write(writes)
                .map(|()| waiters.into_iter().for_each(Waiter::confirm));
            (files, result)
        })
        .await;
        if let Err(error) = result {
            return files.host.fail(error);
        }
        if closes.is_some() {
            return;
        }
    }
}

impl Waiter {
    fn confirm(self) {
        match self {
            Self::Raft(callback) => callback.io_completed(Ok(())),
            Self::Task(done) => drop(done.send(())),
        }
    }
}

struct Files {
    host: Arc<Host>,
    identity: Fingerprint,
    log: Log,
}

impl Files {
    fn write(&mut self, writes: Vec<Write>) -> Result<(), Refusal> {
        for write in writes {
            match write {
                Write::Append(entries) => self.log.append(&entries)?,
                Write::TruncateAfter(last) => self.log.truncate_after(last)?,
                Write::Vote(vote) => {
                    self.log.sync()?;
                    self.host
                        .durable_state
                        .update(|durable_state| durable_state.vote = Some((self.identity, vote)))?;
                }
                Write::Flush => {}
                Write::Close => {
                    self.log.sync()?;
                    let mark = HighWaterMark {
                        identity: self.identity,
                        seqno: self.log.last_seqno(),
                    };
                    mark.write(&*self.host.setup.disk)?;
                }
            }
        }
        Ok(self.log.sync()?)
    }
}
