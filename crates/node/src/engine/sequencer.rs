//! The leader's write path: gathers waiting requests into a block, executes and signs it, and
//! gives it to Raft.
//!
//! A block is signed for one place in the log, and Raft appends it only there. With several in
//! flight, a child could still land on top of another entry that took its parent's place. Within a
//! term only a membership entry could do that, so this same task makes those, with nothing in
//! flight.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::{Directory, Request};
use kedge_local::machine::{self, Machine, Responder, next_index};
use kedge_protocol::Refusal;
use kedge_store::{Entry, EntryId};
use kedge_trust::{Code, Fingerprint, Format, Seqno};
use openraft::errors::{ClientWriteError, ForwardReason};
use openraft::impls::ProgressResponder;
use openraft::raft::WriteOption;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Engine;
use super::edit::Edit;
use super::types::{self, RaftBlock};

/// A small block waits until those before it are committed, or the last is this old. Each costs
/// every replica a signature, a message and a sync, however little it holds.
const SPACING: Duration = Duration::from_millis(1);
const SMALL_BYTES: usize = 16 << 10;
/// Blocks in flight.
const PIPELINE: usize = 6;
/// A block takes no further request once it holds this many bytes.
const BLOCK_BYTES: usize = 1 << 20;
/// A leader that is idle this long signs an empty block, to carry the commit point.
const IDLE: Duration = Duration::from_millis(5);
/// How often a wait for Raft looks up to see whether this replica still leads.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub enum Proposal {
    /// From the holder of a key, or else from the service itself.
    Request(Option<Fingerprint>, Request, Responder),
    /// Waits for an entry that is made after it was proposed.
    Barrier(Responder),
    Members(Edit),
}

impl Proposal {
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Request(_, request, _) if request.weight() >= SMALL_BYTES)
    }

    fn refuse(self) {
        if let Self::Request(_, _, responder) | Self::Barrier(responder) = self {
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
    edit: Option<Edit>,
}

impl Batch {
    /// Takes `first` and whatever else is waiting, until the batch is full.
    fn gather(
        &mut self,
        mut first: Option<Proposal>,
        proposals: &mut mpsc::Receiver<Proposal>,
        directory: &Directory,
    ) {
        while self.bytes < BLOCK_BYTES
            && let Some(proposal) = first.take().or_else(|| proposals.try_recv().ok())
        {
            match proposal {
                // The replica that took the request may not have heard of a revocation yet.
                Proposal::Request(Some(key), _, responder)
                    if directory.principal(&key).is_none() =>
                {
                    let refusal =
                        Refusal::new(Code::UnknownKey, format!("key {key} has been revoked"));
                    let _ = responder.send(Err(refusal));
                }
                Proposal::Request(_, request, responder) => {
                    self.bytes += request.weight();
                    self.requests.push(request);
                    self.responders.push(responder);
                }
                Proposal::Barrier(responder) => self.barriers.push(responder),
                Proposal::Members(edit) => self.edit = Some(edit),
            }
        }
    }

    fn refuse(self) {
        for responder in self.responders.into_iter().chain(self.barriers) {
            Proposal::Barrier(responder).refuse();
        }
    }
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

/// Waits until this replica leads a log that is all committed, and returns its last entry. Whatever
/// the machine executed beyond that never reached the log.
async fn settle(engine: &Engine) -> Option<EntryId> {
    let mut applied = engine.core.applied.subscribe();
    while engine.is_leading() {
        let last = engine
            .raft
            .with_raft_state(|state| state.log_ids.last().copied())
            .await
            .ok()??;
        let last = Some(types::entry_id(last));
        if timeout(
            POLL_INTERVAL,
            applied.wait_for(|applied| applied.entry == last),
        )
        .await
        .is_err()
        {
            continue;
        }
        let is_own = last?.term == engine.core.log.vote().candidacy.term;
        let mut machine = engine.core.machine.write().await;
        if is_own && machine.committed() == last && engine.is_leading() {
            machine.roll_back_to(0);
            return last;
        }
        drop(machine);
        sleep(Duration::from_millis(1)).await;
    }
    None
}

/// Proposes blocks after `tip` until Raft refuses one, or the membership is to be edited.
async fn lead(
    engine: &Engine,
    mut tip: EntryId,
    proposals: &mut mpsc::Receiver<Proposal>,
) -> Option<Edit> {
    let mut format = engine.core.applied.borrow().format;
    engine.core.hear_voters(format).await;
    let mut in_flight = FuturesUnordered::new();
    let mut signed_commit = Seqno(0);
    let mut last_made = Instant::now();
    loop {
        let is_unsigned =
            in_flight.is_empty() && engine.core.applied.borrow().seqno > signed_commit;
        let upgrades = engine.core.may_upgrade(format);
        let first = tokio::select! {
            biased;
            () = std::future::ready(()), if upgrades => None,
            Some(result) = in_flight.next() => match result {
                true => continue,
                false => return None,
            },
            proposal = proposals.recv(), if in_flight.len() < PIPELINE => proposal,
            () = sleep(if is_unsigned { IDLE } else { POLL_INTERVAL }) => match is_unsigned {
                true => None,
                false if engine.is_leading() => continue,
                false => return None,
            },
        };
        let mut batch = Batch::default();
        if upgrades {
            // An upgrade has a block to itself.
            let links = engine.core.chain.links().to_vec();
            batch.requests.push(Request::Upgrade(links));
            format = Format::NEWEST;
            tracing::info!("every voter can write format {format}, so the ledger goes on in it");
        } else {
            let bulk_proposed = engine.bulk_proposed.notified();
            tokio::pin!(bulk_proposed);
            batch.gather(first, proposals, &engine.core.directory.load());
            while batch.bytes < SMALL_BYTES && !in_flight.is_empty() {
                tokio::select! {
                    biased;
                    Some(result) = in_flight.next() => if !result {
                        batch.refuse();
                        return None;
                    },
                    () = sleep_until(last_made + SPACING) => break,
                    () = &mut bulk_proposed => break,
                }
            }
            batch.gather(None, proposals, &engine.core.directory.load());
        }
        last_made = Instant::now();
        let (edit, batch_bytes) = (batch.edit.take(), batch.bytes);
        let id = EntryId {
            term: tip.term,
            index: next_index(Some(tip)),
        };
        let core = engine.core.clone();
        let execute = move |machine: &mut Machine| {
            // A new leader's entries may have arrived meanwhile.
            if machine.tip() != Some(tip) {
                batch.refuse();
                return None;
            }
            let Batch {
                requests,
                mut responders,
                barriers,
                ..
            } = batch;
            responders.extend(barriers);
            let stamp = core.stamp(machine.executor.state().time());
            Some((
                machine.lead(id, &requests, responders, &core.signer, stamp),
                machine.committed_seqno(),
            ))
        };
        let (entry, commit) = machine::with(&engine.core.machine, |_| batch_bytes, execute).await?;
        in_flight.push(append(engine, tip, &entry).await?);
        (tip, signed_commit) = (id, commit);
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
