//! Whatever has happened, payments resume while the faults stay, so long as a sound core is left.
//!
//! The [`history`] comes first, and the service is brought back after each part of it. Then a core is
//! picked for which a recovery is promised: three listed nodes, and a majority of the keepers that keeps
//! running, or one more. The core reaches itself. Everything else may be [`ruin`]ed for good, and no
//! operator acts any more.

mod history;
mod ruin;

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::KeptChaos;
use crate::runner::for_seeds;
use crate::world::{Machine, Node, SECOND, World};

/// The keepers may wait 64 s after many recoveries, and 15 s each for a leader that has too few of them,
/// for replicas that may reopen, and for a fourth keeper.
const BOUND: Duration = Duration::from_secs(120);

/// What befalls the core itself, as the rest is ruined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Act {
    Nothing,
    /// Its nodes crash, and some lose their disks.
    Crash,
    /// The other replicas fail, and its own are then restarted cleanly.
    CleanRestart,
    /// It has a keeper to spare, and all of it loses power.
    PowerCut,
    /// Operators begin a recovery, and withdraw it on a majority of the keepers.
    Withdrawal,
}

/// Places among the world's machines and keepers.
#[derive(Debug, Default)]
struct Side {
    nodes: Vec<usize>,
    keepers: Vec<usize>,
}

struct Progress {
    kept: KeptChaos,
    core: Side,
    rest: Side,
    voters: Vec<usize>,
}

/// Returns for how long payments stopped at the end.
fn run(seed: u64) -> Duration {
    let mut progress = Progress {
        kept: KeptChaos::with_spares(seed, false),
        core: Side::default(),
        rest: Side::default(),
        voters: Vec::new(),
    };
    progress.live_through_a_history();
    let acts = {
        use Act::*;
        [
            Nothing,
            Nothing,
            Nothing,
            Crash,
            CleanRestart,
            PowerCut,
            Withdrawal,
        ]
    };
    let act = *acts.choose(&mut progress.world().random).unwrap();
    progress.pick_core(act);
    progress.play(act);
    let world = progress.world();
    tracing::info!("{:?}: all stays as it is", world.now);
    let began = world.now;
    world.run_for(SECOND / 2);
    world.until_paying();
    let gap = world.now - began;
    // The service may have limped on for a while, and only then stop.
    world.banks.wind_down();
    world.run_for(2 * SECOND);
    world.until_paying();
    gap
}

impl World {
    #[track_caller]
    fn until_paying(&mut self) {
        self.banks.resume();
        let wanted = self.banks.acknowledged() + 10;
        let flows = self.run_until(BOUND, |it| it.banks.acknowledged() >= wanted);
        assert!(flows, "payments do not resume\n{}", self.describe());
    }

    fn pass_up_to(&mut self, spans: &[u64]) {
        let longest = *spans.choose(&mut self.random).unwrap();
        let span = Duration::from_millis(self.random.random_range(0..longest));
        self.run_for(span);
    }

    /// Stops them cleanly, and waits until they have.
    fn stop_all_of(&mut self, side: &Side) {
        (side.nodes.iter()).for_each(|it| self.machines[*it].stop());
        (side.keepers.iter()).for_each(|it| self.keepers[*it].stop());
        self.expect("they stop", |world| {
            !(side.nodes.iter()).any(|it| world.machines[*it].is_running())
                && !(side.keepers.iter()).any(|it| world.keepers[*it].is_running())
        });
    }
}

fn crash(machine: &mut Machine<impl Node>) {
    machine.lose_power();
    machine.start();
}

impl Progress {
    fn world(&mut self) -> &mut World {
        &mut self.kept.chaos.world
    }

