//! The service as the operator describes it to `kedge init`.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use kedge_books::Change;
use kedge_books::limits::check_name;
use kedge_trust::{BanksFollow, KeeperList};
use serde::{Deserialize, Serialize};

use super::{
    CapSetting, ConfigError, NodeRole, RecoverAfter, Settings, TimeOfDay, TimeZone, Unsigned,
    check_aliases, check_url, day_rule, load, settle_archive,
};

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
    pub snapshot_every: Option<NonZeroU64>,
    pub archive: Option<String>,
    #[serde(default, serialize_with = "super::node::exact_size")]
    pub disk_budget: Option<ByteSize>,
    pub leader_timeout: Option<super::LeaderTimeout>,
    /// How many operators must approve a recovery, or a change to operators, replicas or banks' keys.
    /// By default two, unless there is only one.
    pub operators_needed: Option<NonZeroU32>,
    /// How many operators to make keys for. By default as many as `operators_needed` says, or else three.
    pub operators: Option<NonZeroU32>,
    /// Those who need not sign their writes. By default, in a new service, nobody.
    pub unsigned: Option<Unsigned>,
    pub banks_follow: Option<BanksFollow>,
    /// A file from 0.5.0 may have these two. They set nothing.
    pub sites_needed: Option<NonZeroU32>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub without_keepers: bool,
    /// The operator runs keepers on his replicas' or spares' machines, and knows that one fault takes both.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub own_keepers: bool,
    /// How long the keepers must miss a leader before the service recovers by itself.
    pub recover_after: Option<RecoverAfter>,
    /// When each business date ends, and by which zone's clock. By default, at midnight in UTC.
    pub day_ends: Option<TimeOfDay>,
    pub time_zone: Option<TimeZone>,
    pub credit_caps: Option<Vec<CapSetting>>,
    #[serde(default)]
    pub replicas: Vec<Machine>,
    /// They hold the log as replicas do, with no vote and no service key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<Machine>,
    /// Others administer them, and a majority holds each payment before it is acknowledged.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keepers: Vec<Machine>,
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
    /// Of a key that this keeper's host has made, and shows nobody.
    pub certificate: Option<PathBuf>,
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
        (self.operators_needed).map_or(self.operators().min(2), NonZeroU32::get)
    }

    pub fn operators(&self) -> u32 {
        (self.operators.or(self.operators_needed)).map_or(3, NonZeroU32::get)
    }

    /// The directory's settings that the file gives a value.
    pub fn stated_settings(&self) -> impl Iterator<Item = Change> {
        let settings = [
            self.snapshot_every
                .map(|it| Change::SnapshotEvery(it.get())),
            self.operators_needed
                .map(|it| Change::OperatorsNeeded(it.get())),
            self.banks_follow.map(Change::BanksFollow),
            self.recover_after.map(RecoverAfter::change),
            self.day_ends(),
        ];
        let caps = self.credit_caps.iter().flatten().map(CapSetting::change);
        settings.into_iter().flatten().chain(caps)
    }

    /// The rule of the business day, if the file gives either half of it.
    pub fn day_ends(&self) -> Option<Change> {
        day_rule(Default::default(), self.day_ends, self.time_zone.as_ref()).map(Change::DayEnds)
    }

    pub fn machines(&self) -> impl Iterator<Item = (NodeRole, &Machine)> {
        let lists = [
            (NodeRole::Replica, &self.replicas),
            (NodeRole::Spare, &self.spares),
            (NodeRole::Keeper, &self.keepers),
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
        self.check_keepers()?;
        let banks_follow = self.banks_follow.unwrap_or_default();
        banks_follow.check(self.operators_needed(), self.operators() as usize)
    }

    fn check_keepers(&self) -> Result<(), String> {
        let fewest = KeeperList::FEWEST;
        match self.keepers.len() {
            0 => Err(format!(
                "it lists no keeper, and every service has some. Add five [[keepers]] tables \
                 ({fewest} at least), each with a name and a url. If no outside party can run them, \
                 run them beside the replicas, and put `own_keepers = true` at the top of the file"
            )),
            _ if self.without_keepers => {
                Err("it lists keepers, and says `without_keepers = true`; drop that line".into())
            }
            count if count < fewest => Err(format!(
                "a service with keepers needs at least {fewest}, and it lists {count}"
            )),
            _ if self.sites_needed.is_some_and(|needed| needed.get() > 1) => Err(
                "keepers take the place of sites_needed, since a majority of them holds each \
                 payment before it is acknowledged; drop that setting"
                    .into(),
            ),
            _ => Ok(()),
        }
    }

    /// Refuses a keeper on a replica's or a spare's machine, unless the file says that this is meant.
    pub fn check_place_of(&self, keeper: &Machine) -> Result<(), String> {
        let beside = self.log_holders().find(|node| node.host() == keeper.host());
        match beside.filter(|_| !self.own_keepers && !keeper.is_on_loopback()) {
            Some(node) => Err(format!(
                "{} is on the machine of {}, so whatever destroys one destroys both. Have others \
                 host the keepers. If nobody can, put `own_keepers = true` at the top of the file",
                keeper.name, node.name
            )),
            None => Ok(()),
        }
    }

    fn log_holders(&self) -> impl Iterator<Item = &Machine> {
        self.replicas.iter().chain(&self.spares)
    }
}

impl Machine {
    fn host(&self) -> Option<String> {
        let (host, _) = kedge_peer::tls::host_and_port(&self.url).ok()?;
        Some(host.to_ascii_lowercase())
    }

    fn is_on_loopback(&self) -> bool {
        self.listen.is_some_and(|at| at.ip().is_loopback())
            || self.host().is_some_and(|host| {
                host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
            })
    }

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
            .chain(&mut self.keepers)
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
            machine.certificate = machine.certificate.take().map(|file| folder.join(file));
        }
        let mut others = self.log_holders().chain(&self.mirrors);
        if let Some(node) = others.find(|one| one.certificate.is_some()) {
            return Err(format!(
                "{} has a certificate, but only a keeper's host brings a key of its own",
                node.name
            ));
        }
        drop(others);
        if let Some(mirror) = self.mirrors.iter().find(|one| !one.aliases.is_empty()) {
            return Err(format!(
                "the mirror {} has aliases, but its certificate names only the host in its url",
                mirror.name
            ));
        }
        if let Some(keeper) = self.keepers.iter().find(|one| !one.aliases.is_empty()) {
            return Err(format!(
                "the keeper {} has aliases, but everybody reaches a keeper at its url",
                keeper.name
            ));
        }
        let mut capped = HashSet::new();
        for cap in self.credit_caps.iter().flatten() {
            cap.check()?;
            if !capped.insert((&cap.bank, &cap.currency)) {
                return Err(format!(
                    "credit_caps has the same cap on {} twice",
                    cap.currency
                ));
            }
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
