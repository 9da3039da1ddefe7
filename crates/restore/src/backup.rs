//! Copies a data directory while its node runs, taking only what the copy lacks.
//!
//! The log is read at one moment, after the snapshots were listed and before the sealed segments
//! are listed for the last time. So the copy holds everything below its log, and no snapshot beyond
//! it. Files appear whole, and in this order: sealed segments, ids, pieces, snapshots, open segments,
//! the notes `reach` and `contents`. A log beyond a gap hides the old one, so its snapshot must be
//! there first. Only then is anything removed, and never a sealed segment. [`guard`] says what else is
//! never destroyed.

mod contents;
mod copies;
mod guard;
mod ids;
mod opening;
mod recheck;
mod refreshing;
mod snapshots;
mod unbroken;

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use kedge_reader::{SegmentCopy, Window, place, prefetch};
use kedge_store::{
    Disk, FileSource, HighWaterMark, InFile, LEDGER, Sealed, SegmentFile, SegmentName, Tail,
    Unsealed, remove_partial_files, write_atomic,
};
use kedge_trust::{Code, Epoch, Fingerprint, Seqno};
use serde::Serialize;

use self::guard::Held;
pub use self::opening::keep_opening;
use crate::identities::{names_on, tips};
use crate::own_log::check_whole;
use crate::progress::{Phase, Progress};
use crate::signed::check_blocks;
use crate::{Error, Warning};

/// A few segments at a time keep both disks busy, and leave the node its share.
const COPYING: Window = Window::new(4, 320 << 20);

/// Under a disk budget, a node may drop the segments after a snapshot while that is being copied.
const ATTEMPTS: usize = 4;

/// Whether these bytes are the named file of a run of ids, by its header on that source.
pub type RunCheck = fn(&dyn FileSource, &str, &[u8]) -> bool;

/// What a backup holds, and what it took to bring it there.
#[derive(Clone, Debug, Serialize)]
pub struct Backup {
    pub identity: Fingerprint,
    pub epoch: Epoch,
    /// The last seqno of its log.
    pub seqno: Seqno,
    pub snapshots: u64,
    pub files_copied: u64,
    pub bytes_copied: u64,
    /// The sealed segments and pieces that earlier refreshes left, and how much of that was read back.
    pub bytes_kept: u64,
    pub bytes_rechecked: u64,
    pub warnings: Vec<Warning>,
}

/// Makes or refreshes the backup `to`. It refuses to put another ledger, or less of the same one,
/// in the place of what `to` holds.
pub fn back_up(
    from: &dyn FileSource,
    to: &dyn Disk,
    is_sound_run: RunCheck,
    progress: &Progress,
) -> Result<Backup, Error> {
    let held = Held::read(to)?;
    let read_log = || sound_log(from).and_then(|tail| held.check(from, &tail).map(|()| tail));
    read_log()?;
    remove_partial_files(to).map_err(|error| Error::storage(to, error))?;
    let mut copy = Copier {
        from,
        to,
        is_sound_run,
        files: 0,
        bytes: 0,
        written: HashSet::new(),
        damaged: BTreeMap::new(),
        warnings: Vec::new(),
        set_aside: Vec::new(),
    };
    copy.begin_refresh()?;
    copy.sealed_segments(Seqno(u64::MAX), progress)?;
    let runs = copy.id_runs()?;
    let mut attempts = 0;
    let (snapshots, tail, unbroken) = loop {
        let (snapshots, tail) = (copy.pieces()?, read_log()?);
        // One that was sealed since would lead beyond the log, and leave the copy with no end.
        copy.sealed_segments(tail.head().first(), progress)?;
        let unbroken = copy.unbroken(&tail, progress)?;
        if unbroken.0 <= 1 || snapshots.iter().any(|it| it.cut().next() >= unbroken) {
            break (snapshots, tail, unbroken);
        }
        attempts += 1;
        if attempts == ATTEMPTS {
            let refusal = Error::BackupRefused(format!(
                "{} holds its ledger unbroken only from seqno {unbroken}, and no sound snapshot \
                 from there on, so a copy could not be restored; back up another replica",
                from.label()
            ));
            return Err(copy
                .damaged
                .pop_first()
                .map_or(refusal, |(_, damage)| damage));
        }
    };
    copy.snapshots(&snapshots)?;
    copy.bridge_gaps(unbroken)?;
    copy.open_segments(&tail)?;
    let mark = HighWaterMark {
        identity: tail.head().key.fingerprint(),
        seqno: tail.last_seqno(),
    };
    mark.write_with_start(to, unbroken)
        .map_err(|error| Error::storage(to, error))?;
    copy.note_contents(&snapshots, &runs)?;
    copy.thin_snapshots(&snapshots, unbroken)?;
    copy.remove_outdated(&tail)?;
    copy.end_refresh()?;
    copy.remove_merged(&runs)?;
    let (bytes_rechecked, bytes_kept) = copy.recheck(progress)?;
    if let Some((_, damage)) = copy.damaged.pop_first() {
        return Err(damage);
    }
    if unbroken.0 > 1 {
        let message = format!(
            "the backup's history is unbroken only from seqno {unbroken}, since the replica holds \
             no more; the rest is in the archive if it has a disk budget, and otherwise on its peers"
        );
        copy.warnings
            .push(Warning::new(Code::HistoryIncomplete, message));
    }
    Ok(Backup {
        identity: mark.identity,
        epoch: tail.head().epoch,
        seqno: mark.seqno,
        snapshots: snapshots.len() as u64,
        files_copied: copy.files,
        bytes_copied: copy.bytes,
        bytes_kept,
        bytes_rechecked,
        warnings: [copy.set_aside, copy.warnings].concat(),
    })
}

