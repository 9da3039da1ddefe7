//! No request takes a bank past its cap on credit, and a bank can only stop itself.

use kedge_books::*;
use kedge_trust::Format;
use rand::prelude::*;

use crate::harness::*;
use crate::ids::small;

fn cap(bank: Option<&str>, amount: Option<u64>) -> Request {
    Request::Changes(vec![Change::CreditCap {
        bank: bank.map(Into::into),
        currency: "EUR".into(),
        amount,
    }])
}

fn limit(id: &str, credit_limit: u64) -> Request {
    let change = AccountChange {
        id: id.into(),
        credit_limit: Some(credit_limit),
        frozen: None,
    };
    Request::account_changes(vec![change]).unwrap()
}

fn is_over(reply: &Reply) -> bool {
    *reply == Reply::Accounts(vec![AccountOutcome::OverCap])
        || *reply == Reply::AccountChanges(vec![AccountChangeOutcome::OverCap])
}

#[test]
fn a_cap_counts_each_banks_accounts_in_its_currency_even_within_one_request() {
    use AccountOutcome::*;
    let mut leader = small(Format::V4);
    leader.commit(&[cap(None, Some(150)), cap(Some("south"), Some(500))]);
    let (accounts, outcomes): (Vec<_>, _) = [
        (account("a", "north", "EUR", 51), OverCap),
        (account("a", "north", "EUR", 50), Opened),
        (account("a", "north", "EUR", 50), Exists),
        (account("b", "north", "EUR", 1), OverCap),
        (account("b", "north", "USD", 999), Opened),
        (account("c", "south", "EUR", 500), Opened),
    ]
    .into_iter()
    .unzip();
    assert_eq!(leader.ask(open(accounts)), Reply::Accounts(outcomes));
    assert_eq!(leader.follower().digest(), leader.executor.digest());
}

#[test]
fn credit_that_is_spent_is_not_freed_by_lowering_its_limit() {
    let mut leader = small(Format::V4);
    leader.ask(cap(None, Some(100)));
    leader.ask(pay("north", "c", 1, &[payment("n1", "s1", 70)]));
    leader.ask(limit("n1", 0));
    assert!(is_over(&leader.ask(limit("n2", 31))));
    assert!(!is_over(&leader.ask(limit("n2", 30))));
    leader.ask(pay("south", "c", 1, &[payment("s1", "n1", 70)]));
    assert!(!is_over(&leader.ask(limit("n2", 100))));
}

#[test]
fn the_running_totals_judge_as_a_plain_sum_through_trials_and_rollbacks() {
    let mut refusals = 0;
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut leader = small(Format::V4);
        leader.ask(cap(None, Some(300)));
        for step in 0..200 {
            let [id, other] = [(); 2].map(|()| format!("n{}", random.random_range(0..12)));
            let (amount, view) = (random.random_range(1..100), leader.executor.committed());
            let all = Vec::from_iter((0..12).filter_map(|n| view.account(&format!("n{n}"))));
            let own = all.iter().find(|it| it.id == id);
            let counted = |it: &Account| match it.id == id {
                true => amount.max(-it.balance),
                false => it.credit_limit.cast_signed().max(-it.balance),
            };
            let total = all.iter().map(counted).sum::<i64>() + own.map_or(amount, |_| 0);
            let amount = amount.cast_unsigned();
            let passes = total > 300 && own.is_none_or(|it| amount > it.credit_limit);
            let (request, is_due) = match (own, random.random()) {
                (None, _) => (open([account(&id, "north", "EUR", amount)]), passes),
                (_, true) => (limit(&id, amount), passes),
                _ => {
                    let payments = [payment(&id, &other, amount)];
                    (pay("north", &format!("c{step}"), 1, &payments), false)
                }
            };
            if let Request::AccountChanges(_) = request {
                leader.executor.try_out(&request, &signer(), leader.time);
            }
            let (_, replies) = leader.execute(&[request]);
            assert_eq!(is_over(&replies[0]), is_due, "seed {seed}, step {step}");
            refusals += usize::from(is_due);
            match random.random_ratio(1, 10) {
                true => leader.executor.rollback(),
                false => leader.commit_oldest(),
            }
        }
    }
    assert!(refusals > 1000);
}

#[test]
fn a_bank_may_stop_only_itself_and_lift_nothing() {
    let north = Principal::Bank("north".into());
    let suits = |change| Request::Changes(vec![change]).suits(&north);
    let name = String::from;
    assert!(suits(Change::Stop {
        bank: name("north")
    }));
    assert!(!suits(Change::Stop {
        bank: name("south")
    }));
    assert!(!suits(Change::LiftStop {
        bank: name("north"),
        version: None
    }));
    assert!(!cap(Some("north"), None).suits(&north));
}
