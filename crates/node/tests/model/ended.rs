//! A disk that is away while the others are rolled back, go on and recover, and then returns.
//!
//! The others act as one, since a recovery sees only their best log. The disk's own log may end in
//! entries that were never committed. When it returns, the product's rule gives that log its fate.

use kedge_rules::ended::{self, Fate};
use kedge_trust::{Checkpoint, Hash, Seqno};
use stateright::{Checker, HasDiscoveries, Model, Property};

const LONGEST: usize = 4;

const LOSS_IS_LOUD: &str = "a committed transaction that no link writes off raises the alarm";
const NO_FALSE_ALARM: &str = "nothing else does";
const NOTHING_IS_DROPPED: &str = "a log is removed only if the ledger holds all of it";
const A_LOSS_IS_HIDDEN: &str = "a loss can be hidden";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    LogsAreCompared,
    RootsAreCompared,
    OnlyWhatWasAcceptedIsExcused,
}
use Safeguard::*;

/// Each transaction is a number that no other has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    ledger: Vec<u8>,
    made: u8,
    /// The disk's log, and how much of it is committed, once it is away.
    away: Option<(Vec<u8>, usize)>,
    was_rolled_back: bool,
    /// The loss that the recovery accepted, once there was one.
    link: Option<Option<usize>>,
    fate: Option<Fate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Commit,
    Leave { uncommitted: bool },
    RollBack(usize),
    Recover(Option<usize>),
    Return,
}

struct Return {
    without: Option<Safeguard>,
}

fn checkpoint(log: &[u8]) -> Checkpoint {
    Checkpoint {
        seqno: Seqno(log.len() as u64),
        root: Hash::sha256(log),
    }
}

impl Return {
    fn fate(&self, state: &State) -> Option<Fate> {
        let ((log, committed), accepted) = (state.away.as_ref()?, state.link?);
        let holds = |own: Checkpoint| {
            let same_size = state.ledger.get(..own.seqno.0 as usize);
            match self.without {
                Some(LogsAreCompared) => true,
                Some(RootsAreCompared) => same_size.is_some(),
                _ => same_size.is_some_and(|ledger| checkpoint(ledger) == own),
            }
        };
        let accepted = accepted.map(|after| match self.without {
            Some(OnlyWhatWasAcceptedIsExcused) => Seqno(0),
            _ => Seqno(after as u64),
        });
        let ends = Vec::from_iter((0..=log.len()).map(|size| checkpoint(&log[..size])));
        let own = (Seqno(*committed as u64), Seqno(log.len() as u64));
        Some(ended::fate(
            ended::last_shared(&ends, holds)?,
            own,
            accepted,
        ))
    }
}

impl State {
    fn hides_a_loss(&self) -> bool {
        let Some(((log, committed), accepted)) = self.away.as_ref().zip(self.link) else {
            return false;
        };
        let promised = accepted.map_or(*committed, |after| after.min(*committed));
        !self.ledger.starts_with(&log[..promised])
    }
}

impl Model for Return {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let size = state.ledger.len();
        actions.extend((size < LONGEST && state.fate.is_none()).then_some(Action::Commit));
        match (&state.away, state.link) {
            (None, _) => {
                actions.extend([false, true].map(|uncommitted| Action::Leave { uncommitted }))
            }
            (Some(_), None) => {
                let earlier = (0..size).filter(|_| !state.was_rolled_back);
                actions.extend(earlier.map(Action::RollBack));
                actions.extend((0..=size).map(Some).chain([None]).map(Action::Recover));
            }
            (Some(_), Some(_)) => actions.extend(state.fate.is_none().then_some(Action::Return)),
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        next.made += 1;
        match action {
            Action::Commit => next.ledger.push(next.made),
            Action::Leave { uncommitted } => {
                let mut log = next.ledger.clone();
                log.extend(uncommitted.then_some(next.made));
                next.away = Some((log, next.ledger.len()));
            }
            Action::RollBack(size) => {
                next.ledger.truncate(size);
                next.was_rolled_back = true;
            }
            Action::Recover(accepted) => next.link = Some(accepted),
            Action::Return => next.fate = self.fate(state),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LOSS_IS_LOUD, |_, state: &State| {
                !state.hides_a_loss() || state.fate.is_none_or(|fate| fate == Fate::Hidden)
            }),
            Property::always(NO_FALSE_ALARM, |_, state: &State| {
                state.fate != Some(Fate::Hidden) || state.hides_a_loss()
            }),
            Property::always(NOTHING_IS_DROPPED, |_, state: &State| {
                let is_held = |(log, _): &(Vec<u8>, _)| state.ledger.starts_with(log);
                state.fate != Some(Fate::Held) || state.away.as_ref().is_some_and(is_held)
            }),
            Property::sometimes(A_LOSS_IS_HIDDEN, |_, state: &State| state.hides_a_loss()),
        ]
    }
}

#[test]
fn a_disk_that_returns_after_a_recovery_tells_of_every_loss_that_was_not_accepted() {
    let search = |without| {
        let checker = Return { without }.checker();
        checker.finish_when(HasDiscoveries::All).spawn_bfs().join()
    };
    search(None).assert_properties();
    for safeguard in [
        LogsAreCompared,
        RootsAreCompared,
        OnlyWhatWasAcceptedIsExcused,
    ] {
        search(Some(safeguard)).assert_any_discovery(LOSS_IS_LOUD);
    }
}
