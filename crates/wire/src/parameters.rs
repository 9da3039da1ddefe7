//! The query parameters of reads.

use kedge_books::PaymentId;
use kedge_trust::{Seqno, Time};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The longest that a page is held open.
pub const MAX_WAIT_SECONDS: f64 = 60.0;

/// Which transactions a page holds.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// The first seqno to consider. The default is 1.
    #[param(value_type = Option<u64>)]
    pub from: Option<Seqno>,
    /// An earlier page's `cursor`, in place of `from`.
    pub cursor: Option<String>,
    /// The most transactions to return. The default is 1,000.
    #[param(minimum = 1, maximum = 10000)]
    pub limit: Option<usize>,
    /// Only those that name this account, which must be one that the caller may read.
    pub account: Option<String>,
    /// Only payments with exactly this reference.
    pub reference: Option<String>,
    /// Only payments and holds with this id, and its cancellation.
    #[param(value_type = Option<String>)]
    pub id: Option<PaymentId>,
    /// Only those of this time or later.
    #[serde(default, deserialize_with = "time")]
    #[param(value_type = Option<String>, format = DateTime)]
    pub since: Option<Time>,
    /// Only those before this time.
    #[serde(default, deserialize_with = "time")]
    #[param(value_type = Option<String>, format = DateTime)]
    pub until: Option<Time>,
    /// The default is `payments` for a bank or with `account`, and otherwise `all`.
    #[param(inline)]
    pub kinds: Option<Kinds>,
    /// Seconds to hold an empty page open, in case a transaction comes.
    #[param(minimum = 0, maximum = 60)]
    pub wait: Option<f64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kinds {
    Payments,
    /// For a bank, also the changes to its own keys and accounts, but no holds.
    All,
    /// Payments that moved money. With `account`, they are found quickly even with no index.
    Settled,
    /// Holds and their endings, confirmations included.
    Holds,
    /// Changes to keys, nodes, settings and accounts' limits, and accounts opened with credit. A bank gets those to its own.
    Changes,
}

impl PageParameters {
    /// Makes these the parameters of the page after the one that gave `cursor`.
    pub fn go_on_from(&mut self, cursor: String) {
        (self.from, self.cursor) = (None, Some(cursor));
    }
}

/// Which accounts a list holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AccountsParameters {
    /// Only ids above this one, by their UTF-8 bytes: the `next` of the list before.
    pub after: Option<String>,
    /// The most accounts to return. The default is 1,000.
    #[param(minimum = 1, maximum = 10000)]
    pub limit: Option<usize>,
}

/// When an account is read. With neither, now.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AccountParameters {
    /// Just after this transaction.
    #[param(value_type = Option<u64>)]
    pub as_of: Option<Seqno>,
    /// After every transaction that is earlier than this time.
    #[serde(default, deserialize_with = "time")]
    #[param(value_type = Option<String>, format = DateTime)]
    pub at: Option<Time>,
}

/// Reads RFC 3339, or a date for the start of that day in UTC.
pub fn parse_time(text: &str) -> Result<Time, String> {
    let time = text
        .parse()
        .or_else(|_| format!("{text}T00:00:00Z").parse());
    time.map_err(|_| {
        format!(
            "{text:?} is not a time such as 2027-01-31T16:00:00Z, or a date such as 2027-01-31. \
             A time needs its Z or its offset, whose + is %2B in a URL"
        )
    })
}

fn time<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Time>, D::Error> {
    let time = parse_time(&String::deserialize(from)?);
    time.map(Some).map_err(serde::de::Error::custom)
}
