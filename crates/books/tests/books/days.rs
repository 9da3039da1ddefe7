//! A business day closes once, at its end, with what its transactions add up to.

use std::collections::BTreeMap;

use bytes::Bytes;
use kedge_books::*;
use kedge_trust::{Epoch, Format, Seqno, Time};

use crate::harness::*;
use crate::holds::seeded::Run;

const BERLIN: &str = "CET-1CEST,M3.5.0,M10.5.0/3";

fn time(text: &str) -> Time {
    text.parse().unwrap()
}

fn date(text: &str) -> Date {
    text.parse().unwrap()
}

fn rule(minute: u16, posix: &str) -> DayRule {
    let (zone, posix) = ("somewhere".into(), posix.into());
    DayRule {
        minute,
        zone,
        posix,
    }
}

/// [`Leader::small`] in format 5, at noon on 2027-03-01.
fn small() -> Leader {
    let mut leader = Leader::empty_in(Format::V5);
    let (ledger, key) = (signer().ledger, signer().key.public());
    let banks = vec![add_bank("north", 1), add_bank("south", 2)];
    leader.execute_at(
        Time::UNSET,
        &[Request::Genesis { ledger, key }, Request::Changes(banks)],
    );
    leader.commit_oldest();
    leader.time = time("2027-03-01T12:00:00Z");
    leader.ask(open([
        account("n1", "north", "EUR", 100),
        account("n2", "north", "EUR", 0),
        account("s1", "south", "EUR", 0),
    ]));
    leader
}

fn at(leader: &mut Leader, now: &str, requests: &[Request]) -> Block {
    let (block, _) = leader.execute_at(time(now), requests);
    leader.commit_oldest();
    block
}

fn change(leader: &mut Leader, change: Change) -> Result<(), String> {
    match leader.ask(Request::Changes(vec![change])) {
        Reply::Changes(result) => result,
        other => panic!("{other:?}"),
    }
}

fn today(leader: &Leader) -> (Date, Time) {
    leader.executor.committed().day().unwrap()
}

fn leaves(leader: &Leader) -> Vec<Bytes> {
    leader.blocks.iter().flat_map(Block::leaves).collect()
}

/// As a node answers, from where the state says that it lies.
fn closing(leader: &Leader, date: Date, bank: Option<&str>) -> Option<ClosedDay> {
    let place = leader.executor.committed().closing_of(date)?;
    let mut own = leaves(leader)[place.start().index() as usize..place.end().0 as usize].to_vec();
    own.retain(|leaf| closes_for(leaf, bank).is_some_and(|it| it.date == date));
    Some(ClosedDay::of(&own).unwrap())
}

/// The positions for the seqnos `first..=last`, from nothing but accounts and payments.
fn added_up(all: &[Transaction], first: Seqno, last: Seqno) -> Vec<Position> {
    let (mut owners, mut books) = (BTreeMap::new(), BTreeMap::new());
    for transaction in &all[..last.0 as usize] {
        if let Detail::Account(NewAccount {
            id, bank, currency, ..
        }) = &transaction.detail
        {
            owners.insert(id, (bank, currency));
            books.entry((bank, currency)).or_insert(Position {
                bank: bank.clone(),
                currency: currency.clone(),
                opening: 0,
                paid: 0,
                received: 0,
                held: 0,
                closing: 0,
                with: Vec::new(),
            });
        }
        let Some(payment) = transaction
            .payment()
            .filter(|it| it.outcome.reason().is_none())
        else {
            continue;
        };
        let (payer, payee, amount) = (owners[&payment.from], owners[&payment.to], payment.amount);
        let held = &mut books.get_mut(&payer).unwrap().held;
        *held += u128::from(amount) * u128::from(payment.outcome == Outcome::Held);
        *held -= u128::from(amount) * u128::from(payment.held_at.is_some());
        if payment.outcome != Outcome::Settled || payer == payee || amount == 0 {
            continue;
        }
        for (own, other, paid, received) in [(payer, payee, amount, 0), (payee, payer, 0, amount)] {
            let (book, gain) = (
                books.get_mut(&own).unwrap(),
                i128::from(received) - i128::from(paid),
            );
            book.closing += gain;
            if transaction.seqno < first {
                book.opening += gain;
                continue;
            }
            let place = book.with.partition_point(|it| it.bank < *other.0);
            if book.with.get(place).is_none_or(|it| it.bank != *other.0) {
                let (bank, paid, received) = (other.0.clone(), 0, 0);
                book.with.insert(
                    place,
                    Totals {
                        bank,
                        paid,
                        received,
                    },
                );
            }
            book.paid += u128::from(paid);
            book.received += u128::from(received);
            book.with[place].paid += u128::from(paid);
            book.with[place].received += u128::from(received);
        }
    }
    books.into_values().collect()
}

