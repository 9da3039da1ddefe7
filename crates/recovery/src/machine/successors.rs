//! The identities that have followed the one being recovered: by the disks' records, by what
//! machines and mirrors have noted, and by the operator's own folder.

use std::collections::BTreeSet;

use kedge_books::Member;
use kedge_protocol::{DiskReport, Refusal, Successor};
use kedge_restore::Warning;
use kedge_rules::quorum::Quorum;
use kedge_rules::safeguards::Safeguard;
use kedge_rules::{choice, fence};
use kedge_store::ReplicaId;
use kedge_trust::{
    Anchor, Code, Completeness, Fingerprint, Lineage, Link, Pins, Receipt, RecoveryPlan, Seqno,
};

use super::choose::{Choice, Reports, log_summaries};
use super::{Machine, Step, Stop, require};
use crate::outcome::names;
use crate::round::Obstacle;
use crate::seats::are_enough;
use crate::{ancestry, id_of};

/// What has become of the successor that the disks have recorded.
pub enum Fate {
    NoneRecorded,
    /// Its recovery stopped before opening it, and it can be recovered in turn.
    Unopened(Successor),
    /// Too few of its disks answer, so it may have taken payments; or the operators abandon it.
    Lost(Successor),
}

impl Fate {
    fn link(&self) -> Option<&Link> {
        match self {
            Self::NoneRecorded => None,
            Self::Unopened(successor) | Self::Lost(successor) => link_of(successor),
        }
    }
}

pub fn link_of(successor: &Successor) -> Option<&Link> {
    successor.lineage.as_ref()?.links.last()
}

/// Where the identity that signed `link` left its parent's history.
fn parting(link: &Link) -> Seqno {
    link.claims().lost_after().unwrap_or(link.claims().last)
}

/// Whether the identity that `reports` are about has had a leader, or a descendant has.
fn show_opened(reports: &Reports) -> bool {
    let is_replaced = |one: &DiskReport| one.trouble.iter().any(|why| Obstacle::Replaced.is(why));
    (log_summaries(reports).values().filter_map(|log| log.last)).any(|last| last.term.0 > 0)
        || reports.values().any(is_replaced)
}

fn recorded_earlier(
    identity: Fingerprint,
    (last, chosen): (Seqno, &Choice),
    way_on: &str,
) -> Refusal {
    let message = format!(
        "an interrupted recovery recorded identity {identity}, which ends this one at seqno {last}, \
         and the sources reach seqno {}. {way_on}\nTo abandon it and keep what they hold, add \
         --supersede {identity}",
        chosen.seqno()
    );
    Refusal::new(Code::StaleIdentity, message)
}

impl Machine {
    /// Refuses if the recorded successor has opened.
    pub(super) fn fate(&mut self, is_fenced: bool) -> Step<Fate> {
        let (plan, reports) = (self.plan.clone(), &self.reports(is_fenced).answers);
        let fences = reports.values().filter_map(|report| report.fence.as_ref());
        // A drill ends nothing, and a record in its backup is the real service's.
        let Some(successor) = fence::adopted(fences).filter(|_| !plan.is_drill()).cloned() else {
            return Ok(Fate::NoneRecorded);
        };
        let anchor = Anchor::from_pem(successor.certificate.as_bytes()).map_err(Refusal::from)?;
        let seen = self.enquire(&successor.replicas, &anchor, is_fenced)?;
        let logs = log_summaries(&seen.answers);
        let has_opened = show_opened(&seen.answers);
        let voters = Quorum::new([successor.replicas.iter().map(id_of).collect()]);
        let may_serve = voters.may_commit(|id| logs.contains_key(id));
        if has_opened && (may_serve || !plan.supersedes.contains(&anchor.fingerprint())) {
            return Err(self.succeeded_by(&anchor, may_serve).into());
        }
        if plan.supersedes.contains(&anchor.fingerprint()) && !has_opened {
            return Ok(Fate::Lost(successor));
        }
        if !has_opened && choice::meet_every_majority(&logs, plan.attestation.disks_intact) {
            return Ok(Fate::Unopened(successor));
        }
        // A replica that turned the key away still has its disk, which is no loss to accept.
        if let Some(refusal) = seen.refused(Obstacle::TurnedAway) {
            return Err(refusal.clone().into());
        }
        match !has_opened && choice::meet_every_majority(&logs, true) {
            true if plan.attestation.accept_loss_after.is_none() => Err(self.bare(&anchor).into()),
            _ => Ok(Fate::Lost(successor)),
        }
    }

