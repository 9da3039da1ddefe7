//! A machine that reads the archive more slowly than any timer allows, or falls silent afterwards.

use std::collections::VecDeque;

use kedge_protocol::steps::{Search, Searched};
use kedge_protocol::{Call, RecoveryStep, Refusal, Reply, Request};
use kedge_recovery::{Action, Ending, Event, Health, Machine, Plan};
use kedge_trust::{Code, Seqno};

use crate::nodes::Nodes;
use crate::world::{KEYS, World, log, member, place_of};

/// Whether the search is made on behalf of enough disks, if `call` is one of the archive.
fn has_disks(call: &Call) -> Option<bool> {
    let Call::Recovery(_, step) = call else {
        return None;
    };
    match &**step {
        RecoveryStep::Search(step) if step.reads_archive => Some(step.terms.as_ref()?.has_disks),
        _ => None,
    }
}

pub fn plain_plan() -> Plan {
    Plan {
        opens_without_keepers: true,
        ..Plan::new(KEYS[0].1.clone(), (0..3).map(member).collect(), 1)
    }
}

pub fn sound_answer(world: &mut World, at: usize, call: &Call) -> Reply {
    let mut nodes = Nodes {
        world,
        without: None,
        restored: &mut None,
        first_tip: &mut None,
        fenced_starts: &mut Default::default(),
    };
    nodes.answer(at, call)
}

/// The archive holds an abandoned identity, which only enough disks explain.
fn answer(world: &mut World, at: usize, call: &Call) -> Reply {
    let reply = sound_answer(world, at, call)?;
    if has_disks(call) != Some(false) {
        return Ok(reply);
    }
    Search::reply(Ok(Searched {
        found: Err(Refusal::new(Code::StaleIdentity, "a later identity")),
        ..postcard::from_bytes(&reply).unwrap()
    }))
}

#[test]
fn a_doubt_from_before_the_last_disk_reported_refuses_nothing() {
    let logs = ["abc"; 3].map(|text| Some(log(1, text, 3)));
    let mut world = World::of(&logs, &[]);
    world.archive = Some((log(1, "abc", 3), true));
    let plan = plain_plan();
    let mut machine = Machine::new(plan, true);
    let (mut prompt, mut timers, mut slow) = (VecDeque::new(), VecDeque::new(), VecDeque::new());
    let mut searches = Vec::new();
    let ending = loop {
        match machine.poll() {
            Some(Action::Call(ticket, to, call)) => {
                let at = place_of(&to.key);
                let reply = Event::Reply(ticket, answer(&mut world, at, &call));
                searches.extend(has_disks(&call));
                prompt.push_back(Event::Health(ticket.node, Health::Live));
                match at == 2 || has_disks(&call) == Some(true) {
                    true => slow.push_back(reply),
                    false => prompt.push_back(reply),
                }
            }
            Some(Action::Start(timer)) => timers.push_back(Event::Elapsed(timer)),
            Some(Action::End(ending)) => break ending,
            Some(_) => {}
            None => {
                let next = [&mut prompt, &mut timers, &mut slow]
                    .into_iter()
                    .find_map(VecDeque::pop_front);
                machine.handle(next.expect("the machine waits for something"));
            }
        }
    };
    assert_eq!(searches, [false, true]);
    assert!(matches!(ending, Ending::Previewed(_)));
}

#[test]
fn a_run_begins_again_if_the_archives_reader_does_not_answer_its_fence() {
    let mut world = World::of(&[None, None, None], &[]);
    world.archive = Some((log(1, "abc", 3), true));
    let mut plan = plain_plan();
    plan.attestation.accept_loss_after = Some(Seqno(3));
    let (mut machine, mut readers) = (Machine::new(plan, false), Vec::new());
    let (mut prompt, mut timers) = (VecDeque::new(), VecDeque::new());
    loop {
        match machine.poll() {
            Some(Action::Call(ticket, to, call)) => {
                let at = place_of(&to.key);
                readers.extend(has_disks(&call).map(|_| at));
                let reply = match &*call {
                    Call::Recovery(_, step) if step.ballot().is_some() && readers.contains(&at) => {
                        Err(Refusal::new(Code::NoReply, "no reply"))
                    }
                    _ => sound_answer(&mut world, at, &call),
                };
                prompt.extend([
                    Event::Health(ticket.node, Health::Live),
                    Event::Reply(ticket, reply),
                ]);
            }
            Some(Action::CheckCertificate) => prompt.push_back(Event::Saved(Ok(()))),
            Some(Action::Start(timer)) => timers.push_back(Event::Elapsed(timer)),
            Some(Action::Begin { setbacks: 1 }) => return,
            Some(Action::End(Ending::Refused(why))) => panic!("{}", why.refusal),
            Some(_) => {}
            None => machine.handle(prompt.pop_front().or_else(|| timers.pop_front()).unwrap()),
        }
    }
}