/// Checks each closing against the transactions, and gives them all.
fn checked_closings(leader: &Leader) -> Vec<ClosedDay> {
    let all = Vec::from_iter(
        leaves(leader)
            .iter()
            .map(|it| Transaction::decode(it).unwrap()),
    );
    let ends = Vec::from_iter(all.iter().filter_map(|it| match it.detail {
        Detail::DayClosed(day) => Some(day),
        _ => None,
    }));
    for [one, next] in ends.array_windows() {
        assert!(one.date < one.next);
        assert_eq!((one.next, one.last.next()), (next.date, next.first));
    }
    let check = |end: &DayClosed| {
        let day = closing(leader, end.date, None).unwrap();
        assert_eq!(
            day.positions,
            added_up(&all, end.first, end.last),
            "{end:?}"
        );
        day
    };
    ends.iter().map(check).collect()
}

#[test]
fn every_closing_is_what_the_transactions_add_up_to() {
    let days = (0..40).flat_map(|seed| checked_closings(&Run::with_days(seed, 300).leader));
    let positions = Vec::from_iter(days.flat_map(|day| day.positions));
    let count = |is_so: fn(&Position) -> bool| positions.iter().filter(|it| is_so(it)).count();
    assert!(count(|it| it.held > 0 && it.with.len() == 2 && it.opening != 0) > 50);
    assert!(count(|it| it.paid > u64::MAX.into()) > 0);
}

#[test]
fn a_message_is_in_no_closing() {
    let days = (0..8).flat_map(|seed| checked_closings(&Run::with_messages(seed, 300).leader));
    assert!(days.count() > 0);
}

#[test]
fn the_first_block_past_the_end_begins_with_the_closing_and_its_payments_are_tomorrows() {
    let mut leader = small();
    let send = |sequence, to| [pay("north", "c", sequence, &[payment("n1", to, 7)])];
    assert_eq!(
        today(&leader),
        (date("2027-03-01"), time("2027-03-02T00:00:00Z"))
    );
    at(&mut leader, "2027-03-01T13:00:00Z", &send(1, "n2"));
    let last = at(&mut leader, "2027-03-01T23:59:59.999Z", &send(2, "s1")).last();
    assert_eq!(closing(&leader, date("2027-03-01"), None), None);
    assert_eq!(
        at(&mut leader, "2027-03-02T00:00:00Z", &send(3, "s1")).count,
        4
    );
    assert_eq!(at(&mut leader, "2027-03-02T00:00:01Z", &[]).count, 0);

    let own = closing(&leader, date("2027-03-01"), Some("south")).unwrap();
    let expected = serde_json::json!({
        "date": "2027-03-01", "first": 1, "last": last, "positions": [{
            "bank": "south", "currency": "EUR", "opening": 0, "paid": 0, "received": 7, "held": 0,
            "closing": 7, "with": [{"bank": "north", "paid": 0, "received": 7}],
        }],
    });
    assert_eq!(serde_json::json!(own), expected);
}

#[test]
fn the_open_days_positions_have_only_what_is_committed() {
    let mut leader = small();
    let now = |leader: &Leader| {
        let positions = leader.executor.committed().day_totals().positions();
        Vec::from_iter(
            positions
                .iter()
                .map(|it| (it.paid, it.received, it.closing)),
        )
    };
    leader.execute(&[pay("north", "c", 1, &[payment("n1", "s1", 7)])]);
    assert_eq!(now(&leader), [(0, 0, 0), (0, 0, 0)]);
    leader.commit_oldest();
    assert_eq!(now(&leader), [(7, 0, -7), (0, 7, 7)]);
}

#[test]
fn an_outage_gives_one_closing_and_an_opening_none() {
    let mut leader = small();
    let opening = [leader.recovery(Epoch(1), false)];
    assert_eq!(at(&mut leader, "2027-06-10T09:00:00Z", &opening).count, 1);
    leader.execute(&[]);
    assert_eq!(today(&leader).0, date("2027-03-01"));
    leader.executor.rollback();
    leader.commit(&[]);
    leader.commit(&[]);
    assert_eq!(today(&leader).0, date("2027-06-10"));
    assert_eq!(checked_closings(&leader).len(), 1);
    assert_eq!(closing(&leader, date("2027-03-02"), None), None);
    assert_eq!(leader.follower().digest(), leader.executor.digest());
}

