//! The intruder leads, and gives each keeper whatever he likes. Operators then recover through any majority.
//!
//! Waking is left to the other searches: here a keeper that restarts counts at once, and one that was
//! emptied does when it holds the ends of a majority.

use std::cell::RefCell;

use kedge_rules::keepers::{Answer, Disk, Report, Reports, choose_by_hand};
use stateright::{Model, Property};

use super::{Searchable, breaks, holds, is_majority, listed, majorities};
use crate::log::{BRANCH, Block, Log, PAYMENT};
use crate::scenario::GOAL;
use crate::world::id;

const NOTHING_FORGED: &str = "nothing stands that its author did not sign";
const NOTHING_DOUBLED: &str = "no payment stands twice";
const NOTHING_LOST: &str = "what was released is kept, or its loss is recorded";
const LOSS_IS_NEW: &str = "no possible loss is older than the break-in";
const OPERATORS_RECOVER: &str = "any majority that counts lets the operators recover";

/// A signed order, and the same one at another time.
const HONEST: [Block; 2] = [BRANCH, 0xd];
const FORGED: Block = 0xe;
/// The bank's own, signed resend of [`PAYMENT`].
const RESENT: Block = 0xf;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Guard {
    /// A block counts as held only after its verdict.
    JudgesBeforeItAnswers,
    /// A start judges again what the disk does not show to have been judged.
    JudgesAfterACrash,
    /// An empty keeper takes no replica's log on the service key's word.
    FillsOnlyFromKeepers,
    /// One that could not look ids up says from where, and that mark goes with each copy. Whoever
    /// can look them up judges that part, and a recovery ends each log before a block that fails.
    MarksUncheckedIds,
    /// A keeper's log gives way only to what a keeper has seen a majority hold. He calls every block released.
    IsWaryOfReleases,
}

