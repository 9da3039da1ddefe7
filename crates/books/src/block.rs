//! A run of consecutive leaves under one signature: the unit of consensus.

use bytes::Bytes;
use kedge_trust::merkle::{self, CompactRange, Frontier};
use kedge_trust::{Hash, Seqno, leaf};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::cache;
use crate::wire::{self, Malformed, Put, Reader};

/// The tree is hashed, and a segment's index keeps it, in aligned runs of this many leaves.
pub const TILE: u64 = 256;
/// Bytes of leaves that are worth waking other threads for.
const LARGE_BYTES: usize = 96 << 10;

/// A block's leaf hashes, and its part of each tile.
type Hashed = (Vec<Hash>, Vec<CompactRange>);

/// Transactions with the leader's signature over the tree that they end. Cloning is cheap.
///
/// A block may be empty: an idle leader signs one to carry the commit point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// A signed [`kedge_trust::BlockHeader`].
    pub signature: Bytes,
    /// The seqno of the first leaf, or the one that it would have had.
    pub first: Seqno,
    pub count: u32,
    /// Each leaf after its length in two bytes.
    pub leaves: Bytes,
    /// The tree at the end of this block, if its segment ends with it.
    pub closes: Option<Frontier>,
}

impl Block {
    /// The ledger's size after this block.
    pub fn last(&self) -> Seqno {
        Seqno(
            self.first
                .0
                .saturating_add(self.count.into())
                .saturating_sub(1),
        )
    }

    pub fn leaves(&self) -> Leaves<'_> {
        Leaves(Reader::new(&self.leaves))
    }

    /// The leaf with that seqno, if it is in this block.
    pub fn leaf(&self, seqno: Seqno) -> Option<&[u8]> {
        self.leaves()
            .nth(seqno.0.checked_sub(self.first.0)?.try_into().ok()?)
    }

    /// Whether the block is worth more than one thread.
    pub(crate) fn is_large(&self) -> bool {
        self.leaves.len() >= LARGE_BYTES
    }

    /// Adds the leaves to `tree`. Works in parallel if there are enough.
    pub(crate) fn grow(&self, tree: &mut Frontier) -> Hashed {
        cache::stream(&self.leaves);
        let leaves: Vec<_> = self.leaves().collect();
        let (start, end) = (tree.size(), tree.size() + leaves.len() as u64);
        let hash = |tile: u64| {
            let (from, to) = (start.max(tile * TILE), end.min((tile + 1) * TILE));
            let own = &leaves[(from - start) as usize..(to - start) as usize];
            let hashes: Vec<_> = own.iter().map(|leaf| merkle::leaf_hash(leaf)).collect();
            (CompactRange::of_leaves(from, &hashes), hashes)
        };
        let tiles = start / TILE..end.div_ceil(TILE);
        let (tiles, hashes): (Vec<_>, Vec<_>) = match self.is_large() {
            true => tiles.into_par_iter().map(hash).unzip(),
            false => tiles.map(hash).unzip(),
        };
        for tile in &tiles {
            tree.append(tile).expect("the tiles are consecutive");
        }
        (hashes.concat(), tiles)
    }

    /// How many bytes [`Block::encode`] appends.
    pub fn encoded_len(&self) -> usize {
        16 + self.signature.len() + self.encoded_closes().len() + self.leaves.len()
    }

    /// Appends the block to `out`. The leaves come last, and run to the end.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.reserve(self.encoded_len());
        out.extend_from_slice(&self.first.0.to_le_bytes());
        out.extend_from_slice(&self.count.to_le_bytes());
        out.put_medium(&self.signature);
        out.put_medium(&self.encoded_closes());
        out.extend_from_slice(&self.leaves);
    }

    /// Reads a block that fills `bytes`, without copying. Checks the framing, and that the leaves
    /// carry the seqnos that the block claims; the signature is the caller's business.
    pub fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(&bytes);
        let block = Self {
            first: Seqno(reader.u64()?),
            count: reader.u32()?,
            signature: bytes.slice_ref(reader.medium()?),
            closes: match reader.medium()? {
                [] => None,
                frontier => Some(wire::unpack(frontier, "a block's frontier is unreadable")?),
            },
            leaves: bytes.slice_ref(reader.rest()),
        };
        block.check_framing()?;
        Ok(block)
    }

    fn encoded_closes(&self) -> Vec<u8> {
        self.closes.as_ref().map(wire::pack).unwrap_or_default()
    }

    pub(crate) fn check_framing(&self) -> Result<(), Malformed> {
        let end = self
            .first
            .0
            .checked_add(self.count.into())
            .filter(|_| self.first.0 > 0);
        let mut reader = Reader::new(&self.leaves);
        for seqno in self.first.0..end.ok_or(Malformed("a block's seqnos are out of range"))? {
            if leaf::seqno(reader.medium()?) != Some(Seqno(seqno)) {
                return Err(Malformed("a leaf is out of place in its block"));
            }
        }
        reader.finish()
    }
}

/// The leaves of a [`Block`], in order.
#[derive(Clone, Debug)]
pub struct Leaves<'a>(Reader<'a>);

impl<'a> Iterator for Leaves<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        self.0.medium().ok()
    }
}

/// The leaves of a block that is being made.
pub(crate) struct LeafWriter {
    bytes: Vec<u8>,
    first: Seqno,
    count: u32,
}

impl LeafWriter {
    pub fn new(first: Seqno, capacity: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(capacity),
            first,
            count: 0,
        }
    }

    /// The seqno that the next leaf gets.
    pub fn next(&self) -> Seqno {
        Seqno(self.first.0 + u64::from(self.count))
    }

    #[inline]
    pub fn push(&mut self, kind: leaf::Kind, body: impl FnOnce(&mut Vec<u8>)) {
        let (seqno, start) = (self.next(), self.bytes.len());
        self.bytes.extend_from_slice(&[0; 2]);
        leaf::put_header(&mut self.bytes, seqno, kind);
        body(&mut self.bytes);
        let len = u16::try_from(self.bytes.len() - start - 2).expect("within the limits");
        self.bytes[start..start + 2].copy_from_slice(&len.to_le_bytes());
        self.count += 1;
    }

    /// The block, not yet signed.
    pub fn finish(self) -> Block {
        Block {
            signature: Bytes::new(),
            first: self.first,
            count: self.count,
            leaves: self.bytes.into(),
            closes: None,
        }
    }
}
