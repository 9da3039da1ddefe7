//! One account at a cut, from the last slice that holds it and the deltas since.

use super::CHUNK;
use super::accounts::{AccountNumber, Chunk};
use super::limits::Limit;
use super::slice::Part;

/// What a slice or a delta says of one account, or several of them together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trace {
    pub balance: Option<i64>,
    /// Set only if it has been changed since the account was opened.
    pub limit: Option<Limit>,
    /// How many accounts of its chunk it opens or holds.
    pub(super) opened: usize,
}

impl Trace {
    /// The part of the state that holds the account of that number.
    pub fn part(account: usize) -> Part {
        Part::Chunk((account / CHUNK) as u32)
    }

    pub(super) fn in_chunk(chunk: &Chunk, account: usize) -> Self {
        let (_, slot) = AccountNumber::new(account).place();
        Self {
            balance: (slot < chunk.balances.len()).then(|| chunk.balances.get(slot)),
            limit: chunk.limits.get(slot),
            opened: chunk.balances.len(),
        }
    }

    /// Adds what was said just before.
    pub fn after(self, earlier: Self) -> Self {
        Self {
            balance: self.balance.or(earlier.balance),
            limit: self.limit.or(earlier.limit),
            opened: self.opened + earlier.opened,
        }
    }

    /// Whether it says nothing of the account, nor of any that opened beside it.
    pub fn is_empty(&self) -> bool {
        self.balance.is_none() && self.limit.is_none() && self.opened == 0
    }

    /// Whether the account is open. A no is final only once the trace reaches back to a slice.
    pub fn is_open(&self, account: usize) -> bool {
        self.balance.is_some() || account % CHUNK < self.opened
    }
}
