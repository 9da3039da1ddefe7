//! Ties one old segment to a trusted tree, without reading the segments in between.
//!
//! The leading nodes of a trusted frontier are the frontier of a shorter tree. The segment in which
//! that shorter tree ends must reproduce it from its own start and range, which makes its start a
//! trusted frontier too. Each such step at least halves the node over the target, so a few
//! summaries reach any segment. The nodes met on the way are what an inclusion proof needs.
//!
//! A segment on the way may be lost. Its start and range are also kept elsewhere, as [`Ranges`], so
//! it hides only its own transactions.

use std::mem;
use std::sync::Arc;

use kedge_store::{Head, Ranges, SegmentName};
use kedge_trust::merkle::{CompactRange, Frontier, Nodes};
use kedge_trust::{Seqno, TrustedRoot};

use crate::copy::last_of;
use crate::description::{Derived, Description};
use crate::reader::Source;
use crate::search::Wanted;
use crate::tree::split;
use crate::{Error, ProvenSegment, Reader, SegmentCopy, Tree};

/// So many of the segments after a lost one are asked for its range.
const LATER_ASKED: usize = 6;

/// One step back from a tree: the segment in which one of its nodes ends.
pub(crate) struct Step {
    pub start: Tree,
    /// From `start` to the end of that node.
    pub range: CompactRange,
    /// Where the segment claims to end.
    pub last: Seqno,
    /// Where that was read, unless the segment is lost.
    pub copy: Option<SegmentCopy>,
}

impl Reader {
    /// The segment of `tree` that holds `seqno`.
    pub fn segment(&self, tree: &Tree, seqno: Seqno) -> Result<ProvenSegment, Error> {
        self.descend(tree, seqno, &mut Nodes::new())
    }

    /// The segment with which `tree` ends.
    pub fn last_segment(&self, tree: &Tree) -> Result<ProvenSegment, Error> {
        let wanted = Wanted::ending(tree.seqno(), &tree.frontier().root());
        self.find(tree.pointers(), wanted, |description| {
            ProvenSegment::prove(tree, description)
        })
    }

    /// The tree at the first cut from `seqno` on. The segment that ends there need not exist.
    pub fn tree_at(&self, tree: &Tree, seqno: Seqno) -> Result<Tree, Error> {
        let mut tree = tree.clone();
        loop {
            tree = self.narrow(tree, seqno, &mut Nodes::new())?;
            if tree.seqno() <= seqno {
                return Ok(tree);
            }
            let start = match self.last_segment(&tree) {
                Ok(last) => last.start().clone(),
                Err(error) => self.step_over(&tree, tree.seqno()).ok_or(error)?.start,
            };
            if start.seqno() < seqno {
                return Ok(tree);
            }
            tree = start;
        }
    }

    /// The root at which `head` starts, by the signature on the last block of the segment before.
    /// `verify` checks that signature.
    pub fn signed_before(
        &self,
        head: &Head,
        verify: impl Fn(&[u8]) -> kedge_trust::Result<TrustedRoot>,
    ) -> Result<Tree, Error> {
        let name = self.last_segment(&Tree::committed(head))?.name();
        self.first_good_or_rebuilt(name, |copy, derived| {
            verify(&self.describe(copy, derived)?.signature)
                .and_then(|root| Tree::anchored(root, head))
                .map_err(|error| copy.damaged(head.start.seqno(), error))
        })
    }

    /// [`Self::segment`], which adds to `nodes` enough to cover `tree` and the segment.
    pub(crate) fn descend(
        &self,
        tree: &Tree,
        seqno: Seqno,
        nodes: &mut Nodes,
    ) -> Result<ProvenSegment, Error> {
        if !(Seqno(1)..=tree.seqno()).contains(&seqno) {
            let places = format!("the sealed ledger, which ends at seqno {}", tree.seqno());
            return Err(Error::NotHeld { seqno, places });
        }
        let mut tree = tree.clone();
        loop {
            tree = (self.narrow(tree, seqno, nodes)).map_err(|error| error.hiding(seqno))?;
            let segment = match self.last_segment(&tree) {
                Ok(segment) => segment,
                Err(error) => {
                    let over = self.step_over(&tree, tree.seqno());
                    let Some(over) = over.filter(|over| over.start.seqno() >= seqno) else {
                        return Err(error.hiding(seqno));
                    };
                    nodes.add_range(&over.range);
                    tree = over.start;
                    continue;
                }
            };
            nodes.add_range(segment.range());
            nodes.add_frontier(segment.start().frontier());
            if segment.first() <= seqno {
                return Ok(segment);
            }
            tree = segment.start().clone();
        }
    }

