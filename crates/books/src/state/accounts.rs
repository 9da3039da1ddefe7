//! The accounts: numbered densely in the order of their opening, and kept in chunks.
//!
//! A chunk's balances are held in exactly the bytes of their piece, so loading and hashing them
//! converts nothing. Every chunk but the last is full, and none is empty.

use kedge_trust::Hash;
use rayon::prelude::*;

use super::CHUNK;
use super::limits::{Limit, LimitColumn};
use super::short_id::ShortId;
use super::terms::{Terms, TermsColumn};
use crate::cache::fetch;
use crate::wire::{self, Malformed};

/// An account's place in the order of opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AccountNumber(pub u32);

impl AccountNumber {
    pub fn new(number: usize) -> Self {
        Self(
            number
                .try_into()
                .expect("memory runs out before account numbers do"),
        )
    }

    pub fn get(self) -> usize {
        self.0 as usize
    }

    /// Its chunk, and its slot there.
    #[inline]
    pub fn place(self) -> (usize, usize) {
        (self.get() / CHUNK, self.get() % CHUNK)
    }
}

/// The balances of one chunk's accounts.
#[derive(Clone, Debug, Default)]
pub(crate) struct BalanceColumn {
    values: Vec<[u8; 8]>,
    hash: Option<Hash>,
}

impl BalanceColumn {
    pub fn zeros(len: usize) -> Self {
        Self {
            values: vec![[0; 8]; len],
            hash: None,
        }
    }

    /// Copies a piece whose hash is known.
    pub fn from_piece(bytes: &[u8], hash: Hash) -> Result<Self, Malformed> {
        match bytes.as_chunks() {
            (values, []) if values.len() <= CHUNK => Ok(Self {
                values: values.to_vec(),
                hash: Some(hash),
            }),
            _ => Err(Malformed("a chunk of balances has an impossible size")),
        }
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    #[inline]
    pub fn get(&self, slot: usize) -> i64 {
        i64::from_le_bytes(self.values[slot])
    }

    #[inline]
    pub fn set(&mut self, slot: usize, balance: i64) {
        self.values[slot] = balance.to_le_bytes();
        self.hash = None;
    }

    pub fn bytes(&self) -> &[u8] {
        self.values.as_flattened()
    }

    pub fn hash(&mut self) -> Hash {
        *self
            .hash
            .get_or_insert_with(|| wire::blake3(self.values.as_flattened()))
    }

    fn resize(&mut self, len: usize) {
        self.values.resize(len, [0; 8]);
        self.values.shrink_to(CHUNK);
        self.hash = None;
    }
}

/// Up to [`CHUNK`] consecutive accounts. It has as many balances as terms.
#[derive(Clone, Debug, Default)]
pub(crate) struct Chunk {
    pub terms: TermsColumn,
    pub balances: BalanceColumn,
    pub limits: LimitColumn,
}

impl Chunk {
    pub fn len(&self) -> usize {
        self.terms.len()
    }

    /// Opens the accounts whose terms are `encoded`, with balances of zero.
    pub fn open(&mut self, encoded: &[u8]) -> Result<(), Malformed> {
        if !encoded.is_empty() {
            self.terms.extend(encoded)?;
            self.balances.resize(self.terms.len());
        }
        Ok(())
    }
}

#[derive(Debug, Default)]
pub(crate) struct Accounts {
    pub chunks: Vec<Chunk>,
}

impl Clone for Accounts {
    fn clone(&self) -> Self {
        Self {
            chunks: self.chunks.par_iter().with_min_len(8).cloned().collect(),
        }
    }
}

impl Accounts {
    pub fn len(&self) -> usize {
        self.chunks
            .last()
            .map_or(0, |last| (self.chunks.len() - 1) * CHUNK + last.len())
    }

    /// Checks this module's invariant, after chunks were built from outside bytes.
    pub fn check_dense(&self) -> Result<(), Malformed> {
        let sound = |(index, chunk): (usize, &Chunk)| {
            let least = if index + 1 == self.chunks.len() {
                1
            } else {
                CHUNK
            };
            chunk.len() >= least
                && chunk.len() == chunk.balances.len()
                && chunk.limits.fits(chunk.len())
        };
        let dense = self.chunks.iter().enumerate().all(sound);
        dense
            .then_some(())
            .ok_or(Malformed("the chunks of accounts have gaps"))
    }

