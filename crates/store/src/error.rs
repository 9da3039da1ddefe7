//! Why a file could not be read or written.

use std::{fmt::Display, io};

/// The result of anything in this crate that interprets or writes files.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What a failed read shows about a file, on a disk, in a bucket or on a peer.
///
/// A bucket throttles a reader for a minute. The reader takes that for "absent" or "damaged", and
/// offers the operator a loss. He accepts, and payments that the bucket holds are gone. So only the
/// first two say anything about the file, and only they may justify giving it up.
///
/// They are ordered so that the greatest of several copies' misses is the miss of them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Miss {
    /// The source answered that it has no such file.
    Absent,
    /// The source gave the bytes, and they are not what was written.
    Damaged,
    /// Nothing is known: the source was silent or refused, or the file needs a newer release.
    Unread,
}

impl Miss {
    /// Of a failed call to a [`crate::FileSource`], which never judges bytes.
    pub fn of(error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Absent,
            _ => Self::Unread,
        }
    }
}

/// Why a file could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk or the archive refused.
    #[error("{file}: {source}")]
    Io { file: String, source: io::Error },
    /// The bytes are there, but they are not what was written.
    #[error("{file} is damaged: {detail}")]
    Damaged { file: String, detail: String },
    /// The bytes are intact, in a format that this release does not know.
    #[error("{file} has format version {version}, which needs a newer release of Kedge")]
    NewerFormat { file: String, version: u8 },
    /// The caller asked for something that does not follow from what is stored. Nothing was written.
    #[error("out of order: {0}")]
    OutOfOrder(String),
    /// An earlier write failed, so what the log's file holds is unknown.
    #[error("an earlier write to the log failed; check the disk, then restart the node")]
    Poisoned,
}

impl Error {
    /// Names `file` as damaged.
    pub fn damaged(file: &str, detail: impl Display) -> Self {
        Self::Damaged {
            file: file.to_owned(),
            detail: detail.to_string(),
        }
    }

    /// What this shows about the file.
    pub fn miss(&self) -> Miss {
        match self {
            Self::Io { source, .. } => Miss::of(source),
            Self::Damaged { .. } => Miss::Damaged,
            Self::NewerFormat { .. } | Self::OutOfOrder(_) | Self::Poisoned => Miss::Unread,
        }
    }

    /// Whether the file simply does not exist.
    pub fn is_not_found(&self) -> bool {
        self.miss() == Miss::Absent
    }

    /// Whether the file exists, but in a storage class from which it must first be restored.
    pub fn is_cold(&self) -> bool {
        matches!(self, Self::Io { source, .. } if source.kind() == crate::archive::IN_COLD_STORAGE)
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let kind = match &error {
            Error::Io { source, .. } => source.kind(),
            Error::Damaged { .. } | Error::NewerFormat { .. } => io::ErrorKind::InvalidData,
            Error::OutOfOrder(_) | Error::Poisoned => io::ErrorKind::Other,
        };
        io::Error::new(kind, error)
    }
}

/// Attaches a file's name to a failure that does not know it.
pub trait InFile<T> {
    /// Names the file in which this failed.
    fn in_file(self, file: &str) -> Result<T>;
}

impl<T> InFile<T> for io::Result<T> {
    fn in_file(self, file: &str) -> Result<T> {
        self.map_err(|source| Error::Io {
            file: file.to_owned(),
            source,
        })
    }
}

/// Turns [`Miss::Absent`] into `None`.
pub fn if_present<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.miss() == Miss::Absent => Ok(None),
        other => other.map(Some),
    }
}

/// Turns [`Miss::Absent`] and [`Miss::Damaged`] into `None`. Use it in place of `.ok()`, which
/// would hide [`Miss::Unread`] too.
pub fn if_sound<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.miss() != Miss::Unread => Ok(None),
        other => other.map(Some),
    }
}
