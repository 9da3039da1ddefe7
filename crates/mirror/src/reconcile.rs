//! Compares what a mirror logged before it started, or under an ended identity, with the history that went on, by their roots.
//!
//! A link shows only where its own history ended. Every disk is rolled back, pays more than it lost,
//! and is recovered: the link then ends beyond this mirror's log, whose payments are gone all the same.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_follow::Search;
use kedge_local::lost::{self, Answers};
use kedge_tasks::offload;
use kedge_trust::{Checkpoint, Fingerprint, Link, Seqno};
use tokio::time::sleep;

use super::Mirror;
use super::books::Applied;
use super::log::Log;

const EVERY: Duration = Duration::from_secs(1);
/// Replicas that confirm reads, and leave a question open so often, have a hole in their history.
const MOST_UNANSWERED: usize = 5;

impl Mirror {
    pub(super) async fn keep_reconciling(&self) {
        let (home, identity) = (self.home.clone(), self.swarm.anchor.fingerprint());
        offload(move || home.log.await_reconciling(identity)).await;
        let (mut answers, mut unanswered) = (Answers::new(), 0);
        loop {
            sleep(EVERY).await;
            let Some(own) = self.books.applied().filter(Applied::is_own) else {
                continue;
            };
            if !self.home.log.is_reconciled() && unanswered < MOST_UNANSWERED {
                let replicas = own.replicas().unwrap_or_default();
                if !self
                    .compare(own.links().into(), &replicas, &mut answers)
                    .await
                {
                    unanswered += usize::from(self.barrier().await.is_ok());
                    continue;
                }
            }
            let (home, answers) = (self.home.clone(), answers.clone());
            offload(move || (home.log).reconcile(|| own.links(), &answers, &own.directory)).await;
        }
    }

    /// Adds to `answers` until it is clear where each log ends or parts. Says whether it became so.
    async fn compare(
        &self,
        links: Arc<[Link]>,
        replicas: &[Member],
        answers: &mut Answers,
    ) -> bool {
        let (network, anchor) = (self.home.setup.network.clone(), self.swarm.anchor.clone());
        let (identity, home) = (anchor.fingerprint(), self.home.clone());
        let search = Search::new(network, anchor, &self.key);
        let known = links.clone();
        for (under, end) in offload(move || before_gaps(&home.log, identity, &known)).await {
            let home = self.home.clone();
            match search.is_held_by(replicas, end).await {
                Some(false) => offload(move || home.log.set_aside_stretch(&under, end)).await,
                None if under == identity => return false,
                // What lies before a gap in an ended log is kept in any case.
                Some(true) | None => {}
            }
        }
        loop {
            let (home, links, known) = (self.home.clone(), links.clone(), answers.clone());
            let next = offload(move || {
                home.log.close_gaps(&links).ok()?;
                lost::next_to_compare(&*home.setup.disk, &links, &known).ok()?
            });
            // Whatever failed, reconciling meets it again, and raises the alarm.
            let Some(own) = next.await else { return true };
            match search.is_held_by(replicas, own).await {
                Some(is_held) => answers.push((own, is_held)),
                None => return false,
            }
        }
    }
}

/// The ends of the stretches that a gap cuts off from their log, and that no recovery admits to have
/// lost. A rollback leaves its payments there, once the mirror has come back from a snapshot. Blocks.
fn before_gaps(log: &Log, identity: Fingerprint, links: &[Link]) -> Vec<(Fingerprint, Checkpoint)> {
    let own = log.ends_left_behind(&identity).into_iter();
    let (mut ends, mut kept) = (
        Vec::from_iter(own.map(|end| (identity, end))),
        Seqno(u64::MAX),
    );
    for claims in links.iter().rev().map(Link::claims) {
        kept = kept.min(claims.lost_after().unwrap_or(claims.last));
        let parent = claims.previous.fingerprint();
        let earlier = log.ends_left_behind(&parent).into_iter().skip(1);
        ends.extend(
            earlier
                .filter(|end| end.seqno <= kept)
                .map(|end| (parent, end)),
        );
    }
    ends
}
