//! Remembers the machines that a recovery fenced and gave no seat, until the history is whole.
//!
//! The backup is put on a machine that gets no seat. The new replicas restart before they have fetched
//! it. Neither their settings nor the directory name that machine, so they would never ask it.
//!
//! These are only addresses to ask: what is fetched must prove itself.

use kedge_books::Member;
use kedge_store::{Disk, Noted, write_note};

const NOTE: &str = "unseated";
const MOST_NOTED: usize = 32;

/// Damage reads as none, and a failed read is an error. Blocks.
pub fn recall(disk: &dyn Disk) -> kedge_store::Result<Vec<Member>> {
    let noted = Noted::read(disk, NOTE).or_lost(|why| tracing::warn!("{why}"))?;
    Ok(noted.unwrap_or_default())
}

/// Adds `machines` to those of earlier recoveries, which may still have the only copy. Blocks.
pub fn remember(disk: &dyn Disk, mut machines: Vec<Member>) -> kedge_store::Result<()> {
    if machines.is_empty() {
        return Ok(());
    }
    let mut earlier = recall(disk)?;
    earlier.retain(|old| machines.iter().all(|new| new.key != old.key));
    machines.extend(earlier);
    machines.truncate(MOST_NOTED);
    write_note(disk, NOTE, &machines)
}

/// Blocks.
pub fn forget(disk: &dyn Disk) {
    if let Err(why) = disk.remove(NOTE) {
        tracing::debug!("the note of unseated machines stays: {why}");
    }
}
