//! A run of consecutive leaves under one signature: the unit of consensus.
//!
//! A block stores a *record* for each leaf. In format 1 the record is the leaf. In format 2 the
//! leaf also has a trailer, which follows from the block's [`Stamp`]. Only leaves are hashed, proved
//! and handed to callers.

use bytes::Bytes;
use kedge_trust::merkle::{self, CompactRange, Frontier};
use kedge_trust::{Format, Hash, Seqno, leaf};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::cache;
use crate::record::GenesisRecord;
use crate::stamp::Stamp;
use crate::wire::{self, Malformed, Put, Reader};

/// The tree is hashed, and a segment's index keeps it, in aligned runs of this many leaves.
pub const TILE: u64 = 256;
/// Bytes of leaves that are worth waking other threads for.
const LARGE_BYTES: usize = 96 << 10;
/// Checking an order's signature takes about as long as executing this many bytes.
const ORDER_BYTES: usize = 16 << 10;
/// Waking other threads for fewer orders costs more than their checks, and saves no payment any time.
const MANY_ORDERS: usize = 32;
/// Set in an encoded block's count if a stamp follows it. No format 1 block holds that many leaves.
const STAMPED: u32 = 1 << 31;

/// A block with its leaf hashes, and its part of each tile. Making one needs no state.
pub struct HashedBlock<'a> {
    pub(crate) block: &'a Block,
    pub(crate) leaf_hashes: Vec<Hash>,
    pub(crate) tiles: Vec<CompactRange>,
}

/// What a [`HashedBlock`] has besides its block, for a caller that executes that later.
pub struct BlockHashes(Vec<Hash>, Vec<CompactRange>);

impl BlockHashes {
    /// `block` must be the one that was hashed.
    pub fn of(self, block: &Block) -> HashedBlock<'_> {
        HashedBlock {
            block,
            leaf_hashes: self.0,
            tiles: self.1,
        }
    }
}

impl HashedBlock<'_> {
    pub fn into_hashes(self) -> BlockHashes {
        BlockHashes(self.leaf_hashes, self.tiles)
    }

    /// Adds the leaves to `tree`, which ends just before them.
    pub fn grow(&self, tree: &mut Frontier) {
        for tile in &self.tiles {
            tree.append(tile).expect("the tiles are consecutive");
        }
    }
}

/// Transactions with the leader's signature over the tree that they end. Cloning is cheap.
///
/// A block may be empty: an idle leader signs one to carry the commit point.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct Block {
    /// A signed [`kedge_trust::BlockHeader`].
    pub signature: Bytes,
    /// The seqno of the first leaf, or the one that it would have had.
    pub first: Seqno,
    pub count: u32,
    /// Present from format 2 on, unless the block is empty.
    pub stamp: Option<Stamp>,
    /// Each record after its length in two bytes.
    pub records: Bytes,
    /// The tree at the end of this block, if its segment ends with it.
    pub closes: Option<Frontier>,
}

/// A recovery compares whole open segments, whose blocks mostly share their records' memory.
impl PartialEq for Block {
    fn eq(&self, other: &Self) -> bool {
        let Self {
            signature,
            first,
            count,
            stamp,
            records,
            closes,
        } = self;
        (signature, first, count) == (&other.signature, &other.first, &other.count)
            && (stamp, closes) == (&other.stamp, &other.closes)
            && (std::ptr::eq(&**records, &*other.records) || *records == other.records)
    }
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

    /// The format that this block turns on: an upgrade's, or that of the ledger which it begins.
    pub fn begins_format(&self) -> Option<Format> {
        let record = self.records().next()?;
        match leaf::kind(record)? {
            leaf::Kind::Upgrade => Format::try_from(*leaf::body(record).first()?).ok(),
            _ if self.first != Seqno(1) => None,
            kind => (kind == leaf::Kind::Genesis)
                .then(|| GenesisRecord::read(leaf::body(record)).ok()?.format)
                .flatten()
                .or(Some(self.stamp.map_or(Format::V1, |_| Format::V2))),
        }
    }

