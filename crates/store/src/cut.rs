//! A segment that has ended, and the two ways in which it becomes a sealed file.

use bytes::Bytes;
use kedge_trust::Evidence;

use crate::{
    disk::{self, Disk},
    entry::Entry,
    error::{Error, InFile, Result},
    segment::{Head, Manifest, SegmentBuilder, SegmentName},
    source::LEDGER,
};

/// A committed segment that has ended, with the digests of the state at its end.
#[derive(Clone, Debug)]
pub struct Cut {
    /// What this node computed. It counts once the ledger records the same.
    pub evidence: Evidence,
    pub(crate) segment: SegmentBuilder,
    pub(crate) delta: Bytes,
    pub(crate) manifest: Option<Manifest>,
    /// All that follows the entries in the sealed file.
    pub(crate) footer: Bytes,
    /// `None` for an epoch's last segment.
    pub(crate) next: Option<Head>,
}

impl Cut {
    /// The sealed segment's name.
    pub fn name(&self) -> SegmentName {
        self.segment.sealed_name()
    }

    /// The segment's head, entries and hashes.
    pub fn segment(&self) -> &SegmentBuilder {
        &self.segment
    }

    /// The head of the segment that follows, unless this one ended with its epoch.
    pub fn next_head(&self) -> Option<&Head> {
        self.next.as_ref()
    }

    /// The encoded delta from the cut before.
    pub fn delta(&self) -> &Bytes {
        &self.delta
    }

    /// Where the parts of the state lie as of this cut. `None` in format 1.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest.as_ref()
    }

    /// The sealed segment's length.
    pub fn length(&self) -> u64 {
        self.segment.body().end + self.footer.len() as u64
    }

    /// The whole sealed segment.
    pub fn bytes(&self) -> Bytes {
        self.segment.encode(&self.footer).into()
    }

    /// Durably writes the sealed segment as a new file. Any open file stays as it is.
    pub fn write_copy(&self, disk: &dyn Disk) -> Result<()> {
        disk::write_atomic(disk, &self.name().to_string(), &self.bytes())
    }

    /// Turns the open file into the sealed one. Safe to repeat after a crash or an error.
    ///
    /// Cuts are sealed in order, each once the [`crate::Log`] has appended its closing block and so
    /// moved on to the next file. A commit alone does not show that: others may have made the
    /// majority. Called too soon, this changes nothing and gives [`Error::OutOfOrder`].
    pub fn seal_in_place(&self, disk: &dyn Disk) -> Result<()> {
        let open = self.segment.head().open_name().to_string();
        let sealed = self.name().to_string();
        if disk::exists(disk, &open)? || !disk::exists(disk, &sealed)? {
            self.check_closed(disk, &open)?;
            self.append_footer(disk, &open).in_file(&open)?;
            disk.rename(&open, &sealed).in_file(&open)?;
        }
        disk::sync_folder(disk, LEDGER)
    }

    /// Checks that the open file holds this cut's closing block, and that the log has left it.
    fn check_closed(&self, disk: &dyn Disk, open: &str) -> Result<()> {
        let too_soon = || Error::OutOfOrder(format!("the log has not closed {open} yet"));
        let next = self.next.as_ref().ok_or_else(too_soon)?;
        let last = next.previous.ok_or_else(too_soon)?;
        let closing = self.segment.entries_from(last.index).next();
        let end = self.segment.body().end;
        let start = end - closing.map_or(0, Entry::encoded_len) as u64;
        let found = Entry::decode(disk.read(open, start..end).in_file(open)?);
        if found.ok().as_ref() != closing || !disk::exists(disk, &next.open_name().to_string())? {
            return Err(too_soon());
        }
        // The next file's name must be durable before this one's goes, or no open file might be left.
        disk::sync_folder(disk, LEDGER)
    }

    fn append_footer(&self, disk: &dyn Disk, open: &str) -> std::io::Result<()> {
        let mut file = disk.open(open)?;
        file.truncate(self.segment.body().end)?;
        file.append(&self.footer)?;
        file.sync()
    }
}
