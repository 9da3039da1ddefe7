//! Finds the changes of the directory in a log, without executing it.

use kedge_books::{Block, Change, Detail, Transaction};
use kedge_store::Entry;
use kedge_trust::Seqno;
use kedge_trust::leaf::{self, Kind};

pub fn changes_in<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<(Seqno, Change)> {
    let blocks = entries.into_iter().filter_map(Entry::block);
    blocks.flat_map(changes_of).collect()
}

pub(crate) fn changes_of(block: &Block) -> Vec<(Seqno, Change)> {
    let is_change = |leaf: &[u8]| leaf::kind(leaf) == Some(Kind::Change);
    // Whole leaves cost a hash each, so they are made only for the few blocks with a change.
    if !block.records().any(is_change) {
        return Vec::new();
    }
    let change = |found: Transaction| match found.detail {
        Detail::Change { change, .. } => Some((found.seqno, change)),
        _ => None,
    };
    let leaves = block.leaves().filter(|leaf| is_change(leaf));
    (leaves.filter_map(|leaf| change(Transaction::decode(&leaf).ok()?))).collect()
}
