//! `kedge node`: one process for one replica, keeper or mirror.
//!
//! This file joins a node to the operating system: its files, port and signals.

use std::fs::{self, File, TryLockError};
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use kedge_api as api;
use kedge_api::service::Service;
use kedge_mirror::{MirrorNode, Seeder};
use kedge_node::config::{NodeConfig, NodeRole};
use kedge_node::host::{self, DrillRole, KeyFolder};
use kedge_node::keeper::Keeper;
use kedge_node::replica::Replica;
use kedge_peer::tls::{NodeKey, TlsNetwork, host_and_port};
use kedge_protocol::AnchorPath;
use kedge_store::{Archive, LocalDisk};
use kedge_tasks::cores;
use kedge_trust::Code;
use rustix::process::Signal;
use serde_json::json;
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};
use tracing::info;

use super::presence::Presence;
use super::{drill, folder, mount, removal};
use crate::output::{Output, Refusal};

/// How long a predecessor that was just killed may keep the port or the data directory.
const HANDOVER: Duration = Duration::from_secs(3);
/// Room for every mirror and bank to reconnect at once.
const BACKLOG: u32 = 4096;
/// Threads for consensus and peers. More spend their time waking each other.
const MOST_WORKERS: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's settings, as `kedge init` wrote them
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Take no part in the service, only in a recovery. If none has begun when standard input
    /// closes, exit
    #[arg(long)]
    hold: bool,
    /// For a mirror, when lost operators are replaced: let this certificate's key recover from its log
    #[arg(long, value_name = "PEM")]
    new_operator: Option<PathBuf>,
    /// Offer this data directory's history to `kedge recover --import`. It is only read
    #[arg(long, value_name = "DATA_DIR", requires = "hold")]
    from: Option<PathBuf>,
    /// Leave the caller's session, and lock this file while listening
    #[arg(long, value_name = "FILE", hide = true)]
    detach: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        if self.detach.is_some() {
            rustix::process::setsid()?;
        }
        end_at_any_panic();
        let config = NodeConfig::load(&self.config)?;
        // They would fill each thread's heap and the allocator's gaps with real memory, and callers
        // would wait while 2 MiB are zeroed. Only the restore of a large state turns them on.
        super::allow_huge_pages(false);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        if std::env::var_os("TOKIO_WORKER_THREADS").is_none() {
            runtime.worker_threads(cores().min(MOST_WORKERS));
        }
        crate::run_on(runtime.enable_all().build()?, self.serve(&config))?;
        out.print(
            &json!({"stopped": config.name}),
            format_args!("{} stopped.", config.name),
        )
    }

    async fn serve(&self, config: &NodeConfig) -> anyhow::Result<()> {
        let stop = crate::interruption()?;
        // A write past a file size limit must be an error, as on a full disk, and not a core dump.
        let _too_large = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?;
        removal::check_not_erased(&config.name, &config.key)?;
        let key = NodeKey::load(&config.certificate, &config.key)?;
        mount::check_mounted(&config.data, &config.key)?;
        // Held until the process ends, since threads may still be writing after `serve` returns.
        std::mem::forget(patiently(|| lock_data(&config.data)).await?);
        let address = listening_address(config);
        let listener = patiently(|| listen(address)).await?;
        let node = Node::start(self, config, &key)?;
        let presence = self.detach.as_deref().map(Presence::announce).transpose()?;
        info!("{} is listening on {address}", config.name);

        let failure = tokio::select! {
            _ = api::serve(listener, key, node.service()) => None,
            () = async { stop.await; node.hand_over().await } => None,
            () = node.released(), if self.hold => None,
            () = node.removed() => {
                info!("{} has been removed, and erases its keys", config.name);
                node.shut_down().await?;
                presence.map(Presence::leave).transpose()?;
                return removal::erase_keys(&config.key);
            }
            failure = node.failed() => Some(failure),
        };
        presence.map(Presence::leave).transpose()?;
        match failure {
            Some(failure) => Err(failure.into()),
            None => node.shut_down().await,
        }
    }
}

enum Node {
    Replica(Arc<Replica>),
    Keeper(Arc<Keeper>),
    Mirror(Arc<MirrorNode>),
}

impl Node {
    fn start(arguments: &Arguments, config: &NodeConfig, key: &NodeKey) -> anyhow::Result<Self> {
        if config.role == NodeRole::Mirror {
            if arguments.hold {
                bail!(Refusal::new(
                    Code::BadSettings,
                    "a mirror takes no part in a recovery; drop --hold"
                ));
            }
            let named = arguments.new_operator.as_deref().map(|certificate| {
                let identity = folder::anchor_in(&config.identity)?.fingerprint();
                anyhow::Ok((folder::key_in_certificate(certificate)?, identity))
            });
            let (name, peers) = (config.name.clone(), config.peers.clone());
            let network = Arc::new(TlsNetwork::new(key));
            let disk = Arc::new(LocalDisk::owned(&config.data));
            let anchor = Arc::new(AnchorPath(config.identity.clone()));
            let setup = kedge_mirror::Setup {
                name,
                spki: key.spki(),
                network,
                disk,
                key_folder: Arc::new(LocalDisk::new(key_folder(config)?)),
                peers,
                named_by_root: named.transpose()?,
            };
            return Ok(Self::Mirror(MirrorNode::start(setup, anchor)?));
        }
        if arguments.new_operator.is_some() {
            bail!(Refusal::new(
                Code::BadSettings,
                "--new-operator is for mirrors; put the certificate in operator.pem, and use --hold"
            ));
        }
        if config.role == NodeRole::Keeper {
            if arguments.hold {
                bail!(Refusal::new(
                    Code::BadSettings,
                    "a keeper is never held; drop --hold"
                ));
            }
            return Ok(Self::Keeper(Keeper::start(replica_setup(config, key)?)?));
        }
        let import = arguments
            .from
            .as_ref()
            .map(|from| Arc::new(LocalDisk::new(from)) as _);
        Ok(Self::Replica(Replica::start(host::Setup {
            import,
            hold: arguments.hold,
            ..replica_setup(config, key)?
        })?))
    }

