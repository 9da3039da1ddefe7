//! A planned stop, and the return on its token. The leader's confirmation is one step here.

use kedge_rules::clearance::{Candidacy, Clearance};
use kedge_rules::planned_stop::{self, Deposit, Token};

use crate::model::Protocol;
use crate::safeguard::Safeguard::*;
use crate::world::*;

/// What is left of a replica's planned stop.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Stop {
    /// The disk as it was then, for it to be rolled back to.
    pub store: Store,
    /// The leader's name, and what it keeps in its memory.
    pub deposit: Option<(usize, Deposit)>,
    /// Counts the replica's starts since.
    pub run: u64,
}

fn token(store: &Store) -> Token {
    Token {
        run: 0,
        vote: store.vote,
        last: store.log.last(),
    }
}

impl Protocol {
    pub fn stop(&self, world: &mut World, leader: At, at: At) -> Option<()> {
        let Role::Leading(candidacy) = world.replicas[leader].role else {
            return None;
        };
        let (replica, name) = (&world.replicas[at], world.replicas[leader].name?);
        let may_leave = planned_stop::may_leave(replica.clearance, replica.store().vote);
        require(may_leave || !self.keeps(SuspectsLeaveNoToken))?;
        let store = replica.store().clone();
        let deposit = Some((name, Deposit::new(token(&store), candidacy)?));
        world.replicas[at].stop = Some(Stop {
            store,
            deposit,
            run: 0,
        });
        self.restart(world, at);
        Some(())
    }

    pub fn redeem(&self, world: &mut World, leader: At, at: At) -> Option<()> {
        let Role::Leading(candidacy) = world.replicas[leader].role else {
            return None;
        };
        let replica = &world.replicas[at];
        let stop = replica.stop.as_ref()?;
        let (name, deposit) = stop
            .deposit
            .filter(|(name, _)| Some(*name) == world.replicas[leader].name)?;
        require(!replica.is_cleared() && replica.store().counts)?;
        let redeemed = deposit.redeem(token(replica.store()), stop.run, candidacy)?;
        // Candidacies bear names, and quorums positions.
        let at_position = Candidacy {
            replica: id(leader),
            ..candidacy
        };
        let answers = self.answers(world, u8::MAX);
        require(
            planned_stop::is_confirmed(&world.quorum_at(leader), at_position, id(at), &answers)
                || !self.keeps(TokenNeedsConfirming),
        )?;
        let last = world.replicas[leader].store().log.last()?;
        world.suspect(at);
        let replica = &mut world.replicas[at];
        replica.clearance = Clearance::Suspect.vouch(last);
        if self.keeps(TokenIsGoodOnce) {
            replica.stop.as_mut()?.deposit = Some((name, redeemed));
        }
        Some(())
    }
}
