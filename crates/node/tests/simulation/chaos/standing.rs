//! Faults that stay in place. Payments must flow all the same, while a majority of the replicas keeps
//! running, and can reach each other and the keepers.
//!
//! Each round picks such a set, often without the leader. Its disks may be slow. Every other machine,
//! and every link of one, may suffer anything.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::runner::for_seeds;
use crate::stories::four_sites;
use crate::world::{SECOND, Shape, TICK, World};

/// Longer than any node waits before it takes a leader or a disk for useless.
const SETTLING: Duration = Duration::from_secs(12);
const HUNG: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Down,
    Restarted,
    Paused,
    HungDisk,
    SlowDisk,
    /// Nobody can call it, not even the banks.
    BlockedPort,
    CannotCallOut,
    /// From some of the others, both ways.
    Cut,
    Deaf,
    Mute,
}

const FAULTS: [Fault; 12] = {
    use Fault::*;
    [
        Down,
        Restarted,
        Paused,
        HungDisk,
        SlowDisk,
        BlockedPort,
        CannotCallOut,
        Cut,
        Cut,
        Cut,
        Deaf,
        Mute,
    ]
};

struct Standing {
    world: World,
    random: StdRng,
    replicas: usize,
}

fn run(seed: u64) -> u64 {
    let mut random = StdRng::seed_from_u64(seed);
    let has_sites = random.random_ratio(1, 4);
    let replicas = if has_sites {
        7
    } else {
        *[3, 5, 7, 7].choose(&mut random).unwrap()
    };
    let world = match has_sites {
        true => four_sites(random.random()),
        false => World::new(random.random(), Shape::of(replicas)),
    };
    let mut standing = Standing {
        world,
        random,
        replicas,
    };
    standing.strike();
    let world = &mut standing.world;
    world.run_for(SECOND);
    world.until_acknowledged(10);
    // The service may have limped on for a while, and only then stop.
    world.banks.wind_down();
    world.run_for(SETTLING);
    world.banks.resume();
    world.until_acknowledged(10);

    for machine in &mut world.machines {
        if std::mem::take(&mut machine.disk_delay) == HUNG {
            machine.lose_power();
        }
    }
    world.finish();
    world.net.trace()
}

impl Standing {
    /// The fewest machines for which payments are promised, and those that are left.
    fn divide(&mut self) -> (Vec<usize>, Vec<usize>) {
        let mut others = Vec::from_iter(0..self.world.machines.len());
        others.shuffle(&mut self.random);
        let leader = self
            .world
            .leader()
            .filter(|_| self.random.random_ratio(3, 4));
        others.sort_by_key(|place| Some(*place) != leader);
        let suffice = |places: &[usize]| {
            places
                .iter()
                .filter(|place| **place < self.replicas)
                .count()
                > self.replicas / 2
        };
        let mut sound = others.clone();
        for place in others.clone() {
            let without = Vec::from_iter(sound.iter().copied().filter(|other| *other != place));
            if suffice(&without) {
                sound = without;
            }
        }
        others.retain(|place| !sound.contains(place));
        (sound, others)
    }

    fn strike(&mut self) {
        self.world.until_acknowledged(10);
        let (sound, others) = self.divide();
        tracing::info!("{sound:?} stay sound, and {:?} leads", self.world.leader());
        let mut faults = Vec::new();
        for &place in &others {
            let count = *[0, 1, 1, 1, 2].choose(&mut self.random).unwrap();
            faults.extend(
                FAULTS
                    .choose_multiple(&mut self.random, count)
                    .map(|it| (*it, place)),
            );
        }
        let odds = *[0.0, 0.0, 0.0, 0.3, 1.0].choose(&mut self.random).unwrap();
        let slow = sound.iter().filter(|_| self.random.random_bool(odds));
        faults.extend(slow.map(|place| (Fault::SlowDisk, *place)));
        faults.shuffle(&mut self.random);
        self.world.banks.targets = (0..self.world.machines.len()).collect();
        for (fault, place) in faults {
            self.strike_machine(fault, place);
            let longest = *[1, 1, 50, 500].choose(&mut self.random).unwrap();
            self.world
                .run_for(TICK * self.random.random_range(0..longest));
        }
    }

    fn strike_machine(&mut self, fault: Fault, place: usize) {
        let (world, random) = (&mut self.world, &mut self.random);
        let own = world.keys(&[place]);
        let nodes = world.machines.iter().map(|it| &it.member);
        let nodes = nodes.chain(world.keepers.iter().map(|it| &it.member));
        let others = Vec::from_iter(nodes.filter(|it| it.key != own[0]));
        let count = random.random_range(1..=others.len());
        let some = Vec::from_iter(others.choose_multiple(random, count).copied());
        let names = Vec::from_iter(some.iter().map(|it| &it.name));
        tracing::info!("{:?}: r{place}: {fault:?} {names:?}", world.now);
        let [some, rest] = [some, others].map(|all| Vec::from_iter(all.iter().map(|it| it.key)));
        let machine = &mut world.machines[place];
        match fault {
            Fault::Down => machine.lose_power(),
            Fault::Restarted => {
                machine.kill();
                machine.start();
            }
            Fault::Paused => machine.pause(),
            Fault::HungDisk => machine.disk_delay = HUNG,
            Fault::SlowDisk => {
                let delay = Duration::from_millis(random.random_range(50..=250));
                machine.disk_delay = machine.disk_delay.max(delay);
            }
            Fault::BlockedPort => {
                world.net.bar_calls(rest.iter().map(|from| (*from, own[0])));
                world.banks.targets.retain(|other| *other != place);
            }
            Fault::CannotCallOut => world.net.bar_calls(rest.iter().map(|to| (own[0], *to))),
            Fault::Cut => {
                world.block(&own, &some);
                world.block(&some, &own);
            }
            Fault::Deaf => world.block(&some, &own),
            Fault::Mute => world.block(&own, &some),
        }
    }
}

#[test]
fn payments_flow_beside_faults_that_stay() {
    for_seeds(0..60, run);
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs the flag in .cargo/config.toml")]
fn standing_faults_replay_exactly() {
    for_seeds(0..2, |seed| assert_eq!(run(seed), run(seed)));
}
