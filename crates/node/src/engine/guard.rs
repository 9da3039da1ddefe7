//! Keeps Raft from discarding what this replica knows to be committed.
//!
//! Raft trusts a leader to hold every committed entry. Where it would act on that trust, the gate
//! first waits for a [`Finding`] on that leader, which the replica fetches.

use kedge_trust::{Seqno, Term};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Engine;
use crate::Refusal;
use crate::protocol::{Append, Checkpoint};
use crate::rules::clearance::Candidacy;
use crate::rules::discard::{self, Finding};

#[derive(Default)]
pub struct Guard {
    /// Of the leader of that term.
    finding: Mutex<Option<(Term, Finding)>>,
    doubted: Mutex<Option<Candidacy>>,
    news: Notify,
}

impl Engine {
    /// Refuses entries that would displace committed ones.
    pub(super) fn check_truncation(&self, append: &Append) -> Result<(), Refusal> {
        let kept = self
            .core
            .log
            .window
            .read()
            .kept_by(append.previous, &append.entries);
        kept.map_or(Ok(()), |kept| {
            self.allow(append.leader.candidacy, |counts, finding| {
                discard::may_truncate(counts, self.committed(), kept, finding)
            })
        })
    }

    pub(super) fn check_set_aside(&self, leader: Candidacy) -> Result<(), Refusal> {
        self.allow(leader, discard::may_set_aside)
    }

    fn allow(
        &self,
        leader: Candidacy,
        rule: impl FnOnce(bool, Option<Finding>) -> bool,
    ) -> Result<(), Refusal> {
        let finding = self
            .guard
            .finding
            .lock()
            .filter(|(term, _)| *term == leader.term);
        if rule(
            self.log_summary().counts,
            finding.map(|(_, finding)| finding),
        ) {
            return Ok(());
        }
        *self.guard.doubted.lock() = Some(leader);
        self.guard.news.notify_one();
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
        *self.guard.finding.lock() = Some((leader, finding));
    }

    /// The last seqno that was sealed, signed as committed, or applied.
    pub(super) fn committed(&self) -> Seqno {
        let applied = self.core.applied.borrow().seqno;
        self.core.log.window.read().signed_commit().max(applied)
    }

    /// The ledger at its commit point, unless this epoch has committed nothing yet.
    pub fn commit_checkpoint(&self) -> Option<Checkpoint> {
        self.checkpoint_at(self.committed())
    }

    /// The end of the block that holds `seqno`, if that is in memory.
    pub fn checkpoint_at(&self, seqno: Seqno) -> Option<Checkpoint> {
        self.core.log.window.read().checkpoint_at(seqno)
    }
}
