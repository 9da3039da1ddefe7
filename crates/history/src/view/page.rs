//! Pages of the ledger: all of it, or what one bank may read.
//!
//! A page's work is bounded, so a bank with few payments may get a short or empty page, with a
//! seqno to go on from. A segment's index says which stripes concern a bank, but a false index
//! could hide a payment, so stripes are skipped only on the word of one that has been vetted.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kedge_books::parties;
use kedge_store::{Entry, OpenPart, Stripes};
use kedge_trust::Seqno;

use super::History;
use super::select::read_in_parts;
use crate::Error;
use crate::budget::give_way;

/// A page stops once it has examined this many bytes of the ledger.
const WORK_BYTES: u64 = 64 << 20;
/// What opening a segment counts for, since its index is read even if no stripe is.
const SEGMENT_BYTES: u64 = 256 << 10;
/// The most transactions in one read.
const RUN: u64 = 8192;
/// A page ends once its transactions take this many bytes, which 10,000 ordinary payments do not.
const PAGE_BYTES: usize = 2 << 20;

/// What a page can still take.
#[derive(Clone, Copy)]
pub(super) struct Room {
    count: usize,
    bytes: usize,
}

impl Room {
    pub fn new(count: usize) -> Self {
        let bytes = PAGE_BYTES;
        Self { count, bytes }
    }

    pub fn is_left(&self) -> bool {
        self.count > 0 && self.bytes > 0
    }

    /// Gives whether there was any for `leaf`.
    pub fn take(&mut self, leaf: &[u8]) -> bool {
        let is_left = self.is_left();
        self.count = self.count.saturating_sub(1);
        self.bytes = self.bytes.saturating_sub(leaf.len());
        is_left
    }
}

/// Consecutive transactions, less those that the reader may not see.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    pub leaves: Vec<Bytes>,
    /// Where the next page starts; `None` at the ledger's end.
    pub next: Option<Seqno>,
}

impl History {
    /// Up to `limit` transactions from `from` on. With `bank`, only the payments that it may read.
    pub fn page(&self, from: Seqno, limit: usize, bank: Option<&str>) -> Result<Page, Error> {
        let may_read = |leaf: &[u8]| {
            bank.is_none_or(|bank| parties(leaf).is_some_and(|parties| parties.include(bank)))
        };
        self.page_in(from..=self.seqno(), limit, bank, &may_read)
    }

    /// Those of `seqnos` that are `wanted`. `next` is `None` at their end. With `bank`, only its
    /// payments and holds may be wanted. What `wanted` is shown may lack its trailer.
    pub fn page_in(
        &self,
        seqnos: RangeInclusive<Seqno>,
        limit: usize,
        bank: Option<&str>,
        wanted: &dyn Fn(&[u8]) -> bool,
    ) -> Result<Page, Error> {
        let mut scan = Scan {
            next: Seqno(1).max(*seqnos.start()),
            last: self.seqno().min(*seqnos.end()),
            leaves: Vec::new(),
            room: Room::new(limit),
            bank,
            wanted,
            work: 0,
        };
        while !scan.is_done() {
            match self.open_at(scan.next) {
                Some(part) => scan.read_open(part),
                None => scan.read_sealed(self)?,
            }
        }
        Ok(Page {
            next: (scan.next <= scan.last).then_some(scan.next),
            leaves: scan.leaves,
        })
    }
}

/// A page being filled. Everything before `next` has been examined.
struct Scan<'a> {
    next: Seqno,
    last: Seqno,
    leaves: Vec<Bytes>,
    room: Room,
    bank: Option<&'a str>,
    wanted: &'a dyn Fn(&[u8]) -> bool,
    work: u64,
}

impl Scan<'_> {
    fn is_done(&self) -> bool {
        self.next > self.last || !self.room.is_left() || self.work >= WORK_BYTES
    }

    /// Examines the transaction at `seqno`, unless the page is full. Gives whether it is to be listed.
    fn admits(&mut self, seqno: Seqno, leaf: &[u8]) -> bool {
        if !(self.next..=self.last).contains(&seqno) || !self.room.is_left() {
            return false;
        }
        self.next = seqno.next();
        self.work += leaf.len() as u64;
        (self.wanted)(leaf) && self.room.take(leaf)
    }

    fn read_open(&mut self, part: &OpenPart) {
        for stripe in part.stripes().from_seqno(self.next, self.bank) {
            for block in part.entries_of(stripe).filter_map(Entry::block) {
                let mut leaves = std::mem::take(&mut self.leaves);
                leaves.extend(block.leaves_where(|seqno, record| self.admits(seqno, record)));
                self.leaves = leaves;
            }
            give_way();
            if self.is_done() {
                return;
            }
        }
        self.next = part.seqno().next();
    }

    fn read_sealed(&mut self, history: &History) -> Result<(), Error> {
        self.work += SEGMENT_BYTES;
        let reader = history.reader();
        let segment = reader.segment(&history.sealed_top(), self.next)?;
        let (index, last) = (reader.index(&segment)?, segment.last());
        let vetted = self
            .bank
            .filter(|_| history.vetted().has(segment.name(), &index.stripes));
        while self.next <= last && !self.is_done() {
            let run = match vetted {
                Some(bank) => self.banks_run(&index.stripes, bank),
                None => Some(self.next..=last.min(self.run_end(self.next))),
            };
            let Some(run) = run else {
                self.next = last.next();
                break;
            };
            self.next = *run.start();
            read_in_parts(
                &reader,
                &segment,
                self.next..=self.last.min(*run.end()),
                |seqno, leaf| {
                    if self.admits(seqno, leaf) {
                        // A copy does not pin the whole read.
                        self.leaves.push(Bytes::copy_from_slice(leaf));
                    }
                    self.room.is_left()
                },
            )?;
            give_way();
        }
        Ok(())
    }

    /// The next adjacent stripes that concern `bank`, as far as one read goes.
    fn banks_run(&self, stripes: &Stripes, bank: &str) -> Option<RangeInclusive<Seqno>> {
        let mut seqnos = stripes
            .from_seqno(self.next, Some(bank))
            .map(|stripe| &stripe.seqnos)
            .filter(|seqnos| !seqnos.is_empty());
        let first = seqnos.next()?;
        let (start, mut end) = (first.start.max(self.next), first.end);
        let most = self.run_end(start);
        while let Some(next) = seqnos
            .next()
            .filter(|next| next.start == end && end <= most)
        {
            end = next.end;
        }
        Some(start..=most.min(Seqno(end.0 - 1)))
    }

    /// A bank's page reads ahead, since most of what it reads is others'.
    fn run_end(&self, start: Seqno) -> Seqno {
        let wanted = self.room.count as u64;
        let count = if self.bank.is_some() {
            wanted.saturating_mul(4).max(RUN / 8)
        } else {
            wanted
        };
        Seqno(start.0 + count.min(RUN) - 1)
    }
}
