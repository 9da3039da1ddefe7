//! Writes one identity's open segments: the Raft log.
//!
//! - An entry is durable once [`Log::sync`] has returned, in a file that still has its name.
//! - A file appears with its whole head or not at all, and only after the file before it is
//!   durable to its closing block. So only the last file can end in an unfinished write.
//! - After a failed write nothing more is written: a failed fsync cannot be retried, because the
//!   kernel may have marked the pages clean without writing them. For the same reason the last file
//!   is written again when the log is opened.
//! - The note [`Synced`] covers the last file's durable entries that look like a lost write, and
//!   never what is not durable.
//! - A file is cut only at an offset that was read from it or written to it.

use std::ops::Range;
use std::{collections::VecDeque, sync::Arc};

use kedge_trust::{Fingerprint, Seqno};

use crate::{
    disk::{self, Disk, DiskFile},
    entry::{Entry, EntryId, Index, Membership, Payload},
    error::{Error, InFile, Result},
    segment::{Head, Position, SegmentName},
    set_aside::{keep_copy, move_aside, move_leftover},
    source::LEDGER,
    tail::{self, OpenSegment, REPLACEMENT, Tail},
    zeros::{Synced, end_of_zeros},
};

/// Frames are written once this many bytes wait, which keeps the buffer in the processor's cache.
const WRITE_AT: usize = 512 << 10;
/// So many checks read back all of the last file, and each at least so many bytes.
const CHECKS_A_ROUND: u64 = 40;
const READ_BACK: u64 = 64 << 10;

/// The writer of a node's log.
pub struct Log {
    disk: Arc<dyn Disk>,
    /// The files that were closed but may still be truncated, oldest first.
    closed: VecDeque<Layout>,
    current: Layout,
    file: Box<dyn DiskFile>,
    end: Position,
    buffer: Vec<u8>,
    noted: Option<Synced>,
    /// Which of the last file's entries this round has yet to read back. Those that are appended
    /// meanwhile wait for the next, or a busy log's round would never end.
    read_back: Range<usize>,
    poisoned: bool,
}

/// Where the entries of one open file lie: enough to cut it after any of them.
struct Layout {
    head: Head,
    name: String,
    head_length: u64,
    marks: Vec<Mark>,
    memberships: Vec<(EntryId, Membership)>,
}

/// The state of a file just after an entry.
#[derive(Clone, Copy)]
struct Mark {
    id: EntryId,
    seqno: Seqno,
    length: u64,
    /// Where the last entry so far that fills a sector with zeros ends, or 0.
    zeros_until: u64,
}

impl Log {
    /// Durably starts a log at `head`, in place of any open file of that name.
    pub fn create(disk: Arc<dyn Disk>, head: Head) -> Result<Self> {
        let (current, file) = start_file(&*disk, head)?;
        Self::assemble(disk, VecDeque::new(), current, file)
    }

    /// Continues the log that `tail` was read from, and makes all of `tail` durable.
    ///
    /// Whatever the files hold beyond `tail` is cut off. If that is damage, the files are copied to
    /// `set-aside/` first, and the caller must already have noted durably that this disk is behind.
    pub fn open(disk: Arc<dyn Disk>, tail: &Tail) -> Result<Self> {
        let identity = tail.head().key.fingerprint();
        finish_replacing(&*disk, &identity)?;
        let mut closed: VecDeque<_> = (tail.segments.iter())
            .map(|segment| Layout::read(&*disk, segment))
            .collect::<Result<_>>()?;
        let current = closed.pop_back().expect("a tail has a segment");
        let (oldest, newest) = (tail.head().first(), current.head.first());
        set_aside(&*disk, &identity, |first| first > newest, move_aside)?;
        set_aside(&*disk, &identity, |first| first < oldest, move_leftover)?;
        if tail.damage.is_some() {
            keep_copy(&*disk, &current.name)?;
        }
        // A sync fails and the node stops. Restarted, it reads the entry from the page cache, and
        // a second sync succeeds with nothing to write. It acknowledges, and a power cut takes it.
        disk.rewrite(&current.name).in_file(&current.name)?;
        let file = current.reopen(&*disk)?;
        disk::sync_folder(&*disk, LEDGER)?;
        let mut log = Self::assemble(disk, closed, current, file)?;
        if let Some(head) = tail.segments.last().and_then(OpenSegment::next_head) {
            log.roll(head)?;
        }
        Ok(log)
    }

