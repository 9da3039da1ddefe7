//! A simulated process: a runtime of its own, whose clock moves only when the world says.
//!
//! Dropping it ends all its tasks at once, as a kill does. Not running it is a pause.

use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

pub struct Process {
    runtime: Runtime,
}

impl Process {
    #[cfg_attr(not(tokio_unstable), expect(unused_variables))]
    pub fn new(seed: u64) -> Self {
        let mut builder = Builder::new_current_thread();
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        Self { runtime }
    }

    /// Calls `work` inside the process.
    pub fn call<T>(&self, work: impl FnOnce() -> T) -> T {
        self.runtime.block_on(async { work() })
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        Task(self.runtime.spawn(work))
    }

    /// Runs the process until `span` has passed on its own clock.
    pub fn run_for(&self, span: Duration) {
        self.runtime
            .block_on(async { tokio::time::sleep(span).await });
    }

    /// Moves the clock on at one stroke.
    pub fn jump(&self, span: Duration) {
        self.runtime.block_on(tokio::time::advance(span));
    }
}

/// Work inside a process. It goes on when this is dropped.
pub struct Task<T>(JoinHandle<T>);

pub enum Outcome<T> {
    Pending,
    Done(T),
    /// The process died first.
    Lost,
}

impl<T> Task<T> {
    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }

    /// Must not be called again once it has given anything but `Pending`.
    pub fn outcome(&mut self) -> Outcome<T> {
        match (&mut self.0).now_or_never() {
            None => Outcome::Pending,
            Some(Ok(value)) => Outcome::Done(value),
            Some(Err(_)) => Outcome::Lost,
        }
    }
}
