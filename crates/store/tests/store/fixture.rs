//! A small seeded ledger, and a node's worth of store around it.

use std::{ops::Range, sync::Arc};

use kedge_books::{
    Batch, Change, Committed, Executor, Member, NewAccount, Payment, Request, Signer, State,
};
use kedge_store::{
    Cut, Disk, Entry, EntryId, FileSource, Head, Index, Log, Membership, Payload, Result, Sealer,
    Staged, Tail, snapshot,
};
use kedge_trust::{
    Anchor, Epoch, Evidence, Fingerprint, Format, Hash, LedgerId, Receipt, Seqno, ServiceKey, Term,
    merkle::Nodes,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

pub fn signer() -> Signer {
    Signer {
        key: Arc::new(ServiceKey::from_seed([7; 32])),
        ledger: LedgerId([1; 16]),
        epoch: Epoch(0),
    }
}

pub fn anchor() -> Anchor {
    let Signer { key, ledger, epoch } = signer();
    key.anchor(ledger, epoch)
}

pub fn identity() -> Fingerprint {
    signer().key.public().fingerprint()
}

pub fn genesis_head(format: Format) -> Head {
    Head::genesis(format, signer().ledger, signer().key.public())
}

pub fn members(count: u8) -> Membership {
    Membership::of((1..=count).map(|n| Member {
        name: format!("replica{n}"),
        url: format!("https://replica{n}.example"),
        key: Fingerprint([n; 32]),
    }))
}

pub fn tail(source: &dyn FileSource) -> Tail {
    Tail::read(source, &identity()).unwrap().unwrap()
}

pub fn entries_on(source: &dyn FileSource) -> Vec<Entry> {
    tail(source).entries().cloned().collect()
}

/// An entry, with what committing it gave.
pub type AppliedEntry = (Entry, Option<Committed>);

/// Makes the entries of one epoch.
#[derive(Clone)]
pub struct Ledger {
    pub steps: Vec<AppliedEntry>,
    pub term: Term,
    /// The epoch that receipts claim.
    pub epoch: Epoch,
    executor: Executor,
    random: StdRng,
    accounts: usize,
    tree: Nodes,
}

impl Ledger {
    pub fn in_format(format: Format, seed: u64, accounts: usize, snapshot_every: u64) -> Self {
        let mut ledger = Self {
            steps: Vec::new(),
            term: Term(0),
            epoch: Epoch(0),
            executor: Executor::new(State::new(format)),
            random: StdRng::seed_from_u64(seed),
            accounts,
            tree: Nodes::new(),
        };
        ledger.push(Payload::Members(members(3).into()), None);
        ledger.execute(&opening(accounts, snapshot_every));
        ledger.elect();
        ledger
    }

    /// The head of its first segment.
    pub fn head(&self) -> Head {
        genesis_head(self.steps[1].0.block().unwrap().begins_format().unwrap())
    }

    /// Opens that many more accounts.
    pub fn open(&mut self, count: usize) {
        self.accounts += count;
        self.execute(&openings(self.accounts - count..self.accounts));
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.steps.iter().map(|(entry, _)| entry.clone()).collect()
    }

    pub fn push(&mut self, payload: Payload, committed: Option<Committed>) {
        let id = EntryId {
            term: self.term,
            index: Index(self.steps.len() as u64),
        };
        self.steps.push((Entry { id, payload }, committed));
    }

    pub fn elect(&mut self) {
        self.term = self.term.next();
        self.push(Payload::Blank, None);
    }

    pub fn execute(&mut self, requests: &[Request]) {
        let (block, _) = self.executor.execute(requests, &signer(), self.term);
        let committed = self.executor.commit();
        (self.tree).add_leaves(block.first.index(), &committed.leaf_hashes);
        self.push(Payload::Block(block.into()), Some(committed));
    }

    /// One block of payments among the accounts of `bank`.
    pub fn pay_within(&mut self, bank: usize, count: usize) {
        self.pay_for(bank, count, |n| format!("invoice {n}"));
    }

    pub fn pay_for(&mut self, bank: usize, count: usize, reference: impl Fn(usize) -> String) {
        let mut account = || {
            format!(
                "A{}",
                self.random.random_range(0..self.accounts / 2) * 2 + bank
            )
        };
        let payments: Vec<_> = (0..count)
            .map(|n| Payment {
                from: account(),
                to: account(),
                amount: 1 + n as u64,
                currency: "EUR".into(),
                reference: reference(n),
                ..Default::default()
            })
            .collect();
        let channel = format!("channel{}", self.steps.len() % 4096);
        let batch = Batch::new(&format!("bank{bank}"), &channel, 1, &payments).unwrap();
        self.execute(&[Request::Payments(batch)]);
    }

    /// One block of payments with ids, every other one a UUIDv7, and the root of a run.
    pub fn pay_with_ids(&mut self, count: u8) {
        let step = self.steps.len() as u64;
        let payments = Vec::from_iter((0..count).map(|n| Payment {
            id: Some(match n % 2 {
                0 => kedge_books::PaymentId::v7(kedge_trust::Time::from_millis(step), [n; 10]),
                _ => format!("{step}-{n}").parse().unwrap(),
            }),
            from: "A0".into(),
            to: "A2".into(),
            amount: 1,
            currency: "EUR".into(),
            ..Default::default()
        }));
        let batch = Batch::on("bank0", None, payments.iter().map(Payment::borrowed)).unwrap();
        let run = kedge_books::IdRunRoot {
            level: 0,
            last: step,
            root: kedge_trust::Hash([7; 32]),
        };
        self.execute(&[
            Request::Payments(batch).with_ids_unchecked(),
            Request::IdRuns(vec![run]),
        ]);
    }

    pub fn pay(&mut self, count: usize) {
        self.pay_within(self.steps.len() % 2, count);
    }

    /// Pays, `count` to a block, until a segment closes.
    pub fn fill_segment(&mut self, count: usize) {
        self.pay(count);
        while !self.steps.last().unwrap().0.closes() {
            self.pay(count);
        }
    }

    /// Records evidence, and returns the receipt for it.
    pub fn record(&mut self, evidence: Evidence) -> Receipt {
        self.execute(&[Request::Evidence(evidence)]);
        let (size, root) = (self.executor.tip(), self.executor.state().frontier().root());
        let block = self.steps.last().unwrap().0.block().unwrap();
        let path = self.tree.inclusion_proof(size.index(), size.0).unwrap();
        let (Signer { key, ledger, .. }, leaf) = (signer(), &block.leaf(size).unwrap());
        Receipt::sign(&key, ledger, self.epoch, size, root, leaf, path)
    }
}

fn opening(accounts: usize, snapshot_every: u64) -> Vec<Request> {
    let Signer { key, ledger, .. } = signer();
    let bank = |n: u8| Change::AddBank {
        name: format!("bank{n}"),
        key: Fingerprint([100 + n; 32]),
    };
    let key = key.public();
    let mut requests = vec![
        Request::Genesis { ledger, key },
        Request::Changes(vec![
            bank(0),
            bank(1),
            Change::SnapshotEvery(snapshot_every),
        ]),
    ];
    requests.extend(openings(0..accounts));
    requests
}

fn openings(numbers: Range<usize>) -> Vec<Request> {
    let accounts: Vec<_> = numbers
        .map(|n| NewAccount {
            id: format!("A{n}"),
            bank: format!("bank{}", n % 2),
            currency: "EUR".into(),
            credit_limit: 1 << 40,
        })
        .collect();
    let open = |accounts: &[NewAccount]| Request::accounts(accounts.to_vec()).unwrap();
    accounts.chunks(8192).map(open).collect()
}

/// A log and a sealer that follow a [`Ledger`], as a replica's do.
pub struct Node {
    pub ledger: Ledger,
    pub sealer: Sealer,
    disk: Arc<dyn Disk>,
    log: Log,
    followed: usize,
}

impl Node {
    pub fn new(disk: impl Disk + 'static, ledger: Ledger) -> Self {
        let disk: Arc<dyn Disk> = Arc::new(disk);
        let head = ledger.head();
        Self {
            ledger,
            sealer: Sealer::new(State::empty(), head.clone(), None, None),
            log: Log::create(disk.clone(), head).unwrap(),
            disk,
            followed: 0,
        }
    }

    /// Logs and commits the ledger's new entries, of which the last may close a segment.
    pub fn follow(&mut self) -> Result<Option<Cut>> {
        let mut cut = None;
        for (entry, committed) in &self.ledger.steps[self.followed..] {
            self.log.append(std::slice::from_ref(entry))?;
            cut = self.sealer.feed(entry, committed.as_ref());
            self.followed += 1;
            self.sealer.tend(&*self.disk)?;
        }
        self.log.sync()?;
        Ok(cut)
    }

    pub fn cut(&mut self) -> Result<Cut> {
        self.ledger.fill_segment(10);
        Ok(self.follow()?.unwrap())
    }

    pub fn publish(&mut self, staged: Staged) -> Result<Evidence> {
        let evidence = *staged.evidence();
        let receipt = self.ledger.record(evidence);
        self.sealer.publish(&*self.disk, staged, &receipt)?;
        Ok(evidence)
    }

    /// Fills a segment, seals it and publishes its snapshot.
    pub fn snapshot(&mut self) -> Result<Evidence> {
        let cut = self.cut()?;
        cut.seal_in_place(&*self.disk)?;
        let staged = self.sealer.stage(&*self.disk, &cut)?;
        self.publish(staged)
    }
}

/// Verifies a snapshot, and returns its state's digest.
pub fn digest_of(sources: &[&dyn FileSource], seqno: Seqno) -> Result<Hash> {
    let file = snapshot::SnapshotFile::read(sources[0], &snapshot::name(seqno))?;
    let proven = file.receipt.verify(&anchor(), None).unwrap();
    Ok(snapshot::load(sources, &file.packing, &proven.evidence().unwrap())?.digest())
}
