//! The signed lists of keepers, as the rules' sets and back, and a keeper's signature on the next.

use std::sync::Arc;

use kedge_books::Directory;
use kedge_protocol::Refusal;
use kedge_rules::keepers::{List, in_force, may_change};
use kedge_rules::quorum::Quorum;
use kedge_store::{Head, ReplicaId};
use kedge_trust::{KeeperList, RosterEntry, Seqno, Signature};

use super::{Held, Keeper};

pub fn ids(list: &KeeperList) -> List {
    (list.keepers.iter().map(|it| ReplicaId::of(&it.key))).collect()
}

/// The keepers that the operators have named.
pub fn wanted(directory: &Directory) -> List {
    (directory.keepers().map(|it| ReplicaId::of(&it.key))).collect()
}

/// The list after the newest in `directory` that has the keepers `next`. `None` unless the operators
/// have named each that it adds, and removed each that it drops.
pub fn list_of(directory: &Directory, head: &Head, next: &List) -> Option<KeeperList> {
    let identity = head.key.fingerprint();
    let listed = directory
        .keeper_list(&identity)
        .map(ids)
        .unwrap_or_default();
    let known = super::keepers_in(directory, &identity);
    let entry = |id| {
        known
            .iter()
            .find(|it| ReplicaId::of(&it.key) == id)
            .map(RosterEntry::from)
    };
    let entries = next.iter().copied().map(entry).collect::<Option<_>>()?;
    let last = directory.lineage().last_keeper_list();
    ((&listed & &wanted(directory)).is_subset(next))
        .then(|| KeeperList::after(last, head.ledger, identity, entries))
}

/// Whether the released `directory` calls for `next` after the `current` lists: one keeper more or
/// fewer, or the same at new addresses.
pub fn is_due(directory: &Directory, head: &Head, current: &Quorum, next: &KeeperList) -> bool {
    let keepers = ids(next);
    list_of(directory, head, &keepers).as_ref() == Some(next)
        && (*current == Quorum::new([keepers.clone()])
            || may_change(current, &keepers, |_| true).is_ok())
}

impl Held {
    /// The lists that bind this log at its end. There are none before the first listing.
    pub(super) fn lists(&self) -> Quorum {
        self.lists_at(self.log.end().seqno)
    }

    /// The same, had it ended at `seqno`.
    pub(super) fn lists_at(&self, seqno: Seqno) -> Quorum {
        let (reach, identity) = (self.log.reach.borrow(), &self.log.ledger.identity);
        let mut lists = reach
            .directory_at(seqno)
            .lineage()
            .keeper_lists_of(identity);
        let Some(newest) = lists.pop() else {
            return Quorum::default();
        };
        let is_released = reach.released_directory().keeper_list(identity) == Some(newest);
        in_force(lists.pop().map(ids), ids(newest), is_released)
    }
}

impl Keeper {
    pub(super) fn sign_list(
        &self,
        held: &Arc<Held>,
        next: &KeeperList,
    ) -> Result<Signature, Refusal> {
        let setup = &self.host.setup;
        let (answer, _) = self.answer_for(held)?;
        let directory = held.log.reach.borrow().released_directory().clone();
        let is_due = is_due(&directory, &held.log.ledger.head, &held.lists(), next);
        (is_due && answer.counts && !answer.is_fenced)
            .then(|| setup.own_key.sign(next))
            .ok_or_else(|| {
                Refusal::catching_up(format!("{} has not seen that change released", setup.name))
            })
    }
}
