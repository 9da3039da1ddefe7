//! One table of the index: buckets of one cache line, each of which overflows into the next.
//!
//! A library's table would do the same job, but would not say where a lookup is going to read, and
//! fetching those places in bulk is most of the index's speed. A table is never full, and every
//! bucket from an entry's home up to its own is.

use std::num::NonZeroU32;

use crate::cache::GROUP;
use crate::state::accounts::AccountNumber;

const SLOTS: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// Part of the id's hash. It also places the entry, so that growing reads no id.
    pub tag: NonZeroU32,
    pub account: AccountNumber,
}

/// It fills from its first slot. An empty one has the tag 0.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    tags: [u32; SLOTS],
    accounts: [u32; SLOTS],
}

impl Bucket {
    #[inline(always)]
    fn is_full(&self) -> bool {
        self.tags[SLOTS - 1] != 0
    }

    /// A bit for each slot that has `tag`.
    #[inline(always)]
    fn matches(&self, tag: u32) -> u32 {
        (0..SLOTS).fold(0, |bits, slot| {
            bits | u32::from(self.tags[slot] == tag) << slot
        })
    }

    fn entries(self) -> impl Iterator<Item = Entry> {
        (0..SLOTS).map_while(move |slot| {
            let (tag, account) = (
                NonZeroU32::new(self.tags[slot])?,
                AccountNumber(self.accounts[slot]),
            );
            Some(Entry { tag, account })
        })
    }
}

#[derive(Clone)]
pub(super) struct Table {
    buckets: Vec<Bucket>,
    /// How many entries each has. These stay in cache, so placing an entry waits for no bucket.
    fills: Vec<u8>,
    len: usize,
}

impl Default for Table {
    fn default() -> Self {
        Self {
            buckets: vec![Bucket::default()],
            fills: vec![0],
            len: 0,
        }
    }
}

impl Table {
    /// Where a lookup of `tag` starts to read.
    #[inline]
    pub fn home(&self, tag: NonZeroU32) -> &u32 {
        &self.buckets[self.home_position(tag)].tags[0]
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
            let bucket = &self.buckets[position];
            let mut matches = bucket.matches(tag.get());
            while matches != 0 {
                let account = AccountNumber(bucket.accounts[matches.trailing_zeros() as usize]);
                if accept(account) {
                    return Some(account);
                }
                matches &= matches - 1;
            }
            position = bucket.is_full().then(|| self.after(position))?;
        }
    }

    /// Makes room for `more` entries. A table grows when it is nine tenths full: by a third, or
    /// for many entries at once to be four fifths full.
    pub fn reserve(&mut self, more: usize) {
        let (needed, slots) = (self.len + more, SLOTS * self.buckets.len());
        if 10 * needed >= 9 * slots {
            let buckets = (needed * 5 / 4).max(slots * 4 / 3) / SLOTS + 1;
            self.fills = vec![0; buckets];
            let old = std::mem::replace(&mut self.buckets, vec![Bucket::default(); buckets]);
            (old.into_iter().flat_map(Bucket::entries)).for_each(|entry| self.place(entry));
        }
    }

    pub fn insert(&mut self, entry: Entry) {
        self.reserve(1);
        self.place(entry);
        self.len += 1;
    }

    pub fn extend(&mut self, entries: &[Entry]) {
        self.reserve(entries.len());
        for group in entries.chunks(4 * GROUP) {
            // See `crate::cache`. These places take next to no working out.
            std::hint::black_box(
                group
                    .iter()
                    .fold(0, |sum, entry| sum ^ self.home(entry.tag)),
            );
            group.iter().for_each(|&entry| self.place(entry));
        }
        self.len += entries.len();
    }

    /// Removes an entry, and places again those that may have been pushed past it.
    pub fn remove(&mut self, removed: Entry) {
        let (mut position, mut taken) = (self.home_position(removed.tag), Vec::new());
        loop {
            let bucket = std::mem::take(&mut self.buckets[position]);
            self.fills[position] = 0;
            taken.extend(bucket.entries().filter(|it| it.account != removed.account));
            if !bucket.is_full() {
                break;
            }
            position = self.after(position);
        }
        taken.into_iter().for_each(|entry| self.place(entry));
        self.len -= 1;
    }

    #[inline(always)]
    fn place(&mut self, entry: Entry) {
        let mut position = self.home_position(entry.tag);
        while usize::from(self.fills[position]) >= SLOTS {
            position = self.after(position);
        }
        let (bucket, slot) = (
            &mut self.buckets[position],
            usize::from(self.fills[position]),
        );
        (bucket.tags[slot], bucket.accounts[slot]) = (entry.tag.get(), entry.account.0);
        self.fills[position] += 1;
    }

    #[inline(always)]
    fn home_position(&self, tag: NonZeroU32) -> usize {
        ((u64::from(tag.get()) * self.buckets.len() as u64) >> u32::BITS) as usize
    }

    #[inline(always)]
    fn after(&self, position: usize) -> usize {
        if position + 1 == self.buckets.len() {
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
