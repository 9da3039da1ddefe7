//! Calls to a replica's running service.

use kedge_rules::clearance::Candidacy;
use kedge_rules::discard::Finding;
use kedge_rules::planned_stop::Token;
use kedge_store::{EntryId, ReplicaId};
pub use kedge_trust::Checkpoint;
use kedge_trust::{Evidence, Fingerprint, Roster, Seqno, Signature, Signed, Term, Time};
use serde::{Deserialize, Serialize};

use super::request::requests;
use super::{Append, Appended, Reading, Start, Vote, VoteAsked, VoteGiven};

requests! {
    pub enum ServiceCall {
        Append(Append) -> (Appended, Reading),
        Vote(VoteAsked) -> VoteGiven,
        PreVote(PreVote) -> VoteGiven,
        LogStart(LogStart) -> Vote,
        Promise(Promise) -> (),
        Permit(Permit) -> (),
        Vouch(Vouch) -> EntryId,
        Compare(Compare) -> Finding,
        TakeOver(TakeOver) -> (),
        LeaveToken(LeaveToken) -> (),
        Redeem(Redeem) -> EntryId,
        Submit(Submit) -> Vec<Result<Acknowledgement, crate::Refusal>>,
        Confirm(Confirm) -> Confirmed,
        Evidence(OwnEvidence) -> Option<Evidence>,
        SignRoster(SignRoster) -> Signature,
        Dismiss(Dismiss) -> (),
        SignPolicy,
        SignOpened(SignOpened) -> Signature,
        Certify(Certify) -> Vec<u8>,
        SignEvidence(Inclusion) -> Vec<u8>,
        Ping(Ping) -> (),
        CommitTime(CommitTime) -> std::time::Duration,
        SignFirstList,
        MayBeVouchedFor(MayBeVouchedFor) -> bool,
        LogEnd(LogEnd) -> Option<EntryId>,
        CouldRelease(CouldRelease) -> bool,
        CannotSend(CannotSend) -> (),
        TimeSync(TimeSync) -> std::time::Duration,
        SubmitAll(SubmitAll) -> Vec<Result<Acknowledgement, crate::Refusal>>,
    }
}

/// Asks how long the replica's disk takes over one sync. From [`kedge_peer::Version::V4`] on.
#[derive(Debug, Serialize, Deserialize)]
pub struct TimeSync;

/// Tells the leader that the caller's long messages do not reach it.
#[derive(Debug, Serialize, Deserialize)]
pub struct CannotSend;

/// Asks whether the replica reaches enough keepers to lead.
#[derive(Debug, Serialize, Deserialize)]
pub struct CouldRelease;

/// Asks for the last entry in the leader's log, committed or not.
#[derive(Debug, Serialize, Deserialize)]
pub struct LogEnd;

/// Asks whether the replica holds the signatures on its identity's recovery, or is gathering them.
#[derive(Debug, Serialize, Deserialize)]
pub struct MayBeVouchedFor;

/// Asks how the replica would vote. The answer binds nobody.
#[derive(Debug, Serialize, Deserialize)]
pub struct PreVote(pub VoteAsked);

/// The leader's log starts after `base`. A follower that lacks it refuses, and fetches a snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub struct LogStart {
    pub vote: Vote,
    pub base: EntryId,
}

/// Asks the replica to give a roll call its vote durably, from a disk that counts.
#[derive(Debug, Serialize, Deserialize)]
pub struct Promise {
    pub candidacy: Candidacy,
    pub last: Option<EntryId>,
    pub start: Start,
}

/// The roll call has enough promises, so the replica may help its candidate.
#[derive(Debug, Serialize, Deserialize)]
pub struct Permit {
    pub candidacy: Candidacy,
    pub start: Start,
}

/// Asks for an entry that the leader made after this call, once it is committed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vouch;

/// Asks the leader whether it holds what was `committed` by `term`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Compare {
    pub committed: Checkpoint,
    pub term: Term,
}

/// A leader that is stopping asks `successor` to stand at once, when its log ends in `last`.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeOver {
    pub leader: Vote,
    pub successor: ReplicaId,
    pub last: Option<EntryId>,
}

/// A replica that has stopped voting tells the leader what its disk holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct LeaveToken(pub Token);

/// Asks the leader to vouch for a replica that is back with just that, without a barrier.
#[derive(Debug, Serialize, Deserialize)]
pub struct Redeem {
    pub token: Token,
    pub start: Start,
}

