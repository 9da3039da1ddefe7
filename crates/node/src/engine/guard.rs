//! Keeps Raft from discarding what this replica knows to be committed.
//!
//! Raft trusts a leader to hold every committed entry. Where it would act on that trust, the gate
//! first waits for a [`Finding`] on that leader, which the replica fetches.

use std::time::Duration;

use kedge_protocol::Refusal;
use kedge_protocol::{Append, Checkpoint};
use kedge_rules::clearance::Candidacy;
use kedge_rules::discard::{self, Finding};
use kedge_trust::{Seqno, Term};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Engine;

/// Disks that were rolled back can elect the same leader in the same term again.
const FINDING_LASTS: Duration = Duration::from_secs(1);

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
    /// Refuses entries that would displace committed ones.
    pub(super) fn check_truncation(&self, append: &Append) -> Result<(), Refusal> {
        // An idle leader that has forgotten entries sends none that differ. Late messages look alike.
        let leader = append.leader.candidacy;
        if append.commit < self.core.applied.borrow().entry
            && self.guard.finding_on(leader).is_none()
        {
            self.guard.doubt(leader);
        }
        let kept = self
            .core
            .log
            .window
            .read()
            .kept_by(append.previous, &append.entries);
        kept.map_or(Ok(()), |kept| {
            self.allow(leader, |counts, finding| {
                discard::may_truncate(counts, self.core.ledger.committed(), kept, finding)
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
