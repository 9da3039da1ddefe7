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
use super::short_id::{Shape, ShortId, append, padded};
use crate::directory::BankNumber;
use crate::limits::MAX_AMOUNT;
use crate::wire::{Malformed, Put, Reader};

/// A row begins with its id's shape in 12 bits, and its product's place in 20.
const HEADER: usize = 4;
/// So that a chunk's places fit. The limits allow a third of it.
const LONGEST_PRODUCT: usize = (1 << 20) / CHUNK - 1;
/// Rows are copied this many bytes at a time.
const STEP: usize = 32;

/// What never changes about an account, besides its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Terms<'a> {
    pub currency: &'a [u8],
    pub bank: BankNumber,
    /// The limit that it was opened with.
    pub credit_limit: u64,
}

impl<'a> Terms<'a> {
    #[inline(always)]
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            currency: reader.short()?,
            bank: BankNumber(reader.u16()?),
            credit_limit: reader.uneven_varint()?,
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

    pub fn put(&self, id: &[u8], out: &mut Vec<u8>) {
        out.put_short(id);
        out.put_short(self.currency);
        out.extend_from_slice(&self.bank.0.to_le_bytes());
        out.put_varint(self.credit_limit);
    }
}

/// Takes an encoded product off `reader`, and checks it.
#[inline]
pub(super) fn take_product<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], Malformed> {
    let all = reader.rest();
    let limit = Terms::read(reader)?.credit_limit;
    let product = &all[..all.len() - reader.rest().len()];
    (limit <= MAX_AMOUNT && product.len() <= LONGEST_PRODUCT)
        .then_some(product)
        .ok_or(Malformed("an account's terms are out of range"))
}

#[derive(Clone, Debug, Default)]
pub(super) struct Rows {
    len: usize,
    bytes: Vec<u8>,
    /// From one row to the next, unless there are `starts`.
    width: usize,
    /// Where each row starts. Empty if padding them all to one width takes less.
    starts: Vec<u32>,
    /// Each as a `short`.
    products: Vec<u8>,
}

impl Rows {
    /// With room for a chunk whose ids are so many `bytes` long in all.
    pub fn with_room(bytes: usize) -> Self {
        let rows = bytes.min(CHUNK);
        Self {
            bytes: Vec::with_capacity(bytes + HEADER * rows + STEP),
            starts: Vec::with_capacity(rows),
            ..Self::default()
        }
    }

    #[inline(always)]
    fn start(&self, slot: usize) -> usize {
        match self.starts.is_empty() {
            true => slot * self.width,
            false => self.starts[slot] as usize,
        }
    }

    /// An account's id, and its product's place.
    #[inline(always)]
    pub fn row(&self, slot: usize) -> (ShortId<'_>, usize) {
        let row = self.bytes[self.start(slot)..].split_first_chunk::<HEADER>();
        let (header, id) = row.expect("a row has a header");
        let header = u32::from_le_bytes(*header);
        let (head, pairs) = (header as u8, (header >> 8) as u8 & 0xf);
        (
            ShortId::load(Shape { head, pairs }, id),
            header as usize >> 12,
        )
    }

    /// Stores a product, and gives its place.
    pub fn add_product(&mut self, product: &[u8]) -> usize {
        let place = self.products.len();
        self.products.put_short(product);
        place
    }

    #[inline(always)]
    pub fn push(&mut self, id: &[u8], place: usize) {
        let id = ShortId::new(id).expect("its length was a byte");
        let header =
            (place as u32) << 12 | u32::from(id.shape.pairs) << 8 | u32::from(id.shape.head);
        self.starts.push(self.bytes.len() as u32);
        self.bytes.extend_from_slice(&header.to_le_bytes());
        id.store(&mut self.bytes);
        self.width = self.width.max(HEADER + id.shape.size());
        self.len += 1;
    }

