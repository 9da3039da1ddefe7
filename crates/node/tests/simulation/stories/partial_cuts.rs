//! Faults that stay in place, and leave a majority that could serve.

use super::busy;
use super::keepers::under_load;
use super::sites::{SITES, four_sites};
use crate::runner::for_seeds;
use crate::world::{SECOND, Shape, World};

impl World {
    fn cut(&self, side: &[usize], other: &[usize]) {
        let (side, other) = (self.keys(side), self.keys(other));
        self.block(&side, &other);
        self.block(&other, &side);
    }
}

#[test]
fn a_leader_without_a_majority_frees_the_follower_that_the_others_need() {
    for_seeds(0..4, |seed| {
        let mut world = busy(seed, 7);
        let ranks = world.by_rank();
        world.machines[ranks[2]].lose_power();
        world.cut(&ranks[..2], &ranks[4..]);
        world.run_for(SECOND);
        world.until_acknowledged(10);
        world.finish();
    });
}

#[test]
fn a_leader_whose_majority_rests_on_a_hung_disk_hands_over() {
    for_seeds(0..4, |seed| {
        let mut world = busy(seed, 5);
        let ranks = world.by_rank();
        world.machines[ranks[1]].disk_delay = 3600 * SECOND;
        world.cut(&ranks[..1], &ranks[3..]);
        world.run_for(SECOND);
        world.until_acknowledged(10);
    });
}

#[test]
fn a_leader_that_reaches_too_few_keepers_hands_over_to_one_that_reaches_enough() {
    for_seeds(0..4, |seed| {
        let mut world = four_sites(seed);
        // The leader keeps every replica, and its whole site loses two keepers.
        let leader = world.by_rank()[0];
        let (_, site) = (SITES.into_iter())
            .find(|(_, site)| site.contains(&leader))
            .unwrap();
        let (own, lost) = (world.keys(&Vec::from_iter(site)), world.keeper_keys(0..2));
        world.block(&own, &lost);
        world.block(&lost, &own);
        world.run_for(SECOND);
        world.until_acknowledged(10);
        world.finish();
    });
}

#[test]
fn a_leader_whose_whole_site_takes_no_calls_hands_over_to_another_site() {
    for_seeds(0..4, |seed| {
        let mut world = four_sites(seed);
        world.banks.wind_down();
        world.run_for(10 * SECOND);
        let leader = world.by_rank()[0];
        let is_inside = |place: &usize| {
            (SITES.iter()).any(|(_, site)| site.contains(place) && site.contains(&leader))
        };
        let (inside, outside): (Vec<_>, Vec<_>) = (0..9).partition(is_inside);
        for to in world.keys(&inside) {
            let callers = world.keys(&outside);
            world
                .net
                .bar_calls(callers.into_iter().map(|from| (from, to)));
        }
        world.banks.targets = outside;
        world.banks.resume();
        world.until_acknowledged(10);
        world.finish();
    });
}

#[test]
fn a_recovery_gets_past_a_replica_that_only_the_operator_reaches() {
    for_seeds(0..10, |seed| {
        let (alone, is_cut_later) = (seed as usize % 5, seed >= 5);
        let mut world = under_load(seed, Shape::of(5));
        let plan = world.operator.plan();
        let run = world.operator.begin(plan, None);
        if is_cut_later {
            world.expect("the fence is sent", |it| it.operator.has_fenced(run));
        }
        let others = Vec::from_iter((0..5).filter(|place| *place != alone));
        world.cut(&[alone], &others);
        world.expect("the command ends", |it| it.operator.result(run).is_some());
        let result = world.operator.result(run).unwrap();
        assert!(result.is_ok(), "{result:?}");
        world.until_acknowledged(10);
        world.net.heal();
        world.finish();
    });
}
