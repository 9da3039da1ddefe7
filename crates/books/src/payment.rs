//! A payment as a bank sends it, and what can become of it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{self, Invalid, MAX_REFERENCE_BYTES};
use crate::wire::Malformed;

/// An order to move `amount` minor units from one account to another.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    pub from: String,
    pub to: String,
    pub amount: u64,
    pub currency: String,
    #[serde(default)]
    pub reference: String,
}

impl Payment {
    pub fn borrowed(&self) -> PaymentRef<'_> {
        PaymentRef {
            from: &self.from,
            to: &self.to,
            amount: self.amount,
            currency: &self.currency,
            reference: &self.reference,
        }
    }
}

/// A [`Payment`] that borrows its text, for callers that make millions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PaymentRef<'a> {
    pub from: &'a str,
    pub to: &'a str,
    pub amount: u64,
    pub currency: &'a str,
    pub reference: &'a str,
}

impl PaymentRef<'_> {
    pub fn to_payment(self) -> Payment {
        Payment {
            from: self.from.to_owned(),
            to: self.to.to_owned(),
            amount: self.amount,
            currency: self.currency.to_owned(),
            reference: self.reference.to_owned(),
        }
    }

    pub fn check(&self) -> Result<(), Invalid> {
        limits::check_name("from", self.from)?;
        limits::check_name("to", self.to)?;
        limits::check_amount("amount", self.amount, 1)?;
        limits::check_currency(self.currency)?;
        limits::check_length("reference", self.reference, 0..=MAX_REFERENCE_BYTES)
    }
}

/// Why a payment was rejected, in the order in which the reasons are checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    UnknownAccount = 1,
    /// The sender's bank does not own the paying account.
    NotOwner,
    SameAccount,
    /// The payment and the two accounts are not all in one currency.
    CurrencyMismatch,
    InsufficientFunds,
    /// The payee's balance would pass the greatest amount.
    Overflow,
    /// Checked before the two reasons above. Its place here is its code in a leaf.
    AccountFrozen,
}

impl Reason {
    pub const ALL: [Self; 7] = [
        Self::UnknownAccount,
        Self::NotOwner,
        Self::SameAccount,
        Self::CurrencyMismatch,
        Self::InsufficientFunds,
        Self::Overflow,
        Self::AccountFrozen,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::UnknownAccount => "unknown_account",
            Self::NotOwner => "not_owner",
            Self::SameAccount => "same_account",
            Self::CurrencyMismatch => "currency_mismatch",
            Self::InsufficientFunds => "insufficient_funds",
            Self::Overflow => "overflow",
            Self::AccountFrozen => "account_frozen",
        }
    }
}

/// What became of a payment. Either way it has a place in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Settled,
    Rejected(Reason),
}

impl Outcome {
    /// `settled` or `rejected`.
    pub fn status(self) -> &'static str {
        match self {
            Self::Settled => "settled",
            Self::Rejected(_) => "rejected",
        }
    }

    pub fn reason(self) -> Option<Reason> {
        match self {
            Self::Settled => None,
            Self::Rejected(reason) => Some(reason),
        }
    }

    pub(crate) fn code(self) -> u8 {
        self.reason().map_or(0, |reason| reason as u8)
    }

    pub(crate) fn from_code(code: u8) -> Result<Self, Malformed> {
        let Some(reason) = code.checked_sub(1) else {
            return Ok(Self::Settled);
        };
        let reason = Reason::ALL.get(usize::from(reason));
        reason
            .copied()
            .map(Self::Rejected)
            .ok_or(Malformed("unknown outcome"))
    }
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Settled => f.write_str("settled"),
            Self::Rejected(reason) => write!(f, "rejected ({})", reason.as_str()),
        }
    }
}
