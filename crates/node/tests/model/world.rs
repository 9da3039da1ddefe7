//! The state of the model: replicas, and what an observer knows.
//!
//! Nothing in a [`World`] refers to a replica by its position. Whatever a candidate
//! remembers about a replica is kept *with that replica*, so hashing the replicas in any order
//! gives the same value, and the checker visits only one of each set of symmetric states.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash, Hasher};

use kedge_rules::clearance::{Candidacy, Clearance};
use kedge_rules::disks::LogSummary;
use kedge_rules::marks::Pledge;
use kedge_rules::quorum::Quorum;
use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Seqno, Term};

pub use crate::log::{Log, Seat, Stage};
use crate::planned_stop::Stop;

/// A replica's position in [`World::replicas`].
pub type At = usize;

pub const MOST_REPLICAS: usize = 7;

/// A vote in `term` for nobody.
pub fn unvoted(term: Term) -> Candidacy {
    Candidacy {
        term,
        replica: ReplicaId(0),
    }
}

/// What one disk holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Store {
    pub log: Log,
    pub counts: bool,
    /// How many entries it knows to be committed, in a world that tracks that.
    pub committed: usize,
    pub vote: Candidacy,
}

impl Store {
    pub fn empty() -> Self {
        Self {
            log: Log::default(),
            counts: false,
            committed: 0,
            vote: unvoted(Term(0)),
        }
    }

    /// A disk that counts, with nothing but `log` on it.
    pub fn of(log: Log) -> Self {
        Self {
            log,
            vote: unvoted(log.last().map_or(Term(0), |last| last.term)),
            counts: true,
            ..Self::empty()
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    /// Collecting promises for a roll call.
    Calling(Candidacy),
    Standing(Candidacy),
    Leading(Candidacy),
}

/// What a candidate or leader has heard from one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Heard {
    /// It answered the roll, and has not restarted since.
    pub answered: bool,
    pub promised: bool,
    pub voted: bool,
    /// The length of the leader's log that it has acknowledged.
    pub matched: u8,
    /// The entry that it had pledged when it answered the roll.
    pub pledged: Option<EntryId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub seat: Seat,
    pub disk: Store,
    pub clearance: Clearance,
    pub role: Role,
    /// The entry that a leader is committing at this replica's request.
    pub barrier: Option<EntryId>,
    /// Its disk was rolled back and has not caught up. The replica itself cannot know this.
    pub rolled_back: bool,
    /// What the disk has forgotten, in a world that notes it, until a leader has
    /// brought it level. Until a rollback the pledge says no more than the disk.
    pub pledge: Pledge,
    pub stop: Option<Stop>,
    /// Its name in candidacies. Names are handed out at first need, which preserves symmetry.
    pub name: Option<usize>,
    /// By the name of the candidate or leader.
    pub heard: [Heard; MOST_REPLICAS],
}

impl Replica {
    pub fn store(&self) -> &Store {
        &self.disk
    }

    pub fn store_mut(&mut self) -> &mut Store {
        &mut self.disk
    }

    pub fn may_stand(&self) -> bool {
        self.store().log.lets_stand(self.seat)
    }

    pub fn is_cleared(&self) -> bool {
        self.clearance == Clearance::Cleared
    }
}

/// How many more of each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Elections and roll calls.
    pub campaigns: u8,
    /// Payments and barriers, besides each leader's first entry.
    pub entries: u8,
    /// Steps of a change of membership, which takes two. With any, one replica replaces another.
    pub changes: u8,
    pub restarts: u8,
    pub planned_stops: u8,
    /// Rollbacks of a disk to its planned stop.
    pub relapses: u8,
    pub power_cuts: u8,
    pub rollbacks: u8,
    pub emptyings: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct World {
    pub replicas: Vec<Replica>,
    pub acknowledged: Log,
    /// A bit for each term that has had a leader.
    pub terms_led: u64,
    pub budget: Budget,
    /// A leader has committed something else in the place of an acknowledged entry.
    pub overwritten: bool,
    /// One term has had two leaders.
    pub led_twice: bool,
    /// Whether disks remember commit points, which multiplies the states.
    pub tracks_commits: bool,
    /// Whether replicas keep a pledge, beside the disk.
    pub keeps_pledges: bool,
    /// A replica has found that its leader lacks a committed entry.
    pub loss_reported: bool,
    /// A disk that counts has given up an entry that it knew to be committed.
    pub dropped_in_silence: bool,
}

impl Hash for World {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let one = |replica| foldhash::quality::FixedState::default().hash_one(replica);
        self.replicas
            .iter()
            .map(one)
            .fold(0, u64::wrapping_add)
            .hash(state);
        (
            self.acknowledged,
            self.terms_led,
            self.budget,
            self.overwritten,
            self.led_twice,
            self.loss_reported,
            self.dropped_in_silence,
        )
            .hash(state);
    }
}

