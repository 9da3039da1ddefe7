//! A service under test: its clients, its made-up accounts, and the traffic to send it.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kedge_client::wire::{AccountResult, MAX_ITEMS};
use kedge_client::{Client, Settings};
use kedge_commands::client::connection::from_folder;
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use kedge_node::config::OperatorConfig;
use kedge_trust::Seqno;
use tokio::runtime::Handle;

use super::audit::{self, Checksum};
use super::batch::Batch;
use super::load::{Load, Pace, Running};
use super::python::{PYTHON_THREADS, Python, RUST_SHARES};
use super::sender::{Sender, Way};
use crate::synth::workload::{self, BANKS, Ids, References, Skew, bank_name};

/// Long enough for a full replay.
const LONGEST_OUTAGE: Duration = Duration::from_secs(1800);
/// A bank has 4,096 channels in all, and each disaster takes this many for good.
const NEW_CHANNELS: u16 = 32;
const REQUESTS_WHILE_OPENING: usize = 8;

#[derive(clap::Args, Clone)]
pub struct Traffic {
    /// Accounts to open
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u64).range(BANKS as u64..=u32::MAX.into()))]
    pub accounts: u64,
    #[arg(long, default_value = "zipf")]
    pub skew: Skew,
    /// Payments a second, whether or not earlier ones were answered
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Send as fast as the service answers, with one request in flight on each channel
    #[arg(long, conflicts_with = "rate")]
    pub peak: bool,
    /// Payments in a request, or `mixed` for sizes from 1 to 1,000
    #[arg(long, default_value = "mixed")]
    pub batch: Batch,
    #[arg(long, default_value = "long")]
    pub references: References,
    /// Which ids the payments have
    #[arg(long, default_value = "none")]
    pub ids: Ids,
    /// Channels for each bank, or with ids its requests in flight [default: 256, or 1 with --peak]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=2048))]
    pub channels: Option<u16>,
    /// Each bank calls a follower, not the leader
    #[arg(long)]
    pub spread: bool,
    /// Each bank hands its payments one by one to the client's batcher; use with --batch 1
    #[arg(long, conflicts_with_all = ["peak", "channels"])]
    pub batcher: bool,
    /// Fixes the payments [default: a new one each time]
    #[arg(long)]
    pub seed: Option<u64>,
}

pub struct Service {
    pub operator: Client,
    pub banks: Vec<Client>,
    settings: Vec<Settings>,
    /// A thread for each bank's connections and requests, as if it had a machine to itself.
    pub(super) lanes: Vec<&'static Handle>,
    pub traffic: Traffic,
    /// The last transaction before this run's payments.
    pub before: Seqno,
}

impl Service {
    /// Opens the accounts, unless an earlier run did.
    pub async fn prepare(
        cluster: &Cluster,
        traffic: &Traffic,
        out: Output,
    ) -> anyhow::Result<Self> {
        let mut service = Self::unprepared(cluster, traffic, None)?;
        out.say(format_args!("Opening {} accounts.", traffic.accounts));
        open_accounts(&service.operator, traffic.accounts).await?;
        service.before = service.operator.directory().await?.as_of;
        Ok(service)
    }

