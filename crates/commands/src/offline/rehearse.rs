//! `kedge rehearse`: a recovery's own restore, with nothing installed.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context;
use kedge_books::State;
use kedge_restore::{Backup, Options, drill};

use super::{Ledger, gauge};
use crate::admin::folder::read_receipts;
use crate::client::rows::make_inert;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: Ledger,
    /// Try only this snapshot; if it fails, replay in full
    #[arg(long, value_name = "FILE")]
    snapshot: Option<PathBuf>,
    /// Use no snapshot or delta: hash and execute every transaction from genesis
    #[arg(long)]
    full_replay: bool,
    /// Refuse unless the ledger holds the transactions of these receipts
    #[arg(long, value_name = "FILE", num_args = 1..)]
    receipts: Vec<PathBuf>,
    /// Write every account's balance to this CSV file
    #[arg(long, value_name = "FILE")]
    balances: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        let started = Instant::now();
        let options = Options {
            snapshot: self.snapshot,
            full_replay: self.full_replay,
            receipts: read_receipts(&self.receipts)?,
            ..Options::default()
        };
        let located = self.ledger.locate()?;
        let work = || drill(located.data(), &located.sources, &located.anchor, &options);
        let mut finished = gauge::showing(&options.progress, work)?;
        if let Some(data) = located.data() {
            let warning = Backup::check_copy(data, &located.sources, options.full_replay)?;
            finished.report.warnings.extend(warning);
        }
        finished.report.warnings.extend(located.warnings);
        finished.report.seconds = started.elapsed().as_secs_f64();
        if let Some(path) = &self.balances {
            write_balances(path, finished.executor.state())
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        out.print(&finished.report, &finished.report)
    }
}

fn write_balances(path: &Path, state: &State) -> csv::Result<()> {
    let mut csv = csv::Writer::from_path(path)?;
    csv.write_record(["account", "balance"])?;
    state.balances().try_for_each(|(id, balance)| {
        let mut id = id.into_owned();
        make_inert(&mut id);
        csv.serialize((id, balance))
    })?;
    Ok(csv.flush()?)
}
