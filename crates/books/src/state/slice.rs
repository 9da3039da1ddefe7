//! A state in parts that are stored at different cuts, and the way back from them.
//!
//! A *slice* holds some parts as they were at one cut. The terms of a full chunk never change, so
//! they are kept out of it and stored once. From the newest copy of every part, and the deltas since
//! the oldest of those, follows the state at the last cut.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_trust::merkle::Frontier;
use kedge_trust::{Format, Hash, Link, Seqno};

use super::CHUNK;
use super::accounts::{BalanceColumn, Chunk};
use super::channels::Bucket;
use super::day::OpenDay;
use super::holds::{PILES, Pile};
use super::limits::LimitColumn;
use super::lineage::ListItems;
use super::terms::TermsColumn;
use super::{
    Delta, List, State, StateError, Trace, Unverified, delta, expect_consecutive, links, packed,
};
use crate::directory::{BankNumber, Directory};
use crate::wire::{self, Malformed, Put, Reader};

const INCOMPLETE: Malformed = Malformed("the slices do not make a whole state");

/// What a slice holds whole or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    /// In format 2 only.
    Links,
    Directory,
    /// The channels of the bank with that number.
    Channels(u16),
    /// The balances and limits of a chunk of accounts, and its terms until it is full.
    Chunk(u32),
    /// The business day so far, from format 5 on.
    Day,
    /// A pile of open holds. It is no part until it first holds any.
    Holds(u8),
    /// A page of the lineage, from format 3 on.
    Page(List, u32),
}

impl Part {
    /// The number by which stored formats name the part. Numbers rise in the order of the parts.
    pub fn number(self) -> u64 {
        match self {
            Self::Links => 0,
            Self::Directory => 1,
            Self::Channels(bank) => 2 + u64::from(bank),
            Self::Chunk(index) => Self::FIRST_CHUNK + u64::from(index),
            Self::Day => Self::DAY,
            Self::Holds(pile) => Self::FIRST_PILE + u64::from(pile),
            Self::Page(list, page) => (Self::FIRST_LIST + list as u64) << 32 | u64::from(page),
        }
    }

    const FIRST_CHUNK: u64 = 2 + 1024;
    const DAY: u64 = Self::FIRST_PILE - 1;
    const FIRST_PILE: u64 = (Self::FIRST_LIST << 32) - PILES as u64;
    const FIRST_LIST: u64 = 2;

    pub fn from_number(number: u64) -> Option<Self> {
        Some(match number {
            0 => Self::Links,
            1 => Self::Directory,
            2..Self::FIRST_CHUNK => Self::Channels((number - 2) as u16),
            _ if number >> 32 >= Self::FIRST_LIST => {
                let list = List::ALL.get(((number >> 32) - Self::FIRST_LIST) as usize)?;
                Self::Page(*list, number as u32)
            }
            Self::DAY => Self::Day,
            Self::FIRST_PILE.. => Self::Holds((number - Self::FIRST_PILE) as u8),
            _ => Self::Chunk((number - Self::FIRST_CHUNK).try_into().ok()?),
        })
    }
}

const _: () = assert!(crate::limits::MAX_BANKS as u64 + 2 <= Part::FIRST_CHUNK);

impl State {
    /// Every part, in order. A later state of its format has at least the same, but for piles that
    /// have emptied. [`Self::put_part`] still takes those.
    pub fn parts(&self) -> impl Iterator<Item = Part> {
        let banks = self.channels.buckets.keys();
        let links = Some(Part::Links).filter(|_| self.format < Format::V3);
        (links.into_iter().chain([Part::Directory]))
            .chain(banks.map(|bank| Part::Channels(bank.0)))
            .chain((0..self.accounts.chunks.len() as u32).map(Part::Chunk))
            .chain(self.days.open.as_ref().map(|_| Part::Day))
            .chain(self.holds.piles().map(Part::Holds))
            .chain(self.pages().map(|(list, page)| Part::Page(list, page)))
    }

    /// How many chunks of accounts are full. They are the first ones.
    pub fn full_chunks(&self) -> u32 {
        (self.accounts.len() / CHUNK) as u32
    }

