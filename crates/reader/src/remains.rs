//! What is left of a copy whose derived parts are damaged. If its entries prove, it is worth keeping.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kedge_store::{Entry, FileSource, Head, SegmentName};

use crate::body::hashed;
use crate::rebuild::Rebuilt;
use crate::{Error, ProvenSegment, SegmentCopy};

impl SegmentCopy {
    /// A copy that was read from the source with that `label`.
    pub fn in_memory(label: String, name: SegmentName, bytes: Bytes) -> Self {
        let source = Arc::new(OneFile { label, name, bytes });
        Self { source, name }
    }

    /// Its head and entries, if they lead to the root in its name. Nothing ties them to a ledger.
    pub fn entries_by_itself(&self) -> Result<(Head, Vec<Entry>), Error> {
        let by_summary = || {
            let sealed = self.open()?;
            let entries = (sealed.entries(&*self.source)).map_err(|error| self.failed(error))?;
            let range = &sealed.summary().range;
            let are_named = hashed(range.start(), &entries).as_ref() == Ok(range);
            Ok(are_named.then(|| (sealed.head().clone(), entries)))
        };
        match by_summary() {
            Ok(Some(found)) => Ok(found),
            Ok(None) | Err(Error::Damaged { .. }) => {
                Rebuilt::read(self).map(|it| (it.head, it.entries))
            }
            Err(unread) => Err(unread),
        }
    }

    /// The whole file, if it passes [`Self::entries_by_itself`].
    pub fn read_remains(&self) -> Result<Bytes, Error> {
        self.read_with_entries().map(|(bytes, _)| bytes)
    }

    /// It is read once, so that what is judged is what is kept.
    fn read_with_entries(&self) -> Result<(Bytes, Vec<Entry>), Error> {
        let bytes = self.read_all()?;
        let held = Self::in_memory(self.source.label(), self.name, bytes.clone());
        held.entries_by_itself().map(|(_, all)| (bytes, all))
    }
}

impl ProvenSegment {
    /// The whole of one copy, if its transactions are the proved ones.
    pub fn read_remains(&self, copy: &SegmentCopy) -> Result<Bytes, Error> {
        let (bytes, entries) = copy.read_with_entries()?;
        self.check_leaves(copy, &entries).map(|()| bytes)
    }
}

struct OneFile {
    label: String,
    name: SegmentName,
    bytes: Bytes,
}

impl FileSource for OneFile {
    fn label(&self) -> String {
        self.label.clone()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let file = (self.name.to_string(), self.bytes.len() as u64);
        Ok(Vec::from_iter(
            (folder == kedge_store::LEDGER).then_some(file),
        ))
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        if name != self.name.to_string() {
            return Err(io::ErrorKind::NotFound.into());
        }
        let end = range.end.min(self.bytes.len() as u64);
        Ok(self
            .bytes
            .slice(range.start.min(end) as usize..end as usize))
    }
}
