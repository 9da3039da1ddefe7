//! Follows a segment's committed entries in memory, and derives from them what sealing appends.

use std::{
    ops::Range,
    slice,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use kedge_books::{Block, Committed, State};
use kedge_trust::{
    Format, Hash, Seqno, leaf,
    merkle::{CompactRange, Frontier, Nodes},
};

use super::{
    EvidenceLeaf, Head, Manifest, Offsets, Position, SegmentIndex, SegmentName, Stripe, Stripes,
    Summary, TILE,
    ids::{BlockIds, KeyedBlock, SealedIds},
    manifest::{Draft, Sealing},
    shared_vec::SharedVec,
};
use crate::{
    entry::{Entry, EntryId, Index},
    frame::{self, Kind},
};

/// The committed part of the ledger that is not sealed yet.
pub type OpenPart = SegmentBuilder;

/// A segment in the making. A clone is cheap, shares the entries, and never changes.
#[derive(Clone, Debug)]
pub struct SegmentBuilder {
    head: Head,
    /// As of `head`, if a [`crate::Sealer`] made this.
    sealed_ids: Option<Arc<SealedIds>>,
    position: Position,
    /// Where the entries lie in the file.
    body: Range<u64>,
    entries: SharedVec<Entry>,
    /// One for each entry.
    ids: SharedVec<Arc<OnceLock<BlockIds>>>,
    stripes: Stripes,
    leaf_hashes: SharedVec<Hash>,
    full_tiles: SharedVec<CompactRange>,
    /// The leaves after `full_tiles`.
    last_tile: CompactRange,
    /// The leaves of `full_tiles`.
    tiled: CompactRange,
    evidence: Vec<Bytes>,
    signature: Bytes,
}

impl SegmentBuilder {
    pub fn new(head: Head) -> Self {
        let head_length = head.encode().len() as u64;
        Self {
            sealed_ids: None,
            position: Position::at(&head),
            body: head_length..head_length,
            entries: SharedVec::new(),
            ids: SharedVec::new(),
            stripes: Stripes::default(),
            leaf_hashes: SharedVec::new(),
            full_tiles: SharedVec::new(),
            last_tile: CompactRange::new(head.start.size()),
            tiled: CompactRange::new(head.start.size()),
            evidence: Vec::new(),
            signature: Bytes::new(),
            head,
        }
    }

    /// [`Self::new`], given the verified manifest of the cut at `head`, if it has one.
    pub fn after(head: Head, manifest: Option<&Manifest>) -> Self {
        let ids = manifest.map(Manifest::ids).cloned().unwrap_or_default();
        Self {
            sealed_ids: Some(Arc::new(ids)),
            ..Self::new(head)
        }
    }

    /// The ids before this segment. `None` unless it was made by [`Self::after`].
    pub fn sealed_ids(&self) -> Option<&SealedIds> {
        self.sealed_ids.as_deref()
    }

    /// Adds the next entry. A block comes with what committing it gave.
    ///
    /// # Panics
    /// If the entry is not the next, or a block comes without its own [`Committed`].
    pub fn push(&mut self, entry: &Entry, committed: Option<&Committed>) {
        let first = self.seqno().next();
        if let Err(error) = self.position.advance(entry) {
            panic!("committed entries must be fed in order: {error}");
        }
        let start = self.body.end;
        self.body.end += entry.encoded_len() as u64;
        let stripe = Stripe {
            bytes: start..self.body.end,
            seqnos: first..self.seqno().next(),
            entries: entry.id.index..self.position.next_index(),
        };
        let banks = committed.into_iter().flat_map(Committed::banks);
        self.stripes.push(stripe, banks);
        self.entries.extend(slice::from_ref(entry));
        self.ids.extend(&[Arc::default()]);
        if let Some(block) = entry.block() {
            self.signature = block.signature.clone();
            committed
                .into_iter()
                .for_each(|done| self.push_hashes(done));
            let hashed = self.last_tile.end();
            assert_eq!(hashed, block.last().0, "a block comes with its hashes");
        }
    }

    fn push_hashes(&mut self, committed: &Committed) {
        let evidence = committed.evidence();
        self.evidence.extend(evidence);
        self.leaf_hashes.extend(&committed.leaf_hashes);
        for part in &committed.tiles {
            self.last_tile.merge(part).expect("blocks are adjacent");
            if self.last_tile.end().is_multiple_of(TILE) {
                self.tiled = self.range();
                self.full_tiles.extend(slice::from_ref(&self.last_tile));
                self.last_tile = CompactRange::new(self.tiled.end());
            }
        }
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The seqno of the last transaction, which is the head's if there is none yet.
    pub fn seqno(&self) -> Seqno {
        self.position.seqno
    }

    /// The id of the last entry, which is the head's if there is none yet.
    pub fn last_id(&self) -> Option<EntryId> {
        self.position.last
    }

    /// Whether the segment holds no transaction.
    pub fn is_empty(&self) -> bool {
        self.seqno() == self.head.start.seqno()
    }

    /// The subtree hashes that cover the segment's transactions.
    pub fn range(&self) -> CompactRange {
        let mut range = self.tiled.clone();
        range.merge(&self.last_tile).expect("tiles are adjacent");
        range
    }

    /// The tree after the last transaction.
    pub fn frontier(&self) -> Frontier {
        let mut end = self.head.start.clone();
        end.append(&self.range()).expect("it begins at the head");
        end
    }

    pub fn stripes(&self) -> &Stripes {
        &self.stripes
    }

    /// The entries from `first` on.
    pub fn entries_from(&self, first: Index) -> impl Iterator<Item = &Entry> {
        let skipped = first.0.saturating_sub(Index::after(self.head.previous).0);
        self.entries.iter_from(skipped as usize)
    }

    /// The entries of one of [`Self::stripes`].
    pub fn entries_of(&self, stripe: &Stripe) -> impl Iterator<Item = &Entry> + use<'_> {
        let Range { start, end } = stripe.entries;
        self.entries_from(start)
            .take_while(move |entry| entry.id.index < end)
    }

    /// The blocks that hold `from` and later transactions.
    pub fn blocks_from(&self, from: Seqno) -> impl Iterator<Item = &Block> {
        self.keyed_from(from).map(|(block, _)| block)
    }

    /// The same blocks, each with the ids that it uses.
    pub fn ids_from(&self, from: Seqno) -> impl Iterator<Item = (&Block, &BlockIds)> {
        (self.keyed_from(from)).map(|(block, ids)| (block, ids.get_or_init(|| BlockIds::of(block))))
    }

    fn keyed_from(&self, from: Seqno) -> impl Iterator<Item = KeyedBlock<'_>> {
        let stripe = self.stripes.from_seqno(from, None).next();
        let first = stripe.map_or(self.position.next_index(), |stripe| stripe.entries.start);
        let skipped = first.0.saturating_sub(Index::after(self.head.previous).0) as usize;
        let entries = (self.entries.iter_from(skipped)).zip(self.ids.iter_from(skipped));
        let blocks = entries.filter_map(|(entry, ids)| Some((entry.block()?, &**ids)));
        blocks.skip_while(move |(block, _)| block.last() < from)
    }

    /// The subtree hashes of each tile, in order.
    pub fn tiles(&self) -> impl Iterator<Item = &CompactRange> {
        let last = Some(&self.last_tile).filter(|tile| tile.start() < tile.end());
        self.full_tiles.iter_from(0).chain(last)
    }

    /// The start frontier and the tiles: with [`Self::add_tile_leaves`], enough for any proof.
    pub fn nodes(&self) -> Nodes {
        let mut nodes = Nodes::new();
        nodes.add_frontier(&self.head.start);
        self.tiles().for_each(|tile| nodes.add_range(tile));
        nodes
    }

    /// Enough for a proof of `seqno`.
    pub fn nodes_for(&self, seqno: Seqno) -> Nodes {
        let mut nodes = self.nodes();
        self.add_tile_leaves(&mut nodes, seqno);
        nodes
    }

    /// Adds the leaf hashes that this segment holds of the tile around `seqno`.
    pub fn add_tile_leaves(&self, nodes: &mut Nodes, seqno: Seqno) {
        let (own_start, tile_start) = (self.head.start.size(), seqno.index() / TILE * TILE);
        let first = tile_start.max(own_start);
        let hashes = self.leaf_hashes.iter_from((first - own_start) as usize);
        for (index, hash) in (first..tile_start.saturating_add(TILE)).zip(hashes) {
            nodes.insert(0, index, *hash);
        }
    }

    /// The head of the next segment, if `entry`, the last one pushed, closes this one.
    pub(crate) fn next_head(&self, entry: &Entry) -> Option<Head> {
        self.position.next_head(&self.head, entry)
    }

    /// The segment's name once sealed.
    pub fn sealed_name(&self) -> SegmentName {
        SegmentName::sealed(&self.head, &self.frontier())
    }

    /// Where the entries lie in the file.
    pub fn body(&self) -> Range<u64> {
        self.body.clone()
    }

    /// The whole sealed segment, given what [`Self::footer`] gave.
    pub(crate) fn encode(&self, footer: &[u8]) -> Vec<u8> {
        let mut file = self.head.encode();
        file.reserve_exact(self.body.end as usize + footer.len() - file.len());
        for entry in self.entries.iter_from(0) {
            entry.encode(&mut file);
        }
        file.extend_from_slice(footer);
        file
    }

    pub fn index(&self) -> SegmentIndex {
        SegmentIndex {
            stripes: self.stripes.clone(),
            tiles: self.tiles().cloned().collect(),
        }
    }

    /// What sealing appends to the entries, and the manifest among it. `state` is that at the
    /// segment's end, and `previous` the manifest at its start.
    pub(crate) fn footer(
        &self,
        (state, delta): (&State, &[u8]),
        previous: Option<&Manifest>,
    ) -> (Vec<u8>, Option<Manifest>) {
        let (Range { start, end }, mut footer) = (self.body(), self.index().encode());
        let terms = end + footer.len() as u64;
        if self.head.format == Format::V1 {
            frame::put(&mut footer, Kind::Delta, |out| out.extend(delta));
            let summary = end + footer.len() as u64;
            let offsets = [start, end, terms, terms, terms, summary, summary];
            self.summary(offsets.into()).encode(&mut footer);
            return (footer, None);
        }
        let sealing = Sealing {
            head: &self.head,
            name: self.sealed_name(),
            range: self.range(),
            entry_bytes: end - start,
            blocks: self.keyed_from(Seqno(0)).collect(),
            state,
            delta,
        };
        let (draft, [slice, delta]) = Draft::new(previous, &sealing, (end, &mut footer));
        let manifest = end + footer.len() as u64;
        let summary = manifest + draft.length();
        let offsets = [start, end, terms, slice, delta, manifest, summary];
        let mut ending = Vec::new();
        self.summary(offsets.into()).encode(&mut ending);
        let manifest = draft.finish(summary + ending.len() as u64);
        frame::put(&mut footer, Kind::Manifest, |out| {
            out.extend_from_slice(manifest.bytes())
        });
        footer.extend(ending);
        (footer, Some(manifest))
    }

    fn summary(&self, offsets: Offsets) -> Summary {
        let (range, mut nodes) = (self.range(), self.nodes());
        let prove = |leaf: &Bytes| {
            let seqno = leaf::seqno(leaf).expect("a leaf of a known kind has a header");
            self.add_tile_leaves(&mut nodes, seqno);
            let proof = nodes.range_proof(&range, seqno.index());
            EvidenceLeaf {
                leaf: leaf.clone(),
                proof: proof.expect("the tiles cover the segment"),
            }
        };
        Summary {
            evidence: self.evidence.iter().map(prove).collect(),
            head: self.head.clone(),
            range,
            last_id: self.last_id().expect("a sealed segment has an entry"),
            signature: self.signature.clone(),
            offsets,
        }
    }
}
