//! Old blocks, for a mirror that follows on from before the replica started.

use std::collections::BTreeSet;

use kedge_books::{Block, approvers};
use kedge_store::{Entry, Index};
use kedge_trust::{Fingerprint, Seqno, Time};

use super::History;
use crate::Error;

/// More than an opening takes, unless it imports another service.
const OPENING_BYTES: usize = 32 << 10;

impl History {
    /// The block that holds `seqno` and some that follow it: about `max_bytes` of them, and none
    /// that is empty unless it closes a segment. None at all if `seqno` is not committed.
    /// Their transactions are verified; their signatures are for the receiver to check.
    pub fn blocks_from(&self, seqno: Seqno, max_bytes: usize) -> Result<Vec<Block>, Error> {
        let entries = self.entries_from(seqno, max_bytes)?;
        let wanted =
            |block: &&Block| block.last() >= seqno && (block.count > 0 || block.closes.is_some());
        let blocks = entries.iter().filter_map(Entry::block);
        Ok(blocks.filter(wanted).cloned().collect())
    }

    /// When the epoch that follows `last` opened: the time of its first leader's first block. Its
    /// opening only repeats the time before, since no one machine's clock may set the ledger's.
    pub fn opened_at(&self, last: Seqno) -> Result<Option<Time>, Error> {
        let entries = self.entries_from(last.next(), OPENING_BYTES)?;
        let mut led = entries.iter().filter(|it| it.id.term.0 > 0);
        Ok(led.find_map(|entry| entry.block()?.stamp?.time.known()))
    }

    /// The keys that approved the recovery after `last`.
    pub fn approvers(&self, last: Seqno) -> Result<BTreeSet<Fingerprint>, Error> {
        let blocks = self.blocks_from(last.next(), OPENING_BYTES)?;
        let opening = blocks.iter().find(|block| block.first == last.next());
        let records = opening.into_iter().flat_map(Block::records);
        Ok(records.filter_map(approvers).flatten().collect())
    }

    /// The entries from about the block that holds `seqno` on.
    fn entries_from(&self, seqno: Seqno, max_bytes: usize) -> Result<Vec<Entry>, Error> {
        if !self.holds(seqno) {
            return Ok(Vec::new());
        }
        let is_earlier = |entry: &Entry| {
            entry
                .block()
                .is_some_and(|block| block.count > 0 && block.last() < seqno)
        };
        if let Some(part) = self.open_at(seqno) {
            let all = part.entries_from(Index(0));
            let start = all.filter(|entry| is_earlier(entry)).last();
            let entries =
                part.entries_from(start.map_or(Index(0), |last| Index::after(Some(last.id))));
            let size = |entry: &Entry| entry.block().map_or(0, |block| block.records.len());
            return Ok(about(max_bytes, entries, size));
        }
        let reader = self.reader();
        let segment = reader.segment(&self.sealed_top(), seqno)?;
        reader.entries(&segment, seqno, max_bytes)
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
