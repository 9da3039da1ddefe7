//! Accounts, transactions, and the proof of them.

use std::path::PathBuf;

use anyhow::Context;
use kedge_client::wire::{AccountResult, MAX_ITEMS, MAX_PAGE, Results};
use kedge_client::{Client, NewAccount};
use kedge_trust::{Anchor, Seqno};
use serde_json::json;

use super::connection::Connection;
use super::rows::{self, Row, minor_units};
use super::table::{layout, word};
use crate::admin::folder;
use crate::output::Output;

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
        accounts.iter().try_for_each(Row::check)?;
        let client = self.connection.client()?;
        let mut results = Vec::new();
        for part in accounts.chunks(MAX_ITEMS) {
            let opened = client.open_accounts(part).await.with_context(|| {
                format!(
                    "stopped after {} accounts; it is safe to run this again",
                    results.len()
                )
            });
            results.extend(opened?);
        }
        let rows = accounts.into_iter().zip(&results).map(|(account, result)| {
            let result = match result {
                AccountResult::Opened => "opened".into(),
                AccountResult::Exists => "exists".into(),
                AccountResult::Rejected { reason } => format!("rejected: {}", word(reason)),
            };
            [account.id, result]
        });
        let text = layout(["account", "result"], rows);
        out.print(&Results { results }, text)
    }
}

#[derive(clap::Args)]
pub struct Balance {
    /// The account's id
    id: String,
    #[command(flatten)]
    connection: Connection,
}

impl Balance {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let account = self.connection.client()?.account(&self.id).await?;
        let row = [
            account.id.clone(),
            account.bank.clone(),
            account.currency.clone(),
            word(account.balance),
            word(account.credit_limit),
            word(account.as_of),
        ];
        out.print(
            &account,
            layout(
                [
                    "account",
                    "bank",
                    "currency",
                    "balance",
                    "credit limit",
                    "as of",
                ],
                [row],
            ),
        )
    }
}

#[derive(clap::Args)]
pub struct Transactions {
    /// The first seqno to consider
    #[arg(long, default_value_t = 1)]
    from: u64,
    /// The most transactions to list
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=MAX_PAGE as i64))]
    limit: u16,
    #[command(flatten)]
    connection: Connection,
}

impl Transactions {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let client = self.connection.client()?;
        let limit = usize::from(self.limit);
        let mut page = client.transactions(Seqno(self.from), limit).await?;
        while let Some(next) = page.next.filter(|_| page.transactions.len() < limit) {
            let more = client
                .transactions(next, limit - page.transactions.len())
                .await?;
            page.transactions.extend(more.transactions);
            page.next = more.next;
        }
        let header = [
            "seqno",
            "kind",
            "from",
            "to",
            "amount",
            "currency",
            "status",
            "reason",
            "reference",
        ];
        let rows = page.transactions.iter().map(|transaction| {
            let fields = json!(transaction);
            header.map(|name| word(&fields[name]))
        });
        let more = page.next.map(|next| format!("\nGo on with --from {next}."));
        out.print(&page, layout(header, rows) + &more.unwrap_or_default())
    }
}

#[derive(clap::Args)]
pub struct Receipt {
    /// The transaction's seqno
    seqno: u64,
    /// The file to write [default: SEQNO.receipt, or SEQNO.chain]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Fetch instead the chain with which a receipt saved before a recovery verifies today
    #[arg(long)]
    chain: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Receipt {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let settings = self.connection.settings()?;
        let client = Client::new(settings.clone())?;
        let seqno = Seqno(self.seqno);
        let (kind, bytes) = if self.chain {
            ("chain", client.chain(seqno).await?)
        } else {
            let bytes = client.receipt(seqno).await?;
            let anchor = Anchor::from_pem(&folder::read(&settings.anchor)?)?;
            let receipt = kedge_trust::Receipt::from_bytes(&bytes)?;
            receipt.verify(&anchor, None)?;
            anyhow::ensure!(
                receipt.seqno() == seqno,
                "the node sent the receipt of {}",
                receipt.seqno()
            );
            ("receipt", bytes)
        };
        let file = self.out.unwrap_or_else(|| format!("{seqno}.{kind}").into());
        folder::replace(&file, &bytes)?;
        let text = format!(
            "Saved the {kind} of transaction {seqno} as {}.",
            file.display()
        );
        out.print(&json!({ "seqno": seqno, "file": file }), text)
    }
}
