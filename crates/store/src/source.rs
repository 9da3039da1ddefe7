//! Read-only access to a data directory, wherever it lies.

use std::{io, ops::Range};

use bytes::Bytes;

/// The folder of segment files.
pub const LEDGER: &str = "ledger";
/// The folder of snapshots and their sidecars.
pub const SNAPSHOTS: &str = "snapshots";
/// The folder of the pieces that snapshots share.
pub const PIECES: &str = "snapshots/pieces";
/// The folder of open segments that a node has given up. Nothing reads it.
pub const SET_ASIDE: &str = "set-aside";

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

    /// Whether files come from a store of many servers, which is fast only if many are read at once.
    fn is_object_store(&self) -> bool {
        false
    }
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
