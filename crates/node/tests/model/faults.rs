//! What can go wrong with a replica.

use crate::model::Protocol;
use crate::safeguard::Safeguard::*;
use crate::world::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Restart {
        replica: At,
    },
    PowerCut,
    /// The disk goes back to what it held at its planned stop.
    Relapse {
        replica: At,
    },
    Empty {
        replica: At,
    },
    /// The disk goes back to when it held `entries` of `identity`'s log, and forgets every vote,
    /// fence and identity that it can have learnt of since.
    RollBack {
        replica: At,
        identity: Identity,
        entries: usize,
    },
}

impl Protocol {
    pub fn suffer(&self, world: &mut World, fault: Fault) -> Option<()> {
        match fault {
            Fault::Restart { replica } => self.restart(world, replica),
            Fault::PowerCut => world
                .everyone()
                .for_each(|replica| self.restart(world, replica)),
            Fault::Relapse { replica: at } => {
                let replica = &mut world.replicas[at];
                *replica.store_mut() = replica.stop.as_ref()?.store.clone();
                replica.rolled_back = true;
                self.restart(world, at);
            }
            Fault::Empty { replica } => {
                let emptied = if self.keeps(EmptiedDisksDoNotCount) {
                    Store::empty()
                } else {
                    Store::of(Log::opening(Stage::Old))
                };
                world.replicas[replica].disk.fill(emptied);
                world.replicas[replica].rolled_back = false;
                self.restart(world, replica);
            }
            Fault::RollBack {
                replica,
                identity,
                entries,
            } => {
                if world.keeps_pledges && self.keeps(PledgeOutlivesTheDisk) {
                    let Replica { pledge, disk, .. } = &mut world.replicas[replica];
                    pledge.term = pledge.term.max(disk[0].vote.term);
                    pledge.last = pledge.last.max(disk[0].log.last()?);
                }
                roll_back(world, replica, identity, entries)?;
                self.restart(world, replica);
            }
        }
        Some(())
    }

    pub fn restart(&self, world: &mut World, at: At) {
        world.depose(at);
        if self.keeps(StartsAreSuspect) {
            world.suspect(at);
        }
        let replica = &mut world.replicas[at];
        replica.stop.iter_mut().for_each(|stop| stop.run += 1);
        replica
            .heard
            .iter_mut()
            .for_each(|heard| heard.answered = false);
        for report in replica
            .reports
            .iter_mut()
            .flatten()
            .filter(|report| !report.recorded)
        {
            report.has_restarted = true;
        }
        if !self.keeps(FenceSurvivesRestart) {
            replica.disk.iter_mut().for_each(|store| store.fence = None);
        }
    }
}

fn roll_back(world: &mut World, at: At, identity: Identity, entries: usize) -> Option<()> {
    let disk = &mut world.replicas[at].disk;
    // A retired identity's log is still on the disk, but the model keeps only its opening.
    let log = if disk[identity].retired {
        Log::opening(Stage::Old)
    } else {
        disk[identity].log
    };
    require(entries <= log.len())?;
    let log = log.prefix(entries);
    disk[identity..].fill(Store::empty());
    disk[identity] = Store::of(log);
    world.replicas[at].rolled_back = true;
    Some(())
}
