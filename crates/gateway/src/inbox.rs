//! What a bank receives, as pages of its feeds. The bank keeps the cursor.
//!
//! Invariant: a message is passed on only if it says what the ledger did. The ledger never reads an
//! attachment, so a payer could send one cent with a pacs.008 for a million.

use std::collections::HashSet;

use kedge_books::{Outcome, RecordedPayment};
use kedge_client::wire::{Kinds, Page, PageParameters, PaymentResult};
use kedge_client::{Error, PaymentId, Transaction};
use kedge_iso20022::cash::{Account, Entry};
use kedge_iso20022::{
    Fault, Item, Key, Names, Objection, Single, Transfer, Writer, read_single, status,
};
use kedge_trust::Code;

use crate::answer::as_named;
use crate::parts::may_return;
use crate::unanswered::Unanswered;
use crate::{Gateway, new_header, reasons};

/// What other payments say about an item.
#[derive(Default)]
struct Context {
    objection: Option<Objection>,
    /// The payment of this bank's that it returns, if only an earlier part names that in the ledger.
    later_part_of: Option<PaymentId>,
    /// Whether its pacs.004 says something of the original that the ledger does not bear out.
    misstates: bool,
}

impl Gateway {
    /// A page of settled payments that were never held, or of holds and their endings.
    pub(crate) async fn inbox(&self, which: &PageParameters) -> Result<String, Unanswered> {
        let bank = self.client.bank().await?;
        let page = self.client.page(which).await?;
        let payments = page.transactions.iter().filter_map(Transaction::payment);
        let is_unlisted =
            |it: &RecordedPayment| it.bank == *bank && self.agents.owner(&it.to).is_none();
        let unsure = payments.filter(|it| may_only_decide(bank, it) || is_unlisted(it));
        let mut own = HashSet::new();
        for account in HashSet::<&str>::from_iter(unsure.map(|it| it.to.as_str())) {
            if self.owns(account).await? {
                own.insert(account);
            }
        }
        let reads = Vec::from_iter(page.transactions.iter().map(|it| self.context(bank, it)));
        let (start, contexts) = self.as_far_as_read(which, &page, reads).await?;
        let page = start.as_ref().unwrap_or(&page);
        let mut out = open_page(page);
        for (transaction, context) in page.transactions.iter().zip(contexts) {
            let Some(payment) = transaction.payment() else {
                continue;
            };
            // A bank holds money between two accounts of its own, and names this one as the decider.
            // Told that it has settled, this one would credit a customer with money that it never got.
            if may_only_decide(bank, payment) && !own.contains(payment.to.as_str()) {
                continue;
            }
            let is_incoming = payment.bank != *bank
                || self.agents.owner(&payment.to) == Some(bank)
                || own.contains(payment.to.as_str());
            let is_shown = match payment.held_at {
                Some(_) => which.kinds == Some(Kinds::Holds),
                None => is_incoming && matches!(payment.outcome, Outcome::Settled | Outcome::Held),
            };
            if is_shown {
                self.item(&mut out, transaction, payment, context);
            }
        }
        out.close("Inbox");
        Ok(out.take())
    }

    async fn context(&self, bank: &str, transaction: &Transaction) -> Result<Context, Unanswered> {
        let mut context = Context {
            objection: self.objection(transaction).await?,
            ..Context::default()
        };
        let to_check = || {
            let paid = (transaction.payment()).filter(|it| it.outcome == Outcome::Settled)?;
            let is_named = paid.returns.is_some();
            let Item { names, content, .. } =
                attached(Some(paid).filter(|it| is_named || it.group.is_some())?)?;
            let transfer = content
                .ok()
                .filter(|it| !is_named || it.original.is_some())?;
            let said = self.agents.movement(&names, &transfer).ok()?;
            let id = said.returns.as_ref().filter(|it| it.bank == bank)?.id;
            Some((id, said, transfer.original, is_named))
        };
        if let Some((id, said, about, is_named)) = to_check() {
            let found = self.client.payment(id).await?;
            let original = found.as_ref().and_then(Transaction::payment);
            let fits = original.is_some_and(|it| may_return(&said, it));
            context.later_part_of = Some(id).filter(|_| fits && !is_named);
            context.misstates = about.is_some_and(|about| {
                (found.as_ref().and_then(as_named))
                    .is_none_or(|it| about.contradiction(&it).is_some())
            });
        }
        Ok(context)
    }

