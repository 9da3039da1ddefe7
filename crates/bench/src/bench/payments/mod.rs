//! `kedge bench payments`: load through the public API, with every answer checked and the ledger
//! audited afterwards.

mod audit;
mod batch;
mod disaster;
mod faults;
mod feeds;
mod holds;
mod load;
mod python;
mod readers;
mod reads;
#[cfg(target_os = "linux")]
mod regions;
mod sender;
mod service;
mod tally;
mod usage;

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::OptionFuture;
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use serde::Serialize;
pub(super) use service::{Service, Traffic};
pub(super) use tally::Figures;
use tokio::time::sleep_until;

use self::faults::Fault;
use super::temporary::TemporaryCluster;

/// Seconds of load before the figures begin, while connections open and caches fill.
const WARM_UP: usize = 2;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Time payments and reads through the HTTPS API, then audit the ledger
    Payments(Arguments),
    /// Time instant payments, from each hold to its confirmation, then audit the ledger
    Holds(holds::Arguments),
    /// Time a disaster on a real service as its banks see it, while they keep paying
    Disaster(disaster::Arguments),
    /// Stage a disaster in regions on this machine, and time it until the last bank pays. Needs root
    #[cfg(target_os = "linux")]
    Regions(regions::Arguments),
}

#[derive(clap::Args)]
pub struct Arguments {
    /// How long to measure, and as long again with a fault
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    #[command(flatten)]
    traffic: Traffic,
    /// After a quiet stretch, measure another with this fault
    #[arg(long)]
    fault: Option<Fault>,
    /// After a quiet stretch, measure another while every bank follows its feed on such nodes
    #[arg(long, value_name = "NODES", conflicts_with = "fault")]
    follow: Option<feeds::Source>,
    /// Load the running service in this operator's folder rather than a temporary cluster. The
    /// made-up accounts and payments stay in its ledger for ever
    #[arg(long, value_name = "DIR", conflicts_with = "Shape")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    temporary: TemporaryCluster,
}

#[derive(Serialize)]
struct Report {
    accounts: u64,
    quiet: Figures,
    faulty: Option<Figures>,
    /// What the fault itself did, in words.
    fault: Option<String>,
    /// The payments while every bank followed its feed, and how long they took to arrive there.
    followed: Option<Figures>,
    feed: Option<feeds::Delays>,
    /// The longest time in which nothing was acknowledged.
    longest_silence_ms: u128,
    /// The largest replica's resident memory as each quarter of the quiet stretch ended.
    replica_memory_mib: Vec<u64>,
    /// The cores that each replica kept busy in the quiet stretch, the busiest first.
    replica_cores: Vec<f64>,
    reads: Vec<reads::Timing>,
    payments_audited: u64,
    timeline: Vec<Figures>,
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        // The banks' own stalls on huge pages would count as the service's latency.
        kedge_commands::admin::allow_huge_pages(false);
        let arguments = match self {
            Self::Payments(arguments) => arguments,
            Self::Holds(arguments) => return kedge_commands::block_on(arguments.run(out)),
            Self::Disaster(arguments) => {
                let report = kedge_commands::block_on(arguments.measure(out))?;
                return out.print(&report, &report);
            }
            #[cfg(target_os = "linux")]
            Self::Regions(arguments) => return arguments.run(out),
        };
        let report = kedge_commands::block_on(async {
            if let Some(dir) = &arguments.dir {
                return arguments.measure(&Cluster::at(dir)?, out).await;
            }
            let measure = async |cluster: &Cluster| arguments.measure(cluster, out).await;
            arguments.temporary.run(measure).await
        })?;
        out.print(&report, &report)
    }
}

impl Arguments {
    async fn measure(&self, cluster: &Cluster, out: Output) -> anyhow::Result<Report> {
        let service = Service::prepare(cluster, &self.traffic, out).await?;
        let seconds = usize::from(self.seconds);
        let quiet = WARM_UP..WARM_UP + seconds;
        let faulty = quiet.end..quiet.end + seconds;

        out.say("Sending payments.");
        let running = service
            .start(self.fault.map_or(0, Fault::banks_taken))
            .await?;
        let at = |second: f64| running.started() + Duration::from_secs_f64(second);
        sleep_until(at(WARM_UP as f64).into()).await;
        let idle = usage::processor_seconds(cluster);
        let mut replica_memory_mib = Vec::new();
        for quarter in 1..=4 {
            sleep_until(at(WARM_UP as f64 + (seconds * quarter) as f64 / 4.0).into()).await;
            replica_memory_mib.extend(usage::largest_replica_mib(cluster));
        }
        let used = usage::processor_seconds(cluster).into_iter().zip(idle);
        let mut replica_cores =
            Vec::from_iter(used.map(|(now, then)| (now - then) / seconds as f64));
        replica_cores.sort_by(|a, b| b.total_cmp(a));
        let end = at(faulty.end as f64);
        let following = self
            .follow
            .map(|source| feeds::follow(cluster, &service, source, end));
        let arrivals = OptionFuture::from(following).await.transpose()?;
        let effect = match self.fault {
            Some(fault) => Some(fault.inflict(cluster, &service, end).await?),
            None => None,
        };
        let tally = running.stop().await?;

        out.say("Timing reads, then auditing the ledger.");
        let reads = reads::time(&service).await?;
        let mut acknowledged = tally.checksum;
        acknowledged += effect
            .as_ref()
            .map(|effect| effect.acknowledged)
            .unwrap_or_default();
        service.audit(acknowledged).await?;
        Ok(Report {
            accounts: self.traffic.accounts,
            quiet: tally.figures(quiet),
            faulty: effect.as_ref().map(|_| tally.figures(faulty.clone())),
            followed: arrivals.as_ref().map(|_| tally.figures(faulty)),
            feed: arrivals
                .map(|arrivals| arrivals.delays(&tally.samples, end))
                .transpose()?,
            fault: effect.map(|effect| effect.story),
            longest_silence_ms: tally.longest_silence.as_millis(),
            replica_memory_mib,
            replica_cores,
            reads,
            payments_audited: acknowledged.count,
            timeline: tally.timeline(),
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "audited: {} payments on {} accounts",
            self.payments_audited, self.accounts
        )?;
        let reads: Vec<_> = self.reads.iter().map(ToString::to_string).collect();
        writeln!(f, "reads, p50/p99 ms: {}", reads.join(", "))?;
        writeln!(
            f,
            "largest replica, MiB, by quarter: {:?}",
            self.replica_memory_mib
        )?;
        writeln!(f, "cores busy on each replica: {:.2?}", self.replica_cores)?;
        writeln!(f, "longest silence: {} ms", self.longest_silence_ms)?;
        writeln!(f, "quiet: {}", self.quiet)?;
        if let (Some(figures), Some(feed)) = (&self.followed, &self.feed) {
            writeln!(
                f,
                "followed: {figures}\nfrom acknowledgement to feed: {feed}"
            )?;
        }
        if let (Some(fault), Some(figures)) = (&self.fault, &self.faulty) {
            writeln!(f, "fault: {fault}\nfaulty: {figures}")?;
        }
        Ok(())
    }
}
