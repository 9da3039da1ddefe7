//! One source's sealed segments, by their names alone, listed again only when that may help.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_store::{FileSource, SegmentFile, SegmentName};
use kedge_trust::Seqno;
use parking_lot::Mutex;
// The system's clock, unless a simulation has put its own in place.
use tokio::time::Instant;

use crate::copy::SegmentCopy;

/// Reads of a segment that is nowhere must not keep other machines busy with listing.
const RELIST_AFTER: Duration = Duration::from_secs(1);

/// The kind of source that a copy is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SourceKind {
    Disk,
    Archive,
    Peer,
}

/// One copy of a sealed segment.
#[derive(Clone)]
pub(crate) struct Stocked {
    pub origin: SourceKind,
    pub copy: SegmentCopy,
}

/// A source with its listing.
pub(super) struct Rack {
    pub origin: SourceKind,
    source: Arc<dyn FileSource>,
    listing: Mutex<Listing>,
}

impl Rack {
    pub fn new(origin: SourceKind, source: Arc<dyn FileSource>) -> Arc<Self> {
        Arc::new(Rack {
            origin,
            source,
            listing: Mutex::default(),
        })
    }

    /// The copies whose names say that they hold `seqno`.
    pub fn holding(&self, seqno: Seqno, relist: bool) -> Vec<Stocked> {
        let mut listing = self.listing.lock();
        let own = self.origin == SourceKind::Disk;
        // New segments appear on the disk at its end, as they are sealed.
        let maybe_new = own
            && listing
                .files
                .last_key_value()
                .is_none_or(|(last, _)| *last < seqno);
        let due = |at: Instant| maybe_new || (relist && (own || at.elapsed() >= RELIST_AFTER));
        if listing.listed_at.is_none_or(due) {
            listing.refresh(&*self.source);
        }
        let copy = |file| Stocked {
            origin: self.origin,
            copy: SegmentCopy {
                source: self.source.clone(),
                file,
            },
        };
        listing.holding(seqno).map(copy).collect()
    }

    /// Notes that the source now has the segment `name` with this length, or has none.
    pub fn note(&self, name: SegmentName, length: Option<u64>) {
        let mut listing = self.listing.lock();
        listing.remove(name);
        if let Some(length) = length {
            listing.add(SegmentFile { name, length });
        }
    }

    pub fn describe(&self) -> String {
        match &self.listing.lock().failure {
            Some(error) => format!(
                "{} (which could not be listed: {error})",
                self.source.label()
            ),
            None => self.source.label(),
        }
    }
}

#[derive(Default)]
struct Listing {
    /// By last seqno. Other branches' segments may end at the same one.
    files: BTreeMap<Seqno, Vec<SegmentFile>>,
    /// The most transactions in any of them, which bounds a search.
    longest: u64,
    listed_at: Option<Instant>,
    failure: Option<String>,
}

impl Listing {
    fn refresh(&mut self, source: &dyn FileSource) {
        match SegmentFile::list(source) {
            Ok(files) => {
                *self = Listing::default();
                files.into_iter().for_each(|file| self.add(file));
            }
            Err(error) => self.failure = Some(error.to_string()),
        }
        self.listed_at = Some(Instant::now());
    }

    fn add(&mut self, file: SegmentFile) {
        if let SegmentName::Sealed { first, last, .. } = file.name {
            self.longest = self.longest.max(last.0.saturating_sub(first.0));
            self.files.entry(last).or_default().push(file);
        }
    }

    fn remove(&mut self, name: SegmentName) {
        if let SegmentName::Sealed { last, .. } = name {
            self.files
                .entry(last)
                .and_modify(|files| files.retain(|file| file.name != name));
        }
    }

    fn holding(&self, seqno: Seqno) -> impl Iterator<Item = SegmentFile> {
        let near = self
            .files
            .range(seqno..=Seqno(seqno.0.saturating_add(self.longest)));
        near.flat_map(|(_, files)| files)
            .copied()
            .filter(move |file| file.name.first() <= seqno)
    }
}
