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
use object_store::{GetRange, ObjectMeta, path::Path};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use super::{
    IN_COLD_STORAGE, Marker, S3Settings, bad_location,
    failure::BUSY,
    gateway::{Gateway, SHUNNED_FOR},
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
    /// Whether the last request to end used up its patience. The next then get none, likewise.
    is_overloaded: AtomicBool,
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
            is_overloaded: AtomicBool::new(false),
        })
    }

    pub(super) fn label(&self) -> &str {
        &self.location
    }

    pub(super) fn list(self: &Arc<Self>, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.objects(folder, None, usize::MAX, |file| file.size)
    }

    pub(super) fn list_versions(self: &Arc<Self>, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let version =
            |file: &ObjectMeta| source::version((file.size, &file.e_tag, file.last_modified));
        self.objects(folder, None, usize::MAX, version)
    }

    pub(super) fn list_after(
        self: &Arc<Self>,
        folder: &str,
        after: &str,
        limit: usize,
    ) -> io::Result<Vec<String>> {
        let key = (!after.is_empty()).then(|| source::join(&self.prefix, after));
        let names = self.objects(folder, key, limit, |_| 0)?.into_iter();
        Ok(names.map(|(name, _)| name).take(limit).collect())
    }

    /// At least `limit` of the files in `folder` whose keys follow `after`, if there are as many,
    /// each with its `measure`.
    fn objects(
        self: &Arc<Self>,
        folder: &str,
        after: Option<String>,
        limit: usize,
        measure: fn(&ObjectMeta) -> u64,
    ) -> io::Result<Vec<(String, u64)>> {
        let (bucket, path) = (self.clone(), self.path(folder)?);
        let marker = self.path(Marker::FILE)?;
        let objects = wait(async move {
            let (path, marker, after) = (&path, &marker, after.as_deref());
            let list = |gateway| async move {
                let files = Gateway::list(gateway, path, after, limit).await?;
                if files.is_empty() {
                    Gateway::check_lists(gateway, marker).await?;
                }
                Ok(files)
            };
            let files = bucket.retry(path, LISTING_SILENCES, list).await?;
            if !files.is_empty() || bucket.gateways.len() == 1 {
                return Ok(files);
            }
            let any = |gateway| async move {
                let files = Some(list(gateway).await?).filter(|files| !files.is_empty());
                files.ok_or(io::Error::from(ErrorKind::NotFound))
            };
            Ok(bucket.second_opinion(None, &any).await.unwrap_or(files))
        });
        let mut files: Vec<_> = objects?
            .iter()
            .filter_map(|file| {
                Some((
                    source::join(folder, file.location.filename()?),
                    measure(file),
                ))
            })
            .collect();
        files.sort_unstable();
        Ok(files)
    }

    pub(super) fn read_end(self: &Arc<Self>, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        let (bucket, path) = (self.clone(), self.path(name)?);
        let (bytes, length) = wait(async move {
            // S3 refuses a range of no bytes.
            let read = |gateway| Gateway::read(gateway, &path, GetRange::Suffix(count.max(1)));
            bucket.retry(&path, ATTEMPTS, read).await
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

    pub(super) fn read(self: &Arc<Self>, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        if range.is_empty() {
            return self.read(name, 0..1).map(|_| Bytes::new());
        }
        let (bucket, path) = (self.clone(), self.path(name)?);
        wait(async move { bucket.read_in_parts(&path, range).await })
    }

    /// The first part tells the file's length, and the rest then come several at once.
    async fn read_in_parts(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes> {
        let part = |start: u64| {
            let part = start..range.end.min(start.saturating_add(PART));
            self.retry(path, ATTEMPTS, move |gateway| {
                gateway.read(path, part.clone().into())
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
                Err(error) if is_refusal(&error) => {
                    self.is_overloaded.store(false, Relaxed);
                    let second = self.second_opinion(Some(gateway), &request).await;
                    return second.ok_or(error);
                }
                Err(error) => error,
                reply => return reply.inspect(|_| self.is_overloaded.store(false, Relaxed)),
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
                self.is_overloaded.store(true, Relaxed);
            }
            let is_patient = is_busy && !self.is_overloaded.load(Relaxed);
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
                Err(error) if is_refusal(&error) => {}
                Err(_) => gateway.note_failure(),
            }
        }
        None
    }

    fn path(&self, name: &str) -> io::Result<Path> {
        Path::parse(source::join(&self.prefix, name)).map_err(io::Error::other)
    }
}

/// Whether the gateway gave an answer that asking it again would not change.
fn is_refusal(error: &io::Error) -> bool {
    use ErrorKind::{InvalidInput, NotFound, PermissionDenied};
    [NotFound, PermissionDenied, InvalidInput, IN_COLD_STORAGE].contains(&error.kind())
}

fn wait<T: Send + 'static>(
    request: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = mpsc::sync_channel(1);
    RUNTIME.spawn(async move { sender.send(request.await).is_ok() });
    receiver.recv().map_err(io::Error::other)?
}
