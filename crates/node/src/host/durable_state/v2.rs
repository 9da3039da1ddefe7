//! Version 2 of `standing`: JSON, in types that are frozen apart from the live ones.
//!
//! A live type that gains, loses or renames a field no longer compiles here, so what is stored
//! changes only on purpose. The types of `kedge-trust` are published formats, with their own golden
//! files. A release that meets a field it does not know refuses the note, since writing it back
//! would drop that field.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kedge_protocol::statements::{self, LogEnd};
use kedge_rules::{clearance, discard, disks, fence, quorum};
use kedge_store::{Index, ReplicaId};
use kedge_trust::{Fingerprint, Hash, Lineage, Link, Roster, Seqno, Signed, Term};
use serde::{Deserialize, Serialize};

use super::DurableState;
use crate::host::StoredPeers;

/// The stored form of a live type.
pub trait Frozen {
    type Live;
    fn freeze(live: Self::Live) -> Self;
    fn thaw(self) -> Self::Live;
}

macro_rules! frozen {
    ($($name:ident = $live:ty { $($(#[$serde:meta])? $field:ident: $stored:ty),* $(,)? })*) => {$(
        #[derive(Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            $($(#[$serde])? $field: $stored),*
        }

        impl Frozen for $name {
            type Live = $live;

            fn freeze(live: $live) -> Self {
                Self { $($field: Frozen::freeze(live.$field)),* }
            }

            fn thaw(self) -> $live {
                Self::Live { $($field: self.$field.thaw()),* }
            }
        }
    )*};
}

frozen! {
    Standing = DurableState {
        owner: Fingerprint,
        counts_for: BTreeSet<Fingerprint>,
        vote: Option<(Fingerprint, Vote)>,
        fences: BTreeMap<Fingerprint, Fence>,
        opened: Option<Fingerprint>,
        retired: BTreeSet<Fingerprint>,
        peers: Option<Peers>,
        planned_stop: Option<u64>,
        loss: Option<(Fingerprint, Loss)>,
        #[serde(default)]
        checked: BTreeMap<Fingerprint, Ballot>,
        #[serde(default)]
        lineages: BTreeMap<Fingerprint, Lineage>,
    }
    Vote = clearance::Candidacy { term: Term, replica: ReplicaId }
    Ballot = fence::Ballot { round: u64, attempt: u64 }
    Fence = fence::Fence<kedge_protocol::Successor> {
        ballot: Ballot,
        record: Option<(Ballot, Successor)>,
    }
    Member = kedge_books::Member { name: String, url: String, key: Fingerprint }
    Peers = StoredPeers { grant: Bytes, removed: BTreeSet<Fingerprint>, members: Vec<Member> }
    Loss = discard::Loss { after: Seqno, is_exact: bool, through: Seqno, witness: String }
    Successor = kedge_protocol::Successor {
        certificate: String,
        replicas: Vec<Member>,
        lineage: Option<Lineage>,
        grounds: Option<Grounds>,
    }
    Grounds = statements::Grounds {
        link: Link,
        rosters: Vec<Roster>,
        new_roster: Roster,
        reports: Vec<Signed<FencedDisk>>,
        installation: Signed<Installation>,
    }
    Installation = statements::Installation {
        certificate: Hash,
        link: Hash,
        log: End,
        minter: Fingerprint,
    }
    FencedDisk = statements::FencedDisk {
        identity: Fingerprint,
        members: BTreeSet<Fingerprint>,
        report: Report,
    }
    Report = statements::FenceReport {
        ballot: Ballot,
        start: u64,
        log: Log,
        root: Hash,
        voted: Term,
        record: Option<Recorded>,
    }
    Recorded = statements::Recorded { ballot: Ballot, successor: Hash, was_checked: bool }
    Log = disks::LogSummary {
        last: Option<EntryId>,
        seqno: Seqno,
        committed: Seqno,
        loss: Option<Loss>,
        quorum: Voters,
        counts: bool,
        cleared: bool,
    }
    EntryId = kedge_store::EntryId { term: Term, index: Index }
}

#[derive(Serialize, Deserialize)]
pub struct Voters(Vec<BTreeSet<ReplicaId>>);

impl Frozen for Voters {
    type Live = quorum::Quorum;

    fn freeze(live: Self::Live) -> Self {
        Self(live.into_sets())
    }

    fn thaw(self) -> Self::Live {
        Self::Live::new(self.0)
    }
}

#[derive(Serialize, Deserialize)]
pub enum End {
    Entry(Option<EntryId>, Seqno),
    /// Only 0.2.0 wrote this, for an accepted loss, which no replica signs for.
    Signed(Term, Seqno),
}

impl Frozen for End {
    type Live = LogEnd;

    fn freeze(LogEnd::Entry(last, seqno): LogEnd) -> Self {
        Self::Entry(Frozen::freeze(last), seqno)
    }

    fn thaw(self) -> LogEnd {
        match self {
            Self::Entry(last, seqno) => LogEnd::Entry(last.thaw(), seqno),
            Self::Signed(_, seqno) => LogEnd::Entry(None, seqno),
        }
    }
}

macro_rules! stored_as_they_are {
    ($($same:ty),*) => {$(
        impl Frozen for $same {
            type Live = Self;

            fn freeze(live: Self) -> Self {
                live
            }

            fn thaw(self) -> Self {
                self
            }
        }
    )*};
}

stored_as_they_are!(bool, u64, String, Bytes, Index, ReplicaId, Term, Seqno);
stored_as_they_are!(
    Hash,
    Fingerprint,
    BTreeSet<Fingerprint>,
    Link,
    Roster,
    Lineage
);

impl<T: Frozen> Frozen for Option<T> {
    type Live = Option<T::Live>;

    fn freeze(live: Self::Live) -> Self {
        live.map(T::freeze)
    }

    fn thaw(self) -> Self::Live {
        self.map(T::thaw)
    }
}

impl<T: Frozen> Frozen for Vec<T> {
    type Live = Vec<T::Live>;

    fn freeze(live: Self::Live) -> Self {
        live.into_iter().map(T::freeze).collect()
    }

    fn thaw(self) -> Self::Live {
        self.into_iter().map(T::thaw).collect()
    }
}

impl<A: Frozen, B: Frozen> Frozen for (A, B) {
    type Live = (A::Live, B::Live);

    fn freeze((a, b): Self::Live) -> Self {
        (A::freeze(a), B::freeze(b))
    }

    fn thaw(self) -> Self::Live {
        (self.0.thaw(), self.1.thaw())
    }
}

impl<T: Frozen> Frozen for BTreeMap<Fingerprint, T> {
    type Live = BTreeMap<Fingerprint, T::Live>;

    fn freeze(live: Self::Live) -> Self {
        live.into_iter().map(Frozen::freeze).collect()
    }

    fn thaw(self) -> Self::Live {
        self.into_iter().map(Frozen::thaw).collect()
    }
}

impl<T: Frozen> Frozen for Signed<T> {
    type Live = Signed<T::Live>;

    fn freeze(live: Self::Live) -> Self {
        Signed {
            statement: T::freeze(live.statement),
            signatures: live.signatures,
        }
    }

    fn thaw(self) -> Self::Live {
        Signed {
            statement: self.statement.thaw(),
            signatures: self.signatures,
        }
    }
}
