//! What a bucket with versioning still holds of files that were deleted or overwritten.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::listing::Object;
use super::s3::Bucket;
use super::{Archive, Backend};
use crate::FileSource;

/// A file that does not read as it did when it was first written.
pub struct Changed {
    pub name: String,
    /// Newest first, each as a source that holds only this file.
    pub versions: Vec<Version>,
}

/// One version of a file.
pub struct Version {
    bucket: Arc<Bucket>,
    object: Object,
}

impl Archive {
    /// The changed files among at least the first `limit` in `folder`, by name. A directory has none.
    pub fn changed(&self, folder: &str, limit: usize) -> io::Result<Vec<Changed>> {
        let Backend::S3(bucket) = &self.0 else {
            return Ok(Vec::new());
        };
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for object in bucket.versions(folder, limit)? {
            let (name, bucket) = (object.key.clone(), bucket.clone());
            files
                .entry(name)
                .or_default()
                .push(Version { bucket, object });
        }
        let files = files
            .into_iter()
            .map(|(name, versions)| Changed { name, versions });
        Ok(files.filter(|file| !file.is_as_first_written()).collect())
    }
}

impl Changed {
    fn is_as_first_written(&self) -> bool {
        let current = self.versions.iter().find(|it| it.is_current());
        (current.zip(self.versions.last())).is_some_and(|(current, first)| current.is_like(first))
    }
}

impl Version {
    /// Whether a plain read gives this one. None is, once the file has been deleted.
    pub fn is_current(&self) -> bool {
        self.object.is_latest
    }

    /// Whether the bucket says that the two have the same bytes.
    pub fn is_like(&self, other: &Self) -> bool {
        let (own, other) = (&self.object, &other.object);
        own.version_id == other.version_id || (own.e_tag.is_some() && own.e_tag == other.e_tag)
    }
}

impl FileSource for Version {
    fn label(&self) -> String {
        self.bucket.label().to_owned()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let Object { key, size, .. } = &self.object;
        let is_there = crate::source::split(key).0 == folder;
        Ok(Vec::from_iter(is_there.then(|| (key.clone(), *size))))
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        (self.bucket).read(name, Some(self.object.version_id.clone()), range)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        (self.bucket).read_end(name, Some(self.object.version_id.clone()), count)
    }
}
