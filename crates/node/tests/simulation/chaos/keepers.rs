//! Random faults of the keepers too, while workers also pay by id and decide holds.
//!
//! The replicas suffer all of their own faults, and may also be destroyed or go back to
//! images all at once. Keepers suffer any fault of a process or a link, and their list changes. A
//! minority of them may forget at once. In the end a recovery with no flag must be enough.

mod progress;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kedge_books::{Change, Detail, Request, Transaction};
use kedge_store::MemoryDisk;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Chaos;
use super::faults::{FAULTS, Fault};
use crate::clerks::Nodes;
use crate::runner::for_seeds;
use crate::tampering;
use crate::world::{Machine, SECOND};

/// Keepers wait longer after each recovery.
const LONGEST_SILENCE: Duration = Duration::from_secs(100);

#[derive(Clone, Copy, Debug)]
enum Blow {
    Replicas(Fault),
    Keepers(Fault),
    ChangeKeepers,
    DestroyReplicas,
    RestoreReplicas,
    /// Most voters fail for about as long as the keepers wait, so the next blow hits a recovery.
    Outage,
}

const OF_KEEPERS: [Fault; 14] = {
    use Fault::*;
    [
        Kill,
        Stop,
        PowerLoss,
        PowerLossAll,
        PowerLossInMidWrite,
        Pause,
        Isolate,
        BlockOneWay,
        BreakConnections,
        FillDisk,
        SpoilLog,
        EmptyDisk,
        TakeBackup,
        RollBack,
    ]
};

struct KeptChaos {
    chaos: Chaos,
    backups: Vec<MemoryDisk>,
    /// The keepers that forgot, until they count again, with whether one cannot know that.
    forgetful: BTreeMap<usize, bool>,
    /// Whether five are listed, and that list has never been asked to change.
    has_five_keepers: bool,
    images: Option<Vec<Machine>>,
    needs_recovery: bool,
    /// Without one, no fault strikes after which a person must recover the service.
    has_operator: bool,
}

/// What one seed came to.
#[derive(Debug, PartialEq, Eq)]
struct Tally {
    recoveries: usize,
    /// How often an id was answered as a repeat.
    repeats: usize,
    /// The statuses that payments were seen to have.
    statuses: BTreeSet<&'static str>,
    trace: u64,
}

fn run(seed: u64) -> Tally {
    let (keepers, unlisted) = [(5, 0), (3, 0), (5, 1), (3, 2)][seed as usize % 4];
    let mut kept = KeptChaos::new(Chaos::shaped(seed, |shape| {
        (shape.keepers, shape.unlisted_keepers) = (keepers, unlisted)
    }));
    kept.rage();
    kept.finish();
    let world = kept.chaos.world;
    Tally {
        recoveries: world.operator.recoveries(),
        repeats: world.banks.tellers.repeats,
        statuses: world.banks.dealers.statuses(),
        trace: world.net.trace(),
    }
}

/// Everyone must sign, so the keepers sign each cut's digests. Whatever they have forgotten, that goes on.
fn run_signed_by_all(seed: u64) {
    let mut kept = KeptChaos::new(Chaos::shaped(seed, |shape| {
        (shape.keepers, shape.unlisted_keepers) = [(5, 0), (3, 2)][seed as usize % 2];
        (shape.all_sign, shape.snapshot_every) = (true, shape.snapshot_every.min(100));
    }));
    kept.rage();
    kept.finish();
    let world = &mut kept.chaos.world;
    let end = world.banks.record.known_committed();
    world.banks.resume();
    world.until_acknowledged(100);
    world.banks.wind_down();
    world.run_for(10 * SECOND);
    let ledger = world.read_ledger(world.leader().unwrap());
    let is_vouched_for = |pair: &[Transaction]| {
        matches!(pair[0].detail, Detail::Evidence { evidence } if evidence.seqno > end)
            && matches!(pair[1].detail, Detail::Vouching { .. })
    };
    assert!(ledger.windows(2).any(is_vouched_for));
}

/// Operators also change the nodes, in three seeds of four by approved plans, and all is delivered again.
fn run_with_late_requests(seed: u64) -> usize {
    let mut kept = KeptChaos::with_spares(seed, false);
    kept.hire_clerks(!seed.is_multiple_of(4));
    kept.rage();
    kept.finish()
}

/// The service also recovers by itself. In half of the seeds no operator ever recovers it.
fn run_unattended(seed: u64) -> (usize, u64) {
    let mut kept = KeptChaos::with_spares(seed, seed % 5 == 2);
    kept.chaos.world.recover_after(SECOND);
    kept.has_operator = seed % 2 == 1;
    if seed % 5 == 4 {
        kept.hire_clerks(seed % 4 < 2);
    }
    kept.rage();
    kept.finish();
    let world = kept.chaos.world;
    (world.successors(), world.net.trace())
}

