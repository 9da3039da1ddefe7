//! From a successor that is stored on its replicas to an open service: record, publish, open.

use std::collections::BTreeSet;
use std::sync::Arc;

use kedge_books::Member;
use kedge_books::Plan::Recovery;
use kedge_protocol::steps::{AwaitArchive, AwaitLineage, AwaitOpen, Deliver, Open, Record};
use kedge_protocol::{DiskReport, Refusal, Successor};
use kedge_rules::disks::Attestation;
use kedge_rules::notice::{Served, merge};
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, BanksFollow, Code, DrillPass, Fingerprint, Lineage, Notice, Signed};

use super::choose::Choice;
use super::successors::link_of;
use super::{Action, Ending, Fenced, Machine, Phase, Step, Stop, Topic, require};
use crate::publication::{Minting, Opening};
use crate::round::Obstacle;
use crate::seats::are_enough;
use crate::{Ids, Milestone, Publication, Timer, id_of, succession};

#[derive(Clone)]
pub struct Concluding {
    pub fenced: Arc<Fenced>,
    pub successor: Successor,
    pub anchor: Anchor,
    /// `None` if it is an earlier attempt's or a bridge, which has to be recovered in turn.
    pub minted: Option<Minting>,
    /// Its last steps with its succession, if enough replicas have signed that.
    pub signed: Option<Lineage>,
}

impl Concluding {
    pub fn new(
        fenced: Arc<Fenced>,
        successor: Successor,
        minted: Option<Minting>,
    ) -> Result<Arc<Self>, Refusal> {
        Ok(Arc::new(Self {
            anchor: Anchor::from_pem(successor.certificate.as_bytes())?,
            fenced,
            successor,
            minted,
            signed: None,
        }))
    }

    fn kept_succession(&self) -> Option<Lineage> {
        self.signed
            .clone()
            .filter(|_| self.fenced.choice.kept.is_some())
    }

    fn members(&self) -> Ids {
        self.successor.replicas.iter().map(id_of).collect()
    }
}

impl Machine {
    /// Waits to learn that enough fences all stood at the same time.
    ///
    /// A fenced replica loses its disk, rejoins through the others and forgets its fence. They are
    /// fenced later. Five have answered, and yet a payment was committed after the first report.
    pub(super) fn confirm(&mut self, concluding: Arc<Concluding>) -> Step {
        let (fenced, round) = (&concluding.fenced, &mut self.rounds.confirmations);
        let restarted = round.answers.iter();
        let restarted = restarted.filter(|(id, now)| now.start != fenced.reports[id].start);
        for id in Ids::from_iter(restarted.map(|(id, _)| *id)) {
            let message = format!("{} has restarted", self.plan.name(&id));
            round.answers.remove(&id);
            (round.refusals).insert(id, Refusal::new(Code::Interrupted, message));
        }
        let step = (&self.rounds.confirmations, "confirm their fences");
        self.await_enough(step, fenced, |ids| fenced.is_final(ids))?;
        if concluding.minted.is_some() {
            self.emit(Action::Passed(Milestone::Mint));
        }
        // A drill succeeds nothing, so a real recovery that meets its machines must find no record.
        if !self.plan.drill {
            self.ask_to_record(&concluding, fenced.reports.keys().copied());
        }
        Ok(Phase::Record(concluding))
    }

    fn ask_to_record(&mut self, concluding: &Concluding, ids: impl IntoIterator<Item = ReplicaId>) {
        let fenced = &concluding.fenced;
        let signatures = Vec::from_iter(self.rounds.records.answers.values().flatten().cloned());
        for id in ids {
            let step = Record {
                ballot: fenced.ballot,
                start: fenced.reports[&id].start,
                successor: concluding.successor.clone(),
                reports: succession::signed_reports(fenced),
                signatures: signatures.clone(),
            };
            self.ask(Topic::Record, [id], step);
        }
    }

    pub(super) fn record(&mut self, concluding: Arc<Concluding>) -> Step {
        let Concluding {
            fenced, successor, ..
        } = &*concluding;
        if !self.plan.drill {
            let step = (&self.rounds.records, "record the new identity");
            self.await_enough(step, fenced, |ids| fenced.is_final(ids))?;
        }
        // In mid-change a record can be final before the new voters have signed. Their roster, or a
        // rerun, may also have fewer disks than the link claims, so that emptied ones must countersign.
        if !succession::is_settled(successor, &self.rounds.records.answers) {
            self.linger(Timer::Signatures, !self.rounds.records.pending.is_empty())?;
            if !std::mem::replace(&mut self.has_countersigned, true) {
                let unsigned = self
                    .rounds
                    .records
                    .answers
                    .iter()
                    .filter(|(_, it)| it.is_err());
                self.ask_to_record(&concluding, Ids::from_iter(unsigned.map(|(id, _)| *id)));
                self.timers.remove(&Timer::Signatures);
                return Ok(Phase::Record(concluding));
            }
            if concluding.minted.is_none() {
                self.check_no_signer_is_missed(successor)?;
            }
        }
        let signed = succession::signed(fenced, successor, &self.rounds.records.answers);
        Ok(self.begin_delivery(concluding, signed))
    }

