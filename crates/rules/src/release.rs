//! When an entry is *released*: applied, and so acknowledged, read and fed to mirrors.
//!
//! Invariant: Raft has committed it, and a majority of the keepers has it. Only a drill has no keepers.

use std::collections::BTreeMap;

use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Fingerprint, Term};

use crate::keepers::Kept;
use crate::quorum::Quorum;

/// How far each node has synced one leader's log, by its answers in that leader's term.
///
/// Nothing is released before the term's first signed block. An earlier term's payment is committed
/// by a blank entry, and acknowledged. A spare holds a deposed leader's blocks of a term in between.
/// The replicas are lost, and those blocks outrank the payment, since nothing signs a blank entry.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Copies {
    term: Term,
    synced: BTreeMap<ReplicaId, EntryId>,
    first_block: Option<EntryId>,
    is_drill: bool,
    pub kept: Kept,
}

impl Copies {
    pub fn new(identity: Fingerprint, term: Term, is_drill: bool) -> Self {
        Self {
            term,
            synced: BTreeMap::new(),
            first_block: None,
            is_drill,
            kept: Kept::new(identity),
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// Notes the leader's next block.
    pub fn note_block(&mut self, block: EntryId) {
        self.first_block.get_or_insert(block);
    }

    /// Forgets a block that never reached the log.
    pub fn withdraw(&mut self, block: EntryId) {
        self.first_block.take_if(|first| *first >= block);
        self.kept.withdraw(block);
    }

    /// Notes how far `node` has synced, or that it has less than it once said. Says if that is news.
    pub fn note_synced(&mut self, node: ReplicaId, last: Option<EntryId>) -> bool {
        let Some(last) = last else {
            self.synced.remove(&node);
            return false;
        };
        let is_news = last.term == self.term && self.synced(&node) < Some(last);
        if is_news {
            self.synced.insert(node, last);
        }
        is_news
    }

    pub fn synced(&self, node: &ReplicaId) -> Option<EntryId> {
        self.synced.get(node).copied()
    }

    /// The last entry of this term that a majority has.
    pub fn committed(&self, quorum: &Quorum) -> Option<EntryId> {
        let is_committed = |end: &EntryId| quorum.may_commit(|id| self.synced(id) >= Some(*end));
        self.synced.values().copied().filter(is_committed).max()
    }

    /// The last entry that may be applied, with all before it.
    pub fn released(&self, quorum: &Quorum) -> Option<EntryId> {
        let (first, committed) = (self.first_block?, self.committed(quorum)?);
        let last = match self.is_drill {
            true => committed,
            false => committed.min(self.kept.through()?),
        };
        (last >= first).then_some(last)
    }
}
