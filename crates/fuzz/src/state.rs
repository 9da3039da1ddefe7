//! Blocks, deltas and pieces: what is parsed and applied before its hash can be compared.

use std::sync::LazyLock;

use bytes::Bytes;
use kedge_books::{
    Block, Delta, Executor, Outline, Piece, PieceEntry, State, Transaction, Unverified, parties,
};
use kedge_store::Sealed;
use kedge_trust::ProvenEvidence;
use kedge_trust::merkle::Frontier;

use crate::sample::{SAMPLE, Sample, samples};
use crate::stamped::{PILE, STAMPED};
use crate::{pick, picking};

pub static BLOCKS: LazyLock<Vec<(Executor, Block)>> =
    LazyLock::new(|| [&STAMPED.blocks[..], &SAMPLE.blocks].concat());

/// Each delta, after the state that it applies to and the tree that it leads to.
static DELTAS: LazyLock<Vec<(State, Frontier, Bytes)>> = LazyLock::new(|| {
    let segments = samples().flat_map(|sample| sample.segments.iter().cloned());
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
    let Ok(delta) = Delta::decode(Bytes::copy_from_slice(bytes)) else {
        return;
    };
    let _ = delta.trace(1);
    if state.apply_all(&[delta], end.clone()).is_ok() {
        state.digest();
        if state.piece(PILE).is_some() {
            Executor::new(state).next_expiry();
        }
    }
}

/// A state at one cut, in pieces, with the delta and the evidence of the next cut.
struct Base {
    outline: Outline,
    pieces: Vec<(PieceEntry, Bytes)>,
    /// The next segment, and the state after it.
    next: (&'static Sealed, Delta, &'static State),
    evidence: ProvenEvidence,
}

/// A snapshot's file is not signed, so any base may be offered with any deltas on top.
static BASES: LazyLock<Vec<Base>> = LazyLock::new(|| samples().map(Base::of).collect());

impl Base {
    fn of(sample: &'static Sample) -> Self {
        let [(before, sealed, delta), (after, ..)] = &sample.segments[6..8] else {
            unreachable!()
        };
        let outline = State::outline(&mut before.clone());
        let piece = |entry: &PieceEntry| (*entry, before.piece(entry.id).unwrap());
        Base {
            pieces: outline.pieces.iter().map(piece).collect(),
            next: (sealed, Delta::decode(delta.clone()).unwrap(), after),
            evidence: sample.evidence(sealed.last()).unwrap(),
            outline,
        }
    }
}

static PIECES: LazyLock<Vec<(&Base, &(PieceEntry, Bytes))>> = LazyLock::new(|| {
    let of_base = |base: &'static Base| base.pieces.iter().map(move |piece| (base, piece));
    BASES.iter().flat_map(of_base).collect()
});

pub fn pieces() -> Vec<Vec<u8>> {
    let outlines = BASES.iter().map(|base| base.outline.encode().into());
    picking(
        (PIECES.iter().map(|(_, (_, bytes))| bytes.clone()))
            .chain(outlines)
            .chain([STAMPED.pile.clone()]),
    )
}

pub fn piece(input: &[u8]) {
    let Some(((base, (replaced, _)), bytes)) = pick(&PIECES, input) else {
        return;
    };
    if let Ok(outline) = Outline::decode(bytes) {
        outline.digest();
    }
    let _ = Piece::decode(PILE, Bytes::copy_from_slice(bytes));
    let decode = |(entry, own): &(PieceEntry, Bytes)| match entry == replaced {
        true => Piece::decode(entry.id, Bytes::copy_from_slice(bytes)),
        false => Piece::decode(entry.id, own.clone()),
    };
    let Ok(pieces) = base.pieces.iter().map(decode).collect() else {
        return;
    };
    let (sealed, delta, after) = &base.next;
    let loaded = Unverified::from_pieces(pieces, base.outline.frontier.clone())
        .and_then(|state| state.apply_all(std::slice::from_ref(delta), sealed.end().clone()))
        .and_then(|state| state.verify(&base.evidence));
    if let Ok(state) = loaded {
        assert!(state.balances().eq(after.balances()));
    }
}