    /// Goes on from a record that is final, with its succession if enough have `signed` that.
    pub(super) fn begin_delivery(
        &mut self,
        mut concluding: Arc<Concluding>,
        signed: Option<Lineage>,
    ) -> Phase {
        self.emit(Action::Passed(Milestone::Record));
        // Keepers show banks the way themselves, and the replicas get their word with the anchor.
        if let Some(lineage) = signed.as_ref().filter(|_| !self.goes_through_keepers()) {
            self.ask(
                Topic::Deliver,
                concluding.members(),
                Deliver(lineage.clone()),
            );
        }
        Arc::make_mut(&mut concluding).signed = signed;
        Phase::Deliver(concluding)
    }

    /// Five replicas record a successor, and two lose power. The other three may finish the recovery,
    /// but its link needs four signatures. Going on would halt every bank, where waiting need not.
    fn check_no_signer_is_missed(&self, successor: &Successor) -> Result<(), Refusal> {
        let (plan, verdicts) = (&self.plan, &self.rounds.records.answers);
        let is_approved = matches!(
            plan.approval.as_ref().map(|approved| &approved.plan),
            Some(Recovery(planned)) if planned.banks_follow == BanksFollow::Approved
        );
        let is_attested = plan.attestation != Attestation::default();
        if is_approved || is_attested || !succession::may_yet_settle(successor, verdicts) {
            return Ok(());
        }
        let rosters = successor.grounds.iter().flat_map(|it| &it.rosters);
        let missed = (rosters.flat_map(|roster| &roster.replicas))
            .filter(|one| !verdicts.contains_key(&ReplicaId::of(&one.key)));
        let names = BTreeSet::from_iter(missed.map(|one| one.name.as_str()));
        let message = format!(
            "an earlier attempt recorded a successor, which banks follow only once more replicas \
             have signed for it. There is no word from {}: start them, on empty disks if need be, \
             see that operator.toml lists them, and run the same command again.\n\
             If their machines are gone, and no disk of the others was restored or damaged, add \
             --disks-intact (with approvals, to a new plan), and hand the banks the new certificate",
            Vec::from_iter(names).join(", ")
        );
        Err(Refusal::new(Code::TooFewReplicas, message))
    }

    /// The certificate is published only once its replicas can show banks the way to it.
    pub(super) fn deliver(&mut self, mut concluding: Arc<Concluding>) -> Step {
        let (voters, round) = (Quorum::new([concluding.members()]), &self.rounds.deliveries);
        let is_kept = voters.may_commit(|id| round.answers.contains_key(id));
        require(is_kept || round.pending.is_empty())?;
        let unreported = self.done_so_far(&concluding);
        if concluding.is_a_bridge() {
            if self.plan.anchor != self.held && self.may_be_a_bridge(&concluding.fenced) {
                let message = "the replicas could not take the ledger to a format that names keepers. \
                               See that they can read their keys, and run the same command again";
                return Err(Refusal::new(Code::OpeningInvalid, message).into());
            }
            Arc::make_mut(&mut concluding).minted = None;
        }
        self.unreported = Some(unreported.clone());
        let notice = self.notice(&concluding);
        let plan = Arc::make_mut(&mut self.plan);
        plan.notices = merge(std::mem::take(&mut plan.notices), notice);
        let note = Publication {
            succession: concluding.kept_succession(),
            notices: plan.notices.clone(),
            link: link_of(&concluding.successor).cloned(),
            unreported: Some(unreported),
            opening: concluding.minted.clone().map(|minting| Opening {
                parent: self.plan.anchor.pem().into(),
                replicas: concluding.successor.replicas.clone(),
                signed: concluding.signed.clone(),
                minting,
            }),
        };
        self.emit(Action::Publish {
            note: note.into(),
            parent: self.plan.anchor.fingerprint(),
            successor: concluding.anchor.clone(),
        });
        Ok(Phase::Publish(concluding))
    }

