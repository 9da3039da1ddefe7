//! Moves the lead to the site from which a payment commits fastest.
//!
//! Each voter times how long a majority and enough sites take to answer it. Only speed depends on
//! this, and a hand-over costs a pause, so the gain must be large and must last.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kedge_books::Member;
use kedge_protocol::{CommitTime, Ping, Refusal, Request as _};
use kedge_rules::clearance::Clearance;
use kedge_rules::quorum::Quorum;
use kedge_rules::sites::Sites;
use kedge_store::ReplicaId;
use tokio::time::{Instant, sleep};

use super::Engine;

const INTERVAL: Duration = Duration::from_secs(1);
/// Another site must be faster in this many surveys in a row.
const SURVEYS: usize = 3;
/// A voter reports the fastest of this many tries, since load only ever adds to one.
const TRIES: usize = 3;
const LEAST_GAIN: Duration = Duration::from_millis(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run(engine: Arc<Engine>) {
    let mut streak = 0;
    loop {
        sleep(INTERVAL).await;
        let faster = faster_voter(&engine).await;
        streak = faster.map_or(0, |_| streak + 1);
        if let Some(successor) = faster.filter(|_| streak >= SURVEYS) {
            tracing::info!("payments commit faster from another site, so this replica hands over");
            let _ = engine.raft.trigger().transfer_leader(successor.0).await;
            streak = 0;
        }
    }
}

/// A current voter in a site that commits much faster than the leader's.
async fn faster_voter(engine: &Engine) -> Option<ReplicaId> {
    let (core, directory) = (&engine.core, engine.core.directory.load_full());
    let own_site = directory.named_site(&core.host.setup.name)?;
    if !engine.has_majority() || directory.sites().len() < 2 {
        return None;
    }
    let applied = core.applied.borrow().entry;
    let voters = engine.log_summary().quorum.after_change();
    let call = CommitTime.under(core.identity);
    let ask = async |voter: &Member| {
        let id = ReplicaId::of(&voter.key);
        let time = match id == core.host.id {
            true => engine.commit_time().await,
            false => core.host.connection(voter).ask(&call, CALL_TIMEOUT).await,
        };
        let is_here = directory.site_of(&voter.name) == own_site;
        Some((is_here, time.ok().filter(|_| voters.contains(&id))?, id))
    };
    let times = join_all(directory.replicas().map(ask)).await;
    let best = |here| times.iter().flatten().filter(|one| one.0 == here).min();
    let ((_, here, _), (_, there, successor)) = (best(true)?, best(false)?);
    let is_current = core.log.release.synced(*successor) >= applied;
    (is_current && *there + LEAST_GAIN <= *here && *there * 4 <= *here * 3).then_some(*successor)
}

impl Engine {
    /// How long this replica would wait for the network, for each block, if it led.
    pub async fn commit_time(&self) -> Result<Duration, Refusal> {
        let unfit = || Refusal::catching_up("this replica could not lead now");
        if self.core.clearance() != Clearance::Cleared || self.core.signer().is_none() {
            return Err(unfit());
        }
        let (membership, sites) = (self.membership(), Sites::of(&self.core.directory.load()));
        let (quorum, mut fastest) = (Quorum::of(&membership), Duration::MAX);
        for _ in 0..TRIES {
            let time = self.time_answers(&membership.members, &quorum, &sites);
            fastest = fastest.min(time.await.ok_or_else(unfit)?);
        }
        Ok(fastest)
    }

    async fn time_answers(
        &self,
        members: &BTreeMap<ReplicaId, Member>,
        quorum: &Quorum,
        sites: &Sites,
    ) -> Option<Duration> {
        let (host, call, began) = (
            &self.core.host,
            Ping.under(self.core.identity),
            Instant::now(),
        );
        let others = members.iter().filter(|(id, _)| **id != host.id);
        let mut answers = FuturesUnordered::from_iter(others.map(|(id, member)| async {
            let answer = host.connection(member).ask(&call, CALL_TIMEOUT).await;
            answer.ok().map(|()| *id)
        }));
        let mut answered = BTreeSet::from([host.id]);
        loop {
            let has = |id: &ReplicaId| answered.contains(id);
            if quorum.may_commit(has) && sites.suffice(has) {
                return Some(began.elapsed());
            }
            answered.extend(answers.next().await?);
        }
    }
}
