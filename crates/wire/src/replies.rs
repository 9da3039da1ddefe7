//! What the service answers.

use std::collections::BTreeMap;

use kedge_books::{AccountOutcome, Member, Outcome, Reason, Transaction};
use kedge_trust::{Fingerprint, Seqno, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every error.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProblemBody {
    pub error: Problem,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// A stable name in snake case, for programs.
    pub code: String,
    /// The cause and the next step, for people.
    pub message: String,
    /// With `sequence_conflict`: the number that the channel's next request must have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected: Option<u64>,
}

/// One result for each item of a request, in the same order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Results<T> {
    pub results: Vec<T>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct PaymentResult {
    #[schema(value_type = u64)]
    pub seqno: Seqno,
    /// When it was recorded, in RFC 3339 and UTC. Null in format 1.
    #[schema(value_type = Option<String>, format = DateTime, required)]
    pub time: Option<Time>,
    pub status: PaymentStatus,
    /// Why the payment was rejected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
}

impl PaymentResult {
    pub fn new(seqno: Seqno, time: Option<Time>, outcome: Outcome) -> Self {
        let status = match outcome {
            Outcome::Settled => PaymentStatus::Settled,
            Outcome::Rejected(_) => PaymentStatus::Rejected,
        };
        Self {
            seqno,
            time,
            status,
            reason: outcome.reason(),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    Settled,
    Rejected,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum AccountResult {
    Opened,
    /// An identical account was open already.
    Exists,
    Rejected {
        reason: AccountReason,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AccountReason {
    UnknownBank,
    IdTaken,
}

impl From<AccountOutcome> for AccountResult {
    fn from(outcome: AccountOutcome) -> Self {
        match outcome {
            AccountOutcome::Opened => Self::Opened,
            AccountOutcome::Exists => Self::Exists,
            AccountOutcome::UnknownBank => Self::Rejected {
                reason: AccountReason::UnknownBank,
            },
            AccountOutcome::IdTaken => Self::Rejected {
                reason: AccountReason::IdTaken,
            },
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub id: String,
    pub bank: String,
    pub currency: String,
    pub credit_limit: u64,
    pub balance: i64,
    /// The committed seqno at which the account was read.
    #[schema(value_type = u64)]
    pub as_of: Seqno,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChannelPosition {
    /// The last request applied, or 0 for none.
    pub sequence: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Channels {
    pub channels: Vec<NamedChannel>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NamedChannel {
    pub channel: String,
    pub sequence: u64,
}

/// Transactions in ledger order.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page {
    pub transactions: Vec<Transaction>,
    /// The `from` of the next page, or null at the end of the ledger. A page may be short, or
    /// even empty, without being the last.
    #[schema(value_type = Option<u64>)]
    pub next: Option<Seqno>,
}

/// Who may do what.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Listing {
    /// The fingerprints of the operator's keys.
    #[schema(value_type = Vec<String>)]
    pub operator: Vec<Fingerprint>,
    /// The fingerprints of each bank's keys, by its name.
    #[schema(value_type = BTreeMap<String, Vec<String>>)]
    pub banks: BTreeMap<String, Vec<Fingerprint>>,
    pub replicas: Vec<Member>,
    pub mirrors: Vec<Member>,
    pub snapshot_every: u64,
    #[schema(value_type = u64)]
    pub as_of: Seqno,
}

/// The answer to changes of the directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Applied {
    /// How many changes the request held. All of them are now in force.
    pub applied: usize,
}
