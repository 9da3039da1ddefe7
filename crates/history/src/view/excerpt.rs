//! Reads part of a located segment, and verifies it tile by tile.
//!
//! The index is only a hint. Its tiles are believed once they merge into the segment's trusted
//! range, and leaves are believed once they hash to their tile.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use kedge_store::{Entry, SegmentIndex};
use kedge_trust::merkle::{self, CompactRange, Nodes};
use kedge_trust::{Hash, Seqno};

use super::locate::Located;
use crate::Error;

/// The verified leaves of some whole tiles.
pub(super) struct Excerpt {
    /// The index of the first leaf.
    start: u64,
    leaves: Vec<Bytes>,
    hashes: Vec<Hash>,
}

impl Excerpt {
    /// The leaves of `seqnos`, which were among those asked for.
    pub fn leaves(&self, seqnos: &RangeInclusive<Seqno>) -> &[Bytes] {
        let place = |seqno: &Seqno| (seqno.index() - self.start) as usize;
        &self.leaves[place(seqnos.start())..=place(seqnos.end())]
    }
}

impl Located<'_> {
    /// The index, whose tiles are verified.
    pub(super) fn index(&self) -> Result<Arc<SegmentIndex>, Error> {
        let copy = &self.holding.copy;
        self.library.index(self.holding, || {
            let index = self
                .sealed
                .index(&*copy.source)
                .map_err(|error| copy.failed(error))?;
            let range = &self.sealed.summary().range;
            let mut merged = CompactRange::new(range.start());
            if index.tiles.iter().any(|tile| merged.merge(tile).is_err()) || merged != *range {
                return Err(
                    self.damaged(self.sealed.first(), "its index does not match its summary")
                );
            }
            Ok(index)
        })
    }

    /// One transaction, with nodes enough to prove it.
    pub(super) fn leaf(mut self, seqno: Seqno) -> Result<(Bytes, Nodes), Error> {
        let index = self.index()?;
        let excerpt = self.excerpt(&index, &(seqno..=seqno))?;
        self.nodes.add_leaves(excerpt.start, &excerpt.hashes);
        index
            .tiles
            .iter()
            .for_each(|tile| self.nodes.add_range(tile));
        Ok((
            Bytes::copy_from_slice(&excerpt.leaves(&(seqno..=seqno))[0]),
            self.nodes,
        ))
    }

    /// The tiles that hold `seqnos`.
    pub(super) fn excerpt(
        &self,
        index: &SegmentIndex,
        seqnos: &RangeInclusive<Seqno>,
    ) -> Result<Excerpt, Error> {
        let (first, last) = (*seqnos.start(), *seqnos.end());
        let misplaced = || self.damaged(first, "its index does not lead to its transactions");
        if ![self.sealed.first(), first, last, self.sealed.last()].is_sorted() {
            return Err(misplaced());
        }
        let tiles = &index.tiles[index.tiles.partition_point(|tile| tile.end() < first.0)..];
        let tiles = &tiles[..tiles.partition_point(|tile| tile.start() < last.0)];
        let (start, end) = (tiles[0].start(), tiles[tiles.len() - 1].end());
        let bytes = index
            .stripes
            .bytes_of(Seqno(start + 1), Seqno(end))
            .ok_or_else(misplaced)?;
        let copy = &self.holding.copy;
        let entries = self
            .sealed
            .entries_at(&*copy.source, bytes)
            .map_err(|error| copy.failed(error))?;
        let leaves = leaves_in(&entries, Seqno(start + 1)..=Seqno(end));
        if leaves.len() as u64 != end - start {
            return Err(misplaced());
        }
        let hashes: Vec<Hash> = leaves.iter().map(|leaf| merkle::leaf_hash(leaf)).collect();
        for tile in tiles {
            let own = &hashes[(tile.start() - start) as usize..(tile.end() - start) as usize];
            if CompactRange::of_leaves(tile.start(), own) != *tile {
                return Err(self.damaged(
                    Seqno(tile.start() + 1),
                    "its transactions are not those that were signed",
                ));
            }
        }
        Ok(Excerpt {
            start,
            leaves,
            hashes,
        })
    }

    pub(super) fn damaged(&self, seqno: Seqno, problem: &str) -> Error {
        self.holding.copy.damaged(seqno, problem)
    }
}

/// The leaves of `entries` that are in `seqnos`, sharing their blocks' bytes.
fn leaves_in(entries: &[Entry], seqnos: RangeInclusive<Seqno>) -> Vec<Bytes> {
    let mut leaves = Vec::new();
    for block in entries.iter().filter_map(Entry::block) {
        let numbered = (block.first.0..).map(Seqno).zip(block.leaves());
        let wanted = numbered
            .take_while(|(seqno, _)| seqno <= seqnos.end())
            .filter(|(seqno, _)| seqno >= seqnos.start());
        leaves.extend(wanted.map(|(_, leaf)| leaf));
    }
    leaves
}
