//! Opening, changing and reading accounts.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use kedge_books::Change;
use kedge_client::wire::{
    Account, AccountChangeResult, AccountParameters, AccountResult, AccountsParameters, MAX_ITEMS,
    MAX_PAGE, Results, parse_time,
};
use kedge_client::{AccountChange, Client, Error, NewAccount};
use kedge_trust::{Code, Seqno, Time};
use serde::Serialize;

use super::changes::Changer;
use super::connection::Connection;
use super::rows::{self, Row, minor_units};
use super::table::{layout, word};
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct OpenAccounts {
    /// The ids of the accounts
    #[arg(value_name = "ID", required_unless_present = "file", requires_all = ["bank", "currency"])]
    ids: Vec<String>,
    /// The bank that owns them
    #[arg(long)]
    bank: Option<String>,
    #[arg(long)]
    currency: Option<String>,
    /// How far below zero a balance may go, in minor units
    #[arg(long, default_value_t = 0, value_parser = minor_units)]
    credit_limit: u64,
    /// CSV with the header id,bank,currency,credit_limit, or a .json array of the same
    #[arg(long, conflicts_with_all = ["ids", "bank", "currency", "credit_limit"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl OpenAccounts {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let account = |id| NewAccount {
            id,
            bank: self.bank.clone().unwrap_or_default(),
            currency: self.currency.clone().unwrap_or_default(),
            credit_limit: self.credit_limit,
        };
        let accounts: Vec<_> = match &self.file {
            Some(file) => rows::read(file)?,
            None => self.ids.into_iter().map(account).collect(),
        };
        let client = self.connection.client()?;
        let results = in_requests(&accounts, async |part| client.open_accounts(part).await).await?;
        let words = |result: &AccountResult| match result {
            AccountResult::Opened => Ok("opened"),
            AccountResult::Exists => Ok("exists"),
            AccountResult::Rejected { reason } => Err(word(reason)),
        };
        print_results(
            accounts.into_iter().map(|account| account.id),
            results,
            words,
            out,
        )
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct ChangeAccounts {
    /// The ids of the accounts
    #[arg(value_name = "ID", required_unless_present = "file")]
    ids: Vec<String>,
    /// How far below zero a balance may go from now on, in minor units
    #[arg(long, group = "change", value_parser = minor_units)]
    credit_limit: Option<u64>,
    /// Reject every payment from or to them
    #[arg(long, group = "change", conflicts_with = "unfreeze")]
    freeze: bool,
    /// Take payments from and to them again
    #[arg(long, group = "change")]
    unfreeze: bool,
    /// CSV with the header id,credit_limit,frozen, or a .json array of the same. What is empty stays
    #[arg(long, group = "change", conflicts_with_all = ["ids", "credit_limit", "freeze", "unfreeze"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    changer: Changer,
}

impl ChangeAccounts {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let change = |id| AccountChange {
            id,
            credit_limit: self.credit_limit,
            frozen: (self.freeze || self.unfreeze).then_some(self.freeze),
        };
        let changes: Vec<_> = match &self.file {
            Some(file) => rows::read(file)?,
            None => self.ids.into_iter().map(change).collect(),
        };
        if self.changer.only_plans() || self.changer.is_approved() {
            let as_of = planned_as_of(&self.changer).await?;
            let each = changes.into_iter().map(|change| planned(change, as_of));
            let plan = Result::<Vec<_>, _>::from_iter(each)?;
            let done = format!("Unfroze {} account(s).", plan.len());
            return self.changer.apply(&plan, &done, out).await;
        }
        let client = self.changer.connection.client()?;
        let results =
            in_requests(&changes, async |part| client.change_accounts(part).await).await?;
        let words = |result: &AccountChangeResult| match result {
            AccountChangeResult::Changed => Ok("changed"),
            AccountChangeResult::Unchanged => Ok("unchanged"),
            AccountChangeResult::Rejected { reason } => Err(word(reason)),
        };
        print_results(
            changes.into_iter().map(|change| change.id),
            results,
            words,
            out,
        )
    }
}