impl KeptChaos {
    fn new(mut chaos: Chaos) -> Self {
        chaos.world.banks.pay_with_ids_too();
        chaos.world.keepers_may_change = true;
        let backups = chaos.world.keepers.iter().map(|it| it.disk.backup());
        Self {
            backups: backups.collect(),
            has_five_keepers: chaos.shape.keepers == 5,
            chaos,
            forgetful: BTreeMap::new(),
            images: None,
            needs_recovery: false,
            has_operator: true,
        }
    }

    /// Three listed spares, and sites. One more machine and one more keeper are not listed.
    fn with_spares(seed: u64, all_sign: bool) -> Self {
        let mut chaos = Chaos::shaped(seed, |shape| {
            shape.keepers = [5, 5, 3][seed as usize % 3];
            (shape.replicas, shape.all_sign) = (shape.replicas.min(5), all_sign);
            (shape.spares, shape.unlisted_keepers) = (4, 1);
        });
        let replicas = chaos.shape.replicas;
        chaos.world.list_spares(replicas..replicas + 3);
        Self::new(chaos)
    }

    fn hire_clerks(&mut self, needs_approvals: bool) {
        self.has_five_keepers = false;
        let world = &mut self.chaos.world;
        if needs_approvals {
            world.require_approvals();
            world.operator.gathers_approvals = true;
        }
        let seat = world.machines.last().unwrap().member.clone();
        let keeper = world.keepers.last().unwrap().member.clone();
        world.hire_clerks(Some(Nodes { seat, keeper }));
    }

    fn rage(&mut self) {
        use Blow::*;
        let others = [
            ChangeKeepers,
            ChangeKeepers,
            DestroyReplicas,
            RestoreReplicas,
            RestoreReplicas,
            Replicas(Fault::Recover),
        ];
        let mut menu = [
            &FAULTS.map(Replicas)[..],
            &OF_KEEPERS.map(Keepers),
            &OF_KEEPERS.map(Keepers),
            &others,
        ]
        .concat();
        menu.retain(|_| self.chaos.random.random());
        if self.chaos.world.lookout.is_some() {
            menu.extend([Outage; 4]);
        }
        menu.retain(|it| {
            self.has_operator || !matches!(it, DestroyReplicas | Replicas(Fault::Recover))
        });
        for _ in 0..self.chaos.random.random_range(5..40) {
            self.chaos.rest();
            let blow = *menu.choose(&mut self.chaos.random).unwrap();
            self.strike(blow);
            self.chaos.mend_something();
            let Chaos { world, random, .. } = &mut self.chaos;
            for keeper in world.keepers.iter_mut().filter(|_| random.random()) {
                keeper.disk.set_capacity(u64::MAX);
                keeper.start();
            }
        }
    }

    fn strike(&mut self, blow: Blow) -> Option<()> {
        let Chaos { world, random, .. } = &mut self.chaos;
        tracing::info!("{:?}: {blow:?}", world.now);
        self.forgetful.retain(|it, _| !world.keeper_counts(*it));
        match blow {
            Blow::Replicas(fault) => self.chaos.strike(fault)?,
            Blow::Keepers(fault) => self.strike_keepers(fault),
            Blow::ChangeKeepers if world.clerks.is_some() || self.forgetful.len() > 1 => {}
            Blow::ChangeKeepers => {
                self.has_five_keepers = false;
                let member = world.keepers.choose(random)?.member.clone();
                let change = match random.random_ratio(2, 3) {
                    true => Change::AddKeeper(member),
                    false => Change::RemoveKeeper { name: member.name },
                };
                tracing::info!("{change:?}");
                let request = Request::Changes(vec![change]);
                world.machines[world.leader()?]
                    .request(|it| world.banks.pen.instruct(it, request, None))?;
            }
            Blow::Outage => {
                let voters = world.machines[world.leader()?].status()?.voters;
                let votes = |place: &usize| voters.contains(&world.machines[*place].member.name);
                let count = random.random_range(voters.len().div_ceil(2)..=voters.len());
                let lost = (0..world.machines.len())
                    .filter(votes)
                    .choose_multiple(random, count);
                world.mend();
                match random.random() {
                    true => world.isolate(&lost),
                    false => lost.iter().for_each(|it| world.machines[*it].lose_power()),
                }
                world.run_until(5 * SECOND, |world| world.fenced_keepers() > 0);
            }
            Blow::DestroyReplicas => {
                world.wipe_all();
                self.needs_recovery = true;
            }
            Blow::RestoreReplicas => match self.images.take() {
                Some(images) => {
                    world.go_back_to(images);
                    self.needs_recovery = true;
                }
                None => self.images = Some(world.machine_images()),
            },
        }
        Some(())
    }