    /// Appends one of [`Self::parts`] to a slice.
    pub fn put_part(&self, part: Part, slice: &mut Vec<u8>) {
        slice.put_varint(part.number());
        slice.put_long(&match part {
            Part::Links => links::encode(&self.links),
            Part::Directory => self.directory.encode(self.format),
            Part::Page(list, page) => self.page(list, page).expect("it is one of the parts"),
            Part::Channels(bank) => self.channels.buckets[&BankNumber(bank)].encode(),
            Part::Day => wire::pack(self.days.open.as_ref().expect("it is one of the parts")),
            Part::Holds(pile) => self.holds.piece(pile),
            Part::Chunk(index) => encode_chunk(&self.accounts.chunks[index as usize]),
        });
    }

    /// The terms of these full chunks, as [`FullTerms`] reads them, and the hash that it finds.
    pub fn full_terms(&self, chunks: &[u32]) -> (Vec<u8>, Hash) {
        let (mut out, mut hasher) = (Vec::new(), blake3::Hasher::new());
        for index in chunks {
            let mut terms = self.accounts.chunks[*index as usize].terms.clone();
            out.extend_from_slice(&index.to_le_bytes());
            out.put_long(&match self.format >= Format::V3 {
                true => packed::pack(&terms),
                false => terms.since(0),
            });
            hasher
                .update(&index.to_le_bytes())
                .update(&terms.summary().1.0);
        }
        (out, Hash(hasher.finalize().into()))
    }
}

fn encode_chunk(chunk: &Chunk) -> Vec<u8> {
    let mut out = Vec::with_capacity(5 * chunk.len());
    out.put_long(&match chunk.len() {
        CHUNK => Vec::new(),
        _ => chunk.terms.since(0),
    });
    out.put_long(&chunk.limits.encode());
    for slot in 0..chunk.len() {
        out.put_varint(delta::zigzag(chunk.balances.get(slot)));
    }
    out
}

/// A chunk whose terms are left empty if it is full.
fn decode_chunk(bytes: &[u8]) -> Result<Chunk, Malformed> {
    let (mut reader, mut chunk) = (Reader::new(bytes), Chunk::default());
    chunk.open(reader.long()?)?;
    chunk.limits = LimitColumn::from_piece(reader.long()?)?;
    let count = Some(chunk.len()).filter(|len| *len > 0).unwrap_or(CHUNK);
    if reader.rest().len() < count {
        return Err(Malformed("a slice has too few balances"));
    }
    chunk.balances = BalanceColumn::zeros(count);
    for slot in 0..count {
        (chunk.balances).set(slot, delta::unzigzag(reader.uneven_varint()?));
    }
    reader.finish().map(|()| chunk)
}

/// Some parts of the state at one cut, parsed. That is much of the work of loading, so do it on the
/// threads that fetch.
#[derive(Clone, Debug)]
pub struct Slice {
    cut: Seqno,
    links: Option<Arc<Vec<Link>>>,
    directory: Option<Arc<Directory>>,
    channels: Vec<(BankNumber, Bucket)>,
    chunks: Vec<(u32, Chunk)>,
    day: Option<Arc<OpenDay>>,
    piles: Vec<(u8, Pile)>,
    pages: Vec<ListItems>,
}

impl Slice {
    /// Reads what [`State::put_part`] appended at `cut`.
    pub fn decode(cut: Seqno, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut slice = Self {
            cut,
            links: None,
            directory: None,
            channels: Vec::new(),
            chunks: Vec::new(),
            day: None,
            piles: Vec::new(),
            pages: Vec::new(),
        };
        let mut reader = Reader::new(bytes);
        while !reader.is_empty() {
            let (part, body) = (Part::from_number(reader.varint()?), reader.long()?);
            match part.ok_or(Malformed("a slice holds an unknown part"))? {
                Part::Links => slice.links = Some(links::decode(body)?),
                Part::Directory => {
                    slice.directory = Some(Directory::decode(body)?.into());
                }
                Part::Channels(bank) => {
                    (slice.channels).push((BankNumber(bank), Bucket::from_piece(body)?));
                }
                Part::Page(list, page) => slice.pages.push(ListItems::of_page(list, page, body)?),
                Part::Day => slice.day = Some(OpenDay::decode(body)?),
                Part::Holds(pile) => slice.piles.push((pile, Pile::from_piece(pile, body)?)),
                Part::Chunk(index) => slice.chunks.push((index, decode_chunk(body)?)),
            }
        }
        Ok(slice)
    }

    /// The account of that number, if it holds that account's chunk.
    pub fn trace(&self, account: usize) -> Option<Trace> {
        let mut chunks = self.chunks.iter();
        let (_, chunk) = chunks.find(|(index, _)| Part::Chunk(*index) == Trace::part(account))?;
        Some(Trace::in_chunk(chunk, account))
    }

