//! Verifies the open tail under the anchor. All trust in the sealed ledger starts here.

use kedge_books::Block;
use kedge_reader::{Reader, Tree};
use kedge_store::{Entry, Head, Tail, Terms};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::merkle::{CompactRange, Frontier, RangeProof};
use kedge_trust::{Anchor, BlockHeader, Hash, ProvenEvidence, Seqno, TrustedRoot, TrustedSpan};
use rayon::prelude::*;

use crate::Error;

pub(crate) struct ProvenTail {
    /// The tree just before the tail's first transaction.
    pub start: Tree,
    pub evidence: Vec<ProvenEvidence>,
}

/// Checks that the anchor signed every block, and that each one's root follows from the head.
pub(crate) fn verify(reader: &Reader, anchor: &Anchor, tail: &Tail) -> Result<ProvenTail, Error> {
    let head = tail.head();
    if let Some(other) = tail
        .segments
        .iter()
        .find(|segment| segment.head.key != anchor.key())
    {
        return Err(Error::UnknownIdentity {
            supplied: anchor.fingerprint(),
            place: other.head.open_name().to_string(),
            explanation: format!("it is of identity {}", other.head.key.fingerprint()),
        });
    }
    let mut frontier = head.start.clone();
    let (mut start, mut evidence) = (None, Vec::new());
    for segment in &tail.segments {
        let blocks = segment.entries.iter();
        let blocks = Vec::from_iter(blocks.filter_map(|entry| Some((entry, entry.block()?))));
        let hashed: Vec<_> = blocks
            .par_iter()
            .map(|(_, block)| Hashed::new(block, anchor, head))
            .collect();
        for ((entry, block), hashed) in blocks.into_iter().zip(hashed) {
            let damaged = |error| Error::damaged(segment.head.open_name(), block.first, error);
            let hashed = hashed.map_err(damaged)?;
            let span = hashed.follow(&mut frontier).map_err(damaged)?;
            (entry.check_signed(&hashed.header, &frontier, Terms::Signed))
                .map_err(|why| Error::damaged(segment.head.open_name(), block.first, why))?;
            start.get_or_insert(span.start());
            evidence.extend(hashed.evidence(block, &span));
        }
    }
    let start = match start {
        Some(root) => Tree::anchored(root, head).expect("the first block follows the head"),
        None => signed_before(reader, anchor, head)?,
    };
    Ok(ProvenTail { start, evidence })
}

/// Checks that the anchor signed the tail's last block, if it has one.
pub(crate) fn check_last_signature(anchor: &Anchor, tail: &Tail) -> Result<(), Error> {
    let head = tail.head();
    tail.entries()
        .filter_map(Entry::block)
        .next_back()
        .map_or(Ok(()), |block| {
            let signed = signed_root(&block.signature, anchor, head);
            signed
                .map(drop)
                .map_err(|error| Error::damaged(head.open_name(), block.first, error))
        })
}

/// A tail without a block rests on the last block of the sealed segment before it.
fn signed_before(reader: &Reader, anchor: &Anchor, head: &Head) -> Result<Tree, Error> {
    if head.previous.is_none() {
        return Err(Error::damaged(
            head.open_name(),
            head.first(),
            "it lacks its epoch's opening block",
        ));
    }
    Ok(reader.signed_before(head, |signature| signed_root(signature, anchor, head))?)
}

fn signed_root(signature: &[u8], anchor: &Anchor, head: &Head) -> kedge_trust::Result<TrustedRoot> {
    let root = TrustedRoot::from_block(signature, anchor)?;
    let header = BlockHeader::peek(signature)?;
    if (header.ledger, header.epoch) != (head.ledger, head.epoch) {
        return Err(kedge_trust::Error::BlockInvalid(
            "it is for another ledger or epoch than its segment's".into(),
        ));
    }
    Ok(root)
}

/// The part of a block's check that needs no other block.
struct Hashed {
    header: BlockHeader,
    root: TrustedRoot,
    leaf_hashes: Vec<Hash>,
    range: CompactRange,
}

impl Hashed {
    fn new(block: &Block, anchor: &Anchor, head: &Head) -> kedge_trust::Result<Self> {
        let root = signed_root(&block.signature, anchor, head)?;
        let leaf_hashes: Vec<Hash> = block.leaf_hashes();
        let range = CompactRange::of_leaves(block.first.index(), &leaf_hashes);
        Ok(Hashed {
            header: BlockHeader::peek(&block.signature)?,
            root,
            leaf_hashes,
            range,
        })
    }

    /// Proves that the block comes right after `frontier`, and moves that past it.
    fn follow(&self, frontier: &mut Frontier) -> kedge_trust::Result<TrustedSpan> {
        let span = self.root.span(frontier, &self.range)?;
        frontier
            .append(&self.range)
            .expect("the span was just proved");
        Ok(span)
    }

    fn evidence(&self, block: &Block, span: &TrustedSpan) -> Vec<ProvenEvidence> {
        let records = (block.first.index()..).zip(block.records());
        let records = records.filter(|(_, leaf)| leaf::kind(leaf) == Some(Kind::Evidence));
        let prove = |(index, _)| {
            let proof = RangeProof::build(&self.range, &self.leaf_hashes, index)?;
            span.prove(&block.leaf(Seqno(index + 1))?, &proof)
                .ok()?
                .evidence()
        };
        records.filter_map(prove).collect()
    }
}
