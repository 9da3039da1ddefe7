//! A voting node: it restores its state, gets cleared, serves, and takes part in recoveries.
//!
//! The anchor file decides what a replica does. The [`supervisor`] runs one engine under that
//! identity, and stops it for a recovery's steps, a new anchor or a fault. Only the supervisor
//! starts engines and runs steps, one thing at a time, so they never share the disk.

mod job;
mod operators;
mod phase;
mod pleading;
mod recovering;
mod restarting;
mod serving;
mod supervisor;
mod unattended;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use arc_swap::{ArcSwap, ArcSwapOption};
use kedge_api::feed::Served;
use kedge_books::Member;
use kedge_local::LocalLedger;
use kedge_protocol::Refusal;
use kedge_restore::FirstSegment;
use kedge_store::{Disk, FileSource};
use kedge_trust::{Anchor, Code, Fingerprint, ServiceKey};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::engine::Engine;
use crate::host::durable_state::DurableStateFile;
use crate::host::{Host, Setup, Vault};
pub use recovering::minting::genesis;
pub use serving::files::{files_over, serve as serve_files};

use job::{Order, SupervisorJob};
use phase::{Phase, Restoring, Running};
use recovering::{drill, prefetch, relay, search, workers};
use restarting::{planned_stop, waking};
use serving::observers;

/// What a replica shows in every phase.
#[derive(Default)]
struct Lasting {
    /// The HTTPS certificate under the anchor.
    certificate: Option<Vec<u8>>,
    is_certified_as_spare: bool,
    /// What engines that have ended sent to mirrors.
    served: Served,
    /// When it began to serve under the anchor.
    serving_since: Option<Instant>,
    /// When it was first cleared under the anchor, in Unix seconds.
    open_since: Option<f64>,
    restoring: Option<Restoring>,
    /// When its disk last kept it from loading.
    disk_failed: Option<Instant>,
    /// Why it has not followed a recovery that it has heard of.
    not_following: Option<String>,
    /// The former replicas whose word of a loss has raised its alarm.
    unseated: BTreeSet<Fingerprint>,
    /// Whether it has compared its log with the ledger of a recovery that it has not followed.
    has_compared: bool,
    /// The replicas that have told it to leave.
    dismissed_by: BTreeSet<Fingerprint>,
}

pub struct Replica {
    this: Weak<Self>,
    host: Arc<Host>,
    anchor: ArcSwap<Anchor>,
    phase: ArcSwap<Phase>,
    /// The directory that was last verified, which outlives its engine.
    directory: ArcSwapOption<kedge_books::Directory>,
    logged_directory: observers::LoggedDirectory,
    /// The history to import, until a recovery has opened from it.
    import: Mutex<Option<Arc<dyn FileSource>>>,
    /// The identity that this replica last minted or installed, with the key of each of its replicas.
    new_replicas: Mutex<Vec<(Fingerprint, Fingerprint)>>,
    /// The identities that this run of the process has installed.
    installed: Mutex<std::collections::BTreeSet<Fingerprint>>,
    searches: search::Searches,
    early_restore: Mutex<Option<Arc<prefetch::EarlyRestore>>>,
    replay: Arc<workers::Published>,
    share: Mutex<Weak<relay::Share>>,
    /// Who may recover this replica.
    admission: operators::Admission,
    /// The identity that was last fenced, with the plan that came with that fence.
    approval: Mutex<Option<(Fingerprint, kedge_books::Proposal)>>,
    ledger: LocalLedger,
    drill: drill::Drill,
    unattended: unattended::Unattended,
    lasting: Mutex<Lasting>,
    claims: kedge_api::Claims,
    pulse: Arc<waking::Pulse>,
    /// How the archive stands, while the replica is closed.
    last_maintenance: Mutex<kedge_history::ClosedStatus>,
    /// The identity and the last seqno of the engine that ended last, if the archive had all of that.
    archived_end: Mutex<Option<(Fingerprint, kedge_trust::Seqno)>>,
    orders: mpsc::Sender<Order>,
    /// What the supervisor is doing.
    job: Mutex<SupervisorJob>,
    /// A planned stop has begun.
    leaving: CancellationToken,
    stopping: CancellationToken,
    dismissed: CancellationToken,
    supervisor: TaskTracker,
}

