//! From the machines' reports to the history that is recovered, and the grounds for going ahead.
//!
//! This is the one judgement: a dry run prints it, and a run makes it before and behind its fence.
//! The decisions are those of [`kedge_rules::choice`]. A recovery that has its disks waits for the
//! archive only before its fence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::steps::{Found, LogEnd, Look};
use kedge_protocol::{Call, DiskReport, Refusal, Successor};
use kedge_restore::{Fork, Warning};
use kedge_rules::disks::{LogSummaries, LogSummary};
use kedge_rules::histories::SignedEnd;
use kedge_rules::marks::Marks;
use kedge_rules::planned_stop::is_fence_firm;
use kedge_rules::{choice, disks, fence, succession};
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Checkpoint, Code, Completeness, Fingerprint, Seqno};

use super::keepers::Kept;
use super::successors::{Fate, link_of};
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
    /// The later identities that it leaves behind.
    pub abandons: BTreeSet<Fingerprint>,
    pub warnings: Vec<Warning>,
    /// Set if it is the keepers'.
    pub kept: Option<Arc<Kept>>,
}

impl Choice {
    /// Names it to the machine that has found it in files.
    pub fn found(&self) -> Option<Checkpoint> {
        (self.signed.filter(|_| self.is_in_files)).map(|signed| signed.end)
    }

    /// Where the identity ends, and on what grounds, once any earlier attempt is finished.
    pub fn ending(&self) -> (Seqno, Completeness) {
        let adopted = self.adopts.as_ref().and_then(link_of).map(|it| it.claims());
        adopted.map_or((self.log.seqno, self.completeness), |it| {
            (it.last, it.completeness)
        })
    }

    /// Whether it rests on the operator's word, and not on a count of disks.
    pub fn is_lossy(&self) -> bool {
        use Completeness::{Drill, LossAccepted};
        matches!(self.completeness, LossAccepted { .. } | Drill { .. })
    }

    /// Its grounds are left for the caller to fill in.
    pub fn of_found(holder: ReplicaId, found: Found) -> Self {
        Self {
            holder,
            holders: [holder].into(),
            sole_holders: Ids::new(),
            completeness: Completeness::Quorum { disks: 0, of: 0 },
            end: LogEnd::Entry(found.log.last, found.log.seqno),
            log: found.log,
            signed: Some(found.signed),
            is_in_files: !found.is_in_memory,
            forks: found.forks,
            members: found.members,
            replicas: found.replicas,
            adopts: None,
            abandons: BTreeSet::new(),
            warnings: Vec::new(),
            kept: None,
        }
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
            abandons: BTreeSet::new(),
            warnings: Vec::new(),
            kept: None,
        }
    }
}

