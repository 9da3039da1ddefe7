//! The recent end of the log, in memory. Older entries are read back from their sealed segments.

use std::collections::VecDeque;
use std::ops::Range;

use kedge_protocol::Checkpoint;
use kedge_rules::discard;
use kedge_rules::keepers::End;
use kedge_rules::quorum::Quorum;
use kedge_store::bounds::Fill;
use kedge_store::{Entry, EntryId, Head, Index, Membership, Payload};
use kedge_trust::{BlockHeader, Fingerprint, Hash, Seqno, Time};

use crate::OwnSegment;

/// Sealed entries stay in memory until all come to this many bytes, for followers that lag a little.
const KEPT_BYTES: usize = 96 << 20;

pub struct Window {
    /// The entry before the first that this run of the engine can supply.
    base: Option<EntryId>,
    /// Contiguous, and never without the log's last entry once there is one after `base`.
    entries: VecDeque<Entry>,
    bytes: usize,
    /// Of the segment in which the log ends.
    fill: Fill,
    /// The one with which the sealed segments end, and all since.
    memberships: Vec<(EntryId, Membership)>,
    /// The first entry of each term since `base`.
    terms: Vec<EntryId>,
    /// The segments sealed since `base`, each with its last entry.
    sealed: Vec<(Index, OwnSegment)>,
    /// Where the newest sealed segment ends.
    sealed_end: Option<(EntryId, Seqno)>,
    start: Seqno,
    start_root: Hash,
    /// The highest commit point in any entry that has been cut off.
    cut_commit: Seqno,
}

/// An entry from which a log must give way to a leader's.
pub struct Parting {
    /// As the leader names it.
    pub first: EntryId,
    /// The last seqno before it.
    pub kept: Seqno,
    /// Replicas that were cloned or rolled back have used its term again.
    pub has_same_id: bool,
}

impl Window {
    pub fn new(head: &Head) -> Self {
        let start = Seqno(head.start.size());
        Self {
            base: head.previous,
            entries: VecDeque::new(),
            bytes: 0,
            fill: Fill::default(),
            memberships: head.membership.iter().cloned().collect(),
            terms: Vec::new(),
            sealed: Vec::new(),
            sealed_end: head.previous.map(|previous| (previous, start)),
            start,
            start_root: head.start.root(),
            cut_commit: Seqno(0),
        }
    }

    pub fn base(&self) -> Option<EntryId> {
        self.base
    }

    pub fn last(&self) -> Option<EntryId> {
        self.entries.back().map(|entry| entry.id).or(self.base)
    }

    pub fn last_seqno(&self) -> Seqno {
        self.entries
            .iter()
            .rev()
            .find_map(Entry::block)
            .map_or(self.start, |block| block.last())
    }

    /// The highest commit point that was signed or sealed. Every block here has been verified.
    pub fn signed_commit(&self) -> Seqno {
        let last = self.entries.iter().rev().find_map(Entry::block);
        let signed = last.and_then(|block| BlockHeader::peek(&block.signature).ok());
        let sealed = self.sealed_end.map(|(_, seqno)| seqno);
        let known = signed.map(|header| header.commit).max(sealed);
        known.unwrap_or_default().max(self.cut_commit)
    }

    /// The entries from `first` to the next block with transactions, and where that ends.
    pub fn next_block(&self, first: Index) -> Option<(Vec<Entry>, End)> {
        let mut entries = Vec::new();
        let end = (self.range(first.0..u64::MAX))
            .inspect(|entry| entries.push((*entry).clone()))
            .find_map(end_of)?;
        Some((entries, end))
    }

    /// The time of the first block with transactions after the entry `index`, if that is in memory.
    pub fn time_after(&self, index: Index) -> Option<Time> {
        let mut later = self.range(index.0.saturating_add(1)..u64::MAX);
        later.find_map(|entry| Some(entry.block()?.stamp?.time))
    }

