//! The operator's folder, as the commands read it and keep it up to date.

use std::collections::BTreeMap;

use kedge_books::Member;
use kedge_recovery::{Outcome, Plan};
use kedge_trust::Fingerprint;
use kedge_wire::Listing;

/// `operator.toml`, and the key beside it.
#[derive(Clone, PartialEq)]
pub struct Office {
    pub key: Fingerprint,
    pub replicas: Vec<Member>,
    pub spares: Vec<Member>,
    pub keepers: Vec<Member>,
    pub mirrors: Vec<Member>,
    pub removed: Vec<Member>,
    pub sites: BTreeMap<String, String>,
}

impl Office {
    pub fn of(listing: &Listing) -> Self {
        Self {
            key: listing.operator[0],
            replicas: listing.replicas.clone(),
            spares: Vec::new(),
            keepers: listing.keepers.clone(),
            mirrors: Vec::new(),
            removed: Vec::new(),
            sites: BTreeMap::new(),
        }
    }

    pub fn machines(&self) -> impl Iterator<Item = &Member> {
        self.replicas.iter().chain(&self.spares)
    }

    pub fn seat(&mut self, member: &Member) {
        self.forget(member);
        self.replicas.push(member.clone());
    }

    pub fn remove(&mut self, member: &Member) {
        self.forget(member);
        self.removed.push(member.clone());
    }

    fn forget(&mut self, member: &Member) {
        for list in [&mut self.replicas, &mut self.spares, &mut self.removed] {
            list.retain(|one| one != member);
        }
    }

    pub fn refile(&mut self, outcome: &Outcome) {
        let is_lost = |one: &&Member| outcome.lost.contains(&one.name);
        let lost = Vec::from_iter(self.machines().filter(is_lost).cloned());
        lost.iter().for_each(|one| self.remove(one));
        outcome.onto.iter().for_each(|one| self.seat(one));
    }

    /// Puts into `plan` what the command takes from the folder.
    pub fn fill_in(&self, plan: &mut Plan) {
        (plan.contacts, plan.spares) = (self.replicas.clone(), self.spares.clone());
        (plan.removed, plan.sites) = (self.removed.clone(), self.sites.clone());
        (plan.operator, plan.mirrors) = (Some(self.key), self.mirrors.clone());
        plan.keepers = self.keepers.clone();
    }
}
