//! One file that may hold a sealed segment.

use std::fmt;
use std::sync::Arc;

use kedge_store::{FileSource, Sealed, SegmentFile};
use kedge_trust::Seqno;

use crate::Error;

/// One copy of a segment.
#[derive(Clone)]
pub struct SegmentCopy {
    pub source: Arc<dyn FileSource>,
    pub file: SegmentFile,
}

impl SegmentCopy {
    /// Reads a sealed segment's summary.
    pub fn open(&self) -> Result<Sealed, Error> {
        Sealed::open(&*self.source, &self.file.name.to_string(), self.file.length)
            .map_err(|error| self.failed(error))
    }

    pub fn is(&self, other: &SegmentCopy) -> bool {
        Arc::ptr_eq(&self.source, &other.source) && self.file == other.file
    }

    /// Blames this copy for a failure to read it.
    pub fn failed(&self, error: kedge_store::Error) -> Error {
        match error {
            kedge_store::Error::Damaged { detail, .. } => {
                self.damaged(self.file.name.first(), detail)
            }
            cause => Error::storage(&*self.source, cause),
        }
    }

    /// Blames this copy for what was found in it.
    pub fn damaged(&self, seqno: Seqno, problem: impl ToString) -> Error {
        Error::damaged(self, seqno, problem)
    }
}

impl fmt::Display for SegmentCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}/{}",
            self.source.label().trim_end_matches('/'),
            self.file.name
        )
    }
}
