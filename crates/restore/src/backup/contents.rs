//! The note by which a copy of a backup knows what must follow its segments.
//!
//! Its name sorts before `ledger/`, and `reach` and `snapshots/` after. Without it: a copy is made in
//! the order of the names, and cut short; nothing shows that the log went on; and the drill passes.

use kedge_store::{FileSource, HighWaterMark, encode_note, read_note};
use kedge_trust::{Code, Seqno};

use super::Copier;
use super::snapshots::{Ready, has_snapshot_from};
use crate::{Error, Warning};

/// It holds the cut of the newest snapshot, if there is one.
const NOTE: &str = "contents";

impl Copier<'_> {
    pub(super) fn note_contents(&mut self, snapshots: &[Ready]) -> Result<(), Error> {
        self.write_if_new(NOTE, &encode_note(&snapshots.iter().map(Ready::cut).max()))
    }
}

/// Refuses a copy that has the note, and lacks `reach` or the newest snapshot. A full replay needs no
/// snapshot, and is only warned of that.
pub(super) fn check_contents(
    data: &dyn FileSource,
    full_replay: bool,
) -> Result<Option<Warning>, Error> {
    let unread = |error| Error::reading(data, Seqno(0), error);
    let Some(newest) = read_note::<Option<Seqno>>(data, NOTE).map_err(unread)? else {
        return Ok(None);
    };
    let advice = "so this copy is not whole; copy it again, or refresh it";
    let problem = match newest {
        _ if HighWaterMark::read(data).map_err(unread)?.is_none() => {
            format!("its note `reach` is missing, which says where the log ends, {advice}")
        }
        Some(cut) if !has_snapshot_from(data, cut)? => {
            let problem = format!("its newest snapshot is missing, cut short or damaged, {advice}");
            if full_replay {
                let message = format!("{}: {problem}", data.label());
                return Ok(Some(Warning::new(Code::CopyDamaged, message)));
            }
            format!("{problem}; a drill with --full-replay needs no snapshot")
        }
        _ => return Ok(None),
    };
    Err(Error::damaged(
        data.label(),
        newest.unwrap_or_default(),
        problem,
    ))
}
