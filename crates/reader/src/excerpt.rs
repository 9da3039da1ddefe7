//! Reads part of a proved segment, and verifies it tile by tile.
//!
//! The index is only a hint. Its tiles are believed once they merge into the segment's proved
//! range, and leaves are believed once they hash to their tile.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::Block;
use kedge_store::{Entry, SegmentIndex, Stripe};
use kedge_trust::merkle::{self, CompactRange, Frontier, Nodes};
use kedge_trust::{Hash, Seqno};

use crate::description::Derived;
use crate::in_flight::Flight;
use crate::rebuild::Rebuilt;
use crate::{Error, ProvenSegment, Reader, SegmentCopy, Tree};

/// A stripe longer than this is read in part, if little of it is wanted.
const LONG_STRIPE: u64 = 128 << 10;
/// A stripe's last entry begins within 32 KiB, and its records soon after.
const STRIPE_START: u64 = 36 << 10;

/// The verified leaves of some whole tiles.
pub struct Excerpt {
    /// The index of the first leaf.
    start: u64,
    leaves: Vec<Bytes>,
    hashes: Vec<Hash>,
}

impl Excerpt {
    /// The leaves of `seqnos`, which were among those asked for.
    pub fn leaves(&self, seqnos: &RangeInclusive<Seqno>) -> &[Bytes] {
        let place = |seqno: &Seqno| (seqno.index() - self.start) as usize;
        &self.leaves[place(seqnos.start())..=place(seqnos.end())]
    }
}

/// One copy with an index whose tiles are verified.
struct Indexed<'a> {
    copy: &'a SegmentCopy,
    index: Arc<SegmentIndex>,
}

impl Reader {
    /// An index of the segment. Its tiles are verified, and its stripes are a hint.
    pub fn index(&self, segment: &ProvenSegment) -> Result<Arc<SegmentIndex>, Error> {
        self.with_index(segment, |indexed| Ok(indexed.index))
    }

    /// The tiles that hold `seqnos`, which must lie in the segment.
    pub fn excerpt(
        &self,
        segment: &ProvenSegment,
        seqnos: &RangeInclusive<Seqno>,
    ) -> Result<Excerpt, Error> {
        if ![
            segment.first(),
            *seqnos.start(),
            *seqnos.end(),
            segment.last(),
        ]
        .is_sorted()
        {
            return Err(segment.damaged("its index points outside it"));
        }
        self.with_index(segment, |indexed| {
            let _flight = self.begin_flight(&indexed, &indexed.place(seqnos)?.1);
            indexed.excerpt(seqnos)
        })
    }

    /// The transaction of `tree` at `seqno`, with nodes enough to prove it under that tree.
    pub fn leaf(&self, tree: &Tree, seqno: Seqno) -> Result<(Bytes, Nodes), Error> {
        let mut nodes = Nodes::new();
        let segment = self.descend(tree, seqno, &mut nodes)?;
        if let Some(record) = segment.records().find(|record| is_at(&record.leaf, seqno)) {
            let hash = merkle::leaf_hash(&record.leaf);
            nodes.add_range_proof(segment.range(), seqno.index(), hash, &record.proof);
            return Ok((record.leaf.clone(), nodes));
        }
        let (_flight, excerpt, index) = self.with_index(&segment, |indexed| {
            let flight = self.begin_flight(&indexed, &indexed.place(&(seqno..=seqno))?.1);
            Ok((flight, indexed.excerpt(&(seqno..=seqno))?, indexed.index))
        })?;
        nodes.add_leaves(excerpt.start, &excerpt.hashes);
        index.tiles.iter().for_each(|tile| nodes.add_range(tile));
        let leaf = Bytes::copy_from_slice(&excerpt.leaves(&(seqno..=seqno))[0]);
        Ok((leaf, nodes))
    }

    /// The frontier of the first `size` transactions of `tree`, which has at least as many.
    pub fn prefix(&self, tree: &Tree, size: Seqno) -> Result<Frontier, Error> {
        let mut nodes = Nodes::new();
        nodes.add_frontier(tree.frontier());
        let frontier = |mut nodes: Nodes| {
            let levels = (0..u64::BITS)
                .rev()
                .filter(|level| size.0 >> level & 1 == 1);
            let hashes = levels.map(|level| nodes.node(level, (size.0 >> level) - 1).ok());
            Frontier::from_parts(size.0, hashes.collect::<Option<_>>()?)
        };
        match frontier(nodes) {
            Some(found) => Ok(found),
            None => Ok(frontier(self.leaf(tree, size)?.1).expect("the nodes cover the tree")),
        }
    }