    fn service(&self) -> Arc<dyn Service> {
        match self {
            Self::Replica(replica) => replica.service(),
            Self::Keeper(keeper) => keeper.clone(),
            Self::Mirror(mirror) => mirror.clone(),
        }
    }

    /// Ends if standard input closes before any recovery has reached this node.
    async fn released(&self) {
        let _ = tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await;
        if !matches!(self, Self::Replica(replica) if replica.is_held()) {
            std::future::pending().await
        }
    }

    async fn removed(&self) {
        match self {
            Self::Replica(replica) => replica.removed().await,
            Self::Keeper(_) | Self::Mirror(_) => std::future::pending().await,
        }
    }

    async fn failed(&self) -> Refusal {
        match self {
            Self::Replica(replica) => replica.failed().await,
            Self::Keeper(keeper) => keeper.failed().await,
            Self::Mirror(_) => std::future::pending().await,
        }
    }

    async fn hand_over(&self) {
        if let Self::Replica(replica) = self {
            replica.hand_over().await;
        }
    }

    async fn shut_down(&self) -> anyhow::Result<()> {
        match self {
            Self::Replica(replica) => replica.shutdown().await,
            Self::Keeper(keeper) => keeper.shutdown().await,
            Self::Mirror(mirror) => mirror.stop(),
        }
        Ok(())
    }
}

fn key_folder(config: &NodeConfig) -> anyhow::Result<&std::path::Path> {
    config.key.parent().context("the key's path has no folder")
}

pub(super) fn replica_setup(config: &NodeConfig, key: &NodeKey) -> anyhow::Result<host::Setup> {
    let keys = key_folder(config)?;
    Ok(host::Setup {
        name: config.name.clone(),
        key: key.fingerprint(),
        own_key: kedge_trust::OwnKey::from_pem(folder::read(&config.key)?.as_ref())?,
        spki: key.spki(),
        secret: key.secret(),
        hosts: [&[host_and_port(&config.url)?.0], &config.aliases[..]].concat(),
        operator: folder::key_in_certificate(&config.operator)?,
        other_operators: config.other_operators.clone(),
        peers: config.peers.clone(),
        disk: Arc::new(LocalDisk::owned(&config.data)),
        archive: config
            .archive
            .as_deref()
            .map(Archive::open_marked)
            .transpose()?
            .map(Arc::new),
        disk_budget: config.disk_budget.map(|size| size.as_u64()),
        leader_timeout: config.leader_timeout.unwrap_or_default(),
        import: None,
        hold: false,
        drill: DrillRole::Host(Arc::new(drill::Folders::of(config, keys))),
        anchor: Arc::new(AnchorPath(config.identity.clone())),
        vault: Arc::new(KeyFolder(keys.into())),
        network: Arc::new(TlsNetwork::new(key)),
        subscribe: Seeder::start,
        clock: Box::new(|| std::time::SystemTime::now().into()),
        entropy: Box::new(rand::random),
        start: rand::random(),
    })
}

/// A node with a dead task may look alive. The release profile aborts too, but a build from a
/// package does not carry the workspace's profiles.
fn end_at_any_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

/// Repeats `claim` for as long as what it wants may be about to be given up.
async fn patiently<T>(claim: impl Fn() -> Result<T, Refusal>) -> Result<T, Refusal> {
    let since = Instant::now();
    loop {
        match claim() {
            Err(refusal)
                if matches!(refusal.code, Code::DataInUse | Code::PortInUse)
                    && since.elapsed() < HANDOVER =>
            {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            claimed => return claimed,
        }
    }
}

/// Locks the directory itself, so that a backup or an emptied disk carries no stale lock.
fn lock_data(data: &Path) -> Result<File, Refusal> {
    let failed = |error| {
        Refusal::new(
            Code::IoError,
            format!("cannot use {}: {error}", data.display()),
        )
    };
    let directory = fs::create_dir_all(data)
        .and_then(|()| File::open(data))
        .map_err(failed)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::Error(error)) => Err(failed(error)),
        Err(TryLockError::WouldBlock) => Err(Refusal::new(
            Code::DataInUse,
            format!(
                "another node is running on {}; stop it first",
                data.display()
            ),
        )),
    }
}

/// Every interface includes those of IPv6, if they exist and the node goes by a name. What that
/// resolves to now says nothing of later.
fn listening_address(config: &NodeConfig) -> SocketAddr {
    let is_ipv4 =
        host_and_port(&config.url).is_ok_and(|(host, _)| host.parse::<Ipv4Addr>().is_ok());
    let is_everywhere = config.listen.ip() == Ipv4Addr::UNSPECIFIED;
    match is_everywhere && !is_ipv4 && TcpSocket::new_v6().is_ok() {
        true => (Ipv6Addr::UNSPECIFIED, config.listen.port()).into(),
        false => config.listen,
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener, Refusal> {
    let bind = || {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        if address.is_ipv6() {
            rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
        }
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().map_err(|error: io::Error| {
        let (code, next) = match error.kind() {
            io::ErrorKind::AddrInUse => (Code::PortInUse, "stop the program that listens there"),
            _ => (Code::IoError, "check `listen` in the node's settings"),
        };
        Refusal::new(code, format!("cannot listen on {address}: {error}; {next}"))
    })
}
