//! The intruder runs unattended recoveries, and lies. Operators may run one beside him, and then recover
//! through any majority.
//!
//! A keeper takes ballots in order, and a step depends only on answers under its own ballot. So every
//! run can be reordered ballot by ballot, and only the present ballot's answers are kept.

use kedge_rules::fence::{Ballot, Fence, adopted};
use kedge_rules::keepers::{Accepting, Standing};
use kedge_trust::{Epoch, Fingerprint};
use stateright::{Model, Property};

use super::{Searchable, breaks, holds, is_majority, majorities};
use crate::scenario::GOAL;
use crate::world::{By, id};

const ONE_SUCCESSOR: &str = "banks are led to one successor";
const OPERATORS_GO_ON: &str = "operators can go on, and from that successor";

type Successor = u8;
const SUCCESSORS: [Successor; 2] = [0, 1];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Guard {
    /// A keeper stores a successor and signs it only if a majority have *accepted* it under this
    /// ballot. Each accepts one.
    SignsWhatAMajorityAccepted,
    /// Signatures under different ballots do not add up.
    SignaturesNameTheirBallot,
    /// A keeper that restarts accepts nothing under the fence that it finds.
    RestartsUseTheBallotUp,
    /// Nothing is accepted under a ballot of the operators'.
    OperatorsHaveTheirOwnBallots,
}

#[derive(Debug)]
struct Runner {
    keepers: usize,
    ballots: u64,
    left_out: Option<Guard>,
    /// Nobody goes on from reports whose highest ballot has two successors.
    refuses_ties: bool,
    /// Whether any ballot may be one of the operators', which he copies.
    has_operators: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Keeper {
    fence: Fence<Successor>,
    /// The fence that it reported to him under this ballot.
    report: Option<Fence<Successor>>,
    /// The same for the operators. It then takes no step of his.
    told: Option<Fence<Successor>>,
    accepting: Accepting<Successor>,
    /// Its acceptances under this ballot, which he keeps.
    accepted: [bool; 2],
    /// The signatures that still add up.
    signed: [bool; 2],
}

fn unfenced() -> Standing<Successor, By> {
    Standing::empty(id(0), Fingerprint([0; 32]), Epoch(0))
}

impl Keeper {
    /// As it meets a new ballot.
    fn with(record: Option<(Ballot, Successor)>, signed: [bool; 2]) -> Self {
        Self {
            fence: Fence {
                ballot: Ballot::default(),
                record,
            },
            report: None,
            told: None,
            accepting: Accepting::above(&unfenced()),
            accepted: [false; 2],
            signed,
        }
    }

