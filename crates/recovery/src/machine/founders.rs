//! The keepers that the last resort or an import brings in: leading them to the new identity, and
//! waiting until they hold its history.
//!
//! Invariant: the command reports no success until a majority of them holds all that the replicas do.
//! The operator would otherwise give up the old disks, and the next disaster would take the history.

use kedge_books::{Change, Member};
use kedge_protocol::steps::{AskLacking, Enlist, Enlisted, KeeperLook, Lacking};
use kedge_protocol::{Call, RecoveryStep, Refusal};
use kedge_restore::Warning;
use kedge_store::ReplicaId;
use kedge_trust::{Code, KeeperList, Term, majority};

use super::conclude::Concluding;
use super::{Action, Fenced, Machine, Step, Ticket, Topic, require};
use crate::outcome::names;
use crate::round::Obstacle;
use crate::seats::are_enough;
use crate::{Health, Ids, Kind, Timer, id_of};

impl Concluding {
    pub fn founders(&self) -> &[Member] {
        self.minted.as_ref().map_or(&[], |it| &it.founders)
    }

    /// Whether its ledger's format could not name the new keepers, so that it must be recovered in turn.
    pub fn is_a_bridge(&self) -> bool {
        !self.founders().is_empty() && self.anchor.keepers().is_none()
    }
}

impl Machine {
    /// The changes that the command adds to the opening.
    pub(super) fn own_changes(&self) -> Vec<Change> {
        let keepers = self.new_keepers.iter().cloned().map(Change::AddKeeper);
        match &self.plan.kind {
            Kind::Import(changes) => changes.clone(),
            _ => keepers.collect(),
        }
    }

    pub(super) fn founders(&self) -> Vec<Member> {
        let keeper = |change| match change {
            Change::AddKeeper(keeper) => Some(keeper),
            _ => None,
        };
        self.own_changes().into_iter().filter_map(keeper).collect()
    }

    pub(super) fn check_import_has_keepers(&self) -> Result<(), Refusal> {
        let message = "an import opens with three keepers or more, and operator.toml has fewer. Add \
                       their [[keepers]] tables to cluster.toml, run `kedge init --add`, and start them";
        match self.founders().len() >= KeeperList::FEWEST {
            true => Ok(()),
            false => Err(Refusal::new(Code::TooFewKeepers, message)),
        }
    }

    /// Whether the identity never opened, has no keepers, and enough of the new replicas have its key.
    /// They can then take its ledger to a format that names keepers.
    pub(super) fn may_be_a_bridge(&self, fenced: &Fenced) -> bool {
        let has_key = |id: &ReplicaId| {
            (fenced.reports.get(id)).is_some_and(|it| it.log_summary.iter().any(|log| log.counts))
        };
        !self.founders().is_empty()
            && self.plan.anchor.keepers().is_none()
            && (fenced.choice.end.last()).is_some_and(|last| last.term == Term(0))
            && are_enough(&fenced.members, has_key)
    }

    /// Enlists the new keepers, and does so again for their news. That waits for the publication, so
    /// an operator never lacks the certificate that they serve. A keeper may start late, or restart.
    pub(super) fn call_founders(&mut self, concluding: &Concluding) {
        let Some(minted) = (concluding.minted.as_ref()).filter(|it| !it.founders.is_empty()) else {
            return;
        };
        if self.is_due_again(Timer::Survivors) {
            self.call_survivors(&minted.survivors);
        }
        if !self.is_due_again(Timer::Founders) {
            return;
        }
        let identity = concluding.anchor.fingerprint();
        let step = RecoveryStep::from(Enlist {
            lineage: minted.lineage.clone(),
            approval: self.plan.approval.clone(),
        });
        for keeper in &minted.founders {
            let (id, round) = (id_of(keeper), &mut self.rounds.enlistments);
            if let Some(why) = round.refusals.get(&id) {
                round.answers.remove(&id);
                self.unanswered.insert(id, why.clone());
            }
            self.call_again(Topic::Enlist, keeper, (identity, step.clone()).into());
        }
        let open = &self.rounds.openings.answered() - &self.rounds.lackings.pending;
        self.ask_under(identity, Topic::Lacking, open, AskLacking);
    }

