//! What can become of a payment.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::wire::Malformed;

/// Why a payment was rejected, or why a payment or a decision was refused.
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
    AccountFrozen,
    /// The ledger's time is later than the payment's `not_after`.
    TooLate,
    /// Another item of its atomic request failed.
    GroupFailed,
    /// The hold's decider is no bank.
    UnknownDecider,
    /// The bank has as many open holds as it may.
    TooManyHolds,
    /// What it returns is no payment that settled to this bank.
    UnknownOriginal,
    /// The return does not go back between the same accounts, or is for more.
    ReturnMismatch,
    /// Another return of that payment is held, or has settled.
    AlreadyReturned,
    /// The bank's outgoing payments have been stopped.
    BankStopped,
    /// Refused: the bank has used the id for a payment with other values.
    IdConflict = 128,
    /// Refused, but not for good: the id is a UUIDv7 dated ahead of the ledger's time.
    IdFromTheFuture,
    /// Refused: the id is a UUIDv7 from a time whose ids the service has been set to forget.
    IdTooOld,
    /// Refused: no hold that concerns the caller has that name.
    UnknownHold,
    /// Refused: another bank decides that hold.
    NotDecider,
    /// Refused: the hold is overdue, and its ending may be in a loss that the caller has not acknowledged.
    Unreconciled,
}

impl Reason {
    /// Those that a leaf can hold, by their codes. A refused payment has no leaf.
    pub const ALL: [Self; 15] = [
        Self::UnknownAccount,
        Self::NotOwner,
        Self::SameAccount,
        Self::CurrencyMismatch,
        Self::InsufficientFunds,
        Self::Overflow,
        Self::AccountFrozen,
        Self::TooLate,
        Self::GroupFailed,
        Self::UnknownDecider,
        Self::TooManyHolds,
        Self::UnknownOriginal,
        Self::ReturnMismatch,
        Self::AlreadyReturned,
        Self::BankStopped,
    ];

    /// Those that need no optional part of a payment, and no stop.
    pub const PLAIN: &[Self] = Self::ALL.split_at(Self::AccountFrozen as usize).0;

    pub fn as_str(self) -> &'static str {
        match self {
            Self::UnknownAccount => "unknown_account",
            Self::NotOwner => "not_owner",
            Self::SameAccount => "same_account",
            Self::CurrencyMismatch => "currency_mismatch",
            Self::InsufficientFunds => "insufficient_funds",
            Self::Overflow => "overflow",
            Self::AccountFrozen => "account_frozen",
            Self::IdConflict => "id_conflict",
            Self::IdFromTheFuture => "id_from_the_future",
            Self::IdTooOld => "id_too_old",
            Self::TooLate => "too_late",
            Self::GroupFailed => "group_failed",
            Self::UnknownDecider => "unknown_decider",
            Self::TooManyHolds => "too_many_holds",
            Self::UnknownOriginal => "unknown_original",
            Self::ReturnMismatch => "return_mismatch",
            Self::AlreadyReturned => "already_returned",
            Self::BankStopped => "bank_stopped",
            Self::UnknownHold => "unknown_hold",
            Self::NotDecider => "not_decider",
            Self::Unreconciled => "unreconciled",
        }
    }
}

/// What became of a payment. In each case it has a place in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Settled,
    Rejected(Reason),
    /// Its amount is reserved. A later transaction ends that, as settled, released or expired.
    Held,
    /// Its hold's decider refused it.
    Released,
    Expired,
}

/// The codes of a hold's outcomes in a leaf. Those of the reasons lie below.
const HELD: u8 = 64;
const RELEASED: u8 = 65;
const EXPIRED: u8 = 66;

impl Outcome {
    /// Its word in JSON.
    pub fn status(self) -> &'static str {
        match self {
            Self::Settled => "settled",
            Self::Rejected(_) => "rejected",
            Self::Held => "held",
            Self::Released => "released",
            Self::Expired => "expired",
        }
    }

    pub fn reason(self) -> Option<Reason> {
        match self {
            Self::Rejected(reason) => Some(reason),
            _ => None,
        }
    }

    #[inline]
    pub(crate) fn code(self) -> u8 {
        match self {
            Self::Settled => 0,
            Self::Rejected(reason) => reason as u8,
            Self::Held => HELD,
            Self::Released => RELEASED,
            Self::Expired => EXPIRED,
        }
    }

    #[inline]
    pub(crate) fn from_code(code: u8) -> Result<Self, Malformed> {
        Ok(match code {
            0 => Self::Settled,
            HELD => Self::Held,
            RELEASED => Self::Released,
            EXPIRED => Self::Expired,
            _ => {
                let reason = Reason::ALL.get(usize::from(code) - 1);
                Self::Rejected(*reason.ok_or(Malformed("unknown outcome"))?)
            }
        })
    }
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.status())?;
        (self.reason()).map_or(Ok(()), |reason| write!(f, " ({})", reason.as_str()))
    }
}