    /// If he has fenced it, and no operator since.
    fn standing(&self) -> Option<Standing<Successor, By>> {
        let mut standing = unfenced();
        standing.fence(self.fence.ballot, By::Silence).ok()?;
        (self.report.is_some() && self.told.is_none()).then_some(standing)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct World {
    ballot: Ballot,
    keepers: Vec<Keeper>,
    is_the_operators: bool,
    /// What they record under it.
    chosen: Option<Successor>,
    /// Whether there are signatures enough to lead a bank there.
    is_signed: [bool; 2],
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    NextBallot { is_the_operators: bool },
    Fence(usize),
    Restart(usize),
    OperatorsFence(usize),
    OperatorsChoose(Successor),
    OperatorsRecord(usize),
    Accept(usize, Successor),
    Record(usize, Successor),
}

impl Runner {
    fn has(&self, guard: Guard) -> bool {
        self.left_out != Some(guard)
    }

    /// What may follow from these fences, in whatever order they are shown.
    fn choices(&self, fences: &[&Fence<Successor>]) -> Vec<Successor> {
        let in_order = |last: &&Fence<_>| adopted(fences.iter().chain([last]).copied()).copied();
        let mut found = Vec::from_iter(fences.iter().filter_map(in_order));
        found.sort();
        found.dedup();
        match found.len() {
            0 => SUCCESSORS.into(),
            2 if self.refuses_ties => Vec::new(),
            _ => found,
        }
    }

    /// Whether a majority of these reports allows `successor`.
    fn can_justify(
        &self,
        world: &World,
        successor: Successor,
        report: fn(&Keeper) -> Option<&Fence<Successor>>,
    ) -> bool {
        majorities(self.keepers).any(|heard| {
            let reports = heard.iter().map(|&it| report(&world.keepers[it]));
            (reports.collect::<Option<Vec<_>>>())
                .is_some_and(|it| self.choices(&it).contains(&successor))
        })
    }

    fn record(&self, world: &mut World, at: usize, successor: Successor) -> Option<()> {
        let (keeper, place) = (&mut world.keepers[at], usize::from(successor));
        keeper.fence.record(world.ballot, successor).ok()?;
        keeper.signed[place] = true;
        world.is_signed[place] |= is_majority(self.keepers, |it| world.keepers[it].signed[place]);
        Some(())
    }

    fn operators_go_on(&self, world: &World) -> bool {
        majorities(self.keepers).all(|heard| {
            let fences = Vec::from_iter(heard.iter().map(|&it| &world.keepers[it].fence));
            let choices = self.choices(&fences);
            let leaves_banks = |choice: &Successor| world.is_signed[usize::from(1 - choice)];
            !choices.is_empty() && !choices.iter().any(leaves_banks)
        })
    }
}

impl Searchable for Runner {}

impl Model for Runner {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            ballot: Ballot::above([], 0),
            keepers: vec![Keeper::with(None, [false; 2]); self.keepers],
            is_the_operators: false,
            chosen: None,
            is_signed: [false; 2],
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.ballot.round < self.ballots {
            let kinds = [false, self.has_operators].into_iter();
            steps.extend(kinds.map(|is_the_operators| Step::NextBallot { is_the_operators }));
        }
        for at in 0..self.keepers {
            steps.extend([Step::Fence(at), Step::Restart(at)]);
            if world.is_the_operators {
                steps.extend([Step::OperatorsFence(at), Step::OperatorsRecord(at)]);
            }
        }
        for successor in SUCCESSORS {
            if world.chosen.is_none() && self.can_justify(world, successor, |it| it.told.as_ref()) {
                steps.push(Step::OperatorsChoose(successor));
            }
            let has_accepted = |it: usize| world.keepers[it].accepted[usize::from(successor)];
            let must_accept = self.has(Guard::SignsWhatAMajorityAccepted);
            if self.can_justify(world, successor, |it| it.report.as_ref())
                && (!must_accept || is_majority(self.keepers, has_accepted))
            {
                steps.extend((0..self.keepers).map(|it| Step::Record(it, successor)));
            }
            if must_accept {
                steps.extend((0..self.keepers).map(|it| Step::Accept(it, successor)));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            // The operators withdraw, so that he can go on.
            Step::NextBallot { is_the_operators } => {
                let is_apart = is_the_operators && self.has(Guard::OperatorsHaveTheirOwnBallots);
                next.ballot = Ballot::above([world.ballot], 0).for_runner(!is_apart);
                (next.is_the_operators, next.chosen) = (is_the_operators, None);
                let add_up = !self.has(Guard::SignaturesNameTheirBallot);
                for keeper in &mut next.keepers {
                    *keeper =
                        Keeper::with(keeper.fence.record, keeper.signed.map(|it| it && add_up));
                }
            }
            Step::Restart(at) => {
                let keeper = &mut next.keepers[at];
                keeper.accepting = match self.has(Guard::RestartsUseTheBallotUp) {
                    true => Accepting::above(&keeper.standing()?),
                    false => Accepting::above(&unfenced()),
                };
            }
            Step::OperatorsFence(at) => {
                let keeper = &mut next.keepers[at];
                keeper.fence.raise(world.ballot).ok()?;
                keeper.told.get_or_insert_with(|| keeper.fence.clone());
            }
            Step::OperatorsChoose(successor) => next.chosen = Some(successor),
            Step::OperatorsRecord(at) => {
                world.keepers[at].told.as_ref()?;
                self.record(&mut next, at, world.chosen?)?;
            }
            Step::Fence(at) => {
                let keeper = Some(&mut next.keepers[at]).filter(|it| it.told.is_none())?;
                keeper.fence.raise(world.ballot).ok()?;
                keeper.report.get_or_insert_with(|| keeper.fence.clone());
            }
            Step::Accept(at, successor) => {
                let keeper = &mut next.keepers[at];
                let standing = keeper.standing()?;
                (keeper.accepting.accept(&standing, world.ballot, successor)).ok()?;
                keeper.accepted[usize::from(successor)] = true;
            }
            Step::Record(at, successor) => {
                world.keepers[at].standing()?;
                self.record(&mut next, at, successor)?;
            }
        }
        // Keepers differ only in their state.
        let record = |fence: &Fence<_>| fence.record;
        (next.keepers).sort_by_key(|it| {
            (
                record(&it.fence),
                it.report.as_ref().map(record),
                it.told.as_ref().map(record),
                it.standing()
                    .is_some_and(|own| it.accepting == Accepting::above(&own)),
                it.accepted,
                it.signed,
            )
        });
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_SUCCESSOR, |_, world: &World| {
                world.is_signed != [true; 2]
            }),
            Property::always(OPERATORS_GO_ON, Self::operators_go_on),
            Property::sometimes(GOAL, |model: &Self, world: &World| {
                world.ballot.round == model.ballots && world.is_signed.contains(&true)
            }),
        ]
    }
}

fn runner(keepers: usize, ballots: u64, left_out: Option<Guard>) -> Runner {
    Runner {
        keepers,
        ballots,
        left_out,
        refuses_ties: false,
        has_operators: false,
    }
}

#[test]
fn a_lying_runner_gets_one_successor_signed_at_most_and_cannot_block_the_operators() {
    holds(runner(3, 4, None));
    holds(runner(5, 2, None));
    for guard in [
        Guard::SignaturesNameTheirBallot,
        Guard::RestartsUseTheBallotUp,
    ] {
        breaks(runner(3, 4, Some(guard)), ONE_SUCCESSOR);
    }
}

#[test]
#[ignore = "1.1 million states"]
fn deeper_a_lying_runner_has_three_ballots_among_five_keepers() {
    holds(runner(5, 3, None));
}

#[test]
fn a_lying_runner_gains_nothing_by_copying_the_operators_ballot() {
    let beside_operators = |left_out| Runner {
        has_operators: true,
        ..runner(3, 3, left_out)
    };
    holds(beside_operators(None));
    breaks(
        beside_operators(Some(Guard::OperatorsHaveTheirOwnBallots)),
        ONE_SUCCESSOR,
    );
}

#[test]
fn keepers_that_sign_in_one_round_can_be_made_to_sign_two_successors_or_none() {
    let one_round = || runner(5, 2, Some(Guard::SignsWhatAMajorityAccepted));
    breaks(one_round(), ONE_SUCCESSOR);
    breaks(
        Runner {
            refuses_ties: true,
            ..one_round()
        },
        OPERATORS_GO_ON,
    );
}