    /// Puts `tail` in the place of this disk's log of the same identity, whose files go to
    /// `set-aside/`. A crash leaves the whole old log, or at least the first segment of the new.
    pub fn replace(disk: Arc<dyn Disk>, tail: &Tail) -> Result<Self> {
        let (first, later) = tail.segments.split_first().expect("a tail has a segment");
        finish_replacing(&*disk, &first.head.key.fingerprint())?;
        let mut bytes = first.head.encode();
        first
            .entries
            .iter()
            .for_each(|entry| entry.encode(&mut bytes));
        let name = format!("{}{REPLACEMENT}", first.head.open_name());
        disk::write_atomic(&*disk, &name, &bytes)?;
        let mut log = Self::open(disk, &Tail::new(first.head.clone(), first.entries.clone()))?;
        later
            .iter()
            .try_for_each(|segment| log.append(&segment.entries))?;
        log.sync().map(|()| log)
    }

    fn assemble(
        disk: Arc<dyn Disk>,
        closed: VecDeque<Layout>,
        current: Layout,
        file: Box<dyn DiskFile>,
    ) -> Result<Self> {
        let mut log = Self {
            noted: Synced::read(&*disk),
            disk,
            closed,
            end: current.end(),
            current,
            file,
            buffer: Vec::new(),
            read_back: 0..0,
            poisoned: false,
        };
        log.note_zeros().map(|()| log)
    }

    /// The id of the last entry appended.
    pub fn last_id(&self) -> Option<EntryId> {
        self.end.last
    }

    /// The seqno of the last transaction appended.
    pub fn last_seqno(&self) -> Seqno {
        self.end.seqno
    }

    /// Appends entries, starting a new file after each closing block.
    /// Unless all of them follow on from the log's end, none is written.
    pub fn append(&mut self, entries: &[Entry]) -> Result<()> {
        let mut end = self.end.clone();
        entries.iter().try_for_each(|entry| end.advance(entry))?;
        self.guarded(|log| {
            entries.iter().try_for_each(|entry| log.push(entry))?;
            log.flush()
        })
    }

    /// Makes everything appended durable.
    pub fn sync(&mut self) -> Result<()> {
        self.guarded(Self::sync_file)
    }

    /// Fails if the last file has been deleted, replaced or cut by somebody else, or if the next few
    /// of its entries, in turn, are damaged.
    ///
    /// Every log is overwritten at its own length. The replicas go on acknowledging from memory, and
    /// after a restart no disk has a payment that can be read.
    pub fn check_in_place(&mut self) -> Result<()> {
        self.guarded(|log| {
            log.file.check_in_place().in_file(&log.current.name)?;
            log.read_back_if_touched()?;
            let bytes = READ_BACK.max(log.current.length() / CHECKS_A_ROUND);
            log.read_back = log.current.read_back(&*log.disk, &log.read_back, bytes)?;
            Ok(())
        })
    }

    /// A backup tool may touch a sound file, so only its bytes decide.
    fn read_back_if_touched(&mut self) -> Result<()> {
        if self.file.was_touched() {
            self.read_back = self.current.read_back(&*self.disk, &(0..0), u64::MAX)?;
        }
        Ok(())
    }

    /// Durably removes the entries after `last`, or all of the epoch's for `None`.
    pub fn truncate_after(&mut self, last: Option<Index>) -> Result<()> {
        if last >= self.end.last.map(|id| id.index) {
            return Ok(());
        }
        self.forget_sealed()?;
        let oldest = self.closed.front().unwrap_or(&self.current);
        if oldest.begins_after(last) {
            let reason = format!("the entries before {} are sealed", oldest.name);
            return Err(Error::OutOfOrder(reason));
        }
        self.guarded(|log| {
            while log.current.begins_after(last) {
                log.remove_current()?;
            }
            log.current.forget_after(last);
            log.file = log.current.reopen(&*log.disk)?;
            log.end = log.current.end();
            log.note_zeros()
        })
    }

