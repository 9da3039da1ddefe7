//! The rules of holds, groups and returns, written plainly and sharing no code with the books.
//!
//! It keeps only a list of payments. Every balance is added up afresh, in numbers that cannot overflow,
//! and a group is tried on a copy.

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Outcome::{self, *};
use kedge_books::Reason::{self, *};
use kedge_books::{Decision, Payment, PaymentId};

pub const BANKS: [&str; 3] = ["north", "south", "east"];

/// What a bank is told, with a hold's deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    New(Outcome, Option<u64>),
    Again(Outcome, Option<u64>),
    Refused(Reason),
}

#[derive(Clone)]
pub struct Terms {
    pub bank: &'static str,
    pub currency: &'static str,
    pub limit: u64,
    pub frozen: bool,
}

#[derive(Clone)]
pub struct Line {
    pub bank: &'static str,
    pub payment: Payment,
    group: Option<Vec<Option<PaymentId>>>,
    pub status: Outcome,
    expires: u64,
}

impl Line {
    fn deadline(&self) -> Option<u64> {
        (self.status == Held).then_some(self.expires)
    }
}

#[derive(Clone, Default)]
pub struct Model {
    pub now: u64,
    pub accounts: BTreeMap<String, Terms>,
    pub lines: Vec<Line>,
    pub stopped: BTreeSet<&'static str>,
    /// The epochs that began with a loss.
    losses: Vec<u64>,
    /// An epoch, with a bank that knows of its loss or with `None` for the operators.
    pub reconciled: BTreeSet<(u64, Option<String>)>,
}

impl Model {
    fn sum(&self, status: Outcome, is_in: impl Fn(&Payment) -> bool) -> i128 {
        let lines = (self.lines.iter()).filter(|it| it.status == status && is_in(&it.payment));
        lines.map(|it| i128::from(it.payment.amount)).sum()
    }

    pub fn balance(&self, id: &str) -> i128 {
        self.sum(Settled, |it| it.to == id) - self.sum(Settled, |it| it.from == id)
    }

    pub fn held(&self, id: &str) -> i128 {
        self.sum(Held, |it| it.from == id)
    }

    fn find(&self, bank: &str, id: PaymentId) -> Option<usize> {
        (self.lines.iter()).position(|it| it.bank == bank && it.payment.id == Some(id))
    }

    pub fn decider<'a>(&'a self, payment: &'a Payment) -> &'a str {
        let named = payment.hold.as_ref().and_then(|it| it.decider.as_deref());
        named.unwrap_or_else(|| self.accounts[&payment.to].bank)
    }

    pub fn lose(&mut self, epoch: u64) {
        self.losses.push(epoch);
    }

    fn is_late(&self, line: &Line) -> bool {
        let anyone = [None, Some(self.decider(&line.payment).to_owned())];
        let is_known =
            |epoch: &u64| (anyone.iter()).any(|it| self.reconciled.contains(&(*epoch, it.clone())));
        self.now >= line.expires && self.losses.iter().all(is_known)
    }

    pub fn expire(&mut self) {
        for at in 0..self.lines.len() {
            if self.lines[at].status == Held && self.is_late(&self.lines[at]) {
                self.lines[at].status = Expired;
            }
        }
    }

    pub fn pay(&mut self, bank: &'static str, payments: &[Payment], atomic: bool) -> Vec<Told> {
        let group = atomic.then(|| Vec::from_iter(payments.iter().map(|it| it.id)));
        let units = payments.chunks(if atomic { payments.len() } else { 1 });
        Vec::from_iter(units.flat_map(|unit| self.pay_together(bank, unit, &group)))
    }

