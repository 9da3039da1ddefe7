//! From the machines' reports to the history that is recovered, and the grounds for going ahead.
//!
//! The decisions are those of [`kedge_rules::choice`]. The archive and the mirrors are waited for
//! only when the disks do not suffice, so one that hangs costs a recovery that has its disks nothing.

use std::collections::BTreeMap;

use kedge_books::Member;
use kedge_protocol::steps::{LogEnd, Look};
use kedge_protocol::{Call, DiskReport, Refusal, Successor};
use kedge_restore::{Fork, Warning};
use kedge_rules::disks::{LogSummaries, LogSummary};
use kedge_rules::histories::SignedEnd;
use kedge_rules::planned_stop::is_fence_firm;
use kedge_rules::quorum::Quorum;
use kedge_rules::{choice, disks, fence, succession};
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Checkpoint, Completeness, Seqno};

use super::{Machine, Step, Topic};
use crate::round::{Obstacle, Round};
use crate::{Ids, id_of};

pub type Reports = BTreeMap<ReplicaId, DiskReport>;

/// The history to recover.
#[derive(Clone)]
pub struct Choice {
    pub holder: ReplicaId,
    /// Every machine that could supply this very history, the holder included.
    pub holders: Ids,
    /// Those of them that have it on their own disks, if it was searched for.
    pub sole_holders: Ids,
    pub log: LogSummary,
    pub end: LogEnd,
    /// What the identity signed of it, if it was searched for.
    pub signed: Option<SignedEnd>,
    /// Whether the holder put it together from files, so that it is nobody's own log.
    pub is_in_files: bool,
    /// The histories that conflict with it.
    pub forks: Vec<Fork>,
    /// Its newest membership.
    pub members: Vec<Member>,
    /// The replicas that its directory seems to list. Only a restore can tell for sure.
    pub replicas: Vec<Member>,
    pub completeness: Completeness,
    /// An earlier attempt's successor, which must be finished instead of minting another.
    pub adopts: Option<Successor>,
    pub warnings: Vec<Warning>,
}

/// What has become of the successor that the disks have recorded.
enum Fate {
    NoneRecorded,
    /// Its recovery stopped before opening it, and it can be recovered in turn.
    Unopened(Successor),
    /// Too few of its disks answer, so it may have taken payments.
    Lost(Successor),
}

impl Choice {
    /// Names it to the machine that has found it in files.
    pub fn found(&self) -> Option<Checkpoint> {
        (self.signed.filter(|_| self.is_in_files)).map(|signed| signed.end)
    }

    /// Whether it rests on the operator's word, and not on a count of disks.
    pub fn is_lossy(&self) -> bool {
        use Completeness::{Drill, LossAccepted};
        matches!(self.completeness, LossAccepted { .. } | Drill { .. })
    }

    fn on_disk(
        reports: &Reports,
        (holder, log): (ReplicaId, &LogSummary),
        how: Completeness,
    ) -> Self {
        let is_same = |report: &DiskReport| {
            (report.log_summary.as_ref()).is_some_and(|other| other.last == log.last)
        };
        let same = reports.iter().filter(|(_, report)| is_same(report));
        Self {
            holder,
            holders: same.map(|(id, _)| *id).collect(),
            sole_holders: Ids::new(),
            log: log.clone(),
            end: LogEnd::Entry(log.last, log.seqno),
            signed: None,
            is_in_files: false,
            forks: Vec::new(),
            members: reports[&holder].members.clone(),
            replicas: reports[&holder].replicas.clone(),
            completeness: how,
            adopts: None,
            warnings: Vec::new(),
        }
    }
}

/// The machines' logs. One that cannot be true does not count.
pub fn log_summaries(reports: &Reports) -> LogSummaries {
    let adopted = fence::adopted(reports.values().filter_map(|report| report.fence.as_ref()));
    let earlier = adopted.iter().flat_map(|successor| &successor.grounds);
    let earlier = earlier
        .flat_map(|grounds| &grounds.reports)
        .map(|one| &one.statement.report);
    let logs = reports.iter().filter_map(|(id, report)| {
        let mut log = report.log_summary.clone()?;
        log.cleared |= succession::has_run_since(report.start.0, earlier.clone());
        Some((*id, log))
    });
    choice::plausible(logs, reports.values().map(|report| report.voted))
}

/// The disks that make a bare majority no bar to the old identity: see [`is_fence_firm`]. With every
/// voter fenced, an image has nobody to go on with, whoever held its token.
pub fn with_tokens_out(reports: &Reports, logs: &LogSummaries, best: &LogSummary) -> Ids {
    let counts = |id: &ReplicaId| logs.get(id).is_some_and(|log| log.counts);
    let is_fenced = |id: &ReplicaId| reports.contains_key(id);
    let is_firm = |id: &ReplicaId| is_fence_firm(reports[id].token_holder, is_fenced);
    let is_bar = best.quorum.outlasts_a_rollback(counts)
        || best.quorum.voters().iter().all(is_fenced)
        || best.quorum.may_elect(|id| counts(id) && is_firm(id));
    let weak = logs
        .keys()
        .filter(|id| !is_bar && counts(id) && !is_firm(id));
    weak.copied().collect()
}

