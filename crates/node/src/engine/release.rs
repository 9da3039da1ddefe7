//! Holds committed entries back until a majority of the keepers has them.
//! [`kedge_rules::release`] has the rule.
//!
//! Raft applies nothing here that is not released, and a leader tells its followers to apply only
//! what it has applied itself. So replies, reads, feeds, seals and signed commit points all wait at
//! this one place.

mod kept;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Directory;
use kedge_rules::quorum::Quorum;
use kedge_rules::release::Copies;
use kedge_store::{EntryId, Index, ReplicaId};
use kedge_tasks::watch;
use kedge_trust::{Fingerprint, Term};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

pub use self::kept::Lies;

/// A node that has not answered for this long is not at work.
const SILENCE: Duration = Duration::from_secs(1);

/// A node that answers, but has synced nothing of what it owes for this long, has a disk that hangs.
const LONGEST_SYNC: Duration = Duration::from_secs(5);

/// A moment in the order of this leader's messages. No clock can tell that order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn(u64);

pub struct Release {
    own: ReplicaId,
    identity: Fingerprint,
    is_drill: bool,
    led: Mutex<Led>,
    /// The last entry of its own that this replica has seen a majority hold.
    pub committed: watch::Sender<Option<EntryId>>,
    released: watch::Sender<Option<Index>>,
    answered: Notify,
    /// Every keeper is to be sent a message after this turn.
    pub question: watch::Sender<Turn>,
    /// A new term has taken over its keepers.
    pub inherited: Notify,
}

/// The newest term in which this replica has led.
struct Led {
    copies: Copies,
    /// As the newest block left it.
    directory: Option<Arc<Directory>>,
    began: Instant,
    turns: u64,
    /// Each follower's newest answer: to the message of which turn, and when it came.
    answers: BTreeMap<ReplicaId, (Turn, Instant)>,
    last_block: Option<EntryId>,
    /// Since when each node has been seen to lack that block without coming any closer.
    owing: BTreeMap<ReplicaId, Instant>,
    keepers: kept::Keepers,
}

impl Led {
    fn new(copies: Copies, turns: u64) -> Self {
        Self {
            copies,
            directory: None,
            began: Instant::now(),
            turns,
            answers: BTreeMap::new(),
            last_block: None,
            owing: BTreeMap::new(),
            keepers: Default::default(),
        }
    }

    fn has_signed_in(&self, term: Term) -> bool {
        self.copies.term() == term && self.directory.is_some()
    }

    fn is_heard(&self, id: &ReplicaId) -> bool {
        (self.answers.get(id)).is_some_and(|(_, when)| when.elapsed() < SILENCE)
    }

    fn is_answering(&self, id: &ReplicaId) -> bool {
        self.is_heard(id) && !self.is_stuck(id)
    }

    fn is_stuck(&self, id: &ReplicaId) -> bool {
        (self.owing.get(id)).is_some_and(|since| since.elapsed() > LONGEST_SYNC)
    }

    fn note_owing(&mut self, id: ReplicaId) {
        match self.copies.synced(&id) < self.last_block {
            true => _ = self.owing.entry(id).or_insert_with(Instant::now),
            false => _ = self.owing.remove(&id),
        }
    }
}

impl Release {
    pub fn new(own: ReplicaId, identity: Fingerprint, is_drill: bool) -> Self {
        Self {
            own,
            identity,
            is_drill,
            led: Mutex::new(Led::new(Copies::new(identity, Term(0), is_drill), 0)),
            committed: watch::Sender::new(None),
            released: watch::Sender::new(None),
            answered: Notify::new(),
            question: watch::Sender::new(Turn(0)),
            inherited: Notify::new(),
        }
    }

    /// Moves `led` on to `term`, unless that is past.
    fn enter(&self, led: &mut Led, term: Term) -> bool {
        if term > led.copies.term() {
            *led = Led::new(Copies::new(self.identity, term, self.is_drill), led.turns);
        }
        term == led.copies.term()
    }

    /// Notes that a leader, this one or another, has released all up to `entry`.
    pub fn note_released(&self, entry: Option<EntryId>) {
        raise(&self.released, entry.map(|entry| entry.index));
    }

    /// The last entry that Raft may have taken for committed, as a follower or as the leader.
    pub fn last_committed(&self) -> Option<Index> {
        let own = self.committed.borrow().map(|entry| entry.index);
        own.max(*self.released.borrow())
    }

    /// Notes the leader's own next block, before Raft has it, and the directory that it leaves.
    pub fn note_block(&self, block: EntryId, directory: &Arc<Directory>) {
        let led = &mut *self.led.lock();
        if self.enter(led, block.term) {
            if !(led.directory.as_ref()).is_some_and(|known| Arc::ptr_eq(known, directory)) {
                led.note_keepers(self.identity, block, directory);
                led.directory = Some(directory.clone());
            }
            led.copies.note_block(block);
            led.last_block = Some(block);
        }
    }

