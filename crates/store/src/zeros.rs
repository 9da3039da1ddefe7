//! Tells the zeros that a lost write leaves in a log from those that an entry holds.
//!
//! A bank's reference is 512 NUL characters. A bit rots elsewhere in that block, the zeros make it
//! pass for an unfinished write, and the acknowledged payments are dropped unsaid.
//!
//! The file cannot show which it was, so the writer says: an entry that fills a sector with zeros
//! counts as durable only once the note [`Synced`] covers it.

use serde::{Deserialize, Serialize};

use crate::{
    disk::Disk,
    error::Result,
    note::{read_note, write_note},
    source::FileSource,
};

/// The name of the note in a data directory.
pub const SYNCED: &str = "synced";
/// The unit in which a disk writes, and so in which an unfinished write leaves zeros.
const SECTOR: u64 = 512;

/// Whether `bytes`, which lie at `offset` in their file, are all zeros in a sector that one of the
/// first `length` of them lies in.
pub(crate) fn any_sector(bytes: &[u8], offset: u64, length: usize) -> bool {
    let (first, rest) = bytes.split_at(bytes.len().min((SECTOR - offset % SECTOR) as usize));
    let later = length.saturating_sub(first.len()).div_ceil(SECTOR as usize);
    let mut parts = std::iter::once(first).chain(rest.chunks(SECTOR as usize).take(later));
    parts.any(|part| part.iter().all(|byte| *byte == 0))
}

/// Where the entry `frame`, which lies at `offset` in its file, ends, if it holds such zeros.
pub fn end_of_zeros(frame: &[u8], offset: u64) -> Option<u64> {
    any_sector(frame, offset, frame.len()).then_some(offset + frame.len() as u64)
}

/// An open segment has been synced up to `length`, where its last entry with such zeros ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Synced {
    file: String,
    length: u64,
}

impl Synced {
    /// The note, or `None` if it cannot be read. No note is one of no file.
    pub fn read(source: &dyn FileSource) -> Option<Self> {
        read_note(source, SYNCED)
            .ok()
            .map(Option::unwrap_or_default)
    }

    /// Whether the byte at `offset` of `file` may have been noted as synced.
    pub(crate) fn covers(source: &dyn FileSource, file: &str, offset: u64) -> bool {
        Self::read(source).is_none_or(|note| offset < note.length_of(file))
    }

    /// Durably makes the note, which is `noted` now, say `length` of `file`.
    pub fn set(noted: &mut Option<Self>, disk: &dyn Disk, file: &str, length: u64) -> Result<()> {
        if noted.as_ref().is_none_or(|it| it.length_of(file) != length) {
            let file = file.to_owned();
            write_note(disk, SYNCED, noted.insert(Self { file, length }))?;
        }
        Ok(())
    }

    fn length_of(&self, file: &str) -> u64 {
        if self.file == file { self.length } else { 0 }
    }
}
