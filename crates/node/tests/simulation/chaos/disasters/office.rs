//! The operator's folder, as the commands read it and keep it up to date.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_books::Member;
use kedge_recovery::{Outcome, Plan, Publication};
use kedge_trust::Fingerprint;
use kedge_wire::Listing;
use parking_lot::Mutex;

/// `operator.toml`, and the key beside it.
#[derive(Clone, PartialEq)]
pub struct Office {
    pub key: Fingerprint,
    pub replicas: Vec<Member>,
    pub spares: Vec<Member>,
    pub mirrors: Vec<Member>,
    pub removed: Vec<Member>,
    pub sites: BTreeMap<String, String>,
}

/// What recoveries keep beside the certificate.
#[derive(Clone, Default)]
pub struct Notes(Arc<Mutex<BTreeMap<Fingerprint, Publication>>>);

impl Office {
    pub fn of(listing: &Listing) -> Self {
        Self {
            key: listing.operator[0],
            replicas: listing.replicas.clone(),
            spares: Vec::new(),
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
    pub fn fill_in(&self, plan: &mut Plan, notes: &Notes) {
        (plan.contacts, plan.spares) = (self.replicas.clone(), self.spares.clone());
        (plan.removed, plan.sites) = (self.removed.clone(), self.sites.clone());
        (plan.operator, plan.mirrors) = (Some(self.key), self.mirrors.clone());
        let note = notes.0.lock().get(&plan.anchor.fingerprint()).cloned();
        let note = note.unwrap_or_default();
        (plan.unreported, plan.opening) = (note.unreported, note.opening);
        let notes = notes.clone();
        plan.keep = Arc::new(move |identity, note| {
            notes.0.lock().insert(identity, note.clone());
            Ok(())
        });
    }
}

impl Notes {
    pub fn mark_reported(&self) {
        for note in self.0.lock().values_mut() {
            (note.unreported, note.opening) = (None, None);
        }
    }
}
