//! How much later a service reopens if many holds have expired while it was down.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::try_join_all;
use kedge_client::wire::MAX_ITEMS;
use kedge_commands::admin::recover::Flags;
use kedge_commands::cluster::Cluster;
use kedge_node::config::NodeRole;
use serde::Serialize;
use tokio::time::sleep;

use super::scheme::draw;
use crate::bench::payments::Service;
use crate::synth::workload::{BANKS, account_id};

const ROUNDS: usize = 3;
/// Long enough to place them all.
const HOLD: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(120);

/// Seconds from the start of the replicas, in alternate recoveries.
#[derive(Default, Serialize)]
pub struct Report {
    /// To the first payment, where as many payments had settled just before the outage.
    after_payments: Vec<f64>,
    after_holds: Vec<f64>,
    last_expiry: Vec<f64>,
}

pub async fn measure(cluster: &Cluster, service: &Service, count: usize) -> anyhow::Result<Report> {
    let mut report = Report::default();
    for are_held in [true, false].repeat(ROUNDS) {
        let placing = Instant::now();
        let share = |bank| place(service, bank, (count + bank) / BANKS, are_held);
        try_join_all((0..BANKS).map(share)).await?;
        let before = cluster.operator()?.directory().await?.as_of;
        let replicas = cluster.listing()?.names(NodeRole::Replica);
        cluster.kill(&replicas).await?;
        ensure!(
            !are_held || placing.elapsed() < HOLD,
            "placing so many holds took longer than they last"
        );
        sleep(HOLD).await;

        let mut first = draw(service, 0, 1, None);
        first[0].from = account_id(0);
        let began = Instant::now();
        cluster.recover(&Flags::default()).await?;
        cluster.bank(1)?.pay_by_new_id(&first).await?;
        if !are_held {
            report.after_payments.push(began.elapsed().as_secs_f64());
            continue;
        }
        report.after_holds.push(began.elapsed().as_secs_f64());
        let operator = cluster.operator()?;
        while operator.directory().await?.as_of.0 <= before.0 + count as u64 {
            ensure!(began.elapsed() < PATIENCE, "the holds have not expired");
            sleep(POLL_INTERVAL).await;
        }
        report.last_expiry.push(began.elapsed().as_secs_f64());
    }
    Ok(report)
}

async fn place(
    service: &Service,
    bank: usize,
    mut count: usize,
    are_held: bool,
) -> anyhow::Result<()> {
    let hold = are_held.then_some(HOLD.as_millis() as u32);
    while count > 0 {
        let payments = draw(service, bank, count.min(MAX_ITEMS), hold);
        let results = service.banks[bank].pay_by_new_id(&payments).await?;
        count -= results.iter().filter(|it| it.reason.is_none()).count();
    }
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "seconds to the first payment, after payments: {:.2?}; after holds: {:.2?}\n\
             to the last expiry: {:.2?}",
            self.after_payments, self.after_holds, self.last_expiry
        )
    }
}
