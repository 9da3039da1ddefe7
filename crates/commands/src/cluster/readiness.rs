//! Waits for a local cluster to take writes.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures::future::{join_all, select_ok};
use kedge_client::Client;
use kedge_client::wire::{Role, Status};
use kedge_node::config::NodeRole;
use kedge_trust::Code;
use tokio::time::{sleep, timeout};

use super::{Cluster, Node};
use crate::output::Refusal;

/// How long the other nodes get to open once a leader has, when no one is waiting to pay.
const UNHURRIED: Duration = Duration::from_secs(20);
/// How long a node may show no progress before it is given up on.
const STALL: Duration = Duration::from_secs(40);
const POLL: Duration = Duration::from_millis(5);

impl Cluster {
    pub async fn until_all_open(&self) -> anyhow::Result<()> {
        self.until_open(UNHURRIED).await
    }

    /// Waits until every replica has committed the same. Nothing may be writing.
    pub async fn until_quiet(&self) -> anyhow::Result<()> {
        let (urls, operator) = (self.listing()?.urls(NodeRole::Replica), self.operator()?);
        let agree = async {
            loop {
                let statuses = join_all(urls.iter().map(|url| operator.status(url))).await;
                let open = statuses.iter().flatten().filter(|status| status.serves());
                let commits: Vec<_> = open.map(|status| status.commit).collect();
                if commits.len() == urls.len() && commits.iter().all(|commit| *commit == commits[0])
                {
                    return;
                }
                sleep(POLL).await;
            }
        };
        timeout(STALL, agree)
            .await
            .context("the replicas do not reach the same commit point")
    }

    /// Returns once a leader takes writes, and the other nodes have opened or had `grace` to.
    pub(super) async fn until_open(&self, grace: Duration) -> anyhow::Result<()> {
        let (listing, operator) = (self.listing()?, self.operator()?);
        let leads = |status: &Status| status.serves() && status.role == Role::Leader;
        let watches = listing
            .with_role(NodeRole::Replica)
            // An unattended recovery may have seated them.
            .chain(listing.with_role(NodeRole::Spare))
            .map(|node| Box::pin(self.watch(&operator, node, leads)));
        let leader = match select_ok(watches).await {
            Ok((leader, _)) => leader,
            Err(reason) => bail!(Refusal::new(
                Code::NotOpen,
                format!("the service did not open; {reason}")
            )),
        };
        let takes_part =
            |node: &&Node| node.role != NodeRole::Replica || leader.voters.contains(&node.name);
        let is_open = |status: &Status| status.serves();
        let others = listing
            .nodes
            .iter()
            .filter(takes_part)
            .map(|node| self.watch(&operator, node, is_open));
        let _ = timeout(grace, join_all(others)).await;
        Ok(())
    }

    /// Polls a node until its status is `wanted`, or says why it will not be.
    async fn watch(
        &self,
        operator: &Client,
        node: &Node,
        wanted: impl Fn(&Status) -> bool,
    ) -> Result<Status, String> {
        let (began, mut moved) = (Instant::now(), Instant::now());
        let mut last: Option<Status> = None;
        while self.is_running(&node.name) && moved.elapsed() < STALL {
            match operator.status(&node.url).await {
                Ok(status) if wanted(&status) => return Ok(status),
                Ok(status) => {
                    if status.progress.is_some()
                        || last.is_some_and(|last| last.commit != status.commit)
                    {
                        moved = Instant::now();
                    }
                    last = Some(status);
                }
                Err(_) => {}
            }
            sleep(POLL + began.elapsed() / 20).await;
        }
        Err(match last.and_then(|status| status.message) {
            Some(message) if self.is_running(&node.name) => {
                format!("{} says: {message}", node.name)
            }
            _ => self.last_words(&node.name),
        })
    }
}
