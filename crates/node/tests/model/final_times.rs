//! A read makes a time final, while leaders change and their clocks read anything.
//!
//! The ledger has no payment of that time or later, so the leader goes by floors, as in
//! `engine/horizon.rs`. Consensus is left to the other models: a new leader's first entry commits
//! the block that was under way, or drops it.

use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use stateright::{Checker, Model, Property};

const REPLICAS: u64 = 5;
const TIME_IS_FINAL: &str = "no block from before the time commits after the read";

/// Each is named for what holds of the floor while it is on.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    AMajorityStoresIt,
    AnEntryFollows,
    NewLeadersHearOfIt,
    BlocksAreDatedByIt,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// A bit for each replica that has stored the time as its floor.
    stored: u8,
    leader_has_floor: bool,
    /// Whether a block that is dated before the time has yet to commit.
    has_early_block: bool,
    is_answered: bool,
    is_broken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    DateByASlowClock,
    Commit,
    RaiseFloor,
    Store(u64),
    Answer,
    Elect { heard: u8, keeps_block: bool },
}

struct Floors {
    without: Option<Safeguard>,
}

fn is_majority(set: u8) -> bool {
    Quorum::new([(0..REPLICAS).map(ReplicaId).collect()]).may_commit(|id| set >> id.0 & 1 == 1)
}

impl State {
    fn commit(&mut self) {
        self.is_broken |= std::mem::take(&mut self.has_early_block) && self.is_answered;
    }
}

impl Model for Floors {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([DateByASlowClock, Commit, RaiseFloor]);
        if state.leader_has_floor {
            actions.extend((0..REPLICAS).map(Store).chain([Answer]));
        }
        for heard in (0..1 << REPLICAS).filter(|set| is_majority(*set)) {
            actions.extend([false, true].map(|keeps_block| Elect { heard, keeps_block }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        use Safeguard::*;
        let (mut next, keeps) = (state.clone(), |it| self.without != Some(it));
        match action {
            Action::DateByASlowClock => {
                next.has_early_block |= !state.leader_has_floor || !keeps(BlocksAreDatedByIt);
            }
            Action::Commit => next.commit(),
            Action::RaiseFloor => next.leader_has_floor = true,
            Action::Store(replica) => next.stored |= 1 << replica,
            Action::Answer if keeps(AMajorityStoresIt) && !is_majority(state.stored) => {
                return None;
            }
            Action::Answer => {
                if keeps(AnEntryFollows) {
                    next.commit();
                }
                next.is_answered = true;
            }
            Action::Elect { heard, keeps_block } => {
                next.has_early_block &= keeps_block;
                next.commit();
                next.leader_has_floor = heard & state.stored != 0 && keeps(NewLeadersHearOfIt);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TIME_IS_FINAL, |_, state: &State| !state.is_broken),
            Property::sometimes("the read is answered", |_, state: &State| state.is_answered),
        ]
    }
}

#[test]
fn a_time_that_a_read_has_made_final_stays_so_under_any_leader() {
    use Safeguard::*;
    let search = |without| Floors { without }.checker().spawn_bfs().join();
    search(None).assert_properties();
    for safeguard in [
        AMajorityStoresIt,
        AnEntryFollows,
        NewLeadersHearOfIt,
        BlocksAreDatedByIt,
    ] {
        search(Some(safeguard)).assert_any_discovery(TIME_IS_FINAL);
    }
}
