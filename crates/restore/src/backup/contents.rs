//! The note by which a copy of a backup knows what must follow its segments.
//!
//! Its name sorts before `ledger/`, and `reach` and `snapshots/` after. Without it: a copy is made in
//! the order of the names, and cut short; nothing shows that the log went on; and the drill passes.

use kedge_store::{FileSource, HighWaterMark, encode_note, read_note};
use kedge_trust::{Code, Seqno};
use serde::{Deserialize, Serialize};

use super::Copier;
use super::snapshots::{Ready, has_snapshot_from};
use crate::{Error, Warning};

const NOTE: &str = "contents";

#[derive(Serialize, Deserialize)]
pub(super) struct Contents {
    /// The cut of the newest snapshot.
    newest: Option<Seqno>,
    /// The headers of the runs of ids.
    pub runs: Vec<String>,
}

impl Contents {
    pub fn read(data: &dyn FileSource) -> Result<Option<Self>, Error> {
        read_note(data, NOTE).map_err(|error| Error::reading(data, Seqno(0), error))
    }
}

impl Copier<'_> {
    pub(super) fn note_contents(
        &mut self,
        snapshots: &[Ready],
        runs: &[String],
    ) -> Result<(), Error> {
        let contents = Contents {
            newest: snapshots.iter().map(Ready::cut).max(),
            runs: runs.to_vec(),
        };
        self.write_if_new(NOTE, &encode_note(&contents))
    }
}

/// Refuses a copy that has the note, and lacks `reach` or the newest snapshot. A full replay needs no
/// snapshot, and is only warned of that.
pub(super) fn check_contents(
    data: &dyn FileSource,
    full_replay: bool,
) -> Result<Option<Warning>, Error> {
    let unread = |error| Error::reading(data, Seqno(0), error);
    let Some(Contents { newest, .. }) = Contents::read(data)? else {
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
