//! The first step: whatever can be refused without stopping a service that may be healthy.

use kedge_books::{Member, Proposal};
use kedge_protocol::steps::{Look, RaiseFence};
use kedge_protocol::{DiskReport, Refusal};
use kedge_rules::admission::{dismissed_spares, may_be_seated};
use kedge_rules::approvals::{self, Subject};
use kedge_rules::fence::Ballot;
use kedge_store::ReplicaId;
use kedge_trust::Code;

use super::choose::{Choice, of_most_replicas};
use super::{Action, Ending, Machine, Phase, Step, Stop, Topic, require};
use crate::round::Obstacle;
use crate::seats::{Seating, are_enough};
use crate::{Health, Ids, Milestone, Timer, id_of};

/// The rounds by which an operator bids higher, so that a node which fences just then does not outbid him.
const LEAD_OVER_NODES: u64 = 64;

impl Machine {
    pub(super) fn begin(&mut self) {
        self.emit(Action::Begin {
            setbacks: self.setbacks,
        });
        let step = Look {
            anchor: self.plan.anchor.pem().into(),
        };
        self.ask(Topic::Look, self.everyone(), step);
        self.take_reported_looks();
    }

    pub(super) fn everyone(&self) -> Ids {
        self.plan.machines().map(id_of).collect()
    }

    pub(super) fn look(&mut self) -> Step {
        self.find_keepers()?;
        self.ask_other_sources();
        let is_hurried = self.await_looks()?;
        match self.judge() {
            Err(Stop::Refuse(_)) if self.goes_through_keepers() && self.heeds_hearsay => {
                self.heeds_hearsay = false;
                Ok(Phase::Look)
            }
            // A machine that was taken for dark may only be far away.
            Err(Stop::Refuse(why))
                if is_hurried || !self.is_dry_run || self.rounds.looks.answers.is_empty() =>
            {
                require(self.rounds.looks.pending.is_empty())?;
                Err(Stop::Refuse(why))
            }
            judged => judged,
        }
    }

    /// The searches run while the dark machines are waited for.
    fn ask_other_sources(&mut self) {
        if !self.is_last_resort() && !self.plan.is_drill() {
            return;
        }
        self.ask_mirrors();
        let expects_loss =
            self.plan.attestation.accept_loss_after.is_some() || self.plan.proposes_loss;
        if expects_loss || self.has_waited_for_disks() {
            self.start_searches();
        }
    }

    /// Returns whether it has gone on without some that are not known to be dark.
    fn await_looks(&mut self) -> Step<bool> {
        let (plan, looks) = (self.plan.clone(), &self.rounds.looks);
        let has_reported = |id: &ReplicaId| looks.answers.contains_key(id);
        let enough = of_most_replicas(&looks.answers).filter(|_| self.goes_through_keepers());
        let needs_no_more = match (enough, &plan.replicas) {
            _ if self.is_dry_run => false,
            (Some(_), Some(named)) => are_enough(named, has_reported),
            (Some(best), None) => {
                let none_to_seat = best.replicas.iter().map(id_of).all(|id| has_reported(&id));
                none_to_seat || (plan.spares.is_empty() && are_enough(&best.replicas, has_reported))
            }
            // The others are heard out before the mint.
            (None, Some(named)) => {
                (plan.floor.is_some() || self.goes_through_keepers())
                    && named.iter().all(|one| has_reported(&id_of(one)))
            }
            (None, None) => false,
        };
        if !needs_no_more {
            let (heard, has_silent) = (self.hear_out(looks), !looks.pending.is_empty());
            let may_lose = self.is_dry_run && !self.goes_through_keepers();
            let waited = self.linger(Timer::Latecomers, may_lose && has_silent);
            return heard.and(waited).map(|()| false);
        }
        let awaits = |health| (looks.pending.iter()).any(|id| self.health_of(id) == health);
        let (has_unheard, has_slow) = (awaits(Health::Unheard), awaits(Health::Live));
        let unheard = self.linger(Timer::Unheard, has_unheard);
        self.linger(Timer::SlowLooks, has_slow).and(unheard)?;
        Ok(true)
    }

