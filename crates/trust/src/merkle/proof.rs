//! Checking proofs. Each follows the recursive definitions of RFC 9162, section 2.1.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{CompactRange, left_size, node_hash, root_of};
use crate::Hash;

/// The leaves under each hash in the inclusion proof of `leaf` within `tree`, from the leaf up.
pub(super) fn siblings(leaf: u64, mut tree: Range<u64>) -> Vec<Range<u64>> {
    let mut siblings = Vec::new();
    while tree.end - tree.start > 1 {
        let middle = tree.start + left_size(tree.end - tree.start);
        if leaf < middle {
            siblings.push(middle..tree.end);
            tree.end = middle;
        } else {
            siblings.push(tree.start..middle);
            tree.start = middle;
        }
    }
    siblings.reverse();
    siblings
}

/// The root that `path` leads to from leaf `index` in a tree of `size` leaves. `None` if the leaf
/// is outside the tree or the path has the wrong length.
pub fn root_from_inclusion(leaf_hash: &Hash, index: u64, size: u64, path: &[Hash]) -> Option<Hash> {
    let siblings = siblings(index, 0..size);
    if index >= size || siblings.len() != path.len() {
        return None;
    }
    let climb = |hash, (leaves, sibling): (&Range<u64>, &Hash)| {
        if leaves.start > index {
            node_hash(&hash, sibling)
        } else {
            node_hash(sibling, &hash)
        }
    };
    Some(siblings.iter().zip(path).fold(*leaf_hash, climb))
}

/// Whether `path` shows that leaf `index` of the tree with this `size` and `root` is `leaf_hash`.
#[must_use]
pub fn verify_inclusion(
    leaf_hash: &Hash,
    index: u64,
    size: u64,
    path: &[Hash],
    root: &Hash,
) -> bool {
    root_from_inclusion(leaf_hash, index, size, path) == Some(*root)
}

/// The root at size `old`, given the inclusion `path` in `new` of the last leaf of `old`.
pub fn earlier_root(last_leaf_hash: Hash, old: u64, new: u64, path: &[Hash]) -> Hash {
    let siblings = siblings(old - 1, 0..new).into_iter().zip(path);
    let before = siblings.filter(|(leaves, _)| leaves.start < old);
    before.fold(last_leaf_hash, |right, (_, left)| node_hash(left, &right))
}

/// The consistency proof from size `old` to `new`, given the inclusion `path` in `new` of the last
/// leaf of `old`. The two differ only below the largest node that ends with that leaf.
pub fn consistency_proof(last_leaf_hash: Hash, old: u64, new: u64, path: &[Hash]) -> Vec<Hash> {
    if old == new {
        return Vec::new();
    }
    let (below, above) = path.split_at(old.trailing_zeros() as usize);
    let node = (below.iter()).fold(last_leaf_hash, |right, left| node_hash(left, &right));
    let unknown = (!old.is_power_of_two()).then_some(node);
    unknown.into_iter().chain(above.iter().copied()).collect()
}

/// Whether `proof` shows that the tree `old` is a prefix of `new`, each given as `(size, root)`.
/// As in RFC 9162, there are no proofs about the empty tree.
#[must_use]
pub fn verify_consistency(old: (u64, Hash), new: (u64, Hash), proof: &[Hash]) -> bool {
    (1..=new.0).contains(&old.0)
        && both_roots(old.0, new.0, Some(old.1), proof) == Some((old.1, new.1))
}

/// The sizes and roots that a consistency proof shows of the tree `new`: `old`, and each size that
/// clearing its lowest bits gives. `None` for a false proof, and if `old` is a power of two.
pub fn prefixes(old: u64, new: (u64, Hash), proof: &[Hash]) -> Option<Vec<(u64, Hash)>> {
    let (mut nodes, mut rest, mut size) = (Vec::new(), proof.iter().rev(), 0);
    let mut end = Some(new.0).filter(|end| (1..*end).contains(&old))?;
    while old < end {
        let (sibling, middle) = (rest.next()?, size + left_size(end - size));
        if old <= middle {
            end = middle;
        } else {
            nodes.push((middle, *sibling));
            size = middle;
        }
    }
    nodes.push((old, *rest.next()?));
    let join = |right, (_, left): &(u64, Hash)| node_hash(left, &right);
    let prefix = |(at, &(size, last))| (size, nodes[..at].iter().rfold(last, join));
    let prefixes = Vec::from_iter(nodes.iter().enumerate().map(prefix));
    verify_consistency(*prefixes.last()?, new, proof).then_some(prefixes)
}

/// The roots of a subtree's first `old` and all `new` leaves. `known` is the old root, which the
/// proof leaves out if it is a node of the new tree.
fn both_roots(old: u64, new: u64, known: Option<Hash>, proof: &[Hash]) -> Option<(Hash, Hash)> {
    if old == new {
        return match (known, proof) {
            (Some(hash), []) | (None, &[hash]) => Some((hash, hash)),
            _ => None,
        };
    }
    let (sibling, rest) = proof.split_last()?;
    let left = left_size(new);
    if old <= left {
        let (old, new) = both_roots(old, left, known, rest)?;
        Some((old, node_hash(&new, sibling)))
    } else {
        let (old, new) = both_roots(old - left, new - left, None, rest)?;
        Some((node_hash(sibling, &old), node_hash(sibling, &new)))
    }
}

/// A leaf's path up to the node over it in a [`CompactRange`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeProof {
    /// The siblings, from the leaf up.
    pub path: Vec<Hash>,
}

impl RangeProof {
    /// The proof for leaf `index`, given all the leaf hashes of `range`. `None` if it is outside.
    pub fn build(range: &CompactRange, leaf_hashes: &[Hash], index: u64) -> Option<Self> {
        let (level, node, _) = range.node_over(index)?;
        let offset = |leaf: u64| (leaf - range.start()) as usize;
        let path = siblings(index, node << level..(node + 1) << level)
            .into_iter()
            .map(|leaves| {
                leaf_hashes
                    .get(offset(leaves.start)..offset(leaves.end))
                    .map(root_of)
            });
        path.collect::<Option<_>>().map(|path| Self { path })
    }

    /// Whether leaf `index` of `range` is `leaf_hash`.
    #[must_use]
    pub fn verify(&self, range: &CompactRange, index: u64, leaf_hash: &Hash) -> bool {
        range.node_over(index).is_some_and(|(level, node, hash)| {
            verify_inclusion(
                leaf_hash,
                index - (node << level),
                1 << level,
                &self.path,
                &hash,
            )
        })
    }
}
