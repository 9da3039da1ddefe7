//! Carries Raft's messages to the other replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::{
    Append, Appended, Connection, Entries, LogStart, PreVote, Request, ServiceCall, TakeOver, Vote,
    VoteAsked, VoteGiven,
};
use kedge_store::{Entry, EntryId, ReplicaId};
use kedge_trust::Code;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use tokio::time::{Instant, timeout};

use super::Core;
use super::heartbeats::Heartbeats;
use super::packer::Packer;
use super::types::{self, RaftVote, Types};

/// Messages in flight to one follower: enough that none for a far site waits for an answer.
const PIPELINE: usize = 32;
/// Long enough for a follower to execute and sync a full pipeline on a slow disk.
const ENTRIES_TIMEOUT: Duration = Duration::from_secs(5);
/// News of a commit waits this long for an entry to travel with.
const COMMIT_NEWS: Duration = Duration::from_millis(3);
/// How long the followers that are not needed for a commit wait for those that are.
const HEAD_START: Duration = Duration::from_millis(3);
const BRIEF: Duration = Duration::from_secs(2);

pub struct Outbound {
    core: Arc<Core>,
    /// Each is warmed when its voter is asked for a vote. A winner that only then began to connect
    /// would, over a long round trip, be deposed before its first heartbeat arrived.
    for_heartbeats: BTreeMap<u64, Arc<Connection>>,
}

impl Outbound {
    pub fn new(core: Arc<Core>) -> Self {
        Self {
            core,
            for_heartbeats: BTreeMap::new(),
        }
    }

    fn connection(&self, member: &Member) -> Arc<Connection> {
        Arc::new(Connection::new(
            self.core.host.setup.network.clone(),
            member.clone(),
        ))
    }
}

impl RaftNetworkFactory<Types> for Outbound {
    type Network = Peer;

    /// Votes share the replica's standing connection, so that an election needs no handshakes.
    /// Entries and heartbeats each get their own, so that neither waits behind the other.
    async fn new_client(&mut self, id: u64, member: &Member) -> Peer {
        let fresh = self.connection(member);
        let for_heartbeats = self
            .for_heartbeats
            .entry(id)
            .or_insert_with(|| fresh.clone());
        if for_heartbeats.peer() != member {
            *for_heartbeats = fresh;
        }
        Peer {
            core: self.core.clone(),
            for_heartbeats: for_heartbeats.clone(),
            own: self.connection(member),
            shared: self.core.host.connection(member),
            heartbeats: None,
        }
    }

    async fn new_heartbeat_client(&mut self, id: u64, member: &Member) -> Peer {
        let mut peer = self.new_client(id, member).await;
        peer.own = peer.for_heartbeats.clone();
        peer.heartbeats = Some(Heartbeats::new(self.core.host.setup.leader_timeout.get()));
        peer
    }
}

pub struct Peer {
    core: Arc<Core>,
    own: Arc<Connection>,
    for_heartbeats: Arc<Connection>,
    shared: Arc<Connection>,
    /// Set if this carries heartbeats, and nothing else.
    heartbeats: Option<Heartbeats>,
}

fn unreachable(refusal: Refusal) -> Unreachable<Types> {
    Unreachable::new(&refusal)
}

