//! `kedge payment`: what became of the payment with an id.

use std::iter::successors;

use anyhow::{Context, bail};
use kedge_books::{Detail, Invalid, PaymentId};
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_client::{Client, Rejection, Rejections, Transaction};
use kedge_trust::Code;

use super::connection::Connection;
use super::pay::tries::{self, Last, Try};
use super::table::word;
use super::transactions::table;
use crate::output::{Output, Refusal};

const UNNOTED: &str = "its outcome is not shown, since a loss could undo it unless it is noted. Run this \
    again before you pay it anew";

#[derive(clap::Args)]
pub struct Payment {
    /// The id that the bank gave it, or that `kedge pay` printed
    #[arg(value_parser = any_name)]
    id: Try,
    /// The bank that sent it, if that is not the caller
    #[arg(long, value_name = "NAME")]
    bank: Option<String>,
    /// Make sure that it is never paid. Exits 1 if it has settled already, or is held
    #[arg(long, conflicts_with = "bank")]
    cancel: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Another bank knows the retry of a long id only by its name in the ledger.
fn any_name(text: &str) -> Result<Try, Invalid> {
    (text.parse()).or_else(|_| text.parse::<PaymentId>().map(Try::from))
}

impl Payment {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (mut client, id) = (self.connection.client()?, self.id.to_string());
        if self.cancel {
            client = client.trusting_no_mirror();
        }
        if let Some(bank) = &self.bank {
            let Some(found) = client.payment_of(bank, self.id.id()).await? else {
                let message =
                    format!("{bank:?} has no payment with the id {id:?} that this key may read");
                bail!(Refusal::new(Code::NotFound, message));
            };
            note_failure(&client, self.id, &found)
                .await
                .context(UNNOTED)?;
            return out.print(&found, table(std::slice::from_ref(&found)));
        }
        // The sender must name the first try, or no later one could be found.
        (id.parse::<Try>()).map_err(|why| Refusal::new(Code::BadRequest, why.to_string()))?;
        let Some(last) = self.last_try(&client).await? else {
            let message = format!(
                "this bank has no payment with the id {id:?}, but one may still be on its way. Send \
                 it again with that id, or give --cancel to make sure that it is never paid"
            );
            bail!(Refusal::new(Code::NotFound, message));
        };
        let (result, found) = (last.result, last.transaction);
        note_failure(&client, last.of, &found)
            .await
            .context(UNNOTED)?;
        let text = table(std::slice::from_ref(&found));
        let obstacle = match result.status {
            PaymentStatus::Settled => Some("it has settled, and cannot be cancelled"),
            PaymentStatus::Held => {
                Some("it is held, and may yet settle; only its decider can refuse it")
            }
            _ => None,
        };
        // A script that cancels, and then pays anew, must stop here.
        if let Some(why) = obstacle.filter(|_| self.cancel) {
            let refusal = Refusal::new(Code::AlreadySent, why);
            let text = format!("{text}\nerror ({}): {refusal}", refusal.code);
            return out.print_failing(&found, text, refusal);
        }
        out.print(&found, text)
    }

    /// The payment, or the last retry that `kedge pay --rejected` has led to.
    ///
    /// A payment is rejected, saved and paid. If cancelling looked only at the first try, it would
    /// say that nothing was paid, and the clerk would pay anew.
    async fn last_try(&self, client: &Client) -> anyhow::Result<Option<Last>> {
        loop {
            let last = tries::last_remembered(client, self.id).await?;
            let Some(open) = self.id.open_after(last.as_ref()).filter(|_| self.cancel) else {
                return Ok(last);
            };
            let result = client.cancel(open.id()).await?;
            if result.status == PaymentStatus::Refused {
                let why = word(result.reason);
                let message = format!(
                    "{:?} was not cancelled, because of its date ({why})",
                    open.id()
                );
                bail!(Refusal::new(Code::PaymentRejected, message));
            }
        }
    }
}

/// Keeps a payment of the caller's from ever settling, if its `last` try is about to be shown as one
/// that moved no money.
///
/// A clerk sees that a row was rejected, and pays it under a new id. A loss takes both, and the row's
/// file is sent again.
async fn note_failure(client: &Client, last: Try, found: &Transaction) -> anyhow::Result<()> {
    if rejection(found).is_none() {
        return Ok(());
    }
    let rejections = Rejections::open(client)?;
    let own = rejections.bank_if_any().await?;
    if own.is_none() || own != sender(found) {
        return Ok(());
    }
    let earlier = Vec::from_iter(successors(last.previous(), |it| it.previous()).map(Try::id));
    let earlier = client.payments(&earlier).await?;
    let all = earlier.iter().flatten().chain([found]);
    let placed = all.filter_map(|it| Some((Some(it.seqno), rejection(it)?)));
    Ok(rejections.note_at(placed.collect()).await?)
}

/// How to put it back, if it is a failed payment or a cancellation.
fn rejection(found: &Transaction) -> Option<Rejection> {
    let result = PaymentResult::of(found)?;
    let id = result.id?;
    match found.payment() {
        Some(it) => tries::has_failed(result).then(|| Rejection::retriable(id, it.payment())),
        None => Some(Rejection { id, stand_in: None }),
    }
}

fn sender(found: &Transaction) -> Option<&str> {
    match &found.detail {
        Detail::Cancellation { bank, .. } => Some(bank),
        _ => Some(&found.payment()?.bank),
    }
}
