//! Small files that a node keeps about itself, each replaced atomically.

use std::io;

use bytes::Bytes;
use kedge_trust::{Fingerprint, Seqno};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    disk::{Disk, write_atomic},
    error::{Error, InFile, Miss, Result, if_present},
    frame::{self, Kind},
    source::FileSource,
};

/// No longer note is written, so no more of a damaged one is read.
pub const LONGEST_NOTE: u64 = 16 << 20;

/// What a read shows of a note. Only `Absent` may become a default, and nothing overwrites an `Unread` one.
#[derive(Debug)]
#[must_use]
pub enum Noted<T> {
    Present(T),
    Absent,
    /// The source gave the bytes, and they are not what was written.
    Damaged(Error),
    /// Nothing is known: the read failed, or the note needs a newer release.
    Unread(Error),
}

impl<T: DeserializeOwned> Noted<T> {
    pub fn read(source: &dyn FileSource, name: &str) -> Self {
        read_note(source, name).into()
    }
}

impl<T> Noted<T> {
    /// For a note that can be made again: a damaged one is reported, and then counts as none.
    pub fn or_lost(self, report: impl FnOnce(Error)) -> Result<Option<T>> {
        match self {
            Self::Present(note) => Ok(Some(note)),
            Self::Absent => Ok(None),
            Self::Damaged(damage) => {
                report(damage);
                Ok(None)
            }
            Self::Unread(why) => Err(why),
        }
    }
}

/// Takes what any reader of this module gives.
impl<T> From<Result<Option<T>>> for Noted<T> {
    fn from(read: Result<Option<T>>) -> Self {
        match read {
            Ok(note) => note.map_or(Self::Absent, Self::Present),
            Err(error) => match error.miss() {
                Miss::Absent => Self::Absent,
                Miss::Damaged => Self::Damaged(error),
                Miss::Unread => Self::Unread(error),
            },
        }
    }
}

/// The file that holds `note`.
pub fn encode_note<T: Serialize>(note: &T) -> Bytes {
    frame::of_value(Kind::Note, note).into()
}

/// Durably replaces the note `name`.
pub fn write_note<T: Serialize>(disk: &dyn Disk, name: &str, note: &T) -> Result<()> {
    write_readable(disk, name, &encode_note(note))
}

/// Leaves the file as it is, rather than write what would be read back as damaged.
fn write_readable(disk: &dyn Disk, name: &str, bytes: &[u8]) -> Result<()> {
    if bytes.len() as u64 > LONGEST_NOTE {
        let why = format!("{} bytes are too many for a note", bytes.len());
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, why)).in_file(name);
    }
    write_atomic(disk, name, bytes)
}

/// Reads the note `name`, if there is one. A damaged note is an error, never `None`.
pub fn read_note<T: DeserializeOwned>(source: &dyn FileSource, name: &str) -> Result<Option<T>> {
    if_present(source.read(name, 0..LONGEST_NOTE).in_file(name))?
        .map(|bytes| frame::value(bytes, Kind::Note).in_file(name))
        .transpose()
}

/// Reads a note that is either a `T`, or a `T` and then a `U`.
pub fn read_note_and_more<T: DeserializeOwned, U: DeserializeOwned>(
    source: &dyn FileSource,
    name: &str,
) -> Result<Option<(T, Option<U>)>> {
    let decode = |bytes: Bytes| {
        let longer = frame::value(bytes.clone(), Kind::Note).map(|(it, more)| (it, Some(more)));
        longer.or_else(|_| frame::value(bytes, Kind::Note).map(|it| (it, None)))
    };
    if_present(source.read(name, 0..LONGEST_NOTE).in_file(name))?
        .map(|bytes| decode(bytes).in_file(name))
        .transpose()
}

/// Durably replaces a note that nothing could rebuild. The file holds `body` twice.
pub fn write_doubled_note(disk: &dyn Disk, name: &str, body: &[u8]) -> Result<()> {
    let mut copy = Vec::new();
    frame::put(&mut copy, Kind::Note, |out| out.extend_from_slice(body));
    write_readable(disk, name, &copy.repeat(2))
}

