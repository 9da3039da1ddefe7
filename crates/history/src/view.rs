//! Reads of committed history: pages, single transactions, proofs, and old blocks.
//!
//! Invariants:
//! - A [`History`] is a view of the ledger at one committed size, and never changes.
//! - Whatever comes from a file is verified under that view's root before it is returned. A copy
//!   that fails is passed over for the next, and reported to the [`crate::Maintenance`].
//! - A read costs what it returns, plus a few summaries for each doubling of the ledger.

mod authors;
mod blocks;
mod consistency;
mod impatient;
mod listed_once;
mod page;
mod past;
mod select;
mod sent;
mod slices;
mod statement;
mod times;
mod vetted;

use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::{Signer, TILE, Trace};
use kedge_reader::{Reader, Tree};
use kedge_store::{Archive, Disk, FileSource, OpenPart};
use kedge_trust::merkle::{self, CompactRange, Frontier, Nodes};
use kedge_trust::{Chain, Hash, Link, Receipt, Seqno, Sidecar, Time};
use lru::LruCache;
use parking_lot::{Mutex, RwLock};

pub use authors::Authors;
pub use consistency::Consistency;
pub use page::Page;
pub use past::{Past, Present};
pub use statement::Subject;
pub use vetted::Vetted;

pub use self::impatient::Impatient;
use self::listed_once::ListedOnce;
use crate::Error;
use crate::bandwidth::{Bandwidth, Purpose};

const TRACES_KEPT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// Several seconds' worth under any load.
const ROOTS_KEPT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
const TIMES_KEPT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// The committed ledger up to one seqno. Cheap to clone; its reads block.
#[derive(Clone)]
pub struct History {
    files: Arc<Files>,
    /// All before it is in sealed segments.
    open: Arc<OpenPart>,
    reach: Reach,
}

/// Which sources a view reads.
#[derive(Clone)]
enum Reach {
    All,
    /// All, but the archive only while it answers.
    Answering,
    /// The same, for one search, which asks no peer for what that is known to lack.
    Searching(Reader),
    OwnDisk,
}

/// What all views share.
struct Files {
    disk: Arc<dyn Disk>,
    archive: Option<Arc<Archive>>,
    /// Over the disk, then any archive, then the peers.
    reader: RwLock<Reader>,
    impatient_archive: Option<Arc<dyn FileSource>>,
    hasty_archive: Option<Arc<dyn FileSource>>,
    /// The same as `reader`, with the impatient archive in the archive's place.
    impatient_reader: RwLock<Reader>,
    chain: Chain,
    vetted: Vetted,
    bandwidth: Bandwidth,
    /// The times of the sealed transactions that searches have lately met.
    times: Mutex<LruCache<Seqno, Option<Time>>>,
    /// The checkpoints that views have lately given.
    roots: Mutex<LruCache<Seqno, Hash>>,
    /// What proved deltas said of accounts lately, by cut and account number. A statement's two
    /// balances and its pages all ask the same ones.
    traces: Mutex<LruCache<(Seqno, usize), Trace>>,
}

/// A transaction with its RFC 9162 inclusion proof.
struct Inclusion {
    leaf: Bytes,
    size: Seqno,
    root: Hash,
    path: Vec<Hash>,
}

impl History {
    /// The history of the identity that `chain` starts from, up to the end of `open`. It
    /// shares the record in `vetted`.
    pub fn new(
        disk: Arc<dyn Disk>,
        archive: Option<Arc<Archive>>,
        chain: Chain,
        open: OpenPart,
        vetted: Vetted,
    ) -> Self {
        let reader = Reader::new(Vec::new());
        let files = Files {
            impatient_archive: archive
                .clone()
                .map(|it| Impatient::over(it, impatient::PATIENCE)),
            hasty_archive: archive.clone().map(|it| Impatient::hasty(it)),
            impatient_reader: RwLock::new(reader.clone()),
            reader: RwLock::new(reader),
            disk,
            archive,
            chain,
            vetted,
            bandwidth: Bandwidth::default(),
            times: Mutex::new(LruCache::new(TIMES_KEPT)),
            roots: Mutex::new(LruCache::new(ROOTS_KEPT)),
            traces: Mutex::new(LruCache::new(TRACES_KEPT)),
        };
        let history = History {
            files: Arc::new(files),
            open: Arc::new(open),
            reach: Reach::All,
        };
        history.set_peers(Vec::new());
        history
    }

