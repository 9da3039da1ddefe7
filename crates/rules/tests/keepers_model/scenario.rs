//! The bounds of one search, its steps, and the promises that it checks.

use std::sync::Arc;

use kedge_rules::keepers::{List, in_force, may_follow};
use kedge_rules::quorum::Quorum;
use kedge_rules::safeguards::Safeguard;
use stateright::{Model, Property};

use crate::keeper::{Image, awake, founder};
use crate::log::{Block, Log};
use crate::world::{Attempt, LEADERS, Leader, World, id};

pub const NOTHING_LOST: &str =
    "a successor holds all that its parent released, up to any loss that it admits";
pub const STILL_KEPT: &str = "no majority counts without all that was released";
pub const ONE_HISTORY: &str = "no rival entries are released";
pub const FRESH_READS: &str = "a read shows all that was released before it arrived";
pub const ONE_SUCCESSOR: &str = "an identity has one successor";
pub const RECORDS_HAVE_LOGS: &str = "whoever has a record has its log";
pub const ONLY_AFTER_SILENCE: &str =
    "no node begins a recovery unless a majority has just reported";
pub const OPERATORS_OUTRANK: &str = "no node outbids the operators";
pub const CAN_BE_FINISHED: &str = "whatever runs have left, one more node can finish";
pub const GOAL: &str = "the search reaches its goal";

/// A mistake that the rules cannot make, so the model makes it for them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mistake {
    /// A victim may tell a recovery that it holds no payment.
    Understating,
    /// A run fences a minority of keepers, takes the replicas' log, and calls that lossless.
    LosslessWithoutKeepers,
    /// A keeper records a successor whose log it lacks.
    RecordingWithoutTheLog,
    /// A victim tells the others that the first run is withdrawn.
    FalseWithdrawal,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Run {
    /// Operators recover the first identity.
    First,
    /// They recover its successor.
    Successor,
    /// A node recovers the first identity.
    Automatic,
    /// Operators withdraw their runs before this one.
    Withdrawal,
}

#[derive(Clone)]
pub struct Scenario {
    /// Each [`CHANGE`](crate::log::CHANGE) moves on to the next.
    pub lists: Vec<List>,
    /// The keepers that operators have named. A successor that a node makes has them.
    pub named: Option<List>,
    /// Whether those that are new have yet to wake.
    pub newcomers_wake: bool,
    /// So many of the last keepers never answer.
    pub down: usize,
    /// What the first leader, its clone and the successor's leader write.
    pub writes: [&'static [Block]; LEADERS],
    pub reads: bool,
    pub runs: &'static [Run],
    /// Whether reports of silence are made and lapse step by step. Otherwise nodes always have fresh ones.
    pub follows_reports: bool,
    /// Whether [`CAN_BE_FINISHED`] is checked, which is slow.
    pub must_finish: bool,
    /// Whether operators attest disks, which they do only truly, and nodes claim that they have.
    pub attests: bool,
    /// Whether operators choose among rival branches, and accept any loss that this takes.
    pub chooses_branches: bool,
    /// Whether a run waits for more than a bare majority.
    pub needs_margin: bool,
    /// The keepers that faults may strike. The others are like one of these.
    pub victims: &'static [usize],
    pub restarts: u8,
    /// A disk goes back to any image, or is emptied.
    pub rollbacks: u8,
    /// These lose their logs and know it, the last first, whatever else is going on.
    pub damaged: &'static [usize],
    /// Whether those are installed afresh instead, and so take themselves for new.
    pub reinstalls: bool,
    /// Whether the keepers begin as new ones, none of which counts.
    pub is_founding: bool,
    /// Whether a waking keeper may hear of an end and fail to fetch it.
    pub fetches_fail: bool,
    /// How often a keeper may give up a branch.
    pub set_asides: u8,
    /// Whether keepers store their past, and settle rival blocks by it. The first victim's machine may then
    /// be copied at any moment, and be put back by any later rollback.
    pub settles: bool,
    pub goal: fn(&World) -> bool,
    pub left_out: Option<Safeguard>,
    pub mistake: Option<Mistake>,
}

pub fn list(keepers: impl IntoIterator<Item = usize>) -> List {
    keepers.into_iter().map(id).collect()
}

impl Scenario {
    /// So many keepers, to which nothing happens.
    pub fn quiet(keepers: usize) -> Self {
        Self {
            lists: vec![list(0..keepers)],
            named: None,
            newcomers_wake: false,
            down: 0,
            writes: [&[]; LEADERS],
            reads: false,
            runs: &[],
            follows_reports: false,
            must_finish: false,
            attests: false,
            chooses_branches: false,
            needs_margin: false,
            victims: &[0],
            restarts: 0,
            rollbacks: 0,
            damaged: &[],
            reinstalls: false,
            is_founding: false,
            fetches_fail: false,
            set_asides: 0,
            settles: false,
            goal: |_| false,
            left_out: None,
            mistake: None,
        }
    }

