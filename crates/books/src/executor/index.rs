//! From an account's id to its number.
//!
//! The index is derived from the state and never stored. It holds no ids, only part of each id's
//! hash, and is split into many tables: they are built in parallel, each in cache, and growing one
//! never stalls payments for long. The hash is seeded at random, so no choice of ids can slow it.

use std::hash::{BuildHasher, Hasher};
use std::num::NonZeroU32;
use std::ops::Range;

use foldhash::quality::RandomState;
use rayon::prelude::*;

use super::table::{Entry, Table};
use crate::cache::fetch;
use crate::state::accounts::{AccountNumber, Accounts};
use crate::state::short_id::ShortId;
use crate::state::terms::Terms;

const TABLES: usize = 512;
/// The fewest and the most accounts that one task of a bulk build hashes. With few threads a build
/// goes in rounds that reuse their memory, since touching new memory can cost more than the work.
const SMALLEST_TASK: usize = 1 << 16;
const LARGEST_TASK: usize = 1 << 20;

#[derive(Clone)]
pub(super) struct Index {
    hasher: RandomState,
    tables: Vec<Table>,
}

impl Index {
    pub fn new(accounts: &Accounts) -> Self {
        let mut index = Self {
            hasher: RandomState::default(),
            tables: vec![Table::default(); TABLES],
        };
        index.extend(accounts, 0);
        index
    }

    /// Adds the accounts from number `first` on.
    pub fn extend(&mut self, accounts: &Accounts, first: usize) {
        let numbers = first..accounts.len();
        if numbers.len() < TABLES {
            return numbers
                .map(AccountNumber::new)
                .for_each(|account| self.insert(accounts, account));
        }
        // Ids fall evenly, so this is all the room that nearly every table will need.
        self.tables
            .par_iter_mut()
            .for_each(|table| table.reserve(numbers.len() / TABLES));
        let threads = rayon::current_num_threads();
        let share = (numbers.len().div_ceil(threads)).clamp(SMALLEST_TASK, LARGEST_TASK);
        let starts: Vec<usize> = numbers.clone().step_by(share).collect();
        let mut tasks = vec![vec![Vec::new(); TABLES]; threads.min(starts.len())];
        for round in starts.chunks(threads) {
            let tasks = &mut tasks[..round.len()];
            tasks.par_iter_mut().zip(round).for_each(|(task, &start)| {
                self.sort_by_table(accounts, start..numbers.end.min(start + share), task);
            });
            let tables = self.tables.par_iter_mut().enumerate();
            tables.for_each(|(number, table)| {
                tasks.iter().for_each(|task| table.extend(&task[number]));
            });
        }
    }

    /// Fills `sorted` with each table's entries for these accounts.
    fn sort_by_table(&self, accounts: &Accounts, numbers: Range<usize>, sorted: &mut [Vec<Entry>]) {
        for entries in sorted.iter_mut() {
            entries.clear();
            entries.reserve(numbers.len() / TABLES * 9 / 8 + 16);
        }
        for account in numbers.map(AccountNumber::new) {
            let (table, tag) = self.locate(accounts.id(account));
            sorted[table].push(Entry { tag, account });
        }
    }

    pub fn insert(&mut self, accounts: &Accounts, account: AccountNumber) {
        let (table, tag) = self.locate(accounts.id(account));
        self.tables[table].insert(Entry { tag, account });
    }

    /// Removes the accounts from number `first` on, while `accounts` still holds them.
    pub fn truncate(&mut self, accounts: &Accounts, first: usize) {
        for account in (first..accounts.len()).map(AccountNumber::new) {
            let (table, tag) = self.locate(accounts.id(account));
            self.tables[table].remove(Entry { tag, account });
        }
    }

    pub fn find<'a>(
        &self,
        accounts: &'a Accounts,
        id: &[u8],
    ) -> Option<(AccountNumber, Terms<'a>)> {
        let id = ShortId::new(id)?;
        let (table, tag) = self.locate(id);
        let account = self.tables[table].find(tag, |account| accounts.id(account) == id)?;
        Some((account, accounts.terms(account)))
    }

    /// For each id, an account that almost surely has it. `None` is certain.
    pub fn guess_all<'a>(&self, ids: impl Iterator<Item = &'a [u8]>) -> Vec<Option<AccountNumber>> {
        // Any guess will do for an id that no account can have.
        let key = |id| ShortId::new(id).map_or((0, NonZeroU32::MIN), |id| self.locate(id));
        let keys: Vec<_> = ids.map(key).collect();
        fetch(
            keys.iter()
                .map(|&(table, tag)| self.tables[table].home(tag)),
        );
        keys.iter()
            .map(|&(table, tag)| self.tables[table].find(tag, |_| true))
            .collect()
    }

    /// Which table an id is in, and its tag there.
    #[inline(always)]
    fn locate(&self, id: ShortId<'_>) -> (usize, NonZeroU32) {
        // `hash_one` is not inlined, and passing it the id takes longer than the hash.
        let mut hasher = self.hasher.build_hasher();
        id.feed(&mut hasher);
        let hash = hasher.finish();
        (
            (hash >> u32::BITS) as usize % TABLES,
            NonZeroU32::new(hash as u32).unwrap_or(NonZeroU32::MIN),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::BankNumber;

    #[test]
    fn a_build_in_several_rounds_finds_every_account() {
        const THREADS: usize = 2;
        let id = |number: usize| number.to_le_bytes();
        let encode = |number| {
            let mut encoded = Vec::new();
            let terms = Terms {
                currency: b"EUR",
                bank: BankNumber(0),
                credit_limit: 0,
            };
            terms.put(&id(number), &mut encoded);
            encoded
        };
        // The last round is short, and has work for only one thread.
        let count = THREADS * LARGEST_TASK + 1000;
        let encoded: Vec<_> = (0..count).map(encode).collect();
        let mut accounts = Accounts::default();
        accounts.open_all(encoded.iter().map(Vec::as_slice));
        let pool = rayon::ThreadPoolBuilder::new().num_threads(THREADS).build();
        let mut index = pool.unwrap().install(|| Index::new(&accounts));

        let found = |index: &Index, number| {
            let found = index.find(&accounts, &id(number));
            found.map(|(account, _)| account.get())
        };
        assert!((0..count).all(|number| found(&index, number) == Some(number)));
        assert_eq!(found(&index, count), None);
        index.truncate(&accounts, count - 2000);
        assert!((count - 2000..count).all(|number| found(&index, number).is_none()));
    }
}
