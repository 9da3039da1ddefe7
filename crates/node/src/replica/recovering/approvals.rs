//! Holds a recovery's steps to what the operators approved, by [`kedge_rules::approvals`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Change, Member, Plan, Proposal, Threshold};
use kedge_protocol::Refusal;
use kedge_protocol::steps::{LogEnd, Mint, Open};
use kedge_protocol::{CallRoll, Request as _, Roll};
use kedge_protocol::{Minted, RecoveryStep};
use kedge_restore::Finished;
use kedge_rules::admission::OperatorsView;
use kedge_rules::approvals::{self, Subject};
use kedge_tasks::gather;
use kedge_trust::{
    Anchor, ApprovedPlan, BanksFollow, Code, Fingerprint, Format, Lineage, Link, RecoveryPlan,
    Route, Statement, Term,
};
use tokio::time::timeout;

use crate::host::Host;
use crate::replica::Replica;
use crate::replica::operators::{NewOperators, changes_in};

fn not_approved(why: String) -> Refusal {
    Refusal::new(Code::NotApproved, why)
}

impl Replica {
    /// The view by which this replica judges a plan, if it needs one.
    pub(crate) fn approvers(&self) -> Option<OperatorsView> {
        // A drill stops nothing. Only its minter judges an approval, if it is given one.
        let is_real = !self.host.setup.is_drill();
        // So it is where root has named another operator. An import is the new service's to approve.
        let is_overruled = self.named_by_root().is_some() && self.import.lock().is_none();
        let is_real = is_real && (!is_overruled || self.open().is_ok());
        let mut view = self.known_operators()?;
        if self.has_noted_a_release() {
            view = approvals::allowing_for_unreleased(view);
        }
        (is_real && view.threshold.needed > 1).then_some(view)
    }

    /// Whether the identity has keepers, and this replica a note of the operators that they released.
    fn has_noted_a_release(&self) -> bool {
        let (anchor, state) = (self.anchor.load(), self.host.durable_state.get());
        let noted = state.lineages.get(&anchor.fingerprint());
        let list = noted.and_then(|it| it.keeper_lists.last());
        let is_listed = list.is_some_and(|it| it.statement.identity == anchor.fingerprint());
        self.host.operators.noted().is_some()
            && (anchor.keepers().is_some() || is_listed || self.has_keepers())
    }

    /// Refuses a step that stops or changes this replica, unless it follows an approved fence.
    pub(crate) async fn check_approved(
        self: &Arc<Self>,
        identity: Fingerprint,
        step: &RecoveryStep,
    ) -> Result<(), Refusal> {
        let needs_approval = match step {
            // A restart forgets the approval, but not the record that was made under it.
            RecoveryStep::Open(open) => {
                !self.has_recorded(&identity, &open.certificate) && !self.is_signed_for(open).await
            }
            step => step.ballot().is_some(),
        };
        self.check_drill(&identity, step)?;
        if !needs_approval {
            return Ok(());
        }
        // A replica that does not know how many operators are needed would take one for enough.
        self.own_view(self.anchor.load_full()).await;
        let view = self.approvers();
        let RecoveryStep::Fence(fence) = step else {
            let Some(view) = view else { return Ok(()) };
            let proposal = self
                .approved(&identity)
                .ok_or_else(|| not_approved(view.threshold.unapproved()))?;
            return match step {
                RecoveryStep::Install(step) if !is_planned(&proposal, &step.minted) => {
                    Err(unplanned())
                }
                _ => Ok(()),
            };
        };
        if let Some(view) = view {
            let proposal = fence.approval.as_ref();
            let proposal = proposal.ok_or_else(|| not_approved(view.threshold.unapproved()))?;
            let check_signers = |subject| {
                let approved =
                    approvals::approved(Some(proposal), subject, (&view.keys, &view.threshold));
                approved.map_err(not_approved)
            };
            // Seeing any successor open retires an identity, and drops its fence.
            let state = self.host.durable_state.get();
            let named = match self.continues(proposal.identity, identity) {
                true => identity,
                false => proposal.identity,
            };
            let is_fenced = state.fences.keys().any(|it| self.continues(named, *it));
            let subject = |saw_open| approvals::subject(named, identity, is_fenced, saw_open);
            let check_version = |threshold| {
                approvals::check_version(proposal, subject(false), threshold).map_err(not_approved)
            };
            check_version((&view.threshold, false))?;
            let plan = check_signers(subject(false))?;
            if !(fence.abandons.iter()).all(|it| it.is_subset(&plan.supersedes)) {
                let why = "the fence would end an identity that the plan does not abandon";
                return Err(not_approved(why.into()));
            }
            // Neither question is put in an ordinary recovery, which so waits for no peer.
            if named != identity {
                let has_served = self.anchor.load().fingerprint() == identity
                    && view.end.0.is_some_and(|last| last.term > Term(0));
                check_signers(subject(
                    has_served || self.has_any_served(identity, plan).await,
                ))?;
            } else if proposal.version > view.threshold.version
                && let Some(confirmed) = self.confirmed_threshold(&identity).await
            {
                approvals::check_version(proposal, Subject::Same, (&confirmed, true))
                    .map_err(not_approved)?;
            }
        }
        *self.approval.lock() = fence.approval.clone().map(|proposal| (identity, proposal));
        Ok(())
    }

