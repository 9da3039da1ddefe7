//! Compact ranges: the fewest nodes that cover a run of leaves.
//!
//! Adjacent ranges merge without their leaves, which is what lets segments be hashed in parallel.
//! Invariant, checked when one is deserialised too: a range holds one hash for each node of
//! [`positions`].

use serde::{Deserialize, Serialize};

use super::{node_hash, root_of};
use crate::{Hash, Seqno};

/// No tree is larger, which keeps sums of sizes from overflowing.
const MAX_SIZE: u64 = 1 << 62;

/// A range was appended to one that ends elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a range that starts after seqno {start} cannot follow one that ends at seqno {end}")]
pub struct NotAdjacent {
    /// Where the first range ends.
    pub end: u64,
    /// Where the second starts.
    pub start: u64,
}

/// The hashes that stand for leaves `start..end`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct CompactRange {
    start: u64,
    end: u64,
    hashes: Vec<Hash>,
}

#[derive(Deserialize)]
struct Unchecked {
    start: u64,
    end: u64,
    hashes: Vec<Hash>,
}

impl TryFrom<Unchecked> for CompactRange {
    type Error = &'static str;

    fn try_from(Unchecked { start, end, hashes }: Unchecked) -> Result<Self, Self::Error> {
        Self::from_parts(start, end, hashes).ok_or("a range's hashes do not match its bounds")
    }
}

/// The `(level, index)` of each node in the compact range `start..end`, left to right.
fn positions(mut start: u64, end: u64) -> impl Iterator<Item = (u32, u64)> {
    std::iter::from_fn(move || {
        let level = end.checked_sub(start)?.checked_ilog2()?;
        let level = level.min(start.trailing_zeros());
        let index = start >> level;
        start += 1 << level;
        Some((level, index))
    })
}

impl CompactRange {
    /// An empty range whose first leaf will have the index `start`.
    pub fn new(start: u64) -> Self {
        Self {
            start,
            end: start,
            hashes: Vec::new(),
        }
    }

    /// The range of these leaf hashes, the first of which has the index `start`.
    pub fn of_leaves(start: u64, leaf_hashes: &[Hash]) -> Self {
        let mut range = Self::new(start);
        leaf_hashes.iter().for_each(|hash| range.push(*hash));
        range
    }

    /// The range with these node hashes, or `None` if they are not as many as it needs.
    pub fn from_parts(start: u64, end: u64, hashes: Vec<Hash>) -> Option<Self> {
        (start <= end && end <= MAX_SIZE && positions(start, end).count() == hashes.len())
            .then_some(Self { start, end, hashes })
    }

    /// The index of the first leaf, which is the seqno before it.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// One past the index of the last leaf, which is that leaf's seqno.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// The node hashes, left to right.
    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    /// Each node as `(level, index, hash)`, left to right.
    pub fn nodes(&self) -> impl Iterator<Item = (u32, u64, Hash)> + '_ {
        let nodes = positions(self.start, self.end).zip(&self.hashes);
        nodes.map(|((level, index), hash)| (level, index, *hash))
    }

    /// The node that has `leaf` under it, if the leaf is in the range.
    pub fn node_over(&self, leaf: u64) -> Option<(u32, u64, Hash)> {
        self.nodes()
            .find(|(level, index, _)| leaf >> level == *index)
    }

    /// Appends one leaf hash.
    #[inline]
    pub fn push(&mut self, leaf_hash: Hash) {
        self.push_node(0, leaf_hash);
    }

    /// Appends the range that starts where this one ends.
    pub fn merge(&mut self, next: &Self) -> Result<(), NotAdjacent> {
        if next.start != self.end {
            let (end, start) = (self.end, next.start);
            return Err(NotAdjacent { end, start });
        }
        for (level, _, hash) in next.nodes() {
            self.push_node(level, hash);
        }
        Ok(())
    }

    #[inline]
    fn push_node(&mut self, mut level: u32, mut hash: Hash) {
        let mut index = self.end >> level;
        self.end += 1 << level;
        // A right child joins its sibling, if all of that sibling is in the range.
        while index & 1 == 1 && (index - 1) << level >= self.start {
            let left = self.hashes.pop().expect("the sibling is the last node");
            hash = node_hash(&left, &hash);
            (level, index) = (level + 1, index >> 1);
        }
        self.hashes.push(hash);
    }
}

/// The compact range of a whole tree: enough to compute its root and to go on appending.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "CompactRange")]
pub struct Frontier(CompactRange);

impl TryFrom<CompactRange> for Frontier {
    type Error = NotAdjacent;

    fn try_from(range: CompactRange) -> Result<Self, NotAdjacent> {
        match range.start {
            0 => Ok(Self(range)),
            start => Err(NotAdjacent { end: 0, start }),
        }
    }
}

impl Frontier {
    /// The empty tree.
    pub fn new() -> Self {
        Self::default()
    }

    /// The tree of `size` leaves with these node hashes, or `None` if they are too few or many.
    pub fn from_parts(size: u64, hashes: Vec<Hash>) -> Option<Self> {
        CompactRange::from_parts(0, size, hashes).map(Self)
    }

    /// The number of leaves.
    pub fn size(&self) -> u64 {
        self.0.end
    }

    /// The seqno of the last leaf: the size, under its other name.
    pub fn seqno(&self) -> Seqno {
        Seqno(self.size())
    }

    /// The tree's root.
    pub fn root(&self) -> Hash {
        let nodes = self.0.hashes.iter().rev().copied();
        let root = nodes.reduce(|right, left| node_hash(&left, &right));
        root.unwrap_or_else(|| root_of(&[]))
    }

    /// The node hashes, left to right.
    pub fn hashes(&self) -> &[Hash] {
        self.0.hashes()
    }

    /// The same nodes, as the range from 0.
    pub fn as_range(&self) -> &CompactRange {
        &self.0
    }

    /// Appends one leaf hash.
    #[inline]
    pub fn push(&mut self, leaf_hash: Hash) {
        self.0.push(leaf_hash);
    }

    /// Appends the range that starts where this tree ends.
    pub fn append(&mut self, range: &CompactRange) -> Result<(), NotAdjacent> {
        self.0.merge(range)
    }
}
