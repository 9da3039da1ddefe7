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
    /// The disk goes back to when it held `entries` of the log, and forgets every vote since.
    RollBack {
        replica: At,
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
                world.replicas[replica].disk = emptied;
                world.replicas[replica].rolled_back = false;
                self.restart(world, replica);
            }
            Fault::RollBack { replica, entries } => {
                if world.keeps_pledges && self.keeps(PledgeOutlivesTheDisk) {
                    let Replica { pledge, disk, .. } = &mut world.replicas[replica];
                    pledge.term = pledge.term.max(disk.vote.term);
                    pledge.last = pledge.last.max(disk.log.last()?);
                }
                roll_back(world, replica, entries)?;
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
    }
}

fn roll_back(world: &mut World, at: At, entries: usize) -> Option<()> {
    let disk = &mut world.replicas[at].disk;
    require(entries <= disk.log.len())?;
    *disk = Store::of(disk.log.prefix(entries));
    world.replicas[at].rolled_back = true;
    Some(())
}
