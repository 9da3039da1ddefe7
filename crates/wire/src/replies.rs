//! What the service answers.

use std::collections::BTreeMap;

use kedge_books::{AccountChangeOutcome, AccountOutcome, Member, Transaction};
use kedge_trust::{Completeness, Epoch, Fingerprint, Seqno, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every error.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProblemBody {
    pub error: Problem,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// A stable name in snake case, for programs.
    pub code: String,
    /// The cause and the next step, for people.
    pub message: String,
    /// With `sequence_conflict`: the number that the channel's next request must have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected: Option<u64>,
    /// With `history_lost`: the last seqno kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub after: Option<Seqno>,
    /// With `history_lost`: the epoch that began with the loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub epoch: Option<Epoch>,
    /// With `precondition_needed` and `overtaken`: the value of `Kedge-Precondition` for the next attempt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub precondition: Option<Box<String>>,
    /// With those two, for a signed request: the `previous` of the next attempt's order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub previous: Option<Box<kedge_trust::Hash>>,
    /// For a balance at a time that is still to come, or an untimely order: the time by the service's clocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub now: Option<Box<Time>>,
}

/// One result for each item of a request, in the same order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Results<T> {
    pub results: Vec<T>,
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
    OverCreditCap,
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
            AccountOutcome::OverCap => Self::Rejected {
                reason: AccountReason::OverCreditCap,
            },
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum AccountChangeResult {
    Changed,
    /// The account was like that already.
    Unchanged,
    Rejected {
        reason: AccountChangeReason,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AccountChangeReason {
    UnknownAccount,
    OverCreditCap,
}

impl From<AccountChangeOutcome> for AccountChangeResult {
    fn from(outcome: AccountChangeOutcome) -> Self {
        match outcome {
            AccountChangeOutcome::Changed => Self::Changed,
            AccountChangeOutcome::Unchanged => Self::Unchanged,
            AccountChangeOutcome::UnknownAccount => Self::Rejected {
                reason: AccountChangeReason::UnknownAccount,
            },
            AccountChangeOutcome::OverCap => Self::Rejected {
                reason: AccountChangeReason::OverCreditCap,
            },
        }
    }
}

/// Accounts in order of id, all at one seqno.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Accounts {
    pub accounts: Vec<Account>,
    /// The `after` of the next list, or null if this is the last.
    #[schema(required)]
    pub next: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub id: String,
    pub bank: String,
    pub currency: String,
    pub credit_limit: u64,
    pub frozen: bool,
    /// Only settled payments change it.
    pub balance: i64,
    /// What its open holds have set aside. Absent for an account as it stood in the past.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held: Option<u64>,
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

/// Every node that the directory lists.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Nodes {
    pub replicas: Vec<Member>,
    pub spares: Vec<Member>,
    pub keepers: Vec<Member>,
    pub mirrors: Vec<Member>,
}

/// Whether a key is that of a replica, a spare or a mirror of the service.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedNode {
    pub listed: bool,
    /// The key and the challenge under the service's signature: a `COSE_Sign1`, in hex. Empty unless
    /// a mirror is asked about its own key, with a challenge.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub signed: Vec<u8>,
}

/// Transactions in ledger order.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page {
    pub transactions: Vec<Transaction>,
    /// The `from` of the next page, or null at the end of the ledger. A page may be short, or
    /// even empty, without being the last.
    #[schema(value_type = Option<u64>, required)]
    pub next: Option<Seqno>,
    /// The place after this page, even at the end. Unlike `next`, it tells if what was read is lost.
    pub cursor: String,
    /// For the operator or an auditor who gave `from`: the accepted losses before it. Whatever it
    /// read beyond one of them, before that recovery, is no longer in the ledger.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<PassedLoss>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PassedLoss {
    /// The last seqno kept.
    #[schema(value_type = u64)]
    pub after: Seqno,
    /// The epoch that began there.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recoveries {
    /// Oldest first.
    pub recoveries: Vec<Recovery>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recovery {
    /// The epoch that it began.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    /// That epoch's identity.
    #[schema(value_type = String)]
    pub fingerprint: Fingerprint,
    /// The last seqno that it kept.
    #[schema(value_type = u64)]
    pub last: Seqno,
    /// One of `quorum`, `majority_running`, `majority_attested`, `loss_accepted` and `drill`, with
    /// how many `disks` took part `of` how many.
    #[schema(value_type = Object)]
    pub completeness: Completeness,
    /// When it opened. Null if it never did, in format 1, or while that part of the ledger is out of reach.
    #[schema(value_type = Option<String>, format = DateTime, required)]
    pub time: Option<Time>,
    /// Not for a bank: the fingerprints of the keys that approved it. Empty if it needed no approvals, and
    /// absent while that part of the ledger is out of reach.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub approved_by: Option<Vec<Fingerprint>>,
    /// Whether the service began it by itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unattended: bool,
    /// For a bank, and only at a loss: whether it has acknowledged it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acknowledged: Option<bool>,
}

/// The answer to a bank that acknowledges a recovery.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Acknowledged {
    #[schema(value_type = u64)]
    pub acknowledged: Epoch,
}

