//! The intruder runs unattended recoveries, and lies. Operators then recover through any majority.
//!
//! A keeper takes ballots in order, and a step depends only on answers under its own ballot. So every
//! run can be reordered ballot by ballot, and only the present ballot's answers are kept.

use kedge_rules::fence::{Ballot, Fence, adopted};
use stateright::{Model, Property};

use super::{Searchable, breaks, holds, is_majority, majorities};
use crate::scenario::GOAL;

const ONE_SUCCESSOR: &str = "banks are led to one successor";
const OPERATORS_GO_ON: &str = "operators can go on, and from that successor";

type Successor = u8;
const SUCCESSORS: [Successor; 2] = [0, 1];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Guard {
    /// A keeper stores a successor and signs it only if a majority have *accepted* it under this
    /// ballot. Each accepts one.
    SignsWhatAMajorityAccepted,
    /// Signatures under different ballots do not add up. This one is the product's.
    SignaturesNameTheirBallot,
}

#[derive(Debug)]
struct Runner {
    keepers: usize,
    ballots: u64,
    left_out: Option<Guard>,
    /// Nobody goes on from reports whose highest ballot has two successors.
    refuses_ties: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Keeper {
    fence: Fence<Successor>,
    /// The fence that it reported under this ballot.
    report: Option<Fence<Successor>>,
    accepted: Option<Successor>,
    /// The signatures that still add up.
    signed: [bool; 2],
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct World {
    ballot: Ballot,
    keepers: Vec<Keeper>,
    /// Whether the intruder has signatures enough to lead a bank there.
    is_signed: [bool; 2],
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    NextBallot,
    Fence(usize),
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

    /// Whether the intruder has a majority of reports that allow `successor`.
    fn can_justify(&self, world: &World, successor: Successor) -> bool {
        majorities(self.keepers).any(|heard| {
            let reports = heard.iter().map(|&it| world.keepers[it].report.as_ref());
            (reports.collect::<Option<Vec<_>>>())
                .is_some_and(|it| self.choices(&it).contains(&successor))
        })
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
            keepers: vec![Keeper::default(); self.keepers],
            is_signed: [false; 2],
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((world.ballot.round < self.ballots).then_some(Step::NextBallot));
        steps.extend((0..self.keepers).map(Step::Fence));
        for successor in SUCCESSORS
            .into_iter()
            .filter(|&it| self.can_justify(world, it))
        {
            let has_accepted = |it: usize| world.keepers[it].accepted == Some(successor);
            let must_accept = self.has(Guard::SignsWhatAMajorityAccepted);
            if !must_accept || is_majority(self.keepers, has_accepted) {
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
            Step::NextBallot => {
                next.ballot = Ballot::above([world.ballot], 0);
                for keeper in &mut next.keepers {
                    (keeper.report, keeper.accepted) = (None, None);
                    keeper.fence.ballot = Ballot::default();
                    if self.has(Guard::SignaturesNameTheirBallot) {
                        keeper.signed = [false; 2];
                    }
                }
            }
            Step::Fence(at) => {
                let keeper = &mut next.keepers[at];
                keeper.fence.raise(world.ballot).ok()?;
                keeper.report.get_or_insert_with(|| keeper.fence.clone());
            }
            Step::Accept(at, successor) => {
                let keeper = &mut next.keepers[at];
                keeper.report.as_ref()?;
                keeper.accepted.get_or_insert(successor);
            }
            Step::Record(at, successor) => {
                let keeper = &mut next.keepers[at];
                keeper.report.as_ref()?;
                keeper.fence.record(world.ballot, successor).ok()?;
                let place = usize::from(successor);
                keeper.signed[place] = true;
                next.is_signed[place] |=
                    is_majority(self.keepers, |it| next.keepers[it].signed[place]);
            }
        }
        // Keepers differ only in their state.
        let record = |fence: &Fence<_>| fence.record;
        (next.keepers).sort_by_key(|it| {
            (
                record(&it.fence),
                it.report.as_ref().map(record),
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
    }
}

#[test]
fn a_lying_runner_gets_one_successor_signed_at_most_and_cannot_block_the_operators() {
    holds(runner(3, 4, None));
    holds(runner(5, 3, None));
    breaks(
        runner(3, 4, Some(Guard::SignaturesNameTheirBallot)),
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
