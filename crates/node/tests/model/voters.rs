//! The voters change again and again, while any number of disks go back to any earlier entry, and
//! removed machines run on. No roll call may then be held under voters that have been replaced.
//!
//! One leader makes the changes. Elections, and payments between two changes, are left to the
//! other models.

use std::collections::BTreeSet;

use kedge_rules::quorum::Quorum;
use kedge_rules::roll_call::{self, VotersMark};
use kedge_store::{EntryId, Index, ReplicaId};
use kedge_trust::Term;
use stateright::{Checker, Model, Property};

const MACHINES: usize = 4;
const NO_OLD_VOTERS: &str = "whoever wins a roll call has every committed change of the voters";

/// Each is named for what holds while it is on.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    VotersAreMarked,
    /// A replica marks a change before it acknowledges it, and not once it hears that it is committed.
    MarkPrecedesAcknowledging,
    /// The mark is not rolled back with the disk, as it is by an image of the whole machine.
    MarkOutlivesTheDisk,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Machine {
    /// The last entry on its disk, and the last that it has acknowledged.
    holds: usize,
    acknowledged: usize,
    mark: Option<VotersMark>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    committed: usize,
    machines: [Machine; MACHINES],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Take(usize),
    HearOfCommit(usize),
    RollBack(usize, usize),
}

struct Changes {
    /// The voters that each entry sets.
    log: Vec<Quorum>,
    without: Option<Safeguard>,
}

fn entry(index: usize) -> EntryId {
    let (term, index) = (Term(1), Index(index as u64));
    EntryId { term, index }
}

impl Changes {
    fn through(voters: &[&[u64]], without: Option<Safeguard>) -> Self {
        let set = |ids: &[u64]| BTreeSet::from_iter(ids.iter().copied().map(ReplicaId));
        let mut log = vec![Quorum::new([set(voters[0])])];
        for pair in voters.windows(2) {
            log.push(Quorum::new([set(pair[0]), set(pair[1])]));
            log.push(Quorum::new([set(pair[1])]));
        }
        Self { log, without }
    }

    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn mark(&self, machine: &mut Machine, index: usize) {
        let due = VotersMark::after(machine.mark.as_ref(), entry(index), self.log[index].clone());
        machine.mark = due.or(machine.mark.take());
    }

    /// Whether a candidate whose log ends at `last` gets enough promises, if everyone answers it.
    fn may_stand(&self, state: &State, last: usize) -> bool {
        let promises = |machine: &Machine| {
            let admits = |mark: &VotersMark| mark.admits(Some(entry(last)));
            machine.holds <= last
                && (machine.mark.as_ref().is_none_or(admits)
                    || !self.keeps(Safeguard::VotersAreMarked))
        };
        let promised = (0..).zip(&state.machines).filter(|(_, it)| promises(it));
        let promised = promised.map(|(id, _)| ReplicaId(id)).collect();
        state
            .machines
            .iter()
            .any(|it| it.holds == last && promises(it))
            && roll_call::may_stand(&self.log[last], &promised)
    }
}

impl Model for Changes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let machines = std::array::from_fn(|_| Machine {
            holds: 0,
            acknowledged: 0,
            mark: None,
        });
        vec![State {
            committed: 0,
            machines,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (at, machine) in state.machines.iter().enumerate() {
            actions.extend([Action::Take(at), Action::HearOfCommit(at)]);
            actions.extend((0..machine.holds).map(|to| Action::RollBack(at, to)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        use Safeguard::*;
        let mut next = state.clone();
        // The leader proposes each step once the last is committed.
        let proposed = (state.committed + 1).min(self.log.len() - 1);
        match action {
            Action::Take(at) => {
                let machine = &mut next.machines[at];
                (machine.holds, machine.acknowledged) = (proposed, proposed);
                if self.keeps(MarkPrecedesAcknowledging) {
                    self.mark(machine, proposed);
                }
                let has = |id: &ReplicaId| next.machines[id.0 as usize].acknowledged == proposed;
                if self.log[proposed].may_commit(has) {
                    next.committed = proposed;
                }
            }
            Action::HearOfCommit(at) => {
                let machine = &mut next.machines[at];
                self.mark(machine, machine.holds.min(state.committed));
            }
            Action::RollBack(at, to) => {
                let machine = &mut next.machines[at];
                machine.holds = to;
                machine.mark.take_if(|_| !self.keeps(MarkOutlivesTheDisk));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_OLD_VOTERS, |model: &Self, state: &State| {
                !(0..state.committed).any(|last| model.may_stand(state, last))
            }),
            Property::sometimes(
                "a voter that was rolled back to the start helps today's roll call",
                |model: &Self, state: &State| {
                    let last = model.log.len() - 1;
                    let is_rolled_back = |id: &ReplicaId| {
                        let machine = &state.machines[id.0 as usize];
                        (machine.holds, machine.acknowledged) == (0, last)
                    };
                    model.log[last].voters().iter().any(is_rolled_back)
                        && model.may_stand(state, last)
                },
            ),
        ]
    }
}

#[test]
fn voters_that_were_replaced_never_hold_a_roll_call() {
    use Safeguard::*;
    let growth: &[&[u64]] = &[&[0], &[0, 1, 2], &[0, 1, 2, 3]];
    let replacement: &[&[u64]] = &[&[0, 1, 2], &[1, 2, 3], &[2, 3]];
    for voters in [growth, replacement] {
        let search = |without| {
            Changes::through(voters, without)
                .checker()
                .spawn_bfs()
                .join()
        };
        search(None).assert_properties();
        for safeguard in [
            VotersAreMarked,
            MarkPrecedesAcknowledging,
            MarkOutlivesTheDisk,
        ] {
            let path = search(Some(safeguard)).assert_any_discovery(NO_OLD_VOTERS);
            println!(
                "without {safeguard:?} it is false that {NO_OLD_VOTERS}, after {:?}",
                path.into_actions()
            );
        }
    }
}