    fn pick_core(&mut self, act: Act) {
        let world = &mut self.kept.chaos.world;
        let everyone = Vec::from_iter(0..world.machines.len());
        let (mut keepers, listing) = (world.until_listed(&everyone), world.directory(&everyone));
        world.expect("the keepers count", |world| {
            keepers.iter().all(|it| world.keeper_counts(*it))
        });
        let among = |members: &[_]| {
            let is_listed = |place: &usize| members.contains(&world.machines[*place].member);
            Vec::from_iter(everyone.iter().copied().filter(is_listed))
        };
        let (replicas, spares) = (among(&listing.replicas), among(&listing.spares));
        let mut nodes = [&replicas[..], &spares].concat();
        world.until_open(nodes.clone());
        nodes.shuffle(&mut world.random);
        keepers.shuffle(&mut world.random);
        if act == Act::CleanRestart {
            nodes.sort_by_key(|it| !replicas.contains(it));
            nodes[replicas.len() / 2 + 1..].reverse();
        } else if world.random.random() {
            nodes.sort_by_key(|it| replicas.contains(it));
        }
        let needed = keepers.len() / 2 + 1 + usize::from(act == Act::PowerCut);
        self.rest.keepers = keepers.split_off(needed);
        nodes.truncate(3);
        self.rest.nodes = everyone;
        self.rest.nodes.retain(|it| !nodes.contains(it));
        (self.core, self.voters) = (Side { nodes, keepers }, replicas);
        tracing::info!("{:?}: {act:?}, and the core is {:?}", world.now, self.core);
    }

    fn play(&mut self, act: Act) {
        self.stop_a_few(act);
        match act {
            Act::Withdrawal => self.withdraw_a_recovery(),
            Act::CleanRestart => self.restart_what_is_left(),
            _ => {}
        }
        self.ruin_the_rest();
        let Self { kept, core, .. } = self;
        let world = &mut kept.chaos.world;
        if matches!(act, Act::Crash | Act::PowerCut) {
            for place in &core.nodes {
                if world.random.random_ratio(1, 4) {
                    world.machines[*place].empty_disk();
                }
                crash(&mut world.machines[*place]);
            }
        }
        if act == Act::PowerCut {
            (core.keepers.iter()).for_each(|it| crash(&mut world.keepers[*it]));
        }
    }

    /// Clean stops that leave the service running. Before a power cut, the core's keepers may be among them.
    fn stop_a_few(&mut self, act: Act) {
        let Self {
            kept,
            core,
            rest,
            voters,
        } = self;
        let world = &mut kept.chaos.world;
        let mut stopped = Side::default();
        let mut may_lose = usize::from(voters.len() > 2);
        for place in rest.nodes.iter().filter(|_| act != Act::Withdrawal) {
            let needs = usize::from(voters.contains(place));
            if needs <= may_lose && world.random.random_ratio(1, 4) {
                stopped.nodes.push(*place);
                may_lose -= needs;
            }
        }
        let listed = core.keepers.len() + rest.keepers.len();
        let (patched, most) = match act {
            Act::PowerCut => (&core.keepers, (listed - 1) / 2),
            Act::Withdrawal => (&rest.keepers, 0),
            _ => (&rest.keepers, rest.keepers.len()),
        };
        let count = world.random.random_range(0..=most);
        stopped.keepers = patched[..count].to_vec();
        tracing::info!("{:?}: {stopped:?} are stopped cleanly", world.now);
        world.stop_all_of(&stopped);
        // Until the leader has missed a replica, its stop may be the first of the whole service's.
        if stopped.nodes.iter().any(|it| voters.contains(it)) {
            world.run_for(2 * SECOND);
        }
        world.until_paying();
    }

    fn restart_what_is_left(&mut self) {
        let world = &mut self.kept.chaos.world;
        let lost = self.voters.iter().filter(|it| self.rest.nodes.contains(it));
        lost.for_each(|it| world.machines[*it].lose_power());
        world.pass_up_to(&[20, 2500]);
        let mut nodes = self.core.nodes.clone();
        nodes.truncate(world.random.random_range(1..=3));
        let keepers = Vec::new();
        world.stop_all_of(&Side { nodes, keepers });
        world.pass_up_to(&[20, 2500]);
        world.start(self.core.nodes.clone());
    }
}

#[test]
fn payments_resume_while_a_sound_core_is_left() {
    let mut gaps = for_seeds(0..6, run);
    gaps.sort();
    let [median, most] = [gaps.len() / 2, gaps.len() - 1].map(|at| gaps[at]);
    println!(
        "{} seeds: gaps of {median:?}, and {most:?} at most",
        gaps.len()
    );
}
