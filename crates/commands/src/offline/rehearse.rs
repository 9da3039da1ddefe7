//! `kedge rehearse`: a recovery's own restore, with nothing installed.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context;
use kedge_books::State;
use kedge_ids::{Files, first_unheld};
use kedge_protocol::Refusal;
use kedge_restore::{Backup, Finished, Options, Warning, drill};
use kedge_trust::Code;

use super::{Ledger, Located, gauge};
use crate::admin::folder::read_receipts;
use crate::client::rows::make_inert;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: Ledger,
    /// Try this snapshot; if it fails, replay in full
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
            let warning = check_ids(&located, &finished)?;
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

/// Where segments are missing, only the runs in `ids/` can tell a new payment id from a used one.
fn check_ids(located: &Located, finished: &Finished) -> anyhow::Result<Option<Warning>> {
    let has_gap = (finished.report.warnings.iter()).any(|it| it.code == Code::HistoryIncomplete);
    let (Some(data), Some(manifest), true) = (&located.data, finished.sealer.manifest(), has_gap)
    else {
        return Ok(None);
    };
    let files = Files {
        disk: data.clone(),
        others: located.sources.sources[1..].to_vec(),
    };
    let Some(unheld) = first_unheld(&files, manifest.ids(), &finished.cuts) else {
        return Ok(None);
    };
    let message = format!(
        "payment ids that were used up to seqno {} are in no segment, and in no sound file of ids/ ({}). \
         A service that is restored from this would take no new id but a UUIDv7. Refresh the backup, \
         copy it again, or name the archive",
        unheld.last, unheld.cause
    );
    for run in &unheld.runs {
        if Backup::was_given_run(&**data, run)? {
            anyhow::bail!(Refusal::new(Code::LedgerDamaged, message));
        }
    }
    Ok(Some(Warning::new(Code::HistoryIncomplete, message)))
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
