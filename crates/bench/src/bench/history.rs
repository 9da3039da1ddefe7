//! `kedge bench history`: how soon a service that has just reopened is whole again.
//!
//! Each read is of another place in mid-history, so none finds what an earlier one fetched. The
//! client checks that a statement's movements lead from its opening balance to its closing one.

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use kedge_client::Client;
use kedge_client::wire::AccountParameters;
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use kedge_trust::{Seqno, Time};
use serde::Serialize;
use tokio::time::sleep;

use crate::synth::workload::account_id;

/// By their numbers in a synthetic history. All three open in its first block of accounts.
const ACCOUNTS: [(&str, u64); 3] = [("quiet", 900), ("busy", 13), ("busiest", 0)];
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// The operator's folder of a running service whose history `kedge synth` made
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// How many seconds of the ledger's time each statement covers
    #[arg(long, default_value_t = 5)]
    span: u32,
}

#[derive(Serialize)]
struct Figures {
    transactions: u64,
    accounts: Vec<AccountFigures>,
    /// From the start of this command until every replica said `history_complete`.
    verified_seconds: f64,
}

#[derive(Serialize)]
struct AccountFigures {
    account: &'static str,
    past_balance_seconds: f64,
    statement_seconds: f64,
    movements: usize,
}

impl Arguments {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (operator, began) = (Cluster::at(&self.dir)?.operator()?, Instant::now());
        let directory = operator.directory().await?;
        let read = async {
            let mut accounts = Vec::new();
            for (place, account) in (0..).zip(ACCOUNTS) {
                let places = [7, 8].map(|at| Seqno(directory.as_of.0 / 20 * (at + 2 * place)));
                accounts.push(self.time(&operator, account, places).await?);
            }
            anyhow::Ok(accounts)
        };
        let verify = async {
            for replica in &directory.replicas {
                while !(operator.status(&replica.url).await).is_ok_and(|it| it.history_complete) {
                    sleep(POLL_INTERVAL).await;
                }
            }
            Ok(began.elapsed().as_secs_f64())
        };
        let (accounts, verified_seconds) = tokio::try_join!(read, verify)?;
        let figures = Figures {
            transactions: directory.as_of.0,
            accounts,
            verified_seconds,
        };
        out.print(&figures, &figures)
    }

    async fn time(
        &self,
        client: &Client,
        (account, number): (&'static str, u64),
        [as_of, place]: [Seqno; 2],
    ) -> anyhow::Result<AccountFigures> {
        let (id, began) = (account_id(number), Instant::now());
        let when = AccountParameters {
            as_of: Some(as_of),
            at: None,
        };
        client.account_then(&id, &when).await?;
        let past_balance_seconds = began.elapsed().as_secs_f64();

        let since = client.transaction(place).await?.time;
        let since = since.context("mid-history has no times")?;
        let until = Time::from_millis(since.millis() + u64::from(self.span) * 1000);
        let (began, mut movements) = (Instant::now(), 0);
        let mut statement = client.statement(&id, Some(since), Some(until)).await?;
        while let Some(page) = statement.next().await? {
            movements += page.len();
        }
        Ok(AccountFigures {
            account,
            past_balance_seconds,
            statement_seconds: began.elapsed().as_secs_f64(),
            movements,
        })
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for figures in &self.accounts {
            writeln!(
                f,
                "{}: a past balance in {:.2} s, a statement of {} movements in {:.2} s",
                figures.account,
                figures.past_balance_seconds,
                figures.movements,
                figures.statement_seconds
            )?;
        }
        let (transactions, seconds) = (self.transactions, self.verified_seconds);
        write!(
            f,
            "{transactions} transactions verified after {seconds:.1} s"
        )
    }
}
