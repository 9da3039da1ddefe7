//! The signed lists of keepers, as the rules' sets and back, and a keeper's signature on the next
//! list or policy.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kedge_books::Directory;
use kedge_protocol::Refusal;
use kedge_rules::keepers::{Disk, List, in_force, may_change};
use kedge_rules::quorum::Quorum;
use kedge_store::{Head, ReplicaId};
use kedge_trust::{KeeperList, Policy, RosterEntry, Seqno, Signature, Statement, Term};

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

    /// Whether this log has nothing that these keepers are known to have released. A leader sends nothing
    /// beyond an opening until a majority of that opening's list counts.
    pub(super) fn has_kept_nothing(&self) -> bool {
        let (reach, identity) = (self.log.reach.borrow().clone(), &self.log.ledger.identity);
        match reach.held.entry.term {
            Term(0) => self.is_founding(),
            _ => reach.released_directory().keeper_list(identity).is_none(),
        }
    }

    /// The lists that would bind this log, had it ended at `seqno`.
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
    /// Says whether the keeper has the history, which a leader asks just before it lists a keeper, and
    /// then for its status. A newcomer needs only what the others have, or it might never be listed.
    ///
    /// Before a first list, that leader has found no list on any of its keepers. So none has vouched for
    /// anything, whatever it has lost. If they did not take that in, too few might ever wake.
    pub(super) async fn prepare_for_listing(&self, held: &Held) -> Result<bool, Refusal> {
        if held.lists().voters().is_empty() {
            let lost = (held.log.ledger.identity, Disk::Emptied);
            let renewing = self.change_note(move |note, _| {
                if (note.standing.identity, note.standing.disk) == lost {
                    note.standing.disk = Disk::New;
                }
            });
            renewing.await?;
        }
        Ok(match held.lists().contains(&self.host.id) {
            true => held.is_complete.load(Relaxed),
            false => held.has_history.load(Relaxed),
        })
    }

    pub(super) fn sign_list(
        &self,
        held: &Arc<Held>,
        next: &KeeperList,
    ) -> Result<Signature, Refusal> {
        self.sign_if(held, next, |directory| {
            is_due(directory, &held.log.ledger.head, &held.lists(), next)
        })
    }

    pub(super) fn sign_policy(
        &self,
        held: &Arc<Held>,
        next: &Policy,
    ) -> Result<Signature, Refusal> {
        self.sign_if(held, next, |directory| {
            directory.due_policy(held.log.ledger.identity).as_ref() == Some(next)
        })
    }

    /// Signs `next` if it `is_due` by the released directory.
    fn sign_if(
        &self,
        held: &Arc<Held>,
        next: &impl Statement,
        is_due: impl FnOnce(&Directory) -> bool,
    ) -> Result<Signature, Refusal> {
        let setup = &self.host.setup;
        let (answer, _) = self.answer_for(held)?;
        let directory = held.log.reach.borrow().released_directory().clone();
        (is_due(&directory) && answer.counts && !answer.is_fenced)
            .then(|| setup.own_key.sign(next))
            .ok_or_else(|| {
                Refusal::catching_up(format!("{} has not seen that change released", setup.name))
            })
    }
}
