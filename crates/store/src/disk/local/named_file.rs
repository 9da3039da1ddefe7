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
    /// Its change time, as this process last left or saw it.
    changed: (i64, i64),
    is_touched: bool,
}

fn change_time(found: &fs::Metadata) -> (i64, i64) {
    (found.ctime(), found.ctime_nsec())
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
            changed: change_time(&found),
            is_touched: false,
        })
    }

    fn note(&mut self, found: &fs::Metadata) {
        self.is_touched |= std::mem::replace(&mut self.changed, change_time(found)) != self.changed;
    }

    fn change(&mut self, change: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
        self.note(&self.file.metadata()?);
        change(&mut self.file)?;
        self.changed = change_time(&self.file.metadata()?);
        Ok(())
    }
}

impl DiskFile for NamedFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.length += bytes.len() as u64;
        self.change(|file| file.append(bytes))
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.length = length;
        self.change(|file| DiskFile::truncate(file, length))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync()?;
        self.check_in_place()
    }

    fn was_touched(&mut self) -> bool {
        std::mem::take(&mut self.is_touched)
    }

    fn check_in_place(&mut self) -> io::Result<()> {
        let fate = match fs::metadata(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => "deleted or moved",
            Err(error) => return Err(error),
            Ok(found) if (found.dev(), found.ino()) != self.identity => "replaced",
            Ok(found) if found.len() != self.length => "overwritten",
            Ok(found) => {
                self.note(&found);
                return Ok(());
            }
        };
        Err(io::Error::other(format!(
            "it has been {fate} while this node was writing it"
        )))
    }
}
