//! From an account's id to its number.
//!
//! The index is derived from the state and never stored. It holds no ids, only part of each id's
//! hash, and is split into many tables: they are built in parallel, each in cache, and growing one
//! never stalls payments for long.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hashbrown::HashTable;
use rayon::prelude::*;

use crate::state::accounts::{AccountNumber, Accounts, Terms};

const SHARDS: usize = 512;
/// Accounts that one task of a bulk build hashes.
const BUILD_TASK: usize = 1 << 16;

/// Which table an id is in, and what stands for it there.
#[derive(Clone, Copy)]
pub(super) struct Key {
    shard: u32,
    tag: u32,
}

#[derive(Clone, Copy)]
struct Slot {
    tag: u32,
    account: AccountNumber,
}

/// The table's own hash comes from the tag, so that growing reads no id.
#[inline]
fn spread(tag: u32) -> u64 {
    u64::from(tag) << 32 | u64::from(tag)
}

#[derive(Clone)]
pub(super) struct Index {
    hasher: RandomState,
    shards: Vec<HashTable<Slot>>,
}

impl Index {
    pub fn new(accounts: &Accounts) -> Self {
        let mut index = Self {
            hasher: RandomState::default(),
            shards: vec![HashTable::new(); SHARDS],
        };
        index.extend(accounts, 0);
        index
    }

    /// Adds the accounts from number `first` on.
    pub fn extend(&mut self, accounts: &Accounts, first: usize) {
        let numbers = first..accounts.len();
        if numbers.len() < BUILD_TASK {
            return numbers
                .map(AccountNumber::new)
                .for_each(|account| self.insert(accounts.terms(account).id, account));
        }
        let sort_into_shards = |start: usize| {
            let mut sorted: Vec<_> = (0..SHARDS)
                .map(|_| Vec::with_capacity(BUILD_TASK / SHARDS * 5 / 4))
                .collect();
            for account in (start..numbers.end.min(start + BUILD_TASK)).map(AccountNumber::new) {
                let Key { shard, tag } = self.key(accounts.terms(account).id);
                sorted[shard as usize].push(Slot { tag, account });
            }
            sorted
        };
        let tasks: Vec<_> = numbers
            .clone()
            .into_par_iter()
            .step_by(BUILD_TASK)
            .map(sort_into_shards)
            .collect();
        self.shards
            .par_iter_mut()
            .enumerate()
            .for_each(|(shard, table)| {
                table.reserve(tasks.iter().map(|task| task[shard].len()).sum(), |slot| {
                    spread(slot.tag)
                });
                tasks
                    .iter()
                    .flat_map(|task| &task[shard])
                    .for_each(|&slot| place(table, slot));
            });
    }

    pub fn insert(&mut self, id: &[u8], account: AccountNumber) {
        let Key { shard, tag } = self.key(id);
        place(&mut self.shards[shard as usize], Slot { tag, account });
    }

    /// Removes the accounts from number `first` on, while `accounts` still holds them.
    pub fn truncate(&mut self, accounts: &Accounts, first: usize) {
        for account in (first..accounts.len()).map(AccountNumber::new) {
            let Key { shard, tag } = self.key(accounts.terms(account).id);
            let entry =
                self.shards[shard as usize].find_entry(spread(tag), |slot| slot.account == account);
            entry.ok().expect("every account is indexed").remove();
        }
    }

    pub fn find<'a>(
        &self,
        accounts: &'a Accounts,
        id: &[u8],
    ) -> Option<(AccountNumber, Terms<'a>)> {
        let Key { shard, tag } = self.key(id);
        let candidates = self.shards[shard as usize]
            .iter_hash(spread(tag))
            .filter(|slot| slot.tag == tag);
        candidates
            .map(|slot| (slot.account, accounts.terms(slot.account)))
            .find(|(_, terms)| terms.id == id)
    }

    #[inline]
    pub fn key(&self, id: &[u8]) -> Key {
        let hash = self.hasher.hash_one(id);
        Key {
            shard: (hash >> 32) as u32 % SHARDS as u32,
            tag: hash as u32,
        }
    }

    /// An account that almost surely has the id behind `key`. `None` is certain.
    #[inline]
    pub fn guess(&self, key: Key) -> Option<AccountNumber> {
        let slot =
            self.shards[key.shard as usize].find(spread(key.tag), |slot| slot.tag == key.tag)?;
        Some(slot.account)
    }
}

fn place(table: &mut HashTable<Slot>, slot: Slot) {
    table.insert_unique(spread(slot.tag), slot, |slot| spread(slot.tag));
}
