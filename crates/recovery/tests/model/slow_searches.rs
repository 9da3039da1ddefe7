//! A machine that reads the archive, and falls silent afterwards.

use std::collections::VecDeque;

use kedge_protocol::{Call, RecoveryStep, Refusal, Reply};
use kedge_recovery::{Action, Ending, Event, Health, Kind, Machine, Plan};
use kedge_trust::{Code, Seqno};

use crate::nodes::Nodes;
use crate::world::{KEYS, World, log, member, place_of};

fn reads_archive(call: &Call) -> bool {
    matches!(call, Call::Recovery(_, step) if matches!(&**step, RecoveryStep::Search(it) if it.reads_archive))
}

pub fn last_resort() -> Plan {
    Plan {
        kind: Kind::LAST_RESORT,
        keepers: World::default().keeper_members(),
        ..Plan::new(KEYS[0].1.clone(), (0..3).map(member).collect(), 1)
    }
}

pub fn sound_answer(world: &mut World, at: usize, call: &Call) -> Reply {
    let mut nodes = Nodes {
        world,
        without: None,
        restored: &mut None,
        first_upload: &mut None,
    };
    nodes.answer(at, call)
}

#[test]
fn a_run_begins_again_if_the_archives_reader_does_not_answer_its_fence() {
    let mut world = World::of(&[None, None, None], &[]);
    world.archive = Some((log(1, "abc", 3), true));
    let mut plan = last_resort();
    plan.attestation.accept_loss_after = Some(Seqno(3));
    let (mut machine, mut readers) = (Machine::new(plan, false), Vec::new());
    let (mut prompt, mut timers) = (VecDeque::new(), VecDeque::new());
    loop {
        match machine.poll() {
            Some(Action::Call(ticket, to, call)) => {
                let at = place_of(&to.key);
                readers.extend(reads_archive(&call).then_some(at));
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
