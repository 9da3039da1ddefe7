//! Compares the logs of ended identities with the history that went on, by their roots.
//!
//! A link shows only where its own history ended. Every disk is rolled back, pays more than it lost,
//! and is recovered: the link then ends beyond this mirror's log, whose payments are gone all the same.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_follow::Search;
use kedge_local::lost::{self, Answers};
use kedge_tasks::offload;
use kedge_trust::Link;
use tokio::time::sleep;

use super::Mirror;
use super::books::Applied;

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
        let search = Search::new(network, anchor, &self.key);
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
