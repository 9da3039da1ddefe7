//! A note of the files in `ledger/` that are not sealed segments, so that finding the log does not
//! take a listing of all history.
//!
//! The note is a hint, is never synced, and vouches for itself. After each change that its writer
//! makes to the folder, it gives the folder a modification time of its own choosing and notes that.
//! Any other change, by an operator or an older program, or half of one cut short by a crash,
//! leaves another time there. Then the note is void, and one listing rebuilds it.

use std::{
    collections::BTreeSet,
    fs::{self, File, Metadata},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    frame::{self, Kind},
    source::{self, LEDGER},
};

const FILE: &str = "tail";
const LONGEST_NOTE: u64 = 1 << 20;
/// The chosen time lies this far back, so that no change can come by it from the clock.
const BACKDATED: Duration = Duration::from_secs(3);

/// The folder's inode, and the seconds and nanoseconds of its two times. No copy has the same.
type Stamp = (u64, [i64; 4]);

#[derive(Debug, Serialize, Deserialize)]
struct Note {
    stamp: Stamp,
    names: BTreeSet<String>,
}

impl Note {
    /// The note of the data directory at `root`, unless it is void.
    fn read(root: &Path) -> Option<Self> {
        let (path, mut bytes) = (root.join(FILE), Vec::new());
        let file = File::open(Some(&path).filter(|path| path.is_file())?).ok()?;
        file.take(LONGEST_NOTE).read_to_end(&mut bytes).ok()?;
        let body = frame::take(&mut bytes.into(), Kind::Note).ok()?;
        let note: Self = frame::deserialize(&body).ok()?;
        note.is_current(root).then_some(note)
    }

    fn is_current(&self, root: &Path) -> bool {
        fs::metadata(root.join(LEDGER)).is_ok_and(|folder| stamp(&folder) == self.stamp)
    }
}

/// What a mere reader of a data directory listed last, for as long as the folder stays the same.
#[derive(Debug, Default)]
pub(super) struct LastListing(Mutex<Option<Note>>);

impl LastListing {
    /// The names, from `list` if both this and the directory's own note are void.
    pub fn names(
        &self,
        root: &Path,
        list: impl Fn() -> io::Result<Vec<String>>,
    ) -> io::Result<Vec<String>> {
        let mut held = self.0.lock();
        *held = held
            .take()
            .filter(|note| note.is_current(root))
            .or_else(|| Note::read(root));
        if let Some(note) = &*held {
            return Ok(note.names.iter().cloned().collect());
        }
        // A folder that has only just changed may change again within the same tick of its clock.
        let settled = (SystemTime::now() - BACKDATED).duration_since(SystemTime::UNIX_EPOCH);
        let is_settled = |folder: &Metadata| {
            (settled.as_ref()).is_ok_and(|settled| folder.ctime() < settled.as_secs() as i64)
        };
        let folder = fs::metadata(root.join(LEDGER)).ok().filter(is_settled);
        let listed = list()?;
        *held = folder.map(|folder| Note {
            stamp: stamp(&folder),
            names: listed.iter().cloned().collect(),
        });
        Ok(listed)
    }
}

/// The one writer of a data directory's note.
#[derive(Debug)]
pub(super) struct TailNote {
    root: PathBuf,
    note: Mutex<Option<Note>>,
}

impl TailNote {
    pub fn new(root: PathBuf) -> Self {
        let note = Mutex::new(Note::read(&root));
        Self { root, note }
    }

    /// The names, from `list` if the note is void.
    pub fn names(&self, list: impl Fn() -> io::Result<Vec<String>>) -> io::Result<Vec<String>> {
        let mut held = self.note.lock();
        if let Some(note) = held.as_ref().filter(|note| note.is_current(&self.root)) {
            return Ok(note.names.iter().cloned().collect());
        }
        // Before the listing, so that a change during it voids the note.
        let (stamp, listed) = (self.restamp(), list()?);
        let names = listed.iter().cloned().collect();
        *held = stamp.map(|stamp| Note { stamp, names });
        Ok(listed)
    }

    /// Makes a change that takes the name `removed` out of a folder, and puts `added` in one.
    pub fn change<T>(
        &self,
        (removed, added): (Option<&str>, Option<&str>),
        change: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let is_inside = |name: &&str| source::split(name).0 == LEDGER;
        if !removed.iter().chain(&added).any(is_inside) {
            return change();
        }
        let mut held = self.note.lock();
        let note = held.take().filter(|note| note.is_current(&self.root));
        let changed = change()?;
        if let Some(Note { mut names, .. }) = note {
            names.retain(|name| Some(&**name) != removed);
            let added = added.filter(|name| is_inside(name) && source::is_unsealed(name));
            names.extend(added.map(str::to_owned));
            *held = self.restamp().map(|stamp| Note { stamp, names });
        }
        Ok(changed)
    }

    /// Writes the note in place, since some file systems flush a file that is cut or replaced at
    /// once. If that fails, what is there is void.
    pub fn save(&self) {
        if let Some(note) = &*self.note.lock() {
            let mut options = File::options();
            let file = options.read(true).write(true).create(true);
            let _only_a_hint = (file.open(self.root.join(FILE)))
                .and_then(|file| file.write_all_at(&frame::of_value(Kind::Note, note), 0));
        }
    }

    fn restamp(&self) -> Option<Stamp> {
        let folder = File::open(self.root.join(LEDGER)).ok()?;
        folder.set_modified(SystemTime::now() - BACKDATED).ok()?;
        Some(stamp(&folder.metadata().ok()?))
    }
}

fn stamp(folder: &Metadata) -> Stamp {
    let times = [
        folder.mtime(),
        folder.mtime_nsec(),
        folder.ctime(),
        folder.ctime_nsec(),
    ];
    (folder.ino(), times)
}