    /// The header and the body of each leaf, as stored: enough to read a kind or the parties.
    pub fn records(&self) -> Records<'_> {
        Records(Reader::new(&self.records))
    }

    /// The whole leaves, in order. To hash them, [`Block::leaf_hashes`] is quicker.
    pub fn leaves(&self) -> impl Iterator<Item = Bytes> + '_ {
        self.leaves_from(self.first)
    }

    /// The whole leaves from `from` on. Those before it cost next to nothing.
    pub fn leaves_from(&self, from: Seqno) -> impl Iterator<Item = Bytes> + '_ {
        self.leaves_where(move |seqno, _| seqno >= from)
    }

    /// The whole leaves of the records that are `wanted`. The others cost next to nothing.
    pub fn leaves_where(
        &self,
        mut wanted: impl FnMut(Seqno, &[u8]) -> bool,
    ) -> impl Iterator<Item = Bytes> {
        let (mut salter, mut salted) = (None, 0);
        let records = (self.records().enumerate())
            .filter(move |(position, it)| wanted(Seqno(self.first.0 + *position as u64), it));
        records.map(move |(position, record)| match self.stamp {
            Some(stamp) => {
                let salter = salter.get_or_insert_with(|| stamp.salter(0));
                salter.skip(position - std::mem::replace(&mut salted, position + 1));
                let (mut leaf, left) = (Vec::new(), (self.count as usize).saturating_sub(position));
                salter.complete(record, left, &mut leaf);
                leaf.into()
            }
            None => self.records.slice_ref(record),
        })
    }

    /// The whole leaf with that seqno, if it is in this block.
    pub fn leaf(&self, seqno: Seqno) -> Option<Bytes> {
        (seqno >= self.first).then(|| self.leaves_from(seqno).next())?
    }

    /// The hash of each leaf, in order.
    pub fn leaf_hashes(&self) -> Vec<Hash> {
        self.hash_records(0, &self.records().collect::<Vec<_>>())
    }

    /// The leaf hashes of `records`, which are this block's from `position` on.
    fn hash_records(&self, position: u64, records: &[&[u8]]) -> Vec<Hash> {
        let Some(stamp) = &self.stamp else {
            return records.iter().map(|leaf| merkle::leaf_hash(leaf)).collect();
        };
        let (mut salter, mut leaf) = (stamp.salter(position), Vec::new());
        let hash = |(done, record): (usize, &&[u8])| {
            salter.complete(record, records.len() - done, &mut leaf);
            merkle::leaf_hash(&leaf)
        };
        records.iter().enumerate().map(hash).collect()
    }

    /// Whether the block is worth more than one thread.
    pub(crate) fn is_large(&self) -> bool {
        self.records.len() >= LARGE_BYTES
    }

    /// About how much work it is to judge the block, as a number of bytes of unsigned payments.
    pub fn effort(&self) -> usize {
        match self.is_large() {
            true => self.records.len(),
            false => self.records.len() + ORDER_BYTES * self.orders(),
        }
    }

    /// Whether judging the block is worth more than one thread.
    pub(crate) fn is_laborious(&self) -> bool {
        self.is_large() || self.orders() >= MANY_ORDERS
    }

    /// Hashes the leaves, in parallel if there are enough.
    pub fn hashed(&self) -> HashedBlock<'_> {
        cache::stream(&self.records);
        let records: Vec<_> = self.records().collect();
        let start = self.first.0.saturating_sub(1).min(u64::MAX >> 2);
        let end = start + records.len() as u64;
        let hash = |tile: u64| {
            let (from, to) = (start.max(tile * TILE), end.min((tile + 1) * TILE));
            let own = &records[(from - start) as usize..(to - start) as usize];
            let hashes = self.hash_records(from - start, own);
            (CompactRange::of_leaves(from, &hashes), hashes)
        };
        let tiles = start / TILE..end.div_ceil(TILE);
        let (tiles, hashes): (Vec<_>, Vec<_>) = match self.is_large() {
            true => tiles.into_par_iter().map(hash).unzip(),
            false => tiles.map(hash).unzip(),
        };
        HashedBlock {
            block: self,
            leaf_hashes: hashes.concat(),
            tiles,
        }
    }

    /// How many bytes [`Block::encode`] appends.
    pub fn encoded_len(&self) -> usize {
        let stamp = self.stamp.map_or(0, |_| Stamp::LEN);
        16 + stamp + self.signature.len() + self.encoded_closes().len() + self.records.len()
    }

    /// Appends the block to `out`. The records come last, and run to the end.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.reserve(self.encoded_len());
        out.extend_from_slice(&self.first.0.to_le_bytes());
        let count = self.count | self.stamp.map_or(0, |_| STAMPED);
        out.extend_from_slice(&count.to_le_bytes());
        self.stamp.iter().for_each(|stamp| stamp.put(out));
        out.put_medium(&self.signature);
        out.put_medium(&self.encoded_closes());
        out.extend_from_slice(&self.records);
    }

    /// Reads a block that fills `bytes`, without copying. Checks the framing, and that the leaves
    /// carry the seqnos that the block claims; the signature is the caller's business.
    pub fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let block = Self::decode_unchecked(bytes)?;
        block.check_framing().map(|()| block)
    }

    /// Takes whatever follows the other fields for the records.
    pub(crate) fn decode_unchecked(bytes: Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(&bytes);
        let (first, count) = (Seqno(reader.u64()?), reader.u32()?);
        let stamp = (count & STAMPED != 0).then(|| Stamp::read(&mut reader));
        let block = Self {
            first,
            count: count & !STAMPED,
            stamp: stamp.transpose()?,
            signature: bytes.slice_ref(reader.medium()?),
            closes: match reader.medium()? {
                [] => None,
                frontier => Some(wire::unpack(frontier, "a block's frontier is unreadable")?),
            },
            records: bytes.slice_ref(reader.rest()),
        };
        Ok(block)
    }

    fn encoded_closes(&self) -> Vec<u8> {
        self.closes.as_ref().map(wire::pack).unwrap_or_default()
    }

    /// Checks that the records are as many as it says, and carry its seqnos.
    pub fn check_framing(&self) -> Result<(), Malformed> {
        // No leaf would vouch for the stamp.
        if self.count == 0 && self.stamp.is_some() {
            return Err(Malformed("an empty block has a stamp"));
        }
        let end = self
            .first
            .0
            .checked_add(self.count.into())
            .filter(|_| self.first.0 > 0);
        let mut reader = Reader::new(&self.records);
        for seqno in self.first.0..end.ok_or(Malformed("a block's seqnos are out of range"))? {
            let record = reader.medium()?;
            if leaf::seqno(record) != Some(Seqno(seqno)) {
                return Err(Malformed("a leaf is out of place in its block"));
            }
            if leaf::is_marked(record) {
                return Err(Malformed("a record is of no known kind"));
            }
        }
        reader.finish()
    }
}

