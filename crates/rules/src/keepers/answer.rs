//! What a keeper says of itself in every reply, and which of those answers count together.
//!
//! Invariant: no answer counts beside one that knows of a later start of its keeper.

use std::collections::BTreeMap;

use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Checkpoint, Epoch, Fingerprint, Hash, Seqno};
use serde::{Deserialize, Serialize};

use super::standing::Disk;
use crate::fence::Ballot;
use crate::quorum::Quorum;
use crate::safeguards::Safeguard::{
    FencedKeepersConfirmNothing, ReadsAwaitKeepersEnds, RestartedKeepersWait, StartsAreNumbered,
};

/// Where a keeper's synced log ends: always with a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct End {
    pub seqno: Seqno,
    pub entry: EntryId,
    pub root: Hash,
}

impl End {
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint {
            seqno: self.seqno,
            root: self.root,
        }
    }
}

/// Numbers one run of a keeper's process. A keeper that was rolled back may use a round again, and
/// the random part then tells the two apart.
pub type Start = Ballot;

/// The latest start that is known of each keeper.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Starts(BTreeMap<ReplicaId, Start>);

impl Starts {
    pub fn of(&self, keeper: &ReplicaId) -> Start {
        self.0.get(keeper).copied().unwrap_or_default()
    }

    pub fn note(&mut self, keeper: ReplicaId, start: Start) {
        if start > self.of(&keeper) {
            self.0.insert(keeper, start);
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&ReplicaId, &Start)> {
        self.0.iter()
    }

    pub fn merge(&mut self, other: &Self) {
        for (keeper, start) in &other.0 {
            self.note(*keeper, *start);
        }
    }
}

/// A keeper's state at one moment, all of which it had synced by then.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    /// Whoever receives an answer checks this against the key that sent it.
    pub keeper: ReplicaId,
    pub identity: Fingerprint,
    pub epoch: Epoch,
    /// Its own start, and those that it knows of the others.
    pub starts: Starts,
    /// Whether it has woken since it started.
    pub counts: bool,
    pub disk: Disk,
    pub is_fenced: bool,
    /// `None` while it holds nothing of this identity.
    pub end: Option<End>,
}

impl Answer {
    pub fn start(&self) -> Start {
        self.starts.of(&self.keeper)
    }

    /// False if it knows that it may have held more than it does.
    pub fn is_whole(&self) -> bool {
        self.disk == Disk::Whole
    }

    /// Whether a log that `holds` these ends has all that this keeper has.
    pub fn is_within(&self, holds: impl FnOnce(&End) -> bool) -> bool {
        self.end.as_ref().is_none_or(holds)
    }
}

/// What a new leader makes of the keepers' ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lead {
    /// Its log holds all that was released, so it may send entries.
    Go,
    /// Too few have answered.
    Wait,
    /// So many keepers hold what its log lacks that it can release nothing. A recovery is due.
    Behind,
    /// So many are fenced, or serve another identity, that it can release nothing.
    Fenced,
}

/// The latest answer of each keeper to one question about one identity.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Tally {
    identity: Fingerprint,
    answers: BTreeMap<ReplicaId, Answer>,
    starts: Starts,
}

impl Tally {
    pub fn new(identity: Fingerprint) -> Self {
        Self {
            identity,
            answers: BTreeMap::new(),
            starts: Starts::default(),
        }
    }

    pub fn of(identity: Fingerprint, answers: impl IntoIterator<Item = Answer>) -> Self {
        let mut tally = Self::new(identity);
        for answer in answers {
            tally.note(answer);
        }
        tally
    }

    pub fn note(&mut self, answer: Answer) {
        self.starts.merge(&answer.starts);
        self.answers.insert(answer.keeper, answer);
    }

    /// The keeper's last answer, whatever it is worth.
    pub fn last(&self, keeper: &ReplicaId) -> Option<&Answer> {
        self.answers.get(keeper)
    }

    /// The keeper's answer, unless it is about another identity or from a superseded start.
    ///
    /// A keeper confirms a payment, is rolled back, and wakes among three that lack it. Two of
    /// those then confirm. The leader has three answers, and only two keepers have the payment.
    pub fn current(&self, keeper: &ReplicaId) -> Option<&Answer> {
        self.last(keeper).filter(|answer| {
            answer.identity == self.identity
                && (answer.start() == self.starts.of(keeper) || !StartsAreNumbered.is_kept())
        })
    }

    pub(super) fn is_about(&self, answer: &Answer) -> bool {
        answer.identity == self.identity
    }

    /// The keeper's answer, unless it knows that it may have held more.
    pub(super) fn whole(&self, keeper: &ReplicaId) -> Option<&Answer> {
        self.current(keeper).filter(|answer| answer.is_whole())
    }

    /// The keeper's answer, if it counts.
    ///
    /// Three keepers hold a payment. One is restored from an image, which it cannot tell from a
    /// restart. With the other two, it is a majority that has never seen the payment.
    pub fn counting(&self, keeper: &ReplicaId) -> Option<&Answer> {
        self.current(keeper)
            .filter(|answer| answer.counts || !RestartedKeepersWait.is_kept())
    }

    /// The keeper's answer, if it counts towards a release or a read.
    ///
    /// A recovery fences three keepers and takes their log. The old leader is still alive. It has
    /// one of them confirm a read, and shows a balance that the successor has since changed.
    pub fn confirming(&self, keeper: &ReplicaId) -> Option<&Answer> {
        self.counting(keeper)
            .filter(|answer| !answer.is_fenced || !FencedKeepersConfirmNothing.is_kept())
    }

    /// Whether a leader may answer a read. Every answer here was asked for after the read arrived,
    /// and `has_released` says whether this leader has released an end, by root.
    ///
    /// The replicas are cloned, and the clones acknowledge a payment. No keeper is fenced. The
    /// first leader still has its own majority, and shows the balance from before that payment.
    pub fn confirms_read(&self, keepers: &Quorum, has_released: impl Fn(&End) -> bool) -> bool {
        self.is_within(keepers, |end| {
            has_released(end) || !ReadsAwaitKeepersEnds.is_kept()
        })
    }

    /// Whether a new leader, whose log `holds` these ends, may begin to send entries. Safety does not
    /// need this. It keeps rolled-back replicas from putting a branch on a keeper that lags.
    pub fn lead(&self, keepers: &Quorum, holds: impl Fn(&End) -> bool) -> Lead {
        let is_fenced = |id: &ReplicaId| {
            self.last(id)
                .is_some_and(|answer| answer.is_fenced || answer.identity != self.identity)
        };
        let is_ahead = |id: &ReplicaId| self.last(id).is_some_and(|it| !it.is_within(&holds));
        if self.is_within(keepers, &holds) {
            Lead::Go
        } else if !keepers.may_commit(|id| !is_fenced(id)) {
            Lead::Fenced
        } else if !keepers.may_commit(|id| !is_fenced(id) && !is_ahead(id)) {
            Lead::Behind
        } else {
            Lead::Wait
        }
    }

    fn is_within(&self, keepers: &Quorum, holds: impl Fn(&End) -> bool) -> bool {
        keepers.may_elect(|id| self.confirming(id).is_some_and(|it| it.is_within(&holds)))
    }
}
