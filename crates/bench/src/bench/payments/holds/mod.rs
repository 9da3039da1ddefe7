//! `kedge bench holds`: instant payments, each confirmed by its payee's bank from its feed.

mod outage;
mod scheme;

use std::fmt;
use std::time::{Duration, Instant};

use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use serde::Serialize;

use self::scheme::{Scheme, Stage};
use super::batch::Batch;
use super::{Service, Traffic, usage};
use crate::bench::temporary::TemporaryCluster;
use crate::synth::workload::{BANKS, Ids, References, Skew};

#[derive(clap::Args)]
pub struct Arguments {
    /// How long to measure
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    /// Accounts to open
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u64).range(BANKS as u64..=u32::MAX.into()))]
    accounts: u64,
    /// Holds a second, whether or not earlier ones were answered
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value = "long")]
    references: References,
    /// Each bank calls a follower, not the leader
    #[arg(long)]
    spread: bool,
    /// Instead, time recoveries from outages in which this many holds expired, and none did
    #[arg(long, value_name = "HOLDS", conflicts_with_all = ["seconds", "rate"])]
    overdue: Option<usize>,
    #[command(flatten)]
    temporary: TemporaryCluster,
}

#[derive(Serialize)]
struct Report {
    confirmed_per_second: u64,
    /// From when a payment was due until its hold was acknowledged, was in its payee's feed, and had
    /// its confirmation acknowledged.
    held: Stage,
    seen: Stage,
    confirmed: Stage,
    expired: u64,
    transactions_audited: u64,
    largest_replica_mib: Option<u64>,
    /// The cores that each replica kept busy, the busiest first.
    replica_cores: Vec<f64>,
}

impl Arguments {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let traffic = Traffic {
            accounts: self.accounts,
            skew: Skew::Zipf,
            rate: self.rate,
            peak: false,
            batch: Batch::Fixed(1),
            references: self.references,
            ids: Ids::Random,
            channels: None,
            spread: self.spread,
            batcher: false,
            seed: None,
        };
        self.temporary
            .run(async |cluster| {
                let service = Service::prepare(cluster, &traffic, out).await?;
                if let Some(holds) = self.overdue {
                    let report = outage::measure(cluster, &service, holds).await?;
                    return out.print(&report, &report);
                }
                let report = self.measure(cluster, service, out).await?;
                out.print(&report, &report)
            })
            .await
    }

    async fn measure(
        &self,
        cluster: &Cluster,
        service: Service,
        out: Output,
    ) -> anyhow::Result<Report> {
        out.say("Holding and confirming payments.");
        let (idle, began) = (usage::processor_seconds(cluster), Instant::now());
        let scheme = Scheme::run(service, Duration::from_secs(self.seconds.into())).await?;
        let used = usage::processor_seconds(cluster).into_iter().zip(idle);
        let cores = |(now, then): (f64, f64)| (now - then) / began.elapsed().as_secs_f64();
        let mut replica_cores = Vec::from_iter(used.map(cores));
        replica_cores.sort_by(|a, b| b.total_cmp(a));
        let largest_replica_mib = usage::largest_replica_mib(cluster);

        out.say("Auditing the ledger.");
        let record = scheme.audit().await?;
        Ok(Report {
            confirmed_per_second: record.confirmed.len() / u64::from(self.seconds),
            held: Stage::of(&record.held),
            seen: Stage::of(&record.seen),
            confirmed: Stage::of(&record.confirmed),
            expired: record.expired,
            transactions_audited: record.told.count,
            largest_replica_mib,
            replica_cores,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "audited: {} transactions", self.transactions_audited)?;
        if let Some(mib) = self.largest_replica_mib {
            writeln!(f, "largest replica: {mib} MiB")?;
        }
        writeln!(f, "cores busy on each replica: {:.2?}", self.replica_cores)?;
        writeln!(f, "held: {}\nin the feed: {}", self.held, self.seen)?;
        write!(
            f,
            "confirmed: {}; {} payments/s; {} expired",
            self.confirmed, self.confirmed_per_second, self.expired
        )
    }
}
