//! What a new certificate needs besides a backup from before its recovery.
//!
//! Only the new identity's own signature proves anything, and that is in its opening, which rests on
//! the old epoch's last segments. An archive holds both within moments. Without one, they are kept
//! beside the certificate, laid out as in a data directory.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kedge_reader::{ProvenSegment, Reader, Tree};
use kedge_store::{
    Disk, FileSource, InFile, LEDGER, Sealed, SegmentName, Unsealed, move_aside, write_all_atomic,
    write_atomic,
};
use kedge_trust::{Anchor, Seqno, Term};

use crate::keep::usable_file;
use crate::{Error, intact_log};

/// The newest segments are kept until they pass either limit. They join a backup that is that recent.
const BYTES_KEPT: u64 = 48 << 20;
const SEGMENTS_KEPT: usize = 64;
/// A replica that came empty is still fetching its history. It gets this long for each segment.
const FETCHED_WITHIN: Duration = Duration::from_secs(1);

/// Copies the beginning of `anchor`'s log and the sealed segments before it from a replica's files
/// to `folder`. If the replica lacks one, this fails, having kept those after it.
///
/// Were that no failure: a new machine has fetched two segments; the folder joins no backup, and
/// nobody is told; and after the next disaster the certificate opens nothing.
pub fn keep_opening(
    replica: Arc<dyn FileSource>,
    anchor: &Anchor,
    folder: &dyn Disk,
) -> Result<(), Error> {
    let storage = |error| Error::storage(folder, error);
    let mut first = intact_log(&*replica, anchor)?.segments.swap_remove(0);
    // What follows the opening may not be committed.
    first.entries.retain(|entry| entry.id.term == Term(0));
    let (mut tree, mut lacked) = (Tree::committed(&first.head), Ok(()));
    let (mut kept, mut lacking, mut bytes) = (Vec::new(), Vec::new(), 0);
    while tree.seqno() > Seqno(0) && bytes < BYTES_KEPT && kept.len() < SEGMENTS_KEPT {
        let (reader, segment) = match await_segment(&replica, &tree) {
            Err(error) if !kept.is_empty() => {
                lacked = Err(error);
                break;
            }
            found => found?,
        };
        let name = segment.name().to_string();
        if !(folder.length(&name)).is_ok_and(|length| length == segment.length()) {
            lacking.push((name.clone(), usable_file(&reader, &segment)?));
        }
        (tree, bytes) = (segment.start().clone(), bytes + segment.length());
        kept.push(name);
    }
    let (head, entries) = (first.head, first.entries);
    let (open, log) = (
        head.open_name().to_string(),
        Unsealed {
            head,
            entries: entries.into(),
        },
    );
    write_all_atomic(folder, &lacking).map_err(storage)?;
    write_atomic(folder, &open, &log.encode()).map_err(storage)?;
    kept.push(open);
    let names = folder.list(LEDGER).in_file(LEDGER).map_err(storage)?;
    let mut others = names.iter().filter(|(name, _)| !kept.contains(name));
    let clear = |(name, _): &(String, u64)| clear(folder, name, tree.seqno(), &*replica);
    others.try_for_each(clear).map_err(storage)?;
    lacked
}

fn await_segment(
    replica: &Arc<dyn FileSource>,
    end: &Tree,
) -> Result<(Reader, ProvenSegment), Error> {
    let deadline = Instant::now() + FETCHED_WITHIN;
    loop {
        let reader = Reader::new(vec![replica.clone()]);
        match reader.last_segment(end) {
            Err(_) if Instant::now() < deadline => thread::sleep(FETCHED_WITHIN / 20),
            found => return Ok((reader, found?)),
        }
    }
}

/// Clears away a file of an earlier opening, where today's segments begin `after` a seqno. A sealed
/// segment may be the last copy of its payments, so it is removed only if `replica` has it.
fn clear(
    folder: &dyn Disk,
    name: &str,
    after: Seqno,
    replica: &dyn FileSource,
) -> kedge_store::Result<()> {
    match SegmentName::parse(name) {
        // It is of a branch that the operators have gone back behind.
        Some(SegmentName::Sealed { last, .. }) if last > after => move_aside(folder, name),
        Some(SegmentName::Sealed { .. }) if Sealed::open_end(replica, name).is_err() => Ok(()),
        _ => folder.remove(name).in_file(name),
    }
}
