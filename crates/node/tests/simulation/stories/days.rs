//! A business date closes once, whatever strikes as it ends.

use std::time::Duration;

use kedge_books::{Change, DayRule, Detail};
use rand::Rng;

use super::busy;
use crate::runner::for_seeds;
use crate::world::{SECOND, World};

impl World {
    /// Has the date end in a few seconds, and runs on to within a few round trips of that.
    fn approach_the_days_end(&mut self) {
        let end = self.true_time().millis() / 1000 + 3;
        let rule = DayRule {
            minute: (end / 60 % 1440) as u16,
            zone: "a zone that is some seconds behind".into(),
            posix: format!("<ZZZ>0:00:{:02}", end % 60),
        };
        self.change(&[0, 1, 2], vec![Change::DayEnds(rule)]);
        let strike = 1000 * end + self.random.random_range(0..40) - 20;
        self.run_for(Duration::from_millis(strike - self.true_time().millis()));
    }

    fn closings(&mut self) -> usize {
        let ledger = self.read_ledger(0).into_iter();
        (ledger.filter(|it| matches!(it.detail, Detail::DayClosed(_)))).count()
    }
}

#[test]
fn a_date_closes_once_through_an_election_a_power_cut_or_a_recovery() {
    for_seeds(0..18, |seed| {
        let mut world = busy(seed, 3);
        let leader = world.by_rank()[0];
        world.approach_the_days_end();
        match seed % 3 {
            0 => world.machines[leader].lose_power(),
            1 => world.cut_all_power(),
            _ => _ = world.recover(|_| {}).unwrap(),
        }
        world.run_for(SECOND);
        world.finish();
        assert_eq!(world.closings(), 1);
    });
}

#[test]
fn an_idle_ledger_closes_its_date() {
    for_seeds(0..2, |seed| {
        let mut world = busy(seed, 3);
        world.come_to_rest();
        world.approach_the_days_end();
        world.run_for(SECOND / 4);
        assert_eq!(world.closings(), 1);
        world.finish();
    });
}
