//! One question, put to several nodes.

use std::collections::BTreeMap;

use kedge_protocol::{Refusal, Reply};
use kedge_store::ReplicaId;
use kedge_trust::Code;
use serde::de::DeserializeOwned;

use crate::Ids;

#[derive(Clone)]
pub struct Round<T> {
    pub pending: Ids,
    pub answers: BTreeMap<ReplicaId, T>,
    pub refusals: BTreeMap<ReplicaId, Refusal>,
}

/// A [`Round`] of any type.
pub trait Replies {
    /// Forgets what `id` said before.
    fn expect(&mut self, id: ReplicaId);
    fn take(&mut self, id: ReplicaId, reply: Reply);
}

/// Why a node takes no part. This is the only place where the command reads a refusal's code.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Obstacle {
    Silent,
    /// It has restarted, or could not get what a step needs from another.
    Interrupted,
    /// A later recovery has taken over.
    Outbid,
    /// It does not take the operator's key, or the plan's approvals.
    TurnedAway,
    /// Its disk is full or failing.
    Storage,
    /// It knows of a later identity.
    Replaced,
    Damaged,
    /// It holds nothing of this identity.
    Empty,
    /// The ledger lacks one of the operator's receipts.
    Receipt,
    /// No source has a true copy of the log that was chosen.
    NoTrueLog,
    /// It lacks a file that the operator's way to the state needs.
    Choice,
    Other,
}

impl Obstacle {
    pub fn of(refusal: &Refusal) -> Self {
        match refusal.code {
            Code::Unreachable | Code::NoReply => Self::Silent,
            Code::Interrupted => Self::Interrupted,
            Code::RecoverySuperseded => Self::Outbid,
            Code::NotAdmitted | Code::NotApproved => Self::TurnedAway,
            Code::StorageFailed | Code::IoError => Self::Storage,
            Code::StaleIdentity => Self::Replaced,
            Code::LedgerDamaged => Self::Damaged,
            Code::UnknownIdentity => Self::Empty,
            Code::ReceiptInvalid | Code::ReceiptNotInLedger => Self::Receipt,
            Code::LogUnavailable => Self::NoTrueLog,
            Code::SnapshotDamaged | Code::ArchiveUnread => Self::Choice,
            _ => Self::Other,
        }
    }

    pub fn is(self, refusal: &Refusal) -> bool {
        self == Self::of(refusal)
    }
}

impl<T> Default for Round<T> {
    fn default() -> Self {
        Self {
            pending: Ids::new(),
            answers: BTreeMap::new(),
            refusals: BTreeMap::new(),
        }
    }
}

impl<T: DeserializeOwned> Replies for Round<T> {
    fn expect(&mut self, id: ReplicaId) {
        self.refusals.remove(&id);
        self.pending.insert(id);
    }

    fn take(&mut self, id: ReplicaId, reply: Reply) {
        if !self.pending.remove(&id) {
            return;
        }
        let malformed = |error| Refusal::new(Code::NoReply, format!("a malformed reply: {error}"));
        match reply.and_then(|bytes| postcard::from_bytes(&bytes).map_err(malformed)) {
            Ok(answer) => drop(self.answers.insert(id, answer)),
            Err(refusal) => drop(self.refusals.insert(id, refusal)),
        }
    }
}

impl<T> Round<T> {
    pub fn answered(&self) -> Ids {
        self.answers.keys().copied().collect()
    }

    pub fn was_asked(&self, id: &ReplicaId) -> bool {
        self.pending.contains(id) || self.answers.contains_key(id) || self.refusals.contains_key(id)
    }

    /// A refusal that was for `obstacle`.
    pub fn refused(&self, obstacle: Obstacle) -> Option<&Refusal> {
        self.refusals.values().find(|why| obstacle.is(why))
    }

    /// Refuses if a node shows that a later recovery has taken over, or has finished.
    pub fn check_not_outbid(&self) -> Result<(), Refusal> {
        let shown = (self.refused(Obstacle::Outbid)).or(self.refused(Obstacle::Replaced));
        shown.map_or(Ok(()), |_| Err(Refusal::superseded()))
    }

    /// Explains why too few replicas did a step, under the code of the most telling refusal.
    pub fn shortfall(&self, step: &str) -> Refusal {
        let is_telling = |why: &&Refusal| {
            !matches!(
                Obstacle::of(why),
                Obstacle::Silent | Obstacle::Interrupted | Obstacle::NoTrueLog
            )
        };
        if let Some(refusal) = self.refusals.values().find(is_telling) {
            return refusal.clone();
        }
        let reasons = Vec::from_iter(self.refusals.values().map(Refusal::to_string));
        let message = format!(
            "too few replicas could {step} ({}); start the others and run the same command again",
            reasons.join("; ")
        );
        Refusal::new(Code::TooFewReplicas, message)
    }
}
