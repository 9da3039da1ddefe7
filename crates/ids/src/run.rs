//! A run: the fingerprints of 1, 8, 64, 512 or 4,096 consecutive lists, as a header and its parts.
//!
//! A run follows from the ledger alone, so every node makes the same bytes under the same names. The
//! header's hash is its root. A node believes a header only if it wrote that itself, or the ledger
//! records the root. Otherwise: an intruder empties a filter in the archive; a recovery fetches it;
//! and every old payment can be made again.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use kedge_books::IdRunRoot;
use kedge_reader::{SegmentCopy, read_all};
use kedge_store::ids::{Buckets, IDS, IdList, IdMark, IdPrint, IdTotals};
use kedge_store::{FileSource, Prefix, Result, Sealed, write_atomic};
use kedge_trust::{Hash, Seqno};
use serde::{Deserialize, Serialize};

use crate::files::{Files, hash, wrong_hash};
use crate::part::{Part, PartSummary, Place, Shape};

pub const HEADER_ENDING: &str = ".run";
pub(crate) const LONGEST_HEADER: u64 = 16 << 20;
const TAG: &[u8] = b"kedge id run 4\n";

/// Which part of the ledger a run covers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Span {
    pub level: u8,
    /// The mark of the list before its first, and that of its last.
    pub before: Option<IdMark>,
    pub last: IdMark,
    /// Where the segment of its first list begins.
    pub first: Seqno,
    pub totals: IdTotals,
}

/// What the names of a run's files begin with.
pub fn stem(level: u8, last: &IdMark) -> String {
    format!(
        "{IDS}/{:010}-{level}-{}",
        last.ordinal,
        Prefix::from(&last.hash)
    )
}

impl Span {
    pub fn stem(&self) -> String {
        stem(self.level, &self.last)
    }

    pub fn seqnos(&self) -> RangeInclusive<Seqno> {
        self.first..=*self.last.seqnos().end()
    }

    pub fn lists(&self) -> RangeInclusive<u64> {
        self.before.map_or(0, |before| before.ordinal) + 1..=self.last.ordinal
    }

    pub fn shape(&self) -> Shape {
        Shape::new(Buckets::new(self.totals.count, &self.seqnos()))
    }
}

pub struct Run {
    pub span: Span,
    pub root: Hash,
    pub parts: Vec<Part>,
    /// Whether this disk has the header, under this node's own seal.
    pub has_header: AtomicBool,
    shape: Shape,
}

fn header(span: &Span, parts: &[Part]) -> Vec<u8> {
    let parts = Vec::from_iter(parts.iter().map(|part| part.summary));
    postcard::to_extend(&(span, parts), TAG.to_vec()).expect("it is plain data")
}

/// What a header says, with its seal or without. Nothing vouches for it.
pub(crate) fn parse_header(header: &[u8]) -> Option<(Span, Vec<PartSummary>)> {
    postcard::from_bytes(header.strip_prefix(TAG)?).ok()
}

impl Run {
    pub fn new(span: Span, parts: Vec<Part>) -> Self {
        Self {
            root: hash(&header(&span, &parts)),
            has_header: AtomicBool::new(false),
            shape: span.shape(),
            span,
            parts,
        }
    }

    /// The run of one segment, from any good copy of its list.
    pub fn of_list(files: &Files, mark: &IdMark) -> Result<Self> {
        let (segment, bytes) = mark.place();
        let (list, _) = files.first_good(&segment.to_string(), bytes, |frame| mark.open(frame))?;
        Ok(Self::holding(mark, &list))
    }

    /// The same from the segment's entries, which it reads whole.
    pub fn of_entries(files: &Files, mark: &IdMark) -> Option<Self> {
        let disk: Arc<dyn FileSource> = files.disk.clone();
        let sources = || [&disk].into_iter().chain(&files.others);
        let list = sources().find_map(|source| {
            let (source, name) = (source.clone(), mark.place().0);
            let (head, entries) = SegmentCopy { source, name }.entries_by_itself().ok()?;
            let before = sources().filter_map(|source| {
                let previous = Sealed::open_end(&**source, &head.earlier.last()?.to_string());
                previous.ok()?.manifest(&**source).ok()??.ids().last
            });
            mark.remake(&entries, before)
        });
        Some(Self::holding(mark, &list?))
    }