    /// Calls nobody, so the service may be closed. With `copies`, each bank keeps a certificate of
    /// its own in that folder.
    pub(super) fn unprepared(
        cluster: &Cluster,
        traffic: &Traffic,
        copies: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let operator = Client::new(from_folder(&cluster.folder, None)?)?;
        let mirrors = OperatorConfig::load(&cluster.folder.config())?.mirrors;
        let settings = |bank| {
            let mut settings = from_folder(&cluster.folder, Some(&bank_name(bank)))?;
            settings.patience = LONGEST_OUTAGE;
            settings.follower = traffic.spread.then_some(bank);
            match copies {
                Some(folder) => {
                    // With every replica and spare lost, only a mirror can show it the way.
                    let near = mirrors.iter().cycle().skip(bank).take(mirrors.len().min(2));
                    settings.urls.extend(near.map(|mirror| mirror.url.clone()));
                    crate::own_copy::settings(settings, folder, &bank_name(bank))
                }
                None => Ok(settings),
            }
        };
        let settings = anyhow::Result::<Vec<_>>::from_iter((0..BANKS).map(settings))
            .with_context(|| format!("the benchmark needs {BANKS} banks' keys"))?;
        let banks = Result::<Vec<_>, _>::from_iter(settings.iter().cloned().map(Client::new))?;
        let lanes: Vec<_> = banks
            .iter()
            .map(|_| kedge_api::https_threads::next(BANKS))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            operator,
            banks,
            settings,
            lanes,
            traffic: traffic.clone(),
            before: Seqno(0),
        })
    }

    /// Starts the traffic, from all banks but the first `skipped`, each with its even share.
    pub async fn start(&self, skipped: usize) -> anyhow::Result<Running> {
        let Traffic {
            rate,
            peak,
            channels,
            ..
        } = self.traffic;
        let channels = channels.unwrap_or(if peak { 1 } else { 256 });
        let mut senders = Vec::new();
        for bank in skipped..self.banks.len() {
            senders.push(
                self.sender(bank, channels.into(), self.traffic.batcher)
                    .await?,
            );
        }
        let pace = match peak {
            true => Pace::UpTo(f64::INFINITY),
            false => Pace::Open(f64::from(rate) * senders.len() as f64 / self.banks.len() as f64),
        };
        Ok(self.load(senders, pace))
    }

    /// Starts the traffic without first asking the service where any channel stands. The last
    /// `python` banks use the Python client.
    pub(super) async fn start_on_new_channels(&self, python: usize) -> anyhow::Result<Running> {
        let (run, count) = (
            rand::random::<u32>(),
            self.traffic.channels.unwrap_or(NEW_CHANNELS),
        );
        let sender = |(bank, client): (usize, &Client)| {
            let open = |number| client.channel_after(&format!("bench-{run:x}-{number}"), 0);
            let way = Way::of(client, self.traffic.ids, (0..count).map(open));
            Sender::new(bank, self.lanes[bank], self.traffic.ids, count.into(), way)
        };
        let rust = self.banks.iter().take(BANKS - python);
        let mut senders = Vec::from_iter(rust.enumerate().map(sender));
        senders.iter_mut().for_each(|it| it.shares = RUST_SHARES);
        for bank in BANKS - python..BANKS {
            let (lane, threads) = (self.lanes[bank], PYTHON_THREADS.into());
            let started = lane.spawn(Python::start(self.settings[bank].clone(), threads));
            let way = Way::Python(started.await??.into());
            senders.push(Sender::new(bank, lane, self.traffic.ids, threads, way));
        }
        Ok(self.load(senders, Pace::Open(self.traffic.rate.into())))
    }

    pub(super) async fn sender(
        &self,
        bank: usize,
        channels: usize,
        is_batching: bool,
    ) -> anyhow::Result<Sender> {
        let (lane, client, ids) = (self.lanes[bank], self.banks[bank].clone(), self.traffic.ids);
        let way = lane.spawn(async move {
            if is_batching {
                return Ok(Way::Batcher(client.batcher("batcher").await?));
            }
            let used = client.channels().await?;
            let open = |number| {
                let name = format!("bench-{number}");
                let last = used.iter().find(|used| used.channel == name);
                client.channel_after(&name, last.map_or(0, |used| used.sequence))
            };
            anyhow::Ok(Way::of(&client, ids, (0..channels).rev().map(open)))
        });
        Ok(Sender::new(bank, lane, ids, channels, way.await??))
    }

    pub(super) fn load(&self, senders: Vec<Sender>, pace: Pace) -> Running {
        let seed = self.traffic.seed.unwrap_or_else(rand::random);
        let Traffic {
            accounts,
            skew,
            references,
            ..
        } = self.traffic;
        Load::start(
            workload::Traffic::new(accounts, skew, references),
            senders,
            self.traffic.batch,
            seed,
            pace,
        )
    }

    /// Fails unless the ledger's payments since [`Self::prepare`] are exactly those acknowledged.
    pub async fn audit(&self, acknowledged: Checksum) -> anyhow::Result<()> {
        // From the ledger's first payment, since balances depend on earlier runs too.
        let mut from = self.before.next();
        for (bank, lane) in self.banks.iter().zip(&self.lanes) {
            let first = lane.spawn(first_payment(bank.clone())).await??;
            from = from.min(first.unwrap_or(from));
        }
        audit::audit(
            &self.operator,
            self.traffic.accounts,
            from,
            self.before,
            acknowledged,
        )
        .await
    }
}

async fn first_payment(bank: Client) -> anyhow::Result<Option<Seqno>> {
    let mut next = Some(Seqno(1));
    while let Some(from) = next {
        let page = bank.transactions(from, 1).await?;
        if let Some(first) = page.transactions.first() {
            return Ok(Some(first.seqno));
        }
        next = page.next;
    }
    Ok(None)
}

/// The last account opens after all the others, so that it shows whether they are open.
async fn open_accounts(operator: &Client, count: u64) -> anyhow::Result<()> {
    let last = count - 1;
    if operator.account(&workload::account_id(last)).await.is_ok() {
        return Ok(());
    }
    let spawn = |first| {
        tokio::spawn(open(
            operator.clone(),
            first..last.min(first + MAX_ITEMS as u64),
        ))
    };
    let requests = stream::iter((0..last).step_by(MAX_ITEMS)).map(spawn);
    requests
        .buffered(REQUESTS_WHILE_OPENING)
        .map(|joined| joined?)
        .try_collect::<()>()
        .await?;
    open(operator.clone(), last..count).await
}

async fn open(operator: Client, numbers: Range<u64>) -> anyhow::Result<()> {
    let accounts: Vec<_> = numbers.map(workload::account).collect();
    let results = operator.open_accounts(&accounts).await?;
    let refused = results
        .iter()
        .any(|result| matches!(result, AccountResult::Rejected { .. }));
    ensure!(
        !refused,
        "some of the benchmark's account ids are taken on other terms"
    );
    Ok(())
}
