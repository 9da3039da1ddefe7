//! The loop over copies, and what is remembered between reads.
//!
//! Every read of a sealed segment passes through [`Reader::first_good`]. So whatever is wrong with
//! one copy, and at whichever step that shows, the next copy is tried and the bad one reported.

use std::collections::HashSet;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kedge_store::{FileSource, SegmentIndex, SegmentName};
use lru::LruCache;
use parking_lot::Mutex;

use crate::description::{Derived, Description};
use crate::in_flight::InFlight;
use crate::names::Listed;
use crate::{Error, ProvenSegment, SegmentCopy, Windows};

const SUMMARIES_KEPT: NonZeroUsize = NonZeroUsize::new(512).unwrap();
const INDEXES_KEPT: NonZeroUsize = NonZeroUsize::new(32).unwrap();
const FAULTS_KEPT: usize = 1024;

/// Reads one ledger from a list of sources, best first. Cloning is cheap.
#[derive(Clone)]
pub struct Reader {
    pub(crate) sources: Arc<[Source]>,
    pub(crate) memory: Arc<Memory>,
}

pub(crate) struct Source {
    pub files: Arc<dyn FileSource>,
    /// Held while it is listed, since threads that want neighbouring names need only one page.
    pub listing: Mutex<()>,
    has_served: AtomicBool,
}

pub(crate) struct Memory {
    pub listed: Mutex<Listed>,
    descriptions: Cache<Description>,
    pub indexes: Cache<SegmentIndex>,
    pub in_flight: InFlight,
    faults: Mutex<Vec<Fault>>,
    rejected: Mutex<HashSet<SegmentCopy>>,
}

/// A copy that failed a read.
#[derive(Clone, Debug)]
pub struct Fault {
    pub copy: SegmentCopy,
    pub message: String,
    /// Whether its bytes are wrong, rather than out of reach.
    pub damaged: bool,
}

impl Reader {
    pub fn new(sources: Vec<Arc<dyn FileSource>>) -> Self {
        let memory = Memory {
            listed: Mutex::default(),
            descriptions: Cache::new(SUMMARIES_KEPT),
            indexes: Cache::new(INDEXES_KEPT),
            in_flight: InFlight::default(),
            faults: Mutex::default(),
            rejected: Mutex::default(),
        };
        Self::with(sources, Arc::new(memory))
    }

    /// A reader of other sources, or of the same in another order, that shares this one's memory
    /// and its faults.
    pub fn over(&self, sources: Vec<Arc<dyn FileSource>>) -> Self {
        Self::with(sources, self.memory.clone())
    }

    fn with(sources: Vec<Arc<dyn FileSource>>, memory: Arc<Memory>) -> Self {
        let source = |files| Source {
            files,
            listing: Mutex::default(),
            has_served: AtomicBool::new(false),
        };
        Reader {
            sources: sources.into_iter().map(source).collect(),
            memory,
        }
    }

    /// How far to read ahead from these sources.
    pub(crate) fn windows(&self) -> Windows {
        Windows::of(self.sources.iter().map(|source| &*source.files))
    }

