//! A disk for bulk writes that run beside a log.
//!
//! A log's sync waits for whatever the device was given before it. So each small step is synced
//! before the next is written, and the log never waits for more than one. Steps grow while the
//! disk is quick and shrink when it is busy, so they take what it has to spare.

use std::{
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;

use super::{Disk, DiskFile};
use crate::source::FileSource;

const LEAST_STEP: usize = 512 << 10;
const MOST_STEP: usize = 8 << 20;
/// What a step should take, and so the most that it should add to a payment.
const STEP_TIME: Duration = Duration::from_millis(5);

/// The same files as another disk's, with new ones written in small synced steps.
pub struct ThrottledDisk(pub Arc<dyn Disk>);

impl FileSource for ThrottledDisk {
    fn label(&self) -> String {
        self.0.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.0.list(folder)
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        self.0.list_after(folder, after, limit)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        self.0.read_end(name, count)
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        self.0.list_unsealed()
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.0.read(name, range)
    }
}

impl Disk for ThrottledDisk {
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Stepped(self.0.create(name)?)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.0.open(name)
    }

    fn rewrite(&self, name: &str) -> io::Result<()> {
        self.0.rewrite(name)
    }

    fn length(&self, name: &str) -> io::Result<u64> {
        self.0.length(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.0.sync_folder(folder)
    }

    fn uncache(&self, name: &str) {
        self.0.uncache(name);
    }
}

struct Stepped(Box<dyn DiskFile>);

impl DiskFile for Stepped {
    fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let mut size = LEAST_STEP;
        while !bytes.is_empty() {
            let (step, began);
            ((step, bytes), began) = (bytes.split_at(size.min(bytes.len())), Instant::now());
            self.0.append(step)?;
            self.0.sync()?;
            let scale = STEP_TIME.div_duration_f64(began.elapsed()).min(2.0);
            size = ((size as f64 * scale) as usize).clamp(LEAST_STEP, MOST_STEP);
        }
        Ok(())
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.0.truncate(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}
