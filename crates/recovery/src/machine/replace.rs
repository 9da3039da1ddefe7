//! From the fence to a new identity that is stored on its replicas, still closed.

use std::sync::Arc;

use kedge_books::{Change, Member};
use kedge_protocol::steps::{
    Install, KeptSuccessor, Mint, NOTED_STEPS, PrepareBridge, Prepared, Watch, Witnessed,
};
use kedge_protocol::{Prepare, Refusal, Successor};
use kedge_rules::fence::Ballot;
use kedge_rules::safeguards::Safeguard;
use kedge_store::ReplicaId;
use kedge_trust::{Code, Completeness};

use super::choose::{Choice, Reports};
use super::conclude::Concluding;
use super::{Action, Machine, Phase, Step, Stop, Topic, require};
use crate::publication::Minting;
use crate::round::Obstacle;
use crate::seats::are_enough;
use crate::{Draft, Ids, Milestone, Timer, id_of};

/// The old identity's disks once they can take nothing more, and what was chosen from them.
#[derive(Clone)]
pub struct Fenced {
    pub ballot: Ballot,
    pub reports: Reports,
    pub choice: Choice,
    /// The new identity's replicas: a guess, until they have restored the directory.
    pub members: Vec<Member>,
}

impl Fenced {
    /// Whether a step that `done` have taken binds every later recovery that has no keepers to go by.
    ///
    /// The old disks may all be gone, and two runs of one plan would open two services. So the new
    /// replicas must be bound, and every machine that was fenced. Only those whose disks are `hung` are left out,
    /// as they would be if they had been dark, and only a minority: two runs that fenced the same machines still meet.
    pub fn is_final(&self, done: &Ids, hung: &Ids) -> bool {
        let (bound, others): (Vec<_>, Vec<_>) =
            self.reports.keys().partition(|id| done.contains(id));
        others.iter().all(|id| hung.contains(id))
            && others.len() < bound.len().max(1)
            && are_enough(&self.members, |id| done.contains(id))
    }
}

impl Machine {
    pub(super) fn fence(&mut self) -> Step {
        let (looks, fences) = (&self.rounds.looks, &self.rounds.fences);
        // A machine that was silent a moment ago is not waited for a second time.
        let awaits_some = (fences.pending.iter()).any(|id| looks.answers.contains_key(id));
        let has_enough = self.goes_through_keepers()
            && are_enough(&self.seating.planned, |id| fences.answers.contains_key(id));
        if has_enough {
            self.linger(Timer::SlowFences, awaits_some)?;
        } else if awaits_some || fences.answers.len() < looks.answers.len() {
            self.hear_out(fences)?;
        }
        let choice = self.choose(true)?;
        if self.restoring_to.is_some_and(|end| end != choice.end) {
            let message = "a keeper that answered late has a longer log";
            return Err(Stop::Again(Refusal::new(Code::Interrupted, message)));
        }
        self.emit(Action::Passed(Milestone::Fence));
        let (holder, count) = (
            self.plan.name(&choice.holder),
            self.rounds.fences.answers.len(),
        );
        let last = choice.seqno();
        tracing::info!("fenced {count} machines; {holder} has the best log, up to seqno {last}");
        let mut fenced = Fenced {
            ballot: self.sources.ballot,
            reports: self.rounds.fences.answers.clone(),
            members: self.seating.seat(&self.plan, &choice.replicas),
            choice,
        };
        if let Some(kept) = fenced.choice.kept()
            && let Some(resumed) = self.resume_or_prepare_keepers(&fenced, kept)?
        {
            return Ok(resumed);
        }
        if let Some(successor) = fenced.choice.adopts.clone() {
            tracing::info!("finishing an earlier recovery, which stopped after its record");
            fenced.members.clone_from(&successor.replicas);
            self.ask(Topic::Confirm, fenced.reports.keys().copied(), Watch);
            return Ok(Phase::Confirm(Concluding::new(
                fenced.into(),
                successor,
                None,
            )?));
        }
        if self.is_last_resort() {
            self.search_archives_again();
        }
        self.prepare(&fenced, &fenced.members);
        Ok(Phase::Restore(fenced.into()))
    }

