//! Random faults of the replicas, as many and as mixed as the promises allow, beside three sound keepers.
//!
//! Kills, power losses, pauses, partitions, full disks, wrong clocks, rival recoveries and
//! tampering with snapshots are unlimited. Only what makes a disk forget is rationed.

mod disasters;
mod faults;
mod keepers;
mod latecomers;
mod standing;
mod weather;

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_store::MemoryDisk;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::runner::for_seeds;
use crate::world::{Machine, SECOND, Shape, TICK, WAIT_TIMEOUT, World};
use faults::FAULTS;
pub use latecomers::Latecomers;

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
    latecomers: Latecomers,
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
    let struck = chaos.rage();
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

/// The same faults, while operators make changes and all writes are delivered again.
fn run_with_late_writes(seed: u64) -> (usize, u64) {
    let mut chaos = Chaos::new(seed);
    chaos.world.hire_clerks(None);
    chaos.rage();
    chaos.world.clerks.as_mut().unwrap().is_writing = false;
    chaos.finish();
    (chaos.world.dismiss_clerks(), chaos.world.net.trace())
}

impl Chaos {
    fn new(seed: u64) -> Self {
        Self::shaped(seed, |_| {})
    }

    fn shaped(seed: u64, adjust: impl FnOnce(&mut Shape)) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut shape = Shape {
            replicas: *[3, 5, 5, 7, 7].choose(&mut random).unwrap(),
            spares: if random.random_ratio(1, 4) { 2 } else { 0 },
            keepers: 3,
            unlisted_keepers: 0,
            snapshot_every: *[8, 30, 100, 1000].choose(&mut random).unwrap(),
            all_sign: false,
            has_archive: random.random_ratio(1, 4),
            disk_budget: random
                .random_bool(0.5)
                .then(|| random.random_range(0..20_000)),
            latency: TICK * *[1, 1, 3, 10].choose(&mut random).unwrap(),
            disk_time: TICK * *[0, 1, 3, 10].choose(&mut random).unwrap(),
        };
        adjust(&mut shape);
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
            latecomers: Latecomers::default(),
            shape,
            random,
        }
    }

    /// Returns how many faults struck.
    fn rage(&mut self) -> usize {
        let random = &mut self.random;
        let menu: Vec<_> = FAULTS
            .into_iter()
            .filter(|_| random.random_ratio(2, 3))
            .collect();
        let (faults, mut struck) = (random.random_range(5..40), 0);
        for _ in 0..faults {
            self.rest();
            let fault = *menu.choose(&mut self.random).unwrap();
            struck += usize::from(self.strike(fault).is_some());
            self.mend_something();
        }
        struck
    }

    /// Lets time pass: often so little that the next fault hits the answer to the last.
    fn rest(&mut self) {
        let longest = *[20, 200, 800, 2500].choose(&mut self.random).unwrap();
        let span = Duration::from_millis(self.random.random_range(0..longest));
        self.world.run_for(span);
        self.losses.retain(|place, _| !self.world.is_open(*place));
        self.latecomers.observe(&self.world);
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
            if self.random.random() && world.lookout.is_none() {
                machine.certificate.set(anchor.clone());
            }
        }
    }

    /// With disks still lacking, the service may rightly wait for the operator, who needs no flag.
    fn finish(&mut self) {
        tracing::info!("{:?}: the faults end", self.world.now);
        self.world.mend();
        let mended = self.world.now;
        self.world.run_for(SECOND);
        // A node's waits go by its own clock, which may run at half speed. So does its limit.
        let is_late = |world: &World, machine: &Machine| {
            let rate = machine.clock_rate.min(TICK).div_duration_f64(TICK);
            machine.is_stopping() && (world.now - mended).mul_f64(rate) >= 5 * SECOND
        };
        let have_stopped = |world: &World| !world.machines.iter().any(|it| it.is_stopping());
        self.world.run_until(WAIT_TIMEOUT, |world| {
            have_stopped(world) || world.machines.iter().any(|it| is_late(world, it))
        });
        assert!(
            have_stopped(&self.world),
            "a stop hangs\n{}",
            self.world.describe()
        );
        self.world.mend();
        let lacks_disks = !self.losses.is_empty() || self.latecomers.leave_too_few(&self.world);
        let world = &mut self.world;
        if lacks_disks {
            world.operator.kill_all();
            let before = world.banks.acknowledged();
            let flows = |world: &World| world.banks.acknowledged() > before + 10;
            if world.operator.is_unfinished() || !world.run_until(WAIT_TIMEOUT / 4, flows) {
                world.mend();
                world.run_for(5 * SECOND);
                let recovered = world.recover(|_| {});
                assert!(recovered.is_ok(), "{recovered:?}\n{}", world.describe());
            }
        }
        world.finish();
    }
}

#[test]
fn the_promises_hold_through_random_faults() {
    let tallies = for_seeds(0..120, run);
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
fn no_late_write_undoes_a_change_or_pays_twice() {
    let seeds = for_seeds(0..30, run_with_late_writes);
    let changes: usize = seeds.iter().map(|(changes, _)| changes).sum();
    println!("{} seeds: {changes} acknowledged changes", seeds.len());
    assert!(changes > 0);
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs the flag in .cargo/config.toml")]
fn late_writes_replay_exactly() {
    for_seeds(0..2, |seed| {
        assert_eq!(run_with_late_writes(seed), run_with_late_writes(seed))
    });
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs the flag in .cargo/config.toml")]
fn a_seed_replays_exactly() {
    for_seeds(0..6, |seed| assert_eq!(run(seed), run(seed)));
}
