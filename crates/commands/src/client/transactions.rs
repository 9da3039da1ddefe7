//! Reading transactions, and the proof of them.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use kedge_client::wire::{Kinds, MAX_PAGE, PageParameters, parse_time};
use kedge_client::{Client, Error, PaymentId};
use kedge_trust::{Code, Completeness, Hash, Seqno, Sidecar, Time, merkle};
use serde_json::json;

use super::connection::Connection;
use super::table::{fields, layout, word};
use crate::admin::folder;
use crate::output::Output;

/// No receipt or chain is longer.
const LONGEST_PROOF: u64 = 64 << 20;

#[derive(clap::Args)]
pub struct Transactions {
    /// The first seqno to consider [default: 1]
    #[arg(long)]
    from: Option<u64>,
    /// Go on from where an earlier list ended
    #[arg(long, conflicts_with = "from")]
    cursor: Option<String>,
    /// The most transactions to list
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=MAX_PAGE as i64))]
    limit: u16,
    /// Only those that name this account
    #[arg(long, value_name = "ID")]
    account: Option<String>,
    /// Only the payments with exactly this reference
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    reference: Option<String>,
    /// Only the payments and holds with this id, of any bank
    #[arg(long)]
    id: Option<PaymentId>,
    /// Only those from this time on, or from the start of this day in UTC
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Time>,
    /// Only those before this one
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Time>,
    /// `changes` are those to keys, nodes, settings and limits. With `all`, a bank also sees its own
    #[arg(long, value_parser = ["payments", "settled", "holds", "changes", "all"])]
    kinds: Option<String>,
    /// If there is none yet, wait this long for one
    #[arg(long, value_name = "SECONDS")]
    wait: Option<f64>,
    #[command(flatten)]
    connection: Connection,
}

impl Transactions {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (client, limit) = (self.connection.client()?, usize::from(self.limit));
        let mut which = PageParameters {
            id: self.id,
            reference: self.reference,
            from: self.from.map(Seqno),
            cursor: self.cursor,
            limit: Some(limit),
            account: self.account,
            since: self.since,
            until: self.until,
            kinds: self.kinds.map(|kinds| match kinds.as_str() {
                "all" => Kinds::All,
                "settled" => Kinds::Settled,
                "changes" => Kinds::Changes,
                "holds" => Kinds::Holds,
                _ => Kinds::Payments,
            }),
            wait: self.wait,
        };
        let mut page = client.page(&which).await?;
        while page.next.is_some() && page.transactions.len() < limit {
            which.go_on_from(page.cursor);
            (which.limit, which.wait) = (Some(limit - page.transactions.len()), None);
            let more = client.page(&which).await?;
            page.transactions.extend(more.transactions);
            (page.next, page.cursor) = (more.next, more.cursor);
        }
        for loss in &page.losses {
            out.say(format_args!(
                "Warning: the recovery that began epoch {} lost what came after seqno {}. Whatever \
                 you read beyond that before then is no longer in the ledger.",
                loss.epoch, loss.after
            ));
        }
        let more = page
            .next
            .map(|_| format!("\nGo on with --cursor {}", page.cursor));
        let table = match which.kinds {
            Some(Kinds::Changes) => fields(
                [
                    "seqno",
                    "time",
                    "by",
                    "id",
                    "credit_limit",
                    "frozen",
                    "change",
                ],
                &page.transactions,
            ),
            _ => table(&page.transactions),
        };
        out.print(&page, table + &more.unwrap_or_default())
    }
}

#[derive(clap::Args)]
pub struct Transaction {
    /// The transaction's seqno
    seqno: u64,
    #[command(flatten)]
    connection: Connection,
}

impl Transaction {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (client, seqno) = (self.connection.client()?, Seqno(self.seqno));
        let found = unless_lost(&client, seqno, client.transaction(seqno).await).await?;
        let fields = json!(found);
        let fields = fields.as_object().into_iter().flatten();
        let rows = fields.map(|(name, value)| [name.clone(), word(value)]);
        out.print(&found, layout(["field", "value"], rows))
    }
}

