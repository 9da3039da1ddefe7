//! Machines come back that still believe in voters, or in an identity, that the service has left.

use kedge_api::service::Role;
use kedge_books::Change;
use kedge_rules::safeguards::Safeguard;
use kedge_store::{Disk, Marker};
use kedge_trust::OwnKey;

use super::SEEDS;
use crate::runner::for_seeds;
use crate::world::{SECOND, Shape, World, approvers};

impl World {
    fn until_voters(&mut self, count: usize) {
        self.expect("the voters have changed", |world| {
            (world.leader()).is_some_and(|leader| world.status(leader).voters.len() == count)
        });
    }

    fn comes_to_lead(&mut self, side: &[usize]) -> bool {
        self.run_until(8 * SECOND, |world| {
            (side.iter()).any(|place| world.status(*place).role == Role::Leader)
        })
    }
}

/// One founder or three grow to seven, and for some seeds the first is then removed while it is off.
/// The founders' disks go back to the start, behind a cut. Says whether they elect a leader.
fn roll_the_founders_back(seed: u64) -> (World, bool) {
    let founders = Vec::from_iter(0..[1, 3][seed as usize % 2]);
    let shape = Shape {
        spares: 7 - founders.len(),
        ..Shape::of(founders.len())
    };
    let mut world = World::new(seed, shape);
    world.until_acknowledged(10);
    let backups = Vec::from_iter(founders.iter().map(|it| world.machines[*it].disk.backup()));
    for place in founders.len()..7 {
        let newcomer = Change::AddReplica(world.machines[place].member.clone());
        world.change(&founders, vec![newcomer]);
        world.until_voters(place + 1);
    }
    if seed % 4 > 1 {
        world.machines[0].kill();
        let name = world.machines[0].member.name.clone();
        world.change(&[4, 5, 6], vec![Change::RemoveReplica { name }]);
        world.until_voters(6);
    }
    world.until_acknowledged(10);
    world.come_to_rest();
    world.banks.stop_reading();
    for (place, backup) in founders.iter().zip(backups) {
        world.machines[*place].swap_disk(backup);
    }
    world.isolate(&founders);
    world.start(founders.clone());
    let leads = world.comes_to_lead(&founders);
    (world, leads)
}

#[test]
fn disks_from_before_a_change_of_the_voters_elect_nobody() {
    for_seeds(SEEDS, |seed| {
        let (mut world, leads) = roll_the_founders_back(seed);
        assert!(!leads);
        world.finish();
    });
    let lead = for_seeds(0..4, |seed| {
        Safeguard::VotersAreMarked.leave_out();
        roll_the_founders_back(seed).1
    });
    assert!(!lead.contains(&false));
}

/// Says whether three replicas elect a leader when they and their keepers return from a disaster,
/// after which the last resort went on with the spares.
fn return_after_a_recovery_on_the_spares(seed: u64) -> bool {
    let shape = Shape {
        spares: 3,
        ..Shape::of(3)
    };
    let mut world = World::new(seed, shape);
    let spares = Vec::from_iter(world.machines[3..].iter().map(|it| it.member.clone()));
    let listing = spares.iter().cloned().map(Change::AddSpare).collect();
    world.change(&[0, 1, 2], listing);
    world.until_open(0..6);
    world.until_acknowledged(10);
    world.come_to_rest();
    world.banks.stop_reading();
    (0..3).for_each(|place| world.machines[place].lose_power());
    world.lose_keepers();
    let last = world.status(3).commit;
    let recovered = world.recover(|plan| plan.attestation.accept_loss_after = Some(last));
    recovered.unwrap();
    world.until_open(3..6);
    world.bring_back_keepers(0..3);
    world.start(0..3);
    world.comes_to_lead(&[0, 1, 2])
}

#[test]
fn lost_replicas_that_return_take_their_spares_word_that_the_identity_has_ended() {
    assert!(!for_seeds(0..4, return_after_a_recovery_on_the_spares).contains(&true));
    let lead = for_seeds(0..4, |seed| {
        Safeguard::WitnessesAreHeeded.leave_out();
        return_after_a_recovery_on_the_spares(seed)
    });
    assert!(!lead.contains(&false));
}

/// Says whether three replicas elect a leader when they and their keepers return from a disaster, after
/// which an `operator` recovered the service from the archive onto machines that they never knew.
fn return_after_a_recovery_elsewhere(seed: u64, operator: OwnKey) -> bool {
    let shape = Shape {
        spares: 3,
        has_archive: true,
        ..Shape::of(3)
    };
    let mut world = World::new(seed, shape);
    let key = approvers()[0].fingerprint();
    world.change(&[0, 1, 2], vec![Change::AddOperator { key }]);
    world.until_acknowledged(10);
    world.come_to_rest();
    world.banks.stop_reading();
    world.run_for(15 * SECOND);
    (0..3).for_each(|place| world.machines[place].lose_power());
    world.lose_keepers();
    let mut plan = world.operator.plan();
    (plan.replicas, plan.own_key) = (Some(plan.contacts[3..].to_vec()), Some(operator.into()));
    world.recover_with_loss(plan).unwrap();
    world.until_open(3..6);
    world.run_for(SECOND);
    world.cut_off(&[0, 1, 2], 0..3);
    world.bring_back_keepers(0..3);
    world.start(0..3);
    world.comes_to_lead(&[0, 1, 2])
}