    /// The same rows with no memory to spare. A full chunk's get one width if that takes no more,
    /// which also saves each lookup a read.
    pub fn tightened(&self) -> Self {
        let even = self.len * self.width;
        if self.len < CHUNK || even > self.bytes.len() + size_of_val(&self.starts[..]) {
            return self.clone();
        }
        let mut bytes = Vec::with_capacity(even + STEP);
        for start in &self.starts {
            for done in (0..self.width).step_by(STEP) {
                let rest = self.bytes.get(*start as usize + done..).unwrap_or_default();
                append(&mut bytes, padded::<STEP>(rest), self.width - done);
            }
        }
        Self {
            bytes,
            starts: Vec::new(),
            products: self.products.clone(),
            ..*self
        }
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
        let mut rows = Rows::with_room(encoded.len());
        rows.extend(encoded)?;
        Ok(rows.tightened())
    }

    fn encode(&self, slots: Range<usize>) -> Vec<u8> {
        let mut out = Vec::with_capacity(slots.len() * (self.bytes.len() / self.len.max(1) + 24));
        self.put(slots, &mut out);
        out
    }

    fn put(&self, slots: Range<usize>, out: &mut Vec<u8>) {
        for slot in slots {
            let (id, place) = self.row(slot);
            out.push(id.length());
            id.spell(out);
            self.put_product(place, out);
        }
    }

    #[inline(always)]
    pub fn put_product(&self, place: usize, out: &mut Vec<u8>) {
        put_first(
            out,
            &self.products[place + 1..],
            self.products[place].into(),
        );
    }
}

/// Appends the first `length` bytes of `text`.
#[inline(always)]
pub(super) fn put_first(out: &mut Vec<u8>, text: &[u8], length: usize) {
    match text.first_chunk::<STEP>() {
        Some(fixed) if length <= STEP => append(out, *fixed, length),
        _ => out.extend_from_slice(&text[..length]),
    }
}

/// The size and the hash of a piece of `len` accounts, which `put` encodes. Only as much of it
/// exists at a time as stays in cache.
#[inline(always)]
pub(super) fn summarize(
    len: usize,
    mut put: impl FnMut(Range<usize>, &mut Vec<u8>),
) -> (usize, Hash) {
    /// BLAKE3 is fastest on whole multiples of this.
    const STRIDE: usize = 64 << 10;
    const ROWS: usize = 64;
    let (mut hasher, mut part) = (blake3::Hasher::new(), Vec::new());
    for first in (0..len).step_by(ROWS) {
        put(first..len.min(first + ROWS), &mut part);
        if part.len() >= STRIDE {
            hasher.update(part.drain(..STRIDE).as_slice());
        }
    }
    hasher.update(&part);
    (hasher.count() as usize, Hash(hasher.finalize().into()))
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
        Ok(Self::from_rows(Rows::of(bytes)?, (bytes.len(), hash)))
    }

    pub(super) fn from_rows(rows: Rows, summary: (usize, Hash)) -> Self {
        Self {
            rows: Arc::new(rows),
            summary: Some(summary),
            ..Self::default()
        }
    }

    pub fn len(&self) -> usize {
        self.rows.len
    }

    #[inline(always)]
    pub fn id(&self, slot: usize) -> ShortId<'_> {
        self.rows.row(slot).0
    }

    #[inline(always)]
    pub fn get(&self, slot: usize) -> Terms<'_> {
        let (_, place) = self.rows.row(slot);
        let mut product = Reader::new(&self.rows.products[place + 1..]);
        Terms::read(&mut product).expect("checked on the way in")
    }

    /// What must be in cache to find an account's row, if anything.
    #[inline]
    pub fn start(&self, slot: usize) -> Option<&u32> {
        self.rows.starts.get(slot)
    }

    /// The first byte of an account's row, and the last that it may have.
    #[inline]
    pub fn row_ends(&self, slot: usize) -> [&u8; 2] {
        let start = self.rows.start(slot);
        let end = self.rows.bytes.len().min(start + self.rows.width);
        [&self.rows.bytes[start], &self.rows.bytes[end - 1]]
    }

    pub fn sorted(&self) -> &[u16] {
        self.sorted.get_or_init(|| {
            let mut slots = Box::from_iter(0..self.len() as u16);
            slots.sort_by_cached_key(|&slot| {
                (self.get(slot.into()).bank, self.id(slot.into()).to_vec())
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
        let rows = &self.rows;
        *(self.summary)
            .get_or_insert_with(|| summarize(rows.len, |slots, out| rows.put(slots, out)))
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
