//! What a node held, and the service went on without. Nothing here is ever dropped.

use std::{
    io,
    ops::{Deref, Range},
    sync::Arc,
};

use bytes::Bytes;
use kedge_trust::{Epoch, Fingerprint, Seqno};
use serde::{Deserialize, Serialize};

use crate::{
    disk::{self, Disk},
    error::{InFile, Result, if_present},
    note::{read_note, write_note},
    segment::SegmentName,
    source::{self, FileSource, LEDGER, SET_ASIDE},
    zeros::SYNCED,
};

const NOTE: &str = ".branch";
const COPY: &str = ".lost";
/// Precedes the number of an open segment that lay before a log as that was opened.
const LEFTOVER: &str = "leftover-";
const FORKED: &str = "set-aside/forked";

/// Transactions of an ended identity that the ledger lacks. Copies of their open segments lie beside
/// this note, and any sealed ones stay in `ledger/`. The fields are frozen: they are its format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostBranch {
    pub identity: Fingerprint,
    pub epoch: Epoch,
    /// The last seqno that the ledger shares with it.
    pub after: Seqno,
    /// How far this node knew it to be committed. Later transactions may have been acknowledged too.
    pub committed: Seqno,
    pub last: Seqno,
    /// Whether the operators accepted the loss of all of it.
    pub is_accepted: bool,
    /// False if it was compared only with the links, which may put `after` too high or too low.
    pub is_exact: bool,
}

impl LostBranch {
    /// The note's name in a data directory.
    pub fn file(&self) -> String {
        note_name(&self.identity)
    }

    pub fn read(source: &dyn FileSource, identity: &Fingerprint) -> Result<Option<Self>> {
        read_note(source, &note_name(identity))
    }

    /// Those noted in a data directory, oldest first.
    pub fn list(source: &dyn FileSource) -> Result<Vec<Self>> {
        let files = source.list(SET_ASIDE).in_file(SET_ASIDE)?;
        let notes = files.iter().filter(|(name, _)| name.ends_with(NOTE));
        let notes = notes.filter_map(|(name, _)| read_note::<Self>(source, name).transpose());
        let mut branches = notes.collect::<Result<Vec<_>>>()?;
        branches.sort_by_key(|branch| branch.epoch);
        Ok(branches)
    }

    /// Durably copies its identity's open segments, and then writes the note.
    pub fn write(&self, disk: &dyn Disk) -> Result<()> {
        for name in open_files(disk, &self.identity)? {
            let bytes = disk.read(&name, 0..u64::MAX).in_file(&name)?;
            disk::write_atomic(disk, &copy_name(&name), &bytes)?;
        }
        write_note(disk, &self.file(), self)
    }

    /// Takes back the note, which a closer comparison has shown to be false.
    pub fn withdraw(&self, disk: &dyn Disk) -> Result<()> {
        disk.remove(&self.file()).in_file(SET_ASIDE)?;
        disk::sync_folder(disk, SET_ASIDE)
    }
}

/// A data directory with the open segments of its lost branches in place of its own.
pub struct LostLogs(pub Arc<dyn FileSource>);

impl FileSource for LostLogs {
    fn label(&self) -> String {
        format!("{}/{SET_ASIDE}", self.0.label())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        if folder != LEDGER {
            return Ok(Vec::new());
        }
        let in_place = |(name, length): (String, u64)| {
            let name = SegmentName::parse(name.strip_suffix(COPY)?)?;
            Some((name.to_string(), length))
        };
        let mut files = Vec::from_iter(self.0.list(SET_ASIDE)?.into_iter().filter_map(in_place));
        if !files.is_empty() {
            let sealed = self.0.list(LEDGER)?.into_iter();
            files.extend(sealed.filter(|(name, _)| !source::is_unsealed(name)));
        }
        files.sort();
        Ok(files)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        match SegmentName::parse(name) {
            Some(SegmentName::Sealed { .. }) => self.0.read(name, range),
            Some(SegmentName::Open { .. }) => self.0.read(&copy_name(name), range),
            None => no_segment(name),
        }
    }
}

/// A data directory with one open segment that was moved or copied aside in place of its own.
pub struct MovedLog<D> {
    directory: D,
    pub name: SegmentName,
    /// Where it lies now.
    pub file: String,
    /// Whether it lay before a log as that was opened, so that nobody has compared the two.
    pub is_leftover: bool,
}

