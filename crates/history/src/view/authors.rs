//! Who signed a transaction: its order is the nearest one before it, in the same block.
//!
//! Invariant: that a transaction has no author is read from verified leaves too, and from no index.

use std::collections::BTreeMap;

use bytes::Bytes;
use kedge_books::{Cover, TILE, item_of};
use kedge_reader::{ProvenSegment, Reader};
use kedge_store::OpenPart;
use kedge_trust::{Fingerprint, Receipt, Seqno, leaf};

use super::History;
use super::select::read_in_parts;
use super::times::time_in;
use crate::Error;
use crate::budget::give_way;

pub type Authors = BTreeMap<Seqno, Fingerprint>;

struct Search<'a> {
    /// Whole leaves that an order may cover, in order.
    sought: &'a [(Seqno, &'a [u8])],
    authors: Authors,
}

impl History {
    /// The key that signed each of these whole `leaves`, where one did.
    pub fn authors<'a>(
        &self,
        leaves: impl IntoIterator<Item = &'a Bytes>,
    ) -> Result<Authors, Error> {
        let signable = leaves.into_iter().filter(|it| Cover::reach(it) > 0);
        let mut sought =
            Vec::from_iter(signable.filter_map(|it| Some((leaf::seqno(it)?, &it[..]))));
        sought.retain(|(seqno, _)| self.holds(*seqno));
        sought.sort_by_key(|(seqno, _)| *seqno);
        let mut search = Search {
            sought: &sought,
            authors: Authors::new(),
        };
        while let Some(&(next, _)) = search.sought.first() {
            match self.in_memory(next) {
                Some(part) => search.cross_block(&part, next),
                None => {
                    let reader = self.reader();
                    search.cross_segment(&reader, &reader.segment(&self.sealed_top(), next)?)?;
                }
            }
        }
        Ok(search.authors)
    }

    /// One of this view's receipts, with what shows its transaction's author if that has one.
    pub fn with_authorship(&self, receipt: Receipt) -> Result<Receipt, Error> {
        let seqno = receipt.seqno();
        if item_of(receipt.leaf()).is_none() {
            return Ok(receipt);
        }
        let (blocks, mut unread) = (self.blocks_from(seqno, 0)?, Ok(()));
        let path_of = |order| {
            let found = self.inclusion(order).map_err(|error| unread = Err(error));
            Some(found.ok()??.path)
        };
        let authorship = blocks.first().and_then(|it| it.authorship(seqno, path_of));
        unread.map(|()| receipt.with_authorship(authorship))
    }
}

impl<'a> Search<'a> {
    /// Gives whether `record` is an order's.
    fn see(&mut self, record: &[u8]) -> bool {
        let Some(cover) = Cover::of(record) else {
            return false;
        };
        let later = &self.sought[self
            .sought
            .partition_point(|it| it.0 < *cover.seqnos.start())..];
        let covered = &later[..later.partition_point(|it| it.0 <= *cover.seqnos.end())];
        if let Some(author) = covered.first().and_then(|_| cover.author()) {
            (self.authors).extend(covered.iter().map(|(seqno, _)| (*seqno, author)));
        }
        true
    }

    fn pass(&mut self, last: Seqno) {
        self.sought = &self.sought[self.sought.partition_point(|it| it.0 <= last)..];
    }

    fn cross_block(&mut self, part: &OpenPart, seqno: Seqno) {
        let block = part.blocks_from(seqno).find(|it| it.last() >= seqno);
        let block = block.expect("the part holds the seqno");
        block.records().for_each(|record| _ = self.see(record));
        self.pass(block.last());
    }

    /// Leaves that lie close together share a read. Before the first of them it reads back, in growing
    /// steps, to an order or to a leaf of another time, which is of another block.
    fn cross_segment(&mut self, reader: &Reader, segment: &ProvenSegment) -> Result<(), Error> {
        let mut unseen = segment.first();
        while let Some(&(first, leaf)) = self.sought.first().filter(|it| it.0 <= segment.last()) {
            if self.authors.contains_key(&first) {
                self.pass(first);
                continue;
            }
            let run = (self.sought).chunk_by(|a, b| b.0.0 - a.0.0 <= TILE && b.0 <= segment.last());
            let last = run.flat_map(<[_]>::last).next().map_or(first, |it| it.0);
            let floor = unseen.max(Seqno(first.0.saturating_sub(Cover::reach(leaf))));
            let (time, mut is_bounded) = (time_in(leaf), false);
            let (mut end, mut tile) = (last, first.index() / TILE);
            for step in (0..).map(|doublings| 1 << doublings) {
                let start = floor.max(Seqno(tile * TILE + 1));
                read_in_parts(reader, segment, start..=end, |seqno, leaf| {
                    let is_order = self.see(leaf);
                    is_bounded |=
                        seqno < first && (is_order || seqno == start && time_in(leaf) != time);
                    true
                })?;
                if is_bounded || start == floor {
                    break;
                }
                (end, tile) = (Seqno(start.0 - 1), tile.saturating_sub(step));
            }
            unseen = last.next();
            self.pass(last);
            give_way();
        }
        Ok(())
    }
}
