//! What a holder of retired keys can make with the product's own writer: a history that branches
//! off the true one and is flawless but for the anchor.

use std::fs;
use std::path::PathBuf;

use kedge_books::{Executor, NewAccount, Request, Signer, State};
use kedge_restore::Candidate;
use kedge_store::snapshot;
use kedge_store::{
    Cut, Entry, EntryId, Index, Offsets, Payload, Retention, Sealed, Sealer, Summary,
};
use kedge_trust::{Endorsement, Link, Receipt, Sidecar, Term, merkle};

use super::history::History;

/// A false segment that covers the same seqnos as a true one, and its recorded evidence.
pub struct Forgery {
    pub truth: Sealed,
    pub cut: Cut,
    pub receipt: Receipt,
    /// The root that the receipt signs.
    root: kedge_trust::Hash,
    staged: kedge_store::Staged,
    sealer: Sealer,
}

impl Forgery {
    /// Forges the first full segment of a retired epoch that follows a snapshot. The pieces of its
    /// own snapshot go into the history at once.
    pub fn of(history: &History) -> Self {
        let (truth, state) = victim(history);
        let signer = history.signer(truth.head().epoch);
        let mut executor = Executor::new(state.clone());
        let mut sealer = Sealer::new(state, truth.head().clone(), None, None);
        sealer.set_retention(Retention::KeepAll);
        let account = |seqno| NewAccount {
            id: format!("false-{seqno}"),
            bank: "bank01".into(),
            currency: "EUR".into(),
            credit_limit: 1 << 60,
        };
        let accounts =
            Request::accounts((truth.first().0..=truth.last().0).map(account).collect()).unwrap();
        let cut =
            append(&mut executor, &mut sealer, &signer, accounts).expect("the segment is full");
        let staged = sealer.stage(&history.disk(), &cut).unwrap();
        append(
            &mut executor,
            &mut sealer,
            &signer,
            Request::Evidence(cut.evidence),
        );

        let (open, seqno) = (sealer.open_part(), executor.tip());
        let mut nodes = open.nodes();
        open.add_tile_leaves(&mut nodes, seqno);
        let path = nodes.inclusion_proof(seqno.index(), seqno.0).unwrap();
        let leaf = &open.blocks_from(seqno).next().unwrap().leaf(seqno).unwrap();
        let root = open.frontier().root();
        let receipt = Receipt::sign(
            &signer.key,
            signer.ledger,
            signer.epoch,
            seqno,
            root,
            leaf,
            path,
        );
        Forgery {
            truth,
            cut,
            receipt,
            root,
            staged,
            sealer,
        }
    }

    /// Puts the false snapshot in place of the true one of its cut.
    pub fn publish(&mut self, history: &History) -> PathBuf {
        let disk = history.disk();
        self.sealer
            .publish(&disk, self.staged.clone(), &self.receipt)
            .unwrap();
        disk.path(&snapshot::name(self.cut.evidence.seqno))
    }

    /// The receipt's sidecar, with these links.
    pub fn sidecar(&self, links: Vec<Link>) -> Sidecar {
        let leaf_hash = merkle::leaf_hash(self.receipt.leaf());
        Sidecar {
            seqno: self.receipt.seqno(),
            leaf_hash,
            links,
            path: self.receipt.path().to_vec(),
        }
    }

    /// `truth`, the chain from the forged epoch on, with every link that a retired key signed made
    /// again so that it endorses the forgery.
    pub fn chain(&self, history: &History, truth: &[Link]) -> Vec<Link> {
        let (anchors, retired) = truth.split_last().unwrap();
        let mut links: Vec<Link> = Vec::new();
        for link in retired {
            let claims = match links.last() {
                None => Endorsement {
                    last: self.receipt.size(),
                    root: self.root,
                    ..*link.claims()
                },
                Some(parent) => Endorsement {
                    first: parent.claims().last.next(),
                    previous_link: Some(parent.hash()),
                    ..*link.claims()
                },
            };
            links.push(Link::sign(&claims, &history.signer(claims.epoch).key));
        }
        links.push(anchors.clone());
        links
    }

    pub fn segment(&self) -> SegmentParts {
        SegmentParts::of(&self.cut.name().to_string(), self.cut.bytes().to_vec())
    }
}

fn victim(history: &History) -> (Sealed, State) {
    let is_full = |pair: &&[Sealed]| pair[1].head().previous.is_some();
    let segments = history.segments();
    let truth = segments[1..].windows(2).find(is_full).unwrap()[0].clone();
    assert!(truth.head().epoch.0 + 2 <= history.made["epoch"].as_u64().unwrap());
    let before = history
        .disk()
        .path(&snapshot::name(truth.head().start.seqno()));
    let (_, _, state) = Candidate::at(&before)
        .verify(&history.anchor(), None)
        .unwrap();
    (truth, state)
}

fn append(
    executor: &mut Executor,
    sealer: &mut Sealer,
    signer: &Signer,
    request: Request,
) -> Option<Cut> {
    let (block, _) = executor.execute(&[request], signer, Term(1));
    let index = Index(
        sealer
            .open_part()
            .last_id()
            .map_or(0, |last| last.index.0 + 1),
    );
    let entry = Entry {
        id: EntryId {
            term: Term(1),
            index,
        },
        payload: Payload::Block(block.into()),
    };
    sealer.feed(&entry, Some(&executor.commit()))
}

/// A sealed segment taken apart, to be put together again with every checksum right.
#[derive(Clone)]
pub struct SegmentParts {
    pub entries: Vec<u8>,
    index: Vec<u8>,
    pub terms: Vec<u8>,
    pub slice: Vec<u8>,
    pub delta: Vec<u8>,
    pub manifest: Vec<u8>,
    pub summary: Summary,
}

impl SegmentParts {
    pub fn read(history: &History, segment: &Sealed) -> Self {
        Self::of(segment.name(), fs::read(history.file_of(segment)).unwrap())
    }

    fn of(name: &str, file: Vec<u8>) -> Self {
        let summary = Sealed::parse(name, &file.clone().into())
            .unwrap()
            .summary()
            .clone();
        let (at, part) = (summary.offsets, |from: u64, to: u64| {
            file[from as usize..to as usize].to_vec()
        });
        SegmentParts {
            entries: part(at.entries, at.index),
            index: part(at.index, at.terms),
            terms: part(at.terms, at.slice),
            slice: part(at.slice, at.delta),
            delta: part(at.delta, at.manifest),
            manifest: part(at.manifest, at.summary),
            summary,
        }
    }

    /// Writes the parts in place of `segment`.
    pub fn replace(&self, history: &History, segment: &Sealed) {
        self.replace_with_head(history, segment, self.summary.head.encode());
    }

    /// The same, with a first frame that may differ from the summary's head.
    pub fn replace_with_head(&self, history: &History, segment: &Sealed, mut file: Vec<u8>) {
        let mut put = |part: &[u8]| {
            let start = file.len() as u64;
            file.extend_from_slice(part);
            start
        };
        let offsets = Offsets {
            entries: put(&self.entries),
            index: put(&self.index),
            terms: put(&self.terms),
            slice: put(&self.slice),
            delta: put(&self.delta),
            manifest: put(&self.manifest),
            summary: put(&[]),
        };
        Summary {
            offsets,
            ..self.summary.clone()
        }
        .encode(&mut file);
        fs::write(history.file_of(segment), file).unwrap();
    }
}
