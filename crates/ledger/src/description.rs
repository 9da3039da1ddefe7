//! What one copy says of its segment, in its summary or else by its transactions. Its checksums are
//! right and it agrees with its name; whether it belongs to the ledger is not known yet.

use kedge_store::{EvidenceLeaf, Head, Sealed};
use kedge_trust::merkle::CompactRange;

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
    pub signature: bytes::Bytes,
    /// Of the file, or if it was rebuilt, of its head and entries.
    pub length: u64,
    /// `None` if it was rebuilt.
    pub sealed: Option<Sealed>,
}

impl Description {
    pub fn read(copy: &SegmentCopy, derived: Derived) -> Result<Self, Error> {
        if derived == Derived::Rebuilt {
            return Ok(Rebuilt::read(copy)?.describe(copy));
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
}
