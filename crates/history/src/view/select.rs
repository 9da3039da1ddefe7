//! Reading a stretch of the ledger, and finding a time in it.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kedge_books::{Block, Transaction};
use kedge_trust::{Seqno, Time};

use super::History;
use crate::Error;

impl History {
    /// Shows `wanted` each transaction of `seqnos` in order, and returns the leaves that it accepts.
    /// What it is shown has the leaf's header and body, but may lack its trailer.
    pub(crate) fn select(
        &self,
        seqnos: RangeInclusive<Seqno>,
        mut wanted: impl FnMut(Seqno, &[u8]) -> bool,
    ) -> Result<Vec<Bytes>, Error> {
        let (mut next, last) = seqnos.into_inner();
        let mut leaves = Vec::new();
        while next <= last && self.open_at(next).is_none() {
            let reader = self.reader();
            let segment = reader.segment(&self.sealed_top(), next)?;
            let part = next..=last.min(segment.last());
            let excerpt = reader.excerpt(&segment, &part)?;
            let numbered = (next.0..).map(Seqno).zip(excerpt.leaves(&part));
            let accepted = numbered.filter(|(seqno, leaf)| wanted(*seqno, leaf));
            // A copy does not pin the whole read.
            leaves.extend(accepted.map(|(_, leaf)| Bytes::copy_from_slice(leaf)));
            next = part.end().next();
        }
        if next <= last {
            let blocks = self.open().blocks_from(next);
            for block in blocks.take_while(|block| block.first <= last) {
                select_in(block, next..=last, &mut wanted, &mut leaves);
            }
        }
        Ok(leaves)
    }

    /// The first seqno from `from` on whose time is `time` or later, which may be one past the end.
    /// A transaction that has no time counts as earlier than any.
    pub fn first_at(&self, time: Time, from: Seqno) -> Result<Seqno, Error> {
        let is_earlier = |seqno: u64| {
            let leaves = self.select(Seqno(seqno)..=Seqno(seqno), |_, _| true)?;
            let recorded = leaves
                .first()
                .and_then(|leaf| Transaction::decode(leaf).ok()?.time);
            Ok::<_, Error>(recorded < Some(time))
        };
        // Back from the end in growing steps, so that a recent time needs no old segment.
        let (mut low, mut high, mut step) = (from.0, self.seqno().0 + 1, 1);
        while low < high {
            let probe = high.saturating_sub(step).max(low + (high - low) / 2);
            match is_earlier(probe)? {
                true => low = probe + 1,
                false => high = probe,
            }
            step = step.saturating_mul(16);
        }
        Ok(Seqno(low))
    }
}

/// Makes whole leaves, which costs a hash each, only between the first and last that are wanted.
fn select_in(
    block: &Block,
    seqnos: RangeInclusive<Seqno>,
    wanted: &mut impl FnMut(Seqno, &[u8]) -> bool,
    leaves: &mut Vec<Bytes>,
) {
    let records = (block.first.0..).map(Seqno).zip(block.records());
    let accepted =
        records.filter(|(seqno, record)| seqnos.contains(seqno) && wanted(*seqno, record));
    let accepted = Vec::from_iter(accepted.map(|(seqno, _)| seqno));
    if let (Some(first), Some(last)) = (accepted.first(), accepted.last()) {
        let whole = (first.0..=last.0).map(Seqno).zip(block.leaves_from(*first));
        let whole = whole.filter(|(seqno, _)| accepted.binary_search(seqno).is_ok());
        leaves.extend(whole.map(|(_, leaf)| leaf));
    }
}
