//! A payment as a bank sends it.

use kedge_trust::Time;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::attachment::Attachment;
use crate::hold::Hold;
use crate::limits::{self, Invalid, MAX_ATTACHMENT_BYTES, MAX_REFERENCE_BYTES};
use crate::payment_id::PaymentId;

/// An order to move `amount` minor units from one account to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    /// 1 to 64 bytes that the bank uses for no other payment, ever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, min_length = 1, max_length = 64)]
    pub id: Option<PaymentId>,
    pub from: String,
    pub to: String,
    /// It is 0 only in a message: a payment with an `attachment`, and no `hold` or `returns`.
    pub amount: u64,
    pub currency: String,
    #[serde(default)]
    pub reference: String,
    /// Reserves the amount, and settles only if that is confirmed in time. It needs an `id`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold: Option<Hold>,
    /// In RFC 3339. If the ledger's time is later, the payment is rejected with `too_late`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub not_after: Option<Time>,
    /// The settled payment that this one pays back, wholly or in part.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returns: Option<Box<PaymentName>>,
    /// Up to 8 KiB, in base64.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = Byte)]
    pub attachment: Option<Attachment>,
}

/// Names any bank's payment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentName {
    /// The bank that sent it.
    pub bank: String,
    #[schema(value_type = String, min_length = 1, max_length = 64)]
    pub id: PaymentId,
}

/// The atomic request that a payment came in. Its payments have consecutive seqnos.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Group {
    /// How many payments it had.
    pub size: u16,
    /// How many of them came before this one.
    pub position: u16,
}

impl Payment {
    pub fn borrowed(&self) -> PaymentRef<'_> {
        PaymentRef {
            id: self.id,
            from: &self.from,
            to: &self.to,
            amount: self.amount,
            currency: &self.currency,
            reference: &self.reference,
            hold: self.hold.as_ref(),
            not_after: self.not_after,
            returns: self.returns.as_deref(),
            attachment: self.attachment.as_ref(),
        }
    }
}

/// A [`Payment`] that borrows its text, for callers that make millions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PaymentRef<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<PaymentId>,
    pub from: &'a str,
    pub to: &'a str,
    pub amount: u64,
    pub currency: &'a str,
    pub reference: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold: Option<&'a Hold>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub not_after: Option<Time>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub returns: Option<&'a PaymentName>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attachment: Option<&'a Attachment>,
}

impl PaymentRef<'_> {
    pub fn to_payment(self) -> Payment {
        Payment {
            id: self.id,
            from: self.from.to_owned(),
            to: self.to.to_owned(),
            amount: self.amount,
            currency: self.currency.to_owned(),
            reference: self.reference.to_owned(),
            hold: self.hold.cloned(),
            not_after: self.not_after,
            returns: self.returns.cloned().map(Box::new),
            attachment: self.attachment.cloned(),
        }
    }

    pub fn check(&self) -> Result<(), Invalid> {
        limits::check_name("from", self.from)?;
        limits::check_name("to", self.to)?;
        let may_be_a_message =
            self.attachment.is_some() && self.hold.is_none() && self.returns.is_none();
        limits::check_amount("amount", self.amount, (!may_be_a_message).into())?;
        limits::check_currency(self.currency)?;
        limits::check_length("reference", self.reference, 0..=MAX_REFERENCE_BYTES)?;
        if let Some(hold) = self.hold {
            let no_id = || Invalid::field("id", "is missing; a hold is decided by its id".into());
            self.id.ok_or_else(no_id)?;
            hold.check()?;
        }
        if let Some(original) = self.returns {
            limits::check_name("returns.bank", &original.bank)?;
        }
        match self.attachment.map_or(0, |bytes| bytes.0.len()) {
            0..=MAX_ATTACHMENT_BYTES => Ok(()),
            length => {
                let problem =
                    format!("must be at most {MAX_ATTACHMENT_BYTES} bytes, and is {length}");
                Err(Invalid::field("attachment", problem))
            }
        }
    }
}
