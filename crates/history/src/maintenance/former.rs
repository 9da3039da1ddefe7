//! Remembers that the ledger has, or may have, an archive at some place.
//!
//! Without this: a recovery moves the service to spares whose settings name no archive, and uploads
//! end unsaid. Or the disks are replaced while the share is not mounted, and the new ones, which
//! have never seen an archive, begin one at the bare mount point.

use std::sync::Arc;
use std::time::Duration;

use kedge_store::{FileSource, Noted, Result, write_note};

use super::{Maintenance, Pace, Worker};
use crate::History;

/// The note that names that place. Peers may read it.
pub const FORMER_ARCHIVE: &str = "archive-was";

/// The place that a node has noted. Damage reads as none, and a failed read is an error.
pub fn former_archive(source: &dyn FileSource) -> Result<Option<String>> {
    Noted::read(source, FORMER_ARCHIVE).or_lost(|why| tracing::warn!("{why}"))
}

impl Maintenance {
    pub(super) fn remember_archive(&self, place: String) {
        let before = self.state.lock().former_archive.replace(place.clone());
        if before.as_ref() != Some(&place)
            && let Err(error) = write_note(&*self.disk, FORMER_ARCHIVE, &place)
        {
            tracing::debug!("the archive's place is not noted: {error}");
        }
    }
}

/// Runs on a replica that has no archive, to find out from its peers whether it should.
pub(super) struct Inquirer(pub Maintenance);

impl Worker for Inquirer {
    fn step(&mut self, _: &History, _: Duration) -> Pace {
        let (heard, unasked): (_, Option<Arc<dyn FileSource>>) = {
            let mut state = self.0.state.lock();
            if !state.has_started || state.former_archive.is_some() {
                return Pace::Idle;
            }
            let theirs = state
                .members()
                .filter_map(|peer| peer.holdings.as_ref()?.archive.as_ref());
            let heard = theirs.filter(|theirs| theirs.known.is_some()).last();
            (
                heard.map(|theirs| theirs.place.clone()),
                state.former_members.pop(),
            )
        };
        if let Some(place) = heard.or_else(|| former_archive(unasked.as_deref()?).ok()?) {
            self.0.remember_archive(place);
        }
        Pace::Idle
    }
}
