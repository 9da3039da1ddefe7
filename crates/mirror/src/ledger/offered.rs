//! The ledger as a recovery reads it, whether or not it is open.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kedge_store::{
    Ancestry, COMMIT, Disk, Entry, FileSource, InFile, LEDGER, Miss, MovedLog, Result, SegmentName,
    Tail, has_forked, if_present, if_sound,
};
use kedge_trust::{Fingerprint, Seqno};

use super::Store;

const LONGEST_CHECKPOINT: u64 = 1 << 10;

/// The newest signed checkpoint that `disk` has noted.
pub fn signed_commit(disk: &dyn Disk) -> Result<Option<Bytes>> {
    if_present(disk.read(COMMIT, 0..LONGEST_CHECKPOINT).in_file(COMMIT))
}

impl Store {
    /// The signed header of the last block that is held under `identity`, and the newest signed
    /// checkpoint. Blocks.
    pub fn end_of(&self, identity: &Fingerprint) -> Result<(Option<Bytes>, Option<Bytes>)> {
        if let Some(end) = (self.end.lock().clone()).filter(|end| end.identity == *identity) {
            return Ok((Some(end.header), Some(end.checkpoint)));
        }
        let (disk, mut header) = (&*self.disk, None);
        let mut names = SegmentName::list_open(disk)?;
        names.retain(|name| name.is_open_under(identity));
        while let Some(name) = names.pop().filter(|_| header.is_none()) {
            let Some(log) = if_sound(Tail::of_file(disk, &name.to_string()))? else {
                continue;
            };
            header = match log.entries().rev().find_map(Entry::block) {
                Some(block) => Some(Bytes::copy_from_slice(&block.signature)),
                None => (Ancestry::list(disk)?.before(log.head()))
                    .map(|sealed| sealed.summary().signature.clone()),
            };
        }
        if header.is_none() {
            let newest = Ancestry::list(disk)?.newest(identity, Seqno(0)..Seqno(u64::MAX));
            header = newest.map(|sealed| sealed.summary().signature.clone());
        }
        Ok((header, signed_commit(disk)?))
    }
}

/// The disk, with the logs that wait in `set-aside/` back in their places.
///
/// An upgraded mirror begins a new log, and every replica is lost before it has fetched the segments
/// before that. The payments that only its old log holds would be out of a recovery's reach.
pub struct Offered<'a>(pub &'a Store);

impl Offered<'_> {
    /// The longest copy of each, with its length, by the name that it had. None if any is of a fork.
    fn moved(&self) -> io::Result<BTreeMap<String, (u64, String)>> {
        let (disk, mut longest): (&Arc<dyn Disk>, BTreeMap<_, _>) = (&self.0.disk, BTreeMap::new());
        if !has_forked(&**disk)? {
            for MovedLog { name, file, .. } in MovedLog::list(disk)? {
                let copy = (disk.length(&file)?, file);
                let known: &mut (u64, String) = longest.entry(name.to_string()).or_default();
                *known = copy.max(known.clone());
            }
        }
        Ok(longest)
    }
}

impl FileSource for Offered<'_> {
    fn label(&self) -> String {
        self.0.disk.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let files = self.0.disk.list(folder)?;
        if folder != LEDGER {
            return Ok(files);
        }
        let moved = (self.moved()?.into_iter()).map(|(name, (length, _))| (name, length));
        Ok(BTreeMap::from_iter(moved.chain(files))
            .into_iter()
            .collect())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        if let Some(end) = self.0.end.lock().as_ref().filter(|_| name == COMMIT) {
            let within = |offset: u64| offset.min(end.checkpoint.len() as u64) as usize;
            return Ok(end.checkpoint.slice(within(range.start)..within(range.end)));
        }
        match self.0.disk.read(name, range.clone()) {
            Err(error) if Miss::of(&error) == Miss::Absent => match self.moved()?.get(name) {
                Some((_, file)) => self.0.disk.read(file, range),
                None => Err(error),
            },
            read => read,
        }
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        match self.0.disk.read_end(name, count) {
            Err(error) if Miss::of(&error) == Miss::Absent => match self.moved()?.get(name) {
                Some((_, file)) => self.0.disk.read_end(file, count),
                None => Err(error),
            },
            read => read,
        }
    }
}
