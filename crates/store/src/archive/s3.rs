//! An S3 bucket behind blocking calls: requests spread over its gateways, and are tried again.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    sync::{Arc, LazyLock, mpsc},
    time::{Duration, Instant},
};

use backon::{BackoffBuilder, ExponentialBuilder};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use object_store::{GetRange, path::Path};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use super::{
    S3Settings, bad_location,
    failure::{BUSY, is_final},
    gateway::{File, Gateway, SHUNNED_FOR},
    listing::Object,
};
use crate::source;

/// A long read is made of parts of this size, so that a failure repeats only one.
const PART: u64 = 8 << 20;
const PARTS_AT_ONCE: usize = 4;
const ATTEMPTS: usize = 5;
/// A listing is a search, and other sources may have what it looks for, so it gives up sooner.
const LISTING_SILENCES: usize = 2;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);

/// The archive's own threads, so that a caller needs no runtime and may be inside another.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads(threads.min(8))
        .thread_name("archive")
        .enable_all()
        .build()
        .expect("the system can start threads")
});

pub(super) struct Bucket {
    location: String,
    prefix: String,
    gateways: Vec<Gateway>,
    /// For how long a server that says it is busy is tried again.
    patience: Duration,
    /// When a request last met nothing but silence. Those that follow it fail at once for a while,
    /// so that callers move on to other copies without each waiting as long.
    silent_at: Mutex<Option<Instant>>,
    /// Whether nothing but silence has come since. One more from each gateway then ends a request.
    ///
    /// Otherwise a recovery's reads wait out all their attempts although a listing has given up, and
    /// its later steps do so again, while the service stays closed.
    is_silent: AtomicBool,
    /// When a request last used up its patience. For as long again the next get none, likewise.
    /// S3 throttles by prefix, so an answer to another request shows nothing.
    overloaded_at: Mutex<Option<Instant>>,
}

impl Bucket {
    pub(super) fn new(location: &str, settings: &S3Settings) -> io::Result<Self> {
        let path = location.strip_prefix("s3://").unwrap_or_default();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let in_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if bucket.is_empty() || !bucket.bytes().all(in_name) || Path::parse(prefix).is_err() {
            return Err(bad_location(location));
        }
        let mut endpoints: Vec<_> = settings.endpoints.iter().map(|url| Some(&**url)).collect();
        if endpoints.is_empty() {
            endpoints.push(None);
        }
        let gateways = endpoints
            .into_iter()
            .map(|url| Gateway::new(bucket, url, settings));
        Ok(Self {
            location: location.to_owned(),
            prefix: prefix.trim_matches('/').to_owned(),
            gateways: gateways.collect::<io::Result<_>>()?,
            patience: settings.stall,
            silent_at: Mutex::new(None),
            is_silent: AtomicBool::new(false),
            overloaded_at: Mutex::new(None),
        })
    }

    pub(super) fn label(&self) -> &str {
        &self.location
    }

    pub(super) fn list(self: &Arc<Self>, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.objects(folder, "", usize::MAX, |file| file.size)
    }

    pub(super) fn list_versions(self: &Arc<Self>, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.objects(folder, "", usize::MAX, |file| source::version(file))
    }

    pub(super) fn list_after(
        self: &Arc<Self>,
        folder: &str,
        after: &str,
        limit: usize,
    ) -> io::Result<Vec<String>> {
        let names = self.objects(folder, after, limit, |_| 0)?.into_iter();
        Ok(names.map(|(name, _)| name).take(limit).collect())
    }

