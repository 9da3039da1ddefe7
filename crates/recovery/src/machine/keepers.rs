//! Whether an identity has keepers, and which of their logs its recovery takes.
//!
//! Invariant: once any source shows a list of keepers, the recovery goes through them, or records a
//! possible loss. The last resort is refused while enough of them answer.
//!
//! The decisions are those of [`kedge_rules::keepers`]. No mirror is asked, and no archive searched.

mod branches;
mod refusals;
mod steps;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::steps::{KeeperLook, KeeperReport, Stage};
use kedge_protocol::{Call, RecoveryStep, Refusal, Successor};
use kedge_rules::keepers::{self, PossibleLoss, Reports};
use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Code, Fingerprint, KeeperList, Lineage, Pins, Route, Signed};

use super::choose::{Basis, Choice};
use super::successors::link_of;
use super::{Machine, Step, Stop, Topic, require};
use crate::round::{Obstacle, Round};
use crate::survey::Survey;
use crate::{Health, Ids, Kind, Timer, id_of};

/// The keepers' reports, and what was chosen from them.
#[derive(Clone)]
pub struct Kept {
    pub choice: keepers::Choice,
    pub reports: BTreeMap<ReplicaId, KeeperReport>,
}

impl Kept {
    /// The report of the keeper whose log is taken.
    pub fn holder(&self) -> &KeeperReport {
        &self.reports[&self.choice.holder]
    }

    /// The report with an earlier attempt's successor, which may be final.
    fn adopted(&self) -> Option<&KeeperReport> {
        let fences = self
            .reports
            .values()
            .flat_map(|it| &it.word.statement.fence);
        let adopted = kedge_rules::fence::adopted(fences)?;
        (self.reports.values()).find(|it| it.record.iter().any(|one| one.hash() == *adopted))
    }

    /// Where that successor has ended the identity.
    fn recorded_end(&self) -> Option<Checkpoint> {
        let successor = Successor::from(self.adopted()?.record.as_ref()?);
        let link = link_of(&successor)?.claims();
        Some(Checkpoint {
            seqno: link.last,
            root: link.root,
        })
    }
}

impl Machine {
    pub(super) fn goes_through_keepers(&self) -> bool {
        matches!(self.plan.kind, Kind::ThroughKeepers | Kind::Unattended(_))
    }

    pub(super) fn keeper_reports(&self, is_fenced: bool) -> &Round<KeeperReport> {
        match is_fenced {
            true => &self.rounds.keeper_fences,
            false => &self.rounds.keeper_looks,
        }
    }

    /// Looks at every keeper that any source names, and waits to know whether the identity has any.
    ///
    /// Keepers are listed, and every replica is then restored from an image of the day before. Only the
    /// operator's file and the keepers themselves know of them.
    pub(super) fn find_keepers(&mut self) -> Step<()> {
        if self.plan.is_copy() {
            return Ok(());
        }
        let identity = self.plan.anchor.fingerprint();
        let noted = self
            .rounds
            .looks
            .answers
            .values()
            .flat_map(|it| &it.lineage);
        let by_keepers =
            (self.rounds.keeper_looks.answers.values()).flat_map(|it| it.keepers.clone());
        let shown = Vec::from_iter(by_keepers.chain(noted.flat_map(|it| listed_in(it, identity))));
        self.has_keepers |= self.plan.anchor.keepers().is_some();
        if let Some(done) = self.unreported.as_ref().filter(|_| !self.has_keepers) {
            // The run that went on without them did not live to take them out of the file.
            let is_dropped = |one: &Member| done.lost.contains(&one.name);
            if self.plan.keepers.iter().any(is_dropped) {
                (Arc::make_mut(&mut self.plan).keepers).retain(|one| !is_dropped(one));
            }
        }
        self.note_keepers(shown);
        let looks = &self.rounds.keeper_looks;
        let fresh = Ids::from_iter(
            self.all_keepers()
                .into_iter()
                .filter(|id| !looks.was_asked(id)),
        );
        self.ask_keepers(Topic::KeeperLook, fresh, self.keeper_look(BTreeSet::new()));

        // No dark machine's answer could change that.
        if self.goes_through_keepers() {
            self.check_keepers_are_current(false)?;
        }
        if self.has_keepers || self.is_last_resort() {
            return Ok(());
        }
        self.hear_out(&self.rounds.looks)?;
        self.check_current(false)?;
        self.await_all_keepers(false)?;
        self.ask_mirrors();
        self.await_mirrors()?;
        self.find_keepers_on_mirrors()?;
        // A machine that was taken for dark may only be far away.
        require(self.rounds.looks.pending.is_empty())?;
        let looks = &self.rounds.keeper_looks;
        let is_unlisted = |id: &ReplicaId| {
            looks.answers.contains_key(id)
                || (looks.refusals.get(id)).is_some_and(|why| Obstacle::Empty.is(why))
        };
        // The file may have many that were never added, and any two may be a majority of a list.
        Err(
            match self
                .all_keepers()
                .iter()
                .filter(|id| !is_unlisted(id))
                .count()
            {
                0 | 1 => self.no_keepers().into(),
                _ => self.keepers_unheard().into(),
            },
        )
    }

