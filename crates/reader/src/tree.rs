//! What the reader trusts: the ledger's tree at a cut.

use std::sync::Arc;

use kedge_store::{Head, Sealed, SegmentName};
use kedge_trust::merkle::{CompactRange, Frontier};
use kedge_trust::{Seqno, TrustedRoot, TrustedSpan};

/// The tree where a segment ends. Each node of its frontier is as trusted as its root.
#[derive(Clone, Debug)]
pub struct Tree {
    frontier: Frontier,
    /// Set if the anchor's signature, rather than this process's memory, vouches for it.
    anchored: Option<TrustedRoot>,
    /// Hints: the segments in which the frontier's nodes end.
    pointers: Arc<[SegmentName]>,
}

impl Tree {
    /// The tree at which `head` starts, for a head that this process made from committed entries.
    pub fn committed(head: &Head) -> Self {
        Tree {
            frontier: head.start.clone(),
            anchored: None,
            pointers: head.earlier.as_slice().into(),
        }
    }

    /// The tree at which a segment ends, for one whose end the caller has verified.
    pub fn after(sealed: &Sealed) -> Self {
        let start = Self::committed(sealed.head());
        let name = SegmentName::parse(sealed.name());
        Tree {
            frontier: sealed.end().clone(),
            ..name.map_or(start.clone(), |name| start.ending_with(name))
        }
    }

    /// The tree at which `head` starts, if it has that `root`.
    pub fn anchored(root: TrustedRoot, head: &Head) -> kedge_trust::Result<Self> {
        root.span(&head.start, &CompactRange::new(head.start.size()))?;
        Ok(Tree {
            anchored: Some(root),
            ..Self::committed(head)
        })
    }

    /// The last transaction in it.
    pub fn seqno(&self) -> Seqno {
        self.frontier.seqno()
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub(crate) fn pointers(&self) -> &[SegmentName] {
        &self.pointers
    }

    /// The last transaction under each node of the frontier, in order.
    pub(crate) fn node_ends(&self) -> impl Iterator<Item = Seqno> {
        let nodes = self.frontier.as_range().nodes();
        nodes.map(|(level, index, _)| Seqno((index + 1) << level))
    }

    /// The tree at `start`, if `range` leads from there to the end of one of this tree's nodes.
    /// With it comes the anchor's word for `range`, if this tree has that.
    pub(crate) fn rewind(
        &self,
        (start, pointers): (&Frontier, &[SegmentName]),
        range: &CompactRange,
    ) -> Option<(Tree, Option<TrustedSpan>)> {
        let (kept, rest) = split(self.frontier.as_range(), range.end());
        let mut reached = start.clone();
        reached.append(range).ok()?;
        if *reached.as_range() != kept || range.start() == range.end() {
            return None;
        }
        let span = |root: TrustedRoot| root.span(&reached, &rest)?.start().span(start, range);
        let span = self.anchored.map(span).transpose().ok()?;
        let start = Tree {
            frontier: start.clone(),
            anchored: span.as_ref().map(TrustedSpan::start),
            pointers: pointers.into(),
        };
        Some((start, span))
    }

    /// The same tree, known to end with the segment `name`.
    pub(crate) fn ending_with(&self, name: SegmentName) -> Tree {
        let mut tree = self.clone();
        if !self.pointers.contains(&name) {
            tree.pointers = self.pointers.iter().copied().chain([name]).collect();
        }
        tree
    }
}

/// The fewest of `range`'s first nodes that reach `size`, and the others.
pub(crate) fn split(range: &CompactRange, size: u64) -> (CompactRange, CompactRange) {
    let leading = range
        .nodes()
        .take_while(|(level, index, _)| index << level < size);
    let (count, end) = leading.fold((0, range.start()), |(count, _), (level, index, _)| {
        (count + 1, (index + 1) << level)
    });
    let (first, rest) = range.hashes().split_at(count);
    let part = |start, end, hashes: &[_]| {
        CompactRange::from_parts(start, end, hashes.to_vec()).expect("a run of nodes is a range")
    };
    (
        part(range.start(), end, first),
        part(end, range.end(), rest),
    )
}
