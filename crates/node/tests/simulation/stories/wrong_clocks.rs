//! However many clocks are wrong, signed payments go on, and so does the time by which orders and holds end.

use kedge_trust::Time;
use kedge_wire::{LedgerTime, suits};

use crate::runner::for_seeds;
use crate::world::{SECOND, Shape, World};

const DAY: i64 = 24 * 3_600_000;

fn signing(seed: u64) -> World {
    let shape = Shape {
        keepers: 3,
        all_sign: true,
        ..Shape::of(3)
    };
    let mut world = World::new(seed, shape);
    world.until_acknowledged(20);
    world
}

impl World {
    fn set_clocks(&mut self, of_replicas: i64, of_keepers: i64) {
        (self.machines.iter()).for_each(|it| it.set_clock_error(of_replicas));
        (self.keepers.iter()).for_each(|it| it.set_clock_error(of_keepers));
    }

    /// What most keepers tell a bank.
    fn confirmed_time(&self) -> LedgerTime {
        let said = (self.keepers.iter()).filter_map(|it| it.status()?.ledger_time);
        LedgerTime::by_most(self.keepers.len(), &Vec::from_iter(said)).unwrap()
    }

    /// Pays for four seconds, and checks that the time runs, and that a bank can learn how to date its orders.
    fn pay_by_a_time_that_runs(&mut self) {
        self.until_acknowledged(20);
        let before = self.confirmed_time().time;
        self.run_for(4 * SECOND);
        self.until_acknowledged(20);
        let confirmed = self.confirmed_time();
        assert!(
            confirmed.time.millis() >= before.millis() + 1500,
            "{before} {confirmed:?}"
        );
        let told = self
            .status(self.leader().unwrap())
            .ledger_time
            .unwrap()
            .time;
        let date = confirmed.for_orders(told, self.true_time());
        assert!(
            date.may_date(true) && suits(told, date.time),
            "{told} {date:?}"
        );
    }
}

#[test]
fn signed_payments_and_the_time_go_on_under_any_clocks_and_after_those_are_set_right() {
    for_seeds(1..9, |seed| {
        let mut world = signing(seed);
        let error = |digit: u64| [0, DAY, -DAY][digit as usize % 3];
        world.set_clocks(error(seed), error(seed / 3));
        world.run_for(SECOND);
        world.pay_by_a_time_that_runs();
        world.cut_power_everywhere();
        world.start(0..3);
        world.pay_by_a_time_that_runs();
        world.set_clocks(0, 0);
        world.pay_by_a_time_that_runs();
        world.finish();
    });
}

#[test]
fn a_quiet_ledger_that_is_ahead_records_its_time_so_that_an_order_dies_whoever_leads() {
    for_seeds(0..1, |seed| {
        let mut world = signing(seed);
        world.set_clocks(DAY, DAY);
        world.run_for(SECOND);
        world.until_acknowledged(20);
        world.come_to_rest();
        world.set_clocks(0, 0);
        let later = Time::from_millis(world.confirmed_time().time.millis() + 25_000);
        assert!(world.run_until(70 * SECOND, |it| it.confirmed_time().time >= later));
    });
}

#[test]
fn a_leader_raises_an_alarm_while_the_replicas_clocks_are_behind_the_keepers() {
    for_seeds(0..1, |seed| {
        let mut world = signing(seed);
        let has_alarm = |world: &World| {
            let alarms = world.status(world.leader().unwrap()).alarms;
            (alarms.iter()).any(|it| it.contains("far behind most keepers'"))
        };
        assert!(!has_alarm(&world));
        world.set_clocks(0, 12 * 60_000);
        world.expect("the alarm is raised", has_alarm);
        world.set_clocks(0, 0);
        world.expect("it ends", |it| !has_alarm(it));
    });
}
