//! What a replica says of its log, and which of several logs is the best.

use std::collections::BTreeMap;

use kedge_store::{EntryId, ReplicaId};
use kedge_trust::Seqno;
use serde::{Deserialize, Serialize};

use super::discard::Loss;
use super::quorum::Quorum;

/// What one replica holds of one identity's log.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSummary {
    pub last: Option<EntryId>,
    pub seqno: Seqno,
    /// How far it knows the ledger to be committed.
    pub committed: Seqno,
    /// A loss that has stopped this replica.
    pub loss: Option<Loss>,
    /// The newest membership in this log.
    pub quorum: Quorum,
    /// False for a disk that was emptied, damaged or copied, and has not caught up since.
    pub counts: bool,
    /// Whether the replica has kept running since it stopped being suspect.
    pub cleared: bool,
}

pub type LogSummaries = BTreeMap<ReplicaId, LogSummary>;

/// What the operator attests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attestation {
    /// No disk that answers was restored or damaged.
    pub disks_intact: bool,
    /// Whatever follows this seqno may be lost, and the other replicas will never start again.
    pub accept_loss_after: Option<Seqno>,
}

/// The log with the highest entry id. A longer log from an older term is a dead leader's tail.
/// Among equals, a disk that counts comes first, then a voter, then the lowest id.
pub fn best<'a>(
    log_summaries: impl IntoIterator<Item = (&'a ReplicaId, &'a LogSummary)>,
) -> Option<(ReplicaId, &'a LogSummary)> {
    let rank = |(id, held): &(&ReplicaId, &LogSummary)| {
        let votes = held.quorum.contains(id);
        (held.last, held.counts, votes, std::cmp::Reverse(**id))
    };
    log_summaries
        .into_iter()
        .max_by_key(rank)
        .map(|(id, held)| (*id, held))
}
