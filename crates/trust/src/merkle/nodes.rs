//! Making proofs from whichever parts of the tree are at hand.
//!
//! Nothing here is trusted: wrong hashes in give a proof that does not verify.

use std::collections::HashMap;
use std::ops::Range;

use super::proof::siblings;
use super::{CompactRange, Frontier, RangeProof, left_size, node_hash};
use crate::{Hash, Seqno};

/// A node that is needed, and is neither known nor computable from known nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the Merkle node at level {level}, index {index}, is not at hand")]
pub struct Missing {
    /// The node's height above the leaves.
    pub level: u32,
    /// Its place in that level.
    pub index: u64,
}

impl Missing {
    /// The last transaction under the node. In a proof for a leaf of some other segment, the
    /// start frontier and the range of the segment that holds this seqno supply the node.
    pub fn last(&self) -> Seqno {
        Seqno((self.index + 1) << self.level)
    }
}

/// A sparse tree. A hash that was added first is never replaced.
#[derive(Clone, Debug, Default)]
pub struct Nodes(HashMap<Range<u64>, Hash>);

impl Nodes {
    /// A tree of which nothing is known.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds one node.
    pub fn insert(&mut self, level: u32, index: u64, hash: Hash) {
        self.0.entry(leaves_under(level, index)).or_insert(hash);
    }

    /// Adds a frontier's nodes.
    pub fn add_frontier(&mut self, frontier: &Frontier) {
        self.add_range(frontier.as_range());
    }

    /// Adds a range's nodes.
    pub fn add_range(&mut self, range: &CompactRange) {
        for (level, index, hash) in range.nodes() {
            self.insert(level, index, hash);
        }
    }

    /// Adds consecutive leaf hashes, the first of which has the index `first`.
    pub fn add_leaves(&mut self, first: u64, leaf_hashes: &[Hash]) {
        for (index, hash) in (first..).zip(leaf_hashes) {
            self.insert(0, index, *hash);
        }
    }

    /// Adds a leaf with its proof in `range`.
    pub fn add_range_proof(
        &mut self,
        range: &CompactRange,
        index: u64,
        leaf_hash: Hash,
        proof: &RangeProof,
    ) {
        let Some((top, ..)) = range.node_over(index) else {
            return;
        };
        self.insert(0, index, leaf_hash);
        for (level, hash) in (0..top).zip(&proof.path) {
            self.insert(level, (index >> level) ^ 1, *hash);
        }
    }

    /// One node, computed from its descendants if need be.
    pub fn node(&mut self, level: u32, index: u64) -> Result<Hash, Missing> {
        self.subtree(leaves_under(level, index))
    }

    /// The inclusion proof of leaf `index` in the tree of `size` leaves.
    pub fn inclusion_proof(&mut self, index: u64, size: u64) -> Result<Vec<Hash>, Missing> {
        self.path(index, 0..size)
    }

    /// The proof of leaf `index` in `range`.
    pub fn range_proof(&mut self, range: &CompactRange, index: u64) -> Result<RangeProof, Missing> {
        let (level, node, _) = range.node_over(index).ok_or(Missing { level: 0, index })?;
        let path = self.path(index, leaves_under(level, node))?;
        Ok(RangeProof { path })
    }

    fn path(&mut self, index: u64, tree: Range<u64>) -> Result<Vec<Hash>, Missing> {
        if !tree.contains(&index) {
            return Err(Missing { level: 0, index });
        }
        let siblings = siblings(index, tree).into_iter();
        siblings.map(|leaves| self.subtree(leaves)).collect()
    }

    /// The hash over `leaves`, a subtree of some tree. Reports the highest complete node that it
    /// lacks, since that is what a frontier or a range can supply.
    fn subtree(&mut self, leaves: Range<u64>) -> Result<Hash, Missing> {
        if let Some(hash) = self.0.get(&leaves) {
            return Ok(*hash);
        }
        let size = leaves.end - leaves.start;
        let level = size.ilog2();
        let index = leaves.start >> level;
        let whole = size.is_power_of_two().then_some(Missing { level, index });
        if size == 1 {
            return Err(Missing { level, index });
        }
        let middle = leaves.start + left_size(size);
        let mut half = |half| self.subtree(half).map_err(|part| whole.unwrap_or(part));
        let hash = node_hash(&half(leaves.start..middle)?, &half(middle..leaves.end)?);
        self.0.insert(leaves, hash);
        Ok(hash)
    }
}

fn leaves_under(level: u32, index: u64) -> Range<u64> {
    index << level..(index + 1) << level
}
