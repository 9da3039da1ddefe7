//! The files that snapshots share, each named by the BLAKE3 hash of its bytes.

use std::collections::BTreeSet;

use bytes::Bytes;
use kedge_books::{Malformed, Outline, PieceEntry};
use kedge_trust::Hash;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    disk::{self, Disk},
    error::{Error, InFile, Result},
    source::{FilePart, FileSource, PIECES},
};

/// This many files are synced together.
const BATCH: usize = 32;
const MISSING: &str = "it is missing";

/// A file under `snapshots/pieces/`: a piece of the state, an outline or a delta.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceFile {
    pub hash: Hash,
    pub length: u32,
}

impl From<&PieceEntry> for PieceFile {
    fn from(entry: &PieceEntry) -> Self {
        Self {
            hash: entry.hash,
            length: entry.size,
        }
    }
}

impl PieceFile {
    /// The file that holds `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self {
            hash: hash(bytes),
            length: bytes.len().try_into().expect("pieces are far below 4 GiB"),
        }
    }

    /// The files of an outline's pieces, in its order.
    pub fn all_in(outline: &Outline) -> impl Iterator<Item = Self> {
        outline.pieces.iter().map(Self::from)
    }

    pub fn name(&self) -> String {
        format!("{PIECES}/{}", self.hash)
    }

    /// The file's length.
    pub fn size(&self) -> u64 {
        self.length.into()
    }

    /// What to read. Asking for one byte more shows a file that has grown.
    pub fn part(&self) -> FilePart {
        FilePart {
            name: self.name(),
            range: 0..self.size() + 1,
        }
    }

    /// Reads the file and checks it against its name.
    pub fn read(&self, source: &dyn FileSource) -> Result<Bytes> {
        self.read_any(&[source])
    }

    /// Reads the first good copy.
    pub fn read_any(&self, sources: &[&dyn FileSource]) -> Result<Bytes> {
        self.decode_any(sources, |bytes| self.checked(bytes))
    }

    /// `bytes`, if they are this file's.
    pub fn checked(&self, bytes: Bytes) -> Result<Bytes> {
        self.decode(bytes, |bytes| Ok((hash(&bytes), bytes)))
    }

    /// Decodes `bytes` with `decode`, which also gives their hash, and checks that they are this file's.
    pub(super) fn decode<T>(
        &self,
        bytes: Bytes,
        decode: impl FnOnce(Bytes) -> Result<(Hash, T), Malformed>,
    ) -> Result<T> {
        let has_length = bytes.len() as u64 == self.size();
        match decode(bytes) {
            Ok((hash, value)) if has_length && hash == self.hash => Ok(value),
            Ok(_) => Err(Error::damaged(
                &self.name(),
                "its hash is not the one in its name",
            )),
            Err(malformed) => Err(Error::damaged(&self.name(), malformed)),
        }
    }

    /// Decodes the first good copy. If there is none, the error is about the first copy that exists.
    pub fn decode_any<T>(
        &self,
        sources: &[&dyn FileSource],
        decode: impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let FilePart { name, range } = self.part();
        let attempt =
            |source: &dyn FileSource| decode(source.read(&name, range.clone()).in_file(&name)?);
        let mut failure = None;
        for source in sources {
            match attempt(*source) {
                Ok(value) => return Ok(value),
                Err(error) if error.is_not_found() => {}
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        Err(failure.unwrap_or_else(|| self.missing()))
    }

    /// Says that no source has the file.
    pub fn missing(&self) -> Error {
        Error::damaged(&self.name(), MISSING)
    }

    /// Whether `error` is that of [`Self::missing`].
    pub fn is_missing(error: &Error) -> bool {
        matches!(error, Error::Damaged { detail, .. } if detail == MISSING)
    }

    /// Writes the file. Its name is durable once the folder of pieces is synced.
    pub fn write(&self, disk: &dyn Disk, bytes: &[u8]) -> Result<()> {
        disk::place(disk, &[(self.name(), bytes)])
    }
}

fn hash(bytes: &[u8]) -> Hash {
    Hash(blake3::hash(bytes).into())
}

/// Those of `files` that `disk` has no good copy of, found by reading them.
pub(super) fn lacking(disk: &dyn Disk, files: &BTreeSet<PieceFile>) -> BTreeSet<PieceFile> {
    let bad = files.par_iter().filter(|file| file.read(disk).is_err());
    bad.copied().collect()
}

/// Writes many files, as [`PieceFile::write`] does, holding only a few in memory at a time.
pub(super) fn write_all(
    disk: &dyn Disk,
    files: &BTreeSet<PieceFile>,
    bytes_of: impl Fn(&PieceFile) -> Result<Bytes> + Sync,
) -> Result<()> {
    for batch in Vec::from_iter(files).chunks(BATCH) {
        let fetch = |file: &&PieceFile| Ok((file.name(), bytes_of(file)?));
        let batch: Vec<_> = batch.par_iter().map(fetch).collect::<Result<_>>()?;
        disk::place(disk, &batch)?;
    }
    Ok(())
}
