//! Recoveries that two operators have approved, and what one of them can do with the plan alone.

use std::sync::Arc;

use kedge_api::service::Service;
use kedge_books::{Change, Plan, Precondition, Proposal, Reply, Request, TurnedBack};
use kedge_node::replica::Replica;
use kedge_protocol::steps::RaiseFence;
use kedge_protocol::{Connection, Request as _};
use kedge_recovery::Milestone;
use kedge_rules::fence::Ballot;
use kedge_trust::{BanksFollow, Code, OwnKey, Pins, RecoveryPlan, Route, Seqno};

use super::keepers::kept;
use super::{SEEDS, busy};
use crate::banks::{bank_key, bank_name};
use crate::runner::for_seeds;
use crate::world::{
    Machine, OPERATOR, Outcome, Process, SECOND, TICK, World, approved, approvers, signed,
};

/// Also gives the version of the directory for which its first plan must be approved.
fn two_of_three(seed: u64, replicas: usize) -> (World, u64) {
    let mut world = with_approvals(busy(seed, replicas));
    let version = world.directory(&[0, 1]).version;
    (world, version)
}

pub(super) fn with_approvals(mut world: World) -> World {
    world.require_approvals();
    world
}

fn plan_onto(onto: &[Machine]) -> RecoveryPlan {
    RecoveryPlan {
        onto: onto.iter().map(|one| (&one.member).into()).collect(),
        banks_follow: BanksFollow::Approved,
        ..RecoveryPlan::default()
    }
}

impl World {
    fn approved_recovery(&self, version: u64) -> Proposal {
        let plan = Plan::Recovery(plan_onto(&self.machines));
        signed(Proposal::new(self.anchor().fingerprint(), version, plan))
    }

