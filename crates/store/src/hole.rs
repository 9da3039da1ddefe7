//! An unreadable stretch of an open segment, with whole entries after it.
//!
//! A disk may keep a later sector of an unsynced write and lose an earlier one. Bits may also rot
//! under entries that were acknowledged. The entries after the hole tell the two apart, and show
//! which of another replica's entries belong in it.

use bytes::Bytes;
use kedge_trust::{BlockHeader, Seqno};

use crate::{
    disk::{Disk, write_atomic},
    entry::Entry,
    error::Result,
    set_aside::keep_copy,
    source::FileSource,
    tail::{Damage, Tail},
};

pub struct Hole {
    name: String,
    file: Bytes,
    start: usize,
    /// The first whole entry after it, which begins at `end`.
    next: Entry,
    end: usize,
}

impl Hole {
    /// The hole that `damage` begins, unless no entry follows it.
    pub fn at(source: &dyn FileSource, damage: &Damage) -> Option<Self> {
        let file = source.read(&damage.file, 0..u64::MAX).ok()?;
        let start = usize::try_from(damage.offset).ok().filter(|at| *at > 0)?;
        let (end, next) = entries_after(&file, start).next()?;
        Some(Self {
            name: damage.file.clone(),
            file,
            start,
            next,
            end,
        })
    }

    /// Fills it, or the start of it, from `other`, a log of the same identity. `own` is this disk's
    /// log up to the hole. Says whether anything fitted. The damaged file is kept in `set-aside/`.
    ///
    /// Two logs that share an entry share all before it, and so do two entries of one term.
    pub fn fill(&self, disk: &dyn Disk, own: &Tail, other: &Tail) -> Result<bool> {
        let (last, next) = (own.last_id(), &self.next);
        let after = |entry: &&Entry| Some(entry.id.index) > last.map(|id| id.index);
        let theirs = other.entries().filter(after);
        let mut patch = Vec::from_iter(theirs.take_while(|it| it.id.index <= next.id.index));
        let is_same_log = match patch.pop_if(|entry| entry.id.index == next.id.index) {
            Some(theirs) => theirs == next,
            None => patch.last().is_some_and(|it| it.id.term == next.id.term),
        };
        let mut bytes = Vec::new();
        patch.iter().for_each(|entry| entry.encode(&mut bytes));
        let fits = (1..=self.end - self.start).contains(&bytes.len());
        if !is_same_log || !fits || own.clone().extend(patch.into_iter().cloned()).is_err() {
            return Ok(false);
        }
        let mut file = self.file.to_vec();
        file[self.start..][..bytes.len()].copy_from_slice(&bytes);
        keep_copy(disk, &self.name)?;
        write_atomic(disk, &self.name, &file).map(|()| true)
    }
}

/// Whether no later block signs anything in the hole at `start`, which follows seqno `last`, as
/// committed. Otherwise this disk may have acknowledged it, and it is damage whatever it looks like.
pub(crate) fn is_uncommitted(file: &Bytes, start: usize, last: Seqno) -> bool {
    entries_after(file, start).all(|(_, entry)| {
        let header = |block: &kedge_books::Block| BlockHeader::peek(&block.signature);
        (entry.block().map(header)).is_none_or(|header| header.is_ok_and(|it| it.commit <= last))
    })
}

/// The whole entries that begin after `start`, each with its offset.
fn entries_after(file: &Bytes, start: usize) -> impl Iterator<Item = (usize, Entry)> {
    let mut from = start + 1;
    std::iter::from_fn(move || {
        let entry_at = |at| Some((at, Entry::take(&mut file.slice(at..)).ok()?));
        let (at, entry) = (from..file.len()).find_map(entry_at)?;
        from = at + entry.encoded_len();
        Some((at, entry))
    })
}
