//! In a recovery every new replica needs the same bytes at the same time. So each range has one
//! machine that fetches it for all, and the keepers and the archive send every byte about once.
//!
//! All rank the machines alike for each range. One that fails or is late is passed over, so its share
//! falls evenly to the others, and at worst to the machine that asks.
//!
//! This changes only where bytes come from. They are verified like any others.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kedge_books::Member;
use kedge_peer::Version;
use kedge_protocol::files::not_relaying;
use kedge_protocol::{Connection, ReadRelayed, Refusal, Reply, Request, TypedCall};
use kedge_reader::{LONGEST_RANGE, Patience, Together};
use kedge_store::packed::Sent;
use kedge_store::{Done, Fetch, FilePart};
use kedge_tasks::offload;
use kedge_trust::{Fingerprint, Hash};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::replica::{Replica, serving::files};

/// A machine keeps what it has fetched until all have had it, up to so many bytes.
const BYTES_KEPT: u64 = 256 << 20;
/// And for so long after its own restore and the last call, for machines that are behind.
const KEPT_FOR: Duration = Duration::from_secs(5);
/// A cold archive may take this long, and a relay with it.
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// A machine mostly waits for the sources that all share, and asking another only doubles their load.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
/// A machine that has refused is asked again after this long: it may not have begun.
const PASSED_OVER: Duration = Duration::from_millis(200);

type Read = Shared<BoxFuture<'static, Option<Sent>>>;

/// What this machine fetches for all.
pub(crate) struct Share {
    sources: Arc<Together>,
    peers: Vec<Member>,
    machines: Vec<Member>,
    kept: Mutex<Kept>,
    _reads_end_with_this: DropGuard,
}

struct Kept {
    /// Each with how many machines have asked for it.
    reads: LruCache<FilePart, (Read, usize)>,
    bytes: u64,
    last_asked: Instant,
}

impl Share {
    /// Those who ask for the same range get one read of it.
    fn read(&self, part: FilePart) -> Read {
        let mut kept = self.kept.lock();
        kept.last_asked = Instant::now();
        if !kept.reads.contains(&part) {
            kept.bytes += part.length();
        }
        let fetch = || {
            (
                fetch(self.sources.clone(), part.clone()).boxed().shared(),
                0,
            )
        };
        let (read, askers) = kept.reads.get_or_insert_mut(part.clone(), fetch);
        *askers += 1;
        let (read, is_spent) = (read.clone(), *askers >= self.machines.len());
        if is_spent {
            kept.reads.demote(&part);
        }
        let limit = BYTES_KEPT.min(kept.bytes - u64::from(is_spent) * part.length());
        while kept.bytes > limit
            && let Some((oldest, _)) = kept.reads.pop_lru()
        {
            kept.bytes -= oldest.length();
        }
        read
    }
}

async fn fetch(sources: Arc<Together>, part: FilePart) -> Option<Sent> {
    let (done, sent) = oneshot::channel();
    sources.begin(part, Box::new(|sent| drop(done.send(sent))));
    Some(match sent.await.ok()?.ok()? {
        plain @ Sent::Plain(_) => offload(|| plain.packed()).await,
        packed => packed,
    })
}

/// The way to every machine's share.
struct Relay {
    this: Weak<Self>,
    own: (Fingerprint, Arc<Share>),
    others: Vec<Arc<Other>>,
    runtime: Handle,
    cancelled: CancellationToken,
}

struct Other {
    connection: Connection,
    /// The same for all machines.
    patience: Arc<Mutex<Patience>>,
    /// How many of its reads are late.
    late: AtomicUsize,
    refused_at: Mutex<Option<Instant>>,
}

impl Other {
    fn is_passed_over(&self) -> bool {
        let has_refused = (self.refused_at.lock()).is_some_and(|at| at.elapsed() < PASSED_OVER);
        has_refused || self.late.load(Relaxed) > 0
    }

    async fn ask(&self, part: FilePart) -> Result<Option<Sent>, Refusal> {
        if self.connection.version().await? < Version::V4 {
            return Err(not_relaying());
        }
        let call = TypedCall::for_files(ReadRelayed(part));
        self.connection.ask(&call, READ_TIMEOUT).await
    }

    /// Signals `move_on` if the answer is late, or has no bytes.
    async fn read(self: Arc<Self>, part: FilePart, move_on: oneshot::Sender<()>) -> Option<Sent> {
        let (began, mut move_on) = (Instant::now(), Some(move_on));
        let mut asking = std::pin::pin!(self.ask(part));
        let answer = loop {
            if let Ok(answer) = timeout(PASSED_OVER / 2, &mut asking).await {
                break answer;
            } else if began.elapsed() > self.patience.lock().limit().max(LEAST_PATIENCE) {
                move_on.take().map(|it| it.send(()));
                self.late.fetch_add(1, Relaxed);
                let answer = asking.await;
                self.late.fetch_sub(1, Relaxed);
                break answer;
            }
        };
        let note = |_: &_| *self.refused_at.lock() = Some(Instant::now());
        let sent = answer.inspect_err(note).ok().flatten();
        match sent {
            Some(_) => self.patience.lock().note(began.elapsed()),
            None => drop(move_on.map(|it| it.send(()))),
        }
        sent
    }
}

