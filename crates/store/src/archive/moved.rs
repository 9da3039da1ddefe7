//! The note by which a place says that the ledger's archive has gone on elsewhere.
//!
//! The archive is moved, and only the nodes' settings say so. Every machine is lost. The new ones read
//! the old place, which looks whole, and the operator accepts the loss of all that came since.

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
    /// With another, some node has used the place since, and those that left may be clones.
    newest_run: Option<String>,
}

impl Moved {
    pub const FILE: &str = "kedge-archive-moved";

    /// The note that would hold for `place` as it is now.
    pub fn from(place: &dyn FileSource, marker: Marker, to: String) -> Result<Self> {
        let names = place.list_after(UNSEALED, "", NAMES_LISTED);
        let mut names = names.in_file(UNSEALED)?.into_iter();
        Ok(Self {
            to,
            generation: marker.generation,
            newest_run: names.find(|name| UnsealedName::parse(name).is_some()),
        })
    }

    /// The note in `place`, unless it has been withdrawn. The place may have been used since.
    pub fn last_in(place: &dyn FileSource) -> Result<Option<Self>> {
        read_note::<Option<Self>>(place, Self::FILE).map(Option::flatten)
    }

    /// The same, if it still holds.
    pub fn read(place: &dyn FileSource) -> Result<Option<Self>> {
        let Some(note) = Self::last_in(place)? else {
            return Ok(None);
        };
        let Some(marker) = read_note(place, Marker::FILE)? else {
            return Ok(Some(note));
        };
        let holds = note == Self::from(place, marker, note.to.clone())?;
        Ok(holds.then_some(note))
    }

    /// With `None`, withdraws the note. Nothing is ever deleted from an archive.
    pub fn write(note: Option<&Self>, place: &Archive) -> Result<()> {
        (place.put(Self::FILE, encode_note(&note))).in_file(Self::FILE)
    }
}
