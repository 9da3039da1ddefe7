//! One run of the product's own [`Machine`], whose driver is the model checker.
//!
//! The checker orders the calls that change a disk, and the saving of the
//! certificate. The rest are answered at once, and timers elapse as soon as they start.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use kedge_protocol::{Call, RecoveryStep, Refusal};
use kedge_recovery::{Action, Ending, Event, Health, Machine, Plan, Ticket, Timer};
use kedge_store::ReplicaId;
use kedge_trust::Code;

use crate::Safeguard;
use crate::keepers::KEEPER;
use crate::nodes::Nodes;
use crate::world::*;

#[derive(Clone, Hash)]
pub struct Command {
    machine: Unhashed<Option<Machine>>,
    /// The machine is a function of the events that it got, in any order, and of what it did.
    trace: (u64, u64),
    /// The places of the nodes that it cannot reach.
    dark: &'static [usize],
    calls: Unhashed<BTreeMap<Ticket, (usize, Arc<Call>)>>,
    publishing: Option<usize>,
    restored: Option<Log>,
    first_upload: Option<Log>,
    pub ending: Unhashed<Option<Ending>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Answer(Ticket),
    Publish,
    /// Every replica takes its new anchor.
    Open,
}

fn digest(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn step_of(call: &Call) -> Option<&RecoveryStep> {
    match call {
        Call::Recovery(_, step) => Some(step),
        _ => None,
    }
}

fn is_open(call: &Call) -> bool {
    matches!(step_of(call), Some(RecoveryStep::Open(_)))
}

/// With keepers, nothing rests on the other nodes' fences.
fn is_ordered(call: &Call, world: &World) -> bool {
    use RecoveryStep::{Fence, KeeperFence, KeeperRecord, Open, Record};
    match step_of(call) {
        Some(Fence(_) | Record(_)) => world.keepers.is_empty(),
        Some(KeeperFence(_) | KeeperRecord(_)) => !world.keepers.is_empty(),
        step => matches!(step, Some(Open(_))),
    }
}

impl Command {
    pub fn start(
        (plan, is_dry_run): (Plan, bool),
        dark: &'static [usize],
        world: &mut World,
        without: Option<Safeguard>,
    ) -> Self {
        let mut command = Self {
            machine: Unhashed(Some(Machine::new(plan, is_dry_run))),
            trace: (0, 0),
            dark,
            calls: Unhashed::default(),
            publishing: None,
            restored: None,
            first_upload: None,
            ending: Unhashed(None),
        };
        command.settle(world, without);
        command
    }

    pub fn is_running(&self) -> bool {
        self.machine.0.is_some()
    }

    pub fn kill(&mut self) {
        (self.machine.0, self.trace, self.publishing) = (None, (0, 0), None);
        (self.restored, self.first_upload) = (None, None);
        self.calls.0.clear();
    }

    pub fn steps(&self) -> Vec<Step> {
        let (opens, others): (Vec<_>, Vec<_>) =
            (self.calls.0.iter()).partition(|(_, (_, call))| is_open(call));
        let answers = others.into_iter().map(|(ticket, _)| Step::Answer(*ticket));
        (answers.chain(opens.first().map(|_| Step::Open)))
            .chain(self.publishing.map(|_| Step::Publish))
            .collect()
    }

    pub fn take(&mut self, step: Step, world: &mut World, without: Option<Safeguard>) {
        match step {
            Step::Answer(ticket) => self.answer(ticket, world, without),
            Step::Open => {
                let opens = self.calls.0.iter().filter(|(_, (_, call))| is_open(call));
                for ticket in Vec::from_iter(opens.map(|(ticket, _)| *ticket)) {
                    self.answer(ticket, world, without);
                }
            }
            // Nothing compares the operator's file, so what holds does not rest on that.
            Step::Publish => {
                world.newest = self.publishing.take().expect("it is publishing");
                world.successor(world.newest).is_published = true;
                self.handle(Event::Saved(Ok(())), "published");
            }
        }
        self.settle(world, without);
    }

    fn answer(&mut self, ticket: Ticket, world: &mut World, without: Option<Safeguard>) {
        let (at, call) = self.calls.0.remove(&ticket).expect("it is in flight");
        let mut nodes = Nodes {
            world,
            without,
            restored: &mut self.restored,
            first_upload: &mut self.first_upload,
        };
        let reply = match self.dark.contains(&at) {
            true => Err(Refusal::new(Code::Unreachable, "dark")),
            false => nodes.answer(at, &call),
        };
        let key = digest((ticket, reply.as_ref().map_err(|why| &why.message)));
        self.handle(Event::Reply(ticket, reply), key);
    }

    fn handle(&mut self, event: Event, key: impl Hash) {
        self.trace.0 = self.trace.0.wrapping_add(digest(key));
        if let Some(machine) = &mut self.machine.0 {
            machine.handle(event);
        }
    }

    /// Runs until only ordered steps are left.
    fn settle(&mut self, world: &mut World, without: Option<Safeguard>) {
        let mut timers = Vec::new();
        loop {
            let is_prompt = |(_, (at, call)): &(&Ticket, &(usize, Arc<Call>))| {
                !is_ordered(call, world) || self.dark.contains(at)
            };
            let prompt = self
                .calls
                .0
                .iter()
                .find(is_prompt)
                .map(|(ticket, _)| *ticket);
            if let Some(action) = self.machine.0.as_mut().and_then(Machine::poll) {
                self.carry_out(action, world, &mut timers);
            } else if let Some(ticket) = prompt {
                self.answer(ticket, world, without);
            } else if let Some(timer) = timers.pop().filter(|_| self.is_running()) {
                self.handle(Event::Elapsed(timer), timer);
            } else {
                return;
            }
        }
    }

    fn carry_out(&mut self, action: Action, world: &World, timers: &mut Vec<Timer>) {
        match action {
            Action::Begin { setbacks } => {
                self.trace.1 = digest((self.trace.1, setbacks));
                self.calls.0.clear();
                timers.clear();
                if let Some(at) = world.outdated {
                    self.handle(Event::Outdated(ReplicaId::of(&member(at).key)), ());
                }
                for at in
                    (0..world.nodes.len()).chain(KEEPER..KEEPER + world.keeper_members().len())
                {
                    let health = if self.dark.contains(&at) {
                        Health::Dark
                    } else {
                        Health::Live
                    };
                    self.handle(Event::Health(ReplicaId::of(&member(at).key), health), ());
                }
            }
            Action::Call(ticket, to, call) => {
                let bytes = postcard::to_stdvec(&*call).expect("calls have a postcard form");
                self.trace.1 = digest((self.trace.1, ticket, bytes));
                let at = place_of(&to.key);
                if world.hung != Some(at)
                    || !matches!(step_of(&call), Some(RecoveryStep::Record(_)))
                {
                    self.calls.0.insert(ticket, (at, call));
                }
            }
            // These repeat until live nodes answer, which they always do here.
            Action::Start(Timer::HandOver | Timer::Founders | Timer::Survivors | Timer::News) => {}
            Action::Passed(_) | Action::KeepDraft(_) => {}
            Action::Start(Timer::SlowKeepers(_)) if world.has_prompt_keepers => {}
            Action::Start(timer) => timers.push(timer),
            Action::CheckCertificate => self.handle(Event::Saved(Ok(())), ()),
            Action::Publish { successor, .. } => {
                self.publishing = Some(identity_of(successor.fingerprint()));
            }
            Action::End(ending) => {
                self.kill();
                self.ending.0 = Some(ending);
            }
        }
    }
}
