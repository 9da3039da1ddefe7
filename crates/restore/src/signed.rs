//! Checks a log against the key that its own head names, reading nothing else.

use kedge_books::State;
use kedge_store::{Entry, Head, Index, Tail, Terms};
use kedge_trust::merkle::{CompactRange, Frontier};
use kedge_trust::{Anchor, BlockHeader, Format, Seqno};
use rayon::prelude::*;

use crate::Error;

/// The first block of a log that its identity did not sign as it stands.
#[derive(Clone, Debug)]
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
    check_blocks_after(head, entries, 0, Terms::Signed)
}

/// The same, where the first `verified` entries have passed already.
pub(crate) fn check_blocks_after(
    head: &Head,
    entries: &[Entry],
    verified: usize,
    terms: Terms,
) -> Result<(), FalseBlock> {
    if verified == entries.len() {
        return Ok(());
    }
    follow_blocks(head, head.start.clone(), entries, verified, terms).map(drop)
}

/// The same, where `entries` go on from `tree` in the segment of `head`. Gives the tree at their end.
pub(crate) fn follow_blocks(
    head: &Head,
    mut tree: Frontier,
    entries: &[Entry],
    verified: usize,
    terms: Terms,
) -> Result<Frontier, FalseBlock> {
    let hashed = entries.par_iter().enumerate().filter_map(|(place, entry)| {
        let block = entry.block()?;
        let range = CompactRange::of_leaves(block.first.index(), &block.leaf_hashes());
        Some((
            entry,
            block.first,
            range,
            match place < verified {
                true => BlockHeader::peek(&block.signature).map_err(|error| error.to_string()),
                false => signed_header(head, &block.signature),
            },
        ))
    });
    let mut follow = |entry: &Entry, range, header: Result<BlockHeader, String>| {
        let header = header?;
        (tree.append(&range)).map_err(|_| "a block does not follow the one before")?;
        Ok(entry.check_signed(&header, &tree, terms)?)
    };
    for (entry, seqno, range, header) in hashed.collect::<Vec<_>>() {
        follow(entry, range, header).map_err(|problem| FalseBlock {
            index: entry.id.index,
            seqno,
            problem,
        })?;
    }
    Ok(tree)
}

/// A block's header, if the identity of `head` signed it for that ledger and epoch.
pub(crate) fn signed_header(head: &Head, signature: &[u8]) -> Result<BlockHeader, String> {
    let header = BlockHeader::verify(signature, &head.key).map_err(|error| error.to_string())?;
    ((header.ledger, header.epoch) == (head.ledger, head.epoch))
        .then_some(header)
        .ok_or_else(|| "a block is signed for another ledger or epoch".to_owned())
}

/// Holds a head against the anchor and its endorsement, which says where the epoch's log begins.
pub(crate) fn check_head(head: &Head, anchor: &Anchor) -> Result<(), &'static str> {
    if head.key != anchor.key() {
        return Err("it is another identity's");
    }
    if !holds_own_link(head) {
        return Err("its head lacks its identity's own endorsement");
    }
    let inherited = head.link.as_ref().map_or(Seqno(0), |it| it.claims().last);
    (head.previous.is_none() == (head.start.seqno() == inherited))
        .then_some(())
        .ok_or("its head is wrong about where its epoch begins")
}

/// `head` in the format of the verified `state` at its start, or of the genesis among its `entries`.
///
/// Nothing signs a head's format, and each head inherits it. One byte in the archive would have every
/// later segment sealed without its payment ids.
pub(crate) fn derived_head(head: &Head, state: &State, entries: &[Entry]) -> Head {
    let genesis = || entries.iter().find_map(Entry::block)?.begins_format();
    let due = match state.seqno() {
        Seqno(0) => genesis().unwrap_or(head.format),
        _ => state.format(),
    };
    Head {
        format: format_for(head.format, due),
        ..head.clone()
    }
}

/// A recovery by 0.4.0 or earlier took the format that it `found`, and evidence now covers such heads.
/// So the formats of those releases may stand for each other.
pub(crate) fn format_for(found: Format, due: Format) -> Format {
    match found.max(due) <= Format::V3 {
        true => found,
        false => due,
    }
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