    /// At least `limit` of the files in `folder` whose keys follow `after`, if there are as many,
    /// each with its `measure`.
    fn objects(
        self: &Arc<Self>,
        folder: &str,
        after: &str,
        limit: usize,
        measure: fn(&Object) -> u64,
    ) -> io::Result<Vec<(String, u64)>> {
        let (bucket, path) = (self.clone(), self.path(folder)?);
        let (prefix, after) = (prefix_of(&path), source::join(&self.prefix, after));
        let objects = wait(async move {
            let list = |gateway| Gateway::lister(gateway).files(&prefix, &after, limit);
            let list = &list;
            let files = bucket.retry(&path, LISTING_SILENCES, list).await?;
            if !files.is_empty() || bucket.gateways.len() == 1 {
                return Ok(files);
            }
            let any = |gateway| async move {
                let files = Some(list(gateway).await?).filter(|files| !files.is_empty());
                files.ok_or(io::Error::from(ErrorKind::NotFound))
            };
            Ok(bucket.second_opinion(None, &any).await.unwrap_or(files))
        });
        let named = |file: &Object| {
            (
                source::join(folder, source::split(&file.key).1),
                measure(file),
            )
        };
        let mut files = Vec::from_iter(objects?.iter().map(named));
        files.sort_unstable();
        files.dedup_by(|one, other| one.0 == other.0);
        Ok(files)
    }

    /// At least the first `limit` versions of the files in `folder`, with their names as their keys.
    pub(super) fn versions(
        self: &Arc<Self>,
        folder: &str,
        limit: usize,
    ) -> io::Result<Vec<Object>> {
        let (bucket, path) = (self.clone(), self.path(folder)?);
        let mut versions = wait(async move {
            let prefix = prefix_of(&path);
            let list = |gateway| Gateway::lister(gateway).versions(&prefix, limit);
            bucket.retry(&path, LISTING_SILENCES, list).await
        })?;
        for version in &mut versions {
            version.key = source::join(folder, source::split(&version.key).1);
        }
        Ok(versions)
    }

    pub(super) fn read_end(
        self: &Arc<Self>,
        name: &str,
        version: Option<String>,
        count: u64,
    ) -> io::Result<(Bytes, u64)> {
        let (bucket, file) = (self.clone(), (self.path(name)?, version));
        let (bytes, length) = wait(async move {
            // S3 refuses a range of no bytes.
            let read = |gateway| Gateway::read(gateway, &file, GetRange::Suffix(count.max(1)));
            bucket.retry(&file.0, ATTEMPTS, read).await
        })?;
        let bytes = Bytes::from(bytes);
        Ok((if count == 0 { Bytes::new() } else { bytes }, length))
    }

    pub(super) fn put(self: &Arc<Self>, name: &str, bytes: Bytes) -> io::Result<()> {
        let (bucket, path) = (self.clone(), self.path(name)?);
        wait(async move {
            let upload = |gateway| Gateway::put(gateway, &path, bytes.clone());
            bucket.retry(&path, ATTEMPTS, upload).await
        })
    }

    pub(super) fn read(
        self: &Arc<Self>,
        name: &str,
        version: Option<String>,
        range: Range<u64>,
    ) -> io::Result<Bytes> {
        if range.is_empty() {
            return self.read(name, version, 0..1).map(|_| Bytes::new());
        }
        let (bucket, file) = (self.clone(), (self.path(name)?, version));
        wait(async move { bucket.read_in_parts(&file, range).await })
    }

    /// The first part tells the file's length, and the rest then come several at once.
    async fn read_in_parts(&self, file: &File, range: Range<u64>) -> io::Result<Bytes> {
        let path = &file.0;
        let part = |start: u64| {
            let part = start..range.end.min(start.saturating_add(PART));
            self.retry(path, ATTEMPTS, move |gateway| {
                gateway.read(file, part.clone().into())
            })
        };
        let (mut bytes, length) = part(range.start).await?;
        let end = range.end.min(length);
        let wanted = usize::try_from(end.saturating_sub(range.start)).map_err(io::Error::other)?;
        bytes.try_reserve_exact(wanted.saturating_sub(bytes.len()))?;
        let starts = (range.start..end).step_by(PART as usize).skip(1);
        let mut parts = stream::iter(starts).map(part).buffered(PARTS_AT_ONCE);
        while let Some((part, length_now)) = parts.try_next().await? {
            if length_now != length {
                return Err(io::Error::other(format!(
                    "{path} changed while it was read"
                )));
            }
            bytes.extend_from_slice(&part);
        }
        Ok(bytes.into())
    }

