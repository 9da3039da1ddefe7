//! The banks of an instant scheme. Each places holds, and confirms those that its feed shows it.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use hdrhistogram::Histogram;
use kedge_books::{Decision, Hold, Outcome, Payment, PaymentId, Reason};
use kedge_client::wire::{
    Kinds, MAX_ITEMS, MAX_PAGE, PageParameters, PaymentResult, PaymentStatus,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::bench::payments::audit::{self, Checksum};
use crate::bench::payments::tally::{histogram, quantile_ms};
use crate::bench::payments::{Service, WARM_UP};
use crate::synth::workload::{BANKS, Traffic, account_id, account_number, bank_name, bank_of};

/// A bank sends all the holds that have fallen due this often, as the client's batcher would.
const GAP: Duration = Duration::from_millis(2);
const REQUESTS_IN_FLIGHT: usize = 16;
const HOLD_MS: u32 = 7000;
/// How long the last holds may take to be decided.
const DRAIN: Duration = Duration::from_secs(60);
const BALANCES_READ: usize = 1000;

pub struct Scheme {
    service: Service,
    measured_from: Instant,
    record: Mutex<Record>,
}

/// What the banks were told. The histograms hold microseconds since each payment was due.
#[derive(Clone)]
pub struct Record {
    /// When each payment that has not ended was due.
    open: HashMap<PaymentId, Instant>,
    balances: Vec<i64>,
    pub told: Checksum,
    pub held: Histogram<u64>,
    pub seen: Histogram<u64>,
    pub confirmed: Histogram<u64>,
    pub expired: u64,
}

/// New payments from the accounts of `bank`, which are held for any `ms`.
pub fn draw(service: &Service, bank: usize, count: usize, ms: Option<u32>) -> Vec<Payment> {
    let asked = &service.traffic;
    let traffic = Traffic::new(asked.accounts, asked.skew, asked.references);
    let mut payments = traffic.draw(&mut rand::rng(), bank, count).to_vec();
    for payment in &mut payments {
        payment.id = asked.ids.fresh();
        payment.hold = ms.map(|ms| Hold { ms, decider: None });
    }
    payments
}

impl Scheme {
    /// Returns once every payment that fell due within `length`, after a warm-up, has ended.
    pub async fn run(service: Service, length: Duration) -> anyhow::Result<Arc<Self>> {
        let scheme = Arc::new(Self {
            measured_from: Instant::now() + Duration::from_secs(WARM_UP as u64),
            record: Mutex::new(Record {
                open: HashMap::new(),
                balances: vec![0; service.traffic.accounts as usize],
                told: Checksum::default(),
                held: histogram(),
                seen: histogram(),
                confirmed: histogram(),
                expired: 0,
            }),
            service,
        });
        let (end, mut payers, mut payees) =
            (scheme.measured_from + length, Vec::new(), JoinSet::new());
        for (bank, lane) in scheme.service.lanes.iter().enumerate() {
            let paying = lane.spawn(scheme.clone().pay_until(bank, end));
            payers.push(async { paying.await? });
            payees.spawn_on(scheme.clone().follow(bank), lane);
        }
        let drained = async {
            try_join_all(payers).await?;
            let deadline = Instant::now() + DRAIN;
            while !scheme.record.lock().open.is_empty() {
                ensure!(Instant::now() < deadline, "some holds were never decided");
                sleep(GAP).await;
            }
            Ok(())
        };
        tokio::select! {
            drained = drained => drained?,
            Some(failed) = payees.join_next() => failed??,
        }
        Ok(scheme)
    }

    async fn pay_until(self: Arc<Self>, bank: usize, end: Instant) -> anyhow::Result<()> {
        let rate = f64::from(self.service.traffic.rate) / BANKS as f64;
        let (mut random, mut next) = (SmallRng::from_os_rng(), Instant::now());
        let (mut requests, mut ticks) = (Requests::default(), interval(GAP));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        while next < end {
            ticks.tick().await;
            requests.until_room().await?;
            let (mut due, now) = (Vec::new(), end.min(Instant::now()));
            while next < now && due.len() < MAX_ITEMS {
                due.push(next);
                next += Duration::from_secs_f64(random.sample::<f64, _>(Exp1) / rate);
            }
            if !due.is_empty() {
                requests.0.spawn(self.clone().place(bank, due));
            }
        }
        requests.0.join_all().await.into_iter().collect()
    }

    async fn place(self: Arc<Self>, bank: usize, due: Vec<Instant>) -> anyhow::Result<()> {
        let payments = draw(&self.service, bank, due.len(), Some(HOLD_MS));
        let ids = || payments.iter().filter_map(|it| it.id).zip(due.clone());
        self.record.lock().open.extend(ids());
        let client = &self.service.banks[bank];
        let mut results = client.pay_by_new_id(&payments).await?;
        // A request that was sent again is told of its holds' endings.
        let has_ended = |it: &&mut PaymentResult| {
            matches!(it.status, PaymentStatus::Settled | PaymentStatus::Expired)
        };
        for result in results.iter_mut().filter(has_ended) {
            let ending = client.transaction(result.seqno).await?;
            let held_at = ending.payment().and_then(|it| it.held_at);
            let hold = client
                .transaction(held_at.context("an ending names no hold")?)
                .await?;
            *result = PaymentResult::of(&hold).context("an ending names no payment")?;
        }
        let (name, mut record) = (bank_name(bank), self.record.lock());
        for ((payment, result), (id, due)) in payments.iter().zip(results).zip(ids()) {
            record.note(&name, payment, result);
            match (result.status, result.reason) {
                (PaymentStatus::Held, _) => self.time(&mut record.held, due),
                (_, Some(Reason::InsufficientFunds)) => _ = record.open.remove(&id),
                _ => bail!("a hold got {result:?}"),
            }
        }
        Ok(())
    }

    /// Returns only if something fails.
    async fn follow(self: Arc<Self>, bank: usize) -> anyhow::Result<()> {
        let mut feed = self.service.banks[bank].feed(PageParameters {
            from: Some(self.service.before.next()),
            limit: Some(MAX_PAGE.min(MAX_ITEMS)),
            kinds: Some(Kinds::Holds),
            ..PageParameters::default()
        });
        let mut requests = Requests::default();
        loop {
            requests.until_room().await?;
            let page = feed.next().await?;
            let own = page.iter().filter_map(|it| it.payment()).filter(|it| {
                it.outcome == Outcome::Held && account_number(&it.to).map(bank_of) == Some(bank)
            });
            let holds = Vec::from_iter(own.map(|it| (it.bank.clone(), it.payment())));
            if !holds.is_empty() {
                requests.0.spawn(self.clone().confirm(bank, holds));
            }
        }
    }

    /// Takes each hold with the bank that sent it.
    async fn confirm(
        self: Arc<Self>,
        bank: usize,
        holds: Vec<(String, Payment)>,
    ) -> anyhow::Result<()> {
        let (mut decisions, mut due) = (Vec::new(), Vec::new());
        for (bank, hold) in &holds {
            let (id, mut record) = (hold.id.context("a hold has no id")?, self.record.lock());
            let since = *(record.open.get(&id)).context("a feed gave a hold that is not open")?;
            self.time(&mut record.seen, since);
            let (bank, confirm) = (bank.clone(), true);
            decisions.push(Decision {
                bank,
                id,
                confirm,
                was_settled: false,
            });
            due.push(since);
        }
        let results = self.service.banks[bank].decide(&decisions).await?;
        let mut record = self.record.lock();
        for (at, ((bank, hold), result)) in holds.iter().zip(results).enumerate() {
            record.open.remove(&decisions[at].id);
            record.note(bank, hold, result);
            match result.status {
                PaymentStatus::Settled => self.time(&mut record.confirmed, due[at]),
                PaymentStatus::Expired => record.expired += 1,
                _ => bail!("a confirmation got {result:?}"),
            }
        }
        Ok(())
    }

    fn time(&self, microseconds: &mut Histogram<u64>, due: Instant) {
        if due >= self.measured_from {
            *microseconds += due.elapsed().as_micros() as u64;
        }
    }

    /// Fails unless the ledger's holds and endings are exactly those that the banks were told, and a
    /// sample of the accounts adds up, with nothing left on hold.
    pub async fn audit(&self) -> anyhow::Result<Record> {
        let (operator, record) = (&self.service.operator, self.record.lock().clone());
        audit::each_once(operator, self.service.before.next(), record.told).await?;
        let moved = Vec::from_iter((0..).zip(&record.balances).filter(|it| *it.1 != 0));
        for &(number, &balance) in moved.iter().step_by(moved.len() / BALANCES_READ + 1) {
            let account = operator.account(&account_id(number)).await?;
            ensure!(
                (account.balance, account.held) == (balance, Some(0)),
                "the confirmed holds add up to {balance}, not to {account:?}"
            );
        }
        Ok(record)
    }
}

impl Record {
    fn note(&mut self, bank: &str, payment: &Payment, result: PaymentResult) {
        self.told += Checksum::of((bank, "", 0), payment.borrowed(), result);
        if result.status == PaymentStatus::Settled {
            let number = |id| account_number(id).expect("it is the benchmark's") as usize;
            self.balances[number(&payment.from)] -= payment.amount.cast_signed();
            self.balances[number(&payment.to)] += payment.amount.cast_signed();
        }
    }
}

/// One bank's requests of one kind that are in flight.
#[derive(Default)]
struct Requests(JoinSet<anyhow::Result<()>>);

impl Requests {
    /// Fails if one of them has.
    async fn until_room(&mut self) -> anyhow::Result<()> {
        while let Some(finished) = match self.0.len() < REQUESTS_IN_FLIGHT {
            true => self.0.try_join_next(),
            false => self.0.join_next().await,
        } {
            finished??;
        }
        Ok(())
    }
}

/// How long payments took to get so far.
#[derive(Serialize)]
pub struct Stage {
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

impl Stage {
    pub fn of(microseconds: &Histogram<u64>) -> Self {
        Self {
            p50_ms: quantile_ms(microseconds, 0.5),
            p99_ms: quantile_ms(microseconds, 0.99),
            p999_ms: quantile_ms(microseconds, 0.999),
            max_ms: quantile_ms(microseconds, 1.0),
        }
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "p50 {:.1} ms, p99 {:.1}, p99.9 {:.1}, max {:.1}",
            self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms
        )
    }
}
