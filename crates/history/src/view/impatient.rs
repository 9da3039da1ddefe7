//! The archive, for a reader that would rather do without a file than wait for it.
//!
//! S3 stops answering. A bank's search for a new file's rows needs nothing from there, but looks
//! there for where its five days begin. That takes a minute to fail, and no file is paid.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kedge_store::{FileSource, Watchdog};
use parking_lot::Mutex;

/// A search makes several calls, so with a slower archive it would outlast the 30 s of a command anyway.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
const HASTE: Duration = Duration::from_secs(1);

/// While a call that it gave up is still unanswered, the next ones fail at once.
pub struct Impatient {
    archive: Arc<dyn FileSource>,
    patience: Duration,
    /// If it is [hasty](Self::hasty): the longest that an answer has taken.
    slowest: Option<Arc<Mutex<Duration>>>,
    watchdog: Watchdog,
}

impl Impatient {
    /// The `patience` is for each call, beside a second for each MiB of a read, up to 64.
    pub fn over(archive: Arc<dyn FileSource>, patience: Duration) -> Arc<dyn FileSource> {
        Arc::new(Self {
            archive,
            patience,
            slowest: None,
            watchdog: Watchdog::default(),
        })
    }

    /// For a reader whom payments wait for, and who has other sources. A silent archive costs it
    /// [`HASTE`], whatever it reads. A slow one is read all the same, once its first answer has come.
    pub fn hasty(archive: Arc<dyn FileSource>) -> Arc<dyn FileSource> {
        Arc::new(Self {
            archive,
            patience: PATIENCE,
            slowest: Some(Arc::default()),
            watchdog: Watchdog::default(),
        })
    }

    fn call<T: Send + 'static>(
        &self,
        (name, bytes): (&str, u64),
        call: impl FnOnce(&dyn FileSource, &str) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let limit = self.patience + Duration::from_secs((bytes >> 20).min(64));
        let usual = |slowest: &Arc<Mutex<Duration>>| (*slowest.lock() * 2).clamp(HASTE, limit);
        let limit = self.slowest.as_ref().map_or(limit, usual);
        let (archive, name, slowest) =
            (self.archive.clone(), name.to_owned(), self.slowest.clone());
        self.watchdog.run(limit, move || {
            let began = Instant::now();
            let answer = call(&*archive, &name);
            let is_silence = |why: &io::Error| why.kind() != io::ErrorKind::NotFound;
            if let Some(slowest) = slowest.filter(|_| !answer.as_ref().is_err_and(is_silence)) {
                let mut slowest = slowest.lock();
                *slowest = began.elapsed().max(*slowest);
            }
            answer
        })
    }
}

impl FileSource for Impatient {
    fn label(&self) -> String {
        self.archive.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.call((folder, 0), |archive, folder| archive.list(folder))
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        let after = after.to_owned();
        self.call((folder, 0), move |archive, folder| {
            archive.list_after(folder, &after, limit)
        })
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = range.end.saturating_sub(range.start);
        self.call((name, bytes), |archive, name| archive.read(name, range))
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        self.call((name, count), move |archive, name| {
            archive.read_end(name, count)
        })
    }

    fn is_object_store(&self) -> bool {
        self.archive.is_object_store()
    }

    fn is_archive(&self) -> bool {
        true
    }
}
