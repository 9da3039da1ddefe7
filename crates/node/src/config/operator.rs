//! What the operator's commands need to reach the service.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use kedge_books::{Change, Member};
use kedge_trust::Fingerprint;
use serde::{Deserialize, Serialize};

use super::{ConfigError, Settings, check_node, load, settle_archive};

/// `operator.toml`, which `kedge recover` runs from.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorConfig {
    /// The anchor, which a recovery replaces.
    pub identity: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// The `cluster.toml` that the nodes were prepared from, which the commands keep true.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub description: Option<PathBuf>,
    /// The service's archive. New machines get it, and no loss is accepted while no machine has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<String>,
    /// The operators' keys that were revoked from this folder. New machines are not given them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_operators: BTreeSet<Fingerprint>,
    /// Every replica that has been prepared and not removed, whether or not it votes yet.
    pub replicas: Vec<Member>,
    /// Machines that a recovery may put in the places of lost replicas.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<Member>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keepers: Vec<Member>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<Member>,
    /// Nodes that were removed, revoked or lost. No command calls them, but one may be added again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed: Vec<Member>,
    /// The site of each node that has one, by its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sites: BTreeMap<String, String>,
}

impl OperatorConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load(path)
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Member> {
        self.may_vote().chain(&self.keepers).chain(&self.mirrors)
    }

    /// The change that gives the directory that node's site, if it was prepared with one.
    pub fn site_change(&self, name: &str) -> Option<Change> {
        let (name, site) = (name.into(), self.sites.get(name)?.clone());
        Some(Change::Site { name, site })
    }

    /// The replicas and the spares.
    pub fn may_vote(&self) -> impl Iterator<Item = &Member> {
        self.replicas.iter().chain(&self.spares)
    }
}

impl Settings for OperatorConfig {
    fn settle(&mut self, folder: &Path) -> Result<(), String> {
        for node in self.nodes() {
            check_node(&node.name, &node.url)?;
        }
        let files = [&mut self.identity, &mut self.certificate, &mut self.key];
        for path in files.into_iter().chain(&mut self.description) {
            *path = folder.join(&*path);
        }
        settle_archive(&mut self.archive, false, folder)
    }
}
