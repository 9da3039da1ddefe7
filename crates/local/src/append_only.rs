//! A ledger that takes only what consensus has committed elsewhere, and so never truncates.
//!
//! ```text
//! entries -> checked -> synced -> executed -> committed, once they are released -> sealed
//! ```
//!
//! Invariants:
//! - The log ends with a block that has transactions, so equal roots mean equal logs.
//! - Nothing is sealed, or shown by [`OpenLedger::applied`], until the service has released it.
//! - A sync waits for no execution.

mod tip;

use std::sync::Arc;

use kedge_books::Directory;
use kedge_protocol::Refusal;
use kedge_rules::keepers::End;
use kedge_store::{Entry, Index, Tail};
use kedge_tasks::pool::Pool;
use kedge_tasks::watch;
use kedge_trust::{Checkpoint, Code, Seqno};

use self::tip::Tip;
use crate::machine::{self, INLINE_BYTES, Machine};
use crate::window::end_of;
use crate::{OpenLedger, Write};

/// Appending waits while this many transactions are synced and not executed.
const MOST_UNEXECUTED: u64 = 1 << 20;

/// How far the log has come at each stage.
#[derive(Clone)]
pub struct Reach {
    pub synced: End,
    /// `None` until an epoch's opening has been executed.
    pub executed: Option<End>,
    pub released: Seqno,
    /// Why the block after `executed` does not execute. Nothing more is appended then.
    pub false_block: Option<String>,
    /// The directory as it was released, then as each later block left it, with that block's end.
    directories: Vec<(Seqno, Arc<Directory>)>,
}

impl Reach {
    /// The directory after the block that ends at `seqno`, or as released if that is later.
    pub fn directory_at(&self, seqno: Seqno) -> &Arc<Directory> {
        let later = (self.directories).partition_point(|(since, _)| *since <= seqno);
        &self.directories[later.saturating_sub(1)].1
    }

    pub fn released_directory(&self) -> &Arc<Directory> {
        self.directory_at(self.released)
    }

    /// The directory at the end of the log, released or not.
    pub fn newest_directory(&self) -> &Arc<Directory> {
        self.directory_at(Seqno(u64::MAX))
    }

    /// Whether all that is synced has been executed, as far as it can be.
    pub fn is_settled(&self) -> bool {
        self.executed == Some(self.synced) || self.false_block.is_some()
    }

    fn release(&mut self, seqno: Seqno) {
        self.released = self.released.max(seqno);
        let later = (self.directories).partition_point(|(since, _)| *since <= self.released);
        self.directories.drain(..later.saturating_sub(1));
    }
}

pub struct AppendOnly {
    pub ledger: Arc<OpenLedger>,
    pub reach: watch::Sender<Reach>,
    /// `None` once it is closed.
    tip: tokio::sync::Mutex<Option<Tip>>,
}

impl AppendOnly {
    /// Cuts off whatever follows the last block with transactions that ends by `seqno`. An epoch's
    /// opening always stays.
    pub fn trim(tail: &mut Tail, seqno: Seqno) {
        let ends = || tail.entries().filter_map(end_of);
        let opening = ends().next().filter(|_| tail.head().previous.is_none());
        let last = ends().rfind(|end| end.seqno <= seqno).or(opening);
        match last {
            Some(end) => tail.truncate_after(end.entry),
            None => *tail = Tail::new(tail.head().clone(), Vec::new()),
        }
    }

    /// Takes over a ledger that has just been opened on a [trimmed](Self::trim) log.
    pub fn new(ledger: Arc<OpenLedger>) -> Self {
        let (tip, directories) = Tip::of(&ledger);
        let window = ledger.window.read();
        let mut reach = Reach {
            synced: tip.end,
            executed: window.base().and_then(|base| window.end_by(base.index)),
            released: Seqno(0),
            false_block: None,
            directories,
        };
        reach.release(window.signed_commit());
        drop(window);
        Self {
            ledger,
            reach: watch::Sender::new(reach),
            tip: Some(tip).into(),
        }
    }

    /// The end of what is durable.
    pub fn end(&self) -> End {
        self.reach.borrow().synced
    }

    /// Checks and queues those of `entries` that lie beyond the log, if `admit` agrees, given where
    /// the log ends at that moment. After a refusal nothing has changed.
    pub async fn append(
        &self,
        mut entries: Vec<Entry>,
        admit: impl FnOnce(Checkpoint) -> bool,
    ) -> Result<(), Refusal> {
        let mut slot = self.tip.lock().await;
        let closed = || Refusal::catching_up("the ledger takes no more entries");
        let tip = slot.as_mut().ok_or_else(closed)?;
        self.check_room()?;
        entries.retain(|entry| entry.id.index > tip.end.entry.index);
        if !admit(tip.end.checkpoint()) || entries.is_empty() {
            return Ok(());
        }
        let (before, head) = (tip.clone(), &self.ledger.head);
        let signer = (head.key, head.ledger, head.epoch);
        let is_small = entries.iter().map(Entry::encoded_len).sum::<usize>() < INLINE_BYTES;
        let check = move || (before.after(&entries, signer), entries);
        let (checked, entries) = match is_small {
            true => check(),
            false => Pool::Blocks.run(check).await,
        };
        let directories;
        (*tip, directories) = checked?;
        let end = tip.end;
        let mut window = self.ledger.window.write();
        entries.iter().for_each(|entry| window.push(entry.clone()));
        let released = window.signed_commit().min(end.seqno);
        drop(window);
        self.reach.send_if_modified(|reach| {
            reach.directories.extend(directories);
            false
        });
        let reach = self.reach.clone();
        self.ledger.writer.queue(Write::Append(entries), move || {
            reach.send_modify(|reach| {
                reach.synced = end;
                reach.release(released);
            });
        })?;
        Ok(())
    }

