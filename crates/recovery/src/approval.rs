//! A recovery's plan on its way through the operators' hands.

use std::collections::BTreeMap;

use kedge_books::Plan::{Drill, Recovery};
use kedge_books::{Member, Principal, Proposal};
use kedge_trust::{BanksFollow, RecoveryPlan};

use crate::{Attestation, Kind, Plan, Preview, id_of};

impl Plan {
    /// What the operators are to approve, so that this does what `preview` says.
    pub fn proposal(&self, preview: &Preview) -> Proposal {
        let accept_loss_after = (preview.accepts_loss_after).or(self.attestation.accept_loss_after);
        // Each spare that stays is placed, so that the run cannot remove one that the operators kept.
        let recorded = BTreeMap::from_iter(preview.settings.sites.clone());
        let place = |spare: &Member| {
            let site = recorded.get(&id_of(spare)).or(self.sites.get(&spare.name));
            (spare.name.clone(), site.unwrap_or(&spare.name).clone())
        };
        let spares = preview.kept_spares.iter().map(place);
        let replaced = (self.unreported.iter()).filter(|_| preview.subject != preview.identity);
        let was_last_resort = replaced.clone().any(|it| it.is_last_resort);
        let mut planned = RecoveryPlan {
            onto: preview.onto.iter().map(Into::into).collect(),
            sites: spares.chain(preview.sites.clone()).collect(),
            sites_needed: None,
            floor: preview.floor,
            disks_intact: self.attestation.disks_intact,
            accept_loss_after,
            without_archive: self.without_archive,
            supersedes: (self.supersedes.union(&preview.abandons).copied())
                .chain((self.is_last_resort() || was_last_resort).then_some(RecoveryPlan::KEEPERS))
                .chain(replaced.flat_map(|it| it.plans.clone()))
                .collect(),
            banks_follow: match preview.settings.follows_approved {
                true => BanksFollow::Approved,
                false => BanksFollow::Lossless,
            },
        };
        (preview.new_keepers.iter()).for_each(|it| planned.add_new_keeper(it.into()));
        let planned = match self.is_drill() {
            true => Drill(planned),
            false => Recovery(planned),
        };
        // An import replaces the history's operators, so it is not they who approve it.
        let operators = (preview.settings.operators.iter()).filter(|_| !self.is_import());
        Proposal {
            holders: operators.map(|key| (*key, Principal::Operator)).collect(),
            ..Proposal::new(preview.subject, preview.version, planned)
        }
    }

    /// Takes all that `proposal` fixes from it.
    pub fn adopt(&mut self, proposal: Proposal) {
        if let Recovery(approved) | Drill(approved) = proposal.plan.clone() {
            let onto = Vec::from_iter(approved.onto.iter().map(Member::from));
            let keepers = Vec::from_iter(approved.new_keepers().iter().map(Member::from));
            self.sites
                .retain(|name, _| onto.iter().chain(&keepers).all(|one| one.name != *name));
            self.sites.extend(approved.placements());
            (self.keepers).retain(|own| keepers.iter().all(|it| it.key != own.key));
            self.keepers.extend(keepers.clone());
            self.replicas = Some(onto);
            self.attestation = Attestation {
                disks_intact: approved.disks_intact,
                accept_loss_after: approved.accept_loss_after,
            };
            self.floor = approved.floor;
            (self.without_archive, self.supersedes) =
                (approved.without_archive, approved.supersedes);
            let new_keepers = Some(keepers);
            if self.supersedes.remove(&RecoveryPlan::KEEPERS) && !self.is_copy() {
                self.kind = Kind::LastResort { new_keepers };
            }
        }
        self.approval = Some(proposal);
    }

    /// Whether the approved plan gives this node a site, as it does each spare that it keeps.
    pub(crate) fn places(&self, name: &str) -> bool {
        let approved = self.approval.as_ref().map(|it| &it.plan);
        matches!(approved, Some(Recovery(it) | Drill(it)) if it.placements().contains_key(name))
    }
}