impl Relay {
    async fn read(self: Arc<Self>, part: FilePart) -> Option<Sent> {
        let lot = |key: &Fingerprint| {
            let start = part.range.start.to_be_bytes();
            Hash::sha256(&[&key.0[..], &start, part.name.as_bytes()].concat())
        };
        let ranked = self
            .others
            .iter()
            .map(|it| (lot(&it.connection.peer().key), it));
        let (mut ranked, own) = (Vec::from_iter(ranked), lot(&self.own.0));
        ranked.retain(|(lot, _)| *lot < own);
        ranked.sort_by_key(|(lot, _)| *lot);
        let mut asked = FuturesUnordered::new();
        for (_, other) in ranked.into_iter().filter(|it| !it.1.is_passed_over()) {
            let (move_on, told) = oneshot::channel();
            // It goes on if another is quicker, since its end shows that the machine is back.
            let asking = other.clone().read(part.clone(), move_on);
            let asking = tokio::spawn(self.cancelled.clone().run_until_cancelled_owned(asking));
            asked.push(asking.map(|it| it.ok().flatten().flatten()).boxed());
            tokio::select! {
                biased;
                Some(sent) = first_of(&mut asked) => return Some(sent),
                Ok(()) = told => {}
                else => {}
            }
        }
        asked.push(self.own.1.read(part).boxed());
        first_of(&mut asked).await
    }
}

/// The first read that gives bytes, or `None` once all have failed.
async fn first_of(asked: &mut FuturesUnordered<BoxFuture<'static, Option<Sent>>>) -> Option<Sent> {
    loop {
        if let Some(sent) = asked.next().await? {
            return Some(sent);
        }
    }
}

impl Fetch for Relay {
    fn begin(&self, part: FilePart, done: Done) {
        let this = self.this.upgrade().expect("the caller holds it");
        let reading = (self.cancelled.clone()).run_until_cancelled_owned(this.read(part));
        let failed = || io::Error::other("no machine has relayed it");
        (self.runtime).spawn(reading.map(move |sent| done(sent.flatten().ok_or_else(failed))));
    }

    fn warm(&self) {
        self.own.1.sources.warm();
        self.others.iter().for_each(|it| it.connection.warm());
    }

    fn has_lost_touch_with(&self, label: &str) -> bool {
        self.own.1.sources.has_lost_touch_with(label)
    }
}

impl Replica {
    /// Shares the fetching from `peers` and the archive among `machines`, if this is one of several.
    /// Its reads fail once `cancelled`. The others are served for as long as it is held, and a little longer.
    pub(crate) fn relay(
        &self,
        (peers, machines): (&[Member], &[Member]),
        cancelled: &CancellationToken,
    ) -> Option<Arc<dyn Fetch>> {
        let (setup, is_other) = (&self.host.setup, |it: &&Member| {
            it.key != self.host.setup.key
        });
        let others = Vec::from_iter(machines.iter().filter(is_other));
        if others.is_empty() || others.len() == machines.len() {
            return None;
        }
        let share = self.share_of(peers, machines);
        let patience = Arc::<Mutex<Patience>>::default();
        let other = |machine: &Member| {
            Arc::new(Other {
                connection: Connection::new(setup.network.clone(), machine.clone()),
                patience: patience.clone(),
                late: AtomicUsize::new(0),
                refused_at: Mutex::default(),
            })
        };
        let relay = Arc::new_cyclic(|this| Relay {
            this: this.clone(),
            own: (setup.key, share),
            others: others.into_iter().map(other).collect(),
            runtime: Handle::current(),
            cancelled: cancelled.clone(),
        });
        Some(relay)
    }

    /// A restore that joins or follows another of the same machines goes on with its share.
    fn share_of(&self, peers: &[Member], machines: &[Member]) -> Arc<Share> {
        let mut current = self.share.lock();
        let is_same = |it: &Arc<Share>| it.peers == peers && it.machines == machines;
        if let Some(share) = current.upgrade().filter(is_same) {
            return share;
        }
        let ended = self.stopping.child_token();
        let others = peers.iter().filter(|it| it.key != self.host.setup.key);
        let others = others.map(|peer| files::of_peer(&self.host, peer, &ended));
        let share = Arc::new(Share {
            sources: Together::new(others.chain(self.host.archive_source()).collect()),
            peers: peers.into(),
            machines: machines.into(),
            kept: Mutex::new(Kept {
                reads: LruCache::unbounded(),
                bytes: 0,
                last_asked: Instant::now(),
            }),
            _reads_end_with_this: ended.drop_guard(),
        });
        *current = Arc::downgrade(&share);
        let held = share.clone();
        tokio::spawn(async move {
            while Arc::strong_count(&held) > 1 || held.kept.lock().last_asked.elapsed() < KEPT_FOR {
                sleep(KEPT_FOR / 5).await;
            }
        });
        share
    }

    /// Whether `key` is that of a machine with which this one shares a fetch.
    pub(crate) fn shares_with(&self, key: &Fingerprint) -> bool {
        (self.share.lock().upgrade())
            .is_some_and(|share| share.machines.iter().any(|it| it.key == *key))
    }

    /// Answers another machine's read of this one's share.
    pub(crate) async fn pass_on(self: Arc<Self>, ReadRelayed(part): ReadRelayed) -> Reply {
        let is_fair = part.length() <= LONGEST_RANGE && files::is_shared(&part.name);
        if self.share.lock().strong_count() == 0 {
            // The call that begins its restore may be on its way.
            sleep(PASSED_OVER).await;
        }
        let share = self.share.lock().upgrade().filter(|_| is_fair);
        let read = share.ok_or_else(not_relaying)?.read(part);
        ReadRelayed::reply(Ok(read.await))
    }
}
