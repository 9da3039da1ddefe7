//! Where the files of rejections name each id, so that no note is held in memory.

use std::collections::BTreeSet;
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use kedge_books::PaymentId;

use super::file::{self, Line, Noted};

/// The inode and the length of the older file and the newer, where they exist.
pub(super) type Stamp = [Option<(u64, u64)>; 2];

/// An id's hash, one of the two files, and the offset of a line there.
type Entry = (u64, usize, u64);

#[derive(Default)]
pub(super) struct Index {
    pub(super) stamp: Stamp,
    /// Where each file's last line begins. It may have been read while it was being written.
    last_lines: [u64; 2],
    entries: BTreeSet<Entry>,
}

/// Both files, as they were at one moment.
pub(super) struct Files {
    open: [Option<File>; 2],
    stamp: Stamp,
}

/// What an index lacks of some [`Files`].
pub(super) struct Growth {
    is_whole: bool,
    stamp: Stamp,
    last_lines: [u64; 2],
    entries: Vec<Entry>,
}

fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

pub(super) fn stamp_of(path: &Path) -> io::Result<Stamp> {
    let of =
        |path: &Path| Ok::<_, io::Error>(if_found(path.metadata())?.map(|it| (it.ino(), it.len())));
    Ok([of(&file::older(path))?, of(path)?])
}

fn hash_of(id: PaymentId) -> u64 {
    let mut hasher = DefaultHasher::new();
    id.as_str().hash(&mut hasher);
    hasher.finish()
}

impl Files {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        // The newer is opened first, since it may be about to become the older.
        let newer = if_found(File::open(path))?;
        let open = [if_found(File::open(file::older(path)))?, newer];
        let mut stamp = Stamp::default();
        for (file, stamp) in open.iter().zip(&mut stamp) {
            *stamp =
                (file.as_ref().map(File::metadata).transpose()?).map(|it| (it.ino(), it.len()));
        }
        Ok(Self { open, stamp })
    }

    pub(super) fn all(&self) -> io::Result<Noted> {
        let mut noted = Noted::default();
        for which in 0..2 {
            self.each_line(which, 0, |_, line| noted.extend(Line::read(line)))?;
        }
        Ok(noted)
    }

    /// The lines at these places, in the order in which they were written.
    pub(super) fn read(&self, places: &BTreeSet<(usize, u64)>) -> io::Result<Noted> {
        let (mut noted, mut line) = (Noted::default(), Vec::new());
        for &(which, at) in places {
            let Some(mut file) = self.open[which].as_ref() else {
                continue;
            };
            file.seek(SeekFrom::Start(at))?;
            BufReader::with_capacity(1 << 10, file).read_until(b'\n', &mut line)?;
            noted.extend(Line::read(&line));
            line.clear();
        }
        Ok(noted)
    }

    /// Another process may have died between writing a line and syncing it.
    pub(super) fn sync(&self) -> io::Result<()> {
        self.open.iter().flatten().try_for_each(File::sync_data)
    }

    /// Reads what has been written since an index had this stamp and these last lines.
    pub(super) fn since(&self, (stamp, last_lines): (Stamp, [u64; 2])) -> io::Result<Growth> {
        let has_only_grown = |which: usize| {
            let (old, new) = (stamp[which], self.stamp[which]);
            old.is_none_or(|old| new.is_some_and(|new| old.0 == new.0 && old.1 <= new.1))
        };
        let is_whole = !(0..2).all(has_only_grown);
        let mut last_lines = if is_whole { [0; 2] } else { last_lines };
        let mut entries = Vec::new();
        for (which, last) in last_lines.iter_mut().enumerate() {
            self.each_line(which, *last, |at, line| {
                *last = at;
                entries.extend(
                    file::ids_in(line)
                        .iter()
                        .map(|id| (hash_of(*id), which, at)),
                );
            })?;
        }
        Ok(Growth {
            is_whole,
            stamp: self.stamp,
            last_lines,
            entries,
        })
    }

    fn each_line(
        &self,
        which: usize,
        mut at: u64,
        mut take: impl FnMut(u64, &[u8]),
    ) -> io::Result<()> {
        let Some(mut file) = self.open[which].as_ref() else {
            return Ok(());
        };
        file.seek(SeekFrom::Start(at))?;
        let (mut file, mut line) = (BufReader::with_capacity(1 << 16, file), Vec::new());
        while file.read_until(b'\n', &mut line)? > 0 {
            take(at, &line);
            // More may arrive before the next read, and would pass for the start of a line.
            if !line.ends_with(b"\n") {
                break;
            }
            at += line.len() as u64;
            line.clear();
        }
        Ok(())
    }
}

impl Index {
    pub(super) fn reach(&self) -> (Stamp, [u64; 2]) {
        (self.stamp, self.last_lines)
    }

    pub(super) fn add(&mut self, growth: Growth) {
        (self.stamp, self.last_lines) = (growth.stamp, growth.last_lines);
        match growth.is_whole || self.entries.is_empty() {
            true => self.entries = growth.entries.into_iter().collect(),
            false => self.entries.extend(growth.entries),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Those of the lines that may name `id`.
    pub(super) fn places(&self, id: PaymentId) -> impl Iterator<Item = (usize, u64)> {
        let hash = hash_of(id);
        let entries = self.entries.range((hash, 0, 0)..(hash, usize::MAX, 0));
        entries.map(|&(_, which, at)| (which, at))
    }
}
