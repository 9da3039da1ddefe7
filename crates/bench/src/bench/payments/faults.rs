//! What can be done to a local cluster while the load runs.

use std::slice;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::join_all;
use kedge_client::Client;
use kedge_client::wire::{Readiness, Role};
use kedge_commands::admin::recover::Flags;
use kedge_commands::cluster::{Cluster, Launch, Node};
use kedge_node::config::NodeRole;
use kedge_trust::Seqno;
use rustix::process::Signal;
use tokio::time::{sleep, sleep_until};

use super::Service;
use super::audit::Checksum;
use super::load::Pace;
use crate::synth::workload::account_id;

/// How many times its even share the greedy bank tries to send, and to read.
const GREED: f64 = 100.0;
const GREEDY_CHANNELS: usize = 2048;
const GREEDY_POLLERS: usize = 64;
/// A slow replica is stopped for the first of these, then runs for the second, over and over.
const SLOW_CYCLE: [Duration; 2] = [Duration::from_millis(90), Duration::from_millis(10)];

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Fault {
    KillLeader,
    PauseLeader,
    /// One follower runs a tenth of the time
    SlowReplica,
    DeadReplica,
    /// One follower restarts with an empty disk
    EmptyReplica,
    /// All replicas are killed, and a disaster recovery follows
    Recovery,
    /// One bank sends 100 times its share, and polls; the figures are the other banks'
    GreedyBank,
    /// Every bank asks for statements of its busiest account, and 5,000 feeds wait
    Readers,
}

pub struct Effect {
    pub story: String,
    /// Payments that the fault itself made.
    pub acknowledged: Checksum,
}

impl Fault {
    /// How many banks the fault needs for itself.
    pub fn banks_taken(self) -> usize {
        matches!(self, Self::GreedyBank).into()
    }

    /// Inflicts the fault now, and returns at `until` with no process left paused.
    pub async fn inflict(
        self,
        cluster: &Cluster,
        service: &Service,
        until: Instant,
    ) -> anyhow::Result<Effect> {
        let role = match self {
            Self::GreedyBank => return greedy_bank(service, until).await,
            Self::Readers => {
                return Ok(Effect {
                    story: super::readers::read_history(service, until).await?,
                    acknowledged: Checksum::default(),
                });
            }
            Self::KillLeader | Self::PauseLeader => Role::Leader,
            _ => Role::Follower,
        };
        let node = find(cluster, &service.operator, role).await?;
        let name = &node.name;
        let story = match self {
            Self::PauseLeader => {
                stall(
                    cluster,
                    name,
                    [until - Instant::now(), Duration::ZERO],
                    until,
                )
                .await?;
                format!("paused {name}")
            }
            Self::SlowReplica => {
                stall(cluster, name, SLOW_CYCLE, until).await?;
                format!("slowed {name}")
            }
            Self::EmptyReplica => empty(cluster, &service.operator, &node, until).await?,
            Self::Recovery => recover(cluster).await?,
            _ => {
                cluster.kill(slice::from_ref(name)).await?;
                format!("killed {name}")
            }
        };
        sleep_until(until.into()).await;
        Ok(Effect {
            story,
            acknowledged: Checksum::default(),
        })
    }
}

async fn find(cluster: &Cluster, operator: &Client, role: Role) -> anyhow::Result<Node> {
    for node in cluster.listing()?.with_role(NodeRole::Replica) {
        if operator
            .status(&node.url)
            .await
            .is_ok_and(|status| status.role == role)
        {
            return Ok(node.clone());
        }
    }
    anyhow::bail!("no replica is a {role:?}")
}

async fn stall(
    cluster: &Cluster,
    name: &str,
    [stopped, running]: [Duration; 2],
    until: Instant,
) -> anyhow::Result<()> {
    while Instant::now() < until {
        cluster.signal(name, Signal::STOP)?;
        sleep(stopped).await;
        cluster.signal(name, Signal::CONT)?;
        sleep(running).await;
    }
    Ok(())
}

async fn empty(
    cluster: &Cluster,
    operator: &Client,
    node: &Node,
    until: Instant,
) -> anyhow::Result<String> {
    let names = slice::from_ref(&node.name);
    cluster.kill(names).await?;
    // Moved aside rather than deleted, so that the fault destroys nothing.
    let aside = node
        .data
        .with_extension(format!("before-bench-{}", std::process::id()));
    std::fs::rename(&node.data, aside).context("cannot move the data directory aside")?;
    let started = Instant::now();
    cluster.start(names, &Launch::Serve).await?;
    while Instant::now() < until {
        if operator
            .status(&node.url)
            .await
            .is_ok_and(|status| status.state == Readiness::Open)
        {
            return Ok(format!(
                "emptied {}, which had its history again after {:.1?}",
                node.name,
                started.elapsed()
            ));
        }
        sleep(Duration::from_millis(50)).await;
    }
    Ok(format!(
        "emptied {}, which was still catching up at the end",
        node.name
    ))
}

async fn recover(cluster: &Cluster) -> anyhow::Result<String> {
    let started = Instant::now();
    cluster
        .kill(&cluster.listing()?.names(NodeRole::Replica))
        .await?;
    cluster.recover(&Flags::default()).await?;
    Ok(format!(
        "killed every replica; the service reopened after {:.2?}",
        started.elapsed()
    ))
}

async fn greedy_bank(service: &Service, until: Instant) -> anyhow::Result<Effect> {
    let client = &service.banks[0];
    let rate = GREED * f64::from(service.traffic.rate) / service.banks.len() as f64;
    let running = service.load(
        vec![service.sender(0, GREEDY_CHANNELS, false).await?],
        Pace::UpTo(rate),
    );
    let pollers =
        (0..GREEDY_POLLERS).map(|_| tokio::spawn(poll(client.clone(), service.before, until)));
    let mut polls = 0;
    for poller in join_all(pollers).await {
        polls += poller??;
    }
    let seconds = (until - running.started()).as_secs_f64();
    let acknowledged = running.stop().await?.checksum;
    let story = format!(
        "one bank tried {rate:.0} payments/s and got {:.0}, with {:.0} reads/s",
        acknowledged.count as f64 / seconds,
        polls as f64 / seconds
    );
    Ok(Effect {
        story,
        acknowledged,
    })
}

/// Reads a balance and a page as fast as they are answered. Returns how many reads were.
async fn poll(bank: Client, from: Seqno, until: Instant) -> anyhow::Result<u64> {
    let mut reads = 0;
    while Instant::now() < until {
        bank.account(&account_id(0)).await?;
        bank.transactions(from, 100).await?;
        reads += 2;
    }
    Ok(reads)
}
