//! Where a restore finds its bytes.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use kedge_store::{SNAPSHOTS, Shelf};

/// The shelves to read, best first: the node's own disk, then backups, the archive and peers.
/// A file that is bad or missing on one is looked for on the next. None is trusted.
#[derive(Clone, Default)]
pub struct Sources {
    pub shelves: Vec<Arc<dyn Shelf>>,
}

impl Sources {
    pub fn one(shelf: Arc<dyn Shelf>) -> Self {
        Sources {
            shelves: vec![shelf],
        }
    }

    /// The same shelves, adding every byte read from them to `meter`.
    pub(crate) fn metered(&self, meter: &Meter) -> Self {
        Sources {
            shelves: self.shelves.iter().map(|shelf| meter.on(shelf)).collect(),
        }
    }
}

/// A count of bytes read.
#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<AtomicU64>);

impl Meter {
    /// The same shelf, with its reads counted here.
    pub fn on(&self, shelf: &Arc<dyn Shelf>) -> Arc<dyn Shelf> {
        Arc::new(Metered {
            shelf: shelf.clone(),
            meter: self.clone(),
        })
    }

    pub fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

struct Metered {
    shelf: Arc<dyn Shelf>,
    meter: Meter,
}

impl Shelf for Metered {
    fn is_spread(&self) -> bool {
        self.shelf.is_spread()
    }

    fn label(&self) -> String {
        self.shelf.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.shelf.list(folder)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.shelf.read(name, range)?;
        self.meter.add(bytes.len() as u64);
        Ok(bytes)
    }
}

/// A folder of snapshots under any name, read as the `snapshots/` of a data directory.
pub(crate) struct SnapshotFolder(pub Arc<dyn Shelf>);

impl Shelf for SnapshotFolder {
    fn label(&self) -> String {
        self.0.label()
    }

    /// Pieces are only ever asked for by name.
    fn list(&self, _folder: &str) -> io::Result<Vec<(String, u64)>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let inside = name
            .strip_prefix(SNAPSHOTS)
            .and_then(|rest| rest.strip_prefix('/'));
        self.0.read(inside.ok_or(io::ErrorKind::NotFound)?, range)
    }
}

/// How a message names the file `name` on `shelf`.
pub(crate) fn place(shelf: &dyn Shelf, name: impl std::fmt::Display) -> String {
    format!("{}/{name}", shelf.label().trim_end_matches('/'))
}
