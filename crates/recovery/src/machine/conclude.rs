//! From a successor that is stored on its replicas to an open service: record, publish, open.

use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::steps::{AwaitArchive, AwaitLineage, AwaitOpen, Deliver, Open, Record};
use kedge_protocol::{DiskReport, Refusal, Successor};
use kedge_rules::notice::{Served, merge};
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Code, DrillPass, Fingerprint, Lineage, Notice, Signed};

use super::choose::Choice;
use super::successors::link_of;
use super::{Action, Ending, Fenced, Machine, Phase, Step, Stop, Topic};
use crate::publication::{Minting, Opening};
use crate::round::Obstacle;
use crate::seats::are_enough;
use crate::{Ids, Milestone, Publication, Timer, id_of};

#[derive(Clone)]
pub struct Concluding {
    pub fenced: Arc<Fenced>,
    pub successor: Successor,
    pub anchor: Anchor,
    /// `None` if it is an earlier attempt's or a bridge, which has to be recovered in turn.
    pub minted: Option<Minting>,
    /// Its last steps with the keepers' succession, if they have signed one.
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

    fn members(&self) -> Ids {
        self.successor.replicas.iter().map(id_of).collect()
    }
}

impl Machine {
    /// Waits to learn that no fenced machine has restarted. It would refuse its record, and leave a
    /// successor that the next attempt had to finish.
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
        self.await_enough(step, fenced, |ids| fenced.is_final(ids, &Ids::new()))?;
        if concluding.minted.is_some() {
            self.emit(Action::Passed(Milestone::Mint));
        }
        // A drill succeeds nothing, so a real recovery that meets its machines must find no record.
        for (id, report) in fenced.reports.iter() {
            let step = Record {
                ballot: fenced.ballot,
                start: report.start,
                successor: concluding.successor.clone(),
                signed: Default::default(),
            };
            self.ask(Topic::Record, (!self.plan.is_drill()).then_some(*id), step);
        }
        Ok(Phase::Record(concluding))
    }

    pub(super) fn record(&mut self, concluding: Arc<Concluding>) -> Step {
        if !self.plan.is_drill() {
            let (fenced, records) = (&concluding.fenced, &self.rounds.records);
            let mut hung = records.pending.clone();
            let is_held_up = !hung.is_empty() && fenced.is_final(&records.answered(), &hung);
            if !(is_held_up && self.has_elapsed(Timer::SlowRecords)) {
                hung.clear();
            }
            let step = (&self.rounds.records, "record the new identity");
            self.await_enough(step, fenced, |ids| fenced.is_final(ids, &hung))?;
        }
        self.begin_publication(concluding, None)
    }

    /// Goes on from a record that is final, with its succession if keepers have `signed` that.
    pub(super) fn begin_publication(
        &mut self,
        mut concluding: Arc<Concluding>,
        signed: Option<Lineage>,
    ) -> Step {
        self.emit(Action::Passed(Milestone::Record));
        Arc::make_mut(&mut concluding).signed = signed;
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
            succession: concluding.signed.clone(),
            notices: plan.notices.clone(),
            link: link_of(&concluding.successor).cloned(),
            unreported: Some(unreported),
            opening: self.opening_of(&concluding),
        };
        self.emit(Action::Publish {
            note: note.into(),
            parent: self.plan.anchor.fingerprint(),
            successor: concluding.anchor.clone(),
        });
        Ok(Phase::Publish(concluding))
    }

    /// How the successor can be opened, if this run minted it, or one from this folder under the same plan.
    fn opening_of(&self, concluding: &Concluding) -> Option<Opening> {
        let plan = self.plan.approval.as_ref().map(|it| it.plan.hash());
        let drafted = (self.plan.draft.as_ref()).filter(|it| {
            it.plan == plan
                && it.minting.lineage.certificate == concluding.successor.certificate
                && concluding.anchor.keepers().is_some()
        });
        Some(Opening {
            minting: (concluding.minted.as_ref().or(drafted.map(|it| &it.minting)))?.clone(),
            parent: self.plan.anchor.pem().into(),
            replicas: concluding.successor.replicas.clone(),
            signed: concluding.signed.clone(),
        })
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
            let opening = self.opening_of(&concluding);
            // The plan's floor lies in the parent, whose end is now fixed.
            let plan = Arc::make_mut(&mut self.plan);
            plan.move_to(concluding.anchor.clone());
            (plan.floor, plan.opening) = (None, opening);
            plan.succession = concluding.signed.clone();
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
        if let Some(lineage) = concluding.signed.clone() {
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
                .filter(|it| plan.site(it) == plan.site(one))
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
        let key = self
            .plan
            .own_key
            .as_ref()
            .filter(|_| self.plan.is_drill())?;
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
        let key = (plan.own_key.as_ref()).filter(|_| !plan.is_copy())?;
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
                if !handovers.answers.is_empty() {
                    for refusal in handovers.refusals.values() {
                        why.message += &format!(".\nThe new certificate was not taken: {refusal}");
                    }
                }
                if !concluding.founders().is_empty() {
                    let troubles = self.founders_troubles(concluding.founders().iter());
                    why.message += &format!(".\nIt needs its new keepers too:{troubles}");
                }
                return Err(why.into());
            }
            // One that was restarting just then may be needed for the others' roll call.
            let missed = Ids::from_iter(handovers.refusals.keys().copied());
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
        if has_archive && !self.plan.is_drill() && !self.goes_through_keepers() {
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
            .filter(|_| !self.plan.is_drill())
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