    /// The end of the block of this epoch that holds `seqno`, if that is here.
    pub fn checkpoint_at(&self, seqno: Seqno) -> Option<Checkpoint> {
        if seqno <= self.start {
            let root = self.start_root;
            return (seqno == self.start && self.base.is_some())
                .then_some(Checkpoint { seqno, root });
        }
        let blocks = self.entries.iter().rev().filter_map(Entry::block);
        let block = blocks
            .take_while(|block| block.last() >= seqno)
            .find(|block| block.first <= seqno)?;
        let header = BlockHeader::peek(&block.signature).ok()?;
        Some(Checkpoint {
            seqno: header.size,
            root: header.root,
        })
    }

    /// The last block with transactions up to the entry `index`, if memory shows that.
    pub fn end_by(&self, index: Index) -> Option<End> {
        let mut earlier = (0..=index.0).rev().map(Index);
        let (stop, found) = earlier.find_map(|index| match self.get(index) {
            Some(entry) => Some((index, Some(end_of(entry)?))),
            None => Some((index, None)),
        })?;
        let (seqno, root) = (self.start, self.start_root);
        let base = self.base.filter(|base| base.index == stop);
        found.or(base.map(|entry| End { seqno, entry, root }))
    }

    /// The last block with transactions up to the entry `id`, if that entry is here.
    pub fn end_at(&self, id: EntryId) -> Option<End> {
        self.holds(id, None).then(|| self.end_by(id.index))?
    }

    /// Whether this log has the entry `id`, and no other tree there than a leader's `tree`.
    pub fn holds(&self, id: EntryId, tree: Option<Checkpoint>) -> bool {
        let is_own = |tree| (self.end_by(id.index)).is_none_or(|own| own.checkpoint() == tree);
        self.get(id.index).map(|own| own.id).or(self.base) == Some(id) && tree.is_none_or(is_own)
    }

    /// Where this log is seen to part from a leader's, which has `tree` at `previous`, and then `entries`.
    pub fn parting(
        &self,
        (previous, tree): (Option<EntryId>, Option<Checkpoint>),
        entries: &[Entry],
    ) -> Option<Parting> {
        if let Some((previous, tree)) = previous.zip(tree)
            && let Some(own) = self.end_at(previous).filter(|it| it.checkpoint() != tree)
        {
            // A shorter tree may be the beginning of the leader's.
            let is_shorter = own.seqno < tree.seqno;
            return Some(self.parting_at(if is_shorter { previous } else { own.entry }));
        }
        let differs = |id: EntryId, entry: Option<&Entry>| match self.get(id.index) {
            Some(own) => own.id != id || entry.is_some_and(|entry| !is_alike(own, entry)),
            None => self.sealed_end.is_some_and(|(sealed, _)| {
                id.index <= sealed.index && discard::contradicts(id, sealed)
            }),
        };
        let theirs = entries.iter().map(|entry| (entry.id, Some(entry)));
        let mut theirs = previous.map(|id| (id, None)).into_iter().chain(theirs);
        let (first, _) = theirs.find(|(id, entry)| differs(*id, *entry))?;
        Some(self.parting_at(first))
    }

    fn parting_at(&self, first: EntryId) -> Parting {
        let dropped = self.range(first.index.0..u64::MAX).find_map(Entry::block);
        let kept = dropped.map_or(self.last_seqno(), |block| Seqno(block.first.index()));
        Parting {
            first,
            kept: self.get(first.index).map_or(Seqno(0), |_| kept),
            has_same_id: self.holds(first, None),
        }
    }

    pub fn sealed_end(&self) -> Option<(EntryId, Seqno)> {
        self.sealed_end
    }

    pub fn fill(&self) -> Fill {
        self.fill
    }

    pub fn membership(&self) -> Membership {
        self.memberships
            .last()
            .map(|(_, members)| members.clone())
            .unwrap_or_default()
    }

    pub fn quorum(&self) -> Quorum {
        let now = self.memberships.last();
        now.map(|(_, now)| Quorum::of(now)).unwrap_or_default()
    }