    /// Replaces the peers and backups that all views read when the disk and the archive fail them.
    pub fn set_peers(&self, peers: Vec<Arc<dyn FileSource>>) {
        self.set_sources(peers, false);
    }

    pub(crate) fn set_sources(&self, others: Vec<Arc<dyn FileSource>>, is_archive_failing: bool) {
        let files = &self.files;
        let set = |reader: &RwLock<Reader>, archive: Option<Arc<dyn FileSource>>| {
            let mut sources = others.clone();
            if let Some(archive) = archive {
                sources.insert(if is_archive_failing { others.len() } else { 0 }, archive);
            }
            sources.insert(0, self.disk().clone());
            let mut reader = reader.write();
            *reader = reader.over(sources);
        };
        set(&files.reader, files.archive.clone().map(|it| it as _));
        set(&files.impatient_reader, files.impatient_archive.clone());
    }

    /// A later view, up to the end of `open`.
    pub fn at(&self, open: OpenPart) -> Self {
        History {
            open: Arc::new(open),
            ..self.clone()
        }
    }

    /// The same view, which fails where it would wait for the archive or a peer.
    pub fn on_own_disk(&self) -> Self {
        History {
            reach: Reach::OwnDisk,
            ..self.clone()
        }
    }

    /// The same view, which waits only briefly for a silent archive, and then not at all.
    pub fn impatient(&self) -> Self {
        History {
            reach: Reach::Answering,
            ..self.clone()
        }
    }

    /// [`Self::impatient`], for one search that goes on past what it cannot read.
    pub fn for_one_search(&self) -> Self {
        let reader = self.impatient().reader();
        let sources = (reader.sources().enumerate()).map(|(place, source)| {
            match place == 0 || source.is_archive() {
                true => source.clone(),
                false => ListedOnce::over(source.clone()),
            }
        });
        History {
            reach: Reach::Searching(reader.over(sources.collect())),
            ..self.clone()
        }
    }

    /// The last transaction in this view.
    pub fn seqno(&self) -> Seqno {
        self.open.seqno()
    }

    /// The transaction at `seqno`, or `None` if there is none yet.
    pub fn leaf(&self, seqno: Seqno) -> Result<Option<Bytes>, Error> {
        if !self.holds(seqno) {
            return Ok(None);
        }
        if let Some(part) = self.open_at(seqno) {
            return Ok(Some(leaf_in(part, seqno)));
        }
        Ok(Some(self.reader().leaf(&self.sealed_top(), seqno)?.0))
    }

    /// The transaction at `seqno` with its proof under this view's root.
    fn inclusion(&self, seqno: Seqno) -> Result<Option<Inclusion>, Error> {
        if !self.holds(seqno) {
            return Ok(None);
        }
        let (leaf, mut nodes) = match self.open_at(seqno) {
            Some(part) => (leaf_in(part, seqno), part.nodes_for(seqno)),
            None => self.reader().leaf(&self.sealed_top(), seqno)?,
        };
        nodes.add_range(&self.open.range());
        Ok(Some(prove(leaf, nodes, seqno, &self.open.frontier())))
    }

    /// A receipt for the transaction at `seqno`, signed now, which therefore needs no chain.
    pub fn receipt(&self, seqno: Seqno, signer: &Signer) -> Result<Option<Receipt>, Error> {
        let sign =
            |found: Inclusion| signer.receipt(found.size, found.root, &found.leaf, found.path);
        Ok(self.inclusion(seqno)?.map(sign))
    }

    /// What a receipt for `seqno` needs, if an earlier identity signed it, to verify under this one.
    pub fn sidecar(&self, seqno: Seqno) -> Result<Option<Sidecar>, Error> {
        if !self.holds(seqno) {
            return Ok(None);
        }
        let Some(part) = self.open_at(seqno) else {
            return self
                .reader()
                .sidecar(&self.sealed_top(), self.chain(), seqno)
                .map(Some);
        };
        Ok(Some(Sidecar {
            seqno,
            leaf_hash: merkle::leaf_hash(&leaf_in(part, seqno)),
            links: Vec::new(),
            path: Vec::new(),
        }))
    }

