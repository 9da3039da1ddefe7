//! What the service has been through. It pays again after each part, but keeps whatever that left behind.

use kedge_recovery::{Milestone, Plan, withdraw};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Progress, Side, crash};
use crate::world::{SECOND, World, operator_key};

const MILESTONES: [Milestone; 7] = {
    use Milestone::*;
    [Fence, Choose, Mint, Record, Publish, Publish, Publish]
};

impl Progress {
    pub(super) fn live_through_a_history(&mut self) {
        let world = self.world();
        world.recover_after(SECOND);
        if world.random.random_ratio(1, 4) {
            self.kept.has_operator = false;
            self.kept.rage();
            self.world().settle();
        }
        let world = self.world();
        if world.random.random() {
            world.require_approvals_anywhere();
        }
        for _ in 0..world.random.random_range(0..4) {
            match world.random.random_range(0..4) {
                0 => world.stop_and_start_everything(),
                _ => world.interrupt_a_recovery(),
            }
            world.settle();
        }
    }

    pub(super) fn withdraw_a_recovery(&mut self) {
        let mut keepers = [&self.core.keepers[..], &self.rest.keepers].concat();
        let world = self.world();
        let Some(plan) = world.kill_a_recovery() else {
            return;
        };
        keepers.shuffle(&mut world.random);
        let untold = world.keeper_keys(keepers.split_off(keepers.len() / 2 + 1));
        world.block(&[world.operator.key], &untold);
        world.withdraw(&plan);
    }
}

impl World {
    /// Ends the faults, and waits until the service pays.
    fn settle(&mut self) {
        self.mend();
        self.expect("the stops end", |world| {
            !world.machines.iter().any(|it| it.is_stopping())
                && !world.keepers.iter().any(|it| it.is_stopping())
        });
        self.mend();
        self.until_paying();
    }

    fn require_approvals_anywhere(&mut self) {
        // Those are asked of the first two machines, which may have become spares.
        let is_voter = |place: usize| {
            let status = self.machines[place].status();
            status.is_some_and(|it| it.voters.contains(&it.name))
        };
        if self.fenced_keepers() == 0 && (0..2).all(is_voter) {
            self.require_approvals();
            self.operator.gathers_approvals = true;
        }
    }

    fn stop_and_start_everything(&mut self) {
        tracing::info!("{:?}: a planned stop", self.now);
        let nodes = Vec::from_iter(0..self.machines.len());
        let keepers = Vec::from_iter(0..self.keepers.len());
        let mut sides = [(nodes, vec![]), (vec![], keepers)];
        sides.shuffle(&mut self.random);
        for (nodes, keepers) in sides {
            self.stop_all_of(&Side { nodes, keepers });
        }
    }

    /// Gives its plan, unless the dry run refused.
    fn kill_a_recovery(&mut self) -> Option<Plan> {
        let (mut plan, last) = (self.operator.plan(), *MILESTONES.choose(&mut self.random)?);
        tracing::info!("{:?}: a recovery dies after {last:?}", self.now);
        self.have_approved(&mut plan).ok()?;
        self.operator.begin(plan.clone(), Some(last));
        self.expect("the command dies", |it| !it.operator.is_busy());
        self.run_for(SECOND / 2);
        Some(plan)
    }

    /// The same command again, with the certificate as it is now.
    fn again(&mut self, plan: &Plan) -> Plan {
        let mut again = self.operator.plan();
        (plan.approval.clone())
            .into_iter()
            .for_each(|it| again.adopt(it));
        again
    }

    /// The operator repeats it until it succeeds, unless the nodes have gone on without him.
    fn withdraw(&mut self, plan: &Plan) {
        for _ in 0..5 {
            let (mut again, network) = (self.again(plan), self.net.port(self.operator.key));
            again.own_key = Some(operator_key().into());
            let withdrawal = self.command(withdraw(again, network));
            tracing::info!("{:?}: {withdrawal:?}", self.now);
            if withdrawal.is_ok() || self.fenced_keepers() == 0 {
                return;
            }
            self.run_for(SECOND);
        }
        panic!("it cannot be withdrawn\n{}", self.describe());
    }

    fn interrupt_a_recovery(&mut self) {
        let Some(plan) = self.kill_a_recovery() else {
            return;
        };
        if self.random.random() {
            self.machines.iter_mut().for_each(crash);
            self.pass_up_to(&[200, 2500]);
        }
        if self.random.random() {
            let again = self.again(&plan);
            let run = self.operator.begin(again, None);
            self.expect("the command ends", |it| !it.operator.is_busy());
            if self.operator.result(run).is_some_and(|it| it.is_ok()) {
                return;
            }
        }
        self.withdraw(&plan);
    }
}