    fn guarded(&mut self, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if self.poisoned {
            return Err(Error::Poisoned);
        }
        let result = write(self);
        self.poisoned = result.is_err();
        result
    }

    fn push(&mut self, entry: &Entry) -> Result<()> {
        let before = self.buffer.len();
        entry.encode(&mut self.buffer);
        self.end.skip(entry);
        self.current.record(entry, &self.buffer[before..]);
        if let Some(head) = self.end.next_head(&self.current.head, entry) {
            self.flush()?;
            self.sync_file()?;
            self.roll(head)?;
        } else if self.buffer.len() >= WRITE_AT {
            self.flush()?;
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        if !self.buffer.is_empty() {
            self.file.append(&self.buffer).in_file(&self.current.name)?;
            self.buffer.clear();
        }
        Ok(())
    }

    fn sync_file(&mut self) -> Result<()> {
        self.file.sync().in_file(&self.current.name)?;
        self.read_back_if_touched()?;
        self.note_zeros()
    }

    /// Call it only while all of the last file is durable.
    fn note_zeros(&mut self) -> Result<()> {
        let (name, length) = (&self.current.name, self.current.zeros_until());
        Synced::set(&mut self.noted, &*self.disk, name, length)
    }

    fn roll(&mut self, head: Head) -> Result<()> {
        let (next, file) = start_file(&*self.disk, head)?;
        self.file = file;
        let closed = std::mem::replace(&mut self.current, next);
        self.read_back = 0..0;
        self.closed.push_back(closed);
        self.note_zeros()?;
        self.forget_sealed()
    }

    /// Drops the layouts of files that have been sealed, which bounds the log's memory.
    fn forget_sealed(&mut self) -> Result<()> {
        while let Some(Layout { name, .. }) = self.closed.front() {
            if disk::exists(&*self.disk, name)? {
                break;
            }
            self.closed.pop_front();
        }
        Ok(())
    }

    /// Durably removes the last file, so that it cannot come back after a file that was cut.
    fn remove_current(&mut self) -> Result<()> {
        let previous = self.closed.pop_back().expect("the oldest file is kept");
        let name = std::mem::replace(&mut self.current, previous).name;
        self.disk.remove(&name).in_file(&name)?;
        disk::sync_folder(&*self.disk, LEDGER)
    }
}

impl Layout {
    fn new(head: Head, head_length: usize) -> Self {
        Self {
            name: head.open_name().to_string(),
            head_length: head_length as u64,
            head,
            marks: Vec::new(),
            memberships: Vec::new(),
        }
    }

    /// Finds where the entries of `segment` lie in its file.
    fn read(disk: &dyn Disk, segment: &OpenSegment) -> Result<Self> {
        let name = segment.head.open_name().to_string();
        let changed = || Error::damaged(&name, "it has changed since it was read");
        let mut rest = disk.read(&name, 0..u64::MAX).in_file(&name)?;
        let whole = rest.len();
        if Head::take(&mut rest).in_file(&name)? != segment.head {
            return Err(changed());
        }
        let mut layout = Self::new(segment.head.clone(), whole - rest.len());
        for entry in &segment.entries {
            let before = rest.clone();
            if Entry::take(&mut rest).ok().as_ref() != Some(entry) {
                return Err(changed());
            }
            layout.record(entry, &before[..before.len() - rest.len()]);
        }
        Ok(layout)
    }

    /// Checks the entries in the first `bytes` of `round`, or else begins a new one, with the head.
    /// Gives what is then left of it.
    fn read_back(&self, disk: &dyn Disk, round: &Range<usize>, bytes: u64) -> Result<Range<usize>> {
        let (done, until) = match round.end.min(self.marks.len()) {
            until if round.start < until => (round.start, until),
            _ => (0, self.marks.len()),
        };
        let (before, left) = self.marks[..until].split_at(done);
        let start = before.last().map_or(0, |mark| mark.length);
        let count = left.partition_point(|mark| mark.length - start < bytes);
        let due = &left[..(count + 1).min(left.len())];
        let end = due.last().map_or(self.head_length, |mark| mark.length);
        // A node that is short of descriptors must not stop for that. The next check tries again.
        let Ok(mut bytes) = disk.read(&self.name, start..end) else {
            return Ok(done..until);
        };
        let is_sound = (done > 0 || Head::take(&mut bytes).is_ok_and(|it| it == self.head))
            && (due.iter()).all(|mark| Entry::take(&mut bytes).is_ok_and(|it| it.id == mark.id));
        let problem = "it has been overwritten, or has rotted, while this node was writing it";
        (is_sound.then_some(done + due.len()..until))
            .ok_or_else(|| Error::damaged(&self.name, problem))
    }

