//! A limit on calls that the kernel may never return from: to a dead share, or to a full pipe.
//!
//! An archive's mount hangs. A recovery has fenced the service, and reads from it for good.

use std::io;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// After a call is given up, the next ones fail at once for this long, or until all have returned.
const SHUNNED_FOR: Duration = Duration::from_secs(30);
/// With this many threads left behind, no more are risked.
const MOST_ABANDONED: usize = 256;
/// A limit is waited out in parts of this length, so that a freeze of the process uses up only one.
///
/// A replica is frozen in mid-read, and the service is recovered elsewhere. It wakes, takes the archive
/// for hung, misses the notice there, and acknowledges payments.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Watchdog(Mutex<Vec<(Instant, thread::JoinHandle<()>)>>);

impl Watchdog {
    /// Runs `call` on a thread that is left behind once `limit` has passed.
    pub fn run<T: Send + 'static>(
        &self,
        limit: Duration,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let hangs = || io::Error::new(io::ErrorKind::TimedOut, "it does not answer");
        {
            let mut abandoned = self.0.lock();
            abandoned.retain(|(_, thread)| !thread.is_finished());
            let is_shunned = (abandoned.last()).is_some_and(|(at, _)| at.elapsed() < SHUNNED_FOR);
            if is_shunned || abandoned.len() >= MOST_ABANDONED {
                return Err(hangs());
            }
        }
        let (answer, answered) = mpsc::channel();
        let thread = thread::Builder::new().spawn(move || drop(answer.send(call())))?;
        let waits = limit.as_millis().div_ceil(LONGEST_WAIT.as_millis()).max(1) as u32;
        let answer = (0..waits).find_map(|_| answered.recv_timeout(limit / waits).ok());
        answer.unwrap_or_else(|| {
            self.0.lock().push((Instant::now(), thread));
            Err(hangs())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_fail_while_one_hangs_and_work_once_it_has_returned() {
        let (watchdog, long) = (Watchdog::default(), Duration::from_secs(600));
        let (release, released) = mpsc::channel::<()>();
        let hung = watchdog.run(Duration::from_millis(1), move || Ok(released.recv()));
        assert_eq!(hung.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(watchdog.run(long, || Ok(())).is_err());
        drop(release);
        while watchdog.run(long, || Ok(())).is_err() {
            thread::yield_now();
        }
    }
}
