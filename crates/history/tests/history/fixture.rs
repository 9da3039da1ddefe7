//! A seeded ledger of three epochs and some forty segments, with the truth kept beside it.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use kedge_books::limits::MAX_ITEMS;
use kedge_books::{
    AccountChange, Batch, Change, Executor, Member, NewAccount, Payment, Request, Signer, Signers,
    Stamp, State, parties,
};
use kedge_history::{History, Page, Vetted};
use kedge_restore::{EpochPlan, FirstSegment};
use kedge_store::{
    Archive, Cut, Disk, DiskFile, Entry, EntryId, FileSource, Index, Membership, MemoryDisk,
    OpenPart, Payload, Sealed, Sealer, write_atomic,
};
use kedge_trust::{
    Anchor, Chain, Completeness, Epoch, Evidence, Fingerprint, Format, LedgerId, Order, OwnKey,
    Scope, Seed, Seqno, ServiceKey, SignedOrder, Term, Time,
};
use rand::prelude::*;

pub const BANKS: [&str; 3] = ["busy", "steady", "rare"];

pub static LEDGER: LazyLock<Ledger> = LazyLock::new(|| Ledger::new(1));
/// The same seqnos under the same keys, with other payments: what a thief of those keys can write.
pub static FORGERY: LazyLock<Ledger> = LazyLock::new(|| Ledger::new(2));
/// The same again, but the rare bank pays in other rounds: a branch that a rollback left behind.
pub static BRANCH: LazyLock<Ledger> = LazyLock::new(|| Ledger::new(3));
/// One in which a limit changes now and then, and an account opens late.
pub static CHANGING: LazyLock<Ledger> = LazyLock::new(|| Ledger::new(4));
/// One of some four hundred segments, whose payments have times: a millisecond for every ten.
pub static LONG: LazyLock<Ledger> = LazyLock::new(|| Ledger::new(5));
/// One with a block of over 8 MiB.
pub static BULKY: LazyLock<Ledger> = LazyLock::new(|| Ledger::new(6));

/// Two in which all but the steady bank sign, also some large requests. In the second no time passes.
pub static SIGNED: LazyLock<[Ledger; 2]> =
    LazyLock::new(|| [7, 8].map(|seed| Ledger::upgraded_from(Format::V5, seed)));

/// One in which the steady bank comes to be required to sign, and its leader books on regardless.
pub static LAWLESS: LazyLock<Ledger> = LazyLock::new(|| Ledger::upgraded_from(Format::V5, 9));

pub fn own_key(bank: &str) -> OwnKey {
    OwnKey::from_seed([bank.len() as u8 + bank.as_bytes()[0]; 32])
}

fn signed(request: Request) -> Request {
    let bank = request.paying_bank().unwrap();
    if bank == "steady" {
        return request;
    }
    let (seed, life) = (Seed([3; 32]), Time::from_millis(Order::LONGEST_LIFE));
    let order = request.order(Scope::of(signer(0).ledger, &[]), (Time::UNSET, life), &seed);
    let order = SignedOrder::by(&own_key(bank), order.unwrap());
    request.signed(order, seed).unwrap()
}

pub fn signer(epoch: u64) -> Signer {
    Signer {
        key: Arc::new(ServiceKey::from_seed([epoch as u8; 32])),
        ledger: LedgerId([1; 16]),
        epoch: Epoch(epoch),
    }
}

pub fn anchor(epoch: u64) -> Anchor {
    signer(epoch).key.anchor(signer(epoch).ledger, Epoch(epoch))
}

pub struct Ledger {
    pub leaves: Vec<Bytes>,
    /// Each sealed segment's name and bytes, oldest first.
    pub files: Vec<(String, Bytes)>,
    /// The newest epoch's log.
    pub open: OpenPart,
    /// The same, before the last round of payments.
    pub earlier: OpenPart,
    /// The same, before each round.
    pub growth: Vec<OpenPart>,
    pub chain: Chain,
}

struct Writer {
    executor: Executor,
    sealer: Sealer,
    cuts: Vec<Cut>,
    unrecorded: Vec<Evidence>,
    leaves: Vec<Bytes>,
    entries: Vec<Entry>,
    has_clock: bool,
}

