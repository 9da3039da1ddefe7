//! The model's state, which holds the product's own standings and answers.
//!
//! A step is a request with its answer. The sender remembers the answer for as long as it likes, so
//! answers can be late. A lost message is a step not taken, and so is the death of a leader or a run.

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use foldhash::quality::FixedState;
use kedge_rules::fence::Fence;
use kedge_rules::keepers::{Answer, Authority, Choice, Past, Standing, Waking};
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::Seqno;

use crate::log::Log;
use crate::unattended::Silence;

/// The first leader, its clone, and the leader of the first successor.
pub const LEADERS: usize = 3;
/// The last is kept for the node that finishes what the others leave.
pub const MOST_RUNS: usize = 5;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum By {
    Operators,
    Silence,
}

impl Authority for By {
    fn is_automatic(&self) -> bool {
        *self == Self::Silence
    }
}

#[derive(Debug, Clone, PartialEq)]
pub struct Keeper {
    /// A recorded successor is its log, up to its opening.
    pub standing: Standing<Log, By>,
    pub waking: Waking,
    /// Empty, unless the scenario `settles`.
    pub past: Past,
    pub log: Log,
    /// As much of its log as was released when it started, or is settled, until it counts.
    pub released_before: Log,
    /// It was rolled back or emptied, and has not woken since. No rule sees this.
    pub is_restored: bool,
    pub silence: Option<Silence>,
}

impl Keeper {
    pub fn answer(&self) -> Answer {
        self.waking.answer(&self.standing, self.log.end())
    }

    pub fn word(&self) -> Word {
        Word {
            answer: self.answer(),
            report: None,
            has_recorded: false,
            is_restored: self.is_restored,
        }
    }
}

/// What a leader or a run remembers of a keeper.
#[derive(Debug, Clone, PartialEq)]
pub struct Word {
    pub answer: Answer,
    /// Its fence, its lists and what it knows to be released, until the run has chosen.
    pub report: Option<(Fence<Log>, Quorum, Log)>,
    pub has_recorded: bool,
    pub is_restored: bool,
}

/// One asker's words, by keeper.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Words(Arc<[Option<Arc<Word>>; 6]>);

impl Words {
    pub fn of(&self, keeper: usize) -> Option<&Word> {
        self.0[keeper].as_deref()
    }

    pub fn note(&mut self, word: Word) {
        let keeper = word.answer.keeper.0 as usize;
        Arc::make_mut(&mut self.0)[keeper] = Some(Arc::new(word));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Word> {
        self.0.iter().filter_map(Option::as_deref)
    }

    pub fn answers(&self) -> impl Iterator<Item = Answer> {
        self.iter().map(|word| word.answer.clone())
    }
}

/// A leader stands for its replicas too: what is in its log, Raft has committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Leader {
    pub log: Log,
    pub released: Log,
    pub is_reading: bool,
}

/// One run of a recovery. Its round is its place in the scenario.
#[derive(Debug, Clone, PartialEq)]
pub enum Attempt {
    Fencing,
    Recording(Arc<Choice>, Log),
    Published(Log),
}

#[derive(Debug, Clone, PartialEq)]
pub struct World {
    pub keepers: Vec<Arc<Keeper>>,
    /// Keepers below this number are in every list, so those that never restarted are alike.
    pub alike: usize,
    /// As in the scenario. Keepers are alike only if the same can still befall them.
    pub victims: &'static [usize],
    pub damaged: &'static [usize],
    pub down: usize,
    pub leaders: [Leader; LEADERS],
    pub runs: [Attempt; MOST_RUNS],
    /// The leaders' words, then the runs'.
    pub words: [Words; LEADERS + MOST_RUNS],
    /// A copy of the first victim's whole machine.
    pub image: Option<Arc<Keeper>>,
    pub restarts_left: u8,
    pub rollbacks_left: u8,
    pub damages_left: u8,
    pub set_asides_left: u8,
    pub has_read_stale: bool,
    /// The loss that the link of each run's own successor admits.
    pub losses: [Option<Seqno>; MOST_RUNS],
    /// Whether the very first fence was the operators', or followed a majority's silence.
    pub was_fenced_rightly: Option<bool>,
}

