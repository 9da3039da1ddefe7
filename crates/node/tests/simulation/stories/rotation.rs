//! The power fails everywhere in the instant that a change of keys or replicas is acknowledged. In odd
//! seeds the keepers do not come back.

use std::time::Duration;

use kedge_api::service::Service;
use kedge_books::{Change, Reply, Request};
use kedge_recovery::Milestone;
use kedge_rules::safeguards::Safeguard;
use kedge_trust::{Code, Fingerprint};

use super::{SEEDS, busy};
use crate::runner::for_seeds;
use crate::world::{OPERATOR, Outcome, SECOND, Shape, TICK, WAIT_TIMEOUT, World};

const NEXT: Fingerprint = Fingerprint([0xAB; 32]);

impl World {
    /// Has the leader acknowledge `changes`, and cuts the power in that very tick.
    fn change_and_cut_power(&mut self, changes: Vec<Change>) {
        let leader = self.by_rank()[0];
        let submit = async |replica: std::sync::Arc<kedge_node::replica::Replica>| {
            let done = replica.submit(OPERATOR, Request::Changes(changes)).await;
            done.map(|done| done.reply)
        };
        let mut task = self.machines[leader].request(submit).unwrap();
        while !task.is_finished() {
            self.step();
        }
        self.cut_power_everywhere();
        assert!(matches!(
            task.outcome(),
            Outcome::Done(Ok(Reply::Changes(Ok(_))))
        ));
    }

    /// Starts every replica so that it waits for a recovery, and learns nothing meanwhile. New keepers
    /// are prepared for the `operator`.
    fn start_on_hold(&mut self, seed: u64, operator: Fingerprint) {
        self.operator.key = operator;
        if seed % 2 == 1 {
            self.lose_keepers();
        }
        self.machines
            .iter_mut()
            .for_each(|machine| machine.start_on_hold());
    }
}

/// Gives what a recovery with the revoked key says, and then one with the new key.
fn rotate(seed: u64) -> (World, [Result<(), Code>; 2]) {
    let mut world = busy(seed, 7);
    let ranks = world.by_rank();
    ranks[4..]
        .iter()
        .for_each(|place| world.machines[*place].kill());
    world.change_and_cut_power(vec![
        Change::AddOperator { key: NEXT },
        Change::RevokeKey { key: OPERATOR },
    ]);
    world.start_on_hold(seed, NEXT);
    let outcomes = [OPERATOR, NEXT].map(|key| {
        world.operator.key = key;
        world.recover(|_| {}).map(drop).map_err(|why| why.code)
    });
    (world, outcomes)
}

#[test]
fn a_new_operator_key_recovers_and_the_revoked_one_does_not() {
    for_seeds(SEEDS, |seed| {
        let (mut world, outcomes) = rotate(seed);
        assert_eq!(outcomes, [Err(Code::NotAdmitted), Ok(())]);
        world.until_open(0..7);
        let knows = async |replica: std::sync::Arc<kedge_node::replica::Replica>| {
            Ok([OPERATOR, NEXT].map(|key| replica.principal(&key).unwrap().is_some()))
        };
        assert_eq!(world.insist(0..7, knows), [false, true]);
        world.until_acknowledged(20);
    });
}

#[test]
fn a_seat_that_missed_a_rotation_takes_the_new_certificate_after_the_others() {
    for_seeds(0..2, |seed| {
        let mut world = busy(seed, 3);
        world.machines[2].kill();
        let rotation = vec![
            Change::AddOperator { key: NEXT },
            Change::RevokeKey { key: OPERATOR },
        ];
        world.change(&[0, 1], rotation);
        world.come_to_rest();
        world.run_for(SECOND);
        world.cut_all_power();
        // No keeper can lead the seat on.
        world.start_on_hold(1, NEXT);
        world.run_for(SECOND);

        // Or else its certificate could arrive in the tick in which the record is final.
        let late = world.keys(&[2]);
        world.net.set_apart(&[NEXT], &late, 3 * TICK);
        let (mut plan, old) = (world.operator.plan(), world.anchor());
        world.have_approved(&mut plan).unwrap();
        let run = world.operator.begin(plan, None);
        // Tick by tick, since the certificate follows at once.
        while !world.operator.has_passed(run, Milestone::Record) {
            assert!(world.operator.is_busy(), "{}", world.describe());
            world.step();
        }
        world.machines[2].kill();
        world.expect("the others have the new certificate", |world| {
            (0..2).all(|place| world.machines[place].certificate.get() != old)
        });
        world.run_for(SECOND / 5);
        assert!(world.machines[2].certificate.get() == old);
        world.start([2]);
        world.run_until(4 * WAIT_TIMEOUT, |world| !world.operator.is_busy());
        world.operator.result(run).unwrap().unwrap();
        world.until_open(0..3);
        world.banks.resume();
        world.until_acknowledged(10);
    });
}

