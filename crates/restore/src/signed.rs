//! Checks a log against the key that its own head names, reading nothing else.

use kedge_books::Block;
use kedge_store::{Entry, Head, Index, Tail};
use kedge_trust::merkle::CompactRange;
use kedge_trust::{Anchor, BlockHeader, Seqno};
use rayon::prelude::*;

use crate::Error;

/// The first block of a log that its identity did not sign as it stands.
pub(crate) struct FalseBlock {
    pub index: Index,
    pub seqno: Seqno,
    pub problem: String,
}

/// Checks that the anchor signed every block of `tail`, and that each follows from the one before.
pub fn verify_blocks(anchor: &Anchor, tail: &Tail) -> Result<(), Error> {
    tail.segments.iter().try_for_each(|segment| {
        let (head, name) = (&segment.head, segment.head.open_name());
        if head.key != anchor.key() {
            let problem = format!("it is not of identity {}", anchor.fingerprint());
            return Err(Error::damaged(name, head.first(), problem));
        }
        check_blocks(head, &segment.entries)
            .map_err(|block| Error::damaged(name, block.seqno, block.problem))
    })
}

/// The same for one segment's entries, whichever identity `head` names.
pub(crate) fn check_blocks(head: &Head, entries: &[Entry]) -> Result<(), FalseBlock> {
    check_blocks_after(head, entries, 0)
}

/// The same, where the first `verified` entries have passed already.
pub(crate) fn check_blocks_after(
    head: &Head,
    entries: &[Entry],
    verified: usize,
) -> Result<(), FalseBlock> {
    if verified == entries.len() {
        return Ok(());
    }
    let hashed = entries.par_iter().enumerate().filter_map(|(place, entry)| {
        let block = entry.block()?;
        let range = CompactRange::of_leaves(block.first.index(), &block.leaf_hashes());
        Some((
            entry.id.index,
            block,
            range,
            match place < verified {
                true => BlockHeader::peek(&block.signature).map_err(|error| error.to_string()),
                false => signed_header(head, &block.signature),
            },
        ))
    });
    let mut tree = head.start.clone();
    let mut follow = |block: &Block, range, header: Result<BlockHeader, String>| {
        let header = header?;
        let is_signed = tree.append(&range).is_ok()
            && (tree.seqno(), tree.root()) == (header.size, header.root)
            && block.closes.as_ref().is_none_or(|end| *end == tree);
        is_signed
            .then_some(())
            .ok_or_else(|| "a block's transactions are not the ones that were signed".to_owned())
    };
    for (index, block, range, header) in hashed.collect::<Vec<_>>() {
        follow(block, range, header).map_err(|problem| FalseBlock {
            index,
            seqno: block.first,
            problem,
        })?;
    }
    Ok(())
}

/// A block's header, if the identity of `head` signed it for that ledger and epoch.
pub(crate) fn signed_header(head: &Head, signature: &[u8]) -> Result<BlockHeader, String> {
    let header = BlockHeader::verify(signature, &head.key).map_err(|error| error.to_string())?;
    ((header.ledger, header.epoch) == (head.ledger, head.epoch))
        .then_some(header)
        .ok_or_else(|| "a block is signed for another ledger or epoch".to_owned())
}

/// Whether `head` holds the endorsement that its epoch needs, signed by its own identity.
pub(crate) fn holds_own_link(head: &Head) -> bool {
    head.link.as_ref().map_or(head.epoch.0 == 0, |link| {
        let claims = link.claims();
        (link.signer(), claims.ledger, claims.epoch) == (head.key, head.ledger, head.epoch)
            && claims.last <= head.start.seqno()
            && link.check_signature().is_ok()
    })
}