impl Peer {
    /// Sends entries behind those sent before, and returns the wait for the follower's answer.
    async fn send(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> impl Future<Output = Result<AppendResult<Types>, RPCError<Types>>> {
        let carries_entries = !request.entries.is_empty();
        let idle_timeout = if carries_entries {
            ENTRIES_TIMEOUT
        } else {
            BRIEF
        };
        let entries = request.entries.into_iter().map(types::entry).collect();
        let ids = [request.prev_log_id, request.leader_commit];
        let [previous, commit] = ids.map(|id| id.map(types::entry_id));
        let [tree, committed_tree] = [previous, commit].map(|id| {
            let end = self.core.log.window.read().end_at(id?);
            end.map(|end| end.checkpoint())
        });
        let append = Append {
            leader: types::vote(request.vote),
            previous,
            entries: self.packed(entries).await,
            commit,
            occasional: kedge_protocol::Occasional {
                floor: None,
                tree,
                committed_tree,
            },
        };
        let (log, leader) = (&self.core.log, append.leader);
        let term = leader.candidacy.term;
        let (turn, asked) = (log.release.next_turn(), Instant::now());
        // Raft purges no entry that it still plans to send, and only a failure ends a plan.
        let is_readable = !append.entries.iter().any(types::is_stand_in);
        let call = is_readable.then(|| append.under(self.core.identity));
        let sent = match call {
            Some(call) => {
                let reply = self.own.send(&call, idle_timeout).await;
                Some((reply, self.heartbeats.as_ref().zip(Some(call))))
            }
            None => None,
        };
        async move {
            let unreadable =
                || unreachable(Refusal::catching_up("its next entries are unreadable"));
            let reply = match sent.ok_or_else(unreadable)? {
                (reply, Some((heartbeats, call))) => {
                    let repeat = || self.own.send(&call, idle_timeout);
                    heartbeats.repeat_until(reply, asked, repeat).await
                }
                (reply, None) => reply.await,
            };
            let (answer, reading) = reply.map_err(unreachable)?;
            let follower = self.own.id();
            self.core.note_reading(follower, reading, asked);
            match answer {
                Appended::Matched(last) => {
                    log.release.note_answer(term, follower, turn);
                    if last.is_some() {
                        log.note_synced(term, follower, last);
                    }
                    if carries_entries {
                        self.note_progress(last);
                    }
                }
                Appended::Conflict { .. } => {
                    log.note_synced(term, follower, None);
                    let base = log.window.read().base();
                    if let Some(base) = base {
                        self.check_start(leader, base).await.map_err(unreachable)?;
                    }
                }
                Appended::HigherVote(_) | Appended::Disputed(_) => {}
            }
            Ok(match answer {
                Appended::Matched(last) => Ok(last.map(types::log_id)),
                Appended::HigherVote(vote) => Err(AppendError::HigherVote(for_raft(leader, vote))),
                Appended::Conflict { previous, hint } => Err(AppendError::Conflict {
                    log_id: types::log_id(previous),
                    hint: hint
                        .map(|ids| ConflictHint::new(ids.into_iter().map(types::log_id).collect())),
                }),
                Appended::Disputed(entry) => {
                    self.core.note_dispute(entry, self.own.id());
                    Err(unreachable(Refusal::new(
                        Code::Failed,
                        "the follower computes another result",
                    )))?
                }
            })
        }
    }

    async fn packed(&self, entries: Vec<Entry>) -> Entries {
        match entries.iter().any(Packer::would_pack) {
            true => self.core.packer.pack(entries).await,
            false => entries.into(),
        }
    }

    /// Succeeds if the follower holds `base`. One that does not goes to restore, and Raft must not
    /// hear of its conflict meanwhile.
    ///
    /// Raft would ask for its snapshot, behind the entries that wait to be released. They may wait for
    /// that very follower, and so payments never resume.
    async fn check_start(&self, vote: Vote, base: EntryId) -> Result<Vote, Refusal> {
        let call = LogStart { vote, base }.under(self.core.identity);
        self.own.ask(&call, ENTRIES_TIMEOUT).await
    }

    fn note_progress(&self, last: Option<EntryId>) {
        let Core {
            host,
            log,
            send_order,
            ..
        } = &*self.core;
        let (quorum, directory) = (log.window.read().quorum(), self.core.directory.load());
        send_order.send_if_modified(|send_order| {
            send_order.place(&directory);
            send_order.note(&quorum, host.id, self.own.id(), last)
        });
    }

    /// Holds back the message after the entry `sent`: first in the hope that it will carry more,
    /// then to let the followers that a release waits for go first.
    async fn wait_for_turn(&self, sent: EntryId) {
        let mut appended = self.core.log.appended.subscribe();
        let more = appended.wait_for(|last| *last > Some(sent));
        let _ = timeout(COMMIT_NEWS, more).await;
        let mut send_order = self.core.send_order.subscribe();
        let promoted = send_order.wait_for(|send_order| send_order.goes_first(self.own.id()));
        let _ = timeout(HEAD_START, promoted).await;
    }

    async fn ask_vote<R: Request<Family = ServiceCall, Reply = VoteGiven>>(
        &self,
        request: VoteRequest<Types>,
        kind: fn(VoteAsked) -> R,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let own = types::vote(request.vote);
        let asked = VoteAsked {
            vote: own,
            last: request.last_log_id.map(types::entry_id),
            succeeds: request.leadership_transfer_from.map(types::vote),
        };
        // A candidate counts its own vote, so a suspect one must not be able to win.
        if !self.core.clearance().may_vote(asked.vote.candidacy) {
            Err(unreachable(Refusal::catching_up("this replica is suspect")))?;
        }
        self.for_heartbeats.warm();
        self.core.stamps.forget();
        let given = self
            .shared
            .ask(&kind(asked).under(self.core.identity), BRIEF)
            .await
            .map_err(unreachable)?;
        Ok(VoteResponse::new(
            for_raft(own, given.vote),
            given.last.map(types::log_id),
            given.granted,
        ))
    }
}

/// The vote with which a peer has answered this replica's `own`. Of a later one for this very replica,
/// Raft is told only the term.
///
/// A leader is put back from an image, and leads an earlier term again. A peer still has its vote for
/// it in the later one. Raft takes that for its own campaign, and neither leads nor makes way.
fn for_raft(own: Vote, mut answer: Vote) -> RaftVote {
    let (asked, named) = (own.candidacy, answer.candidacy);
    if named.replica == asked.replica && named.term > asked.term {
        (answer.candidacy.replica, answer.won) = (ReplicaId(0), false);
    }
    types::raft_vote(answer)
}

type Answers<'s> = BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.send(request).await.await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<Answers<'s>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let peer = &*self;
        let paced = stream::unfold((requests, None), move |(mut requests, sent)| async move {
            if let Some(sent) = sent {
                peer.wait_for_turn(sent).await;
            }
            // Raft puts into a request all that there is when it is asked for one.
            let request = requests.next().await?;
            let last = request.entries.last().map(|entry| entry.log_id);
            // A heartbeat's stream carries no entry, and is never held back: reads wait for it.
            let sent = last.map(types::entry_id).or(sent);
            Some((request, (requests, sent)))
        });
        let answers = paced
            .then(move |request| peer.send(request))
            .buffered(PIPELINE);
        futures::future::ok(answers.boxed()).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(request, std::convert::identity).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(request, PreVote).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let successor = ReplicaId(*request.to_node_id());
        // The successor stands only once it has this entry, and the last ones may never reach it.
        let last = match self.core.doubts_links.load(Relaxed) {
            true => self.core.log.release.synced(successor),
            false => request.last_log_id().copied().map(types::entry_id),
        };
        let call = TakeOver {
            leader: types::vote(*request.from_leader()),
            successor,
            last,
        };
        let call = call.under(self.core.identity);
        self.shared.ask(&call, BRIEF).await.map_err(unreachable)?;
        Ok(Ok(()))
    }

    async fn full_snapshot(
        &mut self,
        vote: RaftVote,
        snapshot: SnapshotOf<Types, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let base = types::entry_id(
            snapshot
                .meta
                .last_log_id
                .expect("only a base is a snapshot"),
        );
        let own = types::vote(vote);
        let answer = self.check_start(own, base).await.map_err(unreachable)?;
        Ok(SnapshotResponse::new(for_raft(own, answer)))
    }
}
