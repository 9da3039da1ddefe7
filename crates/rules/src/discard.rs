//! When a replica may give up entries of its own log.
//!
//! Within the faults that the service survives, no leader lacks a committed entry, and nothing here
//! ever refuses one. Beyond them, loss must be loud:
//!
//! Four of seven hold a payment, and two of them are rolled back. Those two and the other three
//! call the roll, and reopen without it. The last two return, and follow them in silence.
//!
//! So a disk that counts keeps what it knows to be committed, until the leader shows that it has the
//! same. If the leader does not, the replica reports a [`Loss`], and all stop until a recovery.

use std::collections::BTreeSet;

use kedge_store::{Entry, EntryId, Index, ReplicaId};
use kedge_trust::{BlockHeader, PublicKey, Seqno, Term};
use serde::{Deserialize, Serialize};

use super::quorum::Quorum;

/// A replica that lags by more transactions than this restores instead of following the log.
const FAR_BEHIND: u64 = 4_000_000;

/// Whether a leader's ledger has the same root as a follower's, at the follower's commit point.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Finding {
    Held,
    Lacking,
    /// It cannot read that part of its history just now.
    Unknown,
}

/// Committed transactions that the service has gone on without.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Loss {
    /// The last seqno that both histories are known to share.
    pub after: Seqno,
    /// False if the search for it was cut short, so that they may share more.
    pub is_exact: bool,
    /// The commit point of the history that was left behind.
    pub through: Seqno,
    /// The name of a replica that holds that history.
    pub witness: String,
}

impl Loss {
    /// Of several reports, the least counts. The first to arrive stops the leader, and so cuts short
    /// the other witnesses' searches.
    pub fn rank(&self) -> (bool, Seqno) {
        (!self.is_exact, self.after)
    }
}

/// The commit point that the identity signed in the last block of a log. Each block carries one, and
/// an idle leader signs an empty block to carry the last.
pub fn signed_commit<'a>(
    entries: impl DoubleEndedIterator<Item = &'a Entry>,
    key: &PublicKey,
) -> Seqno {
    let last = entries.rev().find_map(Entry::block);
    let header = last.and_then(|block| BlockHeader::verify(&block.signature, key).ok());
    header.map_or(Seqno(0), |header| header.commit)
}

/// Whether a log may be cut back to end at seqno `kept`, at a leader's wish.
pub fn may_truncate(counts: bool, committed: Seqno, kept: Seqno, leader: Option<Finding>) -> bool {
    !counts || kept >= committed || leader == Some(Finding::Held)
}

/// Whether a log may be set aside for a copy of another's. A leader that cannot read its old
/// entries cannot send them either, so a copy is then the only way to catch up.
pub fn may_set_aside(counts: bool, leader: Option<Finding>) -> bool {
    !counts || matches!(leader, Some(Finding::Held | Finding::Unknown))
}

/// Whether a leader's own log settles what was committed by `term`. One of an earlier term may have
/// been deposed, and must first have a majority confirm that it leads.
pub fn may_judge(leads: Term, term: Term) -> bool {
    leads >= term
}

/// Whether a leader's entry `theirs` shows that its log lacks `own`, which is at the same index or a
/// later one. Terms never fall along a log.
pub fn contradicts(theirs: EntryId, own: EntryId) -> bool {
    theirs.term > own.term || (theirs.index == own.index && theirs != own)
}

pub fn is_far_behind(own: Seqno, sealed_by_leader: Seqno) -> bool {
    sealed_by_leader.0 > own.0.saturating_add(FAR_BEHIND)
}

/// Whether a peer's open segments may replace a sound log. All of that must be older than what the
/// peer has sealed: then each of its entries is either in the sealed ledger or was never committed.
pub fn is_superseded(own_last: Option<EntryId>, sealed_by_peer: Option<EntryId>) -> bool {
    Index::after(sealed_by_peer) > Index::after(own_last)
}

/// The entry before the block at `seqno`, which does not replay, if it is safe to end the log there.
/// The log is `entries`, after `previous`, and the best of the other logs ends at `shared`.
///
/// Followers execute a block before they take it, so a leader with corrupted memory can leave a
/// false one only in its own log. A block that another disk may hold, or that was signed as
/// committed, points to a fault in this program instead, and is never dropped.
pub fn before_false_block<'a>(
    previous: Option<EntryId>,
    entries: impl Iterator<Item = &'a Entry> + Clone,
    seqno: Seqno,
    shared: EntryId,
) -> Option<EntryId> {
    let holds = |entry: &&Entry| {
        entry
            .block()
            .is_some_and(|block| block.count > 0 && block.last() >= seqno)
    };
    let entry = entries.clone().find(holds)?;
    let first = entry.block()?.first;
    let mut headers = entries
        .clone()
        .filter_map(Entry::block)
        .map(|block| BlockHeader::peek(&block.signature));
    let is_uncommitted = headers.all(|header| header.is_ok_and(|header| header.commit < first));
    let earlier = entries
        .map(|earlier| earlier.id)
        .take_while(|id| *id < entry.id);
    (is_uncommitted && first <= seqno && entry.id > shared).then(|| earlier.last().or(previous))?
}

/// Whether a leader may drop its own block, because so many cannot reproduce it that it never commits.
pub fn is_refuted(quorum: &Quorum, against: &BTreeSet<ReplicaId>) -> bool {
    !quorum.may_commit(|id| !against.contains(id))
}

/// What is wrong with a replica's own log as it starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trouble {
    /// Its bytes are gone, or are not what was written.
    Damaged,
    /// Entries are missing from its middle, which another replica may have.
    Holed,
    /// The disk refused to read it. `lasting` says that it has for some time.
    Unreadable { lasting: bool },
    /// It is intact, and a later release wrote it.
    NewerFormat,
}

/// Whether the disk must stop counting, and take a copy of another's log. A disk that no longer
/// counts can only be made whole by a leader, so one that may yet be sound waits for that.
pub fn gives_up_on_log(trouble: Trouble, has_donor: bool) -> bool {
    match trouble {
        Trouble::Damaged => true,
        Trouble::Holed => has_donor,
        Trouble::Unreadable { lasting } => lasting && has_donor,
        Trouble::NewerFormat => false,
    }
}