/// The operators' last request before a plan is, or was, made.
async fn planned_as_of(changer: &Changer) -> anyhow::Result<Option<u64>> {
    let Some((_, file)) = changer.approved()? else {
        let now = changer.connection.client()?.directory().await?;
        return Ok(Some(now.last_request));
    };
    Ok(match file.proposal.plan.changes() {
        Some([Change::Unfreeze { as_of, .. }, ..]) => *as_of,
        _ => None,
    })
}

/// `change` as a plan has it.
fn planned(change: AccountChange, as_of: Option<u64>) -> Result<Change, Refusal> {
    match (change.credit_limit, change.frozen) {
        (None, Some(false)) => Ok(Change::Unfreeze {
            account: change.id,
            as_of,
        }),
        _ => Err(Refusal::new(
            Code::BadRequest,
            format!(
                "a plan can only unfreeze accounts; make the change to {:?} without one",
                change.id
            ),
        )),
    }
}

/// Checks every row, then sends them in as many requests as they need.
async fn in_requests<T: Row, R>(
    rows: &[T],
    send: impl AsyncFn(&[T]) -> Result<Vec<R>, Error>,
) -> anyhow::Result<Vec<R>> {
    rows.iter().try_for_each(Row::check)?;
    let mut results = Vec::new();
    for part in rows.chunks(MAX_ITEMS) {
        let done = results.len();
        let stopped = || format!("stopped after {done} accounts; it is safe to run this again");
        let doubted = |error: Error| if done > 0 { error.in_doubt() } else { error };
        results.extend(send(part).await.map_err(doubted).with_context(stopped)?);
    }
    Ok(results)
}

/// Fails if `words` gives the reason for any rejection: a script would take a freeze with a typo in
/// its id for done.
fn print_results<R: Serialize>(
    ids: impl Iterator<Item = String>,
    results: Vec<R>,
    words: impl Fn(&R) -> Result<&'static str, String>,
    out: Output,
) -> anyhow::Result<()> {
    let cell = |result| words(result).map_or_else(|why| format!("rejected: {why}"), String::from);
    let rows = ids.zip(&results).map(|(id, result)| [id, cell(result)]);
    let text = layout(["account", "result"], rows);
    let rejected = results.iter().filter(|result| words(result).is_err());
    let (rejected, of) = (rejected.count(), results.len());
    if rejected == 0 {
        return out.print(&Results { results }, text);
    }
    let message = format!("{rejected} of {of} accounts were rejected; any others are done");
    let error = Refusal::new(Code::AccountRejected, message);
    let text = format!("{text}\nerror ({}): {error}", error.code);
    out.print_failing(&Results { results }, text, error)
}

/// How often `balance --wait` looks.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Past balances that are asked for at once.
const READS_AT_ONCE: usize = 4;

#[derive(clap::Args)]
struct When {
    /// As it stood just after this transaction
    #[arg(long, value_name = "SEQNO")]
    as_of: Option<u64>,
    /// As it stood at this time, or at the start of this day in UTC
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "as_of")]
    at: Option<Time>,
}

impl When {
    fn parameters(&self) -> AccountParameters {
        let (as_of, at) = (self.as_of.map(Seqno), self.at);
        AccountParameters { as_of, at }
    }
}