impl Writer {
    fn feed(&mut self, entry: Entry) {
        let committed = entry.block().map(|block| {
            self.leaves.extend(block.leaves());
            self.executor.commit()
        });
        let cut = self.sealer.feed(&entry, committed.as_ref());
        self.note(cut);
        self.entries.push(entry);
    }

    fn note(&mut self, cut: Option<Cut>) {
        self.unrecorded.extend(cut.as_ref().map(|cut| cut.evidence));
        self.cuts.extend(cut);
    }

    fn open(&mut self, opening: FirstSegment) {
        self.entries.clear();
        for entry in opening.entries {
            entry
                .block()
                .into_iter()
                .for_each(|block| self.executor.replay(block).unwrap());
            self.feed(entry);
        }
    }

    fn execute(&mut self, epoch: u64, request: Request) {
        let requests: Vec<_> = self
            .unrecorded
            .drain(..)
            .map(Request::Evidence)
            .chain([request])
            .collect();
        let (signer, executor) = (signer(epoch), &mut self.executor);
        let stamp = self.has_clock.then(|| Stamp {
            time: Time::from_millis(1 + executor.tip().0 / 10),
            secret: signer.key.derive_secret(&[]),
        });
        let (block, _) = match stamp {
            Some(stamp) => executor.execute_stamped(&requests, &signer, Term(1), stamp),
            None => executor.execute(&requests, &signer, Term(1)),
        };
        let id = EntryId {
            term: Term(1),
            index: Index(self.entries.len() as u64),
        };
        self.feed(Entry {
            id,
            payload: Payload::Block(block.into()),
        });
    }

    fn succeed(&mut self, epoch: u64) -> FirstSegment {
        let (parent, cut) = (
            self.sealer.open_part().head().clone(),
            self.sealer.end_epoch(),
        );
        self.note(cut);
        self.executor.begin_epoch();
        let epoch_plan = EpochPlan {
            operators_replaced: false,
            completeness: Completeness::Quorum { disks: 1, of: 1 },
            membership: membership(),
            changes: Vec::new(),
            evidence: std::mem::take(&mut self.unrecorded),
        };
        let opening =
            FirstSegment::after(&mut self.executor, &parent, &signer(epoch), epoch_plan).unwrap();
        self.sealer.begin_epoch(opening.head.clone());
        opening
    }
}

fn membership() -> Membership {
    Membership::of([Member {
        name: "replica1".into(),
        url: "https://localhost:1".into(),
        key: Fingerprint([9; 32]),
    }])
}

/// Mostly from the busy bank to itself or the steady one; the rare bank takes part now and then.
fn payments(round: u64, seed: u64) -> Request {
    let random = &mut StdRng::seed_from_u64(round);
    let sender = if round % 97 == if seed == 3 { 40 } else { 96 } {
        "rare"
    } else {
        BANKS[usize::from(round.is_multiple_of(5))]
    };
    let payment = |number: usize| Payment {
        from: format!("{sender}0"),
        to: format!(
            "{}1",
            if round % 89 == 88 {
                "rare"
            } else {
                BANKS[number % 2]
            }
        ),
        amount: seed,
        currency: if number % 7 == 3 { "USD" } else { "EUR" }.into(),
        reference: "x".repeat(number % 200),
        ..Default::default()
    };
    let count = match (seed, round) {
        (7.., 251 | 255) => MAX_ITEMS,
        _ => random.random_range(1..150),
    };
    let payments: Vec<_> = (0..count).map(payment).collect();
    Request::Payments(Batch::new(sender, &format!("channel{round}"), 1, &payments).unwrap())
}

impl Ledger {
    fn new(seed: u64) -> Self {
        Self::upgraded_from(Format::NEWEST, seed)
    }

