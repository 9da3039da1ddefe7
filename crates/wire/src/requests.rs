//! What callers send.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use kedge_books::{AccountChange, Batch, Change, Decision, Invalid, NewAccount, Payment, Request};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::MAX_ITEMS;

/// Payments to apply in order.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentsRequest<'a> {
    /// One of the bank's channels: 1 to 64 bytes. If every payment has an id, this and `sequence`
    /// may be left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub channel: Option<Cow<'a, str>>,
    /// 1 for a channel's first request, and then one more each time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence: Option<u64>,
    #[serde(deserialize_with = "items")]
    #[schema(value_type = Vec<Payment>, min_items = 1, max_items = 8192)]
    pub payments: Cow<'a, [Payment]>,
    /// If any payment fails, the others fail too, with `group_failed`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub atomic: bool,
}

impl<'a> PaymentsRequest<'a> {
    /// Request number `sequence` on a channel.
    pub fn on(channel: &'a str, sequence: u64, payments: &'a [Payment]) -> Self {
        Self {
            channel: Some(channel.into()),
            sequence: Some(sequence),
            ..Self::by_id(payments, false)
        }
    }

    /// A request on no channel.
    pub fn by_id(payments: &'a [Payment], atomic: bool) -> Self {
        Self {
            channel: None,
            sequence: None,
            payments: payments.into(),
            atomic,
        }
    }

    /// What it asks of the ledger, if `bank` sends it.
    pub fn by(&self, bank: &str) -> Result<Request, Invalid> {
        let turn = self.channel.as_deref().zip(self.sequence);
        let payments = self.payments.iter().map(Payment::borrowed);
        let batch = match self.atomic {
            true => Batch::atomic(bank, turn, payments),
            false => Batch::on(bank, turn, payments),
        };
        batch.map(Request::Payments)
    }
}

/// Decisions on holds, applied in order.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DecisionsRequest<'a> {
    #[serde(deserialize_with = "items")]
    #[schema(value_type = Vec<Decision>, min_items = 1, max_items = 8192)]
    pub decisions: Cow<'a, [Decision]>,
    /// Unless every hold is open and can end as asked, the open ones stay open, and get `group_failed`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub atomic: bool,
}

impl DecisionsRequest<'_> {
    /// What it asks of the ledger, if `bank` sends it.
    pub fn by(&self, bank: &str) -> Result<Request, Invalid> {
        Request::decisions(bank, self.decisions.to_vec(), self.atomic)
    }
}

/// Accounts to open.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountsRequest<'a> {
    #[serde(deserialize_with = "items")]
    #[schema(value_type = Vec<NewAccount>, min_items = 1, max_items = 8192)]
    pub accounts: Cow<'a, [NewAccount]>,
}

/// Changes to accounts, applied in order.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountChangesRequest<'a> {
    #[serde(deserialize_with = "items")]
    #[schema(value_type = Vec<AccountChange>, min_items = 1, max_items = 8192)]
    pub changes: Cow<'a, [AccountChange]>,
}

/// Changes to the directory, applied in order, all or none.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangesRequest<'a> {
    #[serde(deserialize_with = "items")]
    #[schema(value_type = Vec<Change>, min_items = 1, max_items = 8192)]
    pub changes: Cow<'a, [Change]>,
}

/// Reads a list, and stops at the first item too many rather than building them all.
pub(crate) fn items<'de, 'a, D, T>(deserializer: D) -> Result<Cow<'a, [T]>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Clone,
{
    match some_items(deserializer)? {
        none if none.is_empty() => Err(D::Error::invalid_length(0, &Items::<T>(PhantomData))),
        items => Ok(Cow::Owned(items)),
    }
}

/// The same for a list that may be empty.
pub(crate) fn some_items<'de, D, T>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    deserializer.deserialize_seq(Items(PhantomData))
}

struct Items<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Items<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a list of 1 to {MAX_ITEMS} items")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = list.next_element()? {
            if items.len() == MAX_ITEMS {
                return Err(A::Error::custom(format!(
                    "a request holds at most {MAX_ITEMS} items"
                )));
            }
            items.push(item);
        }
        Ok(items)
    }
}
