//! One node's settings.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use kedge_books::Member;
use serde::{Deserialize, Serialize};

use super::{ConfigError, Settings, check_aliases, check_node, load, settle_archive};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Replica,
    /// Runs as a replica does. The ledger says which of the two a node is.
    Spare,
    Keeper,
    Mirror,
}

/// `node.toml`, which `kedge node` runs from.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    pub role: NodeRole,
    /// Where others reach this node.
    pub url: String,
    /// Other host names or addresses that a replica's certificate names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aliases: Vec<String>,
    pub listen: SocketAddr,
    pub data: PathBuf,
    /// The node's own private key. A replica keeps the service key in the same folder.
    pub key: PathBuf,
    pub certificate: PathBuf,
    /// The anchor: the service's newest certificate.
    pub identity: PathBuf,
    /// The certificate of the operator who may recover onto this node while it has no ledger.
    pub operator: PathBuf,
    /// The keys of the other operators who may.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_operators: Vec<kedge_trust::Fingerprint>,
    pub archive: Option<String>,
    /// Past this size, sealed segments that the archive holds are dropped from `data`. A mirror drops
    /// its oldest, wherever else they are.
    #[serde(default, serialize_with = "exact_size")]
    pub disk_budget: Option<ByteSize>,
    pub leader_timeout: Option<super::LeaderTimeout>,
    /// The replicas to ask while this node has no ledger that lists them. A keeper has the spares and
    /// the other keepers here too.
    #[serde(default)]
    pub peers: Vec<Member>,
}

impl NodeConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load(path)
    }
}

impl Settings for NodeConfig {
    fn settle(&mut self, folder: &Path) -> Result<(), String> {
        check_node(&self.name, &self.url)?;
        check_aliases(&self.aliases)?;
        for peer in &self.peers {
            check_node(&peer.name, &peer.url)?;
        }
        let Self {
            data,
            key,
            certificate,
            identity,
            operator,
            ..
        } = self;
        for path in [data, key, certificate, identity, operator] {
            *path = folder.join(&*path);
        }
        if self.key.starts_with(&self.data) {
            return Err("key lies inside data, so backups would hold it; move it out".into());
        }
        let needs_archive = self.disk_budget.is_some() && self.role != NodeRole::Mirror;
        settle_archive(&mut self.archive, needs_archive, folder)
    }
}

/// `ByteSize` itself would round to one decimal.
pub(super) fn exact_size<S: serde::Serializer>(
    size: &Option<ByteSize>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    size.map(|size| size.as_u64()).serialize(serializer)
}
