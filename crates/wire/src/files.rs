//! Small files outside the data directory: keys, certificates and settings.
//!
//! A write that returns is durable, and a crash leaves the old content or the new, never a mix.
//! A secret is never readable by anyone but its owner, even while it is being written.

use std::fs::{File, Permissions, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use tempfile::{NamedTempFile, PersistError};

/// The ending of a file that a crash left half written. Its name starts with that of its target.
pub const DRAFT: &str = ".new";
/// A lock is held for microseconds, or for the milliseconds of a sync.
const LOCK_POLLS: [Duration; 2] = [Duration::from_micros(100), Duration::from_millis(2)];

/// Who may read a file. Each is its mode.
#[derive(Clone, Copy)]
pub enum Readers {
    Owner = 0o600,
    Anyone = 0o644,
}

/// Locks `file` until it is closed. Its holder may have been paused, so after `patience` this fails
/// with [`io::ErrorKind::WouldBlock`].
pub fn lock_within(file: &File, patience: Duration) -> io::Result<()> {
    let began = Instant::now();
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if began.elapsed() < patience => {
                std::thread::sleep((began.elapsed() / 4).clamp(LOCK_POLLS[0], LOCK_POLLS[1]));
            }
            locked => return Ok(locked?),
        }
    }
}

/// Reads one byte more than `limit` at most, so that a parser sees an oversized file as one.
pub fn read_at_most(path: &Path, limit: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(limit as u64 + 1)
        .read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Writes a file in place of any other at `path`.
pub fn replace(path: &Path, contents: &[u8], readers: Readers) -> io::Result<()> {
    write(path, contents, readers, |draft| draft.persist(path))
}

/// Writes a file, and fails if there is one at `path` already.
pub fn create(path: &Path, contents: &[u8], readers: Readers) -> io::Result<()> {
    write(path, contents, readers, |draft| {
        draft.persist_noclobber(path)
    })
}

/// Overwrites a secret where it lies, in one write, with `note` and then zeros. Removing or
/// replacing its file would leave it on the device.
pub fn overwrite(path: &Path, note: &str) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let mut bytes = Vec::from(note);
    bytes.resize(note.len().max(file.metadata()?.len() as usize), 0);
    file.write_all(&bytes)?;
    file.sync_all()
}

/// Fails unless a small file could be written beside `path`. Leaves nothing behind.
pub fn check_writable(path: &Path) -> io::Result<()> {
    let mut folder = std::path::absolute(path)?;
    folder.pop();
    tempfile::tempfile_in(folder)?.write_all(&[0; 4096])
}

fn write(
    path: &Path,
    contents: &[u8],
    readers: Readers,
    name_it: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let mut folder = std::path::absolute(path)?;
    folder.pop();
    let mut prefix = path.file_name().unwrap_or_default().to_owned();
    prefix.push(".");
    let mut draft = tempfile::Builder::new()
        .prefix(&prefix)
        .suffix(DRAFT)
        .tempfile_in(&folder)?;
    draft.write_all(contents)?;
    (draft.as_file()).set_permissions(Permissions::from_mode(readers as u32))?;
    finish(draft, name_it)
}

/// [`replace`] for contents that are too long to hold, and were written to a draft beside `path`.
pub fn publish(draft: NamedTempFile, path: &Path) -> io::Result<()> {
    finish(draft, |draft| draft.persist(path))
}

fn finish(
    draft: NamedTempFile,
    name_it: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let mut folder = std::path::absolute(draft.path())?;
    folder.pop();
    draft.as_file().sync_all()?;
    name_it(draft)?;
    File::open(folder)?.sync_all()
}