    /// By the ledger, since the file of agents may lack an account. A bank can read only its own.
    async fn owns(&self, account: &str) -> Result<bool, Error> {
        match self.client.account(account).await {
            Err(error) if error.code() == Code::NotFound => Ok(false),
            found => found.map(|_| true),
        }
    }

    fn item(
        &self,
        out: &mut Writer,
        transaction: &Transaction,
        payment: &RecordedPayment,
        context: Context,
    ) {
        open_item(out, transaction, payment, payment.outcome.status());
        let key = |id: Option<PaymentId>| Key::parse(id?.as_str());
        if let Some(ending) = payment.held_at.and(PaymentResult::of(transaction)) {
            let key = key(payment.id);
            let names = Names {
                transaction: key.as_ref().and_then(Key::transaction).map(String::from),
                key,
                end_to_end: Some(payment.reference.clone()),
                ..Names::default()
            };
            status::write(
                out,
                &new_header(),
                &[reasons::told(names, ending, context.objection)],
            );
        } else if let Some(message) = self.true_message(payment, &context) {
            message.write(out);
        } else {
            // A hold is answered by the UETR that is shown. Its original's may be another hold's.
            let is_pending = payment.outcome == Outcome::Held;
            let original = (payment.returns.as_ref().map(|it| it.id)).or(context.later_part_of);
            let entry = Entry {
                seqno: transaction.seqno.0,
                time: transaction.time.map(|it| it.to_string()),
                date: None,
                minor_units: payment.amount.cast_signed(),
                is_pending,
                is_return: original.is_some(),
                key: key(original.filter(|_| !is_pending).or(payment.id)),
                counterparty: &payment.from,
                reference: &payment.reference,
            };
            let account = Account {
                id: &payment.to,
                currency: &payment.currency,
            };
            // One payment that ISO cannot express must not hold up those after it.
            if let Err(fault) = account.notification(out, &new_header(), &entry) {
                no_document(out, &fault);
            }
        }
        out.close("Item");
        out.new_line();
    }

    fn true_message(&self, paid: &RecordedPayment, context: &Context) -> Option<Single> {
        let Item { names, content, .. } = attached(paid)?;
        let transfer = content.ok()?;
        let said = self.agents.movement(&names, &transfer).ok()?;
        let is_true = (said.id, &said.from, &said.to) == (paid.id, &paid.from, &paid.to)
            && (said.amount, &said.currency) == (paid.amount, &paid.currency)
            && (said.returns == paid.returns || context.later_part_of.is_some())
            && !context.misstates;
        // A pacs.004 has only its original's UETR, so an answer to it would name another payment.
        let is_held_return = names.is_return() && paid.outcome == Outcome::Held;
        (is_true && !is_held_return).then_some(transfer.single)
    }
}

pub(crate) fn open_page(page: &Page) -> Writer {
    let (mut out, more) = (Writer::file(), page.next.is_some().to_string());
    out.open("Inbox", [("cursor", &*page.cursor), ("more", &*more)]);
    out.new_line();
    out
}

pub(crate) fn open_item(
    out: &mut Writer,
    transaction: &Transaction,
    payment: &RecordedPayment,
    status: &str,
) {
    let facts = [
        ("seqno", Some(transaction.seqno.to_string())),
        ("time", transaction.time.map(|it| it.to_string())),
        ("status", Some(status.into())),
        ("bank", Some(payment.bank.clone())),
        ("id", payment.id.map(|it| it.to_string())),
        ("expires", payment.expires.map(|it| it.to_string())),
    ];
    out.open(
        "Item",
        facts
            .iter()
            .filter_map(|(name, it)| Some((*name, it.as_deref()?))),
    );
}

pub(crate) fn no_document(out: &mut Writer, fault: &Fault) {
    out.open("NoDocument", [("reason", &*fault.text)]);
    out.close("NoDocument");
}

/// Whether `bank` could read it without being its payer or its payee.
fn may_only_decide(bank: &str, payment: &RecordedPayment) -> bool {
    let decider = payment.hold.as_ref().and_then(|it| it.decider.as_deref());
    payment.bank != bank && decider == Some(bank)
}

/// The one transfer in a payment's attachment.
pub(crate) fn attached(payment: &RecordedPayment) -> Option<Item<Transfer>> {
    read_single(&payment.attachment.as_ref()?.0)
}
