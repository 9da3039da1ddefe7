//! Sends payments through the banks' client, and checks each answer.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::ensure;
use kedge_client::wire::PaymentStatus;
use kedge_client::{Error, Payment};
use kedge_trust::Seqno;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, JoinSet};

use super::audit::Checksum;
use super::batch::Batch;
use super::sender::{Reply, Sender};
use super::tally::{Answer, Tally, is_sampled};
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

    /// Has one sender make a payment now, whatever its share of the traffic, and gives how long that took.
    pub async fn pay_once(&self, sender: usize) -> anyhow::Result<Duration> {
        let (load, due) = (&self.load, Instant::now());
        let mut order = load.order(sender, due, &mut SmallRng::from_os_rng());
        order.payments.truncate(1);
        let sending = load.clone().send(order);
        load.senders[sender].thread.spawn(sending).await??;
        Ok(due.elapsed())
    }

    /// Returns once each of `senders` has had the answer to a request that was due after `instant`.
    pub async fn until_answered(&self, senders: &[usize], instant: Instant) -> anyhow::Result<()> {
        while !self.driver.is_finished() {
            {
                let tally = self.load.tally.lock();
                ensure!(tally.halted.is_empty(), "banks halted: {:?}", tally.halted);
                if senders
                    .iter()
                    .all(|it| tally.newest_due.get(it) > Some(&instant))
                {
                    break;
                }
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(())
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

    /// Each sender, once for each of its shares.
    fn busy(&self) -> impl Iterator<Item = usize> {
        (0..self.senders.len()).flat_map(|sender| vec![sender; self.senders[sender].shares])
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
            let thread = &self.senders[order.sender].thread;
            requests.spawn_on(self.clone().send(order), thread);
            while let Some(finished) = requests.try_join_next() {
                finished??;
            }
        }
        while let Some(finished) = Handle::current().block_on(requests.join_next()) {
            finished??;
        }
        Ok(())
    }

    fn make_orders(&self, rate: f64, mut random: SmallRng, made: &mpsc::SyncSender<Order>) {
        let (mut due, busy) = (self.start, Vec::from_iter(self.busy()));
        while made
            .send(self.order(busy[random.random_range(0..busy.len())], due, &mut random))
            .is_ok()
        {
            due +=
                Duration::from_secs_f64(random.sample::<f64, _>(Exp1) * self.batch.mean() / rate);
        }
    }

    async fn closed_loop(self: Arc<Self>, rate: f64, mut random: SmallRng) -> anyhow::Result<()> {
        let turns = |sender: usize| vec![sender; self.senders[sender].free_turns()];
        let channels = Vec::from_iter(self.busy().flat_map(turns));
        let gap = Duration::from_secs_f64(self.batch.mean() * channels.len() as f64 / rate);
        let mut loops = JoinSet::new();
        for sender in channels {
            let random = SmallRng::from_rng(&mut random);
            let sending = self.clone().one_by_one(sender, gap, random);
            loops.spawn_on(sending, &self.senders[sender].thread);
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

    async fn send(self: Arc<Self>, mut order: Order) -> anyhow::Result<()> {
        let sender = &self.senders[order.sender];
        match sender.pay(&mut order.payments).await {
            Ok(replies) => self.record(&order, &replies),
            Err(error) => {
                let halted = &mut self.tally.lock().halted;
                if let Some(halt @ Error::Halted(_)) = error.downcast_ref() {
                    halted.insert(sender.bank, halt.code());
                }
                if !halted.contains_key(&sender.bank) {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    fn record(&self, order: &Order, replies: &[Reply]) {
        let (at, bank) = (Instant::now(), self.senders[order.sender].bank);
        let (name, mut first) = (bank_name(bank), Seqno(u64::MAX));
        let (mut checksum, mut samples) = (Checksum::default(), Vec::new());
        let results = (replies.iter()).flat_map(|it| it.results.iter().map(move |one| (it, *one)));
        for (payment, (reply, result)) in order.payments.iter().zip(results) {
            let origin = (&*name, &*reply.channel, reply.sequence);
            checksum += Checksum::of(origin, payment.borrowed(), result);
            first = first.min(result.seqno);
            if is_sampled(result.seqno) && result.status == PaymentStatus::Settled {
                samples.push((result.seqno, at));
            }
        }
        let answer = Answer {
            sender: order.sender,
            due: order.due,
            at,
            first,
            count: checksum.count,
        };
        let mut tally = self.tally.lock();
        tally.record(bank, answer, checksum);
        tally.samples.extend(samples);
    }
}
