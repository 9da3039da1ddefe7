//! The leader's side of the keepers: it feeds those that are listed, and those that are named to be.
//!
//! ```text
//! Raft commits -> feed (one task a keeper) -> a majority answers -> release -> apply, acknowledge
//! ```
//!
//! Invariant: a keeper is sent only what Raft has committed, so no election ever needs its log.

mod feed;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::{Directory, Finding, Member, Reply};
use kedge_local::changes_in;
use kedge_protocol::Request;
use kedge_protocol::keeper::{KeeperCall, Probe, Pulse, VouchFor};
use kedge_rules::keepers::ids;
use kedge_rules::quorum::Quorum;
use kedge_store::{EntryId, ReplicaId};
use kedge_tasks::gather;
use kedge_trust::{KeeperList, Seqno, Signature, Term};
use kedge_wire::{KeepersHeard, Status};
use openraft::async_runtime::watch::WatchReceiver;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Engine;
use super::nearest::Size;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A leader calls its followers several times in this time.
const LED_WITHIN: Duration = Duration::from_millis(150);
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const SIGNING_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn run(engine: Arc<Engine>) {
    let (release, mut feeds) = (&engine.core.log.release, BTreeMap::new());
    loop {
        let term = engine.leads().map(|won| won.term);
        let wanted = term.iter().flat_map(|term| {
            (release.keepers(*term).into_iter()).map(move |keeper| (*term, keeper))
        });
        let wanted = BTreeSet::from_iter(wanted);
        feeds.retain(|fed, _| wanted.contains(fed));
        for fed in wanted {
            feeds.entry(fed).or_insert_with_key(|(term, keeper)| {
                AbortOnDropHandle::new(tokio::spawn(feed::run(
                    engine.clone(),
                    *term,
                    keeper.clone(),
                )))
            });
        }
        let _either_way = timeout(POLL_INTERVAL, release.inherited.notified()).await;
    }
}

impl Engine {
    /// Takes over the keepers of the log that ends at `last`, in this replica's new term, and gives a
    /// majority of them a moment to show that they hold nothing else.
    ///
    /// After a restart nothing is applied yet, so the log says which list was last released. An
    /// older one would wait for keepers that have long gone.
    pub(super) async fn hear_keepers(&self, last: EntryId) {
        let (release, summary) = (&self.core.log.release, self.core.ledger.summary());
        let mut directories = Vec::from_iter(summary.directory.as_deref().cloned());
        for entry in &summary.unapplied {
            let changes = changes_in([entry]);
            let Some((seqno, _)) = changes.last() else {
                continue;
            };
            let mut directory: Directory = directories.last().cloned().unwrap_or_default();
            for (_, change) in &changes {
                let _applied_meanwhile = directory.apply(change);
            }
            // An opening's list is the identity's first.
            if *seqno <= summary.committed || entry.id.term == Term(0) {
                directories.clear();
            }
            directories.push(directory);
        }
        release.inherit_keepers(last, &directories);
        release.inherited.notify_one();
        release.until_checked(last.term).await;
    }

    fn can_commit(&self, term: Term) -> bool {
        let committed = *self.core.log.release.committed.borrow();
        committed.is_some_and(|entry| entry.term == term) && self.has_majority()
    }

    /// Whether this replica leads and can commit, or has just heard from a leader.
    pub fn is_at_work(&self) -> bool {
        (self.leads()).map_or_else(|| self.is_led(LED_WITHIN), |won| self.can_commit(won.term))
    }