    /// About `max_bytes` of the segment's entries, from the stripe that holds `from` on. Their
    /// transactions are verified; their ids and signatures are for the receiver to check.
    pub fn entries(
        &self,
        segment: &ProvenSegment,
        from: Seqno,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, Error> {
        self.with_index(segment, |indexed| {
            let mut stripes = indexed.index.stripes.from_seqno(from, None);
            let mut bytes = stripes
                .next()
                .ok_or_else(|| indexed.misplaced(from))?
                .bytes
                .clone();
            while let Some(next) = stripes.next()
                && bytes.end.saturating_sub(bytes.start) <= max_bytes as u64
            {
                bytes.end = next.bytes.end;
            }
            let _flight = self.begin_flight(&indexed, &bytes);
            let entries = indexed.entries_at(bytes)?;
            let blocks = || {
                entries
                    .iter()
                    .filter_map(Entry::block)
                    .filter(|block| block.count > 0)
            };
            let ends = blocks().next().zip(blocks().next_back());
            let seqnos = ends.map(|(first, last)| first.first..=last.last());
            let seqnos = seqnos.filter(|seqnos| {
                [
                    segment.first(),
                    *seqnos.start(),
                    from,
                    *seqnos.end(),
                    segment.last(),
                ]
                .is_sorted()
            });
            let seqnos = seqnos.ok_or_else(|| indexed.misplaced(from))?;
            let verified = indexed.excerpt(&seqnos)?;
            if !blocks()
                .flat_map(Block::leaves)
                .eq(verified.leaves(&seqnos).iter().cloned())
            {
                return Err(indexed
                    .copy
                    .damaged(from, "its blocks are not those that were signed"));
            }
            Ok(entries)
        })
    }

    /// Comes before `bytes` of a copy are read.
    fn begin_flight(&self, indexed: &Indexed<'_>, bytes: &Range<u64>) -> Flight<'_> {
        let length = bytes.end.saturating_sub(bytes.start);
        (self.memory.in_flight).begin(indexed.copy.source.label(), length)
    }

    fn with_index<T>(
        &self,
        segment: &ProvenSegment,
        read: impl Fn(Indexed<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.first_good_or_rebuilt(segment.name(), |copy, derived| {
            let index = self.memory.indexes.get_or(copy, derived, || {
                let index = match derived {
                    Derived::Stored => {
                        self.with_summary(segment, copy, |sealed| sealed.index(&*copy.source))?
                    }
                    Derived::Rebuilt => Rebuilt::read(copy)?.index(),
                };
                let mut merged = CompactRange::new(segment.range().start());
                let merges = index.tiles.iter().all(|tile| merged.merge(tile).is_ok());
                if !merges || merged != *segment.range() {
                    return Err(
                        copy.damaged(segment.first(), "its index does not match its summary")
                    );
                }
                Ok(index)
            })?;
            read(Indexed { copy, index })
        })
    }
}

fn is_at(leaf: &[u8], seqno: Seqno) -> bool {
    kedge_trust::leaf::seqno(leaf) == Some(seqno)
}

impl Indexed<'_> {
    /// The tiles that hold `seqnos`, which lie in the segment, and where those are in the file.
    fn place(
        &self,
        seqnos: &RangeInclusive<Seqno>,
    ) -> Result<(&[CompactRange], Range<u64>), Error> {
        let (first, last, tiles) = (*seqnos.start(), *seqnos.end(), &self.index.tiles);
        let tiles = &tiles[tiles.partition_point(|tile| tile.end() < first.0)..];
        let tiles = &tiles[..tiles.partition_point(|tile| tile.start() < last.0)];
        let (start, end) = (tiles[0].start(), tiles[tiles.len() - 1].end());
        let bytes = self.index.stripes.bytes_of(Seqno(start + 1), Seqno(end));
        Ok((tiles, bytes.ok_or_else(|| self.misplaced(first))?))
    }

    fn excerpt(&self, seqnos: &RangeInclusive<Seqno>) -> Result<Excerpt, Error> {
        let (tiles, bytes) = self.place(seqnos)?;
        let (start, end) = (tiles[0].start(), tiles[tiles.len() - 1].end());
        let guessed = self.guess_leaves(Seqno(start + 1)..Seqno(end + 1));
        if let Some(excerpt) = guessed.and_then(|leaves| self.verify(tiles, leaves).ok()) {
            return Ok(excerpt);
        }
        let entries = self.entries_at(bytes)?;
        self.verify(tiles, leaves_in(&entries, Seqno(start + 1)..=Seqno(end)))
    }

    /// What seem to be the leaves of `seqnos`, if those are a small part of their blocks. One request can
    /// make a block of a megabyte. That takes a second read, which costs an object store more than bytes do.
    fn guess_leaves(&self, seqnos: Range<Seqno>) -> Option<Vec<Bytes>> {
        let stripes = self.index.stripes.from_seqno(seqnos.start, None);
        let stripes = Vec::from_iter(stripes.take_while(|it| it.seqnos.start < seqnos.end));
        let count = |seqnos: &Range<Seqno>| seqnos.end.0.saturating_sub(seqnos.start.0);
        let is_long = |stripe: &&Stripe| {
            stripe.bytes.end.saturating_sub(stripe.bytes.start) > LONG_STRIPE
                && count(&stripe.seqnos) > 2 * count(&seqnos)
        };
        (stripes.iter().any(is_long) && !self.copy.source.is_object_store()).then_some(())?;
        let (mut leaves, wanted) = (Vec::new(), seqnos.start..=Seqno(seqnos.end.0 - 1));
        for stripe in &stripes {
            let Range { start, end } = stripe.bytes;
            if !is_long(stripe) {
                leaves.extend(leaves_in(
                    &self.entries_at(start..end).ok()?,
                    wanted.clone(),
                ));
                continue;
            }
            let first_bytes = self.copy.read(start..start + STRIPE_START).ok()?;
            let (whole, block, records) = Entry::decode_start(first_bytes)?;
            leaves.extend(leaves_in(&whole, wanted.clone()));
            let read = |bytes| self.copy.read(bytes).ok();
            leaves.extend(block.leaves(&seqnos, start + records as u64..end, read)?);
        }
        Some(leaves)
    }

    fn verify(&self, tiles: &[CompactRange], leaves: Vec<Bytes>) -> Result<Excerpt, Error> {
        let (start, end) = (tiles[0].start(), tiles[tiles.len() - 1].end());
        if leaves.len() as u64 != end - start {
            return Err(self.misplaced(Seqno(start + 1)));
        }
        let hashes: Vec<Hash> = leaves.iter().map(|leaf| merkle::leaf_hash(leaf)).collect();
        for tile in tiles {
            let own = &hashes[(tile.start() - start) as usize..(tile.end() - start) as usize];
            if CompactRange::of_leaves(tile.start(), own) != *tile {
                let problem = "its transactions are not those that were signed";
                return Err(self.copy.damaged(Seqno(tile.start() + 1), problem));
            }
        }
        Ok(Excerpt {
            start,
            leaves,
            hashes,
        })
    }

    fn entries_at(&self, bytes: Range<u64>) -> Result<Vec<Entry>, Error> {
        Entry::decode_all(self.copy.read(bytes)?)
            .map_err(|error| self.copy.damaged(self.copy.name.first(), error))
    }

    fn misplaced(&self, seqno: Seqno) -> Error {
        self.copy
            .damaged(seqno, "its index does not lead to its transactions")
    }
}

/// The leaves of `entries` that are in `seqnos`.
fn leaves_in(entries: &[Entry], seqnos: RangeInclusive<Seqno>) -> Vec<Bytes> {
    let mut leaves = Vec::new();
    for block in entries.iter().filter_map(Entry::block) {
        let from = block.first.max(*seqnos.start());
        let count = seqnos.end().next().0.saturating_sub(from.0);
        leaves.extend(block.leaves_from(from).take(count as usize));
    }
    leaves
}