/// Requests from the holder of this key, each of which has an answer of its own. One that has a
/// precondition, or a removal to check, comes alone.
#[derive(Debug, Serialize, Deserialize)]
pub struct Submit(
    pub Fingerprint,
    pub Vec<kedge_books::Request>,
    pub Option<kedge_books::Precondition>,
    pub Option<Removals>,
);

/// The same with their orders, from [`kedge_peer::Version::V4`] on.
#[derive(Debug, Serialize, Deserialize)]
pub struct SubmitAll(pub Vec<Submission>);

/// A request, with all that its caller said about it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Submission {
    /// The caller's.
    pub key: Fingerprint,
    pub request: kedge_books::Request,
    pub precondition: Option<kedge_books::Precondition>,
    pub removals: Removals,
    pub order: Option<kedge_books::OfferedOrder>,
}

impl Submission {
    /// With no precondition, no check and no order.
    pub fn new(key: Fingerprint, request: kedge_books::Request) -> Self {
        Self {
            key,
            request,
            precondition: None,
            removals: Removals::Forced,
            order: None,
        }
    }
}

impl Submit {
    /// For a leader of release 0.5.0, whose format has no orders. `None` if there is nothing to ask.
    pub fn of(all: Vec<Submission>) -> Option<Self> {
        let first = all.first()?;
        let (key, precondition, removals) = (first.key, first.precondition, first.removals);
        let requests = all.into_iter().map(|it| it.request).collect();
        Some(Self(key, requests, precondition, Some(removals)))
    }

    pub fn into_submissions(self) -> Vec<Submission> {
        let Self(key, requests, precondition, removals) = self;
        let submission = |request| Submission {
            precondition,
            removals: removals.unwrap_or(Removals::Checked),
            ..Submission::new(key, request)
        };
        requests.into_iter().map(submission).collect()
    }
}

/// Whether the leader is to judge that a removal leaves enough replicas at work.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removals {
    Checked,
    Forced,
}

/// The reply to a request that is committed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub reply: kedge_books::Reply,
    /// The tree with the request's block in it. `None` in format 1.
    pub checkpoint: Option<Checkpoint>,
}

/// Asks for a commit point that covers everything acknowledged before this call; and, with a time,
/// everything that will ever be dated before that.
#[derive(Debug, Serialize, Deserialize)]
pub struct Confirm(pub Option<Time>);

/// A commit point.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Confirmed {
    pub entry: EntryId,
    pub horizon: Option<Horizon>,
    /// The last seqno by that entry. Where a term was used again, a follower may have applied
    /// entries without transactions in the place of the leader's.
    pub seqno: Option<Seqno>,
}

/// Where the ledger stands in time, at a commit point.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// By the replicas' clocks together.
    pub now: Time,
    /// No later transaction is dated before this.
    pub settled: Time,
}

/// Tells a replica that was removed that the voters have changed, so that it may erase its keys.
/// It is shown the rosters, since it may have been cut off before it saw the last one commit.
#[derive(Debug, Serialize, Deserialize)]
pub struct Dismiss(pub Vec<Signed<Roster>>);

/// Asks the replica to sign the next roster with its own key.
#[derive(Debug, Serialize, Deserialize)]
pub struct SignRoster(pub Roster);

/// Asks for the replica's word that this identity has opened. It is answered once it has.
#[derive(Debug, Serialize, Deserialize)]
pub struct SignOpened(pub kedge_trust::Opened);

/// Asks what the replica itself computed for the cut at this seqno.
#[derive(Debug, Serialize, Deserialize)]
pub struct OwnEvidence(pub Seqno);

/// A spare asks for an HTTPS certificate for its own key, which has this SubjectPublicKeyInfo.
#[derive(Debug, Serialize, Deserialize)]
pub struct Certify(pub Vec<u8>);

/// A leaf's place in the committed tree: a receipt, but for its signature. A spare asks for that.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Inclusion {
    pub tree: Checkpoint,
    pub leaf: bytes::Bytes,
    pub path: Vec<kedge_trust::Hash>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ping;

/// Asks how long a majority and the keepers take to answer the replica.
#[derive(Debug, Serialize, Deserialize)]
pub struct CommitTime;

impl ServiceCall {
    /// Whether a spare may make this call. It can neither lead, vote nor speak for a bank.
    pub fn suits_a_spare(&self) -> bool {
        matches!(
            self,
            Self::Vouch(_)
                | Self::Compare(_)
                | Self::LeaveToken(_)
                | Self::Redeem(_)
                | Self::Confirm(_)
                | Self::LogEnd(_)
                | Self::Certify(_)
                | Self::MayBeVouchedFor(_)
                | Self::SignEvidence(_)
        )
    }
}
