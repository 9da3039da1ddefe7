//! Reading a stretch of the ledger.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kedge_books::TILE;
use kedge_reader::{ProvenSegment, Reader};
use kedge_trust::Seqno;

use super::History;
use crate::Error;
use crate::budget::give_way;

/// A read begins with this many tiles, and goes on with as many as make about [`PART_BYTES`].
const FIRST_TILES: u64 = 5;
const PART_BYTES: u64 = 1 << 20;

impl History {
    /// Shows `wanted` each transaction of `seqnos` in order, and returns the leaves that it accepts.
    /// What it is shown has the leaf's header and body, but may lack its trailer.
    pub fn select(
        &self,
        seqnos: RangeInclusive<Seqno>,
        mut wanted: impl FnMut(Seqno, &[u8]) -> bool,
    ) -> Result<Vec<Bytes>, Error> {
        let (mut next, last) = seqnos.into_inner();
        let mut leaves = Vec::new();
        while next <= last {
            if let Some(part) = self.in_memory(next) {
                for block in part
                    .blocks_from(next)
                    .take_while(|block| block.first <= last)
                {
                    leaves.extend(block.leaves_where(|seqno, record| {
                        (next..=last).contains(&seqno) && wanted(seqno, record)
                    }));
                }
                next = part.seqno().next();
                continue;
            }
            let reader = self.reader();
            let segment = reader.segment(&self.sealed_top(), next)?;
            let part = next..=last.min(segment.last());
            next = part.end().next();
            read_in_parts(&reader, &segment, part, |seqno, leaf| {
                // A copy does not pin the whole read.
                leaves.extend(wanted(seqno, leaf).then(|| Bytes::copy_from_slice(leaf)));
                true
            })?;
        }
        give_way();
        Ok(leaves)
    }
}

/// Shows `take` the transactions of `seqnos` until it says no, holding few of them at a time.
pub(super) fn read_in_parts(
    reader: &Reader,
    segment: &ProvenSegment,
    seqnos: RangeInclusive<Seqno>,
    mut take: impl FnMut(Seqno, &[u8]) -> bool,
) -> Result<(), Error> {
    let ((mut next, last), mut tiles) = (seqnos.into_inner(), FIRST_TILES);
    while next <= last {
        let part = next..=last.min(Seqno((next.index() / TILE + tiles) * TILE));
        let excerpt = reader.excerpt(segment, &part)?;
        let leaves = excerpt.leaves(&part);
        if !(next.0..)
            .zip(leaves)
            .all(|(seqno, leaf)| take(Seqno(seqno), leaf))
        {
            break;
        }
        let bytes = leaves.iter().map(|leaf| leaf.len() as u64).sum::<u64>();
        tiles = (PART_BYTES * leaves.len() as u64 / (TILE * bytes.max(1))).max(1);
        next = part.end().next();
    }
    Ok(())
}
