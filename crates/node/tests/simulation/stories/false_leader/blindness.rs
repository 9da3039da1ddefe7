//! Keepers that cannot look ids up, under an intruder and under a sound leader.

use kedge_store::ids::IDS;
use kedge_store::{Disk, LEDGER, SegmentName};

use super::*;
use crate::tampering::files;

impl World {
    /// That keeper starts again without its runs, and without the lists that it could make them from.
    fn blind(&mut self, keeper: usize) {
        self.keepers[keeper].kill();
        let disk = self.keepers[keeper].disk.clone();
        let mut sealed = files(&disk, LEDGER);
        sealed.retain(|name| matches!(SegmentName::parse(name), Some(SegmentName::Sealed { .. })));
        sealed.pop();
        for name in files(&disk, IDS).iter().chain(&sealed) {
            disk.remove(name).unwrap();
        }
        self.keepers[keeper].start();
    }
}

/// He follows the resend with blocks that call it released, and that close its segment.
#[test]
fn a_keeper_that_cannot_look_ids_up_holds_no_resend_and_says_so() {
    holds_only_with(FailedLookUpsAreNoPass, |seed| {
        let (mut world, mut intruder) = Intruder::breaks_in(seed);
        let (others, own) = (world.keeper_keys(1..3), world.keeper_keys([0]));
        world.block(&others, &own);
        world.block(&own, &others);
        world.blind(0);
        world.run_for(3 * SECOND);

        // A keeper that has heard no other takes no later time.
        intruder.time = intruder.executor.state().time();
        let plain = intruder.ids.iter().find(|it| it.date().is_none());
        let resend = [pay(*plain.unwrap(), 1)];
        let filling = Vec::from_iter((0..60).map(|n| pay(id(&format!("filling {n}")), 1)));
        let blocks = (intruder.clone()).makes(&[&resend, &filling, &[pay(id("last"), 1)]]);
        if intruder.gets_in(&mut world, &[0], &blocks) {
            return false;
        }
        world.run_for(3 * SECOND);
        assert!(world.has_alarm(0, "cannot look payment ids up"));

        world.net.heal();
        world.expect("it finds the resend", |it| it.has_alarm(0, "was used by"));
        world.throws_him_out()
    });
}

#[test]
fn a_blind_keeper_makes_up_a_bare_majority() {
    for_seeds(0..4, |seed| {
        let mut world = kept(seed, 5, 0);
        world.until_acknowledged(100);
        world.blind(0);
        world.expect("it counts", |it| it.keeper_counts(0));
        world.keepers[3..].iter_mut().for_each(Machine::kill);
        world.until_acknowledged(100);
        world.finish();
    });
}