    /// Begins again if the ledger that the last resort has found lists keepers that nobody has asked.
    pub(super) fn find_keepers_in_the_ledger(&mut self) -> Step<()> {
        let listed = listed_on(self.keeper_lists(), self.plan.anchor.fingerprint());
        let is_news = listed
            .iter()
            .any(|it| self.plan.keeper(&id_of(it)).is_none());
        self.note_keepers(listed);
        let message = "only the restored ledger has shown who the identity's keepers are";
        match is_news {
            true => Err(Stop::Again(Refusal::new(Code::TooFewKeepers, message))),
            false => Ok(()),
        }
    }

    /// Begins again if a mirror proves that the identity has keepers, of whom no other source knows.
    ///
    /// Keepers are added. The replicas are lost, and the backup and the
    /// operator's file are from before. The recovery would drop all that the keepers hold.
    pub(super) fn find_keepers_on_mirrors(&mut self) -> Step<()> {
        if self.has_keepers {
            return Ok(());
        }
        let anchor = &self.plan.anchor;
        let proven = |lineage: &Lineage| match lineage.verify(anchor, &Pins::default()) {
            Ok(Route::Signed(it)) if it.anchor() == anchor && it.keepers().is_some() => {
                listed_in(lineage, anchor.fingerprint())
            }
            _ => Vec::new(),
        };
        let lineages = (self.rounds.mirrors.answers.values()).flat_map(|it| &it.lineage);
        let listed = Vec::from_iter(
            lineages
                .filter(|it| !it.keeper_lists.is_empty())
                .flat_map(proven),
        );
        if listed.is_empty() {
            return Ok(());
        }
        self.note_keepers(listed);
        let message = "only a mirror has shown that the identity has keepers";
        Err(Stop::Again(Refusal::new(Code::TooFewKeepers, message)))
    }

    pub(super) fn note_keepers(&mut self, listed: Vec<Member>) {
        for keeper in listed {
            self.has_keepers = true;
            self.keeper_addresses.entry(keeper.clone()).or_default();
            if self.plan.keeper(&id_of(&keeper)).is_none() {
                Arc::make_mut(&mut self.plan).keepers.push(keeper);
            }
        }
    }

    /// Begins again if a source has shown another address for a silent keeper. Its key proves it at any.
    ///
    /// Three keepers move, and the operator's folder is put back from before. He is told that they are
    /// gone, and records a loss while all five run.
    fn try_other_addresses(&mut self) -> Step<()> {
        let (looks, mut has_moved) = (&self.rounds.keeper_looks, false);
        for keeper in &mut Arc::make_mut(&mut self.plan).keepers {
            let id = id_of(keeper);
            let is_silent = !looks.answers.contains_key(&id)
                && (looks.refusals.get(&id)).is_none_or(|why| Obstacle::Silent.is(why));
            let untried = (self.keeper_addresses.iter()).find(|(other, is_given_up)| {
                other.key == keeper.key && other.url != keeper.url && !**is_given_up
            });
            if let Some((other, _)) = untried.filter(|_| is_silent) {
                let silent = std::mem::replace(keeper, other.clone());
                self.keeper_addresses.insert(silent, true);
                has_moved = true;
            }
        }
        let message =
            "keepers do not answer at their URLs in operator.toml, and are listed with others";
        match has_moved {
            true => Err(Stop::Again(Refusal::new(Code::TooFewKeepers, message))),
            false => Ok(()),
        }
    }

