//! The list of a state's pieces, whose hash is the state digest.

use kedge_trust::Hash;
use kedge_trust::merkle::Frontier;
use serde::{Deserialize, Serialize};

use super::List;
use crate::wire::{self, Malformed};

/// The domain tag and format version with which an encoded outline starts.
const TAG: &[u8] = b"kedge outline 1\n";

/// Names one piece of a state. The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PieceId {
    Directory,
    /// The channels of the bank with that number.
    Channels(u32),
    /// The ids and terms of a chunk of accounts. Once the chunk is full, it never changes.
    Accounts(u32),
    /// The balances of a chunk of accounts.
    Balances(u32),
    /// The format, and the time of the last transaction. A state in format 1 has no such piece.
    Clock,
    /// The recoveries' links, if there are any in format 2.
    Links,
    /// The limits and freezes that have been set in a chunk of accounts, if any have.
    Limits(u32),
    /// A page of one of the lists that grow with every recovery, from format 3 on.
    Lineage(List, u32),
    /// A pile of open holds, unless it is empty.
    Holds(u8),
    /// The business day so far, from format 5 on.
    Day,
}

/// What an [`Outline`] says about one piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PieceEntry {
    pub id: PieceId,
    pub size: u32,
    /// BLAKE3 of the piece's bytes.
    pub hash: Hash,
}

impl PieceEntry {
    pub(super) fn new(id: PieceId, size: usize, hash: Hash) -> Self {
        Self {
            id,
            size: size.try_into().expect("the limits keep pieces small"),
            hash,
        }
    }

    /// Whether `bytes` are this piece.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        bytes.len() == self.size as usize && wire::blake3(bytes) == self.hash
    }
}

/// Everything needed to check a state piece by piece.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub frontier: Frontier,
    /// In order of id.
    pub pieces: Vec<PieceEntry>,
}

impl Outline {
    /// The state digest.
    pub fn digest(&self) -> Hash {
        wire::blake3(&self.encode())
    }

    /// The bytes in all its pieces.
    pub fn size(&self) -> u64 {
        self.pieces.iter().map(|piece| u64::from(piece.size)).sum()
    }

    pub fn entry(&self, id: PieceId) -> Option<&PieceEntry> {
        let position = self
            .pieces
            .binary_search_by_key(&id, |piece| piece.id)
            .ok()?;
        self.pieces.get(position)
    }

    pub fn encode(&self) -> Vec<u8> {
        [TAG, &wire::pack(self)].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let body = bytes
            .strip_prefix(TAG)
            .ok_or(Malformed("not an outline of a known version"))?;
        wire::unpack(body, "an outline is unreadable")
    }
}
