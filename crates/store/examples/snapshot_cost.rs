//! Measures what snapshots cost to write, to keep and to load, and what they do to the log.
//!
//! `cargo run --release -p kedge-store --example snapshot_cost -- skewed|uniform [SNAPSHOTS]`
//!
//! It works in the system's temporary folder, and reads its byte counts from Linux's `/proc`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_books::{Batch, Change, Executor, NewAccount, Payment, Request, Signer, State};
use kedge_store::{
    Cut, Disk, Entry, EntryId, FileSource, Head, Index, LocalDisk, PIECES, Payload, Sealer,
    snapshot::{self, SnapshotFile},
};
use kedge_trust::{Epoch, Fingerprint, Format, LedgerId, Receipt, ServiceKey, Term};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::Zipf;

const ACCOUNTS: u64 = 10_000_000;
const BATCH: u64 = 8000;
/// What a log writes in a millisecond at 30,000 payments a second.
const LOG_WRITE: usize = 9000;

/// One leader, with no log and no followers.
struct Ledger {
    signer: Signer,
    executor: Executor,
    sealer: Sealer,
    sequence: u64,
}

impl Ledger {
    fn new() -> Result<Self> {
        let signer = Signer {
            key: Arc::new(ServiceKey::generate()),
            ledger: LedgerId::generate(),
            epoch: Epoch(0),
        };
        let head = Head::genesis(Format::NEWEST, signer.ledger, signer.key.public());
        let mut ledger = Self {
            signer,
            executor: Executor::new(State::new(Format::NEWEST)),
            sealer: Sealer::new(State::empty(), head, None, None),
            sequence: 0,
        };
        let (name, key) = ("bank".to_owned(), Fingerprint([1; 32]));
        ledger.commit(Request::Changes(vec![Change::AddBank { name, key }]));
        for first in (0..ACCOUNTS).step_by(BATCH as usize) {
            let accounts = (first..first + BATCH).map(|number| NewAccount {
                id: account(number),
                bank: "bank".into(),
                currency: "EUR".into(),
                credit_limit: 1 << 50,
            });
            ledger.commit(Request::accounts(accounts.collect())?);
        }
        Ok(ledger)
    }

    fn commit(&mut self, request: Request) -> Option<Cut> {
        let (block, _) = self.executor.execute(&[request], &self.signer, Term(1));
        let id = EntryId {
            term: Term(1),
            index: Index::after(self.sealer.open_part().last_id()),
        };
        let payload = Payload::Block(block.into());
        (self.sealer).feed(&Entry { id, payload }, Some(&self.executor.commit()))
    }

    fn pay_until_cut(&mut self, disk: &dyn Disk, pick: &mut dyn FnMut() -> u64) -> Result<Cut> {
        loop {
            let payments = (0..BATCH).map(|_| Payment {
                from: account(pick()),
                to: account(pick()),
                amount: 1 + pick() % 1_000_000,
                currency: "EUR".into(),
                ..Default::default()
            });
            self.sequence += 1;
            let batch = Batch::new("bank", "main", self.sequence, &Vec::from_iter(payments))?;
            if let Some(cut) = self.commit(Request::Payments(batch)) {
                return Ok(cut);
            }
            self.sealer.tend(disk)?;
        }
    }

    fn snapshot(&mut self, disk: &dyn Disk, cut: &Cut) -> Result<()> {
        let staged = self.sealer.stage(disk, cut)?;
        self.commit(Request::Evidence(cut.evidence));
        let open = self.sealer.open_part();
        let (size, mut nodes) = (open.seqno(), open.nodes());
        open.add_tile_leaves(&mut nodes, size);
        let path = nodes.inclusion_proof(size.index(), size.0)?;
        let leaf = open.blocks_from(size).find_map(|block| block.leaf(size));
        let (leaf, root) = (leaf.context("no evidence")?, open.frontier().root());
        let Signer { key, ledger, epoch } = &self.signer;
        let receipt = Receipt::sign(key, *ledger, *epoch, size, root, &leaf, path);
        Ok(self.sealer.publish(disk, staged, &receipt)?)
    }