    /// How far to read ahead in `segments`, by where their summaries were found.
    pub fn windows_for<'a>(&self, segments: impl Iterator<Item = &'a ProvenSegment>) -> Windows {
        Windows::of(segments.map(|segment| &*segment.copy().source))
    }

    /// Where the segment `name` may lie, best first.
    pub fn copies(&self, name: SegmentName) -> impl Iterator<Item = SegmentCopy> {
        let copies = self.sources.iter().map(move |source| SegmentCopy {
            source: source.files.clone(),
            name,
        });
        copies.filter(|copy| !self.memory.rejected.lock().contains(copy))
    }

    /// Tries `attempt` on each copy of the segment `name`, until one passes. If none does, the
    /// error is that of a copy that could not be read, or else of the first damaged one.
    pub fn first_good<T>(
        &self,
        name: SegmentName,
        mut attempt: impl FnMut(&SegmentCopy) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.first_good_by(name, self.copies(name), Derived::Stored, |copy, _| {
            attempt(copy)
        })
    }

    /// [`Self::first_good`], and then once more on the damaged copies, without their summaries and
    /// indexes.
    pub(crate) fn first_good_or_rebuilt<T>(
        &self,
        name: SegmentName,
        attempt: impl FnMut(&SegmentCopy, Derived) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.first_good_by(name, self.copies(name), Derived::Rebuilt, attempt)
    }

    pub(crate) fn first_good_by<T>(
        &self,
        name: SegmentName,
        copies: impl Iterator<Item = SegmentCopy>,
        at_worst: Derived,
        mut attempt: impl FnMut(&SegmentCopy, Derived) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (mut failures, mut damaged) = (Failures::default(), Vec::new());
        let mut try_copy = |copy: &SegmentCopy, derived| match attempt(copy, derived) {
            Ok(value) => {
                self.note_server(copy);
                Ok(value)
            }
            Err(error) => {
                let is_damaged = matches!(error, Error::Damaged { .. });
                if !error.is_absent() {
                    self.report(copy, derived, &error);
                    failures.add(error);
                }
                Err(is_damaged)
            }
        };
        for copy in copies {
            match try_copy(&copy, Derived::Stored) {
                Ok(value) => return Ok(value),
                Err(is_damaged) => damaged.extend(is_damaged.then_some(copy)),
            }
        }
        for copy in damaged.iter().filter(|_| at_worst == Derived::Rebuilt) {
            if let Ok(value) = try_copy(copy, Derived::Rebuilt) {
                return Ok(value);
            }
        }
        Err(failures.into_error(self, |places| Error::Missing {
            file: name.to_string(),
            last: crate::copy::last_of(name),
            places,
        }))
    }

    fn note_server(&self, copy: &SegmentCopy) {
        let mut sources = self.sources.iter();
        if let Some(source) = sources.find(|source| Arc::ptr_eq(&source.files, &copy.source)) {
            source.has_served.store(true, Relaxed);
        }
    }

    /// For bytes of which nobody knows the source.
    pub fn note_all_as_servers(&self) {
        (self.sources.iter()).for_each(|source| source.has_served.store(true, Relaxed));
    }

    /// The sources from which this reader may have taken anything.
    pub fn servers(&self) -> Vec<Arc<dyn FileSource>> {
        let servers = self
            .sources
            .iter()
            .filter(|source| source.has_served.load(Relaxed));
        servers.map(|source| source.files.clone()).collect()
    }

    fn report(&self, copy: &SegmentCopy, derived: Derived, error: &Error) {
        self.memory.descriptions.remove(copy, derived);
        self.memory.indexes.remove(copy, derived);
        let message = match error {
            Error::Damaged {
                file,
                seqno,
                problem,
            } => format!("{file} is damaged at seqno {seqno}: {problem}"),
            Error::Storage { cause, .. } => format!("{copy} could not be read: {cause}"),
            other => other.to_string(),
        };
        let mut faults = self.memory.faults.lock();
        if faults.len() < FAULTS_KEPT && faults.iter().all(|fault| fault.copy != *copy) {
            tracing::debug!("{message}");
            faults.push(Fault {
                copy: copy.clone(),
                damaged: matches!(error, Error::Damaged { .. }),
                message,
            });
        }
    }

    /// Reports a fault that showed only after `copy` had been read, and never reads it again.
    pub fn reject(&self, copy: &SegmentCopy, error: &Error) {
        self.report(copy, Derived::Stored, error);
        self.memory.rejected.lock().insert(copy.clone());
    }

    /// The copies that have failed since the last call, each once.
    pub fn take_faults(&self) -> Vec<Fault> {
        std::mem::take(&mut self.memory.faults.lock())
    }

    /// Forgets what was read of the segment `name`, one of whose copies has been replaced.
    pub fn forget(&self, name: SegmentName) {
        for copy in self.copies(name) {
            for derived in [Derived::Stored, Derived::Rebuilt] {
                self.memory.descriptions.remove(&copy, derived);
                self.memory.indexes.remove(&copy, derived);
            }
        }
    }

    pub(crate) fn describe(
        &self,
        copy: &SegmentCopy,
        derived: Derived,
    ) -> Result<Arc<Description>, Error> {
        (self.memory.descriptions).get_or(copy, derived, || Description::read(copy, derived))
    }

    /// What any copy of the segment `name` says of it.
    pub(crate) fn describe_any(&self, name: SegmentName) -> Result<Arc<Description>, Error> {
        let read = || self.first_good_or_rebuilt(name, |copy, how| self.describe(copy, how));
        self.recall(name).map_or_else(read, Ok)
    }

    /// The same, if it is in memory.
    pub(crate) fn recall(&self, name: SegmentName) -> Option<Arc<Description>> {
        let remembered = |copy| self.memory.descriptions.get(&copy, Derived::Stored);
        self.copies(name).find_map(remembered)
    }
}

