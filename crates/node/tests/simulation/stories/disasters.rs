//! Most replicas are lost, and the service is recovered by the runbook: a dry run, two approvals and
//! the command. The machines that are lost stay dark.

use std::ops::Range;

use kedge_api::service::Service;
use kedge_books::Change;
use kedge_recovery::{Following, Milestone, Plan};
use kedge_trust::{Code, Completeness, Pins, Route, Seqno};
use rand::Rng;

use super::approvals::with_approvals;
use super::busy;
use super::sites::four_sites;
use crate::runner::for_seeds;
use crate::world::{SECOND, Shape, TICK, World, signed};

const FEW_SEEDS: Range<u64> = 0..4;

impl World {
    fn destroy(&mut self, places: &[usize]) {
        self.isolate(places);
        (places.iter()).for_each(|place| self.machines[*place].lose_power());
    }

    /// Checks that the banks pay on `places`, and that nothing which they were told is gone.
    fn audit_on(&mut self, places: &[usize]) {
        self.until_open(places.iter().copied());
        self.until_acknowledged(10);
        self.come_to_rest();
        let ledger = self.read_ledger(places[0]);
        self.banks.record.check(&ledger);
    }
}

/// The spares are machines 7 and 8. `lost` go under load, and the rest become the replicas.
fn recovered_without(seed: u64, lost: &[usize], dies_after: Option<Milestone>) {
    let mut world = with_approvals(four_sites(seed));
    let moment = world.random.random_range(0..200);
    world.run_for(TICK * moment);
    world.destroy(lost);
    let file = |plan: &mut Plan| {
        plan.spares = plan.contacts.split_off(7);
        let site = |place: usize| ["a", "a", "a", "b", "b", "c", "c", "s", "s"][place].to_owned();
        plan.sites = (0..9)
            .map(|place| (format!("r{place}"), site(place)))
            .collect();
    };
    let mut plan = world.operator.plan();
    file(&mut plan);
    let preview = world.dry_run(&plan).unwrap();
    let approval = signed(plan.proposal(&preview));
    plan.adopt(approval.clone());
    let left = Vec::from_iter((0..9).filter(|place| !lost.contains(place)));
    let mut onto = Vec::from_iter(preview.onto.iter().map(|member| member.key));
    onto.sort_by_key(|key| world.machines.iter().position(|one| one.member.key == *key));
    assert_eq!(onto, world.keys(&left));
    assert_eq!(preview.findings.following, Following::Keepers);

    if dies_after.is_some() {
        world.operator.begin(plan.clone(), dies_after);
        world.expect("the command dies", |world| !world.operator.is_busy());
    }
    let mut rerun = world.operator.plan();
    world.operator.recall(&mut rerun);
    file(&mut rerun);
    rerun.adopt(approval);
    // The command may have opened the service within the tick in which it was killed.
    if let Err(refusal) = world.recover(|plan| *plan = rerun) {
        assert!(
            dies_after.is_some() && refusal.is(Code::NotApproved),
            "{refusal}"
        );
    }
    world.audit_on(&left);
    let held = world.first_anchor.clone();
    for place in left {
        let from = Some(held.fingerprint());
        let lineage = world.insist([place], |replica| async move { replica.lineage(from) });
        let Ok(Route::Signed(step)) = lineage.verify(&held, &Pins::default()) else {
            panic!("r{place} shows no signed successor");
        };
        assert_eq!(*step.anchor(), world.anchor());
    }
}

#[test]
fn the_large_site_and_one_more_replica_are_lost_and_no_payment_is() {
    for_seeds(FEW_SEEDS, |seed| {
        recovered_without(seed, &[0, 1, 2, 5], None)
    });
}

#[test]
fn two_sites_are_lost_and_no_payment_is() {
    for_seeds(FEW_SEEDS, |seed| {
        recovered_without(seed, &[0, 1, 2, 3, 4], None)
    });
}

#[test]
fn an_approved_recovery_that_dies_at_any_step_is_finished_under_the_same_approvals() {
    use Milestone::{Choose, Fence, Mint, Publish, Record};
    for_seeds(0..5, |seed| {
        let step = [Fence, Choose, Mint, Record, Publish][seed as usize % 5];
        recovered_without(seed, &[0, 1, 2, 3, 4], Some(step));
    });
}

#[test]
fn a_record_whose_disks_are_then_emptied_is_still_signed_and_followed() {
    for_seeds(FEW_SEEDS, |seed| {
        let mut world = busy(seed, 7);
        let (plan, step) = (
            world.operator.plan(),
            [Milestone::Record, Milestone::Publish],
        );
        world.operator.begin(plan, Some(step[seed as usize % 2]));
        world.expect("the command dies", |world| !world.operator.is_busy());
        world.run_for(SECOND);
        (4..7).for_each(|place| world.machines[place].empty_disk());
        world.start(4..7);
        world.recover(|_| {}).unwrap();
        world.audit();
        let held = world.first_anchor.clone();
        let from = Some(held.fingerprint());
        let lineage = world.insist([0], |replica| async move { replica.lineage(from) });
        let route = lineage.verify(&held, &Pins::default());
        assert!(matches!(route, Ok(Route::Signed(_))), "{route:?}");
    });
}

#[test]
fn a_clones_history_in_the_archive_gives_way_to_a_real_disk() {
    for_seeds(FEW_SEEDS, |seed| {
        let shape = Shape {
            has_archive: true,
            ..Shape::of(3)
        };
        let mut world = World::new(seed, shape);
        world.until_acknowledged(30);
        world.come_to_rest();
        world.banks.stop_reading();
        world.run_for(2 * SECOND);
        let parting = world.status(0).commit;
        let images = Vec::from_iter(world.machines.iter().map(|one| one.disk.backup()));
        let mut keeper_images = world.keeper_images();
        // The images run for a test, in which they elect more often and do more.
        for round in 1..4 {
            world.cut_all_power();
            world.start(0..3);
            let changes = (0..50).map(|change| Change::SnapshotEvery(60 + round + change % 2));
            world.change(&[0, 1, 2], changes.collect());
        }
        world.run_for(20 * SECOND);
        world.cut_all_power();
        for (machine, image) in world.machines.iter_mut().zip(images) {
            machine.swap_disk(image);
        }
        world.put_keepers_back(&mut keeper_images);
        world.start(0..3);
        world.banks.resume();
        world.until_acknowledged(3);
        world.come_to_rest();
        // Until the leader signs that they are committed, an election could explain them away.
        world.run_for(2 * SECOND);

        world.cut_all_power();
        world.lose_keepers();
        (1..3).for_each(|place| world.machines[place].empty_disk());
        world.start(0..3);
        let mut plan = world.operator.plan();
        let refused = world.dry_run(&plan).unwrap_err();
        let last = refused.loss.as_ref().unwrap().last;
        assert!(
            (parting..=Seqno(parting.0 + 2)).contains(&last),
            "{parting}: {refused}"
        );
        plan.attestation.accept_loss_after = Some(last);
        let preview = world.dry_run(&plan).unwrap();
        assert!(
            matches!(preview.grounds.completeness, Completeness::LossAccepted { after, .. } if after == last)
        );
        world.recover(|own| *own = plan).unwrap();
        world.banks.resume();
        world.audit_on(&[0, 1, 2]);
    });
}
