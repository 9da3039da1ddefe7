//! The allocator, and how a node has it give memory back.
//!
//! Left alone it keeps what is freed for a second. A few dozen large pages of history at once then
//! grow a replica by several times the memory that its requests and replies may hold.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// In milliseconds. The allocator reads it before `main`, and has no safe call that sets it.
const PURGE_DELAY: &str = "MIMALLOC_PURGE_DELAY";

/// Starts this process again in place, with no delay, unless its environment names one. It must
/// come before anything else is done.
pub fn free_at_once() -> std::io::Result<()> {
    if env::var_os(PURGE_DELAY).is_some() {
        return Ok(());
    }
    let (mut command, mut words) = (Command::new(env::current_exe()?), env::args_os());
    command.arg0(words.next().unwrap_or_default()).args(words);
    let failure = command.env(PURGE_DELAY, "0").exec();
    // The attempt has made this signal fatal again, and any caller that hangs up could raise it.
    signal_hook::flag::register(signal_hook::consts::SIGPIPE, Arc::default())?;
    Err(failure)
}
