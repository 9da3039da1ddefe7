//! One table of the index: open addressing with linear probing.
//!
//! A library's table would do the same job, but would not say where a lookup is going to read, and
//! fetching those places in bulk is most of the index's speed. A table is never full, and no empty
//! slot lies between an entry and its home.

use std::num::NonZeroU32;

use crate::state::accounts::AccountNumber;

#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// Part of the id's hash. It also places the entry, so that growing reads no id.
    pub tag: NonZeroU32,
    pub account: AccountNumber,
}

#[derive(Clone)]
pub(super) struct Table {
    slots: Vec<Option<Entry>>,
    len: usize,
}

impl Default for Table {
    fn default() -> Self {
        Self {
            slots: vec![None],
            len: 0,
        }
    }
}

impl Table {
    /// The slot at which a lookup of `tag` starts.
    #[inline]
    pub fn home(&self, tag: NonZeroU32) -> &Option<Entry> {
        &self.slots[self.home_position(tag)]
    }

    /// The first account with this tag that `accept` takes. Nearly always there is at most one.
    #[inline]
    pub fn find(
        &self,
        tag: NonZeroU32,
        accept: impl Fn(AccountNumber) -> bool,
    ) -> Option<AccountNumber> {
        let mut position = self.home_position(tag);
        loop {
            let entry = self.slots[position]?;
            if entry.tag == tag && accept(entry.account) {
                return Some(entry.account);
            }
            position = self.after(position);
        }
    }

    /// Makes room for `more` entries. A table grows when it is three quarters full: by half, or
    /// for many entries at once to be two thirds full.
    pub fn reserve(&mut self, more: usize) {
        let needed = self.len + more;
        if 4 * needed >= 3 * self.slots.len() {
            let slots = needed.max(self.slots.len()) * 3 / 2 + 1;
            let old = std::mem::replace(&mut self.slots, vec![None; slots]);
            old.into_iter()
                .flatten()
                .for_each(|entry| self.place(entry));
        }
    }

    pub fn insert(&mut self, entry: Entry) {
        self.reserve(1);
        self.place(entry);
        self.len += 1;
    }

    /// Removes an entry, and places again those that may have been pushed past it.
    pub fn remove(&mut self, removed: Entry) {
        let mut position = self.home_position(removed.tag);
        while let Some(entry) = self.slots[position].take() {
            if entry.account != removed.account {
                self.place(entry);
            }
            position = self.after(position);
        }
        self.len -= 1;
    }

    #[inline]
    fn place(&mut self, entry: Entry) {
        let mut position = self.home_position(entry.tag);
        while self.slots[position].is_some() {
            position = self.after(position);
        }
        self.slots[position] = Some(entry);
    }

    #[inline]
    fn home_position(&self, tag: NonZeroU32) -> usize {
        ((u64::from(tag.get()) * self.slots.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn after(&self, position: usize) -> usize {
        if position + 1 == self.slots.len() {
            0
        } else {
            position + 1
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn crowded_entries_stay_findable_through_any_removals() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut table, mut held) = (Table::default(), Vec::new());
            for account in (0..200).map(AccountNumber) {
                // Few tags, so that runs are long, share tags, and wrap around the end.
                let tag = NonZeroU32::new(u32::MAX - (rng.random_range(0..15) << 28)).unwrap();
                held.push(Entry { tag, account });
                table.insert(Entry { tag, account });
                if rng.random_bool(0.45) {
                    let removed = held.swap_remove(rng.random_range(0..held.len()));
                    table.remove(removed);
                    assert_eq!(
                        table.find(removed.tag, |found| found == removed.account),
                        None,
                        "seed {seed}"
                    );
                }
                let is_found = |entry: &Entry| {
                    table
                        .find(entry.tag, |found| found == entry.account)
                        .is_some()
                };
                assert!(held.iter().all(is_found), "seed {seed}");
            }
        }
    }
}
