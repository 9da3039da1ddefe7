//! In a recovery every replica needs the same bytes of the archive at the same time. So each file
//! has one replica that reads it for all, and the archive serves every byte once.
//!
//! This changes only where bytes come from. They are verified like any others, and whatever goes
//! wrong with a relay, the replica that asked reads the archive itself.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::{
    ArchiveRead, Chunk, Connection, FilePart, ListUnsealed, ReadArchive, Reply, Request, TypedCall,
};
use kedge_store::FileSource;
use kedge_tasks::offload;
use kedge_trust::Hash;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::replica::{Replica, serving::files};

/// With fewer, too much would pass through each.
const FEWEST_RELAYS: usize = 3;
/// Longer reads are of whole segments, which replicas do not make in step.
const LONGEST_READ: u64 = 16 << 20;
/// A reply is copied several times on its way. Small ones, few at a time, reuse the same memory,
/// and touching new memory costs far more than a copy.
const CHUNK: usize = 256 << 10;
/// From each relay: 4 MiB, which fills 300 MB/s at a round trip of 12 ms.
const CHUNKS_AT_ONCE: usize = 16;
const BYTES_KEPT: u64 = 256 << 20;
/// What an entry counts for besides its bytes.
const ENTRY_BYTES: u64 = 4 << 10;
/// How long reads are kept for replicas that are behind.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// A cold archive may take this long, and a relay with it.
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// A relay that keeps a read waiting is asked this often whether it is alive, and gets as long again.
const PING: Duration = Duration::from_millis(500);

/// A read's bytes, and the file's length if the read was of its end.
type Read = (Bytes, u64);

/// Locked while it is being read.
type Slot = Arc<Mutex<Option<Read>>>;

/// This replica's recent reads of the archive.
pub(crate) struct ArchiveCache {
    archive: Arc<dyn FileSource>,
    /// With the weight of all of them.
    reads: Mutex<(LruCache<ArchiveRead, Slot>, u64)>,
}

impl ArchiveCache {
    /// Those who ask for the same at once wait for one read. A failure is not kept.
    fn read(&self, call: &ArchiveRead) -> io::Result<Read> {
        let slot = self.slot(call);
        let mut slot = slot.lock();
        if let Some(read) = &*slot {
            return Ok(read.clone());
        }
        Ok(slot.insert(read_from(&*self.archive, call)?).clone())
    }

    fn at_hand(&self, call: &ArchiveRead) -> Option<Read> {
        let slot = self.reads.lock().0.get(call)?.clone();
        slot.try_lock()?.clone()
    }

    fn slot(&self, call: &ArchiveRead) -> Slot {
        let (reads, weight) = &mut *self.reads.lock();
        if !reads.contains(call) {
            *weight += length(call) + ENTRY_BYTES;
        }
        let slot = reads.get_or_insert(call.clone(), Arc::default).clone();
        while *weight > BYTES_KEPT
            && let Some((oldest, _)) = reads.pop_lru()
        {
            *weight -= length(&oldest) + ENTRY_BYTES;
        }
        slot
    }
}

fn read_from(
    archive: &dyn FileSource,
    ArchiveRead { name, part }: &ArchiveRead,
) -> io::Result<Read> {
    match part {
        FilePart::Range(range) => Ok((archive.read(name, range.clone())?, 0)),
        FilePart::End(count) => archive.read_end(name, *count),
    }
}

fn length(call: &ArchiveRead) -> u64 {
    match &call.part {
        FilePart::Range(range) => range.end.saturating_sub(range.start),
        FilePart::End(count) => *count,
    }
}

impl Replica {
    /// The archive, with its reads divided among `replicas` if this is one of them.
    pub(crate) fn shared_archive(
        &self,
        replicas: &[Member],
        cancelled: &CancellationToken,
    ) -> Option<Arc<dyn FileSource>> {
        let (archive, setup) = (self.host.archive_source()?, &self.host.setup);
        let is_among = replicas.iter().any(|replica| replica.key == setup.key);
        if !archive.is_object_store() || !is_among || replicas.len() < FEWEST_RELAYS {
            return Some(archive);
        }
        let mut replicas = replicas.to_vec();
        replicas.sort_by_key(|replica| replica.key);
        let relay = |replica: Member| {
            (replica.key != setup.key).then(|| {
                Arc::new(Relay {
                    connection: Connection::new(setup.network.clone(), replica),
                    chunks: Semaphore::new(CHUNKS_AT_ONCE),
                    has_failed: AtomicBool::new(false),
                })
            })
        };
        Some(Arc::new(SharedArchive {
            cache: self.archive_cache()?,
            relays: replicas.into_iter().map(relay).collect(),
            runtime: Handle::current(),
            cancelled: cancelled.clone(),
        }))
    }

