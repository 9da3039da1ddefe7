//! The last resort: a recovery without the identity's keepers, which opens with new ones.
//!
//! Invariants: it records a possible loss, whatever the disks show. It fences nothing until it knows
//! its new keepers. An old keeper that still has its ledger is read and fenced, and then left behind.

use std::sync::Arc;

use kedge_books::{Member, Principal};
use kedge_protocol::Refusal;
use kedge_protocol::steps::AskVacancy;
use kedge_restore::Warning;
use kedge_rules::approvals;
use kedge_store::ReplicaId;
use kedge_trust::{Code, KeeperList, Term};

use super::choose::Choice;
use super::{Machine, Step, Stop, Topic};
use crate::outcome::names;
use crate::publication::Minting;
use crate::round::Obstacle;
use crate::seats::are_enough;
use crate::{Ids, Kind, id_of};

impl Machine {
    pub(super) fn is_last_resort(&self) -> bool {
        self.plan.is_last_resort()
    }

    /// Whether a last resort that did not live to report has published the identity.
    pub(super) fn follows_a_last_resort(&self) -> bool {
        self.unreported.iter().any(|it| it.is_last_resort)
    }

    /// The identity's keepers can do without a last resort. That is a `refusal`, unless the loss is
    /// a successor's, or they are the ones that this very command brought in before it was killed.
    pub(super) fn leave_it_to_the_keepers(&mut self, refusal: Refusal) -> Step<()> {
        if self.abandons_a_successor() {
            return Ok(());
        }
        if !self.follows_a_last_resort() {
            return Err(match &self.plan.approval {
                Some(it) if it.identity != self.plan.anchor.fingerprint() => {
                    Refusal::new(Code::NotApproved, approvals::used(it))
                }
                Some(_) => Refusal::new(refusal.code, format!("{refusal} from a new plan")),
                None => refusal,
            }
            .into());
        }
        Arc::make_mut(&mut self.plan).kind = Kind::ThroughKeepers;
        self.is_finishing = true;
        Err(Stop::Again(refusal))
    }

    /// Asks each keeper that may be empty whether it is. One of 0.5.0 would hang up, so a keeper that
    /// has shown a whole ledger is left alone.
    pub(super) fn find_vacancies(&mut self) -> Step<()> {
        if !self.is_last_resort() {
            return Ok(());
        }
        let (looks, asked) = (&self.rounds.keeper_looks, &self.rounds.vacancies);
        let may_be_empty = |id: &ReplicaId| match looks.answers.get(id) {
            Some(report) => {
                !report.word.statement.report.answer.is_whole()
                    || report.end().is_some_and(|end| end.entry.term == Term(0))
            }
            None => (looks.refusals.get(id)).is_some_and(|why| !Obstacle::Silent.is(why)),
        };
        let candidates = self.candidates().into_iter().map(|it| id_of(&it));
        let fresh =
            Ids::from_iter(candidates.filter(|id| may_be_empty(id) && !asked.was_asked(id)));
        let step = AskVacancy {
            is_dry_run: self.is_dry_run && self.plan.approval.is_none(),
            approval: self.plan.approval.clone(),
        };
        self.ask_keepers(Topic::Vacancy, fresh, step);
        self.hear_out(&self.rounds.vacancies)
    }

    /// Refuses to seat a machine of 0.5.0, which would turn the new keepers down behind the fence, or
    /// drop `recover_after`.
    pub(super) fn check_seats_are_upgraded(&self, members: &[Member]) -> Result<(), Refusal> {
        let old = Vec::from_iter(
            members
                .iter()
                .filter(|it| self.outdated.contains(&id_of(it))),
        );
        if old.is_empty() || !self.is_last_resort() {
            return Ok(());
        }
        let message = format!(
            "the last resort seats only machines that run this release, and these run 0.5.0: \
             {}. Start them with this program, and run the command again",
            names(old)
        );
        Err(Refusal::new(Code::TooFewReplicas, message))
    }

    fn named_keepers(&self) -> Option<&Vec<Member>> {
        match &self.plan.kind {
            Kind::LastResort { new_keepers } => new_keepers.as_ref(),
            _ => None,
        }
    }

