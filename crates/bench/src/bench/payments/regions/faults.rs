//! What is done to the service while the banks pay.

use std::fs;
use std::time::Duration;

use anyhow::{Context, ensure};
use kedge_client::wire::Status;
use rustix::process::Signal;
use tokio::process::Command;

use super::machines::Machines;
use super::network::Place;
use super::{operator, places};

const SLOW_KEEPER: Duration = Duration::from_millis(300);
const OLD_COPY: &str = "keeper5.before";

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// The leader's region and the largest other go dark
    TwoRegions,
    /// All three regions of replicas go dark
    EveryReplica,
    /// Every replica and spare is destroyed, and operators recover onto seven empty machines
    EveryMachine,
    /// A new keeper is added, and an old one removed
    KeeperReplaced,
    /// A keeper is killed, and started again
    KeeperRestarted,
    /// All that two keepers send arrives 300 ms late
    KeepersSlow,
    /// Only payments and reads are timed
    Nothing,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Mishap {
    /// Two keepers go dark too
    KeepersDown,
    /// A keeper restarts with its disk as it was before the first payment
    KeeperRolledBack,
    /// The archive is deleted
    ArchiveGone,
    /// The archive goes dark too
    ArchiveSilent,
}

impl Fault {
    pub fn is_disaster(self) -> bool {
        matches!(
            self,
            Self::TwoRegions | Self::EveryReplica | Self::EveryMachine
        )
    }

    /// The places that it takes.
    pub async fn places(self, machines: &Machines<'_>) -> anyhow::Result<Vec<Place>> {
        Ok(match self {
            Self::TwoRegions => {
                let is_led = |status: &Status| status.leader.is_some();
                let leader = machines
                    .until(&["replica1".into()], is_led)
                    .await?
                    .remove(0)
                    .leader;
                let mut all = machines.all.iter();
                let leader = all.find(|it| Some(&it.name) == leader.as_ref());
                let own = leader.context("the leader is a stranger")?.place;
                let other = places::REPLICAS.into_iter().find(|place| *place != own);
                other.into_iter().chain([own]).collect()
            }
            Self::EveryReplica => places::REPLICAS.into(),
            Self::EveryMachine => [&places::REPLICAS[..], &places::SPARES].concat(),
            _ => Vec::new(),
        })
    }

    /// Inflicts a fault that is no disaster, and returns once it has been put right.
    pub async fn trouble_keepers(self, machines: &mut Machines<'_>) -> anyhow::Result<()> {
        let victim = ["keeper1".to_owned()];
        match self {
            Self::KeeperReplaced => {
                let new = operator::prepare(machines, "keeper", &[places::NEW_KEEPER]).await?;
                for (verb, name) in [("add", &new[0]), ("remove", &victim[0])] {
                    let words = format!("keeper {verb} --dir office {name}");
                    let plan = format!("{verb}.json");
                    (machines.command(&format!("{words} --dry-run --plan {plan}"))).await?;
                    operator::approve(machines, &plan).await?;
                    machines
                        .command(&format!("{words} --approved {plan}"))
                        .await?;
                }
                machines.kill(&victim).await?;
            }
            Self::KeeperRestarted => {
                machines.kill(&victim).await?;
                machines.start(&victim)?;
                machines.until(&victim, Status::serves).await?;
            }
            Self::KeepersSlow => {
                for place in &places::KEEPERS[..2] {
                    machines.network.delay(*place, SLOW_KEEPER);
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Mishap {
    /// What must be done before the first payment.
    pub async fn prepare(self, machines: &Machines<'_>) -> anyhow::Result<()> {
        if self == Self::KeeperRolledBack {
            let (victim, mut copy) = (["keeper5".to_owned()], Command::new("cp"));
            copy.arg("-a").arg(machines.office.node(&victim[0]).data());
            machines.signal(&victim, Signal::STOP)?;
            let copied = copy.arg(machines.path(OLD_COPY)).status().await?;
            ensure!(copied.success(), "cannot copy a keeper's disk");
            machines.signal(&victim, Signal::CONT)?;
        }
        Ok(())
    }

    /// The places that go dark.
    pub fn places(self) -> &'static [Place] {
        match self {
            Self::KeepersDown => &places::KEEPERS[..2],
            Self::ArchiveSilent => &[places::ARCHIVE],
            _ => &[],
        }
    }

    pub async fn inflict(self, machines: &mut Machines<'_>) -> anyhow::Result<()> {
        match self {
            Self::KeepersDown | Self::ArchiveSilent => {}
            Self::KeeperRolledBack => {
                let victim = ["keeper5".to_owned()];
                let data = machines.office.node(&victim[0]).data();
                machines.kill(&victim).await?;
                fs::rename(&data, machines.path("keeper5.lost"))?;
                fs::rename(machines.path(OLD_COPY), &data)?;
                machines.start(&victim)?;
            }
            Self::ArchiveGone => {
                fs::rename(machines.path("archive"), machines.path("archive.lost"))?;
            }
        }
        Ok(())
    }
}
