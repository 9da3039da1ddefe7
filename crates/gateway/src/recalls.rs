//! Passes a recall, or its answer, between the two banks of a payment. It travels as a message: a
//! payment of the amount 0, between the accounts of the one that is recalled.
//!
//! Invariant: each end checks it against that payment, so no bank can speak of another's.

use kedge_books::{Outcome, RecordedPayment};
use kedge_client::wire::{PageParameters, PaymentStatus};
use kedge_client::{Attachment, Payment, Transaction};
use kedge_iso20022::{Fault, Recall, Writer, read_recall};
use kedge_trust::Seqno;

use crate::agents::{hashed, id_of_key};
use crate::answer::{Failure, as_named, of_another};
use crate::inbox::{no_document, open_item, open_page};
use crate::unanswered::Unanswered;
use crate::{Gateway, reasons};

const PREFIX: &str = "recall";

impl Gateway {
    /// Gives its seqno. The same message always has the same ids, and uses one only if those before
    /// were rejected. So it is delivered once.
    pub(crate) async fn pass_on(&self, recall: &Recall) -> Result<Seqno, Failure> {
        if !self.has_messages().await? {
            return Err(Fault::new("AG03", "the ledger passes this on only from format 5").into());
        }
        let attachment = recall.attachment()?;
        let message = Payment {
            attachment: Some(Attachment(attachment.clone())),
            ..self.way(recall, self.client.bank().await?).await?
        };
        let (mut id, mut number) = (hashed(PREFIX, &attachment), 1);
        let result = loop {
            let tried = Payment {
                id: Some(id),
                ..message.clone()
            };
            let result = self.pay_one(tried).await?;
            if !(result.repeated && result.status == PaymentStatus::Rejected) {
                break result;
            }
            number += 1;
            id = hashed(PREFIX, format!("{number}\0{id}").as_bytes());
        };
        let cancelled = || Fault::new("DS02", "this bank has cancelled the message's id");
        match result.status {
            PaymentStatus::Settled => Ok(result.seqno),
            _ => Err(result.reason.map_or_else(cancelled, reasons::fault).into()),
        }
    }

    /// The accounts between which `sender` may send it.
    async fn way(&self, recall: &Recall, sender: &str) -> Result<Payment, Failure> {
        let bank_of = |agent: &Option<_>| self.agents.bank(agent.as_ref()?).ok();
        if bank_of(&recall.assigner).is_some_and(|it| it != sender) {
            return Err(Fault::new("AG01", "Assgnr is an agent of another bank").into());
        }
        let unlisted = "neither Assgne nor OrgnlTxRef/DbtrAgt is in the file of agents";
        let payer = match recall.is_answer {
            true => (bank_of(&recall.assignee).or(bank_of(&recall.debtors_agent)))
                .ok_or_else(|| Fault::new("RC01", unlisted))?,
            false => sender,
        };
        let found = self
            .client
            .payment_of(payer, id_of_key(&recall.key))
            .await?;
        let paid = (found.as_ref().and_then(Transaction::payment))
            .filter(|it| !matches!(it.outcome, Outcome::Rejected(_)));
        let unknown = "OrgnlUETR or OrgnlTxId names no payment between these banks";
        let both = paid.zip(found.as_ref().and_then(as_named));
        let (paid, named) = both.ok_or_else(|| Fault::new("AG09", unknown))?;
        if let Some(element) = recall.about.contradiction(&recall.original, &named) {
            return Err(of_another(element).into());
        }
        let (from, to) = match recall.is_answer {
            true => (&paid.to, &paid.from),
            false => (&paid.from, &paid.to),
        };
        let receivers = bank_of(&recall.assignee).zip(self.agents.owner(to));
        if receivers.is_some_and(|(said, owner)| said != owner) {
            return Err(Fault::new("RC01", "Assgne is not the payment's other bank").into());
        }
        Ok(Payment {
            from: from.clone(),
            to: to.clone(),
            currency: paid.currency.clone(),
            ..Payment::default()
        })
    }

    /// A page of the recalls and answers to this bank.
    pub(crate) async fn recalls(&self, which: &PageParameters) -> Result<String, Unanswered> {
        let bank = self.client.bank().await?;
        let page = self.client.page(which).await?;
        let is_due = |it: &RecordedPayment| {
            (it.amount, it.outcome) == (0, Outcome::Settled)
                && it.id.is_some_and(|id| id.as_str().starts_with(PREFIX))
                && (it.bank != bank || self.agents.owner(&it.to) == Some(bank))
        };
        let check = |message: Option<_>| async move {
            match message {
                Some(message) => self.true_recall(message).await.map(Some),
                None => Ok(None),
            }
        };
        let due = (page.transactions.iter()).map(|it| it.payment().filter(|it| is_due(it)));
        let reads = Vec::from_iter(due.map(check));
        let (start, checked) = self.as_far_as_read(which, &page, reads).await?;
        let page = start.as_ref().unwrap_or(&page);
        let mut out = open_page(page);
        for (transaction, recall) in page.transactions.iter().zip(checked) {
            if let Some((message, recall)) = transaction.payment().zip(recall) {
                open_item(&mut out, transaction, message, "delivered");
                write(&mut out, recall);
            }
        }
        out.close("Inbox");
        Ok(out.take())
    }

    async fn true_recall(
        &self,
        sent: &RecordedPayment,
    ) -> Result<Result<Recall, Fault>, Unanswered> {
        let Some(recall) = sent.attachment.as_ref().and_then(|it| read_recall(&it.0)) else {
            return Ok(Err(Fault::malformed("it is no camt.056 or camt.029")));
        };
        match self.way(&recall, &sent.bank).await {
            Ok(way) if (&way.from, &way.to) == (&sent.from, &sent.to) => Ok(Ok(recall)),
            Ok(_) => Ok(Err(Fault::new(
                "AG01",
                "its payment is between other accounts",
            ))),
            Err(Failure::Fault(fault) | Failure::Unclear(fault)) => Ok(Err(fault)),
            Err(Failure::Unanswered(why)) => Err(why),
        }
    }
}

fn write(out: &mut Writer, recall: Result<Recall, Fault>) {
    match recall {
        Ok(recall) => recall.single.write(out),
        Err(fault) => no_document(out, &fault),
    }
    out.close("Item");
    out.new_line();
}
