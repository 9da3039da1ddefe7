//! The Merkle code against `tlog_tiles`, another implementation of the same tree.

use kedge_trust::Hash;
use kedge_trust::merkle::{
    CompactRange, Frontier, Nodes, RangeProof, consistency_proof, leaf_hash, root_of,
    verify_consistency, verify_inclusion,
};
use rand::prelude::*;
use tlog_tiles as tlog;

const LEAVES: u64 = 600;

struct Reference(Vec<tlog::Hash>);

impl tlog::HashReader for Reference {
    fn read_hashes(&self, indexes: &[u64]) -> Result<Vec<tlog::Hash>, tlog::Error> {
        Ok(indexes
            .iter()
            .map(|index| self.0[*index as usize])
            .collect())
    }
}

impl Reference {
    fn new() -> Self {
        let mut reference = Self(Vec::new());
        for index in 0..LEAVES {
            let hashes = tlog::stored_hashes(index, &index.to_le_bytes(), &reference).unwrap();
            reference.0.extend(hashes);
        }
        reference
    }

    fn root(&self, size: u64) -> Hash {
        Hash(tlog::tree_hash(size, self).unwrap().0)
    }
}

fn ours(proof: Vec<tlog::Hash>) -> Vec<Hash> {
    proof.into_iter().map(|hash| Hash(hash.0)).collect()
}

fn hashes() -> Vec<Hash> {
    (0..LEAVES)
        .map(|index| leaf_hash(&index.to_le_bytes()))
        .collect()
}

fn range(hashes: &[Hash], start: u64, end: u64) -> CompactRange {
    CompactRange::of_leaves(start, &hashes[start as usize..end as usize])
}

#[test]
fn roots_agree_at_every_size() {
    let (reference, hashes, mut frontier) = (Reference::new(), hashes(), Frontier::new());
    assert_eq!(frontier.root(), reference.root(0));
    for (size, hash) in (1..).zip(&hashes) {
        frontier.push(*hash);
        assert_eq!(frontier.root(), reference.root(size));
        assert_eq!(root_of(&hashes[..size as usize]), reference.root(size));
    }
}

#[test]
fn inclusion_proofs_agree_and_prove_only_their_own_leaf() {
    let (reference, hashes, mut nodes) = (Reference::new(), hashes(), Nodes::new());
    nodes.add_leaves(0, &hashes);
    for (size, index) in (1..=70).flat_map(|size| (0..size).map(move |index| (size, index))) {
        let (path, root) = (
            nodes.inclusion_proof(index, size).unwrap(),
            reference.root(size),
        );
        assert_eq!(
            path,
            ours(tlog::prove_record(size, index, &reference).unwrap())
        );
        assert!(verify_inclusion(
            &hashes[index as usize],
            index,
            size,
            &path,
            &root
        ));
        assert!(!verify_inclusion(
            &hashes[index as usize],
            index + 1,
            size,
            &path,
            &root
        ));
        assert!(!verify_inclusion(
            &hashes[index as usize + 1],
            index,
            size,
            &path,
            &root
        ));
    }
}

#[test]
fn consistency_proofs_verify_only_between_their_own_roots() {
    let reference = Reference::new();
    let leaves = hashes();
    let tree = |size| (size, reference.root(size));
    for (new, old) in (1..=70).flat_map(|new| (1..=new).map(move |old| (new, old))) {
        let proof = ours(tlog::prove_tree(new, old, &reference).unwrap());
        let path = ours(tlog::prove_record(new, old - 1, &reference).unwrap());
        assert_eq!(
            consistency_proof(leaves[old as usize - 1], old, new, &path),
            proof
        );
        assert!(
            verify_consistency(tree(old), tree(new), &proof),
            "{old} to {new}"
        );
        assert!(!verify_consistency(
            (old, reference.root(old + 1)),
            tree(new),
            &proof
        ));
        assert!(!verify_consistency(
            tree(old),
            (new, reference.root(new + 1)),
            &proof
        ));
    }
}

#[test]
fn ranges_merge_to_what_their_leaves_give_however_they_are_split() {
    let (hashes, mut random) = (hashes(), StdRng::seed_from_u64(1));
    for _ in 0..500 {
        let mut cuts = [0; 3].map(|_| random.random_range(0..=LEAVES));
        cuts.sort_unstable();
        let [start, middle, end] = cuts;
        let mut merged = range(&hashes, start, middle);
        assert!(merged.merge(&CompactRange::new(middle + 1)).is_err());
        merged.merge(&range(&hashes, middle, end)).unwrap();
        assert_eq!(merged, range(&hashes, start, end), "{cuts:?}");
    }
}

#[test]
fn a_range_proves_each_of_its_leaves_and_no_other() {
    let (hashes, range) = (hashes(), range(&hashes(), 37, 300));
    for index in 37..300 {
        let proof = RangeProof::build(&range, &hashes[37..300], index).unwrap();
        assert!(proof.verify(&range, index, &hashes[index as usize]));
        assert!(!proof.verify(&range, index + 1, &hashes[index as usize]));
        assert!(!proof.verify(&range, index, &hashes[0]));
    }
    assert_eq!(RangeProof::build(&range, &hashes[37..300], 300), None);
}

#[test]
fn a_missing_node_names_a_segment_whose_summary_supplies_it() {
    let (reference, hashes, mut random) = (Reference::new(), hashes(), StdRng::seed_from_u64(2));
    for _ in 0..300 {
        let (length, size) = (random.random_range(1..90), random.random_range(1..=LEAVES));
        let bounds = |index: u64| {
            (
                index / length * length,
                size.min((index / length + 1) * length),
            )
        };
        let index = random.random_range(0..size);
        let (mut nodes, (start, end)) = (Nodes::new(), bounds(index));
        nodes.add_range(&range(&hashes, 0, start));
        nodes.add_leaves(start, &hashes[start as usize..end as usize]);
        let mut summaries_read = 0;
        while let Err(missing) = nodes.inclusion_proof(index, size) {
            let (start, end) = bounds(missing.last().index());
            nodes.add_range(&range(&hashes, 0, start));
            nodes.add_range(&range(&hashes, start, end));
            summaries_read += 1;
            assert!(
                summaries_read <= 20,
                "leaf {index} of {size}, in segments of {length}"
            );
        }
        assert_eq!(
            nodes.inclusion_proof(index, size).unwrap(),
            ours(tlog::prove_record(size, index, &reference).unwrap())
        );
    }
}

#[test]
fn a_stored_frontier_with_the_wrong_number_of_hashes_is_refused() {
    let stored = |start: u64, end: u64, hashes: usize| {
        let text = serde_json::json!({"start": start, "end": end, "hashes": vec![Hash::default(); hashes]});
        serde_json::from_value::<Frontier>(text).is_ok()
    };
    assert!(stored(0, 5, 2));
    assert!(!stored(0, 5, 1) && !stored(0, 5, 3) && !stored(4, 5, 1) && !stored(0, u64::MAX, 64));
}
