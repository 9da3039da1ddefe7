//! Disaster recovery of a local cluster: `kedge recover`, with the operator's chores around it.

use std::time::Duration;

use kedge_node::config::NodeRole;
use kedge_recovery::Outcome;
use kedge_trust::Code;

use super::process::Started;
use super::{Cluster, Launch};
use crate::admin::recover::{Flags, Recovery};
use crate::output::Output;

/// How often to start over because a replica's process ended under the recovery. The held nodes
/// of a command that was just killed do that.
const RETRIES: usize = 2;

impl Cluster {
    /// Returns once the service takes writes under a new identity, whichever nodes were running.
    pub async fn recover(&self, flags: &Flags) -> anyhow::Result<Outcome> {
        let recovery = Recovery::new(&self.folder.config(), flags)?;
        self.start_sources(&Launch::Serve).await?;
        self.carry_out(&recovery, &Launch::Hold { from: None })
            .await
    }

    /// Says what a recovery would do. Stopped nodes are started, and stopped again. Replicas and spares
    /// are on hold, since otherwise they could recover the service meanwhile.
    pub(super) async fn preview(&self, flags: &Flags, out: Output) -> anyhow::Result<()> {
        let (replicas, hold) = (
            self.listing()?.names(NodeRole::Replica),
            Launch::Hold { from: None },
        );
        let recovery = Recovery::new(&self.folder.config(), flags)?;
        let held = self.start(&replicas, &hold).await?;
        let (mut names, _held_spares) = self.start_sources(&hold).await?;
        let previewed = recovery.preview(flags, out).await;
        names.extend(held.iter().map(|node| node.name.clone()));
        self.stop(&names).await.and(previewed)
    }

    /// Starts the stopped keepers, spares and mirrors, any of which may alone hold some payments, and
    /// names them. The recovery judges whether it can do without one that fails to start.
    async fn start_sources(
        &self,
        of_spares: &Launch,
    ) -> anyhow::Result<(Vec<String>, Vec<Started>)> {
        let mut nodes = self.listing()?.nodes;
        nodes.retain(|node| {
            node.role != NodeRole::Replica
                && !self.is_running(&node.name)
                && self.folder.node(&node.name).config().exists()
        });
        let mut started = Vec::new();
        for (are_spares, launch) in [(true, of_spares), (false, &Launch::Serve)] {
            let group = nodes
                .iter()
                .filter(|it| (it.role == NodeRole::Spare) == are_spares);
            let names = Vec::from_iter(group.map(|node| node.name.clone()));
            match self.start(&names, launch).await {
                Ok(nodes) => started.extend(nodes),
                Err(error) => tracing::warn!("{error:#}"),
            }
        }
        Ok((nodes.into_iter().map(|node| node.name).collect(), started))
    }

    pub(super) async fn carry_out(
        &self,
        recovery: &Recovery,
        hold: &Launch,
    ) -> anyhow::Result<Outcome> {
        let listing = self.listing()?;
        let (replicas, mirrors) = (
            listing.names(NodeRole::Replica),
            listing.names(NodeRole::Mirror),
        );
        let mut held = Vec::new();
        let mut retries = 0..RETRIES;
        let report = loop {
            held.extend(self.start(&replicas, hold).await?);
            let refusal = match recovery.run().await {
                Ok(report) => break report,
                Err(refusal) => refusal,
            };
            // The nodes that this command started may be serving a rival by now.
            if refusal.refusal.is(Code::RecoverySuperseded) || recovery.identity_changed() {
                return Err(refusal.into());
            }
            if replicas.iter().all(|name| self.is_running(name)) || retries.next().is_none() {
                self.stop(
                    &held
                        .iter()
                        .map(|node| node.name.clone())
                        .collect::<Vec<_>>(),
                )
                .await?;
                return Err(refusal.into());
            }
        };
        // A replica that took no part, because it was paused, rejoins when it finds the file.
        replicas
            .iter()
            .try_for_each(|name| self.hand_out_identity(name))?;
        // One that was held, and too slow to be reached, would end with this command. One that a
        // rival held has ended with the rival.
        let is_missed = |name: &String| !self.is_running(name) && !report.lost.contains(name);
        let ends = |name: &&String| held.iter().any(|it| it.name == **name) || is_missed(name);
        let unreached = replicas.iter().filter(ends).cloned();
        let unreached = Vec::from_iter(unreached.filter(|name| !report.stopped.contains(name)));
        if !unreached.is_empty() {
            self.stop(&unreached).await?;
            self.start(&unreached, &Launch::Serve).await?;
        }
        if !mirrors.is_empty() {
            if !report.followed {
                self.stop(&mirrors).await?;
            }
            self.start(&mirrors, &Launch::Serve).await?;
            self.until_open(Duration::from_secs(1)).await?;
        }
        Ok(report)
    }
}
