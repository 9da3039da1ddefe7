//! The answers to requests that make, find or cancel payments.

use std::borrow::Cow;

use kedge_books::{Detail, Fate, Outcome, PaymentId, Placed, Reason, Transaction};
use kedge_trust::{Seqno, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// It names its request, by channel or by ids, so that a caller can tell it from the answer to another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentResults {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub channel: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence: Option<u64>,
    /// One for each payment, in the same order.
    pub results: Vec<PaymentResult>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct PaymentResult {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub id: Option<PaymentId>,
    /// Its place in the ledger. A refused payment has none.
    #[serde(default, skip_serializing_if = "is_no_place")]
    #[schema(value_type = u64)]
    pub seqno: Seqno,
    /// When it was recorded, in RFC 3339 and UTC. Null in format 1, and if it was refused.
    #[schema(value_type = Option<String>, format = DateTime, required)]
    pub time: Option<Time>,
    pub status: PaymentStatus,
    /// Why the payment was rejected or refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// Its deadline, while it is held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires: Option<Time>,
    /// The id was used already, and this is what became of it then.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeated: bool,
}

#[expect(clippy::trivially_copy_pass_by_ref, reason = "serde calls it so")]
fn is_no_place(seqno: &Seqno) -> bool {
    *seqno == Seqno(0)
}

impl PaymentResult {
    pub fn new(seqno: Seqno, time: Option<Time>, outcome: Outcome) -> Self {
        let outcome = Some(outcome);
        Self::of_fate(
            None,
            Fate::New(Placed {
                seqno,
                time,
                outcome,
                expires: None,
            }),
        )
    }

    pub fn of_fate(id: Option<PaymentId>, fate: Fate) -> Self {
        let (placed, status, reason) = match fate {
            Fate::New(placed) | Fate::Repeated(placed) => match placed.outcome {
                Some(Outcome::Settled) => (Some(placed), PaymentStatus::Settled, None),
                Some(Outcome::Rejected(why)) => (Some(placed), PaymentStatus::Rejected, Some(why)),
                Some(Outcome::Held) => (Some(placed), PaymentStatus::Held, None),
                Some(Outcome::Released) => (Some(placed), PaymentStatus::Released, None),
                Some(Outcome::Expired) => (Some(placed), PaymentStatus::Expired, None),
                None => (Some(placed), PaymentStatus::Cancelled, None),
            },
            Fate::Refused(why) => (None, PaymentStatus::Refused, Some(why)),
        };
        Self {
            id,
            seqno: placed.map_or(Seqno(0), |placed| placed.seqno),
            time: placed.and_then(|placed| placed.time),
            status,
            reason,
            expires: placed.and_then(|placed| placed.expires),
            repeated: matches!(fate, Fate::Repeated(_)),
        }
    }

    /// The result that a transaction records, if it is a payment or cancels an id.
    pub fn of(transaction: &Transaction) -> Option<Self> {
        let (id, outcome) = match &transaction.detail {
            Detail::Payment(payment) | Detail::Hold(payment) => (payment.id, Some(payment.outcome)),
            Detail::Cancellation { id, .. } => (Some(*id), None),
            _ => return None,
        };
        let Transaction { seqno, time, .. } = *transaction;
        Some(Self::of_fate(
            id,
            Fate::New(Placed {
                seqno,
                time,
                outcome,
                expires: transaction.payment().and_then(|it| it.expires),
            }),
        ))
    }

    /// Its seqno, unless it was refused.
    pub fn place(&self) -> Option<Seqno> {
        Some(self.seqno).filter(|seqno| !is_no_place(seqno))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    Settled,
    /// It moved no money, but has a place in the ledger and has used up its id.
    Rejected,
    /// It did not enter the ledger.
    Refused,
    /// Its id was cancelled before any payment used it. The place is the cancellation's.
    Cancelled,
    /// Its amount is reserved until it is decided or expires.
    Held,
    /// Its hold's decider refused it.
    Released,
    /// Its hold was not decided in time.
    Expired,
}

/// Ids to look up among the caller's own payments.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LookupRequest<'a> {
    #[serde(deserialize_with = "crate::requests::items")]
    #[schema(value_type = Vec<String>, min_items = 1, max_items = 8192)]
    pub ids: Cow<'a, [PaymentId]>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LookedUp {
    /// For each id, its payment or its cancellation, or null if it is unused. Past 8 MiB of payments the
    /// list ends early; ask again for the rest.
    pub payments: Vec<Option<Transaction>>,
}

/// How a node stands with the ids of earlier payments.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IdStatus {
    /// How many ids the ledger has used.
    pub count: u64,
    /// Whether the node has every filter. Until then it may take only new UUIDv7s.
    pub ready: bool,
    /// How many runs, which are files of ids, it looks in.
    pub runs: u64,
    /// How many of those are not whole on its own disk.
    pub unstored_runs: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// What keeps it from fetching, writing or merging a run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
}
