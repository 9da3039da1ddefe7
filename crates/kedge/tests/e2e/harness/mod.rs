//! Runs the real program, and real clusters that always stop when their test ends.

mod bucket;
mod caller;
mod cluster;
mod command;
mod deadline;
mod disks;
mod operators;
mod ports;
mod scratch;
mod witness;

use std::time::{Duration, Instant};

pub use bucket::Bucket;
pub use caller::{Caller, Reply};
pub use cluster::{Cluster, Node, print_status};
pub use command::{Kedge, Refusal, kedge};
pub use disks::{Backup, alter, files_under, state_in};
pub use operators::approval;
pub use scratch::{Scratch, scratch};
pub use witness::Witness;

/// How long a test waits for what must happen. It only ends a hung test; it measures nothing.
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);

/// Polls until `probe` gives a value.
#[track_caller]
pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(start.elapsed() < WAIT_TIMEOUT, "gave up waiting: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
