//! The note by which a place says that the ledger's archive has gone on elsewhere.
//!
//! The archive is moved, and only the nodes' settings say so. Every machine is lost. The new ones read
//! the old place, which looks whole, and the operator accepts the loss of all that came since.

use kedge_trust::{Epoch, Seqno};
use serde::{Deserialize, Serialize};

use super::{Archive, Marker};
use crate::{
    FileSource, UNSEALED, UnsealedName,
    error::{InFile, Result},
    note::{encode_note, read_note, read_note_and_more},
};

/// Runs are listed newest first, and this leaves room for stray files.
const NAMES_LISTED: usize = 16;

/// When a node's settings gave it another archive. Later moves compare higher, whichever nodes made
/// them, since each goes by the ledger that it had at that start. Release 0.5.0's are the lowest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Move {
    epoch: Epoch,
    seqno: Seqno,
    /// The node's own count, for a ledger that has not grown between two.
    count: u64,
}

impl Move {
    /// The next move of the node that made this one.
    pub fn then(self, epoch: Epoch, seqno: Seqno) -> Self {
        let (epoch, seqno) = (epoch, seqno).max((self.epoch, self.seqno));
        Self {
            epoch,
            seqno,
            count: self.count.saturating_add(1),
        }
    }
}

/// Nothing signs it, so it only raises a doubt, and nobody goes where it points.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    pub to: String,
    /// The marker's. Under another, an operator has vouched for the place since.
    generation: u64,
    /// The last in which a node was known to be elsewhere. With a run of a later one, a recovery has
    /// reopened on the place.
    pub epoch: Epoch,
    /// It follows the rest in the file.
    #[serde(skip)]
    pub by: Move,
}

impl Moved {
    pub const FILE: &str = "kedge-archive-moved";

    /// The note for the place that has this `marker`.
    pub fn from(marker: Marker, epoch: Epoch, to: String, by: Move) -> Self {
        let generation = marker.generation;
        Self {
            to,
            generation,
            epoch,
            by,
        }
    }

    /// The note in `place`, unless it has been withdrawn or an operator has vouched for the place.
    pub fn last_in(place: &dyn FileSource) -> Result<Option<Self>> {
        let Some((Some(note), by)) = read_note_and_more::<Option<Self>, _>(place, Self::FILE)?
        else {
            return Ok(None);
        };
        let by = by.unwrap_or_default();
        let note = Self { by, ..note };
        let marker = read_note::<Marker>(place, Marker::FILE)?;
        Ok((marker.is_none_or(|it| it.generation == note.generation)).then_some(note))
    }

    /// The same, unless the service has reopened on the place since. An upload of the same epoch does
    /// not show that: it may come from a replica that missed the move.
    pub fn read(place: &dyn FileSource) -> Result<Option<Self>> {
        let Some(note) = Self::last_in(place)? else {
            return Ok(None);
        };
        let names = place
            .list_after(UNSEALED, "", NAMES_LISTED)
            .in_file(UNSEALED)?;
        let newest = names.iter().find_map(|name| UnsealedName::parse(name));
        Ok(newest
            .is_none_or(|run| run.epoch <= note.epoch)
            .then_some(note))
    }

    /// With `None`, withdraws the note. Nothing is ever deleted from an archive.
    pub fn write(note: Option<&Self>, place: &Archive) -> Result<()> {
        let bytes = match note {
            Some(Self { by, .. }) => encode_note(&(note, by)),
            None => encode_note(&note),
        };
        place.put(Self::FILE, bytes).in_file(Self::FILE)
    }
}
