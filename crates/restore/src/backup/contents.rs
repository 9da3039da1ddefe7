//! The note by which a copy of a backup knows what must follow its segments.
//!
//! Its name sorts before `ledger/`, and `reach` and `snapshots/` after. Without it: a copy is made in
//! the order of the names, and cut short; nothing shows that the log went on; and the drill passes.

use kedge_store::{FileSource, HighWaterMark, encode_note, read_note};
use kedge_trust::Seqno;

use super::Copier;
use super::snapshots::{Ready, has_snapshot_from};
use crate::Error;

/// It holds the cut of the newest snapshot, if there is one.
const NOTE: &str = "contents";

impl Copier<'_> {
    pub(super) fn note_contents(&mut self, snapshots: &[Ready]) -> Result<(), Error> {
        self.write_if_new(NOTE, &encode_note(&snapshots.iter().map(Ready::cut).max()))
    }
}

/// Refuses a copy that has the note, and lacks `reach` or the newest snapshot.
pub(super) fn check_contents(data: &dyn FileSource) -> Result<(), Error> {
    let unread = |error| Error::reading(data, Seqno(0), error);
    let Some(newest) = read_note::<Option<Seqno>>(data, NOTE).map_err(unread)? else {
        return Ok(());
    };
    let lacking = match newest {
        _ if HighWaterMark::read(data).map_err(unread)?.is_none() => {
            "its note `reach` is missing, which says where the log ends"
        }
        Some(cut) if !has_snapshot_from(data, cut)? => {
            "its newest snapshot is missing, cut short or damaged"
        }
        _ => return Ok(()),
    };
    let problem = format!("{lacking}, so this copy is not whole; copy it again, or refresh it");
    Err(Error::damaged(
        data.label(),
        newest.unwrap_or_default(),
        problem,
    ))
}
