//! A node restarts while the rest of its site, and another site, are out of the leader's reach.
//!
//! They may be down, and payments then wait for that node. Or a recovery has fenced them all, and
//! the node has forgotten it. The leader sees the same in both cases, so this searches for what it
//! can go by.

use kedge_rules::planned_stop::is_fence_firm;
use kedge_rules::sites::Sites;
use kedge_store::ReplicaId;
use stateright::{Checker, Model, Property, StateRecorder};

const LEADER: ReplicaId = ReplicaId(0);
/// The last node that the leader reaches for sure.
const NEAR: ReplicaId = ReplicaId(1);
const NODE: ReplicaId = ReplicaId(3);

const STAYS_SHUT: &str = "a node that was fenced gives the leader no site";
const FIRM_FENCES_HOLD: &str = "one whose fence was firm does not";
const BACK_AFTER_A_STOP: &str = "it is back after a planned stop";
const BACK_AFTER_A_CRASH: &str = "it is back after a crash";

/// On what a leader takes the node back, when no witness answers.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Word {
    /// The product's rule.
    OfALoneNodesToken,
    OfAnyToken,
    ItsOwn,
}

/// What a rollback takes back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rollback {
    DataDirectory,
    WholeMachine,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    /// Noted beside the key, as the token is.
    is_fenced: bool,
    token: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    machine: Machine,
    image: Machine,
    is_suspect: bool,
    runs: u8,
    deposit: Option<u8>,
    is_far_site_down: bool,
    /// Whether the recovery found the fence firm, once there is one.
    fence: Option<bool>,
    was_stopped: bool,
    has_crashed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    LoseFarSite,
    Stop,
    Crash,
    TakeImage,
    Recover,
    RollBack,
    Return,
}

struct Restart {
    sites: Sites,
    word: Word,
    rollback: Rollback,
}

impl State {
    /// Any other node of its site is down throughout.
    fn answers(&self) -> impl Fn(&ReplicaId) -> bool + use<> {
        let is_far_site_down = self.is_far_site_down;
        move |id| *id <= NEAR || *id < NODE && !is_far_site_down
    }

    fn is_at_work(&self) -> bool {
        !self.is_suspect && !self.machine.is_fenced
    }
}

impl Model for Restart {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([LoseFarSite, TakeImage, Return]);
        actions.extend(
            [Stop, Crash, RollBack]
                .into_iter()
                .filter(|_| state.runs < 3),
        );
        actions.extend(Some(Recover).filter(|_| state.is_far_site_down && state.fence.is_none()));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::LoseFarSite => next.is_far_site_down = true,
            Action::TakeImage => next.image = state.machine,
            Action::Stop if !state.is_at_work() => return None,
            Action::Stop => {
                next.was_stopped = state.is_far_site_down;
                if self.sites.need_token(NODE, state.answers()) || self.word == Word::OfAnyToken {
                    (next.deposit, next.machine.token) = (Some(state.runs), Some(state.runs));
                }
            }
            Action::Crash => next.has_crashed |= state.is_at_work() && state.is_far_site_down,
            Action::Recover => {
                let holder = next.machine.token.take().map(|_| LEADER);
                next.fence = Some(is_fence_firm(holder, |id| *id > NEAR));
                next.machine.is_fenced = true;
            }
            Action::RollBack if self.rollback == Rollback::WholeMachine => {
                next.machine = state.image;
            }
            Action::RollBack => {}
            Action::Return if !state.is_suspect || state.machine.is_fenced => return None,
            Action::Return => {
                let has_token = state.deposit.is_some() && state.deposit == state.machine.token;
                let is_taken = self.sites.may_vouch(NODE, state.answers())
                    || match self.word {
                        Word::OfALoneNodesToken => has_token && self.sites.is_lone(NODE),
                        Word::OfAnyToken => has_token,
                        Word::ItsOwn => true,
                    };
                is_taken.then_some(())?;
                (next.is_suspect, next.deposit, next.machine.token) = (false, None, None);
            }
        }
        if matches!(action, Action::Stop | Action::Crash | Action::RollBack) {
            (next.is_suspect, next.runs) = (true, state.runs + 1);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STAYS_SHUT, |_, state: &State| {
                state.fence.is_none() || !state.is_at_work()
            }),
            Property::always(FIRM_FENCES_HOLD, |_, state: &State| {
                state.fence != Some(true) || !state.is_at_work()
            }),
            Property::sometimes(BACK_AFTER_A_STOP, |_, state: &State| {
                state.was_stopped && state.is_at_work()
            }),
            Property::sometimes(BACK_AFTER_A_CRASH, |_, state: &State| {
                state.has_crashed && state.is_at_work()
            }),
        ]
    }
}

