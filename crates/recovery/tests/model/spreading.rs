//! A disaster that is still spreading when the command begins.

use kedge_recovery::{Action, Event, Health, Machine, Plan};
use kedge_store::ReplicaId;

use crate::world::{KEYS, member};

#[test]
fn a_machine_that_goes_dark_in_mid_command_is_looked_for_again_and_then_waited_for() {
    for is_dry_run in [true, false] {
        let plan = Plan::new(KEYS[0].1.clone(), (0..3).map(member).collect(), 1);
        let mut machine = Machine::new(plan, is_dry_run);
        let mut attempts = Vec::new();
        for health in [Health::Live, Health::Quiet].repeat(4) {
            machine.handle(Event::Health(ReplicaId::of(&member(0).key), health));
            while let Some(action) = machine.poll() {
                match action {
                    Action::Begin { setbacks } => attempts.push(setbacks),
                    Action::End(_) => panic!("a machine that is only slow must be heard"),
                    _ => {}
                }
            }
        }
        assert_eq!(attempts, [0, 1, 2]);
    }
}
