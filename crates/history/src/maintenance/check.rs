//! Checks every byte of one copy of a segment against what the committed root says of it.
//!
//! It executes nothing: the transactions were executed when they committed, and their hashes show
//! that they are the same ones. It hashes on the calling thread, to stay in the background.

use std::sync::Arc;

use bytes::Bytes;
use kedge_books::{Delta, readers};
use kedge_reader::{SegmentCopy, WholeFile};
use kedge_store::{
    Entry, FileSource, Index, Manifest, Parts, Sealed, Stripe, Stripes, TILE, Terms,
};
use kedge_trust::merkle::{CompactRange, Frontier};
use kedge_trust::{BlockHeader, Chain, Evidence, Hash, Seqno};

use super::backlog::Wanted;
use crate::budget::give_way_to_all;
use crate::{Error, History, Purpose};

/// Where a copy goes wrong, and how.
type Fault = (Seqno, String);

/// What reading a whole copy found.
pub(super) enum Found {
    Good(Bytes),
    Damaged,
    Absent,
    /// It is there, in a storage class that cannot be read.
    Cold,
}

/// Reads and checks the copy on `source`. An error is a failure to read.
pub(super) fn examine(
    history: &History,
    wanted: &Wanted,
    source: Arc<dyn FileSource>,
) -> Result<Found, Error> {
    let name = wanted.segment.name();
    match read_checked(history, wanted, &SegmentCopy { source, name }) {
        Ok(bytes) => Ok(Found::Good(bytes)),
        Err(error) if error.is_absent() => Ok(Found::Absent),
        Err(Error::Storage { cause, .. }) if cause.is_cold() => Ok(Found::Cold),
        Err(error @ Error::Storage { .. }) => Err(error),
        Err(error) => {
            tracing::warn!("{error}");
            Ok(Found::Damaged)
        }
    }
}

/// Reads and checks the disk's own copy.
pub(super) fn examine_own(history: &History, wanted: &Wanted) -> Result<Found, Error> {
    examine(history, wanted, history.disk().clone())
}

/// The first good copy on `sources`.
pub(super) fn fetch(
    history: &History,
    wanted: &Wanted,
    sources: Vec<Arc<dyn FileSource>>,
) -> Result<Bytes, Error> {
    let reader = history.reader().over(sources);
    reader.first_good(wanted.segment.name(), |copy| {
        let source = history.spare(copy.source.clone(), Purpose::Check);
        read_checked(history, wanted, &SegmentCopy { source, ..*copy })
    })
}

fn read_checked(history: &History, wanted: &Wanted, copy: &SegmentCopy) -> Result<Bytes, Error> {
    let WholeFile {
        bytes,
        sealed,
        parts,
    } = wanted.segment.read_unhashed(copy)?;
    let chain = history.chain();
    check_head(&sealed, chain)
        .and_then(|()| check_blocks(&sealed, &parts, chain))
        .and_then(|()| check_stripes(&sealed, &parts))
        .and_then(|()| check_derived(&sealed, &parts, wanted.evidence.as_ref()))
        .map_err(|(seqno, problem)| copy.damaged(seqno, problem))?;
    history.vetted().add(copy.name, &parts.index.stripes);
    Ok(bytes)
}

fn require(holds: bool, seqno: Seqno, problem: &str) -> Result<(), Fault> {
    holds
        .then_some(())
        .ok_or_else(|| (seqno, problem.to_owned()))
}

fn check_head(sealed: &Sealed, chain: &Chain) -> Result<(), Fault> {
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

/// The signatures are checked under the head's key, which [`check_head`] has held against the chain
/// if that reaches back so far. The transactions are proved by the tree at the segment's end.
fn check_blocks(sealed: &Sealed, parts: &Parts, chain: &Chain) -> Result<(), Fault> {
    let terms = match sealed.head().epoch < chain.epoch() {
        true => Terms::Spent,
        false => Terms::Signed,
    };
    let mut tiling = Tiling::new(sealed.head().start.clone());
    for (index, entry) in (Index::after(sealed.head().previous).0..).zip(&parts.entries) {
        let next = Seqno(tiling.open.end()).next();
        require(
            entry.id.index == Index(index),
            next,
            "its log entries are out of order",
        )?;
        let Some(block) = entry.block() else { continue };
        give_way_to_all();
        require(block.first == next, next, "its blocks are out of order")?;
        block
            .leaf_hashes()
            .into_iter()
            .for_each(|hash| tiling.push(hash));
        let header = BlockHeader::verify(&block.signature, &sealed.head().key)
            .map_err(|error| (next, error.to_string()))?;
        (entry.check_signed(&header, &tiling.tree(), terms))
            .map_err(|problem| (next, problem.to_owned()))?;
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

    fn push(&mut self, leaf: Hash) {
        self.open.push(leaf);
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
    for bank in leaves.flat_map(readers) {
        if !banks.contains(&bank) {
            banks.push(bank);
        }
    }
    let mut names = banks
        .into_iter()
        .filter_map(|bank| str::from_utf8(bank).ok());
    names.all(|bank| stripes.from_seqno(stripe.seqnos.start, Some(bank)).next() == Some(stripe))
}

fn check_derived(sealed: &Sealed, parts: &Parts, evidence: Option<&Evidence>) -> Result<(), Fault> {
    let Some(evidence) = evidence else {
        return Ok(());
    };
    // The manifest fixes the head and the slice.
    let manifest = parts.manifest.as_ref().map(Manifest::hash);
    require(
        manifest == evidence.manifest,
        sealed.last(),
        "its manifest does not match its evidence",
    )?;
    let delta = Delta::decode(parts.delta.clone());
    require(
        delta.is_ok_and(|delta| delta.hash() == evidence.delta),
        sealed.last(),
        "its delta does not match its evidence",
    )
}