/// The body of whichever copy is sound, in a note that was written once or twice.
pub fn read_doubled_note(source: &dyn FileSource, name: &str) -> Result<Option<Bytes>> {
    let either = |mut bytes: Bytes| {
        frame::take(&mut bytes, Kind::Note).or_else(|damage| {
            frame::body(bytes.slice(bytes.len() / 2..), Kind::Note).map_err(|_| damage)
        })
    };
    if_present(source.read(name, 0..LONGEST_NOTE).in_file(name))?
        .map(|bytes| either(bytes).in_file(name))
        .transpose()
}

/// Checks the checksums of a note of any kind, written once or twice. Gives `false` for a file that
/// does not begin as a note does.
pub fn check_note(source: &dyn FileSource, name: &str) -> Result<bool> {
    let mut bytes = source.read(name, 0..LONGEST_NOTE).in_file(name)?;
    let is_note = frame::claims_kind(&bytes, Kind::Note);
    while is_note && !bytes.is_empty() {
        frame::take(&mut bytes, Kind::Note).in_file(name)?;
    }
    Ok(is_note)
}

/// How far a data directory's ledger is known to reach. A ledger that ends sooner is damaged,
/// never just an earlier state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMark {
    /// The identity whose log reached that far.
    pub identity: Fingerprint,
    pub seqno: Seqno,
}

impl HighWaterMark {
    /// The note's name in a data directory.
    pub const FILE: &str = "reach";

    pub fn read(source: &dyn FileSource) -> Result<Option<Self>> {
        Ok(Self::read_with_start(source)?.map(|(mark, _)| mark))
    }

    /// With the seqno from which a backup was unbroken when it was made: 1 unless it says otherwise.
    pub fn read_with_start(source: &dyn FileSource) -> Result<Option<(Self, Seqno)>> {
        let note = read_note_and_more(source, Self::FILE)?;
        Ok(note.map(|(mark, start)| (mark, start.unwrap_or(Seqno(1)))))
    }

    /// Records both ends of a backup in one file, so that no copy has one without the other.
    pub fn write_with_start(&self, disk: &dyn Disk, start: Seqno) -> Result<()> {
        match start {
            Seqno(..=1) => self.write(disk),
            _ => write_note(disk, Self::FILE, &(self, start)),
        }
    }

    /// Records the reach. The log must be synced that far first.
    pub fn write(&self, disk: &dyn Disk) -> Result<()> {
        write_note(disk, Self::FILE, self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LocalDisk;

    #[test]
    fn a_note_that_could_not_be_read_back_does_not_replace_the_last() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, half) = (LocalDisk::new(folder.path()), LONGEST_NOTE as usize / 2);
        write_note(&disk, "once", &vec![1u8]).unwrap();
        write_doubled_note(&disk, "twice", &[1]).unwrap();
        assert!(write_note(&disk, "once", &vec![2u8; 2 * half]).is_err());
        assert!(write_doubled_note(&disk, "twice", &vec![2; half]).is_err());
        assert_eq!(read_note(&disk, "once").unwrap(), Some(vec![1u8]));
        assert_eq!(*read_doubled_note(&disk, "twice").unwrap().unwrap(), [1]);
    }

    #[test]
    fn a_note_is_present_absent_damaged_or_unread() {
        let folder = tempfile::tempdir().unwrap();
        let disk = LocalDisk::new(folder.path());
        write_note(&disk, "sound", &7u8).unwrap();
        std::fs::write(folder.path().join("spoilt"), [0; 64]).unwrap();
        std::os::unix::fs::symlink("loop", folder.path().join("loop")).unwrap();
        let read = |name| Noted::<u8>::read(&disk, name);
        assert!(matches!(read("sound"), Noted::Present(7)));
        assert!(matches!(read("none"), Noted::Absent));
        assert!(matches!(read("spoilt"), Noted::Damaged(_)));
        assert!(matches!(read("loop"), Noted::Unread(_)));
    }
}
