//! The service between disasters. Its directory changes, and replicas, backups and copies of the
//! office fall behind.

use std::collections::BTreeSet;

use kedge_api::service::Service;
use kedge_books::{Change, Proposal, Reply, Request};
use kedge_trust::{BanksFollow, Fingerprint, OwnKey, Seqno};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Disasters, RESERVE};
use crate::world::{OPERATOR, SECOND, TICK, plan_of};

const SITES: [&str; 3] = ["a", "b", "c"];

impl Disasters {
    /// Gives the service three operators, and by the seed approvals, spares and sites.
    pub(super) fn set_up(&mut self) {
        let keys = [(); 3].map(|()| self.new_key());
        self.change(OPERATOR, keys.map(|key| Change::AddOperator { key }).into());
        self.office.key = keys[0];
        self.change(keys[0], vec![Change::RevokeKey { key: OPERATOR }]);
        let mut changes = Vec::new();
        for _ in 0..*[0, 0, 1, 2].choose(&mut self.random).unwrap() {
            let spare = self.prepare();
            self.office.spares.push(self.member(spare));
            changes.push(Change::AddSpare(self.member(spare)));
        }
        if self.random.random_ratio(1, 3) {
            self.note("sites");
            let names = self
                .world
                .machines
                .iter()
                .map(|one| one.member.name.clone());
            self.office.sites = names
                .zip(SITES.iter().cycle().map(|it| it.to_string()))
                .collect();
            changes.extend(
                self.office
                    .machines()
                    .flat_map(|one| self.siting(&one.name)),
            );
        }
        if self.random.random_ratio(1, 3) {
            self.note("a mirror");
            let mirror = self.world.prepare_mirror();
            self.office.mirrors.push(mirror.clone());
            changes.push(Change::AddMirror(mirror));
        }
        if !changes.is_empty() {
            self.change(keys[0], changes);
        }
        if self.random.random() {
            self.change_approvals();
        }
        self.old_office = self.office.clone();
    }

    /// Says whether it ended with a leader deposed.
    pub(super) fn live(&mut self) -> bool {
        self.until_whole();
        self.until_mirrored();
        self.until_archived();
        self.take_image();
        for _ in 0..self.random.random_range(0..8) {
            match self.random.random_range(0..11) {
                0 | 1 => self.rotate_key(),
                2 => self.change_approvals(),
                3 | 4 => self.replace_replica(),
                5 | 6 => _ = self.lose_replica(),
                7 => self.take_image(),
                8 => self.world.mirror.iter_mut().for_each(|it| it.kill()),
                9 => self.lose_keeper(),
                _ => self.old_office = self.office.clone(),
            }
            let requests = self.random.random_range(1..15);
            self.world.until_acknowledged(requests);
        }
        self.random.random() && self.depose_leader()
    }

    /// Waits until the listed nodes that run are open, and so have all history.
    pub(super) fn until_whole(&mut self) {
        let listing = &self.listing;
        let running = self.running(listing.replicas.iter().chain(&listing.spares));
        self.world.until_open(running);
        let keepers = self.running_keepers(&self.listing.keepers);
        self.world
            .expect("the keepers count and hold all history", |world| {
                keepers.iter().all(|place| {
                    let status = world.keepers[*place].status();
                    world.keeper_counts(*place) && status.is_some_and(|it| it.history_complete)
                })
            });
    }

    pub(super) fn start_mirror(&mut self) {
        if let Some(mirror) = &mut self.world.mirror {
            mirror.start(self.listing.replicas.clone(), self.random.random());
        }
    }

    /// Restarts the mirror with the newest certificate and replicas, and waits until it is current.
    fn until_mirrored(&mut self) {
        let anchor = self.world.anchor();
        let Some(mirror) = &mut self.world.mirror else {
            return;
        };
        mirror.kill();
        mirror.certificate.set(anchor.clone());
        self.start_mirror();
        self.world.expect("the mirror is current", |world| {
            let status = world.mirror.as_ref().and_then(|it| it.status()).unwrap();
            status.serves() && status.fingerprint == anchor.fingerprint()
        });
    }