#[test]
fn a_block_whose_closing_is_missing_early_or_false_is_not_replayed() {
    let before = small();
    let (send, midnight) = (
        [pay("north", "c", 1, &[payment("n1", "s1", 7)])],
        "2027-03-02T00:00:00Z",
    );
    let redated = |made, claimed| {
        let mut block = at(&mut before.clone(), made, &send);
        block.stamp.as_mut().unwrap().time = time(claimed);
        block
    };
    let mut forged = vec![
        redated("2027-03-01T23:00:00Z", midnight),
        redated(midnight, "2027-03-01T23:00:00Z"),
        redated(midnight, "2027-03-03T00:00:00Z"),
    ];
    let honest = redated(midnight, midnight);
    for record in honest.records().filter(|it| is_closing(it)) {
        let start = record.as_ptr().addr() - honest.records.as_ptr().addr();
        for place in start + kedge_trust::leaf::HEADER_LEN..start + record.len() {
            let mut records = honest.records.to_vec();
            records[place] ^= 1;
            forged.push(Block {
                records: records.into(),
                ..honest.clone()
            });
        }
    }
    for block in forged {
        let (mut follower, mut end) = (
            before.follower(),
            before.executor.state().frontier().clone(),
        );
        block.hashed().grow(&mut end);
        let in_order = follower.replay(&block).unwrap_err();
        assert!(in_order.to_string().contains("closing"), "{in_order}");
        assert_eq!(follower.digest(), before.clone().executor.digest());
        assert_eq!(follower.replay_hashed(&[block], end), Err(in_order));
    }
}

#[test]
fn an_end_can_be_put_off_by_a_day_and_is_brought_on_only_by_closing() {
    let (mut leader, first) = (small(), date("2027-03-01"));
    let postpone = |date, until| Change::PostponeDay {
        date,
        until: time(until),
    };
    change(&mut leader, postpone(first, "2027-03-02T02:00:00Z")).unwrap();
    change(&mut leader, postpone(first, "2027-03-02T02:00:00Z")).unwrap();
    for (date, until, why) in [
        (first, "2027-03-02T01:00:00Z", "sooner"),
        (first, "2027-03-03T00:00:00.001Z", "a day at most"),
        (first.next(), "2027-03-03T01:00:00Z", "the business date is"),
    ] {
        assert!(
            change(&mut leader, postpone(date, until))
                .unwrap_err()
                .contains(why)
        );
    }
    assert_eq!(at(&mut leader, "2027-03-02T01:59:00Z", &[]).count, 0);
    at(&mut leader, "2027-03-02T02:00:00Z", &[]);
    assert_eq!(today(&leader), (first.next(), time("2027-03-03T00:00:00Z")));

    change(
        &mut leader,
        Change::CloseDay {
            date: first.next().next(),
        },
    )
    .unwrap_err();
    for _ in 0..3 {
        change(&mut leader, Change::CloseDay { date: first.next() }).unwrap();
    }
    assert_eq!(
        today(&leader),
        (date("2027-03-03"), time("2027-03-04T00:00:00Z"))
    );
    assert_eq!(checked_closings(&leader).len(), 2);
}

#[test]
fn one_operator_of_two_may_only_put_an_end_off() {
    let (mut leader, date) = (small(), date("2027-03-01"));
    let operators = [3, 4].map(|number| Change::AddOperator { key: key(number) });
    leader.ask(Request::Changes(
        [&operators[..], &[Change::OperatorsNeeded(2)]].concat(),
    ));
    for guarded in [Change::CloseDay { date }, Change::DayEnds(rule(1, "UTC0"))] {
        assert!(
            change(&mut leader, guarded)
                .unwrap_err()
                .contains("must approve")
        );
    }
    let until = time("2027-03-02T01:00:00Z");
    change(&mut leader, Change::PostponeDay { date, until }).unwrap();
    assert_eq!(today(&leader), (date, until));
}

