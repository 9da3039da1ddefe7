//! Reads the note at a start, and believes as much of it as a few reads bear out.

use kedge_store::{Archive, FileSource, read_note};
use kedge_trust::Seqno;

use super::inventory::{Arrival, Inventory, NOTE};
use super::state::State;
use super::{Maintenance, Settings, former};
use crate::History;

impl Maintenance {
    pub(super) fn start(&self, history: &History) {
        let (fresh, settings) = {
            let state = self.state.lock();
            (state.inventory.clone(), state.settings)
        };
        let note = read_note::<Inventory>(&**history.disk(), NOTE)
            .inspect_err(|error| tracing::warn!("all history will be verified again: {error}"));
        let note = note.ok().flatten().filter(|note| note.owner == fresh.owner);
        let is_newcomer = note.is_none() && !(settings.counts && settings.is_first_epoch);
        let inventory = recall(history, note, fresh, settings);
        if !history.chain().is_drill() {
            let former = former::former_archive(&**history.disk());
            if let Some(archive) = history.archive() {
                self.note_move(former.clone(), &archive.label());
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
        state.learn_from_peers();
    }
}

fn recall(
    history: &History,
    note: Option<Inventory>,
    mut inventory: Inventory,
    settings: Settings,
) -> Inventory {
    let (disk, top) = (history.disk(), history.sealed_top());
    let local = history.reader().over(vec![disk.clone()]);
    inventory.tree = (top.seqno(), top.frontier().root());
    let mut arrival = Arrival::Whole;
    if let Some(note) = note {
        let (size, root) = note.tree;
        let tree = (size <= top.seqno())
            .then(|| local.tree_at(&top, size).ok())
            .flatten();
        let is_same =
            tree.is_some_and(|tree| (tree.seqno(), tree.frontier().root()) == (size, root));
        let has_files = note
            .disk
            .first_file
            .iter()
            .all(|name| disk.length(name).is_ok());
        arrival = note.arrival;
        if note.archive.place == inventory.archive.place {
            match is_same {
                true => inventory.archive = note.archive,
                false => inventory.archive.known = note.archive.known,
            }
        }
        if is_same && has_files && settings.counts {
            inventory.disk = note.disk;
        }
    }
    inventory.arrival = if settings.counts {
        arrival
    } else {
        Arrival::Emptied
    };
    inventory
}
