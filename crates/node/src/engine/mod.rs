//! One run of consensus under one identity, from a verified state until it is stopped.
//!
//! ```text
//! requests -> sequencer -> Raft -> log   -> the ledger's window and writer
//! leader's messages -> gate -^  \-> apply -> the ledger's machine, which acknowledges
//! ```
//!
//! Each epoch is a Raft group of its own. An engine starts unable to vote, acknowledge or stand;
//! what it may do is decided by the replica's [`Clearance`].

mod apply;
mod attest;
mod distance;
mod edit;
mod forward;
mod gate;
mod guard;
mod heartbeats;
mod horizon;
mod ids;
mod keepers;
mod leavers;
mod lineage;
mod listing;
mod log;
mod members;
mod nearest;
mod opened;
mod orders;
mod outbound;
mod pace;
mod packer;
mod policy;
mod receipts;
mod release;
mod removals;
mod requests;
mod sealed;
mod send_order;
mod sequencer;
mod spare;
mod stamps;
mod standby;
mod start;
mod types;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use kedge_api::feed::Subscriber;
use kedge_books::{Directory, Member, Signer, View};
use kedge_history::Maintenance;
use kedge_local::{Applied, OpenLedger, SealProgress, Write, machine};
use kedge_protocol::{Confirmed, Refusal};
use kedge_rules::clearance::{Candidacy, Clearance};
use kedge_rules::discard;
use kedge_rules::disks::LogSummary;
use kedge_rules::planned_stop::Deposit;
use kedge_store::{EntryId, Head, Membership, ReplicaId};
use kedge_tasks::{Batched, watch};
use kedge_trust::{Chain, Code, Fingerprint, Seqno, ServiceKey, Term};
use openraft::ServerState;
use openraft::async_runtime::watch::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock, mpsc};
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

pub use lineage::changes_between;
pub use log::LONGEST_WAIT_FOR_A_VOTE;

use crate::host::Host;

/// A leader that no majority has answered for this long stops taking requests.
const MAJORITY_SILENCE: Duration = Duration::from_secs(1);

/// A leader whose block is disputed and uncommitted for this long rebuilds its state.
const LONGEST_DISPUTE: Duration = Duration::from_secs(3);

type Raft = openraft::Raft<types::Types, apply::Applier>;

/// Why an engine cannot go on. The replica restores again and starts another.
#[derive(Debug, Clone)]
pub enum Ending {
    /// The entries that it needs are sealed, and a snapshot is the way to them.
    Behind,
    /// Its state differs from the majority's.
    Diverged(String),
    /// Raft stopped.
    Halted(String),
}

/// What Raft's storage and network share with the rest of the engine.
pub struct Core {
    pub host: Arc<Host>,
    pub identity: Fingerprint,
    /// A spare has none.
    signer: OnceLock<Signer>,
    /// Borrowed until the engine stops. The chain, directory, commit point and machine are its own.
    pub ledger: Arc<OpenLedger>,
    pub chain: Arc<Chain>,
    pub directory: Arc<ArcSwap<Directory>>,
    pub applied: watch::Sender<Applied>,
    pub subscriber: Arc<dyn Subscriber>,
    machine: Arc<RwLock<machine::Machine>>,
    log: log::RaftLog,
    ending: watch::Sender<Option<Ending>>,
    /// When a leader was last heard from.
    contact: Mutex<Option<Instant>>,
    stamps: stamps::Stamps,
    dispute: Mutex<Option<Dispute>>,
    /// Its entries stood still while it led, and its links have not carried a long message since.
    doubts_links: AtomicBool,
    packer: packer::Packer,
    send_order: watch::Sender<send_order::SendOrder>,
}

/// An own block that followers cannot reproduce.
#[derive(Clone)]
struct Dispute {
    entry: EntryId,
    against: BTreeSet<ReplicaId>,
    since: Instant,
}

impl Core {
    pub fn clearance(&self) -> Clearance {
        self.host.clearance(&self.identity)
    }

    pub fn signer(&self) -> Option<&Signer> {
        self.signer.get()
    }

    async fn ended(&self) -> Ending {
        let mut ending = self.ending.subscribe();
        let ending = ending.wait_for(Option::is_some).await;
        (ending.expect("the core holds the sender").clone()).expect("it was waited for")
    }

    pub fn end(&self, ending: Ending) {
        self.ending
            .send_modify(|first| _ = first.get_or_insert(ending));
        self.ledger.rest();
    }

    fn note_contact(&self) {
        *self.contact.lock() = Some(Instant::now());
    }

    fn note_dispute(&self, entry: EntryId, follower: ReplicaId) {
        let mut dispute = self.dispute.lock();
        dispute.take_if(|earlier| earlier.entry != entry);
        let current = dispute.get_or_insert_with(|| Dispute {
            entry,
            against: BTreeSet::new(),
            since: Instant::now(),
        });
        current.against.insert(follower);
        // Suspect followers can neither take the block nor dispute it, and wait for a commit.
        let is_stuck = current.since.elapsed() > LONGEST_DISPUTE && self.is_uncommitted(entry);
        drop(dispute);
        if is_stuck || self.refuted().is_some() {
            self.end(Ending::Diverged(
                "the followers cannot reproduce a block that it made".into(),
            ));
        }
    }

