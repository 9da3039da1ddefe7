//! From an account's id to its number.
//!
//! The index is derived from the state and never stored. It holds no ids, only part of each id's
//! hash, and is split into many tables: they are built in parallel, each in cache, and growing one
//! never stalls payments for long. The hash is seeded at random, so no choice of ids can slow it.

use std::hash::BuildHasher;
use std::num::NonZeroU32;

use foldhash::quality::RandomState;
use rayon::prelude::*;

use super::table::{Entry, Table};
use crate::cache::fetch;
use crate::state::accounts::{AccountNumber, Accounts, Terms};

const TABLES: usize = 512;
/// The fewest accounts that one task of a bulk build hashes.
const BUILD_TASK: usize = 1 << 16;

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
                .for_each(|account| self.insert(accounts.terms(account).id, account));
        }
        let share = numbers
            .len()
            .div_ceil(rayon::current_num_threads())
            .max(BUILD_TASK);
        let sort_by_table = |start: usize| {
            let mut sorted: Vec<_> = (0..TABLES)
                .map(|_| Vec::with_capacity(share.min(numbers.len()) / TABLES * 9 / 8 + 16))
                .collect();
            for account in (start..numbers.end.min(start + share)).map(AccountNumber::new) {
                let (table, tag) = self.locate(accounts.terms(account).id);
                sorted[table].push(Entry { tag, account });
            }
            sorted
        };
        let tasks: Vec<_> = numbers
            .clone()
            .into_par_iter()
            .step_by(share)
            .map(sort_by_table)
            .collect();
        // Each table frees its entries when it is built, so later tables reuse that memory.
        let mut entries = vec![Vec::new(); TABLES];
        for sorted in tasks {
            entries
                .iter_mut()
                .zip(sorted)
                .for_each(|(parts, part)| parts.push(part));
        }
        self.tables
            .par_iter_mut()
            .zip(entries)
            .for_each(|(table, parts)| {
                table.reserve(parts.iter().map(Vec::len).sum());
                parts
                    .into_iter()
                    .flatten()
                    .for_each(|entry| table.insert(entry));
            });
    }

    pub fn insert(&mut self, id: &[u8], account: AccountNumber) {
        let (table, tag) = self.locate(id);
        self.tables[table].insert(Entry { tag, account });
    }

    /// Removes the accounts from number `first` on, while `accounts` still holds them.
    pub fn truncate(&mut self, accounts: &Accounts, first: usize) {
        for account in (first..accounts.len()).map(AccountNumber::new) {
            let (table, tag) = self.locate(accounts.terms(account).id);
            self.tables[table].remove(Entry { tag, account });
        }
    }

    pub fn find<'a>(
        &self,
        accounts: &'a Accounts,
        id: &[u8],
    ) -> Option<(AccountNumber, Terms<'a>)> {
        let (table, tag) = self.locate(id);
        let account = self.tables[table].find(tag, |account| accounts.terms(account).id == id)?;
        Some((account, accounts.terms(account)))
    }

    /// For each id, an account that almost surely has it. `None` is certain.
    pub fn guess_all<'a>(&self, ids: impl Iterator<Item = &'a [u8]>) -> Vec<Option<AccountNumber>> {
        let keys: Vec<_> = ids.map(|id| self.locate(id)).collect();
        fetch(
            keys.iter()
                .map(|&(table, tag)| self.tables[table].home(tag)),
        );
        keys.iter()
            .map(|&(table, tag)| self.tables[table].find(tag, |_| true))
            .collect()
    }

    /// Which table an id is in, and its tag there.
    #[inline]
    fn locate(&self, id: &[u8]) -> (usize, NonZeroU32) {
        let hash = self.hasher.hash_one(id);
        (
            (hash >> u32::BITS) as usize % TABLES,
            NonZeroU32::new(hash as u32).unwrap_or(NonZeroU32::MIN),
        )
    }
}