/// Says so if what is not found at `seqno` may have been there before an accepted loss.
async fn unless_lost<T>(
    client: &Client,
    seqno: Seqno,
    found: Result<T, Error>,
) -> anyhow::Result<T> {
    if !found
        .as_ref()
        .is_err_and(|error| error.code() == Code::NotFound)
    {
        return Ok(found?);
    }
    let recoveries = client.recoveries().await.unwrap_or_default();
    let loss = recoveries
        .iter()
        .rev()
        .find_map(|recovery| match recovery.completeness {
            Completeness::LossAccepted { after, .. } if after < seqno => {
                Some((recovery.epoch, after))
            }
            _ => None,
        });
    match loss {
        None => Ok(found?),
        Some((epoch, after)) => found.context(format!(
            "the recovery that began epoch {epoch} lost what came after seqno {after}. If you were \
             told of seqno {seqno} before then, that transaction is gone: keep its receipt as \
             evidence, and reconcile"
        )),
    }
}

pub(super) fn table(transactions: &[kedge_client::Transaction]) -> String {
    let header = [
        "seqno",
        "time",
        "kind",
        "from",
        "to",
        "amount",
        "currency",
        "status",
        "reason",
        "reference",
        "id",
        "bank",
        "expires",
    ];
    fields(header, transactions)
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
        let client = self.connection.client()?;
        let seqno = Seqno(self.seqno);
        let (kind, bytes) = if self.chain {
            (
                "chain",
                unless_lost(&client, seqno, client.chain(seqno).await).await?,
            )
        } else {
            let bytes = unless_lost(&client, seqno, client.receipt(seqno).await).await?;
            let receipt = kedge_trust::Receipt::from_bytes(&bytes)?;
            receipt.verify(&client.anchor(), None)?;
            crate::offline::verify::author_in(&receipt, &client.anchor(), None)?;
            anyhow::ensure!(
                receipt.seqno() == seqno,
                "the node sent the receipt of {}",
                receipt.seqno()
            );
            ("receipt", bytes)
        };
        let file = self.out.unwrap_or_else(|| format!("{seqno}.{kind}").into());
        if let Some(aside) = set_aside(&file, &bytes)? {
            out.say(format_args!(
                "Warning: {} was for another transaction {seqno}, which a recovery lost. It is kept \
                 as {}.",
                file.display(),
                aside.display()
            ));
        }
        folder::replace(&folder::destination(&file)?, &bytes)?;
        let text = format!(
            "Saved the {kind} of transaction {seqno} as {}.",
            file.display()
        );
        out.print(
            &json!({ "seqno": seqno, "file": file.to_string_lossy() }),
            text,
        )
    }
}

/// Renames `file` if it proves another transaction than `new` does, at the same seqno.
///
/// After a loss seqnos are used again. A bank saves each receipt under its seqno, and so replaces
/// its only proof of the payments that were lost.
fn set_aside(file: &Path, new: &[u8]) -> anyhow::Result<Option<PathBuf>> {
    let context = || format!("cannot keep what {} holds", file.display());
    let old = match std::fs::metadata(file) {
        Ok(found) if found.is_file() && found.len() <= LONGEST_PROOF => std::fs::read(file),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => return Ok(None),
    };
    match proved_by(&old.with_context(context)?).zip(proved_by(new)) {
        Some((old, new)) if old.0 == new.0 && old.1 != new.1 => {
            let aside = file.with_added_extension(format!("lost-{:.16}", old.1.to_string()));
            std::fs::rename(file, &aside).with_context(context)?;
            Ok(Some(aside))
        }
        _ => Ok(None),
    }
}

/// The seqno and the leaf's hash that a receipt or a chain is for.
fn proved_by(bytes: &[u8]) -> Option<(Seqno, Hash)> {
    match kedge_trust::Receipt::from_bytes(bytes) {
        Ok(receipt) => Some((receipt.seqno(), merkle::leaf_hash(receipt.leaf()))),
        Err(_) => (Sidecar::from_bytes(bytes).ok()).map(|chain| (chain.seqno, chain.leaf_hash)),
    }
}
