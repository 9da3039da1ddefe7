//! `kedge backup`: makes or refreshes a copy of a data directory, beside its running node.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use kedge_store::LocalDisk;
use kedge_trust::Code;

use super::{FOLDERS, check_data_directory, gauge, with_warnings};
use crate::admin::folder::{create_private, shut_others_out};
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The replica's data directory; its node may be running
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The backup: a new or empty folder, or an earlier backup of the same ledger
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        check_data_directory(&self.data)?;
        let _lock = lock(&self.to)?;
        self.check_apart()?;
        // `--to` may have been there, and open to all. It is not this command's to change.
        for folder in FOLDERS.map(|folder| self.to.join(folder)) {
            let shut = fs::create_dir_all(&folder).and_then(|()| shut_others_out(&folder));
            shut.with_context(|| format!("cannot use {}", folder.display()))?;
        }
        let (from, to) = (LocalDisk::new(&self.data), LocalDisk::new(&self.to));
        let progress = Arc::default();
        let backup = gauge::showing(&progress, || {
            kedge_restore::back_up(&from, &to, kedge_ids::is_sound_file, &progress)
        })?;
        let size = |bytes| ByteSize(bytes).display().si();
        let text = format!(
            "{} now reaches seqno {} in epoch {}, with {} snapshots. Copied {} files, {}. \
             Read back {} of the {} that it had.",
            self.to.display(),
            backup.seqno,
            backup.epoch,
            backup.snapshots,
            backup.files_copied,
            size(backup.bytes_copied),
            size(backup.bytes_rechecked),
            size(backup.bytes_kept)
        );
        out.print(&backup, with_warnings(&backup.warnings, text))
    }

    /// Refuses to write into a replica's own files, also by way of a link that an earlier copy left.
    fn check_apart(&self) -> anyhow::Result<()> {
        let refuse = |message: String| Refusal::new(Code::BackupRefused, message);
        for folder in [""].into_iter().chain(FOLDERS) {
            let (from, to) = (self.data.join(folder), self.to.join(folder));
            let real = fs::canonicalize(&to).ok();
            ensure!(
                real.is_none() || real != fs::canonicalize(&from).ok(),
                refuse(format!(
                    "{} is the same folder as {}, perhaps by a link; remove the link, or choose \
                     another folder",
                    to.display(),
                    from.display()
                ))
            );
        }
        let standing = self.to.join("standing");
        ensure!(
            !standing.exists(),
            refuse(format!(
                "{} shows that the folder is a replica's own data directory; choose another",
                standing.display()
            ))
        );
        Ok(())
    }
}

/// Takes the lock that a node takes, which keeps out both a node and a second backup.
fn lock(folder: &Path) -> anyhow::Result<File> {
    let cannot_use = || format!("cannot use {}", folder.display());
    create_private(folder).with_context(cannot_use)?;
    let lock = File::open(folder).with_context(cannot_use)?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::Error(error)) => Err(error).with_context(cannot_use),
        Err(TryLockError::WouldBlock) => {
            let message = format!(
                "a node or another backup is using {}; let it end, or choose another folder",
                folder.display()
            );
            Err(Refusal::new(Code::DataInUse, message).into())
        }
    }
}
