//! Whether the new replicas can take the way to the state that the operator has chosen.
//!
//! `--snapshot` names a path, and each replica reads its own. They lack the file, and the archive is
//! unmounted. The recovery closes a healthy service, and only then finds that nobody can restore it.

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::TryChoices;
use kedge_restore::Warning;
use kedge_store::ReplicaId;

use super::choose::Choice;
use super::{Machine, SECOND_LOOKS, Step, Stop, Topic, require};
use crate::round::Obstacle;
use crate::seats::are_enough;
use crate::{Ids, id_of};

impl Machine {
    /// What the replicas would do in place of a named snapshot that fails, each thing once.
    pub(super) fn trial_warnings(&self) -> Vec<Warning> {
        let mut all = Vec::new();
        for warning in self.rounds.trials.answers.values().flat_map(|it| &it.0) {
            if !all.contains(warning) {
                all.push(warning.clone());
            }
        }
        all
    }

    pub(super) fn try_choices(&mut self, choice: &Choice, members: &[Member]) -> Step<()> {
        let (plan, looks) = (self.plan.clone(), self.rounds.looks.answered());
        // Without keepers, the holder's rehearsal has tried a full replay.
        let is_chosen = match plan.choices.full_replay {
            true => choice.kept().is_some(),
            false => plan.choices.snapshot.is_some(),
        };
        // An import closes no service, and an earlier attempt's successor has another ledger.
        if !is_chosen || self.has_tried_choices || plan.is_import() || choice.adopts.is_some() {
            return Ok(());
        }
        let step = TryChoices {
            anchor: plan.anchor.pem().into(),
            choices: plan.choices.clone(),
            found: choice.found(),
            sources: self.suppliers(choice, &self.rounds.looks.answers),
        };
        let is_due = |id: &ReplicaId| looks.contains(id) && !self.rounds.trials.was_asked(id);
        let due = Ids::from_iter(members.iter().map(id_of).filter(is_due));
        self.ask(Topic::TryChoices, due, step);
        let trials = &self.rounds.trials;
        if are_enough(members, |id| trials.answers.contains_key(id)) {
            // Another attempt may seat other machines, unless the operator has named them.
            self.has_tried_choices = plan.replicas.is_some();
            return Ok(());
        }
        // A trial fills its machine's link, so one that is only quiet is waited for.
        require(trials.pending.is_empty())?;
        if self.setbacks < SECOND_LOOKS && trials.refused(Obstacle::Silent).is_some() {
            return Err(Stop::Again(trials.shortfall("try the restore")));
        }
        let lacks_files = |why: &&Refusal| {
            matches!(
                Obstacle::of(why),
                Obstacle::Choice | Obstacle::Damaged | Obstacle::Storage
            )
        };
        let failure = |id: &ReplicaId| trials.refusals.get(id).filter(lacks_files);
        let may_do = are_enough(members, |id| looks.contains(id) && failure(id).is_none());
        match looks.iter().find_map(failure).filter(|_| !may_do) {
            Some(why) => Err(why.clone().into()),
            None => Ok(()),
        }
    }
}