    pub fn is_member(&self, key: &Fingerprint) -> bool {
        self.memberships
            .last()
            .is_some_and(|(_, now)| now.members.values().any(|member| member.key == *key))
    }

    pub fn get(&self, index: Index) -> Option<&Entry> {
        let offset = index.0.checked_sub(self.entries.front()?.id.index.0)?;
        self.entries.get(usize::try_from(offset).ok()?)
    }

    /// The id of an entry after `base`, even if it has left memory.
    pub fn id_at(&self, index: Index) -> Option<EntryId> {
        let term = self.terms.iter().rfind(|first| first.index <= index)?.term;
        Some(EntryId { term, index })
    }

    /// The entries of `range` that are in memory, from its start.
    pub fn range(&self, range: Range<u64>) -> impl Iterator<Item = &Entry> {
        range.map_while(|index| self.get(Index(index)))
    }

    /// The sealed segment that holds `index`, if that entry has left memory.
    pub fn evicted(&self, index: Index) -> Option<OwnSegment> {
        let is_after_base = self.base.is_none_or(|base| index > base.index);
        let is_gone = is_after_base && index < self.entries.front()?.id.index;
        let at = self.sealed.partition_point(|(last, _)| *last < index);
        is_gone.then(|| self.sealed[at].1)
    }

    pub fn push(&mut self, entry: Entry) {
        if let Payload::Members(members) = &entry.payload {
            self.memberships.push((entry.id, members.decode()));
        }
        if self
            .terms
            .last()
            .is_none_or(|last| last.term != entry.id.term)
        {
            self.terms.push(entry.id);
        }
        self.bytes += entry.encoded_len();
        self.fill.add(&entry);
        self.entries.push_back(entry);
        // One by one, so that the next entries reuse their memory. Freed a segment at a time, it
        // would go back to the kernel, and every block would wait for new pages.
        let sealed_end = self.sealed.last().map(|(last, _)| *last);
        let is_sealed = |entry: &mut Entry| Some(entry.id.index) < sealed_end;
        while self.bytes > KEPT_BYTES
            && let Some(entry) = self.entries.pop_front_if(is_sealed)
        {
            self.bytes -= entry.encoded_len();
        }
    }

    pub fn truncate_after(&mut self, last: Option<Index>) {
        self.cut_commit = self.signed_commit();
        while let Some(entry) = self
            .entries
            .pop_back_if(|entry| Some(entry.id.index) > last)
        {
            self.bytes -= entry.encoded_len();
        }
        self.fill = Fill::default();
        let open = self.entries.iter().rev().take_while(|it| !it.closes());
        let open = self.entries.range(self.entries.len() - open.count()..);
        open.for_each(|entry| self.fill.add(entry));
        self.terms.retain(|first| Some(first.index) <= last);
        self.memberships.retain(|(id, _)| Some(id.index) <= last);
    }

    /// Notes that the entries up to `last` are now in `segment`, and so may leave memory.
    pub(crate) fn seal(&mut self, last: EntryId, seqno: Seqno, segment: OwnSegment) {
        self.sealed.push((last.index, segment));
        self.sealed_end = Some((last, seqno));
        let sealed = (self.memberships).partition_point(|(id, _)| id.index <= last.index);
        self.memberships.drain(..sealed.saturating_sub(1));
    }
}

/// Where a log ends whose last entry this is, if it is a block with transactions.
pub fn end_of(entry: &Entry) -> Option<End> {
    let block = entry.block().filter(|block| block.count > 0)?;
    Some(End {
        seqno: block.last(),
        entry: entry.id,
        root: BlockHeader::peek(&block.signature).ok()?.root,
    })
}

/// A block's signature covers all of it.
fn is_alike(own: &Entry, theirs: &Entry) -> bool {
    match own.block().zip(theirs.block()) {
        Some((own, theirs)) => own.signature == theirs.signature,
        None => own.payload == theirs.payload,
    }
}
