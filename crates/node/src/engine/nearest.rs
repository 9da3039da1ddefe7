//! Moves the lead away from a replica that cannot serve, and to the site from which a payment
//! commits fastest.
//!
//! Each voter times how long a majority and the keepers take to answer it. No answer
//! depends on this, and a hand-over costs a pause, so the gain must be large and must last.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kedge_books::Member;
use kedge_protocol::{CannotSend, CommitTime, Ping, Refusal, Request as _, TypedCall, ask_in_bulk};
use kedge_rules::clearance::Clearance;
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::Code;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::Engine;

const INTERVAL: Duration = Duration::from_secs(1);
/// Another voter must be better in this many surveys in a row.
const SURVEYS: usize = 3;
/// A voter reports the fastest of this many tries, since load only ever adds to one.
const TRIES: usize = 3;
const LEAST_GAIN: Duration = Duration::from_millis(2);
/// A voter that has not asked the leader for a commit point for this long cannot call it.
const UNCALLED: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const HUNG_DISK: Duration = Duration::from_secs(5);
/// A leader whose oldest entry has waited this long finds out whether its links are to blame.
const STALLED: Duration = Duration::from_secs(3);

/// How long a trial message is. A link with a wrong MTU passes every short one, and no block.
#[derive(Clone, Copy)]
pub enum Size {
    Short,
    Long,
}

pub async fn run(engine: Arc<Engine>) {
    let (mut streak, mut seen, mut awaited_since) = (0, None, Instant::now());
    let mut moved_at = Instant::now();
    loop {
        sleep(INTERVAL).await;
        if !engine.is_leading() {
            let _only_the_call_matters = engine.commit_points.call().await;
            engine.test_link_to_leader().await;
        }
        let applied = *engine.core.applied.borrow();
        let is_busy = std::mem::replace(&mut seen, applied.entry) != applied.entry;
        if !engine.has_majority() {
            awaited_since = Instant::now();
        }
        let are_due = awaited_since.elapsed() > UNCALLED;
        if is_busy || !engine.has_majority() || engine.log_summary().last <= applied.entry {
            moved_at = Instant::now();
        }
        (engine.core.doubts_links).fetch_or(moved_at.elapsed() >= STALLED, Relaxed);
        let better = better_voter(&engine, are_due.then(|| shut_out(&engine)).flatten()).await;
        streak = better.map_or(0, |_| streak + 1);
        if let Some((successor, why)) = better.filter(|_| streak >= SURVEYS) {
            tracing::info!("{why}, so this replica hands over");
            let _ = engine.raft.trigger().transfer_leader(successor.0).await;
            streak = 0;
        }
    }
}

/// Whether a call was lost on its way. A handshake needs large packets too.
pub(super) fn is_silence(refusal: &Refusal) -> bool {
    matches!(refusal.code, Code::NoReply | Code::Unreachable)
}

/// The voters that cannot call this leader, if they are all the others, or are a majority.
///
/// A firewall lets no call into the leader's site. Its neighbours there call it, and nobody can pay.
fn shut_out(engine: &Engine) -> Option<BTreeSet<ReplicaId>> {
    let (quorum, release) = (engine.log_summary().quorum, &engine.core.log.release);
    let mut others = quorum.voters();
    others.remove(&engine.core.host.id);
    let mut last_asked = engine.last_asked.lock();
    last_asked.retain(|_, when| when.elapsed() <= UNCALLED);
    let mut cannot_send = engine.cannot_send.lock();
    cannot_send.retain(|_, when| when.elapsed() <= UNCALLED);
    let mut silent = others.clone();
    silent.retain(|id| !last_asked.contains_key(id) || cannot_send.contains_key(id));
    (silent == others || quorum.may_elect(|id| silent.contains(id) && release.is_heard(id)))
        .then_some(silent)
}

/// A current voter that could serve where the leader cannot, or whose site commits much faster.
///
/// A leader keeps one follower that the others need for a majority. Its heartbeats hold that one's
/// vote back, and it can commit nothing itself. A leader that only waits for a replica to come back
/// reaches as many as any other, and stays: the tokens of planned stops would end with its term.
async fn better_voter(
    engine: &Engine,
    shut_out: Option<BTreeSet<ReplicaId>>,
) -> Option<(ReplicaId, &'static str)> {
    let (core, directory) = (&engine.core, engine.core.directory.load_full());
    if !engine.is_leading() {
        return None;
    }
    let quorum = engine.log_summary().quorum;
    let is_stalled = core.doubts_links.load(Relaxed);
    let serves = engine.has_majority()
        && !is_stalled
        && engine.shortfall().is_none()
        && !core.log.release.lacks_disks(&quorum);
    let hangs = core.log.release.is_stuck() || engine.hung_for().is_some();
    let trouble = (hangs.then_some("its disk hangs")).or(shut_out
        .is_some()
        .then_some("too few voters seem able to call it"));
    let own_site = directory.named_site(&core.host.setup.name);
    let has_choice = own_site.is_some() && directory.sites().len() > 1;
    // A roll call's winner whose disk hangs is never cleared, although its followers may be.
    let is_opening = core.clearance() != Clearance::Cleared && engine.hung_for().is_none();
    if serves && trouble.is_none() && !has_choice || is_opening {
        return None;
    }
    let applied = core.applied.borrow().entry;
    let voters = quorum.after_change();
    let call = CommitTime.under(core.identity);
    let ask = async |voter: &Member| {
        let id = ReplicaId::of(&voter.key);
        let time = match id == core.host.id {
            true => engine.commit_time().await,
            false => core.host.connection(voter).ask(&call, CALL_TIMEOUT).await,
        };
        let is_here = Some(directory.site_of(&voter.name)) == own_site;
        Some((time.ok().filter(|_| voters.contains(&id))?, id, is_here))
    };
    let times = join_all(directory.replicas().map(ask)).await;
    let times = || times.iter().flatten();
    let is_current = |id: ReplicaId| id != core.host.id && core.log.release.synced(id) >= applied;
    let is_cut_off = !serves && !times().any(|(_, id, _)| *id == core.host.id);
    if let Some(why) = trouble.or(is_cut_off.then_some("it reaches too few replicas or keepers")) {
        let is_outside = |id| shut_out.as_ref().is_none_or(|them| them.contains(id));
        // Nobody votes for a shorter log than its own, and these will not be brought level.
        let length = |id| core.log.release.synced(id).filter(|_| is_stalled);
        let (_, successor, _) = times()
            .filter(|(_, id, _)| is_current(*id) && is_outside(id))
            .min_by_key(|(time, id, _)| (Reverse(length(*id)), *time, *id))?;
        return Some((*successor, why));
    }
    let best = |here| times().filter(|one| one.2 == here).min();
    let ((here, ..), (there, successor, _)) = (best(true)?, best(false)?);
    let is_faster = *there + LEAST_GAIN <= *here && *there * 4 <= *here * 3;
    let why = "payments commit faster from another site";
    (serves && is_faster && is_current(*successor)).then_some((*successor, why))
}

