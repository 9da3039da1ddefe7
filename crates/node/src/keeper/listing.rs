//! The list of keepers as this one's log has it, and its signature on the next policy.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kedge_protocol::Refusal;
use kedge_rules::keepers::{ids, in_force, wanted};
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::{Policy, Seqno, Signature, Term};

use super::{Held, Keeper};

impl Held {
    /// The lists that bind this log at its end. There are none before the first listing.
    pub(super) fn lists(&self) -> Quorum {
        self.lists_at(self.log.end().seqno)
    }

    /// Whether `keeper` is listed, or named to be.
    pub(super) fn expects(&self, keeper: &ReplicaId) -> bool {
        self.lists().contains(keeper)
            || wanted(self.log.reach.borrow().newest_directory()).contains(keeper)
    }

    /// Whether the operators' names for other keepers are released, and so is the list that those would replace.
    pub(super) fn calls_for_other_keepers(&self) -> bool {
        let (lists, reach) = (self.lists(), self.log.reach.borrow());
        (reach.released_directory()).keepers_are_changing(&self.log.ledger.identity)
            && lists == lists.after_change()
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
    /// A leader asks this before it lists a keeper, and then for its status. A newcomer needs only what
    /// the others have, or it might never be listed.
    pub(super) fn has_history(&self, held: &Held) -> bool {
        match held.lists().contains(&self.host.id) {
            true => held.is_complete.load(Relaxed),
            false => held.has_history.load(Relaxed),
        }
    }

    /// Signs `next` if the released directory calls for it.
    pub(super) fn sign_policy(
        &self,
        held: &Arc<Held>,
        next: &Policy,
    ) -> Result<Signature, Refusal> {
        let setup = &self.host.setup;
        let (answer, _) = self.answer_for(held)?;
        let directory = held.log.reach.borrow().released_directory().clone();
        let is_due = directory.due_policy(held.log.ledger.identity).as_ref() == Some(next);
        (is_due && answer.counts && !answer.is_fenced)
            .then(|| setup.own_key.sign(next))
            .ok_or_else(|| {
                Refusal::catching_up(format!("{} has not seen that change released", setup.name))
            })
    }
}
