//! What the random runs are too small for, or leave to chance.

use kedge_books::limits::*;
use kedge_books::*;
use kedge_trust::{Epoch, Format, Time};

use super::*;
use crate::harness::*;
use crate::ids::{ask, cancel, fates, looked_up, small};

fn outcomes(fates: Vec<Fate>) -> Vec<Result<Outcome, Reason>> {
    Vec::from_iter(fates.into_iter().map(|fate| match fate {
        Fate::New(placed) | Fate::Repeated(placed) => Ok(placed.outcome.unwrap()),
        Fate::Refused(why) => Err(why),
    }))
}

fn outcome(leader: &mut Leader, request: Request) -> Result<Outcome, Reason> {
    outcomes(ask(leader, request))[0]
}

fn hold(id: &str, ms: u32) -> Request {
    request(
        "north",
        &[held(with_id(id, "n1", "s1", 40), ms, None)],
        false,
    )
}

fn confirm(id: &str) -> Request {
    decide("south", &[decision("north", id, true)], false)
}

#[test]
fn exactly_at_its_deadline_is_too_late_and_a_repeated_confirmation_never_reads_as_expired() {
    let leader = &mut small(Format::V4);
    for (id, ms, ending) in [("a", 1001, Outcome::Settled), ("b", 1000, Outcome::Expired)] {
        assert_eq!(outcome(leader, hold(id, ms)), Ok(Outcome::Held));
        assert_eq!(
            outcomes(fates(&leader.ask(confirm(id)))),
            [Ok(ending)],
            "with no look-up"
        );
        leader.executor = leader.follower();
        assert!(matches!(leader.ask(confirm(id)), Reply::LookAgain(_)));
        for again in [confirm(id), hold(id, ms), cancel(id)] {
            assert_eq!(outcome(leader, again), Ok(ending));
        }
    }
    assert_eq!(leader.balance("s1"), 40);
}

#[test]
fn after_a_loss_a_hold_waits_for_its_decider_or_the_operators() {
    let (epoch, bank) = (Epoch(1), "south".into());
    for word in [
        Change::AcknowledgeLoss { bank, epoch },
        Change::ReleaseHolds { epoch },
    ] {
        let leader = &mut small(Format::V4);
        ask(leader, hold("a", 2500));
        leader.ask(leader.recovery(epoch, true));
        ask(leader, hold("b", 500));
        let payers = Change::AcknowledgeLoss {
            bank: "north".into(),
            epoch,
        };
        leader.commit(&[Request::Changes(vec![payers]), Request::Expire]);
        assert_eq!(leader.executor.next_expiry(), None);
        assert_eq!(outcome(leader, cancel("a")), Ok(Outcome::Held));
        assert_eq!(outcome(leader, confirm("a")), Err(Reason::Unreconciled));
        let again = Decision {
            was_settled: true,
            ..decision("north", "a", true)
        };
        let again = decide("south", &[again], false);
        assert_eq!(outcome(leader, again), Ok(Outcome::Settled));
        leader.commit(&[Request::Changes(vec![word]), Request::Expire]);
        assert_eq!(outcome(leader, hold("b", 500)), Ok(Outcome::Expired));
    }
}

#[test]
fn a_loss_from_before_format_4_keeps_no_hold_from_expiring() {
    let leader = &mut small(Format::V3);
    let recovery = leader.recovery(Epoch(1), true);
    let Request::Endorsement(link) = recovery.clone() else {
        unreachable!()
    };
    leader.ask(recovery);
    leader.ask(Request::Upgrade(Format::V4, vec![link]));
    assert_eq!(leader.follower().digest(), leader.executor.digest());
    assert_eq!(
        leader.shadow.clone().cut().1.state,
        leader.executor.digest()
    );
    ask(leader, hold("a", 500));
    assert_eq!(outcome(leader, confirm("a")), Ok(Outcome::Expired));
}

