//! The archive: sealed segments kept apart from the replicas, in a directory or on S3, under the
//! same names as in a data directory.
//!
//! Nothing read from it is trusted. An [`Archive::put`] that returns has made the whole file durable,
//! and a reader never sees part of one.

mod credentials;
mod failure;
mod gateway;
mod listing;
mod marker;
mod moved;
mod s3;
mod settings;
mod versions;

use std::{io, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;

pub use credentials::Credentials;
pub(crate) use failure::IN_COLD_STORAGE;
pub use marker::{Conflict, Disowned, Dispute, Marker};
pub use moved::{Move, Moved};
pub use settings::S3Settings;
pub use versions::{Changed, Version};

use crate::{
    disk::{Disk, LocalDisk, write_atomic},
    note::{read_note, write_note},
    source::FileSource,
    watchdog::Watchdog,
};

/// The note in a data directory that names its archive.
const NOTE: &str = "archive-at";

/// How long a directory may take to answer, beside a second for each MiB of a read, up to 64.
const ANSWER_WITHIN: Duration = Duration::from_secs(20);

/// An open archive. Its calls block, and may be made from any thread.
pub struct Archive(Backend, Option<Watchdog>);

enum Backend {
    Directory(Arc<dyn Disk>),
    S3(Arc<s3::Bucket>),
}

impl Archive {
    /// Opens a directory's path, or `s3://bucket/prefix` with [`S3Settings::from_environment`].
    /// It makes no request, so an archive that is down stops nothing from starting.
    pub fn open(location: &str) -> io::Result<Self> {
        let archive = Self::open_with(location, LocalDisk::new(location))?;
        Ok(archive.bucket_for_verdict().unwrap_or(archive))
    }

    /// Like [`Self::open`], for a node, which writes the [`Marker`] before anything else.
    ///
    /// A share is unmounted during an upload. The upload would make its folders afresh on the local
    /// disk, where they are in the way when the archive is put back.
    pub fn open_marked(location: &str) -> io::Result<Self> {
        Self::open_with(location, LocalDisk::marked(location, Marker::FILE))
    }

    fn open_with(location: &str, directory: LocalDisk) -> io::Result<Self> {
        match location.split_once("://") {
            None if !location.is_empty() => {
                let directory = Backend::Directory(Arc::new(directory));
                Ok(Self(directory, Some(Watchdog::default())))
            }
            Some(("s3", _)) => Self::on_s3(location, &S3Settings::from_environment()?),
            _ => Err(bad_location(location)),
        }
    }

    /// An archive in a directory.
    pub fn on_disk(disk: Arc<dyn Disk>) -> Self {
        Self(Backend::Directory(disk), None)
    }

    /// The archive at `s3://bucket/prefix`.
    pub fn on_s3(location: &str, settings: &S3Settings) -> io::Result<Self> {
        let bucket = s3::Bucket::new(location, settings)?;
        Ok(Self(Backend::S3(Arc::new(bucket)), None))
    }

    /// The same archive, for one who will conclude something from what it lacks, as a command does.
    /// Each busy gateway is waited for, and [`Self::unheard`] then covers these requests alone.
    pub fn for_verdict(self: &Arc<Self>) -> Arc<Self> {
        (self.bucket_for_verdict()).map_or_else(|| self.clone(), Arc::new)
    }

    fn bucket_for_verdict(&self) -> Option<Self> {
        match &self.0 {
            Backend::Directory(_) => None,
            Backend::S3(bucket) => Some(Self(Backend::S3(bucket.for_verdict().into()), None)),
        }
    }

    /// Why the answers so far may lack files: one of several gateways had no part in them.
    pub fn unheard(&self) -> Option<String> {
        match &self.0 {
            Backend::Directory(_) => None,
            Backend::S3(bucket) => bucket.unheard(),
        }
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

    /// Reads about `bytes` from a directory, which may be a share that hangs.
    fn watched<T: Send + 'static>(
        &self,
        (disk, name, bytes): (&Arc<dyn Disk>, &str, u64),
        read: impl FnOnce(&dyn Disk, &str) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let Some(watchdog) = &self.1 else {
            return read(&**disk, name);
        };
        let limit = ANSWER_WITHIN + Duration::from_secs((bytes >> 20).min(64));
        let (disk, name) = (disk.clone(), name.to_owned());
        watchdog.run(limit, move || read(&*disk, &name))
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

    fn as_bucket(&self) -> Option<&Archive> {
        self.is_object_store().then_some(self)
    }

    fn label(&self) -> String {
        match &self.0 {
            Backend::Directory(disk) => disk.label(),
            Backend::S3(bucket) => bucket.label().to_owned(),
        }
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        match &self.0 {
            Backend::Directory(disk) => self.watched((disk, folder, 0), |disk, it| disk.list(it)),
            Backend::S3(bucket) => bucket.list(folder),
        }
    }

    fn list_versions(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        match &self.0 {
            Backend::Directory(disk) => {
                self.watched((disk, folder, 0), |disk, it| disk.list_versions(it))
            }
            Backend::S3(bucket) => bucket.list_versions(folder),
        }
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        match &self.0 {
            Backend::Directory(disk) => {
                let after = after.to_owned();
                self.watched((disk, folder, 0), move |disk, it| {
                    disk.list_after(it, &after, limit)
                })
            }
            Backend::S3(bucket) => bucket.list_after(folder, after, limit),
        }
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        match &self.0 {
            Backend::Directory(disk) => self.watched((disk, name, count), move |disk, it| {
                disk.read_end(it, count)
            }),
            Backend::S3(bucket) => bucket.read_end(name, None, count),
        }
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        match &self.0 {
            Backend::Directory(disk) => {
                let bytes = range.end.saturating_sub(range.start);
                self.watched((disk, name, bytes), |disk, it| disk.read(it, range))
            }
            Backend::S3(bucket) => bucket.read(name, None, range),
        }
    }
}

fn bad_location(location: &str) -> io::Error {
    let message =
        format!("the archive {location:?} is neither a directory's path nor s3://bucket/prefix");
    io::Error::new(io::ErrorKind::InvalidInput, message)
}
