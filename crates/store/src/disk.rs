//! The one way in which Kedge writes files.
//!
//! A file's bytes are durable after [`DiskFile::sync`], and its name after [`Disk::sync_folder`].
//! A rename is atomic. Nothing else is assumed, and in particular no order among unsynced changes.

mod interruptible;
mod local;
#[cfg(feature = "faults")]
mod memory;
mod throttled;

use std::{
    collections::BTreeSet,
    io,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;

pub use interruptible::InterruptibleDisk;
pub use local::LocalDisk;
#[cfg(feature = "faults")]
pub use memory::MemoryDisk;
pub use throttled::ThrottledDisk;

use crate::{
    error::{InFile, Result, if_present},
    ranges::RANGES,
    segment::ids::IDS,
    source::{self, FileSource, LEDGER, PIECES, SET_ASIDE, SNAPSHOTS},
};

/// The ending of a file that is still being written.
const PARTIAL: &str = ".partial";

/// The partial files that this process is writing. A node clears away the others whenever it loads
/// its ledger, and another of its tasks may be writing a note just then.
static BEING_WRITTEN: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// A data directory that can be written.
pub trait Disk: FileSource {
    /// Creates an empty file in place of any other of that name, and its folder if need be.
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;

    /// Opens an existing file for appending. It must keep its name while it is written.
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;

    /// Writes a file's bytes over themselves, so that its next sync covers all of them, even those
    /// that a failed sync left in memory only. A crash meanwhile harms no byte that was durable.
    fn rewrite(&self, name: &str) -> io::Result<()>;

    /// The file's length.
    fn length(&self, name: &str) -> io::Result<u64>;

    /// Atomically moves a file, replacing any file at `to` and creating its folder if need be.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes durable what a file holds so far, while another handle may go on appending to it.
    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.open(name)?.sync()
    }

    /// Makes the names in `folder` durable. The top folder is `""`.
    fn sync_folder(&self, folder: &str) -> io::Result<()>;

    /// Hints that a file will not be read soon, so that it need not take up memory. Bytes that have
    /// yet to be written start on their way, and are let go at the next hint.
    fn uncache(&self, _name: &str) {}

    /// Syncs each of a few files, with a result for each. A disk may do them all at once.
    fn sync_each(&self, files: Vec<Box<dyn DiskFile>>) -> Vec<io::Result<()>> {
        files.into_iter().map(|mut file| file.sync()).collect()
    }
}

/// A file that is open for appending.
pub trait DiskFile: Send {
    /// Writes at the end. After an error, any prefix of `bytes` may have been written.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file to `length`, where later appends continue.
    fn truncate(&mut self, length: u64) -> io::Result<()>;

    /// Makes the file's bytes and length durable.
    fn sync(&mut self) -> io::Result<()>;

    /// Fails if a restart would not find what was written: the file was deleted, replaced or cut
    /// by somebody else. So does [`Self::sync`].
    fn check_in_place(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Whether somebody else was seen to touch the file since the last call.
    fn was_touched(&mut self) -> bool {
        false
    }
}

/// Durably replaces the file `name`. After a crash it holds the old bytes or the new, never a mix.
pub fn write_atomic(disk: &dyn Disk, name: &str, bytes: &[u8]) -> Result<()> {
    place(disk, &[(name.to_owned(), bytes)])?;
    sync_folder(disk, source::split(name).0)
}

/// Fails if the disk is full, or cannot be written where the notes or the ledger lie. Leaves no file.
pub fn check_writable(disk: &dyn Disk) -> io::Result<()> {
    ["", LEDGER].into_iter().try_for_each(|folder| {
        let name = partial_name(&source::join(folder, "probe"));
        let written = disk
            .create(&name)
            .and_then(|mut file| file.append(&[0; 16 << 10]));
        // If this fails, the next start removes it.
        let _ = disk.remove(&name);
        written
    })
}

/// Syncs a small file, for a caller that times the disk. Leaves no file.
pub fn try_a_sync(disk: &dyn Disk) -> io::Result<()> {
    let name = partial_name("timing");
    let synced = (disk.create(&name)).and_then(|mut file| file.append(&[0]).and(file.sync()));
    // If this fails, the next start removes it.
    let _ = disk.remove(&name);
    synced
}

/// [`write_atomic`] for several files of one folder, which wait for the disk together.
pub fn write_all_atomic(disk: &dyn Disk, files: &[(String, impl AsRef<[u8]>)]) -> Result<()> {
    place(disk, files)?;
    (files.iter().take(1)).try_for_each(|(name, _)| sync_folder(disk, source::split(name).0))
}

/// [`write_atomic`] for several files, without the sync of their folder.
pub(crate) fn place(disk: &dyn Disk, files: &[(String, impl AsRef<[u8]>)]) -> Result<()> {
    let partials: Vec<_> = files.iter().map(|(name, _)| partial_name(name)).collect();
    BEING_WRITTEN.lock().extend(partials.iter().cloned());
    let placed = write_and_rename(disk, files, &partials);
    partials
        .iter()
        .for_each(|name| _ = BEING_WRITTEN.lock().remove(name));
    if placed.is_err() {
        // Gives a full disk its space back. If this fails too, the next start removes them.
        partials.iter().for_each(|name| drop(disk.remove(name)));
    }
    placed
}

fn write_and_rename(
    disk: &dyn Disk,
    files: &[(String, impl AsRef<[u8]>)],
    partials: &[String],
) -> Result<()> {
    let mut written = Vec::new();
    for ((name, bytes), partial) in files.iter().zip(partials) {
        let mut file = disk.create(partial).in_file(name)?;
        file.append(bytes.as_ref()).in_file(name)?;
        written.push(file);
    }
    let synced = disk.sync_each(written);
    for (((name, _), partial), synced) in files.iter().zip(partials).zip(synced) {
        synced.in_file(name)?;
        disk.rename(partial, name).in_file(name)?;
    }
    Ok(())
}

pub(crate) fn sync_folder(disk: &dyn Disk, folder: &str) -> Result<()> {
    disk.sync_folder(folder).in_file(folder)
}

pub(crate) fn exists(disk: &dyn Disk, name: &str) -> Result<bool> {
    Ok(if_present(disk.length(name).in_file(name))?.is_some())
}

/// A hidden name beside `name`, since another folder may lie on another file system. No two
/// writers get the same one, though machines or containers that share an archive have the same
/// process ids.
pub(crate) fn partial_name(name: &str) -> String {
    static WRITES: AtomicU64 = AtomicU64::new(0);
    static PROCESS: LazyLock<u64> = LazyLock::new(rand::random);
    let (folder, file) = source::split(name);
    let (process, write) = (*PROCESS, WRITES.fetch_add(1, Ordering::Relaxed));
    source::join(folder, &format!(".{file}.{process:016x}-{write}{PARTIAL}"))
}

/// Removes what crashes left of unfinished [`write_atomic`] calls.
pub fn remove_partial_files(disk: &dyn Disk) -> Result<()> {
    let mut names = disk.list_unsealed().in_file(LEDGER)?;
    for folder in ["", SNAPSHOTS, PIECES, SET_ASIDE, RANGES, IDS] {
        let files = disk.list(folder).in_file(folder)?;
        names.extend(files.into_iter().map(|(name, _)| name));
    }
    for name in names.iter().filter(|name| name.ends_with(PARTIAL)) {
        if !BEING_WRITTEN.lock().contains(name) {
            if_present(disk.remove(name).in_file(name))?;
        }
    }
    Ok(())
}
