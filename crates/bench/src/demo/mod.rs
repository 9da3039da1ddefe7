//! `kedge demo`: the whole story on a real local cluster, told as it happens.
//!
//! Nothing here is staged. Every claim that it prints has been checked, and a failed check ends it
//! with an error.

mod banks;
mod disasters;
mod reopenings;
mod unattended;

use std::num::NonZeroU64;
use std::time::Instant;

use kedge_commands::cluster::{Cluster, Shape};
use kedge_commands::output::Output;
use kedge_restore::Report;
use serde::Serialize;

use banks::Banks;

/// Far more often than in production, so that a short story has many snapshots.
const SNAPSHOT_EVERY: NonZeroU64 = NonZeroU64::new(1000).unwrap();

#[derive(clap::Args)]
pub struct Arguments {
    /// How many disasters to recover from
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u32).range(1..))]
    recoveries: u32,
}

#[derive(Serialize)]
struct Summary {
    replicas: u16,
    keepers: u16,
    banks: u16,
    recoveries: u32,
    killed_halfway: u32,
    oldest_snapshot: Report,
    deleted_sidecar: Report,
    forged_chain: Report,
    payments_acknowledged: usize,
    payments_lost: usize,
    seconds: f64,
}

impl Arguments {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let dir = tempfile::TempDir::with_prefix("kedge-demo-")?;
        let cluster = Cluster::at(dir.path())?;
        let summary = cluster.for_the_length_of(self.tell(&cluster, out)).await?;
        dir.close()?;
        let text = format_args!(
            "\nPassed in {:.1} s: {} recoveries, {} payments acknowledged, none lost. \
             The cluster and its files are gone.",
            summary.seconds, summary.recoveries, summary.payments_acknowledged
        );
        out.print(&summary, text)
    }

    async fn tell(&self, cluster: &Cluster, out: Output) -> anyhow::Result<Summary> {
        let began = Instant::now();
        let shape = Shape {
            spares: 3,
            snapshot_every: SNAPSHOT_EVERY,
            ..Shape::default()
        };
        cluster.up(&shape).await?;
        out.narrate(format_args!(
            "{} replicas, {} spares and {} keepers are running, each a process with its own disk and port.",
            shape.replicas, shape.spares, shape.keepers()
        ));
        let banks = Banks::start(cluster, shape.banks).await?;
        let mut backup = reopenings::first_snapshot(cluster).await?;
        out.narrate(format_args!(
            "{} banks are paying over HTTPS, and will keep at it. The first snapshot is written.\n\n\
             Now {} disasters. Each recovery retires the service's key and certificate for good,\n\
             and the banks, who were given only the first certificate, follow by themselves.",
            shape.banks, self.recoveries
        ));
        unattended::survive(cluster, &banks, out).await?;
        let numbers = 2..=self.recoveries;
        let killed_halfway = disasters::survive(cluster, &banks, numbers, &mut backup, out).await?;
        let acknowledged = banks.stop().await?;

        let [oldest_snapshot, deleted_sidecar, forged_chain] =
            reopenings::show(cluster, &backup, out).await?;
        let payments_lost = acknowledged.missing_from(cluster).await?;
        anyhow::ensure!(
            payments_lost == 0,
            "{payments_lost} acknowledged payments are not in their place"
        );
        out.narrate(format_args!(
            "\nThe banks compare the ledger with their own records: all {} acknowledged payments \
             are there,\nonce each and in order, and every balance adds up.",
            acknowledged.len()
        ));
        Ok(Summary {
            replicas: shape.replicas,
            keepers: shape.keepers(),
            banks: shape.banks,
            recoveries: self.recoveries,
            killed_halfway,
            oldest_snapshot,
            deleted_sidecar,
            forged_chain,
            payments_acknowledged: acknowledged.len(),
            payments_lost,
            seconds: began.elapsed().as_secs_f64(),
        })
    }
}
