//! Checks every byte of one copy of a segment against what the committed root says of it.
//!
//! It executes nothing: the transactions were executed when they committed, and their hashes show
//! that they are the same ones. It hashes on the calling thread, to stay in the background.

use bytes::Bytes;
use kedge_books::{Delta, parties};
use kedge_store::{Entry, Index, Parts, Sealed, SegmentIndex, Stripe, Stripes, TILE};
use kedge_trust::merkle::{self, CompactRange, Frontier};
use kedge_trust::{BlockHeader, Chain, PublicKey, Seqno};

use super::survey::Segment;
use crate::Error;
use crate::view::{SourceKind, Stocked};

/// Where a copy goes wrong, and how.
type Fault = (Seqno, String);

/// Returns the copy's index, which is then known to be true.
pub(super) fn check_whole(
    holding: &Stocked,
    file: &Bytes,
    segment: &Segment,
    chain: &Chain,
) -> Result<SegmentIndex, Error> {
    let copy = &holding.copy;
    let sealed =
        Sealed::parse(&segment.name.to_string(), file).map_err(|error| copy.failed(error))?;
    let parts = sealed.split(file).map_err(|error| copy.failed(error))?;
    // The node's own disk may rot, which the checksums catch, but it does not forge signatures.
    let signer = chain
        .epoch_of(sealed.first())
        .and_then(|epoch| chain.key_of(epoch));
    let signer = signer.filter(|_| holding.origin != SourceKind::Disk);
    check_summary(&sealed, segment, chain)
        .and_then(|()| check_blocks(&sealed, &parts, signer))
        .and_then(|()| check_stripes(&sealed, &parts))
        .and_then(|()| check_delta(&parts, segment))
        .map_err(|(seqno, problem)| copy.damaged(seqno, problem))?;
    Ok(parts.index)
}

fn require(holds: bool, seqno: Seqno, problem: &str) -> Result<(), Fault> {
    holds
        .then_some(())
        .ok_or_else(|| (seqno, problem.to_owned()))
}

fn check_summary(sealed: &Sealed, segment: &Segment, chain: &Chain) -> Result<(), Fault> {
    require(
        sealed.root() == segment.root,
        segment.last,
        "it does not end at the committed root",
    )?;
    let Some(epoch) = chain.epoch_of(sealed.first()) else {
        return Ok(());
    };
    let head = sealed.head();
    let link = chain
        .links()
        .iter()
        .find(|link| link.claims().epoch == epoch);
    let own = head.epoch == epoch
        && Some(head.key) == chain.key_of(epoch)
        && link.is_none_or(|link| head.link.as_ref() == Some(link));
    require(own, sealed.first(), "its head is not its epoch's")
}

fn check_blocks(sealed: &Sealed, parts: &Parts, signer: Option<PublicKey>) -> Result<(), Fault> {
    let mut tiling = Tiling::new(sealed.head().start.clone());
    for (index, entry) in (Index::after(sealed.head().previous).0..).zip(&parts.entries) {
        let next = Seqno(tiling.open.end()).next();
        require(
            entry.id.index == Index(index),
            next,
            "its log entries are out of order",
        )?;
        let Some(block) = entry.block() else { continue };
        require(block.first == next, next, "its blocks are out of order")?;
        block.leaves().for_each(|leaf| tiling.push(&leaf));
        if let Some(key) = signer {
            let header = BlockHeader::verify(&block.signature, &key)
                .map_err(|error| (next, error.to_string()))?;
            let tree = tiling.tree();
            let signed = (header.size, header.root, header.term)
                == (tree.seqno(), tree.root(), entry.id.term);
            require(
                signed && block.closes.as_ref().is_none_or(|end| *end == tree),
                next,
                "a block is not the one signed",
            )?;
        }
    }
    require(
        tiling.tree() == *sealed.end(),
        sealed.first(),
        "its transactions are not those that were signed",
    )?;
    require(
        tiling.finish() == parts.index.tiles,
        sealed.first(),
        "its index has wrong hashes",
    )
}

/// Leaves hashed into tiles, and the tiles into the tree.
struct Tiling {
    /// The tree at the end of `full`.
    tiled: Frontier,
    full: Vec<CompactRange>,
    open: CompactRange,
}

impl Tiling {
    fn new(start: Frontier) -> Self {
        Tiling {
            open: CompactRange::new(start.size()),
            full: Vec::new(),
            tiled: start,
        }
    }

    fn push(&mut self, leaf: &[u8]) {
        self.open.push(merkle::leaf_hash(leaf));
        if self.open.end().is_multiple_of(TILE) {
            self.tiled = self.tree();
            self.full.push(std::mem::replace(
                &mut self.open,
                CompactRange::new(self.tiled.size()),
            ));
        }
    }

    fn tree(&self) -> Frontier {
        let mut tree = self.tiled.clone();
        tree.append(&self.open).expect("tiles are adjacent");
        tree
    }

    fn finish(mut self) -> Vec<CompactRange> {
        self.full
            .extend(Some(self.open).filter(|tile| tile.start() < tile.end()));
        self.full
    }
}

/// The stripes must cover the entries exactly, and leave out no bank that may read one.
fn check_stripes(sealed: &Sealed, parts: &Parts) -> Result<(), Fault> {
    let stripes = &parts.index.stripes;
    let (mut rest, mut offset, mut seqno) = (
        parts.entries.as_slice(),
        sealed.body().start,
        sealed.first(),
    );
    for stripe in stripes.all() {
        let own = rest.partition_point(|entry| entry.id.index < stripe.entries.end);
        let entries = rest.split_off(..own).unwrap_or_default();
        let end = offset
            + entries
                .iter()
                .map(|entry| entry.encoded_len() as u64)
                .sum::<u64>();
        let next = entries
            .iter()
            .rev()
            .find_map(Entry::block)
            .map_or(seqno, |block| block.last().next());
        let placed = stripe.bytes == (offset..end)
            && stripe.seqnos == (seqno..next)
            && entries.first().map(|entry| entry.id.index) == Some(stripe.entries.start);
        require(placed, seqno, "its index has wrong offsets")?;
        require(
            names_its_banks(stripes, stripe, entries),
            seqno,
            "its index hides a bank's payments",
        )?;
        (offset, seqno) = (end, next);
    }
    require(rest.is_empty(), seqno, "its index is incomplete")
}

fn names_its_banks(stripes: &Stripes, stripe: &Stripe, entries: &[Entry]) -> bool {
    let leaves = entries
        .iter()
        .filter_map(Entry::block)
        .flat_map(|block| block.records());
    let mut banks: Vec<&[u8]> = Vec::new();
    for parties in leaves.filter_map(parties) {
        for bank in [parties.sender].into_iter().chain(parties.payee) {
            if !banks.contains(&bank) {
                banks.push(bank);
            }
        }
    }
    let mut names = banks
        .into_iter()
        .filter_map(|bank| str::from_utf8(bank).ok());
    names.all(|bank| stripes.from_seqno(stripe.seqnos.start, Some(bank)).next() == Some(stripe))
}

fn check_delta(parts: &Parts, segment: &Segment) -> Result<(), Fault> {
    let matches = |hash| Delta::decode(parts.delta.clone()).is_ok_and(|delta| delta.hash() == hash);
    require(
        segment.delta.is_none_or(matches),
        segment.last,
        "its delta does not match its evidence",
    )
}
