//! Reads the parts of a sealed segment, each with one ranged read.
//!
//! Only checksums are checked here. Whether the content is authentic is for the caller to verify.

use std::ops::Range;

use bytes::Bytes;
use kedge_books::Slice;
use kedge_trust::{Format, Hash, Seqno, merkle::Frontier};

use super::bounds::{Allowance, usual_length};
use super::{Head, Manifest, SegmentIndex, SegmentName, Summary, summary::Trailer};
use crate::{
    entry::Entry,
    error::{Error, InFile, Result},
    frame::{self, FrameError, Kind},
    source::FileSource,
};

/// One read of this many bytes covers nearly every summary and trailer.
const USUAL_SUMMARY: u64 = 8192;

/// A sealed segment whose summary has been read. Its other parts are read from any source that
/// holds the same file.
#[derive(Clone, Debug)]
pub struct Sealed {
    name: String,
    length: u64,
    summary: Summary,
    end: Frontier,
}

impl Sealed {
    /// Reads the summary of the file `name`, which is `length` bytes long, and checks it against
    /// that name.
    pub fn open(source: &dyn FileSource, name: &str, length: u64) -> Result<Self> {
        Self::from_end(name, length, |count| {
            read_exact(source, name, length.saturating_sub(count)..length)
        })
    }

    /// Like [`Self::open`], for a file whose length is not known.
    pub fn open_end(source: &dyn FileSource, name: &str) -> Result<Self> {
        let (usual, length) = source.read_end(name, USUAL_SUMMARY).in_file(name)?;
        Self::from_end(name, length, |count| match count <= USUAL_SUMMARY {
            true => Ok(usual.clone()),
            false => read_exact(source, name, length.saturating_sub(count)..length),
        })
    }

    /// Like [`Self::open`], for a whole file in memory.
    pub fn parse(name: &str, file: &Bytes) -> Result<Self> {
        Self::from_end(name, file.len() as u64, |_| Ok(file.clone()))
    }

    /// `read_end(count)` gives at least the last `count` bytes, or else the whole file.
    fn from_end(name: &str, length: u64, read_end: impl Fn(u64) -> Result<Bytes>) -> Result<Self> {
        let mut bytes = read_end(USUAL_SUMMARY)?;
        let trailer = Trailer::read(&bytes, length).in_file(name)?;
        let footer = trailer.footer;
        if footer > bytes.len() as u64 {
            bytes = read_end(footer)?;
        }
        let summary = trailer.summary(&bytes).in_file(name)?;
        let offsets = summary.offsets;
        if !<[u64; 7]>::from(offsets).is_sorted() {
            return Err(Error::damaged(name, "its parts are out of order"));
        }
        if length.checked_sub(footer) != Some(offsets.summary) {
            return Err(Error::damaged(name, "it has gained or lost bytes"));
        }
        let end = end_of(&summary).ok_or_else(|| Error::damaged(name, "its range is misplaced"))?;
        let sealed = Self {
            name: name.to_owned(),
            length,
            summary,
            end,
        };
        sealed.check_name()?;
        Ok(sealed)
    }