#[test]
fn lost_replicas_that_return_heed_an_operators_notice_and_nobody_elses() {
    let with_notice = |seed| {
        let [listed, _] = approvers();
        return_after_a_recovery_elsewhere(seed, listed)
    };
    assert!(!for_seeds(0..4, with_notice).contains(&true));
    let lead = for_seeds(0..2, |seed| {
        if seed == 0 {
            let [_, stranger] = approvers();
            return return_after_a_recovery_elsewhere(seed, stranger);
        }
        Safeguard::NoticesAreHeeded.leave_out();
        with_notice(seed)
    });
    assert!(!lead.contains(&false));
}

/// A recovery is made while the archive is away, and all its machines then lose power. The last resort begins
/// from the certificate before. Says whether they elect a leader when they return.
fn return_unseen_after_the_last_resort(seed: u64) -> bool {
    let shape = Shape {
        spares: 3,
        has_archive: true,
        ..Shape::of(3)
    };
    let (mut world, [operator, _]) = (World::new(seed, shape), approvers());
    let key = operator.fingerprint();
    world.change(&[0, 1, 2], vec![Change::AddOperator { key }]);
    world.until_acknowledged(10);
    world.come_to_rest();
    world.banks.stop_reading();
    world.run_for(15 * SECOND);
    let (first, archive) = (world.anchor(), world.archive.clone().unwrap());
    archive.rename(Marker::FILE, "unmounted").unwrap();
    (3..6).for_each(|place| world.machines[place].kill());
    world.recover(|_| {}).unwrap();
    world.until_open(0..3);
    world.run_for(SECOND);
    (0..3).for_each(|place| world.machines[place].lose_power());
    world.start(3..6);
    world.lose_keepers();
    archive.rename("unmounted", Marker::FILE).unwrap();
    world.operator.certificate.set(first);
    let mut plan = world.operator.plan();
    (plan.replicas, plan.own_key) = (Some(plan.contacts[3..].to_vec()), Some(operator.into()));
    world.recover_with_loss(plan).unwrap();
    world.until_open(3..6);
    world.run_for(SECOND);
    world.cut_off(&[0, 1, 2], 0..3);
    world.bring_back_keepers(0..3);
    world.start(0..3);
    world.comes_to_lead(&[0, 1, 2])
}

#[test]
fn an_identity_that_the_archive_never_showed_heeds_its_parents_notice() {
    assert!(!for_seeds(0..4, return_unseen_after_the_last_resort).contains(&true));
    let lead = for_seeds(0..2, |seed| {
        Safeguard::UnseenIdentitiesHeedAncestors.leave_out();
        return_unseen_after_the_last_resort(seed)
    });
    assert!(!lead.contains(&false));
}

/// Three replicas are cut off, and by the seed two or all of them crash. Two of the other four are
/// rolled back, at once or a little later, and come up on their side. Says whether those five elect
/// a leader.
fn roll_two_back_behind_a_cut(seed: u64) -> (World, bool) {
    let mut world = super::busy(seed, 7);
    let ranks = world.by_rank();
    let backups = [2, 3].map(|rank| (ranks[rank], world.machines[ranks[rank]].disk.backup()));
    world.isolate(&ranks[4..]);
    world.run_for(SECOND / 10);
    world.until_acknowledged(10);
    world.run_for(SECOND * (seed as u32 / 2 % 2) * 2);
    world.banks.stop_reading();
    for (place, backup) in backups {
        world.machines[place].swap_disk(backup);
    }
    let restarted = 6 + seed as usize % 2;
    (ranks[4..restarted].iter()).for_each(|place| world.machines[*place].kill());
    world.net.heal();
    world.isolate(&ranks[2..]);
    world.start(ranks[2..restarted].to_vec());
    let leads = world.comes_to_lead(&ranks[2..]);
    (world, leads)
}

#[test]
fn two_rollbacks_behind_a_cut_lose_nothing() {
    for_seeds(SEEDS, |seed| {
        let (mut world, leads) = roll_two_back_behind_a_cut(seed);
        assert!(!leads);
        world.finish();
    });
    let lead = for_seeds(0..4, |seed| {
        Safeguard::ProgressIsMarked.leave_out();
        roll_two_back_behind_a_cut(seed).1
    });
    assert!(!lead.contains(&false));
}
