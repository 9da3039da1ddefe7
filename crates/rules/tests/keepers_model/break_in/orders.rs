//! The intruder puts signed orders into the ledger when and as often as he likes, and chooses its time.
//!
//! One keeper stands for all, since each judges alike. Time is in ticks.

use stateright::{Model, Property};

use super::{Searchable, breaks, holds};
use crate::scenario::GOAL;

const ONCE: &str = "nothing stands twice";
const IN_ORDER: &str = "no change stands after one that was signed later";

/// How long an order is good for, from when it is signed.
const LIFE: u8 = 1;
/// How long the ledger remembers an id.
const MEMORY: u8 = 4;
/// How long after its first order a bank may sign the same id again.
const RESENDS_FOR: u8 = 2;
const LAST_TICK: u8 = 7;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Guard {
    LooksIdsUp,
    /// No block after an order's expiry may hold it.
    OrdersExpire,
    /// Nor may one from long before, or he could have its id forgotten early.
    OrdersAreNotBackdated,
    /// No block is dated ahead of the keeper's clock.
    TimeDoesNotLeap,
}

#[derive(Debug)]
struct Payments {
    left_out: Option<Guard>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Books {
    clock: u8,
    ledger_time: u8,
    /// When the bank signed each order for its one id.
    signed: Vec<u8>,
    paid: Vec<u8>,
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    Tick,
    Sign,
    MoveLedgerTime,
    Pay { signed: u8 },
}

impl Searchable for Payments {}

impl Model for Payments {
    type State = Books;
    type Action = Step;

    fn init_states(&self) -> Vec<Books> {
        vec![Books::default()]
    }

    fn actions(&self, books: &Books, steps: &mut Vec<Step>) {
        steps.extend([Step::Tick, Step::Sign, Step::MoveLedgerTime]);
        steps.extend(books.signed.iter().map(|&signed| Step::Pay { signed }));
    }

    fn next_state(&self, books: &Books, step: Step) -> Option<Books> {
        let (mut next, now) = (books.clone(), books.ledger_time);
        let passes = |guard, check: bool| check || self.left_out == Some(guard);
        let is_possible = match step {
            Step::Tick => {
                next.clock += 1;
                next.clock <= LAST_TICK
            }
            Step::Sign => {
                next.signed.push(books.clock);
                !books.signed.contains(&books.clock) && books.clock <= next.signed[0] + RESENDS_FOR
            }
            Step::MoveLedgerTime => {
                next.ledger_time += 1;
                now < LAST_TICK && passes(Guard::TimeDoesNotLeap, now < books.clock)
            }
            Step::Pay { signed } => {
                next.paid.push(now);
                let is_known = books.paid.last().is_some_and(|at| now < at + MEMORY);
                books.paid.len() < 2
                    && passes(Guard::LooksIdsUp, !is_known)
                    && passes(Guard::OrdersExpire, now <= signed + LIFE)
                    && passes(Guard::OrdersAreNotBackdated, signed <= now)
            }
        };
        is_possible.then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, books: &Books| books.paid.len() < 2),
            Property::sometimes(GOAL, |_, books: &Books| {
                (books.paid.first()).is_some_and(|at| books.ledger_time >= at + MEMORY)
            }),
        ]
    }
}

#[test]
fn an_order_pays_once_although_its_id_is_forgotten() {
    holds(Payments { left_out: None });
    for guard in [
        Guard::LooksIdsUp,
        Guard::OrdersExpire,
        Guard::OrdersAreNotBackdated,
    ] {
        breaks(
            Payments {
                left_out: Some(guard),
            },
            ONCE,
        );
    }
    // A leap stops payments, since no order is good at that time. It doubles none.
    holds(Payments {
        left_out: Some(Guard::TimeDoesNotLeap),
    });
}

/// How an order with no id, such as a change of one limit, says where it belongs.
#[derive(Debug, Clone, Copy)]
enum Changes {
    /// Each author numbers his own, and a keeper wants a higher number than that author's last.
    AuthorsNumbers,
    /// It names the limit's version, as the service has told the author.
    Versions,
    /// It names the hash of the last order for that limit, as the service has told the author.
    Hashes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Order {
    author: u8,
    /// A version, or an order by its place from 1. Before any order, both are 0.
    after: usize,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Limit {
    signed: Vec<Order>,
    /// Places in `signed`.
    applied: Vec<usize>,
}

#[derive(Debug, Clone, PartialEq)]
enum Act {
    Sign(Order),
    Apply(usize),
}

const ORDERS: usize = 3;

impl Searchable for Changes {}

impl Model for Changes {
    type State = Limit;
    type Action = Act;

    fn init_states(&self) -> Vec<Limit> {
        vec![Limit::default()]
    }

    fn actions(&self, limit: &Limit, acts: &mut Vec<Act>) {
        // He can tell an author any number, but no hash of a salted order that is yet to be made.
        let furthest_lie = match self {
            Self::AuthorsNumbers => 0,
            Self::Versions => ORDERS,
            Self::Hashes => limit.signed.len(),
        };
        for after in (0..=furthest_lie).filter(|_| limit.signed.len() < ORDERS) {
            acts.extend([0, 1].map(|author| Act::Sign(Order { author, after })));
        }
        acts.extend((0..limit.signed.len()).map(Act::Apply));
    }

    fn next_state(&self, limit: &Limit, act: Act) -> Option<Limit> {
        let mut next = limit.clone();
        match act {
            Act::Sign(order) => next.signed.push(order),
            Act::Apply(place) => {
                let order = limit.signed[place];
                let is_older = |&it: &usize| limit.signed[it].author != order.author || it < place;
                let fits = match self {
                    Self::AuthorsNumbers => limit.applied.iter().all(is_older),
                    Self::Versions => order.after == limit.applied.len(),
                    Self::Hashes => order.after == limit.applied.last().map_or(0, |it| it + 1),
                };
                fits.then(|| next.applied.push(place))?;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, limit: &Limit| {
                limit.applied.is_sorted_by(|a, b| a < b)
            }),
            Property::sometimes(GOAL, |_, limit: &Limit| limit.applied.len() == ORDERS),
        ]
    }
}

#[test]
fn only_a_hash_keeps_a_change_from_standing_after_a_later_one() {
    holds(Changes::Hashes);
    breaks(Changes::Versions, IN_ORDER);
    breaks(Changes::AuthorsNumbers, IN_ORDER);
}
