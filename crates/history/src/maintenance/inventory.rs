//! What a replica has verified of its history's copies: the note `verified`, and what it tells peers.
//!
//! The note is a hint. Without it everything is verified again, and nothing is lost. It stays small
//! because copies are named by ranges of seqnos, which merge.

use std::time::Duration;

use kedge_store::{Index, ReplicaId};
use kedge_trust::{Epoch, Hash, LedgerId, Seqno};
use serde::{Deserialize, Serialize};

use crate::seqnos::Seqnos;

/// The note's name in a data directory.
pub(super) const NOTE: &str = "verified";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Inventory {
    /// A note that was copied from another disk says nothing about this one.
    pub owner: (LedgerId, ReplicaId),
    /// The size and root of the tree that the ranges are in. After an accepted loss, the same
    /// seqnos mean other segments.
    pub tree: (Seqno, Hash),
    pub arrival: Arrival,
    pub disk: DiskInventory,
    pub archive: ArchiveInventory,
}

/// How a disk came to the service, until its history has once been complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Arrival {
    /// With its history.
    Whole,
    /// It counts, but lacks segments: it lagged, was rolled back, or was given to a recovery empty.
    Behind,
    /// It was emptied, damaged or copied, or the replica is new.
    Emptied,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DiskInventory {
    pub verified: Seqnos,
    /// The size of those segments.
    pub bytes: u64,
    /// The name of the ledger's first segment, while it is here. If that file has gone, the note
    /// has outlived the files that it speaks of.
    pub first_file: Option<String>,
    pub scrub: ScrubPlace,
}

/// How far a scrub has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ScrubPlace {
    pub left: Seqnos,
    /// The transactions that this pass began with.
    pub total: u64,
    /// The running time until the next pass is due.
    pub rest: Duration,
    /// Not used, but the notes of release 0.2.0 have it.
    pub passes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ArchiveInventory {
    /// Where the archive is. All else is about that place only.
    pub place: String,
    pub known: Option<Known>,
    /// What some replica has verified there. That is enough to upload it no more.
    pub archived: Seqnos,
    /// What this replica verified there, or a peer while it watched. Only that stands in for a copy
    /// on its disk.
    pub leaned_on: Seqnos,
    /// The newest snapshot that this replica verified there.
    pub snapshot: Option<ArchivedSnapshot>,
    pub scrub: ScrubPlace,
}

impl ArchiveInventory {
    pub fn generation(&self) -> Option<u64> {
        self.known.as_ref().map(|known| known.generation)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ArchivedSnapshot {
    /// The identity that signed it.
    pub epoch: Epoch,
    pub seqno: Seqno,
    /// The hash of its file, which fixes its pieces.
    pub file: Hash,
}

/// An archive that was seen with its marker. Later knowledge compares higher.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Known {
    pub generation: u64,
    pub newest: Option<Upload>,
}

/// The newest files that were uploaded. An archive that has neither has gone backwards.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Upload {
    pub reach: Reach,
    /// The run of unsealed entries that reaches that far.
    pub run: String,
    /// The sealed segment before it.
    pub segment: Option<String>,
}

/// A point in the committed log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Reach {
    pub epoch: Epoch,
    /// Where the sealed segments end.
    pub sealed: Seqno,
    pub next: Index,
    pub seqno: Seqno,
}

/// What one replica tells the others of its copies. Replicas are trusted not to lie.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub(super) on_disk: Seqnos,
    /// Whether its disk may hold more, which it has yet to verify.
    pub(super) is_verifying: bool,
    pub(super) archive: Option<ArchiveHoldings>,
}

impl Holdings {
    /// Whether it has verified any of `wanted` on its disk.
    pub fn has_any(&self, wanted: &Seqnos) -> bool {
        !(self.on_disk.clone() & wanted).is_empty()
    }

    /// Of a replica that has not said.
    pub fn unknown() -> Self {
        Self {
            is_verifying: true,
            ..Self::default()
        }
    }

    /// The most that its disk can have of the history up to `last`.
    pub fn may_hold(&self, last: Seqno) -> Seqnos {
        match self.is_verifying {
            true => Seqnos::up_to(last),
            false => Seqnos::up_to(last) & &self.on_disk,
        }
    }

    /// What it has verified on its disk.
    pub fn on_disk(&self) -> &Seqnos {
        &self.on_disk
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ArchiveHoldings {
    pub place: String,
    pub known: Option<Known>,
    /// Whether release 0.1.0, which wrote no marker, sealed segments for this place.
    pub was_used: bool,
    /// Whether the replica can take its turn to upload.
    pub is_working: bool,
    pub archived: Seqnos,
    /// What it found missing or damaged there, and could not replace.
    pub lost: Seqnos,
    /// Its own newest upload since it started, which it keeps an eye on.
    pub reach: Option<Reach>,
    pub snapshot: Option<ArchivedSnapshot>,
}
