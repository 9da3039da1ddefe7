//! `kedge bench storm`: how long a fleet of mirrors takes when all start at once, and what that
//! costs the replicas and the banks.
//!
//! A storm is caused by [`local`], or by the user's own scripts on real machines. Either way
//! [`watch`] measures it under load, and [`check`] then checks every mirror.

mod check;
mod figures;
mod local;
mod watch;

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;

use self::figures::Report;
use self::local::Kind;
use self::watch::Watcher;
use super::payments::Traffic;
use super::temporary::Scratch;

#[derive(clap::Args)]
#[command(mut_arg("accounts", |accounts| accounts.default_value("500000")))]
#[command(mut_arg("rate", |rate| rate.default_value("2000")))]
pub struct Arguments {
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=2000))]
    mirrors: u16,
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(3..=15))]
    replicas: u16,
    /// The storms to cause
    #[arg(long, value_delimiter = ',', default_value = "empty,churn,recovered")]
    kinds: Vec<Kind>,
    /// Storms of each kind
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    #[command(flatten)]
    traffic: Traffic,
    #[command(flatten)]
    scratch: Scratch,
    /// Cause no storm, but measure one in the running service of this operator's folder. The
    /// made-up accounts and payments stay in its ledger for ever
    #[arg(long, value_name = "DIR", requires = "at", conflicts_with_all = ["mirrors", "replicas", "kinds", "runs"])]
    watch: Option<PathBuf>,
    /// When your scripts will start every admitted mirror, in Unix seconds
    #[arg(long, value_name = "TIME", requires = "watch")]
    at: Option<u64>,
}

impl Arguments {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let storms = match self.watch.as_ref().zip(self.at) {
            Some((dir, at)) => {
                let at = UNIX_EPOCH
                    .checked_add(Duration::from_secs(at))
                    .context("--at is not a Unix time")?;
                let watcher = Watcher::new(&Cluster::at(dir)?, &self.traffic, out).await?;
                vec![watcher.watch("watched", at, async { Ok(()) }).await?]
            }
            None => {
                let dir = self.scratch.folder("kedge-storm-")?;
                let cluster = Cluster::at(dir.path())?;
                cluster
                    .for_the_length_of(local::storms(&cluster, &self, out))
                    .await?
            }
        };
        let report = Report { storms };
        out.print(&report, &report)
    }
}
