//! Reads a segment's entries back for a follower that lags, once they have left memory.
//!
//! No file is trusted. A follower checks each block against its signature, but nothing signs an
//! entry's id or a membership, and a member is handed the service key. So a copy is used only if
//! its outline is the one that this replica sealed.
//!
//! Only the disk is read, so that replication never waits for the archive.

use std::io;

use kedge_store::{Entry, FileSource, Index, Sealed, SegmentFile, outline};
use kedge_trust::Hash;

/// A segment that was sealed since the ledger was opened.
#[derive(Clone, Copy)]
pub struct OwnSegment {
    pub file: SegmentFile,
    /// Its last entry.
    pub last: Index,
    outline: Hash,
}

impl OwnSegment {
    /// `entries` are all that `file` holds, as they were committed.
    pub fn new<'a>(file: SegmentFile, entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let mut last = Index(0);
        let outline = outline(entries.into_iter().inspect(|entry| last = entry.id.index));
        Self {
            file,
            last,
            outline,
        }
    }

    /// The entries, if `disk` has a true copy. Blocks.
    pub fn read(&self, disk: &dyn FileSource) -> io::Result<Vec<Entry>> {
        let name = self.file.name.to_string();
        let entries = Sealed::open(disk, &name, self.file.length)?.entries(disk)?;
        if outline(&entries) != self.outline {
            return Err(io::Error::other(format!("{name} is not what was sealed")));
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kedge_books::{Executor, Member, Signer, State};
    use kedge_restore::FirstSegment;
    use kedge_store::{Disk, Membership, MemoryDisk, Sealer};
    use kedge_trust::{Epoch, Fingerprint, LedgerId, ServiceKey};

    use super::*;

    /// A source with one sealed segment, in which the holder of `key` is the only replica.
    fn seal(key: Fingerprint) -> (Arc<dyn FileSource>, OwnSegment, Vec<Entry>) {
        let signer = Signer {
            key: Arc::new(ServiceKey::from_seed([1; 32])),
            ledger: LedgerId([2; 16]),
            epoch: Epoch(0),
        };
        let (name, url) = ("replica1".into(), "https://one.example:7100".into());
        let membership = Membership::of([Member { name, url, key }]);
        let FirstSegment { head, entries } =
            FirstSegment::genesis(&signer, membership, Vec::new()).unwrap();
        let mut executor = Executor::new(State::empty());
        let mut sealer = Sealer::new(State::empty(), head, None, None);
        for entry in &entries {
            let committed = entry.block().map(|block| {
                executor.replay(block).unwrap();
                executor.commit()
            });
            sealer.feed(entry, committed.as_ref());
        }
        let (cut, disk) = (sealer.end_epoch().unwrap(), MemoryDisk::new(0));
        cut.write_copy(&disk).unwrap();
        let file = SegmentFile {
            name: cut.name(),
            length: disk.length(&cut.name().to_string()).unwrap(),
        };
        let own = OwnSegment::new(file, cut.segment().entries_from(Index(0)));
        (Arc::new(disk), own, entries)
    }

    #[test]
    fn a_copy_with_true_blocks_and_a_false_membership_is_never_sent_to_a_follower() {
        let (true_copy, own, entries) = seal(Fingerprint([3; 32]));
        let (false_copy, forged, _) = seal(Fingerprint([4; 32]));
        assert!(
            own.file == forged.file,
            "the name and length give nothing away"
        );
        assert!(own.read(&*false_copy).is_err());
        assert_eq!(own.read(&*true_copy).unwrap(), entries);
    }
}
