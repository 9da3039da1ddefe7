//! Sends payments through the banks' client, and checks each answer.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::try_join_all;
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_client::{Batcher, Channel, Client, Error, Payment};
use kedge_trust::Seqno;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, JoinSet};

use super::audit::Checksum;
use super::batch::Batch;
use super::tally::{Tally, is_sampled};
use crate::synth::workload::{Traffic, bank_name};

const ORDERS_AHEAD: usize = 256;

/// When requests fall due. Rates are payments a second, of all senders together.
#[derive(Clone, Copy)]
pub enum Pace {
    /// At random, whatever became of earlier requests.
    Open(f64),
    /// On each channel once its last request is answered, but no faster than this.
    UpTo(f64),
}

/// One bank's channels. A request that finds them all busy waits, and the wait counts as latency.
pub struct Sender {
    bank: usize,
    thread: &'static Handle,
    idle: Mutex<Vec<Channel>>,
    turns: Semaphore,
    /// Takes the place of the channels.
    batcher: Option<Batcher>,
}

impl Sender {
    pub async fn new(
        client: Client,
        bank: usize,
        thread: &'static Handle,
        channels: usize,
    ) -> anyhow::Result<Self> {
        let used = client.channels().await?;
        let open = |number| {
            let name = format!("bench-{number}");
            let last = used
                .iter()
                .find(|used| used.channel == name)
                .map_or(0, |used| used.sequence);
            client.channel_after(&name, last)
        };
        Ok(Self::on(
            bank,
            thread,
            (0..channels).rev().map(open).collect(),
        ))
    }

    pub fn on(bank: usize, thread: &'static Handle, channels: Vec<Channel>) -> Self {
        Self {
            bank,
            thread,
            turns: Semaphore::new(channels.len()),
            idle: Mutex::new(channels),
            batcher: None,
        }
    }

    pub async fn batching(self, client: Client) -> anyhow::Result<Self> {
        let batcher = self
            .thread
            .spawn(async move { client.batcher("batcher").await });
        let batcher = Some(batcher.await??);
        Ok(Self { batcher, ..self })
    }
}

pub struct Load {
    traffic: Traffic,
    senders: Vec<Sender>,
    batch: Batch,
    start: Instant,
    stopped: AtomicBool,
    tally: Mutex<Tally>,
}

/// Traffic that flows until this is stopped or dropped.
pub struct Running {
    load: Arc<Load>,
    driver: JoinHandle<anyhow::Result<()>>,
}

impl Running {
    pub fn started(&self) -> Instant {
        self.load.start
    }

