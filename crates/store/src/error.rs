//! Why a file could not be read or written.

use std::{fmt::Display, io};

/// The result of anything in this crate that interprets or writes files.
pub type Result<T, E = Error> = std::result::Result<T, E>;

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

    /// Whether the file simply does not exist.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { source, .. } if source.kind() == io::ErrorKind::NotFound)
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

/// Turns "no such file" into `None`.
pub(crate) fn if_present<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_not_found() => Ok(None),
        other => other.map(Some),
    }
}