    /// One that is in `format` for four fifths of its length.
    pub fn upgraded_from(format: Format, seed: u64) -> Self {
        let bank = |(number, name): (u8, &str)| Change::AddBank {
            name: name.into(),
            key: match seed {
                7.. => own_key(name).fingerprint(),
                _ => Fingerprint([number; 32]),
            },
        };
        let changes = (0..)
            .zip(BANKS)
            .map(bank)
            .chain([Change::SnapshotEvery(if seed == 5 { 40 } else { 900 })])
            .collect();
        let genesis = FirstSegment::genesis_in(format, &signer(0), membership(), changes).unwrap();
        let mut writer = Writer {
            executor: Executor::new(State::empty()),
            sealer: Sealer::new(State::empty(), genesis.head.clone(), None, None),
            cuts: Vec::new(),
            unrecorded: Vec::new(),
            leaves: Vec::new(),
            entries: Vec::new(),
            has_clock: seed == 5 || seed == 7,
        };
        writer.open(genesis);
        let account = |number: usize| NewAccount {
            id: format!("{}{}", BANKS[number / 2], number % 2),
            bank: BANKS[number / 2].into(),
            currency: "EUR".into(),
            credit_limit: 1 << 40,
        };
        writer.execute(0, Request::accounts((0..6).map(account).collect()).unwrap());
        let mut chain = Chain::genesis(&anchor(0));
        let mut growth = Vec::new();
        for (epoch, rounds) in [(0, 0..200), (1, 200..203), (2, 203..505)] {
            if epoch > 0 {
                let opening = writer.succeed(epoch);
                chain = chain
                    .extend(&anchor(epoch), opening.head.link.clone().unwrap())
                    .unwrap();
                writer.open(opening);
                growth.clear();
            }
            for round in rounds {
                growth.push(writer.sealer.open_part().clone());
                match seed {
                    7.. => writer.execute(epoch, signed(payments(round, seed))),
                    _ => writer.execute(epoch, payments(round, seed)),
                }
                if format < Format::NEWEST && round == 400 {
                    let links = chain.links().to_vec();
                    writer.execute(epoch, Request::Upgrade(Format::NEWEST, links));
                }
                if seed == 4 && round % 61 < 2 {
                    let change = AccountChange {
                        id: "rare1".into(),
                        credit_limit: Some(round),
                        frozen: Some(round % 61 == 0),
                    };
                    writer.execute(epoch, Request::account_changes(vec![change]).unwrap());
                }
                if seed == 9 && round == 300 {
                    let required = Change::RequireSignatures(Signers::Bank("steady".into()));
                    writer.execute(epoch, Request::Changes(vec![required]));
                    writer.executor.demand_signatures(Default::default());
                }
                if seed == 6 && round == 250 {
                    let bulky = Payment {
                        from: "busy0".into(),
                        to: "busy1".into(),
                        amount: 1,
                        currency: "EUR".into(),
                        reference: "x".repeat(1024),
                        ..Default::default()
                    };
                    let mut bulky = vec![bulky; 8192];
                    bulky[4000..4300]
                        .iter_mut()
                        .for_each(|it| it.reference.clear());
                    let batch = Batch::new("busy", "bulky", 1, &bulky);
                    writer.execute(epoch, Request::Payments(batch.unwrap()));
                }
                if seed == 4 && round == 250 {
                    let late = NewAccount {
                        id: "late".into(),
                        ..account(0)
                    };
                    writer.execute(epoch, Request::accounts(vec![late]).unwrap());
                }
            }
        }
        Ledger {
            files: writer
                .cuts
                .iter()
                .map(|cut| (cut.name().to_string(), cut.bytes()))
                .collect(),
            open: writer.sealer.open_part().clone(),
            earlier: growth.last().unwrap().clone(),
            growth,
            leaves: writer.leaves,
            chain,
        }
    }

    /// A disk with these of the sealed segments.
    pub fn disk(&self, holds: impl Fn(usize) -> bool) -> Arc<Probe> {
        let disk = Probe::on(MemoryDisk::new(0));
        for (_, (name, bytes)) in self
            .files
            .iter()
            .enumerate()
            .filter(|(number, _)| holds(*number))
        {
            write_atomic(&disk, name, bytes).unwrap();
        }
        Arc::new(disk)
    }

    pub fn history(&self, disk: &Arc<Probe>, archive: Option<&Arc<Probe>>) -> History {
        let archive = archive.map(|disk| Arc::new(Archive::on_disk(disk.clone())));
        let (chain, open) = (self.chain.clone(), self.open.clone());
        History::new(disk.clone(), archive, chain, open, Vetted::default())
    }

    pub fn sealed(&self, number: usize) -> Sealed {
        Sealed::parse(&self.files[number].0, &self.files[number].1).unwrap()
    }

    pub fn readable_by(&self, bank: Option<&str>) -> Vec<Bytes> {
        let may_read = |leaf: &&Bytes| {
            bank.is_none_or(|bank| parties(leaf).is_some_and(|to| to.include(bank)))
        };
        self.leaves.iter().filter(may_read).cloned().collect()
    }

