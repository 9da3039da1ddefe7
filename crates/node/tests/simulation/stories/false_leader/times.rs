//! The time leaps no further than most keepers' clocks allow, whether the leader lies or is misled.

use super::*;

const FIVE: [usize; 5] = [0, 1, 2, 3, 4];

impl World {
    /// Pays, and says by how many milliseconds the ledger is then ahead of the true time.
    fn lead_of_the_ledger(&mut self) -> i64 {
        self.banks.resume();
        self.until_acknowledged(20);
        let last = self.read_ledger(0).pop().unwrap().time.unwrap();
        last.millis() as i64 - self.true_time().millis() as i64
    }

    fn has_not_leapt(&mut self) -> bool {
        self.lead_of_the_ledger() <= LONGEST_LEAP as i64 + 1000
    }
}

#[test]
fn one_fast_keeper_takes_no_leap_from_an_intruder_and_a_recovery_has_none() {
    holds_only_with(LeapsNeedAMajority, |seed| {
        let (mut world, mut intruder) = Intruder::breaks_into(kept(seed, 5, 0));
        world.keepers[0].set_clock_error(YEAR as i64);
        world.run_for(SECOND);
        intruder.books(&mut world, &FIVE, pay(id("sound"), 1));
        let mut leaper = intruder.clone();
        leaper.time = Time::from_millis(leaper.time.millis() + YEAR / 2);
        let blocks = leaper.makes(&[&[pay(id("far"), 1)]]);
        !intruder.gets_in(&mut world, &FIVE, &blocks)
            && world.throws_him_out()
            && world.has_not_leapt()
    });
}

#[test]
fn one_fast_keeper_and_two_that_are_down_let_no_fast_leader_leap() {
    holds_only_with(LeapsWait, |seed| {
        let mut world = kept(seed, 5, 0);
        world.keepers[0].set_clock_error(YEAR as i64);
        world.keepers[3..].iter_mut().for_each(Machine::lose_power);
        world.machines.iter_mut().for_each(Machine::kill);
        (world.machines.iter()).for_each(|it| it.set_clock_error(YEAR as i64));
        world.start(ALL);
        world.has_not_leapt()
    });
}

#[test]
fn restarts_of_the_keepers_give_fast_replicas_no_new_room() {
    for_seeds(0..4, |seed| {
        let mut world = kept(seed, 3, 0);
        (world.machines.iter()).for_each(|it| it.set_clock_error(YEAR as i64));
        for round in 0..3 {
            assert!(world.has_not_leapt(), "in round {round}");
            for keepers in ALL.chunks([1, 3][seed as usize % 2]) {
                keepers.iter().for_each(|it| world.keepers[*it].kill());
                keepers.iter().for_each(|it| world.keepers[*it].start());
                world.expect("they count", |world| {
                    ALL.iter().all(|it| world.keeper_counts(*it))
                });
            }
        }
        assert!(world.has_not_leapt());
    });
}

#[test]
fn one_slow_keeper_of_five_holds_the_time_back_for_none_that_die() {
    for_seeds(0..4, |seed| {
        let mut world = kept(seed, 5, 0);
        world.come_to_rest();
        // An hour goes by for every clock but one.
        (world.keepers[1..].iter()).for_each(|it| it.set_clock_error(3_600_000));
        world.run_for(SECOND);
        let dead = &mut world.keepers[3 + seed as usize % 2..];
        dead.iter_mut().for_each(Machine::lose_power);
        world.run_for(2 * SECOND);
        (world.machines.iter()).for_each(|it| it.set_clock_error(3_600_000));
        world.run_for(SECOND);
        assert!((world.lead_of_the_ledger() - 3_600_000).abs() < 3000);
    });
}
