//! A disaster as stateright sees it: what may happen in a state, and what must hold.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use kedge_recovery::{Attestation, Ending, Kind, Plan};
use kedge_trust::{Completeness, Seqno};
use stateright::{Model, Property};

use crate::Safeguard;
use crate::command::{Command, Step};
use crate::world::*;

pub const NOTHING_LOST: &str = "no acknowledgement is lost unless the link says so";
pub const ALL_FOUND_IS_KEPT: &str = "all that a source shows to be committed is kept";
pub const ONE_SUCCESSOR: &str = "no identity has two published successors";
pub const NO_DEAD_END: &str = "the runbook leads to a successor that opens";
pub const OPENS: &str = "a successor opens";

#[derive(Clone, Default)]
pub struct Scenario {
    pub world: World,
    pub without: Option<Safeguard>,
    /// For each run of the command, the nodes that it cannot reach.
    pub runs: Vec<&'static [usize]>,
    pub runs_overlap: bool,
    /// The operator makes a plan by two dry runs, accepts the loss that the first names, and gives
    /// every run that plan. Otherwise each run is the plain command.
    pub is_planned: bool,
    /// What the plain command is given with `--accept-loss-after`.
    pub accepts_loss_after: Option<u64>,
    pub budget: Budget,
    /// What no link may lack, although it accepts a loss.
    pub must_keep: &'static str,
    pub must_open: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Budget {
    pub payments: u8,
    pub kills: u8,
    /// Of a replica's disk, before the last run.
    pub losses: u8,
}

#[derive(Clone)]
pub struct State {
    pub world: World,
    commands: Vec<Command>,
    plan: Option<Plan>,
    budget: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Run,
    Step(usize, Step),
    Kill(usize),
    /// A leader has a payment acknowledged by three of five keepers, from this one on.
    PayThrough(usize),
    Empty(usize),
    UploadLands,
}

impl Scenario {
    /// Every thread of a search calls this before it runs the product's code.
    fn leave_rule_out(&self) {
        if let Some(Safeguard::Rule(rule)) = self.without {
            rule.leave_out();
        }
    }

    fn plain(&self, world: &World, attempt: u64) -> Plan {
        let spares = (world.replicas..world.nodes.len()).filter(|at| Some(*at) != world.removed);
        Plan {
            spares: spares.map(member).collect(),
            without_archive: world.archive.is_none(),
            keepers: world.keeper_members(),
            attestation: Attestation {
                disks_intact: false,
                accept_loss_after: self.accepts_loss_after.map(Seqno),
            },
            kind: match world.keepers.is_empty() {
                true => Kind::LAST_RESORT,
                false => Kind::ThroughKeepers,
            },
            ..Plan::new(
                KEYS[world.newest].1.clone(),
                (0..world.replicas)
                    .chain(world.removed)
                    .map(member)
                    .collect(),
                attempt,
            )
        }
    }

