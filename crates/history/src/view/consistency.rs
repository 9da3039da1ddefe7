//! Proofs that this history holds an earlier checkpoint.
//!
//! Invariant: each hash in a proof covers a salt, or at least [`BORDER`] transactions. A caller
//! chooses where a proof starts, so one from format 1 would give it any leaf's hash to guess at.

use kedge_books::{BORDER, Transaction};
use kedge_trust::{Checkpoint, Hash, Seqno, leaf, merkle};

use super::History;
use crate::Error;

/// What a view can show about an earlier size of its tree.
#[derive(Debug, PartialEq, Eq)]
pub enum Consistency {
    /// An RFC 9162 consistency proof.
    Proof(Vec<Hash>),
    /// The tree has not been that large.
    Beyond,
    /// The size lies in format 1, or too close to it.
    Unsalted,
}

impl History {
    pub fn checkpoint(&self) -> Checkpoint {
        let now = Checkpoint::of(&self.open.frontier());
        self.files.roots.lock().put(now.seqno, now.root);
        now
    }

    /// Whether this view or an earlier one lately gave that checkpoint, which then needs no proof.
    pub fn recalls(&self, earlier: Checkpoint) -> bool {
        self.holds(earlier.seqno)
            && self.files.roots.lock().peek(&earlier.seqno) == Some(&earlier.root)
    }

    /// Whether the ledger had that very root at that size.
    pub fn has_passed(&self, earlier: Checkpoint) -> Result<bool, Error> {
        let Some(last) = self.inclusion(earlier.seqno)? else {
            return Ok(earlier.seqno == Seqno(0));
        };
        let (leaf_hash, from) = (merkle::leaf_hash(&last.leaf), earlier.seqno.0);
        let proof = merkle::consistency_proof(leaf_hash, from, last.size.0, &last.path);
        let now = (last.size.0, last.root);
        Ok(merkle::verify_consistency(
            (from, earlier.root),
            now,
            &proof,
        ))
    }

    /// What joins the tree of `from` transactions to [`History::checkpoint`].
    pub fn consistency(&self, from: Seqno) -> Result<Consistency, Error> {
        if from > self.seqno() {
            return Ok(Consistency::Beyond);
        }
        let Some(last) = self.inclusion(from)? else {
            return Ok(Consistency::Unsalted);
        };
        if !self.is_salted_at(from, &last.leaf)? {
            return Ok(Consistency::Unsalted);
        }
        let leaf_hash = merkle::leaf_hash(&last.leaf);
        let proof = merkle::consistency_proof(leaf_hash, from.0, last.size.0, &last.path);
        Ok(Consistency::Proof(proof))
    }

    /// The root that the ledger had at a size from which [`History::consistency`] gives a proof,
    /// or at which a segment ends that cannot be read.
    pub fn root_at(&self, size: Seqno) -> Result<Option<Hash>, Error> {
        self.root_by_last(size)
            .or_else(|unread| self.root_by_next(size).map(Some).ok_or(unread))
    }

    /// The root from which the next segment starts, if one does at that size.
    fn root_by_next(&self, size: Seqno) -> Option<Hash> {
        let start = match &self.open.head().start {
            start if start.seqno() == size => start.clone(),
            _ => {
                let segment = self.reader().segment(&self.sealed_top(), size.next());
                segment.ok()?.start().frontier().clone()
            }
        };
        let is_salted = Transaction::is_salted(&self.leaf(size.next()).ok()??);
        (start.seqno() == size && is_salted).then(|| start.root())
    }

    fn root_by_last(&self, size: Seqno) -> Result<Option<Hash>, Error> {
        Ok(match self.inclusion(size)? {
            Some(last) if self.is_salted_at(size, &last.leaf)? => {
                let hash = merkle::leaf_hash(&last.leaf);
                Some(merkle::earlier_root(hash, size.0, last.size.0, &last.path))
            }
            _ => None,
        })
    }

    /// An upgrade's records end at a border, so any other salted leaf lies at or beyond one. The
    /// leaf at that border is then not read, since it may be in a segment that is lost.
    fn is_salted_at(&self, size: Seqno, last: &[u8]) -> Result<bool, Error> {
        if Transaction::is_salted(last) && leaf::kind(last) != Some(leaf::Kind::Upgrade) {
            return Ok(true);
        }
        let border = self.leaf(Seqno((size.0 - size.0 % BORDER).max(1)))?;
        Ok(border.is_some_and(|leaf| Transaction::is_salted(&leaf)))
    }
}
