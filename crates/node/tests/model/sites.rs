//! One leader releases entries by [`kedge_rules::sites`], while sites are lost or fenced.
//!
//! Three replicas stand in a site each, and two spares in a fourth. A payment needs three sites.
//! The leader of term 3 starts with a payment of term 1, and one spare with a block of term 2 in
//! that place. Elections are left to the other models.

use kedge_rules::quorum::Quorum;
use kedge_rules::sites::{Copies, Sites};
use kedge_store::{EntryId, Index, ReplicaId};
use kedge_trust::Term;
use stateright::{Checker, Model, Property};

const SITE_OF: [&str; 5] = ["a", "b", "c", "s", "s"];
const NODES: std::ops::Range<usize> = 0..SITE_OF.len();
const SPARES: [usize; 2] = [3, 4];
const TERM: Term = Term(3);
const LONGEST_LOG: usize = 4;

const SURVIVORS_HOLD_ALL: &str = "the sites that meet every release hold all that was released";
const FENCES_SHUT_OUT: &str = "nothing is released that the fenced sites lack";

/// Each is named for what holds while it is on.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    SitesAreCounted,
    ASignedBlockComesFirst,
    EarlierBlocksKeepTheirNumber,
    ASiteIsFencedWhole,
    SparesStartSuspect,
    VouchingNeedsAWitness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    OldPayment,
    Blank,
    Payment,
    Lowering,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// How many of the leader's entries it has synced.
    holds: usize,
    is_fenced: bool,
    /// As the recovery saw it, whatever it has forgotten since.
    held_at_fence: Option<usize>,
    is_suspect: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    log: Vec<Kind>,
    nodes: [Node; SITE_OF.len()],
    copies: Copies,
    released: usize,
    has_rolled_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Propose(Kind),
    Sync(usize),
    Fence(usize),
    ForgetFence(usize),
    Vouch(usize),
}

struct Release {
    without: Option<Safeguard>,
}

fn id(node: usize) -> ReplicaId {
    ReplicaId(node as u64)
}

/// The leader's entry that ends a log of `length`.
fn entry(length: usize) -> EntryId {
    let (term, index) = (
        if length == 1 { Term(1) } else { TERM },
        Index(length as u64),
    );
    EntryId { term, index }
}

fn sites(needed: u32) -> Sites {
    Sites::new(NODES.map(|node| (id(node), SITE_OF[node])), needed)
}

impl State {
    fn needed_after(&self, length: usize) -> u32 {
        if self.log[..length].contains(&Kind::Lowering) {
            2
        } else {
            3
        }
    }

    fn any(&self, has: fn(&Node) -> bool) -> impl Fn(&ReplicaId) -> bool {
        move |id| has(&self.nodes[id.0 as usize])
    }

    /// How a recovery ranks a node's log: by the term of its last signed block, then by its size.
    /// Also gives how many of the leader's entries that log holds.
    fn rank(&self, node: usize) -> (u64, usize) {
        match self.nodes[node].holds {
            0 if node == SPARES[1] => (2, 0),
            0 => (0, 0),
            holds @ (1 | 2) => (1, holds),
            holds => (TERM.0, holds),
        }
    }
}

impl Release {
    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn note_block(&self, state: &mut State, at: usize) {
        let counted = self.keeps(Safeguard::SitesAreCounted);
        let needed = if counted {
            state.needed_after(state.log.len())
        } else {
            1
        };
        state.copies.note_block(entry(at), &sites(needed));
    }
}

