//! Carries a payee's reason for refusing a hold to its payer.
//!
//! A decision has no room for one. So the payee's gateway first sends it as a message, under an id that
//! the payer's gateway can derive from the hold. Whoever sees the release can then find it.

use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_client::{Attachment, Payment, PaymentId, Transaction};
use kedge_iso20022::Objection;

use crate::Gateway;
use crate::agents::hashed;
use crate::unanswered::Unanswered;

impl Gateway {
    /// If the ledger rejects the message, as for a frozen account, the hold is refused with no reason.
    pub(crate) async fn send_objection(
        &self,
        hold: &Transaction,
        why: &Objection,
    ) -> Result<(), Unanswered> {
        let is_open = PaymentResult::of(hold).is_some_and(|it| it.status == PaymentStatus::Held);
        if is_open
            && let (Some(held), Some((payee, id))) = (hold.payment(), self.objection_name(hold))
            && payee == self.client.bank().await?
            && self.has_messages().await?
        {
            let message = Payment {
                id: Some(id),
                from: held.to.clone(),
                to: held.from.clone(),
                currency: held.currency.clone(),
                attachment: Some(Attachment(why.to_bytes())),
                ..Payment::default()
            };
            self.pay_one(message).await?;
        }
        Ok(())
    }

    /// The reason for which `hold` was released, if its payee gave one.
    pub(crate) async fn objection(
        &self,
        hold: &Transaction,
    ) -> Result<Option<Objection>, Unanswered> {
        let is_released = |it: PaymentResult| it.status == PaymentStatus::Released;
        let name =
            (PaymentResult::of(hold).is_some_and(is_released)).then(|| self.objection_name(hold));
        let Some((payee, id)) = name.flatten() else {
            return Ok(None);
        };
        let found = self.client.payment_of(payee, id).await?;
        let attachment = found
            .as_ref()
            .and_then(|it| it.payment()?.attachment.as_ref());
        Ok(attachment.and_then(|it| Objection::from_bytes(&it.0)))
    }

    /// The bank that sends the message, and its id. The seqno tells two holds with one id apart.
    fn objection_name(&self, hold: &Transaction) -> Option<(&str, PaymentId)> {
        let held = hold.payment()?;
        let seqno = held.held_at.unwrap_or(hold.seqno);
        let name = format!("{seqno}\0{}\0{}", held.bank, held.id?);
        Some((
            self.agents.owner(&held.to)?,
            hashed("reason", name.as_bytes()),
        ))
    }
}
