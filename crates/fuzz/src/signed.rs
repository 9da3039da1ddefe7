//! Receipts and sidecars, with the links and certificates that come with them.

use kedge_trust::{Anchor, BlockHeader, Checkpoint, Dispatch, Hash, Link, Receipt, Sidecar};

use crate::messages::signer;
use crate::sample::SAMPLE;
use crate::{pick, picking};

const CHECKSUM: usize = 32;

pub fn receipts() -> Vec<Vec<u8>> {
    let receipts = SAMPLE
        .snapshots
        .iter()
        .map(|(snapshot, _)| snapshot.receipt.to_bytes());
    let (signer, start) = (signer(), Checkpoint::of(&SAMPLE.tail.head().start));
    let checkpoint = start.sign(&signer.key, signer.ledger, signer.epoch);
    let others = [
        &checkpoint[..],
        SAMPLE.chain.links()[0].bytes(),
        &SAMPLE.blocks[0].1.signature,
        SAMPLE.anchor.pem().as_bytes(),
    ];
    picking(receipts.chain(others.map(Vec::from)))
}

/// Each signed format has one encoding, and only a true transaction's receipt verifies.
pub fn receipt(input: &[u8]) {
    let Some(((_, sidecar), bytes)) = pick(&SAMPLE.snapshots, input) else {
        return;
    };
    if let Ok(receipt) = Receipt::from_bytes(bytes) {
        assert_eq!(receipt.to_bytes(), bytes);
        proves_only_the_truth(&receipt, sidecar);
    }
    assert!(
        Link::from_bytes(bytes)
            .iter()
            .all(|link| link.bytes() == bytes)
    );
    let _ = (
        BlockHeader::peek(bytes),
        Dispatch::verify(bytes, &SAMPLE.anchor),
        Checkpoint::verify(bytes, &SAMPLE.anchor),
        Anchor::from_pem(bytes),
    );
}

/// Without their checksums.
pub fn sidecars() -> Vec<Vec<u8>> {
    let files = SAMPLE
        .snapshots
        .iter()
        .map(|(_, sidecar)| sidecar.to_bytes());
    picking(files.map(|file| file[..file.len() - CHECKSUM].to_vec()))
}

pub fn sidecar(input: &[u8]) {
    let Some(((snapshot, _), content)) = pick(&SAMPLE.snapshots, input) else {
        return;
    };
    let file = [content, &Hash::sha256(content).0].concat();
    if let Ok(sidecar) = Sidecar::from_bytes(&file) {
        assert_eq!(sidecar.to_bytes(), file);
        proves_only_the_truth(&snapshot.receipt, &sidecar);
    }
}

fn proves_only_the_truth(receipt: &Receipt, sidecar: &Sidecar) {
    if let Ok(proven) = receipt.verify(&SAMPLE.anchor, Some(sidecar)) {
        assert_eq!(
            proven.bytes(),
            SAMPLE.leaves[proven.seqno().index() as usize]
        );
    }
}