    /// The links that it holds. Nothing vouches for them.
    pub fn links(&self) -> impl Iterator<Item = &Link> {
        let whole = self.links.iter().flat_map(|links| links.iter());
        whole.chain(self.pages.iter().flat_map(ListItems::links))
    }
}

/// The terms of some full chunks.
#[derive(Clone, Debug, Default)]
pub struct FullTerms {
    pub(super) chunks: Vec<(u32, TermsColumn)>,
}

impl FullTerms {
    /// Reads and hashes what a state in `format` gave as its [`State::full_terms`].
    pub fn decode(format: Format, bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut chunks, mut reader) = (Vec::new(), Reader::new(bytes));
        while !reader.is_empty() {
            let (index, stored) = (reader.u32()?, reader.long()?);
            let mut terms = match format >= Format::V3 {
                true => packed::unpack(stored)?,
                false => TermsColumn::from_piece(stored, wire::blake3(stored))?,
            };
            terms.summary();
            chunks.push((index, terms));
        }
        Ok(Self { chunks })
    }

    /// How many chunks it holds.
    pub fn count(&self) -> u32 {
        self.chunks.len() as u32
    }

    /// The hash of the chunks' numbers and hashes.
    pub fn hash(&self) -> Hash {
        let mut hasher = blake3::Hasher::new();
        for (index, terms) in &self.chunks {
            hasher
                .update(&index.to_le_bytes())
                .update(&terms.clone().summary().1.0);
        }
        Hash(hasher.finalize().into())
    }
}

impl State {
    /// The terms of its full chunks, which share its memory.
    pub fn terms(&self) -> FullTerms {
        let full = self
            .accounts
            .chunks
            .iter()
            .take(self.full_chunks() as usize);
        let chunks = (0..).zip(full.map(|chunk| chunk.terms.clone())).collect();
        FullTerms { chunks }
    }
}

impl Unverified {
    /// See [`State::terms`].
    pub fn full_terms(&self) -> FullTerms {
        self.0.terms()
    }

    /// Builds the state at `end` from parts of different ages: each from the newest of `slices`
    /// that holds it, or else from `older`. The `deltas` are consecutive, and reach from the oldest
    /// part that is used to `end`. Each chunk takes those that are newer than it, on its own thread.
    pub fn from_slices(
        older: State,
        (terms, mut slices): (Vec<FullTerms>, Vec<Slice>),
        deltas: &[Delta],
        end: Frontier,
    ) -> Result<Self, StateError> {
        let (mut state, since) = (older, deltas.first().map(Delta::after));
        expect_consecutive(since.unwrap_or(state.seqno()), deltas, end.seqno())?;
        let mut full: BTreeMap<_, _> = terms.into_iter().flat_map(|terms| terms.chunks).collect();
        let mut chunks = BTreeMap::new();
        for (index, chunk) in (0..).zip(std::mem::take(&mut state.accounts.chunks)) {
            if chunk.len() == CHUNK {
                full.insert(index, chunk.terms.clone());
            }
            chunks.insert(index, (state.seqno(), chunk));
        }
        slices.retain(|slice| slice.cut > state.seqno());
        slices.sort_by_key(|slice| slice.cut);
        let mut pages = Vec::new();
        for slice in slices {
            pages.extend(slice.pages);
            state.links = slice.links.unwrap_or(state.links);
            (slice.directory.into_iter()).for_each(|stored| state.take_directory(stored));
            state.days.open = slice.day.or(state.days.open);
            state.channels.buckets.extend(slice.channels);
            for (number, pile) in slice.piles {
                state.holds.set_pile(number, pile);
            }
            let dated = |(index, chunk)| (index, (slice.cut, chunk));
            chunks.extend(slice.chunks.into_iter().map(dated));
        }
        let mut ages = Vec::new();
        for (index, (age, mut chunk)) in chunks {
            if chunk.len() == 0 {
                chunk.terms = full.remove(&index).ok_or(INCOMPLETE)?;
            }
            if index as usize != ages.len() || chunk.len() != chunk.balances.len() {
                return Err(INCOMPLETE.into());
            }
            ages.push(age);
            state.accounts.chunks.push(chunk);
        }
        delta::apply_all(&mut state, deltas, &ages, pages)?;
        state.frontier = end;
        Ok(state.into())
    }
}
