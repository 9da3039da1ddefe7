//! Keepers restart, are rolled back, wake, follow successors and set branches aside.

use std::ops::Range;

use kedge_rules::keepers::{Disk, Ending, Fenced, Past, Standing, Starts, Tally, Waking, settled};
use kedge_rules::quorum::Quorum;

use crate::log::Log;
use crate::recovery::ballot;
use crate::scenario::{Mistake, Run, Scenario, Step};
use crate::world::{By, Keeper, World, id};

/// What is left on a disk that goes back. Unless it was copied, it has forgotten every start.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Image {
    Nothing,
    Unfenced(Log),
    BeforeTheRecord,
    /// The world's image, which has forgotten only what came after it.
    Copied,
}

fn standing_at(keeper: usize, log: Log) -> Standing<Log, By> {
    Standing::empty(id(keeper), log.identity(), log.epoch())
}

/// A keeper that holds its listing, and has never woken.
pub fn founder(keeper: usize) -> Keeper {
    let mut standing = standing_at(keeper, Log::GENESIS);
    Keeper {
        waking: Waking::start(&mut standing, u64::MAX),
        standing,
        past: Past::default(),
        log: Log::GENESIS,
        released_before: Log::EMPTY,
        is_restored: false,
        silence: None,
    }
}

/// A keeper that woke long ago, under a start that everyone knows.
pub fn awake(at: usize) -> Keeper {
    let (mut keeper, mut other) = (founder(at), standing_at(at + 1, Log::GENESIS));
    let Keeper {
        standing, waking, ..
    } = &mut keeper;
    let both = Quorum::new([[standing.keeper, other.keeper].into()]);
    while !waking.wake(standing, (&both, true), |_| true) {
        other.greet(standing.keeper, standing.start());
        waking.hear(standing, &waking.answer(&other, None), None, |_| true);
    }
    standing.starts = Starts::default();
    keeper
}

impl Scenario {
    pub fn restart(&self, world: &mut World, keeper: usize) {
        world.restarts_left -= 1;
        self.start(world, keeper);
    }

    pub fn roll_back(&self, world: &mut World, at: usize, to: Image) {
        world.rollbacks_left -= 1;
        let image = world.image.clone();
        let keeper = world.keeper(at);
        keeper.past = Past::default();
        match to {
            Image::Nothing => {
                (keeper.standing, keeper.log) = (standing_at(at, Log::EMPTY), Log::EMPTY)
            }
            Image::Unfenced(log) => {
                (keeper.standing, keeper.log) = (standing_at(at, log), log);
                keeper.standing.disk = Disk::Whole;
            }
            Image::Copied => *keeper = Keeper::clone(&image.expect("one was made")),
            Image::BeforeTheRecord => {
                keeper.standing.starts = Starts::default();
                if let Some(ending) = &mut keeper.standing.ending {
                    ending.fence.record = None;
                }
            }
        }
        keeper.is_restored = true;
        self.start(world, at);
    }

    /// The keeper finds its log damaged or cut, and with `is_emptied` its note gone too.
    pub fn damage(&self, world: &mut World, at: usize, is_emptied: bool) {
        world.damages_left -= 1;
        let keeper = world.keeper(at);
        keeper.log = keeper.log.opening();
        if is_emptied {
            keeper.standing = standing_at(at, keeper.log);
        }
        self.start(world, at);
        let keeper = world.keeper(at);
        keeper.waking.note_loss(&mut keeper.standing);
    }

    /// Nothing is left beside its key either, so it knows of no loss.
    pub fn reinstall(&self, world: &mut World, at: usize) {
        world.damages_left -= 1;
        let keeper = world.keeper(at);
        keeper.log = keeper.log.opening();
        keeper.standing = standing_at(at, keeper.log);
        self.start(world, at);
    }

