//! `kedge decide`: confirms or refuses holds.

use std::path::PathBuf;

use anyhow::ensure;
use kedge_client::wire::{MAX_ITEMS, PaymentResult, PaymentStatus, Results};
use kedge_client::{Decision, PaymentId};
use kedge_trust::Code;
use serde::Serialize;

use super::connection::Connection;
use super::rows::{self, Cell, Row};
use super::table;
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("verdict").required(true)))]
pub struct Decide {
    /// The ids of the payments
    #[arg(value_name = "ID", required_unless_present = "file", requires = "bank")]
    ids: Vec<PaymentId>,
    /// The bank that sent them
    #[arg(long, value_name = "NAME")]
    bank: Option<String>,
    /// Settle them
    #[arg(long, group = "verdict")]
    confirm: bool,
    /// Release their amounts
    #[arg(long, group = "verdict")]
    refuse: bool,
    /// CSV with the header bank,id,confirm, or a .json array of the same
    #[arg(long, group = "verdict", conflicts_with_all = ["ids", "bank"])]
    file: Option<PathBuf>,
    /// They were answered `settled` before an accepted loss: settle them again, even if overdue
    #[arg(long, conflicts_with = "refuse")]
    was_settled: bool,
    /// End all of them as asked, or none
    #[arg(long)]
    atomic: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Row for Decision {
    const COLUMNS: &[(&str, Cell)] = &[
        ("bank", Cell::Text),
        ("id", Cell::Text),
        ("confirm", Cell::YesOrNo),
    ];
    const NEVER_CUT: &[&str] = &["bank", "id"];
}

#[derive(Serialize)]
struct Decided<'a> {
    bank: &'a str,
    confirm: bool,
    #[serde(flatten)]
    result: PaymentResult,
}

impl Decided<'_> {
    fn is_as_asked(&self) -> bool {
        match self.result.status {
            PaymentStatus::Settled => self.confirm,
            PaymentStatus::Released | PaymentStatus::Expired => !self.confirm,
            _ => false,
        }
    }
}

impl Decide {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let typed = |&id| Decision {
            bank: self.bank.clone().unwrap_or_default(),
            id,
            confirm: self.confirm,
            was_settled: false,
        };
        let mut decisions = match &self.file {
            Some(file) => rows::read(file)?,
            None => Vec::from_iter(self.ids.iter().map(typed)),
        };
        for decision in &mut decisions {
            decision.was_settled |= self.was_settled;
        }
        let count = decisions.len();
        ensure!(
            count <= MAX_ITEMS,
            "one run decides at most {MAX_ITEMS} holds, and this has {count}; split it"
        );
        let client = self.connection.client()?;
        let results = match self.atomic {
            true => client.decide_atomically(&decisions).await?,
            false => client.decide(&decisions).await?,
        };
        let results = Vec::from_iter(decisions.iter().zip(results).map(|(it, result)| Decided {
            bank: &it.bank,
            confirm: it.confirm,
            result,
        }));
        let columns = ["bank", "id", "status", "reason", "seqno", "time"];
        let text = table::fields(columns, &results);
        match results.iter().filter(|it| !it.is_as_asked()).count() {
            0 => out.print(&Results { results }, text),
            others => {
                let message = format!("{others} of {count} holds did not end as asked");
                let refusal = Refusal::new(Code::PaymentRejected, message);
                let text = format!("{text}\nerror ({}): {refusal}", refusal.code);
                out.print_failing(&Results { results }, text, refusal)
            }
        }
    }
}
