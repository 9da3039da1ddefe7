//! The demo's first disaster, in which nobody acts.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kedge_client::Client;
use kedge_commands::cluster::{Cluster, Launch};
use kedge_commands::output::Output;
use kedge_commands::subcommand::Subcommand;
use kedge_node::config::{NodeRole, RecoverAfter};
use serde::de::IgnoredAny;
use tokio::time::{sleep, timeout};

use super::banks::Banks;
use super::disasters::PAYMENTS_AN_EPOCH;

const RECOVER_AFTER: RecoverAfter = RecoverAfter(Some(1000));
const PATIENCE: Duration = Duration::from_secs(120);

/// Loses every replica, and brings the service back to full strength.
pub async fn survive(cluster: &Cluster, banks: &Banks, out: Output) -> anyhow::Result<()> {
    let operator = cluster.operator()?.with_patience(PATIENCE);
    let replicas = cluster.listing()?.names(NodeRole::Replica);
    operator.change(&[RECOVER_AFTER.change()]).await?;
    let known = timeout(PATIENCE, until_all_are_current(cluster, &operator));
    known.await.context("a node does not follow the ledger")??;

    let (before, began) = (operator.identity(), Instant::now());
    cluster.kill(&replicas).await?;
    operator.directory().await?;
    let (seconds, identity) = (began.elapsed().as_secs_f64(), operator.identity());
    ensure!(identity != before, "the service answered with no replica");
    // The disasters that follow are the operator's to recover from.
    operator.change(&[RecoverAfter(None).change()]).await?;
    let paid = banks.have_paid(PAYMENTS_AN_EPOCH).await?;
    let story = "every replica is killed, and nobody acts";
    out.narrate(format_args!(
        "  1  {story:<54} open in {seconds:.2} s as {identity:.8}, {paid:>6} payments"
    ));

    cluster.start(&replicas, &Launch::Serve).await?;
    let apply = Subcommand::new("apply")?.with("--dir", cluster.folder.path());
    let apply = apply.with("--timeout", PATIENCE.as_secs().to_string());
    apply.run::<IgnoredAny>().await?;
    out.narrate(format_args!(
        "     The spares took over after {RECOVER_AFTER} of silence. The replicas return, and one \
         `kedge apply` seats all {}.\n     From here on the operator recovers, and times count from \
         that command.",
        replicas.len()
    ));
    Ok(())
}

async fn until_all_are_current(cluster: &Cluster, operator: &Client) -> anyhow::Result<()> {
    let end = operator.directory().await?.as_of;
    for node in cluster.listing()?.nodes {
        while !(operator.status(&node.url).await).is_ok_and(|status| status.commit >= end) {
            sleep(Duration::from_millis(10)).await;
        }
    }
    Ok(())
}