    /// The seconds that loading and verifying the snapshot of `cut` takes on 4 threads.
    fn load(&self, disk: &dyn Disk, cut: &Cut) -> Result<f64> {
        let Signer { key, ledger, epoch } = &self.signer;
        let file = SnapshotFile::read(disk, &snapshot::name(cut.evidence.seqno))?;
        let proven = file.receipt.verify(&key.anchor(*ledger, *epoch), None)?;
        let evidence = proven.evidence().context("no evidence")?;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build()?;
        let start = Instant::now();
        let mut state = pool.install(|| snapshot::load(&[disk], &file.packing, &evidence))?;
        let seconds = start.elapsed().as_secs_f64();
        ensure!(state.digest() == cut.evidence.state, "another state");
        Ok(seconds)
    }
}

fn account(number: u64) -> String {
    format!("DE{number:020}")
}

fn bytes_written_by_this_thread() -> Result<f64> {
    let counters = std::fs::read_to_string("/proc/thread-self/io")?;
    let count = counters
        .lines()
        .find_map(|line| line.strip_prefix("wchar: "));
    Ok(count.context("no wchar in /proc")?.parse()?)
}

/// Runs `work` while another thread appends and syncs as a log does. Adds those times to `syncs`.
fn beside_a_log<T>(disk: &dyn Disk, syncs: &mut Vec<f64>, work: impl FnOnce() -> T) -> Result<T> {
    let (mut log, done) = (disk.create("log")?, AtomicBool::new(false));
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                let start = Instant::now();
                log.append(&[1; LOG_WRITE])?;
                log.sync()?;
                syncs.push(start.elapsed().as_secs_f64());
                thread::sleep(Duration::from_millis(1).saturating_sub(start.elapsed()));
            }
            anyhow::Ok(())
        });
        let result = work();
        done.store(true, Ordering::Relaxed);
        writer.join().expect("no panic").map(|()| result)
    })
}

fn report(what: &str, scale: f64, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    let at = |share: f64| values[((values.len() - 1) as f64 * share) as usize] * scale;
    let mean = values.iter().sum::<f64>() / values.len() as f64 * scale;
    let (median, p99, worst) = (at(0.5), at(0.99), at(1.0));
    println!("{what}: mean {mean:.1}, median {median:.1}, p99 {p99:.1}, worst {worst:.1}");
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let (mut random, zipf) = (StdRng::seed_from_u64(1), Zipf::new(ACCOUNTS as f64, 0.99)?);
    let mut pick: Box<dyn FnMut() -> u64> = match arguments.next().as_deref() {
        // The multiplier scatters the hot accounts over the whole state.
        Some("skewed") => Box::new(|| random.sample(zipf) as u64 * 7_368_787 % ACCOUNTS),
        Some("uniform") => Box::new(|| random.random_range(0..ACCOUNTS)),
        _ => bail!("usage: snapshot_cost skewed|uniform [SNAPSHOTS]"),
    };
    let snapshots = arguments.next().map_or(Ok(66), |count| count.parse())?;
    let folder = tempfile::tempdir()?;
    let (disk, mut ledger) = (LocalDisk::new(folder.path()), Ledger::new()?);
    let first = ledger.pay_until_cut(&disk, &mut pick)?;
    ledger.snapshot(&disk, &first)?;
    println!("state: {} MB", ledger.sealer.snapshot_bytes() / 1_000_000);

    let [mut bytes, mut writes, mut syncs, mut loads] = [const { Vec::new() }; 4];
    for number in 1..=snapshots {
        let before = bytes_written_by_this_thread()?;
        let cut = ledger.pay_until_cut(&disk, &mut pick)?;
        let start = Instant::now();
        beside_a_log(&disk, &mut syncs, || ledger.snapshot(&disk, &cut))??;
        writes.push(start.elapsed().as_secs_f64());
        bytes.push(bytes_written_by_this_thread()? - before);
        if number % 8 == 0 {
            loads.push(ledger.load(&disk, &cut)?);
        }
    }
    let kept: u64 = disk.list(PIECES)?.iter().map(|(_, length)| length).sum();
    let count = snapshot::list(&disk)?.len();
    println!("kept: {count} snapshots in {} MB", kept / 1_000_000);
    report("written for each segment, MB", 1e-6, bytes);
    report("writing at the cut, ms", 1e3, writes);
    report("a log's sync meanwhile, ms", 1e3, syncs);
    report("loading, ms", 1e3, loads);
    Ok(())
}
