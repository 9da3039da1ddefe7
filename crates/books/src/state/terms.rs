//! What never changes about the accounts of one chunk.
//!
//! Terms are most of a state's bytes, and a new page of memory costs more than a copy. So each
//! account has a *row*, its id and the place of its *product*: a currency, a bank and a credit limit,
//! which a full chunk keeps once for all the accounts that share it.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use foldhash::fast::RandomState;
use kedge_trust::Hash;

use super::CHUNK;
use super::limits::Limit;
use crate::directory::BankNumber;
use crate::limits::MAX_AMOUNT;
use crate::wire::{self, Malformed, Put, Reader};

/// The bytes at the end of a row that give its product's place.
pub(super) const PLACE: usize = 3;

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
    /// Reads the product that follows `id`.
    #[inline(always)]
    fn read(id: &'a [u8], reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            id,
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

/// Takes an encoded product off `reader`, and checks it.
#[inline]
pub(super) fn take_product<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], Malformed> {
    let all = reader.rest();
    let limit = Terms::read(&[], reader)?.credit_limit;
    let product = &all[..all.len() - reader.rest().len()];
    (limit <= MAX_AMOUNT && product.len() <= u8::MAX.into())
        .then_some(product)
        .ok_or(Malformed("an account's terms are out of range"))
}

#[derive(Clone, Debug, Default)]
pub(super) struct Rows {
    pub len: usize,
    pub bytes: Vec<u8>,
    /// The length of every row, unless there are `starts`.
    pub width: usize,
    /// Where each row starts, and where the last ends. Empty while all ids are equally long.
    pub starts: Vec<u32>,
    /// Each as a `short`.
    pub products: Vec<u8>,
}

impl Rows {
    #[inline(always)]
    fn span(&self, slot: usize) -> Range<usize> {
        match self.starts.is_empty() {
            true => slot * self.width..(slot + 1) * self.width,
            false => self.starts[slot] as usize..self.starts[slot + 1] as usize,
        }
    }

    /// An account's id, and its product's place.
    #[inline(always)]
    pub fn row(&self, slot: usize) -> (&[u8], usize) {
        let row = self.bytes[self.span(slot)].split_last_chunk::<PLACE>();
        let (id, [low, middle, high]) = row.expect("a row ends with a place");
        (id, u32::from_le_bytes([*low, *middle, *high, 0]) as usize)
    }

    #[inline(always)]
    pub fn product(&self, place: usize) -> &[u8] {
        &self.products[place + 1..][..self.products[place].into()]
    }

    /// Stores a product, and gives what a row says of its place.
    pub fn add_product(&mut self, product: &[u8]) -> [u8; PLACE] {
        let [low, middle, high, _] = (self.products.len() as u32).to_le_bytes();
        self.products.put_short(product);
        [low, middle, high]
    }

    #[inline]
    fn push(&mut self, id: &[u8], place: [u8; PLACE]) {
        if self.len == 0 {
            self.width = id.len() + PLACE;
        }
        if self.starts.is_empty() && self.width != id.len() + PLACE {
            self.starts = Vec::from_iter((0..=self.len).map(|slot| (slot * self.width) as u32));
        }
        self.bytes.extend_from_slice(id);
        self.bytes.extend_from_slice(&place);
        if !self.starts.is_empty() {
            self.starts.push(self.bytes.len() as u32);
        }
        self.len += 1;
    }

    /// Adds the accounts whose terms are `encoded`. Those among them share their products.
    fn extend(&mut self, encoded: &[u8]) -> Result<(), Malformed> {
        let mut places = HashMap::with_hasher(RandomState::default());
        let mut reader = Reader::new(encoded);
        while !reader.is_empty() {
            if self.len == CHUNK {
                return Err(Malformed("a chunk holds too many accounts"));
            }
            let (id, product) = (reader.short()?, take_product(&mut reader)?);
            // Accounts are mostly opened one by one, and then no table is worth making.
            let place = match places.is_empty() && reader.is_empty() {
                true => self.add_product(product),
                false => *places
                    .entry(product)
                    .or_insert_with(|| self.add_product(product)),
            };
            self.push(id, place);
        }
        Ok(())
    }

