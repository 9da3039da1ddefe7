//! Refuses to run a node under a disk that is not mounted.
//!
//! Without this: the data disk fails to mount at boot; the node finds an empty folder, and takes it
//! for a replaced disk; it copies the whole ledger onto the system's disk, until that is full.

use std::fs;
use std::io::{self, ErrorKind};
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
    let noted = if_present(fs::read(&note)).map_err(unreadable(&note))?;
    let noted = (noted.as_deref()).map(|bytes| Path::new(std::ffi::OsStr::from_bytes(bytes)));
    // The folder itself may lie below the mount point, and so be missing.
    let found = (data.ancestors()).find_map(|path| if_present(path.canonicalize()).transpose());
    let Some(data) = found.transpose().map_err(unreadable(data))? else {
        return Ok(());
    };
    let mut mounts = Vec::new();
    for path in data.ancestors() {
        if is_mount_point(path).map_err(unreadable(path))? {
            mounts.push(path);
        }
    }
    if let Some(noted) = noted
        && data.starts_with(noted)
        && !mounts.contains(&noted)
    {
        let message = format!(
            "the node's data was on a disk at {}, and none is mounted there. Mount that disk, or \
             an empty one in its place. To keep the data without it, delete {}",
            noted.display(),
            note.display()
        );
        bail!(Refusal::new(Code::IoError, message));
    }
    let mount = mounts.first().copied();
    // A node whose keys are on the same disk cannot start without it anyway.
    let keys = key.canonicalize().unwrap_or_else(|_| PathBuf::from(key));
    if let Some(mount) = mount.filter(|&mount| !keys.starts_with(mount) && noted != Some(mount))
        && let Err(error) = folder::replace(&note, mount.as_os_str().as_bytes())
    {
        warn!("{error:#}; this node will not notice if its disk is not mounted");
    }
    Ok(())
}

/// A failure to look is no answer: taken for a mount, it would be noted, and refuse every later start.
fn unreadable(path: &Path) -> impl Fn(io::Error) -> Refusal {
    move |error| {
        let message = format!(
            "cannot tell whether the node's disk is mounted, since {} cannot be read: {error}",
            path.display()
        );
        Refusal::new(Code::IoError, message)
    }
}

fn if_present<T>(found: io::Result<T>) -> io::Result<Option<T>> {
    match found {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

fn is_mount_point(path: &Path) -> io::Result<bool> {
    let Some(parent) = path.parent() else {
        return Ok(false);
    };
    Ok(fs::metadata(parent)?.dev() != fs::metadata(path)?.dev() || is_mount_root(path)?)
}

/// A bind mount can be on the same device as the folder above it.
#[cfg(target_os = "linux")]
fn is_mount_root(path: &Path) -> io::Result<bool> {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
    match statx(CWD, path, AtFlags::empty(), StatxFlags::empty()) {
        Err(rustix::io::Errno::NOSYS) => Ok(false),
        found => Ok(found?.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)),
    }
}

#[cfg(not(target_os = "linux"))]
fn is_mount_root(_: &Path) -> io::Result<bool> {
    Ok(false)
}
