//! A block of transactions with its place in the log, which is the feed's smallest step.
//!
//! The feed goes by seqno, and some entries hold no transaction. Those travel with the next block
//! that does. So a mirror's log is the replicas' own, entry for entry, up to its last transaction.

use kedge_books::Block;
use kedge_store::{Entry, EntryId, Head, OpenSegment, Payload};
use kedge_trust::Seqno;
use serde::{Deserialize, Serialize};

use super::Span;

#[derive(Clone, Debug, PartialEq)]
pub struct Logged {
    pub place: Place,
    /// Never empty.
    pub block: Block,
}

/// All that the log holds between one block of transactions and the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// With a segment's first transactions.
    pub head: Option<Box<Head>>,
    /// Blank entries, memberships and empty blocks.
    pub before: Vec<Entry>,
    pub id: EntryId,
}

impl Logged {
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let (id, payload) = (self.place.id, Payload::Block(self.block.clone().into()));
        (self.place.before.iter().cloned()).chain([Entry { id, payload }])
    }
}

impl Span for Logged {
    fn first(&self) -> Seqno {
        self.block.first
    }

    fn last(&self) -> Seqno {
        self.block.last()
    }

    fn bytes(&self) -> usize {
        let before: usize = self.place.before.iter().map(Entry::encoded_len).sum();
        before + self.block.signature.len() + self.block.records.len()
    }
}

/// Turns consecutive entries into [`Logged`] blocks.
pub struct Gatherer {
    /// Only the entries on which the next head depends.
    segment: OpenSegment,
    before: Vec<Entry>,
}

impl Gatherer {
    pub fn in_segment(head: Head) -> Self {
        let (entries, before) = Default::default();
        let segment = OpenSegment { head, entries };
        Self { segment, before }
    }

    pub fn push(&mut self, entry: &Entry) -> Option<Logged> {
        if entry.closes() || matches!(entry.payload, Payload::Members(_)) {
            self.segment.entries.push(entry.clone());
        }
        let Some(block) = entry.block().filter(|block| block.count > 0) else {
            self.before.push(entry.clone());
            return None;
        };
        let head = &self.segment.head;
        let place = Place {
            head: (block.first == head.first()).then(|| Box::new(head.clone())),
            before: std::mem::take(&mut self.before),
            id: entry.id,
        };
        if entry.closes() {
            *self = Self::in_segment(self.segment.next_head().expect("the entry closes it"));
        }
        let block = block.clone();
        Some(Logged { place, block })
    }
}