    /// Asks those of `members` that have not been asked to restore the chosen history.
    pub(super) fn prepare(&mut self, fenced: &Fenced, members: &[Member]) {
        let Fenced {
            choice, reports, ..
        } = fenced;
        // Keepers have executed all that they report, so no block of theirs may be dropped as false.
        // Nor may one that was found in files: these disks do not show who else had it.
        let may_drop = choice.kept().is_none() && choice.found().is_none();
        let others = (reports.iter()).filter(|(id, _)| **id != choice.holder && may_drop);
        let sources = self.suppliers(choice, reports);
        let step = Prepare {
            anchor: self.plan.anchor.pem().into(),
            ballot: fenced.ballot,
            holder: sources[0].clone(),
            log: choice.end,
            root: (choice.signed().map(|signed| signed.end.root))
                .or(choice.kept().map(|kept| kept.choice.end.root))
                .or_else(|| reports.get(&choice.holder)?.root),
            found: choice.found(),
            shared: (others.filter_map(|(_, report)| report.log_summary.as_ref()?.last)).max(),
            sources,
            choices: self.plan.choices.clone(),
        };
        let fresh = members.iter().map(id_of);
        let fresh = Ids::from_iter(fresh.filter(|id| !self.rounds.restores.was_asked(id)));
        match self.may_be_a_bridge(fenced) {
            true => self.ask(Topic::Prepare, fresh, PrepareBridge(step)),
            false => self.ask(Topic::Prepare, fresh, step),
        }
    }

    /// The machines from which a restore may read. The first holds the log.
    pub(super) fn suppliers(&self, choice: &Choice, reports: &Reports) -> Vec<Member> {
        let mut sources = Vec::from_iter(reports.keys());
        sources.sort_by_key(|id| (**id != choice.holder, !choice.holders.contains(id)));
        let sources = sources.iter().filter_map(|id| self.plan.machine(id));
        let keepers = choice
            .kept()
            .into_iter()
            .flat_map(|kept| self.keeper_sources(kept));
        Vec::from_iter(keepers.chain(sources.cloned()).chain(self.keepers_left()))
    }

    fn seat(&self, fenced: &Fenced, restored: &Prepared) -> Vec<Member> {
        let listed = match Safeguard::DirectoryNamesReplicas.is_kept() {
            true => &restored.replicas,
            false => &fenced.choice.members,
        };
        self.seating.seat(&self.plan, listed)
    }

    /// Waits until enough of the new replicas agree on the state. One of those is to mint.
    pub(super) fn restore(&mut self, fenced: &Fenced) -> Step {
        let named = (self.rounds.restores.answers.values()).flat_map(|one| self.seat(fenced, one));
        let named = Vec::from_iter(named);
        self.prepare(fenced, &named);
        let restores = &self.rounds.restores;
        let digest = |id: &ReplicaId| restores.answers.get(id).map(Prepared::digests);
        let agreed = restores.answers.iter().filter_map(|(this, one)| {
            let members = self.seat(fenced, one);
            let is_member = members.iter().any(|member| id_of(member) == *this);
            (is_member && are_enough(&members, |id| digest(id) == digest(this)))
                .then_some((*this, members))
        });
        let (holder, named) = (fenced.choice.holder, self.replacing_operator());
        // Only a machine whose root has named a new operator takes that one's word.
        let has_roots_word = |id: &ReplicaId| {
            named.is_some() && (fenced.reports.get(id)).is_some_and(|it| it.named_by_root == named)
        };
        let Some((minter, members)) = agreed.max_by_key(|(id, members)| {
            (
                has_roots_word(id),
                self.is_live(id),
                self.hubs(&fenced.choice, members, false).contains(id),
                *id == holder,
                self.plan.unattended().iter().any(|it| it.runner == *id),
            )
        }) else {
            return Err(self.unrestored(fenced));
        };
        self.emit(Action::Passed(Milestone::Choose));
        let fenced = Fenced {
            members,
            ..fenced.clone()
        };
        Ok(Phase::Recheck(fenced.into(), minter))
    }

