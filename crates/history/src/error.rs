//! Why old transactions could not be read, or their files kept.

use kedge_store::FileSource;
use kedge_trust::{Code, Seqno};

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

    #[error("no segment that holds seqno {seqno} is in {places}; put it back from a backup")]
    NotHeld { seqno: Seqno, places: String },

    #[error("could not use {place}: {cause}; put that right and try again")]
    Storage {
        place: String,
        cause: kedge_store::Error,
    },

    #[error("the replica is stopping")]
    Cancelled,
}

impl Error {
    /// The refusal's code, for scripts.
    pub fn code(&self) -> Code {
        match self {
            Error::Damaged { .. } | Error::NotHeld { .. } => Code::LedgerDamaged,
            Error::Storage { .. } => Code::StorageFailed,
            Error::Cancelled => Code::Cancelled,
        }
    }

    pub(crate) fn damaged(file: impl ToString, seqno: Seqno, problem: impl ToString) -> Error {
        Error::Damaged {
            file: file.to_string(),
            seqno,
            problem: problem.to_string(),
        }
    }

    pub(crate) fn storage(source: &dyn FileSource, cause: kedge_store::Error) -> Error {
        Error::Storage {
            place: source.label(),
            cause,
        }
    }
}
