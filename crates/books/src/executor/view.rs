//! Reads of the committed state.
//!
//! The executor's state includes its uncommitted blocks. The committed value of a key is the one
//! that the oldest of them found there, or the present one if none of them touched it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use kedge_trust::merkle::Frontier;
use kedge_trust::{Checkpoint, Format, Seqno, Time};

use super::rules::IndexedState;
use super::{AccountIds, Committed};
use crate::account::{Account, Origin};
use crate::calendar::Date;
use crate::closing::Position;
use crate::directory::{BankNumber, Directory};
use crate::effects::{Before, ChannelChange};
use crate::state::day::{Days, OpenDay};

/// The state as of the last committed block.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub(super) books: &'a IndexedState,
    pub(super) uncommitted: &'a VecDeque<Committed>,
}

/// The open day's totals, which can be read after the state has been let go.
pub struct DayTotals(Option<Arc<OpenDay>>, Arc<Directory>);

impl DayTotals {
    /// As if the day closed now, but with nothing held, since that takes a scan of the holds.
    pub fn positions(self) -> Vec<Position> {
        (self.0).map_or_else(Vec::new, |day| day.positions(&self.1, &Default::default()))
    }
}

impl<'a> View<'a> {
    pub fn seqno(&self) -> Seqno {
        self.frontier().seqno()
    }

