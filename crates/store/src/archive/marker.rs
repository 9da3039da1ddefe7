//! The file by which an archive is known, so that a bare mount point is never taken for it.

use kedge_trust::LedgerId;
use serde::{Deserialize, Serialize};

use super::Archive;
use crate::{
    error::{InFile, Result},
    note::{encode_note, read_note},
};

/// Says whose archive a place is. It is written once, at the place's first use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub ledger: LedgerId,
    /// 0 as replicas write it. An operator who vouches for the place as it is writes a higher one,
    /// and replicas then forget what they knew of its content.
    pub generation: u64,
}

impl Marker {
    /// The marker's name in an archive.
    pub const FILE: &str = "kedge-archive";

    pub fn read(archive: &Archive) -> Result<Option<Self>> {
        read_note(archive, Self::FILE)
    }

    pub fn write(&self, archive: &Archive) -> Result<()> {
        archive
            .put(Self::FILE, encode_note(self))
            .in_file(Self::FILE)
    }
}
