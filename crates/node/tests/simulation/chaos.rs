//! Random faults, as many and as mixed as the promises allow.
//!
//! Kills, power losses, pauses, partitions, full disks, wrong clocks, rival recoveries and
//! tampering with snapshots are unlimited. Only what makes a disk forget is rationed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Change, Request};
use kedge_node::recovery::Milestone;
use kedge_node::replica::Replica;
use kedge_node::service::{Readiness, Service};
use kedge_store::MemoryDisk;
use kedge_trust::{Epoch, Fingerprint};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::banks::DORMANT;
use crate::runner::for_seeds;
use crate::tampering;
use crate::world::{Machine, OPERATOR, PATIENCE, SECOND, Shape, TICK, World};

#[derive(Clone, Copy, Debug)]
enum Fault {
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
    WrongClock,
    SpoilSnapshots,
    SpoilArchive,
    SpoilHistory,
    SpoilLog,
    EmptyDisk,
    TakeBackup,
    RollBack,
    /// A disk forgets what only a bare majority holds, and its replica joins those that lag.
    Defect,
    CorruptMemory,
    Recover,
    KillRecovery,
    ChangeMembers,
}

/// Each seed draws from a random subset of these, since some bugs need a fault to be absent.
const FAULTS: [Fault; 27] = {
    use Fault::*;
    [
        Kill,
        Stop,
        PowerLoss,
        PowerLossAll,
        PowerLossInMidWrite,
        PowerLossInMidWrite,
        Pause,
        Isolate,
        Isolate,
        BlockOneWay,
        BreakConnections,
        FillDisk,
        WrongClock,
        SpoilSnapshots,
        SpoilArchive,
        SpoilHistory,
        SpoilLog,
        EmptyDisk,
        TakeBackup,
        RollBack,
        RollBack,
        Defect,
        CorruptMemory,
        Recover,
        Recover,
        KillRecovery,
        ChangeMembers,
    ]
};

const MILESTONES: [Milestone; 5] = {
    use Milestone::*;
    [Fence, Choose, Mint, Record, Publish]
};

/// While the members change, this many machines are never removed.
const STAYING: usize = 3;

/// What a disk has suffered since its replica was last open.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Loss {
    /// It knows that it is not whole.
    Evident,
    /// It cannot tell.
    RolledBack,
}

struct Chaos {
    world: World,
    shape: Shape,
    random: StdRng,
    /// The minority of machines whose disks may forget.
    fragile: Vec<usize>,
    losses: BTreeMap<usize, Loss>,
    backups: BTreeMap<usize, MemoryDisk>,
    /// The identities under which each replica was seen to be open.
    opened: BTreeSet<(String, Fingerprint)>,
}

/// What one seed came to.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tally {
    faults: usize,
    recoveries: usize,
    payments: usize,
    seconds: u64,
    trace: u64,
}

pub fn run(seed: u64) -> Tally {
    let mut chaos = Chaos::new(seed);
    let random = &mut chaos.random;
    let menu: Vec<_> = FAULTS
        .into_iter()
        .filter(|_| random.random_ratio(2, 3))
        .collect();
    let (faults, mut struck) = (random.random_range(5..40), 0);
    for _ in 0..faults {
        chaos.rest();
        let fault = *menu.choose(&mut chaos.random).unwrap();
        struck += usize::from(chaos.strike(fault).is_some());
        chaos.mend_something();
    }
    chaos.finish();
    let world = chaos.world;
    Tally {
        faults: struck,
        recoveries: world.operator.recoveries(),
        payments: world.banks.record.payments_acknowledged(),
        seconds: world.now.as_secs(),
        trace: world.net.trace(),
    }
}

