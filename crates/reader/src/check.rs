//! Holds a whole file's entries and its index against each other, and against their signatures.

use kedge_books::readers;
use kedge_store::{Entry, Index, Parts, Sealed, Stripe, Stripes, TILE, Terms};
use kedge_trust::merkle::{CompactRange, Frontier};
use kedge_trust::{BlockHeader, Hash, Seqno};

use crate::WholeFile;

/// Where a copy goes wrong, and how.
pub type Flaw = (Seqno, String);

impl WholeFile {
    /// Checks the signatures under the head's key, and the transactions by the tree at the segment's end.
    /// The caller answers for both. It hashes on the calling thread, and may `pause` before each block.
    pub fn check_entries(&self, terms: Terms, pause: impl Fn()) -> Result<(), Flaw> {
        check_blocks(&self.sealed, &self.parts, terms, pause)?;
        check_stripes(&self.sealed, &self.parts)
    }
}

/// Fails with that `problem` at that `seqno`, unless the condition `holds`.
pub fn require(holds: bool, seqno: Seqno, problem: &str) -> Result<(), Flaw> {
    holds
        .then_some(())
        .ok_or_else(|| (seqno, problem.to_owned()))
}

fn check_blocks(
    sealed: &Sealed,
    parts: &Parts,
    terms: Terms,
    pause: impl Fn(),
) -> Result<(), Flaw> {
    let mut tiling = Tiling::new(sealed.head().start.clone());
    for (index, entry) in (Index::after(sealed.head().previous).0..).zip(&parts.entries) {
        let next = Seqno(tiling.open.end()).next();
        require(
            entry.id.index == Index(index),
            next,
            "its log entries are out of order",
        )?;
        let Some(block) = entry.block() else { continue };
        pause();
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
fn check_stripes(sealed: &Sealed, parts: &Parts) -> Result<(), Flaw> {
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