    fn judge(&mut self) -> Step {
        let choice = self.choose(false)?;
        self.correct_sites();
        let unfiled_dead = self.unfiled_dead(&choice)?;
        self.seating = self.seating_for(&choice);
        self.seating.dead.extend(unfiled_dead);
        let members = match choice.adopts.as_ref().filter(|_| self.is_dry_run) {
            Some(adopted) => self.seating.seat(&self.plan, &adopted.replicas),
            None => self.seating.seat(&self.plan, &choice.replicas),
        };
        let spares = self.listed_spares();
        self.await_decisive(&choice, &spares, &members)?;
        self.check_none_removed(&choice, &members)?;
        let is_gone = |one: &&Member| {
            let is_removed = self.plan.removed.iter().any(|it| it.key == one.key);
            self.seating.dead.contains(&id_of(one))
                || (is_removed && self.plan.machine(&id_of(one)).is_none())
        };
        let mut gone = choice.replicas.iter().filter(is_gone);
        let is_disaster = self.may_list_lost_replicas(&choice)
            || gone.any(|old| members.iter().all(|one| one.key != old.key));
        // A plan places every spare that its dry run kept.
        let is_planned = |one: &Member| self.plan.places(&one.name);
        let lost = (spares.iter()).filter(|one| is_disaster && is_gone(one) && !is_planned(one));
        self.seating.lost_spares = lost.map(|one| one.key).collect();

        let grounds = (choice.completeness, &self.seating.lost_spares[..]);
        let dismissed = dismissed_spares((&choice.replicas, &spares), &members, grounds);
        let kept = spares.iter().filter(|spare| !dismissed.contains(spare));
        self.seating.kept_spares = kept.cloned().collect();
        self.seating.planned.clone_from(&members);
        self.check_running(&members)?;
        // Nobody has read that the service would shrink, so the missing get all their time.
        let shrinks = self.plan.replicas.is_none() && members.len() < choice.replicas.len();
        require(self.is_dry_run || !shrinks || self.rounds.looks.pending.is_empty())?;
        if shrinks {
            self.check_may_shrink(&choice, &members)?;
        }
        // A mirror may be the only one to know the version, or the operators, that the plan names.
        let settings = self.settings();
        let is_ahead = |it: &Proposal| it.version > settings.threshold.version;
        if self.is_dry_run
            || self.plan.approval.as_ref().is_some_and(is_ahead)
            || self.check_directory(&members).is_err()
        {
            self.await_mirrors()?;
        }
        self.check_directory(&members)?;
        self.find_vacancies()?;
        if let Some(opening) = self.resume_opening(&choice)? {
            return Ok(opening);
        }
        if !self.is_dry_run || self.plan.approval.is_some() {
            self.check_approved(&choice)?;
        }
        self.choose_new_keepers(&members)?;
        self.check_seats_are_upgraded(&members)?;
        self.abandons = self.to_fence(&choice)?;
        self.check_approvers(&choice, &members)?;

        self.find_hub(&choice, &members)?;
        self.try_choices(&choice, &members)?;
        if self.is_dry_run {
            let preview = self.preview(&choice, members);
            return Ok(self.end(Ending::Previewed(preview.into())));
        }
        // A run hands its successor over, and is killed. The rerun's fence is accepted, and lands just
        // after the election. The approval is then used up, and the service is closed.
        // One that this very run has adopted was handed to nobody, and a wait would only let it open.
        let (held, anchor) = (self.held.fingerprint(), self.plan.anchor.fingerprint());
        self.linger(Timer::Opening, self.origin() != held && anchor == held)?;
        self.emit(Action::CheckCertificate);
        Ok(Phase::Check)
    }

    /// Whether a recovery that started by itself may have made the identity. It lists the lost replicas
    /// as spares, since only operators may remove a node. Only the keepers are sure to know of it.
    fn may_list_lost_replicas(&self, choice: &Choice) -> bool {
        let kept = choice.kept();
        kept.map_or(self.has_keepers, |it| it.holder().follows_an_outage())
            && self
                .plan
                .anchor
                .minted_for()
                .is_none_or(|(_, epoch)| epoch.0 > 0)
    }

