//! The final value of everything that one segment changed.
//!
//! A delta is a function of the ledger alone, so every replica computes the same bytes. It is
//! divided by chunk of accounts: many deltas are applied by giving each thread a chunk and running
//! all of them over it while it is in cache.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kedge_trust::{Format, Hash, Seqno, Time};
use rayon::prelude::*;

use super::CHUNK;
use super::accounts::{AccountNumber, Accounts, Chunk};
use super::channels::{Channel, Channels};
use super::day::OpenDay;
use super::limits::LimitColumn;
use super::lineage::ListItems;
use super::{List, PieceId, State, Trace, links};
use crate::bits::Bits;
use crate::directory::{BankNumber, Directory};
use crate::wire::{self, Malformed, Put, Reader};

/// The domain tag and format version with which a delta starts.
const TAG: &[u8] = b"kedge delta 1\n";
/// The same for a delta that leads to a state in format 2. The state's time follows it.
const TAG_2: &[u8] = b"kedge delta 2\n";
const TAG_3: &[u8] = b"kedge delta 3\n";
const TAG_4: &[u8] = b"kedge delta 4\n";
const TAG_5: &[u8] = b"kedge delta 5\n";
/// Stands where a chunk's number would, before the changes to holds.
const HOLDS: u32 = u32::MAX;

/// What takes the state at one cut to the state at the next. Cloning is cheap.
#[derive(Clone)]
pub struct Delta {
    bytes: Bytes,
    hash: Hash,
    after: Seqno,
    seqno: Seqno,
    format: Format,
    time: Time,
    directory: Range<usize>,
    channels: Range<usize>,
    /// The new links, or from format 3 on the new items of the whole lineage.
    links: Range<usize>,
    limits: Range<usize>,
    /// The whole piece, from format 5 on.
    day: Range<usize>,
    /// Those placed, and those ended.
    holds: [Range<usize>; 2],
    /// In order of chunk.
    sections: Arc<[Section]>,
}

/// Where a delta keeps its changes to one chunk.
struct Section {
    chunk: usize,
    opened: Range<usize>,
    balances: Range<usize>,
}

