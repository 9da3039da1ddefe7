//! A sealed segment whose place in the ledger is proved.

use std::sync::Arc;

use kedge_store::{EvidenceLeaf, Head, Sealed, SegmentName};
use kedge_trust::merkle::{self, CompactRange};
use kedge_trust::{Evidence, ProvenEvidence, Seqno, TrustedSpan, leaf};

use crate::description::Description;
use crate::{Error, SegmentCopy, Tree};

/// A segment whose start, range and end hash to a trusted [`Tree`]. Its body is unread, and the
/// rest of what its summary says is only a hint. Cloning is cheap.
#[derive(Clone)]
pub struct ProvenSegment(Arc<Proof>);

struct Proof {
    description: Arc<Description>,
    start: Tree,
    end: Tree,
    span: Option<TrustedSpan>,
}

impl ProvenSegment {
    /// The one constructor: `description` must lead exactly to `end`.
    pub(crate) fn prove(end: &Tree, description: &Arc<Description>) -> Option<Self> {
        let Description { head, range, .. } = &**description;
        let (start, span) = end.rewind((&head.start, &head.earlier), range)?;
        (range.end() == end.seqno().0).then(|| {
            ProvenSegment(Arc::new(Proof {
                end: end.ending_with(description.copy.name),
                description: description.clone(),
                start,
                span,
            }))
        })
    }

    pub fn name(&self) -> SegmentName {
        self.copy().name
    }

    pub fn first(&self) -> Seqno {
        self.start().seqno().next()
    }

    pub fn last(&self) -> Seqno {
        self.end().seqno()
    }

    /// The tree before its first transaction.
    pub fn start(&self) -> &Tree {
        &self.0.start
    }

    /// The tree after its last.
    pub fn end(&self) -> &Tree {
        &self.0.end
    }

    /// The subtree hashes that cover its transactions.
    pub fn range(&self) -> &CompactRange {
        &self.0.description.range
    }

    /// The copy that proved it.
    pub fn copy(&self) -> &SegmentCopy {
        &self.0.description.copy
    }

    /// That copy's head. Only its `start` is proved.
    pub fn head(&self) -> &Head {
        &self.0.description.head
    }

    /// That copy's summary, unless it had to be rebuilt.
    pub fn sealed(&self) -> Option<&Sealed> {
        self.0.description.sealed.as_ref()
    }

    /// That copy's length.
    pub fn length(&self) -> u64 {
        self.0.description.length
    }

    /// The evidence records among its transactions, which speak of earlier cuts. A false summary
    /// can leave some out, but can add none.
    pub fn evidence(&self) -> Vec<Evidence> {
        let bodies = self.records().map(|record| leaf::body(&record.leaf));
        bodies
            .filter_map(|body| Evidence::decode(body).ok())
            .collect()
    }

    /// [`Self::evidence`] with the anchor's word for it; none if the tree was not anchored.
    pub fn anchored_evidence(&self) -> Vec<ProvenEvidence> {
        let prove = |record: &EvidenceLeaf| {
            let proven = self.0.span.as_ref()?.prove(&record.leaf, &record.proof);
            proven.ok()?.evidence()
        };
        self.0
            .description
            .evidence
            .iter()
            .filter_map(prove)
            .collect()
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = &EvidenceLeaf> {
        self.0.description.evidence.iter().filter(|record| {
            let index = leaf::seqno(&record.leaf).unwrap_or_default().index();
            let hash = merkle::leaf_hash(&record.leaf);
            leaf::kind(&record.leaf) == Some(leaf::Kind::Evidence)
                && record.proof.verify(self.range(), index, &hash)
        })
    }

    /// Blames the copy that proved it.
    pub fn damaged(&self, problem: impl ToString) -> Error {
        self.copy().damaged(self.first(), problem)
    }
}

impl std::fmt::Debug for ProvenSegment {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.copy().fmt(f)
    }
}