    pub(super) fn publish(&mut self, concluding: Arc<Concluding>) -> Step {
        self.saved.take().ok_or(Stop::Wait)??;
        let identity = concluding.anchor.fingerprint();
        tracing::info!("recorded and published identity {identity}");
        self.emit(Action::Passed(Milestone::Publish));
        if concluding.minted.is_none() && self.is_unattended() {
            self.lead_keepers_on(&concluding);
            self.hand_over(&concluding, self.rounds.fences.answered());
            return Ok(Phase::HandOn);
        }
        if concluding.minted.is_none() {
            // The plan's floor lies in the parent, whose end is now fixed.
            let plan = Arc::make_mut(&mut self.plan);
            let parent = plan.anchor.clone();
            plan.move_to(concluding.anchor.clone());
            (plan.parent, plan.floor) = (Some(parent), None);
            plan.succession = concluding.kept_succession();
            (self.gap, self.has_keepers) = (None, false);
            return Ok(self.begin_again());
        }
        self.lead_keepers_on(&concluding);
        self.hand_over(&concluding, concluding.members());
        Ok(Phase::Open(concluding))
    }

    /// Goes on with the approved run or the last resort that published this identity and was killed,
    /// if it can open.
    ///
    /// The rerun would fence the identity instead. If that lands just after its first election, the
    /// approvals are used up and the service is closed.
    pub(super) fn resume_opening(&mut self, choice: &Choice) -> Step<Option<Phase>> {
        let (plan, looks) = (self.plan.clone(), self.rounds.looks.clone());
        // A plan outlasts an unattended recovery, so its run may have begun from a later identity.
        let is_rerun = plan.approval.as_ref().is_some_and(|it| {
            let hash = Fingerprint(it.plan.hash().0);
            it.identity == self.banks_anchor().fingerprint()
                || (self.unreported.iter()).any(|done| done.plans.contains(&hash))
        });
        let Some(opening) = plan.opening.clone().filter(|_| !self.is_dry_run) else {
            return Ok(None);
        };
        let may_resume = match self.may_finish_founding(&opening.minting) {
            true => is_rerun || plan.approval.is_none(),
            false => is_rerun && !choice.is_lossy(),
        };
        let own = plan.approval.as_ref().map(|it| it.approval().statement);
        let lineage = &opening.minting.lineage;
        let is_anothers = (lineage.plans.last()).is_some_and(|it| {
            lineage.opened_under(it).is_none() && Some(&it.approval.statement) != own.as_ref()
        });
        let counts = |id: &ReplicaId| {
            (looks.answers.get(id)).is_some_and(|it| it.log_summary.iter().any(|log| log.counts))
        };
        let is_stopped =
            |it: &DiskReport| it.fence.is_some() || it.details().is_some_and(|it| it.is_held);
        let mut keepers = self.rounds.keeper_looks.answers.values();
        let is_stopped = looks.answers.values().any(is_stopped)
            || keepers.any(|it| it.word.statement.fence.is_some());
        if !may_resume || is_anothers || is_stopped || !are_enough(&opening.replicas, counts) {
            return Ok(None);
        }
        self.new_keepers.clone_from(&opening.minting.founders);
        let fenced = Fenced {
            ballot: Default::default(),
            reports: looks.answers.clone(),
            choice: choice.clone(),
            members: opening.replicas.clone(),
        };
        let successor = Successor {
            certificate: plan.anchor.pem().into(),
            replicas: opening.replicas,
            lineage: Some(opening.minting.lineage.clone()),
            grounds: None,
        };
        let mut concluding = Concluding::new(fenced.into(), successor, Some(opening.minting))?;
        Arc::make_mut(&mut concluding).signed = opening.signed;
        let parent = Anchor::from_pem(opening.parent.as_bytes()).map_err(Refusal::from)?;
        (Arc::make_mut(&mut self.plan).anchor, self.rounds.fences) = (parent, looks);
        // One that has opened already no longer knows the record, and turns the anchor away.
        let (identity, members) = (plan.anchor.fingerprint(), concluding.members());
        self.ask_under(identity, Topic::Opened, members.clone(), AwaitOpen);
        // If it was handed that anchor, it has never seen the keepers' word.
        if let Some(lineage) = concluding.kept_succession() {
            self.ask(Topic::Announce, members.clone(), Deliver(lineage));
        }
        self.hand_over(&concluding, members);
        Ok(Some(Phase::Open(concluding)))
    }