pub fn id(keeper: usize) -> ReplicaId {
    ReplicaId(keeper as u64)
}

impl World {
    pub fn keeper(&mut self, keeper: usize) -> &mut Keeper {
        Arc::make_mut(&mut self.keepers[keeper])
    }

    pub fn published(&self) -> impl Iterator<Item = Log> + Clone {
        self.runs.iter().filter_map(|run| match run {
            Attempt::Published(successor) => Some(*successor),
            _ => None,
        })
    }

    /// As much of `log` as `successor` claims to hold.
    pub fn promised(&self, successor: Log, log: Log) -> Log {
        let after = self.losses[successor.last() as usize - 1];
        let is_promised = |it: &Log| after.is_none_or(|after| it.checkpoint().seqno <= after);
        log.prefixes().find(is_promised).unwrap_or(Log::EMPTY)
    }

    pub fn released(&self) -> impl Iterator<Item = Log> + Clone {
        self.leaders.iter().map(|leader| leader.released)
    }

    fn fate(&self, at: usize) -> impl Hash {
        let has_faults_left = self.restarts_left + self.rollbacks_left > 0;
        let to_damage = &self.damaged[..self.damages_left.into()];
        (
            has_faults_left && self.victims.contains(&at),
            to_damage.iter().position(|it| *it == at),
            at + self.down >= self.keepers.len(),
        )
    }

    /// Everything about one keeper, with its name only if it differs from the others by more than that.
    fn hash_keeper(&self, at: usize) -> u64 {
        let hash_answer = |answer: &Answer, hasher: &mut _| {
            let flags = (answer.counts, answer.disk, answer.is_fenced);
            let log = answer.end.map(|end| Log::with_root(end.root));
            (answer.identity, &answer.starts, flags, log).hash(hasher);
        };
        let (keeper, mut hasher) = (&self.keepers[at], FixedState::default().build_hasher());
        let standing = &keeper.standing;
        (at >= self.alike || standing.start().round > 0 || keeper.past != Past::default())
            .then_some(at)
            .hash(&mut hasher);
        self.fate(at).hash(&mut hasher);
        (
            standing.identity,
            &standing.starts,
            standing.disk,
            &standing.ending,
        )
            .hash(&mut hasher);
        (
            keeper.log,
            keeper.released_before,
            &keeper.past,
            keeper.waking.counts(),
            keeper.waking.woke_late(),
            keeper.is_restored,
            keeper.silence,
        )
            .hash(&mut hasher);
        for (hearer, other) in self.keepers.iter().enumerate() {
            if let Some(witness) = other.waking.heard(&id(at)) {
                (hearer, witness).hash(&mut hasher);
            }
        }
        for word in self.words.iter().map(|words| words.of(at)) {
            word.is_some().hash(&mut hasher);
            if let Some(word) = word {
                hash_answer(&word.answer, &mut hasher);
                (&word.report, word.has_recorded, word.is_restored).hash(&mut hasher);
            }
        }
        hasher.finish()
    }
}

/// Ignores the order of keepers that are alike.
impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let keepers = (0..self.keepers.len()).map(|at| self.hash_keeper(at));
        keepers.fold(0, u64::wrapping_add).hash(hasher);
        for run in &self.runs {
            match run {
                Attempt::Fencing => 0.hash(hasher),
                Attempt::Recording(choice, successor) => {
                    (
                        1,
                        choice.grounds,
                        &choice.keepers,
                        choice.has_rivals,
                        successor,
                    )
                        .hash(hasher);
                }
                Attempt::Published(successor) => (2, successor).hash(hasher),
            }
        }
        let image = self.image.as_ref();
        (image.map(|it| (&it.standing, &it.past, it.log))).hash(hasher);
        let left = (
            self.restarts_left,
            self.rollbacks_left,
            self.damages_left,
            self.set_asides_left,
        );
        (
            self.leaders,
            left,
            self.has_read_stale,
            self.losses,
            self.was_fenced_rightly,
        )
            .hash(hasher);
    }
}
