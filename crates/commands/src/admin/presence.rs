//! Tells the local cluster which process runs a node, in a way that cannot go out of date.
//!
//! The node locks a file, and the kernel names the lock's holder. So a pid that has passed to
//! another process is never taken for the node's. A node that is stopping weakens its lock.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{FlockType, Pid, Signal, fcntl_getlk};

/// The node's side: held for as long as the process lives.
pub struct Presence(File);

/// The process that runs a node.
#[derive(Clone, Copy)]
pub struct Holder {
    pub pid: Pid,
    /// It was killed or told to stop, but still holds its port and files.
    pub leaving: bool,
}

impl Presence {
    pub fn announce(path: &Path) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(path)?;
        fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive)?;
        Ok(Self(file))
    }

    /// Says that the process is stopping. The lock goes only when the process does.
    pub fn leave(self) -> io::Result<()> {
        let file = std::mem::ManuallyDrop::new(self.0);
        Ok(fcntl_lock(&*file, FlockOperation::NonBlockingLockShared)?)
    }

    pub fn holder(path: &Path) -> io::Result<Option<Holder>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let lock = fcntl_getlk(&file, &FlockType::WriteLock.into())?;
        Ok(lock.and_then(|lock| {
            let pid = lock.pid?;
            let leaving = lock.typ == FlockType::ReadLock || was_killed(pid);
            Some(Holder { pid, leaving })
        }))
    }
}

/// A killed process keeps its locks while its memory is freed, which can take a second.
fn was_killed(pid: Pid) -> bool {
    let Ok(status) = std::fs::read_to_string(format!("/proc/{pid}/status")) else {
        return rustix::process::test_kill_process(pid).is_err();
    };
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    pending.is_some_and(|mask| mask >> (Signal::KILL.as_raw() - 1) & 1 == 1)
}
