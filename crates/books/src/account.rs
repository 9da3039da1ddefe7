//! An account as the operator opens it and as a bank reads it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{self, Invalid};
use crate::record::AccountRecord;

/// The terms with which an account is opened. Only its limit can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewAccount {
    pub id: String,
    pub bank: String,
    pub currency: String,
    /// How far below zero the balance may go.
    #[serde(default)]
    pub credit_limit: u64,
}

impl NewAccount {
    pub fn check(&self) -> Result<(), Invalid> {
        AccountRecord::of(self).check()
    }
}

/// An open account with its balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub id: String,
    pub bank: String,
    pub currency: String,
    pub credit_limit: u64,
    pub frozen: bool,
    pub balance: i64,
    /// The sum of its open holds, which it cannot spend. They are still part of `balance`.
    pub held: u64,
}

/// What became of a [`NewAccount`]. Only `Opened` takes a place in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountOutcome {
    Opened,
    /// The same account, on the same terms, was open already.
    Exists,
    UnknownBank,
    /// An account with that id is open on other terms.
    IdTaken,
    /// Its limit would take its bank past the cap on credit.
    OverCap,
}

impl AccountOutcome {
    /// `opened`, `exists` or `rejected`.
    pub fn status(self) -> &'static str {
        match self {
            Self::Opened => "opened",
            Self::Exists => "exists",
            Self::UnknownBank | Self::IdTaken | Self::OverCap => "rejected",
        }
    }

    pub fn reason(self) -> Option<&'static str> {
        match self {
            Self::Opened | Self::Exists => None,
            Self::UnknownBank => Some("unknown_bank"),
            Self::IdTaken => Some("id_taken"),
            Self::OverCap => Some("over_credit_cap"),
        }
    }
}

/// A change to an open account. A field that is left out stays as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountChange {
    pub id: String,
    /// A lower limit moves no money: an account below it can only receive.
    #[serde(default)]
    pub credit_limit: Option<u64>,
    /// A frozen account neither pays nor is paid.
    #[serde(default)]
    pub frozen: Option<bool>,
}

impl AccountChange {
    pub fn check(&self) -> Result<(), Invalid> {
        limits::check_name("id", &self.id)?;
        limits::check_amount("credit_limit", self.credit_limit.unwrap_or(0), 0)
    }
}

/// What became of an [`AccountChange`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountChangeOutcome {
    Changed,
    /// The account was like that already.
    Unchanged,
    UnknownAccount,
    /// The new limit would take its bank past the cap on credit.
    OverCap,
}

/// How an account began, which is what finding its past needs besides its present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// Its place in the order of opening, by which slices and deltas know it.
    pub number: usize,
    pub first_limit: crate::Limit,
    /// False if its limit has always been the first.
    pub may_have_changed: bool,
}