    /// The silent ones of the nodes that have joined since the operator's file was copied. Unasked, a lost
    /// one would keep its seat or its listing, and get the new key or the new payments.
    fn unfiled_dead(&mut self, choice: &Choice) -> Step<Ids> {
        let plan = self.plan.clone();
        let mut unfiled = [choice.replicas.clone(), self.listed_spares()].concat();
        unfiled.retain(|one| {
            plan.machine(&id_of(one)).is_none() && plan.removed.iter().all(|it| it.key != one.key)
        });
        if unfiled.is_empty() || plan.is_copy() {
            return Ok(Ids::new());
        }
        // A sign of life is all that is needed. Its report may never come, if its disk hangs.
        let seen = self.begin_enquiry(&unfiled, &plan.anchor, false);
        let is_pending_as =
            |id: &_, health| seen.pending.contains(id) && self.health_of(id) == health;
        let ids = || unfiled.iter().map(id_of);
        require(!ids().any(|id| is_pending_as(&id, Health::Unheard)))?;
        let is_dead = |id: &ReplicaId| {
            is_pending_as(id, Health::Dark)
                || (seen.refusals.get(id)).is_some_and(|why| Obstacle::Silent.is(why))
        };
        Ok(ids().filter(is_dead).collect())
    }

    /// Waits to learn whether machines that have shown no sign of life are dark, if that decides which of
    /// the old `spares` the new identity lists.
    fn await_decisive(&self, choice: &Choice, spares: &[Member], members: &[Member]) -> Step<()> {
        let looks = &self.rounds.looks;
        let has_reported = |one: &&Member| looks.answers.contains_key(&id_of(one));
        let loses_seat = |old: &Member| members.iter().all(|one| one.key != old.key);
        let may_lose_spares = (self.may_list_lost_replicas(choice)
            || choice.replicas.iter().any(loses_seat))
            && !spares.iter().all(|one| has_reported(&one));
        let is_unheard = |id| self.health_of(id) == Health::Unheard;
        require(!may_lose_spares || !looks.pending.iter().any(is_unheard))
    }

    pub(super) fn check(&mut self) -> Step {
        self.saved.take().ok_or(Stop::Wait)??;
        self.emit(Action::Passed(Milestone::Look));
        let fences = (self.rounds.looks.answers.values()).filter_map(|one| one.fence.as_ref());
        let kept =
            (self.rounds.keeper_looks.answers.values()).flat_map(|one| &one.word.statement.fence);
        let ballots = fences.map(|it| it.ballot).chain(kept.map(|it| it.ballot));
        self.sources.ballot =
            Ballot::above(ballots, self.plan.attempt).for_runner(self.is_unattended());
        if self.is_unattended() {
            self.fence_all_keepers();
            return Ok(Phase::Mandate);
        }
        if self.goes_through_keepers() {
            let round = &mut self.sources.ballot.round;
            *round = round.saturating_add(LEAD_OVER_NODES);
        }
        self.fence_all_keepers();
        let step = RaiseFence {
            anchor: self.plan.anchor.pem().into(),
            ballot: self.sources.ballot,
            everyone: self.plan.machines().cloned().collect(),
            verify: self.distrusts_logs,
            approval: self.plan.approval.clone(),
            abandons: Some(self.abandons.clone()),
        };
        self.ask(Topic::Fence, self.everyone(), step);
        Ok(Phase::Fence)
    }

