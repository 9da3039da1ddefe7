//! How the replicas of a recovery see each other's part in a divided replay.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::{AskReplay, Connection, TypedCall};
use kedge_restore::{ReplayStatus, Workers};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::Replica;

/// A shorter ledger is replayed in a moment by each replica alone.
const FEWEST_TRANSACTIONS: u64 = 250_000;
/// Each range costs a digest, and the slowest replica's last one is waited for.
const RANGES_EACH: u64 = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// After this much silence a replica's range is free again.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

type Heard = Arc<Mutex<BTreeMap<u32, ReplayStatus>>>;

struct Replicas {
    rank: u32,
    others: Vec<(u32, Arc<Connection>)>,
    /// This replica's status, which outlives its replay so that slower ones can finish theirs.
    published: Arc<Mutex<Option<ReplayStatus>>>,
    heard: Heard,
    runtime: Handle,
    /// Begun only if there is a replay.
    polls: OnceLock<Vec<AbortOnDropHandle<()>>>,
}

impl Replica {
    /// The workers for a full replay among `replicas`, if this is one of them.
    pub(super) fn workers(&self, replicas: &[Member]) -> Option<Arc<dyn Workers>> {
        let (setup, mut replicas) = (&self.host.setup, replicas.to_vec());
        replicas.sort_by_key(|replica| replica.key);
        let rank = replicas.iter().position(|it| it.key == setup.key)? as u32;
        let others = (0..).zip(replicas).filter(|(other, _)| *other != rank);
        let connect = |replica| Arc::new(Connection::new(setup.network.clone(), replica));
        Some(Arc::new(Replicas {
            rank,
            others: others.map(|(rank, other)| (rank, connect(other))).collect(),
            published: self.replay_status.clone(),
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
        *self.published.lock() = Some(status.clone());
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
