//! The file by which an archive is known, so that a bare mount point is never taken for it.

use kedge_trust::{Anchor, Checkpoint, Fingerprint, LedgerId};
use serde::{Deserialize, Serialize};

use super::Archive;
use crate::{
    FileSource, Prefix, UnsealedName,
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

/// A replica's note that another history of the ledger has been written to the archive.
#[derive(Default, Serialize, Deserialize)]
pub struct Conflict {
    /// The marker's. Under a later one, an operator has seen to it.
    pub generation: u64,
    /// Runs that raise no alarm again.
    pub runs: Vec<String>,
    /// Those of them that a replica of another identity noted, which says nothing against them.
    #[serde(default)]
    pub foreign: Vec<String>,
    /// Where the ledger of the first replica to note one under this generation ended.
    #[serde(default)]
    pub own_end: Option<Checkpoint>,
}

/// What a [`Conflict`] says of one identity. The real service and its clone note each other alike.
pub struct Dispute {
    pub runs: Vec<UnsealedName>,
    pub own_end: Option<Checkpoint>,
    /// Until an operator has seen to it.
    pub is_open: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Disowned {
    /// Runs of the same identity.
    Clone,
    /// Those of an identity that a clone's recovery opened.
    Successor,
}

impl Conflict {
    pub const FILE: &str = "kedge-archive-conflict";

    /// The rival of `anchor` that an operator has seen to, if there is one.
    pub fn disowned(archive: &dyn FileSource, anchor: &Anchor) -> Result<Option<Disowned>> {
        let Some((conflict, false)) = Self::read(archive)? else {
            return Ok(None);
        };
        let (own, minted) = (Prefix::from(&anchor.fingerprint()), anchor.minted_for());
        let kind = |name: &String| {
            let run = UnsealedName::parse(name)?;
            let is_later =
                run.identity != own && minted.is_none_or(|(_, epoch)| run.epoch >= epoch);
            match conflict.foreign.contains(name) {
                true => is_later.then_some(Disowned::Successor),
                false => (run.identity == own).then_some(Disowned::Clone),
            }
        };
        Ok(conflict.runs.iter().filter_map(kind).max())
    }

    /// With whether it is open.
    fn read(archive: &dyn FileSource) -> Result<Option<(Self, bool)>> {
        let Some(conflict) = read_note::<Self>(archive, Self::FILE)? else {
            return Ok(None);
        };
        let marker = read_note::<Marker>(archive, Marker::FILE)?;
        let is_open = marker.is_none_or(|marker| conflict.generation >= marker.generation);
        Ok(Some((conflict, is_open)))
    }

    /// `None` unless such a note in `archive` names runs of `identity`.
    pub fn about(archive: &dyn FileSource, identity: &Fingerprint) -> Result<Option<Dispute>> {
        let Some((conflict, is_open)) = Self::read(archive)? else {
            return Ok(None);
        };
        let runs = (conflict.runs.iter()).filter(|run| !conflict.foreign.contains(run));
        let runs = runs.filter_map(|run| UnsealedName::parse(run));
        let runs = Vec::from_iter(runs.filter(|run| run.identity == Prefix::from(identity)));
        Ok((!runs.is_empty()).then_some(Dispute {
            runs,
            own_end: conflict.own_end,
            is_open,
        }))
    }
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
