//! When a keeper that has started counts again, and when it gives up a branch.
//!
//! A keeper cannot tell a restart from a rollback. Whatever it helped a majority to hold, the rest of
//! that majority still has, and a majority of the others includes one of them.
//!
//! Invariant: a keeper counts only once a majority of the others have stored its start, and it has
//! synced all that each of them held on doing so. None of this outlives the process.

use std::collections::BTreeMap;

use kedge_store::ReplicaId;
use kedge_trust::Checkpoint;

use super::answer::{Answer, End, Start, Tally};
use super::ending::{Authority, Ending};
use super::recovery::{Choice, Grounds, Reports};
use super::standing::{Disk, Standing};
use crate::quorum::Quorum;
use crate::safeguards::Safeguard::{
    AttestedKeepersCount, OnlyAMajorityDisplacesABranch, OnlyAttestedKeepersSkipWaking,
    WakingCopiesFences, WakingCopiesLogs, WakingFollowsSuccessors, WakingHearsAMajorityOfOthers,
};

/// What a keeper does about another's answer to its greeting.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    /// It fetches what it lacks of [`Waking::ends`], and tries to [`Waking::wake`].
    Noted,
    /// It greets again: this one has not stored its start, which may just have changed, or has
    /// recorded a successor whose log it lacks.
    GreetAgain,
    /// The other serves a later identity or a rival one. It follows that if it can, and greets again.
    Elsewhere,
}

/// One process's progress towards counting.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Waking {
    counts: bool,
    /// The end that each other keeper first showed, having stored this start.
    heard: BTreeMap<ReplicaId, Option<End>>,
    /// The ends of keepers whose record it cannot take until it has their log.
    recorders: BTreeMap<ReplicaId, Option<End>>,
}

impl Waking {
    /// Begins a new start. `random` differs from one process to the next.
    pub fn start<S, A>(standing: &mut Standing<S, A>, random: u64) -> Self {
        let start = Start::above([standing.starts.of(&standing.keeper)], random);
        standing.starts.note(standing.keeper, start);
        Self {
            counts: false,
            heard: BTreeMap::new(),
            recorders: BTreeMap::new(),
        }
    }

    pub fn counts(&self) -> bool {
        self.counts
    }

    /// What the keeper says of itself, while its synced log has this `end`.
    pub fn answer<S, A>(&self, standing: &Standing<S, A>, end: Option<End>) -> Answer {
        let is_whole = standing.disk == Disk::Whole;
        Answer {
            keeper: standing.keeper,
            identity: standing.identity,
            epoch: standing.epoch,
            starts: standing.starts.clone(),
            counts: self.counts && is_whole,
            is_whole,
            is_fenced: standing.ending.is_some(),
            end,
        }
    }

    /// Takes in another keeper's reply to a greeting: its answer and its fence at one moment.
    ///
    /// A keeper that counts greets too, now and then. It copies no fence, but may learn of a successor,
    /// or of a start of its own that a rollback made it forget. It must then wake under a later one.
    pub fn hear<S: Clone + PartialEq, A: Authority>(
        &mut self,
        standing: &mut Standing<S, A>,
        answer: &Answer,
        ending: Option<&Ending<S, A>>,
        holds_log_of: impl FnOnce(&S) -> bool,
    ) -> Heard {
        let (start, stored) = (standing.start(), answer.starts.of(&standing.keeper));
        standing.starts.merge(&answer.starts);
        if stored > start {
            *self = Self::start(standing, start.attempt);
        }
        let is_here = answer.identity == standing.identity;
        // Three keepers go on under a successor, which clears their fences. One is rolled back, hears
        // no fence from the other two, and makes a majority for the old leader.
        if !is_here && answer.epoch >= standing.epoch && WakingFollowsSuccessors.is_kept() {
            return Heard::Elsewhere;
        }
        if stored != start {
            return Heard::GreetAgain;
        }
        if self.counts {
            return Heard::Noted;
        }
        // A recovery fences three keepers and takes their log. One is rolled back, and wakes without
        // its fence. With the other two, it confirms a payment that the successor lacks.
        if let Some(theirs) = ending.filter(|_| is_here && WakingCopiesFences.is_kept()) {
            let fresh = || Ending::new(theirs.authority.clone());
            let own = standing.ending.get_or_insert_with(fresh);
            if !own.merge(theirs, holds_log_of) {
                self.recorders.insert(answer.keeper, answer.end);
                return Heard::GreetAgain;
            }
        }
        // Any end since the greeting will do. The first is kept, so that a busy log can be caught.
        let end = answer.end.filter(|_| is_here);
        self.heard.entry(answer.keeper).or_insert(end);
        Heard::Noted
    }

