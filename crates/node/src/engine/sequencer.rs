//! The leader's write path: gathers waiting requests into a block, executes and signs it, and
//! gives it to Raft.
//!
//! A block is signed for one place in the log, and Raft appends it only there. With several in
//! flight, a child could still land on top of another entry that took its parent's place. Within a
//! term only a membership entry could do that, so this same task makes those, with nothing in
//! flight.

mod changes;
mod closing;
mod unchanged;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::{Change, Directory, Reply, Request, Signer};
use kedge_local::machine::{self, Machine, Responder, next_index};
use kedge_protocol::{Acknowledgement, Refusal};
use kedge_store::{Entry, EntryId};
use kedge_trust::{Code, Format, Seqno, Time};
use openraft::errors::{ClientWriteError, ForwardReason};
use openraft::impls::ProgressResponder;
use openraft::raft::WriteOption;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub(super) use self::changes::Sender;
use self::closing::Closing;
pub(super) use self::unchanged::is_current;
use super::edit::Edit;
use super::types::{self, RaftBlock};
use super::{Core, Ending, Engine};

/// A small block waits until those before it are committed, or the last is this old. Each costs
/// every replica a signature, a message and a sync, however little it holds.
const SPACING: Duration = Duration::from_millis(2);
const SMALL_BYTES: usize = 16 << 10;
/// Blocks in flight: enough that small ones keep their spacing through a round trip between sites,
/// and one to the keepers.
const PIPELINE: usize = 48;
/// A block takes no further request once it holds this many bytes.
const BLOCK_BYTES: usize = 1 << 20;
/// A leader that is idle this long signs an empty block, to carry the commit point.
const IDLE: Duration = Duration::from_millis(5);
/// How often a wait for Raft looks up to see whether this replica still leads.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub enum Proposal {
    /// From the holder of a key, or else from the service itself.
    Request(Option<Sender>, Request, Responder),
    /// Asks for an entry that is made after it was proposed, and is answered once that is in the log.
    Barrier(Responder),
    Members(Edit),
}

impl Proposal {
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Request(_, request, ..) if request.weight() >= SMALL_BYTES)
    }

    fn refuse(self) {
        if let Self::Request(.., responder) | Self::Barrier(responder) = self {
            let _ = responder.send(Err(Refusal::no_leader()));
        }
    }
}

#[derive(Default)]
struct Batch {
    requests: Vec<Request>,
    responders: Vec<Responder>,
    barriers: Vec<Responder>,
    bytes: usize,
    /// That of the last request.
    sender: Option<Sender>,
    edit: Option<Edit>,
}

impl Batch {
    /// Takes `first` and whatever else is waiting, until the batch is full.
    fn gather(
        &mut self,
        mut first: Option<Proposal>,
        proposals: &mut mpsc::Receiver<Proposal>,
        directory: &Directory,
        shortfall: Option<&Refusal>,
    ) {
        while !self.is_full()
            && let Some(proposal) = first.take().or_else(|| proposals.try_recv().ok())
        {
            match proposal {
                // A bank holds a request's body back. Its key is revoked, and given to another
                // bank. The body then pays from the first bank's account.
                Proposal::Request(Some(Sender { key, .. }), request, responder)
                    if !(directory.principal(&key)).is_some_and(|role| request.suits(&role)) =>
                {
                    let refusal =
                        Refusal::new(Code::UnknownKey, format!("key {key} has been revoked"));
                    let _ = responder.send(Err(refusal));
                }
                Proposal::Request(sender, request, responder) => {
                    if let Some(shortfall) = shortfall {
                        let _ = responder.send(Err(shortfall.clone()));
                        continue;
                    }
                    self.bytes += request.weight();
                    self.requests.push(request);
                    self.responders.push(responder);
                    self.sender = sender;
                }
                Proposal::Barrier(responder) => self.barriers.push(responder),
                Proposal::Members(edit) => self.edit = Some(edit),
            }
        }
    }