    /// Notes the next entry, which is stored as `frame`.
    fn record(&mut self, entry: &Entry, frame: &[u8]) {
        let mut seqno = self.seqno();
        match &entry.payload {
            Payload::Blank => {}
            Payload::Members(members) => self.memberships.push((entry.id, members.decode())),
            Payload::Block(block) => seqno = block.last(),
        }
        let length = self.length() + frame.len() as u64;
        let zeros_until = end_of_zeros(frame, self.length()).unwrap_or(self.zeros_until());
        self.marks.push(Mark {
            id: entry.id,
            seqno,
            length,
            zeros_until,
        });
    }

    fn zeros_until(&self) -> u64 {
        self.marks.last().map_or(0, |mark| mark.zeros_until)
    }

    fn length(&self) -> u64 {
        let last = self.marks.last();
        last.map_or(self.head_length, |mark| mark.length)
    }

    fn seqno(&self) -> Seqno {
        let last = self.marks.last();
        last.map_or(Seqno(self.head.start.size()), |mark| mark.seqno)
    }

    fn end(&self) -> Position {
        let membership = self.memberships.last().or(self.head.membership.as_ref());
        Position {
            last: self.marks.last().map(|mark| mark.id).or(self.head.previous),
            seqno: self.seqno(),
            membership: membership.cloned(),
        }
    }

    /// Whether the file would not exist in a log that ended at `last`.
    fn begins_after(&self, last: Option<Index>) -> bool {
        self.head.previous.map(|id| id.index) > last
    }

    fn forget_after(&mut self, last: Option<Index>) {
        self.marks.retain(|mark| Some(mark.id.index) <= last);
        self.memberships.retain(|(id, _)| Some(id.index) <= last);
    }

    /// Opens the file, cut durably to this layout.
    fn reopen(&self, disk: &dyn Disk) -> Result<Box<dyn DiskFile>> {
        let name = &self.name;
        if disk.length(name).in_file(name)? < self.length() {
            return Err(Error::damaged(name, "it has shrunk since it was read"));
        }
        let mut file = disk.open(name).in_file(name)?;
        file.truncate(self.length()).in_file(name)?;
        file.sync().in_file(name)?;
        Ok(file)
    }
}

fn start_file(disk: &dyn Disk, head: Head) -> Result<(Layout, Box<dyn DiskFile>)> {
    let bytes = head.encode();
    let layout = Layout::new(head, bytes.len());
    disk::write_atomic(disk, &layout.name, &bytes)?;
    let file = disk.open(&layout.name).in_file(&layout.name)?;
    Ok((layout, file))
}

/// If a replacement is waiting, makes it the only open file of `identity`.
fn finish_replacing(disk: &dyn Disk, identity: &Fingerprint) -> Result<()> {
    for waiting in tail::files_of(disk, identity)? {
        if let Some(name) = waiting.strip_suffix(REPLACEMENT) {
            // A killed process may have left its name unsynced.
            disk::sync_folder(disk, LEDGER)?;
            set_aside(disk, identity, |_| true, move_aside)?;
            disk.rename(&waiting, name).in_file(name)?;
            disk::sync_folder(disk, LEDGER)?;
        }
    }
    Ok(())
}

/// Moves away the open files of `identity` whose first seqnos are `unwanted`, newest first.
fn set_aside(
    disk: &dyn Disk,
    identity: &Fingerprint,
    unwanted: impl Fn(Seqno) -> bool,
    move_away: fn(&dyn Disk, &str) -> Result<()>,
) -> Result<()> {
    for name in SegmentName::list_open(disk)?.iter().rev() {
        if name.is_open_under(identity) && unwanted(name.first()) {
            move_away(disk, &name.to_string())?;
        }
    }
    Ok(())
}
