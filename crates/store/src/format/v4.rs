//! Format version 4. It has the layouts of version 3, and a segment also lists its payment ids.

use kedge_trust::Hash;
use serde::{Deserialize, Serialize};

use super::v2::Name;

/// What follows the fields of version 3 in a manifest, once the ledger has an id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub last: IdMark,
    /// The level, the last list and the root of each run that the ledger has lately vouched for.
    pub runs: Vec<(u8, u64, Hash)>,
    pub kept_from: u64,
}

/// Fixes one segment's list of ids, and through it every earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdMark {
    /// How many lists there are, up to this one.
    pub ordinal: u64,
    /// The secret under which all of the ledger's fingerprints are made.
    pub key: [u8; 32],
    /// Of this list and all before it.
    pub so_far: IdTotals,
    /// The time of its segment's last transaction, in milliseconds.
    pub(crate) time: u64,
    /// The milliseconds since the first list, but no more than an hour from one list to the next.
    pub(crate) elapsed: u64,
    pub(crate) segment: Name,
    /// Where the list's frame lies in its segment.
    pub(crate) offset: u64,
    pub(crate) length: u64,
    /// Of that frame.
    pub hash: Hash,
}

/// What kinds of id a part of the ledger holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdTotals {
    pub count: u64,
    /// How many are not UUIDv7s.
    pub undated: u64,
    /// The least and the greatest time in the others, in milliseconds.
    pub dates: Option<(u64, u64)>,
}

/// What a list begins with. Its packed fingerprints follow.
#[derive(Serialize, Deserialize)]
pub struct IdListHead {
    pub before: Option<IdMark>,
    pub totals: IdTotals,
    /// How many fingerprints each bucket has.
    pub buckets: Vec<u32>,
}
