//! Where a run that a node starts by itself differs from the operator's.
//!
//! - It seats only listed nodes that have just answered, and keeps every other as a spare.
//! - It fences the keepers first. Their signed reports are its authority with the other nodes, so a run
//!   that the keepers turn away stops no replica.
//! - It opens an earlier run's successor instead of recovering from it, for which it has no reports.
//!
//! Nobody attests anything or accepts a loss, so it is lossless or is refused.

use std::collections::BTreeMap;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{KeeperReport, MandatedFence};
use kedge_rules::keepers::unattended::{self, Candidate, FEWEST_SEATS};
use kedge_store::ReplicaId;
use kedge_trust::{Code, Signed, Silence};

use super::choose::Choice;
use super::{Action, Fenced, MOST_SETBACKS, Machine, Phase, Step, Stop, Topic, require};
use crate::outcome::names;
use crate::round::{Obstacle, Round};
use crate::seats::are_enough;
use crate::{Health, Ids, Timer, id_of};

/// What a node knows as it starts a recovery by itself.
#[derive(Clone)]
pub struct Unattended {
    pub runner: ReplicaId,
    /// Its authority with the keepers.
    pub silences: Vec<Signed<Silence>>,
    /// What came with those reports, which saves the first look at their keepers.
    pub looks: Vec<KeeperReport>,
    /// The nodes that have stopped answering it.
    pub dark: Ids,
    /// The successor's keepers, if the leader runs it to change them. Otherwise none.
    pub next_keepers: Vec<Member>,
    /// It has waited for the replicas that are away, and will go on with a majority of them if it must.
    pub makes_do: bool,
}

/// Those that have refused a step for a fault of their own, and if it `is_late`, have yet to answer.
fn failures<T>(round: &Round<T>, is_late: bool) -> Ids {
    let is_own = |why| !matches!(Obstacle::of(why), Obstacle::Outbid | Obstacle::Replaced);
    let refused = (round.refusals.iter()).filter_map(|(id, why)| is_own(why).then_some(id));
    let late = round.pending.iter().filter(|_| is_late);
    refused.chain(late).copied().collect()
}

impl Machine {
    pub(super) fn is_unattended(&self) -> bool {
        self.plan.unattended().is_some()
    }

    pub(super) fn next_keepers(&self) -> &[Member] {
        self.plan.unattended().map_or(&[], |it| &it.next_keepers)
    }

    pub(super) fn take_reported_looks(&mut self) {
        let fresh = self
            .plan
            .unattended()
            .into_iter()
            .filter(|_| self.setbacks == 0);
        let keyed = |look: &KeeperReport| (look.word.statement.report.answer.keeper, look.clone());
        (self.rounds.keeper_looks.answers).extend(fresh.flat_map(|it| &it.looks).map(keyed));
    }

    pub(super) fn look_unattended(&mut self) -> Step {
        self.has_keepers = true;
        self.find_keepers()?;
        let is_coming = |id| matches!(self.health_of(id), Health::Unheard | Health::Live);
        let is_coming = self.rounds.looks.pending.iter().any(is_coming);
        let lingered = self.linger(Timer::SlowLooks, is_coming);
        let choice = self.choose(false)?;
        let is_slow = |id: ReplicaId| {
            self.rounds.looks.pending.contains(&id)
                && matches!(self.health_of(&id), Health::Unheard | Health::Live)
        };
        let has_slow = choice.replicas.iter().map(id_of).any(is_slow);
        self.linger(Timer::SlowReplicas, has_slow).and(lingered)?;
        self.seating = self.seating_for(&choice);
        loop {
            let members = self.seats(&choice);
            let may_give_up = !self.next_keepers().is_empty() && self.has_missed_a_replica();
            require(members.is_ok() || !is_coming || may_give_up)?;
            self.seating.planned = members?;
            let found = self.find_hub(&choice, &self.seating.planned.clone());
            let has_none = !matches!(found, Ok(true));
            if has_none && self.pass_over_unreached(&choice, &self.seating.planned.clone()) {
                return Ok(Phase::Look);
            }
            // A change of keepers can wait for better links.
            let may_reseat = has_none && self.next_keepers().is_empty();
            match self.worst_linked(&choice).filter(|_| may_reseat) {
                Some(id) => _ = self.passed_over.insert(id),
                None => break found.map(drop)?,
            }
        }
        self.await_links_to_keepers(&choice)?;
        self.emit(Action::CheckCertificate);
        Ok(Phase::Check)
    }

