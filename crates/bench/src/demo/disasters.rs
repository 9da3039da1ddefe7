//! The demo's disasters from which the operator recovers.

use std::ops::RangeInclusive;
use std::time::Instant;

use kedge_commands::admin::folder;
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use kedge_node::config::NodeRole;
use kedge_restore::Report;

use super::banks::Banks;
use super::reopenings::{Backup, open_segments};

/// How many payments each identity gets before its disaster.
pub const PAYMENTS_AN_EPOCH: usize = 400;

#[derive(Clone, Copy)]
enum Disaster {
    /// Every replica is killed.
    Crash,
    /// Every replica is killed, and two disks are lost.
    Fire,
    /// Every replica is killed, and every one's disk is lost.
    Ransomware,
    /// The operator replaces the identity of a service that is still running.
    Leak,
    /// Every replica is killed, and again when the recovery has done this step.
    Aftershock {
        step: &'static str,
        when: &'static str,
    },
}

const SCHEDULE: [Disaster; 8] = [
    Disaster::Ransomware,
    Disaster::Aftershock {
        step: "mint",
        when: "with a new key minted",
    },
    Disaster::Fire,
    Disaster::Aftershock {
        step: "fence",
        when: "with the disks fenced",
    },
    Disaster::Leak,
    Disaster::Aftershock {
        step: "choose",
        when: "with the state restored",
    },
    Disaster::Crash,
    Disaster::Fire,
];

/// Goes through the disasters with these `numbers`. Gives how many recoveries were killed and repeated.
pub async fn survive(
    cluster: &Cluster,
    banks: &Banks,
    numbers: RangeInclusive<u32>,
    backup: &mut Backup,
    out: Output,
) -> anyhow::Result<u32> {
    let mut killed_halfway = 0;
    for (number, disaster) in numbers.zip(SCHEDULE.into_iter().cycle()) {
        let story = disaster.strike(cluster, backup).await?;
        killed_halfway += u32::from(matches!(disaster, Disaster::Aftershock { .. }));
        let began = Instant::now();
        cluster.command("recover")?.run::<Report>().await?;
        let seconds = began.elapsed().as_secs_f64();
        let identity = folder::anchor_in(&cluster.folder.identity())?.fingerprint();
        let paid = banks.have_paid(PAYMENTS_AN_EPOCH).await?;
        cluster.until_all_open().await?;
        out.narrate(format_args!(
            "{number:>3}  {story:<54} open in {seconds:.2} s as {identity:.8}, {paid:>6} payments"
        ));
    }
    Ok(killed_halfway)
}

impl Disaster {
    async fn strike(self, cluster: &Cluster, backup: &mut Backup) -> anyhow::Result<String> {
        let replicas = cluster.listing()?.names(NodeRole::Replica);
        if !matches!(self, Self::Leak) {
            cluster.kill(&replicas).await?;
        }
        Ok(match self {
            Self::Crash => "every replica is killed".into(),
            Self::Leak => "the key is retired while payments flow".into(),
            Self::Fire => {
                for name in replicas.iter().rev().take(2) {
                    std::fs::remove_dir_all(cluster.folder.node(name).data())?;
                }
                "every replica is killed, and two disks are lost".into()
            }
            Self::Ransomware => {
                for name in &replicas {
                    std::fs::remove_dir_all(cluster.folder.node(name).data())?;
                }
                "every replica is killed, and all their disks are lost".into()
            }
            Self::Aftershock { step, when } => {
                let before = open_segments(cluster)?;
                cluster
                    .command("recover")?
                    .with("--die-after", step)
                    .run_to_its_death()
                    .await?;
                cluster.kill(&replicas).await?;
                if step == "mint" {
                    backup.add_branch(cluster, &before)?;
                }
                format!("the recovery is killed too, {when}")
            }
        })
    }
}
