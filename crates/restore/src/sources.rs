//! Where a restore finds its bytes.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use kedge_store::{FileSource, SNAPSHOTS};

/// The sources to read, best first: the node's own disk, then backups, the archive and peers.
/// A file that is bad or missing on one is looked for on the next. None is trusted.
#[derive(Clone, Default)]
pub struct Sources {
    pub sources: Vec<Arc<dyn FileSource>>,
}

impl Sources {
    pub fn one(source: Arc<dyn FileSource>) -> Self {
        Sources {
            sources: vec![source],
        }
    }

    /// The same sources, adding every byte read from them to `meter`.
    pub(crate) fn metered(&self, meter: &Meter) -> Self {
        Sources {
            sources: self.sources.iter().map(|source| meter.on(source)).collect(),
        }
    }
}

/// A count of bytes read.
#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<AtomicU64>);

impl Meter {
    /// The same source, with its reads counted here.
    pub fn on(&self, source: &Arc<dyn FileSource>) -> Arc<dyn FileSource> {
        Arc::new(Metered {
            source: source.clone(),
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
    source: Arc<dyn FileSource>,
    meter: Meter,
}

impl FileSource for Metered {
    fn is_object_store(&self) -> bool {
        self.source.is_object_store()
    }

    fn label(&self) -> String {
        self.source.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.source.list(folder)
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        self.source.list_after(folder, after, limit)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.source.read(name, range)?;
        self.meter.add(bytes.len() as u64);
        Ok(bytes)
    }
}

/// A folder of snapshots under any name, read as the `snapshots/` of a data directory.
pub(crate) struct SnapshotFolder(pub Arc<dyn FileSource>);

impl FileSource for SnapshotFolder {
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

/// How a message names the file `name` on `source`.
pub(crate) fn place(source: &dyn FileSource, name: impl std::fmt::Display) -> String {
    format!("{}/{name}", source.label().trim_end_matches('/'))
}