    fn all_keepers(&self) -> Ids {
        self.plan.keepers.iter().map(id_of).collect()
    }

    fn keeper_look(&self, points: BTreeSet<Checkpoint>) -> KeeperLook {
        KeeperLook {
            succession: self.plan.succession.clone(),
            visitors: (self.plan.machines().map(|machine| machine.key))
                .filter(|_| self.is_last_resort())
                .collect(),
            points,
        }
    }

    pub(super) fn ask_keepers(&mut self, topic: Topic, ids: Ids, step: impl Into<RecoveryStep>) {
        let (plan, step) = (self.plan.clone(), step.into());
        for keeper in ids.iter().filter_map(|id| plan.keeper(id)) {
            let call = Call::from((plan.anchor.fingerprint(), step.clone()));
            self.call(topic, keeper, call);
        }
    }

    /// Waits until every call to a dark keeper has failed. One that is only far away would otherwise be
    /// called gone, and the last resort advised.
    ///
    /// A keeper turns an unattended run away a moment before it hears of a withdrawal, and two others'
    /// disks hang. The next run would succeed, so this one does not wait those out.
    fn await_all_keepers(&mut self, is_fenced: bool) -> Step<()> {
        let was_refused = !self.keeper_reports(is_fenced).refusals.is_empty();
        if self.is_unattended() && was_refused && self.has_elapsed(Timer::Margin(is_fenced)) {
            return Ok(());
        }
        let round = self.keeper_reports(is_fenced);
        self.hear_out(round)?;
        require(round.pending.is_empty())?;
        match is_fenced || self.is_unattended() {
            true => Ok(()),
            false => self.try_other_addresses(),
        }
    }

    /// The log that holds all that was released, or why the keepers cannot show one.
    pub(super) fn choose_among_keepers(&mut self, is_fenced: bool) -> Step<Choice> {
        self.check_keepers_are_current(is_fenced)?;
        let is_attested = self.plan.attestation.disks_intact;
        let kept = match self.judge_keepers(is_fenced, is_attested)? {
            Ok(kept) => kept,
            Err(why) => {
                self.await_all_keepers(is_fenced)?;
                self.check_rivals_are_upgraded(is_fenced)?;
                self.hear_archive_on_branches(is_fenced)?;
                let branch = self.choose_branch(is_fenced, is_attested);
                branch.ok_or_else(|| self.too_few_keepers(why, is_fenced))?
            }
        };
        self.check_not_outrun(&kept, is_fenced)?;
        self.check_floor_is_kept(&kept, is_fenced)?;
        let (end, replicas) = (kept.choice.end, kept.holder().replicas.clone());
        let has_it = |(_, report): &(_, &KeeperReport)| report.end() == Some(end);
        let adopts = kept.adopted().and_then(|it| it.record.as_ref());
        let absent = self.absent_keepers(&kept, is_fenced).into_iter();
        let choice = Choice {
            holder: kept.choice.holder,
            holders: kept
                .reports
                .iter()
                .filter(has_it)
                .map(|(id, _)| *id)
                .collect(),
            sole_holders: Ids::new(),
            end: end.into(),
            members: replicas.clone(),
            replicas,
            completeness: kept.choice.completeness(),
            adopts: adopts.map(Successor::from),
            abandons: BTreeSet::new(),
            warnings: (absent.chain(self.moved_keepers(&kept)))
                .chain(self.warning_of_branches(&kept))
                .collect(),
            basis: Basis::Keepers(kept.into()),
        };
        self.check_loss_is_accepted(&choice, is_fenced)?;
        Ok(choice)
    }

    /// The service's full strength, by the keeper with `choice`, or else by the furthest that is left.
    pub(super) fn strength(&self, choice: &Choice) -> usize {
        let left = self.rounds.keeper_looks.answers.values();
        let report = (choice.kept().map(|it| it.holder())).or(left.max_by_key(|it| it.end()));
        report.map_or(0, |it| it.strength as usize)
    }

