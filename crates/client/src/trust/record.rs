//! The newest checkpoint that any process in a folder was given, and whether it is known to be.
//!
//! It is one sector that is written in place, which takes microseconds, so it can be stored before
//! every reply. Unless it is marked as synced, it counts only until the machine restarts.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use kedge_trust::{Checkpoint, Fingerprint};
use serde::{Deserialize, Serialize};

const SECTOR: usize = 512;

/// Changes when the machine restarts. Where the system has no such id, each process has its own.
static BOOT: LazyLock<String> = LazyLock::new(|| {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id");
    id.map_or_else(|_| rand::random::<u64>().to_string(), |id| id.trim().into())
});

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    /// With `decisions`, whose replies may be delivered.
    pub(super) identity: Fingerprint,
    pub(super) decisions: u64,
    pub(super) checkpoint: Option<Checkpoint>,
    /// Set while a later checkpoint may have been given. A replica's reply to a request that was
    /// sent after this was read covers all of those, and so clears it.
    pub(super) doubt: Option<Doubt>,
    /// A program that stores no checkpoints here is given replies too. Nothing clears this.
    pub(super) shared: bool,
    /// Whether the disk is known to have all of this.
    pub(super) synced: bool,
    boot: String,
}

/// Tells one spell of doubt from the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Doubt(u32);

impl Doubt {
    pub(super) fn new() -> Self {
        Self(rand::random())
    }
}

impl Record {
    pub(super) fn in_doubt(identity: Fingerprint, decisions: u64) -> Self {
        Self {
            identity,
            decisions,
            checkpoint: None,
            doubt: Some(Doubt::new()),
            shared: false,
            synced: false,
            boot: BOOT.clone(),
        }
    }
}

pub(super) fn path_beside(state: &Path) -> PathBuf {
    state.with_added_extension("seen")
}

/// The open file. It is written only under its folder's lock.
pub(super) struct RecordFile {
    file: File,
    stored: Option<Record>,
}

impl RecordFile {
    pub(super) fn open(path: &Path, create: bool) -> io::Result<Self> {
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(create)
            .open(path)?;
        let mut opened = Self { file, stored: None };
        opened.reread()?;
        Ok(opened)
    }

    pub(super) fn reread(&mut self) -> io::Result<()> {
        let mut sector = [b' '; SECTOR];
        let length = self.file.read_at(&mut sector, 0)?;
        self.stored = serde_json::from_slice(&sector[..length]).ok();
        Ok(())
    }

    /// What it holds, in doubt if the machine may have lost a later write. `None` if it is damaged.
    pub(super) fn record(&self) -> Option<Record> {
        let mut record = self.stored.clone()?;
        if std::mem::replace(&mut record.boot, BOOT.clone()) != *BOOT && !record.synced {
            record.doubt = Some(Doubt::new());
        }
        Some(record)
    }

    /// What it holds, if that was written since the machine started.
    pub(super) fn into_current(self) -> Option<Record> {
        self.stored.filter(|record| record.boot == *BOOT)
    }

    /// A record that says it is synced, and the first after it that does not, must reach the disk.
    pub(super) fn write(&mut self, record: &Record) -> io::Result<()> {
        if self.stored.as_ref() == Some(record) {
            return Ok(());
        }
        let mut sector = serde_json::to_vec(record)?;
        sector.resize(SECTOR - 1, b' ');
        sector.push(b'\n');
        self.file.write_all_at(&sector, 0)?;
        let before = self.stored.replace(record.clone());
        match before.is_none_or(|before| before.synced || before.shared != record.shared) {
            false if !record.synced => Ok(()),
            _ => self.file.sync_data(),
        }
    }

    /// Whether another process has removed it, because it could not get the lock.
    pub(super) fn is_removed(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.nlink() == 0)
    }
}

/// Makes the checkpoint unknown, for good even if the machine then crashes.
pub(super) fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

/// Whether this user may not write it, and so may have left replies out of it.
pub(super) fn is_read_only(path: &Path) -> bool {
    use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
    let opened = RecordFile::open(path, true);
    opened.is_err_and(|error| matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem))
}
