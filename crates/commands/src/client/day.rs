//! `kedge day`: the business date, its end, and its closings.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use kedge_books::{Change, ClosedDay, Date, DayRule, Position};
use kedge_client::Client;
use kedge_client::wire::BusinessDay;
use kedge_node::config::TimeOfDay;
use kedge_trust::Time;

use super::changes::Changer;
use super::connection::Connection;
use super::rows::{csv_writer, make_inert};
use super::table::layout;
use crate::admin::folder;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A bare time of day that lies further beyond the scheduled end is more likely meant to be before it.
const NEAR_MILLIS: u64 = 12 * 3600 * 1000;
const HEADER: [&str; 9] = [
    "date", "bank", "currency", "with", "opening", "paid", "received", "held", "closing",
];

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Day {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Close the business date now, which moves the date ahead for good (operator)
    Close {
        /// The date to close, so that repeating the command closes no other [default: the business date]
        date: Option<Date>,
        #[command(flatten)]
        changer: Changer,
    },
    /// Put the end of the business date off, by a day at most; it needs no approvals (operator)
    Postpone {
        /// A time of day in the service's zone, such as 19:30, or one such as 2027-01-31T18:30:00Z
        #[arg(long, value_name = "TIME", value_parser = until)]
        until: Until,
        #[command(flatten)]
        changer: Changer,
    },
    /// Show a closed date's positions, and each bank's totals with each other bank
    Report(Report),
}

#[derive(Clone, Copy)]
enum Until {
    Local(TimeOfDay),
    Exactly(Time),
}

fn until(text: &str) -> Result<Until, &'static str> {
    (text.parse().map(Until::Local))
        .or_else(|_| text.parse().map(Until::Exactly))
        .map_err(|_| "write it as 19:30, or as 2027-01-31T18:30:00Z")
}

#[derive(clap::Args)]
struct Report {
    /// The business date, such as 2027-01-31
    date: Date,
    /// Also write the table to this file, as CSV
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// Also save the report with its receipts, for `kedge verify`
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl Day {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        match self.command {
            None => {
                let today = self.connection.client()?.day().await?;
                out.print(&today, in_words(today))
            }
            Some(Command::Close { date, changer }) => close(date, &changer, out).await,
            Some(Command::Postpone { until, changer }) => postpone(until, &changer, out).await,
            Some(Command::Report(report)) => report.run(out).await,
        }
    }
}

fn in_words(BusinessDay { date, ends }: BusinessDay) -> String {
    format!("The business date is {date}. It ends at {ends}.")
}

async fn close(date: Option<Date>, changer: &Changer, out: Output) -> anyhow::Result<()> {
    let client = changer.connection.client()?;
    let open = client.day().await?.date;
    let date = date.unwrap_or(open);
    if date < open {
        // It is a repeat only if that date has a closing.
        client.closing(date).await?;
    }
    let changes = [Change::CloseDay { date }];
    if changer.only_plans() {
        return changer.apply(&changes, "", out).await;
    }
    changer.make(&changes).await?;
    let today = after(&client, date).await;
    let today =
        today.with_context(|| format!("{date} is closing; `kedge day` shows when it has"))?;
    let closed = serde_json::json!({ "closed": date, "date": today.date, "ends": today.ends });
    out.print(
        &closed,
        format_args!("{date} has closed. {}", in_words(today)),
    )
}

/// The closing begins the block after the change.
async fn after(client: &Client, closed: Date) -> Result<BusinessDay, kedge_client::Error> {
    loop {
        match client.day().await? {
            today if today.date > closed => return Ok(today),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

async fn postpone(until: Until, changer: &Changer, out: Output) -> anyhow::Result<()> {
    let client = changer.connection.client()?;
    let date = client.day().await?.date;
    let until = match until {
        Until::Exactly(time) => time,
        Until::Local(time) => {
            let rule = client.directory().await?.day_rule.unwrap_or_default();
            next_after_the_end(rule, date, time)?
        }
    };
    let done = in_words(BusinessDay { date, ends: until });
    (changer.apply(&[Change::PostponeDay { date, until }], &done, out)).await
}

/// When the zone's clock first reads `time` after the scheduled end of `date`.
///
/// An operator gives the usual end, to take a postponement back. That would mean tomorrow's, and only
/// approvals could bring the closing on again.
fn next_after_the_end(rule: DayRule, date: Date, time: TimeOfDay) -> anyhow::Result<Time> {
    let scheduled = rule.end_of(date);
    let later = DayRule {
        minute: time.0,
        ..rule.clone()
    };
    let until = later.end_of(later.date_at(scheduled));
    ensure!(
        until.millis().saturating_sub(scheduled.millis()) <= NEAR_MILLIS,
        "{date} is scheduled to end at {rule}, so {time} would put it off by over 12 hours. If you \
         mean that, give --until {until}. To end it sooner, use `kedge day close`"
    );
    Ok(until)
}

impl Report {
    async fn run(self, out: Output) -> anyhow::Result<()> {
        let client = self.connection.client()?;
        let day = match &self.out {
            Some(path) => {
                let proven = client.proven_closing(self.date).await?;
                let day = proven.clone().verify(&client.anchor())?;
                save(path, serde_json::to_vec(&proven)?)?;
                day
            }
            None => client.closing(self.date).await?,
        };
        if let Some(path) = &self.csv {
            let mut file = csv_writer(Vec::new())?;
            file.write_record(HEADER)?;
            for mut row in rows(&day) {
                row[1..4].iter_mut().for_each(make_inert);
                file.write_record(row)?;
            }
            save(path, file.into_inner()?)?;
        }
        out.print(&day, table(&day))
    }
}

fn save(path: &Path, bytes: Vec<u8>) -> anyhow::Result<()> {
    folder::replace(&folder::destination(path)?, bytes)
}

pub fn table(day: &ClosedDay) -> String {
    let ClosedDay {
        date, first, last, ..
    } = day;
    let title = format!(
        "The business date {date} has the seqnos {first} to {last}. Amounts are in minor units."
    );
    format!("{title}\n\n{}", layout(HEADER, rows(day)))
}

/// One for each position, and under it one for each bank that it dealt `with`.
fn rows(day: &ClosedDay) -> impl Iterator<Item = [String; 9]> {
    day.positions.iter().flat_map(move |it| {
        let Position {
            bank,
            currency,
            opening,
            paid,
            received,
            held,
            closing,
            with,
        } = it;
        let whole: [&dyn ToString; 9] = [
            &day.date, bank, currency, &"", opening, paid, received, held, closing,
        ];
        let shares = with.iter().map(move |it| {
            let share: [&dyn ToString; 9] = [
                &day.date,
                bank,
                currency,
                &it.bank,
                &"",
                &it.paid,
                &it.received,
                &"",
                &"",
            ];
            share.map(ToString::to_string)
        });
        [whole.map(ToString::to_string)].into_iter().chain(shares)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bare_time_is_never_taken_for_most_of_a_day_later() {
        let until = |time: &str| {
            let rule = DayRule {
                minute: 18 * 60,
                ..DayRule::default()
            };
            let until =
                next_after_the_end(rule, "2027-01-31".parse().unwrap(), time.parse().unwrap());
            until.ok().map(|it| it.to_string())
        };
        assert_eq!(until("19:30").unwrap(), "2027-01-31T19:30:00.000Z");
        assert_eq!(until("01:00").unwrap(), "2027-02-01T01:00:00.000Z");
        assert_eq!([until("18:00"), until("17:30")], [None, None]);
    }
}
