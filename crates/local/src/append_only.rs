//! A keeper's ledger. It takes only what consensus has committed elsewhere, and judges it.
//!
//! ```text
//!                     .-> synced ---------.
//! entries -> checked -+-> executed -------+-> held -> committed, once released -> sealed
//!                     '-> ids looked up --'
//! ```
//!
//! Invariants:
//! - The log ends with a block that has transactions, so equal roots mean equal logs.
//! - No answer and no pledge shows more than is held. Only what was never held is cut.
//! - Nothing is sealed, or shown by [`OpenLedger::applied`], until the service has released it.
//! - A sync waits for no verdict.

mod reach;
mod repeats;
mod tip;

use std::collections::VecDeque;
use std::sync::Arc;

use kedge_books::BlockHashes;
use kedge_protocol::Refusal;
use kedge_rules::keepers::End;
use kedge_store::{Entry, EntryId, Index, Tail};
use kedge_tasks::pool::Pool;
use kedge_tasks::watch;
use kedge_trust::{Checkpoint, Code, Seqno};
use parking_lot::Mutex;

pub use self::reach::{Fault, Reach};
use self::repeats::Recent;
use self::tip::Tip;
use crate::machine::{self, INLINE_BYTES, Machine};
use crate::window::end_of;
use crate::{OpenLedger, Write};

/// Appending waits while this many transactions are not executed.
const MOST_UNEXECUTED: u64 = 1 << 20;

pub struct AppendOnly {
    pub ledger: Arc<OpenLedger>,
    pub reach: watch::Sender<Reach>,
    /// `None` once it is closed.
    tip: tokio::sync::Mutex<Option<Tip>>,
    /// Of the blocks that wait to be executed.
    hashes: Mutex<VecDeque<(Index, BlockHashes)>>,
    recent: Mutex<Recent>,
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

    /// Takes over a ledger that has just been opened on a [trimmed](Self::trim) log, which was held up to
    /// the entry `pledged`. It calls `pledge` before it holds more, on a thread that may block.
    pub fn new(
        ledger: Arc<OpenLedger>,
        pledged: Option<Index>,
        pledge: impl Fn(EntryId) -> Result<(), Refusal> + Send + Sync + 'static,
    ) -> Self {
        let (tip, passed) = Tip::of(&ledger);
        let window = ledger.window.read();
        let executed = window.base().and_then(|base| window.end_by(base.index));
        let start = executed.or_else(|| Some(window.next_block(Index(0))?.1));
        let start = start.expect("a verified log has its opening");
        let pledged = pledged.and_then(|it| window.end_by(it.min(tip.end.entry.index)));
        drop(window);
        let held = pledged.map_or(start, |it| it.max(start));
        let mut reach = Reach {
            queued: tip.end,
            time: passed.time,
            synced: tip.end,
            executed,
            checked: start,
            blind_since: None,
            unanswered: None,
            held_by_a_fellow: start,
            maybe_shown: pledged.map_or(tip.end, |_| held),
            vouched: Seqno(0),
            held,
            released: Seqno(0),
            said_released: Seqno(0),
            false_block: None,
            is_closed: false,
            directories: passed.directories,
        };
        reach.release(passed.released);
        let reach = watch::Sender::new(reach);
        let shown = reach.clone();
        ledger.writer.after_each_round(Box::new(move || {
            let Some(end) = shown.borrow().may_hold() else {
                return Ok(());
            };
            pledge(end.entry)?;
            shown.send_modify(|reach| {
                reach.held = end;
                reach.release(Seqno(0));
            });
            Ok(())
        }));
        Self {
            ledger,
            reach,
            tip: Some(tip).into(),
            hashes: Mutex::new(passed.hashes.into()),
            recent: Mutex::default(),
        }
    }

    /// The end of what is held.
    pub fn end(&self) -> End {
        self.reach.borrow().held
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
        let passed;
        (*tip, passed) = checked?;
        let (end, reach) = (tip.end, self.reach.clone());
        let mut window = self.ledger.window.write();
        entries.iter().for_each(|entry| window.push(entry.clone()));
        drop(window);
        self.hashes.lock().extend(passed.hashes);
        self.ledger.writer.queue(Write::Append(entries), move || {
            // Nobody waits for this, but for the pledge that follows on the same thread.
            reach.send_if_modified(|reach| {
                reach.synced = end;
                false
            });
        })?;
        self.reach.send_modify(|reach| {
            (reach.queued, reach.time) = (end, reach.time.max(passed.time));
            reach.directories.extend(passed.directories);
            reach.release(passed.released.min(end.seqno));
        });
        Ok(())
    }

    /// The wait until all that is queued now is held, or cannot be for now.
    pub fn until_held(&self) -> impl Future<Output = ()> + use<> {
        let mut reach = self.reach.subscribe();
        let queued = Some(reach.borrow().queued);
        let is_over =
            move |it: &Reach| Some(it.held) >= queued.min(it.within_reach()) || it.is_closed;
        async move { _ = reach.wait_for(is_over).await }
    }

    /// The end of what is both released and executed.
    pub fn released_end(&self) -> Option<End> {
        let applied = self.ledger.applied.borrow().entry?;
        self.ledger.window.read().end_by(applied.index)
    }