    /// The rows of `encoded`, with no memory to spare.
    fn of(encoded: &[u8]) -> Result<Self, Malformed> {
        let mut rows = Rows::default();
        rows.bytes.reserve(encoded.len());
        rows.extend(encoded)?;
        Ok(rows.clone())
    }

    fn encode(&self, slots: Range<usize>) -> Vec<u8> {
        let mut out = Vec::with_capacity(slots.len() * (self.width + 16));
        for slot in slots {
            let (id, place) = self.row(slot);
            out.put_short(id);
            out.extend_from_slice(self.product(place));
        }
        out
    }
}

/// The terms of one chunk's accounts. Clones share the bytes until one of them grows.
#[derive(Clone, Debug, Default)]
pub(crate) struct TermsColumn {
    pub(super) rows: Arc<Rows>,
    /// The slots in order of bank and id, once somebody has asked.
    sorted: Arc<OnceLock<Box<[u16]>>>,
    /// The size and the hash of its piece.
    summary: Option<(usize, Hash)>,
}

impl TermsColumn {
    /// Reads a piece whose hash is known.
    pub fn from_piece(bytes: &[u8], hash: Hash) -> Result<Self, Malformed> {
        Ok(Self {
            summary: Some((bytes.len(), hash)),
            ..Self::from_rows(Rows::of(bytes)?)
        })
    }

    pub(super) fn from_rows(rows: Rows) -> Self {
        Self {
            rows: Arc::new(rows),
            ..Self::default()
        }
    }

    pub fn len(&self) -> usize {
        self.rows.len
    }

    #[inline(always)]
    pub fn id(&self, slot: usize) -> &[u8] {
        self.rows.row(slot).0
    }

    #[inline(always)]
    pub fn get(&self, slot: usize) -> Terms<'_> {
        let (id, place) = self.rows.row(slot);
        let mut product = Reader::new(&self.rows.products[place + 1..]);
        Terms::read(id, &mut product).expect("checked on the way in")
    }

    /// What must be in cache to find an account's row, if anything.
    #[inline]
    pub fn start(&self, slot: usize) -> Option<&u32> {
        self.rows.starts.get(slot)
    }

    /// The first and the last byte of an account's row.
    #[inline]
    pub fn row_ends(&self, slot: usize) -> [&u8; 2] {
        let Range { start, end } = self.rows.span(slot);
        [&self.rows.bytes[start], &self.rows.bytes[end - 1]]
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

    /// The encoded terms from `slot` on. From 0, that is its piece.
    pub fn since(&self, slot: usize) -> Vec<u8> {
        self.rows.encode(slot.min(self.len())..self.len())
    }

    /// The size and the hash of its piece.
    pub fn summary(&mut self) -> (usize, Hash) {
        *self.summary.get_or_insert_with(|| {
            let piece = self.rows.encode(0..self.rows.len);
            (piece.len(), wire::blake3(&piece))
        })
    }

    pub(super) fn extend(&mut self, encoded: &[u8]) -> Result<(), Malformed> {
        self.forget_derived();
        if self.len() == 0 {
            self.rows = Arc::new(Rows::of(encoded)?);
            return Ok(());
        }
        let rows = Arc::make_mut(&mut self.rows);
        rows.extend(encoded)?;
        if rows.len == CHUNK {
            *rows = Rows::of(&rows.encode(0..CHUNK))?;
        }
        Ok(())
    }

    pub(super) fn truncate(&mut self, len: usize) {
        self.forget_derived();
        let kept = Rows::of(&self.rows.encode(0..len));
        self.rows = Arc::new(kept.expect("we encoded it"));
    }

    fn forget_derived(&mut self) {
        self.summary = None;
        match Arc::get_mut(&mut self.sorted) {
            Some(sorted) => drop(sorted.take()),
            None => self.sorted = Arc::default(),
        }
    }
}