    fn unrestored(&mut self, fenced: &Fenced) -> Stop {
        let restores = &self.rounds.restores;
        // Those that have yet to get the log can get it only from a holder.
        let has_source = fenced.choice.holders.iter().any(|id| self.is_live(id));
        let has_log =
            |id: &ReplicaId| restores.answers.contains_key(id) || self.restoring.contains(id);
        if !has_source && !are_enough(&fenced.members, has_log) && self.could_begin_again(fenced) {
            return Stop::Again(restores.shortfall("get the log"));
        }
        let enough = |ids: &Ids| are_enough(&fenced.members, |id| ids.contains(id));
        let refused = match self.await_enough((restores, "restore the state"), fenced, enough) {
            Err(Stop::Refuse(refused)) => Some(refused),
            Err(stop) => return stop,
            Ok(()) if !restores.pending.is_empty() => return Stop::Wait,
            Ok(()) => None,
        };
        let (disagreement, plan) = (self.disagreement(), &self.plan);
        if let Some(why) = disagreement.clone().filter(|_| !plan.choices.from_files) {
            // Under another number, no replica keeps what it has just built.
            let plan = Arc::make_mut(&mut self.plan);
            (plan.choices.from_files, plan.attempt) = (true, plan.attempt.wrapping_add(1));
            return Stop::Again(why);
        }
        // The chosen log may be a false one, which only a second, slower fence will not count.
        if let Some(why) = restores
            .refused(Obstacle::NoTrueLog)
            .filter(|_| !self.distrusts_logs)
        {
            self.distrusts_logs = true;
            return Stop::Again(why.clone());
        }
        let fallback = || restores.shortfall("restore the same state").into();
        Stop::Refuse((disagreement.map(Into::into).or(refused)).unwrap_or_else(fallback))
    }

    /// Takes in what has come since the choice. Nothing that comes later can change it.
    pub(super) fn recheck(&mut self, fenced: &Fenced, minter: ReplicaId) -> Step {
        let mut fenced = fenced.clone();
        let is_unchanged = if fenced.choice.furthest().is_some() {
            self.hear_out(&self.rounds.fences)?;
            self.await_mirrors()?;
            require(
                !self
                    .rounds
                    .searches
                    .pending
                    .iter()
                    .any(|id| self.is_live(id)),
            )?;
            let now = self.choose(true)?;
            let is_unchanged = now.seqno() == fenced.choice.seqno()
                && now.signed().map(|it| it.end) == fenced.choice.signed().map(|it| it.end)
                && now.adopts.is_none();
            fenced.reports.clone_from(&self.rounds.fences.answers);
            fenced.choice.completeness = now.completeness;
            is_unchanged
        } else {
            true
        };
        if !is_unchanged {
            let message = "the sources' histories keep changing, so some replicas still serve. Stop \
                           them, or list them in the operator's file";
            return Err(Stop::Again(Refusal::new(Code::TooFewLedgers, message)));
        }
        let restored = self.rounds.restores.answers.get(&minter);
        if let Completeness::LossAccepted { after, .. } = fenced.choice.completeness
            && let Some(last) = restored.map(|it| it.report.seqno).filter(|it| *it < after)
        {
            let message = format!(
                "the log of {} does not execute beyond seqno {last}, and the loss was to begin after \
                 {after}. Move its data directory aside, start it, and recover again",
                self.plan.name(&fenced.choice.holder)
            );
            return Err(Refusal::new(Code::LedgerDamaged, message).into());
        }
        let mut lineages =
            Vec::from_iter(fenced.reports.values().filter_map(|it| it.lineage.clone()));
        let keepers = fenced
            .choice
            .kept()
            .into_iter()
            .flat_map(|it| it.reports.values());
        lineages.extend(keepers.filter_map(|it| it.lineage.clone()));
        // Nodes that were handed the identity's certificate have never seen the keepers' word for it.
        lineages.extend(self.plan.succession.clone());
        lineages.dedup();

        let step = Mint {
            ballot: fenced.ballot,
            completeness: fenced.choice.completeness,
            sites: self.sites_of(&fenced.members),
            sites_needed: Default::default(),
            replicas: fenced.members.clone(),
            changes: (self.next_keepers().iter().cloned().map(Change::AddKeeper))
                .chain(self.own_changes())
                .collect(),
            replace_keys: self.plan.is_import(),
            lineages,
            witnessed: Some(Witnessed {
                mirrored: self.mirrored_policy().map(|(lineage, _)| lineage.clone()),
                lost_spares: self.seating.lost_spares.clone(),
            }),
        };
        self.ask(Topic::Mint, [minter], step);
        if !self.goes_through_keepers() {
            self.ask(Topic::Confirm, fenced.reports.keys().copied(), Watch);
        }
        Ok(Phase::Mint(fenced.into(), minter))
    }

