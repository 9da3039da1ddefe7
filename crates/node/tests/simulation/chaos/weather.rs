//! Everyday trouble, one kind after another, in a service that would recover after a second's silence.
//! A leader can commit throughout, or be elected, so no keeper may ever be fenced.

use std::time::Duration;

use kedge_trust::Fingerprint;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::faults::Fault;
use crate::runner::for_seeds;
use crate::stories::unattended;
use crate::world::{Machine, SECOND, World};

type Trouble = fn(&mut Weather);

const TROUBLES: [(&str, Trouble); 7] = [
    ("an election", Weather::election),
    ("an election", Weather::election),
    ("a rolling restart", Weather::rolling_restart),
    ("keepers restart in turn", Weather::keepers_restart),
    ("links flap", Weather::flapping),
    ("keepers miss the leader in turn", Weather::deaf_keepers),
    ("disks are slow", Weather::slow_disks),
];

struct Weather {
    world: World,
    replicas: usize,
}

/// Returns how many troubles there were.
fn run(seed: u64, span: Duration) -> usize {
    let replicas = [3, 5, 7][seed as usize % 3];
    let world = unattended(seed, replicas);
    let (mut weather, mut troubles) = (Weather { world, replicas }, 0);
    while weather.world.now < span {
        let world = &mut weather.world;
        let (name, trouble) = TROUBLES.choose(&mut world.random).unwrap();
        tracing::info!("{:?}: {name}", world.now);
        // A quiet leader must give signs of life too.
        if world.random.random() {
            world.banks.wind_down();
        }
        trouble(&mut weather);
        weather.clear_up();
        troubles += 1;
    }
    // The same service does recover when it must.
    let mut world = weather.world;
    world.machines[..replicas]
        .iter_mut()
        .for_each(Machine::lose_power);
    world.expect("a successor opens", |world| world.successors() == 1);
    world.audit();
    troubles
}

impl Weather {
    fn clear_up(&mut self) {
        let world = &mut self.world;
        world.assert_no_recovery_began();
        world.mend();
        world.banks.resume();
        world.until_acknowledged(10);
        world.until_open(0..world.machines.len());
        world.assert_no_recovery_began();
    }

    fn wait_up_to(&mut self, millis: u64) {
        let span = Duration::from_millis(self.world.random.random_range(0..millis));
        self.world.run_for(span);
    }

    fn election(&mut self) {
        let world = &mut self.world;
        let Some(leader) = world.leader() else { return };
        let faults = [Fault::Kill, Fault::PowerLoss, Fault::Pause];
        match faults.get(world.random.random_range(0..5)) {
            Some(fault) => fault.strike(&mut world.machines[leader], &world.net, &mut world.random),
            None if world.random.random() => world.isolate(&[leader]),
            // It still reaches the keepers.
            None => {
                let others = world.keys(&Vec::from_iter(0..world.machines.len()));
                world.block(&others, &world.keys(&[leader]));
            }
        }
        self.wait_up_to(4000);
    }

    fn rolling_restart(&mut self) {
        for place in 0..self.world.machines.len() {
            self.world.machines[place].stop();
            (self.world).expect("it stops", |world| !world.machines[place].is_running());
            self.wait_up_to(1500);
            self.world.start([place]);
            self.world.until_open([place]);
        }
    }

    fn keepers_restart(&mut self) {
        for place in 0..self.world.keepers.len() {
            self.world.keepers[place].kill();
            self.wait_up_to(1500);
            self.world.keepers[place].start();
            (self.world).expect("it counts", |world| world.keeper_counts(place));
        }
    }

    /// Any links fail for a moment, with a payment between one such moment and the next.
    fn flapping(&mut self) {
        let mut nodes = self.world.keeper_keys(0..5);
        nodes.extend(self.world.machines.iter().map(|it| it.member.key));
        for _ in 0..5 {
            let world = &mut self.world;
            let mut some = || -> Vec<Fingerprint> {
                let count = world.random.random_range(1..=nodes.len());
                (nodes.iter().copied()).choose_multiple(&mut world.random, count)
            };
            let (from, to) = (some(), some());
            world.block(&from, &to);
            self.wait_up_to(400);
            self.clear_up();
        }
    }

    /// Each pair is cut off long enough to report, so the spares come to hold everyone's reports.
    fn deaf_keepers(&mut self) {
        let replicas = self.world.keys(&Vec::from_iter(0..self.replicas));
        for pair in [[0, 1], [2, 3], [4, 0]] {
            self.world.net.heal();
            self.world.block(&replicas, &self.world.keeper_keys(pair));
            self.world.run_for(SECOND);
            self.wait_up_to(1500);
        }
    }

    fn slow_disks(&mut self) {
        let odds = *[0.2, 0.5, 1.0].choose(&mut self.world.random).unwrap();
        self.slow_down(odds);
        self.wait_up_to(8000);
        self.slow_down(0.0);
    }

    fn slow_down(&mut self, odds: f64) {
        let world = &mut self.world;
        let keepers = world.keepers.iter_mut().map(|it| &mut it.disk_delay);
        for delay in keepers.chain(world.machines.iter_mut().map(|it| &mut it.disk_delay)) {
            let slow = Duration::from_millis(world.random.random_range(50..=250));
            *delay = slow * u32::from(world.random.random_bool(odds));
        }
    }
}

#[test]
fn everyday_trouble_starts_no_recovery() {
    let seeds = for_seeds(0..3, |seed| run(seed, 60 * SECOND));
    let troubles: usize = seeds.iter().sum();
    println!("{} minutes: {troubles} troubles", seeds.len());
}

#[test]
#[ignore = "slow"]
fn an_unbroken_hour_of_trouble_starts_no_recovery() {
    let troubles = for_seeds(2..3, |seed| run(seed, 3600 * SECOND));
    println!("{troubles:?} troubles");
}
