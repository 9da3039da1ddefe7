//! What maintenance does to one segment. Each job is safe to kill and to repeat.

use bytes::Bytes;
use kedge_store::{FileSource, InFile, LEDGER, Sealed, write_atomic};

use super::check::check_whole;
use super::survey::Segment;
use crate::Error;
use crate::copy::SegmentCopy;
use crate::view::{History, Library, SourceKind, Stocked};

pub(super) struct Work<'a> {
    pub history: &'a History,
    pub segment: &'a mut Segment,
    /// Bytes read and written so far.
    pub bytes: u64,
    pub repaired: u64,
}

/// What reading a whole copy found.
enum Copy {
    Good(Bytes),
    Damaged,
    Absent,
}

impl<'a> Work<'a> {
    /// Puts a good copy on the disk. Peers come first, since only they vouch for a log's entry ids.
    pub fn fill(&mut self) -> Result<(), Error> {
        let (library, name) = (self.library(), self.segment.name);
        let bytes = library.first_good_in(
            &[SourceKind::Peer, SourceKind::Archive],
            self.segment.last,
            |holding| {
                if holding.copy.file.name != name {
                    return Err(holding
                        .copy
                        .damaged(name.first(), "it is not a segment of the committed ledger"));
                }
                self.check(holding, self.read(&*holding.copy.source)?)
            },
        )?;
        library.change_disk(|disk| write_atomic(disk, &name.to_string(), &bytes))?;
        library.note(SourceKind::Disk, name, Some(bytes.len() as u64));
        if std::mem::take(&mut self.segment.local_damaged) {
            tracing::info!(%name, "repaired a segment on this disk");
            self.repaired += 1;
        }
        self.segment.local = true;
        self.segment.scrubbed |= !self.segment.archived;
        self.segment.length = bytes.len() as u64;
        Ok(())
    }

    /// Copies the segment to the archive, unless another replica already has.
    pub fn upload(&mut self) -> Result<(), Error> {
        let (library, name, length) = (self.library(), self.segment.name, self.segment.length);
        let Some(archive) = &library.archive else {
            return Ok(());
        };
        match Sealed::open(&**archive, &name.to_string(), length) {
            Ok(_) => {
                library.note(SourceKind::Archive, name, Some(length));
                self.segment.archived = true;
                Ok(())
            }
            Err(error @ kedge_store::Error::Io { .. }) if !error.is_not_found() => {
                Err(Error::storage(&**archive, error))
            }
            Err(_) => {
                let bytes = self.good_local()?;
                self.put(bytes)
            }
        }
    }

    /// Removes the local copy, if the archive gives back the very same bytes.
    pub fn drop_local(&mut self) -> Result<(), Error> {
        let (library, name) = (self.library(), self.segment.name);
        let Some(archive) = &library.archive else {
            return Ok(());
        };
        let own = self.good_local()?;
        if self.read(&**archive).ok().as_ref() != Some(&own) {
            self.put(own.clone())?;
            if self.read(&**archive)? != own {
                self.segment.archived = false;
                return Err(Error::damaged(
                    format!("{}/{name}", archive.label()),
                    name.first(),
                    "it is not what was just stored",
                ));
            }
        }
        self.bytes += own.len() as u64;
        let file = name.to_string();
        library.change_disk(|disk| {
            disk.remove(&file)
                .and_then(|()| disk.sync_folder(LEDGER))
                .in_file(&file)
        })?;
        library.note(SourceKind::Disk, name, None);
        (self.segment.local, self.segment.scrubbed) = (false, true);
        Ok(())
    }

    /// Checks the local copy, and the archive's if it is in this replica's share or in doubt. A bad
    /// one is replaced.
    pub fn scrub(&mut self, in_share: bool) -> Result<(), Error> {
        let is_fresh = self.library().vetted.take_fresh(self.segment.name) && !self.segment.doubted;
        let own = ((self.segment.local && !is_fresh) || self.segment.local_damaged)
            .then(|| self.good_local())
            .transpose()?;
        if self.segment.archived && (in_share || self.segment.doubted) {
            self.scrub_archived(own)?;
        }
        (self.segment.scrubbed, self.segment.doubted) = (true, false);
        Ok(())
    }