/// The records of a [`Block`], in order.
#[derive(Clone, Debug)]
pub struct Records<'a>(Reader<'a>);

impl<'a> Iterator for Records<'a> {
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
    pub stamp: Option<Stamp>,
}

impl LeafWriter {
    pub fn new(first: Seqno, stamp: Option<Stamp>, capacity: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(capacity),
            first,
            count: 0,
            stamp,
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

    /// Where the next leaf will begin.
    pub fn place(&self) -> (usize, u32) {
        (self.bytes.len(), self.count)
    }

    /// Drops the leaf at that place, and all after it.
    pub fn go_back_to(&mut self, (start, count): (usize, u32)) {
        self.bytes.truncate(start);
        self.count = count;
    }

    /// The body of the leaf at that place, and all after it.
    pub fn body_at(&mut self, (start, _): (usize, u32)) -> &mut [u8] {
        &mut self.bytes[start + 2 + leaf::HEADER_LEN..]
    }

    /// The block, not yet signed.
    pub fn finish(mut self) -> Block {
        // A repeated request adds no leaf, and the room for it would be held as long as the block.
        if self.bytes.capacity() > 2 * self.bytes.len() {
            self.bytes = self.bytes.as_slice().into();
        }
        Block {
            signature: Bytes::new(),
            first: self.first,
            count: self.count,
            stamp: self.stamp.filter(|_| self.count > 0),
            records: self.bytes.into(),
            closes: None,
        }
    }
}
