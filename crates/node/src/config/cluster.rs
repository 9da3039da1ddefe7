//! The service as the operator describes it to `kedge init`.

use std::collections::{BTreeSet, HashSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroU64};
use std::path::Path;

use bytesize::ByteSize;
use kedge_books::check_sites_needed;
use kedge_books::limits::check_name;
use kedge_trust::BanksFollow;
use serde::{Deserialize, Serialize};

use super::{ConfigError, NodeRole, Settings, check_aliases, check_url, load, settle_archive};

const MAX_NAME_BYTES: usize = 64;
/// An approval that all of them have signed must fit in one transaction.
const MAX_OPERATORS: u32 = 64;

/// `cluster.toml`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// The banks to make keys for. Others can be added later, with keys of their own.
    #[serde(default)]
    pub banks: Vec<String>,
    #[serde(default = "default_snapshot_every")]
    pub snapshot_every: NonZeroU64,
    pub archive: Option<String>,
    #[serde(default, serialize_with = "super::node::exact_size")]
    pub disk_budget: Option<ByteSize>,
    /// How many operators must approve a recovery, or a change to operators, replicas or banks' keys.
    pub operators_needed: Option<NonZeroU32>,
    /// How many operators to make keys for. By default, as many as are needed.
    pub operators: Option<NonZeroU32>,
    pub banks_follow: Option<BanksFollow>,
    /// How many sites must have a payment before it is acknowledged.
    pub sites_needed: Option<NonZeroU32>,
    #[serde(default)]
    pub replicas: Vec<Machine>,
    /// They hold the log as replicas do, with no vote and no service key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<Machine>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<Machine>,
}

/// Where one node will run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub name: String,
    pub url: String,
    /// By default, the URL's port on every interface.
    pub listen: Option<SocketAddr>,
    /// Nodes that can be lost together share one. By default, a node is a site of its own.
    pub site: Option<String>,
    /// Other host names or addresses by which banks reach this replica.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aliases: Vec<String>,
}

/// With three of four sites, any one may fail, and any two that remain hold every payment.
fn default_sites_needed(named_sites: usize) -> u32 {
    if named_sites >= 4 { 3 } else { 1 }
}

fn default_snapshot_every() -> NonZeroU64 {
    ClusterConfig::SNAPSHOT_EVERY
}

impl ClusterConfig {
    pub const SNAPSHOT_EVERY: NonZeroU64 = NonZeroU64::new(200_000).unwrap();

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load(path)
    }

    /// Checks a description that came from no file, and starts its relative paths at `folder`.
    pub fn checked(mut self, folder: &Path) -> Result<Self, String> {
        self.settle(folder).map(|()| self)
    }

    pub fn operators_needed(&self) -> u32 {
        self.operators_needed.map_or(1, NonZeroU32::get)
    }

    pub fn operators(&self) -> u32 {
        self.operators
            .map_or(self.operators_needed(), NonZeroU32::get)
    }

    pub fn sites_needed(&self) -> u32 {
        let named = self.log_holders().filter_map(|node| node.site.as_ref());
        let default = || default_sites_needed(BTreeSet::from_iter(named).len());
        self.sites_needed.map_or_else(default, NonZeroU32::get)
    }

    pub fn machines(&self) -> impl Iterator<Item = (NodeRole, &Machine)> {
        let lists = [
            (NodeRole::Replica, &self.replicas),
            (NodeRole::Spare, &self.spares),
            (NodeRole::Mirror, &self.mirrors),
        ];
        (lists.into_iter()).flat_map(|(role, list)| list.iter().map(move |machine| (role, machine)))
    }

    /// Refuses what could not be a whole service. A file that only adds nodes need not be one.
    pub fn check_whole(&self) -> Result<(), String> {
        if self.replicas.is_empty() {
            return Err(
                "it lists no replica; add a [[replicas]] table with a name and a url".into(),
            );
        }
        let sites = self
            .log_holders()
            .map(|node| node.site.as_ref().unwrap_or(&node.name));
        check_sites_needed(self.sites_needed(), BTreeSet::from_iter(sites).len())?;
        let banks_follow = self.banks_follow.unwrap_or_default();
        banks_follow.check(self.operators_needed(), self.operators() as usize)
    }

    fn log_holders(&self) -> impl Iterator<Item = &Machine> {
        self.replicas.iter().chain(&self.spares)
    }
}

impl Machine {
    pub fn listen(&self) -> std::io::Result<SocketAddr> {
        let (host, port) = kedge_peer::tls::host_and_port(&self.url)?;
        let everywhere: IpAddr = match host.parse() {
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        Ok(self.listen.unwrap_or(SocketAddr::new(everywhere, port)))
    }
}

impl Settings for ClusterConfig {
    fn settle(&mut self, folder: &Path) -> Result<(), String> {
        for machine in self
            .replicas
            .iter_mut()
            .chain(&mut self.spares)
            .chain(&mut self.mirrors)
        {
            machine
                .url
                .truncate(machine.url.trim_end_matches('/').len());
            check_url(&machine.url)?;
            if let Some(site) = &machine.site {
                check_name("a site's name", site).map_err(|invalid| invalid.to_string())?;
            }
            check_aliases(&machine.aliases)?;
        }
        if let Some(mirror) = self.mirrors.iter().find(|one| !one.aliases.is_empty()) {
            return Err(format!(
                "the mirror {} has aliases, but its certificate names only the host in its url",
                mirror.name
            ));
        }
        let (operators, needed) = (self.operators(), self.operators_needed());
        if !(needed..=MAX_OPERATORS).contains(&operators) {
            return Err(format!(
                "operators is {operators}, and must be from operators_needed ({needed}) to {MAX_OPERATORS}"
            ));
        }
        let names = self.machines().map(|(_, machine)| &machine.name);
        check_names("node", names)?;
        check_names("bank", &self.banks)?;
        check_distinct("URL", self.machines().map(|(_, machine)| &machine.url))?;
        settle_archive(&mut self.archive, self.disk_budget.is_some(), folder)
    }
}

/// Names become the names of files, so they must be safe as such everywhere.
fn check_names<'a>(what: &str, names: impl IntoIterator<Item = &'a String>) -> Result<(), String> {
    let names: Vec<_> = names.into_iter().collect();
    let plain = |c: char| c.is_alphanumeric() || "-_.".contains(c);
    let usable = |name: &str| {
        name.len() <= MAX_NAME_BYTES
            && name.starts_with(char::is_alphanumeric)
            && name.chars().all(plain)
    };
    match names.iter().find(|name| !usable(name)) {
        Some(name) => Err(format!(
            "the {what} name {name:?} must start with a letter or digit, hold only letters, \
             digits, '-', '_' and '.', and be at most {MAX_NAME_BYTES} bytes"
        )),
        None => check_distinct(what, names),
    }
}

fn check_distinct<'a>(
    what: &str,
    values: impl IntoIterator<Item = &'a String>,
) -> Result<(), String> {
    let mut seen = HashSet::new();
    match values
        .into_iter()
        .find(|value| !seen.insert(value.to_lowercase()))
    {
        Some(value) => Err(format!("the {what} {value:?} is listed twice")),
        None => Ok(()),
    }
}