    fn scrub_archived(&mut self, own: Option<Bytes>) -> Result<(), Error> {
        if let Copy::Good(_) = self.examine(SourceKind::Archive)? {
            return Ok(());
        }
        self.segment.archived = false;
        let bytes = own.map_or_else(|| self.good_local(), Ok)?;
        self.put(bytes)?;
        tracing::info!(name = %self.segment.name, "repaired a segment in the archive");
        self.repaired += 1;
        Ok(())
    }

    /// The disk's copy, checked whole, and fetched first if it is damaged or absent.
    fn good_local(&mut self) -> Result<Bytes, Error> {
        match self.examine(SourceKind::Disk) {
            Ok(Copy::Good(bytes)) => {
                // With an archive, the scrub has its copy to see to as well.
                self.segment.scrubbed |= self.library().archive.is_none();
                (self.segment.local, self.segment.local_damaged) = (true, false);
                return Ok(bytes);
            }
            Ok(Copy::Absent) => {}
            // An unreadable sector is damage too.
            Ok(Copy::Damaged) | Err(_) => self.segment.local_damaged = true,
        }
        self.segment.local = false;
        self.fill()?;
        match self.examine(SourceKind::Disk)? {
            Copy::Good(bytes) => Ok(bytes),
            Copy::Damaged | Copy::Absent => {
                (self.segment.local, self.segment.local_damaged) = (false, true);
                Err(Error::damaged(
                    self.segment.name,
                    self.segment.name.first(),
                    "this disk does not keep what is written",
                ))
            }
        }
    }

    /// Reads and checks the copy on the disk or in the archive. An error is a failure to read.
    fn examine(&mut self, origin: SourceKind) -> Result<Copy, Error> {
        let library = self.library();
        let source: std::sync::Arc<dyn FileSource> = match (origin, &library.archive) {
            (SourceKind::Archive, Some(archive)) => archive.clone(),
            _ => library.disk.clone(),
        };
        let bytes = match self.read(&*source) {
            Err(Error::Storage { cause, .. }) if cause.is_not_found() => return Ok(Copy::Absent),
            other => other?,
        };
        let file = kedge_store::SegmentFile {
            name: self.segment.name,
            length: bytes.len() as u64,
        };
        match self.check(
            &Stocked {
                origin,
                copy: SegmentCopy { source, file },
            },
            bytes,
        ) {
            Ok(bytes) => {
                library.note(origin, file.name, Some(file.length));
                Ok(Copy::Good(bytes))
            }
            Err(error) => {
                tracing::warn!("{error}");
                Ok(Copy::Damaged)
            }
        }
    }

    fn check(&mut self, holding: &Stocked, bytes: Bytes) -> Result<Bytes, Error> {
        self.bytes += bytes.len() as u64;
        let index = check_whole(holding, &bytes, self.segment, self.history.chain())?;
        self.library().vetted.add(self.segment.name, &index.stripes);
        Ok(bytes)
    }

    fn read(&self, source: &dyn FileSource) -> Result<Bytes, Error> {
        let file = self.segment.name.to_string();
        source
            .read(&file, 0..u64::MAX)
            .in_file(&file)
            .map_err(|error| Error::storage(source, error))
    }

    fn put(&mut self, bytes: Bytes) -> Result<(), Error> {
        let (library, name, length) = (self.library(), self.segment.name, bytes.len() as u64);
        if let Some(archive) = &library.archive {
            let file = name.to_string();
            archive
                .put(&file, bytes)
                .in_file(&file)
                .map_err(|error| Error::storage(&**archive, error))?;
            library.note(SourceKind::Archive, name, Some(length));
            self.segment.archived = true;
            self.bytes += length;
        }
        Ok(())
    }

    fn library(&self) -> &'a Library {
        self.history.library()
    }
}
