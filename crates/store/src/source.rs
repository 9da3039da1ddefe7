//! Read-only access to a data directory, wherever it lies.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    io,
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{packed::Sent, segment::SegmentName};

/// The folder of segment files.
pub const LEDGER: &str = "ledger";
/// The folder of snapshots and their sidecars.
pub const SNAPSHOTS: &str = "snapshots";
/// The folder of the pieces that snapshots share.
pub const PIECES: &str = "snapshots/pieces";
/// The folder of open segments that a node has given up, and of [`crate::LostBranch`] notes.
pub const SET_ASIDE: &str = "set-aside";

/// A file that only a mirror has: the newest checkpoint of its log, as the service signed it.
pub const COMMIT: &str = "commit";

/// Files by their names relative to a data directory, such as `ledger/…`: a disk, a backup, the
/// archive or a peer. Nothing read from a source is trusted.
pub trait FileSource: Send + Sync {
    /// What to call this source in a message.
    fn label(&self) -> String;

    /// The files directly in `folder`, as full relative names (`ledger/…`) with their lengths,
    /// sorted by name. A folder that does not exist is empty.
    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>>;

    /// The bytes of `range`, cut short only where the file ends.
    /// A file that does not exist gives [`io::ErrorKind::NotFound`].
    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// One page of [`Self::list`]: the first `limit` names that sort after `after`, which is a full
    /// relative name or empty. A shorter page is the last.
    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        let names = self.list(folder)?.into_iter().map(|(name, _)| name);
        Ok(names.filter(|name| **name > *after).take(limit).collect())
    }

    /// [`Self::list`], with a number in place of each length that any write to the file changes, as
    /// far as this source shows. Rot in the medium changes none.
    fn list_versions(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.list(folder)
    }

    /// The names in `ledger/` that are not those of sealed segments, in order: the open segments,
    /// and any leftovers. A node's own disk knows them without a listing.
    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        let names = self.list(LEDGER)?.into_iter().map(|(name, _)| name);
        Ok(names.filter(|name| is_unsealed(name)).collect())
    }

    /// A file's last `count` bytes, or all of a shorter one, and its length.
    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        let mut files = self.list(split(name).0)?.into_iter();
        let file = files.find(|(listed, _)| listed == name);
        let (_, length) = file.ok_or(io::ErrorKind::NotFound)?;
        let bytes = self.read(name, length.saturating_sub(count)..length)?;
        Ok((bytes, length))
    }

    /// Whether files come from a store of many servers, which is fast only if many are read at once.
    fn is_object_store(&self) -> bool {
        false
    }

    /// Whether this is an archive, which is known to be all there only by its [`crate::Marker`].
    fn is_archive(&self) -> bool {
        false
    }

    /// The archive behind this source, if it is a bucket, which may keep its files' earlier versions.
    fn as_bucket(&self) -> Option<&crate::Archive> {
        None
    }

    /// Its way to read without a thread for each read, if it has one.
    fn as_fetch(&self) -> Option<Arc<dyn Fetch>> {
        None
    }
}

/// A range of a file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FilePart {
    pub name: String,
    pub range: Range<u64>,
}

impl FilePart {
    pub fn length(&self) -> u64 {
        self.range.end.saturating_sub(self.range.start)
    }
}

/// Takes the outcome of a read, on any thread. It must not block.
pub type Done = Box<dyn FnOnce(io::Result<Sent>) + Send>;

/// Reads short ranges as [`FileSource::read`] does, hundreds at a time.
pub trait Fetch: Send + Sync {
    fn begin(&self, part: FilePart, done: Done);

    /// Begins to connect, so that the first read need not wait.
    fn warm(&self) {}

    /// Whether it reads the source of that label, and is waiting for it in vain.
    fn has_lost_touch_with(&self, _label: &str) -> bool {
        false
    }
}

impl std::fmt::Debug for dyn Fetch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Fetch")
    }
}

/// One number for all that tells a file's versions apart. It is never stored.
pub(crate) fn version(marks: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(marks)
}

pub(crate) fn is_unsealed(name: &str) -> bool {
    !matches!(SegmentName::parse(name), Some(SegmentName::Sealed { .. }))
}

/// Splits a relative name into its folder (empty at the top) and its file name.
pub(crate) fn split(name: &str) -> (&str, &str) {
    name.rsplit_once('/').unwrap_or(("", name))
}

/// The inverse of [`split`].
pub(crate) fn join(folder: &str, file: &str) -> String {
    if folder.is_empty() {
        file.to_owned()
    } else {
        format!("{folder}/{file}")
    }
}
