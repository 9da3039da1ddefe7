//! A ledger without consensus, and replicas that do nothing but seed it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use kedge_api::feed::{ReplicaStatus, Snapshot, SnapshotState, Source, Subscriber};
use kedge_api::query::{Answer, Query};
use kedge_books::{
    Batch, Block, Change, Executor, FullTerms, Member, NewAccount, Past, Payment, Piece, PieceId,
    Principal, Request, Signer, Unverified,
};
use kedge_protocol::Refusal;
use kedge_restore::{EpochPlan, FirstSegment};
use kedge_store::{Entry, EntryId, Head, Index, Membership, OpenSegment, Payload, Sealer};
use kedge_trust::merkle::{self, CompactRange, Nodes};
use kedge_trust::{
    Anchor, Checkpoint, Code, Completeness, Epoch, Evidence, Fingerprint, Format, Hash, LedgerId,
    Seqno, ServiceKey, Term,
};
use parking_lot::Mutex;

use crate::Seeder;
use crate::packing::pack;

/// Enough for 16 chunks, so 34 pieces.
pub const ACCOUNTS: u64 = 256_000;
pub const SNAPSHOT_EVERY: u64 = 100;
pub const BANK: &str = "bank";

pub fn account(number: u64) -> String {
    format!("{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

struct LedgerState {
    executor: Executor,
    sealer: Sealer,
    tree: Nodes,
    signer: Signer,
    sequence: u64,
    last_cut: Seqno,
    at_last_cut: Option<Checkpoint>,
    is_stale: bool,
    newest: Option<Snapshot>,
    /// The log since the newest snapshot.
    tail: OpenSegment,
    next: Index,
    digests: Vec<(Seqno, Hash)>,
    seeders: Vec<Arc<Seeder>>,
}

pub struct Ledger {
    books: Mutex<LedgerState>,
    pub has_leader: AtomicBool,
    pub strained: AtomicBool,
}

impl Ledger {
    pub fn new(replicas: &[Member], mirrors: &[Member]) -> Arc<Self> {
        let key = Arc::new(ServiceKey::from_seed([1; 32]));
        let signer = Signer {
            key,
            ledger: LedgerId([7; 16]),
            epoch: Epoch(0),
        };
        let genesis = Request::Genesis {
            ledger: signer.ledger,
            key: signer.key.public(),
        };
        let mut changes = vec![Change::AddBank {
            name: BANK.into(),
            key: Fingerprint([9; 32]),
        }];
        changes.push(Change::SnapshotEvery(SNAPSHOT_EVERY));
        changes.extend(replicas.iter().cloned().map(Change::AddReplica));
        changes.extend(mirrors.iter().cloned().map(Change::AddMirror));
        let head = Head::genesis(Format::NEWEST, signer.ledger, signer.key.public());
        let mut books = LedgerState {
            sealer: Sealer::new(kedge_books::State::empty(), head.clone(), None, None),
            executor: Executor::new(kedge_books::State::empty()),
            tree: Nodes::new(),
            tail: OpenSegment {
                head,
                entries: Default::default(),
            },
            next: Index(0),
            signer,
            sequence: 0,
            last_cut: Seqno(0),
            at_last_cut: None,
            is_stale: false,
            newest: None,
            digests: Vec::new(),
            seeders: Vec::new(),
        };
        let open = |number| NewAccount {
            id: account(number),
            bank: BANK.into(),
            currency: "EUR".into(),
            credit_limit: 1 << 40,
        };
        let accounts: Vec<_> = (0..ACCOUNTS).map(open).collect();
        let mut requests = vec![genesis, Request::Changes(changes)];
        requests.extend(
            accounts
                .chunks(8000)
                .map(|some| Request::accounts(some.to_vec()).unwrap()),
        );
        books.commit(&requests);
        Arc::new(Self {
            books: Mutex::new(books),
            has_leader: true.into(),
            strained: false.into(),
        })
    }

    pub fn anchor(&self) -> Anchor {
        let signer = &self.books.lock().signer;
        signer.key.anchor(signer.ledger, signer.epoch)
    }

    /// A replica's seeder, as after a restart: it has published nothing, and has a snapshot on disk.
    pub fn seeder(&self) -> Arc<Seeder> {
        let seeder = Seeder::new();
        let mut books = self.books.lock();
        (books.tail.entries.iter()).for_each(|entry| seeder.committed(entry));
        books.seeders.push(seeder.clone());
        seeder
    }

    /// Pays between accounts of every chunk, so that every piece of balances changes.
    pub fn pay(&self, count: u64) {
        let mut books = self.books.lock();
        books.sequence += 1;
        let payment = |index: u64| Payment {
            id: None,
            from: account((books.sequence + index * 16_001) % ACCOUNTS),
            to: account(0),
            amount: 1 + index,
            currency: "EUR".into(),
            reference: String::new(),
            ..Payment::default()
        };
        let payments: Vec<_> = (0..count).map(payment).collect();
        let batch = Batch::new(BANK, "channel", books.sequence, &payments).unwrap();
        books.commit(&[Request::Payments(batch)]);
    }

    /// Logs what an election and an idle leader do: entries that hold no transaction.
    pub fn idle(&self) {
        let mut books = self.books.lock();
        let replicas = books.executor.state().directory().replicas().cloned();
        let members = Membership::of(replicas);
        books.log(Payload::Blank);
        books.log(Payload::Members(members.into()));
        books.commit(&[]);
    }

    /// The blocks of transactions since the newest snapshot.
    pub fn blocks(&self) -> Vec<Block> {
        let books = self.books.lock();
        books
            .tail
            .entries
            .iter()
            .filter_map(crate::relay::fed_block)
            .collect()
    }

    pub fn change(&self, change: Change) {
        self.books.lock().commit(&[Request::Changes(vec![change])]);
    }

    /// Changes the key, as a disaster recovery does.
    pub fn recover(&self) {
        let mut books = self.books.lock();
        books.seeders.drain(..).for_each(|seeder| seeder.close());
        books.signer.epoch = books.signer.epoch.next();
        books.signer.key = Arc::new(ServiceKey::generate());
        books.open_epoch();
        drop(books);
        self.pay(SNAPSHOT_EVERY);
    }

    /// Gives seeders that start from now on a snapshot with other balances. The service key signs a
    /// receipt for its evidence, in the place of the true one or so many seqnos `later`.
    pub fn forge_the_snapshot(&self, later: u64) {
        let mut books = self.books.lock();
        let Some(Snapshot {
            receipt,
            state: SnapshotState::Past(past),
        }) = books.snapshot()
        else {
            unreachable!("this ledger loads no snapshot")
        };
        let piece = |id| match id {
            PieceId::Balances(0) => {
                let mut balances = books.sealer.balances_at(&past, 0).unwrap().to_vec();
                balances[..16].copy_from_slice(
                    [1_000_000_i64, -1_000_000]
                        .map(i64::to_le_bytes)
                        .as_flattened(),
                );
                balances.into()
            }
            PieceId::Balances(chunk) => books.sealer.balances_at(&past, chunk).unwrap(),
            _ => past.piece(id).unwrap(),
        };
        let mut outline = past.outline().clone();
        let pieces = (outline.pieces.iter()).map(|it| Piece::decode(it.id, piece(it.id)).unwrap());
        let pieces = Vec::from_iter(pieces);
        outline.pieces = pieces.iter().map(|it| *it.entry()).collect();

        let (mut leaf, cut) = (receipt.leaf().to_vec(), outline.frontier.size());
        let digest = leaf
            .windows(32)
            .position(|it| it == past.outline().digest().0);
        leaf[digest.unwrap()..][..32].copy_from_slice(&outline.digest().0);
        leaf[..8].copy_from_slice(&(cut + later + 1).to_be_bytes());
        let hashes = vec![merkle::leaf_hash(&leaf); later as usize + 1];
        let (mut tree, mut nodes) = (outline.frontier.clone(), Nodes::new());
        nodes.add_frontier(&tree);
        nodes.add_leaves(cut, &hashes);
        tree.append(&CompactRange::of_leaves(cut, &hashes)).unwrap();
        let path = nodes.inclusion_proof(cut + later, tree.size()).unwrap();
        let receipt = (books.signer).receipt(tree.seqno(), tree.root(), &leaf, path);
        let anchor = (books.signer.key).anchor(books.signer.ledger, books.signer.epoch);
        let evidence = receipt.verify(&anchor, None).unwrap().evidence().unwrap();
        let state = Unverified::from_pieces(pieces, outline.frontier).unwrap();
        let state = SnapshotState::Whole(state.verify(&evidence).unwrap().into());
        books.newest = Some(Snapshot { receipt, state });
    }

    /// Makes seeders that start from now on pretend that the ledger ends at its newest snapshot.
    pub fn stop_at_the_snapshot(&self) {
        let mut books = self.books.lock();
        books.tail.entries.clear();
        books.is_stale = true;
    }

    pub fn seqno(&self) -> Seqno {
        let books = self.books.lock();
        if books.is_stale {
            books.last_cut
        } else {
            books.executor.tip()
        }
    }

    pub fn balance(&self, id: &str) -> i64 {
        self.books
            .lock()
            .executor
            .committed()
            .account(id)
            .unwrap()
            .balance
    }

    /// Every snapshot so far, with its digest.
    pub fn snapshots(&self) -> Vec<(Seqno, Hash)> {
        self.books.lock().digests.clone()
    }

    /// As the pieces travel.
    pub fn snapshot_bytes(&self) -> u64 {
        let books = self.books.lock();
        let SnapshotState::Past(past) = books.snapshot().unwrap().state else {
            unreachable!("this ledger loads no snapshot")
        };
        let piece = |id| match id {
            kedge_books::PieceId::Balances(chunk) => books.sealer.balances_at(&past, chunk),
            _ => past.piece(id),
        };
        let pieces = past.outline().pieces.iter();
        pieces
            .map(|it| pack(&piece(it.id).unwrap()).len() as u64)
            .sum()
    }
}

impl LedgerState {
    fn commit(&mut self, requests: &[Request]) -> Block {
        let (block, _) = self.executor.execute(requests, &self.signer, Term(1));
        self.log(Payload::Block(block.clone().into()));
        block
    }

    fn log(&mut self, payload: Payload) {
        let (term, index) = (Term(1), self.next);
        let id = EntryId { term, index };
        self.take(Entry { id, payload });
    }

    /// Commits an entry whose block, if it has one, has just been executed.
    fn take(&mut self, entry: Entry) {
        let committed = entry.block().map(|block| {
            let committed = self.executor.commit();
            self.tree
                .add_leaves(block.first.index(), &committed.leaf_hashes);
            committed
        });
        let cut = self.sealer.feed(&entry, committed.as_ref());
        self.next = Index::after(Some(entry.id));
        (self.seeders.iter()).for_each(|seeder| seeder.committed(&entry));
        self.tail.entries.push(entry);
        if let Some((cut, head)) = cut.zip(self.tail.next_head()) {
            self.begin_segment(head);
            self.publish(cut.evidence);
        }
    }

    fn begin_segment(&mut self, head: Head) {
        let entries = Default::default();
        self.tail = OpenSegment { head, entries };
    }

    fn open_epoch(&mut self) {
        let plan = EpochPlan {
            completeness: Completeness::Quorum { disks: 1, of: 1 },
            operators_replaced: false,
            membership: Membership::of(self.executor.state().directory().replicas().cloned()),
            changes: Vec::new(),
            evidence: Vec::from_iter(self.sealer.end_epoch().map(|cut| cut.evidence)),
        };
        self.executor.begin_epoch();
        let opening = FirstSegment::after(&mut self.executor, &self.tail.head, &self.signer, plan);
        let FirstSegment { head, entries } = opening.unwrap();
        self.sealer.begin_epoch(head.clone());
        self.begin_segment(head);
        for entry in entries {
            entry
                .block()
                .inspect(|block| self.executor.replay(block).unwrap());
            self.take(entry);
        }
    }

    fn publish(&mut self, evidence: Evidence) {
        let (seqno, digest) = (self.executor.tip(), self.executor.digest());
        let state = SnapshotState::Past(self.sealer.keep().unwrap());
        self.at_last_cut = Some(Checkpoint::of(self.executor.state().frontier()));
        self.last_cut = seqno;
        let block = self.commit(&[Request::Evidence(evidence)]);
        let (size, root) = (block.last(), self.executor.state().frontier().root());
        let path = self.tree.inclusion_proof(size.index(), size.0).unwrap();
        let receipt = self
            .signer
            .receipt(size, root, &block.leaf(size).unwrap(), path);
        self.newest = Some(Snapshot { receipt, state });
        self.digests.push((seqno, digest));
        self.seeders
            .iter()
            .for_each(|seeder| seeder.published(self.snapshot().unwrap()));
    }

    fn snapshot(&self) -> Option<Snapshot> {
        self.newest.as_ref().map(|newest| Snapshot {
            receipt: newest.receipt.clone(),
            state: newest.state.clone(),
        })
    }
}

#[async_trait]
impl Source for Ledger {
    fn replica_status(&self) -> Option<ReplicaStatus> {
        let books = self.books.lock();
        let (signer, directory) = (
            books.signer.clone(),
            books.executor.state().directory().clone(),
        );
        Some(ReplicaStatus {
            signer,
            directory,
            recovered_at: None,
            leading: false,
            strained: self.strained.load(Ordering::Relaxed),
        })
    }

    async fn terms(&self) -> FullTerms {
        FullTerms::default()
    }

    fn load_snapshot(&self, _terms: &FullTerms) -> Option<Snapshot> {
        self.books.lock().snapshot()
    }

    async fn balances_at(&self, past: Arc<Past>, chunk: u32) -> Option<bytes::Bytes> {
        self.books.lock().sealer.balances_at(&past, chunk)
    }

    fn blocks_from(&self, _seqno: Seqno) -> Option<Vec<Block>> {
        None
    }

    async fn confirm(&self) -> Result<Checkpoint, Refusal> {
        let books = self.books.lock();
        let end = Checkpoint::of(books.executor.state().frontier());
        let point = books.at_last_cut.filter(|_| books.is_stale).unwrap_or(end);
        (self.has_leader.load(Ordering::Relaxed))
            .then_some(point)
            .ok_or_else(Refusal::no_leader)
    }

    async fn query(&self, _caller: Principal, _query: Query) -> Result<Answer, Refusal> {
        Err(Refusal::new(Code::NotFound, "this ledger keeps no history"))
    }
}