    /// Who may have the sealed history of `choice`, if it is the keepers' and somebody will read of it.
    pub(super) fn to_survey(
        &self,
        choice: &Choice,
        successor: Option<Fingerprint>,
    ) -> Option<Survey> {
        let kept = choice.kept().filter(|_| !self.is_unattended())?;
        let (plan, looks) = (&self.plan, &self.rounds.looks.answers);
        let machines = plan.machines().filter_map(|machine| {
            let archive = looks.get(&id_of(machine))?.archive.clone();
            Some((machine.clone(), archive))
        });
        let machines = Vec::from_iter(machines);
        let has_no_reader = machines.iter().all(|(_, archive)| archive.is_none());
        let archive = (plan.archive.iter().filter(|_| has_no_reader))
            .map(|place| format!("the archive {place} (no machine that answers is set to use it)"));
        let absent = kept.choice.keepers.voters().into_iter();
        let absent = absent.filter(|id| !kept.reports.contains_key(id));
        let is_on_the_branch = |id: &ReplicaId| {
            !kept.choice.has_rivals || kept.reports[id].end() == Some(kept.choice.end)
        };
        let witnesses =
            (kept.reports.keys().copied()).filter(|id| kept.choice.witnesses.contains(id));
        Some(Survey {
            on_the_branch: witnesses.filter(is_on_the_branch).collect(),
            identities: [plan.anchor.fingerprint()]
                .into_iter()
                .chain(successor)
                .collect(),
            keepers: self.keeper_sources(kept),
            unread: (absent.map(|id| plan.name(&id).to_owned()).chain(archive)).collect(),
            machines,
        })
    }

    /// What those of the new replicas `onto` that have no log could restore before the approval.
    pub(super) fn to_stage(&self, choice: &Choice, onto: &[Member]) -> Option<Stage> {
        let (kept, choices) = (choice.kept()?, &self.plan.choices);
        let is_empty = |one: &&Member| {
            (self.rounds.looks.answers.get(&id_of(one))).is_some_and(|it| it.log_summary.is_none())
        };
        let restorers = Vec::from_iter(onto.iter().filter(is_empty).cloned());
        let mut keepers = self.keeper_sources(kept);
        keepers.retain(|one| choice.holders.contains(&id_of(one)));
        // The replicas divide a full replay, and an earlier attempt's successor has another ledger.
        let is_of_use = !restorers.is_empty() && !choices.full_replay && choice.adopts.is_none();
        is_of_use.then(|| Stage {
            anchor: self.plan.anchor.pem().into(),
            keepers,
            restorers,
            choices: choices.clone(),
        })
    }

    /// Refuses `--without-keepers` while the keepers could prove that nothing is lost.
    pub(super) fn check_keepers_fall_short(&mut self) -> Step<()> {
        if self.plan.supersedes.is_empty() {
            self.check_keepers_are_current(false)?;
        }
        match self.judge_keepers(false, self.plan.attestation.disks_intact)? {
            Ok(kept) if self.check_not_outrun(&kept, false).is_ok() => {
                self.leave_it_to_the_keepers(self.keepers_suffice(&kept))?;
                self.await_all_keepers(false)
            }
            _ => {
                self.await_all_keepers(false)?;
                self.rivals_need_no_last_resort().map_or(Ok(()), Err)?;
                Ok(self.check_no_keeper_withholds()?)
            }
        }
    }

    /// Makes each keeper that is left a source of the history.
    ///
    /// Three keepers are destroyed with the replicas. The recovery takes last night's backup, and drops
    /// the day's payments, although the other two keepers hold them.
    pub(super) fn note_keepers_ends(&mut self) {
        let (looks, fences) = (&self.rounds.keeper_looks, &self.rounds.keeper_fences);
        // One that cannot load its ledger names no end, and yet most of its files may be sound.
        let unloaded = looks.refusals.iter().filter(|(_, why)| {
            let obstacle = Obstacle::of(why);
            why.is(Code::CatchingUp)
                || matches!(
                    obstacle,
                    Obstacle::Empty | Obstacle::Damaged | Obstacle::Storage
                )
        });
        let ends = (looks.answers.iter().chain(&fences.answers)).map(|(id, it)| (id, it.end()));
        for (id, end) in unloaded.map(|(id, _)| (id, None)).chain(ends) {
            (self.sources.keepers).insert(*id, end.map(|end| end.checkpoint()));
        }
    }

    /// The keepers whose files a recovery without keepers may read.
    pub(super) fn keepers_left(&self) -> impl Iterator<Item = Member> {
        let has_answered = |one: &&Member| self.sources.keepers.contains_key(&id_of(one));
        self.plan.keepers.iter().filter(has_answered).cloned()
    }

