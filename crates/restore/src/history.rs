//! One history as a sequence of roots, by which it is compared with others.

use std::sync::OnceLock;

use kedge_books::Block;
use kedge_reader::{Reader, Tree};
use kedge_store::{Entry, Tail};
use kedge_trust::{BlockHeader, Checkpoint, Hash, Seqno, Time};

use crate::{Error, Sources};

/// Sealed segments up to a tree, and the blocks that follow it.
pub(crate) struct History<'a> {
    reader: &'a Reader,
    sealed: Tree,
    blocks: Vec<&'a Block>,
    /// Needed only for a seqno at which no block ends.
    leaf_hashes: OnceLock<Vec<Hash>>,
}

/// Whether the history that ends with `tail` has the root of `checkpoint` at its seqno.
pub fn holds(sources: &Sources, tail: &Tail, checkpoint: Checkpoint) -> Result<bool, Error> {
    History::of_log(&Reader::new(sources.sources.clone()), tail).holds(checkpoint)
}

impl<'a> History<'a> {
    /// The roots in the blocks' headers are taken as they stand, so `log` must be verified.
    pub fn of_log(reader: &'a Reader, log: &'a Tail) -> Self {
        History {
            blocks: log.entries().filter_map(Entry::block).collect(),
            ..Self::of_sealed(reader, Tree::committed(log.head()))
        }
    }

    pub fn of_sealed(reader: &'a Reader, sealed: Tree) -> Self {
        History {
            reader,
            sealed,
            blocks: Vec::new(),
            leaf_hashes: OnceLock::new(),
        }
    }

    pub fn last(&self) -> Seqno {
        (self.blocks.last()).map_or(self.sealed.seqno(), |block| block.last())
    }

    /// `None` if the history ends before `seqno`.
    pub fn at(&self, seqno: Seqno) -> Result<Option<Checkpoint>, Error> {
        if seqno <= self.sealed.seqno() {
            let tree = self.reader.prefix(&self.sealed, seqno)?;
            return Ok(Some(Checkpoint::of(&tree)));
        }
        let place = self.blocks.partition_point(|block| block.last() < seqno);
        let Some(block) = self.blocks.get(place) else {
            return Ok(None);
        };
        if let Ok(header) = BlockHeader::peek(&block.signature)
            && header.size == seqno
        {
            let root = header.root;
            return Ok(Some(Checkpoint { seqno, root }));
        }
        let hash_all = || self.blocks.iter().flat_map(|it| it.leaf_hashes()).collect();
        let hashes = self.leaf_hashes.get_or_init(hash_all).iter();
        let mut tree = self.sealed.frontier().clone();
        (hashes.take((seqno.0 - tree.size()) as usize)).for_each(|hash| tree.push(*hash));
        Ok(Some(Checkpoint::of(&tree)))
    }

    pub fn holds(&self, checkpoint: Checkpoint) -> Result<bool, Error> {
        Ok(self.at(checkpoint.seqno)? == Some(checkpoint))
    }

    /// The last seqno that both are shown to share. What cannot be read counts as different.
    pub fn shared_with(&self, other: &History<'_>) -> Seqno {
        let is_shared = |seqno| match self.at(seqno) {
            Ok(Some(own)) => other.holds(own).unwrap_or(false),
            _ => false,
        };
        let (mut shared, mut beyond) = (0, self.last().min(other.last()).0 + 1);
        // Most forks are recent, and older segments may be out of reach.
        let mut step = 1;
        while shared + 1 < beyond {
            let seqno = beyond.saturating_sub(step).max(shared.midpoint(beyond));
            match is_shared(Seqno(seqno)) {
                true => shared = seqno,
                false => (beyond, step) = (seqno, step.saturating_mul(2)),
            }
        }
        Seqno(shared)
    }

    /// When its last transaction was made, if that can be read.
    pub fn last_time(&self) -> Option<Time> {
        let of_sealed = || {
            let segment = self.reader.last_segment(&self.sealed).ok()?;
            let entries = self.reader.entries(&segment, segment.last(), 0).ok()?;
            entries.iter().rev().find_map(|entry| entry.block()?.stamp)
        };
        let stamp = self.blocks.iter().rev().find_map(|block| block.stamp);
        Some(stamp.or_else(of_sealed)?.time)
    }
}
