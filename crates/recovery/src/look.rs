//! The first step: whatever can be refused without stopping a service that may be healthy.

use std::time::Duration;

use kedge_books::{Policy, Proposal};
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Look, Rehearse, Watch};
use kedge_rules::approvals::{self, Subject};
use kedge_rules::fence::Ballot;
use kedge_tasks::Gathered;
use kedge_trust::Code;
use tokio::time::Instant;

use super::contacts::{Contacts, are_enough};
use super::reports::{Choice, Reports, ample};
use super::spares::{SPARE_GRACE, stand_ins};
use super::{Plan, choose_log, refusals};

/// Once enough replicas have reported, the others that are alive get this long.
pub const LONGEST_GRACE: Duration = Duration::from_millis(250);

pub struct Seen {
    pub reports: Reports,
    pub choice: Choice,
}

impl Seen {
    /// The newest rule for approvals that any replica knows.
    pub fn policy(&self) -> Policy {
        let known = self.reports.answers.values().map(|report| report.policy);
        (known.max_by_key(|policy| (policy.version, policy.needed))).unwrap_or_default()
    }

    /// Refuses what the replicas would, before any that knows less has been fenced.
    pub fn check_approved(&self, plan: &Plan) -> Result<(), Refusal> {
        let policy = self.policy();
        if policy.needed == 1 || plan.drill {
            return Ok(());
        }
        let check = |proposal: &Proposal| {
            if proposal.identity == plan.anchor.fingerprint() {
                approvals::check_version(proposal, Subject::Same, (&policy, false))?;
            }
            // Only the replicas know who the operators are.
            let approval = proposal.approval();
            policy.check_signers(&approval, &approval.signers())
        };
        let checked = (plan.approval.as_ref()).map_or_else(|| Err(policy.unapproved()), check);
        checked.map_err(|why| Refusal::new(Code::NotApproved, why))
    }

    /// A ballot above every one that was seen.
    pub fn ballot(&self, attempt: u64) -> Ballot {
        let fences = (self.reports.answers.values()).filter_map(|report| report.fence.as_ref());
        Ballot::above(fences.map(|fence| fence.ballot), attempt)
    }
}

/// Changes nothing. Unless it is to hear `everyone`, it waits only for the replicas that it needs.
pub async fn look(contacts: &Contacts<'_>, everyone: bool) -> Result<Seen, Refusal> {
    let (plan, began) = (contacts.plan, Instant::now());
    let step = Look {
        anchor: contacts.anchor(),
    };
    let mut looks = contacts.round(contacts.listed().keys().copied(), step);
    let is_enough = |got: &Reports| {
        let replicas = ample(&got.answers).map(|report| &report.replicas);
        let can_open = |guess: &Vec<_>| {
            let (members, spared) = (contacts.new_members(guess), stand_ins(contacts, got, guess));
            are_enough(&members, |id| {
                got.answers.contains_key(id) || spared.contains_key(id)
            })
        };
        !everyone && replicas.is_some_and(can_open)
    };
    let mut alive = contacts.round(contacts.listed().keys().copied(), Watch);
    alive.beside(looks.until(is_enough)).await;
    // One that has not even shown that it is alive by half as long again is probably dark.
    let grace = LONGEST_GRACE.min(began.elapsed() / 2);
    let all_answer = |got: &Gathered<_>| contacts.listed().keys().all(|id| got.has(id));
    looks.beside(alive.linger(grace, all_answer)).await;
    let all_report = |got: &Reports| alive.got.answers.keys().all(|id| got.has(id));
    looks.linger(LONGEST_GRACE, all_report).await;

    if !plan.spares.is_empty() && plan.replicas.is_none() {
        alive.beside(looks.linger(SPARE_GRACE, |_| false)).await;
        // One that is alive is never replaced, however slow its disk.
        looks
            .until(|got| alive.got.answers.keys().all(|id| got.has(id)))
            .await;
    }

    // A replica that turns the key away says so only to the first call on the connection.
    alive
        .linger(LONGEST_GRACE, |got| {
            looks.got.refusals.keys().all(|id| got.has(id))
        })
        .await;
    let mut reports = looks.got;
    let turned_away = (alive.got.refusals.into_iter()).filter(|(_, why)| why.is(Code::NotAdmitted));
    reports.refusals.extend(turned_away);
    if plan.drill {
        refusals::check_spares(contacts, &reports)?;
    }
    let choice = choose_log::choose(contacts, &reports).await?;
    *contacts.stand_ins.lock() = stand_ins(contacts, &reports, &choice.replicas);
    refusals::check_running(contacts, &reports, &choice.replicas)?;
    check_receipts(contacts, &choice).await?;
    Ok(Seen { reports, choice })
}

async fn check_receipts(contacts: &Contacts<'_>, choice: &Choice) -> Result<(), Refusal> {
    let choices = &contacts.plan.choices;
    if choices.receipts.is_empty() {
        return Ok(());
    }
    let step = Rehearse {
        anchor: contacts.anchor(),
        choices: choices.clone(),
        log: choice.end,
    };
    match contacts.ask(choice.holder, step).await.1 {
        Err(refusal)
            if [Code::ReceiptInvalid, Code::ReceiptNotInLedger].contains(&refusal.code) =>
        {
            Err(refusal)
        }
        // Any other failure may be this one disk's, which the others can make up for.
        _ => Ok(()),
    }
}
