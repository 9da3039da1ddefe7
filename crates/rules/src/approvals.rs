//! When a replica lets a recovery go on, if more than one operator must approve it.
//!
//! The fence needs the approval as much as the new identity does, or one operator could close the
//! service. A replica judges the fence by what it knows, and the minter judges by the ledger.

use std::collections::BTreeSet;

use kedge_books::{Member, Plan, Policy, Proposal, outdated};
use kedge_trust::{Completeness, Fingerprint, RecoveryPlan};

/// How the identity that is being recovered stands to the one that an approval names.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Subject {
    Same,
    /// The approved recovery was begun, and has opened nothing. Its rerun must get through the
    /// identities that it left behind.
    UnopenedSuccessor,
    /// An approval that has opened a service would otherwise end that one too.
    Other,
}

/// The plan in `proposal`, if enough of `operators` have approved it for this `subject`.
pub fn approved<'a>(
    proposal: Option<&'a Proposal>,
    subject: Subject,
    (operators, policy): (&BTreeSet<Fingerprint>, &Policy),
) -> Result<&'a RecoveryPlan, String> {
    let proposal = proposal.ok_or_else(|| policy.unapproved())?;
    let Plan::Recovery(plan) = &proposal.plan else {
        return Err("the approved plan is not a recovery".into());
    };
    if subject == Subject::Other {
        return Err(format!(
            "the approval is for identity {}, so it has been used or is another service's. Make a \
             new plan",
            proposal.identity
        ));
    }
    policy.check_signers(&proposal.approval(), operators)?;
    Ok(plan)
}

/// Refuses at the fence a plan that was approved and then left lying while the directory changed.
/// A replica that lags knows an earlier version, and a new machine none, so neither can object.
pub fn check_version(proposal: &Proposal, subject: Subject, policy: &Policy) -> Result<(), String> {
    match subject == Subject::Same && proposal.version < policy.version {
        true => Err(outdated(proposal.version, policy.version)),
        false => Ok(()),
    }
}

/// Whether a successor on `replicas` is the one that `plan` allows.
///
/// Two operators approve a recovery. One of them runs a command that names machines of his own, or
/// accepts a loss, and so holds the new key or drops payments with the other's signature on it.
pub fn is_as_planned(plan: &RecoveryPlan, replicas: &[Member], grounds: Completeness) -> bool {
    plan.allows(grounds) && plan.is_onto(&Vec::from_iter(replicas.iter().map(Into::into)))
}
