//! From the machines' reports to the history that is recovered, and the grounds for going ahead.
//!
//! This is the one judgement: a dry run prints it, and a run makes it before and behind its fence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::steps::{Found, LogEnd, Look};
use kedge_protocol::{Call, DiskReport, Refusal, Successor};
use kedge_restore::{Fork, Warning};
use kedge_rules::disks::{LogSummaries, LogSummary};
use kedge_rules::histories::SignedEnd;
use kedge_rules::quorum::Quorum;
use kedge_rules::{choice, disks};
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Checkpoint, Code, Completeness, Fingerprint, Seqno, Term};

use super::keepers::Kept;
use super::successors::{Fate, link_of};
use super::{Machine, Step, Topic};
use crate::round::{Obstacle, Round};
use crate::{Ids, Kind, id_of};

pub type Reports = BTreeMap<ReplicaId, DiskReport>;

/// The history to recover.
#[derive(Clone)]
pub struct Choice {
    pub holder: ReplicaId,
    /// Every machine that could supply this very history, the holder included.
    pub holders: Ids,
    /// Those of them that have it on their own disks, if it was searched for.
    pub sole_holders: Ids,
    pub end: LogEnd,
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
    pub basis: Basis,
}

/// How a history came to be chosen.
#[derive(Clone)]
pub enum Basis {
    Keepers(Arc<Kept>),
    /// It is the furthest that a search has found.
    Furthest(Arc<Found>),
    /// The machines were given it to import.
    Offered,
}

impl Choice {
    pub fn seqno(&self) -> Seqno {
        let LogEnd::Entry(_, seqno) = self.end;
        seqno
    }

    pub fn kept(&self) -> Option<&Arc<Kept>> {
        match &self.basis {
            Basis::Keepers(kept) => Some(kept),
            _ => None,
        }
    }

    pub fn furthest(&self) -> Option<&Found> {
        match &self.basis {
            Basis::Furthest(found) => Some(found),
            _ => None,
        }
    }

    /// What the identity signed of it, if it was searched for.
    pub fn signed(&self) -> Option<SignedEnd> {
        Some(self.furthest()?.signed)
    }

    /// The histories that conflict with it.
    pub fn forks(&self) -> &[Fork] {
        self.furthest().map_or(&[], |it| &it.forks)
    }

    /// Names it to the machine that has put it together from files, so that it is nobody's own log.
    pub fn found(&self) -> Option<Checkpoint> {
        Some(self.furthest().filter(|it| !it.is_in_memory)?.signed.end)
    }

    /// Only for a history that was searched for.
    pub fn log(&self) -> &LogSummary {
        &self.furthest().expect("it was searched for").log
    }

    pub fn voters(&self) -> Quorum {
        Quorum::new([self.replicas.iter().map(id_of).collect()])
    }

    /// Where the identity ends, and on what grounds, once any earlier attempt is finished.
    pub fn ending(&self) -> (Seqno, Completeness) {
        let adopted = self.adopts.as_ref().and_then(link_of).map(|it| it.claims());
        adopted.map_or((self.seqno(), self.completeness), |it| {
            (it.last, it.completeness)
        })
    }

    /// Whether nothing proves that it is complete.
    pub fn is_lossy(&self) -> bool {
        use Completeness::{Drill, LossAccepted};
        matches!(self.completeness, LossAccepted { .. } | Drill { .. })
    }

    /// Nothing is known of its grounds, so any loss would begin with the ledger.
    pub fn of_found(holder: ReplicaId, found: Found) -> Self {
        let (disks, of, after) = Default::default();
        Self {
            holder,
            holders: [holder].into(),
            sole_holders: Ids::new(),
            completeness: Completeness::LossAccepted { disks, of, after },
            end: LogEnd::Entry(found.log.last, found.log.seqno),
            members: found.members.clone(),
            replicas: found.replicas.clone(),
            adopts: None,
            abandons: BTreeSet::new(),
            warnings: Vec::new(),
            basis: Basis::Furthest(found.into()),
        }
    }
}