    fn until_archived(&mut self) {
        if self.world.archive.is_some() {
            self.world.banks.wind_down();
            self.world.run_for(SECOND / 2);
            self.world.expect("all is archived", |world| {
                let status = world.leader().and_then(|it| world.machines[it].status());
                status.is_some_and(|status| status.unarchived == Some(0))
            });
            self.world.banks.resume();
        }
    }

    pub(super) fn observe(&mut self) {
        let identity = self.world.anchor().fingerprint();
        for (place, machine) in self.world.machines.iter().enumerate() {
            if let Some(status) = machine.status().filter(|it| it.fingerprint == identity) {
                self.applied.insert(place, status.commit);
            }
        }
    }

    /// Signs as every operator whose key `may_sign`.
    pub(super) fn approve(&self, proposal: &mut Proposal, may_sign: impl Fn(&Fingerprint) -> bool) {
        let approval = proposal.approval().statement;
        let keys = self.keys.iter().filter(|key| may_sign(&key.fingerprint()));
        (proposal.signatures).extend(keys.map(|key| key.sign(&approval)));
    }

    fn new_key(&mut self) -> Fingerprint {
        self.keys.push(OwnKey::from_seed(self.random.random()));
        self.keys[self.keys.len() - 1].fingerprint()
    }

    fn siting(&self, name: &str) -> Option<Change> {
        let (name, site) = (name.to_owned(), self.office.sites.get(name)?.clone());
        Some(Change::Site { name, site })
    }

    fn request(&self, mut changes: Vec<Change>) -> Request {
        if self.listing.operators_needed > 1 {
            let (identity, plan) = (self.world.anchor().fingerprint(), plan_of(&changes));
            let mut proposal = Proposal::new(identity, self.listing.version, plan);
            self.approve(&mut proposal, |key| self.listing.operator.contains(key));
            changes.insert(0, Change::Approved(proposal.approval().into()));
        }
        Request::Changes(changes)
    }

    fn change(&mut self, by: Fingerprint, changes: Vec<Change>) {
        tracing::info!("{changes:?}");
        let places = self.running(&self.listing.replicas);
        let before = self.world.directory(&places);
        self.listing = before.clone();
        let request = self.request(changes);
        let done = self.world.insist(places.clone(), |replica| {
            let request = request.clone();
            async move { replica.submit(by, request).await }
        });
        assert_eq!(done.reply, Reply::Changes(Ok(())));
        self.listing = self.world.directory(&places);
        self.note_outcasts(&before, self.listing.as_of);
    }

    /// Notes the keys that were listed `before`, and are no longer.
    pub(super) fn note_outcasts(&mut self, before: &kedge_wire::Listing, seqno: Seqno) {
        let keys = |listing: &kedge_wire::Listing| {
            let nodes = listing.replicas.iter().chain(&listing.spares);
            BTreeSet::from_iter(nodes.map(|one| one.key).chain(listing.operator.clone()))
        };
        let (before, now) = (keys(before), keys(&self.listing));
        self.outcasts.retain(|key, _| !now.contains(key));
        (self.outcasts).extend(before.difference(&now).map(|key| (*key, seqno)));
    }

    fn rotate_key(&mut self) {
        self.note("a key is rotated");
        let listed = self.listing.operator.iter().copied();
        let pair = listed.choose_multiple(&mut self.random, 2);
        let (by, old, new) = (pair[0], pair[1], self.new_key());
        let changes = vec![
            Change::RevokeKey { key: old },
            Change::AddOperator { key: new },
        ];
        self.change(by, changes);
        if self.office.key == old {
            self.office.key = new;
        }
    }

    fn change_approvals(&mut self) {
        let all = self.listing.operator.len() as u32;
        let changes = match self.listing.operators_needed {
            1 if self.random.random_ratio(1, 4) => vec![Change::OperatorsNeeded(2)],
            1 => vec![
                Change::OperatorsNeeded(all / 2 + 1),
                Change::BanksFollow(BanksFollow::Approved),
            ],
            _ => vec![
                Change::BanksFollow(BanksFollow::Lossless),
                Change::OperatorsNeeded(1),
            ],
        };
        self.change(self.office.key, changes);
    }

