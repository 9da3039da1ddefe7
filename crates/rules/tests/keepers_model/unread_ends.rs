//! Keepers that have dropped their old segments, and so can compare no end but their own.
//!
//! Leaders and thieves of the service key give each keeper whatever they like, and call it released. Every
//! keeper counts: waking is left to the other searches.

use kedge_rules::keepers::{Answer, Disk, Past, Report, Reports, choose, outruns, settled};
use kedge_rules::quorum::Quorum;
use kedge_rules::safeguards::Safeguard::{self, UnreadEndsLieBeforeAWitnessedPoint};
use stateright::{Checker, Model, Property};

use crate::log::{BRANCH, Block, Log, PAYMENT};
use crate::scenario::{GOAL, NOTHING_LOST, STILL_KEPT, list};
use crate::world::id;

const KEEPERS: usize = 5;
const BLOCKS: u64 = 2;

struct Dropping(Option<Safeguard>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Keeper {
    log: Log,
    witnessed: Log,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct World {
    keepers: [Keeper; KEEPERS],
    /// The furthest log that a majority has held.
    released: Log,
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    Append(usize, Block),
    Witness(usize),
    Skip { keeper: usize, donor: usize },
}

fn listed() -> Quorum {
    Quorum::new([list(0..KEEPERS)])
}

impl World {
    fn answer(&self, at: usize) -> Answer {
        Answer {
            keeper: id(at),
            identity: Log::GENESIS.identity(),
            epoch: Log::GENESIS.epoch(),
            starts: Default::default(),
            counts: true,
            disk: Disk::Whole,
            is_fenced: false,
            end: self.keepers[at].log.end(),
        }
    }

    fn is_on_most(&self, log: Log) -> bool {
        listed().may_elect(|id| self.keepers[id.0 as usize].log.holds(log))
    }

    /// The log that a recovery takes from each set of keepers, if any, with the ends of its witnesses.
    fn recoveries(&self) -> impl Iterator<Item = (Log, Vec<Log>)> {
        let report = |at: usize| {
            let mut report = Report {
                answer: self.answer(at),
                keepers: listed(),
                holds: Default::default(),
            };
            report.note_release(self.keepers[at].log.checkpoint());
            report.note_witnessed(Some(self.keepers[at].witnessed.checkpoint()));
            (id(at), report)
        };
        let sets = (0..1u32 << KEEPERS).filter(|bits| 2 * bits.count_ones() as usize > KEEPERS);
        sets.filter_map(move |bits| {
            let heard = (0..KEEPERS).filter(|at| bits >> at & 1 == 1);
            let reports = Reports::from_iter(heard.map(report));
            let choice = choose(Log::GENESIS.identity(), &reports, false).ok()?;
            let ends = choice.witnesses.iter();
            let ends = ends.map(|id| self.keepers[id.0 as usize].log);
            Some((Log::with_root(choice.end.root), ends.collect()))
        })
    }
}

impl Model for Dropping {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let (log, witnessed, released) = (Log::GENESIS, Log::GENESIS, Log::GENESIS);
        let keepers = [Keeper { log, witnessed }; KEEPERS];
        vec![World { keepers, released }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for (keeper, it) in world.keepers.iter().enumerate() {
            if it.log.checkpoint().seqno.0 <= BLOCKS {
                steps.extend([PAYMENT, BRANCH].map(|block| Step::Append(keeper, block)));
            }
            steps.push(Step::Witness(keeper));
            steps.extend((0..KEEPERS).map(|donor| Step::Skip { keeper, donor }));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        self.0.into_iter().for_each(Safeguard::leave_out);
        let mut world = before.clone();
        match step {
            Step::Append(at, block) => world.keepers[at].log = world.keepers[at].log.then(block),
            Step::Witness(at) => {
                let replies = (0..KEEPERS).map(|it| (before.answer(it), Past::default()));
                let (replies, own) = (Vec::from_iter(replies), &mut world.keepers[at]);
                let holds = |it: &kedge_trust::Checkpoint| own.log.has_root(it.root);
                let point = settled(own.log.identity(), &listed(), &replies, holds)?;
                own.witnessed =
                    Some(Log::with_root(point.root)).filter(|it| it.holds(own.witnessed))?;
            }
            Step::Skip { keeper, donor } => {
                let (own, donor) = (&mut world.keepers[keeper], before.keepers[donor]);
                let is_longer = donor.log.checkpoint().seqno > own.log.checkpoint().seqno;
                let witnessed = Some(donor.witnessed.checkpoint());
                (is_longer && outruns(witnessed, &own.log.end()?)).then(|| own.log = donor.log)?;
            }
        }
        for log in world
            .keepers
            .map(|it| it.log)
            .into_iter()
            .flat_map(Log::prefixes)
        {
            if log.holds(world.released) && world.is_on_most(log) {
                world.released = log;
            }
        }
        // Keepers differ only in their state.
        (world.keepers).sort_by_key(|it| (it.log.end(), it.witnessed.end()));
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STILL_KEPT, |_, world: &World| {
                world.is_on_most(world.released)
            }),
            Property::always(NOTHING_LOST, |model: &Self, world: &World| {
                model.0.into_iter().for_each(Safeguard::leave_out);
                world.recoveries().all(|(log, _)| log.holds(world.released))
            }),
            Property::sometimes(GOAL, |_, world: &World| {
                let lags = |log: Log| !log.holds(world.released);
                world
                    .recoveries()
                    .any(|(_, ends)| ends.into_iter().any(lags))
            }),
        ]
    }
}

#[test]
fn an_end_that_cannot_be_compared_is_passed_over_only_before_a_witnessed_point() {
    let search = |left_out| Dropping(left_out).checker().spawn_bfs().join();
    search(None).assert_properties();
    let careless = search(Some(UnreadEndsLieBeforeAWitnessedPoint));
    careless.assert_any_discovery(STILL_KEPT);
    careless.assert_any_discovery(NOTHING_LOST);
}
