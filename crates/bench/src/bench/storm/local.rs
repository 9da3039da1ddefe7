//! Causes storms in a cluster on this machine.

use std::num::NonZeroU64;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use kedge_client::wire::Role;
use kedge_commands::admin::recover::{Flags, Recovery};
use kedge_commands::cluster::{Cluster, Launch, Shape};
use kedge_commands::output::Output;
use kedge_node::config::NodeRole;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Arguments;
use super::figures::Storm;
use super::watch::{LEAD_IN, Watcher};

const RECOVERIES: usize = 20;
/// At any rate, snapshots come as often as at 30,000 payments a second by default.
const SECONDS_PER_SNAPSHOT: f64 = 200_000.0 / 30_000.0;
/// How long killed mirrors stay down.
const OUTAGE: Duration = Duration::from_secs(1);

#[derive(clap::ValueEnum, Clone, Copy, PartialEq)]
pub enum Kind {
    /// Every mirror starts with an empty disk
    Empty,
    /// The same, and in mid-storm the leader is killed, and a fifth of the mirrors restarted
    Churn,
    /// Every mirror starts with a snapshot from 20 identities ago
    Recovered,
}

struct Weather<'a> {
    cluster: &'a Cluster,
    watcher: Watcher,
    mirrors: Vec<String>,
}

pub async fn storms(
    cluster: &Cluster,
    arguments: &Arguments,
    out: Output,
) -> anyhow::Result<Vec<Storm>> {
    let every = (f64::from(arguments.traffic.rate) * SECONDS_PER_SNAPSHOT) as u64;
    let (replicas, mirrors) = (arguments.replicas, arguments.mirrors);
    let snapshot_every = NonZeroU64::new(every).expect("the rate is at least 1");
    cluster.create(&Shape {
        replicas,
        mirrors,
        snapshot_every,
        ..Shape::default()
    })?;
    let listing = cluster.listing()?;
    let core = [NodeRole::Replica, NodeRole::Keeper].map(|role| listing.names(role));
    cluster.start(&core.concat(), &Launch::Serve).await?;
    let watcher = Watcher::new(cluster, &arguments.traffic, out).await?;
    let weather = Weather {
        cluster,
        watcher,
        mirrors: listing.names(NodeRole::Mirror),
    };
    if arguments.kinds.first() == Some(&Kind::Recovered) {
        out.say("Filling the mirrors' disks.");
        weather.storm(Kind::Empty).await?;
    }
    let mut storms = Vec::new();
    for &kind in &arguments.kinds {
        for _ in 0..arguments.runs {
            out.say(storms.push_mut(weather.storm(kind).await?));
        }
    }
    Ok(storms)
}

impl Weather<'_> {
    async fn storm(&self, kind: Kind) -> anyhow::Result<Storm> {
        self.cluster.kill(&self.mirrors).await?;
        match kind {
            Kind::Empty | Kind::Churn => self.empty_disks()?,
            Kind::Recovered => self.recover().await?,
        }
        let strike = async {
            self.cluster.start(&self.mirrors, &Launch::Serve).await?;
            if kind == Kind::Churn {
                self.churn().await
            } else {
                Ok(())
            }
        };
        let name = clap::ValueEnum::to_possible_value(&kind).expect("no kind is hidden");
        let storm = self
            .watcher
            .watch(name.get_name(), SystemTime::now() + LEAD_IN, strike)
            .await?;
        self.cluster
            .start(
                &self.cluster.listing()?.names(NodeRole::Replica),
                &Launch::Serve,
            )
            .await?;
        self.cluster.until_all_open().await?;
        Ok(storm)
    }

    fn empty_disks(&self) -> anyhow::Result<()> {
        for mirror in self.cluster.listing()?.with_role(NodeRole::Mirror) {
            std::fs::remove_dir_all(&mirror.data)?;
        }
        Ok(())
    }

    async fn recover(&self) -> anyhow::Result<()> {
        for _ in 0..RECOVERIES {
            Recovery::new(&self.cluster.folder.config(), &Flags::default())?
                .run()
                .await?;
        }
        Ok(())
    }

    /// Strikes when the last mirror to start has a quarter of its snapshot.
    async fn churn(&self) -> anyhow::Result<()> {
        let replicas = self.watcher.replica_statuses().await;
        let leader = replicas
            .into_iter()
            .find(|status| status.role == Role::Leader)
            .context("there is no leader")?;
        self.watcher.until_under_way().await?;
        let victims: Vec<_> = self
            .mirrors
            .choose_multiple(&mut rand::rng(), self.mirrors.len() / 5)
            .cloned()
            .collect();
        self.cluster
            .kill(&[&victims[..], &[leader.name]].concat())
            .await?;
        sleep(OUTAGE).await;
        self.cluster.start(&victims, &Launch::Serve).await.map(drop)
    }
}
