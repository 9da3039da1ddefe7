//! When a keeper that has started counts again, and when it gives up a branch.
//!
//! A keeper cannot tell a restart from a rollback. Whatever it helped a majority to hold, the rest of
//! that majority still has, and a majority of the others includes one of them.
//!
//! Invariant: a keeper counts only once a majority of the others, who know of no loss of their own,
//! have stored its start, and it has synced all that each of them held on doing so. None of this
//! outlives the process.

use std::collections::BTreeMap;

use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Epoch, Fingerprint};

use super::answer::{Answer, End, Start, Tally};
use super::ending::{Authority, Ending};
use super::recovery::{Choice, Grounds, Reports};
use super::standing::{Disk, Standing};
use crate::quorum::Quorum;
use crate::safeguards::Safeguard::{
    AttestedKeepersCount, DamagedKeepersAllowForARollback, DamagedKeepersWakeNobody,
    LateWakersWakeAgain, NewDisksAskForTheirPast, OnlyAMajorityDisplacesABranch,
    OnlyAttestedKeepersSkipWaking, StartsRiseWithTheEpoch, WakingCopiesFences, WakingCopiesLogs,
    WakingFollowsSuccessors, WakingHearsAMajorityOfOthers,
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

/// How another keeper stood, having stored this one's start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Witness {
    start: Start,
    disk: Disk,
    /// Noted only by a keeper that is not whole, since no other asks.
    counts: bool,
    end: Option<End>,
}

/// One process's progress towards counting.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Waking {
    counts: bool,
    /// It woke when a successor was already recorded, and so may have served that one before its start.
    woke_late: bool,
    heard: BTreeMap<ReplicaId, Witness>,
    /// The ends of keepers whose record it cannot take until it has their log.
    recorders: BTreeMap<ReplicaId, Option<End>>,
}

impl Waking {
    /// Begins a new start. `random` differs from one process to the next.
    ///
    /// A disk that takes itself for new stays in round 0 until a majority of the others has been heard.
    /// So it overwrites none of the starts by which they would know that it has run before.
    pub fn start<S, A>(standing: &mut Standing<S, A>, random: u64) -> Self {
        let last = standing.starts.of(&standing.keeper);
        let start = match standing.disk == Disk::New && last.round == 0 {
            true if NewDisksAskForTheirPast.is_kept() => Start {
                round: 0,
                attempt: random,
            },
            _ => Self::next_start(standing, random),
        };
        Self::under(standing, start)
    }

    /// A keeper's start is stored by keepers that then leave. It confirms a payment, is rolled back, and
    /// wakes among their successors under a lower start. Its forgotten answer would still count.
    fn next_start<S, A>(standing: &Standing<S, A>, random: u64) -> Start {
        let first = Start {
            round: (standing.epoch.0 << 32) * u64::from(StartsRiseWithTheEpoch.is_kept()),
            attempt: 0,
        };
        Start::above([standing.starts.of(&standing.keeper), first], random)
    }

    fn under<S, A>(standing: &mut Standing<S, A>, start: Start) -> Self {
        standing.starts.note(standing.keeper, start);
        Self {
            counts: false,
            woke_late: false,
            heard: BTreeMap::new(),
            recorders: BTreeMap::new(),
        }
    }

    /// Takes in that the keeper may have held more than it does.
    pub fn note_loss<S, A>(&mut self, standing: &mut Standing<S, A>) {
        if matches!(standing.disk, Disk::Whole | Disk::New) {
            standing.disk = Disk::Emptied;
            *self = Self::start(standing, standing.starts.of(&standing.keeper).attempt);
        }
    }

    /// Goes on under a successor whose succession the keeper has verified. It counts there if it did
    /// here, unless it woke late and the recorded successor `changes_keepers`.
    ///
    /// A keeper and a newcomer hold the successor's first payment. The keeper is rolled back, and wakes
    /// among the old list, which has yet to go on. It would count without that payment.
    pub fn follow<S: Clone + PartialEq, A: Authority>(
        &mut self,
        standing: &mut Standing<S, A>,
        (identity, epoch): (Fingerprint, Epoch),
        changes_keepers: impl Fn(&S) -> bool,
    ) {
        if epoch <= standing.epoch {
            return;
        }
        let record = standing.ending.take().and_then(|it| it.fence.record);
        let is_unsure = std::mem::take(&mut self.woke_late)
            && record.is_some_and(|(_, successor)| changes_keepers(&successor))
            && LateWakersWakeAgain.is_kept();
        standing.follow(identity, epoch);
        if is_unsure || !self.counts {
            *self = Self::start(standing, standing.starts.of(&standing.keeper).attempt);
        }
    }

    pub fn counts(&self) -> bool {
        self.counts
    }

    pub fn woke_late(&self) -> bool {
        self.woke_late
    }

    /// What the keeper says of itself, while its synced log has this `end`.
    pub fn answer<S, A>(&self, standing: &Standing<S, A>, end: Option<End>) -> Answer {
        Answer {
            keeper: standing.keeper,
            identity: standing.identity,
            epoch: standing.epoch,
            starts: standing.starts.clone(),
            counts: self.counts && standing.disk == Disk::Whole,
            disk: standing.disk,
            is_fenced: standing.ending.is_some(),
            end,
        }
    }

