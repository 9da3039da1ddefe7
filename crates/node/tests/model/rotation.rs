//! A change of the operator's key and of the replicas, and a recovery at any moment after it.
//!
//! One entry replaces the old key with the new and removes a replica. It reaches the replicas one
//! at a time, and each learns later still that it is committed. Disks may be rolled back to before
//! it, which leaves the notes as they are.

use std::collections::BTreeSet;

use kedge_books::{Change, Member};
use kedge_rules::admission::{self, OperatorsAt, OperatorsView};
use kedge_store::{EntryId, Index};
use kedge_trust::{Fingerprint, Seqno, Term};
use stateright::{Checker, HasDiscoveries, Model, Property};

const REPLICAS: usize = 5;
const OLD: Fingerprint = Fingerprint([1; 32]);
const NEW: Fingerprint = Fingerprint([2; 32]);

const REVOKED_STAYS_OUT: &str = "a revoked key recovers nothing, and is no operator afterwards";
const NEW_KEY_GETS_IN: &str = "every replica takes the new key";
const REMOVED_STAYS_OUT: &str = "a removed replica is not admitted again";

/// Each is named for what holds while it is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    LogsAreRead,
    PeersAreAsked,
    LedgerHasTheLastWord,
    LaterNotesOutrankTheLedger,
    DirectoryNamesTheReplicas,
}
use Safeguard::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    has_entry: bool,
    has_noted: bool,
    /// Whether it has let in a command with the old key, and one with the new.
    admitted: [bool; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICAS],
    is_acknowledged: bool,
    /// Whether Raft's membership has followed the directory.
    has_voters_changed: bool,
    rollbacks: usize,
    opened: Option<Opened>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Opened {
    operators: BTreeSet<Fingerprint>,
    admits_removed: bool,
    has_entry: bool,
    /// Whether the minter could have known of the change, by the ledger or by its note.
    could_know: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Append(usize),
    Apply(usize),
    ChangeVoters,
    RollBack(usize),
    Admit { key: usize, at: usize },
    Recover { key: usize, minter: usize },
}

struct Rights {
    without: Option<Safeguard>,
}

fn operators(is_changed: bool) -> OperatorsAt {
    let (seqno, key) = if is_changed { (12, NEW) } else { (10, OLD) };
    OperatorsAt {
        seqno: Seqno(seqno),
        keys: [key].into(),
        threshold: Default::default(),
    }
}

fn members(is_changed: bool) -> Vec<Member> {
    let member = |at: usize| Member {
        name: format!("r{at}"),
        url: format!("https://r{at}"),
        key: Fingerprint([10 + at as u8; 32]),
    };
    (usize::from(is_changed)..REPLICAS).map(member).collect()
}

impl Rights {
    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn view(&self, replica: &Replica) -> OperatorsView {
        let changes = [
            (Seqno(11), Change::AddOperator { key: NEW }),
            (Seqno(12), Change::RevokeKey { key: OLD }),
        ];
        let read = (changes.iter()).filter(|_| replica.has_entry && self.keeps(LogsAreRead));
        let last = EntryId {
            term: Term(1),
            index: Index(replica.has_entry.into()),
        };
        let end = (Some(last), operators(replica.has_entry).seqno);
        OperatorsView::new(operators(replica.has_noted), read, end)
    }

    fn admits(&self, state: &State, key: &Fingerprint, at: usize) -> bool {
        let peers = state.replicas.iter().filter(|_| self.keeps(PeersAreAsked));
        let peers = Vec::from_iter(peers.map(|peer| self.view(peer)));
        admission::may_recover(key, &self.view(&state.replicas[at]), &peers)
    }

    /// Recovers from the disks of those that have let `key` in, which must outlast a rollback.
    fn recover(&self, state: &State, key: usize, minter: &Replica) -> Option<Opened> {
        let disks = Vec::from_iter(state.replicas.iter().filter(|one| one.admitted[key]));
        (minter.admitted[key] && disks.len() >= REPLICAS / 2 + 2).then_some(())?;
        let has_entry = disks.iter().any(|disk| disk.has_entry);
        let (recovered, note) = (operators(has_entry), operators(minter.has_noted));
        let notes = self.keeps(LaterNotesOutrankTheLedger).then_some(&note);
        let is_root = !self.keeps(LedgerHasTheLastWord);
        let operators =
            admission::operators_after([OLD, NEW][key], &recovered, notes, is_root)?.keys;
        let is_voted_out = has_entry && state.has_voters_changed;
        let listed = members(if self.keeps(DirectoryNamesTheReplicas) {
            has_entry
        } else {
            is_voted_out
        });
        Some(Opened {
            operators,
            admits_removed: admission::replicas_after(None, &listed).contains(&members(false)[0]),
            has_entry,
            could_know: has_entry || minter.has_noted,
        })
    }
}

