//! A recovery's plan on its way through the operators' hands.

use std::path::Path;

use anyhow::{bail, ensure};
use kedge_books::Plan::{Drill, Recovery};
use kedge_books::{Member, Principal, Proposal};
use kedge_recovery::{Attestation, Plan, Preview};
use kedge_trust::{BanksFollow, Completeness, RecoveryPlan};

use crate::admin::approve;

/// What the operators are to approve, so that `plan` does what `preview` says.
pub fn proposal(plan: &Plan, preview: &Preview) -> Proposal {
    let accept_loss_after = match preview.completeness {
        Completeness::LossAccepted { after, .. } => Some(after),
        _ => plan.attestation.accept_loss_after,
    };
    let planned = RecoveryPlan {
        onto: preview.onto.iter().map(Into::into).collect(),
        sites: preview.sites.clone(),
        sites_needed: preview.sites_needed,
        floor: preview.floor,
        disks_intact: plan.attestation.disks_intact,
        accept_loss_after,
        without_archive: plan.without_archive,
        supersedes: plan.supersedes.clone(),
        banks_follow: match preview.settings.follows_approved {
            true => BanksFollow::Approved,
            false => BanksFollow::Lossless,
        },
    };
    let planned = match plan.drill {
        true => Drill(planned),
        false => Recovery(planned),
    };
    let operators = preview.settings.operators.iter();
    Proposal {
        holders: operators.map(|key| (*key, Principal::Operator)).collect(),
        ..Proposal::new(preview.identity, preview.version, planned)
    }
}

/// Makes `plan` the approved one in `path`. The flags that it was made from may only repeat that.
pub fn adopt(plan: &mut Plan, path: &Path) -> anyhow::Result<()> {
    let proposal = approve::read(path)?;
    let (Recovery(approved) | Drill(approved)) = proposal.plan.clone() else {
        bail!(approve::differs(path, &proposal));
    };
    let onto = Vec::from_iter(approved.onto.iter().map(Member::from));
    let has_moved = |one: &Member| {
        (plan.contacts.iter().chain(&plan.spares)).any(|own| own.key == one.key && own != one)
    };
    let is_onto =
        |named: &Vec<Member>| approved.is_onto(&Vec::from_iter(named.iter().map(Into::into)));
    // The dry run may have found more than the operator named, and the plan says how much.
    let is_named = |after| approved.floor.is_some_and(|floor| floor.seqno <= after);
    let repeats_loss = |after| {
        (approved.accept_loss_after)
            .is_some_and(|it| it == after || (after < it && is_named(after)))
    };
    let agrees = (approved.disks_intact || !plan.attestation.disks_intact)
        && plan.attestation.accept_loss_after.is_none_or(repeats_loss)
        && (approved.without_archive || !plan.without_archive)
        && approved.supersedes.is_superset(&plan.supersedes)
        && (plan.sites_needed.is_none() || plan.sites_needed == approved.sites_needed)
        && plan.replicas.as_ref().is_none_or(is_onto)
        && !onto.iter().any(has_moved);
    ensure!(agrees, approve::differs(path, &proposal));
    plan.sites
        .retain(|name, _| onto.iter().all(|one| one.name != *name));
    plan.sites.extend(approved.sites);
    plan.replicas = Some(onto);
    plan.attestation = Attestation {
        disks_intact: approved.disks_intact,
        accept_loss_after: approved.accept_loss_after,
    };
    (plan.sites_needed, plan.floor) = (approved.sites_needed, approved.floor);
    (plan.without_archive, plan.supersedes) = (approved.without_archive, approved.supersedes);
    plan.approval = Some(proposal);
    Ok(())
}