    fn check_name(&self) -> Result<()> {
        let due = SegmentName::sealed(&self.summary.head, &self.end);
        if SegmentName::parse(&self.name) == Some(due) {
            return Ok(());
        }
        Err(Error::damaged(&self.name, format!("it holds {due}")))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The file's length.
    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    pub fn head(&self) -> &Head {
        &self.summary.head
    }

    /// The tree after the segment's last transaction, by the summary's word.
    pub fn end(&self) -> &Frontier {
        &self.end
    }

    pub fn first(&self) -> Seqno {
        self.head().first()
    }

    pub fn last(&self) -> Seqno {
        Seqno(self.end.size())
    }

    pub fn root(&self) -> Hash {
        self.end.root()
    }

    /// Where the entries lie in the file.
    pub fn body(&self) -> Range<u64> {
        self.summary.offsets.entries..self.summary.offsets.index
    }

    /// Where the delta's frame lies in the file.
    pub fn delta_range(&self) -> Range<u64> {
        self.summary.offsets.delta..self.summary.offsets.manifest
    }

    /// The encoded delta, to be checked against its evidence.
    pub fn delta(&self, source: &dyn FileSource) -> Result<Bytes> {
        let bytes = read_exact(source, &self.name, self.delta_range())?;
        frame::body(bytes, Kind::Delta).in_file(&self.name)
    }

    /// The manifest, to be checked against its evidence. `None` in format 1.
    pub fn manifest(&self, source: &dyn FileSource) -> Result<Option<Manifest>> {
        let at = self.summary.offsets;
        let bytes = read_exact(source, &self.name, at.manifest..at.summary)?;
        self.decode_manifest(bytes).in_file(&self.name)
    }

    /// The slice, if it is the one that `manifest` fixes.
    pub fn slice(&self, source: &dyn FileSource, manifest: &Manifest) -> Result<Slice> {
        let (at, name) = (self.summary.offsets, &self.name);
        let bytes = read_exact(source, name, at.terms..at.delta)?;
        if !manifest.covers(&self.head().encode(), &bytes) {
            return Err(Error::damaged(
                name,
                "its slice of the state is not what its manifest names",
            ));
        }
        // The offset is only the summary's word, but each frame says where it ends.
        let mut frame = bytes;
        while !frame::claims_kind(&frame, Kind::Slice) {
            let length = frame::declared_length(&frame).in_file(name)?;
            frame = frame.slice(length.min(frame.len())..);
        }
        if frame.len() as u64 != at.delta - at.slice {
            return Err(Error::damaged(name, "its summary misplaces its slice"));
        }
        let body = frame::body(frame, Kind::Slice).in_file(name)?;
        Slice::decode(self.last(), &body).map_err(|error| Error::damaged(name, error))
    }

    fn decode_manifest(&self, frame: Bytes) -> Result<Option<Manifest>, FrameError> {
        match self.head().format {
            Format::V1 => Ok(None),
            _ => Manifest::decode(frame::body(frame, Kind::Manifest)?).map(Some),
        }
    }

    pub fn index(&self, source: &dyn FileSource) -> Result<SegmentIndex> {
        let at = self.summary.offsets;
        let bytes = read_exact(source, &self.name, at.index..at.terms)?;
        SegmentIndex::decode(bytes).in_file(&self.name)
    }

    /// All entries. Their blocks share the one buffer that was read.
    pub fn entries(&self, source: &dyn FileSource) -> Result<Vec<Entry>> {
        self.entries_at(source, self.body())
    }

    /// The entries in `bytes`, a range of whole stripes from the index.
    pub fn entries_at(&self, source: &dyn FileSource, bytes: Range<u64>) -> Result<Vec<Entry>> {
        let body = self.body();
        if ![body.start, bytes.start, bytes.end, body.end].is_sorted() {
            return Err(Error::damaged(&self.name, "its index points outside it"));
        }
        let usual = usual_length(self.last().0 - self.head().start.size());
        if bytes.end - bytes.start > usual {
            return Allowance::new(usual).read(source, &self.name, bytes);
        }
        Entry::decode_all(read_exact(source, &self.name, bytes)?).in_file(&self.name)
    }

    /// Splits the whole file into its parts, checking the checksum of every byte before the summary.
    pub fn split(&self, file: &Bytes) -> Result<Parts> {
        let name = &self.name;
        if file.len() as u64 != self.length {
            return Err(Error::damaged(name, "it has gained or lost bytes"));
        }
        let at = self.summary.offsets;
        let part = |from: u64, to: u64| file.slice(from as usize..to as usize);
        if part(0, at.entries) != self.summary.head.encode() {
            return Err(Error::damaged(name, "its head differs from its summary"));
        }
        let manifest = (self.decode_manifest(part(at.manifest, at.summary))).in_file(name)?;
        let (head, slices) = (part(0, at.entries), part(at.terms, at.delta));
        if (manifest.as_ref()).is_some_and(|manifest| !manifest.covers(&head, &slices)) {
            let detail = "its head or its slice of the state is not what its manifest names";
            return Err(Error::damaged(name, detail));
        }
        Ok(Parts {
            manifest,
            entries: Entry::decode_all(part(at.entries, at.index)).in_file(name)?,
            index: SegmentIndex::decode(part(at.index, at.terms)).in_file(name)?,
            delta: frame::body(part(at.delta, at.manifest), Kind::Delta).in_file(name)?,
        })
    }
}

/// What lies between a sealed segment's head and its summary.
#[derive(Clone, Debug)]
pub struct Parts {
    pub entries: Vec<Entry>,
    pub index: SegmentIndex,
    pub delta: Bytes,
    /// If it is the one in the evidence, so are the head and the slice. `None` in format 1.
    pub manifest: Option<Manifest>,
}

fn end_of(summary: &Summary) -> Option<Frontier> {
    let mut end = summary.head.start.clone();
    end.append(&summary.range).ok()?;
    (end.size() > summary.head.start.size()).then_some(end)
}

fn read_exact(source: &dyn FileSource, name: &str, range: Range<u64>) -> Result<Bytes> {
    if range.is_empty() {
        return Ok(Bytes::new());
    }
    let bytes = source.read(name, range.clone()).in_file(name)?;
    if bytes.len() as u64 == range.end - range.start {
        return Ok(bytes);
    }
    Err(Error::damaged(name, "it is cut short"))
}
