//! The newest roster and checkpoint that a mirror has seen, which a successor must lead through.
//!
//! They come from its books. A note keeps them for when it has none, as after a long sleep.

use std::sync::Arc;

use kedge_store::{Disk, read_note, write_note};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Checkpoint, Fingerprint, Roster};
use serde::{Deserialize, Serialize};

use super::Mirror;

const NOTE: &str = "seen";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Seen {
    pub roster: Option<Roster>,
    pub checkpoint: Option<Checkpoint>,
}

impl Seen {
    /// What was noted under `anchor`. Under any other, a person has decided since.
    pub fn read(disk: &dyn Disk, anchor: &Anchor) -> Self {
        let noted = read_note::<(Fingerprint, Self)>(disk, NOTE);
        let noted = noted
            .inspect_err(|error| tracing::warn!("{error}"))
            .ok()
            .flatten();
        let noted = noted.filter(|(under, _)| *under == anchor.fingerprint());
        noted.map(|(_, seen)| seen).unwrap_or_default()
    }

    pub async fn write(self, disk: Arc<dyn Disk>, identity: Fingerprint) {
        if let Err(error) = offload(move || write_note(&*disk, NOTE, &(identity, self))).await {
            tracing::warn!("{error}");
        }
    }

    /// The later of this and what `mirror` holds now.
    pub fn or_later(&self, mirror: &Mirror) -> Self {
        let Some(applied) = mirror.books.applied() else {
            return self.clone();
        };
        let rosters = (applied.directory.lineage()).rosters_of(&mirror.swarm.anchor.fingerprint());
        let roster = rosters
            .into_iter()
            .chain(&self.roster)
            .max_by_key(|roster| roster.version);
        Self {
            roster: roster.cloned(),
            checkpoint: applied.checkpoint.max(self.checkpoint),
        }
    }
}
