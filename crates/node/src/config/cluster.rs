//! The service as the operator describes it to `kedge init`.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU64;
use std::path::Path;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::{ConfigError, NodeRole, Settings, check_url, load, settle_archive};

const MAX_NAME_BYTES: usize = 64;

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
    pub replicas: Vec<Machine>,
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

    pub fn machines(&self) -> impl Iterator<Item = (NodeRole, &Machine)> {
        let replicas = self
            .replicas
            .iter()
            .map(|machine| (NodeRole::Replica, machine));
        replicas.chain(
            self.mirrors
                .iter()
                .map(|machine| (NodeRole::Mirror, machine)),
        )
    }
}

impl Machine {
    pub fn listen(&self) -> std::io::Result<SocketAddr> {
        let (host, port) = crate::tls::host_and_port(&self.url)?;
        let everywhere: IpAddr = match host.parse() {
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        Ok(self.listen.unwrap_or(SocketAddr::new(everywhere, port)))
    }
}

impl Settings for ClusterConfig {
    fn settle(&mut self, folder: &Path) -> Result<(), String> {
        if self.replicas.is_empty() {
            return Err(
                "it lists no replica; add a [[replicas]] table with a name and a url".into(),
            );
        }
        for machine in self.replicas.iter_mut().chain(&mut self.mirrors) {
            machine
                .url
                .truncate(machine.url.trim_end_matches('/').len());
            check_url(&machine.url)?;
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
