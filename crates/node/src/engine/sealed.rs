//! Reads a segment's entries back for a follower that lags, once they have left memory.
//!
//! The copy may come from the archive, which is not trusted. A follower checks each block against
//! its signature, but nothing signs an entry's id or a membership, and a member is handed the
//! service key. So a copy is used only if its outline is the one that this replica sealed.

use std::io;
use std::sync::Arc;

use kedge_store::{Entry, FileSource, Payload, Sealed, SegmentFile};

/// A segment that this run of the engine sealed.
#[derive(Clone, Copy)]
pub struct OwnSegment {
    file: SegmentFile,
    outline: blake3::Hash,
}

impl OwnSegment {
    /// `entries` are all that `file` holds, as they were committed.
    pub fn new<'a>(file: SegmentFile, entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let outline = outline(entries);
        Self { file, outline }
    }

    /// The entries, from the first source that has a true copy. Blocks.
    pub fn read(&self, sources: &[Arc<dyn FileSource>]) -> io::Result<Vec<Entry>> {
        let SegmentFile { name, length } = self.file;
        let read = |source: &Arc<dyn FileSource>| {
            let sealed = Sealed::open(&**source, &name.to_string(), length).ok()?;
            let entries = sealed.entries(&**source).ok()?;
            (outline(&entries) == self.outline).then_some(entries)
        };
        let entries = sources.iter().find_map(read);
        entries.ok_or_else(|| io::Error::other(format!("no true copy of {name} is at hand")))
    }
}

/// A hash of everything in `entries` but the transactions, which the signatures fix.
fn outline<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> blake3::Hash {
    let (mut hasher, mut bytes) = (blake3::Hasher::new(), Vec::new());
    for entry in entries {
        let members = match &entry.payload {
            Payload::Members(members) => Some(members),
            Payload::Blank | Payload::Block(_) => None,
        };
        let block = (entry.block())
            .map(|block| (&block.signature, block.first, block.count, &block.closes));
        bytes.clear();
        bytes = postcard::to_extend(&(entry.id, members, block), bytes)
            .expect("entries have a postcard form");
        hasher.update(&bytes);
    }
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use kedge_books::{Executor, Member, Signer, State};
    use kedge_restore::FirstSegment;
    use kedge_store::{Disk, Index, Membership, MemoryDisk, Sealer};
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
        let mut sealer = Sealer::new(State::empty(), head, None);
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
        assert!(own.read(std::slice::from_ref(&false_copy)).is_err());
        assert_eq!(own.read(&[false_copy, true_copy]).unwrap(), entries);
    }
}
