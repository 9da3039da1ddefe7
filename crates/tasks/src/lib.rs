//! Counting cores, running blocking work, and sharing one slow confirmation among many callers.

mod gather;
pub mod pool;
pub mod watch;

pub use gather::*;

use std::future::Future;
use std::num::NonZero;
use std::sync::LazyLock;

use kedge_protocol::Refusal;
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio::sync::{mpsc, oneshot};

/// The cores that this process may use. They are counted once, since that reads the kernel's files.
pub fn cores() -> usize {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get));
    *CORES
}

/// Runs blocking work off the async threads.
///
/// A single-threaded runtime runs it on that thread, which keeps a simulation deterministic.
pub async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let task = match Handle::current().runtime_flavor() {
        RuntimeFlavor::CurrentThread => tokio::spawn(async {
            #[cfg(feature = "faults")]
            delays::wait().await;
            work()
        }),
        _ => tokio::task::spawn_blocking(work),
    };
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and this task with it.
        Err(_) => std::future::pending().await,
    }
}

/// Like [`offload`], on a thread that, with any that it starts, gives way to all other work. There
/// are threads enough that work which hangs and is abandoned holds up nothing.
pub async fn in_background<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
        let mut threads = Builder::new_current_thread();
        threads.thread_name("background").on_thread_start(|| {
            // Only on Linux does this affect one thread rather than the process.
            if cfg!(target_os = "linux") {
                let _ = rustix::process::nice(10);
            }
        });
        threads.build().expect("it starts nothing yet")
    });
    let runtime = Handle::current();
    if runtime.runtime_flavor() == RuntimeFlavor::CurrentThread {
        return offload(work).await;
    }
    let done = THREADS.spawn_blocking(move || {
        let _context = runtime.enter();
        work()
    });
    done.await.expect("background work does not panic")
}

/// Lets a simulation say how long blocking work takes, so that other tasks get to run meanwhile.
#[cfg(feature = "faults")]
pub mod delays {
    use std::cell::RefCell;
    use std::time::Duration;

    type Source = Box<dyn FnMut() -> Duration>;

    thread_local! {
        static SOURCE: RefCell<Source> = RefCell::new(Box::new(|| Duration::ZERO));
    }

    /// From now on, work that this thread offloads first waits for as long as `source` says.
    pub fn set(source: impl FnMut() -> Duration + 'static) {
        SOURCE.set(Box::new(source));
    }

    pub(super) async fn wait() {
        let delay = SOURCE.with_borrow_mut(|source| source());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}

/// Gives each caller the result of a run that began after it called; callers that wait together
/// share a run. A linearizable read needs exactly that of its commit point.
pub struct Batched<T>(mpsc::Sender<oneshot::Sender<Result<T, Refusal>>>);

impl<T: Clone + Send + 'static> Batched<T> {
    const WAITING: usize = 65_536;

    /// Returns the handle and the task that serves it, which ends when the handle is dropped.
    pub fn new<F>(run: impl Fn() -> F + Send + 'static) -> (Self, impl Future<Output = ()> + Send)
    where
        F: Future<Output = Result<T, Refusal>> + Send,
    {
        let (sender, mut callers) = mpsc::channel(Self::WAITING);
        let task = async move {
            let mut batch: Vec<oneshot::Sender<_>> = Vec::new();
            while callers.recv_many(&mut batch, Self::WAITING).await > 0 {
                let result = run().await;
                for caller in batch.drain(..) {
                    let _ = caller.send(result.clone());
                }
            }
        };
        (Self(sender), task)
    }

    pub async fn call(&self) -> Result<T, Refusal> {
        let (reply, result) = oneshot::channel();
        self.0.try_send(reply).map_err(|error| match error {
            mpsc::error::TrySendError::Full(_) => Refusal::overloaded(),
            mpsc::error::TrySendError::Closed(_) => Refusal::no_leader(),
        })?;
        result.await.unwrap_or_else(|_| Err(Refusal::no_leader()))
    }
}
