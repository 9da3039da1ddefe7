//! An operator replaces disks, waiting each time until every replica says `open`.
//!
//! Voting is left to the other models. This one follows only where the copies of old segments are.

use kedge_rules::history::{Arrival, Coverage, may_say_open};
use stateright::{Checker, Model, Property};

const REPLICAS: usize = 5;
/// One bit for each old segment.
const ALL: u8 = 0b11;
const HISTORY_SURVIVES: &str = "every segment is on some disk";

/// Each is named for what holds while it is on.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    EmptiedDisksWait,
    RolledBackDisksWait,
    /// A replica that restarts in mid-refill remembers that it owes its history.
    DebtSurvivesRestart,
    /// A replica gives up on a segment only once every other has said that it lacks it too.
    SilenceIsNoAnswer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Replica {
    holds: u8,
    arrival: Arrival,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// The operator replaces the disks of these two replicas with empty ones, or old copies.
    Replace([usize; 2], Arrival),
    Fetch(usize, u8),
    Restart(usize),
    /// A replica looks at how it stands, having heard from all others or from none.
    Judge(usize, bool),
}

struct Waves {
    without: Option<Safeguard>,
}

impl Model for Waves {
    type State = [Replica; REPLICAS];
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        vec![
            [Replica {
                holds: ALL,
                arrival: Arrival::Whole,
            }; REPLICAS],
        ]
    }

    fn actions(&self, replicas: &Self::State, actions: &mut Vec<Action>) {
        let are_open = replicas
            .iter()
            .all(|replica| replica.arrival == Arrival::Whole);
        for one in 0..REPLICAS {
            actions.extend([
                Action::Fetch(one, 1),
                Action::Fetch(one, 2),
                Action::Restart(one),
            ]);
            actions.extend([true, false].map(|has_heard| Action::Judge(one, has_heard)));
            for other in (one..REPLICAS).filter(|_| are_open) {
                actions.extend(
                    [Arrival::Emptied, Arrival::Behind]
                        .map(|how| Action::Replace([one, other], how)),
                );
            }
        }
    }

    fn next_state(&self, replicas: &Self::State, action: Action) -> Option<Self::State> {
        let (mut next, has) = (*replicas, |safeguard| self.without != Some(safeguard));
        match action {
            Action::Replace(places, how) => {
                let (holds, waits) = match how {
                    Arrival::Emptied => (0, has(Safeguard::EmptiedDisksWait)),
                    _ => (1, has(Safeguard::RolledBackDisksWait)),
                };
                let arrival = if waits { how } else { Arrival::Whole };
                places
                    .into_iter()
                    .for_each(|place| next[place] = Replica { holds, arrival });
            }
            Action::Fetch(one, segment) => next[one].holds |= anywhere(replicas) & segment,
            Action::Restart(_) if has(Safeguard::DebtSurvivesRestart) => return None,
            Action::Restart(one) => next[one].arrival = Arrival::Whole,
            Action::Judge(one, has_heard) => {
                let Replica { holds, arrival } = replicas[one];
                let others_lack_it = match has_heard {
                    true => anywhere(replicas) == holds,
                    false => !has(Safeguard::SilenceIsNoAnswer),
                };
                let coverage = match (holds == ALL, others_lack_it) {
                    (true, _) => Coverage::Complete,
                    (false, true) => Coverage::AllThereIs,
                    (false, false) => Coverage::Partial,
                };
                if may_say_open(arrival, coverage) {
                    next[one].arrival = Arrival::Whole;
                }
            }
        }
        next.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HISTORY_SURVIVES, |_, replicas: &Self::State| {
                anywhere(replicas) == ALL
            }),
            Property::sometimes(
                "a whole replica has yet to say so",
                |_, replicas: &Self::State| {
                    replicas.contains(&Replica {
                        holds: ALL,
                        arrival: Arrival::Emptied,
                    })
                },
            ),
        ]
    }
}

fn anywhere(replicas: &[Replica]) -> u8 {
    replicas
        .iter()
        .fold(0, |held, replica| held | replica.holds)
}

#[test]
fn disks_replaced_in_waves_lose_no_history() {
    use Safeguard::*;
    let search = |without| Waves { without }.checker().spawn_bfs().join();
    search(None).assert_properties();
    for safeguard in [
        EmptiedDisksWait,
        RolledBackDisksWait,
        DebtSurvivesRestart,
        SilenceIsNoAnswer,
    ] {
        let path = search(Some(safeguard)).assert_any_discovery(HISTORY_SURVIVES);
        println!(
            "without {safeguard:?} history is lost after {:?}",
            path.into_actions()
        );
    }
}