    /// Only payments are followed by more, so every request is judged by the directory and the
    /// accounts' terms that it will meet.
    fn is_full(&self) -> bool {
        let ends_block = |last: &Request| last.paying_bank().is_none();
        self.bytes >= BLOCK_BYTES || self.requests.last().is_some_and(ends_block)
    }

    /// If the last request is a caller's change, makes it ready or answers it. `tip` ends the log.
    fn judge_change(&mut self, leader: (&mut Machine, &Signer), tip: EntryId, time: Time) {
        let is_change = |it: &mut Request| {
            matches!(it.plain(), Request::Changes(_) | Request::AccountChanges(_))
        };
        let Some(sender) = self.sender else { return };
        let Some(request) = self.requests.pop_if(is_change) else {
            return;
        };
        match sender.judge(request, leader, (tip.term, time)) {
            Ok(request) => self.requests.push(request),
            Err(reply) => {
                let (responder, checkpoint) = (self.responders.pop(), None);
                let responder = responder.expect("each caller's request has one");
                let _ = responder.send(Ok((Acknowledgement { reply, checkpoint }, tip)));
            }
        }
    }

    fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.barriers.is_empty() && self.edit.is_none()
    }
}

/// Requests that reached no block are told that nothing was applied.
impl Drop for Batch {
    fn drop(&mut self) {
        for responder in self.responders.drain(..).chain(self.barriers.drain(..)) {
            Proposal::Barrier(responder).refuse();
        }
    }
}

/// The end of the leader's log, which the machine has executed.
struct Tip {
    entry: EntryId,
    format: Format,
    directory: Arc<Directory>,
    time: Time,
    next_expiry: Option<Time>,
    next_closing: Option<Time>,
}

impl Tip {
    fn of(machine: &mut Machine) -> Option<Self> {
        let next_expiry = machine.executor.next_expiry();
        let state = machine.executor.state();
        Some(Self {
            entry: machine.tip()?,
            format: state.format(),
            directory: state.directory().clone(),
            time: state.time(),
            next_expiry,
            next_closing: machine.executor.next_closing(),
        })
    }

    /// Whether the next block would begin with the closing of a business day.
    fn ends_day(&self, core: &Core) -> bool {
        let now = || core.time_after(self.time);
        (self.next_closing).is_some_and(|due| due <= self.time.max(now()))
    }

    fn has_late_hold(&self, core: &Core) -> bool {
        (self.next_expiry).is_some_and(|first| first <= core.time_after(self.time))
    }
}

/// What executing a batch came to.
enum Made {
    /// With the new tip, and the commit point that it signs.
    Block(Entry, Tip, Seqno),
    /// No transaction, and nothing else calls for an entry.
    Replies(Vec<(Responder, Reply)>),
}

pub async fn run(engine: Arc<Engine>, mut proposals: mpsc::Receiver<Proposal>) {
    loop {
        if let Some(tip) = settle(&engine).await {
            if let Some(edit) = lead(&engine, tip, &mut proposals).await {
                edit.apply(&engine).await;
            }
            continue;
        }
        let elected = engine.until_leader(|leader| leader == Some(engine.core.host.id));
        tokio::pin!(elected);
        loop {
            tokio::select! {
                biased;
                () = &mut elected => break,
                Some(proposal) = proposals.recv() => proposal.refuse(),
            }
        }
        // Raft's answers above may lag its state, and must not make this a busy loop.
        sleep(Duration::from_millis(1)).await;
    }
}

/// Waits until this replica leads a log that is all committed, and executes it to its end. Whatever
/// the machine executed beyond that never reached the log.
async fn settle(engine: &Engine) -> Option<Tip> {
    while engine.is_leading() {
        let last = engine
            .raft
            .with_raft_state(|state| state.log_ids.last().copied())
            .await
            .ok()??;
        let (core, last) = (engine.core.clone(), types::entry_id(last));
        let committed = timeout(POLL_INTERVAL, core.log.release.until_committed(last)).await;
        if committed == Ok(true) {
            let bytes = |machine: &Machine| {
                if machine.has_passed(Some(last)) {
                    0
                } else {
                    usize::MAX
                }
            };
            let execute = move |machine: &mut Machine| execute_to(&core, machine, last);
            if let Some(tip) = machine::with(&engine.core.machine, bytes, execute).await {
                return Some(tip);
            }
        }
        if committed.is_ok() {
            sleep(Duration::from_millis(1)).await;
        }
    }
    None
}

