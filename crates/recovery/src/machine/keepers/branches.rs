//! What an operator's recovery does when the keepers hold rival branches. It goes through them, with a
//! loss that he accepts if no release tells the branches apart.

use kedge_protocol::Refusal;
use kedge_restore::Warning;
use kedge_rules::keepers::{self, PossibleLoss, Report};
use kedge_trust::{Checkpoint, Code};

use super::Kept;
use super::refusals::{ATTEST, UNCOMPARED};
use crate::machine::choose::Choice;
use crate::machine::refusals::grouped;
use crate::machine::{Machine, Step, Stop};
use crate::outcome::{LossToAccept, Refused};

impl Machine {
    fn is_conflict(&self, is_fenced: bool) -> bool {
        let (plan, words) = (&self.plan, self.keepers_words(is_fenced));
        let chosen = keepers::choose(
            plan.anchor.fingerprint(),
            &words,
            plan.attestation.disks_intact,
        );
        chosen == Err(PossibleLoss::Conflict)
    }

    /// All that the keepers have shown of their logs, if those may be rivals. Each says which it holds.
    pub(super) fn points_of_branches(&self) -> Vec<Checkpoint> {
        let are_rivals = |is_fenced: &bool| !self.is_unattended() && self.is_conflict(*is_fenced);
        let words = [false, true].into_iter().filter(are_rivals);
        let words = words.flat_map(|is_fenced| self.keepers_words(is_fenced).into_values());
        words
            .flat_map(|word| Vec::from_iter(word.points()))
            .chain(self.archived_ends())
            .collect()
    }

    /// A keeper of 0.5.0 shows neither its releases nor where its log parts, and records no branch.
    pub(super) fn check_rivals_are_upgraded(&self, is_fenced: bool) -> Result<(), Refusal> {
        let old = &self.keeper_reports(is_fenced).answered() & &self.outdated;
        if old.is_empty() || !self.is_conflict(is_fenced) {
            return Ok(());
        }
        let message = format!(
            "the keepers hold rival histories, and {} runs an earlier release, which cannot show \
             which was acknowledged.\nBring back any keeper that is away. Or upgrade the keepers, \
             and run this again",
            Vec::from_iter(old.iter().map(|id| self.plan.name(id))).join(", ")
        );
        Err(Refusal::new(Code::TooFewKeepers, message))
    }

    /// Hears the archive before a branch is offered with a loss. It holds only what was acknowledged.
    ///
    /// Two of the three keepers that answer hold a dead branch. The operator takes the one that he is
    /// offered, and drops payments that the third keeper and the archive have. So no branch is offered while the
    /// archive is unread either, unless the operator does without it.
    pub(super) fn hear_archive_on_branches(&mut self, is_fenced: bool) -> Step<()> {
        let branch = self.choose_branch(is_fenced, self.plan.attestation.disks_intact);
        let Some(branch) = branch.filter(|it| it.choice.loss_after.is_some()) else {
            return Ok(());
        };
        if !is_fenced {
            self.hear_archives()?;
        }
        let words = self.keepers_words(is_fenced);
        let tells_apart = |floor| words.values().any(|word| !word.has(&floor));
        if branch.adopted().is_some() || self.plan.floor.is_some_and(tells_apart) {
            return Ok(());
        }
        // Branches that show only behind the fence are seen by the next attempt's look.
        self.check_archives_read(false).map_err(|why| {
            let message = match keepers::are_rivals(&words) {
                true => format!("the keepers hold rival histories, and {}", why.message),
                false => format!("{UNCOMPARED}, and {}", why.message),
            };
            match (is_fenced, Refusal::new(why.code, message)) {
                (true, why) => Stop::Again(why),
                (false, why) => why.into(),
            }
        })
    }

    /// The branch to take, if it is rival branches that keep the reports from proving a log whole. With a
    /// loss, that is the one with the operator's floor, or else with the last release that a machine or the archive shows.
    pub(super) fn choose_branch(&self, is_fenced: bool, is_attested: bool) -> Option<Kept> {
        let words = self.keepers_words(is_fenced);
        let furthest_with = |point: Checkpoint| {
            let holders = words.values().filter(|word| word.has(&point));
            (holders.max_by_key(|word| word.answer.end)).map(|word: &Report| word.answer.keeper)
        };
        let shown = (self
            .shown_by_machines(is_fenced)
            .chain(self.archived_ends()))
        .max();
        let is_on_all = |point: &Checkpoint| words.values().all(|word| word.has(point));
        let wanted = self.plan.floor.or(shown).filter(|it| !is_on_all(it));
        let (identity, preferred) = (
            self.plan.anchor.fingerprint(),
            wanted.and_then(furthest_with),
        );
        let choice = keepers::choose_by_hand(identity, &words, is_attested, preferred).ok()?;
        let mut reports = self.keeper_reports(is_fenced).answers.clone();
        reports.retain(|id, _| words.contains_key(id));
        (!self.is_unattended()).then_some(Kept { choice, reports })
    }

