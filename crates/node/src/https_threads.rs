//! The threads that carry HTTPS connections.
//!
//! A connection stays on one thread with all its requests, so they share a cache, need wake no
//! other thread, and their replies leave in one write. Consensus runs elsewhere, and never queues
//! behind callers.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::tasks::cores;

const MOST_THREADS: usize = 16;

/// The thread for the next connection. Each starts when it is first needed.
pub fn next() -> &'static Handle {
    static THREADS: [OnceLock<Runtime>; MOST_THREADS] = [const { OnceLock::new() }; MOST_THREADS];
    static TURN: AtomicUsize = AtomicUsize::new(0);
    let count = cores().div_ceil(2).min(MOST_THREADS);
    let start = || {
        let mut thread = Builder::new_multi_thread();
        let thread = thread.worker_threads(1).thread_name("https").enable_all();
        thread.build().expect("the system can start a few threads")
    };
    let thread = &THREADS[TURN.fetch_add(1, Ordering::Relaxed) % count];
    thread.get_or_init(start).handle()
}

/// Has the current thread watch a socket that another thread accepted.
pub(crate) fn adopt(socket: &mut TcpStream) -> io::Result<()> {
    let copy = std::os::fd::AsFd::as_fd(socket).try_clone_to_owned()?;
    *socket = TcpStream::from_std(copy.into())?;
    Ok(())
}
