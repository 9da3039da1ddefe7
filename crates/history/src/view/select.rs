//! Reading a stretch of the ledger.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kedge_books::Block;
use kedge_trust::Seqno;

use super::History;
use crate::Error;
use crate::budget::give_way;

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
                    select_in(block, next..=last, &mut wanted, &mut leaves);
                }
                next = part.seqno().next();
                continue;
            }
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
        give_way();
        Ok(leaves)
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