    fn pay_together(
        &mut self,
        bank: &'static str,
        payments: &[Payment],
        group: &Option<Vec<Option<PaymentId>>>,
    ) -> Vec<Told> {
        let earlier = Vec::from_iter(payments.iter().map(|payment| {
            let line = &self.lines[self.find(bank, payment.id.unwrap())?];
            Some(match (&line.payment, &line.group) == (payment, group) {
                true => Told::Again(line.status, line.deadline()),
                false => Told::Refused(IdConflict),
            })
        }));
        if earlier.iter().any(Option::is_some) {
            return Vec::from_iter(
                earlier
                    .iter()
                    .map(|it| it.unwrap_or(Told::Refused(GroupFailed))),
            );
        }
        let (before, mut faults) = (self.clone(), Vec::new());
        let mut unprintable = Vec::new();
        for (at, payment) in payments.iter().enumerate() {
            faults.extend(self.objection(bank, payment).map(|why| (at, why)));
            self.lines.push(Line {
                bank,
                payment: payment.clone(),
                group: group.clone(),
                status: payment.hold.as_ref().map_or(Settled, |_| Held),
                expires: self.now + payment.hold.as_ref().map_or(0, |it| u64::from(it.ms)),
            });
            let both = [&payment.from, &payment.to].into_iter();
            unprintable.extend(both.filter(|it| self.balance(it).abs() > i64::MAX.into()));
        }
        for (at, Payment { from, .. }) in payments.iter().enumerate() {
            let [was, is] = [&before, &*self].map(|it| it.balance(from) - it.held(from));
            let limit = self.accounts.get(from).map_or(0, |it| it.limit);
            if is < was && is < -i128::from(limit) {
                faults.push((at, InsufficientFunds));
            }
        }
        for (at, Payment { from, .. }) in payments.iter().enumerate() {
            if unprintable.contains(&from) {
                faults.push((at, Overflow));
            }
        }
        for (at, Payment { to, .. }) in payments.iter().enumerate() {
            if self.balance(to) + self.sum(Held, |it| it.to == *to) > i64::MAX.into() {
                faults.push((at, Overflow));
            }
        }
        let new = self.lines[before.lines.len()..].iter_mut().enumerate();
        Vec::from_iter(new.map(|(at, line)| {
            if let Some(&(blamed, why)) = faults.first() {
                line.status = Rejected(if blamed == at { why } else { GroupFailed });
            }
            Told::New(line.status, line.deadline())
        }))
    }

    fn objection(&self, bank: &str, payment: &Payment) -> Option<Reason> {
        let [Some(from), Some(to)] = [&payment.from, &payment.to].map(|it| self.accounts.get(it))
        else {
            return Some(UnknownAccount);
        };
        let name = payment.returns.as_ref();
        let original = (name
            .and_then(|it| self.find(&it.bank, it.id))
            .map(|at| &self.lines[at]))
        .filter(|it| it.status == Settled && self.accounts[&it.payment.to].bank == bank)
        .map(|it| &it.payment);
        let goes_back = |it: &Payment| {
            (&it.from, &it.to) == (&payment.to, &payment.from) && payment.amount <= it.amount
        };
        let is_rival =
            |it: &Line| it.payment.returns.as_ref() == name && [Held, Settled].contains(&it.status);
        let checks = [
            (from.bank != bank, NotOwner),
            (self.stopped.contains(bank), BankStopped),
            (payment.from == payment.to, SameAccount),
            (
                [from, to].iter().any(|it| it.currency != payment.currency),
                CurrencyMismatch,
            ),
            (from.frozen || to.frozen, AccountFrozen),
            (
                payment.not_after.is_some_and(|it| self.now > it.millis()),
                TooLate,
            ),
            (name.is_some() && original.is_none(), UnknownOriginal),
            (!original.is_none_or(goes_back), ReturnMismatch),
            (
                name.is_some() && self.lines.iter().any(is_rival),
                AlreadyReturned,
            ),
            (!BANKS.contains(&self.decider(payment)), UnknownDecider),
        ];
        checks
            .into_iter()
            .find_map(|(fails, why)| fails.then_some(why))
    }

    pub fn decide(&mut self, bank: &str, decisions: &[Decision], atomic: bool) -> Vec<Told> {
        let mut told = Vec::from_iter(decisions.iter().map(|it| self.decide_one(bank, it)));
        let is_met = |(told, decision): (&Told, &Decision)| match told {
            Told::New(status, _) => (*status == Settled) == decision.confirm,
            Told::Again(..) | Told::Refused(_) => false,
        };
        if atomic && !told.iter().zip(decisions).all(is_met) {
            for (told, decision) in told.iter_mut().zip(decisions) {
                if let Told::New(Settled | Released, _) = told {
                    let at = self.find(&decision.bank, decision.id).unwrap();
                    (self.lines[at].status, *told) = (Held, Told::Refused(GroupFailed));
                }
            }
        }
        told
    }

    fn decide_one(&mut self, bank: &str, decision: &Decision) -> Told {
        let was_held = |line: &Line| line.payment.hold.is_some() && line.status.reason().is_none();
        let found = self.find(&decision.bank, decision.id);
        let Some(at) = found.filter(|at| was_held(&self.lines[*at])) else {
            return Told::Refused(UnknownHold);
        };
        let line = &self.lines[at];
        if self.decider(&line.payment) != bank {
            let is_party = [line.bank, self.accounts[&line.payment.to].bank].contains(&bank);
            return Told::Refused(if is_party { NotDecider } else { UnknownHold });
        }
        self.lines[at].status = match line.status {
            Held if self.is_late(line) => Expired,
            Held if decision.confirm && !decision.was_settled && self.now >= line.expires => {
                return Told::Refused(Unreconciled);
            }
            Held if decision.confirm => Settled,
            Held => Released,
            ended => return Told::Again(ended, None),
        };
        Told::New(self.lines[at].status, None)
    }
}