    /// Refuses a branch whose loss the operator has not accepted. An earlier attempt's record settles that.
    pub(super) fn check_loss_is_accepted(
        &self,
        choice: &Choice,
        is_fenced: bool,
    ) -> Result<(), Refused> {
        let kept = choice.kept().filter(|_| choice.adopts.is_none());
        let Some((kept, last)) = kept.and_then(|kept| Some((kept, kept.choice.loss_after?))) else {
            return Ok(());
        };
        if (self.plan.attestation.accept_loss_after).is_some_and(|accepted| accepted <= last) {
            return Ok(());
        }
        let mut lines = vec![
            match keepers::are_rivals(&self.keepers_words(is_fenced)) {
                true => format!(
                    "the keepers hold rival histories, which part after seqno {last}, and nothing \
                     shows which was acknowledged."
                ),
                false => format!("{UNCOMPARED}. Bring the archive back, if it is away."),
            },
            self.branches_in_words(kept),
            self.reasons_of(self.keeper_reports(is_fenced), &self.all_keepers()),
        ];
        if kept.reports.len() < kept.choice.keepers.voters().len() {
            lines.push("Bring the other keepers back, since they may show it.".into());
        }
        if (self.choose_branch(is_fenced, true)).is_some_and(|it| it.choice.loss_after.is_none()) {
            lines.push(format!(
                "A majority holds one of them, but has restarted since, and cannot prove that it never \
                 held the other. Ask {ATTEST}."
            ));
        }
        // The floor binds the run to this branch, although what showed it may be out of reach by then.
        lines.push(format!(
            "Or take the history of {} with --accept-loss-after {last} --floor {}:{}. To take another, \
             name its end with --floor instead",
            self.plan.name(&choice.holder),
            kept.choice.end.seqno,
            kept.choice.end.root
        ));
        lines.retain(|line| !line.is_empty());
        let findings = self.findings(choice, choice.completeness, is_fenced);
        Err(Refused {
            refusal: Refusal::new(Code::TooFewKeepers, lines.join("\n")),
            loss: Some(LossToAccept { last, findings }.into()),
        })
    }

    pub(super) fn warning_of_branches(&self, kept: &Kept) -> Option<Warning> {
        let words = (kept.reports.iter()).map(|(id, it)| (*id, it.word.statement.report.clone()));
        let are_rivals = keepers::are_rivals(&words.collect())
            || keepers::are_rivals(&self.keepers_words(false));
        let fate = match kept.choice.loss_after {
            Some(_) => "The others may have been acknowledged",
            None => "The others were never acknowledged",
        };
        let message = format!(
            "the keepers hold rival histories, so replicas were cloned or rolled back. That of {} is \
             taken. {fate}.\n{}",
            self.plan.name(&kept.choice.holder),
            self.branches_in_words(kept)
        );
        (kept.choice.has_rivals && are_rivals).then(|| Warning::new(Code::HistoryDiverged, message))
    }

    fn branches_in_words(&self, kept: &Kept) -> String {
        grouped(kept.reports.iter().filter_map(|(id, report)| {
            let end = report.end()?;
            Some((
                self.plan.name(id),
                format!("ends at {}:{}", end.seqno, end.root),
            ))
        }))
    }

    /// The last resort would take the longest branch, which may be the dead one.
    pub(super) fn rivals_need_no_last_resort(&self) -> Option<Refusal> {
        let kept = self.choose_branch(false, self.plan.attestation.disks_intact)?;
        let is_enough = kept.choice.has_rivals && self.check_not_outrun(&kept, false).is_ok();
        let message = "enough keepers answer. They hold rival histories, of which the last resort might \
                       keep one that was never acknowledged. Leave out --without-keepers";
        is_enough.then(|| Refusal::new(Code::BadSettings, message))
    }
}