#[test]
fn a_cycle_settles_by_its_net_though_no_member_could_alone_but_holds_reserve_gross() {
    let leader = &mut small(Format::V4);
    let legs = [
        ("a", "n2", "n1"),
        ("b", "n2", "n1"),
        ("c", "n1", "n2"),
        ("d", "n1", "n2"),
    ];
    let mut cycle = legs.map(|(id, from, to)| with_id(id, from, to, MAX_AMOUNT));
    let holds = request("north", &cycle.clone().map(|it| held(it, 9000, None)), true);
    let rejected =
        [Reason::InsufficientFunds, Reason::GroupFailed].map(|why| Ok(Outcome::Rejected(why)));
    assert_eq!(outcomes(ask(&mut leader.clone(), holds))[..2], rejected);
    // In this order the balances after the second member would not fit.
    let rejected = [Reason::Overflow, Reason::GroupFailed].map(|why| Ok(Outcome::Rejected(why)));
    let wide = request("north", &cycle, true);
    assert_eq!(outcomes(ask(&mut leader.clone(), wide))[..2], rejected);
    cycle.swap(1, 2);
    assert_eq!(
        outcomes(ask(leader, request("north", &cycle, true))),
        [Ok(Outcome::Settled); 4]
    );
    assert_eq!((leader.balance("n1"), leader.balance("n2")), (0, 0));
    assert_eq!(leader.follower().digest(), leader.executor.digest());
}

#[test]
fn an_atomic_request_on_a_channel_gets_the_same_answer_again() {
    let leader = &mut small(Format::V4);
    ask(
        leader,
        request("north", &[with_id("used", "n1", "s1", 1)], false),
    );
    let unnamed = [payment("n1", "s1", 1), payment("n2", "s1", 1)];
    let named = [
        with_id("new", "n1", "s1", 1),
        with_id("used", "n1", "s1", 1),
    ];
    let rejected =
        [Reason::GroupFailed, Reason::InsufficientFunds].map(|why| Ok(Outcome::Rejected(why)));
    let refused = [Reason::GroupFailed, Reason::IdConflict].map(Err);
    for (sequence, payments, expected) in [(1, unnamed, rejected), (2, named, refused)] {
        let batch = Batch::atomic(
            "north",
            Some(("c", sequence)),
            payments.iter().map(Payment::borrowed),
        );
        for _ in 0..2 {
            let told =
                match leader.ask(looked_up(leader, Request::Payments(batch.clone().unwrap()))) {
                    Reply::Payments { outcomes, .. } => outcomes.into_iter().map(Ok).collect(),
                    reply => outcomes(fates(&reply)),
                };
            assert_eq!(told, expected);
        }
    }
    assert_eq!(leader.follower().digest(), leader.executor.digest());
}

#[test]
fn a_bank_has_a_bounded_number_and_size_of_open_holds_and_they_expire_in_bounded_batches() {
    for reference in [String::new(), "r".repeat(MAX_REFERENCE_BYTES)] {
        let (leader, mut count) = (&mut small(Format::V4), 0);
        leader.ask(open([
            account("n3", "north", "EUR", MAX_AMOUNT),
            account("s2", "south", "EUR", 1),
        ]));
        let one = |number: usize| Payment {
            reference: reference.clone(),
            ..held(
                with_id(&format!("{number:06}"), "n3", "s1", 1),
                100_000,
                None,
            )
        };
        let last = loop {
            let batch = Vec::from_iter((count..count + MAX_ITEMS).map(one));
            let told = outcomes(fates(
                &leader.ask(request("north", &batch, false).with_ids_unchecked()),
            ));
            count += told.iter().filter(|it| **it == Ok(Outcome::Held)).count();
            if told[MAX_ITEMS - 1] != Ok(Outcome::Held) {
                break told[MAX_ITEMS - 1];
            }
        };
        assert_eq!(last, Ok(Outcome::Rejected(Reason::TooManyHolds)));
        let others = request(
            "south",
            &[held(with_id("s", "s2", "n3", 1), MAX_HOLD_MILLIS, None)],
            false,
        );
        assert_eq!(
            outcomes(fates(&leader.ask(others.with_ids_unchecked()))),
            [Ok(Outcome::Held)]
        );

        leader.time = Time::from_millis(leader.time.millis() + 100_000);
        let again = request("north", &[one(999_999)], false).with_ids_unchecked();
        assert_eq!(leader.ask(again.clone()), Reply::AfterExpiries);
        let ample = request("north", &[with_id("ample", "n3", "s1", 1)], false);
        let told = fates(&leader.ask(ample.with_ids_unchecked()));
        assert_eq!(outcomes(told), [Ok(Outcome::Settled)]);
        for left in (1..=count).rev().step_by(MAX_EXPIRIES) {
            assert!(leader.executor.is_expiry_due(leader.time));
            leader.execute_at(leader.time, &[Request::Expire]);
            assert!(!leader.executor.is_expiry_due(leader.time));
            leader.commit_oldest();
            assert_eq!(
                leader.blocks.last().unwrap().count as usize,
                left.min(MAX_EXPIRIES)
            );
        }
        let ending = leader.blocks.last().unwrap().records().next().unwrap();
        assert_eq!(
            count,
            MAX_OPEN_HOLDS.min(MAX_OPEN_HOLD_BYTES / kedge_trust::leaf::body(ending).len())
        );
        assert_eq!(leader.executor.committed().account("n3").unwrap().held, 0);
        assert_eq!(outcomes(fates(&leader.ask(again))), [Ok(Outcome::Held)]);
    }
}