    /// Steps back for as long as one of the frontier's nodes ends between `seqno` and its end, in a
    /// segment that starts no earlier than `seqno`.
    fn narrow(&self, mut tree: Tree, seqno: Seqno, nodes: &mut Nodes) -> Result<Tree, Error> {
        let (mut from, mut has_foreseen) = (seqno, false);
        loop {
            nodes.add_frontier(tree.frontier());
            let end = tree.node_ends().find(|end| *end >= from);
            let Some(end) = end.filter(|end| *end < tree.seqno()) else {
                return Ok(tree);
            };
            // The segment that holds `seqno` is proved whole only from the start of a later one.
            if let Some(last) = pointed(&tree, seqno)
                .map(last_of)
                .filter(|last| *last >= end)
            {
                from = last.next();
                continue;
            }
            let is_unread = pointed(&tree, end).is_some_and(|name| self.recall(name).is_none());
            let step = self.step(&tree, end)?;
            if is_unread
                && let Some(copy) = &step.copy
                && (copy.source.is_object_store() || copy.source.as_fetch().is_some())
                && !mem::replace(&mut has_foreseen, true)
            {
                let start = step.start.seqno();
                self.foresee(copy, step.last.0 - start.0, seqno, start);
            }
            if step.start.seqno() >= seqno {
                nodes.add_range(&step.range);
                (tree, from) = (step.start, seqno);
            } else {
                from = step.last.next();
            }
        }
    }

    /// The start of the segment that holds `end`, where one of `tree`'s nodes ends.
    pub(crate) fn step(&self, tree: &Tree, end: Seqno) -> Result<Step, Error> {
        let found = self.find(tree.pointers(), Wanted::holding(end), |description| {
            let Description { head, range, .. } = &**description;
            Some(Step {
                copy: Some(description.copy.clone()),
                ..Step::prove(tree, end, (&head.start, &head.earlier), range)?
            })
        });
        found.or_else(|error| self.step_over(tree, end).ok_or(error))
    }

    /// [`Self::step`] without that segment, by its range as a later manifest or a file of its own
    /// has it. The search that failed has listed the later segments' names.
    fn step_over(&self, tree: &Tree, end: Seqno) -> Option<Step> {
        let step_by = |ranges: Ranges, later_pointers: &[SegmentName]| {
            let (start, whole) = ranges.holding(end)?;
            let mut pointers = later_pointers.to_vec();
            pointers.retain(|name| last_of(*name) <= start.seqno());
            Step::prove(tree, end, (&start, &pointers), whole)
        };
        let by_manifest = |copy: &SegmentCopy| {
            let later = self.describe(copy, Derived::Stored).ok()?;
            let manifest = later.sealed.as_ref()?.manifest(&*copy.source).ok()??;
            step_by(manifest.ranges()?, &later.head.earlier)
        };
        let listed = Vec::from_iter(self.memory.listed.lock().near(end.next()));
        let later = Vec::from_iter(
            (listed.into_iter().take(LATER_ASKED)).flat_map(|name| self.copies(name)),
        );
        // All of one source's come before the next one's, which may be far away.
        self.sources.iter().find_map(|Source { files, .. }| {
            let mut copies = later.iter().filter(|it| Arc::ptr_eq(&it.source, files));
            let by_file = |ranges| step_by(ranges, tree.pointers());
            (copies.find_map(by_manifest)).or_else(|| Ranges::find(&**files, end).find_map(by_file))
        })
    }
}

impl Step {
    /// By a segment that claims to begin at `start` and to cover `whole`.
    fn prove(
        tree: &Tree,
        end: Seqno,
        start: (&Frontier, &[SegmentName]),
        whole: &CompactRange,
    ) -> Option<Self> {
        let range = split(whole, end.0).0;
        let (start, _) = tree.rewind(start, &range)?;
        (range.end() == end.0).then(|| Step {
            start,
            range,
            last: Seqno(whole.end()),
            copy: None,
        })
    }
}

/// The segment that holds `seqno`, if one of `tree`'s pointers claims to know.
fn pointed(tree: &Tree, seqno: Seqno) -> Option<SegmentName> {
    let mut pointers = tree.pointers().iter().copied();
    pointers.find(|name| Wanted::holding(seqno).fits(name))
}
