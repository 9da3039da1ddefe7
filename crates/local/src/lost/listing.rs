//! Finds the lost transactions in a data directory, for the banks.
//!
//! The operator wipes a disk once this has listed it. So whatever could not be read, or could not be
//! told from the ledger that went on, is named, and never passes for nothing.

use std::collections::BTreeMap;
use std::iter::successors;
use std::sync::Arc;

use kedge_books::Block;
use kedge_restore::identities;
use kedge_store::{
    Ancestry, Entry, Error, FileSource, Head, HighWaterMark, LostBranch, LostLogs, MovedLog,
    Result, Sealed, SegmentFile, SegmentName, Tail,
};
use kedge_trust::{Fingerprint, Link, Seqno};

use super::committed;

#[derive(Default)]
pub struct Listing {
    pub logs: Vec<Log>,
    /// Why the directory may hold more.
    pub unread: Vec<String>,
}

/// A lost branch, and where it is read.
pub struct Log {
    pub branch: LostBranch,
    source: Arc<dyn FileSource>,
    tail: Tail,
}

impl Listing {
    /// What the node has set aside, having compared its logs with the ledger that went on. Blocks.
    pub fn noted(disk: Arc<dyn FileSource>) -> Result<Self> {
        let mut listing = Self::default();
        let source: Arc<dyn FileSource> = Arc::new(LostLogs(disk.clone()));
        for branch in LostBranch::list(&*disk)? {
            match listing.read(&*source, &branch.identity)? {
                Some(tail) => listing.logs.push(Log {
                    branch,
                    source: source.clone(),
                    tail,
                }),
                None => (listing.unread).push(format!("the log of {} is gone", branch.file())),
            }
        }
        // Damage hides how far a log went. That of today's identity was mended from other nodes.
        let today = HighWaterMark::read(&*disk)?.map(|mark| mark.identity);
        let has_ended = |name: &SegmentName| !today.is_some_and(|it| name.is_open_under(&it));
        for source in with_moved_logs(&disk)? {
            for name in SegmentName::list_open(&*source)?
                .into_iter()
                .filter(has_ended)
            {
                listing.note_damage(&*source, Tail::of_file(&*source, &name.to_string()))?;
            }
        }
        Ok(listing)
    }

    /// What every log holds `after` a seqno, on the operator's word that the ledger went on from
    /// there and the node has not run since. Blocks.
    ///
    /// A log that descends from a recovery which accepted that very loss is likely the living
    /// ledger's. It is listed only if its identity is among the `abandoned`.
    pub fn beyond(
        disk: Arc<dyn FileSource>,
        after: Seqno,
        abandoned: &[Fingerprint],
    ) -> Result<Self> {
        let mut listing = Self::default();
        let mark = HighWaterMark::read(&*disk)?;
        let (mut reached, mut furthest) = (None, after);
        for source in with_moved_logs(&disk)? {
            for identity in listing.identities_on(&*source)? {
                let Some(tail) = listing.read(&*source, &identity)? else {
                    continue;
                };
                if mark.is_some_and(|mark| mark.identity == identity) {
                    reached = reached.max(Some(tail.last_seqno()));
                }
                if !tail.has_opened() || tail.last_seqno() <= after {
                    continue;
                }
                furthest = furthest.max(tail.last_seqno());
                if !abandoned.contains(&identity) && follows_loss(&*disk, tail.head(), after) {
                    listing.unread.push(format!(
                        "the log of identity {identity} goes on from a recovery that accepted the \
                         loss after seqno {after}. If `kedge recoveries` lists that identity, this \
                         node has run since: leave out --after. If not, add --abandoned {identity}"
                    ));
                    continue;
                }
                let branch = LostBranch {
                    identity,
                    epoch: tail.head().epoch,
                    after,
                    committed: committed(&*source, &tail),
                    last: tail.last_seqno(),
                    is_accepted: true,
                    is_exact: false,
                };
                let source = source.clone();
                listing.logs.push(Log {
                    branch,
                    source,
                    tail,
                });
            }
        }
        if let Some(mark) = mark.filter(|it| it.seqno > after && Some(it.seqno) > reached) {
            listing.unread.push(format!(
                "the log of identity {} once reached seqno {}, and no longer does",
                mark.identity, mark.seqno
            ));
        }
        let is_beyond = |file: &SegmentFile| matches!(file.name, SegmentName::Sealed { last, .. } if last > furthest);
        if let Some(file) = SegmentFile::list(&*disk)?.into_iter().rfind(is_beyond) {
            (listing.unread).push(format!("no log here goes on from {}", file.name));
        }
        Ok(listing)
    }

