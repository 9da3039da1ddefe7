//! Ends what a hung test is waiting for, so that it fails and the other tests go on.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// How long a command or a cluster may last. It only ends a hung test; it measures nothing.
const LONGEST: Duration = Duration::from_secs(600);

/// Dropping it calls it off.
pub struct Deadline {
    call_off: Sender<()>,
    watcher: Option<JoinHandle<bool>>,
}

impl Deadline {
    pub fn then(act: impl FnOnce() + Send + 'static) -> Self {
        let (call_off, called_off) = mpsc::channel();
        let watcher = thread::spawn(move || {
            let has_passed = called_off.recv_timeout(LONGEST) == Err(RecvTimeoutError::Timeout);
            has_passed.then(act).is_some()
        });
        Self {
            call_off,
            watcher: Some(watcher),
        }
    }

    /// Calls it off, and says whether that was in time.
    pub fn meet(&mut self) -> bool {
        let _ = self.call_off.send(());
        (self.watcher.take()).is_none_or(|watcher| matches!(watcher.join(), Ok(false)))
    }
}
