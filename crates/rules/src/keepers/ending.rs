//! A keeper's fence on an identity, with the authority by which it was raised.
//!
//! Invariants: the ballot and the record's ballot never fall. Once operators have asked for a fence,
//! no automatic run raises it or records under it, until they withdraw. Nothing lifts it.

use serde::{Deserialize, Serialize};

use crate::fence::{Ballot, Fence, Outbid};
use crate::safeguards::Safeguard::{
    OperatorsOutrankAutomaticRuns, RecordsAreCopiedWithTheirLogs, WakingCopiesRecords,
    WakingCopiesSuspensions, WithdrawalsAreSigned, WithdrawalsHaveBallots, WithdrawalsSpread,
};

/// The most rounds by which one request raises a fence. Rounds saturate, so a single request for the
/// last one could otherwise never be outbid.
pub const LONGEST_JUMP: u64 = 1 << 16;

/// The proof that a fence was allowed. Its holder has checked it.
pub trait Authority: Clone {
    /// Whether the keepers' reports of silence allowed it, and no operator.
    fn is_automatic(&self) -> bool;
}

/// Why a keeper does not take a step of a recovery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum NotFenced {
    #[error("a later recovery has taken over, in round {}", .0.round)]
    Outbid(Ballot),
    /// The fence has risen as far as it may, so asking again gets nearer.
    #[error("the recovery's round is too far ahead; the fence has risen to round {}", .0.round)]
    TooFar(Ballot),
    #[error("operators have begun a recovery, so none starts by itself")]
    Suspended,
    #[error("this keeper has not been fenced for this recovery since it last started")]
    Unreported,
}

impl From<Outbid> for NotFenced {
    fn from(Outbid(by): Outbid) -> Self {
        Self::Outbid(by)
    }
}

/// How a keeper's identity is fenced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fenced {
    No,
    Automatically,
    /// Automatic runs are suspended.
    ByOperators,
    /// The operators have given their run up, and no other has come since.
    Withdrawn,
}

/// The operators' word on a fence. The greater of two is the later.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Order {
    ballot: Ballot,
    withdraws: bool,
}

/// A fence, which may hold a record of the successor `S`, and the authority `A` for it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ending<S, A> {
    pub fence: Fence<S>,
    /// The operators', while they suspend automatic runs. Otherwise the last run's.
    pub authority: A,
    order: Option<Order>,
}

impl<S: Clone, A: Authority> Ending<S, A> {
    pub(super) fn new(authority: A) -> Self {
        Self {
            fence: Fence::default(),
            authority,
            order: None,
        }
    }

    pub fn fenced(&self) -> Fenced {
        match self.suspension() {
            Some(_) => Fenced::ByOperators,
            None if self.authority.is_automatic() => Fenced::Automatically,
            None => Fenced::Withdrawn,
        }
    }

    /// Operators suspend automatic runs even with a ballot that is too low, so their next one wins.
    ///
    /// Ransomware has the spares, so people recover onto clean machines. A spare outbids them each time
    /// that they try, and takes the next service key.
    pub(super) fn raise(&mut self, ballot: Ballot, authority: A) -> Result<(), NotFenced> {
        let allowed = self.within_a_jump(ballot);
        let is_later = if authority.is_automatic() {
            self.suspension()
                .map_or(Ok(()), |_| Err(NotFenced::Suspended))?;
            allowed > self.fence.ballot
        } else {
            let is_later = self.note(Order {
                ballot: allowed,
                withdraws: false,
            });
            if self.order.is_some_and(|order| order.withdraws) {
                return Err(NotFenced::Outbid(self.fence.ballot));
            }
            is_later
        };
        if is_later {
            self.authority = authority;
        }
        self.rise(ballot)
    }

    /// Ends the operators' runs below `ballot`, and with them the suspension.
    ///
    /// Operators withdraw, learn that the spares are in the wrong hands, and fence again. A late copy of
    /// the withdrawal arrives. Without its ballot, it would let a spare take over.
    pub(super) fn withdraw(&mut self, mut ballot: Ballot) -> Result<(), NotFenced> {
        if !WithdrawalsHaveBallots.is_kept() {
            ballot = ballot.max(self.fence.ballot);
        }
        self.rise(ballot)?;
        self.note(Order {
            ballot,
            withdraws: true,
        });
        Ok(())
    }

