//! An id pays once, whatever the requests, blocks and rollbacks that bring it.

use std::sync::Arc;

use kedge_books::*;
use kedge_trust::{Format, Seqno, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::*;

pub fn named(id: &str, amount: u64) -> Payment {
    Payment {
        id: Some(id.parse().unwrap()),
        ..payment("n1", "s1", amount)
    }
}

pub fn send(payments: &[Payment]) -> Request {
    Request::Payments(Batch::on("north", None, payments.iter().map(Payment::borrowed)).unwrap())
}

pub fn cancel(id: &str) -> Request {
    Request::cancel("north", id.parse().unwrap())
}

/// `request`, with its ids looked up in all that `leader` has committed.
pub fn looked_up(leader: &Leader, request: Request) -> Request {
    let mut lookup = request.lookup();
    (lookup.through, lookup.remembers_all) = (leader.executor.committed().seqno(), true);
    for claim in &mut lookup.claims {
        let mut leaves = leader.blocks.iter().flat_map(Block::leaves);
        let used = leaves.find(|leaf| IdEntry::in_leaf(leaf).any(|id| id.key() == claim.key));
        used.into_iter().for_each(|leaf| claim.found(leaf));
    }
    request.looked_up(Arc::new(lookup))
}

pub fn small(format: Format) -> Leader {
    let mut leader = Leader::small();
    leader.ask(Request::Upgrade(format, Vec::new()));
    leader
}

pub fn fates(reply: &Reply) -> Vec<Fate> {
    match reply {
        Reply::Fates(fates) => fates.clone(),
        other => panic!("{other:?}"),
    }
}

pub fn ask(leader: &mut Leader, request: Request) -> Vec<Fate> {
    fates(&leader.ask(looked_up(leader, request)))
}

fn repeated(first: Fate) -> Fate {
    match first {
        Fate::New(placed) => Fate::Repeated(placed),
        other => panic!("{other:?} is not new"),
    }
}

const CONFLICT: Fate = Fate::Refused(Reason::IdConflict);
const FUTURE: Fate = Fate::Refused(Reason::IdFromTheFuture);

#[test]
fn a_repeat_gets_the_first_result_and_other_values_are_refused_and_neither_leaves_a_leaf() {
    let mut leader = small(Format::V4);
    let first = ask(&mut leader, send(&[named("a", 7), named("too much", 500)]));
    let tip = leader.executor.tip();
    let again = ask(
        &mut leader,
        send(&[named("too much", 500), named("a", 8), named("a", 7)]),
    );
    assert_eq!(again, [repeated(first[1]), CONFLICT, repeated(first[0])]);
    assert_eq!((leader.executor.tip(), leader.balance("s1")), (tip, 7));
}

#[test]
fn a_slow_look_up_is_checked_against_the_blocks_made_meanwhile_and_a_rollback_frees_their_ids() {
    let mut leader = small(Format::V4);
    let request = [looked_up(&leader, send(&[named("a", 7)]))];
    let first = fates(&leader.execute(&request).1[0])[0];
    assert_eq!(fates(&leader.execute(&request).1[0]), [repeated(first)]);
    (0..2).for_each(|_| leader.executor.rollback());
    assert!(matches!(
        fates(&leader.commit(&request)[0])[..],
        [Fate::New(_)]
    ));
    assert_eq!(leader.balance("s1"), 7);
}

#[test]
fn a_look_up_that_leaves_a_gap_pays_nothing() {
    let mut leader = small(Format::V4);
    let request = send(&[named("a", 7)]);
    let early = looked_up(&leader, request.clone());
    assert_eq!(leader.ask(request.clone()), Reply::LookAgain(Seqno(0)));
    ask(&mut leader, request);
    let mut successor = leader.clone();
    successor.executor = leader.follower();
    assert_eq!(
        successor.ask(early.clone()),
        Reply::LookAgain(leader.executor.tip())
    );
    // The first leader forgets too, once enough has followed.
    for round in 0..16 {
        let many = send(&Vec::from_iter(
            (0..8192).map(|n| named(&format!("{round}-{n}"), 999)),
        ));
        let lookup = Lookup {
            through: leader.executor.tip(),
            ..many.lookup()
        };
        leader.ask(many.looked_up(Arc::new(lookup)));
    }
    assert!(matches!(leader.ask(early), Reply::LookAgain(_)));
    assert_eq!(leader.balance("s1"), 7);
}

#[test]
fn a_cancellation_and_its_payment_have_one_winner() {
    let mut leader = small(Format::V4);
    let requests = [
        send(&[named("a", 7)]),
        cancel("a"),
        cancel("b"),
        send(&[named("b", 7)]),
    ];
    let replies = leader.commit(&requests.map(|request| looked_up(&leader, request)));
    let all = Vec::from_iter(replies.iter().flat_map(fates));
    assert_eq!([all[1], all[3]], [all[0], all[2]].map(repeated));
    assert!(matches!(
        all[3],
        Fate::Repeated(Placed { outcome: None, .. })
    ));
    assert_eq!(leader.balance("s1"), 7);
}

#[test]
fn an_id_from_the_future_is_refused_until_its_time_has_nearly_come() {
    let mut leader = small(Format::V4);
    let date = Time::from_millis(leader.time.millis() + ID_SKEW_MILLIS + 3000);
    let id = PaymentId::v7(date, [0xab; 10]).to_string();
    assert_eq!(ask(&mut leader, send(&[named(&id, 7)])), [FUTURE]);
    assert_eq!(ask(&mut leader, cancel(&id)), [FUTURE]);
    let first = ask(&mut leader, send(&[named(&id, 7)]))[0];
    assert_eq!(
        ask(&mut leader, send(&[named(&id.to_uppercase(), 7)])),
        [repeated(first)]
    );
    let last = "ffffffff-ffff-7fff-bfff-ffffffffffff";
    assert_eq!(ask(&mut leader, send(&[named(last, 7)])), [FUTURE]);
}

#[test]
fn ids_differ_by_case_and_by_bank() {
    let mut leader = small(Format::V4);
    let mut all = ask(
        &mut leader,
        send(&[named("a", 1), named("A", 1), named("a ", 1)]),
    );
    all.extend(ask(
        &mut leader,
        Request::cancel("south", "a".parse().unwrap()),
    ));
    assert!(
        all.iter().all(|fate| matches!(fate, Fate::New(_))),
        "{all:?}"
    );
}

#[test]
fn a_channel_takes_its_turns_whichever_of_its_payments_are_repeats() {
    let mut leader = small(Format::V4);
    let old = ask(&mut leader, send(&[named("a", 1)]))[0];
    let plain = payment("n1", "s1", 2);
    let mixed = [
        named("a", 1),
        plain.clone(),
        named("b", 4),
        named("b", 4),
        plain,
        named("a", 9),
    ];
    let first = ask(&mut leader, pay("north", "gw", 1, &mixed));
    let b = repeated(first[2]);
    let again = ask(&mut leader, pay("north", "gw", 1, &mixed));
    assert_eq!(again, [repeated(old), first[1], b, b, first[4], CONFLICT]);
    for sequence in [2, 2, 3] {
        assert_eq!(
            ask(&mut leader, pay("north", "gw", sequence, &[named("b", 4)])),
            [b]
        );
    }
    assert_eq!(leader.balance("s1"), 9);
}

#[test]
fn no_id_enters_an_earlier_format() {
    let mut leader = small(Format::V3);
    for request in [
        send(&[named("a", 1)]),
        cancel("a"),
        Request::IdRuns(Vec::new()),
    ] {
        assert!(matches!(
            leader.ask(request.with_ids_unchecked()),
            Reply::Changes(Err(_))
        ));
    }
    let mut newer = small(Format::V4);
    ask(&mut newer, cancel("a"));
    assert!(
        leader
            .follower()
            .replay(newer.blocks.last().unwrap())
            .is_err()
    );
}

#[test]
fn every_way_to_a_state_agrees_on_random_requests_and_no_id_is_used_twice() {
    for seed in 0..30 {
        let (mut rng, mut leader) = (StdRng::seed_from_u64(seed), small(Format::V4));
        let mut sequence = 0;
        for _ in 0..20 {
            let requests = Vec::from_iter((0..3).map(|_| {
                let mut payments =
                    Vec::from_iter((0..rng.random_range(1..4)).map(|_| {
                        named(&rng.random_range(0..60).to_string(), rng.random_range(2..4))
                    }));
                let request = match rng.random_range(0..5) {
                    0 => Request::cancel("north", payments[0].id.unwrap()),
                    1 | 2 => send(&payments),
                    kind => {
                        payments[0].id.take_if(|_| kind == 3);
                        sequence += 1;
                        pay("north", "gw", sequence, &payments)
                    }
                };
                looked_up(&leader, request)
            }));
            for reply in leader.commit(&requests) {
                assert!(
                    matches!(reply, Reply::Fates(_) | Reply::Payments { .. }),
                    "seed {seed}"
                );
            }
        }
        let records = leader.blocks.iter().flat_map(Block::records);
        let mut used = std::collections::HashSet::new();
        assert!(
            records
                .filter_map(BankId::in_leaf)
                .all(|id| used.insert(id.key())),
            "seed {seed}"
        );
        let end = leader.executor.state().frontier().clone();
        let (mut bulk, mut tallied) =
            (Executor::new(State::empty()), Executor::new(State::empty()));
        bulk.replay_hashed(&leader.blocks, end.clone()).unwrap();
        let mut tally = Tally::default();
        tally.add(&leader.blocks).unwrap();
        tallied.apply_tally(&tally.encode(), end).unwrap();
        let digests = [leader.follower(), bulk, tallied].map(|mut executor| executor.digest());
        assert_eq!(digests, [leader.executor.digest(); 3], "seed {seed}");
    }
}

/// Sends `request` as if the id "x" were forgotten.
fn ask_without_x(leader: &mut Leader, request: &Request) -> Reply {
    let (mut lookup, forgotten) = (request.lookup(), cancel("x").lookup().claims[0].key);
    lookup.through = leader.executor.committed().seqno();
    for claim in lookup.claims.iter_mut().filter(|it| it.key != forgotten) {
        let mut leaves = leader.blocks.iter().flat_map(Block::leaves);
        let used = leaves.find(|leaf| IdEntry::in_leaf(leaf).any(|id| id.key() == claim.key));
        used.into_iter().for_each(|leaf| claim.found(leaf));
    }
    leader.ask(request.clone().looked_up(Arc::new(lookup)))
}

#[test]
fn a_resend_gets_its_first_results_though_a_hold_had_barred_a_forgotten_id() {
    let held = |payment| Payment {
        hold: Some(Hold {
            ms: 3_600_000,
            decider: Some("north".into()),
        }),
        ..payment
    };
    let back = held(Payment {
        id: Some("back".parse().unwrap()),
        returns: Some(Box::new(PaymentName {
            bank: "north".into(),
            id: "x".parse().unwrap(),
        })),
        ..payment("s1", "n1", 5)
    });
    for case in 0..16 {
        let [is_return, is_atomic, has_ended, has_new_leader] =
            [1, 2, 4, 8].map(|it| case & it > 0);
        let mut leader = small(Format::V4);
        let (bank, id) = if is_return {
            ask(&mut leader, send(&[named("x", 5)]));
            let batch = Batch::on("south", None, [back.borrowed()].into_iter());
            ask(&mut leader, Request::Payments(batch.unwrap()));
            ("south", "back")
        } else {
            ask(&mut leader, send(&[held(named("x", 5))]));
            ("north", "x")
        };
        let payments = [held(named("x", 5)), named("y", 7)];
        let (turn, payments) = (Some(("gw", 1)), payments.iter().map(Payment::borrowed));
        let request = Request::Payments(match is_atomic {
            true => Batch::atomic("north", turn, payments).unwrap(),
            false => Batch::on("north", turn, payments).unwrap(),
        });
        let mut first = fates(&ask_without_x(&mut leader, &request));
        assert_eq!(first[0], CONFLICT, "case {case}");
        if has_ended {
            let release = Decision {
                bank: bank.into(),
                id: id.parse().unwrap(),
                confirm: false,
                was_settled: false,
            };
            let ended = ask(
                &mut leader,
                Request::decisions("north", vec![release], false).unwrap(),
            );
            assert!(matches!(ended[..], [Fate::New(_)]), "case {case}");
        }
        if has_new_leader {
            leader.executor = leader.follower();
        }
        let again = ask_without_x(&mut leader, &request);
        if has_ended && has_new_leader {
            assert!(
                matches!(again, Reply::Forgotten(_)),
                "case {case}: {again:?}"
            );
            continue;
        }
        if !is_atomic {
            first[1] = repeated(first[1]);
        }
        assert_eq!(fates(&again), first, "case {case}");
    }
}
