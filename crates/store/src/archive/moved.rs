//! The note by which a place says that the ledger's archive has gone on elsewhere.
//!
//! The archive is moved, and only the nodes' settings say so. Every machine is lost. The new ones read
//! the old place, which looks whole, and the operator accepts the loss of all that came since.

use serde::{Deserialize, Serialize};

use super::{Archive, Marker};
use crate::{
    FileSource,
    error::{InFile, Result},
    note::{encode_note, read_note},
};

/// Nothing signs it, so it only raises a doubt, and nobody goes where it points.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    pub to: String,
    /// The marker's. Under another, an operator has vouched for the place since.
    generation: u64,
}

impl Moved {
    pub const FILE: &str = "kedge-archive-moved";

    /// The note for the place that has this `marker`.
    pub fn from(marker: Marker, to: String) -> Self {
        let generation = marker.generation;
        Self { to, generation }
    }

    /// The note in `place`, unless it has been withdrawn or an operator has vouched for the place. No
    /// upload ends it: that may come from a replica that missed the move.
    pub fn read(place: &dyn FileSource) -> Result<Option<Self>> {
        let Some(note) = read_note::<Option<Self>>(place, Self::FILE)?.flatten() else {
            return Ok(None);
        };
        let marker = read_note::<Marker>(place, Marker::FILE)?;
        Ok((marker.is_none_or(|it| it.generation == note.generation)).then_some(note))
    }

    /// With `None`, withdraws the note. Nothing is ever deleted from an archive.
    pub fn write(note: Option<&Self>, place: &Archive) -> Result<()> {
        (place.put(Self::FILE, encode_note(&note))).in_file(Self::FILE)
    }
}
