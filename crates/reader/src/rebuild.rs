//! Rebuilds a summary and an index from a copy's head and entries, so that damage to what was
//! derived never makes a transaction unreadable.

use std::collections::BTreeSet;

use bytes::Bytes;
use kedge_books::{Block, readers};
use kedge_store::bounds::{Allowance, TOO_LONG};
use kedge_store::{Entry, FrameError, Head, Index, SegmentIndex, SegmentName, Stripe, TILE};
use kedge_trust::merkle::CompactRange;
use kedge_trust::{Hash, Seqno};

use crate::copy::last_of;
use crate::{Error, SegmentCopy};

/// A file of unknown worth is read this much at a time, and no further than it makes sense.
const STEP: u64 = 8 << 20;

/// A copy's entries, which hash to the root in its name.
pub(crate) struct Rebuilt {
    pub head: Head,
    pub entries: Vec<Entry>,
    /// Where the first entry begins in the file, and then where each one ends.
    pub offsets: Vec<u64>,
    pub leaf_hashes: Vec<Hash>,
    pub range: CompactRange,
}

impl Rebuilt {
    pub fn read(copy: &SegmentCopy) -> Result<Self, Error> {
        let head = Head::read(&*copy.source, &copy.name.to_string());
        let head = head.map_err(|error| copy.failed(error))?;
        let mut offsets = vec![head.encode().len() as u64];
        let (mut entries, mut leaf_hashes) = (Vec::new(), Vec::new());
        let (mut unread, mut next) = (Bytes::new(), head.first());
        let mut allowance = Allowance::new(copy.usual_length());
        loop {
            let (offset, before) = (offsets[entries.len()], unread.len());
            match Entry::take(&mut unread) {
                Ok(entry) if !allowance.admits(&entry) => return Err(copy.damaged(next, TOO_LONG)),
                Ok(entry) => {
                    if let Some(block) = entry.block() {
                        if block.first != next {
                            return Err(copy.damaged(next, "its blocks are out of order"));
                        }
                        leaf_hashes.extend(block.leaf_hashes());
                        next = block.last().next();
                    }
                    offsets.push(offset + (before - unread.len()) as u64);
                    entries.push(entry);
                }
                Err(FrameError::CutShort) => {
                    unread = copy.read_up_to(offset..offset + STEP.max(2 * before as u64))?;
                    if unread.len() <= before {
                        break;
                    }
                }
                Err(_) if next > last_of(copy.name) => break,
                Err(error) => return Err(copy.damaged(next, error)),
            }
        }
        let range = CompactRange::of_leaves(head.start.size(), &leaf_hashes);
        let mut end = head.start.clone();
        end.append(&range).expect("it begins at the head");
        if SegmentName::sealed(&head, &end) != copy.name || leaf_hashes.is_empty() {
            return Err(copy.damaged(head.first(), "its transactions are not those of its name"));
        }
        Ok(Rebuilt {
            head,
            entries,
            offsets,
            leaf_hashes,
            range,
        })
    }

    pub fn index(&self) -> SegmentIndex {
        let mut index = SegmentIndex::default();
        let mut next = self.head.first();
        for (entry, bytes) in self.entries.iter().zip(self.offsets.windows(2)) {
            let end = entry.block().map_or(next, |block| block.last().next());
            let stripe = Stripe {
                bytes: bytes[0]..bytes[1],
                seqnos: next..end,
                entries: entry.id.index..Index(entry.id.index.0.saturating_add(1)),
            };
            index.stripes.push(stripe, banks(entry).into_iter());
            next = end;
        }
        let (mut start, mut rest) = (self.range.start(), &self.leaf_hashes[..]);
        while !rest.is_empty() {
            let (tile, later) = rest.split_at(rest.len().min((TILE - start % TILE) as usize));
            index.tiles.push(CompactRange::of_leaves(start, tile));
            (start, rest) = (start + tile.len() as u64, later);
        }
        debug_assert_eq!(Seqno(start).next(), next);
        index
    }
}

/// The banks that may read something in `entry`.
fn banks(entry: &Entry) -> BTreeSet<&str> {
    let records = entry.block().into_iter().flat_map(Block::records);
    let names = records.flat_map(readers);
    names.filter_map(|name| str::from_utf8(name).ok()).collect()
}
