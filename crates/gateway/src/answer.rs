//! Carries out a message's transactions.
//!
//! Invariant: a transaction that the ledger holds is answered as the ledger has it. A bank that is
//! told RJCT refunds its customer, so doubt is never given as a rejection, and what was rejected
//! never settles.

use std::time::Duration;

use futures::future::join_all;
use kedge_books::Reason;
use kedge_client::wire::PaymentResult;
use kedge_client::{Decision, PaymentId, Transaction};
use kedge_iso20022::status::{Status, Told};
use kedge_iso20022::{Body, Fault, Item, Names, Query, Transfer, Verdict};
use tokio::time::timeout;

use crate::agents::{id_of, id_of_uetr};
use crate::gather::Unanswered;
use crate::inbox::attached;
use crate::{Gateway, check_due, reasons};

pub(crate) struct Answer {
    pub told: Vec<Told>,
    /// Whether the service answered for every transaction.
    pub is_whole: bool,
}

/// Why there is no result from the ledger.
enum Failure {
    Fault(Fault),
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

type Done = Result<PaymentResult, Failure>;

impl Gateway {
    pub(crate) async fn answer(&self, body: &Body) -> Answer {
        let patience = self.patience;
        match body {
            Body::Transfers(all) => {
                each(all, patience, Status::Rejected, |names, it| {
                    self.pay(names, it)
                })
                .await
            }
            Body::Queries(all) => {
                each(all, patience, Status::Untold, |names, it| {
                    self.find(names, it)
                })
                .await
            }
            Body::Verdicts(all) => {
                each(all, patience, Status::Untold, |names, it| {
                    self.decide(names, it)
                })
                .await
            }
        }
    }

    async fn pay(&self, names: &Names, transfer: &Transfer) -> Done {
        let payment = check_due(transfer).and_then(|()| self.agents.payment(names, transfer));
        let fault = match payment {
            Ok(payment) => match self.payments.ask(payment).await? {
                PaymentResult {
                    reason: Some(why @ Reason::IdConflict),
                    ..
                } => reasons::fault(why),
                result => return Ok(result),
            },
            Err(fault) => fault,
        };
        // A payment settles, and its answer is lost. It comes again under a new MsgId, or to a
        // gateway whose file of agents has changed. A rejection would say that it was never paid.
        let earlier = self.use_up(id_of(names, &transfer.uetr)).await?;
        let first = earlier.payment().and_then(attached);
        let is_same = first.is_some_and(|(_, first)| transfer.repeats(&first));
        let result = PaymentResult::of(&earlier).filter(|_| is_same);
        Ok(result.ok_or(fault)?)
    }

    /// The payment with that id, or else its cancellation.
    ///
    /// A transfer to a new agent is rejected, and paid under another UETR once the file of agents is
    /// mended. The first message is delivered again, and would now settle too.
    async fn use_up(&self, id: PaymentId) -> Result<Transaction, Unanswered> {
        if let Some(found) = self.lookups.ask(id).await? {
            return Ok(found);
        }
        self.cancellations.ask(id).await?;
        let open = || Unanswered::new("its UETR is not cancelled; send the same message again");
        self.lookups.ask(id).await?.ok_or_else(open)
    }

    async fn find(&self, names: &Names, query: &Query) -> Done {
        let found = self.lookups.ask(id_of(names, &query.uetr)).await?;
        let unknown = "OrgnlUETR names nothing that this bank has sent, but it may be on its way";
        let result = found.as_ref().and_then(PaymentResult::of);
        Ok(result.ok_or_else(|| Fault::new("NOOR", unknown))?)
    }

    async fn decide(&self, names: &Names, verdict: &Verdict) -> Done {
        if names.is_return() {
            let text = "OrgnlMsgNmId names a return, which settles with no decision";
            return Err(Fault::new("AG03", text).into());
        }
        let decision = Decision {
            bank: self.agents.bank(&verdict.payer)?.into(),
            id: id_of_uetr(&verdict.uetr),
            confirm: verdict.accepts,
            was_settled: false,
        };
        Ok(self.decisions.ask(decision).await?)
    }
}

async fn each<'a, T, F: Future<Output = Done>>(
    items: &'a [Item<T>],
    patience: Duration,
    faulty: fn(Fault) -> Status,
    act: impl Fn(&'a Names, &'a T) -> F,
) -> Answer {
    let mut acts = Vec::new();
    for Item { names, content } in items {
        let acting = content.as_ref().map(|it| timeout(patience, act(names, it)));
        acts.push(async move {
            let late =
                |_| Unanswered::new("the service has not answered; send the same message again");
            acting.map_err(Fault::clone)?.await.map_err(late)?
        });
    }
    let all: Vec<Done> = join_all(acts).await;
    let is_whole = !all
        .iter()
        .any(|it| matches!(it, Err(Failure::Unanswered(_))));
    let tell = |(item, done): (&Item<T>, Done)| {
        let names = item.names.clone();
        let status = match done {
            Ok(result) => return reasons::told(names, result),
            Err(Failure::Fault(fault)) => faulty(fault),
            Err(Failure::Unanswered(why)) => Status::Untold(why.0),
        };
        Told {
            names,
            status,
            seqno: None,
        }
    };
    let told = items.iter().zip(all).map(tell).collect();
    Answer { told, is_whole }
}