impl Engine {
    /// Notes that `caller` has asked for a commit point, as each does every second or so.
    pub fn note_asked(&self, caller: ReplicaId) {
        self.last_asked.lock().insert(caller, Instant::now());
    }

    pub fn note_cannot_send(&self, caller: ReplicaId) {
        self.cannot_send.lock().insert(caller, Instant::now());
    }

    /// Tells the leader for as long as this replica's requests cannot reach it.
    ///
    /// The leader's link drops large packets. No long request gets there, so none of its blocks is long,
    /// and all commit. It sees nothing wrong, and no bank can send more than a few payments at once.
    async fn test_link_to_leader(&self) {
        let is_due = self.doubts_leader.swap(false, Relaxed);
        let Some(leader) = self.leader().filter(|_| is_due) else {
            return;
        };
        let ping = Ping.under(self.core.identity);
        let sounded = self.sound(&leader, &ping, Size::Long, CALL_TIMEOUT).await;
        if sounded.as_ref().is_err_and(is_silence) {
            self.doubts_leader.store(true, Relaxed);
            let word = CannotSend.under(self.core.identity);
            let _it_is_said_again = self.sound(&leader, &word, Size::Short, CALL_TIMEOUT).await;
        }
    }

    /// For how long the disk has kept a write waiting, if that makes it of no help to a commit.
    pub fn hung_for(&self) -> Option<Duration> {
        Some(self.core.ledger.writer.waited()).filter(|waited| *waited >= HUNG_DISK)
    }

    /// Refuses unless this node could help to commit a block.
    ///
    /// A leader reaches three of six, and one of those has restarted. If that one counted, the leader
    /// would stay, commit nothing, and so never vouch for it.
    pub fn ping(&self) -> Result<(), Refusal> {
        (self.core.clearance() == Clearance::Cleared && self.hung_for().is_none())
            .then_some(())
            .ok_or_else(|| Refusal::catching_up("this node could not store a block now"))
    }

    /// How long this replica would wait for the network, for each block, if it led.
    pub async fn commit_time(&self) -> Result<Duration, Refusal> {
        let unfit = || Refusal::catching_up("this replica could not lead now");
        if self.ping().is_err() || self.core.signer().is_none() {
            return Err(unfit());
        }
        let membership = self.membership();
        let (quorum, mut fastest) = (Quorum::of(&membership), Duration::MAX);
        let first = self.core.doubts_links.load(Relaxed).then_some(Size::Long);
        for size in first.into_iter().chain([Size::Short; TRIES]) {
            let time = self.time_answers(&membership.members, &quorum, size);
            let (time, keepers) = tokio::join!(time, self.time_keepers(size));
            fastest = fastest.min(time.ok_or_else(unfit)? + keepers.ok_or_else(unfit)?);
        }
        self.core.doubts_links.fetch_and(first.is_none(), Relaxed);
        Ok(fastest)
    }

    /// Makes a trial call.
    pub(super) async fn sound<T: DeserializeOwned>(
        &self,
        node: &Member,
        call: &TypedCall<T>,
        size: Size,
        limit: Duration,
    ) -> Result<T, Refusal> {
        let host = &self.core.host;
        match size {
            Size::Short => host.connection(node).ask(call, limit).await,
            Size::Long => ask_in_bulk(host.setup.network.clone(), node, call, CALL_TIMEOUT).await,
        }
    }

    async fn time_answers(
        &self,
        members: &BTreeMap<ReplicaId, Member>,
        quorum: &Quorum,
        size: Size,
    ) -> Option<Duration> {
        let (host, call, began) = (
            &self.core.host,
            Ping.under(self.core.identity),
            Instant::now(),
        );
        let others = members.iter().filter(|(id, _)| **id != host.id);
        let mut answers = FuturesUnordered::from_iter(others.map(|(id, member)| async {
            let answer = self.sound(member, &call, size, CALL_TIMEOUT).await;
            answer.ok().map(|()| *id)
        }));
        let mut answered = BTreeSet::from([host.id]);
        loop {
            if quorum.may_commit(|id| answered.contains(id)) {
                return Some(began.elapsed());
            }
            answered.extend(answers.next().await?);
        }
    }
}
