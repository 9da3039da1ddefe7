//! What must hold after every recovery.

use std::collections::BTreeSet;

use kedge_api::service::Service;
use kedge_books::{Detail, Member, Transaction};
use kedge_node::host::Vault;
use kedge_recovery::{Following, Preview};
use kedge_trust::{Endorsement, Fingerprint, Link, Pins, Seqno};

use super::Disasters;
use super::runbook::{Recovery, Upset};
use super::strike::Scene;
use crate::world::{Machine, SECOND};

/// What the recovery came to, as the new service shows it.
struct Found {
    ledger: Vec<Transaction>,
    /// One for each identity since the disaster.
    steps: Vec<Endorsement>,
    /// Whether a bank is led to the new identity.
    is_followed: bool,
}

fn names<'a>(members: impl IntoIterator<Item = &'a Member>) -> BTreeSet<&'a str> {
    members.into_iter().map(|one| one.name.as_str()).collect()
}

impl Disasters {
    pub(super) fn judge(&mut self, scene: &Scene, recovery: &Recovery) {
        self.world.banks.halt();
        self.check_new_keepers_hold_the_history(recovery);
        let found = self.read_result(scene);
        let after = found.steps.iter().filter_map(Endorsement::lost_after).min();
        self.check_kept(scene, recovery, &found, after);
        self.check_planned(recovery, &found, after);
        assert_eq!(
            after.is_some(),
            scene.needs_the_last_resort,
            "a loss after {after:?}"
        );
        self.check_outcasts(scene, recovery);
        if let Some(outcome) = &recovery.outcome {
            assert_eq!(
                names(&outcome.onto),
                names(&self.listing.replicas),
                "the report's seats"
            );
            assert_eq!(
                outcome.followed, found.is_followed,
                "the report on who follows"
            );
        }
        if let Some(preview) = &recovery.last_preview {
            self.check_foretold(preview, &found, recovery.is_under_load);
        }

        self.note(match (after, recovery.upset) {
            (None, Upset::Nothing) => "through the keepers",
            (None, _) => "through the keepers, interrupted",
            (Some(_), Upset::Nothing) => "the last resort",
            (Some(_), _) => "the last resort, interrupted",
        });
        self.office = recovery.command.office.clone();
        if let Some(outcome) = &recovery.outcome {
            self.office.refile(outcome);
        }
    }

    /// By the time that the last resort reports, the operator may give up the old disks.
    fn check_new_keepers_hold_the_history(&self, recovery: &Recovery) {
        let Some(outcome) = (recovery.outcome.as_ref()).filter(|it| !it.new_keepers.is_empty())
        else {
            return;
        };
        let identity = self.world.anchor().fingerprint();
        let holds_it = |place: &usize| {
            let status = self.world.keepers[*place].status();
            // One that was struck after its answer cannot be asked.
            status.is_none_or(|it| it.fingerprint == identity && it.history_complete)
        };
        let holders = self
            .keeper_places(&outcome.new_keepers)
            .into_iter()
            .filter(holds_it);
        assert!(
            recovery.upset == Upset::Restarts || holders.count() > outcome.new_keepers.len() / 2,
            "the new keepers lack history\n{}",
            self.world.describe()
        );
    }

    /// Waits for the new service to open, and reads it.
    fn read_result(&mut self, scene: &Scene) -> Found {
        let everyone = 0..self.world.machines.len();
        self.world
            .expect("the service opens, and the banks are still", |world| {
                world.banks.awaits_nothing() && everyone.clone().any(|place| world.is_open(place))
            });
        let open = Vec::from_iter(everyone.filter(|place| self.world.is_open(*place)));
        self.listing = self.world.directory(&open);
        let (anchor, seated) = (self.world.anchor(), self.running(&self.listing.replicas));
        for place in &seated {
            self.world.machines[*place].certificate.set(anchor.clone());
        }
        self.world.until_open(seated.clone());
        self.world.run_for(SECOND);
        let from = Some(scene.anchor.fingerprint());
        let lineage = (self.world).insist(seated.clone(), |it| async move { it.lineage(from) });
        Found {
            ledger: self.world.read_ledger(seated[0]),
            steps: lineage.links.iter().map(Link::claims).copied().collect(),
            is_followed: lineage.verify(&scene.anchor, &Pins::default()).is_ok(),
        }
    }