    /// Takes in another keeper's reply to a greeting: its answer and its fence at one moment.
    ///
    /// A keeper that counts greets too, now and then. It copies no fence, but may learn of a withdrawal,
    /// of a successor, or of a start of its own that a rollback made it forget. It must then wake under a
    /// later one.
    pub fn hear<S: Clone + PartialEq, A: Authority>(
        &mut self,
        standing: &mut Standing<S, A>,
        answer: &Answer,
        ending: Option<&Ending<S, A>>,
        holds_log_of: impl FnOnce(&S) -> bool,
    ) -> Heard {
        let (start, stored) = (standing.start(), answer.starts.of(&standing.keeper));
        standing.starts.merge(&answer.starts);
        // Three keepers hold a payment, and the other two only the opening. Two of the three are installed
        // afresh, and copy that opening. As founders they would wake, and found the ledger again.
        if standing.disk == Disk::New && start.round == 0 && stored.round > 0 {
            standing.disk = Disk::Emptied;
        }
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
            if let Some((own, theirs)) = standing.ending.as_mut().zip(ending.filter(|_| is_here)) {
                own.take_withdrawal(theirs);
            }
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
        let latest = Witness {
            start: answer.start(),
            disk: answer.disk,
            counts: answer.counts && standing.disk != Disk::Whole,
            end,
        };
        let first = self.heard.entry(answer.keeper).or_insert(latest);
        if (Witness { end, ..*first }) != latest {
            *first = latest;
        }
        Heard::Noted
    }

    /// What `keeper` has shown, if it has stored this start.
    pub fn heard(&self, keeper: &ReplicaId) -> Option<&Witness> {
        self.heard.get(keeper)
    }

    /// The ends to sync, with a keeper that showed each. A fence does not stop that.
    pub fn ends(&self) -> impl Iterator<Item = (ReplicaId, End)> {
        self.heard
            .iter()
            .map(|(keeper, it)| (keeper, &it.end))
            .chain(&self.recorders)
            .filter_map(|(keeper, end)| Some((*keeper, (*end)?)))
    }

    /// Takes in that the `end` of `keeper` has nothing released that this log lacks: it comes before, or
    /// parts from, what this keeper's own disk showed to be released when it started, or what is
    /// [settled](super::settled).
    ///
    /// Two keepers hold a dead branch, or an end too old to compare, and all five restart. None could
    /// hold the ends of three others, so none would ever count.
    pub fn pass_over(&mut self, keeper: &ReplicaId, end: End) {
        if self.heard(keeper).is_some_and(|it| it.end == Some(end)) {
            self.heard.entry(*keeper).and_modify(|it| it.end = None);
        }
    }

    /// Forgets an end that cannot be fetched, so that this keeper's next answer takes its place.
    pub fn forget(&mut self, keeper: &ReplicaId) {
        self.heard.remove(keeper);
        self.recorders.remove(keeper);
    }

    /// Counts from now on if it may, and says whether it does. `keepers` are the lists
    /// [in force](super::in_force) in its log as that now is, and `holds` asks that synced log.
    /// They `are_founders` while that log shows nothing that keepers have released, and then new ones
    /// wake each other. One that none of them knew takes its first round here, and greets again.
    /// A newcomer wakes among them before it is listed, so that a successor can rely on it at once.
    ///
    /// Three keepers hold a payment. One is rolled back, hears the others, and counts without fetching
    /// it. With the two that never had it, it lets a recovery end the ledger before the payment.
    pub fn wake<S, A>(
        &mut self,
        standing: &mut Standing<S, A>,
        (keepers, are_founders): (&Quorum, bool),
        holds: impl Fn(&Checkpoint) -> bool,
    ) -> bool {
        let me = standing.keeper;
        let has = |end: End| holds(&end.checkpoint()) || !WakingCopiesLogs.is_kept();
        // A witness that has started again may have forgotten this keeper's start.
        let synced = |id: &ReplicaId| {
            (self.heard(id))
                .filter(|it| it.start == standing.starts.of(id) && it.end.is_none_or(has))
        };
        let is_sound = |disk: Disk| disk.vouches(are_founders);
        // Three keepers hold a payment. Two lose their logs, and copy those of the two that never had
        // it. Each would be the other's third witness, and all four would count without the payment.
        let vouches = |id: &ReplicaId| {
            synced(id).is_some_and(|it| is_sound(it.disk) || !DamagedKeepersWakeNobody.is_kept())
        };
        let others = keepers.without(&me);
        let has_heard_enough = if WakingHearsAMajorityOfOthers.is_kept() {
            others.may_elect(vouches)
        } else {
            keepers.may_elect(|id| *id == me || vouches(id))
        };
        // Three keepers hold a payment. One loses its log, and another is rolled back without knowing.
        // The first would wake on the word of that one and the two that lag, and then wake it in turn.
        let outlasts_a_rollback = is_sound(standing.disk)
            || others.may_elect(|id| synced(id).is_some_and(|it| it.counts))
            || others.outlasts_a_rollback(vouches)
            || others.voters().iter().all(|id| synced(id).is_some())
            || !DamagedKeepersAllowForARollback.is_kept();
        let owes = matches!(standing.disk, Disk::Owes(rival) if !holds(&rival));
        let may_count = has_heard_enough && outlasts_a_rollback && !owes;
        let start = standing.starts.of(&me);
        if standing.disk == Disk::New && start.round == 0 {
            // It matters only to a founder whether it is as new as it believes.
            if may_count || !are_founders {
                *self = Self::under(standing, Self::next_start(standing, start.attempt));
            }
        } else if may_count {
            standing.disk = Disk::Whole;
            self.woke_late = (standing.ending.iter()).any(|it| it.fence.record.is_some());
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
        let is_this_start = |own: &Answer| own.is_whole() && own.start() == standing.starts.of(me);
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
