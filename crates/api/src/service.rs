//! What a replica or a mirror offers to its listener.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use kedge_books::{Precondition, Principal, Request};
use kedge_peer::Stream;
use kedge_protocol::Refusal;
use kedge_trust::{Admission, Checkpoint, Code, Fingerprint, Lineage, Scope, Seqno};
pub use kedge_wire::{Progress, Readiness, Role, Status};

use super::query::{Answer, Query};
pub use kedge_protocol::{Acknowledgement, Submission};

/// Ends once the caller may have work done for a read, or with the reason why it may not.
pub type Turn<'a> = BoxFuture<'a, Result<(), Refusal>>;

/// What a node takes the other end of a peer connection for. It decides what the connection counts
/// against, and grants nothing.
pub enum PeerKind {
    /// A replica or the operator, which the node must never turn away for lack of room.
    Trusted,
    Mirror(String),
    Unknown,
}

/// The answer to a caller who asks for the lineage from an identity that is not in it.
pub fn no_ancestor(from: Fingerprint, own: Fingerprint) -> Refusal {
    let message = format!(
        "identity {from} is not among those that led to this node's, {own}; check the certificate, \
         or ask another node"
    );
    Refusal::new(Code::NotFound, message)
}

/// The answer of a node whose lineage [may be incomplete](Lineage::lacks_last_succession).
pub fn no_succession_yet() -> Refusal {
    Refusal::catching_up(
        "this node has not seen the signatures on the last recovery; a replica that is \
         open can say whether there are any",
    )
}

/// A running node, apart from its sockets.
#[async_trait]
pub trait Service: Send + Sync + 'static {
    fn status(&self) -> Status;

    /// Who holds `key`; `None` for an unknown or revoked key. Refuses when the node cannot tell yet.
    ///
    /// This is the node's own view, which may lag. `submit` and `query` decide again on current
    /// state.
    fn principal(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal>;

    /// Whether the node has a directory, however old. Without one it cannot tell any key from another.
    fn has_directory(&self) -> bool;

    /// As `principal`, for a caller who asks how the node is. It may go by what is not yet committed.
    fn observer(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        self.principal(key)
    }

    /// Whether `key` has `role`, by everything acknowledged before the call.
    async fn lists(&self, key: &Fingerprint, role: &Principal) -> Result<bool, Refusal> {
        self.refresh().await?;
        Ok(self.principal(key)?.as_ref() == Some(role))
    }

    /// The last word on a caller that this node's own directory lists, where that is only a copy.
    async fn admit(&self, _key: &Fingerprint, _role: &Principal) -> Result<(), Refusal> {
        Ok(())
    }

    /// The DER certificate that the anchor's key issued for this node's own key, once it has one.
    fn certificate(&self) -> Option<Vec<u8>>;

    /// The rosters and successions from the identity `from`, or else this node's own, to this node's.
    /// It may lag, and the caller verifies all of it.
    fn lineage(&self, from: Option<Fingerprint>) -> Result<Lineage, Refusal>;

    /// The version of the newest policy in that lineage, if there is one.
    fn policy_version(&self) -> Option<u64> {
        None
    }

    /// The same for the newest list of keepers.
    fn keepers_version(&self) -> Option<u64> {
        None
    }

    /// Which copy of the ledger its orders must be for. `None` on a node that takes no writes.
    fn scope(&self) -> Option<Scope> {
        None
    }

    /// Applies a request. `Ok` is the acknowledgement. After `outcome_unknown` it may have been
    /// applied; after any other refusal it never will be. The leader refuses with `unknown_key`
    /// if its directory no longer lists the caller's key in a role that may ask for this.
    async fn submit_as(&self, submission: Submission) -> Result<Acknowledgement, Refusal>;

    /// With no order, and no check of a removal.
    async fn submit_with(
        &self,
        key: Fingerprint,
        request: Request,
        precondition: Option<Precondition>,
    ) -> Result<Acknowledgement, Refusal> {
        let submission = Submission {
            precondition,
            ..Submission::new(key, request)
        };
        self.submit_as(submission).await
    }

    /// With no precondition either.
    async fn submit(&self, key: Fingerprint, request: Request) -> Result<Acknowledgement, Refusal> {
        self.submit_with(key, request, None).await
    }

    /// Answers from committed state that reflects everything acknowledged before the call.
    async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal>;

    /// The same, but no work is done before `turn`. A replica first waits for the other nodes.
    ///
    /// A bank has two turns. Held across that round trip, they would let only twenty of its workers
    /// a second connect. The others would take the node for silent, and join the queue again.
    async fn query_in_turn(
        &self,
        caller: Principal,
        query: Query,
        turn: Turn<'_>,
    ) -> Result<Answer, Refusal> {
        turn.await?;
        self.query(caller, query).await
    }

    /// Returns once `principal` reflects everything acknowledged before the call.
    async fn refresh(&self) -> Result<(), Refusal>;

    /// Returns once a majority has confirmed, since the call, that the service commits.
    async fn confirm_commits(&self) -> Result<(), Refusal> {
        self.refresh().await
    }

    /// Returns once this node has committed a transaction after `seqno`, or has closed.
    async fn committed_beyond(&self, seqno: Seqno);

    /// Takes the checkpoint that a request of `bank` carried, for its [`crate::Claims`].
    fn note_claim(&self, _bank: &str, _claimed: Checkpoint) {}

    /// Takes the word of `witness` that what an `ended` identity committed after the first seqno, up to
    /// the second, is lost.
    fn note_hidden_loss(&self, _witness: Fingerprint, _ended: Fingerprint, _lost: (Seqno, Seqno)) {}

    /// On a node whose bare word no caller takes, a checkpoint that covers every answer so far,
    /// with the service key's signature on it.
    fn signed_checkpoint(&self) -> Option<(Checkpoint, Bytes)> {
        None
    }

    /// The service's signature on `asked`, made since the call, if this node is that mirror.
    async fn admission(&self, _asked: Admission) -> Result<Bytes, Refusal> {
        Ok(Bytes::new())
    }

    fn peer_kind(&self, key: &Fingerprint) -> PeerKind;

    /// Serves a node-to-node connection, whose other end proved that it holds `key`, to its end.
    async fn serve_peer(&self, key: Fingerprint, stream: Stream);
}
