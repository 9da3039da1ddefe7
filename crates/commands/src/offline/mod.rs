//! Commands that work on files alone, with no running service.

mod audit;
mod backup;
pub mod gauge;
mod lost;
mod rehearse;
pub(crate) mod verify;

use std::fmt::Write;
use std::fs::DirEntry;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use kedge_restore::{Sources, Warning, furthest, own_log, unattended_lineage};
use kedge_store::{
    Archive, FileSource, HighWaterMark, LEDGER, LocalDisk, Marker, PIECES, SNAPSHOTS, SegmentName,
};
use kedge_trust::{Anchor, Code};

use crate::admin::certificate::opening_beside;
use crate::admin::folder::anchor_in;
use crate::client::table::printable;
use crate::output::Output;

/// A restore waits for memory more than it computes. Further threads only add their heaps.
const MOST_THREADS: usize = 16;
const FOLDERS: [&str; 3] = [LEDGER, SNAPSHOTS, PIECES];

#[derive(clap::Subcommand)]
pub enum Command {
    /// Drill a recovery on a data directory, an archive or both, changing nothing there
    Rehearse(rehearse::Arguments),
    /// Write a fresh sidecar for every snapshot in a data directory
    Sidecars(Ledger),
    /// Verify a snapshot or a receipt, with no ledger
    Verify(verify::Arguments),
    /// Read and check every file of a data directory, an archive or both
    Audit(audit::Arguments),
    /// Make or refresh a backup of a data directory, beside its running node
    Backup(backup::Arguments),
    /// List the transactions that a node held, and that a recovery went on without
    Lost(lost::Arguments),
}

/// Where a ledger lies, and whose it must be.
#[derive(clap::Args)]
pub struct Ledger {
    /// A data directory or a backup; without one, the archive alone is read
    #[arg(long, value_name = "DIR", required_unless_present = "archive")]
    data: Option<PathBuf>,
    /// The service's newest certificate
    #[arg(long, value_name = "PEM")]
    identity: PathBuf,
    /// The archive: a directory, or s3://BUCKET/PREFIX
    /// [default: the archive directory that the node of --data last used]
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
}

/// The places that the flags name.
pub struct Located {
    pub data: Option<Arc<LocalDisk>>,
    /// The data directory first, if there is one.
    pub sources: Sources,
    pub anchor: Anchor,
    pub warnings: Vec<Warning>,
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
            Self::Audit(arguments) => arguments.run(out),
            Self::Backup(arguments) => arguments.run(out),
            Self::Lost(arguments) => arguments.run(out),
        }
    }
}

impl Ledger {
    pub fn locate(&self) -> anyhow::Result<Located> {
        let mut located = self.open()?;
        let links = self.data.iter().flat_map(|path| links_in(path));
        located.warnings.splice(..0, links);
        Ok(located)
    }

