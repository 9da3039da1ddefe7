//! `kedge pay`: one payment, or a file of any length, exactly once.
//!
//! The ledger is the record. It lists each payment with its channel and sequence, so any machine can
//! learn what became of a request, and it forgets that only if it loses the payments too. [`plan`]
//! has the rule for files, and [`desk`] the one for single payments.

mod desk;
mod file;
mod label;
mod plan;
mod record;
mod respelled;
mod results;
mod search;
mod single;
mod ticket;
mod turn;

use std::path::PathBuf;

use kedge_client::{Client, Payment};

use self::desk::Desk;
use self::results::Results;
use self::single::Single;
use super::connection::Connection;
use super::rows::{self, Numbered, minor_units};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Pay {
    /// The payer's account
    #[arg(long, required_unless_present = "file", requires_all = ["to", "amount", "currency"])]
    from: Option<String>,
    /// The payee's account
    #[arg(long)]
    to: Option<String>,
    /// In minor units: 1250 is EUR 12.50
    #[arg(long, value_parser = minor_units)]
    amount: Option<u64>,
    #[arg(long)]
    currency: Option<String>,
    /// Free text
    #[arg(long, default_value = "")]
    reference: String,
    /// CSV with the header from,to,amount,currency,reference, or a .json array of the same
    #[arg(long, conflicts_with_all = ["from", "to", "amount", "currency", "reference"])]
    file: Option<PathBuf>,
    /// Save the payments that were rejected, as a file to correct and pay
    #[arg(long, value_name = "FILE")]
    rejected: Option<PathBuf>,
    /// Pay a file once more, although it or some of its rows have been paid before
    #[arg(long, requires = "file")]
    again: bool,
    /// The channel of a --sequence that you chose, or that kedge 0.3.0 printed [default:
    /// command-line]. Files are looked for there too. Any other payment goes on a channel that `pay`
    /// chooses
    #[arg(long)]
    channel: Option<String>,
    /// The number that an earlier run printed, to finish that run or learn what became of it
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..u64::MAX))]
    sequence: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

impl Pay {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let rows = match &self.file {
            Some(file) => rows::read_numbered(file)?,
            None => vec![self.typed()],
        };
        let (lines, payments): (Vec<_>, Vec<_>) =
            rows.into_iter().map(|each| (each.line, each.row)).unzip();
        if let Some(rejected) = &self.rejected {
            results::check_path(rejected, self.file.as_deref())?;
        }
        let settings = self.connection.settings()?;
        let client = Client::new(settings.clone())?;
        let (desk, channel) = (Desk::new(&settings), self.channel.as_deref());
        let mut results = Results {
            payments: &payments,
            lines: self.file.as_ref().map(|_| &lines[..]),
            in_doubt: self.file.is_some() || self.sequence.is_some(),
            ..Results::default()
        };
        let single = Single {
            client: &client,
            desk: &desk,
            payment: &payments[0],
            out,
        };
        let sent = match (&self.file, self.sequence) {
            (Some(_), number) => {
                let asked = (self.again, number);
                file::pay((&client, &desk), channel, asked, &mut results, out).await
            }
            (None, Some(number)) => single.repeat(channel, number, &mut results).await,
            (None, None) => single.pay(&mut results).await,
        };
        results.report(sent, self.rejected.as_deref(), out)
    }

    fn typed(&self) -> Numbered<Payment> {
        let row = Payment {
            from: self.from.clone().unwrap_or_default(),
            to: self.to.clone().unwrap_or_default(),
            amount: self.amount.unwrap_or_default(),
            currency: self.currency.clone().unwrap_or_default(),
            reference: self.reference.clone(),
        };
        Numbered { line: 1, row }
    }
}