    fn check_room(&self) -> Result<(), Refusal> {
        let reach = self.reach.borrow();
        let executed = reach.executed.unwrap_or(reach.queued);
        match &reach.false_block {
            Some(fault) => Err(Refusal::new(Code::LedgerDamaged, &fault.why)),
            None if reach.queued.seqno.0 - executed.seqno.0 > MOST_UNEXECUTED => {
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

    /// Takes in that another keeper holds a log with that end, if this one has it too.
    pub fn note_held_by_a_fellow(&self, end: End) {
        // No cut comes between the look and the note.
        let window = self.ledger.window.read();
        if window.end_at(end.entry) == Some(end) {
            self.note(|reach| reach.held_by_a_fellow = reach.held_by_a_fellow.max(end));
        }
    }

    /// Takes in that a majority of the keepers holds this log up to `seqno`. That may have been
    /// acknowledged, so it stands whatever its ids are.
    pub fn note_vouched(&self, seqno: Seqno) {
        self.reach.send_modify(|reach| {
            reach.vouched = reach.vouched.max(seqno);
            let is_passed = |it: &mut Fault| it.before.is_some_and(|end| end.seqno < seqno);
            (reach.false_block).take_if(|fault| fault.is_repeat && is_passed(fault));
        });
    }

    /// Returns once every append that was admitted before the call has had its verdict, or the log is closed.
    pub async fn settle(&self) -> Reach {
        drop(self.tip.lock().await);
        let mut reach = self.reach.subscribe();
        let queued = reach.borrow().queued;
        let settled = (reach.wait_for(|it| it.has_settled(queued) || it.is_closed)).await;
        settled.expect("this holds the sender").clone()
    }

    /// Admits no further append, and holds no more.
    pub async fn close(&self) {
        self.tip.lock().await.take();
        let _failure_stops_the_node = self.ledger.writer.write(Write::Flush).await;
        self.reach.send_modify(|reach| reach.is_closed = true);
    }

    /// Judges what is queued and commits what is released, until a block fails. The caller says if it
    /// [is false](Self::refuse), and then runs this again.
    pub async fn run(&self) -> Fault {
        tokio::select! {
            biased;
            fault = self.execute_and_commit() => fault,
            fault = self.check_ids() => fault,
        }
    }

    /// Ends the log, for all who ask, before the block that failed. Says whether that was held, in which
    /// case it stays on the disk, and no more is appended. Otherwise it is cut off.
    pub async fn refuse(&self, fault: Fault) -> bool {
        let before = fault.before;
        self.recent.lock().forget_after(before);
        // No append is half done, and no pledge is under way once the writer has made a round.
        let _tip = self.tip.lock().await;
        self.reach.send_modify(|reach| {
            reach.checked = before.map_or(reach.checked, |it| it.min(reach.checked));
            reach.false_block = Some(fault);
        });
        let _failure_stops_the_node = self.ledger.writer.write(Write::Flush).await;
        Some(self.end()) > before
    }

    /// Notes a verdict. If the sync was quicker, the writer has yet to pledge the block.
    fn note(&self, verdict: impl FnOnce(&mut Reach)) {
        self.reach.send_modify(verdict);
        if self.reach.borrow().may_hold().is_some() {
            let _failure_stops_the_node = self.ledger.writer.queue(Write::Nudge, || ());
        }
    }

    async fn execute_and_commit(&self) -> Fault {
        let mut watched = self.reach.subscribe();
        loop {
            let applied = *self.ledger.applied.borrow();
            let may_commit = |reach: &Reach| {
                applied.seqno < reach.released
                    && applied.entry < reach.may_commit().map(|end| end.entry)
            };
            let (commits, cut, executed) = {
                let has_work = |it: &Reach| {
                    may_commit(it) || it.executed < it.limit() || it.cut_due().is_some()
                };
                let reach = watched.wait_for(has_work).await;
                let reach = reach.expect("this holds the sender");
                (may_commit(&reach), reach.cut_due(), reach.executed)
            };
            let done = match cut {
                Some(end) => self.cut(end).await,
                None if commits => self.commit(Index::after(applied.entry)).await,
                None => (self.execute(Index::after(executed.map(|end| end.entry)))).await,
            };
            if let Err(why) = done {
                return Fault {
                    before: executed,
                    why,
                    is_repeat: false,
                };
            }
        }
    }

    async fn commit(&self, index: Index) -> Result<(), String> {
        let entry = self.ledger.window.read().get(index).cloned();
        let entry = entry.expect("what is not sealed is in memory");
        self.ledger.commit(&entry).await.map_err(|why| why.message)
    }

    /// Executes from `first` to the next block that has transactions.
    async fn execute(&self, first: Index) -> Result<(), String> {
        let next = self.ledger.window.read().next_block(first);
        let (entries, end) = next.expect("what is not sealed is in memory");
        let hashed = (self.hashes.lock()).pop_front_if(|(index, _)| *index == end.entry.index);
        let (bytes, mut hashes) = (machine::effort(&entries), hashed.unzip().1);
        let follow = move |machine: &mut Machine| {
            (entries.iter()).try_for_each(|it| {
                machine.follow_hashed(it, hashes.take_if(|_| it.id == end.entry))
            })
        };
        let followed = machine::with(&self.ledger.machine, |_| bytes, follow).await;
        followed.map_err(|why| format!("a committed block does not execute: {why}"))?;
        self.note(|reach| reach.executed = Some(end));
        Ok(())
    }

    /// Drops all that follows `end`, which has been executed.
    async fn cut(&self, end: End) -> Result<(), String> {
        let mut tip = self.tip.lock().await;
        let mut machine = self.ledger.machine.write().await;
        let (last, mut window) = (Some(end.entry.index), self.ledger.window.write());
        machine.roll_back_from(Index::after(Some(end.entry)));
        window.truncate_after(last);
        *tip = (tip.as_ref()).map(|_| Tip::at(end, machine.executor.state(), window.fill()));
        drop(window);
        self.hashes.lock().clear();
        let _failure_stops_the_node = (self.ledger.writer).queue(Write::TruncateAfter(last), || ());
        self.reach.send_modify(|reach| reach.cut(end));
        Ok(())
    }
}
