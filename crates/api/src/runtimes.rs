//! Ending a runtime without waiting for it.

use std::thread::Builder;

use tokio::runtime::Runtime;

/// Dropping a runtime waits for its blocking tasks, which may never end, so another thread does that.
///
/// Tokio's `shutdown_background` detaches its threads just as they exit, and glibc's `pthread_detach`
/// may then read a stack that has been unmapped. Here they are joined, and the joiner is never detached.
pub fn end_in_background(runtime: Runtime) {
    std::mem::forget(Builder::new().spawn(move || drop(runtime)));
}
