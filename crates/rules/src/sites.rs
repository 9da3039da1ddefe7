//! The replicas and spares by site, for a recovery that counts disks.

use std::collections::{BTreeMap, BTreeSet};

use kedge_store::ReplicaId;

pub struct Sites {
    nodes: BTreeMap<String, BTreeSet<ReplicaId>>,
    needed: u32,
}

impl Sites {
    pub fn new<'a>(nodes: impl IntoIterator<Item = (ReplicaId, &'a str)>, needed: u32) -> Self {
        let mut by_site = BTreeMap::<String, BTreeSet<_>>::new();
        for (id, site) in nodes {
            by_site.entry(site.into()).or_default().insert(id);
        }
        Self {
            nodes: by_site,
            needed,
        }
    }

    /// Whether nothing could be released without one of these nodes.
    pub fn meet_every_release(&self, has: impl Fn(&ReplicaId) -> bool) -> bool {
        let others = self.nodes.values().filter(|ids| !ids.iter().all(&has));
        self.needed > 1 && others.count() < self.needed as usize
    }
}