    #[inline]
    pub fn terms(&self, account: AccountNumber) -> Terms<'_> {
        let (chunk, slot) = account.place();
        self.chunks[chunk].terms.get(slot)
    }

    #[inline(always)]
    pub fn id(&self, account: AccountNumber) -> ShortId<'_> {
        let (chunk, slot) = account.place();
        self.chunks[chunk].terms.id(slot)
    }

    /// Brings these accounts' terms into cache: where each starts, then its two ends.
    pub fn fetch_terms(&self, accounts: &[Option<AccountNumber>]) {
        let places = || {
            let places = accounts.iter().flatten().map(|account| account.place());
            places.map(|(chunk, slot)| (&self.chunks[chunk].terms, slot))
        };
        fetch(places().filter_map(|(column, slot)| column.start(slot)));
        fetch(places().flat_map(|(column, slot)| column.row_ends(slot)));
    }

    /// Brings these accounts' balances into cache.
    pub fn fetch_balances(&self, accounts: impl Iterator<Item = AccountNumber>) {
        let places = accounts.map(AccountNumber::place);
        fetch(places.map(|(chunk, slot)| &self.chunks[chunk].balances.values[slot]));
    }

    #[inline]
    pub fn balance(&self, account: AccountNumber) -> i64 {
        let (chunk, slot) = account.place();
        self.chunks[chunk].balances.get(slot)
    }

    #[inline]
    pub fn set_balance(&mut self, account: AccountNumber, balance: i64) {
        let (chunk, slot) = account.place();
        self.chunks[chunk].balances.set(slot, balance);
    }

    /// The limit in force for the account that has these terms.
    #[inline]
    pub fn limit(&self, account: AccountNumber, terms: &Terms<'_>) -> Limit {
        let set = self.changed_limit(account);
        set.unwrap_or_else(|| terms.first_limit())
    }

    /// `None` if none has been set since the account was opened.
    #[inline]
    pub fn changed_limit(&self, account: AccountNumber) -> Option<Limit> {
        let (chunk, slot) = account.place();
        self.chunks[chunk].limits.get(slot)
    }

    /// Returns what was set before.
    pub fn set_limit(&mut self, account: AccountNumber, limit: Option<Limit>) -> Option<Limit> {
        let (chunk, slot) = account.place();
        self.chunks[chunk].limits.set(slot, limit)
    }

    /// Opens the one account whose terms are `encoded`.
    pub fn open(&mut self, encoded: &[u8]) -> AccountNumber {
        let account = AccountNumber::new(self.len());
        let (chunk, _) = account.place();
        self.chunks.resize_with(chunk + 1, Chunk::default);
        self.chunks[chunk].open(encoded).expect("we encoded it");
        account
    }

    /// Opens accounts with these encoded terms.
    pub fn open_all<'a>(&mut self, terms: impl Iterator<Item = &'a [u8]>) {
        let (first, slot) = AccountNumber::new(self.len()).place();
        let terms = Vec::from_iter(terms);
        if terms.is_empty() {
            return;
        }
        let (topping, rest) = terms.split_at(terms.len().min(CHUNK - slot));
        let shares = Vec::from_iter([topping].into_iter().chain(rest.chunks(CHUNK)));
        self.chunks
            .resize_with(first + shares.len(), Chunk::default);
        let chunks = self.chunks[first..].par_iter_mut().zip(shares);
        chunks.for_each(|(chunk, share)| chunk.open(&share.concat()).expect("we encoded it"));
    }

    /// Each chunk's balances, all of which count as changed.
    pub fn balances_mut(&mut self) -> impl Iterator<Item = &mut [[u8; 8]]> {
        self.chunks.iter_mut().map(|chunk| {
            chunk.balances.hash = None;
            chunk.balances.values.as_mut_slice()
        })
    }

    /// Forgets the newest accounts, so that `len` remain.
    pub fn truncate(&mut self, len: usize) {
        if len >= self.len() {
            return;
        }
        self.chunks.truncate(len.div_ceil(CHUNK));
        if let Some(last) = self.chunks.get_mut(len / CHUNK) {
            last.terms.truncate(len % CHUNK);
            last.balances.resize(len % CHUNK);
        }
    }
}
