//! Which keepers must agree, and which a successor may have.
//!
//! Invariant: an identity keeps the list that it opened with. Keepers change only by a recovery, whose
//! opening takes a step towards those that the operators have named.

use std::collections::BTreeSet;

use kedge_books::{Directory, Member};
use kedge_store::ReplicaId;
use kedge_trust::{Fingerprint, KeeperList, RosterEntry};

use crate::quorum::Quorum;
use crate::safeguards::Safeguard::BothKeeperListsAgree;

pub type List = BTreeSet<ReplicaId>;

pub fn ids(list: &KeeperList) -> List {
    (list.keepers.iter().map(|it| ReplicaId::of(&it.key))).collect()
}

/// The keepers that the operators have named.
pub fn wanted(directory: &Directory) -> List {
    (directory.keepers().map(|it| ReplicaId::of(&it.key))).collect()
}

/// The keepers that are named, and then those that are listed under `identity`.
pub fn keepers_in(directory: &Directory, identity: &Fingerprint) -> Vec<Member> {
    let listed = directory.keeper_list(identity).into_iter();
    let listed = listed.flat_map(|list| &list.keepers).map(Member::from);
    directory.keepers().cloned().chain(listed).collect()
}

/// The lists that bind whoever holds a log: its `newest`, and the `previous` one unless the newest is
/// known to be released. Only release 0.5.0 logged a second list under one identity.
///
/// A change reaches a few keepers, and one recovery goes by the new list alone. Another hears only
/// keepers without the change, and goes by the old. Their majorities need not meet.
pub fn in_force(previous: Option<List>, newest: List, is_released: bool) -> Quorum {
    let previous = previous.filter(|_| !is_released && BothKeeperListsAgree.is_kept());
    Quorum::new(previous.into_iter().chain([newest]))
}

/// Whether a successor may have the keepers `next`, where its parent has `listed` ones.
///
/// Those who stay must be a majority. A successor names only new keepers, and they restart before they
/// have its opening. None could wake, and the old ones would have no say.
pub fn may_follow(listed: &List, wanted: &List, next: &List) -> bool {
    next.len() >= KeeperList::FEWEST
        && (listed & wanted).is_subset(next)
        && next.is_subset(&(listed | wanted))
        && Quorum::new([next.clone()]).may_commit(|id| listed.contains(id))
}

/// The keepers to go on with now, if there is a step towards those that are `wanted`. One `is_ready` if
/// it counts and has caught up. None leaves before all have joined, so the copies never grow fewer.
pub fn next_list(
    listed: &List,
    wanted: &List,
    is_ready: impl Fn(&ReplicaId) -> bool,
) -> Option<List> {
    let newcomers = wanted - listed;
    let joining = newcomers.iter().filter(|id| is_ready(id));
    let joining = List::from_iter(joining.take(listed.len().saturating_sub(1)).copied());
    let steps = [
        newcomers.iter().all(&is_ready).then(|| wanted.clone()),
        (!joining.is_empty()).then(|| listed | &joining),
    ];
    steps.into_iter().flatten().find(|next| {
        may_follow(listed, wanted, next) && Quorum::new([next.clone()]).may_commit(&is_ready)
    })
}

/// The keepers `next` at their newest addresses, in a list's order, if they [may follow](may_follow)
/// those of `parent` by the `directory` at its end.
pub fn listing(
    directory: &Directory,
    parent: &Fingerprint,
    next: &List,
) -> Option<Vec<RosterEntry>> {
    let (listed, known) = (
        ids(directory.keeper_list(parent)?),
        keepers_in(directory, parent),
    );
    may_follow(&listed, &wanted(directory), next).then_some(())?;
    let entry = |id: &ReplicaId| known.iter().find(|it| ReplicaId::of(&it.key) == *id);
    let entries = next.iter().filter_map(entry).map(RosterEntry::from);
    Some(BTreeSet::from_iter(entries).into_iter().collect())
}
