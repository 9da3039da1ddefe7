//! What one copy says of its segment, in its summary or else by its transactions. Its checksums are
//! right and it agrees with its name; whether it belongs to the ledger is not known yet.

use bytes::Bytes;
use kedge_books::Block;
use kedge_store::{Entry, EvidenceLeaf, Head, Sealed};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::merkle::{CompactRange, RangeProof};

use crate::rebuild::Rebuilt;
use crate::{Error, SegmentCopy};

/// Where a copy's summary and index are taken from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Derived {
    Stored,
    /// From its transactions, which costs a read of them all.
    Rebuilt,
}

pub(crate) struct Description {
    pub copy: SegmentCopy,
    pub head: Head,
    pub range: CompactRange,
    pub evidence: Vec<EvidenceLeaf>,
    /// The signed header of the last block.
    pub signature: Bytes,
    /// Of the file, or if it was rebuilt, of its head and entries.
    pub length: u64,
    /// `None` if it was rebuilt.
    pub sealed: Option<Sealed>,
}

impl Description {
    pub fn read(copy: &SegmentCopy, derived: Derived) -> Result<Self, Error> {
        if derived == Derived::Rebuilt {
            return Ok(Self::of_rebuilt(&Rebuilt::read(copy)?, copy));
        }
        let sealed = copy.open()?;
        let summary = sealed.summary();
        Ok(Description {
            copy: copy.clone(),
            head: summary.head.clone(),
            range: summary.range.clone(),
            evidence: summary.evidence.clone(),
            signature: summary.signature.clone(),
            length: sealed.length(),
            sealed: Some(sealed),
        })
    }

    fn of_rebuilt(rebuilt: &Rebuilt, copy: &SegmentCopy) -> Self {
        let blocks = || rebuilt.entries.iter().filter_map(Entry::block);
        let leaves = (rebuilt.range.start()..).zip(blocks().flat_map(Block::leaves));
        let evidence = leaves.filter(|(_, leaf)| leaf::kind(leaf) == Some(Kind::Evidence));
        let evidence = evidence.filter_map(|(index, leaf)| {
            Some(EvidenceLeaf {
                proof: RangeProof::build(&rebuilt.range, &rebuilt.leaf_hashes, index)?,
                leaf: Bytes::copy_from_slice(&leaf),
            })
        });
        let last = blocks().next_back().expect("it holds a transaction");
        Description {
            copy: copy.clone(),
            head: rebuilt.head.clone(),
            range: rebuilt.range.clone(),
            evidence: evidence.collect(),
            signature: Bytes::copy_from_slice(&last.signature),
            length: rebuilt.offsets[rebuilt.entries.len()],
            sealed: None,
        }
    }
}
