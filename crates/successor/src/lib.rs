//! The conversation in which a caller learns from one node where the service has gone. Banks,
//! mirrors, spares and replicas all hold this one. It has no I/O and no clock of its own.
//!
//! 1. [`trace`] asks for the lineage and verifies it, which gives a [`Lead`].
//! 2. [`Lead::prove`] has the node prove that its history holds what the caller has [`Seen`].
//!
//! Invariants:
//! - Nothing that a node says is believed unless it is signed.
//! - A [`Stop`] disqualifies one node. Whether that stops the caller is the caller's to decide.
//! - Only a node that is open gives [`Stop::Halt`]. A recovery dies after its publication, and its
//!   replicas wait under an identity that nobody has signed for. Every bank would stop, although the
//!   rerun loses nothing.

mod lead;
mod prove;
mod shortfall;

use kedge_trust::{Anchor, Code, Fingerprint, Halt, Lineage, Seqno};
use kedge_wire::SignedCheckpoint;

pub use self::lead::{Lead, Verified, trace};
pub use self::prove::{Proved, Seen};
pub use self::shortfall::Shortfall;

/// Whoever is at a node's address.
pub trait Node: Sync {
    type Error: Refused + Send;

    /// `GET /v1/succession?from=`.
    fn lineage(
        &self,
        from: Fingerprint,
    ) -> impl Future<Output = Result<Lineage, Self::Error>> + Send;

    /// `GET /v1/checkpoint?from=`.
    fn checkpoint(
        &self,
        from: Option<Seqno>,
    ) -> impl Future<Output = Result<SignedCheckpoint, Self::Error>> + Send;

    /// Where a caller that asks again and again keeps what it has verified.
    fn verified(&self) -> Option<&Verified> {
        None
    }

    /// Whether it has shown a certificate that `anchor` issued.
    fn is_under(&self, _anchor: &Anchor) -> bool {
        false
    }
}

/// Why a question got no answer.
pub trait Refused {
    /// The code of a Kedge error. `None` for silence, or for anything that no Kedge node says.
    fn code(&self) -> Option<Code>;
}

/// Why a node leads nowhere for now.
#[derive(Debug)]
pub enum Stop<E> {
    /// By this node's word, a person must decide.
    Halt(Box<Halted>),
    /// The identity that is held still commits, so its approved successor is not followed yet.
    ParentCommits,
    /// The node is closed or silent.
    Later(E),
}

#[derive(Debug)]
pub struct Halted {
    pub halt: Halt,
    /// The identity that the node says is the service's.
    pub claimed: Option<Anchor>,
    /// The check that failed, where `halt` only repeats what a link admits.
    pub why: Option<String>,
    /// Whether a link says that the claimed identity is a practice copy.
    pub is_drill: bool,
}

impl<E> Stop<E> {
    fn halt(halt: Halt, claimed: Option<Anchor>, why: Option<String>) -> Self {
        Self::Halt(Box::new(Halted {
            halt,
            claimed,
            why,
            is_drill: false,
        }))
    }

    /// This, if `node` is open. One that does not list the caller's key will never say.
    async fn if_open(self, node: &impl Node<Error = E>) -> Self
    where
        E: Refused,
    {
        match node.checkpoint(None).await {
            Err(closed) if !is_for_good(&closed) => Self::Later(closed),
            _ => self,
        }
    }
}

fn is_for_good(refusal: &impl Refused) -> bool {
    matches!(
        refusal.code(),
        Some(Code::UnknownKey | Code::Forbidden | Code::NotFound)
    )
}
