//! The arguments of a benchmark that makes its own cluster.

use std::io;
use std::path::PathBuf;

use kedge_commands::cluster::{Cluster, Shape};
use tempfile::TempDir;

#[derive(clap::Args)]
pub struct Scratch {
    /// Where to put the temporary cluster
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
}

impl Scratch {
    pub fn folder(&self, prefix: &str) -> io::Result<TempDir> {
        TempDir::with_prefix_in(prefix, &self.scratch)
    }
}

#[derive(clap::Args)]
pub struct TemporaryCluster {
    #[command(flatten)]
    scratch: Scratch,
    #[command(flatten, next_help_heading = "The temporary cluster")]
    shape: Shape,
}

impl TemporaryCluster {
    pub async fn run<T>(
        &self,
        work: impl AsyncFnOnce(&Cluster) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let dir = self.scratch.folder("kedge-bench-")?;
        let cluster = Cluster::at(dir.path())?;
        let run = async {
            cluster.up(&self.shape).await?;
            work(&cluster).await
        };
        cluster.for_the_length_of(run).await
    }
}