    /// Forgets a block that Raft did not take.
    pub fn withdraw(&self, block: EntryId) {
        let led = &mut *self.led.lock();
        led.copies.withdraw(block);
        (led.directory, led.last_block) = (None, None);
    }

    /// Notes how far `node` has synced the log that this replica leads in `term`.
    pub fn note_synced(&self, term: Term, node: ReplicaId, last: Option<EntryId>, quorum: &Quorum) {
        let mut led = self.led.lock();
        if !self.enter(&mut led, term) || !led.copies.note_synced(node, last) {
            return;
        }
        led.owing.remove(&node);
        let (committed, released) = (led.copies.committed(quorum), led.copies.released(quorum));
        drop(led);
        self.note_released(released);
        raise(&self.committed, committed);
    }

    /// Notes that `node` has taken this replica for the leader of `term`, in answer to `turn`.
    pub fn note_answer(&self, term: Term, node: ReplicaId, turn: Turn) {
        let mut led = self.led.lock();
        if self.enter(&mut led, term) {
            let newest = led
                .answers
                .get(&node)
                .map_or(turn, |(known, _)| turn.max(*known));
            led.answers.insert(node, (newest, Instant::now()));
            led.note_owing(node);
        }
        drop(led);
        self.answered.notify_waiters();
    }

    pub fn next_turn(&self) -> Turn {
        let mut led = self.led.lock();
        led.turns += 1;
        Turn(led.turns)
    }

    pub async fn until_released(&self, entry: Index) {
        let mut released = self.released.subscribe();
        let _ = released.wait_for(|last| *last >= Some(entry)).await;
    }

    /// Waits until a majority has the leader's own `entry`. Says no if a later term got there first.
    pub async fn until_committed(&self, entry: EntryId) -> bool {
        let mut committed = self.committed.subscribe();
        let reached = committed.wait_for(|last| *last >= Some(entry)).await;
        reached.is_ok_and(|last| last.is_some_and(|last| last.term == entry.term))
    }

    /// Waits until this leader and those who have answered a message after `turn` are `enough`.
    pub async fn until_answered(
        &self,
        term: Term,
        turn: Turn,
        enough: impl Fn(&dyn Fn(&ReplicaId) -> bool) -> bool,
    ) {
        let is_enough = || {
            let led = self.led.lock();
            let has_answered = |id: &ReplicaId| {
                *id == self.own || led.answers.get(id).is_some_and(|(to, _)| *to > turn)
            };
            led.copies.term() == term && enough(&has_answered)
        };
        loop {
            let news = self.answered.notified();
            if is_enough() {
                return;
            }
            news.await;
        }
    }

    pub fn has_signed_in(&self, term: Term) -> bool {
        self.led.lock().has_signed_in(term)
    }

    pub fn synced(&self, node: ReplicaId) -> Option<EntryId> {
        self.led.lock().copies.synced(&node)
    }

    /// Whether this leader's own disk hangs. Only repeated calls can tell.
    pub fn is_stuck(&self) -> bool {
        let mut led = self.led.lock();
        led.note_owing(self.own);
        led.is_stuck(&self.own)
    }

    /// The directory as this leader's last block left it, released or not.
    pub fn newest_directory(&self) -> Option<Arc<Directory>> {
        self.led.lock().directory.clone()
    }

    /// Whether the voters that have answered lately, with disks that do not hang, are no majority.
    pub fn lacks_disks(&self, quorum: &Quorum) -> bool {
        let led = self.led.lock();
        !quorum.may_commit(|id| *id == self.own || led.is_answering(id))
    }

    /// Whether `node` has answered lately, even if it stores nothing.
    pub fn is_heard(&self, node: &ReplicaId) -> bool {
        self.led.lock().is_heard(node)
    }

    /// For how long `node` has not answered this leader.
    pub fn silence_of(&self, node: &ReplicaId) -> Duration {
        let led = self.led.lock();
        (led.answers.get(node).map_or(led.began, |(_, when)| *when)).elapsed()
    }

    /// Whether `node` is this leader, or has answered lately with a disk that does not hang.
    pub fn is_answering(&self, node: &ReplicaId) -> bool {
        *node == self.own || self.led.lock().is_answering(node)
    }
}

fn raise<T: Ord>(mark: &watch::Sender<T>, to: T) {
    mark.send_if_modified(|known| {
        let is_higher = to > *known;
        if is_higher {
            *known = to;
        }
        is_higher
    });
}
