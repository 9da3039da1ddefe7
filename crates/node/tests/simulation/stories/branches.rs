//! By the last resort the operators go back to an earlier certificate, and leave a dead branch in the archive.
//!
//! The banks rest, since they would rightly find their promises broken. The operator's changes stand
//! in for their payments.

use std::ops::Range;

use kedge_node::host::{MarksNote, Vault};
use kedge_recovery::{Milestone, Plan};
use kedge_rules::safeguards::Safeguard;
use kedge_store::{Disk, MemoryDisk, UNSEALED};
use kedge_trust::{Anchor, Code, Completeness, Seqno};
use rand::Rng;

use crate::runner::for_seeds;
use crate::tampering::files;
use crate::world::{Machine, SECOND, Shape, TICK, World};

const ALL: [usize; 3] = [0, 1, 2];
const CLEAN: [usize; 3] = [3, 4, 5];
const KEEPERS: Range<usize> = 0..3;
/// Those of the way back.
const CLEAN_KEEPERS: Range<usize> = 3..6;
const SEEDS: Range<u64> = 0..4;

impl World {
    /// Commits changes that differ with `mark`, and gives the last seqno once the archive has it.
    fn commit_and_archive(&mut self, count: u64, mark: u64) -> Seqno {
        self.until_open(ALL);
        let last = self.commit_changes(&ALL, count, mark);
        self.expect("the archive has it all", |world| {
            let status = |place| world.status(place);
            ALL.map(status)
                .iter()
                .any(|it| it.commit >= last && it.unarchived == Some(0))
        });
        last
    }

    fn images(&mut self) -> Vec<MemoryDisk> {
        self.run_for(2 * SECOND);
        self.cut_all_power();
        self.machines.iter().map(|one| one.disk.backup()).collect()
    }

    /// Starts the first machines on `disks`, and the others empty.
    fn start_on(&mut self, disks: &[MemoryDisk]) {
        self.machines.iter_mut().for_each(Machine::empty_disk);
        for (machine, disk) in self.machines.iter_mut().zip(disks) {
            machine.swap_disk(disk.backup());
        }
        self.mend();
    }

    /// Accepts the loss that a dry run names, and gives the seqno that the link records.
    pub(super) fn recover_with_loss(&mut self, mut plan: Plan) -> Result<Seqno, Code> {
        let refused = self.dry_run(&plan).unwrap_err();
        let loss = refused.loss.ok_or(refused.refusal.code)?;
        plan.attestation.accept_loss_after = Some(loss.last);
        let preview = self.dry_run(&plan).unwrap();
        self.recover(|own| *own = plan).unwrap();
        match preview.grounds.completeness {
            Completeness::LossAccepted { after, .. } => Ok(after),
            other => panic!("{other:?}"),
        }
    }
}

/// The first identity goes on, and is rolled back and recovered twice. All that is destroyed, and the
/// operators go back to one disk of the first. Gives where the two part, and the loss on record.
fn gone_back(seed: u64) -> (World, Seqno, Seqno) {
    let shape = Shape {
        has_archive: true,
        ..Shape::of(3)
    };
    let mut world = World::new(seed, shape);
    world.until_acknowledged(20);
    world.come_to_rest();
    world.banks.stop_reading();
    world.run_for(SECOND);
    let (first, parting) = (world.anchor(), world.status(0).commit);
    let early = world.images();
    let mut early_keepers = world.keeper_images();
    let archive = world.archive.clone().unwrap();
    let archived = files(&archive, UNSEALED);
    world.mend();
    world.commit_changes(&ALL, 5, 1000);
    let late = world.images();

    // Whole machines go back, or their marks would show the loss. So would an upload since.
    for name in files(&archive, UNSEALED) {
        if !archived.contains(&name) {
            archive.remove(&name).unwrap();
        }
    }
    for machine in &world.machines {
        machine.vault.put_marks(&MarksNote::default()).unwrap();
    }
    world.put_keepers_back(&mut early_keepers);
    world.start_on(&early);
    let dead = [0, 2].map(|mark| {
        world.recover(|_| {}).unwrap();
        world.commit_and_archive([3, 70][seed as usize % 2], 2000 + mark);
        world.anchor().fingerprint()
    });

    world.operator.certificate.set(first);
    world.lose_keepers();
    world.start_on(&late[..1]);
    let plan = world.operator.plan();
    assert_eq!(world.recover_with_loss(plan), Err(Code::StaleIdentity));
    let superseding = Plan {
        supersedes: [dead[0]].into(),
        ..world.operator.plan()
    };
    let after = world.recover_with_loss(superseding).unwrap();
    (world, parting, after)
}

#[test]
fn going_back_to_an_earlier_certificate_records_the_loss_from_where_its_successor_left() {
    let is_from_the_parting = |seed| {
        let (_, parting, after) = gone_back(seed);
        (parting..=Seqno(parting.0 + 1)).contains(&after)
    };
    for_seeds(SEEDS, |seed| assert!(is_from_the_parting(seed)));
    for_seeds(0..1, |seed| {
        Safeguard::LossBeginsAtTheParting.leave_out();
        assert!(!is_from_the_parting(seed));
    });
}

