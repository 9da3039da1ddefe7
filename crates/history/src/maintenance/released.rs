//! A disk that maintenance can be made to let go of at once.
//!
//! A step may be stuck on the archive or a peer when a recovery fences the replica. It is abandoned,
//! and whatever it then tries to write fails.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kedge_store::{Disk, DiskFile, FileSource};
use parking_lot::RwLock;

pub(super) struct Releasable {
    disk: Arc<dyn Disk>,
    /// Held while a name changes.
    is_released: RwLock<bool>,
}

impl Releasable {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            is_released: RwLock::new(false),
        }
    }

    /// After this no file appears, moves or vanishes. One that is still being written keeps its
    /// temporary name.
    pub fn release(&self) {
        *self.is_released.write() = true;
    }

    pub fn is_released(&self) -> bool {
        *self.is_released.read()
    }

    fn change<T>(&self, change: impl FnOnce(&dyn Disk) -> io::Result<T>) -> io::Result<T> {
        let is_released = self.is_released.read();
        if *is_released {
            return Err(io::Error::other("the replica is stopping"));
        }
        change(&*self.disk)
    }
}

impl FileSource for Releasable {
    fn label(&self) -> String {
        self.disk.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.disk.list(folder)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.disk.read(name, range)
    }
}

impl Disk for Releasable {
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.change(|disk| disk.create(name))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.change(|disk| disk.open(name))
    }

    fn rewrite(&self, name: &str) -> io::Result<()> {
        self.change(|disk| disk.rewrite(name))
    }

    fn length(&self, name: &str) -> io::Result<u64> {
        self.disk.length(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(|disk| disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(|disk| disk.remove(name))
    }

    fn sync_each(&self, files: Vec<Box<dyn DiskFile>>) -> Vec<io::Result<()>> {
        self.disk.sync_each(files)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.disk.sync_folder(folder)
    }
}