/// The report with the best log, once more answers could not improve the grounds for going ahead.
pub fn enough_disks(reports: &Reports) -> Option<&DiskReport> {
    let (holder, grounds) = choice::lossless(&log_summaries(reports), false)?;
    matches!(grounds, Completeness::Quorum { .. }).then(|| &reports[&holder])
}

impl Machine {
    /// The looks, or the reports from behind the fence.
    pub(super) fn reports(&self, is_fenced: bool) -> &Round<DiskReport> {
        match is_fenced {
            true => &self.rounds.fences,
            false => &self.rounds.looks,
        }
    }

    /// Chooses the history, or says why none may be recovered. It asks what it needs to know, and
    /// changes nothing.
    pub(super) fn choose(&mut self, is_fenced: bool) -> Step<Choice> {
        self.check_current(is_fenced)?;
        let (plan, fate) = (self.plan.clone(), self.fate(is_fenced)?);
        let reports = &self.reports(is_fenced).answers;
        let logs = log_summaries(reports);
        if plan.import.is_some() {
            // An imported history has one member, which is no machine, and all offer the same.
            let best = disks::best(&logs).ok_or_else(|| self.no_ledger(is_fenced))?;
            reports[&best.0].trouble.clone().map_or(Ok(()), Err)?;
            let whole = Completeness::Quorum { disks: 1, of: 1 };
            return Ok(Choice::on_disk(reports, best, whole));
        }
        let lossless = choice::lossless(&logs, plan.attestation.disks_intact)
            .map(|(holder, how)| Choice::on_disk(reports, (holder, &logs[&holder]), how))
            .filter(|best| with_tokens_out(reports, &logs, &best.log).is_empty())
            .filter(|best| !self.is_outrun(reports, best));
        let (mut chosen, is_whole) = match (lossless, &fate) {
            (Some(whole), Fate::NoneRecorded | Fate::Unopened(_)) => (whole, true),
            _ => (self.search(is_fenced)?, false),
        };
        if plan.drill {
            let ((disks, of), after) = (choice::tally(&logs, &chosen.log), chosen.log.seqno);
            chosen.completeness = Completeness::Drill { disks, of, after };
        } else if !is_whole {
            self.check_unlisted(&chosen.members, is_fenced)?;
            chosen.completeness = self.accept_loss(&chosen, &fate, is_fenced)?;
        } else if plan.attestation.accept_loss_after > Some(chosen.log.seqno) {
            return Err(self.ends_sooner(chosen.log.seqno).into());
        }
        if let Fate::Unopened(successor) = fate {
            chosen.adopts = Some(successor);
        }
        Ok(chosen)
    }

    /// Whether a spare or a mirror shows a commit beyond `best`, which is no longer growing.
    ///
    /// Two disks are rolled back, and five still count. A mirror has executed the payments that
    /// they forgot. By the count alone, the link would say that nothing is lost.
    pub(super) fn is_outrun(&self, reports: &Reports, best: &Choice) -> bool {
        let is_growing = |report: &DiskReport| {
            report.fence.is_none() && report.log_summary.as_ref().is_some_and(|log| log.cleared)
        };
        let on_nodes = reports.values().filter_map(|report| report.signed_end);
        let on_mirrors = self.sources.tips.values().filter_map(|tip| tip.committed);
        let mut commits = on_nodes.map(|signed| signed.committed).chain(on_mirrors);
        !reports.values().any(is_growing) && commits.any(|point| point.seqno > best.log.seqno)
    }

    /// The record of a loss, if the operator has accepted it.
    fn accept_loss(&mut self, found: &Choice, fate: &Fate, is_fenced: bool) -> Step<Completeness> {
        let (plan, reports) = (&self.plan, &self.reports(is_fenced).answers);
        let logs = log_summaries(reports);
        let lost = match fate {
            Fate::Lost(successor) => Some(successor),
            Fate::NoneRecorded | Fate::Unopened(_) => None,
        };
        let partings = (found.forks.iter().map(|fork| fork.after)).chain(lost.and_then(parting));
        let last = choice::last_kept(
            &logs,
            &found.log,
            partings.chain(self.partings_on_mirrors()),
        );
        let lowest = match found.signed {
            _ if plan.approval.is_some() && plan.floor.is_some() => Seqno(0),
            // A leader that has lost its majority may still be adding to its log.
            Some(signed) if reports.values().any(|one| one.settings.is_some()) => {
                let known = logs.values().map(|log| log.committed);
                known.fold(signed.committed.seqno, Seqno::max)
            }
            _ => last,
        };
        // The refusal has more to tell where there is another way on, or where more is known to be lost.
        let is_plain = lost.is_none()
            && last == found.log.seqno
            && found.forks.is_empty()
            && choice::lossless(&logs, true).is_none()
            && choice::lost_through(&logs, &found.log).is_none();
        let proposed = (self.is_dry_run && plan.proposes_loss && is_plain).then_some(last);
        let accepted = plan.attestation.accept_loss_after.or(proposed);
        choice::with_loss(&logs, &found.log, lowest.min(last)..=last, accepted)
            .ok_or_else(|| self.too_few(found, lost, last, is_fenced).into())
    }

