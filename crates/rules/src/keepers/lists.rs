//! Which keepers must agree, and how their list changes.
//!
//! Invariants: a list has three keepers at least. It differs from the one before by one keeper, and is
//! logged only once that one is released. Until it is released itself, both lists must agree.

use std::collections::BTreeSet;

use kedge_store::ReplicaId;

use crate::quorum::Quorum;
use crate::safeguards::Safeguard::BothKeeperListsAgree;

/// With fewer, one that is away or rolled back leaves no majority.
const FEWEST: usize = 3;

pub type List = BTreeSet<ReplicaId>;

/// The lists that bind whoever holds a log: its `newest`, and the `previous` one unless the newest is
/// known to be released.
///
/// A change reaches a few keepers, and one recovery goes by the new list alone. Another hears only
/// keepers without the change, and goes by the old. Their majorities need not meet.
pub fn in_force(previous: Option<List>, newest: List, is_released: bool) -> Quorum {
    let previous = previous.filter(|_| !is_released && BothKeeperListsAgree.is_kept());
    Quorum::new(previous.into_iter().chain([newest]))
}

/// Why a list may not be logged, or not yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ListRefusal {
    #[error("a list has at least {FEWEST} keepers")]
    TooShort,
    #[error("a list differs from the one before by exactly one keeper")]
    NotOneStep,
    #[error("the last change of keepers is not released yet")]
    InMidChange,
    #[error("a new keeper has not caught up yet")]
    NewcomerLags,
    #[error("too few of the keepers that would be listed are up to date")]
    WouldStop,
}

/// Whether `next` may follow the lists that are `current`, of which there are none before the first
/// listing. A keeper `is_ready` if it answers and has caught up.
pub fn may_change(
    current: &Quorum,
    next: &List,
    is_ready: impl Fn(&ReplicaId) -> bool,
) -> Result<(), ListRefusal> {
    let listed = current.voters();
    if next.len() < FEWEST {
        Err(ListRefusal::TooShort)
    } else if current.before_change() != current.after_change() {
        Err(ListRefusal::InMidChange)
    } else if !listed.is_empty() && listed.symmetric_difference(next).count() != 1 {
        Err(ListRefusal::NotOneStep)
    } else if !next.difference(&listed).all(&is_ready) {
        Err(ListRefusal::NewcomerLags)
    } else if !Quorum::new([next.clone()]).may_commit(is_ready) {
        Err(ListRefusal::WouldStop)
    } else {
        Ok(())
    }
}

/// The list to log now on the way to the `wanted` one, if any may be. Keepers join before any leaves,
/// so that a replacement never lessens the number of copies.
pub fn next_list(
    current: &Quorum,
    wanted: &List,
    is_ready: impl Fn(&ReplicaId) -> bool,
) -> Option<List> {
    let listed = current.voters();
    let toggled = |id: &ReplicaId| &listed ^ &List::from([*id]);
    let steps = if listed.is_empty() {
        vec![wanted.clone()]
    } else if wanted.is_subset(&listed) {
        listed.difference(wanted).map(toggled).collect()
    } else {
        wanted.difference(&listed).map(toggled).collect()
    };
    (steps.into_iter()).find(|next| may_change(current, next, &is_ready).is_ok())
}
