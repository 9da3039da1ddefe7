//! How the replicas of a recovery see each other's part in a divided replay.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use kedge_books::Member;
use kedge_protocol::files::CHUNK;
use kedge_protocol::{AskReplay, Connection, ReadTally, Reply, Request, TypedCall};
use kedge_restore::{ReplayStatus, Workers};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::replica::Replica;

/// A shorter ledger is replayed in a moment by each replica alone.
const FEWEST_TRANSACTIONS: u64 = 250_000;
/// Each range costs a digest, and the slowest replica's last one is waited for.
const RANGES_EACH: u64 = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// After this much silence a replica's range is free again.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
const TALLY_KEPT: Duration = Duration::from_secs(120);

type Heard = Arc<Mutex<BTreeMap<u32, ReplayStatus>>>;

/// What a replica shows of its part. It outlives the replay, so that slower ones can finish theirs.
#[derive(Default)]
pub(crate) struct Published {
    status: Mutex<Option<ReplayStatus>>,
    tally: Mutex<Option<Bytes>>,
}

impl Published {
    pub fn status(&self) -> Option<ReplayStatus> {
        self.status.lock().clone()
    }

    pub fn read_tally(&self, ReadTally(start): ReadTally) -> Reply {
        let chunk = |tally: Bytes| {
            let within = |at: u64| at.min(tally.len() as u64) as usize;
            tally.slice(within(start)..within(start.saturating_add(CHUNK)))
        };
        ReadTally::reply(Ok(self.tally.lock().clone().map(chunk)))
    }
}

struct Replicas {
    rank: u32,
    others: Vec<(u32, Arc<Connection>)>,
    published: Arc<Published>,
    heard: Heard,
    runtime: Handle,
    /// Begun only if there is a replay.
    polls: OnceLock<Vec<AbortOnDropHandle<()>>>,
}

impl Replica {
    /// The workers for a full replay among `replicas`, if this is one of them.
    pub(crate) fn workers(&self, replicas: &[Member]) -> Option<Arc<dyn Workers>> {
        let (setup, mut replicas) = (&self.host.setup, replicas.to_vec());
        replicas.sort_by_key(|replica| replica.key);
        let rank = replicas.iter().position(|it| it.key == setup.key)? as u32;
        let others = (0..).zip(replicas).filter(|(other, _)| *other != rank);
        let connect = |replica| Arc::new(Connection::new(setup.network.clone(), replica));
        Some(Arc::new(Replicas {
            rank,
            others: others.map(|(rank, other)| (rank, connect(other))).collect(),
            published: self.replay.clone(),
            heard: Heard::default(),
            runtime: Handle::current(),
            polls: OnceLock::new(),
        }))
    }
}

impl Workers for Replicas {
    fn ranges(&self, transactions: u64) -> u32 {
        let workers = self.others.len() as u64 + 1;
        match workers > 1 && transactions >= FEWEST_TRANSACTIONS {
            true => {
                (workers * (transactions / FEWEST_TRANSACTIONS / workers).clamp(1, RANGES_EACH))
                    as u32
            }
            false => 1,
        }
    }

    fn rank(&self) -> u32 {
        self.rank
    }

    fn count(&self) -> u32 {
        self.others.len() as u32 + 1
    }

    fn publish(&self, status: &ReplayStatus) {
        *self.published.status.lock() = Some(status.clone());
    }

    fn others(&self) -> Vec<(u32, ReplayStatus)> {
        let start = |(rank, connection): &(u32, Arc<Connection>)| {
            let poll = poll(*rank, connection.clone(), self.heard.clone());
            AbortOnDropHandle::new(self.runtime.spawn(poll))
        };
        self.polls
            .get_or_init(|| self.others.iter().map(start).collect());
        self.heard.lock().clone().into_iter().collect()
    }

    fn share(&self, tally: Bytes) {
        *self.published.tally.lock() = Some(tally);
    }

    fn fetch_tally(&self, rank: u32, length: u64) -> Option<Bytes> {
        let (_, connection) = self.others.iter().find(|(other, _)| *other == rank)?;
        let mut tally = Vec::new();
        for start in (0..length).step_by(CHUNK as usize) {
            let call = TypedCall::for_files(ReadTally(start));
            let _clock = self.runtime.enter();
            let chunk = self.runtime.block_on(connection.ask(&call, CHUNK_TIMEOUT));
            tally.extend_from_slice(&chunk.ok()??);
        }
        (tally.len() as u64 == length).then(|| tally.into())
    }
}

/// A tally may take hundreds of megabytes.
impl Drop for Replicas {
    fn drop(&mut self) {
        let (published, own) = (self.published.clone(), self.published.tally.lock().clone());
        if let Some(own) = own.map(|tally| tally.len()) {
            self.runtime.spawn(async move {
                sleep(TALLY_KEPT).await;
                published.tally.lock().take_if(|tally| tally.len() == own);
            });
        }
    }
}

async fn poll(rank: u32, connection: Arc<Connection>, heard: Heard) {
    let call = TypedCall::for_files(AskReplay);
    loop {
        let answer = connection.ask(&call, STATUS_TIMEOUT).await;
        match answer.ok().flatten() {
            Some(status) => drop(heard.lock().insert(rank, status)),
            None => {
                (heard.lock().get_mut(&rank).into_iter()).for_each(|last| last.working_on = None)
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

impl std::fmt::Debug for Replicas {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "worker {} of {}", self.rank, self.others.len() + 1)
    }
}
