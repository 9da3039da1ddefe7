//! Concurrent reads, handed over in order and in bounded memory.
//!
//! A source blocks for milliseconds on each read, so reads get threads of their own rather than
//! rayon's, which are kept for computing. Items are started in order, and one is always allowed,
//! so an item heavier than the whole window still passes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use kedge_store::FileSource;
use parking_lot::{Condvar, Mutex};

static IS_ALL_IN_MEMORY: AtomicBool = AtomicBool::new(false);

/// Says that every source of this process is in memory, as a simulation's are. No read then blocks,
/// so each is made by its consumer: starting a thread would take longer, under a lock that all share.
pub fn sources_are_in_memory() {
    IS_ALL_IN_MEMORY.store(true, Relaxed);
}

/// Whether [`sources_are_in_memory`] has been said.
pub fn is_all_in_memory() -> bool {
    IS_ALL_IN_MEMORY.load(Relaxed)
}

/// How far reading may run ahead of its consumer.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    /// Reads in flight at once.
    pub readers: usize,
    /// The weight of the items that are being read or are waiting for the consumer.
    pub bytes: u64,
}

/// How far to read ahead in each part of a segment.
#[derive(Clone, Copy, Debug)]
pub struct Windows {
    pub summaries: Window,
    pub deltas: Window,
    pub bodies: Window,
}

impl Window {
    pub const fn new(readers: usize, bytes: u64) -> Self {
        Window { readers, bytes }
    }
}

impl Windows {
    /// Enough to keep one fast disk or peer busy. Every further thread costs megabytes of heap.
    const NEAR: Windows = Windows {
        summaries: Window::new(16, u64::MAX),
        deltas: Window::new(8, 48 << 20),
        bodies: Window::new(6, 320 << 20),
    };
    /// Each file comes from one of a store's servers, so it takes dozens to keep all of them busy.
    const SPREAD: Windows = Windows {
        summaries: Window::new(48, u64::MAX),
        deltas: Window::new(48, 256 << 20),
        bodies: Window::new(32, 2 << 30),
    };

    /// The windows for reading from `sources`.
    pub fn of<'a>(mut sources: impl Iterator<Item = &'a dyn FileSource>) -> Self {
        if sources.any(FileSource::is_object_store) {
            Self::SPREAD
        } else {
            Self::NEAR
        }
    }
}

/// Runs `read` on every item concurrently and returns the results in the items' order.
pub fn read_all<T: Sync, U: Send>(items: &[T], read: impl Fn(&T) -> U + Sync) -> Vec<U> {
    prefetch(
        items,
        Windows::NEAR.summaries,
        |_| 0,
        read,
        |results| results.collect(),
    )
}

/// Runs `read` ahead of `consume`, which gets the results in order and may stop early.
pub fn prefetch<T: Sync, U: Send, R>(
    items: &[T],
    window: Window,
    weight: impl Fn(&T) -> u64 + Sync,
    read: impl Fn(&T) -> U + Sync,
    consume: impl FnOnce(&mut dyn Iterator<Item = U>) -> R,
) -> R {
    if items.len() <= 1 || is_all_in_memory() {
        return consume(&mut items.iter().map(read));
    }
    let weights: Vec<u64> = items.iter().map(weight).collect();
    let queue = Queue::new(&weights, window.bytes);
    thread::scope(|scope| {
        for _ in 0..window.readers.min(items.len()) {
            scope.spawn(|| {
                let _stop = StopOnPanic(&queue);
                while let Some(position) = queue.claim() {
                    queue.deliver(position, read(&items[position]));
                }
            });
        }
        let _stop = StopOnPanic(&queue);
        let result = consume(&mut (0..items.len()).map(|position| queue.take(position)));
        queue.stop();
        result
    })
}

struct Queue<'a, U> {
    weights: &'a [u64],
    limit: u64,
    slots: Mutex<Slots<U>>,
    room: Condvar,
    arrival: Condvar,
}

struct Slots<U> {
    next: usize,
    held: u64,
    ready: BTreeMap<usize, U>,
    stopped: bool,
}

impl<'a, U> Queue<'a, U> {
    fn new(weights: &'a [u64], limit: u64) -> Self {
        let slots = Slots {
            next: 0,
            held: 0,
            ready: BTreeMap::new(),
            stopped: false,
        };
        Queue {
            weights,
            limit,
            slots: Mutex::new(slots),
            room: Condvar::new(),
            arrival: Condvar::new(),
        }
    }

    fn claim(&self) -> Option<usize> {
        let mut slots = self.slots.lock();
        while !slots.stopped {
            let Some(weight) = self.weights.get(slots.next) else {
                break;
            };
            let held = slots.held.saturating_add(*weight);
            if slots.held == 0 || held <= self.limit {
                slots.held = held;
                slots.next += 1;
                self.room.notify_one();
                return Some(slots.next - 1);
            }
            self.room.wait(&mut slots);
        }
        self.room.notify_all();
        None
    }

    fn deliver(&self, position: usize, result: U) {
        self.slots.lock().ready.insert(position, result);
        self.arrival.notify_one();
    }

    fn take(&self, position: usize) -> U {
        let mut slots = self.slots.lock();
        loop {
            if let Some(result) = slots.ready.remove(&position) {
                slots.held = slots.held.saturating_sub(self.weights[position]);
                self.room.notify_one();
                return result;
            }
            assert!(!slots.stopped, "a reader panicked");
            self.arrival.wait(&mut slots);
        }
    }

    fn stop(&self) {
        self.slots.lock().stopped = true;
        self.room.notify_all();
        self.arrival.notify_all();
    }
}

/// Keeps a panic on one side from leaving the other side waiting for ever.
struct StopOnPanic<'a, 'b, U>(&'a Queue<'b, U>);

impl<U> Drop for StopOnPanic<'_, '_, U> {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.stop();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    use super::*;

    #[test]
    fn results_arrive_in_order_and_reading_stays_within_the_window() {
        let items: Vec<u64> = (0..500).collect();
        let started = AtomicU64::new(0);
        let read = |item: &u64| {
            started.fetch_add(1, SeqCst);
            *item
        };
        prefetch(
            &items,
            Window {
                readers: 16,
                bytes: 40,
            },
            |_| 10,
            read,
            |results| {
                for expected in 0..500 {
                    assert_eq!(results.next(), Some(expected));
                    assert!(started.load(SeqCst) <= expected + 1 + 4);
                }
            },
        );
    }

    #[test]
    fn an_item_heavier_than_the_window_passes_and_the_consumer_may_stop_early() {
        let window = Window {
            readers: 4,
            bytes: 1,
        };
        let first = prefetch(
            &[7, 8, 9],
            window,
            |_| 1_000,
            |item| *item,
            |results| results.next(),
        );
        assert_eq!(first, Some(7));
    }
}