    fn holding(mark: &IdMark, list: &IdList) -> Self {
        let span = Span {
            level: 0,
            before: list.before,
            last: *mark,
            first: *mark.seqnos().start(),
            totals: list.totals,
        };
        let (shape, mut rest) = (span.shape(), &list.prints[..]);
        let part = |number| {
            let count = rest
                .partition_point(|it| shape.part_of(shape.buckets.of(it.fingerprint)) <= number);
            let own;
            (own, rest) = rest.split_at(count);
            Part::build(&span.stem(), (shape, number), own)
        };
        Self::new(span, (0..shape.parts()).map(part).collect())
    }

    /// Reads a header that is sealed with `secret`, or has the root that the ledger records.
    pub fn read(
        files: &Files,
        name: &str,
        secret: &[u8; 32],
        vouched: Option<Hash>,
    ) -> Result<Self> {
        let check = |file: Bytes| {
            let (header, seal) = file
                .split_last_chunk::<32>()
                .ok_or_else(|| wrong_hash(name))?;
            let is_own = blake3::keyed_hash(secret, header) == *seal;
            let is_believed = is_own || vouched == Some(hash(header));
            let header = is_believed.then(|| parse_header(header)).flatten();
            Ok((header.ok_or_else(|| wrong_hash(name))?, is_own))
        };
        let ((header, is_own), is_here) = files.first_good(name, 0..LONGEST_HEADER, check)?;
        let (span, parts): (Span, Vec<PartSummary>) = header;
        let place = if is_here {
            Place::Disk
        } else {
            Place::Elsewhere
        };
        let part = |(number, summary)| {
            Part::new(&span.stem(), (span.shape(), number), summary, place.clone())
        };
        let run = Self::new(span, parts.into_iter().enumerate().map(part).collect());
        run.has_header.store(is_own && is_here, Relaxed);
        Ok(run)
    }

    pub fn header_name(&self) -> String {
        self.span.stem() + HEADER_ENDING
    }

    /// The header, with the seal by which the holder of `secret` knows it again.
    pub fn header_file(&self, secret: Option<&[u8; 32]>) -> Vec<u8> {
        let mut file = header(&self.span, &self.parts);
        file.extend(secret.map_or([0; 32], |secret| blake3::keyed_hash(secret, &file).into()));
        file
    }

    pub fn store_header(&self, files: &Files, secret: &[u8; 32]) -> Result<()> {
        write_atomic(
            &*files.disk,
            &self.header_name(),
            &self.header_file(Some(secret)),
        )?;
        self.has_header.store(true, Relaxed);
        Ok(())
    }

    /// What the ledger records of it.
    pub fn record(&self) -> IdRunRoot {
        IdRunRoot {
            level: self.span.level,
            last: self.span.last.ordinal,
            root: self.root,
        }
    }

    /// Brings its filters into memory.
    pub fn load(&self, files: &Files) -> Result<()> {
        let loaded = read_all(&self.parts, |part| part.or_lost(part.load(files)).map(drop));
        loaded.into_iter().collect()
    }

    pub fn is_lost(&self) -> bool {
        self.parts.iter().any(|part| part.is_at(&Place::Lost))
    }

    /// Whether it is expected to answer any look-up.
    pub fn is_ready(&self) -> bool {
        self.parts.iter().all(Part::is_loaded) && !self.is_lost()
    }

    /// Whether a restart would find all of it.
    pub fn is_stored(&self) -> bool {
        self.has_header.load(Relaxed) && self.parts.iter().all(|part| part.is_at(&Place::Disk))
    }

    /// `None` if the filter that would tell is not in memory.
    #[inline]
    pub fn may_hold(&self, fingerprint: u64) -> Option<bool> {
        self.part_with(fingerprint).may_hold(fingerprint)
    }

    #[inline]
    pub fn part_with(&self, fingerprint: u64) -> &Part {
        &self.parts[self.shape.part_of(self.shape.buckets.of(fingerprint))]
    }

    /// Its prints with a fingerprint in `wanted`, in order.
    pub fn prints(&self, files: &Files, wanted: RangeInclusive<u64>) -> Result<Vec<IdPrint>> {
        let [first, last] = [wanted.start(), wanted.end()].map(|end| self.shape.buckets.of(*end));
        let mut prints = Vec::new();
        for part in &self.parts[self.shape.part_of(first)..=self.shape.part_of(last)] {
            let buckets = first.max(part.buckets.start)..part.buckets.end.min(last + 1);
            part.prints(files, buckets, &wanted, &mut prints)?;
        }
        Ok(prints)
    }
}