    /// Whether `keeper` has stored this start, and shown its end.
    pub fn has_heard(&self, keeper: &ReplicaId) -> bool {
        self.heard.contains_key(keeper)
    }

    /// The ends to sync, with a keeper that showed each. A fence does not stop that.
    pub fn ends(&self) -> impl Iterator<Item = (ReplicaId, End)> {
        self.heard
            .iter()
            .chain(&self.recorders)
            .filter_map(|(keeper, end)| Some((*keeper, (*end)?)))
    }

    /// Forgets an end that cannot be fetched, so that this keeper's next answer takes its place.
    pub fn forget(&mut self, keeper: &ReplicaId) {
        self.heard.remove(keeper);
        self.recorders.remove(keeper);
    }

    /// Counts from now on if it may, and says whether it does. `keepers` are the lists
    /// [in force](super::in_force) in its log as that now is, and `holds` asks that synced log.
    ///
    /// Three keepers hold a payment. One is rolled back, hears the others, and counts without fetching
    /// it. With the two that never had it, it lets a recovery end the ledger before the payment.
    pub fn wake<S, A>(
        &mut self,
        standing: &mut Standing<S, A>,
        keepers: &Quorum,
        holds: impl Fn(&Checkpoint) -> bool,
    ) -> bool {
        let me = standing.keeper;
        let has = |end: End| holds(&end.checkpoint()) || !WakingCopiesLogs.is_kept();
        let is_synced = |id: &ReplicaId| self.heard.get(id).is_some_and(|end| end.is_none_or(has));
        let has_heard_enough = if WakingHearsAMajorityOfOthers.is_kept() {
            keepers.without(&me).may_elect(is_synced)
        } else {
            keepers.may_elect(|id| *id == me || is_synced(id))
        };
        let owes = matches!(standing.disk, Disk::Owes(rival) if !holds(&rival));
        if keepers.contains(&me) && has_heard_enough && !owes {
            standing.disk = Disk::Whole;
            self.count();
        }
        self.counts
    }

    /// Counts at once, if operators have attested this very start's disk for the recovery that made
    /// `choice`. Otherwise three keepers could record a successor, and never serve it.
    ///
    /// No other recovery does that. A successor opens, and three keepers hold its payment. One is
    /// rolled back. A slow rival run has it record the same successor, and it counts without the payment.
    pub fn attest<S, A>(&mut self, standing: &Standing<S, A>, choice: &Choice, reports: &Reports) {
        let me = &standing.keeper;
        let is_this_start = |own: &Answer| own.is_whole && own.start() == standing.starts.of(me);
        if (choice.grounds == Grounds::Attested || !OnlyAttestedKeepersSkipWaking.is_kept())
            && reports
                .get(me)
                .is_some_and(|own| is_this_start(&own.answer))
            && AttestedKeepersCount.is_kept()
        {
            self.count();
        }
    }

    /// Decides whether to set aside a log that has another root at the seqno of `rival`. `holders` are
    /// the answers of the keepers that hold `rival`. If so, the keeper syncs its standing, moves its log
    /// away, and wakes again with theirs. One with a record keeps its log, which that may need.
    ///
    /// Three keepers hold a payment, and a clone puts a branch on the other two. One of the three
    /// gives way to those two. The branch now has a majority, and the payment is lost.
    pub fn set_aside<S, A>(
        &mut self,
        standing: &mut Standing<S, A>,
        keepers: &Quorum,
        (rival, holders): (Checkpoint, &Tally),
    ) -> bool {
        let is_displaced = keepers.may_elect(|id| holders.counting(id).is_some())
            || !OnlyAMajorityDisplacesABranch.is_kept();
        let has_record = standing.ending.iter().any(|it| it.fence.record.is_some());
        let gives_way = is_displaced && !has_record;
        if gives_way {
            standing.disk = Disk::Owes(rival);
            *self = Self::start(standing, standing.starts.of(&standing.keeper).attempt);
        }
        gives_way
    }

    fn count(&mut self) {
        self.counts = true;
        self.heard.clear();
        self.recorders.clear();
    }
}
