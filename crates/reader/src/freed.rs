//! Bounds the memory that reads of history have freed and the allocator still keeps.
//!
//! Payments reuse what they free, so keeping it saves them a third of their time. But pages are made
//! on many short-lived threads, each of which looks for memory in another place. A few dozen large
//! ones would grow a replica by several times what they hold.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Memory is given back each time that so much has been freed.
const MOST_BYTES: u64 = 16 << 20;

/// The count for this process.
pub static FREED: Freed = Freed::new();

pub struct Freed {
    bytes: AtomicU64,
    give_back: OnceLock<fn()>,
}

impl Freed {
    const fn new() -> Self {
        Self {
            bytes: AtomicU64::new(0),
            give_back: OnceLock::new(),
        }
    }

    /// Says how the program's allocator is made to return memory to the system.
    pub fn give_back_by(&self, give_back: fn()) {
        self.give_back.get_or_init(|| give_back);
    }

    /// Counts buffers that have been freed, or soon will be. May block for milliseconds.
    pub fn add(&self, bytes: u64) {
        let before = self.bytes.fetch_add(bytes, Relaxed);
        if before % MOST_BYTES + bytes >= MOST_BYTES
            && let Some(give_back) = self.give_back.get()
        {
            give_back();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_given_back_once_for_each_full_measure() {
        static CALLS: AtomicU64 = AtomicU64::new(0);
        let freed = Freed::new();
        freed.give_back_by(|| _ = CALLS.fetch_add(1, Relaxed));
        for (bytes, calls) in [(MOST_BYTES - 1, 0), (1, 1), (1, 1), (3 * MOST_BYTES, 2)] {
            freed.add(bytes);
            assert_eq!(CALLS.load(Relaxed), calls);
        }
    }
}