impl Model for Rights {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for at in (0..REPLICAS).filter(|_| state.opened.is_none()) {
            actions.extend([Action::Append(at), Action::Apply(at), Action::RollBack(at)]);
            actions.push(Action::ChangeVoters);
            for key in 0..2 {
                actions.extend([
                    Action::Admit { key, at },
                    Action::Recover { key, minter: at },
                ]);
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let holders = before.replicas.iter().filter(|one| one.has_entry).count();
        match action {
            Action::Append(at) if state.rollbacks == 0 => {
                state.replicas[at].has_entry = true;
                state.is_acknowledged |=
                    !before.replicas[at].has_entry && holders + 1 > REPLICAS / 2;
            }
            Action::Apply(at) if state.is_acknowledged && state.replicas[at].has_entry => {
                state.replicas[at].has_noted = true;
            }
            Action::ChangeVoters if state.is_acknowledged => state.has_voters_changed = true,
            Action::RollBack(at) if state.is_acknowledged && state.replicas[at].has_entry => {
                state.replicas[at].has_entry = false;
                state.rollbacks += 1;
            }
            // One command at a time keeps the search small.
            Action::Admit { key, at }
                if state.replicas.iter().all(|one| !one.admitted[1 - key]) =>
            {
                state.replicas[at].admitted[key] |= self.admits(before, &[OLD, NEW][key], at);
            }
            Action::Recover { key, minter } => {
                state.opened = Some(self.recover(before, key, &before.replicas[minter])?);
            }
            _ => return None,
        }
        // The replicas are interchangeable, and nothing follows an opening.
        state.replicas.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        /// The recovery that has opened, if it must honour the change.
        fn bound(state: &State) -> Option<&Opened> {
            let is_bound = |opened: &&Opened| opened.could_know || state.rollbacks <= 1;
            (state.opened.as_ref().filter(is_bound)).filter(|_| state.is_acknowledged)
        }
        vec![
            Property::always(REVOKED_STAYS_OUT, |_, state: &State| {
                bound(state).is_none_or(|opened| opened.operators == [NEW].into())
            }),
            Property::always(NEW_KEY_GETS_IN, |model: &Self, state: &State| {
                let is_known = state
                    .replicas
                    .iter()
                    .any(|one| one.has_entry || one.has_noted);
                !is_known || (0..REPLICAS).all(|at| model.admits(state, &NEW, at))
            }),
            Property::always(REMOVED_STAYS_OUT, |_, state: &State| {
                bound(state).is_none_or(|opened| !(opened.has_entry && opened.admits_removed))
            }),
            Property::sometimes("the new key recovers", |_, state: &State| {
                bound(state).is_some()
            }),
        ]
    }
}

#[test]
fn an_acknowledged_change_of_keys_or_replicas_holds_across_any_recovery() {
    let search = |without, until| {
        Rights { without }
            .checker()
            .finish_when(until)
            .spawn_dfs()
            .join()
    };
    let sound = search(None, HasDiscoveries::AnyFailures);
    sound.assert_properties();
    println!("{} states keep the promises", sound.unique_state_count());
    for (safeguard, promise) in [
        (LogsAreRead, NEW_KEY_GETS_IN),
        (PeersAreAsked, NEW_KEY_GETS_IN),
        (LedgerHasTheLastWord, REVOKED_STAYS_OUT),
        (LaterNotesOutrankTheLedger, REVOKED_STAYS_OUT),
        (DirectoryNamesTheReplicas, REMOVED_STAYS_OUT),
    ] {
        let found =
            search(Some(safeguard), HasDiscoveries::AnyOf([promise].into())).discovery(promise);
        let path = found.unwrap_or_else(|| panic!("without {safeguard:?}, still: {promise}"));
        println!(
            "without {safeguard:?} it is false that {promise}, after {:?}",
            path.into_actions()
        );
    }
}
