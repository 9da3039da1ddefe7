//! Bounds the handshakes under way, each of which holds a descriptor and buffers for a caller who
//! has proved nothing yet.
//!
//! At the bound the oldest gives way. Turning the newest away would let idle sockets shut out the
//! replicas and the operator, whose handshakes take milliseconds.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

pub(super) struct Handshakes {
    most: usize,
    line: Mutex<Line>,
}

#[derive(Default)]
struct Line {
    arrivals: u64,
    /// In order of arrival. Removing one ends its handshake.
    under_way: BTreeMap<u64, DropGuard>,
}

/// Leaves the line when dropped.
struct Place<'a> {
    line: &'a Mutex<Line>,
    arrival: u64,
}

impl Handshakes {
    pub(super) fn new(most: usize) -> Self {
        let line = Mutex::default();
        Self { most, line }
    }

    pub(super) async fn run<T>(
        &self,
        handshake: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let displaced = CancellationToken::new();
        let _place = self.join(displaced.clone().drop_guard());
        let outcome = displaced.run_until_cancelled(handshake).await;
        outcome.unwrap_or_else(|| Err(io::Error::other("too many handshakes are under way")))
    }

    fn join(&self, ending: DropGuard) -> Place<'_> {
        let mut line = self.line.lock();
        if line.under_way.len() >= self.most {
            line.under_way.pop_first();
        }
        line.arrivals += 1;
        let arrival = line.arrivals;
        line.under_way.insert(arrival, ending);
        Place {
            line: &self.line,
            arrival,
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.line.lock().under_way.remove(&self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn silent_callers_are_bounded_and_shut_nobody_out() {
        let handshakes = Handshakes::new(3);
        let mut silent = Vec::new();
        for _ in 0..5 {
            let mut handshake = handshakes.run(pending::<io::Result<()>>()).boxed();
            assert!(poll!(&mut handshake).is_pending());
            silent.push(handshake);
        }
        // Only the first of these needs room made, since each leaves as it finishes.
        for _ in 0..5 {
            handshakes.run(ready(Ok(()))).await.unwrap();
        }
        let ended = silent
            .into_iter()
            .map(|silent| silent.now_or_never().is_some());
        assert_eq!(Vec::from_iter(ended), [true, true, true, false, false]);
        assert!(handshakes.line.lock().under_way.is_empty());
    }
}
