//! The payment rules again, as simply as they can be put.

use std::collections::{BTreeMap, VecDeque};

use kedge_books::{Detail, Outcome, Reason, RecordedPayment, Transaction};

use crate::banks::CREDIT_LIMIT;

#[derive(Clone, Default)]
pub struct Books {
    pub balances: BTreeMap<String, i64>,
    pub held: BTreeMap<String, i64>,
    /// What must become of the rest of a group.
    due: VecDeque<Outcome>,
}

impl Books {
    /// Takes up the first of `rest`, and checks its outcome.
    pub fn post(&mut self, rest: &[Transaction]) {
        match (&rest[0].detail, rest[0].payment()) {
            (Detail::Account(account), _) => {
                self.balances.insert(account.id.clone(), 0);
                self.held.insert(account.id.clone(), 0);
            }
            (_, Some(ending)) if ending.held_at.is_some() => {
                *self.held.get_mut(&ending.from).unwrap() -= ending.amount as i64;
                self.apply(ending, ending.outcome);
            }
            (_, Some(payment)) => {
                if self.due.is_empty() {
                    let group = &rest[..payment.group.map_or(1, |it| it.size.into())];
                    self.due = self.judge(&Vec::from_iter(
                        group.iter().map(|it| it.payment().unwrap()),
                    ));
                }
                let due = self.due.pop_front().unwrap();
                assert_eq!(payment.outcome, due, "a wrong outcome: {:?}", rest[0]);
                self.apply(payment, due);
            }
            _ => {}
        }
    }

    fn judge(&self, group: &[&RecordedPayment]) -> VecDeque<Outcome> {
        let hoped =
            |it: &RecordedPayment| it.hold.as_ref().map_or(Outcome::Settled, |_| Outcome::Held);
        let mut after = self.clone();
        group.iter().for_each(|it| after.apply(it, hoped(it)));
        let is_short = |id| after.balances[id] - after.held[id] < -(CREDIT_LIMIT as i64);
        let same = group.iter().position(|it| it.from == it.to);
        let short = group.iter().position(|it| is_short(&it.from));
        let fault =
            (same.zip(Some(Reason::SameAccount))).or(short.zip(Some(Reason::InsufficientFunds)));
        let due = |member| match fault {
            None => hoped(group[member]),
            Some((blamed, why)) if blamed == member => Outcome::Rejected(why),
            Some(_) => Outcome::Rejected(Reason::GroupFailed),
        };
        (0..group.len()).map(due).collect()
    }

    fn apply(&mut self, payment: &RecordedPayment, outcome: Outcome) {
        let amount = payment.amount as i64;
        match outcome {
            Outcome::Held => *self.held.get_mut(&payment.from).unwrap() += amount,
            Outcome::Settled => {
                *self.balances.get_mut(&payment.from).unwrap() -= amount;
                *self.balances.get_mut(&payment.to).unwrap() += amount;
            }
            _ => {}
        }
    }
}