    /// An own block that so many followers dispute that it can never be committed.
    fn refuted(&self) -> Option<EntryId> {
        let Dispute { entry, against, .. } = self.dispute.lock().clone()?;
        let quorum = self.log.window.read().quorum();

        (self.is_uncommitted(entry) && discard::is_refuted(&quorum, &against)).then_some(entry)
    }

    fn is_uncommitted(&self, entry: EntryId) -> bool {
        Some(entry.index) > self.applied.borrow().entry.map(|applied| applied.index)
    }
}

pub struct Engine {
    pub core: Arc<Core>,
    pub seal_progress: watch::Receiver<SealProgress>,
    /// The tokens of replicas that stopped while this one led.
    pub deposits: Mutex<BTreeMap<ReplicaId, Deposit>>,
    /// Whether this replica has shown a leader its own.
    pub has_shown_token: AtomicBool,
    /// Knows what this replica holds.
    pub upkeep: OnceLock<Maintenance>,
    raft: Raft,
    guard: guard::Guard,
    may_stand: AtomicBool,
    /// It lies ahead while a promise is being stored.
    promised_at: Mutex<Option<Instant>>,
    /// When each node last asked this one for a commit point.
    last_asked: Mutex<BTreeMap<ReplicaId, Instant>>,
    /// When each voter last said that its long messages do not get here.
    cannot_send: Mutex<BTreeMap<ReplicaId, Instant>>,
    /// A request that was passed to the leader got no reply, and no long message has got there since.
    doubts_leader: AtomicBool,
    /// The round trip to a majority, while that keeps this replica from leading.
    too_far: Mutex<Option<Duration>>,
    proposals: mpsc::Sender<sequencer::Proposal>,
    /// Tells the sequencer that a request is waiting which is worth a block by itself.
    bulk_proposed: Notify,
    /// The replica has noted something of the lineage that the ledger lacks.
    lineage_noted: Notify,
    vouching: vouching::Vouching,
    policy: policy::PolicyWork,
    forwarded: mpsc::Sender<forward::Forwarded>,
    pace: Mutex<pace::Pace>,
    commit_points: Batched<Confirmed>,
    /// The leader's last entry, committed or not.
    pub log_ends: Batched<Option<EntryId>>,
    /// Held from the check of the clearance until Raft has taken the vote.
    voting: tokio::sync::Mutex<()>,
    /// Held from the check of a removal until it is in the log.
    removing: tokio::sync::Mutex<()>,
    /// The replicas that have left, and whose history the others were seen to have.
    handed_over: Mutex<BTreeSet<Fingerprint>>,
    /// Tasks that are simply dropped when the engine stops.
    tasks: Mutex<JoinSet<()>>,
    /// Tasks that write files, and are waited for.
    writing: TaskTracker,
}

impl Engine {
    /// Stops all activity, and gives the ledger back.
    pub async fn stop(&self) {
        self.core.end(Ending::Halted("it was stopped".into()));
        self.core.subscriber.close();
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
        let _ = self.raft.shutdown().await;
        self.writing.close();
        self.writing.wait().await;
        // A refuted block would make this the best log, and one that nobody can restore.
        let refuted = self.core.refuted().map(|entry| entry.index);
        self.core.ledger.take_back(refuted).await;
    }

    /// Whether anything has shown its state to differ from the majority's.
    pub fn has_diverged(&self) -> bool {
        let ending = self.core.ending.borrow().clone();
        matches!(ending, Some(Ending::Diverged(_)))
            || self.core.refuted().is_some()
            || self.core.ledger.diverged.borrow().is_some()
    }

    pub async fn ended(&self) -> Ending {
        self.core.ended().await
    }

    pub fn is_leading(&self) -> bool {
        self.raft.server_metrics().borrow_watched().state == ServerState::Leader
    }

    /// The term that this replica has won, if it has.
    pub fn leads(&self) -> Option<Candidacy> {
        let vote = self.core.log.vote();
        (vote.won && vote.candidacy.replica == self.core.host.id).then_some(vote.candidacy)
    }

    pub fn promised_ago(&self) -> Option<Duration> {
        self.promised_at.lock().map(|then| then.elapsed())
    }

    /// Notes that the roll call which has this replica's promise is still under way.
    pub fn renew_promise(&self) {
        *self.promised_at.lock() = Some(Instant::now());
    }

