//! Old blocks, for a mirror that follows on from before the replica started.

use kedge_books::Block;
use kedge_store::Entry;
use kedge_trust::Seqno;

use super::History;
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
        let reader = self.reader();
        let segment = reader.segment(&self.sealed_top(), seqno)?;
        let entries = reader.entries(&segment, seqno, max_bytes)?;
        Ok(entries
            .iter()
            .filter_map(Entry::block)
            .filter(wanted)
            .cloned()
            .collect())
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
