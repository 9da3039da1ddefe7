//! A data directory on this machine's file system.

mod named_file;
mod tail_note;

use std::{
    collections::BinaryHeap,
    fs::{self, File},
    io::{self, BufRead, Read, Seek, SeekFrom, Write},
    iter,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use bytes::Bytes;
use kedge_trust::Hash;
use rustix::io::Errno;

use self::named_file::NamedFile;
use self::tail_note::{LastListing, TailNote};
use super::{Disk, DiskFile};
use crate::{
    RANGES, UNSEALED,
    segment::{SegmentName, ids::IDS},
    source::{self, FileSource, LEDGER, PIECES, SNAPSHOTS},
};

/// A data directory on this machine. Nothing is created until something is written.
#[derive(Clone, Debug)]
pub struct LocalDisk {
    root: PathBuf,
    tail_note: Option<Arc<TailNote>>,
    last_listing: Arc<LastListing>,
    marker: Option<&'static str>,
}

impl LocalDisk {
    /// The data directory at `root`, which need not exist yet.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self {
            root: root.into(),
            tail_note: None,
            last_listing: Arc::default(),
            marker: None,
        }
    }

    /// Like [`Self::new`], but while the file `marker` is missing, no folder is made for any other.
    pub(crate) fn marked(root: impl Into<PathBuf>, marker: &'static str) -> Self {
        Self {
            marker: Some(marker),
            ..Self::new(root)
        }
    }

    /// Like [`Self::new`], for the one process that writes there. It keeps a note of where the log
    /// is, which saves every reader a listing of `ledger/`.
    pub fn owned(root: impl Into<PathBuf>) -> Self {
        let root = root.into();
        Self {
            tail_note: Some(Arc::new(TailNote::new(root.clone()))),
            ..Self::new(root)
        }
    }

    /// Makes a change that removes one of `names`, adds the other, or both.
    fn change_names<T>(
        &self,
        names: (Option<&str>, Option<&str>),
        change: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        match &self.tail_note {
            Some(note) => note.change(names, change),
            None => change(),
        }
    }

    /// Where the file or folder `name` lies.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// The bytes of the range that `choose` picks, given the file's length, and that length.
    fn read_part(
        &self,
        name: &str,
        choose: impl FnOnce(u64) -> Range<u64>,
    ) -> io::Result<(Bytes, u64)> {
        // Opening a pipe that has a file's name would wait for ever.
        let path = self.path(name);
        if !fs::metadata(&path)?.is_file() {
            return Err(io::Error::new(io::ErrorKind::NotFound, "it is not a file"));
        }
        let mut file = File::open(path)?;
        let length = file.metadata()?.len();
        let range = choose(length);
        let end = range.end.min(length);
        let count = end.saturating_sub(range.start);
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(usize::try_from(count).map_err(io::Error::other)?)?;
        file.seek(SeekFrom::Start(range.start.min(end)))?;
        file.take(count).read_to_end(&mut bytes)?;
        Ok((bytes.into(), length))
    }

    /// A folder that does not exist is empty. A link that leads nowhere is a disk that is missing.
    fn entries(&self, folder: &str) -> io::Result<impl Iterator<Item = io::Result<fs::DirEntry>>> {
        let path = self.path(folder);
        let entries = match fs::read_dir(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if let Ok(target) = fs::read_link(&path) {
                    let problem =
                        format!("it is a link to {}, which is not there", target.display());
                    return Err(io::Error::other(problem));
                }
                None
            }
            other => Some(other?),
        };
        Ok(entries.into_iter().flatten())
    }

    /// The files in `folder`, sorted by name, each with its `measure`.
    fn files(
        &self,
        folder: &str,
        measure: fn(&fs::Metadata) -> u64,
    ) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in self.entries(folder)? {
            if let Some(name) = (entry?.file_name().to_str()).map(|file| source::join(folder, file))
                && let Some(metadata) = self.if_file(&name)?
            {
                files.push((name, measure(&metadata)));
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    /// The path for a new file, whose folder then exists.
    fn prepare(&self, name: &str) -> io::Result<PathBuf> {
        let folder = std::path::absolute(self.path(source::split(name).0))?;
        if !folder.is_dir() {
            if let Some(marker) = self.marker
                && !name.starts_with(&format!(".{marker}."))
                && !self.path(marker).try_exists()?
            {
                let problem = "its marker is missing, so it may be a bare mount point";
                return Err(io::Error::other(problem));
            }
            create_folder(&folder)?;
        }
        Ok(self.path(name))
    }

    /// The metadata of the file that `name` is or links to, as backups do. `None` if there is surely no
    /// such file, since one may vanish while it is listed, or if it is a link that nobody will miss.
    fn if_file(&self, name: &str) -> io::Result<Option<fs::Metadata>> {
        let leads_nowhere = [Errno::NOENT, Errno::NOTDIR, Errno::LOOP].map(Some);
        let path = self.path(name);
        match fs::metadata(&path) {
            Ok(metadata) => Ok(Some(metadata).filter(fs::Metadata::is_file)),
            Err(error) if leads_nowhere.contains(&Errno::from_io_error(&error)) => Ok(None),
            Err(_) if path.is_symlink() && !self.may_show_history(name) => Ok(None),
            Err(error) => {
                let problem = format!("{}: {error}", source::split(name).1);
                Err(io::Error::new(error.kind(), problem))
            }
        }
    }

    /// Whether a listing without `name` could make the history here seem shorter than it is.
    fn may_show_history(&self, name: &str) -> bool {
        match source::split(name) {
            (_, file) if file.starts_with('.') => false,
            // These are read by their names.
            ("", _) => false,
            // A node's own snapshots only save it a replay of its log.
            (SNAPSHOTS | PIECES, _) if self.tail_note.is_some() => false,
            (SNAPSHOTS, file) => file.ends_with(".snapshot") || file.ends_with(".endorsements"),
            (PIECES, file) => file.parse::<Hash>().is_ok(),
            (LEDGER, _) => SegmentName::parse(name).is_some(),
            (UNSEALED, file) => file.ends_with(".entries"),
            (RANGES | IDS, file) => file.starts_with(|first: char| first.is_ascii_digit()),
            _ => true,
        }
    }
}

/// Creates a folder and its missing parents durably: a synced file in a lost folder is lost too.
fn create_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    create_folder(parent)?;
    fs::create_dir_all(folder)?;
    File::open(parent)?.sync_all()
}

