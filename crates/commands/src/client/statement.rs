//! `kedge statement`.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context;
use kedge_books::Date;
use kedge_client::wire::{AccountParameters, files, parse_time};
use kedge_client::{Client, Error, Movement};
use kedge_trust::Time;
use serde::Serialize;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use super::connection::Connection;
use super::messages;
use super::rows::{csv_writer, make_inert};
use super::spool::Spool;
use super::table::{streamed, word};
use crate::admin::folder;
use crate::output::Output;

const HEADER: [&str; 7] = [
    "entry",
    "seqno",
    "time",
    "counterparty",
    "amount",
    "balance",
    "reference",
];

const UNSPOOLED: &str = "cannot keep this long statement in a temporary file. Give --csv, or set \
    TMPDIR to a folder with room";

#[derive(Serialize)]
struct Whole<'a> {
    #[serde(flatten)]
    totals: Value,
    movements: &'a Spool<Movement>,
}

#[derive(clap::Args)]
pub struct Statement {
    /// The account's id
    account: String,
    /// Begin at this time, such as 2027-01-31T16:00:00+01:00, or at the start of a day in UTC
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Time>,
    /// End just before this one
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Time>,
    /// Or cover this business date, which must have closed
    #[arg(long, conflicts_with_all = ["since", "until"])]
    date: Option<Date>,
    /// Write the statement to this file, and print only its totals
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// The same, as ISO 20022's camt.053. With no --until, it ends now by the service's clocks.
    /// With --date, each page is a file: day.xml gives day-00001.xml, and so on
    #[arg(long, value_name = "FILE", conflicts_with = "csv")]
    camt053: Option<PathBuf>,
    /// The most entries on one of those pages
    #[arg(long, value_name = "N", default_value = "10000", requires_all = ["date", "camt053"])]
    page_size: NonZeroUsize,
    #[command(flatten)]
    connection: Connection,
}

impl Statement {
    pub async fn run(mut self, out: Output) -> anyhow::Result<()> {
        let client = self.connection.client()?;
        // A camt.053 names its end, and the next begins there. So the balance is read at that time.
        if self.camt053.is_some() && self.until.is_none() && self.date.is_none() {
            let now = service_time(&client, &self.account).await?;
            self.until = Some(Time::from_millis(now.millis() + 1));
        }
        let mut statement = match self.date {
            Some(date) => client.statement_of(&self.account, date).await?,
            None => {
                client
                    .statement(&self.account, self.since, self.until)
                    .await?
            }
        };
        let (opening, closing) = (statement.opening_balance, statement.closing.clone());
        let (first, last) = (
            balance_row("opening", self.since, opening),
            balance_row("closing", self.until, closing.balance),
        );
        let mut report = json!({
            "account": closing.id, "currency": closing.currency, "since": self.since, "until": self.until,
            "opening_balance": opening, "closing_balance": closing.balance, "as_of": closing.as_of,
        });
        if let Some(date) = self.date {
            report["date"] = json!(date);
        }
        let title = format!(
            "{:?} in minor units of {}, up to seqno {}",
            closing.id, closing.currency, closing.as_of
        );
        let saved = |mut report: Value, (path, others): (&Path, &str), count: usize| {
            (report["file"], report["count"]) = (json!(path.to_string_lossy()), count.into());
            let totals = format!("{count} movements from {opening} to {}", closing.balance);
            out.print(
                &report,
                format!("{title}: {totals}, saved as {}{others}.", path.display()),
            )
        };
        if let Some((path, date)) = self.camt053.as_ref().zip(self.date) {
            let (pages, count) =
                messages::save_pages(statement, date, self.page_size, path).await?;
            report["pages"] = pages.iter().map(|it| it.to_string_lossy()).collect();
            let others = format!(" and {} more", pages.len() - 1);
            return saved(
                report,
                (&pages[0], if pages.len() > 1 { &others } else { "" }),
                count,
            );
        }
        if let Some((path, until)) = self.camt053.as_ref().zip(self.until) {
            let count = messages::save_statement(statement, (self.since, until), path).await?;
            return saved(report, (path, ""), count);
        }
        let Some(path) = &self.csv else {
            // Only a whole statement that adds up is printed.
            let mut movements = Spool::new();
            while let Some(more) = statement.next().await? {
                movements.push(&more).context(UNSPOOLED)?;
            }
            let rows = [first]
                .into_iter()
                .chain(movements.iter().map(|it| movement_row(&it)))
                .chain([last]);
            let whole = Whole {
                totals: report,
                movements: &movements,
            };
            let table = streamed(HEADER, rows);
            out.print(&whole, format_args!("{title}\n\n{table}"))?;
            return movements.check().context(UNSPOOLED);
        };
        let unwritable = || format!("cannot write {}", path.display());
        let target = folder::destination(path)?;
        // Only a whole statement that adds up ever has the name.
        let draft = NamedTempFile::new_in(target.parent().unwrap_or(Path::new(".")));
        let (mut file, mut count) = (draft.and_then(csv_writer).with_context(unwritable)?, 0);
        file.write_record(HEADER)?;
        file.write_record(first)?;
        while let Some(movements) = statement.next().await? {
            count += movements.len();
            for movement in movements {
                file.write_record(movement_row(&inert(movement)))
                    .with_context(unwritable)?;
            }
        }
        file.write_record(last)?;
        let draft = file.into_inner().map_err(|error| error.into_error());
        draft
            .and_then(|draft| files::publish(draft, &target))
            .with_context(unwritable)?;
        saved(report, (path, ""), count)
    }
}

/// The service gives its time in refusing one that is still to come. Failing that, this
/// machine's will do: the service checks it like any other.
async fn service_time(client: &Client, account: &str) -> Result<Time, Error> {
    let never = AccountParameters {
        as_of: None,
        at: Some(Time::MAX),
    };
    let named = match client.account_then(account, &never).await {
        Err(Error::Refused { problem, .. }) => problem.now.map(|now| *now),
        Err(error) => return Err(error),
        Ok(_) => None,
    };
    Ok(named.unwrap_or_else(|| SystemTime::now().into()))
}

fn balance_row(entry: &str, time: Option<Time>, balance: i64) -> [String; 7] {
    [entry, "", &word(time), "", "", &word(balance), ""].map(String::from)
}

fn movement_row(movement: &Movement) -> [String; 7] {
    [
        "payment".into(),
        word(movement.seqno),
        word(movement.time),
        movement.counterparty.clone(),
        word(movement.amount),
        word(movement.balance),
        movement.reference.clone(),
    ]
}

fn inert(mut movement: Movement) -> Movement {
    make_inert(&mut movement.reference);
    make_inert(&mut movement.counterparty);
    movement
}
