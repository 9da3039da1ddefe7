//! No one replica's clock decides what time a transaction records.

use std::time::Duration;

use kedge_trust::{Seqno, Time};

use super::SEEDS;
use crate::runner::for_seeds;
use crate::world::{SECOND, Shape, World};

const TEN_YEARS: i64 = 10 * 365 * 24 * 3600 * 1000;
const TOLERANCE: Duration = Duration::from_secs(3);

impl World {
    /// Lets payments flow for longer than the tolerance, so that a time that stood still would show.
    #[track_caller]
    fn pay_and_check_times(&mut self, place: usize) {
        let (first, began) = (self.banks.record.known_committed().next(), self.true_time());
        for _ in 0..2 {
            self.until_acknowledged(10);
            let paused = self.now;
            self.come_to_rest();
            self.run_for(2 * TOLERANCE - (self.now - paused).min(TOLERANCE));
            self.banks.resume();
        }
        let resumed = self.true_time();
        self.until_acknowledged(10);
        let times = self.times_from(place, first);
        let tolerance = TOLERANCE.as_millis() as u64;
        let is_near = |time: &Time, from: Time| {
            (from.millis() - tolerance..=self.true_time().millis() + tolerance)
                .contains(&time.millis())
        };
        assert!(
            times.iter().all(|time| is_near(time, began)),
            "from {began}: {times:?}"
        );
        assert!(
            is_near(times.last().unwrap(), resumed),
            "from {resumed}: {times:?}"
        );
    }

    /// The times of the payments from `first` on.
    fn times_from(&mut self, place: usize, first: Seqno) -> Vec<Time> {
        let ledger = self
            .read_ledger(place)
            .into_iter()
            .skip(first.index() as usize);
        let payments = ledger.filter(|transaction| transaction.payment().is_some());
        payments.map(|payment| payment.time.unwrap()).collect()
    }
}

/// The seed's low bit says whether the clock is ahead or behind.
fn error(seed: u64) -> i64 {
    [TEN_YEARS, -TEN_YEARS][seed as usize % 2]
}

#[test]
fn one_clock_that_is_ten_years_wrong_moves_no_recorded_time() {
    for_seeds(SEEDS, |seed| {
        let replicas = [3, 7][seed as usize / 2 % 2];
        let mut world = World::new(seed, Shape::of(replicas));
        let ranks = world.by_rank();
        for wrong in [ranks[0], ranks[1]] {
            world.machines[wrong].set_clock_error(error(seed));
            world.pay_and_check_times(wrong);
            world.machines[wrong].set_clock_error(0);
            world.run_for(SECOND);
        }
        world.finish();
    });
}

#[test]
fn a_wrong_clock_moves_no_time_across_a_power_cut_or_a_recovery() {
    for_seeds(0..12, |seed| {
        let (mut world, wrong) = (World::new(seed, Shape::of(3)), seed as usize / 2 % 3);
        world.machines[wrong].set_clock_error(error(seed));
        world.come_to_rest();
        world.cut_all_power();
        world.run_for(10 * SECOND);
        world.start(0..3);
        world.banks.resume();
        world.pay_and_check_times(wrong);
        world.recover(|_| {}).unwrap();
        world.mend();
        world.pay_and_check_times(wrong);
        world.finish();
    });
}

#[test]
fn two_replicas_of_three_keep_the_time_though_one_of_their_clocks_is_wrong() {
    for_seeds(SEEDS, |seed| {
        let mut world = World::new(seed, Shape::of(3));
        world.until_acknowledged(5);
        let ranks = world.by_rank();
        world.machines[ranks[1]].set_clock_error(error(seed));
        world.come_to_rest();
        world.machines[ranks[0]].lose_power();
        world.banks.resume();
        world.pay_and_check_times(ranks[1]);
        world.finish();
    });
}

/// The three wrong clocks are the leader's nearest, and so are most of the first majority that it hears.
#[test]
fn three_wrong_clocks_of_seven_move_no_time_when_the_lead_changes() {
    for_seeds(0..4, |seed| {
        let mut world = World::new(seed, Shape::of(7));
        world.until_acknowledged(5);
        let ranks = world.by_rank();
        let (near, far) = (world.keys(&ranks[..5]), world.keys(&ranks[5..]));
        world.net.set_apart(&near, &far, SECOND / 20);
        for wrong in &ranks[1..4] {
            world.machines[*wrong].set_clock_error(TEN_YEARS);
        }
        world.run_for(SECOND);
        world.machines[ranks[0]].lose_power();
        world.pay_and_check_times(ranks[4]);
        world.finish();
    });
}
