//! Coming back from a planned stop when no majority can commit without the one that stopped.
//!
//! A replica stops voting, and leaves its vote and its last entry with the leader. If it returns
//! with just those, and cannot have voted or acknowledged in between, it has forgotten nothing. The
//! leader then vouches for it without a barrier.

use std::collections::BTreeMap;

use kedge_store::{EntryId, ReplicaId};
use serde::{Deserialize, Serialize};

use super::clearance::{Candidacy, Clearance};
use super::quorum::Quorum;
use super::roll_call::Presence;

/// What a node's disk held when it stopped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token {
    /// The run that stopped. It stores this only once the leader has the token, so a token that
    /// arrives late is never presented.
    pub run: u64,
    pub vote: Candidacy,
    pub last: Option<EntryId>,
}

/// Whether a node that stops with this `clearance` may leave a token with the leader that it has
/// given its `vote`. One that this leader has vouched for gets no more back than it had.
pub fn may_leave(clearance: Clearance, vote: Candidacy) -> bool {
    match clearance {
        Clearance::Vouched(barrier) => barrier.term == vote.term,
        _ => clearance == Clearance::Cleared,
    }
}

/// The token that a leader keeps for one replica, in memory only.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Deposit {
    token: Token,
    redeemed_by: Option<u64>,
}

impl Deposit {
    /// Only the leader that the replica follows takes its token.
    pub fn new(token: Token, leader: Candidacy) -> Option<Self> {
        (token.vote == leader).then_some(Self {
            token,
            redeemed_by: None,
        })
    }

    /// The deposit once the replica's new `run` has redeemed it, if `shown` is good for that.
    ///
    /// It is good once. Otherwise a replica could return, acknowledge a payment, be rolled back to
    /// its stop, and return again without it. The same run may ask again, if a reply was lost. For
    /// the same reason a leader drops the deposit when it vouches in the usual way.
    pub fn redeem(self, shown: Token, run: u64, leader: Candidacy) -> Option<Self> {
        let is_good = match self.redeemed_by {
            None => shown == self.token,
            Some(first) => first == run && shown.vote == self.token.vote,
        };
        (is_good && self.token.vote == leader).then_some(Self {
            redeemed_by: Some(run),
            ..self
        })
    }
}

/// Whether `leader` is still the newest, by answers that were asked for after `returning` started.
///
/// A replica returns, is cleared by a new leader and acknowledges a payment. It is rolled back to its
/// stop, and shows its token to the old one. Then it votes, and has forgotten the payment.
pub fn is_confirmed(
    quorum: &Quorum,
    leader: Candidacy,
    returning: ReplicaId,
    answers: &BTreeMap<ReplicaId, Presence>,
) -> bool {
    let confirms = |id: &ReplicaId| {
        answers.get(id).is_some_and(|answer| {
            answer.is_cleared() && answer.term == leader.term && !answer.fenced
        })
    };
    confirms(&leader.replica) && quorum.may_commit(|id| *id == returning || confirms(id))
}

/// Whether a leader should keep the token of `stopping`, given who has answered it since that stop.
/// One is kept only if the majority depends on that replica alone.
pub fn is_needed(
    quorum: &Quorum,
    stopping: ReplicaId,
    answers: impl Fn(&ReplicaId) -> bool,
) -> bool {
    !quorum.may_commit(|id| *id != stopping && answers(id))
        && quorum.may_commit(|id| *id == stopping || answers(id))
}