impl<D: Deref<Target: FileSource> + Clone> MovedLog<D> {
    pub fn list(directory: &D) -> Result<Vec<Self>> {
        let moved = |(file, _): (String, u64)| {
            let (name, copy) = file.rsplit_once('.')?;
            let is_leftover = copy.starts_with(LEFTOVER);
            let is_numbered = copy.trim_start_matches(LEFTOVER).parse::<u64>().is_ok();
            let name = SegmentName::parse(name).filter(|_| is_numbered)?;
            let directory = directory.clone();
            matches!(name, SegmentName::Open { .. }).then_some(Self {
                directory,
                name,
                file,
                is_leftover,
            })
        };
        let files = directory.list(SET_ASIDE).in_file(SET_ASIDE)?;
        Ok(files.into_iter().filter_map(moved).collect())
    }
}

impl<D: Deref<Target: FileSource> + Send + Sync> FileSource for MovedLog<D> {
    fn label(&self) -> String {
        format!("{}/{SET_ASIDE}", self.directory.label())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let mut files = self.directory.list(folder)?;
        if folder == LEDGER {
            files.retain(|(name, _)| !source::is_unsealed(name));
            let own = self.directory.list(SET_ASIDE)?.into_iter();
            let own = own.filter(|(file, _)| *file == self.file);
            files.extend(own.map(|(_, length)| (self.name.to_string(), length)));
            files.sort();
        }
        Ok(files)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        match SegmentName::parse(name) {
            Some(SegmentName::Sealed { .. }) => self.directory.read(name, range),
            Some(open) if open == self.name => self.directory.read(&self.file, range),
            _ => no_segment(name),
        }
    }
}

/// Nothing tells how far a log that was set aside had been synced, so that note reads as damaged.
fn no_segment(name: &str) -> io::Result<Bytes> {
    match name {
        SYNCED => Ok(Bytes::new()),
        _ => Err(io::ErrorKind::NotFound.into()),
    }
}

/// Durably removes the open segments of `identity`, or moves them to `set-aside/` to `keep` them.
/// The newest goes last, so that a crash leaves the log's end.
pub fn remove_log(disk: &dyn Disk, identity: &Fingerprint, keep: bool) -> Result<()> {
    for name in open_files(disk, identity)? {
        if keep {
            move_aside(disk, &name)?;
        } else {
            disk.remove(&name).in_file(&name)?;
            disk::sync_folder(disk, LEDGER)?;
        }
    }
    Ok(())
}

/// Moves a file of `ledger/` to `set-aside/`, durably.
pub fn move_aside(disk: &dyn Disk, name: &str) -> Result<()> {
    move_as(disk, name, "")
}

/// The same for an open segment that lies before the log. It may be another history's only copy, so it
/// is marked for a recovery to find.
pub(crate) fn move_leftover(disk: &dyn Disk, name: &str) -> Result<()> {
    move_as(disk, name, LEFTOVER)
}

fn move_as(disk: &dyn Disk, name: &str, mark: &str) -> Result<()> {
    disk.rename(name, &name_aside(disk, name, mark)?)
        .in_file(name)?;
    disk::sync_folder(disk, SET_ASIDE)?;
    disk::sync_folder(disk, LEDGER)
}

/// Whether `set-aside/` holds such a file.
pub fn has_forked(source: &dyn FileSource) -> Result<bool> {
    Ok(if_present(source.read(FORKED, 0..1).in_file(FORKED))?.is_some())
}

/// Durably copies a file of `ledger/` to `set-aside/`, and gives the copy's name.
pub fn keep_copy(disk: &dyn Disk, name: &str) -> Result<String> {
    let bytes = disk.read(name, 0..u64::MAX).in_file(name)?;
    let aside = name_aside(disk, name, "")?;
    disk::write_atomic(disk, &aside, &bytes).map(|()| aside)
}

/// A name in `set-aside/` that replaces nothing there.
fn name_aside(disk: &dyn Disk, name: &str, mark: &str) -> Result<String> {
    let mut copy = 0;
    loop {
        copy += 1;
        let aside = format!("{SET_ASIDE}/{}.{mark}{copy}", source::split(name).1);
        if !disk::exists(disk, &aside)? {
            return Ok(aside);
        }
    }
}

fn open_files(disk: &dyn Disk, identity: &Fingerprint) -> Result<Vec<String>> {
    let names = SegmentName::list_open(disk)?.into_iter();
    let own = names.filter(|name| name.is_open_under(identity));
    Ok(own.map(|name| name.to_string()).collect())
}

fn note_name(identity: &Fingerprint) -> String {
    format!("{SET_ASIDE}/{identity}{NOTE}")
}

fn copy_name(name: &str) -> String {
    format!("{SET_ASIDE}/{}{COPY}", source::split(name).1)
}
