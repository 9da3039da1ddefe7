//! A past account with no index costs a rotation of the state at most, and is exact.

use kedge_books::{Detail, Limit, Origin, Outcome, Transaction};
use kedge_history::{AccountIndex, Past, Present, Shape, Subject};
use kedge_store::write_atomic;
use kedge_trust::Seqno;

use crate::fixture::{CHANGING, FORGERY, LEDGER};

const FIRST_LIMIT: Limit = Limit {
    credit_limit: 1 << 40,
    frozen: false,
};

/// The account after each transaction of `leaves`, from seqno 0 on.
fn states(leaves: &[bytes::Bytes], id: &str) -> Vec<Past> {
    let mut states = vec![Past::NotYetOpen];
    for leaf in leaves {
        let mut state = states[states.len() - 1];
        match (Transaction::decode(leaf).unwrap().detail, &mut state) {
            (Detail::Account(opened), _) if opened.id == id => {
                state = Past::Open {
                    balance: 0,
                    limit: FIRST_LIMIT,
                };
            }
            (Detail::AccountChange(change), Past::Open { limit, .. }) if change.id == id => {
                (limit.credit_limit, limit.frozen) = (change.credit_limit, change.frozen);
            }
            (Detail::Payment(paid), Past::Open { balance, .. })
                if paid.outcome == Outcome::Settled =>
            {
                *balance +=
                    paid.amount as i64 * (i64::from(paid.to == id) - i64::from(paid.from == id));
            }
            _ => {}
        }
        states.push(state);
    }
    states
}

fn present<'a>(id: &'a str, number: usize, states: &[Past]) -> Present<'a> {
    let Some(&Past::Open { balance, limit }) = states.last() else {
        panic!("{id} is never opened");
    };
    let is_changed =
        |state: &Past| matches!(state, Past::Open { limit, .. } if *limit != FIRST_LIMIT);
    let origin = Origin {
        number,
        first_limit: FIRST_LIMIT,
        may_have_changed: states.iter().any(is_changed),
    };
    Present {
        id,
        origin,
        balance,
        limit,
        seqno: Seqno(states.len() as u64 - 1),
    }
}

#[test]
fn a_past_account_needs_no_index_and_no_later_history() {
    let disk = CHANGING.disk(|_| true);
    let (history, index) = (
        CHANGING.history(&disk, None),
        AccountIndex::new([1; 32], Shape::default()),
    );
    let size: usize = CHANGING.files.iter().map(|(_, bytes)| bytes.len()).sum();
    for (number, id) in [(1, "busy1"), (4, "rare0"), (5, "rare1"), (6, "late")] {
        let states = states(&CHANGING.leaves, id);
        let terms = |state: Past| match state {
            Past::Open { limit, .. } => Some(limit),
            _ => None,
        };
        let edges =
            (1..states.len()).filter(|seqno| terms(states[seqno - 1]) != terms(states[*seqno]));
        let edges = Vec::from_iter(edges.flat_map(|seqno| [seqno - 1, seqno]));
        for as_of in (0..states.len()).step_by(211).chain(edges) {
            disk.take_bytes_read();
            let past = history.past(&index, &present(id, number, &states), Seqno(as_of as u64));
            assert_eq!(past.unwrap(), states[as_of], "{id} as of {as_of}");
            let read = disk.take_bytes_read() as usize;
            assert!(
                read < size / 8,
                "{id} as of {as_of}: {read} of {size} bytes"
            );
        }
    }
}

#[test]
fn false_slices_and_deltas_change_no_past_balance() {
    let disk = LEDGER.disk(|_| true);
    let at = |ledger: &crate::fixture::Ledger, number| ledger.sealed(number).summary().offsets;
    let alike =
        (0..LEDGER.files.len()).filter(|number| at(&LEDGER, *number) == at(&FORGERY, *number));
    let alike = Vec::from_iter(alike);
    assert!(alike.len() > 5);
    for number in alike {
        let part = at(&LEDGER, number).terms..at(&LEDGER, number).manifest;
        let forged = &FORGERY.files[number].1[part.start as usize..part.end as usize];
        write_atomic(
            &*disk,
            &LEDGER.files[number].0,
            &LEDGER.spliced(number, part, forged),
        )
        .unwrap();
    }
    let (history, index) = (
        LEDGER.history(&disk, None),
        AccountIndex::new([1; 32], Shape::default()),
    );
    let states = states(&LEDGER.leaves, "rare0");
    for as_of in (0..states.len()).step_by(701) {
        let past = history.past(&index, &present("rare0", 4, &states), Seqno(as_of as u64));
        assert_eq!(past.unwrap(), states[as_of], "as of {as_of}");
    }
}

#[test]
fn with_no_index_movements_are_sought_only_where_a_delta_has_the_account() {
    let disk = CHANGING.disk(|_| true);
    let (history, index) = (
        CHANGING.history(&disk, None),
        AccountIndex::new([1; 32], Shape::default()),
    );
    let size: usize = CHANGING.files.iter().map(|(_, bytes)| bytes.len()).sum();
    for (number, id, share) in [
        (1, "busy1", 9),
        (4, "rare0", 2),
        (5, "rare1", 2),
        (6, "late", 1),
    ] {
        let states = states(&CHANGING.leaves, id);
        let balance = |seqno: usize| match states[seqno] {
            Past::Open { balance, .. } => balance,
            _ => 0,
        };
        for (first, last, limit) in [(1, states.len() - 1, 10_000), (7001, 30_500, 1000)] {
            let moves = (first..=last).filter(|seqno| balance(seqno - 1) != balance(*seqno));
            let due = Vec::from_iter(moves.map(|seqno| CHANGING.leaves[seqno - 1].clone()));
            let (mut found, mut next) = (Vec::new(), Some(Seqno(first as u64)));
            disk.take_bytes_read();
            while let Some(from) = next {
                let subject = Some((&index, Subject::Movements(id, number)));
                let page = history
                    .search(from..=Seqno(last as u64), (limit, false), subject, |_| true)
                    .unwrap();
                found.extend(page.leaves);
                next = page.next;
            }
            let read = disk.take_bytes_read() as usize;
            assert!(found == due, "{id} from {first}");
            assert!(read < size * share / 4, "{id}: {read} of {size} bytes");
        }
    }
}

#[test]
fn changes_are_sought_only_where_a_delta_may_have_one() {
    let disk = CHANGING.disk(|_| true);
    let history = CHANGING.history(&disk, None);
    let index = AccountIndex::new([1; 32], Shape::default());
    let (mut found, mut next) = (Vec::new(), Some(Seqno(1)));
    while let Some(from) = next {
        let (seqnos, subject) = (from..=history.seqno(), Some((&index, Subject::Changes)));
        let page = history
            .search(seqnos, (5, false), subject, |_| true)
            .unwrap();
        found.extend(page.leaves);
        next = page.next;
    }
    let due = (CHANGING.leaves.iter()).filter(|leaf| kedge_books::is_change(leaf));
    assert!(found.len() > 15 && found.iter().eq(due));
    let size: usize = CHANGING.files.iter().map(|(_, bytes)| bytes.len()).sum();
    let read = disk.take_bytes_read() as usize;
    assert!(read < size * 3 / 4, "{read} of {size} bytes");
}
