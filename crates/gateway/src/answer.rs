//! Carries out a message's transactions.
//!
//! Invariant: a transaction that the ledger holds is answered as the ledger has it. A bank that is
//! told RJCT refunds its customer, so doubt is never given as a rejection, and what was rejected
//! never settles.

use futures::future::join_all;
use kedge_books::Reason;
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_client::{Decision, Payment, PaymentId, StandIn, Transaction};
use kedge_iso20022::status::{Status, Told};
use kedge_iso20022::{
    Amount, Body, Fault, Item, Likeness, Names, Objection, Paid, Query, Transfer, Verdict,
};
use kedge_trust::Seqno;

use crate::agents::{id_of, id_of_key};
use crate::bars::Bars;
use crate::inbox::attached;
use crate::repeats::{twins, unclear};
use crate::unanswered::Unanswered;
use crate::{Gateway, reasons, terms};

pub(crate) enum Answer {
    /// With whether the service answered for every transaction.
    Statuses(Vec<Told>, bool),
    /// For a recall or its answer.
    Delivery(Result<Seqno, Failure>),
}

/// Why there is no result from the ledger.
pub(crate) enum Failure {
    Fault(Fault),
    /// It may be a payment that the ledger has, or another.
    Unclear(Fault),
    Unanswered(Unanswered),
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

impl From<Unanswered> for Failure {
    fn from(why: Unanswered) -> Self {
        Self::Unanswered(why)
    }
}

impl From<kedge_client::Error> for Failure {
    fn from(error: kedge_client::Error) -> Self {
        Self::Unanswered(error.into())
    }
}

/// With the reason of a payee that has refused it.
type Done = Result<(PaymentResult, Option<Objection>), Failure>;

impl Gateway {
    pub(crate) async fn answer(&self, body: &Body) -> Answer {
        let (told, is_whole) = match body {
            Body::Transfers(all) => {
                let mut twins = twins(all).into_iter();
                let pay = |it| self.pay(it, twins.next() == Some(true));
                let (mut told, is_whole) = each(all, Status::Rejected, pay).await;
                (all.iter().zip(&mut told)).for_each(name_the_deadline);
                (told, is_whole)
            }
            Body::Announcements(all, why) => {
                each(all, Status::Rejected, |it| self.turn_away(it, why)).await
            }
            Body::Queries(all) => each(all, Status::Untold, |it| self.find(it)).await,
            Body::Verdicts(all) => each(all, Status::Untold, |it| self.decide(it)).await,
            Body::Recall(recall) => return Answer::Delivery(self.pass_on(recall).await),
        };
        Answer::Statuses(told, is_whole)
    }

    async fn pay(&self, item: &Item<Transfer>, is_twin: bool) -> Done {
        if is_twin {
            return Err(Failure::Unclear(unclear("RtrId")));
        }
        let payment = self.payment_for(item).await?;
        // One whose own ids cannot be read can settle in no message.
        let key = item.names.key.as_ref().filter(|_| item.spelling.is_some());
        let Some(id) = key.map(|key| id_of(&item.names, key)) else {
            return Err(payment.expect_err("a sound one has its ids").into());
        };
        if let Some(mut found) = self.under_another_name(item, id).await? {
            // It is about to be told RJCT, so it must never settle under this name either.
            if PaymentResult::of(&found.1).is_some_and(has_failed) {
                let own = self.use_up(id).await?;
                if own.payment().is_some() {
                    found = (id, own);
                }
            }
            let (id, earlier) = found;
            let used = reasons::fault(Reason::IdConflict);
            return self
                .beside(item, id, &earlier, payment.err().unwrap_or(used))
                .await;
        }
        let bars = Bars::of(item);
        let noted = Vec::from_iter(bars.all().into_iter().chain([id]));
        self.client.restore_rejections(&noted).await?;
        let is_barred = bars.are_set(&self.client).await?;
        let fault = match payment {
            Ok(_) if is_barred => reasons::fault(Reason::IdConflict),
            Ok(payment) => match self.send(payment).await? {
                Ok(PaymentResult {
                    reason: Some(why @ Reason::IdConflict),
                    ..
                }) => reasons::fault(why),
                Err(fault) => fault,
                Ok(result) => return self.of_own(id, result).await,
            },
            Err(fault) => fault,
        };
        // A payment settles, and its answer is lost. It comes again under a new MsgId, or to a
        // gateway whose file of agents has changed. A rejection would say that it was never paid.
        let earlier = match is_barred {
            true => self
                .client
                .payment(id)
                .await?
                .ok_or_else(|| fault.clone())?,
            false => self.use_up(id).await?,
        };
        self.beside(item, id, &earlier, fault).await
    }

