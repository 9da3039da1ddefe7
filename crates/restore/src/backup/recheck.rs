//! Reads back what earlier refreshes copied, and mends what has rotted while the replica still has it.
//!
//! A small backup is read whole. A large one is read a share at a time, from where the last refresh
//! stopped, so that a refresh does not take as long as the first copy.

use bytes::Bytes;
use kedge_reader::{place, prefetch};
use kedge_store::ids::IDS;
use kedge_store::snapshot::PieceFile;
use kedge_store::{FileSource, InFile, LEDGER, PIECES, SegmentName, read_note, write_note};
use kedge_trust::{Code, Hash};
use serde::{Deserialize, Serialize};

use super::ids::lists_of;
use super::{COPYING, Copier, RunCheck, read_sealed};
use crate::progress::{Phase, Progress};
use crate::{Error, Warning};

/// A refresh reads back this many bytes, or one share of the backup if that is more.
const LEAST_BYTES: u64 = 4 << 30;
const SHARES: u64 = 16;
const NOTE: &str = "rechecked";

type File = (String, u64);

/// A hint: without it the reading starts over.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Rechecked {
    /// The last file that was read, unless all were.
    last: String,
    /// Those that could not be mended, which every refresh reads and names again.
    rotten: Vec<String>,
}

impl Rechecked {
    /// Those of `files`, which are sorted, that are due. Moves on to the end of them.
    fn take_due(&mut self, mut files: Vec<File>, least_bytes: u64) -> Vec<File> {
        let total = files.iter().map(|(_, length)| length).sum::<u64>();
        let done = files.partition_point(|(name, _)| *name <= self.last);
        files.rotate_left(done);
        let mut left = least_bytes.max(total.div_ceil(SHARES));
        files.retain(|(name, length)| {
            let is_due = left > 0;
            if is_due {
                left = left.saturating_sub(*length);
                self.last.clone_from(name);
            }
            is_due || self.rotten.contains(name)
        });
        if total <= least_bytes {
            self.last.clear();
        }
        files
    }
}

impl Copier<'_> {
    /// Gives the bytes that were read back, and all that earlier refreshes left.
    pub(super) fn recheck(&mut self, progress: &Progress) -> Result<(u64, u64), Error> {
        let (to, failed) = (self.to, |error| Error::storage(self.to, error));
        let mut files = Vec::new();
        for folder in [IDS, LEDGER, PIECES] {
            files.extend(to.list(folder).in_file(folder).map_err(failed)?);
        }
        let is_sealed = |name| matches!(SegmentName::parse(name), Some(SegmentName::Sealed { .. }));
        let files = Vec::from_iter(
            (files.iter())
                .filter(|(name, _)| {
                    is_sealed(name) || piece_hash(name).is_some() || lists_of(name).is_some()
                })
                .filter(|(name, _)| !self.written.contains(name))
                .cloned(),
        );
        let bytes_of = |files: &[File]| files.iter().map(|(_, length)| length).sum();
        let total = bytes_of(&files);
        let noted = read_note::<Rechecked>(to, NOTE);
        let is_noted = !matches!(noted, Ok(None));
        let mut note = noted.ok().flatten().unwrap_or_default();
        let due = note.take_due(files, LEAST_BYTES);
        progress.begin(Phase::Keeping, bytes_of(&due));
        let is_sound_run = self.is_sound_run;
        let is_sound = |file: &File| {
            let is_sound = read_checked(to, file, is_sound_run).is_some();
            to.uncache(&file.0);
            is_sound
        };
        let mut rotten = Vec::new();
        prefetch(
            &due,
            COPYING,
            |file| file.1,
            is_sound,
            |verdicts| {
                due.iter().zip(verdicts).try_for_each(|(file, is_sound)| {
                    rotten.extend((!is_sound).then(|| file.0.clone()));
                    progress.advance(file.1)
                })
            },
        )?;
        note.rotten.clear();
        for name in rotten {
            let length = self.from.read_end(&name, 0).map(|(_, length)| length);
            match length
                .ok()
                .and_then(|it| read_checked(self.from, &(name.clone(), it), is_sound_run))
            {
                Some(bytes) => self.write(&name, &bytes)?,
                None => {
                    self.name_rotten(&name);
                    note.rotten.push(name);
                }
            }
        }
        if is_noted || note != Rechecked::default() {
            write_note(to, NOTE, &note).map_err(|error| Error::storage(to, error))?;
        }
        Ok((bytes_of(&due), total))
    }

    pub(super) fn name_rotten(&mut self, name: &str) {
        let message = format!(
            "{} is damaged, and the replica has no good copy; put one back from the archive or \
             another replica",
            place(self.to, name)
        );
        if !self.warnings.iter().any(|it| it.message == message) {
            (self.warnings).push(Warning::new(Code::CopyDamaged, message));
        }
    }
}

fn piece_hash(name: &str) -> Option<Hash> {
    name.strip_prefix(PIECES)?.strip_prefix('/')?.parse().ok()
}

/// A sealed segment, a piece or a run's file, unless it cannot be read or fails its checks.
fn read_checked(
    source: &dyn FileSource,
    (name, length): &File,
    is_sound_run: RunCheck,
) -> Option<Bytes> {
    if lists_of(name).is_some() {
        return (source.read(name, 0..*length).ok())
            .filter(|bytes| is_sound_run(source, name, bytes));
    }
    let Some(hash) = piece_hash(name) else {
        return read_sealed(source, name, *length).ok();
    };
    let bytes = source.read(name, 0..*length).ok()?;
    (PieceFile::of(&bytes).hash == hash).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_backup_is_read_whole_in_so_many_refreshes_and_its_rot_in_each() {
        let files = Vec::from_iter((100..200).map(|name| (name.to_string(), 10)));
        let mut note = Rechecked::default();
        note.rotten.push("150".into());
        let mut unread = files.clone();
        for _ in 0..SHARES {
            let due = note.take_due(files.clone(), 20);
            assert!(due.len() <= 8 && due.contains(&files[50]), "{due:?}");
            unread.retain(|file| !due.contains(file));
        }
        assert_eq!(unread, []);
        assert_eq!(note.take_due(files.clone(), 1000).len(), files.len());
        assert_eq!(note.last, "");
    }
}
