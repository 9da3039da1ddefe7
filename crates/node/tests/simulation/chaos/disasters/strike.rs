//! The disaster itself, and what survives it.
//!
//! Any number of machines are destroyed, emptied, restarted or rolled back. So are a minority of the
//! keepers, after which nothing may be lost; or else most of them are destroyed or emptied.

use kedge_node::host::Vault;
use kedge_restore::{Progress, back_up, own_log};
use kedge_store::MemoryDisk;
use kedge_trust::{Anchor, Fingerprint, Seqno};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Disasters;
use crate::world::{Machine, SECOND};

/// What the operator finds.
pub struct Scene {
    /// The certificate that the banks hold.
    pub anchor: Anchor,
    /// Whether most keepers have lost their ledgers.
    pub needs_the_last_resort: bool,
    /// The machines that were prepared for this recovery.
    pub clean: Vec<usize>,
    pub survivors: Vec<Survivor>,
    /// For the last resort: the keepers that have their ledgers, and how much each knew to be released.
    pub surviving_keepers: Vec<(usize, Seqno)>,
    /// And those that start with empty disks.
    pub empty_keepers: Vec<usize>,
}

pub struct Survivor {
    pub place: usize,
    /// Its disk holds the committed history up to here.
    pub holds: Seqno,
    /// The note beside its key knows the operators as of this.
    pub noted: Seqno,
}

#[derive(Clone, Copy, Debug)]
enum Fate {
    Spared,
    Restarted,
    Emptied,
    RolledBack,
    Destroyed,
}

impl Disasters {
    pub(super) fn strike(&mut self, has_tail: bool) -> Scene {
        use Fate::*;
        self.observe();
        self.world.banks.halt();
        let odds = [
            [12, 2, 1, 1, 2],
            [0, 8, 1, 1, 2],
            [3, 2, 2, 1, 8],
            [0, 0, 1, 0, 9],
        ];
        // A tail matters only where nothing that came after it survives.
        let odds = match has_tail && self.random.random_ratio(1, 3) {
            true => [0, 0, 0, 0, 1],
            false => *odds.choose(&mut self.random).unwrap(),
        };
        let fates = Vec::from_iter(
            [Spared, Restarted, Emptied, RolledBack, Destroyed]
                .into_iter()
                .zip(odds),
        );
        let mut scene = Scene {
            anchor: self.world.anchor(),
            needs_the_last_resort: self.random.random(),
            clean: Vec::new(),
            survivors: Vec::new(),
            surviving_keepers: Vec::new(),
            empty_keepers: Vec::new(),
        };
        let are_dark = self.random.random();
        for place in 0..self.world.machines.len() {
            let machine = &mut self.world.machines[place];
            if machine.is_shelved {
                continue;
            }
            let mut fate = fates
                .choose_weighted(&mut self.random, |it| it.1)
                .unwrap()
                .0;
            // One that was down is the likelier to be missed, and to matter.
            if !machine.is_running() && self.random.random_ratio(3, 4) {
                fate = Spared;
            }
            tracing::info!("r{place}: {fate:?}");
            let image = self.images.iter().find(|(of, ..)| *of == place);
            match (fate, image) {
                (Spared, _) => {}
                (RolledBack, Some((_, image, applied))) => {
                    machine.swap_disk(image.backup());
                    self.applied.insert(place, *applied);
                }
                (Restarted | RolledBack, _) => machine.lose_power(),
                (Emptied, _) => machine.empty_disk(),
                (Destroyed, _) => {
                    machine.shelve();
                    if are_dark {
                        self.world.net.darken(machine.member.key);
                    }
                    continue;
                }
            }
            scene.survivors.push(self.survivor(place));
        }
        self.strike_keepers(&mut scene, are_dark);
        self.bring_clean_machines(&mut scene);
        self.start_everyone();
        self.start_mirror();
        self.world.run_for(6 * SECOND);
        scene
    }

    pub(super) fn start_everyone(&mut self) {
        self.world.start(0..self.world.machines.len());
        self.world.keepers.iter_mut().for_each(Machine::start);
    }

