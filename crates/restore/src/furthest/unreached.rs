//! What an archive shows beyond the history that could be put together from it.
//!
//! Every machine is put back from an image, and the archive's next run has rotted. What can be read of
//! the archive ends where the disks do. Taken for agreement, that records the loss of nothing.

use std::cmp::Reverse;
use std::mem::discriminant;

use kedge_store::{EntryId, Index, Tail};
use kedge_trust::{Checkpoint, Seqno};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unreached {
    /// The signed ends of sound runs that follow a damaged or missing one.
    pub ends: Vec<Checkpoint>,
    /// What is wrong with the files that may hold more. Of each kind, the furthest is kept.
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

impl Unreached {
    /// Why the archive may hold more than a log that ends with this entry and seqno.
    pub fn beyond(&self, last: Option<EntryId>, seqno: Seqno) -> Option<&str> {
        let is_open = |(cure, _): &&(Cure, _)| !cure.is_met(Seqno(0), last, seqno);
        self.doubts.iter().find(is_open).map(|(_, why)| &why[..])
    }

    pub(super) fn doubt(&mut self, cure: Cure, problem: impl ToString) {
        self.doubts.push((cure, problem.to_string()));
        self.doubts.sort_by_key(|(cure, _)| Reverse(*cure));
        self.doubts.dedup_by_key(|(cure, _)| discriminant(cure));
    }
}

impl Cure {
    pub fn is_met_by(self, tail: &Tail) -> bool {
        self.is_met(tail.head().first(), tail.last_id(), tail.last_seqno())
    }

    fn is_met(self, open_from: Seqno, last: Option<EntryId>, end: Seqno) -> bool {
        match self {
            Cure::Unneeded => true,
            Cure::Reaching(seqno) => end >= seqno,
            Cure::ReachingEntry(index) => Index::after(last) > index,
            Cure::Sealing(first) => open_from > first,
            Cure::Impossible => false,
        }
    }
}
