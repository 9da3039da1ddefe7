//! How long a segment may be: what its writer keeps to, beside what its readers take.
//!
//! No source is trusted, so a reader refuses a file that would fill its memory. Without the same
//! bounds on the writer: a gateway repeats one request all night, and each repeat adds an empty
//! block; every replica seals the same long file; and every reader calls it damaged.

use std::ops::Range;

use bytes::Bytes;
use kedge_trust::leaf;

use crate::{
    entry::{Entry, Payload},
    error::{Error, InFile, Result},
    frame::FrameError,
    source::FileSource,
};

/// More than a payment takes, with a block of its own and its part of the index and the delta.
const BYTES_A_TRANSACTION: u64 = 2 << 10;
/// More than what a segment holds apart from those: elections, the directory, a slice of the state.
const OTHER_BYTES: u64 = 256 << 20;
const LEAST_SWELLING: u64 = 4 << 30;
/// An entry without transactions counts as no shorter than this, which is about what it takes in memory.
const EMPTY_BLOCK_BYTES: u64 = 200;
/// Entries of unknown worth are read this much at a time.
const STEP: u64 = 8 << 20;

/// The writer's share of [`BYTES_A_TRANSACTION`] and [`OTHER_BYTES`]. Sealing adds the rest.
const WRITTEN_A_TRANSACTION: u64 = 1792;
const WRITTEN_OTHERWISE: u64 = 32 << 20;
/// Half of the longest run, and more than the default number of the longest payments take.
const MOST_WRITTEN: u64 = 512 << 20;
/// A transaction may bring two entries: its block, and the empty one that signs its commit.
const MOST_OTHER_ENTRIES: u64 = 1 << 16;

/// Each leaf of evidence takes up to 2 KiB of the summary, whose reader takes 16 MiB.
const MOST_EVIDENCE: u64 = 1 << 10;
/// A keeper's log moves in steps, each up to a block with transactions, and one message must hold a
/// step and 4 MiB more. A leader closes its segment once the entries without any have so many bytes.
const LONGEST_STEP: u64 = 56 << 20;
const LONGEST_PAUSE: u64 = 16 << 20;
/// A keeper takes this many times what a leader may add to a segment, apart from its transactions.
const KEEPERS_ROOM: u64 = 3;

pub const TOO_LONG: &str = "it is longer than its transactions can make it";

/// What is taken beyond a bound, entry by entry, because releases up to 0.3.0 kept to none.
pub fn swelling() -> u64 {
    swelling_with(memory())
}

/// Those releases needed about seven times the swelling in `memory` to write it. So a machine as
/// large as the writer reads all that it wrote, and a crafted file fills no smaller one sooner.
fn swelling_with(memory: u64) -> u64 {
    LEAST_SWELLING.max(memory / 6)
}

/// The machine's, or 0 if that is not known.
#[cfg(target_os = "linux")]
pub fn memory() -> u64 {
    let machine = rustix::system::sysinfo();
    (machine.totalram as u64).saturating_mul(machine.mem_unit.into())
}

#[cfg(not(target_os = "linux"))]
pub fn memory() -> u64 {
    0
}

/// What an open segment holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fill {
    pub bytes: u64,
    pub entries: u64,
    pub transactions: u64,
    /// Its leaves of evidence.
    pub evidence: u64,
    /// The bytes since its last block with transactions.
    pub pause: u64,
}

impl Fill {
    /// Counts the log's next entry. After one that closes its segment, the count begins again.
    pub fn add(&mut self, entry: &Entry) {
        *self = self.with(entry).past(entry);
    }

    /// The same for an entry from a leader, unless no sound one makes it.
    ///
    /// An intruder records the same evidence 30,000 times, and no reader takes the segment's summary.
    /// Or he gives two keepers a block that they cannot pass on, and no recovery brings the rest level.
    pub fn admit(&mut self, entry: &Entry) -> Result<(), &'static str> {
        let with = self.with(entry);
        let after = with.past(entry);
        if with.pause > LONGEST_STEP {
            return Err("it is too long for one keeper to pass on to another");
        }
        if with.evidence > KEEPERS_ROOM * MOST_EVIDENCE || after.reaches(KEEPERS_ROOM) {
            return Err("its segment should have been closed");
        }
        // Decoded, each set takes a hundred times its bytes.
        if let Payload::Members(members) = &entry.payload
            && !(1..=2).contains(&members.decode().voters.len())
        {
            return Err("it has neither one set of voters nor two");
        }
        *self = after;
        Ok(())
    }

    fn with(self, entry: &Entry) -> Self {
        let (length, block) = (entry.encoded_len() as u64, entry.block());
        let is_evidence = |record: &&[u8]| leaf::kind(record) == Some(leaf::Kind::Evidence);
        let evidence = block.map_or(0, |it| it.records().filter(is_evidence).count());
        Self {
            bytes: self.bytes + length,
            entries: self.entries + 1,
            transactions: self.transactions + block.map_or(0, |it| u64::from(it.count)),
            evidence: self.evidence + evidence as u64,
            pause: self.pause + length,
        }
    }

    /// What is left of the count once `entry`, which it includes, is passed.
    fn past(self, entry: &Entry) -> Self {
        match entry.block() {
            _ if entry.closes() => Self::default(),
            Some(block) if block.count > 0 => Self { pause: 0, ..self },
            _ => self,
        }
    }

    /// Whether the segment must close now, however few transactions it has.
    pub fn is_full(&self) -> bool {
        self.reaches(1) || self.evidence >= MOST_EVIDENCE || self.pause >= LONGEST_PAUSE
    }

    /// Whether it is full, given `room` times what a writer has apart from its transactions.
    fn reaches(&self, room: u64) -> bool {
        let earned = WRITTEN_OTHERWISE + WRITTEN_A_TRANSACTION * self.transactions;
        self.bytes >= earned.min(MOST_WRITTEN) + (room - 1) * WRITTEN_OTHERWISE
            || self.entries >= room * MOST_OTHER_ENTRIES + 2 * self.transactions
    }
}

