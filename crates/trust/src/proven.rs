//! Values that exist only once they are proved under the anchor.
//!
//! A root is trusted if the anchor signed it, if a walked link endorses it, or if it is the root of
//! a prefix of a trusted tree. A tree's size fixes the position of every node in it, so once a
//! frontier and a range hash to a trusted root, each of their nodes is as trusted as that root.

use crate::leaf::{self, Kind};
use crate::merkle::{self, CompactRange, Frontier, RangeProof};
use crate::{Anchor, BlockHeader, Endorsement, Error, Evidence, Hash, LedgerId, Result, Seqno};

/// The root of the ledger's tree at some size, vouched for by the anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrustedRoot {
    ledger: LedgerId,
    size: Seqno,
    root: Hash,
}

impl TrustedRoot {
    /// The root in a block header that the anchor signed. The block need not have been committed.
    pub fn from_block(signed: &[u8], anchor: &Anchor) -> Result<Self> {
        let header = BlockHeader::verify(signed, &anchor.key())?;
        Ok(Self::new(header.ledger, header.size, header.root))
    }

    /// Only for claims on a walked chain.
    pub(crate) fn endorsed(claims: &Endorsement) -> Self {
        Self::new(claims.ledger, claims.last, claims.root)
    }

    /// Only for a root that the anchor vouches for.
    pub(crate) fn new(ledger: LedgerId, size: Seqno, root: Hash) -> Self {
        Self { ledger, size, root }
    }

    /// The ledger.
    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    /// The last seqno under the root.
    pub fn size(&self) -> Seqno {
        self.size
    }

    /// The root.
    pub fn root(&self) -> Hash {
        self.root
    }

    /// Proves `leaf` by its RFC 9162 inclusion proof under this root.
    pub fn prove(&self, leaf: &[u8], path: &[Hash]) -> Result<ProvenLeaf> {
        ProvenLeaf::checked(self, leaf, |index, hash| {
            merkle::verify_inclusion(hash, index, self.size.0, path, &self.root)
        })
    }

    /// Extends trust back over `range`, which runs from `start` to this root.
    pub fn span(&self, start: &Frontier, range: &CompactRange) -> Result<TrustedSpan> {
        let mut end = start.clone();
        if end.append(range).is_err() || end.seqno() != self.size || end.root() != self.root {
            return Err(Error::RootMismatch(self.size));
        }
        Ok(TrustedSpan {
            start: Self::new(self.ledger, start.seqno(), start.root()),
            range: range.clone(),
            end: *self,
        })
    }
}

/// A stretch of the ledger, such as a segment, whose hashes are trusted.
#[derive(Clone, Debug)]
pub struct TrustedSpan {
    start: TrustedRoot,
    range: CompactRange,
    end: TrustedRoot,
}

impl TrustedSpan {
    /// The root just before the span, from which trust goes on to the span before.
    pub fn start(&self) -> TrustedRoot {
        self.start
    }

    /// The root at the span's end.
    pub fn end(&self) -> TrustedRoot {
        self.end
    }

    /// Proves a leaf inside the span.
    pub fn prove(&self, leaf: &[u8], proof: &RangeProof) -> Result<ProvenLeaf> {
        ProvenLeaf::checked(&self.end, leaf, |index, hash| {
            proof.verify(&self.range, index, hash)
        })
    }
}

/// A transaction that is in the anchor's ledger, at the seqno that it states.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenLeaf {
    ledger: LedgerId,
    seqno: Seqno,
    bytes: Vec<u8>,
}

impl ProvenLeaf {
    /// The one constructor. The index comes from the leaf itself, never from the proof.
    fn checked(
        under: &TrustedRoot,
        leaf: &[u8],
        is_at: impl FnOnce(u64, &Hash) -> bool,
    ) -> Result<Self> {
        let seqno = leaf::seqno(leaf).unwrap_or_default();
        if !is_at(seqno.index(), &merkle::leaf_hash(leaf)) {
            return Err(Error::NotEndorsed(format!(
                "the transaction offered for seqno {seqno} is not under the ledger's root at seqno {}",
                under.size
            )));
        }
        Ok(Self {
            ledger: under.ledger,
            seqno,
            bytes: leaf.to_vec(),
        })
    }

    /// The ledger that holds it.
    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    /// Its place there.
    pub fn seqno(&self) -> Seqno {
        self.seqno
    }

    /// The whole leaf, header included.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The evidence, if this is an evidence record.
    pub fn evidence(&self) -> Option<ProvenEvidence> {
        leaf::kind(&self.bytes).filter(|kind| *kind == Kind::Evidence)?;
        Some(ProvenEvidence {
            evidence: Evidence::decode(leaf::body(&self.bytes)).ok()?,
            recorded_at: self.seqno,
        })
    }
}

/// Evidence that is in the anchor's ledger. State is loaded only against one of these.
/// It dereferences to its [`Evidence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvenEvidence {
    evidence: Evidence,
    recorded_at: Seqno,
}

impl ProvenEvidence {
    /// The seqno of the record itself, which is after the cut that it describes.
    pub fn recorded_at(&self) -> Seqno {
        self.recorded_at
    }
}

impl std::ops::Deref for ProvenEvidence {
    type Target = Evidence;

    fn deref(&self) -> &Evidence {
        &self.evidence
    }
}