    /// Destroys the keepers, and has the last resort approved: onto so many machines, and new keepers.
    fn approved_last_resort(
        &mut self,
        version: u64,
        seats: usize,
        accept_loss_after: Seqno,
    ) -> Proposal {
        let mut plan = RecoveryPlan {
            accept_loss_after: Some(accept_loss_after),
            without_archive: true,
            supersedes: [RecoveryPlan::KEEPERS].into(),
            ..plan_onto(&self.machines[..seats])
        };
        for place in self.lose_keepers() {
            plan.add_new_keeper((&self.keepers[place].member).into());
        }
        signed(Proposal::new(
            self.anchor().fingerprint(),
            version,
            Plan::Recovery(plan),
        ))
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
        let (mut world, version) = two_of_three(seed, 3);
        let approval = world.approved_recovery(version + 1);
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
        let ((mut world, version), late) = (two_of_three(seed, 5), 4);
        let approval = world.approved_recovery(version);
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
fn wherever_an_approved_last_resort_dies_banks_are_led_only_to_the_identity_that_opens() {
    use Milestone::{Choose, Fence, Mint, Open, Publish, Record};
    for_seeds(0..12, |seed| {
        let (mut world, version) = two_of_three(seed, 5);
        world.come_to_rest();
        let (held, last) = (world.anchor(), world.status(0).commit);
        let approval = world.approved_last_resort(version, 5, last);
        world.machines.iter_mut().for_each(Machine::kill);
        world.machines[2..].iter_mut().for_each(Machine::empty_disk);
        world.start(0..5);
        let approved = |plan: &mut kedge_recovery::Plan| plan.adopt(approval.clone());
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
        let dies_after = [Fence, Choose, Mint, Record, Publish, Open][seed as usize % 6];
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
        let (mut world, version) = two_of_three(seed, 5);
        world.come_to_rest();
        let last = world.status(0).commit;
        let backups = Vec::from_iter(world.machines[..3].iter().map(|one| one.disk.backup()));
        // An approved change would make the recovery's plan lapse.
        world.change(&[0, 1, 2], vec![Change::OperatorsNeeded(2); 8]);
        world.run_for(SECOND / 2);
        let committed = world.status(0).commit;
        world.machines.iter_mut().for_each(Machine::kill);
        (world.machines.iter_mut().zip(backups)).for_each(|(one, disk)| one.swap_disk(disk));
        world.start(0..3);
        let approval = world.approved_last_resort(version, 3, last);
        world.recover(|plan| plan.adopt(approval)).unwrap();

        world.start(3..5);
        let both = format!("seqno {committed}, and the service went on from seqno {last} ");
        world.expect("both say what they hold", |world| {
            (3..5).all(|place| (world.status(place).alarms.iter()).any(|it| it.contains(&both)))
        });
    });
}

/// One operator's key is stolen. In every tick its thief asks for the opposite of the plan that revokes
/// it: with no approval, with its own signature alone, and with an approval that has been used.
#[test]
fn a_flood_of_refused_requests_delays_no_approved_one() {
    for_seeds(0..4, |seed| {
        let (mut world, version) = two_of_three(seed, 3);
        let (identity, thief) = (world.anchor().fingerprint(), approvers()[0].fingerprint());
        let relist = vec![Change::AddOperator { key: thief }];
        let used = approved(identity, version, relist.clone());
        let mut alone = signed(Proposal::new(
            identity,
            version + 1,
            Plan::Changes(relist.clone()),
        ));
        alone.signatures.truncate(1);
        let alone = [&[Change::Approved(alone.approval().into())], &relist[..]].concat();
        let flood = [
            used.clone(),
            Request::Changes(alone),
            Request::Changes(relist),
        ];
        let mut send = |request: &Request, precondition, flood: &[Request]| {
            let (request, began) = (request.clone(), world.now);
            let submit = |it: Arc<Replica>| async move {
                it.submit_with(OPERATOR, request, precondition).await
            };
            let mut task = world.machines[0].request(submit).unwrap();
            loop {
                for (machine, request) in world.machines.iter().zip(flood.to_vec()) {
                    machine.request(|it| async move { it.submit(thief, request).await });
                }
                world.step();
                if let Outcome::Done(answer) = task.outcome() {
                    assert!(world.now < began + SECOND);
                    return answer.unwrap().reply;
                }
            }
        };
        assert_eq!(send(&used, None, &[]), Reply::Changes(Ok(())));

        let plan = approved(
            identity,
            version + 1,
            vec![Change::RevokeKey { key: thief }],
        );
        let Reply::TurnedBack(TurnedBack::Stale(given)) =
            send(&plan, Some(Precondition::NEW), &flood)
        else {
            panic!("it is given no precondition");
        };
        assert_eq!(send(&plan, Some(given), &flood), Reply::Changes(Ok(())));
        world.finish();
        assert!(!world.directory(&[0]).operator.contains(&thief));
    });
}

/// A stop needs no approval, so it does not make earlier plans lapse.
#[test]
fn a_late_plan_lifts_no_later_stop() {
    for_seeds(0..2, |seed| {
        let (mut world, version) = two_of_three(seed, 3);
        world.come_to_rest();
        let (bank, identity) = (bank_name(0), world.anchor().fingerprint());
        let lift = approved(
            identity,
            version,
            vec![Change::LiftStop {
                bank: bank.clone(),
                version: None,
            }],
        );
        let stop = Request::Changes(vec![Change::Stop { bank }]);
        let mut send = |key, request: &Request, precondition| {
            let answer = world.insist(0..3, |it| {
                let request = request.clone();
                async move { it.submit_with(key, request, precondition).await }
            });
            match answer.reply {
                Reply::TurnedBack(TurnedBack::Stale(it) | TurnedBack::Overtaken(it)) => Err(it),
                Reply::Changes(Ok(())) => Ok(()),
                other => panic!("{other:?}"),
            }
        };
        send(OPERATOR, &stop, None).unwrap();
        let held_up = send(OPERATOR, &lift, Some(Precondition::NEW)).unwrap_err();
        send([OPERATOR, bank_key(0)][seed as usize % 2], &stop, None).unwrap();

        send(OPERATOR, &lift, None).unwrap_err();
        let renewed = send(OPERATOR, &lift, Some(held_up)).unwrap_err();
        send(OPERATOR, &lift, Some(renewed)).unwrap();
        world.finish();
    });
}

#[test]
fn a_change_that_no_keeper_got_refuses_no_approved_recovery() {
    for_seeds(0..4, |seed| {
        let mut world = with_approvals(kept(seed, 3, 0));
        world.operator.gathers_approvals = true;
        let (leader, version) = (world.by_rank()[0], world.directory(&[0, 1, 2]).version);
        let key = OwnKey::from_seed([53; 32]).fingerprint();
        let changes = vec![Change::AddOperator { key }, Change::OperatorsNeeded(3)];
        let request = approved(world.anchor().fingerprint(), version, changes);
        world.isolate_keepers(&[0, 1, 2]);
        let _unanswered =
            world.machines[leader].request(|it| async move { it.submit(OPERATOR, request).await });
        world.run_for(SECOND);
        // On hold they elect no leader, which would send the keepers that change.
        world.cut_all_power();
        // The partition has only held its bytes back.
        world.keepers.iter_mut().for_each(Machine::lose_power);
        world.run_for(SECOND);
        world.net.heal();
        world.keepers.iter_mut().for_each(Machine::start);
        world.machines.iter_mut().for_each(Machine::start_on_hold);
        world.run_for(SECOND);
        world.recover(|_| {}).unwrap();
        assert!(!world.directory(&[0, 1, 2]).operator.contains(&key));
        world.until_acknowledged(10);
        world.audit();
    });
}

#[test]
fn a_rerun_opens_a_published_identity_on_a_seat_that_restarted_before_its_record() {
    for_seeds(0..3, |seed| {
        let ((mut world, version), seat) = (two_of_three(seed, 3), seed as usize % 3);
        let approval = world.approved_recovery(version);
        let mut plan = world.operator.plan();
        plan.adopt(approval.clone());
        let run = world.operator.begin(plan, Some(Milestone::Publish));
        while !world.operator.has_passed(run, Milestone::Mint) {
            assert!(world.operator.is_busy(), "{}", world.describe());
            world.step();
        }
        world.machines[seat].lose_power();
        world.expect("the command dies", |world| !world.operator.is_busy());
        world.start([seat]);
        world.run_for(SECOND);

        let mut rerun = world.operator.plan();
        world.operator.recall(&mut rerun);
        rerun.adopt(approval);
        world.recover(|plan| *plan = rerun).unwrap();
        world.audit();
    });
}

/// In odd seeds a first run is killed once it has published.
#[test]
fn an_attested_recovery_reports_that_banks_follow_it_by_its_plan() {
    for_seeds(0..2, |seed| {
        let mut world = with_approvals(kept(seed, 3, 0));
        world.keepers[1..].iter_mut().for_each(Machine::lose_power);
        world.keepers[1].start();
        world.run_for(SECOND);
        let mut plan = world.operator.plan();
        plan.attestation.disks_intact = true;
        let preview = world.dry_run(&plan).unwrap();
        let approval = signed(plan.proposal(&preview));
        let mut run = |dies_after| {
            let mut plan = world.operator.plan();
            world.operator.recall(&mut plan);
            plan.adopt(approval.clone());
            let run = world.operator.begin(plan, dies_after);
            world.expect("the command ends", |world| !world.operator.is_busy());
            world.operator.ending(run).cloned()
        };
        if seed % 2 == 1 {
            run(Some(Milestone::Publish));
        }
        let outcome = run(None).unwrap().unwrap();
        assert!(outcome.followed, "{:?}", outcome.report.warnings);
        world.audit();
    });
}

#[test]
fn no_roll_call_makes_a_plan_lapse_where_the_service_recovers_by_itself() {
    for_seeds(0..2, |seed| {
        let mut world = kept(seed, 3, 0);
        world.recover_after(SECOND);
        world.require_approvals();
        let version = world.directory(&[0, 1, 2]).version;
        world.cut_all_power();
        world.start(0..3);
        world.until_open(0..3);
        world.until_acknowledged(10);
        world.run_for(SECOND);
        assert_eq!(world.directory(&[0, 1, 2]).version, version);
    });
}
