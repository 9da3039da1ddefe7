//! The ledger's Merkle tree: RFC 9162 with SHA-256.
//!
//! Leaves are numbered from 0 here. The *node* at `(level, index)` is the root of the complete
//! subtree over leaves `index << level .. (index + 1) << level`.

mod nodes;
mod proof;
mod range;

use sha2::{Digest, Sha256};

pub use nodes::{Missing, Nodes};
pub use proof::{
    RangeProof, consistency_proof, earlier_root, prefixes, root_from_inclusion, verify_consistency,
    verify_inclusion,
};
pub use range::{CompactRange, Frontier, NotAdjacent};

use crate::Hash;

/// The hash of a leaf's bytes.
#[inline]
pub fn leaf_hash(leaf: &[u8]) -> Hash {
    let hasher = Sha256::new_with_prefix([0]).chain_update(leaf);
    Hash(hasher.finalize().into())
}

/// The hash of an inner node.
#[inline]
pub fn node_hash(left: &Hash, right: &Hash) -> Hash {
    let mut input = [1; 65];
    input[1..33].copy_from_slice(&left.0);
    input[33..].copy_from_slice(&right.0);
    Hash::sha256(&input)
}

/// The root of the tree that has just these leaf hashes.
pub fn root_of(leaf_hashes: &[Hash]) -> Hash {
    match leaf_hashes {
        [] => Hash::sha256(&[]),
        [only] => *only,
        _ => {
            let (left, right) = leaf_hashes.split_at(left_size(leaf_hashes.len() as u64) as usize);
            node_hash(&root_of(left), &root_of(right))
        }
    }
}

/// The leaves in the left subtree of a tree of `size`, at least 2: the largest power of two below it.
fn left_size(size: u64) -> u64 {
    1 << (size - 1).ilog2()
}