impl Delta {
    /// Hashes `bytes` and finds their parts, without copying. The parts are read when applied.
    pub fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(&bytes);
        let (format, time) = match reader.take(TAG.len()) {
            Ok(TAG) => (Format::V1, Time::UNSET),
            Ok(TAG_2) => (Format::V2, reader.time()?),
            Ok(TAG_3) => (Format::V3, reader.time()?),
            Ok(TAG_4) => (Format::V4, reader.time()?),
            Ok(TAG_5) => (Format::V5, reader.time()?),
            _ => return Err(Malformed("not a delta of a known version")),
        };
        let part = |reader: &mut Reader<'_>| {
            let len = reader.long()?.len();
            let end = bytes.len() - reader.rest().len();
            Ok::<_, Malformed>(end - len..end)
        };
        let (after, seqno) = (Seqno(reader.u64()?), Seqno(reader.u64()?));
        let (directory, channels) = (part(&mut reader)?, part(&mut reader)?);
        let (links, limits) = match format {
            Format::V1 => (0..0, 0..0),
            _ => (part(&mut reader)?, part(&mut reader)?),
        };
        let day = match format >= Format::V5 {
            true => part(&mut reader)?,
            false => 0..0,
        };
        let mut sections = Vec::new();
        while !reader.is_empty() {
            sections.push(Section {
                chunk: reader.u32()? as usize,
                opened: part(&mut reader)?,
                balances: part(&mut reader)?,
            });
        }
        if !sections.is_sorted_by(|a, b| a.chunk < b.chunk) {
            return Err(Malformed("a delta's sections are out of order"));
        }
        let holds = sections.pop_if(|last| format >= Format::V4 && last.chunk == HOLDS as usize);
        Ok(Self {
            hash: wire::blake3(&bytes),
            bytes,
            after,
            seqno,
            format,
            time,
            directory,
            channels,
            links,
            limits,
            day,
            holds: holds.map_or([0..0, 0..0], |it| [it.opened, it.balances]),
            sections: sections.into(),
        })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// BLAKE3 of the bytes, as in the segment's evidence.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The cut that it starts from.
    pub fn after(&self) -> Seqno {
        self.after
    }

    /// The cut that it leads to.
    pub fn seqno(&self) -> Seqno {
        self.seqno
    }

    /// False only if its segment has no leaf that [`crate::is_change`].
    pub fn may_have_changes(&self) -> bool {
        let gives_credit = |section: &Section| {
            let mut chunk = Chunk::default();
            chunk.open(self.part(&section.opened)).is_err()
                || (0..chunk.len()).any(|slot| chunk.terms.get(slot).credit_limit > 0)
        };
        self.format < Format::V5
            || !self.directory.is_empty()
            || self.sections.iter().any(gives_credit)
    }

    /// The balance that it gives the account of that number, if that changed.
    pub fn balance(&self, account: usize) -> Option<i64> {
        let (chunk, wanted) = AccountNumber::new(account).place();
        let section = self
            .sections
            .iter()
            .find(|section| section.chunk == chunk)?;
        let (mut reader, mut next) = (Reader::new(self.part(&section.balances)), 0usize);
        loop {
            let slot = next.checked_add(reader.varint().ok()? as usize)?;
            let balance = unzigzag(reader.varint().ok()?);
            if slot >= wanted {
                return (slot == wanted).then_some(balance);
            }
            next = slot + 1;
        }
    }

    /// All that it says of the account of that number.
    pub fn trace(&self, account: usize) -> Result<Trace, Malformed> {
        let ((index, _), mut chunk) = (AccountNumber::new(account).place(), Chunk::default());
        for section in self
            .sections
            .iter()
            .filter(|section| section.chunk == index)
        {
            chunk.open(self.part(&section.opened))?;
        }
        let mut limits = Reader::new(self.part(&self.limits));
        while !limits.is_empty() {
            let (of, encoded) = (limits.u32()?, limits.long()?);
            if of as usize == index {
                chunk.limits.apply(encoded)?;
            }
        }
        Ok(Trace {
            balance: self.balance(account),
            ..Trace::in_chunk(&chunk, account)
        })
    }

    fn part(&self, range: &Range<usize>) -> &[u8] {
        &self.bytes[range.clone()]
    }

    fn apply_to_chunk(&self, index: usize, chunk: &mut Chunk) -> Result<(), Malformed> {
        let Ok(position) = self
            .sections
            .binary_search_by_key(&index, |section| section.chunk)
        else {
            return Ok(());
        };
        let section = &self.sections[position];
        chunk.open(self.part(&section.opened))?;
        let mut reader = Reader::new(self.part(&section.balances));
        let mut next = 0usize;
        while !reader.is_empty() {
            let slot = next.saturating_add(reader.uneven_varint()? as usize);
            if slot >= chunk.balances.len() {
                return Err(Malformed("a delta changes an account that is not open"));
            }
            chunk.balances.set(slot, unzigzag(reader.uneven_varint()?));
            next = slot + 1;
        }
        Ok(())
    }

    fn apply_to_limits(&self, accounts: &mut Accounts) -> Result<(), Malformed> {
        let mut reader = Reader::new(self.part(&self.limits));
        while !reader.is_empty() {
            let chunk = accounts.chunks.get_mut(reader.u32()? as usize);
            let chunk = chunk.ok_or(Malformed("a delta changes an account that is not open"))?;
            chunk.limits.apply(reader.long()?)?;
        }
        Ok(())
    }

    fn apply_to_channels(&self, channels: &mut Channels) -> Result<(), Malformed> {
        let mut reader = Reader::new(self.part(&self.channels));
        while !reader.is_empty() {
            channels.set(
                BankNumber(reader.u16()?),
                Arc::new(Channel::read(&mut reader)?),
            );
        }
        Ok(())
    }
}

impl std::fmt::Debug for Delta {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "Delta({} to {}, {} bytes, {})",
            self.after,
            self.seqno,
            self.bytes.len(),
            self.hash
        )
    }
}