    /// The wait until all that is queued now is durable.
    pub fn until_synced(&self) -> impl Future<Output = ()> + use<> {
        let (queued, mut reach) = (
            self.ledger.window.read().last_seqno(),
            self.reach.subscribe(),
        );
        async move { _ = reach.wait_for(|reach| reach.synced.seqno >= queued).await }
    }

    /// The end of what is both released and executed.
    pub fn released_end(&self) -> Option<End> {
        let applied = self.ledger.applied.borrow().entry?;
        self.ledger.window.read().end_by(applied.index)
    }

    fn check_room(&self) -> Result<(), Refusal> {
        let reach = self.reach.borrow();
        let executed = reach.executed.map_or(reach.synced.seqno, |end| end.seqno);
        match &reach.false_block {
            Some(why) => Err(Refusal::new(Code::LedgerDamaged, why)),
            None if reach.synced.seqno.0 - executed.0 > MOST_UNEXECUTED => {
                Err(Refusal::catching_up("it has much to execute first"))
            }
            None => Ok(()),
        }
    }

    /// Takes the service's word that it has released `checkpoint`, if that is of this history.
    pub fn note_released(&self, checkpoint: Checkpoint) {
        if self.ledger.checkpoint_at(checkpoint.seqno) == Some(checkpoint) {
            (self.reach).send_modify(|reach| reach.release(checkpoint.seqno));
        }
    }

    /// Returns once every append that was admitted before the call is synced and executed.
    pub async fn settle(&self) -> Reach {
        let queued = self.tip.lock().await.as_ref().map(|tip| tip.end.seqno);
        let is_past = |reach: &Reach| {
            reach.false_block.is_some()
                || reach.executed.map(|end| end.seqno) >= queued.or(Some(reach.synced.seqno))
        };
        let mut reach = self.reach.subscribe();
        let settled = reach.wait_for(is_past).await;
        settled.expect("this holds the sender").clone()
    }

    /// Admits no further append.
    pub async fn close(&self) {
        self.tip.lock().await.take();
        let _failure_stops_the_node = self.ledger.writer.write(Write::Flush).await;
    }

    /// Executes what is synced and commits what is released, until a block does not execute. The
    /// fault may lie in this node's memory, so the caller says if it [is the block's](Self::blame).
    pub async fn run(&self) -> String {
        let mut watched = self.reach.subscribe();
        loop {
            let applied = *self.ledger.applied.borrow();
            let may_commit = |reach: &Reach| {
                applied.seqno < reach.released
                    && applied.entry < reach.executed.map(|end| end.entry)
            };
            let (commits, executed) = {
                let has_work = |reach: &Reach| may_commit(reach) || !reach.is_settled();
                let reach = watched.wait_for(has_work).await;
                let reach = reach.expect("this holds the sender");
                (may_commit(&reach), reach.executed.map(|end| end.entry))
            };
            let done = match commits {
                true => self.commit(Index::after(applied.entry)).await,
                false => self.execute(Index::after(executed)).await,
            };
            if let Err(why) = done {
                return why;
            }
        }
    }

    /// Ends the log, for all who ask, before the block that did not execute.
    pub fn blame(&self, why: String) {
        (self.reach).send_modify(|reach| reach.false_block = Some(why));
    }

    async fn commit(&self, index: Index) -> Result<(), String> {
        let entry = self.ledger.window.read().get(index).cloned();
        let entry = entry.expect("what is not sealed is in memory");
        self.ledger.commit(&entry).await.map_err(|why| why.message)
    }

    /// Executes from `first` to the next block that has transactions.
    async fn execute(&self, first: Index) -> Result<(), String> {
        let mut entries = Vec::new();
        let end = (self.ledger.window.read().range(first.0..u64::MAX))
            .inspect(|entry| entries.push((*entry).clone()))
            .find_map(end_of);
        let bytes = entries.iter().map(Entry::encoded_len).sum();
        let follow =
            move |machine: &mut Machine| entries.iter().try_for_each(|it| machine.follow(it));
        let followed = machine::with(&self.ledger.machine, |_| bytes, follow).await;
        followed.map_err(|why| format!("a committed block does not execute: {why}"))?;
        self.reach.send_modify(|reach| reach.executed = end);
        Ok(())
    }
}
