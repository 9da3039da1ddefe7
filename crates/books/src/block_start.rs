//! Finds a few leaves of a large stored block without reading the rest.
//!
//! A block has no table of its records, but each begins with its seqno, and most are about as long as
//! their neighbours. So this only guesses, and its caller must verify the leaves.

use std::ops::Range;

use bytes::Bytes;
use kedge_trust::{Seqno, leaf};

use crate::block::Block;
use crate::wire::Reader;

/// At each try, so much more is read on either side of where the records are expected.
const MARGINS: [u64; 5] = [2 << 10, 4 << 10, 16 << 10, 32 << 10, 64 << 10];

/// What comes before a block's records.
pub struct BlockStart(Block);

impl BlockStart {
    /// From the first bytes of an encoded block. Also gives how many of those are records.
    pub fn read(bytes: Bytes) -> Option<(Self, usize)> {
        let block = Block::decode_unchecked(bytes).ok()?;
        let records = block.records.len();
        (block.count > 0).then_some((Self(block), records))
    }

    /// What seem to be its whole leaves among `seqnos`. Its records lie at `records`, for `read`.
    pub fn leaves(
        &self,
        seqnos: &Range<Seqno>,
        records: Range<u64>,
        read: impl Fn(Range<u64>) -> Option<Bytes>,
    ) -> Option<Vec<Bytes>> {
        let own = self.0.first.0..self.0.first.0.checked_add(self.0.count.into())?;
        let wanted = seqnos.start.0.max(own.start)..seqnos.end.0.min(own.end);
        if wanted.is_empty() {
            return Some(Vec::new());
        }
        // The nearest records on either side whose offsets are known.
        let (mut low, mut high) = ((own.start, records.start), (own.end, records.end));
        for margin in MARGINS {
            let each = high.1.checked_sub(low.1)? as f64 / (high.0 - low.0) as f64;
            let guess = |seqno: u64| low.1.saturating_add(((seqno - low.0) as f64 * each) as u64);
            let start = guess(wanted.start).saturating_sub(margin).max(low.1);
            let bytes = read(start..guess(wanted.end).saturating_add(margin).min(high.1))?;
            let first =
                (0..bytes.len()).find(|at| records_in(&bytes[*at..], &own).next().is_some());
            let (mut at, mut found) = (first.unwrap_or(bytes.len()), Vec::new());
            for (seqno, record) in records_in(&bytes[at..], &own) {
                if seqno <= wanted.start {
                    low = low.max((seqno, start + at as u64));
                } else if seqno >= wanted.end {
                    high = high.min((seqno, start + at as u64));
                }
                found.extend(wanted.contains(&seqno).then_some(record));
                at += size_of::<u16>() + record.len();
            }
            if found.len() as u64 == wanted.end - wanted.start {
                return Some(self.complete(wanted.start - own.start, &found));
            }
        }
        None
    }

    /// The leaves of `records`, which are the block's from `position` on.
    fn complete(&self, position: u64, records: &[&[u8]]) -> Vec<Bytes> {
        let mut salter = self.0.stamp.map(|stamp| stamp.salter(position));
        let complete = |(done, record): (usize, &&[u8])| {
            let mut leaf = Vec::new();
            match &mut salter {
                Some(salter) => salter.complete(record, records.len() - done, &mut leaf),
                None => leaf.extend_from_slice(record),
            }
            leaf.into()
        };
        records.iter().enumerate().map(complete).collect()
    }
}

/// The records with which `bytes` begin, for as long as they have such seqnos.
fn records_in<'a>(bytes: &'a [u8], seqnos: &Range<u64>) -> impl Iterator<Item = (u64, &'a [u8])> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || {
        let record = reader.medium().ok()?;
        let seqno = leaf::seqno(record)?.0;
        seqnos.contains(&seqno).then_some((seqno, record))
    })
}
