//! Holds a recovery's steps to what the operators approved, by [`kedge_rules::approvals`].

use kedge_books::{Change, Plan, Proposal};
use kedge_protocol::Refusal;
use kedge_protocol::steps::{LogEnd, Mint};
use kedge_protocol::{Minted, RecoveryStep, Successor};
use kedge_restore::Finished;
use kedge_rules::approvals::{self, Subject};
use kedge_trust::{Code, Fingerprint, Format, Term};

use super::Replica;
use super::operators::NewOperators;

fn not_approved(why: String) -> Refusal {
    Refusal::new(Code::NotApproved, why)
}

impl Replica {
    /// Refuses a step that stops or changes this replica, unless it follows an approved fence.
    pub(super) fn check_approved(
        &self,
        identity: Fingerprint,
        step: &RecoveryStep,
    ) -> Result<(), Refusal> {
        let needs_approval = match step {
            // A restart forgets the approval, but not the record that was made under it.
            RecoveryStep::Open(open) => !self.has_recorded(&identity, &open.certificate),
            step => step.ballot().is_some(),
        };
        if !needs_approval {
            return Ok(());
        }
        let view = self.known_operators().filter(|view| view.policy.needed > 1);
        let RecoveryStep::Fence(fence) = step else {
            let Some(view) = view else { return Ok(()) };
            let proposal = self
                .approved(&identity)
                .ok_or_else(|| not_approved(view.policy.unapproved()))?;
            return match step {
                RecoveryStep::Install(step) if !is_planned(&proposal, &step.minted) => {
                    Err(unplanned())
                }
                _ => Ok(()),
            };
        };
        if let Some(view) = view {
            let (proposal, state) = (fence.approval.as_ref(), self.host.durable_state.get());
            let subject = match proposal.map(|proposal| proposal.identity) {
                Some(named) if named == identity => Subject::Same,
                // Seeing any successor open retires an identity, and drops its fence.
                Some(named) if state.fences.contains_key(&named) => Subject::UnopenedSuccessor,
                _ => Subject::Other,
            };
            let check_version = |one| approvals::check_version(one, subject, &view.policy);
            proposal
                .map_or(Ok(()), check_version)
                .map_err(not_approved)?;
            approvals::approved(proposal, subject, (&view.keys, &view.policy))
                .map_err(not_approved)?;
        }
        *self.approval.lock() = fence.approval.clone().map(|proposal| (identity, proposal));
        Ok(())
    }

    /// Whether this replica may put its name to `successor`. One that it has recorded before was
    /// judged then, by the plan of its own attempt.
    pub(super) fn may_sign_for(&self, identity: &Fingerprint, successor: &Successor) -> bool {
        let (state, proposal) = (self.host.durable_state.get(), self.approved(identity));
        let recorded = (state.fences.get(identity)).and_then(|fence| fence.record.as_ref());
        let was_judged = |(ballot, earlier): &(_, Successor)| {
            earlier == successor && state.checked.get(identity) == Some(ballot)
        };
        let (Some(Plan::Recovery(plan)), Some(grounds)) =
            (proposal.map(|one| one.plan), &successor.grounds)
        else {
            return true;
        };
        approvals::is_as_planned(
            &plan,
            &successor.replicas,
            grounds.link.claims().completeness,
        ) || recorded.is_some_and(was_judged)
    }

    /// Checks `step` against the recovered ledger's own rule, and gives the approval for it to keep.
    pub(super) fn approval_for(
        &self,
        (finished, log): (&Finished, LogEnd),
        step: &Mint,
        operators: &NewOperators,
    ) -> Result<Option<Change>, Refusal> {
        let (identity, policy) = (finished.head().key.fingerprint(), operators.policy);
        let proposal = self.approved(&identity);
        if policy.needed == 1 || (step.completeness.is_drill() && proposal.is_none()) {
            return Ok(None);
        }
        let last_term = match log {
            LogEnd::Entry(last, _) => last.map(|last| last.term),
            LogEnd::Signed(term, _) => Some(term),
        };
        let subject = match &proposal {
            Some(one) if one.identity == identity => Subject::Same,
            Some(one) if last_term == Some(Term(0)) && policy.last == Some(one.plan.hash()) => {
                Subject::UnopenedSuccessor
            }
            _ => Subject::Other,
        };
        let plan = approvals::approved(proposal.as_ref(), subject, (&operators.keys, &policy));
        let plan = plan.map_err(not_approved)?;
        let adds_nothing = step.changes.is_empty() && !step.replace_keys;
        if !adds_nothing || !approvals::is_as_planned(plan, &step.replicas, step.completeness) {
            return Err(unplanned());
        }
        let can_keep = finished.executor.committed().format() >= Format::V2;
        Ok((proposal.filter(|_| can_keep)).map(|one| Change::Approved(one.approval().into())))
    }

    fn has_recorded(&self, identity: &Fingerprint, certificate: &str) -> bool {
        let state = self.host.durable_state.get();
        let recorded = (state.fences.get(identity)).and_then(|fence| fence.record.as_ref());
        recorded.is_some_and(|(_, successor)| successor.certificate == certificate)
    }

    fn approved(&self, identity: &Fingerprint) -> Option<Proposal> {
        let (under, proposal) = self.approval.lock().clone()?;
        (under == *identity).then_some(proposal)
    }
}

fn is_planned(proposal: &Proposal, minted: &Minted) -> bool {
    let (opening, link) = (&minted.opening, minted.opening.head.link.as_ref());
    let (Plan::Recovery(plan), Some(link), Some((_, membership))) =
        (&proposal.plan, link, opening.tail().membership())
    else {
        return false;
    };
    let replicas = Vec::from_iter(membership.members.into_values());
    approvals::is_as_planned(plan, &replicas, link.claims().completeness)
}

fn unplanned() -> Refusal {
    not_approved("the new identity's replicas or grounds are not those of the approved plan".into())
}