    /// Finds out whether the branch of the operator's certificate has ever opened, or behind the fence
    /// still can.
    ///
    /// A way back is killed once it has published, and the replicas that it took for lost return. Their
    /// identity is the only one that has paid, and must not be called stale for a certificate.
    pub(super) fn ask_unfinished(&mut self, is_fenced: bool) -> Step<()> {
        let plan = self.plan.clone();
        if plan.is_copy() || (is_fenced && self.unopened.is_empty()) {
            return Ok(());
        }
        let (machines, mut is_shown) = (Vec::from_iter(plan.machines().cloned()), true);
        for anchor in &plan.unfinished {
            if is_fenced {
                let before = log_summaries(&self.begin_enquiry(&[], anchor, false).answers);
                let is_due = |id| self.rounds.fences.pending.contains(id) && self.is_live(id);
                require(!before.keys().any(is_due))?;
            }
            let seen = self.enquire(&machines, anchor, is_fenced)?;
            // Only a fence keeps it from opening later.
            let mut bound = seen.answers.clone();
            bound.retain(|_, it| !is_fenced || it.fence.is_some());
            let would_show =
                choice::meet_every_majority(&log_summaries(&bound), plan.attestation.disks_intact);
            if !would_show {
                self.hear_out(&seen)?;
            }
            is_shown &= !show_opened(&seen.answers) && would_show;
        }
        let unopened = plan.unfinished.iter().filter(|_| is_shown);
        self.unopened = unopened.map(Anchor::fingerprint).collect();
        Ok(())
    }

    /// The identities that `choice` passes over, as far as any plan allows them to be fenced.
    ///
    /// A way back is killed once it has published, and is passed over. No archive has the notice. Its
    /// machines restart with its certificate, open it, and take payments beside the service.
    pub(super) fn to_fence(&self, choice: &Choice) -> Result<BTreeSet<Fingerprint>, Refusal> {
        if !Safeguard::AbandonedAreFenced.is_kept() {
            return Ok(BTreeSet::new());
        }
        if self.plan.approval.is_none() {
            return Ok(choice.abandons.clone());
        }
        if let Some(other) = self.unopened.difference(&self.plan.supersedes).next() {
            let message = format!(
                "an interrupted recovery has left identity {other}, which the plan does not \
                 abandon. Make a new plan from this folder"
            );
            return Err(Refusal::new(Code::NotApproved, message));
        }
        Ok(&choice.abandons & &self.plan.supersedes)
    }

    /// Whether `identity` begins an unfinished branch that no machine shows to have opened.
    fn may_be_unopened(&self, identity: &Fingerprint) -> bool {
        let unfinished = Vec::from_iter(self.plan.unfinished.iter().map(Anchor::fingerprint));
        let mut seen =
            (self.rounds.enquiries.iter()).filter(|(key, _)| unfinished.contains(&key.0));
        unfinished.contains(identity) && !seen.any(|(_, round)| show_opened(&round.answers))
    }

    /// Refuses to finish an earlier attempt's `successor` if it lacks what has been found since, or what
    /// the operator requires. The floor and the receipts were checked against `chosen` alone.
    ///
    /// A recovery from the archive is killed after its record. A disk returns with later payments.
    /// The rerun finishes that attempt, and drops them all.
    pub(super) fn check_not_outlived(
        &self,
        successor: &Successor,
        chosen: &Choice,
    ) -> Result<(), Refusal> {
        let Some(link) = link_of(successor) else {
            return Ok(());
        };
        let (claims, identity) = (link.claims(), link.signer().fingerprint());
        // Where an earlier release counted enough disks, a longer tail was never acknowledged.
        let found = match (claims.lost_after(), chosen.signed()) {
            (None, Some(signed)) => signed.committed.seqno,
            _ => chosen.seqno(),
        };
        let receipts = self.plan.choices.receipts.iter();
        let receipts = receipts.filter_map(|(_, it)| Some(Receipt::from_bytes(it).ok()?.size()));
        let mut required = receipts.chain(self.plan.floor.map(|it| it.seqno));
        let is_another = (chosen.forks().iter()).any(|fork| fork.end.root == claims.root);
        if found <= claims.last && required.all(|it| it <= claims.last) && !is_another {
            return Ok(());
        }
        let way_on = "Finishing it would lose what they have committed since.";
        Err(recorded_earlier(identity, (claims.last, chosen), way_on))
    }

