//! The way out of any state, once faults stop and messages arrive. A state without one is a dead
//! end.
//!
//! The service must reopen by itself, unless disks were harmed and the roll call says that it waits for
//! them, or [`a_listener_is_in_the_way`]. It then takes a recovery, which needs no replica's disk.

use kedge_rules::roll_call::Verdict;

use crate::consensus::ConsensusAction::*;
use crate::model::Protocol;
use crate::world::*;

const ALL_PRESENT: u8 = u8::MAX;

impl Protocol {
    pub fn heals(&self, world: &World, disks_were_harmed: bool) -> bool {
        let world = &mut world.clone();
        if self.reopen(world).is_some() {
            return true;
        }
        let waits = matches!(self.verdict(world, ALL_PRESENT), Verdict::WaitFor(_));
        disks_were_harmed && (waits || a_listener_is_in_the_way(world))
    }

    /// Lets every timeout pass, and then every message arrive. Succeeds if a new entry is
    /// acknowledged and every replica ends up cleared.
    pub fn reopen(&self, world: &mut World) -> Option<()> {
        for replica in world.everyone() {
            world.depose(replica);
            if !world.replicas[replica].is_cleared() {
                world.suspect(replica);
            }
        }
        let leader = self.elect(world)?;
        let others: Vec<_> = world.everyone().filter(|&at| at != leader).collect();
        let replicate = |world: &mut World| {
            for &follower in others.iter().chain(&others) {
                self.consent(world, Append { leader, follower });
            }
        };
        replicate(world);
        others
            .iter()
            .for_each(|&suspect| _ = self.consent(world, AskToVouch { leader, suspect }));
        replicate(world);
        others
            .iter()
            .for_each(|&suspect| _ = self.consent(world, HearVouch { suspect }));
        replicate(world);
        require(world.acknowledged == world.replicas[leader].store().log)?;
        require(world.replicas.iter().all(Replica::is_cleared))
    }

    fn elect(&self, world: &mut World) -> Option<At> {
        let candidate = match self.verdict(world, ALL_PRESENT) {
            Verdict::Call { candidacy, .. } => {
                self.hold_roll_call(world, position(candidacy.replica))?
            }
            _ => self.stand_best_cleared(world)?,
        };
        for voter in world.everyone().filter(|&voter| voter != candidate) {
            self.consent(world, Vote { candidate, voter });
        }
        self.consent(world, Win { candidate })?;
        Some(candidate)
    }

    fn hold_roll_call(&self, world: &mut World, candidate: At) -> Option<At> {
        self.consent(
            world,
            CallRoll {
                candidate,
                present: ALL_PRESENT,
            },
        )?;
        world
            .everyone()
            .for_each(|voter| _ = self.consent(world, Promise { candidate, voter }));
        world
            .everyone()
            .for_each(|voter| _ = self.consent(world, Permit { candidate, voter }));
        self.consent(world, Rise { candidate })?;
        Some(candidate)
    }

    fn stand_best_cleared(&self, world: &mut World) -> Option<At> {
        let may_stand = |at: &At| {
            let replica = &world.replicas[*at];
            replica.is_cleared() && replica.may_stand()
        };
        let candidate = world
            .everyone()
            .filter(may_stand)
            .max_by_key(|&at| world.replicas[at].store().log.last())?;
        let term = |at: At| world.replicas[at].store().vote.term.0;
        let terms = world.everyone().map(term).max()? + 1 - term(candidate);
        self.consent(world, Stand { candidate, terms })?;
        Some(candidate)
    }
}

/// A known limit. A change of membership is half done, the next leader knows nothing of it, and
/// that leader's entry survives only on the joining replica. That one cannot stand, and refuses its
/// vote to the log that names it. With three voters it cannot be done without, so the operator
/// must recover.
fn a_listener_is_in_the_way(world: &World) -> bool {
    let best = world
        .replicas
        .iter()
        .max_by_key(|replica| (replica.store().log.last(), replica.may_stand()));
    let is_half_done = world
        .replicas
        .iter()
        .any(|replica| replica.store().log.stage() == Stage::Joint);
    world.replicas.len() <= 4 && is_half_done && best.is_some_and(|replica| !replica.may_stand())
}
