//! Returns a payment in several parts, up to its amount.
//!
//! The ledger lets one payment name an original in `returns`. That is the first part. Each part goes in
//! an atomic group with a *mark*: a message that says how much has then been returned. An original's
//! marks have numbered ids, and a gateway tries a number only after it has read all those before.
//!
//! Invariant: the parts never add up to more than the original. Two gateways both find 40 of 100
//! returned, and each sends 60. Their marks have one id, so the ledger takes one group. The other
//! gateway reads that mark, and refuses. A return with no mark is never followed by a part: until a
//! mark has settled, each part names the original, and the ledger judges it.
//!
//! A release that derived other marks would find none, so the ledger would reject its further parts.

use kedge_books::{Outcome, Reason, RecordedPayment};
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_client::{Attachment, Payment, PaymentId, Transaction};
use kedge_iso20022::status::ALREADY_RETURNED;
use kedge_iso20022::{Amount, Fault, Key};

use crate::Gateway;
use crate::agents::hashed;
use crate::unanswered::Unanswered;

/// Of one original.
const MAX_PARTS: usize = 100;
/// Marks that other parts take first, before one is left to be sent again.
const MAX_TRIES: usize = 2 * MAX_PARTS;

impl Gateway {
    /// Sends a transfer or a return. A fault says why it was not sent.
    pub(crate) async fn send(
        &self,
        payment: Payment,
    ) -> Result<Result<PaymentResult, Fault>, Unanswered> {
        let alone = async |payment| Ok(Ok(self.pay_one(payment).await?));
        let Some(name) = payment.returns.as_deref() else {
            return alone(payment).await;
        };
        let found = self.client.payment_of(&name.bank, name.id).await?;
        let original = found
            .as_ref()
            .and_then(|it| Some((it.seqno, it.payment()?)));
        let Some((seqno, original)) = original.filter(|(_, it)| may_return(&payment, it)) else {
            return alone(payment).await;
        };
        let (whole, mut returned) = (original.amount, 0);
        let (mut number, mut parts, mut tries) = (0, 0, 0);
        while parts < MAX_PARTS {
            number += 1;
            // The seqno tells two payments with one id apart.
            let own = format!("{number}\0{seqno}\0{}\0{}", name.bank, name.id);
            let id = hashed("part", own.as_bytes());
            let mut mark = self.client.payment(id).await?;
            if mark.is_none() {
                if returned == 0 && (payment.amount == whole || !self.has_messages().await?) {
                    return alone(payment).await;
                }
                if payment.amount > whole - returned {
                    return Ok(Err(too_much(whole - returned, &payment.currency)));
                }
                tries += 1;
                if tries > MAX_TRIES {
                    let why = "other parts keep coming first; send the same message again";
                    return Err(Unanswered::new(why));
                }
                let mut group = with_mark(&payment, id, returned);
                let result = self.client.pay_atomically(&mut group).await?[0];
                if (result.status, result.reason)
                    != (PaymentStatus::Refused, Some(Reason::GroupFailed))
                {
                    return Ok(Ok(result));
                }
                mark = self.client.payment(id).await?;
            }
            let unread =
                || Unanswered::new("an earlier part is unread; send the same message again");
            if let Some(total) = total_in(&mark.ok_or_else(unread)?) {
                returned = total.clamp(returned, whole);
                parts += 1;
            }
        }
        let text = format!("{MAX_PARTS} parts of it have settled; pay the rest as a transfer");
        Ok(Err(Fault::new("AM18", text)))
    }
}

/// Whether `back` could be a part of `original`.
pub(crate) fn may_return(back: &Payment, original: &RecordedPayment) -> bool {
    original.outcome == Outcome::Settled
        && (&back.from, &back.to) == (&original.to, &original.from)
        && back.amount <= original.amount
}

fn with_mark(part: &Payment, id: PaymentId, returned: u64) -> [Payment; 2] {
    let mark = Payment {
        id: Some(id),
        from: part.from.clone(),
        to: part.to.clone(),
        currency: part.currency.clone(),
        attachment: Some(Attachment((returned + part.amount).to_string().into())),
        ..Payment::default()
    };
    let mut part = part.clone();
    part.returns.take_if(|_| returned > 0);
    [part, mark]
}

/// `None` if its part failed. One that cannot be read leaves nothing to return.
fn total_in(mark: &Transaction) -> Option<u64> {
    let mark = mark.payment().filter(|it| it.outcome == Outcome::Settled)?;
    let total = |it: &Attachment| str::from_utf8(&it.0).ok()?.parse().ok();
    Some(mark.attachment.as_ref().and_then(total).unwrap_or(u64::MAX))
}

fn too_much(left: u64, currency: &str) -> Fault {
    match Amount::new(left, currency) {
        Ok(amount) if left > 0 => {
            let text = format!(
                "RtrdIntrBkSttlmAmt is more than the {} left",
                amount.decimal()
            );
            Fault::new("AM09", text)
        }
        _ => Fault::new(ALREADY_RETURNED, "it has been returned in full"),
    }
}

/// For a settled payment with that id and that `returns`: whether it is a return, and the key that a
/// statement shows. A later part says both only in its id.
pub fn known_as(id: Option<PaymentId>, returns: Option<PaymentId>) -> (bool, Option<Key>) {
    let id = id.as_ref().map_or("", PaymentId::as_str);
    let is_hash = |it: &str, length| it.len() == length && hex::decode(it).is_ok();
    if let Some(original) = returns {
        return (true, Key::parse(original.as_str()));
    }
    match (Key::parse(id), id.split_once("return-")) {
        (None, Some(("", hash))) => (is_hash(hash, 32), None),
        (None, Some((uetr, hash))) if is_hash(hash, 20) => {
            let key = uetr.strip_suffix('-').and_then(Key::parse);
            (key.is_some(), key)
        }
        (key, _) => (false, key),
    }
}