/// The log that a directory's node ran last or, with no note of that, the newest that has opened.
fn newest_log(source: &dyn FileSource, mark: Option<HighWaterMark>) -> Result<Option<Tail>, Error> {
    let failed = |error| Error::reading(source, Seqno(0), error);
    let identity = match mark {
        Some(mark) => Some(mark.identity),
        None => (tips(source, &names_on(source)?).iter())
            .rfind(|tip| tip.holds_own_link && tip.has_opened(source))
            .map(|tip| tip.fingerprint()),
    };
    let tail = identity.map(|identity| Tail::read(source, &identity).map_err(failed));
    Ok(tail.transpose()?.flatten())
}

fn sound_log(from: &dyn FileSource) -> Result<Tail, Error> {
    let mark = HighWaterMark::read(from).map_err(|error| Error::reading(from, Seqno(0), error))?;
    let tail = newest_log(from, mark)?.ok_or_else(|| {
        Error::BackupRefused(format!(
            "{} holds no log; give --data the data directory of a replica that has been open",
            from.label()
        ))
    })?;
    check_whole(from, &tail, mark)?;
    for segment in &tail.segments {
        check_blocks(&segment.head, &segment.entries).map_err(|block| {
            Error::damaged(
                place(from, segment.head.open_name()),
                block.seqno,
                block.problem,
            )
        })?;
    }
    Ok(tail)
}

/// A sealed segment whose checksums are right.
fn read_sealed(source: &dyn FileSource, name: &str, length: u64) -> kedge_store::Result<Bytes> {
    let bytes = source.read(name, 0..length).in_file(name)?;
    Sealed::parse(name, &bytes)?.split(&bytes).map(|_| bytes)
}

struct Copier<'a> {
    from: &'a dyn FileSource,
    to: &'a dyn Disk,
    is_sound_run: RunCheck,
    files: u64,
    bytes: u64,
    written: HashSet<String>,
    /// The sealed segments that failed their checksums, by name. None of them was copied.
    damaged: BTreeMap<String, Error>,
    warnings: Vec<Warning>,
    set_aside: Vec<Warning>,
}

