//! One attempt to end one identity and open its successor.

use std::collections::BTreeSet;
use std::time::Duration;

use kedge_restore::Report;
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Code};
use tracing::info;

use super::choose_log::{self, Choice, Surveys};
use super::gather::gather;
use super::new_replicas::NewReplicas;
use super::roster::{Roster, id_of};
use super::{AnchorFile, Milestone};
use crate::Refusal;
use crate::protocol::steps::{Look, RaiseFence, Record, Rehearse};
use crate::protocol::{CallRoll, DiskReport, Request, Successor};
use crate::rules::disks;
use crate::rules::fence::{self, Ballot};

pub enum Conclusion {
    Opened(Box<Report>),
    /// An earlier attempt's successor is now published, and must be recovered in turn.
    Adopted(Successor),
}

/// The old identity's disks, once they can take nothing more.
struct Fenced {
    ballot: Ballot,
    surveys: Surveys,
    choice: Choice,
}

pub async fn run(
    mut roster: Roster<'_>,
    published: &dyn AnchorFile,
) -> Result<Conclusion, Refusal> {
    let passed = &roster.plan.passed;
    let ballot = look(&mut roster).await?;
    let fenced = fence(&mut roster, ballot).await?;
    passed(Milestone::Fence);
    if let Some(successor) = adoptable(&mut roster, &fenced.surveys).await? {
        info!("finishing an earlier recovery, which stopped after recording its identity");
        conclude(&roster, &fenced, &successor, published).await?;
        return Ok(Conclusion::Adopted(successor));
    }
    let new_replicas = NewReplicas::new(&roster, &fenced.choice);
    let (minter, report) = new_replicas
        .prepare(ballot, &fenced.surveys, &fenced.choice)
        .await?;
    passed(Milestone::Choose);
    let (first, certificate) = new_replicas
        .install(ballot, fenced.choice.completeness, minter)
        .await?;
    passed(Milestone::Mint);
    let successor = Successor {
        certificate,
        replicas: new_replicas.members.clone(),
    };
    let anchor = conclude(&roster, &fenced, &successor, published).await?;
    new_replicas.open(&anchor, first).await?;
    Ok(Conclusion::Opened(Box::new(report)))
}

/// Refuses here whatever can be refused without stopping a service that may be healthy.
async fn look(roster: &mut Roster<'_>) -> Result<Ballot, Refusal> {
    let (plan, anchor) = (roster.plan, roster.anchor());
    let seen = roster
        .survey(|_| Look {
            anchor: anchor.clone(),
        })
        .await;
    let choice = choose_log::choose(plan, &seen.answers, &seen.refusals)?;
    NewReplicas::new(roster, &choice)
        .check_running(&seen.answers)
        .await?;
    if !plan.choices.receipts.is_empty() {
        let step = Rehearse {
            anchor,
            choices: plan.choices.clone(),
            last: choice.log.last,
        };
        // Any other failure may be this one disk's, which the others can make up for.
        match roster.ask_long(choice.holder, step).await.1 {
            Err(refusal)
                if matches!(
                    refusal.code,
                    Code::ReceiptInvalid | Code::ReceiptNotInLedger
                ) =>
            {
                return Err(refusal);
            }
            _ => {}
        }
    }
    let fences = seen
        .answers
        .values()
        .filter_map(|survey| survey.fence.as_ref());
    Ok(Ballot::above(
        fences.map(|fence| fence.ballot),
        plan.attempt,
    ))
}

async fn fence(roster: &mut Roster<'_>, ballot: Ballot) -> Result<Fenced, Refusal> {
    let anchor = roster.anchor();
    let fenced = roster
        .survey(|everyone| RaiseFence {
            anchor: anchor.clone(),
            ballot,
            everyone,
        })
        .await;
    if fenced.refusals.contains(&Refusal::superseded()) {
        return Err(Refusal::superseded());
    }
    let choice = choose_log::choose(roster.plan, &fenced.answers, &fenced.refusals)?;
    confirm_fences(roster, &fenced.answers, &choice).await?;
    info!(
        "fenced {} replicas; {} has the best log, up to seqno {}",
        fenced.answers.len(),
        roster.member(choice.holder).name,
        choice.log.seqno
    );
    Ok(Fenced {
        ballot,
        surveys: fenced.answers,
        choice,
    })
}