    /// Keeps the old keepers' files open to the new replicas.
    ///
    /// The one keeper that is left restarts while they copy its history. It has forgotten whom its
    /// fence let in, and turns them away for good.
    fn call_survivors(&mut self, survivors: &[Member]) {
        let step = RecoveryStep::from(KeeperLook {
            succession: None,
            visitors: self.plan.machines().map(|it| it.key).collect(),
            points: Default::default(),
        });
        for keeper in survivors {
            let (id, round) = (id_of(keeper), &self.rounds.visits);
            match round
                .refusals
                .get(&id)
                .filter(|why| Obstacle::Silent.is(why))
            {
                Some(why) => drop(self.unanswered.insert(id, why.clone())),
                None if round.pending.contains(&id) => {}
                None => drop(self.unanswered.remove(&id)),
            }
            let call = (self.plan.anchor.fingerprint(), step.clone()).into();
            self.call_again(Topic::Visit, keeper, call);
        }
    }

    /// Calls `to` unless a call is under way, even if it has been given up: it may have restarted.
    fn call_again(&mut self, topic: Topic, to: &Member, call: Call) {
        let ticket = Ticket {
            node: id_of(to),
            topic,
        };
        if self.calls.insert(ticket) {
            self.round(topic).expect(ticket.node);
            self.emit(Action::Call(ticket, to.clone(), call.into()));
        }
    }

    /// True at first, and then once each time that `timer` has run.
    fn is_due_again(&mut self, timer: Timer) -> bool {
        let is_due = self.timers.get(&timer) != Some(&false);
        if is_due {
            self.timers.remove(&timer);
            self.has_elapsed(timer);
        }
        is_due
    }

    /// Whether the opening may only be waiting for a keeper to restore a large state.
    pub(super) fn is_a_founder_restoring(&self) -> bool {
        let mut answers = self.rounds.enlistments.answers.iter();
        answers.any(|(id, it)| *it == Enlisted::Restoring && self.is_live(id))
    }

    fn lacking(&self, keeper: &ReplicaId) -> Option<&Lacking> {
        match self.rounds.enlistments.answers.get(keeper)? {
            Enlisted::Holds(lacking) => Some(lacking),
            Enlisted::Unsupplied(_) | Enlisted::Restoring => None,
        }
    }

    /// Whether `keeper` lacks nothing that the replicas have or can get. If they `may_be_sure`, that is
    /// once they have sought the rest in vain. Otherwise, or with one silent, it is once they have `stalled`.
    fn has_the_history(&self, keeper: &ReplicaId, (may_be_sure, stalled): (bool, bool)) -> bool {
        let live = (self.rounds.lackings.answers.iter()).filter(|(id, _)| self.is_live(id));
        let replicas = || live.clone().map(|(_, it)| it);
        let is_unobtainable = |own: &Lacking| {
            replicas().all(|it| it.is_in_vain && (own.seqnos.clone() - &it.seqnos).is_empty())
                && replicas().any(|it| it.is_settled && may_be_sure || stalled)
        };
        (self.lacking(keeper))
            .is_some_and(|own| own.is_settled && (own.seqnos.is_empty() || is_unobtainable(own)))
    }

