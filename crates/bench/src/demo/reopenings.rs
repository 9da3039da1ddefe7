//! The demo's point: the first identity's snapshot, under the last identity's certificate.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use kedge_commands::subcommand::Subcommand;
use kedge_node::config::NodeRole;
use kedge_restore::{ChainFrom, Report};
use kedge_store::{LocalDisk, Prefix, SegmentName, snapshot};
use kedge_trust::{Epoch, Link, Sidecar};
use serde::de::IgnoredAny;
use tokio::time::{sleep, timeout};

/// The replica whose first snapshot is backed up.
const REPLICA: &str = "replica1";
const REOPEN_TIMEOUT: Duration = Duration::from_secs(60);

/// What lies beside the snapshot when the recovery begins.
#[derive(Clone, Copy)]
enum Beside {
    Sound,
    Nothing,
    Forged,
}

/// Copies of files, which outlast the disasters that take every replica's disk.
pub struct Backup {
    /// The snapshot's.
    path: PathBuf,
    bytes: Vec<u8>,
    /// The opening of each identity that a killed recovery left dangling, by its file's name.
    branches: Vec<(String, Vec<u8>)>,
}

impl Backup {
    /// Adds the opening that a killed recovery has left on some replica, and that none had `before`.
    pub fn add_branch(&mut self, cluster: &Cluster, before: &OpenSegments) -> anyhow::Result<()> {
        let identities = Vec::from_iter(before.iter().filter_map(|(name, _)| identity_of(name)));
        let is_new =
            |name: &SegmentName| identity_of(name).is_some_and(|it| !identities.contains(&it));
        let (name, path) = (open_segments(cluster)?.into_iter())
            .find(|(name, _)| is_new(name))
            .context("the killed recovery left no branch")?;
        self.branches.push((name.to_string(), fs::read(path)?));
        Ok(())
    }

    fn put_back(&self, cluster: &Cluster) -> anyhow::Result<()> {
        fs::write(&self.path, &self.bytes)?;
        for replica in cluster.listing()?.with_role(NodeRole::Replica) {
            for (name, bytes) in &self.branches {
                fs::write(replica.data.join(name), bytes)?;
            }
        }
        Ok(())
    }
}

pub type OpenSegments = Vec<(SegmentName, PathBuf)>;

/// Those on any replica's disk.
pub fn open_segments(cluster: &Cluster) -> anyhow::Result<OpenSegments> {
    let mut all = OpenSegments::new();
    for replica in cluster.listing()?.with_role(NodeRole::Replica) {
        for name in SegmentName::list_open(&LocalDisk::new(&replica.data))? {
            all.push((name, replica.data.join(name.to_string())));
        }
    }
    Ok(all)
}

fn identity_of(name: &SegmentName) -> Option<Prefix> {
    match *name {
        SegmentName::Open { identity, .. } => Some(identity),
        _ => None,
    }
}