    fn hand_over(&mut self, concluding: &Concluding, ids: Ids) {
        // The first to call the roll leads, and commits soonest from the site with the most seats.
        let (plan, members) = (&self.plan, &concluding.successor.replicas);
        let is_ready = |one: &&Member| {
            self.rounds.installs.answers.contains_key(&id_of(one)) && self.is_live(&id_of(one))
        };
        let seats = |one: &&Member| {
            members
                .iter()
                .filter(|it| self.count_sites([*it, *one]) == 1)
                .count()
        };
        let first = members
            .iter()
            .rev()
            .filter(is_ready)
            .max_by_key(|one| {
                let choice = &concluding.fenced.choice;
                (self.could_release(choice, one, true), seats(one))
            })
            .map(id_of);
        let notices = plan.notices.clone();
        for id in ids {
            let step = Open {
                certificate: concluding.anchor.pem().into(),
                first: Some(id) == first,
                lineage: concluding.signed.clone(),
                notices: Some(notices.clone()),
                drill_pass: self.drill_pass(concluding),
            };
            self.ask(Topic::Open, [id], step);
        }
    }

    fn drill_pass(&self, concluding: &Concluding) -> Option<Signed<DrillPass>> {
        let key = self.plan.own_key.as_ref().filter(|_| self.plan.drill)?;
        let hosts = concluding
            .successor
            .replicas
            .iter()
            .map(|it| it.key)
            .collect();
        Some(Signed::by(key, DrillPass { hosts }))
    }

    /// Only replicas that were taken for lost need one: any other recovery has fenced enough of them.
    /// A drill ends nothing, and an import leaves the service alone whose history it takes.
    fn notice(&self, concluding: &Concluding) -> Option<Served> {
        let plan = &self.plan;
        let key = (plan.own_key.as_ref()).filter(|_| !plan.drill && plan.import.is_none())?;
        let mut ended = &plan.supersedes | &concluding.fenced.choice.abandons;
        let successor = concluding.anchor.fingerprint();
        if self.unreported.as_ref().is_some_and(|it| it.loss.is_some()) {
            ended.extend([self.origin(), plan.anchor.fingerprint()]);
        }
        (!ended.is_empty()).then(|| Served {
            notice: Signed::by(key, Notice { ended, successor }),
            approval: plan.approval.clone(),
        })
    }

    /// Asks each replica that has taken its new anchor to say when it is open.
    fn await_openings(&mut self, concluding: &Concluding) {
        let handed = &self.rounds.handovers.answered() & &concluding.members();
        let fresh = Ids::from_iter(
            handed
                .into_iter()
                .filter(|id| !self.rounds.openings.was_asked(id)),
        );
        self.ask_under(
            concluding.anchor.fingerprint(),
            Topic::Opened,
            fresh,
            AwaitOpen,
        );
    }

    /// One replica that has applied an entry of the new epoch shows that a majority committed it.
    pub(super) fn open(&mut self, concluding: Arc<Concluding>) -> Step {
        self.call_founders(&concluding);
        if self.is_a_founder_restoring() {
            // A replica that lives has only tired of waiting.
            let tired = self.rounds.openings.refusals.iter();
            let tired = tired.filter(|(id, why)| why.is(Code::NoReply) && self.is_live(id));
            for id in Ids::from_iter(tired.map(|(id, _)| *id)) {
                self.rounds.openings.refusals.remove(&id);
            }
        }
        self.await_openings(&concluding);
        let (handovers, openings) = (&self.rounds.handovers, &self.rounds.openings);
        if openings.answers.is_empty() {
            // One that a rival has fenced ends the wait, since the others may then never open.
            if (handovers
                .refused(Obstacle::Outbid)
                .or(openings.refused(Obstacle::Outbid)))
            .is_some()
            {
                return Err(Refusal::superseded().into());
            }
            if handovers.pending.is_empty() && openings.pending.is_empty() {
                let failed = if handovers.answers.is_empty() {
                    handovers
                } else {
                    openings
                };
                let mut why = failed.shortfall("open");
                if !concluding.founders().is_empty() {
                    let troubles = self.founders_troubles(concluding.founders().iter());
                    why.message += &format!(".\nIt needs its new keepers too:{troubles}");
                }
                return Err(why.into());
            }
            // One that was restarting just then may be needed for the others' roll call. And with a
            // site down, nothing is acknowledged until the spares have the new anchor too.
            let (fenced, members) = (
                self.rounds.fences.answered(),
                &concluding.successor.replicas,
            );
            let spares = fenced.into_iter().filter(|id| self.plan.is_spare(id));
            let spares = Ids::from_iter(spares.filter(|id| !handovers.was_asked(id)));
            let missed = &Ids::from_iter(handovers.refusals.keys().copied()) | &spares;
            if self.sites_left(members) < self.sites_needed_after(members) {
                self.hand_over(&concluding, spares);
            }
            if !missed.is_empty() && self.has_elapsed(Timer::HandOver) {
                self.timers.remove(&Timer::HandOver);
                self.has_elapsed(Timer::HandOver);
                let back = missed.into_iter().filter(|id| self.is_live(id)).collect();
                self.hand_over(&concluding, back);
            }
            return Err(Stop::Wait);
        }
        let opened = openings.answered();
        self.emit(Action::Passed(Milestone::Open));
        let identity = concluding.anchor.fingerprint();
        let has_archive = self
            .rounds
            .fences
            .answers
            .values()
            .any(|one| one.archive.is_some());
        // Keepers hold the opening, so with them nothing waits for the archive.
        if has_archive && !self.plan.drill && !self.goes_through_keepers() {
            let installed = &self.rounds.installs.answered() | &opened;
            self.ask_under(identity, Topic::Archived, installed, AwaitArchive);
        }
        // Banks follow a loss or an attestation by its plan, whoever has signed for it.
        let link = (concluding.minted.as_ref()).and_then(|it| it.lineage.links.last());
        let needs_plan =
            concluding.signed.is_none() || link.is_some_and(|it| !it.claims().may_be_followed());
        if needs_plan || self.origin() != self.plan.anchor.fingerprint() {
            let step = AwaitLineage(self.origin());
            self.ask_under(identity, Topic::Lineage, opened, step);
        }
        Ok(Phase::Aftermath(concluding))
    }

