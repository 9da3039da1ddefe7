//! Where in the ledger each account occurs, and each bank's references and payments.
//!
//! The ledger is divided into *runs* of tiles, and runs into a tree of fixed fan-out. Each whole
//! node has a file that says, for a hash of an account's id, which of its children mention it. So
//! finding an account's next transaction takes a few small reads however long ago it was.
//!
//! Invariants:
//! - The index only says where to look. What is returned is read from verified leaves, so a false
//!   index can add nothing.
//! - It is made only from verified leaves, and each bucket of it carries a code that only this node
//!   can compute, over its place and the ledger's root where it ends. A bucket that fails is
//!   taken to say "anywhere", so a false, old or missing one can hide nothing.

mod build;
mod file;
mod memo;
mod search;
mod sought;
mod spill;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use kedge_books::{Mention, TILE, mention};
use kedge_store::Disk;
use kedge_trust::{Hash, Seqno};
use lru::LruCache;
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_64_with_secret;

pub(crate) use search::Search;
pub use sought::{FILE_CHANNELS, Sought, compared};
pub(crate) use spill::Upload;

use self::sought::Name;
use crate::Worker;

/// Enough for 10^11 transactions under one node. A longer ledger has several.
const LEVELS: u8 = 6;
/// Texts do not repeat as accounts do, so above 33 million transactions they would fill a node.
const TEXT_LEVELS: u8 = 3;
const ROOTS_KEPT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// The size of the tree's nodes, as powers of two.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Tiles in a run. At most 10.
    pub run_bits: u8,
    /// Children of any other node. At most 10.
    pub fan_bits: u8,
}

impl Default for Shape {
    /// A run is 131,072 transactions: little enough to index afresh at each start.
    fn default() -> Self {
        Self {
            run_bits: 9,
            fan_bits: 4,
        }
    }
}

/// One replica's index, for as long as one engine runs. Clones share it.
#[derive(Clone)]
pub struct AccountIndex(Arc<Shared>);

struct Shared {
    /// Keys the buckets' codes.
    secret: [u8; 32],
    /// The same for the files of release 0.4.0, which serve until they are made again.
    former_secret: [u8; 32],
    /// Keys the hashes of what is looked for.
    hash_secret: [u8; 192],
    /// The ledger's root after so many tiles.
    roots: Mutex<LruCache<u64, Hash>>,
    /// Why the disk took no file, until it takes one.
    write_failure: Mutex<Option<String>>,
    shape: Shape,
    recent: RwLock<Recent>,
    /// Nodes that a reader could not use, each with the bucket that it wanted.
    missed: Mutex<BTreeMap<Node, usize>>,
    /// Whether a reader has had to do without the index since it was last whole.
    is_wanted: AtomicBool,
    /// Whether old history may be read for the index although nobody has asked for it.
    is_at_hand: AtomicBool,
    /// Whether history has been verified, so that the index would not slow that down.
    is_verified: AtomicBool,
    /// Whether a reader did without the index before that.
    was_missed: AtomicBool,
    is_complete: AtomicBool,
    /// The size of its files on the disk. It is counted only under a budget.
    bytes: Arc<AtomicU64>,
}

/// The run that is not yet whole.
#[derive(Default)]
struct Recent {
    /// The tiles that `postings` cover, from the start of a run.
    tiles: Range<u64>,
    /// In the order of their tiles.
    postings: Vec<Posting>,
}

/// A hash of what is looked for. Two that collide cost a wasted read. It is odd for a text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u32);

/// A key occurs in that child of a node.
type Posting = (Key, u16);

/// What a leaf can do to an account.
#[derive(Clone, Copy)]
pub(crate) enum Topic {
    /// Names it as payer or payee.
    Payments,
    /// Opens it, or changes its limit.
    Terms,
    /// Not of an account: a [`Name`] of a payment.
    Texts,
}

/// One thing that a search looks for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Wanted {
    key: Key,
    /// Whether a file of release 0.4.0 has it. Those did not compose a reference's letters.
    is_in_former: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    /// 0 for a run.
    level: u8,
    position: u64,
}

impl AccountIndex {
    /// `secret` must be this node's alone, and the same at each start. Reads and writes nothing yet.
    pub fn new(secret: [u8; 32], shape: Shape) -> Self {
        let mut hash_secret = [0; _];
        let mut hasher = blake3::Hasher::new_derive_key("kedge account index 2 keys");
        hasher.update(&secret).finalize_xof().fill(&mut hash_secret);
        Self(Arc::new(Shared {
            secret: blake3::derive_key("kedge account index 4", &secret),
            former_secret: blake3::derive_key("kedge account index 3", &secret),
            hash_secret,
            roots: Mutex::new(LruCache::new(ROOTS_KEPT)),
            write_failure: Mutex::default(),
            shape,
            recent: RwLock::default(),
            missed: Mutex::default(),
            is_wanted: AtomicBool::new(false),
            is_at_hand: AtomicBool::new(false),
            is_verified: AtomicBool::new(false),
            was_missed: AtomicBool::new(false),
            is_complete: AtomicBool::new(false),
            bytes: Arc::default(),
        }))
    }

    /// Notes that all history has been verified. Unless it `is_on_disk`, the old part is indexed only
    /// once a reader has missed that, or every replica would fetch all of the archive for nothing.
    pub fn note_verified(&self, is_on_disk: bool) {
        self.0.is_at_hand.store(is_on_disk, Ordering::Relaxed);
        self.0.is_verified.store(true, Ordering::Relaxed);
        if self.0.was_missed.swap(false, Ordering::Relaxed) {
            self.0.is_wanted.store(true, Ordering::Relaxed);
        }
    }