    /// Refuses if the recorded successor has opened.
    fn fate(&mut self, is_fenced: bool) -> Step<Fate> {
        let (plan, reports) = (self.plan.clone(), &self.reports(is_fenced).answers);
        let fences = reports.values().filter_map(|report| report.fence.as_ref());
        // A drill ends nothing, and a record in its backup is the real service's.
        let Some(successor) = fence::adopted(fences).filter(|_| !plan.drill).cloned() else {
            return Ok(Fate::NoneRecorded);
        };
        let anchor = Anchor::from_pem(successor.certificate.as_bytes()).map_err(Refusal::from)?;
        let seen = self.enquire(&successor.replicas, &anchor, is_fenced)?;
        let logs = log_summaries(&seen.answers);
        let is_replaced =
            |one: &DiskReport| one.trouble.iter().any(|why| Obstacle::Replaced.is(why));
        let has_opened = (logs.values().filter_map(|log| log.last)).any(|last| last.term.0 > 0)
            || seen.answers.values().any(is_replaced);
        let voters = Quorum::new([successor.replicas.iter().map(id_of).collect()]);
        let may_serve = voters.may_commit(|id| logs.contains_key(id));
        if has_opened && (may_serve || !plan.supersedes.contains(&anchor.fingerprint())) {
            return Err(self.succeeded_by(&anchor, may_serve).into());
        }
        if !has_opened && choice::lossless(&logs, plan.attestation.disks_intact).is_some() {
            return Ok(Fate::Unopened(successor));
        }
        // A replica that turned the key away still has its disk, which is no loss to accept.
        if let Some(refusal) = seen.refused(Obstacle::TurnedAway) {
            return Err(refusal.clone().into());
        }
        match !has_opened && choice::lossless(&logs, true).is_some() {
            true if plan.attestation.accept_loss_after.is_none() => Err(self.bare(&anchor).into()),
            _ => Ok(Fate::Lost(successor)),
        }
    }

    /// Refuses to go on without those of `members` that are running, but are not listed.
    ///
    /// An operator practises on spare machines, with a backup. It names the real replicas, which are
    /// healthy. Stopping them would end the service, and passing over them would fork it.
    fn check_unlisted(&mut self, members: &[Member], is_fenced: bool) -> Step<()> {
        let plan = self.plan.clone();
        let is_unlisted = |member: &&Member| plan.machine(&id_of(member)).is_none();
        let mut unlisted = Vec::from_iter(members.iter().filter(is_unlisted).cloned());
        let seen = self.enquire(&unlisted, &plan.anchor, is_fenced)?;
        unlisted.retain(|member| match seen.refusals.get(&id_of(member)) {
            Some(refusal) => !Obstacle::Silent.is(refusal),
            None => seen.answers.contains_key(&id_of(member)),
        });
        match unlisted.is_empty() {
            true => Ok(()),
            false => Err(Self::running_unlisted(&unlisted).into()),
        }
    }

    /// Looks at nodes that need not be listed, since a look changes nothing.
    fn enquire(
        &mut self,
        members: &[Member],
        anchor: &Anchor,
        is_fenced: bool,
    ) -> Step<Round<DiskReport>> {
        let (identity, key) = (anchor.fingerprint(), (anchor.fingerprint(), is_fenced));
        self.rounds.enquiries.entry(key).or_default();
        for member in members {
            if !self.rounds.enquiries[&key].was_asked(&id_of(member)) {
                let look = Look {
                    anchor: anchor.pem().into(),
                };
                let call = Call::Recovery(identity, Box::new(look.into()));
                let topic = Topic::Enquire(identity, is_fenced);
                self.call(topic, &self.plan.corrected(member), call);
            }
        }
        let round = &self.rounds.enquiries[&key];
        if enough_disks(&round.answers).is_none() {
            self.hear_out(round)?;
        }
        Ok(round.clone())
    }
}

/// Where `successor` left its parent's history.
fn parting(successor: &Successor) -> Option<Seqno> {
    let link = successor.lineage.as_ref()?.links.last()?.claims();
    Some(link.lost_after().unwrap_or(link.last))
}