/// Says whether the removed replica votes after the recovery, and whether it has the new key.
fn remove(seed: u64) -> (bool, bool) {
    let mut world = busy(seed, 5);
    let removed = world.by_rank()[4];
    let name = world.machines[removed].member.name.clone();
    world.change_and_cut_power(vec![Change::RemoveReplica { name: name.clone() }]);
    world.start_on_hold(seed, OPERATOR);

    world.recover(|_| {}).unwrap();
    world.until_acknowledged(20);
    let leader = world.by_rank()[0];
    let (vault, identity) = (&world.machines[removed].vault, world.anchor().fingerprint());
    let key = kedge_node::host::Vault::get(&**vault, &identity);
    (
        world.status(leader).voters.contains(&name),
        key.unwrap().is_some(),
    )
}

#[test]
fn a_removed_replica_is_not_admitted_again_or_given_the_new_key() {
    for_seeds(SEEDS, |seed| assert_eq!(remove(seed), (false, false)));
}

#[test]
fn leaving_a_safeguard_out_locks_the_operator_out() {
    for safeguard in [Safeguard::LoggedKeysCount, Safeguard::PeersVouchForKeys] {
        let is_locked_out = for_seeds(0..6, |seed| {
            safeguard.leave_out();
            rotate(seed).1[1].is_err()
        });
        assert!(is_locked_out.contains(&true), "{safeguard:?}");
    }
}

/// A replica sleeps through its removal and a change of the operator's key, and then runs again.
/// By the seed, one of the others' disks is left, or only the archive.
fn recover_beside_a_removed_replica(seed: u64, wait: Duration) -> Result<(), Code> {
    let shape = Shape {
        has_archive: true,
        ..Shape::of(4)
    };
    let mut world = World::new(seed, shape);
    world.until_acknowledged(20);
    world.machines[3].kill();
    let name = world.machines[3].member.name.clone();
    world.change(&[0, 1, 2], vec![Change::RemoveReplica { name }]);
    world.expect("it is out", |world| {
        (0..3).all(|place| world.status(place).voters.len() == 3)
    });
    world.come_to_rest();
    let rotation = vec![
        Change::AddOperator { key: NEXT },
        Change::RevokeKey { key: OPERATOR },
    ];
    world.change(&[0, 1, 2], rotation);
    world.operator.key = NEXT;
    world.run_for(SECOND);
    world.expect("the archive has it all", |world| {
        (0..3).all(|place| world.status(place).unarchived == Some(0))
    });
    world.cut_all_power();
    (seed as usize / 2 % 2..3).for_each(|place| world.machines[place].empty_disk());
    world.start_on_hold(seed, NEXT);
    if !wait.is_zero() {
        world.run_for(wait);
    }

    let plan = world.operator.plan();
    match plan.is_last_resort() {
        true => world.recover_with_loss(plan).map(drop)?,
        false => world.recover(|_| {}).map(drop).map_err(|why| why.code)?,
    }
    world.until_open(0..3);
    assert_eq!(world.status(0).voters, ["r0", "r1", "r2"]);
    world.banks.resume();
    world.until_acknowledged(10);
    Ok(())
}

#[test]
fn a_removed_replica_that_still_runs_has_no_veto() {
    for_seeds(0..4, |seed| {
        for wait in [Duration::ZERO, SECOND] {
            assert_eq!(recover_beside_a_removed_replica(seed, wait), Ok(()));
        }
    });
    for_seeds(0..2, |seed| {
        Safeguard::RemovedReplicasHaveNoVeto.leave_out();
        // If a search names it to the others before it has started, they vouch for the key.
        let outcome = recover_beside_a_removed_replica(2 * seed + 1, SECOND);
        assert_eq!(outcome, Err(Code::NotAdmitted));
    });
}