/// Whether the machine still takes entries, for all that it knows.
pub fn is_serving(report: &DiskReport) -> bool {
    report.fence.is_none() && report.log_summary.iter().any(|log| log.cleared)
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

/// Whether nothing beyond `best` can have been committed by the disks that were rolled back, together
/// with those that do not count. It is the roll call's rule.
pub fn keeps_pledges(reports: &Reports, logs: &LogSummaries, best: &LogSummary) -> bool {
    let broken = (reports.iter())
        .filter_map(|(id, report)| Some((*id, None, report.details()?.broken_pledge?)));
    Marks::of(broken).admit(best, |id| logs.get(id).is_some_and(|log| log.counts))
}

/// The report with the best log, once more answers could not improve the grounds for going ahead.
pub fn enough_disks(reports: &Reports) -> Option<&DiskReport> {
    let logs = log_summaries(reports);
    let (holder, grounds) = choice::lossless(&logs, false)?;
    let is_quorum = matches!(grounds, Completeness::Quorum { .. });
    (is_quorum && keeps_pledges(reports, &logs, &logs[&holder])).then(|| &reports[&holder])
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
        if self.goes_through_keepers() {
            let mut chosen = self.choose_among_keepers(is_fenced)?;
            self.heed_folder(&mut chosen, is_fenced)?;
            self.learn_directory(&chosen, is_fenced)?;
            return Ok(chosen);
        }
        if self.is_last_resort() {
            if !is_fenced {
                self.check_keepers_fall_short()?;
            }
            self.note_keepers_ends();
        }
        let (plan, fate) = (self.plan.clone(), self.fate(is_fenced)?);
        self.ask_unfinished(is_fenced)?;
        let reports = &self.reports(is_fenced).answers;
        let logs = log_summaries(reports);
        if plan.import.is_some() {
            self.check_opens_with_keepers()?;
            // An imported history has one member, which is no machine, and all offer the same.
            let best = disks::best(&logs).ok_or_else(|| self.no_ledger(is_fenced))?;
            reports[&best.0].trouble.clone().map_or(Ok(()), Err)?;
            let is_own = reports[&best.0].details().is_some_and(|it| !it.is_import);
            if is_own && best.1.last.is_some_and(|last| last.term.0 > 0) {
                return Err(self.not_an_import(&best.0).into());
            }
            let whole = Completeness::Quorum { disks: 1, of: 1 };
            return Ok(Choice::on_disk(reports, best, whole));
        }
        // The keepers may have held more than any disk, or chosen a successor of their own.
        let counted = choice::lossless(&logs, plan.attestation.disks_intact)
            .filter(|_| !self.is_last_resort())
            .map(|(holder, how)| Choice::on_disk(reports, (holder, &logs[&holder]), how))
            .filter(|best| with_tokens_out(reports, &logs, &best.log).is_empty())
            .filter(|best| keeps_pledges(reports, &logs, &best.log));
        let whole = match counted {
            Some(best) => self.is_whole(&best, &fate, is_fenced)?.then_some(best),
            None => None,
        };
        let is_whole = whole.is_some();
        if !is_whole {
            self.find_keepers_on_mirrors()?;
        }
        let mut chosen = whole.map_or_else(|| self.search(is_fenced), Ok)?;
        self.check_not_succeeded(&fate, is_whole)?;
        chosen.warnings.extend(self.unvouched_successor(&fate));
        if is_whole {
            chosen.warnings.extend(self.archive_warnings(&chosen.log));
        }
        self.learn_directory(&chosen, is_fenced)?;
        self.name_replicas(&mut chosen)?;
        self.check_no_keeper_is_unfiled()?;
        self.check_opens_with_keepers()?;
        if let Some(hole) = self.take_hole(&mut chosen) {
            // The command then hands in the opening, and tries again.
            if plan.has_opening && !is_fenced {
                return Err(Refusal::new(Code::LedgerDamaged, &hole.message).into());
            }
            if chosen.signed.is_some() && !is_fenced {
                self.ask_listed_mirrors()?;
                self.fill_hole(&chosen)?;
            }
            chosen.warnings.push(hole);
        }
        if let Fate::Unopened(successor) = &fate {
            // Nothing is asked again before a recorded successor is published.
            self.ask_listed_mirrors()?;
            self.await_mirrors()?;
            self.check_not_outlived(successor, &chosen)?;
        }
        if plan.drill {
            let ((disks, of), after) = (choice::tally(&logs, &chosen.log), chosen.log.seqno);
            chosen.completeness = Completeness::Drill { disks, of, after };
        } else if !is_whole {
            self.check_unlisted(&chosen.members, is_fenced)?;
            self.ask_listed_mirrors()?;
            self.check_archive_is_known()?;
            self.check_compared(&chosen, is_fenced)?;
            chosen.completeness = self.accept_loss(&chosen, &fate, is_fenced)?;
            chosen.abandons = self.abandoned(&fate);
        } else if plan.attestation.accept_loss_after > Some(chosen.log.seqno) {
            return Err(self.ends_sooner(chosen.log.seqno).into());
        }
        chosen.abandons.extend(&self.unopened);
        if let Fate::Unopened(successor) = fate {
            self.check_adoptable(&successor, &chosen)?;
            if !is_whole {
                self.check_finishable(&successor, is_fenced)?;
            }
            chosen.adopts = Some(successor);
        }
        Ok(chosen)
    }

    /// Whether nothing shows that `best`, which enough disks vouch for, lacks an acknowledged payment.
    fn is_whole(&mut self, best: &Choice, fate: &Fate, is_fenced: bool) -> Step<bool> {
        if matches!(fate, Fate::Lost(_)) || self.forgoes_archive(&best.log, is_fenced) {
            return Ok(false);
        }
        if !is_fenced {
            self.await_archives(&best.log)?;
        }
        if !self.is_borne_out(best, is_fenced)? {
            return Ok(false);
        }
        self.check_not_succeeded(fate, true)?;
        if !self.partings_of_successors(fate).is_empty() || self.parting_of_unseen(fate).is_some() {
            return Ok(false);
        }
        self.check_no_successor_is_archived()?;
        let is_in_doubt = self.suspects_successor(fate) || self.has_archived_fork();
        let has_unloaded = !self.unloaded_keepers().is_empty();
        if !is_in_doubt && !has_unloaded {
            return Ok(true);
        }
        let found = self.search(is_fenced)?;
        Ok(found.forks.is_empty() && !(has_unloaded && found.log.seqno > best.log.seqno))
    }

    /// The seqno up to which `found` is known to be all that any bank was told.
    fn loss_begins_after(&self, found: &Choice, fate: &Fate, is_fenced: bool) -> Seqno {
        let logs = log_summaries(&self.reports(is_fenced).answers);
        let signed = found.signed.expect("it was searched for");
        let is_held = |point: &Checkpoint| self.compared(signed.end, *point) == Some(Some(true));
        let offers = self.offers(is_fenced).into_iter().map(|(_, offer)| offer);
        let on_nodes =
            (offers.filter(|offer| is_held(&offer.signed.end))).map(|it| match it.is_in_memory {
                true => it.log.committed.max(it.signed.committed.seqno),
                false => it.signed.committed.seqno,
            });
        let mut points = self.witnessed(is_fenced);
        points.extend(self.stranded_ends());
        let shown = points.iter().filter(|it| is_held(it)).map(|it| it.seqno);
        // Only what is committed is uploaded. If that is another history, it is among the forks.
        let searches = self.rounds.searches.answers.values();
        let shown = shown.chain(searches.filter_map(|it| {
            let end = it.found.as_ref().ok()?.signed.end;
            let archived = *it.archived.as_ref()?.as_ref().ok()?;
            is_held(&end).then_some(archived.min(end.seqno))
        }));
        let committed = on_nodes
            .chain(shown)
            .fold(signed.committed.seqno, Seqno::max);

        let mut partings = self.partings_of_successors(fate);
        // A successor that the archive shows is among the forks.
        partings.extend(
            self.parting_of_unseen(fate)
                .filter(|_| found.forks.is_empty()),
        );
        partings.extend(self.uncompared(found, is_fenced).map(|_| None));
        // A witness has another root, and no source can supply the history that leads to it.
        // An election explains a mark that differs only from the tail, as after a deposed leader.
        let is_marked = |point: &Checkpoint| self.marked(is_fenced).any(|(_, it)| it == *point);
        let conflicts = |point: &Checkpoint| {
            point.seqno
                <= if is_marked(point) {
                    committed
                } else {
                    signed.end.seqno
                }
                && self.compared(signed.end, *point) == Some(Some(false))
        };
        partings.extend((found.forks.is_empty() && points.iter().any(conflicts)).then_some(None));
        let known = |parting: Option<Seqno>| parting.unwrap_or_else(|| self.inherited());
        let partings =
            (partings.into_iter().map(known)).chain(found.forks.iter().map(|it| it.after));
        // The dry run's witness may be gone. The plan's floor ties its number to this history.
        let planned = (self.plan.approval.as_ref().and(self.plan.floor))
            .and_then(|floor| Some(self.plan.attestation.accept_loss_after?.min(floor.seqno)));
        let committed = committed
            .max(self.inherited())
            .max(planned.unwrap_or_default());
        choice::loss_begins_after(&logs, (&found.log, committed), partings)
    }

    /// The record of a loss, if the operator has accepted it.
    fn accept_loss(&mut self, found: &Choice, fate: &Fate, is_fenced: bool) -> Step<Completeness> {
        let (plan, reports) = (&self.plan, &self.reports(is_fenced).answers);
        let (logs, last) = (
            log_summaries(reports),
            self.loss_begins_after(found, fate, is_fenced),
        );
        let (lost, adopted) = match fate {
            Fate::Lost(successor) => (Some(successor), None),
            Fate::Unopened(successor) => (None, link_of(successor)),
            Fate::NoneRecorded => (None, None),
        };
        // A number that is too low may be a slip, unless more can have come to light since it was named.
        let is_moving = last < found.log.seqno && lost.is_none() && found.forks.is_empty();
        let is_rerun = self.follows_a_last_resort() && !self.have_banks_come();
        let lowest = match is_fenced
            || is_moving
            || is_rerun
            || (plan.approval.is_some() && plan.floor.is_some())
        {
            true => Seqno(0),
            false => (adopted.and_then(|it| it.claims().lost_after())).unwrap_or(last),
        };
        // The refusal has more to tell where there is another way on, or where more is known to be lost.
        let is_plain = lost.is_none()
            && self.partings_of_successors(fate).is_empty()
            && found.forks.is_empty()
            && self.unwilling_mirrors().is_none()
            && (self.is_last_resort() || choice::lossless(&logs, true).is_none())
            && choice::lost_through(&logs, &found.log).is_none();
        // The last resort says that a loss is possible. The operator must see its seqno too if
        // replicas that he could yet start may hold more.
        let is_implied = self.is_last_resort()
            && plan.approval.is_none()
            && choice::lossless(&logs, plan.attestation.disks_intact).is_some();
        let is_proposed = is_implied || (self.is_dry_run && plan.proposes_loss);
        let proposed = (is_proposed && is_plain).then_some(last);
        let accepted = plan.attestation.accept_loss_after.or(proposed);
        match choice::with_loss(&logs, &found.log, lowest.min(last)..=last, accepted) {
            Some(record) => Ok(record),
            None => {
                // The plan's number may rest on a mirror's commit point.
                self.await_mirrors()?;
                let mut refused = self.too_few(found, lost, last, is_fenced);
                if let Some(unseen) = self
                    .unseen_successors(fate)
                    .first()
                    .filter(|_| found.forks.is_empty())
                {
                    refused.refusal.message = format!(
                        "--supersede names {unseen}, which no source shows, and which is no plan that \
                         is known never to have run. So it counts as a successor that took payments.\n{}",
                        refused.refusal.message
                    );
                }
                Err(refused.into())
            }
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
    pub(super) fn enquire(
        &mut self,
        members: &[Member],
        anchor: &Anchor,
        is_fenced: bool,
    ) -> Step<Round<DiskReport>> {
        let round = self.begin_enquiry(members, anchor, is_fenced);
        if enough_disks(&round.answers).is_none() {
            self.hear_out(&round)?;
        }
        Ok(round)
    }

    /// The same, as far as they have answered.
    pub(super) fn begin_enquiry(
        &mut self,
        members: &[Member],
        anchor: &Anchor,
        is_fenced: bool,
    ) -> Round<DiskReport> {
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
        self.rounds.enquiries[&key].clone()
    }
}