impl Replica {
    /// Starts a replica on the current runtime. It restores and joins in the background.
    pub fn start(setup: Setup) -> Result<Arc<Self>, Refusal> {
        let (orders, queue) = mpsc::channel(64);
        let (anchor, host) = (setup.anchor.read()?, Arc::new(Host::new(setup)?));
        host.set_anchor(&anchor);
        let replica = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            anchor: ArcSwap::from_pointee(anchor),
            phase: ArcSwap::from_pointee(if host.setup.hold {
                Phase::Held
            } else {
                Phase::closed()
            }),
            directory: ArcSwapOption::empty(),
            logged_directory: Default::default(),
            import: Mutex::new(host.setup.import.clone()),
            new_replicas: Mutex::default(),
            installed: Mutex::default(),
            searches: Default::default(),
            early_restore: Mutex::default(),
            last_maintenance: Mutex::new(kedge_history::ClosedStatus {
                unarchived: host.setup.archive.is_none().then_some(0),
                ..Default::default()
            }),
            archived_end: Mutex::default(),
            replay: Arc::default(),
            share: Mutex::default(),
            admission: Default::default(),
            approval: Mutex::default(),
            ledger: LocalLedger::new(host.setup.disk.clone(), host.clone()),
            drill: Default::default(),
            unattended: Default::default(),
            lasting: Mutex::default(),
            claims: Default::default(),
            pulse: Default::default(),
            orders,
            job: Mutex::default(),
            leaving: CancellationToken::new(),
            stopping: CancellationToken::new(),
            dismissed: CancellationToken::new(),
            supervisor: TaskTracker::new(),
            host,
        });
        replica
            .supervisor
            .spawn(supervisor::run(replica.clone(), queue));
        if replica.host.setup.archive.is_some() {
            let uploading = replica.clone().upload_while_closed();
            (replica.supervisor).spawn(
                replica
                    .stopping
                    .clone()
                    .run_until_cancelled_owned(uploading),
            );
        }
        replica.supervisor.spawn(replica.clone().plead());
        let (stopping, standing_by) = (replica.stopping.clone(), replica.clone().stand_by());
        (replica.supervisor).spawn(stopping.run_until_cancelled_owned(standing_by));
        replica.supervisor.close();
        replica.resume_drill();
        Ok(replica)
    }

    /// The first step of a planned stop: another replica must lead. It needs its listener.
    pub async fn hand_over(&self) {
        self.leaving.cancel();
        if let Some(running) = self.running() {
            planned_stop::hand_over(self, &running.engine).await;
        }
    }

    /// Stops serving, notes exactly how far the ledger reaches, and brings the archive that far.
    pub async fn shutdown(&self) {
        self.stop_supervisor().await;
        self.stop_drill().await;
        self.upload_before_exit().await;
    }

    async fn stop_supervisor(&self) {
        self.stopping.cancel();
        self.job.lock().cancel();
        self.supervisor.wait().await;
    }

    /// Waits for a fault that the process must not outlive, such as a failed sync.
    pub async fn failed(&self) -> Refusal {
        let mut failure = self.host.failure.subscribe();
        let failure = failure
            .wait_for(Option::is_some)
            .await
            .expect("the host holds the sender");
        failure.clone().expect("it was waited for")
    }

    /// Waits until the replica has been removed, and nothing needs it or its keys any more.
    pub async fn removed(&self) {
        self.dismissed.cancelled().await;
    }

    /// Whether the replica was started on hold and no recovery has fenced it yet.
    pub fn is_held(&self) -> bool {
        matches!(**self.phase.load(), Phase::Held)
    }

    /// Ends any hold. No engine is running.
    fn release(&self) {
        if self.is_held() {
            self.enter(Phase::closed());
        }
    }

    fn enter(&self, phase: Phase) {
        self.phase.store(Arc::new(phase));
        if self.running().is_some() {
            self.forget_early_restore();
        }
    }

    fn running(&self) -> Option<Arc<Running>> {
        self.phase.load().running().cloned()
    }

    /// Changes one balance in memory, as a fault would.
    #[cfg(feature = "faults")]
    pub async fn corrupt(&self, account: &str, by: i64) {
        if let Some(running) = self.running() {
            running.engine.corrupt(account, by).await;
        }
    }

    /// The engine, if one runs under `identity`.
    fn engine(&self, identity: &Fingerprint) -> Option<Arc<Engine>> {
        let phase = self.phase.load();
        let engine = &phase.running()?.engine;
        (engine.core.identity == *identity).then(|| engine.clone())
    }

    /// The files that this replica offers to the others and to a recovery.
    fn offered(&self) -> Arc<dyn FileSource> {
        let import = self.import.lock().clone();
        import.unwrap_or_else(|| self.host.setup.disk.clone())
    }

    /// Every other replica that this one has heard of.
    fn contacts(&self) -> Vec<Member> {
        let mut known = self.host.setup.peers.clone();
        if self.open().is_err() {
            known.extend(self.rostered());
        }
        known.extend(self.host.peers.lock().contacts());
        if let Some(running) = self.running() {
            known.extend(running.engine.membership().members.into_values());
        }
        let others = known
            .into_iter()
            .filter(|member| member.key != self.host.setup.key);
        others
            .map(|member| (member.key, member))
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .collect()
    }

    /// Says why the replica is not open, in its status and once in its log.
    fn wait_because(&self, reason: Refusal) {
        if reason.is(Code::IoError) || reason.is(Code::StorageFailed) {
            self.lasting.lock().disk_failed = Some(Instant::now());
        }
        if let Some(phase) = self.phase.load().because(reason.clone()) {
            tracing::info!("{reason}");
            self.enter(phase);
        }
    }
}

/// Writes the first epoch into the empty data directory of the replica whose key is `owner`.
pub fn found(
    disk: Arc<dyn Disk>,
    vault: &dyn Vault,
    owner: Fingerprint,
    key: &ServiceKey,
    genesis: &FirstSegment,
) -> Result<(), Refusal> {
    vault.put(key)?;
    genesis.write(&*disk)?;
    let identity = key.public().fingerprint();
    DurableStateFile::read(disk, owner)?
        .update(|durable_state| _ = durable_state.counts_for.insert(identity))
}