    /// [`Self::locate`] without the search for links, which passes over every file's name.
    fn open(&self) -> anyhow::Result<Located> {
        let mut located = Located {
            anchor: anchor_in(&self.identity)?,
            data: (self.data.as_ref()).map(|data| Arc::new(LocalDisk::new(data))),
            sources: Sources::default(),
            warnings: Vec::new(),
        };
        let sources = &mut located.sources.sources;
        if let Some((path, disk)) = self.data.as_ref().zip(located.data.clone()) {
            check_data_directory(path)?;
            sources.push(disk);
        }
        let noted = located
            .data
            .as_ref()
            .and_then(|disk| Archive::noted_in(&**disk));
        match (&self.archive, noted) {
            (Some(url), _) => {
                let cannot_use = || format!("cannot use the archive {url}");
                let archive = Archive::open(url).with_context(cannot_use)?;
                if !archive.is_object_store() {
                    std::fs::read_dir(url).with_context(cannot_use)?;
                }
                sources.push(Arc::new(archive));
            }
            (None, Some(noted))
                if noted.join(Marker::FILE).exists() || noted.join(LEDGER).exists() =>
            {
                sources.push(Arc::new(LocalDisk::new(noted)))
            }
            (None, Some(noted)) => {
                let message = format!("the node's archive, {}, is not here", noted.display());
                located
                    .warnings
                    .push(Warning::new(Code::SourceUnread, message));
            }
            (None, None) => {}
        }
        let onward = unattended_lineage(&located.sources, &located.anchor, &[]);
        if let Some(newest) = onward.and_then(|it| it.claimed(&located.anchor).ok()) {
            let message = format!(
                "the files have the keepers' word that the service went on by itself to identity {}, \
                 so they are read under that one",
                newest.fingerprint()
            );
            (located.warnings).push(Warning::new(Code::StaleIdentity, message));
            located.anchor = newest;
        }
        // A backup from before the last recovery is of an identity that proves nothing any more.
        let (opening, newest) = (opening_beside(&self.identity), located.anchor.fingerprint());
        let reach = located
            .data()
            .and_then(|data| HighWaterMark::read(data).ok()?);
        let kept = SegmentName::list_open(&LocalDisk::new(&opening)).unwrap_or_default();
        let is_kept = kept.iter().any(|name| name.is_open_under(&newest));
        if is_kept && reach.is_some_and(|reach| reach.identity != newest) {
            let message = format!(
                "the data directory is from before identity {newest} opened, so {} is read too; it \
                 holds nothing that was acknowledged since",
                opening.display()
            );
            (located.warnings).push(Warning::new(Code::HistoryIncomplete, message));
            (located.sources.sources).push(Arc::new(LocalDisk::new(opening)));
        }
        Ok(located)
    }
}

impl Located {
    pub fn data(&self) -> Option<&dyn FileSource> {
        self.data.as_deref().map(|disk| disk as &dyn FileSource)
    }
}

fn check_data_directory(path: &Path) -> anyhow::Result<()> {
    ensure!(
        path.is_dir(),
        "{} is not a directory; give --data a node's data directory",
        path.display()
    );
    Ok(())
}

/// Names each link that leads out of a directory. A copy that kept a link did not copy what it leads
/// to, though it reads as if it had for as long as the original is there.
fn links_in(data: &Path) -> Vec<Warning> {
    let inside = data.canonicalize().unwrap_or_default();
    let leads_out = |path: &PathBuf| {
        path.is_symlink()
            && !path
                .canonicalize()
                .is_ok_and(|real| real.starts_with(&inside))
    };
    let describe = |folder: &str| {
        let folder = data.join(folder);
        let entries = folder.read_dir().into_iter().flatten().flatten();
        let is_link = |entry: &DirEntry| entry.file_type().is_ok_and(|kind| kind.is_symlink());
        let files = entries.filter(is_link).map(|entry| entry.path());
        let mut links = [folder].into_iter().chain(files).filter(leads_out);
        let link = links.next()?;
        let message = format!(
            "{} is a link to {}{}, so this directory does not hold those files itself",
            link.display(),
            link.read_link().ok()?.display(),
            match links.count() {
                0 => String::new(),
                others => format!(", as are {others} more in its folder"),
            }
        );
        Some(Warning::new(Code::LinkedFiles, message))
    };
    FOLDERS.into_iter().filter_map(describe).collect()
}

/// A result's text, after a line for each warning.
fn with_warnings(warnings: &[Warning], text: String) -> String {
    let lines = warnings
        .iter()
        .map(|warning| printable(&format!("Warning: {warning}")) + "\n");
    lines.chain([text]).collect()
}

fn sidecars(ledger: &Ledger, out: Output) -> anyhow::Result<()> {
    // Huge pages speed up a large state. With none to hold, they only cost each thread megabytes.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let Located {
        data,
        sources,
        anchor,
        ..
    } = ledger.open()?;
    let disk = data.context("sidecars are written to a data directory; name one with --data")?;
    let tail = match own_log(&*disk, &anchor) {
        // A backup from before the last recovery leads to the anchor only through the archive.
        Err(error) if error.code() == Code::UnknownIdentity => furthest(&sources, &anchor)?.tail,
        own => own?,
    };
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