    pub(super) fn mint(&mut self, fenced: Arc<Fenced>, minter: ReplicaId) -> Step {
        let mints = &self.rounds.mints;
        self.await_enough((mints, "mint a key"), &fenced, |ids| !ids.is_empty())?;
        tracing::info!("restored the state, and minted a new identity");
        let step = Install {
            time_floor: Default::default(),
            ballot: fenced.ballot,
            minted: mints.answers[&minter].clone(),
            minter: self.plan.machine(&minter).expect("it was asked").clone(),
        };
        self.ask(Topic::Install, fenced.members.iter().map(id_of), step);
        Ok(Phase::Install(fenced, minter))
    }

    pub(super) fn install(&mut self, fenced: Arc<Fenced>, minter: ReplicaId) -> Step {
        let (installs, restores) = (&self.rounds.installs, &self.rounds.restores);
        let enough = |ids: &Ids| are_enough(&fenced.members, |id| ids.contains(id));
        // The others get the key from the minter, and the log from a holder.
        // If too few reach the minter, a new attempt tries the links again, and chooses by them.
        let is_cut_off = installs.refused(Obstacle::Interrupted).is_some()
            && !enough(&(&installs.answered() | &installs.pending));
        let lacks_source =
            is_cut_off || !self.is_live(&minter) || !self.is_live(&fenced.choice.holder);
        if !enough(&installs.answered()) && lacks_source && self.could_begin_again(&fenced) {
            return Err(Stop::Again(installs.shortfall("get the key")));
        }
        self.await_enough((installs, "store the new identity"), &fenced, enough)?;
        // A slower replica may have to stand in at the opening for one that fails. It can finish by
        // itself once it has the log, which until then it may be reading from that very replica.
        let lacks_log = |id: &ReplicaId| self.is_live(id) && !self.restoring.contains(id);
        require(!restores.pending.iter().any(lacks_log))?;
        let minted = self.rounds.mints.answers[&minter].clone();
        let attested = Vec::from_iter(installs.answers.values().flatten().cloned());
        if let Some(minting) = self.minting().filter(|_| !self.plan.is_copy()) {
            let plan = self.plan.approval.as_ref().map(|it| it.plan.hash());
            self.emit(Action::KeepDraft(Box::new(Draft { plan, minting })));
        }
        if let Some(kept) = fenced.choice.kept().cloned() {
            let mut installation = minted.installation;
            installation.signatures.extend(attested);
            let successor = KeptSuccessor {
                opening: minted.opening,
                lineage: minted.lineage.last(NOTED_STEPS),
                installation,
                is_automatic: self.is_unattended(),
                grounds: self.keeper_grounds(&kept).into(),
            };
            self.emit(Action::Passed(Milestone::Mint));
            return self.ask_keepers_to_record(fenced, &kept, successor);
        }
        let successor = Successor {
            certificate: minted.certificate.clone(),
            replicas: fenced.members.clone(),
            lineage: Some(minted.lineage.last(NOTED_STEPS)),
            grounds: None,
        };
        Ok(Phase::Confirm(Concluding::new(
            fenced,
            successor,
            self.minting(),
        )?))
    }

    /// What this attempt has minted, if anything.
    pub(super) fn minting(&self) -> Option<Minting> {
        let (minter, minted) = self.rounds.mints.answers.first_key_value()?;
        Some(Minting {
            restored: self.rounds.restores.answers[minter].clone(),
            lineage: minted.lineage.clone(),
            founders: self.founders(),
            survivors: self.survivors(),
            opened_at: minted.opening.tail().last_seqno(),
        })
    }
}