/// The service has gone back and is in epoch 1, and then loses every disk and keeper. The dead branch is in 2.
fn recovered_beside_a_dead_branch(seed: u64, without: Option<Safeguard>) -> Result<(), Code> {
    let (mut world, ..) = gone_back(seed);
    let last = world.commit_and_archive(5, 3000);
    let ledger = world.read_ledger(0);
    world.lose_keepers();
    world.start_on(&[]);
    without.into_iter().for_each(Safeguard::leave_out);
    let plan = world.operator.plan();
    assert!(world.recover_with_loss(plan)? >= last);
    world.until_open(ALL);
    assert_eq!(
        world.read_ledger(0)[..last.0 as usize],
        ledger[..last.0 as usize]
    );
    Ok(())
}

#[test]
fn a_dead_branch_with_a_higher_epoch_does_not_make_the_newest_certificate_stale() {
    for_seeds(SEEDS, |seed| {
        assert_eq!(recovered_beside_a_dead_branch(seed, None), Ok(()));
    });
    for_seeds(0..1, |seed| {
        let without = Some(Safeguard::DeadBranchesArePassedOver);
        let outcome = recovered_beside_a_dead_branch(seed, without);
        assert_eq!(outcome, Err(Code::StaleIdentity));
    });
}

impl World {
    fn plan_onto(&mut self, places: [usize; 3]) -> Plan {
        Plan {
            replicas: Some(places.map(|it| self.machines[it].member.clone()).into()),
            ..self.operator.plan()
        }
    }

    fn give_to_the_clean(&mut self, anchor: &Anchor) {
        for place in CLEAN {
            self.machines[place].certificate.set(anchor.clone());
        }
        for keeper in &self.keepers[CLEAN_KEEPERS] {
            keeper.certificate.set(anchor.clone());
        }
    }

    /// Whether the clean machines open `anchor`, once they have restarted with it.
    fn clean_ones_open(&mut self, anchor: &Anchor) -> bool {
        self.give_to_the_clean(anchor);
        for place in CLEAN {
            self.machines[place].lose_power();
        }
        self.start(CLEAN);
        for keeper in &mut self.keepers[CLEAN_KEEPERS] {
            keeper.lose_power();
            keeper.start();
        }
        self.run_until(20 * SECOND, |world| {
            (CLEAN.iter()).any(|it| world.machines[*it].is_open_under(anchor))
        })
    }
}

/// The replicas and keepers are taken for lost, and a way back onto clean machines is killed once it has published.
/// They return. Gives its certificate.
fn beside_an_unopened_way_back(seed: u64) -> (World, Anchor) {
    let shape = Shape {
        spares: 3,
        ..Shape::of(3)
    };
    let mut world = World::with_shelved_spares(seed, shape);
    world.until_acknowledged(20);
    world.come_to_rest();
    world.banks.stop_reading();
    let (first, backup) = (world.anchor(), world.machines[0].disk.backup());
    world.recover(|_| {}).unwrap();
    world.commit_changes(&ALL, 5, 1000);
    let live = world.anchor();
    world.cut_all_power();

    world.machines[CLEAN[0]].swap_disk(backup);
    (world.machines.iter_mut()).for_each(|it| it.is_shelved = false);
    world.start(CLEAN);
    world.operator.certificate.set(first.clone());
    assert_eq!(world.lose_keepers(), CLEAN_KEEPERS);
    let mut plan = world.plan_onto(CLEAN);
    plan.attestation.accept_loss_after = world.dry_run(&plan).unwrap_err().loss.map(|it| it.last);
    // The command would hand the certificate over in the very tick in which it publishes.
    let (net, operator) = (world.net.clone(), world.operator.key);
    plan.keep = std::sync::Arc::new(move |_, _| {
        net.sever(operator, SECOND);
        Ok(())
    });
    world.operator.begin(plan, Some(Milestone::Publish));
    world.expect("it is killed", |world| !world.operator.is_busy());
    let unopened = world.anchor();
    assert!(unopened != first);

    world.operator.certificate.set(live);
    world.operator.takes_the_last_resort = false;
    world.operator.keepers.truncate(KEEPERS.len());
    world.bring_back_keepers(KEEPERS);
    world.start(ALL);
    world.until_open(ALL);
    (world, unopened)
}

fn plan_beside(world: &mut World, unopened: &Anchor) -> Plan {
    Plan {
        published: [(unopened.fingerprint(), None)].into(),
        ..world.plan_onto(ALL)
    }
}

#[test]
fn a_way_back_that_races_the_recovery_which_passes_it_over_never_opens_beside_it() {
    for_seeds(0..16, |seed| {
        let (mut world, unopened) = beside_an_unopened_way_back(seed);
        let mut plan = plan_beside(&mut world, &unopened);
        plan.unfinished = vec![unopened.clone()];
        let races = seed % 4 != 0;
        if races {
            world.give_to_the_clean(&unopened);
            let lead = TICK * world.random.random_range(0..300);
            world.run_for(lead);
        }
        match world.recover(|own| *own = plan) {
            Ok(_) => assert!(!world.clean_ones_open(&unopened)),
            Err(why) => assert!(races && why.is(Code::StaleIdentity), "{why}"),
        }
    });
}

#[test]
fn a_way_back_that_is_superseded_does_not_open_afterwards() {
    let opens = |seed| {
        let (mut world, unopened) = beside_an_unopened_way_back(seed);
        world.turn_to_the_last_resort();
        let mut plan = plan_beside(&mut world, &unopened);
        plan.supersedes = [unopened.fingerprint()].into();
        world.recover_with_loss(plan).unwrap();
        world.clean_ones_open(&unopened)
    };
    for_seeds(SEEDS, |seed| assert!(!opens(seed)));
    for_seeds(0..1, |seed| {
        Safeguard::AbandonedAreFenced.leave_out();
        assert!(opens(seed));
    });
}