    /// Those of them that name no end, so that only a merge can show what they hold.
    fn unloaded_keepers(&self) -> Ids {
        let left = self.keepers_left().map(|one| id_of(&one));
        (left.filter(|id| self.sources.keepers[id].is_none())).collect()
    }

    pub(super) fn has_unread_keeper(&self) -> bool {
        !(self.unloaded_keepers()).is_subset(&self.sources.merged_keepers)
    }

    /// Chooses from the reports so far, once their logs are compared. With enough of them, it waits
    /// briefly for the others: a keeper that has no part in the record must load the successor afresh.
    fn judge_keepers(
        &mut self,
        is_fenced: bool,
        is_attested: bool,
    ) -> Step<Result<Kept, PossibleLoss>> {
        let comparing = self.compare_keepers(is_fenced);
        let (identity, mut words) = (
            self.plan.anchor.fingerprint(),
            self.keepers_words(is_fenced),
        );
        // A keeper's disk may hang between its report and the comparison.
        words.retain(|id, _| !comparing.contains(id));
        let chosen = keepers::choose(identity, &words, is_attested);
        require(chosen.is_ok() || comparing.is_empty())?;
        self.linger(Timer::SlowComparisons(is_fenced), !comparing.is_empty())?;
        let (round, looks) = (self.keeper_reports(is_fenced), &self.rounds.keeper_looks);
        let is_coming = |id: &ReplicaId| match self.health_of(id) {
            _ if is_fenced && !looks.answers.contains_key(id) => false,
            // Nobody reads its look, and the fence goes to all.
            _ if !is_fenced && self.is_unattended() => false,
            health => matches!(health, Health::Unheard | Health::Live),
        };
        if let Ok(choice) = &chosen {
            let is_coming = round.pending.iter().any(is_coming);
            let slow = self.slow_witnesses(choice, &comparing, is_fenced);
            let may_gain = self.may_yet_answer(choice, slow, is_fenced);
            let lingered = self.linger(Timer::SlowKeepers(is_fenced), is_coming);
            self.linger(Timer::Margin(is_fenced), may_gain)
                .and(lingered)?;
        }
        let mut reports = self.keeper_reports(is_fenced).answers.clone();
        reports.retain(|id, _| !comparing.contains(id) && !self.passed_over.contains(id));
        Ok(chosen.map(|choice| Kept { choice, reports }))
    }

    /// The keepers that live and have yet to answer, if `choice` lacks a margin. The link records its
    /// grounds for ever, so they must not depend on who answered first.
    fn slow_witnesses(&self, choice: &keepers::Choice, comparing: &Ids, is_fenced: bool) -> Ids {
        let (round, looks) = (self.keeper_reports(is_fenced), &self.rounds.keeper_looks);
        let is_due =
            (is_fenced || !self.is_unattended()) && choice.grounds != keepers::Grounds::Margin;
        // A keeper whose disk hangs says so by refusing its look.
        let is_slow = |id: &ReplicaId| {
            !looks.refusals.contains_key(id)
                && !matches!(self.health_of(id), Health::Dark | Health::Gone)
        };
        let awaited = (&round.pending | comparing).into_iter();
        awaited.filter(|id| is_due && is_slow(id)).collect()
    }

    /// Whether the `slow` keepers would give `choice` a margin, leaving out those whose disks hang.
    ///
    /// Two keepers report a silence, and their disks then freeze. They still answer every call for a sign
    /// of life. A look needs a write and no sync, so one that is merely slow answers it in time.
    fn may_yet_answer(&mut self, choice: &keepers::Choice, mut slow: Ids, is_fenced: bool) -> bool {
        let has_margin = |slow: &Ids| {
            let is_in = |id: &_| choice.witnesses.contains(id) || slow.contains(id);
            !slow.is_empty() && choice.keepers.outlasts_a_rollback(is_in)
        };
        if is_fenced && has_margin(&slow) {
            let probes = &self.rounds.keeper_probes;
            let fresh = slow.iter().copied().filter(|id| !probes.was_asked(id));
            let (fresh, look) = (fresh.collect(), self.keeper_look(BTreeSet::new()));
            self.ask_keepers(Topic::KeeperProbe, fresh, look);
            if self.has_elapsed(Timer::HungKeepers) {
                slow.retain(|id| self.rounds.keeper_probes.answers.contains_key(id));
            }
        }
        has_margin(&slow)
    }