    /// Up to where the survivors that the command is sure to have heard knew the history, and the
    /// operators.
    fn known(&self, scene: &Scene, recovery: &Recovery) -> (Seqno, Seqno) {
        if !scene.needs_the_last_resort {
            return (Seqno(u64::MAX), Seqno(u64::MAX));
        }
        if recovery.upset > Upset::Kills || recovery.is_second {
            return Default::default();
        }
        let listed = self.running(recovery.command.office.machines());
        let heard = || (scene.survivors.iter()).filter(|it| listed.contains(&it.place));
        let filed = self.keeper_places(&recovery.command.office.keepers);
        let keepers = (scene.surviving_keepers.iter()).filter(|(place, _)| filed.contains(place));
        let held = heard()
            .map(|it| it.holds)
            .chain(keepers.map(|(_, held)| *held));
        let held = held.max().unwrap_or_default();
        (held, heard().map(|it| it.noted).fold(held, Seqno::max))
    }

    /// All that was acknowledged is at its seqno: up to a recorded loss, and as far as a survivor held it.
    fn check_kept(
        &mut self,
        scene: &Scene,
        recovery: &Recovery,
        found: &Found,
        after: Option<Seqno>,
    ) {
        let (held, _) = self.known(scene, recovery);
        let kept = after.map_or(Seqno(u64::MAX), |after| after.max(held));
        tracing::info!("a loss after {after:?}, and survivors held {held}");
        if self.world.banks.record.known_committed() > found.steps[0].last {
            self.note("the banks were told of more than is kept");
        }
        if after.is_some_and(|after| after < found.steps[0].last) {
            self.note("a tail is kept beyond the loss");
        }
        self.world.banks.reconcile(&found.ledger, kept);
    }

    /// No operator, replica or holder of the new key is one that a survivor knew to be out.
    fn check_outcasts(&mut self, scene: &Scene, recovery: &Recovery) {
        let (held, noted) = self.known(scene, recovery);
        let is_out =
            |key: &Fingerprint, known| self.outcasts.get(key).is_some_and(|at| *at <= known);
        for key in &self.listing.operator {
            assert!(
                !is_out(key, noted),
                "the revoked key {key} is an operator's"
            );
        }
        for member in &self.listing.replicas {
            let is_filed = recovery.command.office.removed.contains(member);
            assert!(
                !is_out(&member.key, held) && !is_filed,
                "the removed {} has a seat",
                member.name
            );
        }
        let identity = self.world.anchor().fingerprint();
        let has_key = |one: &&Machine| one.vault.get(&identity).unwrap().is_some();
        let holders = names(
            self.world
                .machines
                .iter()
                .filter(has_key)
                .map(|it| &it.member),
        );
        let seated = self.running(&self.listing.replicas).into_iter();
        let seated = names(seated.map(|place| &self.world.machines[place].member));
        assert_eq!(holders, seated, "the holders of the new key");
    }

    /// The first dry run holds for as much as the upset leaves certain.
    fn check_planned(&self, recovery: &Recovery, found: &Found, after: Option<Seqno>) {
        let preview = &recovery.preview;
        if recovery.upset <= Upset::Kills {
            self.check_foretold(preview, found, recovery.is_under_load);
        } else if recovery.command.approved.is_some() {
            self.check_directory(preview);
        }
        let accepted = preview.accepts_loss_after;
        let accepted = recovery.command.accepts_loss_after().or(accepted);
        assert!(
            recovery.is_second || after.is_none() || (accepted.is_some() && after >= accepted),
            "a loss after {after:?} is recorded, and {accepted:?} was accepted"
        );
    }