    /// Those with an open segment on `source`.
    fn identities_on(&mut self, source: &dyn FileSource) -> Result<Vec<Fingerprint>> {
        let mut found = Vec::new();
        for name in SegmentName::list_open(source)? {
            match Head::read(source, &name.to_string()) {
                Ok(head) if found.contains(&head.key.fingerprint()) => {}
                Ok(head) => found.push(head.key.fingerprint()),
                Err(error) => drop(self.note_damage(source, Err(error))?),
            }
        }
        Ok(found)
    }

    fn read(&mut self, source: &dyn FileSource, identity: &Fingerprint) -> Result<Option<Tail>> {
        match Tail::read(source, identity).transpose() {
            Some(read) => self.note_damage(source, read),
            None => Ok(None),
        }
    }

    /// Gives as much of a log as could be read.
    fn note_damage(&mut self, source: &dyn FileSource, read: Result<Tail>) -> Result<Option<Tail>> {
        let (tail, damage) = match read {
            Ok(tail) => (Some(tail.clone()), tail.damage.map(|it| it.to_string())),
            Err(damage @ Error::Damaged { .. }) => (None, Some(damage.to_string())),
            // A running node has sealed it.
            Err(error) if error.is_not_found() => (None, None),
            Err(error) => return Err(error),
        };
        let damage = damage.map(|damage| format!("in {}, {damage}", source.label()));
        self.unread
            .extend(damage.filter(|it| !self.unread.contains(it)));
        Ok(tail)
    }
}

fn with_moved_logs(disk: &Arc<dyn FileSource>) -> Result<Vec<Arc<dyn FileSource>>> {
    let moved = MovedLog::list(disk)?.into_iter();
    let moved = moved.map(|moved| Arc::new(moved) as Arc<dyn FileSource>);
    Ok([disk.clone()].into_iter().chain(moved).collect())
}

/// Whether the identity of `head`, or an ancestor that `disk` knows, began with the loss `after` that.
fn follows_loss(disk: &dyn FileSource, head: &Head, after: Seqno) -> bool {
    let known = identities(disk).unwrap_or_default().into_iter();
    let links = BTreeMap::from_iter(known.map(|it| (it.fingerprint(), it.link)));
    let earlier = |link: &&Link| links.get(&link.claims().previous.fingerprint())?.as_ref();
    let accepts = |link: &Link| {
        let claims = link.claims();
        (claims.lost_after()).is_some_and(|lost| (lost..=claims.last).contains(&after))
    };
    (successors(head.link.as_ref(), earlier).take(links.len() + 1)).any(accepts)
}

impl Log {
    /// Gives `each` the branch's blocks, in order, with the identity that recorded them. It begins
    /// later than it should if the disk no longer has the first. Blocks.
    pub fn read<E: From<Error>>(
        &self,
        mut each: impl FnMut(Fingerprint, &Block) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let (after, mut sealed) = (self.branch.after, Vec::<Sealed>::new());
        let ancestry = Ancestry::list(&*self.source)?;
        while let head = sealed.last().map_or(self.tail.head(), Sealed::head)
            && head.start.seqno() > after
            && let Some(before) = ancestry.before(head)
        {
            sealed.push(before);
        }
        let mut give = |head: &Head, entries: &[Entry]| {
            let (identity, blocks) = (
                head.key.fingerprint(),
                entries.iter().filter_map(Entry::block),
            );
            (blocks.filter(|block| block.count > 0 && block.last() > after))
                .try_for_each(|block| each(identity, block))
        };
        for segment in sealed.iter().rev() {
            give(segment.head(), &segment.entries(&*self.source)?)?;
        }
        (self.tail.segments.iter()).try_for_each(|segment| give(&segment.head, &segment.entries))
    }
}