/// A payment needs three of these `sites`.
fn model(sites: &[&str], word: Word, rollback: Rollback) -> Restart {
    let sites = Sites::new((0..).map(ReplicaId).zip(sites.iter().copied()), 3);
    Restart {
        sites,
        word,
        rollback,
    }
}

/// The properties with an example or a counterexample.
fn found(sites: &[&str], word: Word, rollback: Rollback) -> Vec<&'static str> {
    let search = model(sites, word, rollback).checker().spawn_bfs().join();
    let all = [
        STAYS_SHUT,
        FIRM_FENCES_HOLD,
        BACK_AFTER_A_STOP,
        BACK_AFTER_A_CRASH,
    ];
    Vec::from_iter(all.into_iter().filter(|it| search.discovery(it).is_some()))
}

const LONE: &[&str] = &["a", "b", "c", "d"];
const WITH_A_MATE: &[&str] = &["a", "b", "c", "d", "d"];
const ALL_NEEDED: &[&str] = &["a", "b", "b", "d", "d"];

#[test]
fn a_lone_node_is_back_after_a_planned_stop_and_no_firm_fence_is_undone() {
    let found = |rollback| found(LONE, Word::OfALoneNodesToken, rollback);
    assert_eq!(found(Rollback::DataDirectory), [BACK_AFTER_A_STOP]);
    assert_eq!(
        found(Rollback::WholeMachine),
        [STAYS_SHUT, BACK_AFTER_A_STOP]
    );
}

#[test]
fn a_lone_node_that_is_taken_back_after_a_crash_undoes_any_fence() {
    let found = found(LONE, Word::ItsOwn, Rollback::WholeMachine);
    assert!(found.contains(&BACK_AFTER_A_CRASH) && found.contains(&FIRM_FENCES_HOLD));
}

#[test]
fn a_site_of_several_nodes_stays_shut_only_if_no_token_stands_in_for_them() {
    for sites in [WITH_A_MATE, ALL_NEEDED] {
        let found = |word| found(sites, word, Rollback::WholeMachine);
        assert!(found(Word::OfALoneNodesToken).is_empty());
        assert_eq!(found(Word::OfAnyToken), [STAYS_SHUT, BACK_AFTER_A_STOP]);
    }
}

/// Whenever the node waits after its first stop or crash, its machine and the leader are just as some
/// fence and an image leave them. So any rule that ends the wait undoes that fence.
#[test]
fn no_rule_takes_a_sites_last_node_back_and_keeps_its_image_out() {
    for sites in [WITH_A_MATE, ALL_NEEDED] {
        let (recorder, states) = StateRecorder::new_with_accessor();
        let model = model(sites, Word::OfAnyToken, Rollback::WholeMachine);
        model.checker().visitor(recorder).spawn_bfs().join();
        let mut waits = states();
        waits.retain(|it| it.is_suspect && it.is_far_site_down);
        let (fenced, mut harmless): (Vec<_>, Vec<_>) =
            waits.into_iter().partition(|it| it.fence.is_some());
        harmless.retain(|it| it.runs == 1);
        assert!(harmless.iter().any(|it| it.was_stopped));
        assert!(harmless.iter().any(|it| it.has_crashed));
        let is_alike = |one: &State, other: &State| {
            (one.machine, one.deposit) == (other.machine, other.deposit)
        };
        for wait in harmless {
            assert!(fenced.iter().any(|it| is_alike(it, &wait)), "{wait:?}");
        }
    }
}