    /// Nothing but the recovery has changed since `preview`, unless the banks paid.
    fn check_foretold(&self, preview: &Preview, found: &Found, is_under_load: bool) {
        self.check_directory(preview);
        let follows = preview.findings.following != Following::ByHand;
        assert_eq!(follows, found.is_followed, "who follows: {preview}");
        let ends_it = |step: &&Endorsement| step.previous.fingerprint() == preview.identity;
        // A rerun may only have had to open the identity that it was given.
        let Some(step) = found.steps.iter().find(ends_it) else {
            return;
        };
        let planned = Endorsement {
            completeness: preview.grounds.completeness,
            ..*step
        };
        assert_eq!(
            step.lost_after(),
            planned.lost_after(),
            "the loss: {preview}"
        );
        assert!(
            step.last >= preview.seqno,
            "it ends at {}: {preview}",
            step.last
        );
        let added = &found.ledger[preview.seqno.0 as usize..step.last.0 as usize];
        let is_its_own = |it: &Transaction| {
            matches!(
                it.detail,
                Detail::Evidence { .. } | Detail::Change { by: None, .. }
            )
        };
        assert!(
            is_under_load || added.iter().all(is_its_own),
            "{added:?} came after: {preview}"
        );
    }

    fn check_directory(&self, preview: &Preview) {
        let (listing, settings) = (&self.listing, &preview.settings);
        assert_eq!(
            names(&listing.replicas),
            names(&preview.onto),
            "the seats: {preview}"
        );
        let operators = BTreeSet::from_iter(listing.operator.iter().copied());
        assert_eq!(operators, settings.operators, "the operators: {preview}");
        assert_eq!(
            listing.operators_needed, preview.operators_needed,
            "their number: {preview}"
        );
        if !preview.new_keepers.is_empty() {
            let planned = names(&preview.new_keepers);
            assert_eq!(names(&listing.keepers), planned, "the keepers: {preview}");
        }
    }

    /// Seats and keepers that are dead get an empty disk, machines without a place go off, and the banks go on.
    pub(super) fn rebuild(&mut self, was_last_resort: bool) {
        let listing = self.listing.clone();
        let listed = self.places(listing.replicas.iter().chain(&listing.spares));
        let anchor = self.world.anchor();
        self.outcasts = (self.keys.iter().map(|key| key.fingerprint()))
            .filter(|key| !listing.operator.contains(key))
            .map(|key| (key, Seqno(0)))
            .collect();
        for place in (0..self.world.machines.len()).filter(|it| !self.stock.contains(it)) {
            let machine = &mut self.world.machines[place];
            if listed.contains(&place) {
                if std::mem::take(&mut machine.is_shelved) {
                    machine.empty_disk();
                }
                machine.certificate.set(anchor.clone());
                machine.start();
                continue;
            }
            machine.shelve();
            self.outcasts.insert(machine.member.key, Seqno(0));
            self.office.remove(&machine.member);
        }
        for keeper in &mut self.world.keepers {
            if !listing.keepers.contains(&keeper.member) {
                keeper.shelve();
                continue;
            }
            if std::mem::take(&mut keeper.is_shelved) {
                keeper.empty_disk();
            }
            // The report says to do so for a new one that the last resort did not reach.
            if was_last_resort {
                keeper.certificate.set(anchor.clone());
            }
            keeper.start();
        }
        listing
            .replicas
            .iter()
            .for_each(|one| self.office.seat(one));
        self.office.keepers = listing.keepers;
        self.office.spares = listing.spares;
        (self.office.removed).retain(|one| !self.office.spares.contains(one));
        (self.applied, self.images) = Default::default();
        self.world.banks.resume();
        self.world.until_acknowledged(5);
    }
}