/// Whether the machine still takes entries, for all that it knows.
pub fn is_serving(report: &DiskReport) -> bool {
    report.fence.is_none() && report.log_summary.iter().any(|log| log.cleared)
}

/// The machines' logs. One that cannot be true does not count.
pub fn log_summaries(reports: &Reports) -> LogSummaries {
    let logs = (reports.iter()).filter_map(|(id, it)| Some((*id, it.log_summary.clone()?)));
    choice::plausible(logs, reports.values().map(|report| report.voted))
}

/// The report with the best log, if more than a bare majority of its replicas have their disks.
pub fn of_most_replicas(reports: &Reports) -> Option<&DiskReport> {
    Some(&reports[&choice::of_most_voters(&log_summaries(reports))?])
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
        match self.plan.kind {
            Kind::ThroughKeepers | Kind::Unattended(_) => {
                let mut chosen = self.choose_among_keepers(is_fenced)?;
                self.heed_folder(&mut chosen, is_fenced)?;
                self.learn_directory(&chosen, is_fenced)?;
                Ok(chosen)
            }
            Kind::LastResort { .. } => self.choose_as_a_last_resort(is_fenced),
            Kind::Drill => {
                let mut chosen = self.search(is_fenced)?;
                self.examine(&mut chosen, is_fenced)?;
                let logs = log_summaries(&self.reports(is_fenced).answers);
                let ((disks, of), after) =
                    (choice::tally(&logs, &chosen.log().quorum), chosen.seqno());
                chosen.completeness = Completeness::Drill { disks, of, after };
                Ok(chosen)
            }
            Kind::Import(_) => self.choose_offered(is_fenced),
        }
    }

    /// An imported history has one member, which is no machine, and all offer the same.
    fn choose_offered(&mut self, is_fenced: bool) -> Step<Choice> {
        self.fate(is_fenced)?;
        self.check_import_has_keepers()?;
        let reports = &self.reports(is_fenced).answers;
        let logs = log_summaries(reports);
        let (holder, log) = disks::best(&logs).ok_or_else(|| self.no_ledger(is_fenced))?;
        let report = &reports[&holder];
        report.trouble.clone().map_or(Ok(()), Err)?;
        let is_own = report.details().is_some_and(|it| !it.is_import);
        if is_own && log.last.is_some_and(|last| last.term > Term(0)) {
            return Err(self.not_an_import(&holder).into());
        }
        let same = logs.iter().filter(|(_, other)| other.last == log.last);
        Ok(Choice {
            holder,
            holders: same.map(|(id, _)| *id).collect(),
            sole_holders: Ids::new(),
            end: LogEnd::Entry(log.last, log.seqno),
            members: report.members.clone(),
            replicas: report.replicas.clone(),
            completeness: Completeness::Quorum { disks: 1, of: 1 },
            adopts: None,
            abandons: BTreeSet::new(),
            warnings: Vec::new(),
            basis: Basis::Offered,
        })
    }

    fn choose_as_a_last_resort(&mut self, is_fenced: bool) -> Step<Choice> {
        if !is_fenced {
            self.check_keepers_fall_short()?;
        }
        self.note_keepers_ends();
        let fate = self.fate(is_fenced)?;
        self.ask_unfinished(is_fenced)?;
        self.find_keepers_on_mirrors()?;
        let mut chosen = self.search(is_fenced)?;
        self.check_not_succeeded(&fate)?;
        chosen.warnings.extend(self.unvouched_successor(&fate));
        self.examine(&mut chosen, is_fenced)?;
        self.find_keepers_in_the_ledger()?;
        if let Fate::Unopened(successor) = &fate {
            // Nothing is asked again before a recorded successor is published.
            self.ask_listed_mirrors()?;
            self.await_mirrors()?;
            self.check_not_outlived(successor, &chosen)?;
        }
        self.check_unlisted(&chosen.members, is_fenced)?;
        self.ask_listed_mirrors()?;
        self.check_archive_is_known()?;
        self.check_compared(&chosen, is_fenced)?;
        chosen.completeness = self.accept_loss(&chosen, &fate, is_fenced)?;
        chosen.abandons = &self.abandoned(&fate) | &self.unopened;
        if let Fate::Unopened(successor) = fate {
            self.check_adoptable(&successor, &chosen)?;
            self.check_finishable(&successor, is_fenced)?;
            chosen.adopts = Some(successor);
        }
        Ok(chosen)
    }

    /// Learns the directory of a history that was searched for, and what that history lacks.
    fn examine(&mut self, chosen: &mut Choice, is_fenced: bool) -> Step<()> {
        self.learn_directory(chosen, is_fenced)?;
        self.name_replicas(chosen);
        if let Some(hole) = self.take_hole(chosen) {
            // The command then hands in the opening, and tries again.
            if self.plan.has_opening && !is_fenced {
                return Err(Refusal::new(Code::LedgerDamaged, &hole.message).into());
            }
            chosen.warnings.push(hole);
        }
        Ok(())
    }

    /// The seqno up to which `found` is known to be all that any bank was told.
    fn loss_begins_after(&self, found: &Choice, fate: &Fate, is_fenced: bool) -> Seqno {
        let logs = log_summaries(&self.reports(is_fenced).answers);
        let signed = found.signed().expect("it was searched for");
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
                .filter(|_| found.forks().is_empty()),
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
        partings.extend((found.forks().is_empty() && points.iter().any(conflicts)).then_some(None));
        let tails = (self.offers(is_fenced).into_iter())
            .filter(|(_, it)| it.is_on_disk && is_held(&it.signed.committed))
            .filter(|(_, it)| self.compared(signed.end, it.signed.end) == Some(Some(false)))
            .map(|(id, it)| (id, it.signed.committed.seqno));
        partings.extend(choice::parting_from_most(found.log(), &tails.collect()).map(Some));
        let known = |parting: Option<Seqno>| parting.unwrap_or_else(|| self.inherited());
        let partings =
            (partings.into_iter().map(known)).chain(found.forks().iter().map(|it| it.after));
        // The dry run's witness may be gone. The plan's floor ties its number to this history.
        let planned = (self.plan.approval.as_ref().and(self.plan.floor))
            .and_then(|floor| Some(self.plan.attestation.accept_loss_after?.min(floor.seqno)));
        let committed = committed
            .max(self.inherited())
            .max(planned.unwrap_or_default());
        choice::loss_begins_after(&logs, (found.log(), committed), partings)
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
        let is_moving = last < found.seqno() && lost.is_none() && found.forks().is_empty();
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
            && found.forks().is_empty()
            && self.unwilling_mirrors().is_none()
            && choice::lost_through(&logs, found.log()).is_none();
        // The last resort says that a loss is possible. The operator must see its seqno too if
        // replicas that he could yet start may hold more.
        let is_implied = plan.approval.is_none()
            && choice::meet_every_majority(&logs, plan.attestation.disks_intact);
        let is_proposed = is_implied || (self.is_dry_run && plan.proposes_loss);
        let proposed = (is_proposed && is_plain).then_some(last);
        let accepted = plan.attestation.accept_loss_after.or(proposed);
        match choice::with_loss(&logs, found.log(), lowest.min(last)..=last, accepted) {
            Some(record) => Ok(record),
            None => {
                // The refusal names the mirrors that turn the key away, and what banks claim.
                self.await_mirrors()?;
                let mut refused = self.unaccepted(found, lost, last, is_fenced);
                if let Some(unseen) = self
                    .unseen_successors(fate)
                    .first()
                    .filter(|_| found.forks().is_empty())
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
        if of_most_replicas(&round.answers).is_none() {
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