impl FileSource for LocalDisk {
    fn label(&self) -> String {
        self.root.display().to_string()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.files(folder, fs::Metadata::len)
    }

    fn list_versions(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.files(folder, |it| source::version((it.len(), it.modified().ok())))
    }

    /// A folder has no order, so this passes over all its names. It opens no file but links.
    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        let mut page = BinaryHeap::new();
        for entry in self.entries(folder)? {
            let entry = entry?;
            let Some(name) = (entry.file_name().to_str()).map(|file| source::join(folder, file))
            else {
                continue;
            };
            let fits = page.len() < limit || page.peek().is_some_and(|last| name < *last);
            // Where the listing itself does not show a file, the name is looked at.
            let is_plain = || entry.file_type().is_ok_and(|kind| kind.is_file());
            if fits && *name > *after && (is_plain() || self.if_file(&name)?.is_some()) {
                page.push(name);
                if page.len() > limit {
                    page.pop();
                }
            }
        }
        Ok(page.into_sorted_vec())
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        let list = || {
            let mut names = Vec::new();
            for entry in self.entries(LEDGER)? {
                let name = (entry?.file_name().to_str()).map(|file| source::join(LEDGER, file));
                names.extend(name.filter(|name| source::is_unsealed(name)));
            }
            names.sort_unstable();
            Ok(names)
        };
        let names = || match &self.tail_note {
            Some(note) => note.names(list),
            None => self.last_listing.names(&self.root, list),
        };
        // A file that cannot be looked at stays, so that reading it says why.
        let is_there = |name: &String| match fs::metadata(self.path(name)) {
            Ok(metadata) => metadata.is_file(),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        };
        let (mut listed, gone): (Vec<_>, Vec<_>) = names()?.into_iter().partition(is_there);
        // The one open segment is listed. The next is begun, and that one sealed, before it is looked
        // at. Without a second listing the node would seem to have no log.
        if !gone.is_empty() {
            listed = names()?;
            listed.retain(|name| !gone.contains(name) || is_there(name));
        }
        Ok(listed)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.read_part(name, |_| range)?.0)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        self.read_part(name, |length| length.saturating_sub(count)..length)
    }
}

impl Disk for LocalDisk {
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let path = self.prepare(name)?;
        let file = self.change_names((None, Some(name)), || File::create(path))?;
        Ok(Box::new(file))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(NamedFile::open(self.path(name))?))
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        DiskFile::sync(&mut File::options().append(true).open(self.path(name))?)
    }

    fn rewrite(&self, name: &str) -> io::Result<()> {
        let path = self.path(name);
        let mut reader = io::BufReader::with_capacity(1 << 20, File::open(&path)?);
        let mut writer = File::options().write(true).open(path)?;
        // Not `io::copy`, which lets the file system share the blocks and write nothing.
        while let bytes @ [_, ..] = reader.fill_buf()? {
            let length = bytes.len();
            writer.write_all(bytes)?;
            reader.consume(length);
        }
        Ok(())
    }

    fn length(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.path(name))?.len())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.prepare(to)?;
        self.change_names((Some(from), Some(to)), || fs::rename(self.path(from), path))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change_names((Some(name), None), || fs::remove_file(self.path(name)))
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        if let Some(note) = self.tail_note.as_ref().filter(|_| folder == LEDGER) {
            note.save();
        }
        File::open(self.path(folder))?.sync_all()
    }

    fn uncache(&self, name: &str) {
        #[cfg(target_os = "linux")]
        if let Ok(file) = File::open(self.path(name)) {
            let _only_a_hint = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }

    /// Syncs that wait together share one commit of the file system's journal.
    fn sync_each(&self, mut files: Vec<Box<dyn DiskFile>>) -> Vec<io::Result<()>> {
        let Some((first, rest)) = files.split_first_mut() else {
            return Vec::new();
        };
        thread::scope(|scope| {
            let others: Vec<_> = (rest.iter_mut())
                .map(|file| thread::Builder::new().spawn_scoped(scope, || file.sync()))
                .collect();
            let others = (others.into_iter()).map(|other| other?.join().expect("a sync returns"));
            iter::once(first.sync()).chain(others).collect()
        })
    }
}

impl DiskFile for File {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.set_len(length)?;
        self.seek(SeekFrom::End(0)).map(drop)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}