    /// Waits to know whether each seat reaches the keepers, if another node could take its place.
    ///
    /// One seat reaches them, so the identity could open at once. The two beside it have yet to find that
    /// they are cut off, and would outvote it.
    fn await_links_to_keepers(&self, choice: &Choice) -> Step<()> {
        let is_trying = |seat| {
            self.could_release(choice, seat, true) != self.could_release(choice, seat, false)
        };
        if self.seating.ready.len() <= FEWEST_SEATS || !self.seating.planned.iter().any(is_trying) {
            return Ok(());
        }
        self.look_again_if_a_prober_is_quiet()?;
        Err(Stop::Wait)
    }

    /// Whether a replica that lives has been given its time to report, as one whose disk hangs is.
    fn has_missed_a_replica(&self) -> bool {
        self.timers.get(&Timer::SlowReplicas) == Some(&true)
    }

    fn seats(&self, choice: &Choice) -> Result<Vec<Member>, Refusal> {
        let sites = BTreeMap::from_iter(self.settings().sites);
        let candidate = |(node, is_warm): &(Member, bool)| {
            let id = Some(id_of(node)).filter(|id| !self.passed_over.contains(id))?;
            Some(Candidate {
                id,
                site: sites.get(&id)?,
                is_replica: choice.replicas.contains(node),
                is_warm: *is_warm,
            })
        };
        let mut ready = Vec::from_iter(self.seating.ready.iter().filter_map(candidate));
        // A change of keepers costs no replica its seat, while the others are enough without it.
        let mut looks = self.rounds.keeper_looks.answers.values();
        let has_lost_a_seat = (!self.passed_over.is_empty() || self.has_missed_a_replica())
            && looks.any(KeeperReport::is_in_mid_recovery);
        let makes_do = has_lost_a_seat || self.plan.unattended().is_some_and(|it| it.makes_do);
        let is_ready = |id: &ReplicaId| ready.iter().any(|it| it.id == *id);
        if !self.next_keepers().is_empty() && are_enough(&choice.replicas, is_ready) {
            return Ok(choice.replicas.clone());
        } else if !self.next_keepers().is_empty() && !makes_do {
            let away = names(choice.replicas.iter().filter(|it| !is_ready(&id_of(it))));
            let message = format!("it waits a moment for these replicas: {away}");
            return Err(Refusal::new(Code::TooFewReplicas, message));
        }
        let mut prefer = |is_fit: &dyn Fn(&Candidate) -> bool| {
            if ready.iter().filter(|it| is_fit(it)).count() >= FEWEST_SEATS {
                ready.retain(is_fit);
            }
        };
        // Such a seat could win an election, and release nothing.
        let could_release = |node| self.could_release(choice, node, true);
        prefer(&|it| self.plan.machine(&it.id).is_some_and(could_release));
        // The opening would wait for one that has yet to load the state.
        prefer(&|it| it.is_warm);
        let left = Ids::from_iter(ready.iter().filter(|it| it.is_replica).map(|it| it.id));
        let will_do = makes_do
            && unattended::may_be_seated(&choice.replicas.iter().map(id_of).collect(), &left);
        let seats = unattended::seats(&ready, self.seating.strength);
        let seats = seats.or(will_do.then(|| Vec::from_iter(left))).ok_or_else(|| {
            let is_unready = |node: &&Member| ready.iter().all(|it| it.id != id_of(node));
            let message = format!(
                "it needs three listed replicas or spares that can write, and reach each other and \
                 the keepers. These cannot: {}. Bring more back, or run a recovery by hand",
                names(self.plan.machines().filter(is_unready))
            );
            Refusal::new(Code::TooFewReplicas, message)
        })?;
        let is_seated = |node: &&Member| seats.contains(&id_of(node));
        Ok(self.plan.machines().filter(is_seated).cloned().collect())
    }

