//! Keeps a [`Moved`] note in each place that was once this node's archive.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kedge_store::{Archive, FileSource, Marker, Moved, Result, if_sound, read_note, write_note};
use kedge_trust::Epoch;

use super::{Maintenance, Pace, Worker};
use crate::History;

/// The note in the data directory that names those places.
const LEFT: &str = "archives-left";
/// The old place may be out of reach for a while, or be given a copy that lacks the note.
const INTERVAL: Duration = Duration::from_secs(5);

impl Maintenance {
    /// Notes that the archive `was` elsewhere, if it `is` not there now. The old place may be out of
    /// reach until after the next restart.
    pub(super) fn note_move(&self, was: Option<String>, is: &str) {
        let before = self.places_left();
        let mut left = before.clone();
        left.extend(was);
        left.remove(is);
        if left != before
            && let Err(error) = write_note(&*self.disk, LEFT, &left)
        {
            tracing::warn!("the archive's move is not noted: {error}");
        }
    }

    fn places_left(&self) -> BTreeSet<String> {
        let noted = read_note(&*self.disk, LEFT).inspect_err(|error| tracing::warn!("{error}"));
        noted.ok().flatten().unwrap_or_default()
    }
}

/// A worker of its own, since a place that was left may hang.
pub(super) struct Forwarder {
    maintenance: Maintenance,
    archive: Arc<Archive>,
    /// Each with whether it has failed before.
    left: Option<Vec<(Archive, bool)>>,
    due: Duration,
}

impl Forwarder {
    pub fn new(maintenance: &Maintenance, archive: &Arc<Archive>) -> Self {
        Self {
            maintenance: maintenance.clone(),
            archive: archive.clone(),
            left: None,
            due: Duration::ZERO,
        }
    }

    /// New machines may have been given the archive's old place, which lacks the later segments.
    fn look_for_a_move(&self) {
        let state = || self.maintenance.state.lock();
        let lacks_segments = !state().missing().is_empty();
        if lacks_segments && let Ok(note) = Moved::last_in(&*self.archive) {
            state().archive().moved_to = note.map(|it| it.to);
        }
    }

    /// Says whether `old` is another place than the archive, and not the same under another name.
    fn forward(&self, old: &Archive, epoch: Epoch) -> Result<bool> {
        let ledger = self.maintenance.state.lock().inventory.owner.0;
        let has_note = |place| if_sound(Moved::read(place)).map(|it| it.flatten().is_some());
        // The archive may be back in a place that it once left. But a note of a place where this node
        // has never been tells of a move that it has missed.
        let has_been_at = |place: &String| {
            *place == self.archive.label() || self.maintenance.places_left().contains(place)
        };
        let withdraw = || match if_sound(Moved::read(&*self.archive))?.flatten() {
            Some(note) if has_been_at(&note.to) => Moved::write(None, &self.archive).map(|()| true),
            _ => Ok(false),
        };
        withdraw()?;
        let marker = Marker::read(old)?.filter(|marker| marker.ledger == ledger);
        let (Some(marker), false) = (marker, has_note(old)?) else {
            return Ok(true);
        };
        Moved::write(Some(&Moved::from(marker, epoch, self.archive.label())), old)?;
        Ok(!withdraw()? || has_note(old)?)
    }
}

impl Worker for Forwarder {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        let is_idle = {
            let state = self.maintenance.state.lock();
            !state.has_started || state.settings.only_reads_archive
        };
        if is_idle || now < self.due {
            return Pace::Idle;
        }
        self.due = now + INTERVAL;
        self.look_for_a_move();
        let mut left = self.left.take().unwrap_or_else(|| {
            let open = |place: String| {
                let opened = Archive::open_marked(&place).inspect_err(|why| warn(&place, why));
                Some((opened.ok()?, false))
            };
            Vec::from_iter(self.maintenance.places_left().into_iter().filter_map(open))
        });
        left.retain_mut(|(old, has_failed)| {
            self.forward(old, history.open().head().epoch)
                .unwrap_or_else(|why| {
                    if !std::mem::replace(has_failed, true) {
                        warn(&old.label(), &why);
                    }
                    true
                })
        });
        self.left = Some(left);
        Pace::Idle
    }
}

fn warn(place: &str, why: &dyn std::fmt::Display) {
    tracing::warn!(
        "{place} cannot be told that the archive has moved, so a recovery could take it for the \
         whole archive. Delete its marker. The cause: {why}"
    );
}