impl PartialEq for Delta {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for Delta {}

/// Applies deltas that are known to be consecutive, leaving the frontier to the caller.
///
/// A chunk that has an entry in `ages` stands at that cut already, and skips the deltas up to it.
/// Nothing else need skip any: the last value that is written to it is the right one. `runs` are
/// what slices hold of the lineage.
pub(super) fn apply_all(
    state: &mut State,
    deltas: &[Delta],
    ages: &[Seqno],
    mut runs: Vec<ListItems>,
) -> Result<(), Malformed> {
    // The last directory of format 2 holds the lineage up to the upgrade.
    for same in deltas.chunk_by(|a, b| a.format == b.format) {
        if let Some(delta) = same.iter().rfind(|delta| !delta.directory.is_empty()) {
            state.take_directory(Directory::decode(delta.part(&delta.directory))?.into());
        }
    }
    if let Some(last) = deltas.last() {
        (state.format, state.time) = (last.format, last.time);
        let day = Some(last.part(&last.day)).filter(|day| !day.is_empty());
        state.days.open = day.map(OpenDay::decode).transpose()?;
    }
    for delta in deltas {
        match delta.format >= Format::V3 {
            true => runs.extend(ListItems::all_in(delta.part(&delta.links))?),
            false => links::extend(&mut state.links, delta.part(&delta.links))?,
        }
    }
    state.append(runs)?;
    let (accounts, channels) = rayon::join(
        || apply_to_accounts(&mut state.accounts, deltas, ages),
        || {
            deltas
                .iter()
                .try_for_each(|delta| delta.apply_to_channels(&mut state.channels))
        },
    );
    accounts.and(channels)?;
    for delta in deltas {
        (state.holds).apply(delta.holds.each_ref().map(|range| delta.part(range)))?;
    }
    state.check_holds()?;
    state.check_day()
}

fn apply_to_accounts(
    accounts: &mut Accounts,
    deltas: &[Delta],
    ages: &[Seqno],
) -> Result<(), Malformed> {
    for delta in deltas {
        let known = delta
            .sections
            .partition_point(|section| section.chunk < accounts.chunks.len());
        for section in &delta.sections[known..] {
            if section.chunk != accounts.chunks.len() {
                return Err(Malformed("a delta skips a chunk of accounts"));
            }
            accounts.chunks.push(Chunk::default());
        }
    }
    let chunks = accounts.chunks.par_iter_mut().enumerate();
    chunks.try_for_each(|(index, chunk)| {
        let age = ages.get(index);
        let mut newer = deltas.iter().filter(|delta| Some(&delta.seqno) > age);
        newer.try_for_each(|delta| delta.apply_to_chunk(index, chunk))
    })?;
    for delta in deltas {
        delta.apply_to_limits(accounts)?;
    }
    accounts.check_dense()
}

/// The keys that have changed since the last cut.
#[derive(Clone)]
pub(crate) struct Changed {
    after: Seqno,
    accounts_at_cut: usize,
    lineage_at_cut: [usize; List::ALL.len()],
    limits_at_cut: Vec<LimitColumn>,
    /// A bit for each account.
    balances: Vec<Bits<{ CHUNK / 64 }>>,
    channels: BTreeSet<(BankNumber, Box<[u8]>)>,
    /// The holds that were open at the cut, and have ended.
    ended: Vec<Seqno>,
    directory: bool,
}

impl Changed {
    pub fn since(cut: &State) -> Self {
        Self {
            after: cut.seqno(),
            accounts_at_cut: cut.account_count(),
            lineage_at_cut: List::ALL.map(|list| list.len(cut)),
            limits_at_cut: (cut.accounts.chunks.iter())
                .map(|chunk| chunk.limits.clone())
                .collect(),
            balances: Vec::new(),
            channels: BTreeSet::new(),
            ended: Vec::new(),
            directory: false,
        }
    }

    pub fn after(&self) -> Seqno {
        self.after
    }

    /// Says whether that is its first change since the cut.
    #[inline]
    pub fn note_balance(&mut self, account: AccountNumber) -> bool {
        let (chunk, slot) = account.place();
        if chunk >= self.balances.len() {
            self.balances.resize(chunk + 1, Bits::default());
        }
        self.balances[chunk].insert(slot)
    }