#[test]
fn a_request_outside_the_limits_is_refused_with_the_fields_name() {
    let good = with_id("a", "n1", "s1", 1);
    let attached = |bytes| Payment {
        attachment: Some(Attachment(vec![0; bytes])),
        ..with_id("b", "n1", "s1", 1)
    };
    let batch = |second: Payment| {
        Batch::atomic(
            "north",
            Some(("c", 1)),
            [good.borrowed(), second.borrowed()].into_iter(),
        )
    };
    assert!(batch(held(attached(MAX_ATTACHMENT_BYTES), MAX_HOLD_MILLIS, None)).is_ok());
    for (bad, complaint) in [
        (
            held(attached(0), 0, None),
            "hold.ms must be from 1 to 86400000",
        ),
        (held(attached(0), MAX_HOLD_MILLIS + 1, None), "hold.ms must"),
        (held(attached(0), 1, Some("")), "hold.decider must"),
        (
            returning(attached(0), &"x".repeat(300), "a"),
            "returns.bank must",
        ),
        (
            attached(MAX_ATTACHMENT_BYTES + 1),
            "attachment must be at most 8192",
        ),
        (good.clone(), "id is in this atomic request twice"),
        (payment("n1", "s1", 1), "id must be given to every payment"),
    ] {
        let found = batch(bad).unwrap_err().to_string();
        assert!(
            found.starts_with(&format!("payments[1].{complaint}")),
            "{found}"
        );
    }
    assert!(Batch::new("north", "c", 1, &[held(payment("n1", "s1", 1), 1, None)]).is_err());
    assert!(Request::decisions("south", vec![decision("north", "a", true); 2], true).is_err());
}

#[test]
fn a_message_needs_format_5_and_no_funds_and_is_all_that_may_have_no_amount() {
    let sent = message(with_id("m", "s1", "n1", 1));
    let send = || request("south", std::slice::from_ref(&sent), false);
    let early = &mut small(Format::V4);
    let refused = early.ask(looked_up(early, send()));
    assert!(matches!(refused, Reply::Changes(Err(_))), "{refused:?}");

    let leader = &mut small(Format::V5);
    assert_eq!(outcome(leader, send()), Ok(Outcome::Settled));
    assert_eq!((leader.balance("s1"), leader.balance("n1")), (0, 0));
    assert_eq!(leader.follower().digest(), leader.executor.digest());

    let others = [
        with_id("m", "s1", "n1", 0),
        held(sent.clone(), 1, None),
        returning(sent.clone(), "north", "a"),
    ];
    assert!(others.iter().all(|it| it.borrowed().check().is_err()));
}

#[test]
fn a_follower_takes_an_amount_of_0_only_in_a_message_of_format_5() {
    const AMOUNT: u64 = 0x17;
    let plain = with_id("m", "n1", "s1", AMOUNT);
    let attached = Payment {
        amount: AMOUNT,
        ..message(plain.clone())
    };
    for (format, payment, is_taken) in [
        (Format::V5, attached.clone(), true),
        (Format::V4, attached.clone(), false),
        (Format::V5, plain, false),
        (Format::V5, held(attached, 1000, None), false),
    ] {
        let leader = &mut small(format);
        let mut follower = leader.follower();
        let (mut block, _) =
            leader.execute(&[looked_up(leader, request("north", &[payment], false))]);
        let mut records = block.records.to_vec();
        let at = records.windows(8).position(|it| it == AMOUNT.to_le_bytes());
        records[at.unwrap()] = 0;
        block.records = records.into();
        let end = leader.executor.state().frontier().clone();
        assert_eq!(follower.replay_hashed(&[block], end).is_ok(), is_taken);
    }
}
