//! `kedge inspect`: a data directory's identities, snapshots and gaps, and what a recovery would do.

mod page;
mod timeline;
mod wording;

use std::path::PathBuf;

use anyhow::Context;
use kedge_restore::{Backup, Inspection, Options, Warning, inspect};
use kedge_store::FileSource;
use serde::Serialize;

use crate::client::table::{layout, printable};
use crate::offline::{Ledger, gauge};
use crate::output::Output;
use wording::Table;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a data directory's identities, snapshots and gaps, and the path a recovery would take
    Inspect(Arguments),
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: Ledger,
    /// Write one self-contained web page to FILE, or to standard output
    #[arg(long, value_name = "FILE")]
    html: Option<Option<PathBuf>>,
    /// Check only the newest N snapshots
    #[arg(long, value_name = "N")]
    newest: Option<usize>,
}

/// An inspection, with where and when it was made.
#[derive(Serialize)]
struct Record {
    sources: Vec<String>,
    inspected_at: String,
    #[serde(flatten)]
    found: Inspection,
    /// The recovery's, if it would go ahead.
    warnings: Vec<Warning>,
    #[serde(skip_serializing_if = "Option::is_none")]
    html: Option<String>,
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        let Self::Inspect(arguments) = self;
        let located = arguments.ledger.locate()?;
        let (sources, anchor) = (&located.sources, &located.anchor);
        let (options, newest) = (Options::default(), arguments.newest.unwrap_or(usize::MAX));
        let mut record = Record {
            sources: sources
                .sources
                .iter()
                .map(|source| FileSource::label(&**source))
                .collect(),
            inspected_at: chrono::Utc::now().format("%Y-%m-%dT%H:%M:%SZ").to_string(),
            found: gauge::showing(&options.progress, || {
                inspect(located.data(), sources, anchor, newest, &options)
            })?,
            warnings: located.warnings.clone(),
            html: None,
        };
        if let Some(report) = &mut record.found.recovery {
            // A recovery takes a copy that is not whole, but a drill does not pass it.
            let copy = (located.data()).map(|data| Backup::check_copy(data, sources, false));
            let refused = |why: kedge_restore::Error| Some(Warning::new(why.code(), why));
            (report.warnings).extend(copy.and_then(|it| it.unwrap_or_else(refused)));
            report.warnings.append(&mut record.warnings);
            record.warnings.clone_from(&report.warnings);
        }
        match arguments.html {
            Some(Some(path)) => {
                std::fs::write(&path, page::render(&record))
                    .with_context(|| format!("cannot write {}", path.display()))?;
                out.say(format_args!("Wrote {}.", path.display()));
            }
            Some(None) => record.html = Some(page::render(&record)),
            None => {}
        }
        out.print(
            &record,
            record.html.clone().unwrap_or_else(|| text(&record)),
        )
    }
}

/// The verdict comes last, where a terminal leaves it in view.
fn text(record: &Record) -> String {
    let found = &record.found;
    let facts = wording::facts(record)
        .into_iter()
        .map(|(name, value)| printable(&format!("{name}: {value}")));
    let outcome = [wording::headline(found).1]
        .into_iter()
        .chain(wording::recovery(found));
    let parts = [
        facts.collect::<Vec<_>>().join("\n"),
        section(wording::identities(found)),
        section(wording::snapshots(found)),
        section(wording::gaps(found)),
        outcome
            .map(|line| printable(&line))
            .collect::<Vec<_>>()
            .join("\n"),
    ];
    parts.join("\n\n")
}

fn section<const N: usize>(table: Table<N>) -> String {
    let title = format!("{}: {}", table.title, table.summary);
    if table.rows.is_empty() {
        return title;
    }
    format!(
        "{title}\n{}",
        layout(table.header, table.rows.into_iter().map(|(_, cells)| cells))
    )
}
