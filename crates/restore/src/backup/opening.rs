//! What a new certificate needs besides a backup from before its recovery.
//!
//! Only the new identity's own signature proves anything, and that is in its opening, which rests on
//! the old epoch's last segments. An archive holds both within moments. Without one, they are kept
//! beside the certificate, laid out as in a data directory.

use std::sync::Arc;

use kedge_ledger::{Reader, Tree};
use kedge_store::{Disk, FileSource, InFile, LEDGER, Unsealed, write_all_atomic, write_atomic};
use kedge_trust::{Anchor, Seqno, Term};

use crate::{Error, intact_log};

/// The newest segments are kept until they pass either limit. They join a backup that is that recent.
const BYTES_KEPT: u64 = 48 << 20;
const SEGMENTS_KEPT: usize = 64;

/// Copies the beginning of `anchor`'s log and the sealed segments before it from a replica's files
/// to `folder`, and removes all else from there.
pub fn keep_opening(
    replica: Arc<dyn FileSource>,
    anchor: &Anchor,
    folder: &dyn Disk,
) -> Result<(), Error> {
    let storage = |error| Error::storage(folder, error);
    let mut first = intact_log(&*replica, anchor)?.segments.swap_remove(0);
    // What follows the opening may not be committed.
    first.entries.retain(|entry| entry.id.term == Term(0));
    let (reader, mut tree) = (Reader::new(vec![replica]), Tree::committed(&first.head));
    let (mut kept, mut lacking, mut bytes) = (Vec::new(), Vec::new(), 0);
    while tree.seqno() > Seqno(0) && bytes < BYTES_KEPT && kept.len() < SEGMENTS_KEPT {
        let segment = match reader.last_segment(&tree) {
            // A replica need not hold older ones.
            Err(_) if !kept.is_empty() => break,
            segment => segment?,
        };
        let name = segment.name().to_string();
        if folder.read_end(&name, 0).is_err() {
            lacking.push((name.clone(), reader.file(&segment, |_, _| Ok(()))?.bytes));
        }
        (tree, bytes) = (segment.start().clone(), bytes + segment.length());
        kept.push(name);
    }
    let (head, entries) = (first.head, first.entries);
    let (open, log) = (head.open_name().to_string(), Unsealed { head, entries });
    write_all_atomic(folder, &lacking).map_err(storage)?;
    write_atomic(folder, &open, &log.encode()).map_err(storage)?;
    kept.push(open);
    let names = folder.list(LEDGER).in_file(LEDGER).map_err(storage)?;
    let mut others = names.iter().filter(|(name, _)| !kept.contains(name));
    others.try_for_each(|(name, _)| folder.remove(name).in_file(name).map_err(storage))
}
