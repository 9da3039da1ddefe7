//! Old blocks, for a mirror that follows on from before the replica started.

use kedge_books::Block;
use kedge_store::{Entry, Head, Index, Manifest};
use kedge_trust::{Evidence, Seqno, Time};

use super::History;
use crate::Error;

/// More than an opening takes, unless it imports another service.
const OPENING_BYTES: usize = 32 << 10;

impl History {
    /// The block that holds `seqno` and some that follow it: about `max_bytes` of them, and none
    /// that is empty unless it closes a segment. None at all if `seqno` is not committed.
    /// Their transactions are verified; their signatures are for the receiver to check.
    pub fn blocks_from(&self, seqno: Seqno, max_bytes: usize) -> Result<Vec<Block>, Error> {
        let Some((_, entries)) = self.entries_from(seqno, max_bytes)? else {
            return Ok(Vec::new());
        };
        let wanted =
            |block: &&Block| block.last() >= seqno && (block.count > 0 || block.closes.is_some());
        let blocks = entries.iter().filter_map(Entry::block);
        Ok(blocks.filter(wanted).cloned().collect())
    }

    /// The manifest that `evidence` names. `None` if its cut is not sealed here yet.
    pub fn manifest(&self, evidence: &Evidence) -> Result<Option<Manifest>, Error> {
        let (reader, top) = (self.reader(), self.sealed_top());
        if !(Seqno(1)..=top.seqno()).contains(&evidence.seqno) {
            return Ok(None);
        }
        let segment = reader.segment(&top, evidence.seqno)?;
        Ok(Some(reader.manifest(&segment, evidence)?))
    }

    /// When the epoch that follows `last` opened: the time of its first leader's first block. Its
    /// opening only repeats the time before, since no one machine's clock may set the ledger's.
    pub fn opened_at(&self, last: Seqno) -> Result<Option<Time>, Error> {
        let entries = self.entries_from(last.next(), OPENING_BYTES)?;
        let mut led =
            (entries.iter().flat_map(|(_, entries)| entries)).filter(|it| it.id.term.0 > 0);
        Ok(led.find_map(|entry| entry.block()?.stamp?.time.known()))
    }

    /// The blocks as entries, from the one after the transactions before, with their segment's head.
    pub fn entries_from(
        &self,
        seqno: Seqno,
        max_bytes: usize,
    ) -> Result<Option<(Head, Vec<Entry>)>, Error> {
        if !self.holds(seqno) {
            return Ok(None);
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
            return Ok(Some((part.head().clone(), about(max_bytes, entries, size))));
        }
        let reader = self.reader();
        let segment = reader.segment(&self.sealed_top(), seqno)?;
        let mut entries = reader.entries(&segment, seqno, max_bytes)?;
        // The entries that lead up to the block may lie at the end of the stripe before.
        if seqno > segment.first() && !entries.iter().any(is_earlier) {
            let mut before = reader.entries(&segment, Seqno(seqno.0 - 1), 0)?;
            before.retain(|entry| entry.id < entries[0].id);
            entries.splice(..0, before);
        }
        entries.drain(
            ..entries
                .iter()
                .rposition(is_earlier)
                .map_or(0, |last| last + 1),
        );
        Ok(Some((segment.head().clone(), entries)))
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
