//! A whole service on this machine: one process a node, on loopback ports.
//!
//! Its folder is what `kedge init` makes, with `cluster.json`, `cluster.toml` and `logs/` added.
//! It is created and recovered by the same code as a service on real machines.

mod command;
mod import;
mod listing;
mod ports;
mod process;
mod readiness;
mod recover;

use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};

use anyhow::bail;
use bytesize::ByteSize;
pub use command::Command;
pub use import::Source;
use kedge_books::{Change, Member};
use kedge_client::{Client, Settings};
use kedge_node::config::{
    CapSetting, ClusterConfig, Machine, NodeRole, RecoverAfter, TimeOfDay, TimeZone, Unsigned,
};
use kedge_trust::{BanksFollow, Code};
pub use listing::{Listing, Node};
pub use process::Launch;

use crate::admin::folder::{self, Folder, KeyFiles};
use crate::admin::init;
use crate::output::Refusal;
use crate::subcommand::Subcommand;

/// What a new cluster is made of.
#[derive(clap::Args, Clone)]
pub struct Shape {
    /// Nodes that vote
    #[arg(long, default_value_t = Shape::default().replicas, value_parser = clap::value_parser!(u16).range(1..=15))]
    pub replicas: u16,
    /// Nodes that hold the log with no vote, ready to take a replica's place
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=15))]
    pub spares: u16,
    /// Nodes of which a majority holds each payment before it is acknowledged [default: 3, or 5 with seven replicas or more]
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=15))]
    pub keepers: Option<u16>,
    /// Recover with nobody acting, once the keepers have missed a leader this long [default: off]
    #[arg(long, value_name = "TIME")]
    pub recover_after: Option<RecoverAfter>,
    /// The time of day at which each business date ends [default: 24:00]
    #[arg(long, value_name = "HH:MM")]
    pub day_ends: Option<TimeOfDay>,
    /// The zone of that time, such as Europe/Berlin [default: UTC]
    #[arg(long, value_name = "ZONE")]
    pub time_zone: Option<TimeZone>,
    /// The site of each replica, then of each spare; the last one named has all the rest
    #[arg(long, value_name = "SITE", value_delimiter = ',')]
    pub sites: Vec<String>,
    /// Which recoveries banks follow by themselves: lossless or approved [default: lossless]
    #[arg(long, value_name = "WORD")]
    pub banks_follow: Option<BanksFollow>,
    /// Read-only nodes
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=2000))]
    pub mirrors: u16,
    /// Banks to make keys for, named bank01 and so on
    #[arg(long, default_value_t = Shape::default().banks, value_parser = clap::value_parser!(u16).range(..=1000))]
    pub banks: u16,
    /// Transactions between snapshots
    #[arg(long, value_name = "N", default_value_t = ClusterConfig::SNAPSHOT_EVERY)]
    pub snapshot_every: NonZeroU64,
    /// Copy sealed segments to this folder or s3:// URL
    #[arg(long, value_name = "PLACE")]
    pub archive: Option<String>,
    /// Past this size, a replica drops sealed segments that the archive holds
    #[arg(long, value_name = "SIZE", requires = "archive")]
    pub disk_budget: Option<ByteSize>,
    /// Operators to make keys for, as operators/operator1.pem and so on [default: those needed]
    #[arg(long, value_name = "N")]
    pub operators: Option<NonZeroU32>,
    /// How many of them must approve a recovery or a change of keys or replicas [default: 1]
    #[arg(long, value_name = "N")]
    pub operators_needed: Option<NonZeroU32>,
    /// Refuse every write that its bank or operator has not signed, such as one by curl
    #[arg(long)]
    pub require_signatures: bool,
    /// The most credit that one bank, or each, may have in a currency. With approvals, no cap means none
    #[arg(long, value_name = "[BANK:]CURRENCY=AMOUNT", value_parser = cap)]
    pub credit_cap: Vec<CapSetting>,
}

fn cap(text: &str) -> Result<CapSetting, String> {
    match crate::client::policy::credit_cap(text)? {
        Change::CreditCap {
            bank,
            currency,
            amount: Some(amount),
        } => Ok(CapSetting {
            bank,
            currency,
            amount,
        }),
        _ => Err("a new cluster has no cap to take off".into()),
    }
}

impl Shape {
    pub fn keepers(&self) -> u16 {
        self.keepers
            .unwrap_or(if self.replicas < 7 { 3 } else { 5 })
    }
}

