//! Keeps a [`Moved`] note in each place that was once this node's archive, and keeps the one in its
//! own archive while the others are elsewhere.

use std::collections::BTreeSet;
use std::time::Duration;

use kedge_store::{
    Archive, FileSource, Marker, Move, Moved, Noted, Result, if_sound, read_note_and_more,
    write_note,
};
use kedge_trust::Epoch;

use super::recognise::GuardedArchive;
use super::state::State;
use super::{Maintenance, Pace, Worker};
use crate::{Error, History};

/// The note in the data directory that names those places, and the node's last move.
const LEFT: &str = "archives-left";
/// The old place may be out of reach for a while, or be given a copy that lacks the note.
const INTERVAL: Duration = Duration::from_secs(5);

impl Maintenance {
    /// Notes that the archive `was` elsewhere, if it `is` not there now. The old place may be out of
    /// reach until after the next restart.
    pub(super) fn note_move(&self, history: &History, was: Option<String>, is: &str) -> Result<()> {
        let (before, last) = self.places_left()?;
        let mut left = before.clone();
        left.extend(was);
        left.remove(is);
        let seqno = history.seqno().max(self.state.lock().inherited.end());
        let this = last.then(history.open().head().epoch, seqno);
        if left != before
            && let Err(error) = write_note(&*self.disk, LEFT, &(left, this))
        {
            tracing::warn!("the archive's move is not noted: {error}");
        }
        Ok(())
    }

    fn places_left(&self) -> Result<(BTreeSet<String>, Move)> {
        let noted = Noted::from(read_note_and_more(&*self.disk, LEFT));
        let noted = noted.or_lost(|error| tracing::warn!("{error}"))?;
        let (places, last): (_, Option<_>) = noted.unwrap_or_default();
        Ok((places, last.unwrap_or_default()))
    }
}

impl State {
    /// The archive of a voter that has another than this node.
    fn voters_other_place(&self) -> Option<String> {
        let voters = self.members().filter(|peer| peer.votes);
        let mut archives = voters.filter_map(|peer| peer.holdings.as_ref()?.archive.as_ref());
        let other = archives.find(|theirs| theirs.place != self.inventory.archive.place);
        other.map(|theirs| theirs.place.clone())
    }
}

impl GuardedArchive {
    /// Whether a run of `epoch` may be uploaded, which ends any note of an earlier one. While a voter
    /// has another archive, the note is first renewed. Otherwise a majority must have said that none has.
    ///
    /// A replica misses the move, and keeps its seat in a recovery. Its upload ends the note, and the
    /// new machines know of no old place. It is then replaced, and that place looks whole for ever.
    pub fn heed_move(&self, epoch: Epoch) -> Result<bool, Error> {
        let (elsewhere, has_heard) = {
            let state = self.state();
            (state.voters_other_place(), state.has_heard_a_majority())
        };
        let Some(to) = elsewhere else {
            return Ok(has_heard || self.move_before(epoch, Moved::read)?.is_none());
        };
        if let Some(mut note) = self.move_before(epoch, Moved::last_in)? {
            (note.to, note.epoch) = (to, epoch);
            self.confirm()?;
            Moved::write(Some(&note), &self.archive)
                .map_err(|error| Error::storage(&*self.archive, error))?;
        }
        Ok(true)
    }

    /// The note that `read` gives, if it is of an earlier epoch. One that is damaged or cold is none,
    /// and so is one that was copied here from the old place.
    pub fn move_before(
        &self,
        epoch: Epoch,
        read: fn(&dyn FileSource) -> Result<Option<Moved>>,
    ) -> Result<Option<Moved>, Error> {
        if epoch == Epoch(0) {
            return Ok(None);
        }
        match if_sound(read(&*self.archive)) {
            Ok(note) => {
                Ok((note.flatten()).filter(|it| it.epoch < epoch && it.to != self.archive.label()))
            }
            Err(error) if error.is_cold() => Ok(None),
            Err(error) => Err(Error::storage(&*self.archive, error)),
        }
    }
}

/// A worker of its own, since a place that was left may hang.
pub(super) struct Forwarder {
    own: GuardedArchive,
    /// Each with whether it has failed before.
    left: Option<Vec<(Archive, bool)>>,
    due: Duration,
}

impl Forwarder {
    pub fn new(own: GuardedArchive) -> Self {
        Self {
            own,
            left: None,
            due: Duration::ZERO,
        }
    }

    /// New machines may have been given the archive's old place, which lacks the later segments.
    fn look_for_a_move(&self) {
        let lacks_segments = !self.own.state().missing().is_empty();
        if lacks_segments && let Ok(note) = Moved::last_in(&*self.own.archive) {
            self.own.state().archive().moved_to = note.map(|it| it.to);
        }
    }

    /// Says whether `old` is another place than the archive, and not the same under another name.
    fn forward(&self, old: &Archive, epoch: Epoch) -> Result<bool> {
        let (archive, ledger) = (&*self.own.archive, self.own.state().inventory.owner.0);
        let (left, last) = self.own.maintenance.places_left()?;
        let note_in = |place| if_sound(Moved::read(place)).map(Option::flatten);
        // The archive may be back in a place that it once left. But a note tells of a move that this
        // node has missed if the node has never been where it points, or came here before it was made.
        let is_undone =
            |note: &Moved| note.to == archive.label() || left.contains(&note.to) && note.by <= last;
        let withdraw = || match note_in(archive)? {
            Some(note) if is_undone(&note) => Moved::write(None, archive).map(|()| true),
            _ => Ok(false),
        };
        withdraw()?;
        let marker = Marker::read(old)?.filter(|marker| marker.ledger == ledger);
        let (Some(marker), None) = (marker, note_in(old)?.filter(|note| note.by >= last)) else {
            return Ok(true);
        };
        let note = Moved::from(marker, epoch, archive.label(), last);
        Moved::write(Some(&note), old)?;
        Ok(!withdraw()? || note_in(old)?.is_some())
    }
}

impl Worker for Forwarder {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        let is_idle = {
            let state = self.own.state();
            !state.has_started || state.settings.only_reads_archive
        };
        if is_idle || now < self.due {
            return Pace::Idle;
        }
        self.due = now + INTERVAL;
        self.look_for_a_move();
        // The voter may not have been among the first majority that answered.
        let (epoch, elsewhere) = (
            history.open().head().epoch,
            self.own.state().voters_other_place(),
        );
        if elsewhere.is_some()
            && let Err(why) = self.own.heed_move(epoch)
        {
            tracing::debug!("the note of the archive's move is not renewed: {why}");
        }
        let open = |place: String| {
            let opened = Archive::open_marked(&place).inspect_err(|why| warn(&place, why));
            Some((opened.ok()?, false))
        };
        let noted = || {
            let places = self.own.maintenance.places_left();
            let (places, _) = places.inspect_err(|why| tracing::warn!("{why}")).ok()?;
            Some(Vec::from_iter(places.into_iter().filter_map(open)))
        };
        let Some(mut left) = self.left.take().or_else(noted) else {
            return Pace::Idle;
        };
        left.retain_mut(|(old, has_failed)| {
            self.forward(old, epoch).unwrap_or_else(|why| {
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