    pub fn note_channel(&mut self, bank: BankNumber, name: &[u8]) {
        self.channels.insert((bank, name.into()));
    }

    /// Later holds need no note: those that are open at the next cut are all new.
    pub fn note_hold(&mut self, seqno: Seqno) {
        self.ended.extend((seqno <= self.after).then_some(seqno));
    }

    pub fn note_directory(&mut self) {
        self.directory = true;
    }

    /// The values that the changed keys have in `state`.
    pub fn delta(&self, state: &State) -> Delta {
        let mut channels = Vec::new();
        for (bank, name) in &self.channels {
            channels.extend_from_slice(&bank.0.to_le_bytes());
            state
                .channels
                .get(*bank, name)
                .expect("committed channels stay")
                .put(&mut channels);
        }
        let chunks = state.accounts.chunks.par_iter().enumerate().with_min_len(8);
        let sections: Vec<_> = chunks
            .map(|(index, chunk)| self.section(index, chunk))
            .collect();

        let mut out = match state.format {
            Format::V1 => TAG.to_vec(),
            Format::V2 => [TAG_2, &state.time.encode()].concat(),
            Format::V3 => [TAG_3, &state.time.encode()].concat(),
            Format::V4 => [TAG_4, &state.time.encode()].concat(),
            Format::V5 => [TAG_5, &state.time.encode()].concat(),
        };
        out.extend_from_slice(&self.after.0.to_le_bytes());
        out.extend_from_slice(&state.seqno().0.to_le_bytes());
        out.put_long(&if self.directory {
            state.directory.encode(state.format)
        } else {
            Vec::new()
        });
        out.put_long(&channels);
        if state.format >= Format::V2 {
            out.put_long(&match state.format >= Format::V3 {
                true => state.lineage_since(self.lineage_at_cut),
                false => links::encode(&state.links[self.lineage_at_cut[List::Links as usize]..]),
            });
            out.put_long(&self.limits(&state.accounts));
        }
        if state.format >= Format::V5 {
            out.put_long(&state.piece(PieceId::Day).unwrap_or_default());
        }
        out.reserve_exact(sections.iter().map(Vec::len).sum());
        sections
            .iter()
            .for_each(|section| out.extend_from_slice(section));
        let holds = state.holds.changes(self.after, &self.ended);
        if holds.iter().any(|changes| !changes.is_empty()) {
            out.extend_from_slice(&HOLDS.to_le_bytes());
            holds.iter().for_each(|changes| out.put_long(changes));
        }
        Delta::decode(out.into()).expect("we encoded it")
    }

    fn limits(&self, accounts: &Accounts) -> Vec<u8> {
        let (mut out, none) = (Vec::new(), LimitColumn::default());
        for (index, chunk) in accounts.chunks.iter().enumerate() {
            let changed = (chunk.limits).since(self.limits_at_cut.get(index).unwrap_or(&none));
            if !changed.is_empty() {
                out.extend_from_slice(&(index as u32).to_le_bytes());
                out.put_long(&changed);
            }
        }
        out
    }

    /// The encoded section for a chunk; nothing, if it has not changed.
    fn section(&self, index: usize, chunk: &Chunk) -> Vec<u8> {
        let opened = chunk
            .terms
            .since(self.accounts_at_cut.saturating_sub(index * CHUNK));
        let mut balances = Vec::new();
        let mut next = 0;
        for slot in self.balances.get(index).into_iter().flat_map(Bits::iter) {
            balances.put_varint((slot - next) as u64);
            balances.put_varint(zigzag(chunk.balances.get(slot)));
            next = slot + 1;
        }
        let mut section = Vec::new();
        if !opened.is_empty() || !balances.is_empty() {
            section.extend_from_slice(&(index as u32).to_le_bytes());
            section.put_long(&opened);
            section.put_long(&balances);
        }
        section
    }
}

pub(crate) fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)).cast_unsigned()
}

#[inline]
pub(crate) fn unzigzag(value: u64) -> i64 {
    (value >> 1).cast_signed() ^ -(value & 1).cast_signed()
}
