//! Where a synthetic history goes.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use kedge_books::Signer;
use kedge_commands::output::Refusal;
use kedge_restore::{Progress, Sources, own_log, write_sidecars};
use kedge_store::{
    Archive, Cut, Disk, FileSource, HighWaterMark, Index, LEDGER, LocalDisk, Log, OpenPart,
    Unsealed, write_atomic,
};
use kedge_trust::{Anchor, Code, Seqno};

use super::Settings;

const DATA: &str = "data";
const CERTIFICATE: &str = "service.pem";
const IDENTITIES: &str = "identities";

pub struct Target {
    dir: PathBuf,
    disk: Arc<LocalDisk>,
    archive: Option<Arc<Archive>>,
    keep_keys: bool,
}

impl Target {
    /// Refuses a place that holds a history already, so that nothing is ever overwritten.
    pub fn prepare(settings: &Settings) -> anyhow::Result<Self> {
        let taken = |place: String| {
            Refusal::new(
                Code::AlreadyInitialised,
                format!("{place}; choose another place, or remove what is there"),
            )
        };
        let dir = settings.dir.clone();
        if let Some(path) = [DATA, CERTIFICATE, IDENTITIES]
            .map(|name| dir.join(name))
            .iter()
            .find(|path| path.exists())
        {
            return Err(taken(format!("{} exists", path.display())).into());
        }
        let archive = settings
            .archive
            .as_deref()
            .map(Archive::open)
            .transpose()?
            .map(Arc::new);
        if let Some(archive) = &archive {
            let files = archive
                .list(LEDGER)
                .with_context(|| format!("cannot list the archive {}", archive.label()))?;
            if !files.is_empty() {
                return Err(
                    taken(format!("the archive {} holds a ledger", archive.label())).into(),
                );
            }
        }
        let folder = dir.join(if settings.keep_keys { IDENTITIES } else { DATA });
        fs::create_dir_all(&folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
        Ok(Self {
            disk: Arc::new(LocalDisk::owned(dir.join(DATA))),
            dir,
            archive,
            keep_keys: settings.keep_keys,
        })
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// Writes a sealed segment, and returns its size.
    pub fn write_sealed(&self, cut: Cut) -> anyhow::Result<u64> {
        let (name, bytes) = (cut.name().to_string(), cut.bytes());
        drop(cut);
        let size = bytes.len() as u64;
        match &self.archive {
            Some(archive) => archive
                .put(&name, bytes)
                .with_context(|| format!("cannot put {name} in {}", archive.label()))?,
            None => write_atomic(self.disk(), &name, &bytes)?,
        }
        Ok(size)
    }

    /// Writes the open segment, and returns its size.
    pub fn write_tail(&self, tail: &OpenPart) -> anyhow::Result<u64> {
        let mut log = Log::create(self.disk.clone(), tail.head().clone())?;
        let run = Unsealed {
            head: tail.head().clone(),
            entries: tail.entries_from(Index(0)).cloned().collect(),
        };
        log.append(&run.entries)?;
        log.sync()?;
        let has_opened = tail.last_id().is_some_and(|last| last.term.0 > 0);
        if let Some(archive) = self.archive.as_ref().filter(|_| has_opened) {
            archive.put(&run.name(), run.encode())?;
        }
        Ok(tail.body().end)
    }

    /// Saves an identity under its epoch and `suffix`, if keys are to be kept.
    pub fn keep_identity(
        &self,
        Signer { key, ledger, epoch }: &Signer,
        suffix: &str,
    ) -> anyhow::Result<()> {
        if !self.keep_keys {
            return Ok(());
        }
        for (ending, mode, text) in [
            ("key", 0o600, key.to_pem()),
            ("pem", 0o644, key.certificate(*ledger, *epoch)),
        ] {
            let path = self
                .dir
                .join(IDENTITIES)
                .join(format!("{:06}{suffix}.{ending}", epoch.0));
            let file = OpenOptions::new()
                .write(true)
                .create_new(true)
                .mode(mode)
                .open(&path);
            file.and_then(|mut file| file.write_all(text.as_bytes()))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    /// Writes the sidecars, the note of the ledger's reach, and last the certificate.
    pub fn finish(&self, anchor: &Anchor, seqno: Seqno) -> anyhow::Result<()> {
        HighWaterMark {
            identity: anchor.fingerprint(),
            seqno,
        }
        .write(self.disk())?;
        let mut sources = Sources::one(self.disk.clone());
        sources.sources.extend(
            self.archive
                .clone()
                .map(|archive| archive as Arc<dyn FileSource>),
        );
        let tail = own_log(self.disk(), anchor)?;
        // This saves the note of the tail, which reading the log has made.
        self.disk.sync_folder(LEDGER)?;
        let sidecars = write_sidecars(
            self.disk.clone(),
            &sources,
            anchor,
            &tail,
            &Progress::default(),
        )?;
        ensure!(
            sidecars.rejected.is_empty(),
            "snapshots just written do not verify: {:?}",
            sidecars.rejected
        );
        Ok(write_atomic(
            &LocalDisk::new(&self.dir),
            CERTIFICATE,
            anchor.pem().as_bytes(),
        )?)
    }
}
