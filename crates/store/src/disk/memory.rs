//! A disk in memory that fails in every way that [`Disk`] allows, from a seed.

mod medium;

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use self::medium::{Inode, Medium};
use super::{Disk, DiskFile};
use crate::source::FileSource;

/// One process's handle on a fake disk. Clones share the handle.
///
/// [`Self::restart`] and [`Self::power_loss`] end that process: its handles fail from then on, so
/// that a thread that lingers cannot write behind its successor's back.
#[derive(Clone)]
pub struct MemoryDisk {
    device: Arc<Mutex<Device>>,
    boot: u64,
}

struct Device {
    medium: Medium,
    boot: u64,
    writes: u64,
    failure: Option<Failure>,
    capacity: u64,
}

/// The write, by its number, at which the disk fails.
#[derive(Clone, Copy)]
struct Failure {
    at: u64,
    lasts: bool,
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: Inode,
}

impl MemoryDisk {
    /// An empty disk. The seed decides what its crashes keep, and is its label.
    pub fn new(seed: u64) -> Self {
        Self::holding(Medium::new(seed))
    }

    fn holding(medium: Medium) -> Self {
        let device = Device {
            medium,
            boot: 0,
            writes: 0,
            failure: None,
            capacity: u64::MAX,
        };
        Self {
            device: Arc::new(Mutex::new(device)),
            boot: 0,
        }
    }

    /// Kills the process and returns its successor's handle. Unsynced writes stay, still unsynced.
    #[must_use]
    pub fn restart(&self) -> Self {
        let mut device = self.device.lock();
        device.boot += 1;
        device.failure = None;
        Self {
            device: self.device.clone(),
            boot: device.boot,
        }
    }

    /// Like [`Self::restart`], but unsynced writes are lost, kept or torn at random.
    #[must_use]
    pub fn power_loss(&self) -> Self {
        let successor = self.restart();
        self.device.lock().medium.lose_power();
        successor
    }

    /// Another disk that holds what this one shows now, all of it durable.
    #[must_use]
    pub fn backup(&self) -> Self {
        Self::holding(self.device.lock().medium.copy())
    }

    /// How many writes were attempted so far. Syncs, renames and removals count too.
    pub fn writes(&self) -> u64 {
        self.device.lock().writes
    }

    /// Lets `writes` more writes succeed and fails all later ones, until the next restart.
    pub fn fail_after(&self, writes: u64) {
        self.plan_failure(writes, true);
    }

    /// Lets `writes` more writes succeed and fails only the next.
    pub fn fail_once_after(&self, writes: u64) {
        self.plan_failure(writes, false);
    }

    fn plan_failure(&self, writes: u64, lasts: bool) {
        let mut device = self.device.lock();
        let at = device.writes + writes;
        device.failure = Some(Failure { at, lasts });
    }

    /// Whether the planned failure has struck.
    pub fn has_failed(&self) -> bool {
        let device = self.device.lock();
        device.failure.is_some_and(|plan| device.writes > plan.at)
    }

    /// The bytes that all files take.
    pub fn used(&self) -> u64 {
        self.device.lock().medium.used()
    }

    /// Makes appends fail once the files take this many bytes.
    pub fn set_capacity(&self, bytes: u64) {
        self.device.lock().capacity = bytes;
    }

    /// Flips one bit of a file, durably, as rot would.
    pub fn flip_bit(&self, name: &str, bit: u64) -> io::Result<()> {
        self.tamper(name, |bytes| bytes[(bit / 8) as usize] ^= 1 << (bit % 8))
    }

    /// Changes a file at will, durably, and without counting as a write.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        self.device.lock().medium.tamper(name, change)
    }

    fn reading(&self) -> io::Result<MutexGuard<'_, Device>> {
        let device = self.device.lock();
        if device.boot == self.boot {
            Ok(device)
        } else {
            Err(io::Error::other("this process has been killed"))
        }
    }

    fn writing(&self) -> io::Result<MutexGuard<'_, Device>> {
        let mut device = self.reading()?;
        let write = device.writes;
        device.writes += 1;
        match device.failure {
            Some(Failure { at, lasts }) if write == at || (lasts && write > at) => {
                Err(io::Error::other("the disk has failed"))
            }
            _ => Ok(device),
        }
    }

    fn file(&self, inode: Inode) -> Box<dyn DiskFile> {
        let disk = self.clone();
        Box::new(MemoryFile { disk, inode })
    }
}

impl FileSource for MemoryDisk {
    fn label(&self) -> String {
        format!("memory {}", self.device.lock().medium.seed)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        Ok(self.reading()?.medium.list(folder))
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        let device = self.reading()?;
        let bytes = device.medium.bytes(name)?;
        let start = (bytes.len() as u64).saturating_sub(count) as usize;
        Ok((Bytes::copy_from_slice(&bytes[start..]), bytes.len() as u64))
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let device = self.reading()?;
        let bytes = device.medium.bytes(name)?;
        let end = range.end.min(bytes.len() as u64);
        let range = range.start.min(end) as usize..end as usize;
        Ok(Bytes::copy_from_slice(&bytes[range]))
    }
}

impl Disk for MemoryDisk {
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.file(self.writing()?.medium.create(name)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.file(self.reading()?.medium.find(name)?))
    }

    fn rewrite(&self, name: &str) -> io::Result<()> {
        self.writing()?.medium.rewrite(name)
    }

    fn length(&self, name: &str) -> io::Result<u64> {
        Ok(self.reading()?.medium.bytes(name)?.len() as u64)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.writing()?.medium.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.writing()?.medium.remove(name)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.writing()?.medium.sync_folder(folder);
        Ok(())
    }
}

impl DiskFile for MemoryFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut device = self.disk.writing()?;
        let room = match device.capacity {
            u64::MAX => u64::MAX,
            capacity => capacity.saturating_sub(device.medium.used()),
        };
        let fits = room.min(bytes.len() as u64) as usize;
        device.medium.append(self.inode, &bytes[..fits]);
        if fits < bytes.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        let mut device = self.disk.writing()?;
        device.medium.truncate(self.inode, length as usize);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let synced = (self.disk.writing()).map(|mut device| device.medium.sync(self.inode));
        if synced.is_err() {
            self.disk.reading()?.medium.fail_sync(self.inode);
        }
        synced
    }
}