/// The most that is read of a segment of so many transactions before any of it has been looked at.
pub fn usual_length(transactions: u64) -> u64 {
    (BYTES_A_TRANSACTION.saturating_mul(transactions)).saturating_add(OTHER_BYTES)
}

/// The most that is read of one whose summary has been.
pub fn longest_length(transactions: u64) -> u64 {
    usual_length(transactions).saturating_add(swelling())
}

/// How much more a reader takes of one file's entries.
pub struct Allowance {
    bytes: u64,
    /// For entries without transactions alone.
    swelling: u64,
}

impl Allowance {
    pub fn new(bytes: u64) -> Self {
        Self {
            bytes,
            swelling: swelling(),
        }
    }

    /// Counts `entry`, and says whether there was room for it.
    pub fn admits(&mut self, entry: &Entry) -> bool {
        let length = entry.encoded_len() as u64;
        let (left, length) = match entry.block().is_none_or(|block| block.count == 0) {
            true => (&mut self.swelling, length.max(EMPTY_BLOCK_BYTES)),
            false => (&mut self.bytes, length),
        };
        left.checked_sub(length).map(|rest| *left = rest).is_some()
    }

    /// The entries in `range` of a file, or up to its end. Memory grows only with entries that are
    /// whole and consecutive, so a file that merely claims to be long costs one step.
    pub(crate) fn read(
        mut self,
        source: &dyn FileSource,
        name: &str,
        range: Range<u64>,
    ) -> Result<Vec<Entry>> {
        let (mut entries, mut unread, mut offset) =
            (Vec::<Entry>::new(), Bytes::new(), range.start);
        loop {
            let before = unread.len() as u64;
            match Entry::take(&mut unread) {
                Ok(entry) => {
                    let due = entries.last().map(|last| last.id.index.0.wrapping_add(1));
                    if due.is_some_and(|due| due != entry.id.index.0) {
                        return Err(Error::damaged(name, "its log entries are out of order"));
                    }
                    if !self.admits(&entry) {
                        return Err(Error::damaged(name, TOO_LONG));
                    }
                    offset += before - unread.len() as u64;
                    entries.push(entry);
                }
                Err(FrameError::CutShort) if before < OTHER_BYTES => {
                    let end = range.end.min(offset + STEP.max(2 * before));
                    if offset + before < end {
                        unread = source.read(name, offset..end).in_file(name)?;
                    }
                    match unread.len() as u64 {
                        0 => return Ok(entries),
                        now if now <= before => return Err(FrameError::CutShort).in_file(name),
                        _ => {}
                    }
                }
                Err(error) => return Err(Error::damaged(name, format!("{TOO_LONG}: {error}"))),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_books::Block;
    use kedge_trust::{Seqno, Term};

    use super::*;
    use crate::entry::{EntryId, Index};

    /// How many GiB of one empty block a machine with so many GiB of memory takes.
    fn taken(memory: u64) -> u64 {
        let block = Block {
            signature: vec![0; 1 << 15].into(),
            first: Seqno(1),
            count: 0,
            stamp: None,
            records: Bytes::new(),
            closes: None,
        };
        let (term, index) = (Term(1), Index(1));
        let (id, payload) = (EntryId { term, index }, Payload::Block(block.into()));
        let (entry, swelling) = (Entry { id, payload }, swelling_with(memory << 30));
        let mut allowance = Allowance { bytes: 0, swelling };
        let count = (1..).take_while(|_| allowance.admits(&entry)).count() as u64;
        ((count + 1) * entry.encoded_len() as u64) >> 30
    }

    #[test]
    fn a_machine_takes_the_swelling_that_it_could_have_written() {
        assert_eq!([1, 24, 60, 600].map(taken), [4, 4, 10, 100]);
        assert!(cfg!(not(target_os = "linux")) || memory() > 64 << 20);
    }
}