    /// Has the next attempt do without the `holders` of a log that others could not get, if the other
    /// keepers are enough by themselves, and says whether they are. That is as if the holders were down,
    /// so it drops nothing that was released.
    pub(super) fn pass_over_keepers(&mut self, holders: &Ids, is_fenced: bool) -> bool {
        let (plan, mut others) = (&self.plan, self.keepers_words(is_fenced));
        others.retain(|id, _| !holders.contains(id));
        let is_attested = plan.attestation.disks_intact;
        let are_enough = keepers::choose(plan.anchor.fingerprint(), &others, is_attested).is_ok();
        self.passed_over
            .extend(holders.iter().filter(|_| are_enough));
        are_enough
    }

    /// Before the fence the logs may be growing, so each keeper's first end stands.
    fn keepers_words(&self, is_fenced: bool) -> Reports {
        let word = |(id, report): (&ReplicaId, &KeeperReport)| {
            let mut word = report.word.statement.report.clone();
            let later = self
                .rounds
                .keeper_comparisons
                .answers
                .get(id)
                .filter(|_| !is_fenced);
            (word.holds).extend(later.iter().flat_map(|it| &it.word.statement.report.holds));
            (word.answer.keeper == *id && !self.passed_over.contains(id)).then_some((*id, word))
        };
        self.keeper_reports(is_fenced)
            .answers
            .iter()
            .filter_map(word)
            .collect()
    }

    /// The ends that keepers have shown, what machines show to be released, and the operator's floor.
    fn keepers_points(&self) -> BTreeSet<Checkpoint> {
        let rounds = [&self.rounds.keeper_looks, &self.rounds.keeper_fences];
        let ends = rounds
            .iter()
            .flat_map(|it| it.answers.values().filter_map(KeeperReport::end));
        ends.map(|end| end.checkpoint())
            .chain(self.shown_by_machines(false))
            .chain(self.shown_by_machines(true))
            .chain(self.plan.floor)
            .chain(self.points_of_branches())
            .filter(|point| point.seqno.0 > 0)
            .collect()
    }

    /// Has each keeper say which of the shorter logs it holds. After a disaster no log grows, so the
    /// fence has asked that already. Gives those whose answers are still to come.
    fn compare_keepers(&mut self, is_fenced: bool) -> Ids {
        let (topic, round) = match is_fenced {
            true => (Topic::KeeperFence, &self.rounds.keeper_fences),
            false => (Topic::KeeperCompare, &self.rounds.keeper_comparisons),
        };
        let points = self.keepers_points();
        let is_due = |(id, report): &(&ReplicaId, &KeeperReport)| {
            let asked = self.compared_points.get(&(**id, is_fenced));
            let is_new = |point: &Checkpoint| {
                report.end().is_some_and(|end| point.seqno < end.seqno)
                    && asked.is_none_or(|asked| !asked.contains(point))
            };
            !round.pending.contains(id) && points.iter().any(is_new)
        };
        let reports = self.keeper_reports(is_fenced).answers.iter();
        let due = Ids::from_iter(reports.filter(is_due).map(|(id, _)| *id));
        let asked_again = &round.pending & &self.keeper_reports(is_fenced).answered();
        let mut awaited = &asked_again | &due;
        awaited.retain(|id| matches!(self.health_of(id), Health::Unheard | Health::Live));
        match is_fenced {
            true => self.fence_keepers(due),
            false => {
                (self.compared_points).extend(due.iter().map(|id| ((*id, false), points.clone())));
                self.ask_keepers(topic, due, self.keeper_look(points));
            }
        }
        awaited
    }
}

fn listed_in(lineage: &Lineage, identity: Fingerprint) -> Vec<Member> {
    listed_on(&lineage.keeper_lists, identity)
}

/// Everyone on the last two `lists` of `identity`, which are all that can be in force.
fn listed_on(lists: &[Signed<KeeperList>], identity: Fingerprint) -> Vec<Member> {
    let lists = lists.iter().rev().map(|it| &it.statement);
    let lists = lists.filter(|list| list.identity == identity).take(2);
    (lists.flat_map(|list| &list.keepers).map(Member::from)).collect()
}
