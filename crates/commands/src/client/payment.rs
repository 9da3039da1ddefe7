//! `kedge payment`: what became of the payment with an id.

use anyhow::bail;
use kedge_books::{Invalid, PaymentId};
use kedge_client::wire::PaymentStatus;
use kedge_client::{Client, Error};
use kedge_trust::Code;

use super::connection::Connection;
use super::pay::tries::{self, Last, Try};
use super::transactions::table;
use crate::output::{Output, Refusal};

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
    async fn last_try(&self, client: &Client) -> Result<Option<Last>, Error> {
        let mut has_cancelled = false;
        let found = async {
            loop {
                let last = tries::last_remembered(client, self.id).await?;
                let Some(open) = self.id.open_after(last.as_ref()).filter(|_| self.cancel) else {
                    // To look the earlier tries up notes them, so that a loss lets none of them settle.
                    let earlier = last.iter().flat_map(|it| it.of.earlier_ids());
                    client.payments(&Vec::from_iter(earlier)).await?;
                    return Ok(last);
                };
                client.cancel(open.id()).await?;
                has_cancelled = true;
            }
        };
        match found.await {
            Err(error) if has_cancelled => Err(Error::in_doubt(error)),
            found => found,
        }
    }
}