impl Copier<'_> {
    /// Copies those that begin before `end`.
    fn sealed_segments(&mut self, end: Seqno, progress: &Progress) -> Result<(), Error> {
        let mut new = self.unlike_the_backups()?;
        new.retain(|file| matches!(file.name, SegmentName::Sealed { first, .. } if first < end));
        self.copy_sealed(&new, progress)
    }

    fn copy_sealed(&mut self, new: &[SegmentFile], progress: &Progress) -> Result<(), Error> {
        progress.begin(Phase::Keeping, new.iter().map(|file| file.length).sum());
        let from = self.from;
        let read = |file: &SegmentFile| read_sealed(from, &file.name.to_string(), file.length);
        prefetch(
            new,
            COPYING,
            |file| file.length,
            read,
            |files| {
                new.iter().zip(files).try_for_each(|(file, bytes)| {
                    let name = file.name.to_string();
                    match bytes {
                        Ok(bytes) => self.write(&name, &bytes)?,
                        // The node has dropped it, to stay within its disk budget.
                        Err(error) if error.is_not_found() => {}
                        Err(error) => {
                            let damage = Error::reading(from, file.name.first(), error);
                            if !self.copy_remains(file)? {
                                self.damaged.insert(name, damage);
                            }
                        }
                    }
                    progress.advance(file.length)
                })
            },
        )
    }

    /// Copies a damaged segment whose entries are whole, unless the backup has another copy. It may be
    /// the best that any node has, and a later refresh mends it. Says whether the backup has it.
    fn copy_remains(&mut self, file: &SegmentFile) -> Result<bool, Error> {
        let name = file.name.to_string();
        let copy = |bytes| SegmentCopy::in_memory(self.from.label(), file.name, bytes);
        let read = self.from.read(&name, 0..file.length).ok();
        let Some(bytes) = read.and_then(|it| copy(it).read_remains().ok()) else {
            return Ok(false);
        };
        match self.to.read(&name, 0..file.length + 1).in_file(&name) {
            Ok(held) if held == bytes => {}
            Err(error) if error.is_not_found() => self.write(&name, &bytes)?,
            _ => return Ok(false),
        }
        self.name_rotten(&name);
        Ok(true)
    }

    /// Writes the log, and the open segments of other identities. One of those may be that of a
    /// recovery which has published its certificate and not yet opened.
    fn open_segments(&mut self, tail: &Tail) -> Result<(), Error> {
        let own = tail.head().key.fingerprint();
        for SegmentFile { name, length } in self.unlike_the_backups()? {
            if matches!(name, SegmentName::Open { .. }) && !name.is_open_under(&own) {
                let file = name.to_string();
                match self.from.read(&file, 0..length).in_file(&file) {
                    Ok(bytes) => {
                        self.give_up(name, &bytes, tail)?;
                        self.write(&file, &bytes)?;
                    }
                    Err(error) if error.is_not_found() => {}
                    Err(error) => return Err(Error::storage(self.from, error)),
                }
            }
        }
        tail.segments.iter().try_for_each(|segment| {
            let (head, entries) = (segment.head.clone(), segment.entries.to_vec());
            let (name, bytes) = (head.open_name(), Unsealed { head, entries }.encode());
            self.give_up(name, &bytes, tail)?;
            self.write_if_new(&name.to_string(), &bytes)
        })
    }

    /// Removes the open segments that the log has left behind, and those of earlier identities that
    /// the replica does not hold, once it has sealed or replaced part of their log. The newest goes
    /// first: left alone, it would pass all before it for committed.
    fn remove_outdated(&mut self, tail: &Tail) -> Result<(), Error> {
        let (own, held) = (tail.head().key.fingerprint(), names_on(self.to)?);
        let current = names_on(self.from)?;
        let identity = |name: &SegmentName| match name {
            SegmentName::Open { identity, .. } => Some(*identity),
            SegmentName::Sealed { .. } => None,
        };
        let (open, sealed): (Vec<_>, Vec<_>) = held.iter().partition(|it| identity(it).is_some());
        let has_gone_on = |name: &SegmentName| {
            current.contains(name)
                || sealed
                    .iter()
                    .any(|it: &SegmentName| it.first() == name.first())
        };
        let is_outdated = |name: &&SegmentName| {
            if name.is_open_under(&own) {
                return !(tail.segments.iter()).any(|segment| segment.head.open_name() == **name);
            }
            let mut log = open
                .iter()
                .filter(|other| identity(other) == identity(name));
            !current.contains(name) && log.any(has_gone_on)
        };
        let outdated = Vec::from_iter(open.iter().rev().filter(is_outdated));
        (outdated.iter()).try_for_each(|name| self.give_up(**name, &[], tail))?;
        self.remove(LEDGER, outdated.iter().map(ToString::to_string))
    }

    /// The replica's segments that the backup has no file of the same name and length for.
    fn unlike_the_backups(&self) -> Result<Vec<SegmentFile>, Error> {
        let list =
            |source| SegmentFile::list(source).map_err(|error| Error::storage(source, error));
        let held: HashMap<_, _> = (list(self.to)?.into_iter())
            .map(|file| (file.name, file.length))
            .collect();
        let mut files = list(self.from)?;
        files.retain(|file| held.get(&file.name) != Some(&file.length));
        Ok(files)
    }

    fn write_if_new(&mut self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let held = self.to.read(name, 0..bytes.len() as u64 + 1);
        if held.is_ok_and(|held| held == bytes) {
            return Ok(());
        }
        self.write(name, bytes)
    }

    fn write(&mut self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        write_atomic(self.to, name, bytes).map_err(|error| Error::storage(self.to, error))?;
        self.to.uncache(name);
        self.written.insert(name.to_owned());
        self.files += 1;
        self.bytes += bytes.len() as u64;
        Ok(())
    }

    fn remove(&self, folder: &str, names: impl Iterator<Item = String>) -> Result<(), Error> {
        let names: Vec<_> = names.collect();
        let remove = || {
            (names.iter()).try_for_each(|name| self.to.remove(name).in_file(name))?;
            self.to.sync_folder(folder).in_file(folder)
        };
        match names.is_empty() {
            true => Ok(()),
            false => remove().map_err(|error| Error::storage(self.to, error)),
        }
    }
}
