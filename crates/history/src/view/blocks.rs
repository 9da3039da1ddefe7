//! Old blocks, for a mirror that follows on from before the replica started.

use kedge_books::Block;
use kedge_store::{Entry, SegmentIndex, Stripe};
use kedge_trust::Seqno;

use super::History;
use super::locate::Located;
use crate::Error;

impl History {
    /// The block that holds `seqno` and some that follow it: about `max_bytes` of them, and none
    /// that is empty unless it closes a segment. None at all if `seqno` is not committed.
    /// Their transactions are verified; their signatures are for the receiver to check.
    pub fn blocks_from(&self, seqno: Seqno, max_bytes: usize) -> Result<Vec<Block>, Error> {
        if !self.holds(seqno) {
            return Ok(Vec::new());
        }
        let wanted =
            |block: &&Block| block.last() >= seqno && (block.count > 0 || block.closes.is_some());
        if let Some(part) = self.open_at(seqno) {
            return Ok(about(
                max_bytes,
                part.blocks_from(seqno).filter(wanted),
                Block::encoded_len,
            ));
        }
        self.library
            .with_segment(self.sealed_top(), seqno, |segment| {
                let index = segment.index()?;
                let entries =
                    segment.entries(&index, index.stripes.from_seqno(seqno, None), max_bytes)?;
                let blocks: Vec<Block> = entries
                    .iter()
                    .filter_map(Entry::block)
                    .filter(wanted)
                    .cloned()
                    .collect();
                match blocks.first() {
                    Some(block) if block.first <= seqno => Ok(blocks),
                    _ => Err(segment.damaged(seqno, "its index does not lead to its blocks")),
                }
            })
    }
}

impl Located<'_> {
    /// The entries of the first `max_bytes` or so of `stripes`, with their transactions verified.
    fn entries<'a>(
        &self,
        index: &SegmentIndex,
        stripes: impl Iterator<Item = &'a Stripe>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, Error> {
        let stripes = about(max_bytes, stripes, |stripe| {
            stripe.bytes.end.saturating_sub(stripe.bytes.start) as usize
        });
        let (Some(first), Some(last)) = (stripes.first(), stripes.last()) else {
            return Ok(Vec::new());
        };
        let copy = &self.holding.copy;
        let entries = self
            .sealed
            .entries_at(&*copy.source, first.bytes.start..last.bytes.end);
        let entries = entries.map_err(|error| copy.failed(error))?;
        let blocks = || {
            entries
                .iter()
                .filter_map(Entry::block)
                .filter(|block| block.count > 0)
        };
        if let (Some(first), Some(last)) = (blocks().next(), blocks().next_back()) {
            let seqnos = first.first..=last.last();
            let verified = self.excerpt(index, &seqnos)?;
            if !blocks()
                .flat_map(Block::leaves)
                .eq(verified.leaves(&seqnos))
            {
                return Err(self.damaged(first.first, "its blocks are not those that were signed"));
            }
        }
        Ok(entries)
    }
}

/// The first items, up to and with the one that takes them past `max_bytes`.
fn about<'a, T: Clone + 'a>(
    max_bytes: usize,
    items: impl Iterator<Item = &'a T>,
    size: impl Fn(&T) -> usize,
) -> Vec<T> {
    let mut taken = 0usize;
    let fits = |item: &&T| {
        let before = taken;
        taken = taken.saturating_add(size(item));
        before <= max_bytes
    };
    items.take_while(fits).cloned().collect()
}