    /// The ballot of its withdrawal, if that is the operators' latest word here, and is news to `own`.
    pub fn withdrawal_after(&self, own: Option<&Self>) -> Option<Ballot> {
        let is_news = |it: &Order| it.withdraws && Some(*it) > own.and_then(|own| own.order);
        self.order.filter(is_news).map(|it| it.ballot)
    }

    /// Drops the withdrawal from another keeper's fence, unless operators are `proved` to have gone so far.
    ///
    /// Operators fence the keepers, since ransomware has the spares. One keeper says that they have
    /// withdrawn. The others believe it, and a spare takes the next service key.
    pub fn doubt_withdrawal(&mut self, proved: Option<Ballot>) {
        if self.withdrawal_after(None) > proved && WithdrawalsAreSigned.is_kept() {
            self.order = None;
        }
    }

    /// Takes the withdrawal that `other` holds, if that is the operators' latest word.
    ///
    /// A withdrawal reaches three keepers, and one of them fails. The other two would turn every
    /// automatic run away until they were restarted.
    pub(super) fn take_withdrawal(&mut self, other: &Self) {
        let order = (other.order).filter(|it| it.withdraws && WithdrawalsSpread.is_kept());
        if let Some(order) = order.filter(|order| self.note(*order)) {
            self.fence.ballot = self.fence.ballot.max(order.ballot);
        }
    }

    /// Refuses a step under a `ballot` that was outbid, or that is an automatic run's and suspended.
    pub(super) fn admit(&self, ballot: Ballot) -> Result<(), NotFenced> {
        self.fence.admit(ballot)?;
        match self.suspension() {
            Some(operators) if operators < ballot => Err(NotFenced::Suspended),
            _ => Ok(()),
        }
    }

    /// Takes the higher fence and the higher record of the two, and says whether it could.
    ///
    /// Three keepers record a successor, and it opens. One is rolled back, and wakes with only the
    /// fence. A second recovery hears it and the other two, finds no record, and opens a rival.
    ///
    /// It cannot take a record without the log. One keeper records a successor, another copies that,
    /// and the first is destroyed. Every later run must finish a successor whose log nobody has.
    pub(super) fn merge(&mut self, other: &Self, holds_log_of: impl FnOnce(&S) -> bool) -> bool {
        let order = other.order.filter(|_| WakingCopiesSuspensions.is_kept());
        let is_later = order.is_some_and(|order| self.note(order));
        if (self.suspension()).map_or(other.fence.ballot > self.fence.ballot, |_| is_later) {
            self.authority = other.authority.clone();
        }
        self.fence.ballot = self.fence.ballot.max(other.fence.ballot);
        let own = self.fence.record.as_ref().map(|(ballot, _)| *ballot);
        let is_higher =
            |(ballot, _): &&(Ballot, S)| Some(*ballot) > own && WakingCopiesRecords.is_kept();
        let Some(record) = other.fence.record.as_ref().filter(is_higher) else {
            return true;
        };
        let may_copy = holds_log_of(&record.1) || !RecordsAreCopiedWithTheirLogs.is_kept();
        if may_copy {
            self.fence.record = Some(record.clone());
        }
        may_copy
    }

    /// The ballot of the operators' run, unless they have withdrawn it.
    fn suspension(&self) -> Option<Ballot> {
        let order = self
            .order
            .filter(|_| OperatorsOutrankAutomaticRuns.is_kept())?;
        (!order.withdraws).then_some(order.ballot)
    }

    /// Keeps `order` if it is the later one, and says so.
    fn note(&mut self, order: Order) -> bool {
        let is_later = Some(order) > self.order;
        self.order = self.order.max(Some(order));
        is_later
    }

    fn within_a_jump(&self, ballot: Ballot) -> Ballot {
        let round = self.fence.ballot.round.saturating_add(LONGEST_JUMP);
        match ballot.round > round {
            true => Ballot { round, attempt: 0 },
            false => ballot,
        }
    }

    fn rise(&mut self, ballot: Ballot) -> Result<(), NotFenced> {
        let allowed = self.within_a_jump(ballot);
        self.fence.raise(allowed)?;
        (allowed == ballot)
            .then_some(())
            .ok_or(NotFenced::TooFar(allowed))
    }
}
