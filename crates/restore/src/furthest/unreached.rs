//! What an archive shows beyond the history that could be put together from it.

use kedge_store::{Index, Tail};
use kedge_trust::{Checkpoint, Seqno};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unreached {
    /// The signed ends of sound runs that follow a damaged or missing one.
    pub ends: Vec<Checkpoint>,
    /// Only release 0.5.0 gives or reads these.
    doubts: Vec<(Cure, String)>,
}

/// How far another source must lead for a fault to have cost nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Cure {
    Unneeded,
    Reaching(Seqno),
    ReachingEntry(Index),
    /// The segment that begins here must be sealed: nobody can tell how far its open file went.
    Sealing(Seqno),
    Impossible,
}

impl Cure {
    pub fn is_met_by(self, tail: &Tail) -> bool {
        match self {
            Cure::Unneeded => true,
            Cure::Reaching(seqno) => tail.last_seqno() >= seqno,
            Cure::ReachingEntry(index) => Index::after(tail.last_id()) > index,
            Cure::Sealing(first) => tail.head().first() > first,
            Cure::Impossible => false,
        }
    }
}
