//! Keepers report silence, nodes fence by those reports, and operators withdraw their own fence.
//!
//! There is no clock. A keeper may find the leader silent at any moment, though that lives and
//! releases, and at any moment all reports so far may lapse. Nodes share every report, and keep it.

use std::time::Duration;

use kedge_rules::keepers::Fenced;
use kedge_rules::keepers::unattended::{Reported, Vigil, authorise};

use crate::recovery::ballot;
use crate::scenario::{Run, Scenario, Step, Telling};
use crate::world::{Attempt, MOST_RUNS, World, id};

/// A keeper's last report.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Silence {
    is_fresh: bool,
    is_fenced: bool,
}

const FRESH: Silence = Silence {
    is_fresh: true,
    is_fenced: false,
};
const OLD: Silence = Silence {
    is_fresh: false,
    is_fenced: false,
};

impl World {
    /// The keeper reports if it may, having heard no leader for ever so long if it `is_cut_off`.
    pub fn report(&mut self, at: usize, is_cut_off: bool) -> Option<()> {
        let (keeper, recover_after) = (&self.keepers[at], Duration::from_secs(1));
        let vigil = Vigil {
            recover_after: Some(recover_after),
            recurrences: 0,
            counts: keeper.answer().counts,
            silent_for: recover_after * u32::from(is_cut_off),
            is_reopening: false,
            is_held: false,
            is_stopped: false,
            fenced: keeper.standing.fenced(),
        };
        vigil.due_in().filter(Duration::is_zero)?;
        let is_fenced = vigil.fenced != Fenced::No;
        self.keeper(at).silence = Some(Silence { is_fenced, ..FRESH });
        Some(())
    }

    pub fn let_reports_lapse(&mut self) {
        for at in 0..self.keepers.len() {
            if self.keepers[at].silence.is_some() {
                self.keeper(at).silence = Some(OLD);
            }
        }
    }

    pub fn withdraw(&mut self, run: usize, at: usize) -> Option<()> {
        self.keeper(at).standing.withdraw(ballot(run)).ok()
    }

    fn fenced(&self, how: Fenced) -> usize {
        let keepers = self.keepers.iter();
        keepers.filter(|it| it.standing.fenced() == how).count()
    }

    /// Whether a majority has reported since reports last lapsed. No rule sees this.
    pub fn is_silent(&self) -> bool {
        let reporters = self.keepers.iter().filter(|it| it.silence == Some(FRESH));
        reporters.count() > self.keepers.len() / 2
    }
}

impl Scenario {
    pub fn steps_of_silence(&self, up: impl Iterator<Item = usize>, steps: &mut Vec<Step>) {
        if self.follows_reports {
            steps.extend(up.map(|keeper| Step::Report { keeper }));
            steps.push(Step::Lapse);
        }
    }

    /// Whether all the reports that a node could show let it fence this keeper. Every copy of an
    /// automatic fence brings old ones from a majority.
    pub fn is_authorised(&self, world: &World, at: usize) -> bool {
        let all = 0..world.keepers.len();
        let carried = match self.follows_reports {
            true => (world.fenced(Fenced::Automatically) > 0).then_some(OLD),
            false => Some(FRESH),
        };
        let reports = all.flat_map(|keeper| {
            let own = world.keepers[keeper].silence.into_iter().chain(carried);
            own.map(move |it| Reported {
                keeper: id(keeper),
                is_fresh: it.is_fresh,
                is_fenced: it.is_fenced,
            })
        });
        let keeper = &world.keepers[at];
        authorise(
            &self.in_force(world, keeper.log),
            reports,
            keeper.standing.fenced(),
        )
        .is_ok()
    }

    /// Whether an automatic run has got past the fence of operators who had enough keepers first, and
    /// did not withdraw.
    pub fn are_operators_outbid(&self, world: &World) -> bool {
        let has_chosen = |run: &usize| world.runs[*run] != Attempt::Fencing;
        let operators = (0..self.runs.len()).filter(|run| self.runs[*run] == Run::First);
        operators.filter(has_chosen).any(|theirs| {
            (theirs..self.runs.len())
                .take_while(|run| self.runs[*run] != Run::Withdrawal)
                .any(|run| self.runs[run] == Run::Automatic && has_chosen(&run))
        })
    }

    /// Every run dies now, the faults end, and the operators withdraw. Says whether one more node then
    /// publishes a successor, unless the service needs none. The leader lives, so keepers find it
    /// silent only if fences keep it from releasing.
    pub fn can_be_finished(&self, world: &World) -> bool {
        let (all, last) = (0..world.keepers.len(), MOST_RUNS - 1);
        if world.published().next().is_some() {
            return true;
        }
        let (mut world, mut scenario) = (world.clone(), self.clone());
        scenario.runs = &[Run::Automatic; MOST_RUNS];
        // The first greetings may only tell a keeper of a start that it has forgotten.
        for (at, other) in
            (all.clone().chain(all.clone())).flat_map(|at| all.clone().map(move |it| (at, it)))
        {
            if at != other && !world.keepers[at].waking.counts() {
                self.greet(&mut world, at, other, true);
            }
        }
        let is_closed = world.fenced(Fenced::No) <= all.len() / 2;
        // The withdrawal reaches one of the keepers that need it, and the others hear of it there.
        let is_suspended = |at: &usize| world.keepers[*at].standing.fenced() == Fenced::ByOperators;
        let told = all.clone().find(is_suspended).unwrap_or(0);
        world.withdraw(last - 1, told);
        for at in all.clone().filter(|at| *at != told) {
            (0..2).for_each(|_| self.greet(&mut world, at, told, true));
        }
        if !is_closed && world.fenced(Fenced::Automatically) == 0 {
            return true;
        }
        world.let_reports_lapse();
        all.clone().for_each(|at| _ = world.report(at, is_closed));
        all.clone()
            .for_each(|at| _ = scenario.fence(&mut world, last, at, Telling::End));
        scenario.choose(&mut world, last, None);
        all.for_each(|at| _ = scenario.record(&mut world, last, at));
        world.published().next().is_some()
    }
}
