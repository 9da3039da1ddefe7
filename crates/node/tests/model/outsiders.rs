//! A model of its own: whom one replica gives rights, as it restarts, forgets and is lied to.
//!
//! A recovery has replaced one machine, which keeps the retired key. Since then another has been
//! removed, which keeps the current key. Both sign whatever grant suits them.

use std::collections::BTreeSet;

use kedge_rules::clearance::Clearance;
use kedge_rules::rights::{Committed, Listing};
use kedge_store::{EntryId, Index};
use kedge_trust::{Fingerprint, Grant, Seqno, ServiceKey, Term};
use stateright::{Checker, Model, Property};

const STAYING: Fingerprint = Fingerprint([1; 32]);
const REPLACED: Fingerprint = Fingerprint([2; 32]);
const REMOVED: Fingerprint = Fingerprint([3; 32]);

/// The directory at each point of the log: before it, then after its membership entry, its opening
/// block and the removal.
const LEDGER: [(u64, &[Fingerprint]); 4] = [
    (10, &[STAYING, REPLACED]),
    (10, &[STAYING, REPLACED]),
    (12, &[STAYING, REMOVED]),
    (13, &[STAYING]),
];

const NO_RIGHT: &str = "a replaced replica has no right";
const NO_KEY: &str = "only a listed replica is sent the key";
const STAYS_OUT: &str = "a replica that is known to be removed stays out";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    GrantsAreTheAnchors,
    TheOpeningPrecedesRights,
    SuspectsSendNoKey,
    TheRemovedGrantNothing,
}
use Safeguard::*;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    point: usize,
    listing: Listing,
    clearance: Clearance,
    knows_of_removal: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Apply,
    FollowDirectory,
    Clear,
    RestartAt(usize),
    Empty,
    HearTrueGrant(usize),
    HearFalseGrant(Fingerprint),
}

struct Outsiders {
    without: Option<Safeguard>,
    retired: ServiceKey,
    current: ServiceKey,
}

impl Outsiders {
    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn committed(&self, point: usize) -> Committed {
        let (seqno, replicas) = LEDGER[point];
        let index = if self.keeps(TheOpeningPrecedesRights) {
            point.checked_sub(1)
        } else {
            Some(9)
        };
        Committed {
            entry: index.map(|index| EntryId {
                term: Term(0),
                index: Index(index as u64),
            }),
            seqno: Seqno(seqno),
            replicas: replicas.iter().copied().collect(),
        }
    }

    fn hear(
        &self,
        as_of: Seqno,
        replicas: &BTreeSet<Fingerprint>,
        signer: &ServiceKey,
    ) -> Option<Grant> {
        let trusted = if self.keeps(GrantsAreTheAnchors) {
            &self.current
        } else {
            signer
        };
        Grant::verify(&Grant::sign(as_of, replicas, signer), &trusted.public())
    }

    fn sends_key(&self, replica: &Replica, to: Fingerprint) -> bool {
        let clearance = if self.keeps(SuspectsSendNoKey) {
            replica.clearance
        } else {
            Clearance::Cleared
        };
        replica
            .listing
            .key_holder(&to, &self.committed(replica.point), clearance)
            .is_some()
    }
}

fn started(point: usize, listing: Listing, knows_of_removal: bool) -> Replica {
    Replica {
        point,
        listing,
        clearance: Clearance::Suspect,
        knows_of_removal,
    }
}

impl Model for Outsiders {
    type State = Replica;
    type Action = Action;

    fn init_states(&self) -> Vec<Replica> {
        vec![started(0, Listing::default(), false)]
    }

    fn actions(&self, replica: &Replica, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([FollowDirectory, Empty, HearTrueGrant(2), HearTrueGrant(3)]);
        actions.extend([HearFalseGrant(REPLACED), HearFalseGrant(REMOVED)]);
        actions.push(if replica.point + 1 < LEDGER.len() {
            Apply
        } else {
            Clear
        });
        actions.extend((0..=replica.point).map(RestartAt));
    }

    fn next_state(&self, replica: &Replica, action: Action) -> Option<Replica> {
        let mut next = replica.clone();
        match action {
            Action::Apply => next.point += 1,
            Action::FollowDirectory => _ = next.listing.follow(&self.committed(next.point)),
            Action::Clear => next.clearance = Clearance::Cleared,
            Action::RestartAt(point) => next = started(point, next.listing, next.knows_of_removal),
            Action::Empty => next = started(0, Listing::default(), false),
            Action::HearTrueGrant(point) => {
                let Committed {
                    seqno, replicas, ..
                } = self.committed(point);
                next.listing
                    .adopt(&self.hear(seqno, &replicas, &self.current)?, &STAYING);
            }
            Action::HearFalseGrant(liar) => {
                let key = if liar == REPLACED {
                    &self.retired
                } else {
                    &self.current
                };
                let sender = if self.keeps(TheRemovedGrantNothing) {
                    liar
                } else {
                    STAYING
                };
                next.listing.adopt(
                    &self.hear(Seqno(99), &[STAYING, liar].into(), key)?,
                    &sender,
                );
            }
        }
        next.knows_of_removal |= next.listing.removed().contains(&REMOVED);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_RIGHT, |_, replica: &Replica| {
                replica.listing.peer(REPLACED, false).is_none()
            }),
            Property::always(NO_KEY, |model: &Self, replica: &Replica| {
                !model.sends_key(replica, REPLACED) && !model.sends_key(replica, REMOVED)
            }),
            Property::always(STAYS_OUT, |_, replica: &Replica| {
                !replica.knows_of_removal || replica.listing.peer(REMOVED, false).is_none()
            }),
            Property::sometimes(
                "a listed replica is sent the key",
                |model: &Self, replica: &Replica| model.sends_key(replica, STAYING),
            ),
            Property::sometimes(
                "an emptied replica knows its peers",
                |_, replica: &Replica| {
                    replica.point == 0 && replica.listing.peer(STAYING, false).is_some()
                },
            ),
        ]
    }
}

#[test]
fn a_replaced_or_removed_replica_gains_no_right() {
    let search = |without| {
        let [retired, current] = [1, 2].map(|seed| ServiceKey::from_seed([seed; 32]));
        Outsiders {
            without,
            retired,
            current,
        }
        .checker()
        .spawn_bfs()
        .join()
    };
    let sound = search(None);
    sound.assert_properties();
    println!("{} states keep the promises", sound.unique_state_count());
    for (safeguard, promise) in [
        (GrantsAreTheAnchors, NO_RIGHT),
        (TheOpeningPrecedesRights, NO_RIGHT),
        (SuspectsSendNoKey, NO_KEY),
        (TheRemovedGrantNothing, STAYS_OUT),
    ] {
        let found = search(Some(safeguard)).discovery(promise);
        assert!(
            found.is_some(),
            "without {safeguard:?}, it still holds that {promise}"
        );
    }
}
