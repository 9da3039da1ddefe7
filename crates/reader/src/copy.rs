//! One copy of a segment: a name on a source.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kedge_store::bounds::{TOO_LONG, longest_length, usual_length};
use kedge_store::{FileSource, InFile, Sealed, SegmentName};
use kedge_trust::Seqno;

use crate::Error;

/// A name on a source. The file may be absent, and nothing in it is trusted.
#[derive(Clone)]
pub struct SegmentCopy {
    pub source: Arc<dyn FileSource>,
    pub name: SegmentName,
}

impl SegmentCopy {
    /// Reads the summary.
    pub fn open(&self) -> Result<Sealed, Error> {
        let sealed = Sealed::open_end(&*self.source, &self.name.to_string());
        let sealed = sealed.map_err(|error| self.failed(error))?;
        let (body, usual) = (sealed.body(), self.usual_length());
        let derived = sealed.length() - (body.end - body.start);
        if derived > usual || sealed.length() > longest_length(self.transactions()) {
            return Err(self.damaged(self.name.first(), TOO_LONG));
        }
        Ok(sealed)
    }

    /// Exactly the bytes of `range`.
    pub fn read(&self, range: Range<u64>) -> Result<Bytes, Error> {
        let count = range.end.saturating_sub(range.start);
        let bytes = self.read_up_to(range)?;
        if bytes.len() as u64 != count {
            return Err(self.damaged(self.name.first(), "it is cut short"));
        }
        Ok(bytes)
    }

    /// The whole file, unchecked but for its length.
    pub fn read_all(&self) -> Result<Bytes, Error> {
        let name = self.name.to_string();
        let end = self.source.read_end(&name, 0).in_file(&name);
        self.read(0..end.map_err(|error| self.failed(error))?.1)
    }

    /// The bytes of `range`, cut short where the file ends.
    pub(crate) fn read_up_to(&self, range: Range<u64>) -> Result<Bytes, Error> {
        if range.end.saturating_sub(range.start) > self.usual_length() {
            self.check_swelling()?;
        }
        let name = self.name.to_string();
        let bytes = self.source.read(&name, range).in_file(&name);
        bytes.map_err(|error| self.failed(error))
    }

    /// What the transactions in the name can take.
    pub(crate) fn usual_length(&self) -> u64 {
        usual_length(self.transactions())
    }

    fn transactions(&self) -> u64 {
        last_of(self.name).0.saturating_sub(self.name.first().0)
    }

    /// Only a file that empty blocks have swollen may be read at more than its usual length.
    fn check_swelling(&self) -> Result<(), Error> {
        let entries = self.open()?.entries(&*self.source);
        entries.map(drop).map_err(|error| self.failed(error))
    }

    /// Blames this copy for a failure to read it.
    pub fn failed(&self, error: kedge_store::Error) -> Error {
        Error::reading(&*self.source, self.name.first(), error)
    }

    /// Blames this copy for what was found in it.
    pub fn damaged(&self, seqno: Seqno, problem: impl ToString) -> Error {
        Error::damaged(self, seqno, problem)
    }
}

impl PartialEq for SegmentCopy {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.source, &other.source) && self.name == other.name
    }
}

impl Eq for SegmentCopy {}

impl Hash for SegmentCopy {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (Arc::as_ptr(&self.source).addr(), self.name).hash(state);
    }
}

impl fmt::Display for SegmentCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&place(&*self.source, self.name))
    }
}

impl fmt::Debug for SegmentCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// How a message names the file `name` on `source`.
pub fn place(source: &dyn FileSource, name: impl fmt::Display) -> String {
    format!("{}/{name}", source.label().trim_end_matches('/'))
}

/// The last seqno that a name claims. An open segment's claims none.
pub(crate) fn last_of(name: SegmentName) -> Seqno {
    match name {
        SegmentName::Sealed { last, .. } => last,
        SegmentName::Open { .. } => Seqno(0),
    }
}
