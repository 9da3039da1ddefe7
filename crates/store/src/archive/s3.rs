//! An S3 bucket behind blocking calls: requests spread over its gateways, and are tried again.
//!
//! A gateway may lag, so one alone can say only that a file is there. A listing is that of all of
//! them, and a file is absent once each has said so. Any that cannot be heard is noted.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    ops::Range,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    sync::{Arc, LazyLock, mpsc},
    time::{Duration, Instant},
};

use backon::{BackoffBuilder, ExponentialBuilder};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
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
    gateways: Arc<[Gateway]>,
    /// For how long a server that says it is busy is tried again.
    patience: Duration,
    /// The same for a gateway, once another has answered.
    patience_for_each: Duration,
    /// By their places, the gateways that an answer had to do without: when last, and why.
    unheard: Mutex<BTreeMap<usize, (Instant, String)>>,
    troubles: Arc<Troubles>,
}

#[derive(Default)]
struct Troubles {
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
            patience_for_each: Duration::ZERO,
            unheard: Mutex::default(),
            troubles: Arc::default(),
        })
    }

    pub(super) fn for_verdict(&self) -> Self {
        Self {
            location: self.location.clone(),
            prefix: self.prefix.clone(),
            gateways: self.gateways.clone(),
            patience: self.patience,
            patience_for_each: self.patience,
            unheard: Mutex::default(),
            troubles: self.troubles.clone(),
        }
    }

    pub(super) fn unheard(&self) -> Option<String> {
        let unheard = self.unheard.lock();
        let (place, (_, why)) = unheard.first_key_value()?;
        Some(format!(
            "gateway {} of {} may have more than the others, and failed: {why}. If it is gone for \
             good, take it out of AWS_ENDPOINT",
            place + 1,
            self.gateways.len()
        ))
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
            let (place, files) = bucket.first_answer(&path, LISTING_SILENCES, &list).await?;
            let mut listings = vec![(place, files)];
            listings.extend(bucket.other_answers(place, &list).collect::<Vec<_>>().await);
            if listings.iter().all(|(_, files)| files.is_err()) {
                return listings.swap_remove(0).1;
            }
            let heard = |(place, files): (_, io::Result<_>)| {
                files
                    .inspect_err(|why| bucket.note_unheard(place, why))
                    .ok()
            };
            Ok(listings.into_iter().filter_map(heard).flatten().collect())
        });
        let named = |file: &Object| {
            (
                source::join(folder, source::split(&file.key).1),
                measure(file),
            )
        };
        let mut files = Vec::from_iter(objects?.iter().map(named));
        files.sort_by(|one, other| one.0.cmp(&other.0));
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

    /// The first reply that any gateway gives. One that refuses may only have lost its way to the bucket.
    async fn retry<'a, T, F>(
        &'a self,
        path: &Path,
        most_silences: usize,
        request: impl Fn(&'a Gateway) -> F,
    ) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        let (refuser, refusal) = match self.first_answer(path, most_silences, &request).await? {
            (place, Err(refusal)) => (place, refusal),
            (_, reply) => return reply,
        };
        let mut others = pin!(self.other_answers(refuser, &request));
        while let Some((place, reply)) = others.next().await {
            match reply {
                Ok(reply) => return Ok(reply),
                Err(why)
                    if refusal.kind() == ErrorKind::NotFound && why.kind() != refusal.kind() =>
                {
                    self.note_unheard(place, &why);
                }
                Err(_) => {}
            }
        }
        Err(refusal)
    }

    /// The place of the first gateway to reply or to refuse for good, and what it said. It starts at
    /// the one that the path picks, so that load spreads and its caches are used.
    async fn first_answer<'a, T, F>(
        &'a self,
        path: &Path,
        most_silences: usize,
        request: &impl Fn(&'a Gateway) -> F,
    ) -> io::Result<(usize, io::Result<T>)>
    where
        F: Future<Output = io::Result<T>>,
    {
        let troubles = &*self.troubles;
        if (troubles.silent_at.lock()).is_some_and(|at| at.elapsed() < SHUNNED_FOR) {
            let message = format!("the archive {} was silent a moment ago", self.location);
            return Err(io::Error::new(ErrorKind::TimedOut, message));
        }
        let mut order = Vec::from_iter(self.gateways.iter().enumerate());
        let hash = blake3::hash(path.as_ref().as_bytes());
        let [high, low, ..] = *hash.as_bytes();
        order.rotate_left(usize::from(u16::from_be_bytes([high, low])) % self.gateways.len());
        order.sort_by_cached_key(|(_, gateway)| gateway.is_shunned());
        let (began, mut attempt, mut silences) = (Instant::now(), 0, 0);
        let mut pauses = pauses();
        loop {
            let (place, gateway) = order[attempt % order.len()];
            let reply = request(gateway).await;
            let is_silence = matches!(&reply, Err(error) if error.kind() == ErrorKind::TimedOut);
            troubles.is_silent.fetch_and(is_silence, Relaxed);
            let error = match reply {
                Err(error) if !is_final(&error) => error,
                reply => return Ok((place, reply)),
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
                is_silence && silences >= order.len() && troubles.is_silent.load(Relaxed);
            let is_given_up = silences == most_silences || is_still_silent;
            if is_given_up {
                troubles.is_silent.store(true, Relaxed);
                *troubles.silent_at.lock() = Some(Instant::now());
            }
            let is_busy = error.kind() == BUSY;
            if is_busy && began.elapsed() >= self.patience {
                *troubles.overloaded_at.lock() = Some(Instant::now());
            }
            let is_patient = is_busy
                && (troubles.overloaded_at.lock()).is_none_or(|at| at.elapsed() >= self.patience);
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

    /// The same of every gateway but `heard`. Those that were done without a moment ago are left out,
    /// or each listing and each missing file would wait for them.
    fn other_answers<'a, T, F>(
        &'a self,
        heard: usize,
        request: &impl Fn(&'a Gateway) -> F,
    ) -> impl Stream<Item = (usize, io::Result<T>)>
    where
        F: Future<Output = io::Result<T>>,
    {
        let answer = move |place: usize| async move {
            let (gateway, began, mut pauses) = (&self.gateways[place], Instant::now(), pauses());
            // A verdict fails for want of a gateway, so one that was well until now may stall once.
            let mut may_stall = !self.patience_for_each.is_zero() && !gateway.is_shunned();
            for attempt in 1.. {
                let error = match request(gateway).await {
                    Err(error) if !is_final(&error) => error,
                    reply => return Some((place, reply)),
                };
                gateway.note_failure();
                let is_patient = error.kind() == BUSY && began.elapsed() < self.patience_for_each;
                let is_silent =
                    error.kind() == ErrorKind::TimedOut && !std::mem::take(&mut may_stall);
                if is_silent || (attempt >= ATTEMPTS && !is_patient) {
                    self.note_unheard(place, &error);
                    break;
                }
                tokio::time::sleep(pauses.next().unwrap_or(LONGEST_BACKOFF)).await;
            }
            None
        };
        let unheard = self.unheard.lock();
        let is_due = |place: &usize| {
            *place != heard
                && (unheard.get(place)).is_none_or(|(at, _)| at.elapsed() >= SHUNNED_FOR)
        };
        let answers = (0..self.gateways.len()).filter(is_due).map(answer);
        FuturesUnordered::from_iter(answers).filter_map(std::future::ready)
    }

    fn note_unheard(&self, place: usize, why: &io::Error) {
        (self.unheard.lock()).insert(place, (Instant::now(), why.to_string()));
    }

    fn path(&self, name: &str) -> io::Result<Path> {
        Path::parse(source::join(&self.prefix, name)).map_err(io::Error::other)
    }
}

fn pauses() -> impl Iterator<Item = Duration> {
    let pauses = ExponentialBuilder::new().with_min_delay(FIRST_BACKOFF);
    (pauses.with_max_delay(LONGEST_BACKOFF).without_max_times()).build()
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
