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
use kedge_store::LEDGER;
use kedge_trust::Code;
use tracing::warn;

use super::folder;
use crate::output::Refusal;

/// Beside the node's key: the mount point of `data`, if that has a disk of its own. Any bind
/// mounts below it follow, each after a zero byte.
const NOTE: &str = "data-mount";
/// Begins the note if that mount is on the same device as the folder above it.
const BOUND: &[u8] = b"bind:";

#[derive(Clone, Copy, PartialEq)]
struct Mount<'a> {
    path: &'a Path,
    is_device: bool,
}

impl<'a> Mount<'a> {
    fn decode(note: &'a [u8]) -> Self {
        let bound = note.strip_prefix(BOUND);
        Self {
            path: Path::new(std::ffi::OsStr::from_bytes(bound.unwrap_or(note))),
            is_device: bound.is_none(),
        }
    }

    fn encode(self) -> Vec<u8> {
        let kind = if self.is_device { &[] } else { BOUND };
        [kind, self.path.as_os_str().as_bytes()].concat()
    }

    fn at(path: &'a Path) -> io::Result<Option<Self>> {
        let Some(parent) = path.parent() else {
            return Ok(None);
        };
        let is_device = fs::metadata(parent)?.dev() != fs::metadata(path)?.dev();
        Ok((is_device || is_mount_root(path)?).then_some(Self { path, is_device }))
    }

    /// systemd binds a service's folder whether or not its disk is mounted, so a bare bind mount
    /// does not stand for a device.
    fn stands_for(self, noted: Self) -> bool {
        self.path == noted.path && (self.is_device || !noted.is_device)
    }
}

/// Refuses if the disk that `data` last lay on is not mounted, and otherwise notes today's.
pub fn check_mounted(data: &Path, key: &Path) -> anyhow::Result<()> {
    let note = key.with_file_name(NOTE);
    let noted = if_present(fs::read(&note)).map_err(unreadable(&note))?;
    let noted = noted.iter().flat_map(|note| note.split(|byte| *byte == 0));
    let noted = Vec::from_iter(noted.map(Mount::decode));
    // The folder itself may lie below the mount point, and so be missing.
    let found = (data.ancestors()).find_map(|path| if_present(path.canonicalize()).transpose());
    let Some(data) = found.transpose().map_err(unreadable(data))? else {
        return Ok(());
    };
    let mut mounts = Vec::new();
    for path in data.ancestors() {
        mounts.extend(Mount::at(path).map_err(unreadable(path))?);
    }
    // A bind mount below the disk may only have been systemd's, of the folder onto itself.
    let needed = noted.iter().take(if data.join(LEDGER).exists() {
        1
    } else {
        usize::MAX
    });
    let mut needed = needed.filter(|noted| data.starts_with(noted.path));
    if let Some(noted) = needed.find(|noted| !mounts.iter().any(|it| it.stands_for(**noted))) {
        let message = format!(
            "the node's data was on a disk at {}, and none is mounted there. Mount that disk, or \
             an empty one in its place. To keep the data without it, delete {}",
            noted.path.display(),
            note.display()
        );
        bail!(Refusal::new(Code::IoError, message));
    }
    // A node whose keys are on the same disk cannot start without it anyway.
    let keys = key.canonicalize().unwrap_or_else(|_| PathBuf::from(key));
    mounts.retain(|mount| !keys.starts_with(mount.path));
    let device = mounts.iter().position(|it| it.is_device).unwrap_or(0);
    let today = Vec::from_iter(mounts.into_iter().take(device + 1).rev());
    let encoded = Vec::from_iter(today.iter().map(|mount| mount.encode()));
    if !today.is_empty()
        && today != noted
        && let Err(error) = folder::replace(&note, encoded.join(&0))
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