    /// Refuses to finish an earlier attempt's `successor` if that records a loss which this run does
    /// not accept.
    pub(super) fn check_adoptable(
        &self,
        successor: &Successor,
        chosen: &Choice,
    ) -> Result<(), Refusal> {
        let Some(link) = link_of(successor) else {
            return Ok(());
        };
        let (claims, identity) = (link.claims(), link.signer().fingerprint());
        let accepted = match chosen.completeness {
            Completeness::LossAccepted { after, .. } if self.plan.proposes_loss => Some(after),
            // It has come this far with no seqno, as the run that it finishes did.
            _ if self.plan.attestation.accept_loss_after.is_none() => claims.lost_after(),
            _ => self.plan.attestation.accept_loss_after,
        };
        let unaccepted =
            (claims.lost_after()).filter(|after| accepted.is_none_or(|it| it > *after));
        unaccepted.map_or(Ok(()), |after| {
            let way_on = format!("To finish it, accept its loss with --accept-loss-after {after}.");
            Err(recorded_earlier(identity, (claims.last, chosen), &way_on))
        })
    }

    /// With a loss, a record binds only once enough of the successor's own replicas hold it. Without
    /// those no run can finish it, however many other machines are added.
    pub(super) fn check_finishable(
        &self,
        successor: &Successor,
        is_fenced: bool,
    ) -> Result<(), Refusal> {
        let answers = |id: &ReplicaId| self.reports(is_fenced).answers.contains_key(id);
        if are_enough(&successor.replicas, answers) {
            return Ok(());
        }
        let identity = Anchor::from_pem(successor.certificate.as_bytes())?.fingerprint();
        let message = format!(
            "an interrupted recovery recorded identity {identity}, which has not opened, and cannot \
             be finished without {}.\nStart them, on empty disks if need be; or, if they are gone, \
             abandon it with --supersede {identity}",
            names(
                successor
                    .replicas
                    .iter()
                    .filter(|one| !answers(&id_of(one)))
            )
        );
        Err(Refusal::new(Code::TooFewReplicas, message))
    }