/// Who may do what.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Listing {
    /// The fingerprints of the operator's keys.
    #[schema(value_type = Vec<String>)]
    pub operator: Vec<Fingerprint>,
    /// The fingerprints of the auditors' keys.
    #[schema(value_type = Vec<String>)]
    pub auditors: Vec<Fingerprint>,
    /// The fingerprints of each bank's keys, by its name.
    #[schema(value_type = BTreeMap<String, Vec<String>>)]
    pub banks: BTreeMap<String, Vec<Fingerprint>>,
    pub replicas: Vec<Member>,
    pub mirrors: Vec<Member>,
    #[serde(default)]
    pub spares: Vec<Member>,
    /// The keepers that the operators have named.
    #[serde(default)]
    pub keepers: Vec<Member>,
    /// The names on the newest signed list of keepers. One that was added joins once it has caught up.
    #[serde(default)]
    pub listed_keepers: Vec<String>,
    /// The site of each node that has been given one, by its name.
    #[serde(default)]
    pub sites: BTreeMap<String, String>,
    #[serde(default)]
    #[schema(value_type = String)]
    pub banks_follow: kedge_trust::BanksFollow,
    pub snapshot_every: u64,
    /// After how many days a payment id may be forgotten. Absent for never.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forget_ids_after: Option<u32>,
    /// After how many milliseconds without a leader the service recovers by itself. Absent for never.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recover_after_ms: Option<u32>,
    /// When business dates end. Absent for midnight in UTC.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub day_rule: Option<kedge_books::DayRule>,
    /// The banks whose new payments are rejected, each with the version of its last stop.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub stopped_banks: BTreeMap<String, u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub credit_caps: Vec<CreditCap>,
    /// Who must sign. Absent before format 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signatures: Option<Signatures>,
    /// The names of the nodes that were removed, and not taken back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed_nodes: Vec<String>,
    /// False if there may be more of those, as from before format 4.
    #[serde(default)]
    pub removed_nodes_complete: bool,
    /// The replicas that were removed by force, for whose history `kedge apply` does not wait.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forced_out: Vec<String>,
    /// The identities from which only unattended recoveries lead to this one, newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub automatic_ancestors: Vec<Fingerprint>,
    /// The version of the operators' last request, which a plan to unfreeze names.
    #[serde(default)]
    pub last_request: u64,
    /// The format in which the ledger is stored from now on. Absent if the read is unconfirmed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage_format: Option<u8>,
    /// How many operators must approve a recovery, or a change to operators, replicas or banks' keys.
    pub operators_needed: u32,
    /// How many approved plans have been carried out. An approval names it.
    pub version: u64,
    #[schema(value_type = u64)]
    pub as_of: Seqno,
}

/// Whose writes are refused unless they are signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Signatures {
    pub operators: bool,
    /// Whether a bank that is added must sign.
    pub banks: bool,
    /// The banks that need not sign.
    pub unsigned: Vec<String>,
}

/// The most credit that a bank's accounts in one currency may have together.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreditCap {
    /// Null for each bank that has no cap of its own.
    pub bank: Option<String>,
    pub currency: String,
    pub amount: u64,
}

/// What limits the calling bank.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Controls {
    /// Its name.
    pub bank: String,
    /// Whether its new payments are rejected.
    pub stopped: bool,
    /// The most credit that its accounts may have together, by currency.
    pub credit_caps: BTreeMap<String, u64>,
    #[schema(value_type = u64)]
    pub as_of: Seqno,
}

/// The answer to changes of the directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Applied {
    /// How many changes the request held. All of them are now in force.
    pub applied: usize,
}
