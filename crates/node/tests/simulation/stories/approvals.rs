//! Recoveries that two operators have approved, and what one of them can do with the plan alone.

use kedge_api::service::Service;
use kedge_books::{Change, Plan, Proposal};
use kedge_protocol::steps::RaiseFence;
use kedge_protocol::{Connection, Request};
use kedge_recovery::Milestone;
use kedge_rules::fence::Ballot;
use kedge_trust::{BanksFollow, Code, OwnKey, Pins, RecoveryPlan, Route, Seqno};

use super::{SEEDS, busy};
use crate::runner::for_seeds;
use crate::world::{Machine, OPERATOR, Outcome, Process, SECOND, TICK, World};

pub(super) fn approvers() -> [OwnKey; 2] {
    [[51; 32], [52; 32]].map(OwnKey::from_seed)
}

fn two_of_three(seed: u64, replicas: usize) -> World {
    with_approvals(busy(seed, replicas))
}

pub(super) fn with_approvals(mut world: World) -> World {
    let added = approvers().map(|key| Change::AddOperator {
        key: key.fingerprint(),
    });
    let settings = [
        Change::OperatorsNeeded(2),
        Change::BanksFollow(BanksFollow::Approved),
    ];
    world.change(&[0, 1], [added, settings].concat());
    world.run_for(SECOND);
    world
}

impl World {
    fn approved_recovery(&self, version: u64, accept_loss_after: Option<Seqno>) -> Proposal {
        self.approved_onto(&self.machines, version, accept_loss_after)
    }

    fn approved_onto(
        &self,
        onto: &[Machine],
        version: u64,
        accept_loss_after: Option<Seqno>,
    ) -> Proposal {
        let plan = Plan::Recovery(RecoveryPlan {
            onto: onto.iter().map(|one| (&one.member).into()).collect(),
            accept_loss_after,
            banks_follow: BanksFollow::Approved,
            ..RecoveryPlan::default()
        });
        let mut proposal = Proposal::new(self.anchor().fingerprint(), version, plan);
        let approval = proposal.approval().statement;
        proposal
            .signatures
            .extend(approvers().map(|key| key.sign(&approval)));
        proposal
    }

    /// Sends a fence on the newest identity to `place` alone, and gives the code of its refusal.
    fn fence_refusal(&mut self, place: usize, approval: &Proposal) -> Option<Code> {
        let fence = RaiseFence {
            anchor: self.anchor().pem().into(),
            ballot: Ballot {
                round: 9,
                attempt: 9,
            },
            everyone: self.machines.iter().map(|one| one.member.clone()).collect(),
            verify: false,
            abandons: Default::default(),
            approval: Some(approval.clone()),
        };
        let (call, process) = (fence.under(self.anchor().fingerprint()), Process::new(0));
        let (network, member) = (self.net.port(OPERATOR), self.machines[place].member.clone());
        let mut task = process.spawn(async move {
            Connection::new(network, member)
                .ask(&call, 5 * SECOND)
                .await
        });
        loop {
            process.run_for(TICK);
            self.step();
            if let Outcome::Done(answer) = task.outcome() {
                return answer.err().map(|refusal| refusal.code);
            }
        }
    }
}

#[test]
fn a_plan_for_a_version_to_come_stops_no_replica() {
    for_seeds(SEEDS, |seed| {
        let mut world = two_of_three(seed, 3);
        let approval = world.approved_recovery(1, None);
        for place in 0..3 {
            assert_eq!(
                world.fence_refusal(place, &approval),
                Some(Code::NotApproved)
            );
        }
        world.finish();
    });
}

