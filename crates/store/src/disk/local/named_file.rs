//! A file that is appended to for a long time, and is of use only while it has its name.
//!
//! A deleted file takes writes and syncs as before. Without this: the data directories are emptied
//! under running replicas; they go on acknowledging payments; and a restart finds none.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
};

use crate::disk::DiskFile;

pub(super) struct NamedFile {
    file: File,
    path: PathBuf,
    /// Its device and inode.
    identity: (u64, u64),
    /// An older copy that is written over the file keeps the inode.
    length: u64,
}

impl NamedFile {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = File::options().append(true).open(&path)?;
        let found = file.metadata()?;
        Ok(Self {
            file,
            path,
            identity: (found.dev(), found.ino()),
            length: found.len(),
        })
    }
}

impl DiskFile for NamedFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.length += bytes.len() as u64;
        self.file.append(bytes)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.length = length;
        DiskFile::truncate(&mut self.file, length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync()?;
        self.check_in_place()
    }

    fn check_in_place(&self) -> io::Result<()> {
        let fate = match fs::metadata(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => "deleted or moved",
            Err(error) => return Err(error),
            Ok(found) if (found.dev(), found.ino()) != self.identity => "replaced",
            Ok(found) if found.len() != self.length => "overwritten",
            Ok(_) => return Ok(()),
        };
        Err(io::Error::other(format!(
            "it has been {fate} while this node was writing it"
        )))
    }
}