/// Waits for the service's first snapshot, and backs it up.
pub async fn first_snapshot(cluster: &Cluster) -> anyhow::Result<Backup> {
    let disk = LocalDisk::new(cluster.folder.node(REPLICA).data());
    let first = async {
        loop {
            if let Some(oldest) = snapshot::list(&disk)?.first() {
                let path = disk.path(&oldest.name);
                let bytes = fs::read(&path)?;
                let branches = Vec::new();
                return Ok(Backup {
                    path,
                    bytes,
                    branches,
                });
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(REOPEN_TIMEOUT, first)
        .await
        .context("the service took no snapshot")?
}

/// Recovers from `snapshot` three times: with its sidecar, without it, and with a forged one.
pub async fn show(
    cluster: &Cluster,
    snapshot: &Backup,
    out: Output,
) -> anyhow::Result<[Report; 3]> {
    out.narrate(
        "\nThe operator has kept only the newest certificate, and a backup of the very first snapshot.",
    );
    let sound = reopen(cluster, snapshot, Beside::Sound, out).await?;
    out.narrate("\nAgain, with the sidecar that holds its chain deleted.");
    let deleted = reopen(cluster, snapshot, Beside::Nothing, out).await?;
    out.narrate("\nAgain, with a forged signature in the sidecar's chain.");
    let forged = reopen(cluster, snapshot, Beside::Forged, out).await?;
    Ok([sound, deleted, forged])
}

async fn reopen(
    cluster: &Cluster,
    snapshot: &Backup,
    beside: Beside,
    out: Output,
) -> anyhow::Result<Report> {
    cluster.until_quiet().await?;
    cluster.down().await?;
    let replayed: Report = offline(cluster, "rehearse --full-replay")?.run().await?;
    (snapshot.put_back(cluster)).context("the backup could not be put back")?;
    offline(cluster, "sidecars")?.run::<IgnoredAny>().await?;
    beside.arrange(&snapshot.path.with_extension("endorsements"))?;

    let report: Report = cluster
        .command("recover")?
        .with("--snapshot", &snapshot.path)
        .run()
        .await?;
    out.narrate(format_args!("     {}", beside.check(&report)?));
    let (left, ignored) = (snapshot.branches.len(), report.dangling_ignored);
    ensure!(
        ignored == left as u64,
        "killed recoveries left {left} branches, and this one met {ignored}:\n{report}"
    );
    if left > 0 {
        out.narrate(format_args!(
            "     Identities that killed recoveries left dangling on the disks, and that it ignored: {left}."
        ));
    }
    ensure!(
        (report.seqno, report.state_digest) == (replayed.seqno, replayed.state_digest),
        "the recovery reached another state than a full replay:\n{report}\n{replayed}"
    );
    out.narrate(format_args!(
        "     Open at seqno {} with state {:.16}: the same as an independent replay from genesis.",
        report.seqno, report.state_digest
    ));
    Ok(report)
}

fn offline(cluster: &Cluster, words: &str) -> anyhow::Result<Subcommand> {
    let command = Subcommand::new(words)?.with("--data", cluster.folder.node(REPLICA).data());
    Ok(command.with("--identity", cluster.folder.identity()))
}

impl Beside {
    fn arrange(self, sidecar: &Path) -> anyhow::Result<()> {
        match self {
            Self::Sound => {}
            Self::Nothing => fs::remove_file(sidecar)?,
            Self::Forged => {
                let mut chain = Sidecar::from_bytes(&fs::read(sidecar)?)?;
                let newest = chain.links.last_mut().context("the sidecar has no links")?;
                let mut forged = newest.bytes().to_vec();
                // A link ends in its signature.
                forged.iter_mut().rev().take(8).for_each(|byte| *byte ^= 1);
                *newest = Link::from_bytes(&forged)?;
                fs::write(sidecar, chain.to_bytes())?;
            }
        }
        Ok(())
    }

    /// Checks that the recovery took the path that it should, and describes it.
    fn check(self, report: &Report) -> anyhow::Result<String> {
        let used = report
            .snapshot
            .as_ref()
            .filter(|used| used.epoch == Epoch(0));
        let story = match (self, used, &report.rejected[..]) {
            (Self::Sound, Some(used), []) if used.chain_from == ChainFrom::Sidecar => format!(
                "The snapshot of epoch 0 is used: {} links in its sidecar lead to the certificate.",
                used.chain_links
            ),
            (Self::Nothing, Some(used), []) if used.chain_from == ChainFrom::Ledger => format!(
                "The snapshot is still used: its {} links are collected from the ledger.",
                used.chain_links
            ),
            (Self::Forged, _, [rejected]) if report.snapshot.is_none() => format!(
                "The snapshot is rejected ({}), and the whole ledger is replayed instead.",
                rejected.code
            ),
            _ => anyhow::bail!("the recovery took an unexpected path:\n{report}"),
        };
        Ok(story)
    }
}
