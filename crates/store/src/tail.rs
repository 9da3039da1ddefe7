//! Reads one identity's open segments, changing nothing.
//!
//! A crash may leave an unfinished write at the end of the log, perhaps with a hole in it,
//! which is dropped. Anything else that does not read is [`Damage`]: the log once went on, so its valid prefix must never pass
//! for all of it.
//!
//! A copy that never deletes keeps open files whose segments have been sealed since. Such
//! leftovers are passed over, but only where a sealed segment ends just where the log goes on.

use std::{
    fmt,
    ops::{Deref, DerefMut},
    sync::Arc,
};

use bytes::Bytes;
use kedge_trust::{Fingerprint, Seqno};
use serde::{Deserialize, Serialize};

use crate::{
    Miss,
    entry::{Entry, EntryId, Index, Membership},
    error::{Error, InFile, Result, if_present},
    frame::{self, FrameError},
    hole,
    segment::{Head, Position, Prefix, SegmentFile, SegmentName},
    source::{FileSource, LEDGER},
    zeros::{self, Synced},
};

/// Ends the name of a file that is about to take the place of its identity's whole log.
pub(crate) const REPLACEMENT: &str = ".replacement";
/// How often reading starts over because a listed file is not there, though none was sealed.
const ATTEMPTS: usize = 8;
/// And because one was. A node that catches up seals many in a row, but a liar could for ever.
const SEALS: usize = 256;

/// The part of one identity's log that is not sealed yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    /// In order, and never empty. All but the last end in a closing block.
    pub segments: Vec<OpenSegment>,
    /// Set if the log went on after `segments`, but cannot be read there.
    pub damage: Option<Damage>,
    /// Set if the last file ends in an unfinished write, or was cut short by a copy.
    pub torn: Option<Damage>,
}

/// One open segment file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenSegment {
    pub head: Head,
    pub entries: Entries,
}

/// A segment's entries. Clones share them until one is changed: a search holds each log several times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entries(Arc<Vec<Entry>>);

impl From<Vec<Entry>> for Entries {
    fn from(entries: Vec<Entry>) -> Self {
        Self(entries.into())
    }
}

impl From<Entries> for Vec<Entry> {
    fn from(entries: Entries) -> Self {
        Arc::unwrap_or_clone(entries.0)
    }
}

impl Deref for Entries {
    type Target = Vec<Entry>;

    fn deref(&self) -> &Vec<Entry> {
        &self.0
    }
}

impl DerefMut for Entries {
    fn deref_mut(&mut self) -> &mut Vec<Entry> {
        Arc::make_mut(&mut self.0)
    }
}

impl<'a> IntoIterator for &'a Entries {
    type Item = &'a Entry;
    type IntoIter = std::slice::Iter<'a, Entry>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

/// Where a log stops being readable although more was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage {
    pub file: String,
    pub offset: u64,
    /// The last seqno before the damage.
    pub after: Seqno,
    pub detail: String,
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} is damaged at byte {}, after seqno {}: {}",
            self.file, self.offset, self.after, self.detail
        )
    }
}

impl Tail {
    /// A log of one segment, as yet in memory.
    pub fn new(head: Head, entries: impl Into<Entries>) -> Self {
        let entries = entries.into();
        Self {
            segments: vec![OpenSegment { head, entries }],
            damage: None,
            torn: None,
        }
    }

    /// Reads the open segment `name` as if it were a whole log.
    pub fn of_file(source: &dyn FileSource, name: &str) -> Result<Self> {
        Self::of_files(source, &[name.to_owned()])
    }

