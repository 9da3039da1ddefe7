//! Holds a command's flags to the plan that the operators have approved.

use std::path::Path;

use anyhow::{bail, ensure};
use kedge_books::Plan::{Drill, Recovery};
use kedge_books::{Member, Proposal};
use kedge_recovery::Plan;

use crate::admin::approve;

/// Makes `plan` the approved one in `path`. The flags that it was made from may only repeat that.
pub fn adopt(plan: &mut Plan, path: &Path, proposal: Proposal) -> anyhow::Result<()> {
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
        && (approved.is_without_keepers() || !plan.is_last_resort())
        && (approved.without_archive || !plan.without_archive)
        && approved.supersedes.is_superset(&plan.supersedes)
        && plan.replicas.as_ref().is_none_or(is_onto)
        && !onto.iter().any(has_moved);
    ensure!(agrees, approve::differs(path, &proposal));
    plan.adopt(proposal);
    Ok(())
}