    /// Whether only unattended recoveries lead from `named` to `identity`. A node with no directory cannot
    /// check its note of that. But it is closed anyway, and the keepers and the minter do check.
    fn continues(&self, named: Fingerprint, identity: Fingerprint) -> bool {
        let state = self.host.durable_state.get();
        let noted = state.lineages.get(&identity);
        match self.known_directory() {
            Some(directory) => directory.with_successions(noted).continues(named, identity),
            None => {
                named == identity
                    || (noted.and_then(|it| it.since(named))).is_some_and(|it| it.is_unattended())
            }
        }
    }

    /// Whether any of the plan's other machines has served under `identity`.
    async fn has_any_served(&self, identity: Fingerprint, plan: &RecoveryPlan) -> bool {
        let call = &CallRoll.under(identity);
        let ask = async |member: Member| {
            let connection = self.host.connection(&member);
            (
                connection.id(),
                connection.ask(call, self.roll_timeout()).await,
            )
        };
        let has_served = |rolls: &BTreeMap<_, Roll>| {
            let mut logs = rolls.values().flat_map(|roll| &roll.presence.log_summary);
            logs.any(|log| log.last.is_some_and(|last| last.term > Term(0)))
        };
        let others = plan
            .onto
            .iter()
            .filter(|one| one.key != self.host.setup.key);
        let asked = Vec::from_iter(others.map(Member::from).map(ask));
        has_served(&gather(asked, has_served, Duration::ZERO).await.answers)
    }

    /// The version of a service that still commits.
    async fn confirmed_threshold(&self, identity: &Fingerprint) -> Option<Threshold> {
        let engine = (self.engine(identity)).filter(|engine| engine.is_led(self.roll_timeout()))?;
        timeout(self.roll_timeout(), engine.catch_up())
            .await
            .ok()?
            .ok()?;
        Some(engine.core.directory.load().threshold())
    }

    /// Checks `step` against the recovered ledger's own rule, and gives what its opening keeps of the
    /// approval.
    pub(crate) fn approval_for(
        &self,
        (finished, log): (&Finished, LogEnd),
        step: &Mint,
        operators: &NewOperators,
    ) -> Result<Vec<Change>, Refusal> {
        let (identity, threshold) = (finished.head().key.fingerprint(), operators.threshold);
        let proposal = self.approved(&identity);
        if self.host.setup.is_drill() {
            let check = |it| approvals::check_drill(&it, identity, (&operators.keys, &threshold));
            proposal.map_or(Ok(()), check).map_err(not_approved)?;
            return Ok(Vec::new());
        }
        if threshold.needed == 1 {
            return Ok(Vec::new());
        }
        let last_term = log.last().map(|last| last.term);
        let parent = finished
            .chain
            .links()
            .last()
            .map(|it| it.claims().previous.fingerprint());
        // Several runs may have been killed since the identity that the banks hold.
        let directory = finished.executor.committed().directory();
        let origin = (directory.lineage().unopened_plan()).map(|it| it.approval.statement.identity);
        let whole = directory.with_successions(&step.lineages);
        let is_automatic = !whole.automatic_ancestors(identity).is_empty();
        let goes_through = |plan| {
            [parent, origin]
                .iter()
                .any(|it| approvals::goes_through(plan, (*it, is_automatic), &threshold))
        };
        let subject = match &proposal {
            Some(one) if whole.continues(one.identity, identity) => Subject::Same,
            Some(one) if last_term == Some(Term(0)) && goes_through(one) => {
                Subject::UnopenedSuccessor
            }
            _ => Subject::Other,
        };
        let plan = approvals::approved(proposal.as_ref(), subject, (&operators.keys, &threshold));
        let plan = plan.map_err(not_approved)?;
        let keepers = plan.new_keepers();
        let keepers = keepers.iter().map(|it| Change::AddKeeper(it.into()));
        // A rerun goes through the keepers that its plan has brought in.
        let adds_nothing = (step.changes.is_empty() || step.changes.iter().cloned().eq(keepers))
            && !step.replace_keys
            && step.sites == plan.placements();
        let leaves_keepers = !step.changes.is_empty();
        if !adds_nothing
            || (leaves_keepers && !plan.is_without_keepers())
            || !approvals::is_as_planned(plan, &step.replicas, step.completeness)
        {
            return Err(unplanned());
        }
        let (proposal, state) = (
            proposal.as_ref().expect("it is approved"),
            finished.executor.committed(),
        );
        let (planned, recovered) = (proposal.version, threshold.version);
        let threshold = Threshold {
            version: approvals::version_to_judge_by(planned, recovered, operators.witnessed),
            ..threshold
        };
        approvals::check_version(proposal, subject, (&threshold, true)).map_err(not_approved)?;
        let approved = ApprovedPlan {
            plan: plan.clone(),
            approval: proposal.approval(),
        };
        let approval =
            (state.format() >= Format::V2).then(|| Change::Approved(proposal.approval().into()));
        let is_followed =
            state.directory().follows_approved() && plan.banks_follow == BanksFollow::Approved;
        Ok(Vec::from_iter(
            approval
                .into_iter()
                .chain(is_followed.then(|| Change::Plan(approved.into()))),
        ))
    }