    pub fn frontier(&self) -> &'a Frontier {
        self.before()
            .map_or(&self.books.state.frontier, |before| &before.frontier)
    }

    /// `None` in format 1, from which no proof is given.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        (self.format() >= Format::V2).then(|| Checkpoint::of(self.frontier()))
    }

    pub fn format(&self) -> Format {
        self.before()
            .map_or(self.books.state.format, |before| before.format)
    }

    /// The time of the last transaction.
    pub fn time(&self) -> Time {
        self.before()
            .map_or(self.books.state.time, |before| before.time)
    }

    pub fn directory(&self) -> Arc<Directory> {
        self.borrow_directory().clone()
    }

    /// The business date, and when it ends. `None` until a block in format 5 has had a time.
    pub fn day(&self) -> Option<(Date, Time)> {
        let (date, end) = self.days().open.as_ref()?.date?;
        Some((date, end.max(self.time())))
    }

    pub fn day_totals(&self) -> DayTotals {
        DayTotals(self.days().open.clone(), self.directory())
    }

    /// The seqnos among which the closing of `date` lies, if it has had one.
    pub fn closing_of(&self, date: Date) -> Option<RangeInclusive<Seqno>> {
        let closed = &self.days().closed;
        let place = closed.binary_search_by_key(&date, |it| it.date).ok()?;
        Some(closed[place].leaves.clone())
    }

    fn days(&self) -> &'a Days {
        self.before()
            .map_or(&self.books.state.days, |before| &before.days)
    }

    pub fn account_count(&self) -> usize {
        self.before()
            .map_or(self.books.state.account_count(), |before| before.accounts)
    }

    pub fn account(&self, id: &str) -> Option<Account> {
        self.accounts(&[id]).pop()
    }

    /// Those of these different `ids` that are open, in the same order. Payments wait meanwhile, so the
    /// journals are read once for all of them.
    pub fn accounts(&self, ids: &[impl AsRef<str>]) -> Vec<Account> {
        let (state, mut accounts) = (&self.books.state, Vec::with_capacity(ids.len()));
        let mut places = BTreeMap::new();
        for id in ids.iter().map(AsRef::as_ref) {
            let found = self.books.find(id.as_bytes());
            let Some((account, terms)) = found.filter(|(it, _)| it.get() < self.account_count())
            else {
                continue;
            };
            let limit = state.accounts.limit(account, &terms);
            places.insert(account, accounts.len());
            accounts.push(Account {
                id: id.to_owned(),
                bank: self.borrow_directory().bank_name(terms.bank).to_owned(),
                currency: String::from_utf8_lossy(terms.currency).into_owned(),
                credit_limit: limit.credit_limit,
                frozen: limit.frozen,
                held: self.books.holds.reserved.of(account).outgoing,
                balance: state.accounts.balance(account),
            });
        }
        // Takes back what is uncommitted, newest first.
        for effects in self.uncommitted.iter().rev().map(|block| &block.effects) {
            for change in effects.balances.iter().rev() {
                if let Some(&place) = places.get(&change.account) {
                    accounts[place].balance = change.before;
                }
            }
            for change in effects.limits.iter().rev() {
                if let Some(&place) = places.get(&change.account) {
                    let first = state.accounts.terms(change.account).first_limit();
                    let (account, limit) = (&mut accounts[place], change.before.unwrap_or(first));
                    (account.credit_limit, account.frozen) = (limit.credit_limit, limit.frozen);
                }
            }
            for change in effects.holds.iter().rev() {
                if let Some(&place) = places.get(&change.hold.from) {
                    let (held, amount) = (&mut accounts[place].held, change.hold.amount);
                    *held = held.wrapping_add_signed(if change.is_open { -amount } else { amount });
                }
            }
        }
        accounts
    }

    pub fn account_origin(&self, id: &str) -> Option<Origin> {
        let (account, terms) = self.books.find(id.as_bytes())?;
        let (chunk, slot) = account.place();
        (account.get() < self.account_count()).then(|| Origin {
            number: account.get(),
            first_limit: terms.first_limit(),
            may_have_changed: self.books.state.accounts.chunks[chunk]
                .limits
                .get(slot)
                .is_some(),
        })
    }

    pub fn account_ids(&self) -> AccountIds {
        let chunks = self.books.state.accounts.chunks.iter();
        AccountIds {
            columns: chunks.map(|chunk| chunk.terms.clone()).collect(),
            directory: self.directory(),
            count: self.account_count(),
        }
    }

    /// The last sequence number applied on a channel; 0 for none.
    pub fn channel(&self, bank: &str, name: &str) -> u64 {
        let Some(bank) = self.borrow_directory().bank_number(bank.as_bytes()) else {
            return 0;
        };
        let last = match self
            .channel_changes(bank)
            .find(|change| *change.after.name == *name.as_bytes())
        {
            Some(oldest) => oldest.before.as_deref(),
            None => self.books.state.channels.get(bank, name.as_bytes()),
        };
        last.map_or(0, |channel| channel.sequence)
    }

    /// A bank's channels in order of name, each with the last sequence number applied.
    pub fn channels(&self, bank: &str) -> Vec<(String, u64)> {
        let Some(bank) = self.borrow_directory().bank_number(bank.as_bytes()) else {
            return Vec::new();
        };
        let present = self
            .books
            .state
            .channels
            .buckets
            .get(&bank)
            .into_iter()
            .flat_map(|bucket| bucket.iter());
        let mut sequences: BTreeMap<_, _> = present
            .map(|channel| (&channel.name, channel.sequence))
            .collect();
        for change in self.channel_changes(bank).rev() {
            match &change.before {
                Some(channel) => sequences.insert(&channel.name, channel.sequence),
                None => sequences.remove(&change.after.name),
            };
        }
        sequences
            .into_iter()
            .map(|(name, sequence)| (String::from_utf8_lossy(name).into_owned(), sequence))
            .collect()
    }

    fn before(&self) -> Option<&'a Before> {
        self.uncommitted
            .front()
            .map(|oldest| &oldest.effects.before)
    }

    fn borrow_directory(&self) -> &'a Arc<Directory> {
        self.before()
            .map_or(&self.books.state.directory, |before| &before.directory)
    }

    /// A bank's uncommitted requests, oldest first.
    fn channel_changes(
        &self,
        bank: BankNumber,
    ) -> impl DoubleEndedIterator<Item = &'a ChannelChange> {
        let changes = self
            .uncommitted
            .iter()
            .flat_map(|block| &block.effects.channels);
        changes.filter(move |change| change.bank == bank)
    }
}