#[test]
fn a_used_approval_shuts_out_no_replica_that_missed_the_opening() {
    for_seeds(SEEDS, |seed| {
        let (mut world, late) = (two_of_three(seed, 5), 4);
        let approval = world.approved_recovery(0, None);
        assert_eq!(world.fence_refusal(late, &approval), None);
        world.machines[late].kill();
        let replicas = Vec::from_iter(world.machines.iter().map(|one| one.member.clone()));
        let approved = |plan: &mut kedge_recovery::Plan| {
            (plan.approval, plan.replicas) = (Some(approval.clone()), Some(replicas));
        };
        world.recover(approved).unwrap();
        world.until_open(0..late);

        world.start([late]);
        assert_eq!(
            world.fence_refusal(late, &approval),
            Some(Code::NotApproved)
        );
        world.until_open([late]);
        world.finish();
    });
}

#[test]
fn wherever_an_approved_recovery_dies_banks_are_led_only_to_the_identity_that_opens() {
    use Milestone::{Choose, Fence, Mint, Publish, Record};
    for_seeds(0..15, |seed| {
        let mut world = two_of_three(seed, 5);
        world.come_to_rest();
        let (held, last) = (world.anchor(), world.status(0).commit);
        let approval = world.approved_recovery(0, Some(last));
        world.machines.iter_mut().for_each(Machine::kill);
        world.machines[2..].iter_mut().for_each(Machine::empty_disk);
        world.start(0..5);
        let replicas = Vec::from_iter(world.machines.iter().map(|one| one.member.clone()));
        let approved = |plan: &mut kedge_recovery::Plan| {
            (plan.approval, plan.replicas) = (Some(approval.clone()), Some(replicas.clone()));
            plan.attestation.accept_loss_after = Some(last);
        };
        let leads_to = |world: &World, place: usize| {
            let lineage =
                world.machines[place].read(|replica| replica.lineage(Some(held.fingerprint())))?;
            match lineage.ok()?.verify(&held, &Pins::default()).ok()? {
                Route::Approved(provisional) => Some(provisional.anchor().clone()),
                Route::Signed(_) => None,
            }
        };

        let mut plan = world.operator.plan();
        approved(&mut plan);
        let dies_after = [Fence, Choose, Mint, Record, Publish][seed as usize % 5];
        world.operator.begin(plan, Some(dies_after));
        world.expect("the command dies", |world| !world.operator.is_busy());
        world.run_for(SECOND);
        let early = (0..5).find_map(|place| leads_to(&world, place));
        if early.is_none() {
            world.recover(approved).unwrap();
        }
        world.expect("every replica leads to the new identity", |world| {
            (0..5).all(|place| leads_to(world, place) == Some(world.anchor()))
        });
        world.until_open(0..5);
    });
}

/// They have no seat. Hearing of the successor fences them, which calls off whatever they are doing.
#[test]
fn replicas_that_return_with_more_than_an_accepted_loss_kept_raise_an_alarm() {
    for_seeds(SEEDS, |seed| {
        let mut world = two_of_three(seed, 5);
        world.come_to_rest();
        let last = world.status(0).commit;
        let backups = Vec::from_iter(world.machines[..3].iter().map(|one| one.disk.backup()));
        let committed = world.commit_changes(&[0, 1, 2], 8, 0);
        world.machines.iter_mut().for_each(Machine::kill);
        (world.machines.iter_mut().zip(backups)).for_each(|(one, disk)| one.swap_disk(disk));
        world.start(0..3);
        let approval = world.approved_onto(&world.machines[..3], 0, Some(last));
        let replicas = Vec::from_iter(world.machines[..3].iter().map(|one| one.member.clone()));
        let approved = |plan: &mut kedge_recovery::Plan| {
            (plan.approval, plan.replicas) = (Some(approval), Some(replicas));
            plan.attestation.accept_loss_after = Some(last);
        };
        world.recover(approved).unwrap();

        world.start(3..5);
        let both = format!("seqno {committed}, and the service went on from seqno {last} ");
        world.expect("both say what they hold", |world| {
            (3..5).all(|place| (world.status(place).alarms.iter()).any(|it| it.contains(&both)))
        });
    });
}
