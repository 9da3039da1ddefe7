//! Refuses to run a node under a disk that is not mounted.
//!
//! Without this: the data disk fails to mount at boot; the node finds an empty folder, and takes it
//! for a replaced disk; it copies the whole ledger onto the system's disk, until that is full.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::bail;
use kedge_trust::Code;
use tracing::warn;

use super::folder;
use crate::output::Refusal;

/// Beside the node's key: the mount point of `data`, if that has a disk of its own.
const NOTE: &str = "data-mount";

/// Refuses if the disk that `data` last lay on is not mounted, and otherwise notes today's.
pub fn check_mounted(data: &Path, key: &Path) -> anyhow::Result<()> {
    let note = key.with_file_name(NOTE);
    let noted = fs::read(&note).ok();
    let noted = (noted.as_deref()).map(|bytes| Path::new(std::ffi::OsStr::from_bytes(bytes)));
    // The folder itself may lie below the mount point, and so be missing.
    let Some(data) = data.ancestors().find_map(|path| path.canonicalize().ok()) else {
        return Ok(());
    };
    if let Some(noted) = noted
        && data.starts_with(noted)
        && !is_mount_point(noted)
    {
        let message = format!(
            "the node's data was on a disk at {}, and none is mounted there. Mount that disk, or \
             an empty one in its place. To keep the data without it, delete {}",
            noted.display(),
            note.display()
        );
        bail!(Refusal::new(Code::IoError, message));
    }
    let mount = data.ancestors().find(|path| is_mount_point(path));
    // A node whose keys are on the same disk cannot start without it anyway.
    let keys = key.canonicalize().unwrap_or_else(|_| PathBuf::from(key));
    if let Some(mount) = mount.filter(|&mount| !keys.starts_with(mount) && noted != Some(mount))
        && let Err(error) = folder::replace(&note, mount.as_os_str().as_bytes())
    {
        warn!("{error:#}; this node will not notice if its disk is not mounted");
    }
    Ok(())
}

fn is_mount_point(path: &Path) -> bool {
    let device = |path: &Path| fs::metadata(path).map(|found| found.dev()).ok();
    (path.parent()).is_some_and(|parent| device(parent) != device(path))
}
