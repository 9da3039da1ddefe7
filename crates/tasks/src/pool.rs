//! The threads on which a running replica does parallel work.
//!
//! A restore wants every core, and uses the global pool. A running replica does not: waking dozens
//! of threads for each block costs more than it saves, and a snapshot that took every core, or
//! that shared a queue with blocks, would show in every payment's latency.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::{Semaphore, oneshot};

use crate::{cores, offload};

#[derive(Clone, Copy)]
pub enum Pool {
    /// Executes blocks, which callers wait for.
    Blocks,
    /// Checks the orders that followers pass to the leader.
    Orders,
    /// Seals segments and makes snapshots, at a low priority.
    Snapshots,
    /// Writes a whole state while the sealer goes on, at the same priority.
    FirstSnapshot,
    /// Introduces mirrors, which may come in their hundreds, at the same priority.
    Introductions,
    /// Restores a replica while the others serve, at a lower priority still.
    Rejoining,
    /// Reads and packs files for other nodes' restores, at that priority too.
    Serving,
}

static BLOCKS: LazyLock<ThreadPool> = LazyLock::new(|| pool("blocks", 4, 0));
static ORDERS: LazyLock<ThreadPool> = LazyLock::new(|| pool("orders", 4, 0));
static SNAPSHOTS: LazyLock<ThreadPool> = LazyLock::new(|| pool("snapshots", 2, 5));
static FIRST_SNAPSHOT: LazyLock<ThreadPool> = LazyLock::new(|| pool("first snapshot", 2, 5));
static INTRODUCTIONS: LazyLock<ThreadPool> = LazyLock::new(|| pool("introductions", 1, 5));
static REJOINING: LazyLock<ThreadPool> = LazyLock::new(|| pool("rejoining", 4, 10));
static SERVING: LazyLock<ThreadPool> = LazyLock::new(|| pool("serving", 8, 10));

/// A job outlives its caller, and a mirror can hang up and call again for ever. So only this many
/// introductions are handed over at once, and the rest wait where hanging up ends them.
const INTRODUCTIONS_QUEUED: usize = 4;
static INTRODUCTION_PLACES: Semaphore = Semaphore::const_new(INTRODUCTIONS_QUEUED);

impl Pool {
    /// Like [`offload`], with any parallel part of `work` kept to this pool.
    pub async fn run<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
            return offload(work).await;
        }
        let (pool, place) = match self {
            Self::Blocks => (&BLOCKS, None),
            Self::Orders => (&ORDERS, None),
            Self::Snapshots => (&SNAPSHOTS, None),
            Self::FirstSnapshot => (&FIRST_SNAPSHOT, None),
            Self::Introductions => (&INTRODUCTIONS, INTRODUCTION_PLACES.acquire().await.ok()),
            Self::Rejoining => (&REJOINING, None),
            Self::Serving => (&SERVING, None),
        };
        let (done, result) = oneshot::channel();
        let runtime = Handle::current();
        pool.spawn(move || {
            let (_place, _context) = (place, runtime.enter());
            drop(done.send(catch_unwind(AssertUnwindSafe(work))));
        });
        let result = result.await.expect("the pool runs every job");
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }
}

fn pool(name: &'static str, most: usize, niceness: i32) -> ThreadPool {
    ThreadPoolBuilder::new()
        .num_threads(most.min(cores()))
        .thread_name(move |_| name.into())
        .start_handler(move |_| {
            // Only on Linux does this affect one thread rather than the process.
            if cfg!(target_os = "linux") {
                let _ = rustix::process::nice(niceness);
            }
        })
        .build()
        .expect("the system can start a few threads")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn callers_that_hang_up_leave_no_pile_of_introductions() {
        static DONE: AtomicUsize = AtomicUsize::new(0);
        let (release, held) = mpsc::channel::<()>();
        let busy = Pool::Introductions.run(move || held.recv());
        assert!(busy.now_or_never().is_none());
        for _ in 0..1000 {
            let call = Pool::Introductions.run(|| DONE.fetch_add(1, Ordering::Relaxed));
            assert!(call.now_or_never().is_none());
        }
        drop(release);
        let last = Pool::Introductions.run(|| DONE.load(Ordering::Relaxed));
        assert!(last.await < INTRODUCTIONS_QUEUED);
    }
}
