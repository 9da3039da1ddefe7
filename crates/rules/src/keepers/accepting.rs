//! Keeps a node that runs a recovery from having two successors recorded under one ballot.
//!
//! The runner is in the wrong hands. Three keepers record and sign one successor, and the other two a rival.
//! The next run hears one of the three and those two, and cannot tell which may be final. So a keeper records
//! a node's successor only once enough keepers have *accepted* it, and each accepts one under a ballot.
//!
//! Nothing is stored. The fence is durable, and a process accepts nothing under a fence that it has found on
//! its disk, or that it had when it woke. The runner then begins again with a higher ballot.

use kedge_trust::{Fingerprint, Format};

use super::ending::{Authority, NotFenced};
use super::standing::Standing;
use crate::fence::Ballot;

/// Whether a successor needs acceptances. Keepers of release 0.5.0 give none, and cannot read format 5.
pub fn needs_acceptances(is_run_by_a_node: bool, opening: Format) -> bool {
    is_run_by_a_node && opening >= Format::V5
}

/// The last ballot that one process of a keeper has used up, and the successor `H` that it accepted under that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Accepting<H> {
    identity: Fingerprint,
    ballot: Ballot,
    successor: Option<H>,
}

impl<H: PartialEq> Accepting<H> {
    /// For a process that starts, or begins to count, with this `standing`.
    pub fn above<S, A>(standing: &Standing<S, A>) -> Self {
        Self {
            identity: standing.identity,
            ballot: (standing.ending.as_ref()).map_or_else(Ballot::default, |it| it.fence.ballot),
            successor: None,
        }
    }

    /// Accepts `successor`, unless the keeper may have accepted another under `ballot`.
    pub fn accept<S: Clone + PartialEq, A: Authority>(
        &mut self,
        standing: &Standing<S, A>,
        ballot: Ballot,
        successor: H,
    ) -> Result<(), NotFenced> {
        standing.admit(ballot, true)?;
        let next = Self {
            successor: Some(successor),
            ..Self::above(standing)
        };
        let is_unused = self.identity != next.identity || self.ballot < ballot || *self == next;
        if !(is_unused && ballot == next.ballot && ballot.is_a_nodes()) {
            return Err(NotFenced::Unreported);
        }
        *self = next;
        Ok(())
    }
}