impl Chaos {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let shape = Shape {
            replicas: *[3, 5, 5, 7, 7].choose(&mut random).unwrap(),
            spares: if random.random_ratio(1, 4) { 2 } else { 0 },
            snapshot_every: *[8, 30, 100, 1000].choose(&mut random).unwrap(),
            has_archive: random.random_ratio(1, 4),
            disk_budget: random
                .random_bool(0.5)
                .then(|| random.random_range(0..20_000)),
            latency: TICK * *[1, 1, 3, 10].choose(&mut random).unwrap(),
            disk_time: TICK * *[0, 1, 3, 10].choose(&mut random).unwrap(),
        };
        let fragile = match shape.spares {
            0 => (0..shape.replicas).choose_multiple(&mut random, shape.replicas / 2),
            // One machine is a minority of whatever the members become.
            _ => vec![random.random_range(0..STAYING)],
        };
        let mut world = World::new(random.random(), shape);
        if random.random_ratio(1, 5) {
            world.banks.stop_reading();
        }
        Self {
            world,
            fragile,
            losses: BTreeMap::new(),
            backups: BTreeMap::new(),
            opened: BTreeSet::new(),
            shape,
            random,
        }
    }

    /// Lets time pass: often so little that the next fault hits the answer to the last.
    fn rest(&mut self) {
        let longest = *[20, 200, 800, 2500].choose(&mut self.random).unwrap();
        let span = Duration::from_millis(self.random.random_range(0..longest));
        self.world.run_for(span);
        self.losses.retain(|place, _| !self.world.is_open(*place));
        let statuses = self.world.machines.iter().filter_map(Machine::status);
        let open = statuses.filter(|status| status.state == Readiness::Open);
        self.opened
            .extend(open.map(|status| (status.name, status.fingerprint)));
    }

    fn mend_something(&mut self) {
        let (anchor, world) = (self.world.anchor(), &mut self.world);
        if self.random.random_ratio(1, 3) {
            tracing::info!("healing");
            world.net.heal();
        }
        for machine in &mut world.machines {
            if self.random.random() {
                machine.disk.set_capacity(u64::MAX);
                machine.start();
            }
            if self.random.random() {
                machine.certificate.set(anchor.clone());
            }
        }
    }

    /// One machine, or a few; often the leader is among them.
    fn victims(&mut self) -> Vec<usize> {
        let all = self.world.machines.len();
        let count = if self.random.random() {
            1
        } else {
            self.random.random_range(1..all)
        };
        let mut victims = (0..all).choose_multiple(&mut self.random, count);
        if let Some(leader) = self
            .world
            .leader()
            .filter(|leader| !victims.contains(leader))
            && self.random.random()
        {
            victims[0] = leader;
        }
        victims
    }

    /// Returns `None` if the fault is not allowed just now.
    fn strike(&mut self, fault: Fault) -> Option<()> {
        let victims = self.victims();
        tracing::info!("{:?}: {fault:?} {victims:?}", self.world.now);
        match fault {
            Fault::PowerLossAll => self
                .world
                .machines
                .iter_mut()
                .for_each(|one| one.lose_power()),
            Fault::Isolate => self.world.isolate(&victims),
            Fault::BlockOneWay => {
                let others = self.victims();
                self.world
                    .block(&self.world.keys(&victims), &self.world.keys(&others));
            }
            Fault::SpoilArchive => {
                // Under a budget, the archive may hold the only copy.
                let archive = self
                    .world
                    .archive
                    .as_ref()
                    .filter(|_| self.shape.disk_budget.is_none());
                tampering::spoil_history(archive?, &mut self.random);
            }
            Fault::CorruptMemory => self.corrupt_memory()?,
            Fault::Defect => self.defect()?,
            Fault::Recover => self.recover(),
            Fault::KillRecovery => self
                .world
                .operator
                .is_busy()
                .then(|| self.world.operator.kill_all())?,
            Fault::ChangeMembers => self.change_members(victims[0])?,
            Fault::SpoilHistory
            | Fault::SpoilLog
            | Fault::EmptyDisk
            | Fault::TakeBackup
            | Fault::RollBack => {
                let place = *self.fragile.choose(&mut self.random)?;
                self.strike_disk(fault, place)?;
            }
            _ => victims
                .iter()
                .for_each(|place| self.strike_machine(fault, *place)),
        }
        Some(())
    }

    fn strike_machine(&mut self, fault: Fault, place: usize) {
        let (machine, random) = (&mut self.world.machines[place], &mut self.random);
        match fault {
            Fault::Kill => machine.kill(),
            Fault::Stop => machine.stop(),
            Fault::PowerLoss => machine.lose_power(),
            Fault::PowerLossInMidWrite => machine.disk.fail_after(random.random_range(0..80)),
            Fault::Pause => machine.pause(),
            Fault::BreakConnections => self.world.net.sever(machine.member.key, Duration::ZERO),
            Fault::FillDisk => {
                (machine.disk).set_capacity(machine.disk.used() + random.random_range(0..5000))
            }
            Fault::WrongClock => machine.clock_rate = TICK * random.random_range(1..5) / 2,
            Fault::SpoilSnapshots => {
                machine.is_tampered = true;
                tampering::spoil_snapshots(&machine.disk, random);
            }
            _ => unreachable!("{fault:?} does not strike a machine"),
        }
    }

    fn strike_disk(&mut self, fault: Fault, place: usize) -> Option<()> {
        let may_forget = self.may_forget(place, fault);
        let machine = &mut self.world.machines[place];
        let loss = match fault {
            Fault::SpoilHistory => {
                machine.is_tampered = true;
                tampering::spoil_history(&machine.disk, &mut self.random);
                return Some(());
            }
            Fault::RollBack if may_forget && self.backups.contains_key(&place) => {
                machine.swap_disk(self.backups[&place].backup());
                Loss::RolledBack
            }
            Fault::TakeBackup | Fault::RollBack => {
                self.backups.insert(place, machine.disk.backup());
                return None;
            }
            Fault::EmptyDisk if may_forget => {
                machine.empty_disk();
                Loss::Evident
            }
            Fault::SpoilLog if may_forget => {
                machine.kill();
                tampering::spoil_log(&machine.disk, &mut self.random);
                self.losses.get(&place).copied().unwrap_or(Loss::Evident)
            }
            _ => return None,
        };
        tracing::info!("the disk of r{place} forgets");
        self.losses.insert(place, loss);
        Some(())
    }

    /// A replica answers reads from its own memory, so only seeds without readers have this.
    fn corrupt_memory(&mut self) -> Option<()> {
        let account = *["A0", DORMANT].choose(&mut self.random)?;
        let machine =
            Some(&self.world.machines[self.fragile[0]]).filter(|_| !self.world.banks.is_reading());
        let corrupt =
            |replica: Arc<Replica>| async move { replica.corrupt(account, -1 << 40).await };
        machine?.request(corrupt).map(drop)
    }

    fn defect(&mut self) -> Option<()> {
        let place = *self.fragile.choose(&mut self.random)?;
        let others = (0..self.shape.replicas).filter(|other| *other != place);
        let mut side = others.choose_multiple(&mut self.random, self.shape.replicas / 2);
        self.world.mend();
        self.rest();
        self.strike_disk(Fault::TakeBackup, place);
        self.world.isolate(&side);
        self.rest();
        let ways = [
            Fault::RollBack,
            Fault::RollBack,
            Fault::SpoilLog,
            Fault::EmptyDisk,
        ];
        let way = *ways.choose(&mut self.random)?;
        self.strike_disk(way, place)?;
        side.push(place);
        self.world.net.heal();
        self.world.isolate(&side);
        self.world.start([place]);
        self.rest();
        Some(())
    }

    /// One disk may forget at any time. More may only while a majority is known to be whole, and
    /// never two unknowingly.
    fn may_forget(&self, place: usize, fault: Fault) -> bool {
        let others = || self.losses.iter().filter(|(other, _)| **other != place);
        let whole =
            (0..self.shape.replicas).filter(|other| *other != place && self.world.is_open(*other));
        let is_safe =
            whole.count() > self.shape.replicas / 2 && !self.world.operator.is_unfinished();
        let is_second_rollback =
            matches!(fault, Fault::RollBack) && others().any(|(_, loss)| *loss == Loss::RolledBack);
        (others().count() == 0 || is_safe) && !is_second_rollback
    }

    fn recover(&mut self) {
        let (mut plan, random) = (self.world.operator.plan(), &mut self.random);
        plan.choices.full_replay = random.random_ratio(1, 6);
        if random.random_ratio(1, 4) {
            let receipts = self.world.banks.record.receipts.iter().rev().take(3);
            plan.choices.receipts = receipts
                .map(|bytes| ("saved".into(), bytes.clone()))
                .collect();
        }
        if self.shape.spares > 0 && random.random() {
            let members = self
                .world
                .machines
                .iter()
                .map(|machine| machine.member.clone());
            let mut members: Vec<_> = members.collect();
            let spares = members.split_off(STAYING);
            members.extend(spares.into_iter().filter(|_| random.random()));
            tracing::info!("onto {} replicas", members.len());
            plan.replicas = Some(members);
        }
        let dies_after = MILESTONES
            .choose(random)
            .copied()
            .filter(|_| random.random_ratio(1, 3));
        self.world.operator.begin(plan, dies_after);
    }

    /// Adds a machine, or removes it unless it is one of those that always stay.
    fn change_members(&mut self, place: usize) -> Option<()> {
        let leader = self.world.leader().filter(|_| self.shape.spares > 0)?;
        let member = self.world.machines[place].member.clone();
        let mut changes = Vec::new();
        if place >= STAYING && self.random.random() {
            changes.push(Change::RemoveReplica { name: member.name });
        }
        if changes.is_empty() || self.random.random() {
            let others = self
                .world
                .machines
                .iter()
                .enumerate()
                .filter(|(other, _)| *other != place);
            changes.push(Change::AddReplica(
                others.skip(2).choose(&mut self.random)?.1.member.clone(),
            ));
        }
        tracing::info!("{changes:?}");
        let request = Request::Changes(changes);
        let submit = |replica: Arc<Replica>| async move { replica.submit(OPERATOR, request).await };
        self.world.machines[leader].request(submit).map(drop)
    }

    /// Whether a voter may have missed the last recovery, after which the members changed. Its disk
    /// does not count yet, and those that do may have been removed.
    fn may_lack_a_latecomer(&self) -> bool {
        let identity = self.world.anchor().fingerprint();
        let statuses = self.world.machines.iter().filter_map(Machine::status);
        let recovered = statuses
            .filter(|status| status.fingerprint == identity && status.epoch > Some(Epoch(0)));
        let mut voters = recovered.flat_map(|status| status.voters);
        self.shape.spares > 0 && voters.any(|name| !self.opened.contains(&(name, identity)))
    }

    /// With disks still lacking, the service may rightly wait for the operator, who then empties any
    /// that was restored from a backup and attests to the rest.
    fn finish(&mut self) {
        tracing::info!("{:?}: the faults end", self.world.now);
        self.world.mend();
        self.world.run_for(SECOND);
        self.world.mend();
        let lacks_disks = !self.losses.is_empty() || self.may_lack_a_latecomer();
        let world = &mut self.world;
        if lacks_disks {
            world.operator.kill_all();
            let before = world.banks.acknowledged();
            let flows = |world: &World| world.banks.acknowledged() > before + 10;
            if world.operator.is_unfinished() || !world.run_until(PATIENCE / 4, flows) {
                let restored = self
                    .losses
                    .iter()
                    .filter(|(_, loss)| **loss == Loss::RolledBack);
                restored.for_each(|(place, _)| world.machines[*place].empty_disk());
                world.mend();
                world.run_for(5 * SECOND);
                let recovered = world.recover(|plan| plan.attestation.disks_intact = true);
                assert!(recovered.is_ok(), "{recovered:?}\n{}", world.describe());
            }
        }
        world.finish();
    }
}

#[test]
fn the_promises_hold_through_random_faults() {
    let tallies = for_seeds(0..250, run);
    let total = |count: fn(&Tally) -> usize| tallies.iter().map(count).sum::<usize>();
    println!(
        "{} seeds: {} faults, {} recoveries and {} acknowledged payments in {} simulated seconds",
        tallies.len(),
        total(|tally| tally.faults),
        total(|tally| tally.recoveries),
        total(|tally| tally.payments),
        total(|tally| tally.seconds as usize),
    );
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs the flag in .cargo/config.toml")]
fn a_seed_replays_exactly() {
    for_seeds(0..16, |seed| assert_eq!(run(seed), run(seed)));
}
