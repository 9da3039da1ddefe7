//! The threads that carry HTTPS connections.
//!
//! A connection stays on one thread with all its requests, so they share a cache, need wake no
//! other thread, and their replies leave in one write. Consensus runs elsewhere, and never queues
//! behind callers.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use kedge_tasks::cores;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::descriptors;

const MOST_THREADS: usize = 16;

/// The thread for the next connection. Each starts when it is first needed.
pub fn next() -> io::Result<&'static Handle> {
    static THREADS: [OnceLock<Runtime>; MOST_THREADS] = [const { OnceLock::new() }; MOST_THREADS];
    static TURN: AtomicUsize = AtomicUsize::new(0);
    let most = descriptors::Budget::now().https_threads.min(MOST_THREADS);
    let thread = &THREADS[TURN.fetch_add(1, Ordering::Relaxed) % cores().div_ceil(2).min(most)];
    if thread.get().is_none() {
        let mut builder = Builder::new_multi_thread();
        let builder = builder.worker_threads(1).thread_name("https").enable_all();
        if let Err(second) = thread.set(builder.build()?) {
            second.shutdown_background();
        }
    }
    Ok(thread.wait().handle())
}
