//! A disk for long work that nobody should have to wait for.

use std::{io, ops::Range};

use bytes::Bytes;

use super::{Disk, DiskFile};
use crate::source::FileSource;

/// The same files as `disk`'s, until `is_interrupted`. From then on no file is read or begun, so
/// work ends as after a failing disk, and may still clear up after itself.
pub struct InterruptibleDisk<'a, F> {
    pub disk: &'a dyn Disk,
    pub is_interrupted: F,
}

impl<F: Fn() -> bool> InterruptibleDisk<'_, F> {
    fn unless_interrupted(&self) -> io::Result<&dyn Disk> {
        match (self.is_interrupted)() {
            true => Err(io::Error::other("the work was called off")),
            false => Ok(self.disk),
        }
    }
}

impl<F: Fn() -> bool + Send + Sync> FileSource for InterruptibleDisk<'_, F> {
    fn label(&self) -> String {
        self.disk.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.unless_interrupted()?.list(folder)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.unless_interrupted()?.read(name, range)
    }
}

impl<F: Fn() -> bool + Send + Sync> Disk for InterruptibleDisk<'_, F> {
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.unless_interrupted()?.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.unless_interrupted()?.open(name)
    }

    fn rewrite(&self, name: &str) -> io::Result<()> {
        self.unless_interrupted()?.rewrite(name)
    }

    fn length(&self, name: &str) -> io::Result<u64> {
        self.disk.length(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.unless_interrupted()?.sync_folder(folder)
    }

    fn uncache(&self, name: &str) {
        self.disk.uncache(name);
    }

    fn sync_each(&self, files: Vec<Box<dyn DiskFile>>) -> Vec<io::Result<()>> {
        match (self.is_interrupted)() {
            true => Vec::from_iter(files.iter().map(|_| self.unless_interrupted().map(drop))),
            false => self.disk.sync_each(files),
        }
    }
}