    /// The plan's new keepers, or else all in the operator's file.
    fn candidates(&self) -> Vec<Member> {
        let filed = self.filed_keepers.iter();
        let filed = || Vec::from_iter(filed.filter_map(|id| self.plan.keeper(id)).cloned());
        let mut all = self.named_keepers().cloned().unwrap_or_else(filed);
        all.sort();
        all
    }

    fn is_vacant(&self, id: &ReplicaId) -> bool {
        let has_failed = |why: &Refusal| Obstacle::Storage.is(why);
        self.rounds.vacancies.answers.contains_key(id)
            && !(self.rounds.keeper_looks.refusals.get(id)).is_some_and(has_failed)
    }

    /// Whether the ledger once listed `keeper` and has removed it, as an old operator's file does not show.
    fn was_removed(&self, keeper: &Member) -> bool {
        let on_keepers = self.rounds.keeper_looks.answers.values();
        let lineages = (self.rounds.looks.answers.values().map(|it| &it.lineage))
            .chain(on_keepers.map(|it| &it.lineage));
        let mut lists =
            (lineages.flatten().flat_map(|it| &it.keeper_lists)).chain(self.keeper_lists());
        !self.follows_a_last_resort()
            && (self.outlook()).is_some_and(|it| !it.roles.contains_key(&keeper.key))
            && lists.any(|list| list.statement.keys().contains(&keeper.key))
    }

    /// Settles the new identity's keepers, or refuses while nothing has changed.
    pub(super) fn choose_new_keepers(&mut self, members: &[Member]) -> Result<(), Refusal> {
        if !self.is_last_resort() {
            return Ok(());
        }
        let mut keepers = self.candidates();
        if self.named_keepers().is_none() {
            keepers.retain(|it| self.is_vacant(&id_of(it)) && !self.was_removed(it));
        }
        // New keepers wake each other, which takes one more than a majority.
        if keepers.len() < KeeperList::FEWEST || !are_enough(&keepers, |id| self.is_vacant(id)) {
            let mut refusals = self.rounds.vacancies.refusals.values();
            let unapproved = refusals.find(|why| why.is(Code::NotApproved)).cloned();
            return Err(unapproved.unwrap_or_else(|| self.too_few_new_keepers()));
        }
        self.check_keepers_are_free(&keepers, members)?;
        self.new_keepers = keepers;
        Ok(())
    }

