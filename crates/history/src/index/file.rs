//! One node's file: its buckets in order, then where each ends.
//!
//! A bucket is its postings, sorted and as varint gaps, then their code. The table of ends is only
//! a hint, since bytes from the wrong place fail their code. A file is written in place: a torn one
//! fails like any other, and is made again.

use std::io;
use std::sync::Arc;

use kedge_store::{Disk, FileSource};
use kedge_trust::Hash;

use super::{Key, Node, Posting, Shared};
use crate::budget::give_way;
use crate::{Error, History};

const BUCKET_BITS: u32 = 10;
pub(super) const BUCKETS: usize = 1 << BUCKET_BITS;
/// What is left of a key within its bucket.
const KEY_BITS: u32 = u32::BITS - BUCKET_BITS;
const CODE_BYTES: usize = 16;
const TABLE_BYTES: u64 = (BUCKETS * size_of::<u64>()) as u64;
/// A hundred times a bucket of ten million accounts.
const LARGEST_BUCKET: u64 = 16 << 20;
const WRITE_BYTES: usize = 256 << 10;
const FILES_IN_A_FOLDER: u64 = 4096;

/// A node of one history, as this replica indexes it.
pub(super) struct NodeFile<'a> {
    shared: &'a Shared,
    node: Node,
    /// The ledger's, where the node ends.
    root: Hash,
    secret: &'a [u8; 32],
    ends: Vec<u64>,
    /// Where it lies, and its name there.
    place: (Arc<dyn FileSource>, String),
}

impl Key {
    pub(super) fn bucket(self) -> usize {
        (self.0 >> KEY_BITS) as usize
    }
}

impl Node {
    /// The files of a level that has `count` nodes, with their lengths.
    pub(super) fn list(disk: &dyn Disk, level: u8, count: u64) -> io::Result<Vec<(Self, u64)>> {
        let parse = |(name, length): (String, u64)| {
            let position = name
                .rsplit_once('/')?
                .1
                .strip_suffix(".accounts")?
                .parse()
                .ok()?;
            Some((Self { level, position }, length))
        };
        let mut files = Vec::new();
        for folder in 0..count.div_ceil(FILES_IN_A_FOLDER) {
            files.extend(
                disk.list(&format!("index/{level}-{folder}"))?
                    .into_iter()
                    .filter_map(parse),
            );
        }
        Ok(files)
    }

    pub(super) fn name(self) -> String {
        let Self { level, position } = self;
        format!(
            "index/{level}-{}/{position}.accounts",
            position / FILES_IN_A_FOLDER
        )
    }
}

impl<'a> NodeFile<'a> {
    /// Only a root tells histories apart. Two disks are rolled back, and a recovery goes on from
    /// them; a third returns, with an index of other payments under the same identity and seqnos;
    /// believed, it hides payments, and a past balance comes out wrong.
    fn new(shared: &'a Shared, history: &History, node: Node) -> Result<Self, Error> {
        let tiles = shared.shape.tiles(node).end;
        let known = shared.roots.lock().get(&tiles).copied();
        let root = known.map_or_else(|| history.root_of_tiles(tiles), Ok)?;
        shared.roots.lock().put(tiles, root);
        Ok(Self {
            shared,
            node,
            root,
            secret: &shared.secret,
            ends: Vec::new(),
            place: (history.disk().clone(), node.name()),
        })
    }

    pub fn open(shared: &'a Shared, history: &History, node: Node) -> Option<Self> {
        let place = shared.locate(history, node)?;
        let (table, _) = place.0.read_end(&place.1, TABLE_BYTES).ok()?;
        let ends = table
            .as_chunks()
            .0
            .iter()
            .map(|end| u64::from_le_bytes(*end));
        Some(Self {
            ends: ends.collect(),
            place,
            ..Self::new(shared, history, node).ok()?
        })
    }

    /// The same file, if release 0.4.0 wrote it.
    pub fn former(self) -> Self {
        let secret = &self.shared.former_secret;
        Self { secret, ..self }
    }

    /// `None` unless they are what this node wrote there.
    pub fn postings(&self, bucket: usize) -> Option<Vec<Posting>> {
        let end = *self.ends.get(bucket)?;
        let start = bucket.checked_sub(1).map_or(0, |before| self.ends[before]);
        end.checked_sub(start)
            .filter(|length| *length <= LARGEST_BUCKET)?;
        let bytes = self.place.0.read(&self.place.1, start..end).ok()?;
        let (packed, code) = bytes.split_last_chunk()?;
        (self.code(bucket, packed) == *code).then_some(())?;
        let gaps: Vec<u32> = postcard::from_bytes(packed).ok()?;
        let (child_bits, mut value) = (self.shared.shape.child_bits(self.node.level), 0);
        let posting = |gap| {
            value += gap;
            let key = ((bucket as u32) << KEY_BITS) | (value >> child_bits);
            (Key(key), (value % (1 << child_bits)) as u16)
        };
        Some(gaps.into_iter().map(posting).collect())
    }

    /// Writes the postings that `of_bucket` gives for each bucket in turn, in any order.
    pub fn write<E: From<io::Error> + From<Error>>(
        shared: &'a Shared,
        history: &History,
        disk: &dyn Disk,
        node: Node,
        mut of_bucket: impl FnMut(usize) -> Result<Vec<Posting>, E>,
    ) -> Result<(), E> {
        let (this, mut file) = (
            Self::new(shared, history, node)?,
            disk.create(&node.name())?,
        );
        let (mut unwritten, mut table, mut end) = (Vec::new(), Vec::new(), 0);
        for bucket in 0..BUCKETS {
            let packed = this.pack(of_bucket(bucket)?);
            unwritten.extend_from_slice(&packed);
            unwritten.extend(this.code(bucket, &packed));
            end += (packed.len() + CODE_BYTES) as u64;
            table.extend(end.to_le_bytes());
            give_way();
            if unwritten.len() >= WRITE_BYTES {
                file.append(&std::mem::take(&mut unwritten))?;
            }
        }
        Ok(file.append(&[unwritten, table].concat())?)
    }

    fn pack(&self, postings: Vec<Posting>) -> Vec<u8> {
        let child_bits = self.shared.shape.child_bits(self.node.level);
        let value =
            |(key, child): Posting| ((key.0 % (1 << KEY_BITS)) << child_bits) | u32::from(child);
        let mut values = Vec::from_iter(postings.into_iter().map(value));
        values.sort_unstable();
        values.dedup();
        let mut before = 0;
        for value in &mut values {
            *value -= std::mem::replace(&mut before, *value);
        }
        postcard::to_stdvec(&values).expect("numbers have a postcard form")
    }

    fn code(&self, bucket: usize, packed: &[u8]) -> [u8; CODE_BYTES] {
        let (shape, node) = (self.shared.shape, self.node);
        let mut hasher = blake3::Hasher::new_keyed(self.secret);
        hasher
            .update(&self.root.0)
            .update(&[shape.run_bits, shape.fan_bits, node.level])
            .update(&node.position.to_le_bytes())
            .update(&(bucket as u64).to_le_bytes())
            .update(packed);
        *hasher
            .finalize()
            .as_bytes()
            .first_chunk()
            .expect("a hash is longer")
    }
}
