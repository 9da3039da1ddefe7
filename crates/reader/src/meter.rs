//! Counts what is asked of sources, and notes whether they answered.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use kedge_store::packed::Sent;
use kedge_store::{Archive, Done, Fetch, FilePart, FileSource, Miss};

/// An object store lists this many names in one request.
pub(crate) const OBJECT_PAGE: usize = 1000;

/// A count of requests and of bytes read. Clones share it.
#[derive(Clone, Default)]
pub struct Meter(Arc<Counts>);

#[derive(Default)]
struct Counts {
    reads: AtomicU64,
    bytes: AtomicU64,
    failure: OnceLock<String>,
}

impl Meter {
    /// The same source, with its requests counted here.
    pub fn on(&self, source: &Arc<dyn FileSource>) -> Arc<dyn FileSource> {
        Arc::new(Metered {
            source: source.clone(),
            meter: self.clone(),
        })
    }

    /// [`Self::on`] for reads that take no thread. Their bytes are counted as they were sent.
    pub fn on_fetch(&self, fetch: Arc<dyn Fetch>) -> Arc<dyn Fetch> {
        Arc::new(MeteredFetch(fetch, self.clone()))
    }

    pub fn add(&self, reads: u64, bytes: u64) {
        self.0.reads.fetch_add(reads, Relaxed);
        self.0.bytes.fetch_add(bytes, Relaxed);
    }

    /// Requests, whether they succeeded or not. Each page of a listing is one.
    pub fn reads(&self) -> u64 {
        self.0.reads.load(Relaxed)
    }

    pub fn bytes(&self) -> u64 {
        self.0.bytes.load(Relaxed)
    }

    /// The first request that failed for another reason than that its file does not exist.
    pub fn failure(&self) -> Option<&str> {
        self.0.failure.get().map(String::as_str)
    }

    fn note<T>(&self, reply: io::Result<T>) -> io::Result<T> {
        reply.inspect_err(|error| {
            if Miss::of(error) == Miss::Unread {
                self.0.failure.get_or_init(|| error.to_string());
            }
        })
    }
}

struct MeteredFetch(Arc<dyn Fetch>, Meter);

impl Fetch for MeteredFetch {
    fn begin(&self, part: FilePart, done: Done) {
        let meter = self.1.clone();
        let count = move |sent: io::Result<Sent>| {
            meter.add(1, sent.as_ref().map_or(0, Sent::size));
            done(sent);
        };
        self.0.begin(part, Box::new(count));
    }

    fn has_lost_touch_with(&self, label: &str) -> bool {
        self.0.has_lost_touch_with(label)
    }
}

struct Metered {
    source: Arc<dyn FileSource>,
    meter: Meter,
}

impl Metered {
    fn listed<T>(&self, listing: io::Result<Vec<T>>) -> io::Result<Vec<T>> {
        let paged = listing.as_ref().ok().filter(|_| self.is_object_store());
        let pages = paged.map_or(1, |names| names.len().div_ceil(OBJECT_PAGE).max(1));
        self.meter.add(pages as u64, 0);
        self.meter.note(listing)
    }
}

impl FileSource for Metered {
    fn label(&self) -> String {
        self.source.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.listed(self.source.list(folder))
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        self.listed(self.source.list_after(folder, after, limit))
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        self.listed(self.source.list_unsealed())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        tracing::debug!(source = self.label(), name, ?range, "reading");
        let read = self.source.read(name, range);
        self.meter
            .add(1, read.as_ref().map_or(0, Bytes::len) as u64);
        self.meter.note(read)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        tracing::debug!(source = self.label(), name, count, "reading the end");
        let read = self.source.read_end(name, count);
        let bytes = read.as_ref().map_or(0, |(bytes, _)| bytes.len());
        self.meter.add(1, bytes as u64);
        self.meter.note(read)
    }

    fn is_object_store(&self) -> bool {
        self.source.is_object_store()
    }

    fn as_bucket(&self) -> Option<&Archive> {
        self.source.as_bucket()
    }

    fn as_fetch(&self) -> Option<Arc<dyn Fetch>> {
        Some(self.meter.on_fetch(self.source.as_fetch()?))
    }

    fn is_archive(&self) -> bool {
        self.source.is_archive()
    }
}
