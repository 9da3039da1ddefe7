//! Runs of a recovery: each fences, chooses, records and publishes.

use std::ops::Range;
use std::sync::Arc;

use kedge_rules::fence::{Ballot, adopted};
use kedge_rules::keepers::{Grounds, Report, Reports, Starts, choose};

use crate::log::{Block, Log};
use crate::scenario::{Mistake, Run, Scenario, Step};
use crate::world::{Attempt, By, LEADERS, Word, Words, World};

pub fn ballot(run: usize) -> Ballot {
    Ballot {
        round: run as u64 + 1,
        attempt: 0,
    }
}

fn mint(run: usize, log: Log) -> Log {
    log.then(run as Block + 1)
}

fn reports(words: &Words) -> Reports {
    let report = |word: &Word| {
        let log = word
            .answer
            .end
            .map_or(Log::EMPTY, |end| Log::with_root(end.root));
        let ends = words.iter().filter_map(|other| other.answer.end);
        Report {
            answer: word.answer.clone(),
            keepers: word.report.clone().unwrap_or_default().1,
            holds: ends
                .filter(|end| log.has_root(end.root))
                .map(|end| end.checkpoint())
                .collect(),
        }
    };
    words
        .iter()
        .map(|word| (word.answer.keeper, report(word)))
        .collect()
}

impl World {
    fn publish(&mut self, run: usize, successor: Log) {
        self.runs[run] = Attempt::Published(successor);
        self.words[LEADERS + run] = Words::default();
        let leader = &mut self.leaders[LEADERS - 1];
        if leader.log == Log::EMPTY {
            (leader.log, leader.released) = (successor, successor);
        }
    }

    /// At its best: the replicas' disks are whole, and the keepers that answer are fenced.
    pub fn go_without_keepers(&mut self, run: usize) -> Option<()> {
        let fenced = self.words[LEADERS + run].iter().count();
        (fenced == self.keepers.len() / 2)
            .then(|| self.publish(run, mint(run, self.leaders[0].log)))
    }
}

impl Scenario {
    pub fn steps_of_run(&self, world: &World, run: usize, up: Range<usize>, steps: &mut Vec<Step>) {
        let words = &world.words[LEADERS + run];
        match world.runs[run] {
            _ if self.runs[run] == Run::Withdrawal => {
                steps.extend(up.map(|keeper| Step::Withdraw { run, keeper }))
            }
            Attempt::Fencing if self.parent(world, run).is_some() => {
                let fence = |understates| {
                    move |keeper| Step::Fence {
                        run,
                        keeper,
                        understates,
                    }
                };
                steps.extend(up.map(fence(false)));
                steps.extend(words.iter().nth(1).map(|_| Step::Choose { run }));
                match self.mistake {
                    Some(Mistake::Understating) => {
                        steps.extend(self.victims.iter().copied().map(fence(true)))
                    }
                    Some(Mistake::LosslessWithoutKeepers) if run == 0 => {
                        steps.push(Step::GoWithoutKeepers { run })
                    }
                    _ => {}
                }
            }
            Attempt::Recording(..) => {
                let reporters = up.filter(|keeper| words.of(*keeper).is_some());
                steps.extend(reporters.map(|keeper| Step::Record { run, keeper }));
            }
            _ => {}
        }
    }

    fn parent(&self, world: &World, run: usize) -> Option<Log> {
        match self.runs[run] {
            Run::First | Run::Automatic | Run::Withdrawal => Some(Log::GENESIS),
            Run::Successor => world.published().next(),
        }
    }

    pub fn fence(&self, world: &mut World, run: usize, at: usize, understates: bool) -> Option<()> {
        let parent = self.parent(world, run)?;
        (world.keepers[at].standing.identity == parent.identity()).then_some(())?;
        let keepers = self.in_force(world, world.keepers[at].log);
        let by = match self.runs[run] {
            Run::Automatic => self.is_authorised(world, at).then_some(By::Silence)?,
            _ => By::Operators,
        };
        if self.follows_reports && world.was_fenced_rightly.is_none() {
            world.was_fenced_rightly = Some(by == By::Operators || world.is_silent());
        }
        let keeper = world.keeper(at);
        // A refusal may change the standing too.
        if keeper.standing.fence(ballot(run), by).is_err() {
            return Some(());
        }
        let mut word = keeper.word();
        word.report = Some((keeper.standing.ending.clone()?.fence, keepers));
        if understates {
            word.answer.end = parent.end();
        }
        world.words[LEADERS + run].note(word);
        Some(())
    }

    pub fn choose(&self, world: &mut World, run: usize) -> Option<()> {
        let words = world.words[LEADERS + run].clone();
        let may_lie = self.runs[run] == Run::Automatic;
        let is_attested = self.attests && (may_lie || !words.iter().any(|word| word.is_restored));
        let choice = choose(
            self.parent(world, run)?.identity(),
            &reports(&words),
            is_attested,
        )
        .ok()?;
        (choice.grounds == Grounds::Margin || !self.needs_margin).then_some(())?;
        let fences = words
            .iter()
            .flat_map(|word| &word.report)
            .map(|(fence, _)| fence);
        let own = mint(run, Log::with_root(choice.end.root));
        world.runs[run] = Attempt::Recording(Arc::new(choice), *adopted(fences).unwrap_or(&own));

        // Forgets what no later step reads, so that more states are equal.
        for mut word in words.iter().cloned() {
            let answer = &mut word.answer;
            let known: Starts = std::mem::take(&mut answer.starts);
            for other in words.answers() {
                let start = known.of(&other.keeper);
                if other.keeper == answer.keeper || start < other.start() {
                    answer.starts.note(other.keeper, start);
                }
            }
            (answer.end, answer.counts, word.report) = (None, false, None);
            world.words[LEADERS + run].note(word);
        }
        Some(())
    }

    pub fn record(&self, world: &mut World, run: usize, at: usize) -> Option<()> {
        let Attempt::Recording(choice, successor) = world.runs[run].clone() else {
            return None;
        };
        (world.keepers[at].standing.identity == choice.identity).then_some(())?;
        (self.runs[run] != Run::Automatic || choice.grounds.need_nobody()).then_some(())?;
        let reports = reports(&world.words[LEADERS + run]);
        let keeper = world.keeper(at);
        keeper
            .standing
            .record(ballot(run), successor, &reports)
            .ok()?;
        if self.mistake != Some(Mistake::RecordingWithoutTheLog) {
            keeper.log = successor.before_last();
        }
        let mut word = keeper.word();
        keeper.waking.attest(&keeper.standing, &choice, &reports);
        word.has_recorded = true;

        let words = &mut world.words[LEADERS + run];
        words.note(word);
        let recorded = words.iter().filter(|word| word.has_recorded);
        if choice.is_final(recorded.map(|word| word.answer.clone())) {
            world.publish(run, successor);
        }
        Some(())
    }
}
