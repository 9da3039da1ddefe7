//! Writes and commit points, from whichever replica is asked.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kedge_peer::Version;
use kedge_protocol::Refusal;
use kedge_protocol::{
    self as protocol, Acknowledgement, Confirm, Confirmed, Connection, LogEnd, Removals,
    Request as _, ServiceCall, Submission, Submit, SubmitAll,
};

use crate::host::Host;
use kedge_books::{Member, Precondition, Reply, Request};
use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Code, Fingerprint, Seqno};
use openraft::ReadPolicy;
use openraft::raft::linearizable_read::LinearizerOption;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::machine::Responder;
use super::sequencer::{POLL_INTERVAL, Proposal, Sender, is_current};
use super::{Applied, Engine, forward, nearest, types};

/// How long a request waits for its commit before its outcome is declared unknown.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a payment waits for overdue holds to free its funds, before it is told to come again.
const EXPIRIES_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a read waits for a commit point, and then for this replica to reach it.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

impl Engine {
    /// Applies a request, through the leader if that is another replica.
    pub async fn submit(
        &self,
        key: Fingerprint,
        request: Request,
    ) -> Result<Acknowledgement, Refusal> {
        self.submit_as(Submission::new(key, request)).await
    }

    pub async fn submit_as(&self, submission: Submission) -> Result<Acknowledgement, Refusal> {
        if self.is_leading() {
            return self.propose_one(submission).await;
        }
        let reply = if submission.request.weight() < forward::SMALL_BYTES
            && submission.precondition.is_none()
            && submission.removals == Removals::Forced
            && !self.may_be_slow(&submission.request)
        {
            let (responder, reply) = oneshot::channel();
            let queued = self.forwarded.try_send((submission, responder));
            queued.map_err(not_queued)?;
            reply.await.ok()
        } else {
            Box::pin(self.forward(vec![submission])).await.pop()
        };
        reply.unwrap_or_else(|| Err(Refusal::outcome_unknown()))
    }

    /// Passes one key's requests to the leader in one call, and gives the answer to each. One that has a
    /// precondition, or a removal to check, comes alone.
    pub(super) async fn forward(
        &self,
        all: Vec<Submission>,
    ) -> Vec<Result<Acknowledgement, Refusal>> {
        let (count, has_ids) = (all.len(), all.iter().any(|it| it.request.has_ids()));
        let call = |leader: Arc<Connection>| async move {
            let call = match leader.version().await? >= Version::V4 {
                true => SubmitAll(all).under(self.core.identity),
                // It could not decode the call.
                false if all.iter().any(has_message) => return Err(Refusal::no_leader()),
                false => Submit::of(all)
                    .expect("there is one")
                    .under(self.core.identity),
            };
            leader.ask(&call, COMMIT_TIMEOUT).await
        };
        let replies = self.call_leader(Host::forwarding_connection, call).await;
        if replies.as_ref().is_err_and(nearest::is_silence) {
            self.doubts_leader.store(true, Relaxed);
        }
        let replies = replies.unwrap_or_else(|refusal| vec![Err(refusal); count]);
        let for_the_caller = |refusal: Refusal| match refusal.code {
            Code::NoReply => Refusal::outcome_unknown(),
            Code::OutcomeUnknown | Code::Overloaded | Code::UnknownKey | Code::NoLeader => refusal,
            Code::CatchingUp if has_ids => refusal,
            _ => Refusal::no_leader(),
        };
        replies
            .into_iter()
            .map(|reply| reply.map_err(for_the_caller))
            .collect()
    }

    /// Applies a request here, as the leader.
    pub(super) async fn propose(
        &self,
        key: Fingerprint,
        request: Request,
        precondition: Option<Precondition>,
        removals: Removals,
    ) -> Result<Acknowledgement, Refusal> {
        if let Request::Payments(batch) = &request {
            let wait = self
                .pace
                .lock()
                .admit(batch.bank(), batch.count(), Instant::now());
            let wait = wait.ok_or_else(Refusal::overloaded)?;
            if !wait.is_zero() {
                sleep(wait).await;
            }
        }
        let sender = Sender {
            key,
            precondition,
            removals,
        };
        if request.has_ids() {
            return Box::pin(self.propose_with_ids(sender, request)).await;
        }
        let is_change = matches!(request.plain(), Request::Changes(_));
        let acknowledgement = self.apply(sender, request).await?;
        if is_change
            && !matches!(
                acknowledgement.reply,
                Reply::TurnedBack(_) | Reply::OrderTurnedBack(..)
            )
        {
            // Boxed, like all that a payment does not do: each would allocate and copy room for it.
            Box::pin(self.publish_change(acknowledgement.checkpoint.map(|it| it.seqno))).await?;
        }
        Ok(acknowledgement)
    }

