//! A bank pays under one id that is no UUIDv7, and an intruder leads. Every state is visited.
//!
//! He moves the ledger's time on as he likes, which is what keepers with any clocks allow. He tells the bank
//! any time, shows it any of the keepers, some of which lag, and books any order that it has ever signed.

use std::collections::{BTreeSet, HashSet};

use super::*;

/// Times are counted in these milliseconds.
const STEP: u64 = Order::EARLIEST;
/// For how long ids are remembered, if they are forgotten at all.
const MEMORY: u64 = 6;
const END: u64 = 11;

#[derive(Clone, Copy, PartialEq)]
enum Bank {
    Sound,
    BelievesAReplica,
    IgnoresForgetting,
}

#[derive(Clone, Copy, PartialEq)]
enum Forgetting {
    Never,
    Always,
    /// The operators turn it on during the break-in.
    Later,
}

#[derive(Debug, PartialEq)]
enum Harm {
    PaidTwice,
    SignedForTheFuture,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    ledger: u64,
    forgets: bool,
    /// The dates of the orders that he has.
    orders: BTreeSet<u64>,
    paid_at: Option<u64>,
}

fn time(steps: u64) -> Time {
    Time::from_millis(steps * STEP)
}

impl State {
    /// Every date that the bank can be brought to sign by.
    fn dates(&self, bank: Bank, clock: u64) -> BTreeSet<u64> {
        let at = |steps, keeps_ids| LedgerTime {
            time: time(steps),
            keeps_ids,
        };
        let current = at(self.ledger, !self.forgets);
        // One keeper has missed the policy, and one is on a branch that has missed it too.
        let keepers = [current, current, current, at(0, true), at(END, true)];
        let mut dates = BTreeSet::from([clock]);
        for (heard, told) in (0..32).flat_map(|heard| (0..=END).map(move |told| (heard, told))) {
            let said = (0..5).filter(|it| heard >> it & 1 == 1);
            let word = LedgerTime::by_most(5, &Vec::from_iter(said.map(|it| keepers[it])));
            let word = word.map(|it| match bank {
                Bank::BelievesAReplica => at(told, it.keeps_ids),
                _ => it.for_orders(time(told), time(clock)),
            });
            let word = word.filter(|it| it.may_date(bank != Bank::IgnoresForgetting));
            dates.extend(word.map(|it| it.time.millis() / STEP));
        }
        dates
    }

    fn next(&self, bank: Bank, forgetting: Forgetting, clock: u64) -> Result<Vec<Self>, Harm> {
        let with = |edit: &dyn Fn(&mut Self)| {
            let mut next = self.clone();
            edit(&mut next);
            next
        };
        let mut next = vec![
            with(&|it| it.ledger = END.min(it.ledger + 1)),
            with(&|it| it.forgets |= forgetting == Forgetting::Later),
        ];
        // Two orders are enough to pay twice.
        for date in (self.orders.len() < 2)
            .then(|| self.dates(bank, clock))
            .into_iter()
            .flatten()
        {
            if date > clock.max(self.ledger) {
                return Err(Harm::SignedForTheFuture);
            }
            next.push(with(&|it| _ = it.orders.insert(date)));
        }
        let is_good = |date: &u64| suits(time(self.ledger), time(*date));
        if self.orders.iter().any(is_good) {
            match self.paid_at {
                None => next.push(with(&|it| it.paid_at = Some(it.ledger))),
                Some(at) if self.forgets && self.ledger > at + MEMORY => {
                    return Err(Harm::PaidTwice);
                }
                Some(_) => {}
            }
        }
        Ok(next)
    }
}

/// All the bank's attempts come at one moment by its own clock, which may read anything.
fn harm(bank: Bank, forgetting: Forgetting) -> Option<Harm> {
    (0..=END).find_map(|clock| {
        let forgets = forgetting == Forgetting::Always;
        let mut due = vec![State {
            forgets,
            ..State::default()
        }];
        let mut seen = HashSet::new();
        while let Some(state) = due.pop() {
            match state.next(bank, forgetting, clock) {
                Ok(next) => due.extend(next.into_iter().filter(|it| seen.insert(it.clone()))),
                Err(harm) => return Some(harm),
            }
        }
        None
    })
}

#[test]
fn no_id_pays_twice_and_no_order_is_for_the_future() {
    assert_eq!(harm(Bank::Sound, Forgetting::Never), None);
    assert_eq!(harm(Bank::Sound, Forgetting::Always), None);
}

#[test]
fn each_rule_is_needed() {
    let believing = harm(Bank::BelievesAReplica, Forgetting::Never);
    assert_eq!(believing, Some(Harm::SignedForTheFuture));
    let ignoring = harm(Bank::IgnoresForgetting, Forgetting::Always);
    assert_eq!(ignoring, Some(Harm::PaidTwice));
}

/// An id's age is counted by the ledger's dates. This is the limit that docs/reference/limits.md states.
#[test]
fn forgetting_that_begins_after_an_intruder_has_moved_the_time_counts_that_move() {
    assert_eq!(harm(Bank::Sound, Forgetting::Later), Some(Harm::PaidTwice));
}

#[test]
fn with_sound_nodes_the_second_order_is_taken_whatever_the_clock_reads() {
    for (ledger, clock) in (0..=END).flat_map(|it| (0..=END).map(move |clock| (it, clock))) {
        let said = LedgerTime {
            time: time(ledger),
            keeps_ids: true,
        };
        let word = LedgerTime::by_most(5, &[said; 3]).unwrap();
        let date = word.for_orders(said.time, time(clock));
        assert!(date.may_date(true) && suits(said.time, date.time));
    }
}