    /// The payment to send, or why there is none.
    async fn payment_for(
        &self,
        item: &Item<Transfer>,
    ) -> Result<Result<Payment, Fault>, Unanswered> {
        let transfer = match &item.content {
            Ok(transfer) => transfer,
            Err(fault) => return Ok(Err(fault.clone())),
        };
        let open_day = match terms::is_dated_ahead(item) {
            true => terms::open_day(&self.client).await?,
            false => None,
        };
        let payment = self.agents.payment(&item.names, transfer, open_day);
        let returned = payment.as_ref().ok().and_then(|it| it.returns.as_deref());
        if let Some((said, name)) = transfer.original.as_ref().zip(returned)
            && let Some(found) = self.payment_of(&name.bank, name.id).await?
            && let Some(element) = as_named(&found).and_then(|it| said.contradiction(&it))
        {
            return Ok(Err(Fault::new("AM09", of_another(element).text)));
        }
        Ok(payment)
    }

    /// The answer for `item`, whose `id` is used by `earlier`. If that is another's, it is `fault`.
    async fn beside(
        &self,
        item: &Item<Transfer>,
        id: PaymentId,
        earlier: &Transaction,
        fault: Fault,
    ) -> Done {
        let result = PaymentResult::of(earlier).ok_or_else(|| fault.clone())?;
        match self.likeness(item, earlier).await? {
            Likeness::Unclear(element) if !has_failed(result) => {
                Err(Failure::Unclear(unclear(&element)))
            }
            Likeness::Same | Likeness::Unclear(_) => self.of_own(id, result).await,
            Likeness::Other => {
                if let Some(first) = earlier.payment().filter(|_| !has_failed(result)) {
                    let bars = Bars::against(item, first).map(|it| (None, it));
                    self.client.note_bars(bars.into()).await?;
                }
                Err(fault.into())
            }
        }
    }

    /// An announcement shares its UETR with the cover that pays, so it must leave that free.
    async fn turn_away(&self, item: &Item<Transfer>, why: &Fault) -> Done {
        let key = item.names.key.as_ref().ok_or_else(|| why.clone())?;
        let id = id_of(&item.names, key);
        // It may have been paid under another header, or by an earlier release.
        let found = match self.under_another_name(item, id).await? {
            None => self.client.payment(id).await?.map(|it| (id, it)),
            found => found,
        };
        let (id, found) = found.ok_or_else(|| why.clone())?;
        if StandIn::is(&found) || self.likeness(item, &found).await? == Likeness::Other {
            return Err(why.clone().into());
        }
        self.beside(item, id, &found, why.clone()).await
    }

    /// The answer for this bank's payment. A stand-in's deadline was not the transfer's.
    async fn of_own(&self, id: PaymentId, mut result: PaymentResult) -> Done {
        if matches!(result.reason, Some(Reason::TooLate | Reason::GroupFailed))
            && (self.client.payment(id).await?).is_some_and(|it| StandIn::is(&it))
        {
            (result.status, result.reason) = (PaymentStatus::Cancelled, None);
        }
        Ok(self.explained(self.client.bank(), result).await)
    }

    /// A reason that cannot be read holds up no answer.
    async fn explained(
        &self,
        payer: impl Future<Output = Result<&str, kedge_client::Error>>,
        result: PaymentResult,
    ) -> (PaymentResult, Option<Objection>) {
        let objection = async {
            let id = result
                .id
                .filter(|_| result.status == PaymentStatus::Released)?;
            let hold = self.payment_of(payer.await.ok()?, id);
            self.objection(&hold.await.ok()??).await.ok()?
        };
        (result, objection.await)
    }

    /// The payment with that id, or else its cancellation.
    ///
    /// A transfer to a new agent is rejected, and paid under another UETR once the file of agents is
    /// mended. The first message is delivered again, and would now settle too.
    async fn use_up(&self, id: PaymentId) -> Result<Transaction, Unanswered> {
        if let Some(found) = self.client.payment(id).await? {
            return Ok(found);
        }
        self.client.cancel(id).await?;
        let open = || Unanswered::new("its UETR is not cancelled; send the same message again");
        self.client.payment(id).await?.ok_or_else(open)
    }