    fn too_few_new_keepers(&self) -> Refusal {
        let (vacant, others): (Vec<_>, Vec<_>) = (self.candidates().into_iter())
            .partition(|it| self.is_vacant(&id_of(it)) && !self.was_removed(it));
        let (looks, vacancies) = (&self.rounds.keeper_looks, &self.rounds.vacancies);
        let why = |keeper: &'_ Member| {
            let id = id_of(keeper);
            match vacancies.refusals.get(&id).or(looks.refusals.get(&id)) {
                _ if self.was_removed(keeper) => format!("\n  {}: it was removed", keeper.name),
                Some(why) => format!("\n  {why}"),
                None if looks.answers.contains_key(&id) => {
                    format!("\n  {}: it still has a ledger", keeper.name)
                }
                None => format!("\n  {}: no answer", keeper.name),
            }
        };
        let reasons = String::from_iter(others.iter().map(why));
        let found = match vacant.as_slice() {
            [] => "none".into(),
            some => format!("only {}", names(some)),
        };
        let message = match self.named_keepers() {
            Some(named) if named.is_empty() => {
                "the plan names no new keepers. Make a new one, with --without-keepers".into()
            }
            Some(_) => format!(
                "of the plan's new keepers, {found} can be used. Nothing was changed.{reasons}\n\
                 Start the others, or make a new plan"
            ),
            None => format!(
                "the last resort opens with {} or more keepers that run this release on empty disks, \
                 and operator.toml has {found}. Nothing was changed.{reasons}\nStart lost keepers \
                 again on empty disks. Or add [[keepers]] tables with new names to cluster.toml, run \
                 `kedge init --add`, and start those; on a local cluster, `kedge cluster add --keeper` \
                 does that. Empty no disk that still has a ledger, since it may hold the last payments. Then run this command again",
                KeeperList::FEWEST
            ),
        };
        Refusal::new(Code::TooFewKeepers, message)
    }

    /// The minter would refuse a name or a key that is taken, but only behind the fence.
    fn check_keepers_are_free(&self, keepers: &[Member], seats: &[Member]) -> Result<(), Refusal> {
        let listed =
            (self.outlook().into_iter()).flat_map(|it| it.spares.iter().chain(&it.mirrors));
        let is_taken = |keeper: &&Member| {
            let role = self.outlook().and_then(|it| it.roles.get(&keeper.key));
            role.is_some_and(|role| !matches!(role, Principal::Keeper(_)))
                || listed.clone().chain(seats).any(|it| it.name == keeper.name)
        };
        keepers.iter().find(is_taken).map_or(Ok(()), |keeper| {
            let message = format!(
                "{} cannot be a keeper, since the recovered ledger gives its name or its key to \
                 another. Stop it, and prepare the machine under a new name",
                keeper.name
            );
            Err(Refusal::new(Code::UnknownNode, message))
        })
    }

    /// Whether this is a rerun of the last resort that made `minting`, and the keepers that it named can
    /// still open with it. Once the identity has released anything, empty keepers would never wake.
    pub(super) fn may_finish_founding(&self, minting: &Minting) -> bool {
        let can_found =
            |id: &ReplicaId| self.is_vacant(id) && !self.rounds.vacancies.answers[id].has_lapsed;
        let mut logs = (self.rounds.looks.answers.values()).flat_map(|it| &it.log_summary);
        !minting.founders.is_empty()
            && (self.is_finishing
                || self.is_last_resort()
                    && are_enough(&minting.founders, can_found)
                    && logs.all(|log| log.committed <= minting.opened_at))
    }

    /// The keepers that the last resort removes.
    pub(super) fn keepers_left_behind(&self) -> Vec<Member> {
        let is_left = |old: &&Member| self.new_keepers.iter().all(|new| new.key != old.key);
        let old = self.plan.keepers.iter().filter(|_| self.is_last_resort());
        old.filter(is_left).cloned().collect()
    }

    /// Those of them that have answered.
    pub(super) fn survivors(&self) -> Vec<Member> {
        let mut left = self.keepers_left_behind();
        left.retain(|it| self.sources.keepers.contains_key(&id_of(it)));
        left
    }

    /// What the last resort leaves behind. Nodes that were only cut off can still acknowledge payments,
    /// or recover by themselves.
    pub(super) fn last_resort_warnings(&self, choice: &Choice, is_fenced: bool) -> Vec<Warning> {
        // The first step of the run has said it.
        if !self.is_last_resort() || (self.follows_a_last_resort() && !self.has_opened()) {
            return Vec::new();
        }
        let answers = |one: &Member| {
            let id = id_of(one);
            (self.reports(is_fenced).answers.contains_key(&id))
                || self.keeper_reports(is_fenced).answers.contains_key(&id)
        };
        let (survivors, mut unfenced): (Vec<_>, Vec<_>) =
            self.keepers_left_behind().into_iter().partition(answers);
        let nodes = choice.replicas.iter().cloned().chain(self.listed_spares());
        unfenced.splice(..0, nodes.filter(|one| !answers(one)));
        let warn = |nodes: &[Member], what: &str| {
            let message = format!("{what}: {}", names(nodes));
            (!nodes.is_empty()).then(|| Warning::new(Code::TooFewKeepers, message))
        };
        let unfenced = warn(
            &unfenced,
            "these nodes are NOT FENCED, and could go on as a second service, so see that they never \
             run again",
        );
        let survivors = warn(
            &survivors,
            "these keepers still have the old ledger, so they are fenced and removed. Keep their \
             disks until the banks have reconciled; they can then be prepared under new names",
        );
        unfenced.into_iter().chain(survivors).collect()
    }
}
