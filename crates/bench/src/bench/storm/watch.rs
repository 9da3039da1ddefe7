//! Measures one storm through the public API, with payments flowing before and during it.
//!
//! Each mirror reports when it opened, by its own clock. So the watcher asks only a few until those
//! are open, and adds nothing to the storm.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use kedge_client::wire::{Readiness, Status};
use kedge_client::{Client, Member, Settings};
use kedge_commands::client::connection::from_folder;
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use tokio::time::sleep;

use super::check;
use super::figures::{Seeded, Spread, Storm};
use crate::bench::payments::{Service, Traffic};
use crate::synth::workload;

const WARM_UP: usize = 2;
/// Seconds of the quiet figure: longer than the time between snapshots.
const QUIET: usize = 8;
/// Payments flow for this long before a storm.
pub const LEAD_IN: Duration = Duration::from_secs((WARM_UP + QUIET) as u64);
const GIVE_UP: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(100);
/// Mirrors that are asked while the storm is at its height.
const SAMPLE: usize = 8;
/// Enough that paths which take seconds to open do not add up.
const ASKED_AT_ONCE: usize = 256;

pub struct Watcher {
    pub service: Service,
    /// How the operator connects.
    settings: Settings,
    pub mirrors: Vec<Member>,
    replicas: Vec<Member>,
}

impl Watcher {
    pub async fn new(cluster: &Cluster, traffic: &Traffic, out: Output) -> anyhow::Result<Self> {
        let service = Service::prepare(cluster, traffic, out).await?;
        let listing = service.operator.directory().await?;
        ensure!(
            !listing.mirrors.is_empty(),
            "no mirror is admitted; see `kedge mirror admit`"
        );
        let settings = from_folder(&cluster.folder, None)?;
        Ok(Self {
            service,
            settings,
            mirrors: listing.mirrors,
            replicas: listing.replicas,
        })
    }

    /// Measures the storm that begins `at`, when `strike` is run.
    pub async fn watch(
        &self,
        kind: &str,
        at: SystemTime,
        strike: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<Storm> {
        let ahead = || at.duration_since(SystemTime::now()).unwrap_or_default();
        ensure!(
            ahead() > LEAD_IN / 2,
            "the storm begins too soon to measure the quiet before it"
        );
        sleep(ahead().saturating_sub(LEAD_IN)).await;
        // After a recovery, a call that is retried makes the client read the new certificate.
        self.service.operator.directory().await?;
        let payments = self.service.start(0).await?;
        sleep(ahead().saturating_sub(POLL)).await;
        let before = self.replica_statuses().await;
        ensure!(
            before.len() == self.replicas.len(),
            "not every replica answers before the storm"
        );
        sleep(ahead()).await;
        let first_second = payments.started().elapsed().as_secs_f64().round() as usize;
        strike.await?;

        let is_open = |mirror: &Status| mirror.state == Readiness::Open;
        let sample = &self.mirrors[self.mirrors.len().saturating_sub(SAMPLE)..];
        self.until_all(sample, "open", is_open).await?;
        let opened = self.until_all(&self.mirrors, "open", is_open).await?;
        let after = self.replica_statuses().await;
        let began = at.duration_since(UNIX_EPOCH)?.as_secs_f64();
        let seconds = Spread::of(
            opened
                .iter()
                .filter_map(|mirror| Some(mirror.open_since? - began)),
        );
        ensure!(
            seconds.min >= 0.0,
            "a mirror was open before the storm began; is its clock right?"
        );

        let start = before.iter().map(|replica| replica.commit).max();
        let executed = self
            .until_all(&self.mirrors, "past a new cut", |mirror| {
                mirror.snapshot_seqno > start
            })
            .await?;
        check::digests(&self.service.operator, &executed).await?;
        let client_of = |mirror: &Member| self.client_of(mirror);
        let lags = check::fresh_reads(&self.service, &self.mirrors, client_of).await?;
        let tally = payments.stop().await?;

        let seeded = Seeded::between(
            &before,
            &after,
            opened[0].snapshot_bytes,
            bytes_per_payment(&self.service.traffic)?,
        );
        let swapped: u64 = executed
            .iter()
            .map(|mirror| mirror.snapshot_bytes_served)
            .sum();
        let term = |replicas: &[Status]| replicas.iter().map(|replica| replica.term).max();
        Ok(Storm {
            kind: kind.into(),
            mirrors: opened.len(),
            snapshot_bytes: opened[0].snapshot_bytes,
            fetched_bytes_per_mirror: (swapped + seeded.snapshot_bytes) / opened.len() as u64,
            seeded,
            election: term(&before) != term(&after),
            quiet: tally.figures(WARM_UP..first_second),
            stormy: tally.figures(first_second..first_second + seconds.max.ceil() as usize),
            fresh_read_ms: Spread::of(lags.iter().map(|lag| lag.as_secs_f64() * 1000.0)),
            seconds,
        })
    }

    /// The operator's client of one mirror.
    pub fn client_of(&self, mirror: &Member) -> anyhow::Result<Client> {
        Ok(Client::new(Settings {
            urls: vec![mirror.url.clone()],
            trusts_mirrors: true,
            ..self.settings.clone()
        })?)
    }

    /// Of the replicas that answer.
    pub async fn replica_statuses(&self) -> Vec<Status> {
        let statuses = self
            .replicas
            .iter()
            .map(|replica| self.service.operator.status(&replica.url));
        join_all(statuses).await.into_iter().flatten().collect()
    }

    /// Waits until the last mirror has a quarter of its snapshot.
    pub async fn until_under_way(&self) -> anyhow::Result<()> {
        let last = self
            .mirrors
            .iter()
            .max_by_key(|mirror| (mirror.name.len(), &mirror.name));
        let fetching = |mirror: &Status| {
            mirror.snapshot_seqno.is_some()
                || mirror
                    .progress
                    .as_ref()
                    .is_some_and(|now| now.done >= now.total / 4)
        };
        self.until(
            last.context("there is no mirror")?,
            "fetching",
            &fetching,
            POLL / 10,
        )
        .await
        .map(drop)
    }

    async fn until_all(
        &self,
        mirrors: &[Member],
        what: &str,
        holds: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<Vec<Status>> {
        let waits = mirrors
            .iter()
            .map(|mirror| self.until(mirror, what, &holds, POLL * 5));
        stream::iter(waits)
            .buffer_unordered(ASKED_AT_ONCE)
            .try_collect()
            .await
    }

    async fn until(
        &self,
        mirror: &Member,
        what: &str,
        holds: &impl Fn(&Status) -> bool,
        poll: Duration,
    ) -> anyhow::Result<Status> {
        let since = Instant::now();
        loop {
            let said = match self.service.operator.status(&mirror.url).await {
                Ok(status) if holds(&status) => return Ok(status),
                Ok(status) => status.message.unwrap_or_default(),
                Err(error) => error.to_string(),
            };
            if since.elapsed() > GIVE_UP {
                bail!(
                    "{} is still not {what} after {GIVE_UP:?}: {said}",
                    mirror.name
                );
            }
            sleep(poll).await;
        }
    }
}

/// What one of the load's payments takes in a block, on average.
fn bytes_per_payment(traffic: &Traffic) -> anyhow::Result<f64> {
    const DRAWN: usize = 4096;
    let ids = traffic.ids;
    let traffic = workload::Traffic::new(traffic.accounts, traffic.skew, traffic.references);
    let batch = traffic
        .draw(&mut rand::rng(), 0, DRAWN)
        .with_ids(|| ids.fresh())
        .batch("bench-0", 1)?;
    Ok(batch.weight() as f64 / DRAWN as f64)
}
