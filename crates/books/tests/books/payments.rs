//! The promises made to a bank about one request.

use kedge_books::limits::*;
use kedge_books::*;
use kedge_trust::{Format, Seqno};

use crate::harness::*;

fn outcomes(reply: Reply) -> Vec<Outcome> {
    match reply {
        Reply::Payments { outcomes, .. } => outcomes,
        other => panic!("{other:?}"),
    }
}

#[test]
fn each_payment_sees_the_balances_that_the_one_before_left() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let payments = [
            payment("n2", "s1", 1),
            payment("n1", "n2", 100),
            payment("n2", "s1", 60),
            payment("n1", "s1", 1),
        ];
        let broke = Outcome::Rejected(Reason::InsufficientFunds);
        assert_eq!(
            outcomes(leader.ask(pay("north", "gw", 1, &payments))),
            [broke, Outcome::Settled, Outcome::Settled, broke]
        );
        assert_eq!(
            ["n1", "n2", "s1"].map(|id| leader.balance(id)),
            [-100, 40, 60]
        );
    }
}

#[test]
fn a_repeated_request_gets_its_first_answer_and_moves_no_money() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let request = pay("north", "gw", 1, &[payment("n1", "s1", 70)]);
        let first = leader.ask(request.clone());
        assert_eq!(leader.ask(request), first);
        assert_eq!(
            (leader.balance("s1"), leader.executor.tip()),
            (70, Seqno(6))
        );
    }
}

#[test]
fn the_last_number_with_any_other_value_is_a_conflict() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let sent = payment("n1", "s1", 1);
        leader.ask(pay("north", "gw", 1, std::slice::from_ref(&sent)));
        let noted = Payment {
            reference: " ".into(),
            ..sent.clone()
        };
        for payments in [
            vec![noted],
            vec![payment("n1", "s1", 2)],
            vec![sent.clone(), sent],
        ] {
            assert_eq!(
                leader.ask(pay("north", "gw", 1, &payments)),
                Reply::SequenceConflict { expected: 2 }
            );
        }
    }
}

#[test]
fn a_bank_has_a_bounded_number_of_channels_of_its_own() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let on = |bank, channel: usize, sequence| {
            pay(
                bank,
                &channel.to_string(),
                sequence,
                &[payment("x", "y", 1)],
            )
        };
        let replies = leader.commit(
            &(0..=MAX_CHANNELS)
                .map(|channel| on("north", channel, 1))
                .collect::<Vec<_>>(),
        );
        assert_eq!(
            replies
                .iter()
                .position(|reply| *reply == Reply::TooManyChannels),
            Some(MAX_CHANNELS)
        );
        assert_eq!(outcomes(leader.ask(on("north", 0, 2))).len(), 1);
        assert_eq!(outcomes(leader.ask(on("south", 0, 1))).len(), 1);
    }
}

#[test]
fn text_at_its_limits_comes_back_exactly_as_sent() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let (name, reference) = (
            "é".repeat(MAX_NAME_BYTES / 2),
            "\0\"\n\u{2028}ß".repeat(MAX_REFERENCE_BYTES / 8),
        );
        let sent = Payment {
            reference,
            ..payment(&name, "s1", MAX_AMOUNT)
        };
        leader.commit(&[
            open([account(&name, "north", "EUR", MAX_AMOUNT)]),
            pay("north", &name, 1, std::slice::from_ref(&sent)),
        ]);
        let transaction = Transaction::decode(&leader.blocks[1].leaf(Seqno(7)).unwrap()).unwrap();
        let recorded = transaction.payment().unwrap();
        assert_eq!(
            (recorded.payment(), &recorded.channel, recorded.outcome),
            (sent, &name, Outcome::Settled)
        );
    }
}

#[test]
fn a_request_past_a_limit_is_refused_naming_the_field() {
    let good = payment("a", "b", 1);
    let long = "x".repeat(MAX_NAME_BYTES + 1);
    for (field, bad) in [
        ("from", payment("", "b", 1)),
        ("to", payment("a", &long, 1)),
        ("amount", payment("a", "b", 0)),
        ("amount", payment("a", "b", MAX_AMOUNT + 1)),
        (
            "currency",
            Payment {
                currency: "eur".into(),
                ..good.clone()
            },
        ),
        (
            "reference",
            Payment {
                reference: "x".repeat(MAX_REFERENCE_BYTES + 1),
                ..good.clone()
            },
        ),
    ] {
        let error = Batch::new("north", "gw", 1, &[good.clone(), bad]).unwrap_err();
        assert!(
            error
                .to_string()
                .starts_with(&format!("payments[1].{field} must")),
            "{error}"
        );
    }
    assert!(Batch::new("north", &long, 1, std::slice::from_ref(&good)).is_err());
    assert_eq!(Batch::new("north", "gw", 1, &[]), Err(Invalid::Empty));
    assert_eq!(
        Batch::new("north", "gw", 1, &vec![good; MAX_ITEMS + 1]),
        Err(Invalid::TooManyItems(MAX_ITEMS + 1))
    );
    assert!(Request::accounts(vec![account("a", "north", "EUR", MAX_AMOUNT + 1)]).is_err());
}

#[test]
fn a_payee_may_read_a_payment_only_if_it_settled() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        for (sequence, amount, readers) in
            [(1, 101, vec!["north"]), (2, 100, vec!["north", "south"])]
        {
            let (block, _) =
                leader.execute(&[pay("north", "gw", sequence, &[payment("n1", "s1", amount)])]);
            let parties = parties(block.records().next().unwrap()).unwrap();
            assert_eq!(
                ["north", "south", ""].map(|bank| parties.include(bank)),
                [true, readers.len() == 2, false]
            );
            assert_eq!(
                leader.executor.commit().banks().collect::<Vec<_>>(),
                readers
            );
        }
        assert!(
            leader.blocks[0]
                .records()
                .all(|leaf| parties(leaf).is_none())
        );
    }
}

#[test]
fn a_forwarded_request_executes_like_the_original() {
    for format in Format::ALL {
        let requests = [
            open([account("s2", "south", "EUR", 5)]),
            pay("south", "gw", 1, &[payment("s2", "n1", 5)]),
        ];
        let forwarded: [Request; 2] =
            postcard::from_bytes(&postcard::to_stdvec(&requests).unwrap()).unwrap();
        assert_eq!(
            Leader::small_in(format).execute(&forwarded),
            Leader::small_in(format).execute(&requests)
        );
    }
}
