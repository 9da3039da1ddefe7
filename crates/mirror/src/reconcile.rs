//! Compares what a mirror logged before it started, or under an ended identity, with the history that went on, by their roots.
//!
//! A link shows only where its own history ended. Every disk is rolled back, pays more than it lost,
//! and is recovered: the link then ends beyond this mirror's log, whose payments are gone all the same.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_follow::Search;
use kedge_local::lost::{self, Answers};
use kedge_tasks::offload;
use kedge_trust::{Checkpoint, Fingerprint, Link, Seqno};
use tokio::time::{Instant, sleep};

use super::Mirror;
use super::books::Applied;
use super::log::{Log, Stretch};

const EVERY: Duration = Duration::from_secs(1);
/// Replicas that confirm reads, and leave a question open so often, may have a hole in their history.
/// The mirror then keeps the files in question, asks on, and lets the others go as usual.
const MOST_UNANSWERED: usize = 5;
/// Each such question may cost a replica a search of the archive, for which banks' proofs wait. So
/// the pause between them grows, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// What the replicas have said of a log.
#[derive(Clone)]
pub(super) struct Comparison {
    pub identity: Fingerprint,
    /// The [doubts](Log::doubts) from before it began. A later one may outdate any answer.
    pub doubts: u64,
    pub answers: Answers,
    /// The files of `identity` whose stretch ends at one of the `unanswered`.
    pub uncompared: BTreeSet<String>,
    /// Whether their commit point has shown that they lack something that the mirror executed.
    pub is_contradicted: bool,
    unanswered: Vec<Checkpoint>,
    failures: usize,
    /// When those were last asked again, and how long to wait from then.
    asked: (Instant, Duration),
}

impl Comparison {
    fn new(identity: Fingerprint, doubts: u64) -> Self {
        Self {
            identity,
            doubts,
            answers: Answers::new(),
            uncompared: BTreeSet::new(),
            is_contradicted: false,
            unanswered: Vec::new(),
            failures: 0,
            asked: (Instant::now(), EVERY),
        }
    }

    /// Asks the open questions again, if it is time to.
    async fn is_any_answered(&mut self, search: &Search, replicas: &[Member]) -> bool {
        let (at, pause) = self.asked;
        if self.unanswered.is_empty() || at.elapsed() < pause {
            return false;
        }
        for question in &self.unanswered {
            if search.is_held_by(replicas, *question).await.is_some() {
                return true;
            }
        }
        self.asked = (Instant::now(), LONGEST_PAUSE.min(4 * pause));
        false
    }
}

impl Mirror {
    pub(super) async fn keep_reconciling(&self) {
        let (home, identity) = (self.home.clone(), self.swarm.anchor.fingerprint());
        offload(move || home.log.await_reconciling(identity)).await;
        let (network, anchor) = (self.home.setup.network.clone(), self.swarm.anchor.clone());
        let search = Search::new(network, anchor, &self.key);
        let mut comparison = Comparison::new(identity, self.home.log.doubts());
        // What was in doubt under the identity before is asked about again.
        let mut is_due = self.home.log.has_uncompared();
        loop {
            sleep(EVERY).await;
            let (home, doubts) = (self.home.clone(), self.home.log.doubts());
            let Some(own) = self.books.applied().filter(Applied::is_own) else {
                continue;
            };
            if doubts != comparison.doubts {
                comparison = Comparison::new(identity, doubts);
                // The first is about what the disk held at the start, which is noted above.
                if doubts > 1 {
                    let home = home.clone();
                    offload(move || home.log.await_reconciling(identity)).await;
                }
            }
            let replicas = own.replicas().unwrap_or_default();
            is_due = is_due
                || !home.log.is_reconciled()
                || home.log.has_a_stale_note()
                || comparison.is_any_answered(&search, &replicas).await;
            if !is_due {
                offload(move || home.log.review(&own.directory)).await;
                continue;
            }
            let links = Arc::<[Link]>::from(own.links());
            self.compare(&search, &links, &replicas, &mut comparison)
                .await;
            if !comparison.unanswered.is_empty() && comparison.failures < MOST_UNANSWERED {
                comparison.failures += usize::from(self.barrier().await.is_ok());
                continue;
            }
            comparison.is_contradicted = self.mirror_status.lock().has_seen_a_rollback();
            let comparison = comparison.clone();
            offload(move || home.log.reconcile(&links, &comparison, &own.directory)).await;
            is_due = false;
        }
    }

