//! Bounds the bytes that excerpts hold while they are read and verified.
//!
//! An excerpt is cut from whole blocks, and one request can make a block of 10 MB. Without a bound,
//! a few dozen readers of pages would each hold several at once.
//!
//! Each source has its own, so an archive that hangs holds up no read of the disk.

use std::collections::HashMap;

use parking_lot::{Condvar, Mutex};

use crate::FREED;

/// No read of a source begins while so much of it is being read.
const MOST_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(crate) struct InFlight {
    /// By the label of their source.
    bytes: Mutex<HashMap<String, u64>>,
    ended: Condvar,
}

pub(crate) struct Flight<'a> {
    all: &'a InFlight,
    source: String,
    bytes: u64,
}

impl InFlight {
    /// Waits for room. A read of any size gets in at the same point, so none starves by its size.
    pub fn begin(&self, source: String, bytes: u64) -> Flight<'_> {
        // The size is an index's word, which is only a hint.
        let (bytes, mut held) = (bytes.min(MOST_BYTES), self.bytes.lock());
        self.ended.wait_while(&mut held, |held| {
            held.get(&source).is_some_and(|it| *it >= MOST_BYTES)
        });
        *held.entry(source.clone()).or_default() += bytes;
        Flight {
            all: self,
            source,
            bytes,
        }
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        FREED.add(self.bytes);
        if let Some(held) = self.all.bytes.lock().get_mut(&self.source) {
            *held -= self.bytes;
        }
        self.all.ended.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
    use std::thread;

    use super::*;

    #[test]
    fn readers_take_turns_at_a_source_and_one_that_hangs_holds_up_no_other() {
        let (all, now) = (InFlight::default(), AtomicU64::new(0));
        let _hung = all.begin("archive".into(), u64::MAX);
        let read = || {
            for _ in 0..200 {
                let _flight = all.begin("disk".into(), MOST_BYTES / 2);
                assert!(now.fetch_add(1, SeqCst) < 2);
                thread::yield_now();
                now.fetch_sub(1, SeqCst);
            }
        };
        thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(read))));
    }
}