    /// Queues a caller's request, and again while a backlog of expiries must go before it.
    pub(super) async fn apply(
        &self,
        sender: Sender,
        mut request: Request,
    ) -> Result<Acknowledgement, Refusal> {
        let began = Instant::now();
        loop {
            let again = matches!(request, Request::Payments(_)).then(|| request.clone());
            let proposal = |responder| Proposal::Request(Some(sender), request, responder);
            let (done, tip) = self.enqueue(proposal).await?;
            if let Reply::Changes(Err(why)) = &done.reply {
                Box::pin(self.confirm_refusal(why, tip)).await?;
            }
            if !matches!(done.reply, Reply::AfterExpiries) {
                return Ok(done);
            }
            let again = again.filter(|_| began.elapsed() < EXPIRIES_TIMEOUT);
            request = again.ok_or_else(Refusal::overloaded)?;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A refusal is a read of the log up to `tip`. A deposed leader would otherwise call a change
    /// impossible that its successor would make.
    pub(super) async fn confirm_refusal(&self, why: &str, tip: EntryId) -> Result<(), Refusal> {
        if timeout(COMMIT_TIMEOUT, is_current(self, tip)).await == Ok(true) {
            return Ok(());
        }
        let cause = self.shortfall().unwrap_or_else(Refusal::no_leader).message;
        let message = format!("{cause}. By this replica's own log, the change is refused: {why}");
        Err(Refusal::new(Code::NoLeader, message))
    }

    /// The reply leaves just before the directory is published, and no policy is due until then.
    async fn publish_change(&self, seqno: Option<Seqno>) -> Result<(), Refusal> {
        let mut applied = self.core.applied.subscribe();
        let published = applied.wait_for(|applied| Some(applied.seqno) >= seqno);
        if !matches!(timeout(COMMIT_TIMEOUT, published).await, Ok(Ok(_))) {
            return Err(Refusal::outcome_unknown());
        }
        self.commit_policy().await
    }

    /// Applies a request of the service's own.
    pub(super) async fn sequence(&self, request: Request) -> Result<Acknowledgement, Refusal> {
        let proposal = |responder| Proposal::Request(None, request, responder);
        Ok(self.enqueue(proposal).await?.0)
    }

    /// Has a majority commit an entry that is made after this call. It need not be released.
    ///
    /// It applies nothing, so its outcome is never unknown.
    pub async fn barrier(&self) -> Result<EntryId, Refusal> {
        let made = self.enqueue(Proposal::Barrier).await;
        let (_, entry) = made.map_err(|why| match why.code {
            Code::OutcomeUnknown => Refusal::no_leader(),
            _ => why,
        })?;
        match timeout(COMMIT_TIMEOUT, self.core.log.release.until_committed(entry)).await {
            Ok(true) => Ok(entry),
            _ => Err(Refusal::no_leader()),
        }
    }

    pub(super) async fn enqueue(
        &self,
        proposal: impl FnOnce(Responder) -> Proposal,
    ) -> Result<(Acknowledgement, EntryId), Refusal> {
        if !self.has_majority() {
            return Err(Refusal::no_leader());
        }
        let (responder, reply) = oneshot::channel();
        let proposal = proposal(responder);
        let is_bulk = proposal.is_bulk();
        self.proposals.try_send(proposal).map_err(not_queued)?;
        if is_bulk {
            self.bulk_proposed.notify_waiters();
        }
        match timeout(COMMIT_TIMEOUT, reply).await {
            Ok(Ok(reply)) => reply,
            _ => Err(Refusal::outcome_unknown()),
        }
    }

    /// Returns once this replica has applied everything that was acknowledged before the call.
    pub async fn catch_up(&self) -> Result<Applied, Refusal> {
        self.reach(self.commit_points.call().await?).await
    }

    pub(super) async fn reach(&self, point: Confirmed) -> Result<Applied, Refusal> {
        let mut applied = self.core.applied.subscribe();
        let reached = applied.wait_for(|applied| {
            applied.entry.map(|entry| entry.index) >= Some(point.entry.index)
                && Some(applied.seqno) >= point.seqno
        });
        match timeout(READ_TIMEOUT, reached).await {
            Ok(Ok(applied)) => Ok(*applied),
            _ => Err(Refusal::catching_up(
                "this replica is behind the others; try another",
            )),
        }
    }

    /// A commit point from this replica as the leader, which a majority and the
    /// keepers have confirmed since the call. No lease is used, so no clock is trusted.
    pub async fn confirm(&self) -> Result<EntryId, Refusal> {
        // By default the library waits only as long as its lease, which may be less than a round trip.
        let fresh = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(READ_TIMEOUT);
        self.shortfall().map_or(Ok(()), Err)?;
        let by_keepers = self.core.log.release.confirm_with_keepers(self.term());
        let confirmed = futures::future::join(self.raft.get_read_log_id(fresh), by_keepers);
        match timeout(READ_TIMEOUT, confirmed).await {
            Ok((Ok((point, _)), kept)) => {
                let point = types::entry_id(*point.log_id());
                Ok(kept.map_or(point, |kept| kept.max(point)))
            }
            _ => Err(Refusal::no_leader()),
        }
    }

    /// Waits until the nodes that have taken this replica for their leader since the call are `enough`.
    pub async fn until_answered(&self, enough: impl Fn(&dyn Fn(&ReplicaId) -> bool) -> bool) {
        let (release, term) = (&self.core.log.release, self.term());
        let turn = release.next_turn();
        let _ = self.raft.trigger().heartbeat().await;
        release.until_answered(term, turn, enough).await;
    }

    pub(super) async fn commit_point(self: Arc<Self>) -> Result<Confirmed, Refusal> {
        if self.is_leading() {
            return self.confirm_to(None).await;
        }
        let asked = self.ask_leader(Confirm(None), Host::connection, READ_TIMEOUT);
        let for_the_caller = |why: Refusal| match why.code {
            Code::NoLeader => why,
            _ => Refusal::no_leader(),
        };
        asked.await.map_err(for_the_caller)
    }

    /// Where the leader's log ends.
    pub(super) async fn log_end(self: Arc<Self>) -> Result<Option<EntryId>, Refusal> {
        if self.is_leading() {
            return Ok(self.log_summary().last);
        }
        self.ask_leader(LogEnd, Host::connection, READ_TIMEOUT)
            .await
    }

    pub(super) async fn ask_leader<R: protocol::Request<Family = ServiceCall>>(
        &self,
        request: R,
        connect: fn(&Host, &Member) -> Arc<Connection>,
        idle_timeout: Duration,
    ) -> Result<R::Reply, Refusal> {
        let call = request.under(self.core.identity);
        let ask = |leader: Arc<Connection>| async move { leader.ask(&call, idle_timeout).await };
        self.call_leader(connect, ask).await
    }

    /// Gives up as soon as another replica leads, since a paused leader never answers.
    async fn call_leader<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        connect: fn(&Host, &Member) -> Arc<Connection>,
        call: impl FnOnce(Arc<Connection>) -> F,
    ) -> Result<T, Refusal> {
        let leader = self.leader().ok_or_else(Refusal::no_leader)?;
        let connection = connect(&self.core.host, &leader);
        let id = connection.id();
        tokio::select! {
            biased;
            reply = call(connection) => reply,
            () = self.until_leader(|now| now != Some(id)) => Err(Refusal::outcome_unknown()),
        }
    }
}

fn has_message(submission: &Submission) -> bool {
    matches!(&submission.request, Request::Payments(batch) if batch.has_message())
}

fn not_queued<T>(error: mpsc::error::TrySendError<T>) -> Refusal {
    match error {
        mpsc::error::TrySendError::Full(_) => Refusal::overloaded(),
        mpsc::error::TrySendError::Closed(_) => Refusal::no_leader(),
    }
}
