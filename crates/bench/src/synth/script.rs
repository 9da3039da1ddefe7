//! What happens in a synthetic history, and in which order: a function of the settings alone.
//!
//! Sketching a block is cheap and sequential; drawing its payments is neither. So several threads
//! each sketch the whole history and fill in only their own share of it.

use std::ops::Range;
use std::sync::mpsc::sync_channel;
use std::thread::Scope;

use kedge_books::Request;
use rand::prelude::*;

use super::Settings;
use super::service::time_after;
use super::workload::{self, BANKS, Ids, References, Traffic};

/// About how many bytes of the ledger each takes.
const PAYMENT_BYTES: u64 = 300;
const ID_BYTES: u64 = 35;
const ACCOUNT_BYTES: u64 = 90;
const DEFAULT_ACCOUNTS: u64 = 1_000_000;
const LARGEST_BLOCK: u64 = 4096;
const CHANNELS_PER_BANK: usize = 8;
/// The share of payments that a bank gets wrong.
const MISTAKES: f64 = 0.01;
/// The last account opens this far into the history.
const OPENING_ENDS: f64 = 0.8;

/// The next thing to happen.
pub struct ScriptStep<Block = Vec<Request>> {
    pub event: Event<Block>,
    /// How many payments and openings of accounts are still to come.
    pub remaining: u64,
}

pub enum Event<Block = Vec<Request>> {
    Block(Block),
    /// The record that turns format 2 on.
    Upgrade,
    /// A disaster, then that many recoveries that die, then one that does not.
    Recovery {
        crashed: u32,
    },
}

pub struct Script {
    seed: u64,
    traffic: Traffic,
    ids: Ids,
    accounts: u64,
    transactions: u64,
    largest_block: u64,
    /// For each recovery, the transactions before it and the attempts that crash.
    recoveries: Vec<(u64, u32)>,
    crashes_at_the_tip: u32,
    /// The transactions before the upgrade, if there is one.
    upgrade: Option<u64>,
}

impl Script {
    pub fn new(settings: &Settings) -> Self {
        let size = settings.size.as_u64();
        let fitting = (size / 4 / ACCOUNT_BYTES).clamp(2 * BANKS as u64, DEFAULT_ACCOUNTS);
        let accounts = settings.accounts.unwrap_or(fitting);
        let payment_bytes = PAYMENT_BYTES + ID_BYTES * u64::from(settings.ids != Ids::None);
        let transactions = accounts + size.saturating_sub(accounts * ACCOUNT_BYTES) / payment_bytes;

        let mut rng = SmallRng::seed_from_u64(settings.seed);
        let ends = epoch_ends(&mut rng, settings, transactions);
        let mut recoveries: Vec<_> = ends.into_iter().map(|end| (end, 0)).collect();
        let crashes_at_the_tip = if recoveries.is_empty() {
            settings.crashed
        } else {
            settings.crashed.div_ceil(3)
        };
        for _ in crashes_at_the_tip..settings.crashed {
            recoveries
                .choose_mut(&mut rng)
                .expect("there is a recovery")
                .1 += 1;
        }
        Self {
            seed: rng.random(),
            traffic: Traffic::new(accounts, settings.traffic, References::Long)
                .with_mistakes(MISTAKES),
            ids: settings.ids,
            accounts,
            transactions,
            largest_block: (settings.snapshot_every / 16).clamp(1, LARGEST_BLOCK),
            recoveries,
            crashes_at_the_tip,
            upgrade: (settings.format_1.filter(|part| *part < settings.size))
                .map(|part| (transactions as f64 * part.as_u64() as f64 / size as f64) as u64),
        }
    }

    pub fn accounts(&self) -> u64 {
        self.accounts
    }

    /// Payments and openings of accounts, in all.
    pub fn transactions(&self) -> u64 {
        self.transactions
    }

    /// How many recoveries die after the last step.
    pub fn crashes_at_the_tip(&self) -> u32 {
        self.crashes_at_the_tip
    }

    /// The steps in order, made ahead of need on threads that end when the iterator is dropped.
    pub fn steps<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
    ) -> impl Iterator<Item = ScriptStep> {
        let threads = (rayon::current_num_threads() / 2).clamp(1, 8);
        let start = |thread| {
            let (sender, queue) = sync_channel(2);
            let share = Sketcher::new(self).skip(thread).step_by(threads);
            scope.spawn(move || {
                share
                    .map(|step| self.fill_in(step))
                    .try_for_each(|step| sender.send(step).ok())
            });
            queue
        };
        let queues: Vec<_> = (0..threads).map(start).collect();
        (0..).map_while(move |turn| queues[turn % threads].recv().ok())
    }

    fn fill_in(&self, ScriptStep { event, remaining }: ScriptStep<Sketch>) -> ScriptStep {
        let event = match event {
            Event::Block(sketch) => Event::Block(sketch.requests(self.traffic, self.ids)),
            Event::Upgrade => Event::Upgrade,
            Event::Recovery { crashed } => Event::Recovery { crashed },
        };
        ScriptStep { event, remaining }
    }

    /// How many accounts should be open once `done` transactions are. Most open early, so that
    /// most of the history runs on a state of nearly full size.
    fn accounts_due(&self, done: u64) -> u64 {
        let progress = (done as f64 / (OPENING_ENDS * self.transactions as f64)).min(1.0);
        (self.accounts as f64 * progress.sqrt().sqrt()) as u64
    }
}

