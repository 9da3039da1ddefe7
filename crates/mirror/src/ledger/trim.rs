//! Keeps the ledger bounded. A sealed segment goes once the archive has it, or for want of room, oldest
//! first. The newest snapshot stays, and so does all that follows it.
//!
//! A mirror has no way into the archive, so it takes the replicas' signed word for what is there.

use kedge_history::Seqnos;
use kedge_store::snapshot;
use kedge_store::{Disk, InFile, Result, SegmentFile, SegmentName, if_present};
use kedge_trust::Seqno;

use super::Keeping;
use super::hold::Held;

/// What a file counts for at least, so that the default budget holds 4,096 at most.
const LEAST_BYTES: u64 = super::DEFAULT_DISK_BUDGET >> 12;
/// Of a transaction, until the disk has a segment to go by.
const USUAL_BYTES: u64 = 300;

const CROWDED: &str = "this mirror has deleted history that the archive lacked, to stay within its \
    disk_budget. Mend the archive, or raise that. A restart of the mirror ends this alarm";

/// A sealed file.
struct Sealed {
    name: SegmentName,
    last: Seqno,
    bytes: u64,
}

impl Keeping {
    /// Deletes what is spent. Before the seqno `doubted`, only what is proved to be of this history. Blocks.
    ///
    /// Every disk is rolled back, and pays on. The archive soon holds other payments at the seqnos
    /// of the lost ones, and the mirror deletes their only copy as archived.
    pub(super) fn trim(&self, doubted: Seqno, has_keepers: bool) -> Result<()> {
        let (disk, held) = (&*self.store().disk, self.held.load_full());
        let (snapshots, saved) = (
            snapshot::list(disk)?,
            held.as_ref().and_then(|it| it.snapshot()),
        );
        // A disk that is too full to open the ledger is trimmed too.
        let (cut, budget) = match has_keepers && held.is_none() {
            true => (Some(Seqno(u64::MAX)), 0),
            false => (
                saved.or(snapshots.last().map(|newest| newest.seqno)),
                self.mirror.home.setup.disk_budget,
            ),
        };
        let archived = self.archived.lock().clone().filter(|_| !has_keepers);
        let is_archived = |file: &Sealed| {
            let seqnos = Seqnos::from(file.name.first()..=file.last);
            (archived.as_ref()).is_some_and(|archived| (seqnos - archived).is_empty())
        };
        let history = held.as_ref().map(|it| it.upkeep.history().on_own_disk());
        let is_own = |file: &Sealed| {
            file.last >= doubted || history.as_ref().is_some_and(|it| it.has_sealed(file.name))
        };
        let (mut bytes, mut spent) = (0, Vec::new());
        for file in sealed_on(disk)?.into_iter().rev().filter(is_own) {
            let is_needed = Some(file.last) > cut;
            if is_needed || !is_archived(&file) {
                bytes += file.bytes;
                if is_needed || bytes <= budget {
                    continue;
                }
                let mut crowded_out = self.crowded_out.lock();
                *crowded_out = file.last.max(*crowded_out);
                if archived.is_some() {
                    self.store().alarm(CROWDED.into());
                }
            }
            spent.push(file.name.to_string());
        }
        if let Some(held) = &held {
            self.forgo(held)?;
        }
        let older = snapshots.into_iter().filter(|it| Some(it.seqno) < saved);
        spent.extend(older.filter(|it| it.seqno >= doubted).map(|it| it.name));
        (spent.iter().rev()).try_for_each(|name| remove(disk, name))
    }

    /// Tells the upkeep what it need neither fetch nor miss. Blocks.
    pub(super) fn forgo(&self, held: &Held) -> Result<()> {
        let (files, ledger) = (sealed_on(&*self.store().disk)?, &held.log.ledger);
        let count = |it: &Sealed| it.last.0.saturating_sub(it.name.first().index());
        let bytes: u64 = files.iter().map(|it| it.bytes).sum();
        let each = bytes.checked_div(files.iter().map(count).sum());
        let room = self.mirror.home.setup.disk_budget / each.unwrap_or(USUAL_BYTES).max(1);
        let beyond = Seqno(held.log.end().seqno.0.saturating_sub(room));
        let archived = self.archived.lock().clone().unwrap_or_default();
        let spent = Seqnos::up_to(beyond.max(*self.crowded_out.lock())) | &archived;
        let cut = held.snapshot().unwrap_or(ledger.head.start.seqno());
        (held.upkeep.maintenance).forgo(spent & &Seqnos::up_to(cut));
        Ok(())
    }
}

/// Oldest first.
fn sealed_on(disk: &dyn Disk) -> Result<Vec<Sealed>> {
    let sealed = |SegmentFile { name, length }| match name {
        SegmentName::Sealed { last, .. } => Some(Sealed {
            name,
            last,
            bytes: length.max(LEAST_BYTES),
        }),
        SegmentName::Open { .. } => None,
    };
    Ok(SegmentFile::list(disk)?
        .into_iter()
        .filter_map(sealed)
        .collect())
}

pub(super) fn remove(disk: &dyn Disk, name: &str) -> Result<()> {
    if_present(disk.remove(name).in_file(name)).map(drop)
}