/// Asks the fenced replicas once more, to learn that their fences all stood at the same time.
async fn confirm_fences(
    roster: &Roster<'_>,
    fenced: &Surveys,
    choice: &Choice,
) -> Result<(), Refusal> {
    let (log_summaries, call) = (
        choose_log::log_summaries(fenced),
        CallRoll.under(roster.plan.anchor.fingerprint()),
    );
    let confirm = async |(&id, survey): (&ReplicaId, &DiskReport)| {
        let answer = roster.call(id, &call).await.1.and_then(|roll| {
            let restarted = || {
                Refusal::new(
                    Code::NoReply,
                    format!("{} has restarted", roster.member(id).name),
                )
            };
            (roll.start == survey.start)
                .then_some(())
                .ok_or_else(restarted)
        });
        (id, answer)
    };
    let stand =
        |confirmed: BTreeSet<_>| disks::fences_stand(&log_summaries, &choice.log, &confirmed);
    let confirmed = gather(
        fenced.iter().map(confirm),
        |done| stand(done.keys().copied().collect()),
        Duration::ZERO,
    )
    .await;
    stand(confirmed.ids())
        .then_some(())
        .ok_or_else(|| confirmed.shortfall("confirm their fences"))
}

/// The successor that an earlier attempt recorded, unless the operator has written off every disk
/// that holds it.
async fn adoptable(
    roster: &mut Roster<'_>,
    fenced: &Surveys,
) -> Result<Option<Successor>, Refusal> {
    let fences = fenced.values().filter_map(|survey| survey.fence.as_ref());
    let Some(successor) = fence::adopted(fences) else {
        return Ok(None);
    };
    roster.learn(&successor.replicas);
    let identity = Anchor::from_pem(successor.certificate.as_bytes())?.fingerprint();
    let look = Look {
        anchor: successor.certificate.clone(),
    }
    .under(identity);
    let asked = successor
        .replicas
        .iter()
        .map(|member| roster.call(id_of(member), &look));
    let surveys = gather(asked, choose_log::is_ample, Duration::ZERO)
        .await
        .answers;
    let log_summaries = choose_log::log_summaries(&surveys);
    let has_opened = log_summaries
        .values()
        .filter_map(|held| held.last)
        .any(|last| last.term.0 > 0);
    if has_opened
        || surveys
            .values()
            .any(|survey| survey.has_trouble(Code::StaleIdentity))
    {
        let message = format!(
            "identity {} was succeeded by {identity}, which has opened; recover with the newest certificate",
            roster.plan.anchor.fingerprint()
        );
        return Err(Refusal::new(Code::StaleIdentity, message));
    }
    let written_off =
        log_summaries.is_empty() && roster.plan.attestation.accept_loss_after.is_some();
    Ok((!written_off).then(|| successor.clone()))
}

/// Records the successor until it is final, and only then publishes it.
async fn conclude(
    roster: &Roster<'_>,
    fenced: &Fenced,
    successor: &Successor,
    published: &dyn AnchorFile,
) -> Result<Anchor, Refusal> {
    let log_summaries = choose_log::log_summaries(&fenced.surveys);
    let is_final =
        |recorded: BTreeSet<_>| disks::is_final(&log_summaries, &fenced.choice.log, &recorded);
    let asked = fenced.surveys.iter().map(|(id, survey)| {
        let step = Record {
            ballot: fenced.ballot,
            start: survey.start,
            successor: successor.clone(),
        };
        roster.ask(*id, step)
    });
    let recorded = gather(
        asked,
        |done| is_final(done.keys().copied().collect()),
        Duration::ZERO,
    )
    .await;
    if !is_final(recorded.ids()) {
        return Err(recorded.shortfall("record the new identity"));
    }
    (roster.plan.passed)(Milestone::Record);
    let anchor = Anchor::from_pem(successor.certificate.as_bytes())?;
    published.replace(&[roster.plan.anchor.fingerprint()], &anchor)?;
    info!("recorded and published identity {}", anchor.fingerprint());
    (roster.plan.passed)(Milestone::Publish);
    Ok(anchor)
}