    async fn find(&self, Item { names, content, .. }: &Item<Query>) -> Done {
        let query = content.as_ref().map_err(Fault::clone)?;
        let id = id_of(names, &query.key);
        let found = self.client.payment(id).await?;
        let unknown = "OrgnlUETR or OrgnlTxId names nothing that this bank has sent, but it may be on its way";
        let result = found.as_ref().and_then(PaymentResult::of);
        let result = result.ok_or_else(|| Fault::new("AG09", unknown))?;
        // Once a UETR has failed, so has every transfer that has it.
        if let Some(paid) = found.as_ref().and_then(as_named)
            && !has_failed(result)
            && let Some(element) = query.about.doubt(names, &paid)
        {
            return Err(of_another(element).into());
        }
        self.of_own(id, result).await
    }

    async fn decide(&self, Item { names, content, .. }: &Item<Verdict>) -> Done {
        let verdict = content.as_ref().map_err(Fault::clone)?;
        let payer = self.agents.bank(&verdict.payer)?;
        let decision = Decision {
            bank: payer.into(),
            id: id_of_key(&verdict.key),
            confirm: verdict.accepts,
            was_settled: false,
        };
        let found = self.payment_of(payer, decision.id).await?;
        let hold = found.as_ref().and_then(as_named);
        let hold = hold.ok_or_else(|| reasons::fault(Reason::UnknownHold))?;
        if let Some(element) = verdict.about.contradiction(names, &hold) {
            return Err(of_another(element).into());
        }
        if let Some((hold, why)) = found.as_ref().zip(verdict.objection.as_ref()) {
            self.send_objection(hold, why).await?;
        }
        let result = self.client.decide(&[decision]).await?[0];
        Ok(self.explained(async { Ok(payer) }, result).await)
    }
}

pub(crate) fn as_named(found: &Transaction) -> Option<Paid> {
    let paid = found.payment()?;
    let by_the_api = || Names {
        end_to_end: Some(paid.reference.chars().take(35).collect()),
        ..Names::default()
    };
    let (names, transfer) = attached(paid).map(|it| (it.names, it.content.ok())).unzip();
    let terms = transfer.flatten().and_then(|it| it.terms.ok());
    let terms = terms.unwrap_or_default();
    Some(Paid {
        names: names.unwrap_or_else(by_the_api),
        amount: Amount::new(paid.amount, &paid.currency).ok(),
        day: terms.day,
        parties: terms.parties,
    })
}

pub(crate) fn of_another(element: &str) -> Fault {
    let text = format!("OrgnlUETR is that of a payment with another {element}");
    Fault::new("AM05", text)
}

fn name_the_deadline((item, told): (&Item<Transfer>, &mut Told)) {
    if told.status == Status::Rejected(reasons::fault(Reason::TooLate))
        && let Ok(Transfer {
            terms: Ok(terms), ..
        }) = &item.content
        && let Some(fault) = terms::too_late(terms)
    {
        told.status = Status::Rejected(fault);
    }
}

fn has_failed(result: PaymentResult) -> bool {
    use PaymentStatus::{Cancelled, Expired, Rejected, Released};
    matches!(result.status, Rejected | Released | Expired | Cancelled)
}

async fn each<'a, T, F: Future<Output = Done>>(
    items: &'a [Item<T>],
    faulty: fn(Fault) -> Status,
    act: impl FnMut(&'a Item<T>) -> F,
) -> (Vec<Told>, bool) {
    let all = join_all(items.iter().map(act)).await;
    let is_whole = !all
        .iter()
        .any(|it| matches!(it, Err(Failure::Unanswered(_))));
    let tell = |(item, done): (&Item<T>, Done)| {
        let names = item.names.clone();
        let status = match done {
            Ok((result, objection)) => return reasons::told(names, result, objection),
            Err(Failure::Fault(fault)) => faulty(fault),
            Err(Failure::Unclear(why)) => Status::Untold(why),
            Err(Failure::Unanswered(why)) => Status::Untold(why.in_doubt().0),
        };
        Told {
            names,
            status,
            seqno: None,
        }
    };
    let told = items.iter().zip(all).map(tell).collect();
    (told, is_whole)
}