    /// Asks until it is clear where each log ends or parts, or a question about it is left open.
    async fn compare(
        &self,
        search: &Search,
        links: &Arc<[Link]>,
        replicas: &[Member],
        comparison: &mut Comparison,
    ) {
        let (identity, home, known) = (comparison.identity, self.home.clone(), links.clone());
        comparison.unanswered.clear();
        comparison.uncompared.clear();
        let mut is_ended_in_doubt = false;
        for (under, (end, files)) in offload(move || before_gaps(&home.log, identity, &known)).await
        {
            let home = self.home.clone();
            match search.is_held_by(replicas, end).await {
                Some(false) => offload(move || home.log.set_aside_stretch(&under, end)).await,
                None if under == identity => {
                    comparison.unanswered.push(end);
                    comparison.uncompared.extend(files);
                }
                None => {
                    comparison.unanswered.push(end);
                    is_ended_in_doubt = true;
                }
                Some(true) => {}
            }
        }
        // What lies before a gap in an ended log is now moved aside, and never asked about again.
        if is_ended_in_doubt {
            if comparison.failures < MOST_UNANSWERED {
                return;
            }
            let home = self.home.clone();
            offload(move || home.log.give_up_comparing()).await;
        }
        loop {
            let (home, links) = (self.home.clone(), links.clone());
            let known = comparison.answers.clone();
            let next = offload(move || {
                home.log.close_gaps(&links).ok()?;
                lost::next_to_compare(&*home.setup.disk, &links, &known).ok()?
            });
            // Whatever failed, reconciling meets it again, and raises the alarm.
            let Some(own) = next.await else { return };
            match search.is_held_by(replicas, own).await {
                Some(is_held) => comparison.answers.push((own, is_held)),
                None => return comparison.unanswered.push(own),
            }
        }
    }
}

/// The stretches that a gap cuts off from their log, and that no recovery admits to have lost. A
/// rollback leaves its payments there, once the mirror has come back from a snapshot. Blocks.
fn before_gaps(log: &Log, identity: Fingerprint, links: &[Link]) -> Vec<(Fingerprint, Stretch)> {
    let own = log.left_behind(&identity).into_iter();
    let mut stretches = Vec::from_iter(own.map(|stretch| (identity, stretch)));
    let mut kept = Seqno(u64::MAX);
    for claims in links.iter().rev().map(Link::claims) {
        kept = kept.min(claims.lost_after().unwrap_or(claims.last));
        let parent = claims.previous.fingerprint();
        let earlier = log.left_behind(&parent).into_iter().skip(1);
        let unadmitted = earlier.filter(|(end, _)| end.seqno <= kept);
        stretches.extend(unadmitted.map(|stretch| (parent, stretch)));
    }
    stretches
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use kedge_peer::{Network, Stream};
    use kedge_trust::{Epoch, Hash, LedgerId, ServiceKey};

    use super::*;

    #[derive(Default)]
    struct Calls(AtomicUsize);

    #[async_trait::async_trait]
    impl Network for Calls {
        async fn connect(&self, _: &Member) -> io::Result<Stream> {
            self.0.fetch_add(1, Relaxed);
            Err(io::ErrorKind::ConnectionRefused.into())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_question_that_stays_open_is_asked_about_once_a_minute() {
        let (calls, key) = (Arc::new(Calls::default()), Fingerprint([1; 32]));
        let anchor = ServiceKey::from_seed([2; 32]).anchor(LedgerId([3; 16]), Epoch(0));
        let mut comparison = Comparison::new(anchor.fingerprint(), 0);
        let (seqno, root) = (Seqno(5), Hash([4; 32]));
        comparison.unanswered.push(Checkpoint { seqno, root });
        let search = Search::new(calls.clone(), anchor, &key);
        let (name, url) = ("replica1".into(), "https://localhost:1".into());
        let replicas = [Member { name, url, key }];
        for _ in 0..600 {
            sleep(EVERY).await;
            assert!(!comparison.is_any_answered(&search, &replicas).await);
        }
        let calls = calls.0.load(Relaxed);
        assert!((10..20).contains(&calls), "{calls} in ten minutes");
    }
}