pub fn id(at: At) -> ReplicaId {
    ReplicaId(at as u64 + 1)
}

pub fn position(id: ReplicaId) -> At {
    id.0 as At - 1
}

impl World {
    /// A new service whose replicas are all cleared, and have yet to elect a leader.
    pub fn new(replicas: usize, budget: Budget) -> Self {
        let replica = Replica {
            seat: Seat::Staying,
            disk: Store::of(Log::opening(Stage::Old)),
            clearance: Clearance::Cleared,
            role: Role::Follower,
            barrier: None,
            rolled_back: false,
            pledge: Pledge::NONE,
            stop: None,
            name: None,
            heard: Default::default(),
        };
        let mut replicas = vec![replica; replicas];
        if budget.changes > 0 {
            replicas[0].seat = Seat::Joining;
            replicas[1].seat = Seat::Leaving;
        }
        Self {
            replicas,
            acknowledged: Log::default(),
            terms_led: 0,
            budget,
            overwritten: false,
            led_twice: false,
            tracks_commits: false,
            keeps_pledges: false,
            loss_reported: false,
            dropped_in_silence: false,
        }
    }

    pub fn everyone(&self) -> std::ops::Range<At> {
        0..self.replicas.len()
    }

    /// The voters that `log` names.
    pub fn quorum(&self, log: &Log) -> Quorum {
        let set = |&outsider| self.those(|replica| replica.seat != outsider);
        Quorum::new(log.stage().outsiders().iter().map(set))
    }

    /// The voters that a replica's own log names.
    pub fn quorum_at(&self, at: At) -> Quorum {
        self.quorum(&self.replicas[at].store().log)
    }

    pub fn those(&self, who: impl Fn(&Replica) -> bool) -> BTreeSet<ReplicaId> {
        self.everyone()
            .filter(|&at| who(&self.replicas[at]))
            .map(id)
            .collect()
    }

    /// How the product would describe `store`.
    pub fn log_summary(&self, store: &Store, cleared: bool) -> Option<LogSummary> {
        let last = store.log.last()?;
        Some(LogSummary {
            last: Some(last),
            seqno: Seqno(last.index.0),
            quorum: self.quorum(&store.log),
            committed: Seqno(store.committed.saturating_sub(1) as u64),
            loss: None,
            counts: store.counts,
            cleared,
        })
    }

    /// Ends a replica's candidacy or leadership, and with it all that it had heard.
    pub fn depose(&mut self, at: At) {
        if std::mem::replace(&mut self.replicas[at].role, Role::Follower) != Role::Follower {
            let name = self.name(at);
            for replica in &mut self.replicas {
                replica.heard[name] = Heard::default();
                if let Some(stop) = &mut replica.stop {
                    stop.deposit.take_if(|(holder, _)| *holder == name);
                }
            }
        }
    }

    pub fn name(&mut self, at: At) -> usize {
        let named = self
            .replicas
            .iter()
            .filter(|replica| replica.name.is_some())
            .count();
        *self.replicas[at].name.get_or_insert(named)
    }

    /// Makes a replica suspect, as any start does.
    pub fn suspect(&mut self, at: At) {
        self.replicas[at].clearance = Clearance::Suspect;
        self.replicas[at].barrier = None;
    }
}

/// For guards: `require(condition)?`.
pub fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