    /// The cache is there only while a recovery uses it, and for a little longer.
    fn archive_cache(&self) -> Option<Arc<ArchiveCache>> {
        let mut current = self.archive_cache.lock();
        if let Some(cache) = Weak::upgrade(&current) {
            return Some(cache);
        }
        let cache = Arc::new(ArchiveCache {
            archive: self.host.archive_source()?,
            reads: Mutex::new((LruCache::unbounded(), 0)),
        });
        *current = Arc::downgrade(&cache);
        let kept = cache.clone();
        tokio::spawn(async move {
            sleep(KEPT_FOR).await;
            drop(kept);
        });
        Some(cache)
    }

    /// Answers another replica's read of the archive.
    pub(crate) fn relay(
        &self,
        ReadArchive { read, from }: ReadArchive,
    ) -> impl Future<Output = Reply> + use<> {
        let cache = self
            .archive_cache()
            .filter(|_| length(&read) <= LONGEST_READ);
        let chunk = move |(bytes, file_length): Read| Chunk {
            total: bytes.len(),
            file_length,
            bytes: bytes.slice(from.min(bytes.len())..from.saturating_add(CHUNK).min(bytes.len())),
        };
        async move {
            let Some(cache) = cache else {
                return ReadArchive::reply(Ok(None));
            };
            let whole = match cache.at_hand(&read) {
                Some(whole) => Ok(Some(whole)),
                None => offload(move || files::if_shared(&read.name, || cache.read(&read))).await,
            };
            ReadArchive::reply(whole.map(|whole| whole.map(chunk)))
        }
    }
}

struct SharedArchive {
    cache: Arc<ArchiveCache>,
    /// In the same order on every replica. `None` stands for this one.
    relays: Vec<Option<Arc<Relay>>>,
    runtime: Handle,
    cancelled: CancellationToken,
}

struct Relay {
    connection: Connection,
    chunks: Semaphore,
    has_failed: AtomicBool,
}

impl Relay {
    /// Waits for a slow archive, but not for a relay that has stopped.
    async fn ask(&self, read: &ArchiveRead) -> Result<Option<Read>, Refusal> {
        let ping = TypedCall::for_files(ListUnsealed);
        let silence = async {
            loop {
                sleep(PING).await;
                self.connection.ask(&ping, PING).await?;
            }
        };
        tokio::select! {
            answer = self.gather(read) => answer,
            silence = silence => silence,
        }
    }

    /// The first chunk waits for the archive, so it takes no turn. The others are then at hand.
    async fn gather(&self, read: &ArchiveRead) -> Result<Option<Read>, Refusal> {
        let chunk = async |from| {
            let _turn = if from > 0 {
                self.chunks.acquire().await.ok()
            } else {
                None
            };
            let (read, connection) = (read.clone(), &self.connection);
            connection
                .ask(
                    &TypedCall::for_files(ReadArchive { read, from }),
                    READ_TIMEOUT,
                )
                .await
        };
        let Some(first) = chunk(0)
            .await?
            .filter(|first| first.total as u64 <= length(read))
        else {
            return Ok(None);
        };
        let mut whole = Vec::with_capacity(first.total);
        whole.extend_from_slice(&first.bytes);
        let later = stream::iter((CHUNK..first.total).step_by(CHUNK));
        let mut later = later.map(&chunk).buffered(CHUNKS_AT_ONCE);
        while let Some(Some(next)) = later.try_next().await? {
            whole.extend_from_slice(&next.bytes);
        }
        Ok((whole.len() == first.total).then(|| (whole.into(), first.file_length)))
    }
}

impl SharedArchive {
    fn divided(&self, name: &str, part: FilePart) -> io::Result<Read> {
        let (name, archive) = (name.to_owned(), &*self.cache.archive);
        let lot = u64::from_be_bytes(
            *Hash::sha256(name.as_bytes())
                .0
                .first_chunk()
                .expect("it is longer"),
        );
        let call = ArchiveRead { name, part };
        if length(&call) > LONGEST_READ || !files::is_shared(&call.name) {
            return read_from(archive, &call);
        }
        let Some(relay) = &self.relays[(lot % self.relays.len() as u64) as usize] else {
            return self.cache.read(&call);
        };
        if !relay.has_failed.load(Relaxed) {
            // On the runtime's few threads, since each one that allocates touches megabytes of heap.
            let (asked, read) = (relay.clone(), call.clone());
            let asking = self
                .cancelled
                .clone()
                .run_until_cancelled_owned(async move { asked.ask(&read).await });
            match self
                .runtime
                .block_on(self.runtime.spawn(asking))
                .ok()
                .flatten()
            {
                None => return Err(io::Error::other("the read was called off")),
                Some(Ok(Some(read))) => return Ok(read),
                // That replica may have another archive, or none.
                Some(Ok(None)) => {}
                Some(Err(_)) => relay.has_failed.store(true, Relaxed),
            }
        }
        read_from(archive, &call)
    }
}

impl FileSource for SharedArchive {
    fn label(&self) -> String {
        self.cache.archive.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.cache.archive.list(folder)
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        self.cache.archive.list_after(folder, after, limit)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.divided(name, FilePart::Range(range))?.0)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        self.divided(name, FilePart::End(count))
    }

    fn is_object_store(&self) -> bool {
        true
    }
}