/// What went wrong in a search that has found nothing yet.
#[derive(Default)]
pub(crate) struct Failures {
    damage: Option<Error>,
    /// The sources that failed to answer, each with the first reason.
    unreachable: Vec<(String, kedge_store::Error)>,
    /// The places as an inner search described them.
    places: Option<String>,
    /// An inner search's [`Error::Unread`].
    unread: Option<Error>,
}

impl Failures {
    pub fn add(&mut self, error: Error) {
        match error {
            Error::Hidden { cause, .. } => self.add(*cause),
            Error::Damaged { .. } => _ = self.damage.get_or_insert(error),
            Error::Unread { .. } => _ = self.unread.get_or_insert(error),
            Error::Storage { place, cause } => {
                if self.unreachable.iter().all(|(other, _)| *other != place) {
                    self.unreachable.push((place, cause));
                }
            }
            Error::Missing { places, .. } | Error::NotHeld { places, .. } => {
                self.places = Some(places);
            }
        }
    }

    /// The greatest [`kedge_store::Miss`] among them. If every source answered and none has the
    /// file, that is what `missing` makes of the places searched.
    pub fn into_error(mut self, reader: &Reader, missing: impl FnOnce(String) -> Error) -> Error {
        let is_newer =
            |(_, cause): &(_, _)| matches!(cause, kedge_store::Error::NewerFormat { .. });
        if let Some(place) = self.unreachable.iter().position(is_newer) {
            let (place, cause) = self.unreachable.swap_remove(place);
            return Error::Storage { place, cause };
        }
        let sources = || reader.sources.iter().map(|source| &source.files);
        let is_archive = |place: &str| sources().any(|it| it.is_archive() && it.label() == place);
        if !self.unreachable.is_empty() {
            let unread = |(place, cause): &(_, _)| format!("{place} could not be read ({cause})");
            let mut problems = Vec::from_iter(self.unreachable.iter().map(unread));
            if let Some(Error::Damaged {
                file,
                seqno,
                problem,
            }) = self.damage
            {
                problems.push(format!("{file} is damaged at seqno {seqno}: {problem}"));
            }
            return Error::Unread {
                problem: problems.join(", and "),
                is_archive: self.unreachable.iter().any(|(place, _)| is_archive(place)),
            };
        }
        let places = || Vec::from_iter(sources().map(|it| it.label())).join(" or ");
        (self.unread.or(self.damage)).unwrap_or_else(|| missing(self.places.unwrap_or_else(places)))
    }
}

/// What was read of copies lately.
pub(crate) struct Cache<T>(Mutex<LruCache<(SegmentCopy, Derived), Arc<T>>>);

impl<T> Cache<T> {
    fn new(capacity: NonZeroUsize) -> Self {
        Cache(Mutex::new(LruCache::new(capacity)))
    }

    fn get(&self, copy: &SegmentCopy, derived: Derived) -> Option<Arc<T>> {
        self.0.lock().get(&(copy.clone(), derived)).cloned()
    }

    /// No lock is held during `read`, so a slow source holds up only those who need it.
    pub fn get_or(
        &self,
        copy: &SegmentCopy,
        derived: Derived,
        read: impl FnOnce() -> Result<T, Error>,
    ) -> Result<Arc<T>, Error> {
        if let Some(value) = self.get(copy, derived) {
            return Ok(value);
        }
        let value = Arc::new(read()?);
        self.0.lock().put((copy.clone(), derived), value.clone());
        Ok(value)
    }

    fn remove(&self, copy: &SegmentCopy, derived: Derived) {
        self.0.lock().pop(&(copy.clone(), derived));
    }
}
