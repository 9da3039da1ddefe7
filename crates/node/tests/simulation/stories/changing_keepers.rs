//! The leader recovers the service to go on with other keepers. `recover_after` is off.

use kedge_books::Change;
use rand::Rng;

use super::keepers::{kept, under_load};
use crate::runner::for_seeds;
use crate::world::{Machine, SECOND, Shape, TICK, World};

const REPLICAS: [usize; 3] = [0, 1, 2];

impl World {
    /// Stops anywhere between the fence and the successor's first payments.
    fn until_in_mid_change(&mut self) {
        self.until_first_fence();
        let ticks = self.random.random_range(0..60);
        self.run_for(TICK * ticks);
    }

    /// The longest time without an acknowledgement, from the fence on.
    fn longest_gap(&mut self) -> std::time::Duration {
        self.until_first_fence();
        let (end, mut last, mut longest) = (self.now + 3 * SECOND, self.now, Default::default());
        while self.now < end {
            let before = self.banks.acknowledged();
            self.step();
            longest = (self.now - last).max(longest);
            if self.banks.acknowledged() > before {
                last = self.now;
            }
        }
        longest
    }
}

#[test]
fn payments_pause_for_under_a_second_although_two_keepers_are_dark() {
    for_seeds(0..4, |seed| {
        let mut world = kept(seed, 5, 1);
        for dead in 0..2 {
            world.net.darken(world.keepers[dead].member.key);
            world.keepers[dead].lose_power();
        }
        match seed % 2 {
            0 => world.replace_keeper(0, 5),
            _ => {
                world.keepers_may_change = true;
                let addition = Change::AddKeeper(world.keepers[5].member.clone());
                world.change(&REPLICAS, vec![addition]);
            }
        }
        let gap = world.longest_gap();
        assert!(gap < SECOND, "{gap:?}\n{}", world.describe());
        assert!(world.until_listed(&REPLICAS).contains(&5));
        world.audit();
    });
}

#[test]
fn all_keepers_are_replaced_by_one_request() {
    for_seeds(0..2, |seed| {
        let mut world = kept(seed, 3, 3);
        world.keepers_may_change = true;
        let members = world.keepers.iter().map(|it| it.member.clone());
        let joining = members.clone().skip(3).map(Change::AddKeeper);
        let leaving = (members.take(3)).map(|it| Change::RemoveKeeper { name: it.name });
        let changes = joining.chain(leaving).collect();
        world.change(&REPLICAS, changes);
        assert_eq!(world.until_listed(&REPLICAS), [3, 4, 5]);
        world.keepers[..3].iter_mut().for_each(Machine::shelve);
        world.until_acknowledged(10);
        world.audit();
    });
}

#[test]
fn a_change_that_is_interrupted_anywhere_is_finished_with_nobody_acting() {
    for_seeds(0..12, |seed| {
        let mut world = kept(seed, 3, 1);
        let runner = world.leader().unwrap();
        world.replace_keeper(0, 3);
        world.until_in_mid_change();
        match seed % 4 {
            0 => world.machines[runner].lose_power(),
            1 => world.cut_all_power(),
            2 => world.keepers.iter_mut().for_each(Machine::lose_power),
            _ => world.keepers[3].empty_disk(),
        }
        world.run_for(SECOND);
        world.mend();
        world.until_acknowledged(20);
        assert_eq!(world.until_listed(&REPLICAS), [1, 2, 3]);
        world.audit();
    });
}

#[test]
fn two_replicas_finish_a_change_in_which_the_third_dies() {
    for_seeds(0..6, |seed| {
        let mut world = kept(seed, 3, 1);
        world.replace_keeper(0, 3);
        world.until_in_mid_change();
        world.machines[seed as usize % 3].lose_power();
        world.run_for(SECOND);
        world.until_acknowledged(20);
        world.audit();
    });
}

#[test]
fn two_replicas_finish_a_change_in_which_the_disk_of_the_third_hangs() {
    for_seeds(0..6, |seed| {
        let mut world = kept(seed, 3, 1);
        world.replace_keeper(0, 3);
        world.until_in_mid_change();
        world.machines[seed as usize % 3].disk_delay = 600 * SECOND;
        world.run_for(SECOND);
        world.until_acknowledged(20);
    });
}

#[test]
fn a_change_waits_for_a_replica_whose_disk_is_slow_and_payments_do_not() {
    for_seeds(0..2, |seed| {
        let shape = Shape {
            keepers: 3,
            unlisted_keepers: 1,
            ..Shape::of([3, 5][seed as usize % 2])
        };
        let mut world = under_load(seed, shape);
        let slow = (world.leader().unwrap() + 1) % 3;
        world.machines[slow].disk_delay = SECOND / 2;
        world.replace_keeper(0, 3);
        world.expect("the leader says why it waits", |world| {
            assert_eq!(world.fenced_keepers(), 0);
            let alarms = world.leader().map(|it| world.status(it).alarms);
            (alarms.iter().flatten()).any(|it| it.contains("disks are slow"))
        });
        world.until_acknowledged(10);
        world.machines[slow].disk_delay = Default::default();
        assert_eq!(world.until_listed(&REPLICAS), [1, 2, 3]);
    });
}

#[test]
fn a_change_that_is_taken_back_just_as_it_begins_stops_nothing() {
    for_seeds(0..8, |seed| {
        let mut world = kept(seed, 3, 1);
        let newcomer = world.keepers[3].member.clone();
        world.keepers_may_change = true;
        world.change(&REPLICAS, vec![Change::AddKeeper(newcomer.clone())]);
        let leader = world.leader().unwrap();
        // Its look at the keepers' disks is the leader's last step before the fence.
        world.keepers[0].disk_delay = SECOND / 10;
        world.expect("the newcomer has woken", |it| {
            let said = it.keepers[3].status().and_then(|it| it.message);
            said.is_some_and(|it| it.contains("does not name this one yet"))
        });
        world.run_for(SECOND / 10 * seed as u32);
        let name = newcomer.name;
        world.change(&[leader], vec![Change::RemoveKeeper { name }]);
        world.run_for(2 * SECOND);
        world.until_acknowledged(20);
        assert_eq!(world.until_listed(&REPLICAS), [0, 1, 2]);
    });
}

#[test]
fn the_replicas_are_destroyed_in_the_middle_of_a_change() {
    for_seeds(0..12, |seed| {
        let mut world = kept(seed, 3, 1);
        world.replace_keeper(0, 3);
        match seed % 3 {
            0 => world.pass_a_moment(),
            _ => world.until_in_mid_change(),
        }
        world.wipe_all();
        world.run_for(SECOND);
        world.recover_and_pay();
        world.audit();
    });
}
