//! How far the keepers have one leader's log.
//!
//! Invariant: a block is *kept* once a majority of its list has confirmed it and all before it are
//! kept. A block that changes the list needs a majority of the list before it too.

use std::collections::{BTreeMap, VecDeque};

use kedge_store::{EntryId, ReplicaId};
use kedge_trust::Fingerprint;

use super::answer::{Answer, End, Tally};
use super::lists::List;
use crate::quorum::Quorum;
use crate::safeguards::Safeguard::{BothKeeperListsAgree, KeepersEndsAreComparedByRoot};

/// The keepers' answers to one leader in one term.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Kept {
    tally: Tally,
    /// The keepers' ends that lie in this leader's log.
    synced: BTreeMap<ReplicaId, EntryId>,
    /// Each list that still has a say, with the first block that needs it.
    lists: VecDeque<(EntryId, List)>,
    through: Option<EntryId>,
}

impl Kept {
    pub fn new(identity: Fingerprint) -> Self {
        Self {
            tally: Tally::new(identity),
            synced: BTreeMap::new(),
            lists: VecDeque::new(),
            through: None,
        }
    }

    /// Notes the list as the leader's next block leaves it. For a term's first block, this is called
    /// for each list in order, from the last that the leader knows to be released.
    pub fn note_list(&mut self, block: EntryId, list: &List) {
        if self.lists.back().is_none_or(|(_, last)| last != list) {
            self.lists.push_back((block, list.clone()));
        }
    }

    /// Forgets a block that never reached the log.
    pub fn withdraw(&mut self, block: EntryId) {
        self.lists.retain(|(since, _)| *since < block);
    }

    /// Notes an answer, and says whether more is kept. `place` finds the keeper's end in the leader's
    /// log, by root. It may add the entries without transactions that follow, which keepers get later.
    ///
    /// The replicas are cloned, and both leaders write an entry with the same id. The keepers take the
    /// clone's. The other leader sees its own id in their answers, and acknowledges what none has.
    pub fn note(&mut self, answer: Answer, place: impl FnOnce(&End) -> Option<EntryId>) -> bool {
        let by_id = |end: End| (!KeepersEndsAreComparedByRoot.is_kept()).then_some(end.entry);
        match answer.end.and_then(|end| place(&end).or(by_id(end))) {
            Some(entry) => self.synced.insert(answer.keeper, entry),
            None => self.synced.remove(&answer.keeper),
        };
        self.tally.note(answer);
        let further = self.ends().filter(|end| Some(*end) > self.through);
        let Some(through) = further.filter(|end| self.is_confirmed(*end)).max() else {
            return false;
        };
        self.through = Some(through);
        while self
            .lists
            .get(1)
            .is_some_and(|(since, _)| *since <= through)
        {
            self.lists.pop_front();
        }
        true
    }

    /// The last block that is kept. It never falls.
    pub fn through(&self) -> Option<EntryId> {
        self.through
    }

    /// The lists whose majorities a read needs now. There are none before the first listing.
    pub fn quorum(&self) -> Quorum {
        Quorum::new(self.lists.iter().map(|(_, list)| list.clone()))
    }

    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    /// How far a keeper has this leader's log, whether or not it counts.
    pub fn synced(&self, keeper: &ReplicaId) -> Option<EntryId> {
        self.synced.get(keeper).copied()
    }

    fn ends(&self) -> impl Iterator<Item = EntryId> {
        self.synced.values().copied()
    }

    fn is_listed_at(&self, entry: EntryId) -> bool {
        self.lists.front().is_some_and(|(since, _)| *since <= entry)
    }

    fn is_confirmed(&self, block: EntryId) -> bool {
        let mut needed = block;
        for (since, list) in self.lists.iter().rev().filter(|(since, _)| *since <= block) {
            let has =
                |id: &_| self.tally.confirming(id).is_some() && self.synced(id) >= Some(needed);
            if !Quorum::new([list.clone()]).may_commit(has) {
                return false;
            }
            if !BothKeeperListsAgree.is_kept() {
                break;
            }
            needed = *since;
        }
        self.is_listed_at(block)
    }
}
