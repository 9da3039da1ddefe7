//! `cluster.json`: the nodes of a local cluster, for scripts and people to read.

use std::fmt;
use std::path::PathBuf;

use anyhow::Context;
use kedge_node::config::{NodeRole, OperatorConfig};
use serde::{Deserialize, Serialize};

use crate::admin::folder::{self, Folder};

#[derive(Default, Serialize, Deserialize)]
pub struct Listing {
    pub nodes: Vec<Node>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: NodeRole,
    pub url: String,
    /// The process last started for this node. It may have ended, so it is never signalled.
    pub pid: Option<u32>,
    pub data: PathBuf,
}

impl Listing {
    pub fn path(folder: &Folder) -> PathBuf {
        folder.path().join("cluster.json")
    }

    /// `operator.toml` says which nodes are replicas and which spares, since they change places.
    pub fn read(folder: &Folder) -> anyhow::Result<Self> {
        let path = Self::path(folder);
        let mut listing: Self = serde_json::from_slice(&folder::read(&path)?)
            .with_context(|| format!("{} is not as `kedge cluster` wrote it", path.display()))?;
        let may_move = |node: &Node| matches!(node.role, NodeRole::Spare | NodeRole::Keeper);
        if listing.nodes.iter().any(may_move) {
            let filed = OperatorConfig::load(&folder.config())?;
            for (role, list) in [
                (NodeRole::Replica, filed.replicas),
                (NodeRole::Spare, filed.spares),
            ] {
                let is_listed = |node: &&mut Node| list.iter().any(|one| one.name == node.name);
                (listing.nodes.iter_mut().filter(is_listed)).for_each(|node| node.role = role);
            }
        }
        Ok(listing)
    }

    pub fn write(&self, folder: &Folder) -> anyhow::Result<()> {
        folder::replace(
            &Self::path(folder),
            serde_json::to_string_pretty(self)? + "\n",
        )
    }

    pub fn names(&self, role: NodeRole) -> Vec<String> {
        self.with_role(role).map(|node| node.name.clone()).collect()
    }

    pub fn urls(&self, role: NodeRole) -> Vec<String> {
        self.with_role(role).map(|node| node.url.clone()).collect()
    }

    pub fn all_names(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.name.clone()).collect()
    }

    pub fn with_role(&self, role: NodeRole) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Node { name, url, pid, .. } in &self.nodes {
            writeln!(f, "{name:<12} {url}  pid {}", pid.unwrap_or(0))?;
        }
        Ok(())
    }
}
