//! Ties one old segment to the committed root, without reading the segments in between.
//!
//! The leading nodes of a trusted frontier are the frontier of a shorter tree. The segment in which
//! that shorter tree ends must reproduce it from its own start and range, which makes its start a
//! trusted frontier too. Each such step at least halves the node over the target, so a few
//! summaries reach any segment. The nodes met on the way are what an inclusion proof needs.

use std::sync::Arc;

use kedge_store::Sealed;
use kedge_trust::Seqno;
use kedge_trust::merkle::{CompactRange, Frontier, Nodes};

use super::{Library, Stocked};
use crate::Error;

/// A copy of a segment whose start and range are under the committed root. Its body is unread.
pub(crate) struct Located<'a> {
    pub library: &'a Library,
    pub holding: &'a Stocked,
    pub sealed: Arc<Sealed>,
    /// Verified nodes that cover the whole tree, the segment's start and range among them.
    pub nodes: Nodes,
}

impl Library {
    /// Runs `read` on the segment that holds `seqno` in the tree `top`, copy after copy.
    pub(crate) fn with_segment<T>(
        &self,
        top: &Frontier,
        seqno: Seqno,
        mut read: impl FnMut(Located<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.first_good(seqno, |holding| self.with_copy(top, holding, &mut read))
    }

    /// Runs `read` on one copy, if its summary is under `top`. A failure is noted for repair.
    fn with_copy<T>(
        &self,
        top: &Frontier,
        holding: &Stocked,
        read: impl FnOnce(Located<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let sealed = self
            .summary(holding)
            .inspect_err(|_| self.suspect(holding.copy.file.name))?;
        let mut nodes = Nodes::new();
        if sealed.last() > top.seqno()
            || self.descend(top, sealed.last(), &mut nodes)? != *sealed.end()
        {
            return Err(not_in_ledger(holding, &sealed));
        }
        nodes.add_frontier(&sealed.head().start);
        nodes.add_range(&sealed.summary().range);
        read(Located {
            library: self,
            holding,
            sealed,
            nodes,
        })
        .inspect_err(|_| self.suspect(holding.copy.file.name))
    }

    /// The tree at `end`, where some segment of `top` ends. Adds the nodes between them to `nodes`.
    pub(crate) fn descend(
        &self,
        top: &Frontier,
        end: Seqno,
        nodes: &mut Nodes,
    ) -> Result<Frontier, Error> {
        let mut trusted = top.clone();
        loop {
            nodes.add_frontier(&trusted);
            let shorter = leading(trusted.as_range(), end.0);
            let shorter = Frontier::try_from(shorter).expect("it starts where the tree does");
            if shorter.seqno() <= end {
                return Ok(shorter);
            }
            trusted = self.first_good(shorter.seqno(), |holding| {
                let sealed = self
                    .summary(holding)
                    .inspect_err(|_| self.suspect(holding.copy.file.name))?;
                let start = &sealed.head().start;
                let part = leading(&sealed.summary().range, shorter.size());
                let mut rebuilt = start.clone();
                if start.seqno() < end || rebuilt.append(&part).is_err() || rebuilt != shorter {
                    return Err(not_in_ledger(holding, &sealed));
                }
                nodes.add_range(&part);
                Ok(start.clone())
            })?;
        }
    }
}

/// The fewest of `range`'s first nodes that reach `size`.
fn leading(range: &CompactRange, size: u64) -> CompactRange {
    let (mut end, mut hashes) = (range.start(), Vec::new());
    for (level, index, hash) in range
        .nodes()
        .take_while(|(level, index, _)| index << level < size)
    {
        end = (index + 1) << level;
        hashes.push(hash);
    }
    CompactRange::from_parts(range.start(), end, hashes).expect("a range's first nodes are a range")
}

fn not_in_ledger(holding: &Stocked, sealed: &Sealed) -> Error {
    holding.copy.damaged(
        sealed.first(),
        "it is not a segment of the committed ledger",
    )
}