    /// What the approved plan says that the history of `identity` holds.
    pub(crate) fn approved_floor(&self, identity: &Fingerprint) -> Option<kedge_trust::Checkpoint> {
        match self.approved(identity)?.plan {
            Plan::Recovery(plan) | Plan::Drill(plan) => plan.floor,
            Plan::Changes(_) | Plan::ForcedChanges(_) => None,
        }
    }

    fn has_recorded(&self, identity: &Fingerprint, certificate: &str) -> bool {
        let state = self.host.durable_state.get();
        let recorded = (state.fences.get(identity)).and_then(|fence| fence.record.as_ref());
        recorded.is_some_and(|(_, successor)| successor.certificate == certificate)
    }

    /// Whether the keepers have signed for the successor, which they do only as it was approved.
    ///
    /// A seat restarts before its record, and the command dies once it has published. A rerun only opens,
    /// and this seat would refuse every one.
    async fn is_signed_for(&self, open: &Open) -> bool {
        let (anchor, Some(lineage)) = (self.anchor.load_full(), &open.lineage) else {
            return false;
        };
        let route = lineage.verify(&anchor, &self.pins(&anchor).await);
        // They also sign for an attestation or a choice of branch, which no bank follows on their word.
        let directory = self.known_directory().unwrap_or_default();
        let is_kept = |steps: Lineage| {
            let known = directory.keeper_list(&anchor.fingerprint());
            steps.certificate == open.certificate && steps.check_kept(&anchor, known).is_ok()
        };
        matches!(route, Ok(Route::Signed(it)) if it.anchor().pem() == open.certificate)
            || lineage.since(anchor.fingerprint()).is_some_and(is_kept)
    }

    pub(crate) fn approved(&self, identity: &Fingerprint) -> Option<Proposal> {
        let (under, proposal) = self.approval.lock().clone()?;
        (under == *identity).then_some(proposal)
    }
}

/// Refuses to install `successor` under a plan unless one of the plan's machines is its `minter`,
/// and this machine has chosen no other.
///
/// One operator takes an approved plan, and mints the identity on a machine of his own. The plan's
/// machines open it and say so, and he holds the key that every bank then trusts.
pub(crate) fn check_custody(
    host: &Host,
    successor: &Anchor,
    lineage: &Lineage,
    minter: Option<Fingerprint>,
) -> Result<(), Refusal> {
    let Some((approved, ancestors)) = own_plan(lineage) else {
        return Ok(());
    };
    if !approved.plan.onto.iter().any(|one| Some(one.key) == minter) {
        return Err(not_approved(
            "none of the plan's replicas minted the new identity".into(),
        ));
    }
    let approval = approved.approval.statement.hash();
    host.chosen
        .check(&approval, successor.fingerprint(), &ancestors)
}

/// Chooses `successor` for its plan, if it has one and this machine has installed it. Blocks.
pub(crate) fn choose(host: &Host, successor: Fingerprint) -> Result<(), Refusal> {
    let state = host.durable_state.get();
    let noted = (state.lineages.get(&successor)).filter(|_| state.counts_for.contains(&successor));
    noted
        .and_then(own_plan)
        .map_or(Ok(()), |(approved, ancestors)| {
            host.chosen
                .choose(approved.approval.statement.hash(), successor, &ancestors)
        })
}

/// The plan under which the last identity of `lineage` is to open, and that identity's ancestors.
fn own_plan(lineage: &Lineage) -> Option<(&ApprovedPlan, Vec<Fingerprint>)> {
    let approved = (lineage.plans.last()).filter(|last| lineage.opened_under(last).is_none())?;
    let parent = |link: &Link| link.claims().previous.fingerprint();
    Some((approved, lineage.links.iter().map(parent).collect()))
}

fn is_planned(proposal: &Proposal, minted: &Minted) -> bool {
    let (opening, link) = (&minted.opening, minted.opening.head.link.as_ref());
    let (Plan::Recovery(plan), Some(link), Some((_, membership))) =
        (&proposal.plan, link, opening.tail().membership())
    else {
        return false;
    };
    let replicas = Vec::from_iter(membership.members.into_values());
    let is_named = |(_, change): &(_, Change)| match change {
        // An import's plan names none: they are those of the new service's own file.
        Change::AddKeeper(keeper) if plan.is_without_keepers() => {
            plan.new_keepers().contains(&keeper.into())
        }
        _ => true,
    };
    approvals::is_as_planned(plan, &replicas, link.claims().completeness)
        && changes_in(&opening.entries).iter().all(is_named)
}

fn unplanned() -> Refusal {
    not_approved("the new identity's replicas or grounds are not those of the approved plan".into())
}
