//! A disaster that is still spreading when the command begins.

use std::collections::VecDeque;

use kedge_protocol::{Call, RecoveryStep, Refusal};
use kedge_recovery::{Action, Ending, Event, Health, Machine, Plan};
use kedge_store::ReplicaId;
use kedge_trust::Code;

use crate::slow_searches::{last_resort, sound_answer};
use crate::world::{KEYS, World, log, member, place_of};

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

#[test]
fn receipts_are_not_blamed_while_disks_that_answered_are_silent() {
    let mut world = World::of(&["a", "abc", "abc"].map(|it| Some(log(1, it, 1))), &[]);
    let mut plan = last_resort();
    plan.choices.receipts.push(Default::default());
    let (mut machine, mut has_lost_power) = (Machine::new(plan, true), false);
    let (mut prompt, mut timers) = (VecDeque::new(), VecDeque::new());
    let ending = loop {
        match machine.poll() {
            Some(Action::Call(ticket, to, call)) => {
                let at = place_of(&to.key);
                let rehearses = matches!(&*call, Call::Recovery(_, step) if matches!(**step, RecoveryStep::Rehearse(_)));
                let reply = match (has_lost_power, at, rehearses) {
                    (false, _, true) => {
                        has_lost_power = true;
                        prompt.push_back(Event::Health(ticket.node, Health::Quiet));
                        continue;
                    }
                    (true, 1..3, _) => Err(Refusal::new(Code::Unreachable, "refused")),
                    (true, _, true) => Err(Refusal::new(Code::ReceiptNotInLedger, "beyond")),
                    (_, _, false) => sound_answer(&mut world, at, &call),
                };
                prompt.push_back(Event::Health(ticket.node, Health::Live));
                prompt.push_back(Event::Reply(ticket, reply));
            }
            Some(Action::Begin { .. }) => timers.clear(),
            Some(Action::Start(timer)) => timers.push_back(Event::Elapsed(timer)),
            Some(Action::End(ending)) => break ending,
            Some(_) => {}
            None => {
                let next = prompt.pop_front().or_else(|| timers.pop_front());
                machine.handle(next.expect("the machine waits for something"));
            }
        }
    };
    let Ending::Refused(refused) = ending else {
        panic!("a history that lacks a receipt was planned");
    };
    assert!(refused.refusal.is(Code::TooFewReplicas), "{refused}");
}
