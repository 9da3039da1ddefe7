//! From the replicas' reports to the log that is recovered, and the grounds for going ahead.
//!
//! The decisions are those of [`kedge_rules::choice`]. The archive is searched only when the
//! disks do not suffice, so one that hangs costs a recovery that has its disks nothing.

use std::collections::BTreeSet;

use kedge_protocol::Refusal;
use kedge_protocol::steps::{Found, LogEnd, Search};
use kedge_rules::choice;
use kedge_rules::disks::{self, LogSummaries, LogSummary};
use kedge_store::ReplicaId;
use kedge_tasks::Gathered;
use kedge_trust::{Code, Completeness};

use super::contacts::Contacts;
use super::refusals;
use super::reports::{Choice, Reports, log_summaries};
use super::successor::{self, Fate};

/// A log that may be chosen, before any grounds are known.
struct Candidate {
    holder: ReplicaId,
    holders: BTreeSet<ReplicaId>,
    found: Found,
}

impl Candidate {
    fn on_disk(reports: &Reports, (holder, log): (ReplicaId, &LogSummary)) -> Self {
        let logs = log_summaries(&reports.answers);
        let same = logs.iter().filter(|(_, other)| other.last == log.last);
        let report = &reports.answers[&holder];
        Self {
            holder,
            holders: same.map(|(id, _)| *id).collect(),
            found: Found {
                log: log.clone(),
                end: LogEnd::Entry(log.last, log.seqno),
                members: report.members.clone(),
                replicas: report.replicas.clone(),
                warnings: Vec::new(),
            },
        }
    }
}

/// Chooses the log, or says why none may be recovered. Changes nothing.
pub async fn choose(contacts: &Contacts<'_>, reports: &Reports) -> Result<Choice, Refusal> {
    refusals::check_current(contacts, reports)?;
    let (plan, logs) = (contacts.plan, log_summaries(&reports.answers));
    let fate = successor::fate(contacts, reports).await?;
    let lossless = choice::counted(&logs).and_then(|(holder, log)| {
        let grounds = choice::without_loss(&logs, log, plan.attestation.disks_intact).ok()?;
        Some((Candidate::on_disk(reports, (holder, log)), grounds))
    });
    let (candidate, grounds) = match lossless {
        _ if plan.import.is_some() => {
            let whole = Completeness::Quorum { disks: 1, of: 1 };
            (imported(contacts, reports, &logs)?, Some(whole))
        }
        Some((candidate, grounds)) => (candidate, Some(grounds)),
        None => (search(contacts, reports).await?, None),
    };
    let (found, accepted) = (candidate.found, plan.attestation.accept_loss_after);
    let completeness = match (grounds, &fate) {
        _ if plan.drill => {
            let ((disks, of), after) = (choice::tally(&logs, &found.log), found.log.seqno);
            Completeness::Drill { disks, of, after }
        }
        (_, Fate::Lost(successor)) => {
            let last = choice::last_kept(&logs, &found.log);
            choice::with_loss(&logs, &found.log, accepted)
                .ok_or_else(|| refusals::successor_lost(plan, successor, last))?
        }
        (Some(_), _) if accepted > Some(found.log.seqno) => {
            return Err(refusals::ends_sooner(plan, found.log.seqno));
        }
        (Some(grounds), _) => grounds,
        (None, _) => {
            successor::check_unlisted(contacts, &found.members).await?;
            choice::with_loss(&logs, &found.log, accepted)
                .ok_or_else(|| refusals::too_few(contacts, reports, &found))?
        }
    };
    let mut warnings = refusals::warnings(contacts, reports, &found.replicas);
    warnings.extend(found.warnings);
    Ok(Choice {
        holder: candidate.holder,
        holders: candidate.holders,
        log: found.log,
        end: found.end,
        replicas: found.replicas,
        completeness,
        adopts: fate.into_unopened(),
        warnings,
    })
}

/// An imported history has one member, which is no machine, and every replica offers the same.
fn imported(
    contacts: &Contacts<'_>,
    reports: &Reports,
    logs: &LogSummaries,
) -> Result<Candidate, Refusal> {
    let best = disks::best(logs).ok_or_else(|| refusals::no_ledger(contacts, reports, &[]))?;
    match &reports.answers[&best.0].trouble {
        Some(trouble) => Err(trouble.clone()),
        None => Ok(Candidate::on_disk(reports, best)),
    }
}

/// The furthest history that the anchor signed, on any disk or in the archive.
async fn search(contacts: &Contacts<'_>, reports: &Reports) -> Result<Candidate, Refusal> {
    refusals::check_nothing_is_withheld(contacts, reports)?;
    let step = Search {
        anchor: contacts.anchor(),
    };
    let mut searches = contacts.round(reports.ids(), step);
    searches.until(|_| false).await;
    let Gathered { answers, refusals } = searches.got;
    let failures = Vec::from_iter(refusals.into_values());
    if let Some(stale) = failures.iter().find(|why| why.is(Code::StaleIdentity)) {
        return Err(stale.clone());
    }
    let furthest = answers
        .iter()
        .max_by_key(|(_, found)| (found.end, found.log.last));
    let (&holder, found) =
        furthest.ok_or_else(|| refusals::no_ledger(contacts, reports, &failures))?;
    let same = answers.iter().filter(|(_, other)| other.end == found.end);
    let mut found = found.clone();
    found.warnings = refusals::of_searches(contacts, &answers, failures);
    Ok(Candidate {
        holder,
        holders: same.map(|(id, _)| *id).collect(),
        found,
    })
}
