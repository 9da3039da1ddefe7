//! The note by which a place says that the ledger's archive has gone on elsewhere.
//!
//! The archive is moved, and only the nodes' settings say so. Every machine is lost. The new ones read
//! the old place, which looks whole, and the operator accepts the loss of all that came since.

use kedge_trust::Epoch;
use serde::{Deserialize, Serialize};

use super::{Archive, Marker};
use crate::{
    FileSource, UNSEALED, UnsealedName,
    error::{InFile, Result},
    note::{encode_note, read_note},
};

/// Runs are listed newest first, and this leaves room for stray files.
const NAMES_LISTED: usize = 16;

/// Nothing signs it, so it only raises a doubt, and nobody goes where it points.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    pub to: String,
    /// The marker's. Under another, an operator has vouched for the place since.
    generation: u64,
    /// That of the node which left. With a run of a later one, a recovery has reopened on the place.
    epoch: Epoch,
}

impl Moved {
    pub const FILE: &str = "kedge-archive-moved";

    /// The note for the place that has this `marker`.
    pub fn from(marker: Marker, epoch: Epoch, to: String) -> Self {
        let generation = marker.generation;
        Self {
            to,
            generation,
            epoch,
        }
    }

    /// The note in `place`, unless it has been withdrawn or an operator has vouched for the place.
    pub fn last_in(place: &dyn FileSource) -> Result<Option<Self>> {
        let Some(note) = read_note::<Option<Self>>(place, Self::FILE)?.flatten() else {
            return Ok(None);
        };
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
        (place.put(Self::FILE, encode_note(&note))).in_file(Self::FILE)
    }
}
