//! The business day as part of the state: its date, and what each bank has paid to each other so far.
//!
//! Invariant: a bank's opening position, less what it has paid and plus what it has received, is the sum of
//! its balances in that currency. So a closing reads no account. The sums wrap, since a tally's may be false.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use kedge_trust::leaf::Kind;
use kedge_trust::{Seqno, Time};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::State;
use super::accounts::Accounts;
use super::day_sums::{DaySums, Flow};
use crate::calendar::Date;
use crate::closing::{ClosingPlace, Position, Totals};
use crate::directory::{BankNumber, Directory};
use crate::limits::MAX_CURRENCY_BYTES;
use crate::wire::{self, Malformed};

/// A currency's code, filled up with zeros, which keeps the order of codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Currency([u8; MAX_CURRENCY_BYTES]);

impl Currency {
    #[inline]
    pub fn new(code: &[u8]) -> Self {
        Self(std::array::from_fn(|at| *code.get(at).unwrap_or(&0)))
    }

    fn code(self) -> String {
        String::from_utf8_lossy(&self.0)
            .trim_end_matches('\0')
            .into()
    }
}

/// A bank's number, and a currency in which it has an account.
pub(super) type Book = (u16, Currency);

/// What some transactions add to the day. A payment adds to one number here, and a block's to the state's.
#[derive(Clone, Debug, Default)]
pub(crate) struct Flows(HashMap<(u32, u64), u128>);

impl Flows {
    #[inline]
    pub fn pay(&mut self, banks: [BankNumber; 2], currency: Currency, amount: u128) {
        if banks[0] != banks[1] && amount > 0 {
            self.add(banks, currency, amount);
        }
    }

    /// Gives that bank a position in that currency, if it has none.
    #[inline]
    pub fn open(&mut self, bank: BankNumber, currency: &[u8]) {
        self.add([bank; 2], Currency::new(currency), 0);
    }

    #[inline]
    fn add(&mut self, [payer, payee]: [BankNumber; 2], currency: Currency, amount: u128) {
        let banks = u32::from(payer.0) << 16 | u32::from(payee.0);
        let sum = self
            .0
            .entry((banks, u64::from_ne_bytes(currency.0)))
            .or_default();
        *sum = sum.wrapping_add(amount);
    }

    fn list(&self) -> Box<[Flow]> {
        let flow = |(&(banks, currency), &amount): (&(u32, u64), _)| {
            let book = ((banks >> 16) as u16, Currency(currency.to_ne_bytes()));
            ((book, banks as u16), amount)
        };
        self.0.iter().map(flow).collect()
    }
}

/// Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub(crate) struct Days {
    /// `None` before the first block in format 5.
    pub open: Option<Arc<OpenDay>>,
    /// In order of date.
    pub closed: Arc<Vec<ClosingPlace>>,
}

/// It is one piece of the state, and the order of its fields is part of the format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OpenDay {
    /// With its end. `None` until a block has a time.
    pub date: Option<(Date, Time)>,
    pub first: Seqno,
    sums: DaySums,
    /// The leaves of closings that have had no room in a block yet, each as its kind and its body.
    pub unwritten: VecDeque<(bool, Vec<u8>)>,
}

impl OpenDay {
    pub fn beginning_at(first: Seqno) -> Self {
        Self {
            first,
            ..Self::default()
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Arc<Self>, Malformed> {
        wire::unpack(bytes, "the business day is unreadable")
    }

    /// The kind of a leaf in `unwritten`, which says whether it is a closing's last.
    pub fn kind_of(is_last: bool) -> Kind {
        if is_last {
            Kind::DayClosed
        } else {
            Kind::Position
        }
    }

    /// In order of bank and currency.
    pub fn positions(&self, directory: &Directory, held: &HashMap<Book, u128>) -> Vec<Position> {
        let name = |bank| directory.bank_name(BankNumber(bank));
        let table = self.sums.table();
        let mut totals = HashMap::<Book, BTreeMap<&str, [u128; 2]>>::default();
        for (&((payer, currency), payee), paid) in &table.paid {
            for (side, (bank, other)) in [(payer, payee), (payee, payer)].into_iter().enumerate() {
                let own = totals.entry((bank, currency)).or_default();
                own.entry(name(other)).or_default()[side] = *paid;
            }
        }
        let position = |(book, opening): (&Book, &i128)| {
            let own = totals.remove(book).unwrap_or_default();
            let sum = |side: usize| own.values().map(|it| it[side]).fold(0, u128::wrapping_add);
            let (paid, received) = (sum(0), sum(1));
            let with = own.into_iter().map(|(bank, [paid, received])| Totals {
                bank: bank.into(),
                paid,
                received,
            });
            Position {
                bank: name(book.0).into(),
                currency: book.1.code(),
                opening: *opening,
                paid,
                received,
                held: held.get(book).copied().unwrap_or(0),
                closing: (opening.wrapping_sub_unsigned(paid)).wrapping_add_unsigned(received),
                with: with.collect(),
            }
        };
        let mut positions = Vec::from_iter(table.openings.iter().map(position));
        positions.sort_by(|a, b| (&a.bank, &a.currency).cmp(&(&b.bank, &b.currency)));
        positions
    }

    /// Begins the next day with this one's closing positions.
    pub fn carry_over(&mut self, first: Seqno) {
        let table = self.sums.table_mut();
        table.shift_openings(1);
        table.paid.clear();
        self.first = first;
    }

    /// Works the opening positions out from every balance.
    pub fn find_openings(&mut self, accounts: &Accounts) {
        let sums = accounts.chunks.par_iter().map(|chunk| {
            let mut sums = HashMap::<Book, i128>::default();
            for slot in 0..chunk.len() {
                let terms = chunk.terms.get(slot);
                let book = (terms.bank.0, Currency::new(terms.currency));
                *sums.entry(book).or_default() += i128::from(chunk.balances.get(slot));
            }
            sums
        });
        let table = self.sums.table_mut();
        table.openings.clear();
        for (book, sum) in sums.collect::<Vec<_>>().into_iter().flatten() {
            *table.openings.entry(book).or_default() += sum;
        }
        table.shift_openings(-1);
    }
}

impl State {
    /// Does nothing before format 5.
    pub(crate) fn add_flows(&mut self, flows: &Flows) {
        if let Some(day) = self.days.open.as_mut().filter(|_| !flows.0.is_empty()) {
            Arc::make_mut(day).sums.add(flows.list());
        }
    }

    /// Every position if `day` closed now, in order of bank and currency.
    pub(crate) fn positions(&self, day: &OpenDay) -> Vec<Position> {
        let mut held = HashMap::<Book, u128>::default();
        for hold in self.holds.iter() {
            *held.entry((hold.banks.payer.0, hold.currency)).or_default() += hold.amount as u128;
        }
        day.positions(&self.directory, &held)
    }

    /// Checks that the day names only banks that exist, after loading outside bytes.
    pub(super) fn check_day(&self) -> Result<(), Malformed> {
        let fits = |day: &Arc<OpenDay>| {
            let table = day.sums.table();
            let paid = table
                .paid
                .keys()
                .map(|((payer, _), payee)| payer.max(payee));
            let mut banks = table.openings.keys().map(|(bank, _)| bank).chain(paid);
            banks.all(|bank| usize::from(*bank) < self.directory.banks().len())
        };
        (self.days.open.iter().all(fits).then_some(()))
            .ok_or(Malformed("the business day names an unknown bank"))
    }
}