impl Model for Release {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            log: vec![Kind::OldPayment, Kind::Blank],
            nodes: Default::default(),
            copies: Copies::new(TERM),
            released: 0,
            has_rolled_back: false,
        };
        if !self.keeps(Safeguard::ASignedBlockComesFirst) {
            self.note_block(&mut state, 2);
        }
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Kind::Payment, Kind::Lowering].map(Action::Propose));
        actions.extend(NODES.map(Action::Sync));
        actions.extend((2..SITE_OF.len()).map(Action::Fence));
        actions.extend(SPARES.map(Action::ForgetFence));
        actions.extend(SPARES.map(Action::Vouch));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        use Safeguard::*;
        let mut next = state.clone();
        // Operators approve a lowering or a recovery of one version, never both.
        let is_recovering = state.nodes.iter().any(|node| node.held_at_fence.is_some());
        match action {
            Action::Propose(_) if state.log.len() == LONGEST_LOG => return None,
            Action::Propose(Kind::Lowering) if is_recovering => return None,
            Action::Propose(kind) => {
                next.log.push(kind);
                let at = if self.keeps(EarlierBlocksKeepTheirNumber) {
                    next.log.len()
                } else {
                    3
                };
                next.copies.withdraw(entry(at));
                self.note_block(&mut next, at);
            }
            Action::Sync(at) => {
                let node = &mut next.nodes[at];
                if node.is_fenced || node.is_suspect || node.holds == state.log.len() {
                    return None;
                }
                node.holds += 1;
                next.copies.note_synced(id(at), Some(entry(node.holds)));
                let released = next
                    .copies
                    .released(&Quorum::new([(0..3).map(id).collect()]));
                next.released = state
                    .released
                    .max(released.map_or(0, |it| it.index.0 as usize));
            }
            Action::Fence(_) if state.log.contains(&Kind::Lowering) => return None,
            Action::Fence(at) => {
                let node = &mut next.nodes[at];
                (node.is_fenced, node.held_at_fence) = (true, Some(node.holds));
            }
            Action::ForgetFence(at) if state.has_rolled_back || !state.nodes[at].is_fenced => {
                return None;
            }
            Action::ForgetFence(at) => {
                next.has_rolled_back = true;
                // A recovery has its fences confirmed once it has them all, and so drops this one.
                if !sites(3).meet_every_release(state.any(|node| node.is_fenced)) {
                    next.nodes[at].held_at_fence = None;
                }
                next.nodes[at].is_fenced = false;
                next.nodes[at].is_suspect = self.keeps(SparesStartSuspect);
            }
            Action::Vouch(at) => {
                let may = sites(3).may_vouch(id(at), state.any(|node| !node.is_fenced));
                next.nodes[at].is_suspect &= !may && self.keeps(VouchingNeedsAWitness);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SURVIVORS_HOLD_ALL, |_, state: &State| {
                let sites = sites(state.needed_after(state.released));
                let is_kept = |survivors: &u32| {
                    let survives = |node: usize| survivors >> node & 1 == 1;
                    let best = NODES
                        .filter(|node| survives(*node))
                        .map(|node| state.rank(node))
                        .max();
                    !sites.meet_every_release(|id| survives(id.0 as usize))
                        || best.is_some_and(|(_, holds)| holds >= state.released)
                };
                state.released == 0 || (0..1 << SITE_OF.len()).all(|survivors| is_kept(&survivors))
            }),
            Property::always(FENCES_SHUT_OUT, |model: &Self, state: &State| {
                let was_fenced = state.any(|node| node.held_at_fence.is_some());
                let is_shut_out = match model.keeps(Safeguard::ASiteIsFencedWhole) {
                    true => sites(3).meet_every_release(&was_fenced),
                    false => sites(3).with(&was_fenced).count() >= 2,
                };
                let found = state
                    .nodes
                    .iter()
                    .filter_map(|node| node.held_at_fence)
                    .max();
                !is_shut_out || found >= Some(state.released)
            }),
            Property::sometimes("a lowering is released by two sites", |_, state: &State| {
                state.released == LONGEST_LOG && state.nodes[2..].iter().all(|node| node.holds == 0)
            }),
            Property::sometimes("a spare is vouched for", |_, state: &State| {
                state.has_rolled_back && state.nodes.iter().all(|node| !node.is_suspect)
            }),
        ]
    }
}

#[test]
fn what_is_released_survives_the_loss_or_the_fencing_of_sites() {
    use Safeguard::*;
    let search = |without| Release { without }.checker().spawn_bfs().join();
    search(None).assert_properties();
    for (safeguard, promise) in [
        (SitesAreCounted, SURVIVORS_HOLD_ALL),
        (ASignedBlockComesFirst, SURVIVORS_HOLD_ALL),
        (EarlierBlocksKeepTheirNumber, SURVIVORS_HOLD_ALL),
        (ASiteIsFencedWhole, FENCES_SHUT_OUT),
        (SparesStartSuspect, FENCES_SHUT_OUT),
        (VouchingNeedsAWitness, FENCES_SHUT_OUT),
    ] {
        let path = search(Some(safeguard)).assert_any_discovery(promise);
        println!(
            "without {safeguard:?} it is false that {promise}, after {:?}",
            path.into_actions()
        );
    }
}
