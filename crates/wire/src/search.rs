//! A bank's search of the payments that it has sent.

use kedge_books::{Payment, Transaction};
use kedge_trust::{Seqno, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::requests::some_items;

/// Which of the bank's own payments to list: those that match anything here.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    /// Those equal to one of these, but for spaces around the reference and its kind of line ends.
    #[serde(deserialize_with = "some_items")]
    #[schema(max_items = 8192)]
    pub payments: Vec<Payment>,
    /// Those with exactly one of these references.
    #[serde(default, deserialize_with = "some_items")]
    #[schema(max_items = 8192)]
    pub references: Vec<String>,
    /// Those of this request, on a channel that begins with `file-`.
    pub request: Option<crate::NamedChannel>,
    /// Earlier ones may be left out.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub since: Option<Time>,
    /// Where to go on from: an earlier reply's.
    pub cursor: Option<String>,
    /// The most to return. The default is 1,000.
    #[schema(minimum = 1, maximum = 10000)]
    pub limit: Option<usize>,
}

/// A page of what a search found.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Found {
    pub transactions: Vec<Transaction>,
    /// Whether the search has reached the ledger's end. A page may be empty without being the last.
    pub is_last: bool,
    /// The place after this page.
    pub cursor: String,
    /// The time of the ledger's last transaction.
    #[schema(value_type = Option<String>, format = DateTime, required)]
    pub time: Option<Time>,
    /// What this page passed over, because no copy of it could be read. It may hold more.
    #[schema(required)]
    pub unread: Option<Unread>,
}

/// A stretch of the ledger that is out of reach.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unread {
    #[schema(value_type = u64)]
    pub first: Seqno,
    #[schema(value_type = u64)]
    pub last: Seqno,
    /// Nothing in it is later than this.
    #[schema(value_type = Option<String>, format = DateTime, required)]
    pub until: Option<Time>,
    /// Whether a release that had no payment ids may have written it.
    #[serde(default)]
    pub may_predate_ids: bool,
}
