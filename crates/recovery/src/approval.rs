//! A recovery's plan on its way through the operators' hands.

use kedge_books::Plan::{Drill, Recovery};
use kedge_books::{Member, Principal, Proposal};
use kedge_trust::{BanksFollow, RecoveryPlan};

use crate::{Attestation, Plan, Preview};

impl Plan {
    /// What the operators are to approve, so that this does what `preview` says.
    pub fn proposal(&self, preview: &Preview) -> Proposal {
        let accept_loss_after = (preview.accepts_loss_after).or(self.attestation.accept_loss_after);
        let planned = RecoveryPlan {
            onto: preview.onto.iter().map(Into::into).collect(),
            sites: preview.sites.clone(),
            sites_needed: preview.sites_needed,
            floor: preview.floor,
            disks_intact: self.attestation.disks_intact,
            accept_loss_after,
            without_archive: self.without_archive,
            supersedes: &self.supersedes | &preview.abandons,
            banks_follow: match preview.settings.follows_approved {
                true => BanksFollow::Approved,
                false => BanksFollow::Lossless,
            },
        };
        let planned = match self.drill {
            true => Drill(planned),
            false => Recovery(planned),
        };
        // An import replaces the history's operators, so it is not they who approve it.
        let operators = (preview.settings.operators.iter()).filter(|_| self.import.is_none());
        Proposal {
            holders: operators.map(|key| (*key, Principal::Operator)).collect(),
            ..Proposal::new(preview.identity, preview.version, planned)
        }
    }

    /// Takes all that `proposal` fixes from it.
    pub fn adopt(&mut self, proposal: Proposal) {
        if let Recovery(approved) | Drill(approved) = proposal.plan.clone() {
            let onto = Vec::from_iter(approved.onto.iter().map(Member::from));
            self.sites
                .retain(|name, _| onto.iter().all(|one| one.name != *name));
            self.placed = approved.sites.keys().cloned().collect();
            self.sites.extend(approved.sites);
            self.replicas = Some(onto);
            self.attestation = Attestation {
                disks_intact: approved.disks_intact,
                accept_loss_after: approved.accept_loss_after,
            };
            (self.sites_needed, self.floor) = (approved.sites_needed, approved.floor);
            (self.without_archive, self.supersedes) =
                (approved.without_archive, approved.supersedes);
        }
        self.approval = Some(proposal);
    }
}