/// Gives up if the log no longer ends at `last`, in this replica's own term.
fn execute_to(core: &Core, machine: &mut Machine, last: EntryId) -> Option<Tip> {
    let entries = {
        let window = core.log.window.read();
        let range = next_index(machine.committed()).0..u64::MAX;
        (window.last() == Some(last)).then(|| Vec::from_iter(window.range(range).cloned()))?
    };
    if last.term != core.log.vote().candidacy.term {
        return None;
    }
    if let Err(why) = entries
        .iter()
        .try_for_each(|entry| machine.follow_logged(entry))
    {
        let what = format!("a committed block does not match this replica's state: {why}");
        core.end(Ending::Diverged(what));
        return None;
    }
    machine.roll_back_to(entries.len());
    Tip::of(machine)
}

/// Proposes blocks after `tip` until Raft refuses one, or the membership is to be edited.
async fn lead(
    engine: &Arc<Engine>,
    mut tip: Tip,
    proposals: &mut mpsc::Receiver<Proposal>,
) -> Option<Edit> {
    let release = &engine.core.log.release;
    engine.hear_keepers(tip.entry).await;
    engine.core.hear_voters(tip.format, &tip.directory).await;
    let mut in_flight = FuturesUnordered::new();
    let mut signed_commit = Seqno(0);
    let mut last_made = Instant::now();
    let mut closing = Closing::default();
    loop {
        let applied = engine.core.applied.borrow().seqno;
        let is_unsigned = in_flight.is_empty() && applied > signed_commit;
        let own = match engine.core.due_upgrade(tip.format, &tip.directory) {
            Some(format) => {
                tracing::info!("the ledger goes on in format {format}");
                Some(Request::Upgrade(format, engine.core.chain.links().to_vec()))
            }
            None => {
                let fill = engine.core.log.window.read().fill();
                closing.due(fill, &tip.directory).or_else(|| {
                    let is_due =
                        in_flight.is_empty() && engine.core.must_record_time(tip.time, last_made);
                    is_due.then(|| Request::Changes(vec![Change::TimePassed]))
                })
            }
        };
        // Nothing is released before the term's first block, so that one waits for no request.
        let is_due = own.is_some() || !release.has_signed_in(tip.entry.term);
        let has_room = in_flight.len() < PIPELINE;
        let first = tokio::select! {
            biased;
            () = std::future::ready(()), if is_due => None,
            Some(result) = in_flight.next() => match result {
                true => continue,
                false => return None,
            },
            proposal = proposals.recv(), if has_room => proposal,
            () = sleep(if is_unsigned { IDLE } else { POLL_INTERVAL }) => match is_unsigned {
                true => None,
                false if has_room && tip.has_late_hold(&engine.core) => None,
                false if has_room && tip.ends_day(&engine.core) => None,
                false if engine.is_leading() => continue,
                false => return None,
            },
        };
        let (mut batch, is_own) = (Batch::default(), own.is_some());
        if let Some(request) = own {
            // The leader's own request has a block to itself.
            batch.requests.push(request);
        } else {
            let (is_asked, shortfall) = (first.is_some(), engine.shortfall());
            let bulk_proposed = engine.bulk_proposed.notified();
            tokio::pin!(bulk_proposed);
            batch.gather(first, proposals, &tip.directory, shortfall.as_ref());
            if is_asked && batch.is_empty() {
                continue;
            }
            while batch.bytes < SMALL_BYTES && !in_flight.is_empty() {
                tokio::select! {
                    biased;
                    Some(result) = in_flight.next() => if !result {
                        return None;
                    },
                    () = sleep_until(last_made + SPACING) => break,
                    () = &mut bulk_proposed => break,
                }
            }
            batch.gather(None, proposals, &tip.directory, shortfall.as_ref());
        }
        last_made = Instant::now();
        let expiry_bytes = if tip.has_late_hold(&engine.core) {
            BLOCK_BYTES
        } else {
            0
        };
        let (edit, batch_bytes) = (batch.edit.take(), batch.bytes + expiry_bytes);
        let barriers = std::mem::take(&mut batch.barriers);
        let needs_entry = is_due || is_unsigned || edit.is_some() || !barriers.is_empty();
        let (core, previous) = (engine.core.clone(), tip.entry);
        let id = EntryId {
            term: previous.term,
            index: next_index(Some(previous)),
        };
        let execute = move |machine: &mut Machine| {
            // A new leader's entries may have arrived meanwhile.
            let signer = core.signer().filter(|_| machine.tip() == Some(previous))?;
            let stamp = core.stamp(machine.executor.state().time());
            let now = stamp.time.max(machine.executor.state().time());
            if !is_own && machine.executor.is_expiry_due(now) {
                batch.requests.insert(0, Request::Expire);
                batch.responders.insert(0, oneshot::channel().0);
            }
            batch.judge_change((machine, signer), previous, stamp.time);
            let responders = std::mem::take(&mut batch.responders);
            let entry = machine.lead(id, &batch.requests, responders, signer, stamp);
            if !needs_entry && entry.block().is_some_and(|it| it.count == 0) {
                return Some(Made::Replies(machine.take_back()));
            }
            let commit = machine.committed_seqno();
            Some(Made::Block(entry, Tip::of(machine)?, commit))
        };
        let entry;
        (entry, tip, signed_commit) =
            match machine::with(&engine.core.machine, |_| batch_bytes, execute).await? {
                Made::Block(entry, tip, commit) => (entry, tip, commit),
                Made::Replies(replies) => {
                    unchanged::answer(engine.clone(), previous, replies);
                    continue;
                }
            };
        release.note_block(id, &tip.directory);
        let Some(outcome) = append(engine, previous, &entry).await else {
            release.withdraw(id);
            sleep(IDLE).await;
            return None;
        };
        in_flight.push(outcome);
        for barrier in barriers {
            let (reply, checkpoint) = (Reply::Recorded, None);
            let _ = barrier.send(Ok((Acknowledgement { reply, checkpoint }, id)));
        }
        if edit.is_some() {
            return edit;
        }
    }
}