#[derive(Debug)]
struct Leader {
    keepers: usize,
    /// How many cannot look ids up. They hold only what they copy from another keeper.
    blind: usize,
    /// Those of release 0.6.0 hold what the leader brings, too.
    blind_hold_anything: bool,
    /// How many blocks he can add to a log.
    blocks: usize,
    /// Whether one keeper may be emptied.
    may_empty: bool,
    /// He breaks in before the keepers have greeted each other about the last payment. They do so at any time.
    is_sudden: bool,
    excuses_old_losses: bool,
    left_out: Option<Guard>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Keeper {
    is_blind: bool,
    /// What it has judged, or taken for judged.
    held: Log,
    /// On its disk after that, and awaiting the verdict.
    synced: Option<Block>,
    /// How far some keeper has looked the ids up.
    checked: Log,
    is_empty: bool,
    /// How far it has seen a majority hold its log.
    witnessed: Log,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct World {
    keepers: Vec<Keeper>,
    /// The furthest log of signed, single payments that a majority has held.
    released: Log,
    may_empty: bool,
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    Sync(usize, Block),
    Judge(usize),
    Crash(usize),
    Empty(usize),
    Witness(usize),
    Copy { to: usize, from: usize },
    CopyFromReplica(usize, Block),
}

#[derive(Clone)]
struct Recovered {
    log: Log,
    /// Where the possible loss begins, if one is recorded.
    loss_after: Option<Log>,
}

fn before_the_break_in() -> Log {
    Log::GENESIS.then(PAYMENT)
}

fn has(log: Log, block: Block) -> bool {
    log.prefixes().any(|it| it.last() == block)
}

fn length(log: Log) -> usize {
    log.prefixes().count()
}

/// Whether the last block's payment is in the log before it.
fn is_repeat(log: Log) -> bool {
    let same = match log.last() {
        PAYMENT | RESENT => [PAYMENT, RESENT],
        block if HONEST.contains(&block) => HONEST,
        _ => return false,
    };
    same.into_iter().any(|it| has(log.before_last(), it))
}

/// `log` up to its first repeat beyond `checked`.
fn without_repeats(log: Log, checked: Log) -> Log {
    let repeats = log
        .prefixes()
        .filter(|it| !checked.holds(*it) && is_repeat(*it));
    repeats.last().map_or(log, Log::before_last)
}

impl Leader {
    fn has(&self, guard: Guard) -> bool {
        self.left_out != Some(guard)
    }

    fn take(&self, keeper: &mut Keeper, log: Log, checked: Log) {
        let checked = if self.has(Guard::MarksUncheckedIds) {
            checked
        } else {
            log
        };
        (keeper.held, keeper.checked) = match keeper.is_blind {
            true => (log, checked),
            false => (without_repeats(log, checked), without_repeats(log, checked)),
        };
        keeper.synced = None;
    }

    fn shown(&self, keeper: &Keeper) -> Log {
        let early = keeper
            .synced
            .filter(|_| !self.has(Guard::JudgesBeforeItAnswers));
        early.map_or(keeper.held, |block| keeper.held.then(block))
    }

    fn witness(&self, world: &mut World, at: usize) {
        let holds = |it: &Keeper, part: Log| !it.is_empty && it.held.holds(part);
        let is_settled =
            |part: &Log| is_majority(self.keepers, |it| holds(&world.keepers[it], *part));
        let (own, before) = (world.keepers[at].held, world.keepers[at].witnessed);
        let further = own
            .prefixes()
            .find(is_settled)
            .filter(|it| it.holds(before));
        world.keepers[at].witnessed = further.unwrap_or(before);
    }

    /// For each majority that counts, what operators who hear it may get, whichever branch they take.
    fn recoveries(&self, world: &World) -> impl Iterator<Item = Vec<Recovered>> + use<> {
        thread_local! {
            /// Every property asks about the same state in turn, and a search has a thread to itself.
            static LAST: RefCell<Option<(World, Vec<Vec<Recovered>>)>> = const { RefCell::new(None) };
        }
        let all_count = |heard: &Vec<usize>| heard.iter().all(|&it| !world.keepers[it].is_empty);
        let all = (majorities(self.keepers).filter(all_count)).map(|it| self.recover(world, &it));
        LAST.with_borrow_mut(|last| {
            last.take_if(|(known, _)| known != world);
            let (_, found) = last.get_or_insert_with(|| (world.clone(), all.collect()));
            found.clone().into_iter()
        })
    }

    fn recover(&self, world: &World, heard: &[usize]) -> Vec<Recovered> {
        let can_judge = heard.iter().any(|&it| !world.keepers[it].is_blind);
        let log_of = |at: usize| {
            let keeper = &world.keepers[at];
            if can_judge && keeper.checked != keeper.held {
                without_repeats(keeper.held, keeper.checked)
            } else {
                self.shown(keeper)
            }
        };
        let report = |&at: &usize| {
            let log = log_of(at);
            let answer = Answer {
                keeper: id(at),
                identity: log.identity(),
                epoch: log.epoch(),
                starts: Default::default(),
                counts: true,
                disk: Disk::Whole,
                is_fenced: true,
                end: log.end(),
            };
            let (keepers, holds) = (
                listed(self.keepers),
                log.prefixes().map(Log::checkpoint).collect(),
            );
            let mut report = Report {
                answer,
                keepers,
                holds,
            };
            let asked = heard.iter().flat_map(|&it| log_of(it).prefixes());
            for point in asked.filter(|it| !it.agrees_with(log) && length(*it) <= length(log)) {
                report.note_lack(point.checkpoint());
            }
            // He tells only the keepers with his own branch of a release.
            let is_his = !log.holds(before_the_break_in());
            report.note_release(if is_his { log } else { Log::GENESIS }.checkpoint());
            if self.has(Guard::IsWaryOfReleases) {
                report.note_wary();
                let witnessed = Some(world.keepers[at].witnessed).filter(|it| log.holds(*it));
                report.note_witnessed(
                    witnessed
                        .filter(|it| *it != Log::EMPTY)
                        .map(Log::checkpoint),
                );
            }
            (id(at), report)
        };
        let reports = Reports::from_iter(heard.iter().map(report));
        let take = |&at: &usize| {
            let choice =
                choose_by_hand(Log::GENESIS.identity(), &reports, false, Some(id(at))).ok()?;
            let log = Log::with_root(choice.end.root);
            let up_to = |seqno| log.prefixes().find(|it| it.checkpoint().seqno <= seqno);
            Some(Recovered {
                log,
                loss_after: choice.loss_after.map(|it| up_to(it).unwrap_or(Log::EMPTY)),
            })
        };
        let is_tip = |at: &&usize| {
            let own = log_of(**at);
            let goes_first =
                |it: &usize| log_of(*it).holds(own) && (log_of(*it) != own || it < *at);
            !heard.iter().any(goes_first)
        };
        heard.iter().filter(is_tip).filter_map(take).collect()
    }

    fn every_recovery(&self, world: &World, is_right: impl Fn(Recovered) -> bool) -> bool {
        self.recoveries(world).flatten().all(is_right)
    }
}

impl Searchable for Leader {}

impl Model for Leader {
    type State = World;
    type Action = Step;

    /// A bare majority has the last payment, and any number of the blind are among it.
    fn init_states(&self) -> Vec<World> {
        let world = |holders: Vec<usize>| {
            let keeper = |at| {
                let holds = holders.contains(&at);
                let held = if holds {
                    before_the_break_in()
                } else {
                    Log::GENESIS
                };
                Keeper {
                    is_blind: at < self.blind,
                    held,
                    synced: None,
                    checked: held,
                    is_empty: false,
                    witnessed: if self.is_sudden { Log::GENESIS } else { held },
                }
            };
            let keepers = (0..self.keepers).map(keeper).collect();
            World {
                keepers,
                released: before_the_break_in(),
                may_empty: self.may_empty,
            }
        };
        let is_bare = |it: &Vec<usize>| it.len() == self.keepers / 2 + 1;
        majorities(self.keepers)
            .filter(is_bare)
            .map(world)
            .collect()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let blocks = HONEST.into_iter().chain([FORGED, RESENT, PAYMENT]);
        for (at, keeper) in world.keepers.iter().enumerate() {
            steps.extend((0..self.keepers).map(|from| Step::Copy { to: at, from }));
            if keeper.is_empty {
                if !self.has(Guard::FillsOnlyFromKeepers) {
                    steps.extend(blocks.clone().map(|it| Step::CopyFromReplica(at, it)));
                }
            } else if keeper.synced.is_some() {
                steps.extend([Step::Judge(at), Step::Crash(at)]);
            } else {
                steps.extend(world.may_empty.then_some(Step::Empty(at)));
                steps.extend(self.is_sudden.then_some(Step::Witness(at)));
                // A keeper judges before it takes more, so one keeper's verdict at a time is general.
                let is_awaited = world.keepers.iter().any(|it| it.synced.is_some());
                if !is_awaited && length(keeper.held) < length(before_the_break_in()) + self.blocks
                {
                    steps.extend(blocks.clone().map(|it| Step::Sync(at, it)));
                }
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::Sync(at, block) => next.keepers[at].synced = Some(block),
            Step::Judge(at) => {
                let keeper = &mut next.keepers[at];
                let log = keeper.held.then(keeper.synced.take()?);
                let is_passed = match keeper.is_blind {
                    true => self.blind_hold_anything,
                    false => !is_repeat(log),
                };
                if log.last() != FORGED && is_passed {
                    self.take(keeper, log, keeper.checked);
                }
            }
            Step::Crash(at) if !self.has(Guard::JudgesAfterACrash) => {
                let keeper = &mut next.keepers[at];
                let log = keeper.held.then(keeper.synced?);
                self.take(keeper, log, log);
            }
            Step::Crash(_) => return None,
            Step::Empty(at) => {
                next.may_empty = false;
                let keeper = &mut next.keepers[at];
                (keeper.held, keeper.checked, keeper.is_empty) = (Log::EMPTY, Log::EMPTY, true);
                keeper.witnessed = Log::EMPTY;
            }
            Step::Witness(at) => self.witness(&mut next, at),
            Step::Copy { to, from } => {
                let (keeper, source) = (&mut next.keepers[to], &world.keepers[from]);
                (to != from && source.held.holds(keeper.held)).then_some(())?;
                self.take(keeper, source.held, source.checked);
            }
            Step::CopyFromReplica(at, block) => {
                let log = world.released.then(block);
                self.take(&mut next.keepers[at], log, log);
            }
        }
        let logs = Vec::from_iter(
            next.keepers
                .iter()
                .map(|it| (!it.is_empty).then(|| self.shown(it))),
        );
        let is_held =
            |by: &dyn Fn(Log) -> bool| is_majority(self.keepers, |it| logs[it].is_some_and(by));
        if let Some(at) = next.keepers.iter().position(|it| it.is_empty) {
            let own = next.keepers[at].held;
            if is_held(&|log| own.holds(log)) {
                next.keepers[at].is_empty = false;
                self.witness(&mut next, at);
            }
        }
        for log in logs.iter().flatten().flat_map(|it| it.prefixes()) {
            let is_true = !has(log, FORGED) && !log.prefixes().any(is_repeat);
            if is_true && log.holds(next.released) && is_held(&|other| other.holds(log)) {
                next.released = log;
            }
        }
        // Keepers differ only in their state.
        (next.keepers).sort_by_key(|it| {
            (
                it.is_blind,
                it.held.end(),
                it.checked.end(),
                it.synced,
                it.is_empty,
                it.witnessed.end(),
            )
        });
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_FORGED, |model: &Self, world| {
                model.every_recovery(world, |it| !has(it.log, FORGED))
            }),
            Property::always(NOTHING_DOUBLED, |model: &Self, world| {
                model.every_recovery(world, |it| !it.log.prefixes().any(is_repeat))
            }),
            Property::always(NOTHING_LOST, |model: &Self, world: &World| {
                model.every_recovery(world, |it| match it.loss_after {
                    None => it.log.holds(world.released),
                    Some(after) => it.log.holds(after) && (after.agrees_with(world.released)),
                })
            }),
            Property::always(LOSS_IS_NEW, |model: &Self, world| {
                let is_new = |after: Log| after.holds(before_the_break_in());
                model.excuses_old_losses
                    || model.every_recovery(world, |it| it.loss_after.is_none_or(is_new))
            }),
            Property::always(OPERATORS_RECOVER, |model: &Self, world| {
                model.recoveries(world).all(|it| !it.is_empty())
            }),
            Property::sometimes(GOAL, |model: &Self, world| {
                model
                    .recoveries(world)
                    .flatten()
                    .any(|it| it.loss_after.is_some())
            }),
        ]
    }
}

fn leader(keepers: usize, blind: usize, left_out: Option<Guard>) -> Leader {
    let blocks = if keepers == 3 { 2 } else { 1 };
    Leader {
        keepers,
        blind,
        blind_hold_anything: false,
        blocks,
        may_empty: keepers == 3,
        is_sudden: false,
        excuses_old_losses: false,
        left_out,
    }
}

#[test]
fn a_lying_leader_forges_doubles_and_loses_nothing() {
    holds(leader(3, 1, None));
    holds(leader(5, 2, None));
    for guard in [
        Guard::JudgesBeforeItAnswers,
        Guard::JudgesAfterACrash,
        Guard::FillsOnlyFromKeepers,
    ] {
        breaks(leader(3, 0, Some(guard)), NOTHING_FORGED);
    }
}

#[test]
#[ignore = "1.6 million states"]
fn deeper_a_lying_leader_beside_an_emptied_keeper_of_five() {
    holds(Leader {
        may_empty: true,
        ..leader(5, 2, None)
    });
}

fn as_in_0_6(leader: Leader) -> Leader {
    Leader {
        blind_hold_anything: true,
        ..leader
    }
}

#[test]
fn one_keeper_that_passes_unchecked_ids_lets_a_resend_in_unless_the_others_judge_its_log() {
    holds(as_in_0_6(leader(3, 1, None)));
    holds(as_in_0_6(leader(5, 2, None)));
    let unmarked = leader(5, 1, Some(Guard::MarksUncheckedIds));
    breaks(as_in_0_6(unmarked), NOTHING_DOUBLED);
}

#[test]
fn no_resend_stands_though_most_keepers_cannot_look_ids_up() {
    holds(leader(5, 3, None));
    breaks(as_in_0_6(leader(5, 3, None)), NOTHING_DOUBLED);
}

fn sudden(keepers: usize, left_out: Option<Guard>) -> Leader {
    Leader {
        is_sudden: true,
        excuses_old_losses: true,
        may_empty: false,
        ..leader(keepers, 0, left_out)
    }
}

#[test]
fn a_rival_on_the_keepers_that_lag_never_undoes_the_last_payment_unadmitted() {
    holds(sudden(3, None));
    holds(sudden(5, None));
    breaks(sudden(5, Some(Guard::IsWaryOfReleases)), NOTHING_LOST);
}

/// No rule can help it. The keepers that are heard would be the same if the rival had been acknowledged.
#[test]
fn a_possible_loss_takes_in_a_payment_that_no_keeper_has_witnessed() {
    let strict = Leader {
        excuses_old_losses: false,
        ..sudden(5, None)
    };
    breaks(strict, LOSS_IS_NEW);
}
