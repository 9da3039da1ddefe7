//! A whole ledger in one number, which is its own root.

use std::fmt;

use kedge_rules::keepers::End;
use kedge_store::{EntryId, Index};
use kedge_trust::{Checkpoint, Epoch, Fingerprint, Hash, Seqno, Term};

/// A block, as one hexadecimal digit. From 1 to 9, it opens an identity.
pub type Block = u32;

pub const PAYMENT: Block = 0xa;
/// What cloned or rolled-back replicas write, under the same entry ids.
pub const BRANCH: Block = 0xb;
/// The next list of keepers, as release 0.5.0 logged it within an identity.
pub const CHANGE: Block = 0xc;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Log(u32);

impl Log {
    pub const EMPTY: Self = Self(0);
    pub const GENESIS: Self = Self(9);

    pub fn then(self, block: Block) -> Self {
        Self(self.0 << 4 | block)
    }

    pub fn before_last(self) -> Self {
        Self(self.0 >> 4)
    }

    pub fn last(self) -> Block {
        self.0 & 0xf
    }

    /// The log itself, and each shorter one but the empty.
    pub fn prefixes(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |log| Some(log.before_last()))
            .take_while(|log| *log != Self::EMPTY)
    }

    pub fn holds(self, other: Self) -> bool {
        other == Self::EMPTY || self.prefixes().any(|prefix| prefix == other)
    }

    pub fn agrees_with(self, other: Self) -> bool {
        self.holds(other) || other.holds(self)
    }

    fn openings(self) -> impl Iterator<Item = Self> {
        self.prefixes().filter(|log| log.last() < PAYMENT)
    }

    /// The log as its identity opened with it.
    pub fn opening(self) -> Self {
        self.openings().next().unwrap_or(Self::GENESIS)
    }

    pub fn identity(self) -> Fingerprint {
        Fingerprint(self.opening().root().0)
    }

    pub fn epoch(self) -> Epoch {
        Epoch(self.opening().openings().count() as _)
    }

    pub fn changes(self) -> impl Iterator<Item = Self> {
        self.prefixes().filter(|log| log.last() == CHANGE)
    }

    fn root(self) -> Hash {
        let mut bytes = [0; 32];
        bytes[..4].copy_from_slice(&self.0.to_be_bytes());
        Hash(bytes)
    }

    pub fn with_root(Hash([a, b, c, d, ..]): Hash) -> Self {
        Self(u32::from_be_bytes([a, b, c, d]))
    }

    pub fn checkpoint(self) -> Checkpoint {
        Checkpoint {
            seqno: Seqno(self.prefixes().count() as u64),
            root: self.root(),
        }
    }

    pub fn end(self) -> Option<End> {
        let Checkpoint { seqno, root } = self.checkpoint();
        let entry = self.entry();
        (self != Self::EMPTY).then_some(End { seqno, entry, root })
    }

    pub fn entry(self) -> EntryId {
        EntryId {
            term: Term(1),
            index: Index(self.prefixes().count() as u64),
        }
    }

    /// All that a real node can ask of a log.
    pub fn has_root(self, root: Hash) -> bool {
        self.holds(Self::with_root(root))
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}
