//! When a replica lets a recovery go on, if more than one operator must approve it.
//!
//! The fence needs the approval as much as the new identity does, or one operator could close the
//! service. A replica judges the fence by what it knows, and the minter judges by the ledger.

use std::collections::BTreeSet;

use kedge_books::{Member, Plan, Proposal, Threshold, outdated};
use kedge_trust::{Completeness, Fingerprint, RecoveryPlan};
use serde::{Deserialize, Serialize};

use crate::admission::OperatorsView;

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
    (operators, threshold): (&BTreeSet<Fingerprint>, &Threshold),
) -> Result<&'a RecoveryPlan, String> {
    let proposal = proposal.ok_or_else(|| threshold.unapproved())?;
    let Plan::Recovery(plan) = &proposal.plan else {
        return Err("the approved plan is not a recovery".into());
    };
    if subject == Subject::Other {
        return Err(used(proposal));
    }
    threshold.check_signers(&proposal.approval(), operators)?;
    Ok(plan)
}

/// Why `proposal` serves no identity but its own.
pub fn used(proposal: &Proposal) -> String {
    format!(
        "the approval is for identity {}, so it has been used or is another service's. Make a new \
         plan",
        proposal.identity
    )
}

/// Refuses the plan of a drill of `identity` for whatever would refuse a real one's signatures.
pub fn check_drill(
    proposal: &Proposal,
    identity: Fingerprint,
    (operators, threshold): (&BTreeSet<Fingerprint>, &Threshold),
) -> Result<(), String> {
    if !matches!(proposal.plan, Plan::Drill(_)) || proposal.identity != identity {
        return Err("the approved plan is not for a drill of this identity".into());
    }
    check_version(proposal, Subject::Same, (threshold, true))?;
    threshold.check_signers(&proposal.approval(), operators)
}

/// Refuses a plan for another version than the directory's. `threshold` `is_current` if it is a
/// confirmed one, or the recovered ledger's. Otherwise it may lag, and objects only to an older plan.
///
/// One operator has a plan approved for a version far ahead. A replica is removed, as it was stolen.
/// The plan has not lapsed, names that replica, and gives it the new key.
pub fn check_version(
    proposal: &Proposal,
    subject: Subject,
    (threshold, is_current): (&Threshold, bool),
) -> Result<(), String> {
    let differs =
        proposal.version < threshold.version || is_current && proposal.version > threshold.version;
    match subject == Subject::Same && differs {
        true => Err(outdated(proposal.version, threshold.version)),
        false => Ok(()),
    }
}

/// The view by which a replica with keepers judges a fence: it admits a plan for any point from the
/// last release that it knows of to its log's end. The keepers and the minter judge by the chosen log.
///
/// The replicas commit a change that no keeper gets. Keepers refuse a plan for its version, which has
/// not come. If the replicas refused one for the version before, no plan could ever run.
pub fn allowing_for_unreleased(mut view: OperatorsView) -> OperatorsView {
    let released = &view.committed;
    view.keys.extend(&released.keys);
    view.threshold = Threshold {
        needed: released.threshold.needed.min(view.threshold.needed),
        ..released.threshold
    };
    view
}

/// The version by which the minter judges a plan for `planned`, if its ledger is at `recovered` and
/// some listed node or signed policy shows that the directory reached `witnessed`.
///
/// A bank is added, and the disaster loses that change. A replica that remembers it refuses a plan
/// for the ledger's version as lapsed. If the minter refused the later one, no plan could ever run.
pub fn version_to_judge_by(planned: u64, recovered: u64, witnessed: u64) -> u64 {
    planned.min(witnessed).max(recovered)
}

/// How `identity` stands to the one that an approval has `named`, as a replica sees it at the fence.
///
/// A replica is fenced, and misses the opening. One operator sends it the used approval again, for
/// the successor. It would be shut out of that one too, so it asks whether any peer `saw_open`.
pub fn subject(
    named: Fingerprint,
    identity: Fingerprint,
    is_fenced: bool,
    saw_open: bool,
) -> Subject {
    match named == identity {
        true => Subject::Same,
        false if is_fenced && !saw_open => Subject::UnopenedSuccessor,
        false => Subject::Other,
    }
}

/// Whether `proposal` may go on through an unopened identity, which has that `parent` and `threshold`.
///
/// A run is killed after its record, and a site is then lost. The new plan must publish the recorded
/// identity and recover it in turn. If that used its approvals up, no plan could lead the banks on.
/// It has not lapsed if it is for the version that the opening moved on from, or names that plan.
///
/// No plan goes through an identity that `is_automatic`. Its opening moves no version, so the plan of a
/// recovery that opened long ago would still be the last, and one operator could stop the service with it.
pub fn goes_through(
    proposal: &Proposal,
    (parent, is_automatic): (Option<Fingerprint>, bool),
    threshold: &Threshold,
) -> bool {
    let (Some(last), Plan::Recovery(plan)) = (threshold.last, &proposal.plan) else {
        return false;
    };
    let is_as_new = proposal.version.checked_add(1) == Some(threshold.version)
        || plan.supersedes.contains(&Fingerprint(last.0));
    !is_automatic
        && (last == proposal.plan.hash() || parent == Some(proposal.identity) && is_as_new)
}

/// The identity that a machine has chosen for one approval.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Choice<I> {
    pub identity: I,
    /// The machine has said that it opened.
    pub has_opened: bool,
}

/// Whether a machine that has `chosen` so for a plan may go on with `identity` under the same plan.
/// A rerun descends from the identities that it left unopened.
///
/// An identity opens and pays, and the disks are emptied while a backup holds only its opening. It
/// then looks unopened, and one operator would drop its payments with the approvals that made it.
pub fn may_choose<I: PartialEq>(chosen: Option<Choice<I>>, identity: I, ancestors: &[I]) -> bool {
    chosen.is_none_or(|chosen| {
        chosen.identity == identity || !chosen.has_opened && ancestors.contains(&chosen.identity)
    })
}

/// Whether a replica says that `identity` has opened, under the plan for which it has `chosen`.
///
/// Five machines store an identity, and the command dies. Its rerun opens another. If storing were
/// enough, a bank could be led to the first, which never takes a payment.
pub fn may_say_opened<I: PartialEq>(
    chosen: Option<Choice<I>>,
    identity: I,
    is_cleared: bool,
) -> bool {
    is_cleared && chosen.is_some_and(|chosen| chosen.identity == identity)
}

/// Whether a successor on `replicas` is the one that `plan` allows.
///
/// Two operators approve a recovery. One of them runs a command that names machines of his own, or
/// accepts a loss, and so holds the new key or drops payments with the other's signature on it.
pub fn is_as_planned(plan: &RecoveryPlan, replicas: &[Member], grounds: Completeness) -> bool {
    plan.allows(grounds) && plan.is_onto(&Vec::from_iter(replicas.iter().map(Into::into)))
}
