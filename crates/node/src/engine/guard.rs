//! Keeps Raft from discarding what this replica knows to be committed, and from committing what the
//! leader lacks.
//!
//! Raft trusts a leader to hold every committed entry. Where it would act on that trust, the gate
//! first waits for a [`Finding`] on that leader, which the replica fetches.

use std::time::Duration;

use kedge_local::machine::{self, Machine};
use kedge_protocol::Refusal;
use kedge_protocol::{Append, Checkpoint, Occasional, Vote};
use kedge_rules::clearance::Candidacy;
use kedge_rules::discard::{self, Finding};
use kedge_store::EntryId;
use kedge_trust::{Seqno, Term};
use openraft::raft::{AppendEntriesRequest, AppendError};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{Ending, Engine, types};

/// Disks that were rolled back can elect the same leader in the same term again.
const FINDING_LASTS: Duration = Duration::from_secs(1);

const TERM_USED_AGAIN: &str =
    "its log and the leader's differ, since replicas were cloned or rolled back";

#[derive(Default)]
pub struct Guard {
    /// Of the leader of that term.
    finding: Mutex<Option<(Term, Finding, Instant)>>,
    doubted: Mutex<Option<Candidacy>>,
    news: Notify,
}

impl Guard {
    fn finding_on(&self, leader: Candidacy) -> Option<Finding> {
        let (term, finding, when) = (*self.finding.lock())?;
        (term == leader.term && when.elapsed() < FINDING_LASTS).then_some(finding)
    }

    fn doubt(&self, leader: Candidacy) {
        *self.doubted.lock() = Some(leader);
        self.news.notify_one();
    }
}

impl Engine {
    /// Refuses entries that would displace committed ones, or that Raft would take for those it has.
    ///
    /// Most replicas are put back from images, and use a term again. Raft takes a sound replica's
    /// unreleased payment for theirs, since it compares only ids, and that replica shows it as settled.
    pub(super) async fn check_truncation(&self, append: &Append) -> Result<(), Refusal> {
        // An idle leader that has forgotten entries sends none that differ. Late messages look alike.
        let (core, leader) = (&self.core, append.leader.candidacy);
        if append.commit < core.applied.borrow().entry && self.guard.finding_on(leader).is_none() {
            self.guard.doubt(leader);
        }
        let before = (append.previous, append.occasional.tree);
        let Some(parting) = core.log.window.read().parting(before, &append.entries) else {
            return Ok(());
        };
        self.allow(leader, |counts, finding| {
            discard::may_truncate(counts, core.ledger.committed(), parting.kept, finding)
        })?;
        // Raft never compares or drops what it has committed. A new engine has committed only what
        // is sealed.
        let (first, applied) = (parting.first, core.applied.borrow().entry);
        let committed = (core.log.release.last_committed()).max(applied.map(|it| it.index));
        if Some(first.index) <= committed {
            core.end(Ending::Diverged(TERM_USED_AGAIN.into()));
        } else if parting.has_same_id {
            self.drop_from(first, append.leader).await;
        } else {
            return Ok(());
        }
        Err(Refusal::catching_up(TERM_USED_AGAIN))
    }

    /// Raft drops an entry only for another id in its place.
    async fn drop_from(&self, first: EntryId, leader: Vote) {
        let term = Term(first.term.0.saturating_sub(1));
        let displacing = AppendEntriesRequest {
            vote: types::raft_vote(leader),
            prev_log_id: Some(types::log_id(EntryId { term, ..first })),
            entries: Vec::new(),
            leader_commit: None,
        };
        if let Ok(Err(AppendError::Conflict { .. })) = self.raft.append_entries(displacing).await {
            tracing::warn!("this replica drops unreleased entries: {TERM_USED_AGAIN}");
            let undo = move |machine: &mut Machine| machine.roll_back_from(first.index);
            machine::with(&self.core.machine, |_| usize::MAX, undo).await;
        }
    }

    /// As much of the leader's commit point as this log is shown to share, once the append's blocks
    /// have been executed. Raft would take all that it holds from the same term.
    pub(super) fn proven_commit(&self, append: &Append) -> Option<EntryId> {
        let (window, commit) = (self.core.log.window.read(), append.commit?);
        let Occasional {
            tree,
            committed_tree,
            ..
        } = append.occasional;
        if window.holds(commit, committed_tree) {
            return Some(commit);
        }
        // A leader has no tree for what has left its memory, but a block replays only on its own.
        // One of an earlier release sends none at all.
        let has_block = || append.entries.iter().any(|it| it.block().is_some());
        let is_shown = tree.is_some() || has_block() || committed_tree.is_none();
        let previous = (append.previous).filter(|it| is_shown && window.holds(*it, tree))?;
        Some(std::cmp::min_by_key(commit, previous, |id| id.index))
    }

    pub(super) fn check_set_aside(&self, leader: Candidacy) -> Result<(), Refusal> {
        self.allow(leader, discard::may_set_aside)
    }

    fn allow(
        &self,
        leader: Candidacy,
        rule: impl FnOnce(bool, Option<Finding>) -> bool,
    ) -> Result<(), Refusal> {
        if rule(self.log_summary().counts, self.guard.finding_on(leader)) {
            return Ok(());
        }
        self.guard.doubt(leader);
        Err(Refusal::catching_up(
            "this replica is comparing its ledger with the leader's",
        ))
    }

    /// Waits for a leader whose ledger must be compared with this replica's.
    pub async fn doubted(&self) -> Candidacy {
        loop {
            self.guard.news.notified().await;
            if let Some(leader) = self.guard.doubted.lock().take() {
                return leader;
            }
        }
    }

    pub fn note_finding(&self, leader: Term, finding: Finding) {
        *self.guard.finding.lock() = Some((leader, finding, Instant::now()));
    }

    /// The ledger at its commit point, unless this epoch has committed nothing yet.
    pub fn commit_checkpoint(&self) -> Option<Checkpoint> {
        self.checkpoint_at(self.core.ledger.committed())
    }

    /// The end of the block that holds `seqno`, if that is in memory.
    pub fn checkpoint_at(&self, seqno: Seqno) -> Option<Checkpoint> {
        self.core.ledger.checkpoint_at(seqno)
    }
}