    /// Tells the nodes that were not seated where the service has gone. Callers know only the old
    /// addresses, so those that stay behind point the way.
    fn announce(&mut self, concluding: &Concluding, lineage: &Lineage) {
        self.has_announced = true;
        let behind = &self.rounds.fences.answered() - &concluding.members();
        // One that has never served was fenced too, and could not be added if nothing led it on.
        let stands_by = |id: &&ReplicaId| {
            let is_new =
                (self.rounds.fences.answers[id].details()).is_some_and(|it| !it.has_served);
            self.is_unattended() || self.plan.is_spare(id) || (is_new && !lineage.is_vouched_for())
        };
        let (spares, replicas): (Ids, Ids) = behind.iter().partition(stands_by);
        let members = concluding.successor.replicas.clone();
        let mirrors = self
            .plan
            .mirrors
            .iter()
            .filter(|_| !self.plan.drill)
            .map(id_of)
            .collect();
        self.call_mirrors(&mirrors, Some(members));
        // A spare stays a spare, of the new identity.
        self.hand_over(concluding, spares);
        if lineage.is_vouched_for() {
            self.ask(Topic::Announce, replicas, Deliver(lineage.clone()));
        }
    }

    /// The service is open. Nothing that is waited for here can change that.
    pub(super) fn aftermath(&mut self, concluding: &Concluding) -> Step {
        self.await_openings(concluding);
        let minted = concluding
            .minted
            .as_ref()
            .expect("only its minter opens it");
        let (mut lineage, lineages) = (minted.lineage.clone(), &self.rounds.lineages);
        let vouched = concluding.signed.iter().chain(lineages.answers.values());
        vouched.for_each(|one| lineage.supplement(one));
        if !self.has_announced {
            let is_awaited =
                lineages.answers.is_empty() && lineages.pending.iter().any(|id| self.is_live(id));
            self.linger(Timer::Lineage, is_awaited)?;
            self.announce(concluding, &lineage);
        }
        let (rounds, members) = (&self.rounds, concluding.members());
        let at_work = (&rounds.handovers.pending | &rounds.openings.pending).into_iter();
        let (seated, unseated): (Ids, Ids) = at_work.partition(|id| members.contains(id));
        let any_live = |ids: &Ids| ids.iter().any(|id| self.is_live(id));
        let is_opening = any_live(&seated);
        let is_telling = any_live(&(&unseated | &rounds.announcements.pending))
            || (rounds.mirrors.pending.iter()).any(|id| rounds.mirrors.answers.contains_key(id));
        let is_archiving =
            rounds.archivings.answers.is_empty() && any_live(&rounds.archivings.pending);
        let archived = self.linger(Timer::Archive, is_archiving);
        let opening = self.linger(Timer::SlowOpenings, is_opening);
        let told = self.linger(Timer::Aftermath, is_telling);
        let of_keepers = self.await_founders(concluding)?;
        told.and(opening).and(archived)?;
        let mut outcome = self.outcome(concluding, &minted.restored, lineage);
        outcome.report.warnings.extend(of_keepers);
        Ok(self.end(Ending::Opened(outcome.into())))
    }
}