#[test]
fn a_new_rule_holds_for_today_too() {
    let mut leader = small();
    change(&mut leader, Change::DayEnds(rule(18 * 60, BERLIN))).unwrap();
    assert_eq!(
        today(&leader),
        (date("2027-03-01"), time("2027-03-01T17:00:00Z"))
    );
    change(&mut leader, Change::DayEnds(rule(6 * 60, BERLIN))).unwrap();
    leader.commit(&[]);
    assert_eq!(
        today(&leader),
        (date("2027-03-02"), time("2027-03-02T05:00:00Z"))
    );
    for wrong in [
        rule(0, BERLIN),
        rule(1441, BERLIN),
        rule(1, "Europe/Berlin"),
    ] {
        change(&mut leader, Change::DayEnds(wrong)).unwrap_err();
    }
}

#[test]
fn each_date_ends_once_through_changes_of_summer_time() {
    for (minute, posix, day, end) in [
        (18 * 60, BERLIN, "2027-03-27", "2027-03-27T17:00:00Z"),
        (18 * 60, BERLIN, "2027-03-28", "2027-03-28T16:00:00Z"),
        // The clock skips 02:30 in March, and reads it twice in October.
        (150, BERLIN, "2027-03-28", "2027-03-28T01:00:00Z"),
        (150, BERLIN, "2027-10-31", "2027-10-31T00:30:00Z"),
        (
            1440,
            "<-04>4<-03>,M9.1.6/24,M4.1.6/24",
            "2027-09-04",
            "2027-09-05T04:00:00Z",
        ),
        (1, "<+14>-14", "2027-01-01", "2026-12-31T10:01:00Z"),
        (1440, "<-12>12", "2027-01-01", "2027-01-02T12:00:00Z"),
    ] {
        let (rule, day, end) = (rule(minute, posix), date(day), time(end));
        assert_eq!(rule.end_of(day), end, "{rule:?}");
        assert_eq!(rule.date_at(Time::from_millis(end.millis() - 1)), day);
        assert_eq!(rule.date_at(end), day.next());
    }
}

#[test]
fn a_leap_to_the_end_of_time_closes_one_day() {
    let mut leader = small();
    for _ in 0..3 {
        leader.execute_at(Time::MAX, &[]);
        leader.commit_oldest();
    }
    assert_eq!(checked_closings(&leader).len(), 1);
    assert_eq!(leader.executor.next_closing(), None);
    for _ in 0..5 {
        let date = today(&leader).0;
        let is_closed = change(&mut leader, Change::CloseDay { date }).is_ok();
        leader.commit(&[]);
        assert_eq!(today(&leader).0 > date, is_closed);
    }
    assert_eq!(today(&leader).0, date("9999-12-31"));
}

#[test]
fn a_closing_too_large_for_a_block_goes_on_in_the_next_while_payments_flow() {
    let mut leader = small();
    let names = Vec::from_iter((0..300).map(|number| format!("{number:064}")));
    let add = |name: &String| Change::AddBank {
        name: name.clone(),
        key: kedge_trust::Fingerprint(kedge_trust::Hash::sha256(name.as_bytes()).0),
    };
    leader.ask(Request::Changes(names.iter().map(add).collect()));
    leader.ask(open(
        names.iter().map(|name| account(name, name, "EUR", 1000)),
    ));
    for payer in &names[..30] {
        let payments = Vec::from_iter(names.iter().map(|payee| payment(payer, payee, 1)));
        leader.ask(pay(payer, "c", 1, &payments));
    }
    leader.time = time("2027-03-02T00:00:00Z");
    let mut blocks = 0;
    while closing(&leader, date("2027-03-01"), None).is_none() {
        blocks += 1;
        leader.ask(pay("north", "c", blocks, &[payment("n1", "s1", 1)]));
        assert_eq!(leader.balance("s1"), blocks as i64);
        let (state, proof) = (
            leader.executor.state().clone(),
            proven(&leader.shadow.cut().1),
        );
        let loaded = Unverified::from_pieces(pieces(&state), state.frontier().clone());
        leader.executor = Executor::new(loaded.unwrap().verify(&proof).unwrap());
    }
    assert!(blocks > 1);
    at(&mut leader, "2027-03-03T00:00:00Z", &[]);
    assert_eq!(checked_closings(&leader).len(), 2);
    assert_eq!(leader.follower().digest(), leader.executor.digest());

    let mut own = leaves(&leader);
    own.retain(|it| {
        closes_for(it, Some(&names[0])).is_some_and(|it| it.date == date("2027-03-01"))
    });
    assert_eq!(ClosedDay::of(&own).unwrap().positions[0].with.len(), 299);
    for left_out in 0..own.len() {
        ClosedDay::of(&[&own[..left_out], &own[left_out + 1..]].concat()).unwrap_err();
    }
}
