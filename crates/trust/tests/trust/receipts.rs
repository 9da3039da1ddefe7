//! Receipts, sidecars, block headers and trusted roots, under damage and under stolen keys.

use kedge_trust::leaf::{self, Kind};
use kedge_trust::merkle::{CompactRange, Frontier, RangeProof, leaf_hash};
use kedge_trust::{
    BlockHeader, Chain, Epoch, Evidence, Hash, Link, Receipt, Seqno, Sidecar, Term, TrustedRoot,
};

use crate::history::{History, key};

fn history() -> History {
    History::new(1, &[7, 1, 9, 4])
}

/// Every file that differs from `bytes` by one bit, or by being cut short or added to.
fn damaged(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flipped = (0..bytes.len() * 8).map(|bit| {
        let mut bytes = bytes.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    let cut = (0..bytes.len()).map(|length| bytes[..length].to_vec());
    flipped.chain(cut).chain([[bytes, &[0]].concat()])
}

fn header(history: &History, size: u64) -> BlockHeader {
    let (ledger, root) = (history.ledger, history.proof(1, size).0);
    BlockHeader {
        ledger,
        epoch: Epoch(3),
        term: Term(2),
        size: Seqno(size),
        root,
        commit: Seqno(size - 1),
    }
}

#[test]
fn every_receipt_ever_given_verifies_under_the_newest_identity() {
    let history = history();
    let chain = Chain::walk(&history.anchor(), &history.links, Epoch(0)).unwrap();
    for seqno in 1..=21 {
        let sidecar = Sidecar::from_bytes(&history.sidecar(seqno).to_bytes()).unwrap();
        for epoch in history.epoch_of(seqno)..4 {
            let receipt = Receipt::from_bytes(&history.receipt(epoch, seqno).to_bytes()).unwrap();
            let proven = receipt.verify(&history.anchor(), Some(&sidecar)).unwrap();
            assert_eq!(
                (proven.seqno().0, proven.bytes()),
                (seqno, &history.leaves[seqno as usize - 1][..])
            );
            assert_eq!(
                receipt.verify_with_chain(&chain, &sidecar.path).unwrap(),
                proven
            );
            assert_eq!(receipt.verify(&history.anchor(), None).is_ok(), epoch == 3);
        }
    }
}

#[test]
fn a_holder_of_every_retired_key_gets_no_false_transaction_accepted() {
    let history = history();
    for seqno in 1..=21 {
        let lie = history.rewritten(seqno);
        let false_leaf = leaf_hash(&lie.leaves[seqno as usize - 1]);
        let true_links = Sidecar {
            links: history.links.clone(),
            ..lie.sidecar(seqno)
        };
        let true_path = Sidecar {
            leaf_hash: false_leaf,
            ..history.sidecar(seqno)
        };
        let mut own_links = lie.sidecar(seqno);
        own_links.links = [&lie.links[..2], &history.links[2..]].concat();
        for epoch in 0..3 {
            let receipt =
                lie.receipt_by(&lie.keys[epoch], epoch, seqno, seqno.max(lie.ends[epoch]));
            for sidecar in [
                None,
                Some(&true_links),
                Some(&true_path),
                Some(&own_links),
                Some(&history.sidecar(seqno)),
            ] {
                assert!(
                    receipt.verify(&history.anchor(), sidecar).is_err(),
                    "seqno {seqno}, epoch {epoch}"
                );
            }
        }
    }
}

#[test]
fn an_abandoned_identity_is_not_accepted_as_a_signer_even_of_the_truth() {
    let history = history();
    let mut sidecar = history.sidecar(3);
    sidecar
        .links
        .insert(0, history.link_by(&key(8, 0), 0, |_| ()));
    let verdict = history
        .receipt_by(&key(8, 0), 1, 3, 8)
        .verify(&history.anchor(), Some(&sidecar));
    assert_eq!(verdict.unwrap_err().code().name(), "signer_abandoned");
}

#[test]
fn no_damaged_receipt_sidecar_link_or_header_is_accepted() {
    let (history, anchor) = (history(), history().anchor());
    let sidecar = history.sidecar(5);
    for bytes in damaged(&history.receipt(0, 5).to_bytes()) {
        let verdict =
            Receipt::from_bytes(&bytes).and_then(|receipt| receipt.verify(&anchor, Some(&sidecar)));
        assert_eq!(verdict.unwrap_err().code().name(), "receipt_invalid");
    }
    for bytes in damaged(&sidecar.to_bytes()) {
        assert!(Sidecar::from_bytes(&bytes).unwrap_err().wants_collection());
    }
    for bytes in damaged(history.links[2].bytes()) {
        assert!(
            Link::from_bytes(&bytes)
                .and_then(|link| link.check_signature())
                .is_err()
        );
    }
    for bytes in damaged(&header(&history, 21).sign(&history.keys[3])) {
        assert!(BlockHeader::verify(&bytes, &anchor.key()).is_err());
    }
}

#[test]
fn only_the_anchors_block_gives_a_trusted_root() {
    let (history, header) = (history(), header(&history(), 21));
    let signed = header.sign(&history.keys[3]);
    assert_eq!(BlockHeader::peek(&signed), Ok(header));
    assert_eq!(
        TrustedRoot::from_block(&signed, &history.anchor())
            .unwrap()
            .root(),
        header.root
    );
    assert!(TrustedRoot::from_block(&header.sign(&history.keys[2]), &history.anchor()).is_err());
    assert!(TrustedRoot::from_block(history.links[2].bytes(), &history.anchor()).is_err());
}

#[test]
fn trust_extends_back_only_over_true_ranges_and_proves_the_evidence_in_them() {
    let evidence = Evidence {
        manifest: None,
        after: Seqno(2),
        seqno: Seqno(4),
        state: Hash([1; 32]),
        delta: Hash([2; 32]),
    };
    let history = History::of_leaves(1, &[21], |seqno| {
        let mut leaf = Vec::new();
        leaf::put_header(
            &mut leaf,
            Seqno(seqno),
            if seqno == 9 {
                Kind::Evidence
            } else {
                Kind::Payment
            },
        );
        [&leaf[..], &evidence.encode()].concat()
    });
    let hashes: Vec<_> = history.leaves.iter().map(|leaf| leaf_hash(leaf)).collect();
    let range =
        |start: usize, end: usize| CompactRange::of_leaves(start as u64, &hashes[start..end]);
    let tree = |size| Frontier::try_from(range(0, size)).unwrap();
    let top = TrustedRoot::from_block(
        &header(&history, 21).sign(&history.keys[0]),
        &history.anchor(),
    )
    .unwrap();
    assert!(top.span(&tree(13), &range(13, 20)).is_err());
    assert!(top.span(&tree(12), &range(13, 21)).is_err());
    assert!(
        top.span(&tree(13), &CompactRange::of_leaves(13, &hashes[..8]))
            .is_err()
    );
    let span = top
        .span(&tree(13), &range(13, 21))
        .unwrap()
        .start()
        .span(&tree(5), &range(5, 13))
        .unwrap();
    let proof = |index| RangeProof::build(&range(5, 13), &hashes[5..13], index).unwrap();
    assert_eq!(
        span.prove(&history.leaves[8], &proof(8))
            .unwrap()
            .evidence()
            .map(|proven| *proven),
        Some(evidence)
    );
    assert_eq!(
        span.prove(&history.leaves[9], &proof(9))
            .unwrap()
            .evidence(),
        None
    );
    assert!(span.prove(&history.leaves[8], &proof(9)).is_err());
}