    /// Each start draws a lower random number than the last, which is the unlucky order. None draws 0:
    /// the keeper's first process did, and uses it again when it sets a branch aside.
    /// For a keeper's past the other order is unlucky, since a higher start hides one that it forgot.
    fn start(&self, world: &mut World, keeper: usize) {
        let left = u64::from(world.restarts_left + world.rollbacks_left + world.damages_left);
        let random = if self.settles { 100 - left } else { 1 + left };
        let is_released = |part: &Log| world.released().any(|it| it.holds(*part));
        let released = world.keepers[keeper].log.prefixes().find(is_released);
        let keeper = world.keeper(keeper);
        keeper.released_before = released.unwrap_or(Log::EMPTY);
        let stored = keeper.standing.starts.clone();
        keeper.waking = Waking::start(&mut keeper.standing, random);
        if self.settles {
            keeper.past.restart(&stored, &keeper.standing);
            keeper.past.note_loaded(keeper.log.checkpoint());
        }
    }

    pub fn note_pasts(&self, world: &mut World) {
        for at in (0..world.keepers.len()).filter(|_| self.settles) {
            let keeper = world.keeper(at);
            keeper.past.note(&keeper.standing, keeper.waking.counts());
        }
    }

    /// The keeper asks all the others for their past.
    pub fn settle(&self, world: &mut World, at: usize) -> Option<()> {
        let (log, up) = (world.keepers[at].log, world.keepers.len() - self.down);
        let replies = world.keepers[..up].iter();
        let replies = Vec::from_iter(replies.map(|it| (it.answer(), it.past.clone())));
        let keepers = self.in_force(world, log);
        let point = settled(log.identity(), &keepers, &replies, |it| {
            log.has_root(it.root)
        })?;
        let (keeper, point) = (world.keeper(at), Log::with_root(point.root));
        (point.holds(keeper.released_before)).then(|| keeper.released_before = point)
    }
}

impl World {
    fn successor_for(&self, keeper: usize) -> Option<Log> {
        self.published()
            .find(|it| it.epoch() > self.keepers[keeper].standing.epoch)
    }

    /// One at a time: any other has woken since its rollback, and no run still goes by what it said
    /// before that.
    fn may_roll_back(&self, keeper: usize) -> bool {
        let is_restored = |other: usize| {
            let mut words = self.words.iter().filter_map(|words| words.of(other));
            self.keepers[other].is_restored || words.any(|word| word.is_restored)
        };
        !(0..self.keepers.len()).any(|other| other != keeper && is_restored(other))
    }
}

impl Scenario {
    pub fn steps_of_keeper(
        &self,
        world: &World,
        keeper: usize,
        up: Range<usize>,
        steps: &mut Vec<Step>,
    ) {
        let it = &world.keepers[keeper];
        let goes_on = !self.writes[2].is_empty() || self.runs.contains(&Run::Successor);
        if goes_on && world.successor_for(keeper).is_some() {
            steps.push(Step::Follow { keeper });
        }
        let has_rival = world
            .keepers
            .iter()
            .any(|other| !it.log.agrees_with(other.log));
        if self.settles && has_rival && !it.waking.counts() {
            steps.push(Step::Settle { keeper });
        }
        let may_hear_of_one =
            self.runs.contains(&Run::Withdrawal) || self.mistake == Some(Mistake::FalseWithdrawal);
        for other in up.filter(|other| *other != keeper) {
            if !it.waking.counts() || it.standing.fenced() == Fenced::ByOperators && may_hear_of_one
            {
                steps.push(Step::Greet {
                    keeper,
                    other,
                    fetches: true,
                });
                steps.extend(self.fetches_fail.then_some(Step::Greet {
                    keeper,
                    other,
                    fetches: false,
                }));
            }
            if world.set_asides_left > 0 && !it.log.agrees_with(world.keepers[other].log) {
                steps.push(Step::SetAside { keeper, other });
            }
        }
        if self.damaged[..world.damages_left.into()].last() == Some(&keeper) {
            match self.reinstalls {
                true => steps.push(Step::Reinstall { keeper }),
                false => steps
                    .extend([false, true].map(|is_emptied| Step::Damage { keeper, is_emptied })),
            }
        }
        if !self.victims.contains(&keeper) {
            return;
        }
        if world.restarts_left > 0 {
            steps.push(Step::Restart { keeper });
        }
        let is_copied = self.settles && keeper == self.victims[0];
        if is_copied && world.rollbacks_left > 0 && world.image.is_none() {
            steps.push(Step::Copy { keeper });
        }
        if world.rollbacks_left > 0 && world.may_roll_back(keeper) {
            let fenced = it.standing.ending.as_ref().map(|_| Image::BeforeTheRecord);
            let images = it.log.prefixes().map(Image::Unfenced).chain(fenced);
            let images =
                images.chain((is_copied && world.image.is_some()).then_some(Image::Copied));
            steps.extend(
                images
                    .chain([Image::Nothing])
                    .map(|to| Step::RollBack { keeper, to }),
            );
        }
    }

