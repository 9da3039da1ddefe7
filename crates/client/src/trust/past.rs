//! Some earlier checkpoints, by which a halt finds out how much of the history is still there.
//!
//! When the record moves on, its checkpoint goes to the slot of the highest bit that changes in the
//! seqno. So each slot reaches about twice as far back as the one before. None is believed without
//! a proof, so damage only makes a halt name an earlier seqno.
//!
//! The folder's very first checkpoint may be lost too, so some from before it have further slots.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;

use kedge_trust::Checkpoint;

use super::files::open_own;

pub(super) const EXTENSION: &str = "past";
const SLOT: usize = 128;
const SLOTS: RangeInclusive<u32> = 1..=3 * u64::BITS;

pub(super) fn all(path: &Path) -> Vec<Checkpoint> {
    let file = File::open(path).ok();
    SLOTS
        .filter_map(|slot| read(file.as_ref()?, slot))
        .collect()
}

/// Notes that the record has gone from `left` to `newest`.
pub(super) fn note(path: &Path, left: Option<Checkpoint>, newest: Checkpoint) -> io::Result<()> {
    let file = open_own(path, OpenOptions::new().read(true).write(true))?;
    match left {
        Some(left) if left.seqno >= newest.seqno => Ok(()),
        Some(left) => write(
            &file,
            (left.seqno.0 ^ newest.seqno.0).ilog2() + 1,
            Some(left),
        ),
        // These are of a history that was given up. If that came back, they would hide what was paid since.
        None => SLOTS
            .filter(|&slot| read(&file, slot).is_some_and(|it| it.seqno > newest.seqno))
            .try_for_each(|slot| write(&file, slot, None)),
    }
}

/// No two of `earlier` have both the same highest and the same lowest bit in their seqnos. There
/// are at most two highest bits, and they are neighbours.
pub(super) fn note_before_first(path: &Path, earlier: &[Checkpoint]) -> io::Result<()> {
    let file = open_own(path, OpenOptions::new().write(true))?;
    let slot = |it: &Checkpoint| {
        (1 + it.seqno.0.ilog2() % 2) * u64::BITS + 1 + it.seqno.0.trailing_zeros()
    };
    (earlier.iter()).try_for_each(|it| write(&file, slot(it), Some(*it)))
}

fn read(file: &File, slot: u32) -> Option<Checkpoint> {
    let mut line = [0; SLOT];
    file.read_exact_at(&mut line, offset(slot)).ok()?;
    serde_json::from_slice(&line).ok()
}

fn write(file: &File, slot: u32, checkpoint: Option<Checkpoint>) -> io::Result<()> {
    let line = format!("{:1$}\n", serde_json::to_string(&checkpoint)?, SLOT - 1);
    file.write_all_at(line.as_bytes(), offset(slot))
}

fn offset(slot: u32) -> u64 {
    u64::from(slot) * SLOT as u64
}
