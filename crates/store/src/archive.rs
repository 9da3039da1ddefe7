//! The archive: sealed segments kept apart from the replicas, in a directory or on S3, under the
//! same names as in a data directory.
//!
//! Nothing read from it is trusted. An [`Archive::put`] that returns has made the whole file durable,
//! and a reader never sees part of one.

mod credentials;
mod failure;
mod gateway;
mod marker;
mod s3;
mod settings;

use std::{io, ops::Range, path::PathBuf, sync::Arc};

use bytes::Bytes;

pub use credentials::Credentials;
pub(crate) use failure::IN_COLD_STORAGE;
pub use marker::Marker;
pub use settings::S3Settings;

use crate::{
    disk::{Disk, LocalDisk, write_atomic},
    note::{read_note, write_note},
    source::FileSource,
};

/// The note in a data directory that names its archive.
const NOTE: &str = "archive-at";

/// An open archive. Its calls block, and may be made from any thread.
pub struct Archive(Backend);

enum Backend {
    Directory(Arc<dyn Disk>),
    S3(Arc<s3::Bucket>),
}

impl Archive {
    /// Opens a directory's path, or `s3://bucket/prefix` with [`S3Settings::from_environment`].
    /// It makes no request, so an archive that is down stops nothing from starting.
    pub fn open(location: &str) -> io::Result<Self> {
        match location.split_once("://") {
            None if !location.is_empty() => Ok(Self::on_disk(Arc::new(LocalDisk::new(location)))),
            Some(("s3", _)) => Self::on_s3(location, &S3Settings::from_environment()?),
            _ => Err(bad_location(location)),
        }
    }

    /// An archive in a directory.
    pub fn on_disk(disk: Arc<dyn Disk>) -> Self {
        Self(Backend::Directory(disk))
    }

    /// The archive at `s3://bucket/prefix`.
    pub fn on_s3(location: &str, settings: &S3Settings) -> io::Result<Self> {
        let bucket = s3::Bucket::new(location, settings)?;
        Ok(Self(Backend::S3(Arc::new(bucket))))
    }

    /// Notes in a data directory where this archive is, if it is a directory.
    pub fn note_in(&self, data: &dyn Disk) -> crate::Result<()> {
        match &self.0 {
            Backend::Directory(disk) if Self::noted_in(data) != Some(disk.label().into()) => {
                write_note(data, NOTE, &disk.label())
            }
            _ => Ok(()),
        }
    }

    /// The directory that a data directory's node last used as its archive. It is only a hint.
    pub fn noted_in(data: &dyn FileSource) -> Option<PathBuf> {
        read_note::<String>(data, NOTE).ok()?.map(PathBuf::from)
    }

    /// Durably stores a file, in place of any other of that name.
    pub fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        match &self.0 {
            Backend::Directory(disk) => {
                write_atomic(&**disk, name, &bytes).map_err(io::Error::from)
            }
            Backend::S3(bucket) => bucket.put(name, bytes),
        }
    }
}

impl FileSource for Archive {
    fn is_object_store(&self) -> bool {
        matches!(self.0, Backend::S3(_))
    }

    fn is_archive(&self) -> bool {
        true
    }

    fn label(&self) -> String {
        match &self.0 {
            Backend::Directory(disk) => disk.label(),
            Backend::S3(bucket) => bucket.label().to_owned(),
        }
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        match &self.0 {
            Backend::Directory(disk) => disk.list(folder),
            Backend::S3(bucket) => bucket.list(folder),
        }
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        match &self.0 {
            Backend::Directory(disk) => disk.list_after(folder, after, limit),
            Backend::S3(bucket) => bucket.list_after(folder, after, limit),
        }
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        match &self.0 {
            Backend::Directory(disk) => disk.read_end(name, count),
            Backend::S3(bucket) => bucket.read_end(name, count),
        }
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        match &self.0 {
            Backend::Directory(disk) => disk.read(name, range),
            Backend::S3(bucket) => bucket.read(name, range),
        }
    }
}

fn bad_location(location: &str) -> io::Error {
    let message =
        format!("the archive {location:?} is neither a directory's path nor s3://bucket/prefix");
    io::Error::new(io::ErrorKind::InvalidInput, message)
}
