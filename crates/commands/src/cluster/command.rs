//! `kedge cluster`.

use std::path::PathBuf;

use kedge_node::config::NodeRole;
use serde_json::json;

use super::{Cluster, Launch, Shape, Source};
use crate::admin::recover::{Flags, print_report};
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster and wait until it takes writes; if it exists, restart its stopped nodes
    Up {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        shape: Shape,
        #[command(flatten)]
        origin: ImportFlags,
    },
    /// Start nodes again, without waiting for them to catch up
    Start(Nodes),
    /// Stop nodes cleanly
    Stop(Nodes),
    /// Prepare and start one more replica, which has yet to be admitted
    Add {
        #[command(flatten)]
        place: Place,
        /// Make it a mirror
        #[arg(long)]
        mirror: bool,
        /// Make it a spare
        #[arg(long, conflicts_with = "mirror")]
        spare: bool,
        /// Make it a keeper
        #[arg(long, conflicts_with_all = ["mirror", "spare"])]
        keeper: bool,
        /// The site that it stands in
        #[arg(long)]
        site: Option<String>,
    },
    /// Recover from a disaster under a new identity, whichever nodes are running
    Recover {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        flags: Flags,
    },
    /// Stop every node, and keep the data
    Down(Place),
}

#[derive(clap::Args)]
pub struct Place {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Nodes {
    #[command(flatten)]
    place: Place,
    /// As cluster.json names them
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
}

#[derive(clap::Args)]
pub struct ImportFlags {
    /// Begin by recovering this history from `kedge synth`, which stays unchanged
    #[arg(long, value_name = "DATA_DIR", requires = "identity")]
    from: Option<PathBuf>,
    /// That history's newest certificate
    #[arg(long, value_name = "PEM", requires = "from")]
    identity: Option<PathBuf>,
    /// Try this snapshot of that history; if it fails, replay in full
    #[arg(long, value_name = "FILE", requires = "from")]
    snapshot: Option<PathBuf>,
    /// Execute every transaction of that history from genesis
    #[arg(long, requires = "from", conflicts_with = "snapshot")]
    full_replay: bool,
}

impl Command {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Up {
                place,
                shape,
                origin,
            } => up(&place.cluster()?, &shape, origin, out).await,
            Self::Start(Nodes { place, names }) => {
                let cluster = place.cluster()?;
                cluster.start(&names, &Launch::Serve).await?;
                out.print(
                    &cluster.listing()?,
                    format_args!("Running: {}", names.join(", ")),
                )
            }
            Self::Stop(Nodes { place, names }) => stop(&place.cluster()?, &names, out).await,
            Self::Add {
                place,
                mirror,
                spare,
                keeper,
                site,
            } => {
                let role = if mirror {
                    NodeRole::Mirror
                } else if spare {
                    NodeRole::Spare
                } else if keeper {
                    NodeRole::Keeper
                } else {
                    NodeRole::Replica
                };
                add(&place.cluster()?, role, site, out).await
            }
            Self::Recover { place, flags } if flags.dry_run => {
                place.cluster()?.preview(&flags, out).await
            }
            Self::Recover { place, flags } => {
                let cluster = place.cluster()?;
                print_report(
                    out,
                    &cluster.recover(&flags).await?,
                    &cluster.folder.identity(),
                )
            }
            Self::Down(place) => {
                let cluster = place.cluster()?;
                stop(&cluster, &cluster.listing()?.all_names(), out).await
            }
        }
    }
}

impl Place {
    fn cluster(&self) -> anyhow::Result<Cluster> {
        Cluster::at(&self.dir)
    }
}

async fn up(
    cluster: &Cluster,
    shape: &Shape,
    origin: ImportFlags,
    out: Output,
) -> anyhow::Result<()> {
    let ImportFlags {
        from,
        identity,
        snapshot,
        full_replay,
    } = origin;
    if let Some(data) = from.filter(|_| cluster.can_import()) {
        let flags = Flags {
            identity,
            snapshot,
            full_replay,
            ..Flags::default()
        };
        let report = cluster.import(shape, &Source { data, flags }).await?;
        return print_report(out, &report, &cluster.folder.identity());
    }
    cluster.up(shape).await?;
    let (listing, dir) = (cluster.listing()?, cluster.folder.path().display());
    out.print(
        &listing,
        format_args!("{listing}The service takes writes. Its keys and logs are in {dir}."),
    )
}

async fn stop(cluster: &Cluster, names: &[String], out: Output) -> anyhow::Result<()> {
    cluster.stop(names).await?;
    out.print(
        &json!({ "stopped": names }),
        format_args!("Stopped: {}", names.join(", ")),
    )
}

async fn add(
    cluster: &Cluster,
    role: NodeRole,
    site: Option<String>,
    out: Output,
) -> anyhow::Result<()> {
    let node = cluster.add(role, site)?;
    cluster
        .start(std::slice::from_ref(&node.name), &Launch::Serve)
        .await?;
    out.print(
        &node,
        format_args!(
            "{} is running at {}, and has yet to be admitted.",
            node.name, node.url
        ),
    )
}
