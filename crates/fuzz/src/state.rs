//! Blocks, deltas and pieces: what is parsed and applied before its hash can be compared.

use std::sync::LazyLock;

use bytes::Bytes;
use kedge_books::{
    Block, Delta, Executor, Outline, Piece, PieceEntry, State, Transaction, Unverified, parties,
};
use kedge_trust::ProvenEvidence;
use kedge_trust::merkle::Frontier;

use crate::sample::SAMPLE;
use crate::stamped::STAMPED;
use crate::{pick, picking};

static BLOCKS: LazyLock<Vec<(Executor, Block)>> =
    LazyLock::new(|| [&STAMPED.blocks[..], &SAMPLE.blocks].concat());

/// Each delta, after the state that it applies to and the tree that it leads to.
static DELTAS: LazyLock<Vec<(State, Frontier, Bytes)>> = LazyLock::new(|| {
    let segments = SAMPLE.segments.iter().cloned();
    let deltas = segments.map(|(before, sealed, delta)| (before, sealed.end().clone(), delta));
    deltas.chain([STAMPED.delta.clone()]).collect()
});

pub fn blocks() -> Vec<Vec<u8>> {
    picking(BLOCKS.iter().map(|(_, block)| {
        let mut bytes = Vec::new();
        block.encode(&mut bytes);
        bytes
    }))
}

/// A block that is refused, or rolled back, leaves the state as it was.
pub fn block(input: &[u8]) {
    let Some(((before, _), bytes)) = pick(&BLOCKS, input) else {
        return;
    };
    let Ok(block) = Block::decode(Bytes::copy_from_slice(bytes)) else {
        return;
    };
    block
        .leaves()
        .for_each(|leaf| drop((Transaction::decode(&leaf), parties(&leaf))));
    let mut executor = before.clone();
    if executor.replay(&block).is_ok() {
        executor.rollback();
    }
    assert_eq!(executor.digest(), before.clone().digest());
}

pub fn deltas() -> Vec<Vec<u8>> {
    picking(DELTAS.iter().map(|(.., delta)| delta))
}

pub fn delta(input: &[u8]) {
    let Some(((before, end, _), bytes)) = pick(&DELTAS, input) else {
        return;
    };
    let mut state = before.clone();
    if let Ok(delta) = Delta::decode(Bytes::copy_from_slice(bytes))
        && state.apply_all(&[delta], end.clone()).is_ok()
    {
        state.digest();
    }
}

/// A state at one cut, in pieces, with the delta and the evidence of the next cut.
struct Base {
    outline: Outline,
    pieces: Vec<(PieceEntry, Bytes)>,
    evidence: ProvenEvidence,
}

/// A snapshot's file is not signed, so any base may be offered with any deltas on top.
static BASE: LazyLock<Base> = LazyLock::new(|| {
    let (before, sealed, _) = &SAMPLE.segments[BASE_SEGMENT];
    let outline = State::outline(&mut before.clone());
    let (snapshot, sidecar) = SAMPLE
        .snapshots
        .iter()
        .find(|(file, _)| file.packing.end == *sealed.end())
        .unwrap();
    Base {
        pieces: outline
            .pieces
            .iter()
            .map(|entry| (*entry, before.piece(entry.id).unwrap()))
            .collect(),
        evidence: snapshot
            .receipt
            .verify(&SAMPLE.anchor, Some(sidecar))
            .unwrap()
            .evidence()
            .unwrap(),
        outline,
    }
});
const BASE_SEGMENT: usize = 6;

pub fn pieces() -> Vec<Vec<u8>> {
    picking(
        BASE.pieces
            .iter()
            .map(|(_, bytes)| bytes.clone())
            .chain([BASE.outline.encode().into()]),
    )
}

pub fn piece(input: &[u8]) {
    let Some(((replaced, _), bytes)) = pick(&BASE.pieces, input) else {
        return;
    };
    if let Ok(outline) = Outline::decode(bytes) {
        outline.digest();
    }
    let decode = |(entry, own): &(PieceEntry, Bytes)| {
        Piece::decode(
            entry.id,
            if entry == replaced {
                Bytes::copy_from_slice(bytes)
            } else {
                own.clone()
            },
        )
    };
    let Ok(pieces) = BASE.pieces.iter().map(decode).collect() else {
        return;
    };
    let (_, sealed, delta) = &SAMPLE.segments[BASE_SEGMENT];
    let loaded = Unverified::from_pieces(pieces, BASE.outline.frontier.clone())
        .and_then(|base| {
            base.apply_all(
                &[Delta::decode(delta.clone()).unwrap()],
                sealed.end().clone(),
            )
        })
        .and_then(|state| state.verify(&BASE.evidence));
    if let Ok(state) = loaded {
        assert!(
            state
                .balances()
                .eq(SAMPLE.segments[BASE_SEGMENT + 1].0.balances())
        );
    }
}
