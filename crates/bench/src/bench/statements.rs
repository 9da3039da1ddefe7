//! `kedge bench statements`: past balances and first pages, for a busy and a dormant account.
//!
//! Each answer is checked: the balance before a page, plus the page, must be the balance after it.

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kedge_books::{Outcome, Transaction};
use kedge_client::Client;
use kedge_client::wire::{AccountParameters, Kinds, PageParameters};
use kedge_commands::admin::folder::{DATA, IDENTITY};
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use kedge_trust::Seqno;
use serde::Serialize;
use serde::de::IgnoredAny;
use tempfile::TempDir;

use super::reopen::Recipe;
use crate::synth::workload::account_id;

/// Of these accounts, which open early, the one with the fewest payments is the dormant one.
const QUIET_ACCOUNTS: std::ops::Range<u64> = 100..132;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder that `kedge synth` made, which stays unchanged [default: make one]
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    #[command(flatten)]
    recipe: Recipe,
    /// Reads of each kind, at random places in the ledger
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    samples: u32,
    /// Work in this folder [default: beside the history, or the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(Serialize)]
struct Figures {
    transactions: u64,
    /// From the service's opening until its index was whole.
    indexing_seconds: f64,
    accounts: Vec<AccountFigures>,
}

#[derive(Serialize)]
struct AccountFigures {
    account: &'static str,
    past_balance: Spread,
    first_page: Spread,
    mean_rows: usize,
}

#[derive(Serialize)]
struct Spread {
    median_ms: f64,
    worst_ms: f64,
}

impl Arguments {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let place = (self.dir.clone()).or_else(|| Some(self.history.as_ref()?.join("..")));
        let scratch = TempDir::with_prefix_in(
            "kedge-statements-",
            place.unwrap_or_else(std::env::temp_dir),
        )?;
        let history = (self.history.clone()).unwrap_or_else(|| scratch.path().join("history"));
        let cluster = Cluster::at(&scratch.path().join("cluster"))?;
        let run = async {
            if self.history.is_none() {
                out.say("Making a history.");
                self.recipe
                    .make(&history, crate::synth::workload::Ids::None)
                    .await?;
            }
            let up = cluster
                .command("up --replicas 1")?
                .with("--from", history.join(DATA));
            up.with("--identity", history.join(IDENTITY))
                .run::<IgnoredAny>()
                .await?;
            self.measure(&cluster, out).await
        };
        let figures = cluster.for_the_length_of(run).await?;
        out.print(&figures, &figures)
    }

    async fn measure(&self, cluster: &Cluster, out: Output) -> anyhow::Result<Figures> {
        let (operator, began) = (cluster.operator()?, Instant::now());
        let directory = operator.directory().await?;
        out.say("Waiting for the index.");
        // A reader who misses the index makes it urgent.
        operator.page(&of_account(&account_id(0))).await?;
        while !operator
            .status(&directory.replicas[0].url)
            .await
            .is_ok_and(|status| status.index_complete)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let indexing_seconds = began.elapsed().as_secs_f64();
        let mut quiet = Vec::new();
        for id in QUIET_ACCOUNTS.map(account_id) {
            let page = operator.page(&of_account(&id)).await?;
            quiet.push((
                std::cmp::Reverse(page.next.unwrap_or(directory.as_of)),
                page.transactions.len(),
                id,
            ));
        }
        let (.., dormant) = quiet
            .into_iter()
            .min()
            .context("there are quiet accounts")?;
        let mut accounts = Vec::new();
        for (account, id) in [("busy", account_id(0)), ("dormant", dormant)] {
            accounts.push(self.time(&operator, account, &id, directory.as_of).await?);
        }
        Ok(Figures {
            transactions: directory.as_of.0,
            indexing_seconds,
            accounts,
        })
    }

    async fn time(
        &self,
        client: &Client,
        account: &'static str,
        id: &str,
        end: Seqno,
    ) -> anyhow::Result<AccountFigures> {
        let balance = async |as_of: Option<Seqno>, at| {
            client
                .account_then(id, &AccountParameters { as_of, at })
                .await
        };
        let first = PageParameters {
            kinds: Some(Kinds::All),
            limit: Some(1),
            ..of_account(id)
        };
        let opened = client
            .page(&first)
            .await?
            .transactions
            .pop()
            .context("it is never opened")?
            .seqno;
        let (mut balances, mut pages, mut rows) = (Vec::new(), Vec::new(), 0);
        for _ in 0..self.samples {
            let [as_of, place] = [(); 2].map(|()| Seqno(rand::random_range(opened.0..=end.0)));
            let began = Instant::now();
            balance(Some(as_of), None).await?;
            balances.push(began.elapsed());

            let since = client.transaction(place).await?.time;
            let began = Instant::now();
            let page = client
                .page(&PageParameters {
                    since,
                    ..of_account(id)
                })
                .await?;
            pages.push(began.elapsed());
            rows += page.transactions.len();

            // An account that had no balance yet began with none.
            let before = match since {
                Some(_) => balance(None, since)
                    .await
                    .map_or(0, |account| account.balance),
                None => 0,
            };
            let after = balance(page.next.map(|next| Seqno(next.0 - 1)), None)
                .await?
                .balance;
            let moved: i64 = page.transactions.iter().map(|each| moved(each, id)).sum();
            ensure!(
                before + moved == after,
                "{id} had {before}, moved {moved}, and then had {after}"
            );
        }
        Ok(AccountFigures {
            account,
            past_balance: Spread::of(balances),
            first_page: Spread::of(pages),
            mean_rows: rows / self.samples as usize,
        })
    }
}

fn of_account(id: &str) -> PageParameters {
    PageParameters {
        account: Some(id.into()),
        ..PageParameters::default()
    }
}

fn moved(transaction: &Transaction, id: &str) -> i64 {
    let settled = transaction
        .payment()
        .filter(|payment| payment.outcome == Outcome::Settled);
    settled.map_or(0, |payment| {
        payment.amount.cast_signed() * if payment.to == id { 1 } else { -1 }
    })
}

impl Spread {
    fn of(mut times: Vec<Duration>) -> Self {
        times.sort();
        let ms = |place: usize| times[place].as_secs_f64() * 1000.0;
        Self {
            median_ms: ms(times.len() / 2),
            worst_ms: ms(times.len() - 1),
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} transactions, indexed in {:.1} s; median/worst ms:",
            self.transactions, self.indexing_seconds
        )?;
        for AccountFigures {
            account,
            past_balance: past,
            first_page: page,
            mean_rows,
        } in &self.accounts
        {
            writeln!(
                f,
                "{account}: a past balance {:.1}/{:.1}, a first page {:.1}/{:.1} with {mean_rows} rows",
                past.median_ms, past.worst_ms, page.median_ms, page.worst_ms
            )?;
        }
        Ok(())
    }
}