    /// This replica's sign of life, if it leads `term` and can commit, and may hope to release.
    fn pulse(&self, term: Term) -> Option<Pulse> {
        let (release, voters) = (&self.core.log.release, self.core.log.window.read().quorum());
        let acked = self.raft.metrics().borrow_watched().last_quorum_acked;
        let acked = acked.filter(|_| !voters.may_commit(|id| *id == self.core.host.id));
        let mut present = voters.voters();
        // A bare majority is left, and the leader's own disk hangs. It has nobody to hand over to.
        let is_hung = |id: &_| *id == self.core.host.id && self.hung_for().is_some();
        present.retain(|id| release.is_answering(id) && !is_hung(id));
        let is_able = self.can_commit(term)
            && voters.may_commit(|id| present.contains(id))
            && release.may_yet_be_kept();
        is_able.then(|| Pulse {
            age: acked.map_or(Duration::ZERO, |when| openraft::Instant::elapsed(&*when)),
            voters,
            present,
        })
    }

    /// How long a majority of the keepers takes to answer this replica, if one does.
    pub(super) async fn time_keepers(&self, size: Size) -> Option<Duration> {
        let (core, directory, began) =
            (&self.core, self.core.directory.load_full(), Instant::now());
        let Some(list) = directory.keeper_list(&core.identity) else {
            return Some(Duration::ZERO);
        };
        let call = &Probe.under(core.identity);
        let ask = async |keeper: Member| {
            let answer = self.sound(&keeper, call, size, CALL_TIMEOUT).await;
            answer
                .is_ok_and(|it| it.counts && !it.is_fenced)
                .then_some(keeper.key)
        };
        let asked = Vec::from_iter(list.keepers.iter().map(Member::from).map(ask));
        let (mut answers, mut answered) = (FuturesUnordered::from_iter(asked), BTreeSet::new());
        while !list.has_majority(&answered) {
            answered.extend(answers.next().await?);
        }
        Some(began.elapsed())
    }

    /// The signatures that a majority of `current` gives for `request`.
    pub(super) async fn ask_keepers(
        &self,
        current: &KeeperList,
        request: impl Request<Family = KeeperCall, Reply = Signature>,
    ) -> Option<Vec<Signature>> {
        let call = &request.under(self.core.identity);
        let ask = async |keeper: Member| {
            let connection = self.core.host.connection(&keeper);
            (connection.id(), connection.ask(call, SIGNING_TIMEOUT).await)
        };
        let list = Quorum::new([ids(current)]);
        let is_enough =
            |got: &BTreeMap<ReplicaId, Signature>| list.may_elect(|id| got.contains_key(id));
        let asked = Vec::from_iter(current.keepers.iter().map(Member::from).map(ask));
        let got = gather(asked, is_enough, Duration::ZERO).await.answers;
        is_enough(&got).then(|| got.into_values().collect())
    }

    /// The keepers who must sign what this replica has worked out, if any must.
    pub(super) fn vouchers(&self) -> Option<KeeperList> {
        let directory = self.core.directory.load();
        let is_needed = directory.operators_must_sign() && !self.core.chain.is_drill();
        is_needed.then(|| directory.keeper_list(&self.core.identity).cloned())?
    }

    /// Gives the end of the block that records it.
    pub(super) async fn record_finding(&self, finding: Finding) -> Option<Seqno> {
        let signatures = match self.vouchers() {
            Some(list) => self.ask_keepers(&list, VouchFor(finding.clone())).await?,
            None => Vec::new(),
        };
        let request = kedge_books::Request::Vouched(finding, signatures);
        let done = self.sequence(request).await.ok()?;
        (done.reply == Reply::Recorded).then_some(done.checkpoint?.seqno)
    }

    /// Adds a leader's alarms about its keepers to an otherwise finished `status`.
    pub fn add_keeper_alarms(&self, status: &mut Status) {
        if status.keepers.is_some() {
            let alarms = (self.core.log.release).keeper_alarms(status.history_complete);
            status.alarms.extend(alarms);
            status.alarms.extend(self.core.alarm_of_clocks());
            status.ledger_time = self.core.ledger_time();
        }
    }

    /// What this replica has heard from the keepers, if it leads and has any.
    pub fn keepers_heard(&self) -> Option<KeepersHeard> {
        (self.core.log.release.keepers_heard()).filter(|_| self.is_leading())
    }
}