    /// Reads the open segments of `identity`; `None` if there are none.
    /// If even the first one's head is damaged, that is an error. A running node may seal
    /// segments meanwhile.
    pub fn read(source: &dyn FileSource, identity: &Fingerprint) -> Result<Option<Self>> {
        let (mut files, mut attempts) = (files_of(source, identity)?, 1..ATTEMPTS);
        for _ in 0..SEALS {
            let read = Self::read_listed(source, &files);
            let miss = match &read {
                Ok(Some(tail)) if tail.damage.is_some() => Miss::Damaged,
                Err(error) if error.miss() != Miss::Unread => error.miss(),
                _ => return read,
            };
            let before = std::mem::replace(&mut files, files_of(source, identity)?);
            let was_sealed = files.first() != before.first();
            if !was_sealed && (miss == Miss::Damaged || attempts.next().is_none()) {
                return read;
            }
        }
        Self::read_listed(source, &files)
    }

    fn read_listed(source: &dyn FileSource, files: &[String]) -> Result<Option<Self>> {
        if files.is_empty() {
            return Ok(None);
        }
        let (earlier, rest) = files.split_at(resumption(source, files)?);
        let mut tail = Self::of_files(source, rest)?;
        for name in earlier.iter().rev() {
            match Self::of_file(source, name) {
                Ok(before) if tail.extend_back(&before) => {}
                Ok(_) | Err(Error::Damaged { .. }) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(Some(tail))
    }

    /// The files of its identity after those that were read, if [`Self::damage`] stopped it there.
    /// They do not follow on from this.
    pub fn beyond_damage(&self, source: &dyn FileSource) -> Result<Option<Self>> {
        if self.damage.is_none() {
            return Ok(None);
        }
        let last = &self.segments[self.segments.len() - 1].head;
        let (read, mut files) = (
            last.open_name().to_string(),
            files_of(source, &last.key.fingerprint())?,
        );
        files.retain(|name| *name.trim_end_matches(REPLACEMENT) > *read);
        (!files.is_empty())
            .then(|| Self::of_files(source, &files))
            .transpose()
    }

    fn of_files(source: &dyn FileSource, files: &[String]) -> Result<Self> {
        let mut tail = Self {
            segments: Vec::new(),
            damage: None,
            torn: None,
        };
        for (place, name) in files.iter().enumerate() {
            let is_last = place + 1 == files.len();
            tail.damage = tail.add_file(source, name, is_last)?;
            if tail.damage.is_some() {
                break;
            }
        }
        Ok(tail)
    }

    /// Adds as much of the next file as is valid.
    fn add_file(
        &mut self,
        source: &dyn FileSource,
        name: &str,
        is_last: bool,
    ) -> Result<Option<Damage>> {
        // To its end rather than its listed length: a running node may have appended since.
        let file = source.read(name, 0..u64::MAX).in_file(name)?;
        let mut rest = file.clone();
        let head = match self.take_head(name, &mut rest) {
            Err(Error::Damaged { detail, .. }) if !self.segments.is_empty() => {
                return Ok(Some(self.damage_at(name, 0, detail)));
            }
            other => other?,
        };
        let mut segment = OpenSegment {
            head,
            entries: Default::default(),
        };
        let stop = segment.take_entries(rest.clone(), file.len() - rest.len());
        self.segments.push(segment);
        let Some((offset, error)) = stop else {
            return Ok(None);
        };
        if let FrameError::Version(_) = error {
            return Err(error).in_file(name);
        }
        let damage = self.damage_at(name, offset, error.to_string());
        if is_last && is_unfinished(source, (name, &file), (offset, &error), damage.after) {
            self.torn = Some(damage);
            return Ok(None);
        }
        Ok(Some(damage))
    }

    fn take_head(&self, name: &str, bytes: &mut Bytes) -> Result<Head> {
        let head = Head::take(bytes).in_file(name)?;
        if head.open_name().to_string() != name.trim_end_matches(REPLACEMENT) {
            return Err(Error::damaged(name, "its head belongs to another file"));
        }
        match self.segments.last() {
            Some(last) if last.next_head().as_ref() != Some(&head) => Err(Error::damaged(
                name,
                "it does not begin where the log before it ends",
            )),
            _ => Ok(head),
        }
    }

    fn damage_at(&self, file: &str, offset: usize, detail: String) -> Damage {
        Damage {
            file: file.to_owned(),
            offset: offset as u64,
            after: self.last_seqno(),
            detail,
        }
    }

    /// The head of the first open segment, where the sealed ledger ends.
    pub fn head(&self) -> &Head {
        &self.segments[0].head
    }

    pub fn entries(&self) -> impl DoubleEndedIterator<Item = &Entry> + Clone {
        self.segments.iter().flat_map(|segment| &segment.entries)
    }

    /// The id of the log's last entry, even if that entry is sealed.
    pub fn last_id(&self) -> Option<EntryId> {
        let last = self.entries().next_back();
        last.map(|entry| entry.id).or(self.head().previous)
    }

    /// The seqno of the log's last transaction, committed or not.
    pub fn last_seqno(&self) -> Seqno {
        self.end().seqno
    }

    /// The newest membership in the log, committed or not, with the entry that set it.
    pub fn membership(&self) -> Option<(EntryId, Membership)> {
        self.end().membership
    }

    /// Whether a leader was ever elected under this identity, as far as this log shows.
    pub fn has_opened(&self) -> bool {
        self.last_id().is_some_and(|id| id.term.0 >= 1)
    }

    /// Adds `entries`, as far as each follows the last. The files stay as they are.
    pub fn extend(&mut self, entries: impl IntoIterator<Item = Entry>) -> Result<()> {
        let mut end = self.end();
        for entry in entries {
            end.advance(&entry)?;
            let last = &self.segments[self.segments.len() - 1];
            let closed = last.entries.last().is_some_and(Entry::closes);
            if let Some(head) = closed.then(|| last.next_head()).flatten() {
                let entries = Entries::default();
                self.segments.push(OpenSegment { head, entries });
            }
            let last = self.segments.len() - 1;
            self.segments[last].entries.push(entry);
        }
        Ok(())
    }

    /// Forgets the entries after `last`. The files stay as they are.
    pub fn truncate_after(&mut self, last: EntryId) {
        let begins_later = |segment: &OpenSegment| {
            let previous = segment.head.previous;
            previous.is_some_and(|previous| previous.index > last.index)
        };
        while self.segments.len() > 1 && self.segments.last().is_some_and(begins_later) {
            self.segments.pop();
        }
        for segment in &mut self.segments {
            segment.entries.retain(|entry| entry.id.index <= last.index);
        }
    }

    /// Puts in front those of `other`'s segments that lead up to this tail, and says whether there
    /// were any. They stand in for sealed segments that `other`'s replica has not sealed yet.
    pub fn extend_back(&mut self, other: &Tail) -> bool {
        let leads_here = |segment: &OpenSegment| segment.next_head().as_ref() == Some(self.head());
        let Some(last) = other.segments.iter().position(leads_here) else {
            return false;
        };
        self.segments
            .splice(..0, other.segments[..=last].iter().cloned());
        true
    }

    fn end(&self) -> Position {
        self.segments[self.segments.len() - 1].end()
    }
}

impl OpenSegment {
    /// The head of the segment after this one, if this one ends in a closing block.
    pub fn next_head(&self) -> Option<Head> {
        self.end().next_head(&self.head, self.entries.last()?)
    }

    /// Adds those of `new` that come after the last one here, or none if they do not follow on.
    pub fn extend(&mut self, mut new: Vec<Entry>) -> Result<()> {
        let next = self.next_index();
        new.drain(..new.partition_point(|entry| entry.id.index < next));
        self.admits(&new).map_err(|(_, error)| error)?;
        match self.entries.is_empty() {
            true => self.entries = new.into(),
            false => self.entries.append(&mut new),
        }
        Ok(())
    }

    /// The index of the entry that comes next.
    pub fn next_index(&self) -> Index {
        Index::after((self.entries.last().map(|last| last.id)).or(self.head.previous))
    }

    /// Checks that `new` can come next, or gives the place of the first that cannot.
    pub fn admits(&self, new: &[Entry]) -> Result<(), (usize, Error)> {
        let (mut position, mut last) = (self.end(), self.entries.last());
        for (at, entry) in new.iter().enumerate() {
            if last.replace(entry).is_some_and(Entry::closes) {
                let problem = "an entry follows the closing block";
                return Err((at, Error::OutOfOrder(problem.into())));
            }
            position.advance(entry).map_err(|error| (at, error))?;
        }
        Ok(())
    }

    fn end(&self) -> Position {
        let mut position = Position::at(&self.head);
        self.entries.iter().for_each(|entry| position.skip(entry));
        position
    }

    /// Reads entries from `bytes`, which lie at `start` in their file. If it stops early, returns
    /// where and why. What follows a closing block is an unfinished seal, and is ignored.
    fn take_entries(&mut self, mut bytes: Bytes, start: usize) -> Option<(usize, FrameError)> {
        let end = start + bytes.len();
        let mut position = Position::at(&self.head);
        while !bytes.is_empty() && !self.entries.last().is_some_and(Entry::closes) {
            let offset = end - bytes.len();
            let next = Entry::take(&mut bytes).and_then(|entry| {
                position.advance(&entry).map_err(FrameError::malformed)?;
                Ok(entry)
            });
            match next {
                Ok(entry) => self.entries.push(entry),
                Err(error) => return Some((offset, error)),
            }
        }
        None
    }
}

/// The files of an identity's log, in order: its open segments, unless a replacement outranks them.
pub(crate) fn files_of(source: &dyn FileSource, identity: &Fingerprint) -> Result<Vec<String>> {
    let names = source.list_unsealed().in_file(LEDGER)?;
    let is_own = |name: &&String| {
        let parsed = SegmentName::parse(name.trim_end_matches(REPLACEMENT));
        parsed.is_some_and(|name| name.is_open_under(identity))
    };
    let files: Vec<_> = names.iter().filter(is_own).cloned().collect();
    let replacement = files.iter().rfind(|name| name.ends_with(REPLACEMENT));
    Ok(replacement.cloned().map_or(files, |only| vec![only]))
}

/// The place of the last of `files` that begins where a sealed segment ends, or 0. The files before
/// it add nothing to the ledger.
fn resumption(source: &dyn FileSource, files: &[String]) -> Result<usize> {
    for (place, file) in files.iter().enumerate().skip(1).rev() {
        if let Ok(head) = Head::read(source, file)
            && follows_sealed(source, &head)?
        {
            return Ok(place);
        }
    }
    Ok(0)
}

fn follows_sealed(source: &dyn FileSource, head: &Head) -> Result<bool> {
    if let Some(name) = head.earlier.last().map(SegmentName::to_string) {
        return Ok(if_present(source.read(&name, 0..1).in_file(&name))?.is_some());
    }
    let end = (head.start.seqno(), Prefix::from(&head.start.root()));
    let mut names = SegmentFile::list(source)?.into_iter().map(|file| file.name);
    Ok(names
        .any(|name| matches!(name, SegmentName::Sealed { last, root, .. } if (last, root) == end)))
}

/// Whether an unfinished write explains the unreadable frame at `offset` of the file `name`, which
/// follows seqno `last`.
///
/// Such a write ends early or leaves sectors of zeros. A whole frame with a wrong bit was written in
/// full, so it may have been acknowledged.
fn is_unfinished(
    source: &dyn FileSource,
    (name, file): (&str, &Bytes),
    (offset, error): (usize, &FrameError),
    last: Seqno,
) -> bool {
    let rest = &file[offset..];
    let is_hole = |length| {
        zeros::any_sector(rest, offset as u64, length) && hole::is_uncommitted(file, offset, last)
    };
    match *error {
        FrameError::CutShort => true,
        FrameError::BadHeader => {
            is_hole(frame::HEADER) || !(frame::any_in(rest) || frame::has_lost_its_header(rest))
        }
        FrameError::BadBody { length } => {
            is_hole(length) && !Synced::covers(source, name, offset as u64)
        }
        FrameError::Version(_) | FrameError::Malformed(_) => false,
    }
}
