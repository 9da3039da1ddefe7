//! Commands that work on files alone, with no running service.

pub mod gauge;
mod rehearse;
mod verify;

use std::fmt::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use kedge_restore::{Options, Sources, own_log};
use kedge_store::{Archive, LocalDisk, Tail};
use kedge_trust::Anchor;

use crate::admin::folder::anchor_in;
use crate::output::{Output, Refusal};

/// A restore waits for memory more than it computes. Further threads only add their heaps.
const MOST_THREADS: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Drill a recovery on one data directory, changing nothing there
    Rehearse(rehearse::Arguments),
    /// Write a fresh sidecar for every snapshot in a data directory
    Sidecars(Ledger),
    /// Verify a snapshot or a receipt, with no ledger
    Verify(verify::Arguments),
    /// Read and check every byte of a ledger from genesis, and every snapshot
    Audit(Ledger),
}

/// Where a ledger lies, and whose it must be.
#[derive(clap::Args)]
pub struct Ledger {
    /// The data directory
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The service's newest certificate
    #[arg(long, value_name = "PEM")]
    identity: PathBuf,
    /// The archive that holds what the directory lacks: a directory, or s3://BUCKET/PREFIX
    /// [default: the archive directory that its node last used]
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
}

struct Opened {
    disk: Arc<LocalDisk>,
    sources: Sources,
    anchor: Anchor,
    tail: Tail,
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        if std::env::var_os("RAYON_NUM_THREADS").is_none() {
            let threads = std::thread::available_parallelism()?
                .get()
                .min(MOST_THREADS);
            rayon::ThreadPoolBuilder::new()
                .num_threads(threads)
                .build_global()?;
        }
        match self {
            Self::Rehearse(arguments) => arguments.run(out),
            Self::Sidecars(ledger) => sidecars(&ledger, out),
            Self::Verify(arguments) => arguments.run(out),
            Self::Audit(ledger) => audit(&ledger, out),
        }
    }
}

impl Ledger {
    /// The data directory, all the sources with it first, and the anchor.
    pub fn locate(&self) -> anyhow::Result<(Arc<LocalDisk>, Sources, Anchor)> {
        let anchor = anchor_in(&self.identity)?;
        ensure!(
            self.data.is_dir(),
            "{} is not a directory; give --data a node's data directory",
            self.data.display()
        );
        let disk = Arc::new(LocalDisk::new(&self.data));
        let mut sources = Sources::one(disk.clone());
        if let Some(url) = &self.archive {
            let archive =
                Archive::open(url).with_context(|| format!("cannot use the archive {url}"))?;
            sources.sources.push(Arc::new(archive));
        } else if let Some(noted) = Archive::noted_in(&*disk).filter(|path| path.is_dir()) {
            tracing::info!(
                "reading what the directory lacks from its archive, {}",
                noted.display()
            );
            sources.sources.push(Arc::new(LocalDisk::new(noted)));
        }
        Ok((disk, sources, anchor))
    }

    fn open(&self) -> anyhow::Result<Opened> {
        let (disk, sources, anchor) = self.locate()?;
        let tail = own_log(&*disk, &anchor)?;
        Ok(Opened {
            disk,
            sources,
            anchor,
            tail,
        })
    }
}

fn sidecars(ledger: &Ledger, out: Output) -> anyhow::Result<()> {
    // Huge pages speed up a large state. With none to hold, they only cost each thread megabytes.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let Opened {
        disk,
        sources,
        anchor,
        tail,
    } = ledger.open()?;
    let progress = Arc::default();
    let done = gauge::showing(&progress, || {
        kedge_restore::write_sidecars(disk, &sources, &anchor, &tail, &progress)
    })?;
    let mut text = String::new();
    for rejected in &done.rejected {
        writeln!(text, "Skipped {rejected}")?;
    }
    write!(
        text,
        "Wrote {} sidecars that lead to identity {}.",
        done.written,
        anchor.fingerprint()
    )?;
    out.print(&done, text)
}

fn audit(ledger: &Ledger, out: Output) -> anyhow::Result<()> {
    let started = Instant::now();
    let Opened {
        sources,
        anchor,
        tail,
        ..
    } = ledger.open()?;
    let options = Options::default();
    let mut audit = gauge::showing(&options.progress, || {
        kedge_restore::audit(&sources, &anchor, &tail, &options)
    })?;
    audit.report.seconds = started.elapsed().as_secs_f64();
    let report = &audit.report;
    let sound = format!(
        "The ledger is sound from genesis to seqno {} in epoch {}, with state digest {}",
        report.seqno, report.epoch, report.state_digest
    );
    if let Some(newest) = report.rejected.first() {
        let count = report.rejected.len();
        let message = format!(
            "{sound}, but {count} of its snapshots do not verify, the newest being {newest}; run \
             `kedge sidecars` if a chain is at fault, and otherwise remove them"
        );
        return Err(Refusal::new(newest.code, message).into());
    }
    out.print(
        &audit,
        format!(
            "{sound}.\nAll {} snapshots verify.",
            audit.snapshots_verified
        ),
    )
}