    /// Why each of `keepers` does not hold the history, a line for each.
    pub(super) fn founders_troubles<'a>(
        &self,
        keepers: impl Iterator<Item = &'a Member>,
    ) -> String {
        let why = |keeper: &Member| {
            let (id, name) = (id_of(keeper), &keeper.name);
            match (
                self.rounds.enlistments.answers.get(&id),
                self.unanswered.get(&id),
            ) {
                (Some(Enlisted::Unsupplied(why)), _) => format!("\n  {name}: {why}"),
                (Some(Enlisted::Restoring), _) => format!("\n  {name}: it is restoring the state"),
                (Some(Enlisted::Holds(it)), _) if !it.seqnos.is_empty() => {
                    format!("\n  {name}: it lacks seqnos {}", it.seqnos)
                }
                (Some(Enlisted::Holds(_)), _) => format!("\n  {name}: it has the ledger"),
                (None, Some(why)) => format!("\n  {why}"),
                (None, None) => format!("\n  {name}: no answer"),
            }
        };
        keepers.map(why).collect()
    }

    /// Waits until a majority of the new keepers holds the history, and briefly for the others.
    pub(super) fn await_founders(&mut self, concluding: &Concluding) -> Step<Vec<Warning>> {
        let founders = concluding.founders();
        if founders.is_empty() {
            return Ok(Vec::new());
        }
        self.call_founders(concluding);
        let is_named = (self.unreported.iter().flat_map(|it| &it.warnings))
            .any(|it| it.code == Code::HistoryIncomplete);
        let survivors = concluding.minted.iter().flat_map(|it| &it.survivors);
        let survivors =
            Vec::from_iter(survivors.filter(|it| self.plan.keeper(&id_of(it)).is_some()));
        // Replicas do not wait for the word of a keeper that is not theirs.
        let may_be_sure = is_named || survivors.is_empty();
        let (stalled, needed) = (self.have_replicas_stalled(), majority(founders.len()));
        let (done, behind): (Vec<_>, Vec<_>) = (founders.iter())
            .partition(|it| self.has_the_history(&id_of(it), (may_be_sure, stalled)));
        let is_coming = |id: &ReplicaId| {
            let is_lost = |why: &Refusal| match Obstacle::of(why) {
                Obstacle::Silent => self.health_of(id) == Health::Gone,
                _ => !why.is(Code::CatchingUp) && !why.is(Code::Overloaded),
            };
            self.rounds.enlistments.answers.contains_key(id)
                || !self.unanswered.get(id).is_some_and(is_lost)
        };
        let coming = Ids::from_iter(behind.iter().map(|it| id_of(it)).filter(is_coming));
        let troubles = self.founders_troubles(behind.iter().copied());
        if done.len() < needed {
            if self.has_elapsed(Timer::News) {
                self.timers.remove(&Timer::News);
                tracing::info!(
                    "the service is open; its keepers are copying the history:{troubles}"
                );
            }
            require(done.len() + coming.len() < needed)?;
            let way_on = match self.plan.is_import() {
                true => "wait until `kedge status` says that they hold it",
                false => "run the same command again",
            };
            let message = format!(
                "the service is open, but too few of its new keepers hold its history, so a disaster \
                 could take that.{troubles}\nGive up no old disk, backup or folder. Start those \
                 keepers, and {way_on}"
            );
            return Err(Refusal::new(Code::TooFewKeepers, message).into());
        }
        self.linger(
            Timer::SlowFounders,
            coming.iter().any(|id| self.is_live(id)),
        )?;
        let late = (!behind.is_empty()).then(|| {
            let message = format!(
                "these new keepers do not hold the history yet. Give the new service.pem to any that \
                 was not reached.{troubles}"
            );
            Warning::new(Code::TooFewKeepers, message)
        });
        let holes = done.iter().filter_map(|it| self.lacking(&id_of(it)));
        let hole = holes.map(|it| &it.seqnos).min_by_key(|it| it.count());
        let hole = hole.filter(|it| !it.is_empty() && !is_named);
        let is_silent = |it: &&Member| self.unanswered.contains_key(&id_of(it));
        let silent = Vec::from_iter(survivors.into_iter().filter(is_silent));
        if let Some(seqnos) = hole.filter(|_| !silent.is_empty()) {
            let message = format!(
                "the service is open, but it has yet to copy seqnos {seqnos}, and these old keepers \
                 have stopped answering: {}. Start them, and run the same command again. If they are \
                 gone for good, first delete their tables from operator.toml",
                names(silent)
            );
            return Err(Refusal::new(Code::HistoryIncomplete, message).into());
        }
        let hole = hole.map(|seqnos| {
            let message = format!(
                "no replica or keeper has found the segments with seqnos {seqnos}. Balances are \
                 whole. Put them back from a backup, or from an old disk"
            );
            Warning::new(Code::HistoryIncomplete, message)
        });
        Ok(late.into_iter().chain(hole).collect())
    }

    /// Whether the replicas have gained no history for a whole run of the timer.
    fn have_replicas_stalled(&mut self) -> bool {
        let lacked = self.rounds.lackings.answers.values();
        let lacked = Some(lacked.map(|it| it.seqnos.count()).sum());
        if self.lacked.is_none() {
            self.lacked = lacked;
        }
        if self.has_elapsed(Timer::Stall) && std::mem::replace(&mut self.lacked, lacked) != lacked {
            self.timers.remove(&Timer::Stall);
        }
        self.has_elapsed(Timer::Stall)
    }
}