/// Where each epoch but the last ends. The lengths are very uneven, but the first epoch is long
/// enough for a snapshot if the history is.
fn epoch_ends(rng: &mut impl Rng, settings: &Settings, transactions: u64) -> Vec<u64> {
    let reserved = if transactions > settings.snapshot_every {
        settings.snapshot_every
    } else {
        0
    };
    let weights: Vec<f64> = (0..=settings.recoveries)
        .map(|_| rng.random::<f64>().powi(3))
        .collect();
    let scale = (transactions - reserved) as f64 / weights.iter().sum::<f64>();
    let ends = weights.iter().scan(0.0, |sum, weight| {
        *sum += weight;
        Some((reserved + (*sum * scale) as u64).min(transactions))
    });
    ends.take(settings.recoveries as usize).collect()
}

/// A block with everything decided but its payments.
struct Sketch {
    seed: u64,
    /// How many payments and openings come before it.
    after: u64,
    opens: Range<u64>,
    batches: Vec<BatchSketch>,
}

struct BatchSketch {
    bank: usize,
    channel: usize,
    sequence: u64,
    payments: usize,
}

impl Sketch {
    fn requests(self, traffic: Traffic, ids: Ids) -> Vec<Request> {
        let (traffic, mut rng) = (
            traffic.while_open(self.opens.end),
            SmallRng::seed_from_u64(self.seed),
        );
        let accounts = (!self.opens.is_empty())
            .then(|| Request::accounts(self.opens.map(workload::account).collect()));
        let batches = self.batches.iter().map(|sketch| {
            let payments = traffic.draw(&mut rng, sketch.bank, sketch.payments);
            payments
                .with_ids(|| ids.draw(&mut rng, time_after(self.after)))
                .batch(&format!("synth-{}", sketch.channel + 1), sketch.sequence)
                .map(|batch| Request::Payments(batch).with_ids_unchecked())
        });
        let requests: Result<_, _> = accounts.into_iter().chain(batches).collect();
        requests.expect("the workload keeps to the limits")
    }
}

/// Runs through a script.
struct Sketcher<'a> {
    script: &'a Script,
    rng: SmallRng,
    done: u64,
    open: u64,
    recoveries: &'a [(u64, u32)],
    upgrade: Option<u64>,
    sequences: [[u64; CHANNELS_PER_BANK]; BANKS],
}

impl<'a> Sketcher<'a> {
    fn new(script: &'a Script) -> Self {
        Self {
            script,
            rng: SmallRng::seed_from_u64(script.seed),
            done: 0,
            open: 0,
            recoveries: &script.recoveries,
            upgrade: script.upgrade,
            sequences: Default::default(),
        }
    }

    fn block(&mut self, room: u64) -> Sketch {
        let largest = self.script.largest_block;
        let size = self
            .rng
            .random_range(largest.div_ceil(2)..=largest)
            .min(room);
        self.done += size;
        let opens = self.open..self.open + self.openings(size);
        self.open = opens.end;
        let mut batches = Vec::new();
        let mut payments = (size - (opens.end - opens.start)) as usize;
        while payments > 0 {
            let batch = self.batch(payments);
            payments -= batch.payments;
            batches.push(batch);
        }
        Sketch {
            seed: self.rng.random(),
            after: self.done - size,
            opens,
            batches,
        }
    }

    /// How many of a block's `size` transactions open accounts: at most half, unless a bank has
    /// none yet or the history would otherwise end before they all open.
    fn openings(&self, size: u64) -> u64 {
        let Script {
            accounts,
            transactions,
            ..
        } = *self.script;
        let wanted = self
            .script
            .accounts_due(self.done)
            .min(self.open + size / 2);
        let needed = accounts
            .saturating_sub(transactions - self.done)
            .max(accounts.min(BANKS as u64));
        wanted.max(needed).saturating_sub(self.open).min(size)
    }

    fn batch(&mut self, most: usize) -> BatchSketch {
        let bank = self.rng.random_range(0..BANKS.min(self.open as usize));
        let channel = self.rng.random_range(0..CHANNELS_PER_BANK);
        let typical = 1 << self.rng.random_range(0..10);
        self.sequences[bank][channel] += 1;
        BatchSketch {
            bank,
            channel,
            sequence: self.sequences[bank][channel],
            payments: self.rng.random_range(1..=typical).min(most),
        }
    }
}

impl Iterator for Sketcher<'_> {
    type Item = ScriptStep<Sketch>;

    fn next(&mut self) -> Option<Self::Item> {
        let epoch_end = self
            .recoveries
            .first()
            .map_or(self.script.transactions, |&(end, _)| end);
        // An epoch does not end with the upgrade, so that the cut's evidence has a block to follow.
        let is_due = |due: &mut u64| (*due..epoch_end).contains(&self.done);
        let event = match epoch_end - self.done {
            _ if self.upgrade.take_if(is_due).is_some() => Event::Upgrade,
            0 => Event::Recovery {
                crashed: self.recoveries.split_off_first()?.1,
            },
            room => Event::Block(self.block(room)),
        };
        Some(ScriptStep {
            event,
            remaining: self.script.transactions - self.done,
        })
    }
}