    /// Starts at the gateway that the path picks, so that load spreads and its caches are used.
    async fn retry<'a, T, F>(
        &'a self,
        path: &Path,
        most_silences: usize,
        request: impl Fn(&'a Gateway) -> F,
    ) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        if self
            .silent_at
            .lock()
            .is_some_and(|at| at.elapsed() < SHUNNED_FOR)
        {
            let message = format!("the archive {} was silent a moment ago", self.location);
            return Err(io::Error::new(ErrorKind::TimedOut, message));
        }
        let mut order: Vec<_> = self.gateways.iter().collect();
        let hash = blake3::hash(path.as_ref().as_bytes());
        let [high, low, ..] = *hash.as_bytes();
        order.rotate_left(usize::from(u16::from_be_bytes([high, low])) % self.gateways.len());
        order.sort_by_cached_key(|gateway| gateway.is_shunned());
        let (began, mut attempt, mut silences) = (Instant::now(), 0, 0);
        let pauses = ExponentialBuilder::new().with_min_delay(FIRST_BACKOFF);
        let pauses = pauses.with_max_delay(LONGEST_BACKOFF).without_max_times();
        let mut pauses = pauses.build();
        loop {
            let gateway = order[attempt % order.len()];
            let reply = request(gateway).await;
            let is_silence = matches!(&reply, Err(error) if error.kind() == ErrorKind::TimedOut);
            self.is_silent.fetch_and(is_silence, Relaxed);
            let error = match reply {
                Err(error) if is_final(&error) => {
                    let second = self.second_opinion(Some(gateway), &request).await;
                    return second.ok_or(error);
                }
                Err(error) => error,
                reply => return reply,
            };
            gateway.note_failure();
            attempt += 1;
            silences += usize::from(is_silence);
            let pause = pauses.next().unwrap_or(LONGEST_BACKOFF);
            let paused_until = tokio::time::Instant::now() + pause;
            if is_silence && silences < most_silences {
                // A listing that began with this request is about to give up.
                tokio::time::sleep_until(paused_until).await;
            }
            let is_still_silent =
                is_silence && silences >= order.len() && self.is_silent.load(Relaxed);
            let is_given_up = silences == most_silences || is_still_silent;
            if is_given_up {
                self.is_silent.store(true, Relaxed);
                *self.silent_at.lock() = Some(Instant::now());
            }
            let is_busy = error.kind() == BUSY;
            if is_busy && began.elapsed() >= self.patience {
                *self.overloaded_at.lock() = Some(Instant::now());
            }
            let is_patient = is_busy
                && (self.overloaded_at.lock()).is_none_or(|at| at.elapsed() >= self.patience);
            if is_given_up || (attempt >= ATTEMPTS && !is_patient) {
                let message = format!(
                    "the archive {} failed {attempt} times: {error}",
                    self.location
                );
                return Err(io::Error::new(error.kind(), message));
            }
            tracing::debug!(%path, %error, "trying the archive again");
            tokio::time::sleep_until(paused_until).await;
        }
    }

    /// The first reply of the gateways other than `refuser`, which may only have lost its way to
    /// the bucket. Those that failed lately are left out, or each missing file would wait for them.
    async fn second_opinion<'a, T, F>(
        &'a self,
        refuser: Option<&Gateway>,
        request: &impl Fn(&'a Gateway) -> F,
    ) -> Option<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        let mut replies = FuturesUnordered::new();
        for gateway in &self.gateways {
            if refuser.is_none_or(|own| !std::ptr::eq(gateway, own)) && !gateway.is_shunned() {
                replies.push(async move { (gateway, request(gateway).await) });
            }
        }
        while let Some((gateway, reply)) = replies.next().await {
            match reply {
                Ok(reply) => return Some(reply),
                Err(error) if is_final(&error) => {}
                Err(_) => gateway.note_failure(),
            }
        }
        None
    }

    fn path(&self, name: &str) -> io::Result<Path> {
        Path::parse(source::join(&self.prefix, name)).map_err(io::Error::other)
    }
}

/// What the keys of a folder's files begin with.
fn prefix_of(folder: &Path) -> String {
    source::join(folder.as_ref(), "")
}

fn wait<T: Send + 'static>(
    request: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = mpsc::sync_channel(1);
    RUNTIME.spawn(async move { sender.send(request.await).is_ok() });
    receiver.recv().map_err(io::Error::other)?
}
