//! The threads that carry HTTPS connections.
//!
//! A connection stays on one thread with all its requests, so they share a cache, need wake no
//! other thread, and their replies leave in one write. Consensus runs elsewhere, and never queues
//! behind callers.
//!
//! Waking a thread for a single payment costs as much as the payment. So there are few of them, and
//! a busy one that runs out of work naps instead of waiting to be woken, and then finds several
//! requests ready (journal/cost-of-a-payment.md).

use std::cell::RefCell;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use kedge_tasks::cores;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::descriptors;

const MOST_THREADS: usize = 16;
/// As many as a node uses.
pub(crate) const FOR_A_NODE: usize = 4;
const NAP: Duration = Duration::from_micros(200);
/// A thread is busy if it took this many requests in a window, which a caller who waits for each
/// reply cannot send.
const BUSY_REQUESTS: u32 = 50;
const WINDOW: Duration = Duration::from_millis(10);

thread_local! {
    static LOAD: RefCell<Load> = RefCell::new(Load::new(Instant::now()));
}

/// The thread for the next connection, out of `most`. Each starts when it is first needed.
pub fn next(most: usize) -> io::Result<&'static Handle> {
    static THREADS: [OnceLock<Runtime>; MOST_THREADS] = [const { OnceLock::new() }; MOST_THREADS];
    static TURN: AtomicUsize = AtomicUsize::new(0);
    let most = descriptors::Budget::now()
        .https_threads
        .min(most)
        .min(MOST_THREADS);
    let thread = &THREADS[TURN.fetch_add(1, Ordering::Relaxed) % cores().div_ceil(2).min(most)];
    if thread.get().is_none() {
        let mut builder = Builder::new_multi_thread();
        let builder = builder.worker_threads(1).thread_name("https").enable_all();
        builder.on_thread_park(|| {
            if LOAD.with_borrow_mut(|load| load.is_busy(Instant::now())) {
                std::thread::sleep(NAP);
            }
        });
        if let Err(second) = thread.set(builder.build()?) {
            crate::end_in_background(second);
        }
    }
    Ok(thread.wait().handle())
}

pub(crate) fn note_request() {
    LOAD.with_borrow_mut(|load| load.requests = load.requests.saturating_add(1));
}

/// One thread's requests in the present window, and what the last window showed.
struct Load {
    since: Instant,
    requests: u32,
    was_busy: bool,
}

impl Load {
    fn new(since: Instant) -> Self {
        Self {
            since,
            requests: 0,
            was_busy: false,
        }
    }

    fn is_busy(&mut self, now: Instant) -> bool {
        let length = now - self.since;
        if length >= WINDOW {
            *self = Self {
                was_busy: WINDOW * self.requests >= length * BUSY_REQUESTS,
                ..Self::new(now)
            };
        }
        self.was_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_naps_only_while_requests_keep_coming_quickly() {
        let (mut load, mut now) = (Load::new(Instant::now()), Instant::now());
        let mut after = |requests, length| {
            (load.requests, now) = (requests, now + length);
            load.is_busy(now)
        };
        assert!(!after(30, WINDOW));
        assert!(after(75, WINDOW));
        assert!(!after(75, 100 * WINDOW));
    }
}