    pub(super) fn seating_for(&self, choice: &Choice) -> Seating {
        let (looks, listed) = (&self.rounds.looks, self.settings().sites);
        // A replica of this very identity that the history has never heard of joined after its end.
        let has_joined_since = |member: &Member, report: &DiskReport| {
            let rostered = self.outlook().map(|it| &it.rostered);
            self.plan.contacts.contains(member)
                && report.details().is_some_and(|it| it.is_noted_here)
                && rostered.is_some_and(|keys| !keys.is_empty() && !keys.contains(&member.key))
        };
        let ready = self.plan.machines().filter_map(|member| {
            let report = looks.answers.get(&id_of(member))?;
            let is_unfit =
                |why| matches!(Obstacle::of(why), Obstacle::Storage | Obstacle::Replaced);
            // The keepers' directory has lost no removal, and a node may have missed a return.
            let is_kept =
                choice.kept().is_some() && listed.iter().any(|(id, _)| *id == id_of(member));
            let is_removed =
                !is_kept && (looks.answers.values()).any(|it| it.departed.contains(&member.key));
            let is_listed = choice.replicas.iter().any(|one| one.key == member.key)
                || listed.iter().any(|(id, _)| *id == id_of(member))
                || has_joined_since(member, report);
            let has_served =
                (report.details()).map_or(report.threshold.is_some(), |it| it.has_served);
            let is_fit = may_be_seated(is_listed, is_removed, has_served)
                && !report.trouble.iter().any(is_unfit);
            is_fit.then(|| (member.clone(), report.settings.is_some()))
        });
        let is_dead = |id: &ReplicaId| match (looks.answers.get(id), looks.refusals.get(id)) {
            (Some(report), _) => report.replaced_by.is_some(),
            (None, Some(why)) => Obstacle::Silent.is(why),
            (None, None) => self.health_of(id) == Health::Dark,
        };
        Seating {
            ready: ready.collect(),
            dead: self.everyone().into_iter().filter(is_dead).collect(),
            are_gone: self.are_replicas_gone(choice),
            strength: self.strength(choice),
            sole_holders: choice.sole_holders.clone(),
            ..Seating::default()
        }
    }

    /// Whether the dead replicas are given up: the operator has accepted a loss, or too few of the
    /// others have their disks.
    pub(super) fn are_replicas_gone(&self, choice: &Choice) -> bool {
        choice.is_lossy()
            || (choice.kept().is_some() && of_most_replicas(&self.rounds.looks.answers).is_none())
    }

    /// Whether any source shows that the identity has had a leader.
    pub(super) fn has_opened(&self) -> bool {
        let logs = (self.rounds.looks.answers.values()).filter_map(|it| it.log_summary.clone());
        let found = self.offers(false).into_iter().map(|(_, found)| found.log);
        let kept =
            (self.rounds.keeper_looks.answers.values()).filter_map(|it| Some(it.end()?.entry));
        (logs.chain(found).filter_map(|log| log.last).chain(kept)).any(|last| last.term.0 > 0)
    }

    /// Refuses what the replicas would, before any that knows less has been fenced.
    fn check_approved(&self, choice: &Choice) -> Result<(), Refusal> {
        let (plan, threshold) = (&self.plan, self.settings().threshold);
        let is_drill = |it: &Proposal| matches!(it.plan, kedge_books::Plan::Drill(_));
        if (plan.approval.as_ref()).is_some_and(|it| is_drill(it) != plan.is_drill()) {
            let why = "a drill's plan goes with --drill, and no other plan does";
            return Err(Refusal::new(Code::NotApproved, why));
        }
        let continued = (choice.kept()).map_or(&[][..], |it| &it.holder().continued);
        let is_for_it = |proposal: &Proposal| {
            proposal.identity == plan.anchor.fingerprint() || continued.contains(&proposal.identity)
        };
        // The plan of an earlier disaster would accept a loss from that day on.
        if let Some(proposal) = &plan.approval
            && !is_for_it(proposal)
            && (self.has_opened() || !continued.is_empty())
        {
            return Err(Refusal::new(Code::NotApproved, approvals::used(proposal)));
        }
        if threshold.needed == 1 || (plan.is_drill() && plan.approval.is_none()) {
            return Ok(());
        }
        let is_current = self.recovered.is_some();
        let check = |proposal: &Proposal| {
            if is_for_it(proposal) {
                approvals::check_version(proposal, Subject::Same, (&threshold, is_current))?;
            }
            // Only the replicas know who the operators are.
            let approval = proposal.approval();
            threshold.check_signers(&approval, &approval.signers())
        };
        let checked = (plan.approval.as_ref()).map_or_else(|| Err(threshold.unapproved()), check);
        checked.map_err(|why| Refusal::new(Code::NotApproved, why))
    }
}
