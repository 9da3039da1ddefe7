//! Reads of committed history: pages, single transactions, proofs, and old blocks.
//!
//! Invariants:
//! - A [`History`] is a view of the ledger at one committed size, and never changes.
//! - Whatever comes from a file is verified under that view's root before it is returned. A copy
//!   that fails is passed over for the next, and reported to the [`crate::Maintenance`].
//! - A read costs what it returns, plus a few summaries for each doubling of the ledger.

mod blocks;
mod excerpt;
mod library;
mod locate;
mod page;
mod rack;
mod recent;
mod vetted;

use std::sync::Arc;

use bytes::Bytes;
use kedge_books::Signer;
use kedge_store::{Archive, Disk, FileSource, OpenPart};
use kedge_trust::merkle::{self, Frontier, Nodes};
use kedge_trust::{Chain, Endorsement, Hash, Link, Receipt, Seqno, Sidecar};

pub(crate) use library::Library;
pub use page::Page;
pub(crate) use rack::{SourceKind, Stocked};
pub use vetted::Vetted;

use crate::Error;

/// The committed ledger up to one seqno. Cheap to clone; its reads block.
#[derive(Clone)]
pub struct History {
    library: Arc<Library>,
    chain: Arc<Chain>,
    /// All before it is in sealed segments.
    open: Arc<OpenPart>,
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
        History {
            library: Arc::new(Library::new(disk, archive, vetted)),
            chain: Arc::new(chain),
            open: Arc::new(open),
        }
    }

    /// Replaces the peers and backups that all views read when the disk and the archive fail them.
    pub fn set_peers(&self, peers: Vec<Arc<dyn FileSource>>) {
        self.library.set_peers(peers);
    }

    /// Returns once no custodian can change the disk any more. It waits for a write that is under
    /// way, but never for the archive or a peer, so a step in flight may simply be abandoned.
    pub fn release_disk(&self) {
        self.library.release_disk();
    }

    /// A later view, up to the end of `open`.
    pub fn at(&self, open: OpenPart) -> Self {
        History {
            library: self.library.clone(),
            chain: self.chain.clone(),
            open: Arc::new(open),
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
        let found = self
            .library
            .with_segment(self.sealed_top(), seqno, |segment| segment.leaf(seqno))?;
        Ok(Some(found.0))
    }

    /// The transaction at `seqno` with its proof under this view's root.
    fn inclusion(&self, seqno: Seqno) -> Result<Option<Inclusion>, Error> {
        if !self.holds(seqno) {
            return Ok(None);
        }
        let (leaf, mut nodes) = match self.open_at(seqno) {
            Some(part) => (leaf_in(part, seqno), part.nodes_for(seqno)),
            None => self
                .library
                .with_segment(self.sealed_top(), seqno, |segment| segment.leaf(seqno))?,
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
        let links = self.links_since(seqno)?;
        let (leaf, path) = match links.first() {
            Some(oldest) => {
                let Inclusion { leaf, path, .. } =
                    self.endorsed_inclusion(seqno, oldest.claims())?;
                (Some(leaf), path)
            }
            None => (self.leaf(seqno)?, Vec::new()),
        };
        Ok(leaf.map(|leaf| Sidecar {
            seqno,
            leaf_hash: merkle::leaf_hash(&leaf),
            links,
            path,
        }))
    }

    fn endorsed_inclusion(&self, seqno: Seqno, epoch: &Endorsement) -> Result<Inclusion, Error> {
        let end = self
            .library
            .descend(self.sealed_top(), epoch.last, &mut Nodes::new())?;
        if end.root() != epoch.root {
            return Err(Error::damaged(
                "ledger/",
                epoch.last,
                "its epoch does not end at the root that was endorsed",
            ));
        }
        let (leaf, nodes) = self
            .library
            .with_segment(&end, seqno, |segment| segment.leaf(seqno))?;
        Ok(prove(leaf, nodes, seqno, &end))
    }

    /// The chain that the node started with ends early if old segments were out of reach then. The
    /// links before it are found by the hashes that it fixes.
    fn links_since(&self, seqno: Seqno) -> Result<Vec<Link>, Error> {
        let mut links: Vec<Link> = self
            .chain
            .links_since(seqno)
            .iter()
            .rev()
            .cloned()
            .collect();
        while let Some(child) = links
            .last()
            .map(Link::claims)
            .filter(|claims| claims.first > seqno)
        {
            let parent = self.library.first_good(child.last, |holding| {
                let link = self.library.summary(holding)?.head().link.clone();
                link.filter(|link| Some(link.hash()) == child.previous_link)
                    .ok_or_else(|| {
                        holding
                            .copy
                            .damaged(child.last, "it lacks its epoch's endorsement")
                    })
            })?;
            links.push(parent);
        }
        links.reverse();
        Ok(links)
    }

    pub(crate) fn library(&self) -> &Library {
        &self.library
    }

    pub(crate) fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The tree where the sealed segments end.
    pub(crate) fn sealed_top(&self) -> &Frontier {
        &self.open.head().start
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
