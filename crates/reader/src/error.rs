//! Why part of the ledger could not be read.

use kedge_store::{FileSource, Miss};
use kedge_trust::{Code, Seqno};

use crate::place;

/// Each message says what was found, what was expected and what to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "{file} is damaged at seqno {seqno}: {problem}; put back a good copy from another \
         replica, a backup or the archive, and try again"
    )]
    Damaged {
        file: String,
        seqno: Seqno,
        problem: String,
    },

    #[error(
        "the segment that ends at seqno {last}, {file}, is not in {places}; put it back from \
         another replica, a backup or the archive, and try again"
    )]
    Missing {
        file: String,
        last: Seqno,
        places: String,
    },

    #[error("no segment that holds seqno {seqno} is in {places}; put it back from a backup")]
    NotHeld { seqno: Seqno, places: String },

    #[error("seqno {seqno} cannot be proved: {cause}")]
    Hidden { seqno: Seqno, cause: Box<Error> },

    /// No source gave a good copy, and one that did not answer may have it.
    #[error("{problem}; put that right and try again")]
    Unread { problem: String, is_archive: bool },

    /// One source failed one call.
    #[error("could not use {place}: {cause}; put that right and try again")]
    Storage {
        place: String,
        cause: kedge_store::Error,
    },
}

impl Error {
    /// The refusal's code, for scripts.
    pub fn code(&self) -> Code {
        match self {
            Error::Unread {
                is_archive: true, ..
            } => Code::ArchiveUnread,
            Error::Storage { .. } | Error::Unread { .. } => Code::StorageFailed,
            Error::Hidden { cause, .. } => cause.code(),
            _ => Code::LedgerDamaged,
        }
    }

    /// What this shows about the part of the ledger that was wanted.
    pub fn miss(&self) -> Miss {
        match self {
            Error::Missing { .. } | Error::NotHeld { .. } => Miss::Absent,
            Error::Damaged { .. } => Miss::Damaged,
            Error::Unread { .. } => Miss::Unread,
            Error::Hidden { cause, .. } => cause.miss(),
            Error::Storage { cause, .. } => cause.miss(),
        }
    }

    /// Whether a source simply does not have the file that it was asked for.
    pub fn is_absent(&self) -> bool {
        matches!(self, Error::Storage { cause, .. } if cause.is_not_found())
    }

    /// Says that a segment which is missing or unread was on the way to `seqno`.
    pub(crate) fn hiding(self, seqno: Seqno) -> Error {
        match self {
            Error::NotHeld { seqno: lost, .. } | Error::Missing { last: lost, .. }
                if lost != seqno =>
            {
                Error::Hidden {
                    seqno,
                    cause: Box::new(self),
                }
            }
            Error::Unread { .. } => Error::Hidden {
                seqno,
                cause: Box::new(self),
            },
            other => other,
        }
    }

    pub fn damaged(file: impl ToString, seqno: Seqno, problem: impl ToString) -> Error {
        Error::Damaged {
            file: file.to_string(),
            seqno,
            problem: problem.to_string(),
        }
    }

    /// A failure on `source`, in the part of the ledger from `seqno` on.
    pub fn reading(source: &dyn FileSource, seqno: Seqno, cause: kedge_store::Error) -> Error {
        match cause {
            kedge_store::Error::Damaged { file, detail } => {
                Error::damaged(place(source, file), seqno, detail)
            }
            cause => Error::storage(source, cause),
        }
    }

    pub fn storage(source: &dyn FileSource, cause: kedge_store::Error) -> Error {
        Error::Storage {
            place: source.label(),
            cause,
        }
    }
}
