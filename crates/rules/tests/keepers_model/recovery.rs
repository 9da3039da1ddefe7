//! Runs of a recovery: each fences, chooses, records and publishes.

use std::ops::Range;
use std::sync::Arc;

use kedge_rules::fence::{Ballot, adopted};
use kedge_rules::keepers::{Grounds, Report, Reports, Starts, choose, choose_by_hand};

use crate::log::{Block, Log};
use crate::scenario::{Mistake, Run, Scenario, Step, Telling};
use crate::world::{Attempt, By, LEADERS, Word, Words, World, id};

pub fn ballot(run: usize) -> Ballot {
    Ballot {
        round: run as u64 + 1,
        attempt: 0,
    }
}

fn mint(run: usize, log: Log) -> Log {
    log.then(run as Block + 1)
}

/// Each keeper is asked about every end and every release that any has shown.
fn reports(words: &Words) -> Reports {
    let log_of = |word: &Word| (word.answer.end).map_or(Log::EMPTY, |end| Log::with_root(end.root));
    let released = |word: &Word| word.report.as_ref().map_or(Log::EMPTY, |it| it.2);
    let report = |word: &Word| {
        let mut report = Report {
            answer: word.answer.clone(),
            keepers: word
                .report
                .as_ref()
                .map(|it| it.1.clone())
                .unwrap_or_default(),
            holds: Default::default(),
        };
        let (log, asked) = (
            log_of(word),
            words.iter().flat_map(|it| [log_of(it), released(it)]),
        );
        for point in asked.filter(|it| *it != Log::EMPTY) {
            if log.holds(point) {
                report.holds.insert(point.checkpoint());
            } else if point.checkpoint().seqno <= log.checkpoint().seqno {
                report.note_lack(point.checkpoint());
                report.holds.extend(log.prefixes().map(Log::checkpoint));
            }
        }
        if released(word) != Log::EMPTY {
            report.note_release(released(word).checkpoint());
        }
        report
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
                let fence = |telling| {
                    move |keeper| Step::Fence {
                        run,
                        keeper,
                        telling,
                    }
                };
                let choose = |preferred| Step::Choose { run, preferred };
                steps.extend(up.clone().map(fence(Telling::End)));
                steps.extend(words.iter().nth(1).map(|_| choose(None)));
                if self.chooses_branches {
                    steps.extend(up.clone().map(fence(Telling::Release)));
                    steps.extend(
                        up.filter(|it| words.of(*it).is_some())
                            .map(Some)
                            .map(choose),
                    );
                }
                match self.mistake {
                    Some(Mistake::Understating) => {
                        steps.extend(self.victims.iter().copied().map(fence(Telling::TooLittle)))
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

    pub fn fence(&self, world: &mut World, run: usize, at: usize, telling: Telling) -> Option<()> {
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
        let is_released = |part: &Log| world.released().any(|it| it.holds(*part));
        let released = world.keepers[at].log.prefixes().find(is_released);
        let released = (released.filter(|_| telling == Telling::Release)).unwrap_or(Log::EMPTY);
        let keeper = world.keeper(at);
        // A refusal may change the standing too.
        if keeper.standing.fence(ballot(run), by).is_err() {
            return Some(());
        }
        let mut word = keeper.word();
        word.report = Some((keeper.standing.ending.clone()?.fence, keepers, released));
        if telling == Telling::TooLittle {
            word.answer.end = parent.end();
        }
        world.words[LEADERS + run].note(word);
        Some(())
    }

    pub fn choose(&self, world: &mut World, run: usize, preferred: Option<usize>) -> Option<()> {
        let words = world.words[LEADERS + run].clone();
        let may_lie = self.runs[run] == Run::Automatic;
        let is_attested = self.attests && (may_lie || !words.iter().any(|word| word.is_restored));
        let (parent, reports) = (self.parent(world, run)?.identity(), reports(&words));
        let choice = match self.chooses_branches && !may_lie {
            true => choose_by_hand(parent, &reports, is_attested, preferred.map(id)),
            false => choose(parent, &reports, is_attested),
        };
        let choice = choice.ok()?;
        world.losses[run] = choice.loss_after;
        (choice.grounds == Grounds::Margin || !self.needs_margin).then_some(())?;
        let fences = words
            .iter()
            .flat_map(|word| &word.report)
            .map(|(fence, ..)| fence);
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
        // A branch, or what lies beyond the chosen end, stays until the keeper follows the successor.
        let stays = self.chooses_branches && !successor.holds(keeper.log);
        if self.mistake != Some(Mistake::RecordingWithoutTheLog) && !stays {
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