    /// Whether the worker's last pass over the ledger found or made all that it looked for.
    pub fn is_complete(&self) -> bool {
        self.0.is_complete.load(Ordering::Relaxed)
    }

    /// Why the index is not being made, and what the operator can do.
    pub fn alarm(&self) -> Option<String> {
        let failure = self.0.write_failure.lock().clone()?;
        Some(format!(
            "the index of accounts cannot be written, so statements are slow: {failure}. Free or \
             mend this disk"
        ))
    }

    /// The worker that writes the index to `disk`. Under a budget it keeps the files of only the
    /// newest runs, which are most of its bytes.
    pub fn worker(&self, disk: Arc<dyn Disk>, disk_budget: Option<u64>) -> Box<dyn Worker> {
        self.worker_with(disk, disk_budget, None)
    }

    /// The same, which also moves other old files to the archive.
    pub(crate) fn worker_with(
        &self,
        disk: Arc<dyn Disk>,
        disk_budget: Option<u64>,
        upload: Option<Upload>,
    ) -> Box<dyn Worker> {
        Box::new(build::Builder::new(
            self.0.clone(),
            disk,
            disk_budget,
            upload,
        ))
    }

    pub(crate) fn bytes(&self) -> Arc<AtomicU64> {
        self.0.bytes.clone()
    }

    pub(crate) fn account(&self, id: &str, topics: &[Topic]) -> Vec<Wanted> {
        let keys = topics.iter().map(|topic| self.0.key(*topic, id.as_bytes()));
        keys.map(|key| Wanted {
            key,
            is_in_former: true,
        })
        .collect()
    }

    pub(crate) fn reference(&self, text: &str, banks: &[String]) -> Vec<Wanted> {
        let (name, mut bytes) = (Name::Reference(text.as_bytes()), Vec::new());
        let key = |bank: &String| {
            self.0
                .key(Topic::Texts, name.bytes(bank.as_bytes(), &mut bytes))
        };
        banks
            .iter()
            .map(key)
            .map(|key| Wanted {
                key,
                is_in_former: true,
            })
            .collect()
    }

    pub(crate) fn sought(&self, sought: &Sought) -> Vec<Wanted> {
        let keys = sought.names.iter().map(|it| self.0.key(Topic::Texts, it));
        keys.map(|key| Wanted {
            key,
            is_in_former: sought.is_plain,
        })
        .collect()
    }
}

impl Shared {
    /// Keyed, so that nobody can choose ids that fill one bucket.
    fn key(&self, topic: Topic, id: &[u8]) -> Key {
        let hash = xxh3_64_with_secret(id, &self.hash_secret);
        Key(match topic {
            Topic::Payments => hash as u32 & !1,
            Topic::Terms => (hash >> 32) as u32 & !1,
            Topic::Texts => hash as u32 | 1,
        })
    }

    fn each_key(&self, leaf: &[u8], scratch: &mut Vec<u8>, mut found: impl FnMut(Key)) {
        match mention(leaf) {
            Some(
                ref payment @ Mention::Payment {
                    from,
                    to,
                    reference,
                    sender,
                    payee,
                    decider,
                    ..
                },
            ) => {
                for name in Name::senders(payment) {
                    found(self.key(Topic::Texts, name.bytes(sender, scratch)));
                }
                for bank in [payee]
                    .into_iter()
                    .chain((decider != payee).then_some(decider))
                {
                    if !reference.is_empty() && !bank.is_empty() && bank != sender {
                        found(self.key(
                            Topic::Texts,
                            Name::Reference(reference).bytes(bank, scratch),
                        ));
                    }
                }
                found(self.key(Topic::Payments, from));
                found(self.key(Topic::Payments, to));
            }
            Some(Mention::Opening(id)) => found(self.key(Topic::Terms, id)),
            Some(Mention::Change(change)) => found(self.key(Topic::Terms, change.id.as_bytes())),
            None => {}
        }
    }
}

impl Key {
    /// The nodes below this level hold it.
    fn levels(self) -> u8 {
        if self.0 & 1 == 1 { TEXT_LEVELS } else { LEVELS }
    }
}

impl Shape {
    /// How many bits number the children of a node at `level`.
    fn child_bits(self, level: u8) -> u8 {
        if level == 0 {
            self.run_bits
        } else {
            self.fan_bits
        }
    }

    /// The tiles under a node at `level`, as a power of two.
    fn tile_bits(self, level: u8) -> u8 {
        self.run_bits + level * self.fan_bits
    }

    fn node_over(self, tile: u64, level: u8) -> Node {
        let position = tile >> self.tile_bits(level);
        Node { level, position }
    }

    fn tiles(self, node: Node) -> Range<u64> {
        let bits = self.tile_bits(node.level);
        node.position << bits..(node.position + 1) << bits
    }

    /// Oldest first. `node` is not a run.
    fn children(self, node: Node) -> impl Iterator<Item = Node> {
        let positions = node.position << self.fan_bits..(node.position + 1) << self.fan_bits;
        let level = node.level - 1;
        positions.map(move |position| Node { level, position })
    }
}

fn seqnos_of(tiles: Range<u64>) -> RangeInclusive<Seqno> {
    Seqno(tiles.start * TILE + 1)..=Seqno(tiles.end * TILE)
}

fn tile_of(seqno: Seqno) -> u64 {
    seqno.index() / TILE
}