    /// Each way to a later identity that a node shows, with the node's name and whether it has
    /// stopped for it. That of the recorded successor is left to its `fate`.
    fn gone_on<'a>(&'a self, fate: &'a Fate) -> impl Iterator<Item = (&'a str, &'a Lineage, bool)> {
        let mirrors = self.rounds.mirrors.answers.iter();
        let on_mirrors = mirrors.filter_map(|(id, it)| Some((id, it.lineage.as_ref()?, false)));
        let noted = self
            .rounds
            .looks
            .answers
            .iter()
            .flat_map(move |(id, report)| {
                // No command raised such a fence.
                let has_stopped = (report.fence.as_ref()).is_some_and(|it| it.ballot.round == 0);
                let onward = report.details().into_iter().flat_map(|it| &it.onward);
                // What a machine has merely installed dangles.
                let onward = onward.filter(move |it| has_stopped || it.is_vouched_for());
                let onward = onward.filter(move |it| it.links.first() != fate.link());
                onward.map(move |lineage| (id, lineage, has_stopped))
            });
        let is_other = move |first: &Link| {
            first.claims().previous == self.plan.anchor.key()
                && !(matches!(fate, Fate::Unopened(_)) && Some(first) == fate.link())
        };
        (on_mirrors.chain(noted.filter(|_| !self.plan.is_drill())))
            .filter(move |(_, lineage, _)| lineage.links.first().is_some_and(is_other))
            .map(|(id, lineage, has_stopped)| (self.plan.name(id), lineage, has_stopped))
    }

    fn is_superseded(&self, lineage: &Lineage) -> bool {
        (lineage.links.iter()).any(|it| self.plan.supersedes.contains(&it.signer().fingerprint()))
    }

    /// The successors in the operator's folder, but for the recorded one and any that never opened.
    fn published<'a>(&'a self, fate: &Fate) -> Vec<(&'a Fingerprint, Option<&'a Link>)> {
        let recorded = fate.link().map(|link| link.signer().fingerprint());
        let is_real = !self.plan.is_copy();
        let all = (self.plan.published.iter()).filter(|(it, _)| !self.unopened.contains(it));
        let others = all.filter(|(identity, _)| is_real && Some(**identity) != recorded);
        others.map(|(it, link)| (it, link.as_ref())).collect()
    }

    /// Each successor that a loss passes over, named or not, and all that were published after one.
    ///
    /// The operator takes the way back, and the lost successor's replicas return. With no notice of
    /// their own identity's end, they would reopen it.
    pub(super) fn abandoned(&self, fate: &Fate) -> BTreeSet<Fingerprint> {
        let lost = match fate {
            Fate::Lost(successor) => Anchor::from_pem(successor.certificate.as_bytes()).ok(),
            _ => None,
        };
        let published = self.published(fate).into_iter().map(|(it, _)| *it);
        let first = BTreeSet::from_iter(published.chain(lost.map(|it| it.fingerprint())));
        let parents = &self.plan.parents;
        let descends = |it: &Fingerprint| ancestry(*it, parents).any(|it| first.contains(&it));
        let later = BTreeSet::from_iter(parents.keys().copied().filter(descends));
        &first | &later
    }

    /// Refuses an identity whose successor a node has followed, unless the operators abandon that.
    pub(super) fn check_not_succeeded(&self, fate: &Fate) -> Result<(), Refusal> {
        let anchor = &self.plan.anchor;
        let mut followed = self
            .gone_on(fate)
            .filter(|(_, it, _)| !self.is_superseded(it));
        let later = followed.find_map(|(name, lineage, has_stopped)| {
            let is_sure = has_stopped || lineage.verify(anchor, &Pins::default()).is_ok();
            let later = lineage.links.last()?.signer().fingerprint();
            is_sure.then(|| (later, format!("{name} knows")))
        });
        self.check_no_later(later, None)
    }

    /// Takes account of the operator's folder in a recovery through keepers, which know nothing of a
    /// last resort that did not reach them. A machine's bare word is not asked, since it may be a thief's.
    ///
    /// The last resort opens and takes payments, and the old keepers return. A recovery through them
    /// would say that nothing is lost, and leave two services.
    pub(super) fn heed_folder(&mut self, chosen: &mut Choice, is_fenced: bool) -> Step<()> {
        // The folder may be an old copy. So a successor on the replicas' records counts too.
        if !is_fenced && !self.is_unattended() {
            match self.fate(false) {
                Err(Stop::Refuse(why)) if !why.refusal.is(Code::StaleIdentity) => {}
                Ok(Fate::Lost(successor)) => self.check_few_have_recorded(&successor, chosen)?,
                fate => _ = fate?,
            }
            if chosen.adopts.is_none() {
                self.heed_hearsay()?;
            }
        }
        self.ask_unfinished(is_fenced)?;
        let fate = (chosen.adopts.clone()).map_or(Fate::NoneRecorded, Fate::Unopened);
        let rival = self.published(&fate).first().map(|(it, _)| **it);
        self.check_no_later(None, rival)?;
        chosen.abandons.extend(&self.unopened);
        Ok(())
    }

    /// Refuses if most replicas have recorded a `successor` that may have opened out of sight.
    fn check_few_have_recorded(&self, successor: &Successor, chosen: &Choice) -> Step<()> {
        let has_it = |id: &ReplicaId| {
            let fence = (self.rounds.looks.answers.get(id)).and_then(|it| it.fence.as_ref());
            fence.is_some_and(|it| it.record.iter().any(|(_, own)| own == successor))
        };
        let identity = link_of(successor).map(|link| link.signer().fingerprint());
        let later = identity.filter(|_| chosen.voters().may_elect(has_it));
        let later = later.map(|it| (it, "most replicas have recorded".into()));
        Ok(self.check_no_later(later, None)?)
    }

    /// Whether the operators give up a successor that no keeper signed, which only a last resort can record.
    pub(super) fn abandons_a_successor(&self) -> bool {
        let fences = (self.rounds.looks.answers.values()).filter_map(|it| it.fence.as_ref());
        let recorded = fence::adopted(fences).and_then(link_of);
        let recorded = recorded.map(|link| link.signer().fingerprint());
        (self.plan.published.keys().chain(&recorded)).any(|it| self.plan.supersedes.contains(it))
    }

    /// Refuses if a named witness knows of a `later` identity, or the folder has one `published`.
    fn check_no_later(
        &self,
        later: Option<(Fingerprint, String)>,
        published: Option<Fingerprint>,
    ) -> Result<(), Refusal> {
        let (anchor, also) = match self.goes_through_keepers() {
            true => (&self.plan.anchor, " and --without-keepers"),
            false => (&self.plan.anchor, ""),
        };
        if let Some(other) = published.filter(|it| later.is_none() && self.may_be_unopened(it)) {
            let message = format!(
                "a recovery left this identity's branch for {other} and did not finish, and too few \
                 of that one's disks answer to show that it never opened. Start its replicas, on this \
                 release, and run this command again; then nothing is lost. If they are gone, add \
                 --supersede {other}{also}, which keeps this history and records a loss where the two part"
            );
            return Err(Refusal::new(Code::StaleIdentity, message));
        }
        let later = later.or(published.map(|it| (it, "the operator's folder shows".into())));
        later.map_or(Ok(()), |(later, witness)| {
            let message = format!(
                "identity {} was succeeded by {later}, as {witness}, and that may have taken \
                 payments; recover with the newest certificate",
                anchor.fingerprint()
            );
            let mut stale = Self::superseding_hint(Refusal::new(Code::StaleIdentity, message));
            stale.message += also;
            Err(stale)
        })
    }

    /// Anyone can mint a successor, so one that nobody vouches for stops nothing.
    pub(super) fn unvouched_successor(&self, fate: &Fate) -> Option<Warning> {
        let (name, lineage, _) = (self.gone_on(fate)).find(|(_, it, _)| !self.is_superseded(it))?;
        let message = format!(
            "{name} says that it has gone on to the LATER identity {}. If that is so, it may hold \
             later payments: recover with that certificate",
            lineage.links.last()?.signer().fingerprint()
        );
        Some(Warning::new(Code::StaleIdentity, message))
    }

    /// The identities that the plan abandons, and of which no node and no file of the operator's knows.
    /// An earlier plan's hash stands for the one that it may have made.
    ///
    /// The service is recovered on the spares and takes payments. That site is lost with its operator's
    /// folder, and the first replicas return. Every disk counts, and only `--supersede` tells of more.
    pub(super) fn unseen_successors(&self, fate: &Fate) -> Vec<Fingerprint> {
        let plan = &self.plan;
        let links = self.gone_on(fate).flat_map(|(_, it, _)| &it.links);
        let shown =
            BTreeSet::from_iter(links.chain(fate.link()).map(|it| it.signer().fingerprint()));
        let is_known = |it: &Fingerprint| {
            shown.contains(it)
                || plan.parents.contains_key(it)
                || plan.published.contains_key(it)
                || (plan.plans_made.get(it)).is_some_and(|made| self.would_show(made))
                || self.unreported.iter().any(|done| done.plans.contains(it))
        };
        let is_real = !plan.is_copy() && self.has_opened();
        (plan.supersedes.iter().copied())
            .filter(|it| is_real && !is_known(it))
            .collect()
    }

    /// Whether some machine that answers would have recorded the successor of `earlier`, whichever
    /// folder that was carried out from. With no loss, that takes most of the identity's own disks.
    fn would_show(&self, earlier: &RecoveryPlan) -> bool {
        let onto = Vec::from_iter(earlier.onto.iter().map(Member::from));
        let answers = |id: &ReplicaId| self.rounds.looks.answers.contains_key(id);
        earlier.accept_loss_after.is_none() || are_enough(&onto, answers)
    }

    /// Where such a successor counts as having left the history. An approved plan has settled that,
    /// and may have been made from another folder.
    pub(super) fn parting_of_unseen(&self, fate: &Fate) -> Option<Option<Seqno>> {
        let planned = |it: &Fingerprint| self.plan.plans_made.get(it)?.accept_loss_after;
        let earliest = self.unseen_successors(fate).iter().map(planned).min()?;
        match self.plan.approval {
            Some(_) => self.plan.attestation.accept_loss_after.map(Some),
            None => Some(earliest),
        }
    }

    /// Where each successor that is passed over left the history. `None` where that is not known.
    pub(super) fn partings_of_successors(&self, fate: &Fate) -> Vec<Option<Seqno>> {
        let abandoned = self
            .gone_on(fate)
            .filter(|(_, it, _)| self.is_superseded(it));
        let first = abandoned.filter_map(|(_, lineage, has_stopped)| {
            let link = lineage.links.first()?;
            let is_named = self.plan.supersedes.contains(&link.signer().fingerprint());
            let is_sure =
                has_stopped || lineage.verify(&self.plan.anchor, &Pins::default()).is_ok();
            (is_sure || (is_named && link.check_signature().is_ok())).then_some(link)
        });
        let lost = fate.link().filter(|_| matches!(fate, Fate::Lost(_)));
        let shown = Vec::from_iter(first.chain(lost));
        let is_shown = |it: &Fingerprint| shown.iter().any(|one| one.signer().fingerprint() == *it);
        let published = self
            .published(fate)
            .into_iter()
            .filter(|(it, _)| !is_shown(it));
        let links = (shown.iter().copied().map(Some)).chain(published.map(|(_, link)| link));
        links.map(|link| link.map(parting)).collect()
    }
}
