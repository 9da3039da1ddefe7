//! Old blocks for a mirror, and old log entries for a follower that lags.

use kedge_books::Block;
use kedge_store::{Entry, Index, SegmentIndex, Stripe};
use kedge_trust::Seqno;

use super::locate::Located;
use super::{History, Origin};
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
        if let Some(part) = self.unsealed_part(seqno) {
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

    /// This epoch's committed log entries from `first` on: about `max_bytes` of them, and none if
    /// `first` is not committed. No signature covers an entry's id or a membership, so they are
    /// read only from replicas' disks, never from the archive.
    pub fn entries_from(&self, first: Index, max_bytes: usize) -> Result<Vec<Entry>, Error> {
        let begun = self
            .unsealed
            .iter()
            .rfind(|part| Index::after(part.head().previous) <= first);
        if let Some(part) = begun {
            return Ok(about(
                max_bytes,
                part.entries_from(first),
                Entry::encoded_len,
            ));
        }
        let epoch_start = self
            .chain
            .links()
            .last()
            .map_or(Seqno(0), |link| link.claims().last);
        let (mut low, mut high) = (epoch_start.next(), self.sealed_top().seqno());
        loop {
            let probe = Seqno(low.0.midpoint(high.0));
            let found =
                self.library
                    .first_good_in(&[Origin::Disk, Origin::Peer], probe, |holding| {
                        self.library
                            .with_copy(self.sealed_top(), holding, |segment| {
                                segment.search(first, max_bytes)
                            })
                    })?;
            match found {
                Search::Found(entries) => return Ok(entries),
                Search::Before(seqno) => high = Seqno(seqno.0 - 1),
                Search::After(seqno) => low = seqno.next(),
            }
            if low > high {
                return Err(Error::damaged(
                    "ledger/",
                    probe,
                    format!("no segment holds log entry {first}"),
                ));
            }
        }
    }
}

enum Search {
    Found(Vec<Entry>),
    Before(Seqno),
    After(Seqno),
}

impl Located<'_> {
    fn search(&self, first: Index, max_bytes: usize) -> Result<Search, Error> {
        if first < Index::after(self.sealed.head().previous) {
            return Ok(Search::Before(self.sealed.first()));
        }
        if first > self.sealed.summary().last_id.index {
            return Ok(Search::After(self.sealed.last()));
        }
        let index = self.index()?;
        let stripes = index
            .stripes
            .all()
            .iter()
            .skip_while(|stripe| stripe.entries.end <= first);
        let mut entries = self.entries(&index, stripes, max_bytes)?;
        entries.retain(|entry| entry.id.index >= first);
        match entries.first() {
            Some(entry) if entry.id.index == first => Ok(Search::Found(entries)),
            _ => Err(self.damaged(
                self.sealed.first(),
                "its index does not lead to its entries",
            )),
        }
    }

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
            .entries_at(&*copy.shelf, first.bytes.start..last.bytes.end);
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