/// Has Raft append the leader's own `entry` after `tip`. Returns the wait for whether it commits.
///
/// Raft takes no entry while no majority has answered within its lease. A short pause must not cost
/// the callers their answer, so the entry is offered again. If it is never taken, it never left
/// this process, and they are told that nothing was applied.
async fn append(
    engine: &Engine,
    tip: EntryId,
    entry: &Entry,
) -> Option<impl Future<Output = bool> + use<>> {
    let block = entry.block().expect("a leader makes blocks");
    let mut appended = engine.core.log.appended.subscribe();
    loop {
        let (responder, mut outcome) = ProgressResponder::complete_only();
        let place = WriteOption::expect_last_log_id(types::log_id(tip))
            .with_leader(types::log_id(entry.id).leader_id);
        let write = engine.raft.write(RaftBlock(block.clone()));
        write.with_option(place).responder(responder).await.ok()?;
        let early = tokio::select! {
            biased;
            outcome = &mut outcome => Some(outcome.ok()?),
            _ = appended.wait_for(|last| *last >= Some(entry.id)) => None,
        };
        match early {
            None | Some(Ok(_)) => {
                return Some(async move { early.is_some() || matches!(outcome.await, Ok(Ok(_))) });
            }
            Some(Err(ClientWriteError::ForwardToLeader(refused)))
                if refused.reason == ForwardReason::LeaseExpired && engine.has_majority() =>
            {
                sleep(LEASE_POLL_INTERVAL).await;
            }
            Some(Err(
                ClientWriteError::ForwardToLeader(_) | ClientWriteError::PreconditionFailed(_),
            )) => {
                engine.core.machine.write().await.withdraw(entry);
                return None;
            }
            Some(Err(_)) => return None,
        }
    }
}