    fn strike_keepers(&mut self, scene: &mut Scene, are_dark: bool) {
        let mut places = self.keeper_places(&self.listing.keepers);
        places.shuffle(&mut self.random);
        let lost = match scene.needs_the_last_resort {
            true => self
                .random
                .random_range(places.len() / 2 + 1..=places.len()),
            false => self.random.random_range(0..=(places.len() - 1) / 2),
        };
        let lose_power = self.random.random_ratio(1, 4);
        for (turn, place) in places.into_iter().enumerate() {
            let keeper = &mut self.world.keepers[place];
            if turn >= lost {
                let released = keeper.status().map_or(Seqno(0), |it| it.commit);
                scene.surviving_keepers.push((place, released));
                if lose_power {
                    keeper.lose_power();
                }
            } else if self.random.random_ratio(1, 3) {
                tracing::info!("k{place}: Emptied");
                keeper.empty_disk();
                scene.empty_keepers.push(place);
            } else {
                tracing::info!("k{place}: Destroyed");
                keeper.shelve();
                if are_dark {
                    self.world.net.darken(keeper.member.key);
                }
            }
        }
        if !scene.needs_the_last_resort {
            return scene.empty_keepers.clear();
        }
        let wanted = *[3_usize, 3, 4, 5].choose(&mut self.random).unwrap();
        self.world.operator.key = self.office.key;
        for place in (self.world).prepare_keepers(wanted.saturating_sub(scene.empty_keepers.len()))
        {
            let keeper = self.world.keepers[place].member.clone();
            self.office.keepers.push(keeper.clone());
            self.old_office.keepers.push(keeper);
            scene.empty_keepers.push(place);
        }
    }

    /// Every copy of the office gets its table.
    pub(super) fn prepare_spare(&mut self) -> usize {
        let place = self.prepare();
        self.office.spares.push(self.member(place));
        self.old_office.spares.push(self.member(place));
        place
    }

    pub(super) fn back_up(
        &mut self,
        disk: &MemoryDisk,
    ) -> Result<MemoryDisk, kedge_restore::Error> {
        let backup = MemoryDisk::new(self.random.random());
        back_up(
            disk,
            &backup,
            kedge_ids::is_sound_file,
            &Progress::default(),
        )
        .map(|_| backup)
    }

    fn survivor(&self, place: usize) -> Survivor {
        let (machine, anchor) = (&self.world.machines[place], self.world.anchor());
        let log = own_log(&machine.disk.backup(), &anchor).map(|log| log.last_seqno());
        let noted = || {
            let mut note = serde_json::to_value(machine.vault.operators().ok()??).ok()?;
            let identity: Fingerprint = serde_json::from_value(note["identity"].take()).ok()?;
            let seqno = serde_json::from_value(note["seqno"].take()).ok();
            seqno.filter(|_| identity == anchor.fingerprint())
        };
        let applied = self.applied.get(&place).copied().unwrap_or_default();
        Survivor {
            place,
            holds: log.unwrap_or_default().min(applied),
            noted: noted().unwrap_or_default(),
        }
    }

    /// Prepares enough for three replicas. One gets a backup, always if nothing else has the ledger.
    fn bring_clean_machines(&mut self, scene: &mut Scene) {
        let listed = self.places(self.office.machines());
        let left = || {
            scene
                .survivors
                .iter()
                .filter(|it| listed.contains(&it.place))
        };
        let has_ledger = self.world.archive.is_some()
            || !scene.surviving_keepers.is_empty()
            || left().any(|it| it.holds > Seqno(0));
        let needs_backup = !has_ledger || self.random.random_ratio(1, 4);
        let count = (3_usize.saturating_sub(left().count()) + self.random.random_range(0..3))
            .max(needs_backup.into());
        for _ in 0..count {
            let place = self.prepare_spare();
            self.world.machines[place].kill();
            scene.clean.push(place);
        }
        if needs_backup {
            self.note("a backup is put on a clean machine");
            self.images.shuffle(&mut self.random);
            let ((_, image, applied), place) = (self.images[0].clone(), scene.clean[0]);
            let backup = self.back_up(&image).unwrap();
            self.world.machines[place].swap_disk(backup);
            self.applied.insert(place, applied);
            scene.survivors.push(self.survivor(place));
        }
    }
}