impl Default for Shape {
    fn default() -> Self {
        let snapshot_every = ClusterConfig::SNAPSHOT_EVERY;
        Self {
            replicas: 7,
            spares: 0,
            keepers: None,
            recover_after: None,
            day_ends: None,
            time_zone: None,
            sites: Vec::new(),
            banks_follow: None,
            mirrors: 0,
            banks: 14,
            snapshot_every,
            archive: None,
            disk_budget: None,
            operators: None,
            operators_needed: None,
            require_signatures: false,
            credit_cap: Vec::new(),
        }
    }
}

#[derive(Clone)]
pub struct Cluster {
    pub folder: Folder,
}

/// What a local cluster's description leaves open is one operator, and no need to sign. Its file does
/// not say so, or a copy of that would weaken a service on real machines.
fn for_a_trial(description: &ClusterConfig) -> ClusterConfig {
    ClusterConfig {
        operators_needed: description.operators_needed.or(Some(NonZeroU32::MIN)),
        unsigned: description.unsigned.clone().or(Some(Unsigned::all())),
        ..description.clone()
    }
}

/// The name of a local cluster's bank, counting from 1.
pub fn bank_name(number: u16) -> String {
    format!("bank{number:02}")
}

impl Cluster {
    /// The cluster that is, or will be, in `dir`.
    pub fn at(dir: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            folder: Folder::new(dir)?,
        })
    }

    /// Creates the cluster if it is new, starts its stopped nodes, and waits until it takes writes.
    pub async fn up(&self, shape: &Shape) -> anyhow::Result<()> {
        if !self.exists() {
            self.create(shape)?;
        }
        // It holds payments, and may have been made open to all. Only an imported cluster has one.
        _ = folder::shut_others_out(&self.own_archive());
        self.start(&self.listing()?.all_names(), &Launch::Serve)
            .await?;
        self.until_all_open().await
    }

    /// Makes the keys, folders and genesis record of a new cluster, and starts nothing.
    pub fn create(&self, shape: &Shape) -> anyhow::Result<()> {
        let description = self.describe(shape)?;
        let nodes = init::prepare(&self.folder, &for_a_trial(&description))?;
        init::found(&self.folder, &for_a_trial(&description))?;
        self.enlist(&description, &nodes)
    }

    pub async fn down(&self) -> anyhow::Result<()> {
        self.stop(&self.listing()?.all_names()).await
    }

    /// Prepares one more node, with an empty disk. It has yet to be started and admitted.
    pub fn add(&self, role: NodeRole, site: Option<String>) -> anyhow::Result<Member> {
        self.listing()?;
        let _turn = self.take_turn()?;
        let _files_turn = folder::take_turn(&self.folder.config(), folder::TURN_TIME)?;
        let (taken, address) = (self.listing()?.all_names(), ports::free(1)?[0]);
        let mut description = ClusterConfig::load(&self.description())?;
        let machines = match role {
            NodeRole::Replica => &mut description.replicas,
            NodeRole::Spare => &mut description.spares,
            NodeRole::Keeper => &mut description.keepers,
            NodeRole::Mirror => &mut description.mirrors,
        };
        let mut numbered = (1..).map(|number| machine(role, number, address));
        let new = (numbered.find(|one| !taken.contains(&one.name))).expect("numbers have no end");
        machines.push(Machine { site, ..new });
        let description = checked(description)?;
        let mut nodes = init::add_nodes(&self.folder, &description)?;
        self.enlist(&description, &nodes)?;
        Ok(nodes.remove(0))
    }

    pub fn listing(&self) -> anyhow::Result<Listing> {
        if !self.exists() {
            let dir = self.folder.path().display();
            let message =
                format!("{dir} holds no cluster.json; `kedge cluster up` makes a cluster");
            bail!(Refusal::new(Code::NoCluster, message));
        }
        Listing::read(&self.folder)
    }

    /// Runs `work`, then kills every node, also if it fails or the user interrupts it.
    pub async fn for_the_length_of<T>(
        &self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let result = crate::unless_interrupted(work).await;
        if self.exists() {
            self.kill(&self.listing()?.all_names()).await?;
        }
        result
    }

    /// `kedge cluster WORDS` for this cluster, as a process of its own.
    pub fn command(&self, words: &str) -> anyhow::Result<Subcommand> {
        Ok(Subcommand::new(&format!("cluster {words}"))?.with("--dir", self.folder.path()))
    }

    pub fn operator(&self) -> anyhow::Result<Client> {
        self.client(self.folder.operator())
    }

    /// The client of the bank with this number, counting from 1.
    pub fn bank(&self, number: u16) -> anyhow::Result<Client> {
        self.client(self.folder.bank(&bank_name(number)))
    }

    /// A client of all the replicas, which follows the cluster's certificate through recoveries.
    fn client(&self, caller: KeyFiles) -> anyhow::Result<Client> {
        let urls = self.listing()?.urls(NodeRole::Replica);
        Ok(Client::new(Settings::new(
            urls,
            self.folder.identity(),
            caller.certificate,
            caller.key,
        ))?)
    }

    fn exists(&self) -> bool {
        Listing::path(&self.folder).exists()
    }

    fn description(&self) -> PathBuf {
        self.folder.path().join("cluster.toml")
    }

    fn own_archive(&self) -> PathBuf {
        self.folder.path().join("archive")
    }

    fn describe(&self, shape: &Shape) -> anyhow::Result<ClusterConfig> {
        let nodes = shape.replicas + shape.spares + shape.keepers() + shape.mirrors;
        let mut addresses = ports::free(nodes.into())?.into_iter();
        let mut machines = |role, count: u16| -> Vec<_> {
            let numbered = (1..=count.into()).zip(&mut addresses);
            numbered
                .map(|(number, address)| machine(role, number, address))
                .collect()
        };
        let mut description = ClusterConfig {
            banks: (1..=shape.banks).map(bank_name).collect(),
            snapshot_every: Some(shape.snapshot_every),
            archive: shape.archive.clone(),
            disk_budget: shape.disk_budget,
            leader_timeout: None,
            operators: shape.operators,
            operators_needed: shape.operators_needed,
            unsigned: shape.require_signatures.then(Unsigned::default),
            banks_follow: shape.banks_follow,
            sites_needed: None,
            without_keepers: false,
            own_keepers: false,
            recover_after: shape.recover_after,
            day_ends: shape.day_ends,
            time_zone: shape.time_zone.clone(),
            credit_caps: Some(shape.credit_cap.clone()).filter(|caps| !caps.is_empty()),
            replicas: machines(NodeRole::Replica, shape.replicas),
            spares: machines(NodeRole::Spare, shape.spares),
            keepers: machines(NodeRole::Keeper, shape.keepers()),
            mirrors: machines(NodeRole::Mirror, shape.mirrors),
        };
        let mut sites = shape.sites.iter();
        for machine in description
            .replicas
            .iter_mut()
            .chain(&mut description.spares)
        {
            machine.site = sites.next().or(shape.sites.last()).cloned();
        }
        if sites.next().is_some() {
            let message = "--sites names more sites than there are replicas and spares";
            bail!(Refusal::new(Code::BadSettings, message));
        }
        checked(description)
    }

    /// Adds prepared nodes to `cluster.json`, whose first writing completes a cluster's creation.
    fn enlist(&self, description: &ClusterConfig, nodes: &[Member]) -> anyhow::Result<()> {
        folder::replace(&self.description(), toml::to_string(description)?)?;
        let mut listing = if self.exists() {
            self.listing()?
        } else {
            Listing::default()
        };
        let is_new = |name: &String| nodes.iter().any(|node| node.name == *name);
        for (role, machine) in description.machines().filter(|(_, one)| is_new(&one.name)) {
            listing.nodes.push(Node {
                name: machine.name.clone(),
                role,
                url: machine.url.clone(),
                pid: None,
                data: self.folder.node(&machine.name).data(),
            });
        }
        listing.write(&self.folder)
    }
}

fn checked(description: ClusterConfig) -> anyhow::Result<ClusterConfig> {
    let checked = description.checked(&std::env::current_dir()?);
    Ok(checked.map_err(|problem| Refusal::new(Code::BadSettings, problem))?)
}

fn machine(role: NodeRole, number: usize, address: std::net::SocketAddr) -> Machine {
    let name = match role {
        NodeRole::Replica => format!("replica{number}"),
        NodeRole::Spare => format!("spare{number}"),
        NodeRole::Keeper => format!("keeper{number}"),
        NodeRole::Mirror => format!("mirror{number}"),
    };
    Machine {
        name,
        url: format!("https://{address}"),
        listen: Some(address),
        site: None,
        aliases: Vec::new(),
        certificate: None,
    }
}
