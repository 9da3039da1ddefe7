//! Reads the note at a start, and believes as much of it as a few reads bear out.

use std::time::Duration;

use kedge_reader::Reader;
use kedge_store::{Archive, FileSource, read_note};
use kedge_trust::{Hash, Seqno};

use super::inventory::{Arrival, DiskInventory, Inventory, NOTE};
use super::state::State;
use super::{Maintenance, Pace, Settings, former};
use crate::History;

/// The sources have this long after the start to prove a note. Then all is verified again.
const PROOF_TIMEOUT: Duration = Duration::from_secs(3);

impl Maintenance {
    /// Fails, and writes nothing, if a note of the archive's places cannot be read. The old place would
    /// otherwise never be told of a move, and could pass for the whole archive.
    pub(super) fn start(&self, history: &History) -> kedge_store::Result<()> {
        let (fresh, settings) = {
            let state = self.state.lock();
            (state.inventory.clone(), state.settings)
        };
        let note = read_note::<Inventory>(&**history.disk(), NOTE)
            .inspect_err(|error| tracing::warn!("all history will be verified again: {error}"));
        let note = note.ok().flatten().filter(|note| note.owner == fresh.owner);
        let is_newcomer = note.is_none() && !(settings.counts && settings.is_first_epoch);
        let (inventory, unproved_note) = recall(history, note, fresh, settings);
        if !history.chain().is_drill() {
            let former = former::former_archive(&**history.disk())?;
            if let Some(archive) = history.archive() {
                self.note_move(history, former.clone(), &archive.label())?;
            }
            self.state.lock().former_archive = former;
            if is_newcomer && history.archive().is_some() {
                self.remember_archive(inventory.archive.place.clone());
            }
        }
        let noted_place = Archive::noted_in(&**history.disk());
        let was_used = noted_place
            .is_some_and(|place| place.as_os_str() == &*inventory.archive.place)
            && inventory.tree.0 > Seqno(0);
        let state: &mut State = &mut self.state.lock();
        if let Some(archive) = &mut state.archive {
            archive.was_used = was_used;
        }
        (state.inventory, state.has_started) = (inventory, true);
        state.unproved_note = unproved_note;
        state.learn_from_peers();
        Ok(())
    }

    /// Asks the archive and the peers about a note that this disk could not prove, if there is one.
    ///
    /// A replica returns through a snapshot, so its disk has a gap after the note's tree. If it went
    /// by the disk alone, it would verify all history again.
    pub(super) fn prove_note(
        &self,
        history: &History,
        reader: &Reader,
        now: Duration,
    ) -> Option<Pace> {
        let tree = self.state.lock().unproved_note.as_ref()?.tree;
        let is_ours = has_tree(history, reader, tree);
        let mut state = self.state.lock();
        if is_ours.is_none() && (now < PROOF_TIMEOUT || state.has_yet_to_ask_archive(now)) {
            return Some(Pace::Idle);
        }
        if let Some(note) = state.unproved_note.take().filter(|_| is_ours == Some(true)) {
            state.inventory.add(note);
            state.disk.work.is_listed = false;
        }
        Some(Pace::Hurry)
    }
}

impl Inventory {
    /// Adds what an earlier note says of the same history.
    fn add(&mut self, Self { disk, archive, .. }: Self) {
        self.disk = DiskInventory {
            verified: disk.verified | &self.disk.verified,
            bytes: disk.bytes + self.disk.bytes,
            first_file: disk.first_file.or(self.disk.first_file.take()),
            scrub: disk.scrub,
        };
        let own = &mut self.archive;
        if (&archive.place, archive.generation()) == (&own.place, own.generation()) {
            own.archived |= &archive.archived;
            own.leaned_on |= &archive.leaned_on;
            (own.snapshot, own.scrub) = (own.snapshot.or(archive.snapshot), archive.scrub);
        }
    }
}

/// Whether `history` passed through that tree at a cut. `None` if `reader` cannot tell.
fn has_tree(history: &History, reader: &Reader, (size, root): (Seqno, Hash)) -> Option<bool> {
    let top = history.sealed_top();
    let tree = reader.tree_at(&top, size.min(top.seqno())).ok()?;
    Some((tree.seqno(), tree.frontier().root()) == (size, root))
}

/// The inventory to begin with, and the part of `note` that waits for its proof.
fn recall(
    history: &History,
    note: Option<Inventory>,
    mut inventory: Inventory,
    settings: Settings,
) -> (Inventory, Option<Inventory>) {
    let (disk, top) = (history.disk(), history.sealed_top());
    inventory.tree = (top.seqno(), top.frontier().root());
    inventory.arrival = match settings.counts {
        true => note.as_ref().map_or(Arrival::Whole, |note| note.arrival),
        false => Arrival::Emptied,
    };
    let Some(mut note) = note else {
        return (inventory, None);
    };
    let has_files = (note.disk.first_file.iter()).all(|name| disk.length(name).is_ok());
    if !has_files || !settings.is_intact {
        note.disk = DiskInventory::default();
    }
    if note.archive.place == inventory.archive.place {
        inventory.archive.known = note.archive.known.clone();
    }
    let local = history.reader().over(vec![disk.clone()]);
    match has_tree(history, &local, note.tree) {
        Some(true) => inventory.add(note),
        Some(false) => {}
        None => return (inventory, Some(note)),
    }
    (inventory, None)
}
