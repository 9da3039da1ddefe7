//! The accounts: numbered densely in the order of their opening, and kept in chunks.
//!
//! A chunk's two columns are held in memory in exactly the bytes of their pieces, so loading and
//! hashing them converts nothing. Every chunk but the last is full, and none is empty.

use std::sync::{Arc, OnceLock};

use bytes::{Bytes, BytesMut};
use kedge_trust::Hash;
use rayon::prelude::*;

use super::CHUNK;
use super::limits::{Limit, LimitColumn};
use crate::cache::fetch;
use crate::directory::BankNumber;
use crate::limits::MAX_AMOUNT;
use crate::wire::{self, Malformed, Put, Reader};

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

/// What never changes about an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Terms<'a> {
    pub id: &'a [u8],
    pub currency: &'a [u8],
    pub bank: BankNumber,
    /// The limit that it was opened with.
    pub credit_limit: u64,
}

impl<'a> Terms<'a> {
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            id: reader.short()?,
            currency: reader.short()?,
            bank: BankNumber(reader.u16()?),
            credit_limit: reader.varint()?,
        })
    }

    /// The account's limit until the operator sets another.
    #[inline]
    pub fn first_limit(&self) -> Limit {
        Limit {
            credit_limit: self.credit_limit,
            frozen: false,
        }
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_short(self.id);
        out.put_short(self.currency);
        out.extend_from_slice(&self.bank.0.to_le_bytes());
        out.put_varint(self.credit_limit);
    }
}

/// The terms of one chunk's accounts. Clones share the bytes until one of them grows.
#[derive(Clone, Debug, Default)]
pub(crate) struct TermsColumn {
    bytes: Bytes,
    starts: Arc<Vec<u32>>,
    /// The slots in order of bank and id, once somebody has asked.
    sorted: Arc<OnceLock<Box<[u16]>>>,
    hash: Option<Hash>,
}

impl TermsColumn {
    /// Takes over a piece whose hash is known.
    pub fn from_piece(bytes: Bytes, hash: Hash) -> Result<Self, Malformed> {
        let starts = Arc::new(find_starts(&bytes, 0, CHUNK)?);
        Ok(Self {
            bytes,
            starts,
            sorted: Arc::default(),
            hash: Some(hash),
        })
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    #[inline(always)]
    pub fn get(&self, slot: usize) -> Terms<'_> {
        Terms::read(&mut Reader::new(&self.bytes[self.starts[slot] as usize..]))
            .expect("checked on the way in")
    }

    pub fn sorted(&self) -> &[u16] {
        self.sorted.get_or_init(|| {
            let mut slots = Box::from_iter(0..self.len() as u16);
            slots.sort_by_cached_key(|&slot| {
                let terms = self.get(slot.into());
                (terms.bank, terms.id)
            });
            slots
        })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The encoded terms from `slot` on.
    #[inline]
    pub fn since(&self, slot: usize) -> &[u8] {
        self.starts
            .get(slot)
            .map_or(&[], |&start| &self.bytes[start as usize..])
    }

    pub fn hash(&mut self) -> Hash {
        *self.hash.get_or_insert_with(|| wire::blake3(&self.bytes))
    }

    fn extend(&mut self, encoded: &[u8]) -> Result<(), Malformed> {
        let starts = find_starts(encoded, self.bytes.len(), CHUNK - self.len())?;
        Arc::make_mut(&mut self.starts).extend(starts);
        let mut bytes = BytesMut::from(std::mem::take(&mut self.bytes));
        bytes.extend_from_slice(encoded);
        // Growth doubles, and a full chunk would keep the slack for ever.
        self.bytes = if self.len() == CHUNK {
            Bytes::copy_from_slice(&bytes)
        } else {
            bytes.freeze()
        };
        self.forget_derived();
        Ok(())
    }

    fn truncate(&mut self, len: usize) {
        self.bytes
            .truncate(self.bytes.len() - self.since(len).len());
        Arc::make_mut(&mut self.starts).truncate(len);
        self.forget_derived();
    }

    fn forget_derived(&mut self) {
        self.hash = None;
        match Arc::get_mut(&mut self.sorted) {
            Some(sorted) => drop(sorted.take()),
            None => self.sorted = Arc::default(),
        }
    }
}

/// Where each account starts in `encoded`, counting from `base`, if there is `room` for them all.
fn find_starts(encoded: &[u8], base: usize, room: usize) -> Result<Vec<u32>, Malformed> {
    let mut starts = Vec::new();
    let mut reader = Reader::new(encoded);
    while !reader.is_empty() {
        if starts.len() == room {
            return Err(Malformed("a chunk holds too many accounts"));
        }
        starts.push((base + encoded.len() - reader.rest().len()) as u32);
        if Terms::read(&mut reader)?.credit_limit > MAX_AMOUNT {
            return Err(Malformed("a credit limit is out of range"));
        }
    }
    Ok(starts)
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

    #[inline]
    pub fn id(&self, account: AccountNumber) -> &[u8] {
        let (chunk, slot) = account.place();
        let mut terms = Reader::new(self.chunks[chunk].terms.since(slot));
        terms.short().expect("checked on the way in")
    }

    /// Brings these accounts' terms into cache: where each starts, then its two ends.
    pub fn fetch_terms(&self, accounts: &[Option<AccountNumber>]) {
        const TYPICAL_LEN: usize = 36;
        let places = || {
            let places = accounts.iter().flatten().map(|account| account.place());
            places.map(|(chunk, slot)| (&self.chunks[chunk].terms, slot))
        };
        fetch(places().map(|(column, slot)| &column.starts[slot]));
        fetch(places().flat_map(|(column, slot)| {
            let terms = column.since(slot);
            [&terms[0], &terms[TYPICAL_LEN.min(terms.len() - 1)]]
        }));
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
        let (chunk, slot) = account.place();
        let set = self.chunks[chunk].limits.get(slot);
        set.unwrap_or_else(|| terms.first_limit())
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
        let mut terms = terms.peekable();
        while terms.peek().is_some() {
            let (chunk, slot) = AccountNumber::new(self.len()).place();
            let mut encoded = Vec::new();
            terms
                .by_ref()
                .take(CHUNK - slot)
                .for_each(|one| encoded.extend_from_slice(one));
            self.chunks.resize_with(chunk + 1, Chunk::default);
            self.chunks[chunk].open(&encoded).expect("we encoded it");
        }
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