    /// Has `successor` stand, and returns once the log holds an entry of a later leader.
    ///
    /// A leader stops as soon as it has heard of its successor, and leaves its token there. The power
    /// fails. Its log does not show who has the token, so its disk cannot count in a bare majority.
    pub async fn hand_over(&self, successor: ReplicaId) {
        let (led, mut appended) = (self.term(), self.core.log.appended.subscribe());
        self.allow_elections(false);
        let _ = self.raft.trigger().transfer_leader(successor.0).await;
        let is_later = |last: &Option<EntryId>| last.is_some_and(|last| last.term > led);
        let _ = appended.wait_for(is_later).await;
    }

    /// Whether this replica leads, and a majority has answered it lately. It only saves callers a
    /// wait: no answer depends on it.
    pub fn has_majority(&self) -> bool {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let is_recent = |acked: &openraft::type_config::alias::SerdeInstantOf<types::Types>| {
            openraft::Instant::elapsed(&**acked) < MAJORITY_SILENCE
        };
        // A replica that is a majority by itself hears no answers while it is idle.
        let is_alone = || {
            metrics
                .membership_config
                .voter_ids()
                .eq([self.core.host.id.0])
        };
        metrics.state == ServerState::Leader
            && (metrics.last_quorum_acked.as_ref().is_some_and(is_recent) || is_alone())
    }

    /// Whether `node` has synced any entry of the term that this replica leads.
    pub fn has_taken_entries(&self, node: ReplicaId) -> bool {
        self.core.log.release.synced(node).is_some()
    }

    /// Whether a leader has been at work within `span`.
    pub fn is_led(&self, span: Duration) -> bool {
        self.has_majority()
            || self
                .core
                .contact
                .lock()
                .is_some_and(|heard| heard.elapsed() < span)
    }

    pub fn leader(&self) -> Option<Member> {
        let metrics = self.raft.server_metrics();
        let metrics = metrics.borrow_watched();
        metrics
            .membership_config
            .get_node(&metrics.current_leader?)
            .cloned()
    }

    async fn until_leader(&self, wanted: impl Fn(Option<ReplicaId>) -> bool) {
        let mut metrics = self.raft.server_metrics();
        while !wanted(metrics.borrow_watched().current_leader.map(ReplicaId)) {
            if metrics.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    /// The replica's durable vote.
    pub fn candidacy(&self) -> Candidacy {
        self.core.log.vote().candidacy
    }

    pub fn term(&self) -> Term {
        self.candidacy().term
    }

    pub fn membership(&self) -> Membership {
        self.core.log.window.read().membership()
    }

    pub fn is_member(&self, key: &Fingerprint) -> bool {
        self.core.log.window.read().is_member(key)
    }

    /// The entries after `applied`, which may never be committed.
    pub fn entries_after(&self, applied: Option<EntryId>) -> Vec<kedge_store::Entry> {
        let first = applied.map_or(0, |applied| applied.index.0 + 1);
        let window = self.core.log.window.read();
        window.range(first..u64::MAX).cloned().collect()
    }

    pub fn sealed_end(&self) -> Option<(EntryId, Seqno)> {
        self.core.log.window.read().sealed_end()
    }

    pub fn log_summary(&self) -> LogSummary {
        let committed = self.core.ledger.committed();
        let window = self.core.log.window.read();
        let Core { host, identity, .. } = &*self.core;
        host.log_summary(
            identity,
            window.last(),
            (window.last_seqno(), committed),
            window.quorum(),
        )
    }

    /// Reads the committed state, which may lag: see [`Self::catch_up`].
    pub async fn view<T>(&self, read: impl FnOnce(&View) -> T) -> T {
        read(&self.core.machine.read().await.executor.committed())
    }

    /// Returns once everything in the log is durable.
    pub async fn flush(&self) -> std::io::Result<()> {
        self.core.log.writer.write(Write::Flush).await
    }

    /// Says whether the replica stands for election whenever it misses a leader.
    pub fn allow_elections(&self, allowed: bool) {
        let allowed = allowed && self.core.signer().is_some();
        self.may_stand.store(allowed, Relaxed);
        self.raft.runtime_config().elect(allowed);
    }

    /// From now on the replica can lead, and answer banks.
    pub fn take_key(&self, key: Arc<ServiceKey>) {
        let Head { ledger, epoch, .. } = self.core.ledger.head;
        self.core
            .signer
            .get_or_init(|| Signer { key, ledger, epoch });
        self.allow_elections(self.core.clearance() == Clearance::Cleared);
    }

    /// Why this replica, as the leader, can release nothing.
    pub fn shortfall(&self) -> Option<Refusal> {
        let why = (self.core.log.release.lack_of_keepers()).filter(|_| self.is_leading());
        why.map(|why| Refusal::new(Code::NoLeader, why))
    }

    /// Stands for the next term, once.
    pub async fn stand(&self) {
        let _ = self.raft.trigger().elect(false).await;
    }

    /// Changes one balance in memory, as a fault would.
    #[cfg(feature = "faults")]
    pub async fn corrupt(&self, account: &str, by: i64) {
        self.core
            .machine
            .write()
            .await
            .executor
            .corrupt_balance(account, by);
    }
}