    /// The seat with the most links that are known to fail, if any has one.
    ///
    /// The replicas are cut off from the keepers, and not from the spares. They answer every look, so
    /// every run would seat them again.
    fn worst_linked(&self, choice: &Choice) -> Option<ReplicaId> {
        let seats = &self.seating.planned;
        let fails = |from, to| self.reaches(from, to) == Some(false);
        let faults = |node| {
            let mut holders = choice.holders.iter().filter_map(|id| self.plan.source(id));
            let cut = seats
                .iter()
                .filter(|it| fails(node, *it) || fails(*it, node));
            let cut = cut.count();
            let lacks_log = holders.all(|holder| fails(node, holder));
            (lacks_log, !self.could_release(choice, node, true), cut)
        };
        let faulty = (seats.iter()).filter(|node| faults(*node) != (false, false, 0));
        faulty.max_by_key(|node| faults(*node)).map(id_of)
    }

    /// Begins again without the seats that refuse their steps or hang in them, if the others will do.
    ///
    /// A spare answers every look, and its disk finishes no sync. Every run would seat it, and wait.
    pub(super) fn unless_a_seat_fails(&mut self, stop: Stop) -> Stop {
        let has_restored = match self.phase {
            _ if !self.is_unattended() || self.setbacks >= MOST_SETBACKS => return stop,
            Phase::Fence => Some(false),
            Phase::Restore(_) => None,
            Phase::Mint(..) | Phase::Install(..) => Some(true),
            _ => return stop,
        };
        let is_late = has_restored.is_some_and(|it| self.has_elapsed(Timer::SlowSeats(it)));
        if matches!(stop, Stop::Wait) && !is_late {
            return stop;
        }
        let rounds = &self.rounds;
        let failed = match self.phase {
            Phase::Fence => failures(&rounds.fences, is_late),
            Phase::Restore(_) => failures(&rounds.restores, false),
            Phase::Mint(..) => failures(&rounds.mints, is_late),
            _ => failures(&rounds.installs, is_late),
        };
        let seats = self.seating.planned.iter();
        let unfit = Vec::from_iter(seats.filter(|seat| failed.contains(&id_of(seat))));
        let passed_over = &self.passed_over | &failed;
        let ready = self.seating.ready.iter().map(|(node, _)| id_of(node));
        let rest = ready.filter(|id| !passed_over.contains(id)).collect();
        let replicas = self.plan.contacts.iter().map(id_of).collect();
        if unfit.is_empty() || !unattended::may_be_seated(&replicas, &rest) {
            return stop;
        }
        let message = format!("these could not take their seats: {}", names(unfit));
        self.passed_over = passed_over;
        Stop::Again(Refusal::new(Code::TooFewReplicas, message))
    }

    /// Waits for the keepers' fence, and stops the other nodes on their word.
    pub(super) fn await_mandate(&mut self) -> Step {
        let choice = self.choose_among_keepers(true)?;
        let reports = choice
            .kept()
            .into_iter()
            .flat_map(|kept| kept.reports.values());
        let step = MandatedFence {
            anchor: self.plan.anchor.pem().into(),
            ballot: self.sources.ballot,
            words: reports.map(|report| report.word.clone()).collect(),
        };
        self.ask(Topic::Fence, self.everyone(), step);
        // Each node takes its steps in order, so the restore can follow its fence unasked.
        if choice.adopts.is_none() {
            self.restoring_to = Some(choice.end);
            let foreseen = Fenced {
                ballot: self.sources.ballot,
                reports: self.rounds.looks.answers.clone(),
                members: self.seating.planned.clone(),
                choice,
            };
            self.prepare(&foreseen, &foreseen.members);
        }
        Ok(Phase::Fence)
    }

    /// Waits until an earlier run's successor is handed to its replicas and the keepers. If it does
    /// not open, they will report its silence in turn.
    pub(super) fn hand_on(&mut self) -> Step {
        let pending = &self.rounds.handovers.pending | &self.rounds.announcements.pending;
        self.linger(Timer::HandOver, pending.iter().any(|id| self.is_live(id)))?;
        let message = "it has finished an earlier run, whose successor has yet to open";
        Err(Refusal::new(Code::Interrupted, message).into())
    }
}