    fn strike_keepers(&mut self, fault: Fault) {
        let Chaos { world, random, .. } = &mut self.chaos;
        let all = world.keepers.len();
        let count = *[1, 1, 2, random.random_range(1..=all)]
            .choose(random)
            .unwrap();
        let victims = (0..all).choose_multiple(random, count);
        tracing::info!("of the keepers {victims:?}");
        match fault {
            Fault::PowerLossAll => world.keepers.iter_mut().for_each(Machine::lose_power),
            Fault::Isolate => world.isolate_keepers(&victims),
            Fault::BlockOneWay => {
                let mut others = world.keeper_keys(0..all);
                others.extend(world.machines.iter().map(|it| it.member.key));
                others.retain(|_| random.random());
                world.block(&world.keeper_keys(victims), &others);
            }
            Fault::TakeBackup => {
                self.backups = world.keepers.iter().map(|it| it.disk.backup()).collect()
            }
            Fault::SpoilLog | Fault::EmptyDisk | Fault::RollBack => {
                let is_unaware = matches!(fault, Fault::RollBack);
                let has_room = self.has_five_keepers && self.forgetful.len() < 2;
                let unaware = (self.forgetful.iter()).find(|(_, too)| is_unaware && **too);
                let again = unaware.or(self.forgetful.iter().next().filter(|_| !has_room));
                let place = again.map_or(victims[0], |(place, _)| *place);
                *self.forgetful.entry(place).or_default() |= is_unaware;
                tracing::info!("the disk of k{place} forgets");
                let keeper = &mut world.keepers[place];
                keeper.kill();
                match fault {
                    Fault::SpoilLog => tampering::spoil_log(&keeper.disk, random),
                    Fault::EmptyDisk => keeper.empty_disk(),
                    _ => keeper.put_back(self.backups[place].backup()),
                }
            }
            _ => victims
                .into_iter()
                .for_each(|it| fault.strike(&mut world.keepers[it], &world.net, random)),
        }
    }

    /// Returns how many of the clerks' changes were acknowledged.
    fn finish(&mut self) -> usize {
        let Chaos {
            world,
            losses,
            latecomers,
            ..
        } = &mut self.chaos;
        tracing::info!("{:?}: the faults end", world.now);
        world.clerks.iter_mut().for_each(|it| it.is_writing = false);
        world.mend();
        world.run_for(5 * SECOND);
        world.mend();
        if !self.has_operator {
            let before = world.banks.acknowledged();
            let flows =
                world.run_until(LONGEST_SILENCE, |it| it.banks.acknowledged() > before + 10);
            assert!(flows, "it does not reopen by itself\n{}", world.describe());
        } else if self.needs_recovery || !losses.is_empty() || latecomers.leave_too_few(world) {
            world.operator.kill_all();
            world.run_for(5 * SECOND);
            let recovered = world.recover(|_| {});
            assert!(recovered.is_ok(), "{recovered:?}\n{}", world.describe());
        }
        world.reopen();
        let changes = world.dismiss_clerks();
        world.audit();
        changes
    }
}

#[test]
fn where_all_must_sign_nothing_is_lost_and_snapshots_go_on() {
    for_seeds(0..12, run_signed_by_all);
}

#[test]
fn nothing_is_lost_no_id_pays_twice_and_every_hold_ends_once() {
    let seeds = for_seeds(0..60, run);
    let recoveries: usize = seeds.iter().map(|it| it.recoveries).sum();
    let repeats: usize = seeds.iter().map(|it| it.repeats).sum();
    println!(
        "{} seeds: {recoveries} recoveries, {repeats} repeats",
        seeds.len()
    );
    for status in ["held", "settled", "released", "expired", "rejected"] {
        assert!(seeds.len() == 1 || seeds.iter().any(|it| it.statuses.contains(status)));
    }
    assert!(repeats > 0);
}

#[test]
fn no_late_plan_or_change_of_nodes_undoes_another() {
    let seeds = for_seeds(0..6, run_with_late_requests);
    let changes: usize = seeds.iter().sum();
    println!("{} seeds: {changes} acknowledged changes", seeds.len());
    assert!(changes > 0);
}

#[test]
fn a_service_that_recovers_by_itself_has_one_successor_and_loses_nothing() {
    let seeds = for_seeds(0..12, run_unattended);
    let successors: usize = seeds.iter().map(|(successors, _)| successors).sum();
    println!("{} seeds: {successors} successors", seeds.len());
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs the flag in .cargo/config.toml")]
fn a_seed_with_keepers_replays_exactly() {
    for_seeds(0..4, |seed| assert_eq!(run(seed), run(seed)));
    for_seeds(2..3, |seed| {
        assert_eq!(run_unattended(seed), run_unattended(seed))
    });
}
