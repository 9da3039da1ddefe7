//! The history that the benchmark reopens, and the state that it must reach.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use kedge_commands::admin::folder::{DATA, IDENTITY};
use kedge_commands::client::table::word;
use kedge_commands::cluster::Cluster;
use kedge_commands::subcommand::Subcommand;
use kedge_restore::Report;
use kedge_store::{LocalDisk, snapshot};
use rustix::fs::{Advice, fadvise};
use serde::de::IgnoredAny;
use walkdir::WalkDir;

use crate::synth::workload::Ids;

/// How many balances are read back through the API after each run.
const SAMPLE: usize = 200;

/// The flags of `kedge synth`.
#[derive(clap::Args)]
#[group(conflicts_with = "history", multiple = true)]
#[command(next_help_heading = "The history to make")]
pub struct Recipe {
    #[arg(long, default_value = "2GB")]
    size: ByteSize,
    #[arg(long, default_value_t = 24)]
    recoveries: u64,
    #[arg(long, default_value_t = 6)]
    crashed: u64,
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u64,
    #[arg(long, default_value_t = 200_000)]
    snapshot_every: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub struct History {
    dir: PathBuf,
    replayed: Report,
    sample: Vec<(String, i64)>,
}

impl Recipe {
    pub async fn make(&self, dir: &Path, ids: Ids) -> anyhow::Result<()> {
        let Self {
            size,
            recoveries,
            crashed,
            accounts,
            snapshot_every,
            seed,
        } = self;
        let words = format!(
            "synth --size {} --recoveries {recoveries} --crashed {crashed} --accounts {accounts} \
             --snapshot-every {snapshot_every} --seed {seed}",
            size.as_u64()
        );
        Subcommand::new(&words)?
            .with("--ids", word(ids))
            .with("--dir", dir)
            .run::<IgnoredAny>()
            .await
            .map(drop)
    }
}

impl History {
    pub async fn replay(dir: PathBuf, scratch: &Path) -> anyhow::Result<Self> {
        let balances = scratch.join("balances.csv");
        let rehearse = Subcommand::new("rehearse --full-replay")?.with("--balances", &balances);
        let rehearse = rehearse
            .with("--data", dir.join(DATA))
            .with("--identity", dir.join(IDENTITY));
        let replayed = rehearse.run().await?;
        let stride = csv::Reader::from_path(&balances)?.byte_records().count() / SAMPLE + 1;
        let sample = csv::Reader::from_path(&balances)?
            .deserialize()
            .step_by(stride)
            .collect::<Result<_, _>>()?;
        fs::remove_file(balances)?;
        Ok(Self {
            dir,
            replayed,
            sample,
        })
    }

    pub fn data(&self) -> PathBuf {
        self.dir.join(DATA)
    }

    pub fn identity(&self) -> PathBuf {
        self.dir.join(IDENTITY)
    }

    pub fn ledger_bytes(&self) -> u64 {
        self.replayed.ledger_bytes
    }

    /// A data directory of hard links, without any sidecar or newer snapshot.
    pub fn with_only_its_oldest_snapshot(&self, scratch: &Path) -> anyhow::Result<PathBuf> {
        let (data, view) = (self.data(), scratch.join(DATA));
        for file in WalkDir::new(&data) {
            let file = file?;
            let link = view.join(file.path().strip_prefix(&data)?);
            if file.file_type().is_dir() {
                fs::create_dir(link)?;
            } else if file
                .path()
                .extension()
                .is_none_or(|ending| ending != "endorsements")
            {
                fs::hard_link(file.path(), link)
                    .context("give a --dir on the history's file system")?;
            }
        }
        let disk = LocalDisk::new(&view);
        for newer in snapshot::list(&disk)?.iter().skip(1) {
            fs::remove_file(disk.path(&newer.name))?;
        }
        Ok(view)
    }

    pub fn drop_from_page_cache(&self) -> anyhow::Result<()> {
        for file in WalkDir::new(self.data()) {
            let file = File::open(file?.path())?;
            // Only clean pages are dropped.
            file.sync_all()?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }

    /// Holds a reopened cluster to the full replay: by digest, and by what its API answers.
    pub async fn check(&self, report: &Report, cluster: &Cluster) -> anyhow::Result<()> {
        let state = |report: &Report| (report.seqno, report.epoch, report.state_digest);
        let replayed = &self.replayed;
        ensure!(
            state(report) == state(replayed),
            "the state is wrong:\n{report}\n{replayed}"
        );
        let operator = cluster.operator()?;
        for (id, expected) in &self.sample {
            let found = operator.account(id).await?.balance;
            ensure!(
                found == *expected,
                "{id} holds {found}, but a full replay gives {expected}"
            );
        }
        Ok(())
    }
}
