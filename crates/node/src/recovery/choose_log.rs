//! From the replicas' surveys to the log that is recovered, or to the reason that none may be.

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Member;
use kedge_store::ReplicaId;
use kedge_trust::{Code, Completeness};

use super::Plan;
use crate::Refusal;
use crate::protocol::DiskReport;
use crate::rules::disks::{self, Attestation, LogSummaries, LogSummary, TooFew};

pub type Surveys = BTreeMap<ReplicaId, DiskReport>;

/// The log to recover.
pub struct Choice {
    pub holder: ReplicaId,
    pub log: LogSummary,
    /// The voters of its newest membership; mid-change, of the one being changed to.
    pub replicas: Vec<Member>,
    pub completeness: Completeness,
}

pub fn log_summaries(surveys: &Surveys) -> LogSummaries {
    surveys
        .iter()
        .filter_map(|(id, survey)| Some((*id, survey.log_summary.clone()?)))
        .collect()
}

/// Whether more answers could not improve the grounds for going ahead.
pub fn is_ample(surveys: &Surveys) -> bool {
    let log_summaries = log_summaries(surveys);
    let grounds = |(_, best)| disks::completeness(&log_summaries, best, Attestation::default());
    matches!(
        disks::best(&log_summaries).map(grounds),
        Some(Ok(Completeness::Quorum { .. }))
    )
}

/// Chooses the log. `silence` says why the other replicas gave no survey.
pub fn choose(plan: &Plan, surveys: &Surveys, silence: &[Refusal]) -> Result<Choice, Refusal> {
    let trouble = |code| {
        let troubles = surveys
            .values()
            .filter_map(|survey| survey.trouble.as_ref());
        troubles
            .chain(silence)
            .find(|trouble| trouble.is(code))
            .cloned()
    };
    if let Some(stale) = trouble(Code::StaleIdentity) {
        return Err(stale);
    }
    let log_summaries = log_summaries(surveys);
    let Some((holder, log)) = disks::best(&log_summaries) else {
        // Empty disks know no identity, so any other trouble says more.
        let causes = [
            Code::LedgerDamaged,
            Code::StorageFailed,
            Code::NotAdmitted,
            Code::UnknownIdentity,
        ];
        let explained = causes.into_iter().find_map(trouble);
        return Err(explained.unwrap_or_else(|| no_ledger(plan, surveys, silence)));
    };
    let completeness = match plan.import {
        Some(_) => match &surveys[&holder].trouble {
            Some(trouble) => return Err(trouble.clone()),
            None => Completeness::Quorum { disks: 1, of: 1 },
        },
        None => disks::completeness(&log_summaries, log, plan.attestation).map_err(|found| {
            let short = too_few(plan, found, surveys, &surveys[&holder].members);
            // A replica that turned the key away still has its disk, which is no loss to accept.
            match trouble(Code::NotAdmitted) {
                Some(refusal) => Refusal {
                    message: format!("{refusal}. Until then, {short}"),
                    ..refusal
                },
                None => short,
            }
        })?,
    };
    let votes = |member: &&Member| {
        log.quorum
            .after_change()
            .contains(&ReplicaId::of(&member.key))
    };
    let replicas = surveys[&holder]
        .members
        .iter()
        .filter(votes)
        .cloned()
        .collect();
    Ok(Choice {
        holder,
        log: log.clone(),
        replicas,
        completeness,
    })
}

fn no_ledger(plan: &Plan, surveys: &Surveys, silence: &[Refusal]) -> Refusal {
    let reasons: String = silence
        .iter()
        .map(|refusal| format!(" {refusal}."))
        .collect();
    let message = format!(
        "{} replicas answered, and none holds a ledger of identity {}.{reasons} Start the replicas \
         that have their disks, or copy a backup into a data directory, and run this command again",
        surveys.len(),
        plan.anchor.fingerprint()
    );
    Refusal::new(Code::TooFewLedgers, message)
}

fn too_few(plan: &Plan, found: TooFew, surveys: &Surveys, members: &[Member]) -> Refusal {
    let TooFew {
        disks,
        of,
        bare_majority,
        last_seqno,
        lost_through,
    } = found;
    if let Some(through) = lost_through {
        let message = format!(
            "a disk holds transactions that were committed up to seqno {through}, and the service \
             went on from seqno {last_seqno} without them. Copy every data directory first; then \
             --accept-loss-after {last_seqno} reopens from the newest log, and tells the banks"
        );
        return Refusal::new(Code::TooFewLedgers, message);
    }
    let way_on = if bare_majority {
        "That is a bare majority, which is enough only if none of these disks was restored from a \
         backup or damaged. Bring another replica back, or attest to that with --disks-intact"
            .to_owned()
    } else {
        format!(
            "Later payments may have been acknowledged. Bring more replicas back; or, if the others \
             will never start again with their data, accept the loss with --accept-loss-after \
             {last_seqno}"
        )
    };
    let mismatch = plan
        .attestation
        .accept_loss_after
        .map(|given| format!(", not {given}"));
    let message = format!(
        "only {disks} of the {of} replicas' disks count ({}). The last seqno found is \
         {last_seqno}{}. {way_on}",
        absences(surveys, members),
        mismatch.unwrap_or_default()
    );
    let all_damaged = disks == 0
        && surveys
            .values()
            .any(|survey| survey.has_trouble(Code::LedgerDamaged));
    Refusal::new(
        if all_damaged {
            Code::LedgerDamaged
        } else {
            Code::TooFewLedgers
        },
        message,
    )
}

/// Why the disks of `members` do not count, with each reason given once.
fn absences(surveys: &Surveys, members: &[Member]) -> String {
    let mut names = BTreeMap::<&str, BTreeSet<&str>>::new();
    for member in members {
        let reason = match surveys.get(&ReplicaId::of(&member.key)) {
            None => "no answer",
            Some(survey) if survey.log_summary.as_ref().is_some_and(|held| held.counts) => continue,
            Some(survey) => {
                (survey.trouble.as_ref()).map_or("not caught up", |trouble| &trouble.message)
            }
        };
        names.entry(reason).or_default().insert(&member.name);
    }
    let groups = names
        .into_iter()
        .map(|(reason, names)| format!("{}: {reason}", Vec::from_iter(names).join(", ")));
    Vec::from_iter(groups).join("; ")
}
