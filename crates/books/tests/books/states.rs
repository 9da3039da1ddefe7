//! Pieces, deltas and the digest.

use kedge_books::*;

use kedge_trust::Format;

use crate::harness::*;

fn open_many(leader: &mut Leader, numbers: std::ops::Range<usize>) {
    let accounts: Vec<_> = numbers
        .map(|number| account(&number.to_string(), "north", "EUR", 9))
        .collect();
    leader.execute(
        &accounts
            .chunks(8192)
            .map(|chunk| open(chunk.to_vec()))
            .collect::<Vec<_>>(),
    );
}

#[test]
fn a_payment_changes_only_the_pieces_that_it_touches() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        open_many(&mut leader, 0..40_000);
        leader.commit_oldest();
        leader.shadow.cut();
        let before = leader.shadow.outline();
        leader.ask(pay("north", "gw", 1, &[payment("n1", "39999", 5)]));
        let mut changed = leader.shadow.outline().pieces;
        changed.retain(|piece| !before.pieces.contains(piece));
        let changed: Vec<_> = changed.iter().map(|piece| piece.id).collect();
        let mut expected = vec![
            PieceId::Channels(0),
            PieceId::Balances(0),
            PieceId::Balances(2),
        ];
        expected.extend((format > Format::V1).then_some(PieceId::Clock));
        assert_eq!(changed, expected);
        assert!(leader.shadow.cut().0.bytes().len() < 150);
    }
}

#[test]
fn rolling_back_over_the_edge_of_a_chunk_leaves_no_trace() {
    for format in Format::ALL {
        for kept in [16_380, 16_381, 16_382] {
            let mut leader = Leader::small_in(format);
            open_many(&mut leader, 0..kept);
            let before = leader.executor.digest();
            open_many(&mut leader, kept..kept + 20_000);
            assert_ne!(leader.executor.digest(), before);
            leader.executor.rollback();
            assert_eq!(leader.executor.digest(), before);
            let (_, replies) =
                leader.execute(&[open([account(&kept.to_string(), "south", "USD", 0)])]);
            assert_eq!(replies, [Reply::Accounts(vec![AccountOutcome::Opened])]);
        }
    }
}

#[test]
fn an_index_built_in_bulk_finds_every_account() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        open_many(&mut leader, 0..150_000);
        let rebuilt = Executor::new(leader.executor.into_state());
        assert!(
            (0..150_000).all(|number| rebuilt.committed().account(&number.to_string()).is_some())
        );
        assert_eq!(rebuilt.committed().account("150000"), None);
    }
}

#[test]
fn a_clone_is_untouched_by_what_the_original_does_next() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let (mut clone, digest) = (leader.executor.state().clone(), leader.executor.digest());
        leader.commit(&[
            open([account("s2", "south", "EUR", 0)]),
            pay("north", "gw", 1, &[payment("n1", "s2", 1)]),
        ]);
        assert_eq!(clone.digest(), digest);
    }
}

#[test]
fn a_state_with_a_piece_missing_or_outdated_is_never_released() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        leader.ask(pay("north", "gw", 1, &[payment("n1", "s1", 1)]));
        let outdated = pieces(leader.shadow.state());
        leader.commit(&[
            Request::Changes(vec![add_bank("east", 3)]),
            open([account("e1", "east", "EUR", 0)]),
            pay("north", "gw", 2, &[payment("n1", "s1", 1)]),
        ]);
        let evidence = proven(&leader.shadow.cut().1);
        let state = leader.shadow.state();
        let load =
            |pieces| Unverified::from_pieces(pieces, state.frontier().clone())?.verify(&evidence);
        assert!(load(pieces(state)).is_ok());
        for (position, outdated) in outdated.into_iter().enumerate() {
            let mut pieces = pieces(state);
            pieces.remove(position);
            assert!(load(pieces.clone()).is_err());
            pieces.push(outdated);
            assert!(load(pieces).is_err());
        }
    }
}

#[test]
fn a_delta_out_of_turn_is_refused_and_changes_nothing() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let first = leader.shadow.cut().0;
        leader.ask(pay("north", "gw", 1, &[payment("n1", "s1", 1)]));
        let (second, end) = (leader.shadow.cut().0, leader.shadow.state().frontier());
        let mut state = State::empty();
        for deltas in [
            vec![second.clone()],
            vec![first.clone()],
            vec![first.clone(), first, second],
        ] {
            assert!(matches!(
                state.apply_all(&deltas, end.clone()),
                Err(StateError::OutOfPlace { .. })
            ));
            assert_eq!(state.digest(), State::empty().digest());
        }
    }
}

#[cfg(feature = "faults")]
#[test]
fn a_corrupted_balance_shows_in_the_next_evidence() {
    for format in Format::ALL {
        let (mut sound, mut corrupted) = (Leader::small_in(format), Leader::small_in(format));
        assert!(corrupted.executor.corrupt_balance("n2", 1));
        assert_eq!(corrupted.commit(&[]), sound.commit(&[]));
        assert_ne!(corrupted.shadow.cut().1.state, sound.shadow.cut().1.state);
    }
}

#[test]
fn a_kept_cut_gives_its_own_pieces_whatever_follows_and_whichever_others_are_dropped() {
    for format in Format::ALL {
        let (mut leader, mut kept) = (Leader::small_in(format), Vec::new());
        for round in 0..12 {
            open_many(&mut leader, round * 3000..(round + 1) * 3000);
            leader.commit_oldest();
            let payees = [0, 0, round * 1500, round * 3000].map(|it| it.to_string());
            let payments = payees.each_ref().map(|payee| payment("n1", payee, 1));
            leader.ask(pay("north", "gw", round as u64 + 1, &payments));
            assert!(leader.shadow.keep().is_none(), "it stands at no cut");
            for (past, state) in &kept {
                assert_same_pieces(&leader.shadow, past, state);
            }
            leader.shadow.cut();
            if round % 4 != 2 {
                kept.push((leader.shadow.keep().unwrap(), leader.shadow.state().clone()));
            }
            match round {
                4 | 5 | 7 => drop(kept.remove(1)),
                9 => drop(kept.remove(0)),
                _ => {}
            }
        }
    }
}

fn assert_same_pieces(shadow: &Shadow, past: &std::sync::Arc<Past>, state: &State) {
    assert_eq!(past.outline().digest(), state.clone().digest());
    for PieceEntry { id, .. } in &past.outline().pieces {
        let piece = match *id {
            PieceId::Balances(index) => shadow.balances_at(past, index),
            other => past.piece(other),
        };
        assert!(piece == state.piece(*id), "{id:?} of {state:?}");
    }
}
