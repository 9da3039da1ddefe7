//! Where the nodes stand, which of them are spares, and what the service promises on that basis.
//!
//! Invariant: only a node in the directory has a site. One that names none is a site of its own.

use std::collections::{BTreeMap, BTreeSet};

use kedge_trust::BanksFollow;
use serde::{Deserialize, Serialize};

use crate::directory::{Directory, Member};

/// What format 3 adds to the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Placement {
    pub spares: BTreeMap<String, Member>,
    /// By the node's name.
    pub sites: BTreeMap<String, String>,
    pub sites_needed: u32,
    pub banks_follow: BanksFollow,
}

impl Default for Placement {
    fn default() -> Self {
        Self {
            spares: BTreeMap::new(),
            sites: BTreeMap::new(),
            sites_needed: 1,
            banks_follow: BanksFollow::default(),
        }
    }
}

/// Refuses a number of sites that could never acknowledge a payment.
fn check_sites_needed(needed: u32, sites: usize) -> Result<(), String> {
    let is_possible = needed as usize <= sites.max(1);
    is_possible.then_some(()).ok_or_else(|| {
        format!("sites_needed would be {needed}, with replicas and spares in only {sites} sites")
    })
}

impl Directory {
    /// The spares, in order of name.
    pub fn spares(&self) -> impl ExactSizeIterator<Item = &Member> + Clone {
        self.placement.spares.values()
    }

    pub fn spare(&self, name: &str) -> Option<&Member> {
        self.placement.spares.get(name)
    }

    /// The nodes that hold the log: the replicas, then the spares.
    pub fn log_holders(&self) -> impl Iterator<Item = &Member> + Clone {
        self.replicas().chain(self.spares())
    }

    /// The site that the operator gave that node.
    pub fn named_site(&self, node: &str) -> Option<&str> {
        self.placement.sites.get(node).map(String::as_str)
    }

    pub fn site_of<'a>(&'a self, node: &'a str) -> &'a str {
        self.named_site(node).unwrap_or(node)
    }

    /// The sites of the replicas and spares.
    pub fn sites(&self) -> BTreeSet<&str> {
        (self.log_holders().map(|node| self.site_of(&node.name))).collect()
    }

    /// How many sites had to have a payment, in a service without keepers. A list of keepers makes it 1.
    pub fn sites_needed(&self) -> u32 {
        self.placement.sites_needed
    }

    pub fn banks_follow(&self) -> BanksFollow {
        self.placement.banks_follow
    }

    /// Refuses settings that contradict each other. A request may pass through such, but not end there.
    pub fn check_settings(&self) -> Result<(), String> {
        check_sites_needed(self.sites_needed(), self.sites().len())?;
        (self.banks_follow()).check(self.threshold().needed, self.operators().len())
    }
}