    pub fn follow(&self, world: &mut World, keeper: usize) -> Option<()> {
        let successor = world.successor_for(keeper)?;
        let (keeper, next) = (
            world.keeper(keeper),
            (successor.identity(), successor.epoch()),
        );
        (keeper.waking).follow(&mut keeper.standing, next, |it| {
            self.changed_list(*it).is_some()
        });
        keeper.log = successor;
        Some(())
    }

    pub fn greet(&self, world: &mut World, at: usize, other: usize, fetches: bool) {
        let start = world.keepers[at].standing.start();
        world.keeper(other).standing.greet(id(at), start);
        let ending = self.ending_shown_by(world, other);
        let other = world.keepers[other].clone();
        let (answer, ending) = (other.answer(), ending.as_ref());

        let Keeper {
            standing,
            waking,
            log,
            released_before,
            ..
        } = world.keeper(at);
        if fetches
            && !waking.counts()
            && answer.identity == standing.identity
            && other.log.holds(*log)
        {
            *log = other.log;
        }
        let log = *log;
        waking.hear(standing, &answer, ending, |it| log.holds(it.before_last()));
        if let Some(end) = answer
            .end
            .filter(|_| !other.log.agrees_with(*released_before))
        {
            waking.pass_over(&answer.keeper, end);
        }
        let keepers = self.in_force(world, log);
        let are_founders = self.is_founding && log == Log::GENESIS;
        let keeper = world.keeper(at);
        if keeper
            .waking
            .wake(&mut keeper.standing, (&keepers, are_founders), |it| {
                log.has_root(it.root)
            })
        {
            (keeper.is_restored, keeper.released_before) = (false, Log::EMPTY);
        }
    }

    /// A keeper's fence, as another takes it. Operators have signed each true withdrawal.
    fn ending_shown_by(&self, world: &World, at: usize) -> Option<Ending<Log, By>> {
        let mut standing = world.keepers[at].standing.clone();
        let signed = standing.ending.as_ref()?.withdrawal_after(None);
        if self.mistake == Some(Mistake::FalseWithdrawal) && self.victims.contains(&at) {
            let _not_if_it_is_outbid = standing.withdraw(ballot(0));
        }
        let mut ending = standing.ending?;
        ending.doubt_withdrawal(signed);
        Some(ending)
    }

    /// The keeper asks all who holds the first entry in which `other` differs from it.
    pub fn set_aside(&self, world: &mut World, at: usize, other: usize) -> Option<()> {
        world.set_asides_left -= 1;
        let log = world.keepers[at].log;
        let rivals = world.keepers[other].log.prefixes();
        let rival = rivals.take_while(|it| !log.holds(*it)).last()?;
        let holders = world.keepers.iter().filter(|it| it.log.holds(rival));
        let holders = Tally::of(log.identity(), holders.map(|it| it.answer()));
        let keepers = self.in_force(world, log);
        let keeper = world.keeper(at);
        keeper.log = Log::EMPTY;
        (keeper.waking)
            .set_aside(
                &mut keeper.standing,
                &keepers,
                (rival.checkpoint(), &holders),
            )
            .then_some(())
    }
}