    /// Whether payments go on without the replica at `place`.
    fn can_do_without(&self, place: usize) -> bool {
        let mut rest = self.running(&self.listing.replicas);
        rest.retain(|other| *other != place);
        rest.len() > self.listing.replicas.len() / 2
    }

    /// It stays down until the disaster.
    fn lose_replica(&mut self) -> Option<usize> {
        let place = *(self.running(&self.listing.replicas)).choose(&mut self.random)?;
        self.observe();
        (self.can_do_without(place)).then(|| self.world.machines[place].lose_power())?;
        Some(place)
    }

    /// One at most, which stays down until the disaster.
    fn lose_keeper(&mut self) {
        let running = self.running_keepers(&self.listing.keepers);
        if running.len() == self.listing.keepers.len() {
            let place = *running.choose(&mut self.random).unwrap();
            self.world.keepers[place].lose_power();
        }
    }

    /// The old one is down, so it keeps its keys and knows nothing of it.
    fn replace_replica(&mut self) {
        let is_down = |place: &usize| !self.world.machines[*place].is_running();
        let down = self
            .places(&self.listing.replicas)
            .into_iter()
            .find(is_down);
        let Some(old) = down
            .or_else(|| self.lose_replica())
            .filter(|_| self.stock.len() > RESERVE + 3)
        else {
            return;
        };
        self.note("a replica is replaced");
        let place = self.prepare();
        let (old, new) = (self.member(old), self.member(place));
        let mut changes = vec![Change::AddReplica(new.clone())];
        changes.extend(self.siting(&new.name));
        let name = old.name.clone();
        changes.push(Change::RemoveReplica { name });
        self.change(self.office.key, changes);
        self.office.seat(&new);
        self.office.remove(&old);
        self.world
            .expect("the new one votes in its place", |world| {
                let voters = world.machines[place].status().unwrap().voters;
                voters.contains(&new.name) && !voters.contains(&old.name)
            });
        self.until_whole();
    }

    fn take_image(&mut self) {
        self.observe();
        let running = self.running(&self.listing.replicas);
        let place = *running.choose(&mut self.random).unwrap();
        let image = self.world.machines[place].disk.backup();
        self.images.push((place, image, self.applied[&place]));
    }

    /// The leader is cut off, logs what will never be committed, and goes down. The others go on.
    fn depose_leader(&mut self) -> bool {
        let Some(leader) = self.world.leader().filter(|it| self.can_do_without(*it)) else {
            return false;
        };
        self.note("a leader is deposed");
        self.world.isolate(&[leader]);
        let needed = self.listing.operators_needed;
        let needs_no_approval = |count| match needed {
            1 => Change::SnapshotEvery(500 + count),
            _ => Change::OperatorsNeeded(needed),
        };
        let mut requests = Vec::from_iter(
            (0..self.random.random_range(0..60u64))
                .map(|count| Request::Changes(vec![needs_no_approval(count)])),
        );
        if self.random.random_ratio(1, 3) {
            let others = self.listing.operator.iter().copied();
            let old = others.rev().find(|key| *key != self.office.key).unwrap();
            let key = self.new_key();
            let changes = vec![Change::RevokeKey { key: old }, Change::AddOperator { key }];
            requests.push(self.request(changes));
        }
        let key = self.office.key;
        for request in requests {
            self.world.machines[leader].request(|it| async move { it.submit(key, request).await });
        }
        self.world.run_for(SECOND / 5);
        self.observe();
        self.world.machines[leader].kill();
        let (requests, ticks) = (
            self.random.random_range(1..20),
            self.random.random_range(0..50),
        );
        self.world
            .expect("another leads", |it| it.leader().is_some());
        self.world.until_acknowledged(requests);
        self.world.run_for(TICK * ticks);
        // Any sooner, and the tail would arrive in time to be committed.
        self.world.net.heal();
        true
    }
}