    pub async fn until_every_bank_pays_or_halts(&self, instant: Instant) {
        let settled = |tally: &Tally| tally.banks_paying_after(instant) + tally.halted.len();
        while settled(&self.load.tally.lock()) < self.load.senders.len() {
            if self.driver.is_finished() {
                break;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Sends no more, and waits for the answers that are outstanding.
    pub async fn stop(self) -> anyhow::Result<Tally> {
        let tally = self.stop_though_halted().await?;
        ensure!(tally.halted.is_empty(), "banks halted: {:?}", tally.halted);
        Ok(tally)
    }

    pub async fn stop_though_halted(mut self) -> anyhow::Result<Tally> {
        self.load.stopped.store(true, Ordering::Relaxed);
        (&mut self.driver).await??;
        Ok(self.load.tally.lock().clone())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.load.stopped.store(true, Ordering::Relaxed);
    }
}

/// A request that is due.
struct Order {
    sender: usize,
    payments: Vec<Payment>,
    due: Instant,
}

impl Load {
    pub fn start(
        traffic: Traffic,
        senders: Vec<Sender>,
        batch: Batch,
        seed: u64,
        pace: Pace,
    ) -> Running {
        let start = Instant::now();
        let tally = Mutex::new(Tally::new(start));
        let load = Arc::new(Self {
            traffic,
            senders,
            batch,
            start,
            stopped: false.into(),
            tally,
        });
        let (driven, random) = (load.clone(), SmallRng::seed_from_u64(seed));
        let driver = match pace {
            // The async timer's millisecond is too coarse to say when a request is due.
            Pace::Open(rate) => tokio::task::spawn_blocking(move || driven.open_loop(rate, random)),
            Pace::UpTo(rate) => tokio::spawn(driven.closed_loop(rate, random)),
        };
        Running { load, driver }
    }

    fn open_loop(self: Arc<Self>, rate: f64, random: SmallRng) -> anyhow::Result<()> {
        // Making payments up takes time that is no part of the service's latency.
        let (made, orders) = mpsc::sync_channel(ORDERS_AHEAD);
        let maker = self.clone();
        std::thread::spawn(move || maker.make_orders(rate, random, &made));
        let mut requests = JoinSet::new();
        for order in orders
            .iter()
            .take_while(|_| !self.stopped.load(Ordering::Relaxed))
        {
            std::thread::sleep(order.due.saturating_duration_since(Instant::now()));
            let thread = self.senders[order.sender].thread;
            requests.spawn_on(self.clone().send(order), thread);
            while let Some(finished) = requests.try_join_next() {
                finished??;
            }
        }
        Handle::current()
            .block_on(requests.join_all())
            .into_iter()
            .collect()
    }

    fn make_orders(&self, rate: f64, mut random: SmallRng, made: &mpsc::SyncSender<Order>) {
        let mut due = self.start;
        while made
            .send(self.order(random.random_range(0..self.senders.len()), due, &mut random))
            .is_ok()
        {
            due +=
                Duration::from_secs_f64(random.sample::<f64, _>(Exp1) * self.batch.mean() / rate);
        }
    }

    async fn closed_loop(self: Arc<Self>, rate: f64, mut random: SmallRng) -> anyhow::Result<()> {
        let senders = self.senders.iter().enumerate();
        let channels: Vec<_> = senders
            .flat_map(|(index, sender)| vec![index; sender.idle.lock().len()])
            .collect();
        let gap = Duration::from_secs_f64(self.batch.mean() * channels.len() as f64 / rate);
        let mut loops = JoinSet::new();
        for sender in channels {
            let random = SmallRng::from_rng(&mut random);
            let sending = self.clone().one_by_one(sender, gap, random);
            loops.spawn_on(sending, self.senders[sender].thread);
        }
        loops.join_all().await.into_iter().collect()
    }

    async fn one_by_one(
        self: Arc<Self>,
        sender: usize,
        gap: Duration,
        mut random: SmallRng,
    ) -> anyhow::Result<()> {
        let mut next = self.start + gap.mul_f64(random.random());
        while !self.stopped.load(Ordering::Relaxed) {
            if next > Instant::now() {
                tokio::time::sleep_until(next.into()).await;
            }
            let due = Instant::now();
            self.clone()
                .send(self.order(sender, due, &mut random))
                .await?;
            next = due + gap;
        }
        Ok(())
    }

    fn order(&self, sender: usize, due: Instant, random: &mut SmallRng) -> Order {
        let count = self.batch.draw(random);
        let payments = self
            .traffic
            .draw(random, self.senders[sender].bank, count)
            .to_vec();
        Order {
            sender,
            payments,
            due,
        }
    }

    async fn send(self: Arc<Self>, order: Order) -> anyhow::Result<()> {
        let sender = &self.senders[order.sender];
        if let Some(batcher) = &sender.batcher {
            let each = order
                .payments
                .iter()
                .map(|payment| batcher.pay(payment.clone()));
            let paid = try_join_all(each).await?;
            self.record(
                &order,
                paid.iter()
                    .map(|paid| (&*paid.channel, paid.sequence, paid.result)),
            );
            return Ok(());
        }
        let _turn = sender.turns.acquire().await?;
        let mut channel = sender
            .idle
            .lock()
            .pop()
            .expect("a turn stands for an idle channel");
        let result = self.pay(&mut channel, &order).await;
        sender.idle.lock().push(channel);
        result
    }

    async fn pay(&self, channel: &mut Channel, order: &Order) -> anyhow::Result<()> {
        let payments = &order.payments;
        let bank = self.senders[order.sender].bank;
        let results = match channel.pay(payments).await {
            Err(halt @ Error::Halted(_)) => {
                self.tally.lock().halted.insert(bank, halt.code());
                return Ok(());
            }
            Err(_) if self.tally.lock().halted.contains_key(&bank) => return Ok(()),
            results => results?,
        };
        let in_order = results.windows(2).all(|pair| pair[0].seqno < pair[1].seqno);
        ensure!(
            results.len() == payments.len() && in_order,
            "a wrong answer: {results:?}"
        );
        let (name, sequence) = (channel.name(), channel.sequence());
        self.record(
            order,
            results.into_iter().map(|result| (name, sequence, result)),
        );
        Ok(())
    }

    /// Takes each payment's channel, sequence number and result.
    fn record<'a>(
        &self,
        order: &Order,
        results: impl Iterator<Item = (&'a str, u64, PaymentResult)>,
    ) {
        let (answered, bank) = (Instant::now(), self.senders[order.sender].bank);
        let (name, mut first) = (bank_name(bank), Seqno(u64::MAX));
        let (mut checksum, mut samples) = (Checksum::default(), Vec::new());
        for (payment, (channel, sequence, result)) in order.payments.iter().zip(results) {
            checksum += Checksum::of((&name, channel, sequence), payment.borrowed(), result);
            first = first.min(result.seqno);
            if is_sampled(result.seqno) && result.status == PaymentStatus::Settled {
                samples.push((result.seqno, answered));
            }
        }
        let mut tally = self.tally.lock();
        tally.record(bank, order.due, answered, first, checksum);
        tally.samples.extend(samples);
    }
}
