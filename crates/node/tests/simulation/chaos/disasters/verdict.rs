//! What must hold after every recovery.

use std::collections::BTreeSet;

use kedge_api::service::Service;
use kedge_books::{Detail, Member, Transaction};
use kedge_node::host::Vault;
use kedge_recovery::{Following, Preview};
use kedge_trust::{Code, Endorsement, Fingerprint, Link, Pins, Seqno};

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
        let found = self.read_result(scene);
        let after = found.steps.iter().filter_map(Endorsement::lost_after).min();
        self.check_kept(scene, recovery, &found, after);
        self.check_planned(recovery, &found, after);
        self.check_outcasts(scene, recovery);
        if let Some(outcome) = &recovery.outcome {
            assert_eq!(
                names(&outcome.onto),
                names(&self.listing.replicas),
                "the report's seats"
            );
            // The word of a replica that was cut off may reach the others only after the report.
            let may_be_late = recovery.upset > Upset::Kills && found.is_followed;
            assert!(
                may_be_late || outcome.followed == found.is_followed,
                "the report on who follows"
            );
        }
        if let Some(preview) = &recovery.last_preview {
            self.check_foretold(preview, &found, recovery.is_under_load);
        }

        self.note(match (after, recovery.upset) {
            (None, Upset::Nothing) => "no loss",
            (None, _) => "no loss, interrupted",
            (Some(_), Upset::Nothing) => "a loss",
            (Some(_), _) => "a loss, interrupted",
        });
        self.office = recovery.command.office.clone();
        if let Some(outcome) = &recovery.outcome {
            self.office.refile(outcome);
            self.notes.mark_reported();
        }
    }

    /// A mirror that fell behind went on from a snapshot, and may hold the end of a history whose
    /// middle is gone. If the dry run said so, the service must open, but its ledger cannot be read.
    pub(super) fn opens_with_a_hole(&mut self, recovery: &Recovery) -> bool {
        let mut warnings = recovery.preview.warnings.iter();
        if self.world.mirror.is_none() || warnings.all(|it| it.code != Code::HistoryIncomplete) {
            return false;
        }
        self.note("a hole in the history");
        self.world.banks.halt();
        let everyone = 0..self.world.machines.len();
        (self.world).expect("the service opens", |world| {
            everyone.clone().any(|it| world.is_open(it))
        });
        true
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
        if recovery.upset > Upset::Kills || recovery.is_second {
            return Default::default();
        }
        let listed = self.running(recovery.command.office.machines());
        let heard = || (scene.survivors.iter()).filter(|it| listed.contains(&it.place));
        let held = heard().map(|it| it.holds).fold(scene.mirrored, Seqno::max);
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
        let has_key = |one: &&Machine| one.vault.get(&identity).is_some();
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
        let sites = preview.sites_needed.unwrap_or(settings.sites_needed);
        assert_eq!(listing.sites_needed, sites, "sites_needed: {preview}");
    }

    /// Seats that are dead get an empty disk, machines without a place go off, and the banks go on.
    pub(super) fn rebuild(&mut self) {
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
        listing
            .replicas
            .iter()
            .for_each(|one| self.office.seat(one));
        self.office.spares = listing.spares;
        (self.office.removed).retain(|one| !self.office.spares.contains(one));
        (self.applied, self.images) = Default::default();
        self.world.banks.resume();
        self.world.until_acknowledged(5);
    }
}