#[derive(clap::Args)]
pub struct Balance {
    /// The account's id
    id: String,
    #[command(flatten)]
    when: When,
    /// Fail if it can spend less than this: its balance and credit limit, less what it has on hold
    #[arg(long, value_name = "AMOUNT", value_parser = minor_units, conflicts_with_all = ["as_of", "at"])]
    low: Option<u64>,
    /// Watch the account until that is so
    #[arg(long, requires = "low")]
    wait: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Balance {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (client, when) = (self.connection.client()?, self.when.parameters());
        loop {
            let account = client.account_then(&self.id, &when).await?;
            let text = table([&account]);
            match spendable(&account).zip(self.low) {
                Some((funds, low)) if funds < low.into() => {
                    let message = format!("{:?} can spend {funds}, which is below {low}", self.id);
                    let error = Refusal::new(Code::FundsLow, message);
                    let text = format!("{text}\nerror ({}): {error}", error.code);
                    return out.print_failing(&account, text, error);
                }
                _ if self.wait => tokio::time::sleep(WATCH_INTERVAL).await,
                _ => return out.print(&account, text),
            }
        }
    }
}

/// `None` for the past, of which the holds are not known.
fn spendable(account: &Account) -> Option<i128> {
    let funds = i128::from(account.balance) + i128::from(account.credit_limit);
    Some((funds - i128::from(account.held?)).max(0) * i128::from(!account.frozen))
}

/// Those of `accounts` that were open `when`, as they stood.
async fn in_the_past(
    client: &Client,
    accounts: &[Account],
    when: &AccountParameters,
) -> Result<Vec<Account>, Error> {
    let read = async |account: &Account| match client.account_then(&account.id, when).await {
        Err(error) if error.code() == Code::NotFound => Ok(None),
        found => found.map(Some),
    };
    let reads = stream::iter(accounts).map(read).buffered(READS_AT_ONCE);
    Ok(reads
        .try_collect::<Vec<_>>()
        .await?
        .into_iter()
        .flatten()
        .collect())
}

#[derive(clap::Args)]
pub struct Accounts {
    /// List only ids above this one
    #[arg(long, value_name = "ID")]
    after: Option<String>,
    /// The most accounts to list
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=MAX_PAGE as i64))]
    limit: u16,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    connection: Connection,
}

impl Accounts {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let parameters = AccountsParameters {
            after: self.after,
            limit: Some(self.limit.into()),
        };
        let (client, when) = (self.connection.client()?, self.when.parameters());
        let mut list = client.accounts(&parameters).await?;
        if when != AccountParameters::default() {
            list.accounts = in_the_past(&client, &list.accounts, &when).await?;
        }
        let more = (list.next.as_ref()).map(|next| format!("\nGo on with --after {next:?}."));
        out.print(&list, table(&list.accounts) + &more.unwrap_or_default())
    }
}

fn table<'a>(accounts: impl IntoIterator<Item = &'a Account>) -> String {
    let header = [
        "account",
        "bank",
        "currency",
        "balance",
        "held",
        "credit limit",
        "as of",
        "frozen",
        "can spend",
    ];
    let row = |account: &Account| {
        [
            account.id.clone(),
            account.bank.clone(),
            account.currency.clone(),
            word(account.balance),
            word(account.held),
            word(account.credit_limit),
            word(account.as_of),
            if account.frozen { "yes" } else { "no" }.into(),
            spendable(account)
                .map(|it| it.to_string())
                .unwrap_or_default(),
        ]
    };
    layout(header, accounts.into_iter().map(row))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_list_that_stops_half_way_is_not_said_to_have_applied_nothing() {
        let row = r#"{"id": "A", "frozen": true}"#;
        let rows = vec![serde_json::from_str::<AccountChange>(row).unwrap(); MAX_ITEMS + 1];
        let send = async |part: &[AccountChange]| match part.len() {
            MAX_ITEMS => Ok(vec![(); MAX_ITEMS]),
            _ => Err(Error::Unavailable {
                last: "down".into(),
            }),
        };
        for (rows, code) in [
            (&rows[..], Code::OutcomeUnknown),
            (&rows[..1], Code::Unavailable),
        ] {
            let error = in_requests(rows, send).await.unwrap_err();
            assert_eq!(error.downcast_ref::<Error>().unwrap().code(), code);
        }
    }
}