    /// Every link back to genesis, oldest first.
    pub fn links(&self) -> Result<Vec<Link>, Error> {
        self.reader().links_since(self.chain(), Seqno(1))
    }

    /// The root of the tree of the first `tiles` whole tiles.
    pub(crate) fn root_of_tiles(&self, tiles: u64) -> Result<Hash, Error> {
        let last = Seqno(tiles * TILE);
        let grown = |start: &Frontier, tiles: &mut dyn Iterator<Item = &CompactRange>| {
            let mut tree = start.clone();
            for tile in tiles.take_while(|tile| tile.end() <= last.0) {
                tree.append(tile).expect("the tiles are verified");
            }
            tree.root()
        };
        if let Some(part) = self.in_memory(last) {
            return Ok(grown(&part.head().start, &mut part.tiles()));
        }
        let (reader, top) = (self.reader(), self.sealed_top());
        let segment = reader.segment(&top, last)?;
        let index = reader.index(&segment)?;
        Ok(grown(segment.start().frontier(), &mut index.tiles.iter()))
    }

    /// The open part or a segment that was just sealed, if `seqno` is in one.
    pub(crate) fn in_memory(&self, seqno: Seqno) -> Option<Arc<OpenPart>> {
        let open = self.open_at(seqno).map(|_| self.open.clone());
        open.or_else(|| self.vetted().in_hand(seqno))
    }

    pub(crate) fn reader(&self) -> Reader {
        match &self.reach {
            Reach::Searching(reader) => reader.clone(),
            Reach::All => self.files.reader.read().clone(),
            Reach::Answering => self.files.impatient_reader.read().clone(),
            Reach::OwnDisk => self.files.reader.read().over(vec![self.disk().clone()]),
        }
    }

    /// The archive and the peers, best first, for a reader whom payments wait for.
    pub fn other_sources(&self) -> Vec<Arc<dyn FileSource>> {
        let in_haste = |source: &Arc<dyn FileSource>| {
            let archive = self.files.hasty_archive.as_ref();
            (archive
                .filter(|it| it.label() == source.label())
                .unwrap_or(source))
            .clone()
        };
        self.reader().sources().skip(1).map(in_haste).collect()
    }

    /// The same files, read with what the links have to spare.
    pub fn spare(&self, source: Arc<dyn FileSource>, purpose: Purpose) -> Arc<dyn FileSource> {
        match std::ptr::addr_eq(Arc::as_ptr(&source), Arc::as_ptr(self.disk())) {
            true => source,
            false => self.bandwidth().spare(source, purpose),
        }
    }

    pub(crate) fn bandwidth(&self) -> &Bandwidth {
        &self.files.bandwidth
    }

    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.files.disk
    }

    pub(crate) fn archive(&self) -> Option<&Arc<Archive>> {
        self.files.archive.as_ref()
    }

    pub(crate) fn chain(&self) -> &Chain {
        &self.files.chain
    }

    pub(crate) fn vetted(&self) -> &Vetted {
        &self.files.vetted
    }

    pub fn open(&self) -> &OpenPart {
        &self.open
    }

    /// The tree where the sealed segments end.
    pub(crate) fn sealed_top(&self) -> Tree {
        Tree::committed(self.open.head())
    }

    fn holds(&self, seqno: Seqno) -> bool {
        (Seqno(1)..=self.seqno()).contains(&seqno)
    }

    /// The open part, if `seqno` is in it.
    fn open_at(&self, seqno: Seqno) -> Option<&OpenPart> {
        let seqnos = self.open.head().first()..=self.open.seqno();
        seqnos.contains(&seqno).then_some(&self.open)
    }
}

fn leaf_in(part: &OpenPart, seqno: Seqno) -> Bytes {
    let leaf = part.blocks_from(seqno).find_map(|block| block.leaf(seqno));
    leaf.expect("the part holds the seqno")
}

/// `nodes` are verified, and cover the whole of `tree` with the leaf's own tile opened.
fn prove(leaf: Bytes, mut nodes: Nodes, seqno: Seqno, tree: &Frontier) -> Inclusion {
    let path = nodes
        .inclusion_proof(seqno.index(), tree.size())
        .expect("the nodes cover the tree");
    Inclusion {
        leaf,
        size: tree.seqno(),
        root: tree.root(),
        path,
    }
}
