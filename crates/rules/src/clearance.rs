//! What a replica may vote for and acknowledge since it last started.
//!
//! A disk cannot tell that it was rolled back, so every start is suspect: the replica may have
//! forgotten entries that it acknowledged and votes that it gave.

use kedge_store::{EntryId, ReplicaId};
use kedge_trust::Term;
use serde::{Deserialize, Serialize};

/// A replica's claim to lead one term.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Candidacy {
    pub term: Term,
    pub replica: ReplicaId,
}

/// Kept in memory only, so a restart always returns to `Suspect`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Clearance {
    Suspect,
    /// As suspect, and a leader's word that was asked for earlier is void.
    Promised,
    /// A roll call allows this one candidacy.
    Permitted(Candidacy),
    /// This entry was made after the replica started and committed without it. A majority holds
    /// the entry, so no candidate that a forgotten vote could help can still win.
    Vouched(EntryId),
    Cleared,
}

impl Clearance {
    /// Whether the replica may vote for `candidacy`, its own included.
    pub fn may_vote(self, candidacy: Candidacy) -> bool {
        self == Self::Cleared || self == Self::Permitted(candidacy)
    }

    /// Whether the replica may take and acknowledge entries and heartbeats from `leader`.
    pub fn may_acknowledge(self, leader: Candidacy) -> bool {
        match self {
            Self::Vouched(barrier) => leader.term >= barrier.term,
            _ => self.may_vote(leader),
        }
    }

    /// The clearance from the moment that the replica promises a roll call its vote.
    ///
    /// A promise acts like a restart, even on a healthy replica. Otherwise it could still give a
    /// silent candidate of a higher term the last vote that it needs beside a forgotten one.
    #[must_use]
    pub fn promise(self) -> Self {
        Self::Promised
    }

    /// The clearance once a roll call that this replica promised its vote to has enough promises.
    #[must_use]
    pub fn permit(self, candidacy: Candidacy) -> Self {
        match self {
            Self::Cleared => self,
            _ => Self::Permitted(candidacy),
        }
    }

    /// The clearance after a leader committed `barrier` at this replica's request.
    #[must_use]
    pub fn vouch(self, barrier: EntryId) -> Self {
        match self {
            Self::Suspect => Self::Vouched(barrier),
            _ => self,
        }
    }

    /// The clearance once a promise, a permit or a leader's word has gone stale, so that another can
    /// be asked for. A replica that `won` its roll call keeps the permit: nobody else could vouch for it.
    #[must_use]
    pub fn lapse(self, won: Option<Candidacy>) -> Self {
        match (self, won) {
            (Self::Cleared, _) => self,
            (Self::Permitted(_) | Self::Suspect, Some(own)) => Self::Permitted(own),
            _ => Self::Suspect,
        }
    }

    /// The clearance once the replica holds the committed log up to `entry`.
    #[must_use]
    pub fn hold(self, entry: EntryId) -> Self {
        match self {
            Self::Permitted(candidacy) if entry.term >= candidacy.term => Self::Cleared,
            Self::Vouched(barrier) if entry >= barrier => Self::Cleared,
            _ => self,
        }
    }
}