    /// The other keepers that the identity of `log` has, if a node made it or the successor before it.
    pub fn changed_list(&self, log: Log) -> Option<&List> {
        let is_opening = |it: &Log| it.before_last() != Log::EMPTY && it.opening() == *it;
        let first = log.prefixes().filter(is_opening).last()?;
        let is_automatic = self.runs[first.last() as usize - 1] == Run::Automatic;
        self.named.as_ref().filter(|_| is_automatic)
    }

    /// The lists that bind a keeper with this log. It learns of a release at once, which is the worst
    /// case: until it does, it only asks for more.
    pub fn in_force(&self, world: &World, log: Log) -> Quorum {
        if let Some(named) = self.changed_list(log) {
            return Quorum::new([named.clone()]);
        }
        let version = log.changes().count();
        let is_released =
            |change| log.opening().holds(change) || world.released().any(|it| it.holds(change));
        let previous = version.checked_sub(1).map(|at| self.lists[at].clone());
        let newest = self.lists[version].clone();
        in_force(previous, newest, log.changes().all(is_released))
    }
}

/// What a keeper tells a recovery of its log.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Telling {
    /// Only its end, since it has heard of no release.
    End,
    Release,
    TooLittle,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Commit {
        leader: usize,
    },
    Send {
        leader: usize,
        keeper: usize,
    },
    Read {
        leader: usize,
    },
    Fence {
        run: usize,
        keeper: usize,
        telling: Telling,
    },
    Choose {
        run: usize,
        preferred: Option<usize>,
    },
    GoWithoutKeepers {
        run: usize,
    },
    Record {
        run: usize,
        keeper: usize,
    },
    Withdraw {
        run: usize,
        keeper: usize,
    },
    Report {
        keeper: usize,
    },
    Lapse,
    Follow {
        keeper: usize,
    },
    Restart {
        keeper: usize,
    },
    RollBack {
        keeper: usize,
        to: Image,
    },
    Damage {
        keeper: usize,
        is_emptied: bool,
    },
    Reinstall {
        keeper: usize,
    },
    Greet {
        keeper: usize,
        other: usize,
        fetches: bool,
    },
    SetAside {
        keeper: usize,
        other: usize,
    },
    Settle {
        keeper: usize,
    },
    Copy {
        keeper: usize,
    },
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        self.left_out.into_iter().for_each(Safeguard::leave_out);
        assert!((self.named.iter()).all(|it| may_follow(&self.lists[0], it, it)));
        let lists = || self.lists.iter().chain(&self.named);
        let count = Quorum::new(lists().cloned()).voters().len();
        let is_in_all = |at: &usize| lists().all(|list| list.contains(&id(*at)));
        let leader = |log| Leader {
            log,
            released: log,
            is_reading: false,
        };
        let is_new = |at| self.newcomers_wake && !self.lists[0].contains(&id(at));
        let keeper = |at| match self.is_founding || is_new(at) {
            true => founder(at),
            false => awake(at),
        };
        let mut world = World {
            keepers: (0..count).map(|at| Arc::new(keeper(at))).collect(),
            alike: (0..count).take_while(is_in_all).count(),
            victims: self.victims,
            damaged: self.damaged,
            down: self.down,
            leaders: [Log::GENESIS, Log::GENESIS, Log::EMPTY].map(leader),
            runs: std::array::from_fn(|_| Attempt::Fencing),
            words: Default::default(),
            image: None,
            restarts_left: self.restarts,
            rollbacks_left: self.rollbacks,
            damages_left: self.damaged.len() as u8,
            set_asides_left: self.set_asides,
            has_read_stale: false,
            losses: Default::default(),
            was_fenced_rightly: None,
        };
        self.note_pasts(&mut world);
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let up = 0..world.keepers.len() - self.down;
        for (leader, it) in world.leaders.iter().enumerate() {
            if !it.is_reading && self.next_block(world, leader).is_some() {
                steps.push(Step::Commit { leader });
            }
            if it.is_reading || it.log != it.released {
                steps.extend(up.clone().map(|keeper| Step::Send { leader, keeper }));
            } else if self.reads && world.is_stale(leader) {
                steps.push(Step::Read { leader });
            }
        }
        for run in 0..self.runs.len() {
            self.steps_of_run(world, run, up.clone(), steps);
        }
        for keeper in up.clone() {
            self.steps_of_keeper(world, keeper, up.clone(), steps);
        }
        self.steps_of_silence(up, steps);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        if let Some(safeguard) = self.left_out {
            safeguard.leave_out();
        }
        let mut after = before.clone();
        let world = &mut after;
        match step {
            Step::Commit { leader } => self.commit(world, leader)?,
            Step::Send { leader, keeper } => self.send(world, leader, keeper)?,
            Step::Read { leader } => world.leaders[leader].is_reading = true,
            Step::Fence {
                run,
                keeper,
                telling,
            } => self.fence(world, run, keeper, telling)?,
            Step::Choose { run, preferred } => self.choose(world, run, preferred)?,
            Step::GoWithoutKeepers { run } => world.go_without_keepers(run)?,
            Step::Record { run, keeper } => self.record(world, run, keeper)?,
            Step::Withdraw { run, keeper } => world.withdraw(run, keeper)?,
            Step::Report { keeper } => world.report(keeper, true)?,
            Step::Lapse => world.let_reports_lapse(),
            Step::Follow { keeper } => self.follow(world, keeper)?,
            Step::Restart { keeper } => self.restart(world, keeper),
            Step::RollBack { keeper, to } => self.roll_back(world, keeper, to),
            Step::Reinstall { keeper } => self.reinstall(world, keeper),
            Step::Damage { keeper, is_emptied } => self.damage(world, keeper, is_emptied),
            Step::Greet {
                keeper,
                other,
                fetches,
            } => self.greet(world, keeper, other, fetches),
            Step::SetAside { keeper, other } => self.set_aside(world, keeper, other)?,
            Step::Settle { keeper } => self.settle(world, keeper)?,
            Step::Copy { keeper } => world.image = Some(world.keepers[keeper].clone()),
        }
        self.note_pasts(world);
        Some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, world: &World| {
                all_pairs(world.published(), world.released(), |successor, log| {
                    successor.holds(world.promised(successor, log)) || log.holds(successor)
                })
            }),
            Property::always(STILL_KEPT, |scenario: &Self, world: &World| {
                world.released().all(|log| {
                    !scenario.in_force(world, log).may_elect(|id| {
                        let it = &world.keepers[id.0 as usize];
                        it.answer().counts
                            && it.log.opening() == log.opening()
                            && !it.log.holds(log)
                    })
                })
            }),
            Property::always(ONE_HISTORY, |_, world: &World| {
                // A successor's leader begins with all that its link has taken.
                let beside = |log: Log, other: Log| match other.epoch() > log.epoch() {
                    true => world.promised(other.opening(), log),
                    false => log,
                };
                all_pairs(world.released(), world.released(), |one, other| {
                    beside(one, other).agrees_with(beside(other, one))
                })
            }),
            Property::always(FRESH_READS, |_, world: &World| !world.has_read_stale),
            Property::always(ONE_SUCCESSOR, |_, world: &World| {
                all_pairs(world.published(), world.published(), Log::agrees_with)
            }),
            Property::always(RECORDS_HAVE_LOGS, |_, world: &World| {
                world.keepers.iter().all(|keeper| {
                    let mut records = keeper.standing.ending.iter().flat_map(|it| it.fence.record);
                    // One on another branch has stored it beside its own.
                    let has = |log| keeper.log.holds(log) || !keeper.log.agrees_with(log);
                    records.all(|(_, successor)| has(successor.before_last()))
                })
            }),
            Property::always(ONLY_AFTER_SILENCE, |_, world: &World| {
                world.was_fenced_rightly != Some(false)
            }),
            Property::always(OPERATORS_OUTRANK, |scenario: &Self, world| {
                !scenario.are_operators_outbid(world)
            }),
            Property::always(CAN_BE_FINISHED, |scenario: &Self, world| {
                scenario.left_out.into_iter().for_each(Safeguard::leave_out);
                !scenario.must_finish || scenario.can_be_finished(world)
            }),
            Property::sometimes(GOAL, |scenario: &Self, world: &World| {
                world.restarts_left + world.rollbacks_left + world.damages_left == 0
                    && (scenario.goal)(world)
            }),
        ]
    }
}

fn all_pairs(
    mut these: impl Iterator<Item = Log>,
    those: impl Iterator<Item = Log> + Clone,
    fit: impl Fn(Log, Log) -> bool,
) -> bool {
    these.all(|this| those.clone().all(|that| fit(this, that)))
}
