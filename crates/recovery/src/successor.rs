//! Whether the service lives on somewhere else: under a successor that an earlier recovery
//! recorded, or on replicas that the operator's file does not list. Nothing here changes anything.

use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::Look;
use kedge_protocol::{DiskReport, Request, Successor};
use kedge_rules::fence;
use kedge_tasks::gather;
use kedge_trust::{Anchor, Code};

use super::contacts::{Contacts, id_of};
use super::reports::{Reports, ample, log_summaries};

/// What has become of the successor that the disks have recorded.
pub enum Fate {
    NoneRecorded,
    /// Its recovery stopped before opening it.
    Unopened(Successor),
    /// None of its disks answers, so it may have taken payments.
    Lost(Successor),
}

impl Fate {
    pub fn into_unopened(self) -> Option<Successor> {
        match self {
            Self::Unopened(successor) => Some(successor),
            Self::NoneRecorded | Self::Lost(_) => None,
        }
    }
}

/// Refuses if the successor has opened.
pub async fn fate(contacts: &Contacts<'_>, reports: &Reports) -> Result<Fate, Refusal> {
    let fences = (reports.answers.values()).filter_map(|report| report.fence.as_ref());
    // A drill ends nothing, and a record in its backup is the real service's.
    let Some(successor) = fence::adopted(fences).filter(|_| !contacts.plan.drill) else {
        return Ok(Fate::NoneRecorded);
    };
    let anchor = Anchor::from_pem(successor.certificate.as_bytes())?;
    let seen = look_at(contacts, &successor.replicas, &anchor).await;
    let logs = log_summaries(&seen.answers);
    let is_stale = |report: &DiskReport| report.has_trouble(Code::StaleIdentity);
    let has_opened = (logs.values().filter_map(|log| log.last)).any(|last| last.term.0 > 0);
    if has_opened || seen.answers.values().any(is_stale) {
        let message = format!(
            "identity {} was succeeded by {}, which has opened; recover with the newest certificate",
            contacts.plan.anchor.fingerprint(),
            anchor.fingerprint()
        );
        return Err(Refusal::new(Code::StaleIdentity, message));
    }
    if !logs.is_empty() {
        return Ok(Fate::Unopened(successor.clone()));
    }
    // A replica that turned the key away still has its disk, which is no loss to accept.
    match seen.refusals.values().find(|why| why.is(Code::NotAdmitted)) {
        Some(refusal) => Err(refusal.clone()),
        None => Ok(Fate::Lost(successor.clone())),
    }
}

/// Refuses to go on without those of `members` that are running, but are not listed.
///
/// An operator practises on spare machines, with a backup. It names the real replicas, which are
/// healthy. Stopping them would end the service, and passing over them would fork it.
pub async fn check_unlisted(contacts: &Contacts<'_>, members: &[Member]) -> Result<(), Refusal> {
    let is_unlisted = |member: &&Member| !contacts.listed().contains_key(&id_of(member));
    let unlisted = Vec::from_iter(members.iter().filter(is_unlisted).cloned());
    let seen = look_at(contacts, &unlisted, &contacts.plan.anchor).await;
    let is_running = |member: &&Member| match seen.refusals.get(&id_of(member)) {
        Some(refusal) => !refusal.is_silence(),
        None => seen.answers.contains_key(&id_of(member)),
    };
    let describe =
        |member: &Member| format!("{} ({}, key {})", member.name, member.url, member.key);
    let running = Vec::from_iter(unlisted.iter().filter(is_running).map(describe));
    if running.is_empty() {
        return Ok(());
    }
    let message = format!(
        "the ledger's replicas {} are running, and the operator's file does not list them, so \
         nothing was changed. To practise beside them, add --drill. To end their service and \
         recover it, add their [[replicas]] tables to the file",
        running.join(", ")
    );
    Err(Refusal::new(Code::UnknownNode, message))
}

async fn look_at(contacts: &Contacts<'_>, members: &[Member], anchor: &Anchor) -> Reports {
    let look = Look {
        anchor: anchor.pem().into(),
    };
    let look = look.under(anchor.fingerprint());
    let asked = Vec::from_iter(members.iter().map(|member| contacts.enquire(member, &look)));
    let is_ample = |reports: &_| ample(reports).is_some();
    gather(asked, is_ample, Duration::ZERO).await
}
