//! Where a restore finds its bytes.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kedge_reader::Meter;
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

    /// The same sources, counting every request to them in `meter`.
    pub(crate) fn metered(&self, meter: &Meter) -> Self {
        Sources {
            sources: self.sources.iter().map(|source| meter.on(source)).collect(),
        }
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