    /// The runbook's steps up to the approvals. `None` if a dry run refuses for good.
    fn approved(&self, world: &mut World) -> Option<Plan> {
        let mut plan = self.plain(world, 0);
        let mut dry_run = |plan: &Plan| {
            Command::start((plan.clone(), true), self.runs[0], world, self.without)
                .ending
                .0
        };
        if let Ending::Refused(refused) = dry_run(&plan)? {
            plan.attestation.accept_loss_after = Some(refused.loss?.last);
        }
        let Ending::Previewed(preview) = dry_run(&plan)? else {
            panic!("the loss that was named is refused");
        };
        plan.adopt(plan.proposal(&preview));
        Some(plan)
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        self.leave_rule_out();
        let mut world = self.world.clone();
        let plan = self.is_planned.then(|| self.approved(&mut world)).flatten();
        vec![State {
            world,
            commands: Vec::new(),
            plan,
            budget: self.budget,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let State { world, budget, .. } = state;
        let (is_idle, runs_left) = (state.is_idle(), self.runs.len() - state.commands.len());
        if runs_left > 0
            && (is_idle || self.runs_overlap)
            && self.is_planned == state.plan.is_some()
        {
            actions.push(Action::Run);
        }
        for (number, command) in state.commands.iter().enumerate() {
            actions.extend(
                command
                    .steps()
                    .into_iter()
                    .map(|step| Action::Step(number, step)),
            );
            let may_die = command.is_running() && budget.kills > 0 && runs_left > 0;
            actions.extend(may_die.then_some(Action::Kill(number)));
        }
        if budget.payments > 0 && !is_idle {
            actions.extend((0..world.keepers.len()).map(Action::PayThrough));
        }
        if budget.losses > 0 && is_idle && runs_left == 1 {
            actions.extend((1..world.replicas).map(Action::Empty));
        }
        actions.extend(world.late_upload.as_ref().map(|_| Action::UploadLands));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        self.leave_rule_out();
        let mut next = state.clone();
        let (world, budget) = (&mut next.world, &mut next.budget);
        match action {
            Action::Run => {
                let number = state.commands.len();
                let plain = self.plain(world, number as u64);
                let plan = state.plan.clone().map_or(plain, |plan| Plan {
                    attempt: number as u64,
                    ..plan
                });
                let command = Command::start((plan, false), self.runs[number], world, self.without);
                next.commands.push(command);
            }
            Action::Step(number, step) => next.commands[number].take(step, world, self.without),
            Action::Kill(number) => {
                budget.kills -= 1;
                next.commands[number].kill();
            }
            Action::PayThrough(first) => {
                budget.payments -= 1;
                world.pay_through(&[0, 1, 2].map(|next| (first + next) % world.keepers.len()))?;
            }
            Action::Empty(at) => {
                budget.losses -= 1;
                world.nodes[at].disks.clear();
                world.nodes[at].start += 1;
            }
            Action::UploadLands => world.archive = Some((world.late_upload.clone()?, true)),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| {
                let keeps = |one: &Identity, told: &String| match one.completeness {
                    Completeness::LossAccepted { after, .. } => {
                        shared(&one.endorsed, told) >= told.len().min(after.0 as usize)
                    }
                    _ => one.endorsed.starts_with(told),
                };
                (state.published(0))
                    .all(|one| state.world.acknowledged.iter().all(|it| keeps(one, it)))
            }),
            Property::always(ALL_FOUND_IS_KEPT, |scenario: &Self, state: &State| {
                let keeps = |one: &Identity| {
                    one.endorsed.starts_with(scenario.must_keep)
                        && one.endorsed.starts_with(&one.uploaded)
                };
                state.published(0).all(keeps)
            }),
            Property::always(ONE_SUCCESSOR, |_, state: &State| {
                (0..=state.world.successors.len()).all(|parent| state.published(parent).count() < 2)
            }),
            Property::always(NO_DEAD_END, |scenario: &Self, state: &State| {
                let is_over = state.commands.len() == scenario.runs.len() && state.is_idle();
                let is_stuck = scenario.is_planned != state.plan.is_some();
                !scenario.must_open || !(is_stuck || is_over) || state.has_opened()
            }),
            Property::sometimes(OPENS, |_, state: &State| state.has_opened()),
        ]
    }
}

impl State {
    fn is_idle(&self) -> bool {
        !self.commands.iter().any(Command::is_running)
    }

    fn has_opened(&self) -> bool {
        let opened = |command: &Command| matches!(command.ending.0, Some(Ending::Opened(_)));
        self.commands.iter().any(opened)
    }

    fn published(&self, parent: usize) -> impl Iterator<Item = &Identity> {
        (self.world.successors.iter()).filter(move |one| one.is_published && one.parent == parent)
    }

    fn digest(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish()
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.world, &self.commands, self.budget).hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl fmt::Debug for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for command in &self.commands {
            if let Some(Ending::Refused(refused)) = &command.ending.0 {
                write!(f, "{:?}, ", refused.refusal)?;
            }
        }
        self.world.fmt(f)
    }
}