    /// Segment `number` with `part` of it in place of the original's, and every checksum right.
    pub fn spliced(&self, number: usize, part: Range<u64>, replacement: &[u8]) -> Vec<u8> {
        let mut file = self.files[number].1.to_vec();
        assert_ne!(&file[part.start as usize..part.end as usize], replacement);
        file[part.start as usize..part.end as usize].copy_from_slice(replacement);
        file
    }

    /// Segment `number` under its true summary and index, but with the forgery's payments.
    pub fn with_false_payments(&self, number: usize) -> Vec<u8> {
        let body = self.sealed(number).body();
        self.spliced(
            number,
            body.clone(),
            &FORGERY.files[number].1[body.start as usize..body.end as usize],
        )
    }
}

pub fn all_pages(
    history: &History,
    limit: usize,
    bank: Option<&str>,
) -> Result<Vec<Bytes>, kedge_history::Error> {
    let (mut all, mut from) = (Vec::new(), Some(Seqno(1)));
    while let Some(seqno) = from {
        let Page { leaves, next } = history.page(seqno, limit, bank)?;
        assert!(leaves.len() <= limit && next.is_none_or(|next| next > seqno));
        all.extend(leaves);
        from = next;
    }
    Ok(all)
}

/// A disk in memory that counts the bytes read from it, and can be taken down.
pub struct Probe {
    pub disk: MemoryDisk,
    pub down: AtomicBool,
    read: AtomicU64,
    /// How many segments' files have been begun.
    pub created: AtomicU64,
    pub marker_reads: AtomicU64,
    /// Reads of over 8 MiB, which take a while: how many are under way, and the most that were.
    large_reads: AtomicU64,
    pub most_large_reads: AtomicU64,
}

impl Probe {
    fn on(disk: MemoryDisk) -> Self {
        Self {
            disk,
            down: AtomicBool::new(false),
            read: AtomicU64::new(0),
            created: AtomicU64::new(0),
            marker_reads: AtomicU64::new(0),
            large_reads: AtomicU64::new(0),
            most_large_reads: AtomicU64::new(0),
        }
    }

    /// An empty one, under another label than all others.
    pub fn elsewhere() -> Arc<Self> {
        Arc::new(Self::on(MemoryDisk::new(1)))
    }

    pub fn copy(&self) -> Arc<Self> {
        Arc::new(Self::on(self.disk.backup()))
    }

    pub fn take_bytes_read(&self) -> u64 {
        self.read.swap(0, Ordering::Relaxed)
    }

    pub fn files(&self) -> Vec<(String, Bytes)> {
        let names = self.disk.list("ledger").unwrap().into_iter();
        names
            .map(|(name, length)| (name.clone(), self.disk.read(&name, 0..length).unwrap()))
            .collect()
    }

    fn up(&self) -> io::Result<&MemoryDisk> {
        (!self.down.load(Ordering::Relaxed))
            .then_some(&self.disk)
            .ok_or_else(|| io::Error::other("it is down"))
    }
}

impl FileSource for Probe {
    fn label(&self) -> String {
        self.disk.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.up()?.list(folder)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let is_marker = name == kedge_store::Marker::FILE;
        (self.marker_reads).fetch_add(is_marker.into(), Ordering::Relaxed);
        let bytes = self.up()?.read(name, range)?;
        self.read.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        if bytes.len() > 8 << 20 {
            let others = self.large_reads.fetch_add(1, Ordering::SeqCst);
            self.most_large_reads
                .fetch_max(others + 1, Ordering::SeqCst);
            std::thread::sleep(std::time::Duration::from_millis(200));
            self.large_reads.fetch_sub(1, Ordering::SeqCst);
        }
        Ok(bytes)
    }
}

impl Disk for Probe {
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let is_segment = name.starts_with("ledger/");
        self.created.fetch_add(is_segment.into(), Ordering::Relaxed);
        self.up()?.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.up()?.open(name)
    }

    fn rewrite(&self, name: &str) -> io::Result<()> {
        self.up()?.rewrite(name)
    }

    fn length(&self, name: &str) -> io::Result<u64> {
        self.up()?.length(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.up()?.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.up()?.remove(name)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.up()?.sync_folder(folder)
    }
}
