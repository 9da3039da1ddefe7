//! Damaged bytes give an error or the right state: never a panic, and never another state.

use bytes::Bytes;
use kedge_books::*;
use kedge_trust::Format;

use crate::golden::{encoded, sample, upgraded};
use crate::harness::*;

/// Every truncation of `bytes`, one extension, and each byte changed in several ways.
fn damaged(bytes: &[u8]) -> impl Iterator<Item = Bytes> {
    let changed = (0..bytes.len()).flat_map(move |at| {
        [0x01, 0x10, 0x80, 0xff].map(|mask| {
            let mut changed = bytes.to_vec();
            changed[at] ^= mask;
            changed
        })
    });
    let resized = (0..bytes.len())
        .map(|len| bytes[..len].to_vec())
        .chain([[bytes, &[0]].concat()]);
    changed.chain(resized).map(Bytes::from)
}

#[test]
fn a_damaged_block_is_refused_or_has_the_same_leaves() {
    for leader in [sample(), upgraded()] {
        let mut follower = Executor::new(State::empty());
        for block in leader.blocks {
            let before = follower.digest();
            for damaged in damaged(&encoded(&block)).filter_map(|bytes| Block::decode(bytes).ok()) {
                damaged
                    .leaves()
                    .for_each(|leaf| drop((Transaction::decode(&leaf), parties(&leaf))));
                if follower.replay(&damaged).is_ok() {
                    assert_eq!(
                        (&damaged.records, &damaged.closes),
                        (&block.records, &block.closes)
                    );
                    follower.rollback();
                }
                assert_eq!(follower.digest(), before);
            }
            follower.replay(&block).unwrap();
        }
    }
}

#[test]
fn a_damaged_delta_never_gives_another_verified_state() {
    for mut leader in [sample(), upgraded()] {
        let (delta, evidence) = leader.shadow.cut();
        let (state, evidence) = (leader.shadow.state(), proven(&evidence));
        for damaged in damaged(delta.bytes()).filter_map(|bytes| Delta::decode(bytes).ok()) {
            assert_ne!(damaged.hash(), evidence.delta);
            let applied =
                Unverified::from(State::empty()).apply_all(&[damaged], state.frontier().clone());
            if let Ok(verified) = applied.and_then(|state| state.verify(&evidence)) {
                assert!(verified.balances().eq(state.balances()));
            }
        }
    }
}

#[test]
fn a_damaged_piece_or_outline_never_verifies() {
    for mut leader in [sample(), upgraded()] {
        let (evidence, outline) = (proven(&leader.shadow.cut().1), leader.shadow.outline());
        let state = leader.shadow.state();
        let sound = pieces(state);
        for (position, entry) in outline.pieces.iter().enumerate() {
            for piece in damaged(&state.piece(entry.id).unwrap())
                .filter_map(|bytes| Piece::decode(entry.id, bytes).ok())
            {
                let mut pieces = sound.clone();
                pieces[position] = piece;
                let loaded = Unverified::from_pieces(pieces, outline.frontier.clone());
                assert!(
                    loaded.and_then(|state| state.verify(&evidence)).is_err(),
                    "{:?}",
                    entry.id
                );
            }
        }
        for damaged in damaged(&outline.encode()).filter_map(|bytes| Outline::decode(&bytes).ok()) {
            assert_ne!(damaged.digest(), evidence.state);
        }
    }
}

#[test]
fn a_damaged_request_is_refused_or_makes_a_block_that_followers_accept() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let mut follower = leader.follower();
        for request in [
            Request::Changes(vec![add_bank("east", 3)]),
            open([account("s2", "south", "EUR", 5)]),
            pay(
                "north",
                "gw",
                1,
                &[payment("n1", "s1", 5), payment("n1", "n2", 5)],
            ),
        ] {
            for request in damaged(&postcard::to_stdvec(&request).unwrap())
                .filter_map(|bytes| postcard::from_bytes(&bytes).ok())
            {
                follower.replay(&leader.execute(&[request]).0).unwrap();
                follower.rollback();
                leader.executor.rollback();
            }
        }
    }
}
