//! A keeper: a node that somebody else administers, and that holds each payment before it is
//! acknowledged. It has no vote and no service key, and it only appends.
//!
//! ```text
//! leader  --Keep-->  appending --> the ledger: synced and judged, answered, sealed once released
//! keepers <-Greet--> fellows   --> waking, catching up, setting a branch aside
//! spares  --await->  silence   --> a report, once no leader has been heard for too long
//! recovery --steps-> recovering -> fence, record, go on under the successor
//! ```
//!
//! [`kedge_rules::keepers`] makes the decisions. Only the [`supervisor`] loads and unloads the ledger.

mod access;
mod appending;
mod calls;
mod catching_up;
mod enlisting;
mod fellows;
mod following;
mod front;
mod judging;
mod listing;
mod load;
mod note;
mod pledging;
mod recovering;
mod served;
mod shares;
mod silence;
mod supervisor;
mod tending;
mod times;
mod unpledged;
mod vouching;
mod witnessing;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use kedge_books::Directory;
use kedge_local::{AppendOnly, LocalLedger, LogReader, Upkeep};
use kedge_protocol::Refusal;
use kedge_rules::keepers::End;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Checkpoint, Fingerprint, KeeperList};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::note::NoteFile;
use self::pledging::Pledger;
use self::supervisor::{Job, Order};
use crate::host::{Host, Setup};

/// A disk that keeps a write waiting for this long is of no help to a payment or a recovery.
const HUNG_DISK: Duration = Duration::from_secs(5);
/// A wait that has lasted this long is no restart's or election's, and raises an alarm.
pub(crate) const LONG_WAIT: Duration = Duration::from_secs(10);
const AT_HAND: Duration = Duration::from_secs(1);

pub struct Keeper {
    this: Weak<Self>,
    host: Arc<Host>,
    anchor: ArcSwap<Anchor>,
    /// Its fence, its record and the start numbers.
    note: Arc<NoteFile>,
    pledger: Arc<Pledger>,
    ledger: LocalLedger,
    /// The anchor's ledger, once it is loaded. It stays while the keeper [rests](Self::rest).
    held: ArcSwapOption<Held>,
    /// The directory as it was last released, which outlives a load.
    last_directory: ArcSwapOption<Directory>,
    life: Mutex<Life>,
    recovering: recovering::Recovering,
    signs: Mutex<silence::Signs>,
    /// Its note has changed, or its ledger was loaded or unloaded.
    changed: Notify,
    /// Has the keeper ask the others at once.
    stirred: Notify,
    orders: mpsc::Sender<Order>,
    /// What the supervisor is doing.
    job: Mutex<Job>,
    stopping: CancellationToken,
    supervisor: TaskTracker,
}

/// What a keeper knows only for as long as it runs.
#[derive(Default)]
struct Life {
    /// It has gone on under the anchor, and has yet to hold any of that ledger.
    has_just_followed: bool,
    /// The identity of a last resort or an import that operators have asked it to join.
    enlisted: Option<Fingerprint>,
    /// What it waits for, while it holds no ledger or does not count.
    waiting: Option<String>,
    /// Why the last load failed, unless that was for want of other nodes.
    unloadable: Option<String>,
    /// Since when no other node has had a log for it to copy.
    unsupplied_since: Option<Instant>,
    /// A verified list that its log has yet to reach.
    later_list: Option<KeeperList>,
    /// Why it has not followed a recovery that it has heard of.
    not_following: Option<String>,
    /// The same, before the first list.
    halted: Option<String>,
    /// A replica that cannot extend this keeper's log.
    stranded_by: Option<Fingerprint>,
    /// Whether it has raised the alarm about entries that no sound leader makes.
    has_refused: bool,
    times: times::Times,
    /// How far it has seen a majority hold the log of that identity.
    witnessed: Option<(Fingerprint, Checkpoint)>,
    /// When it first counted, in Unix seconds.
    open_since: Option<f64>,
}

/// A loaded ledger.
struct Held {
    log: AppendOnly,
    upkeep: Upkeep,
    loaded: Instant,
    /// How far the disk showed the log to be released as it was loaded.
    released_before: Option<Checkpoint>,
    /// Whether it has verified all the sealed history and its ids, or all that the others have.
    has_history: AtomicBool,
    /// The same, whatever the others have: it alone could give a recovery all of it.
    is_complete: AtomicBool,
    /// For the other keepers.
    reader: tokio::sync::Mutex<LogReader>,
}

impl Held {
    /// Where the log ends, once each block has had its verdict.
    async fn executed_end(&self) -> End {
        self.log
            .settle()
            .await
            .sound_end()
            .unwrap_or(self.log.end())
    }

    /// Whether the held log has that root at that seqno. `None` if it cannot read that part.
    async fn holds(&self, theirs: Checkpoint) -> Option<bool> {
        let (ledger, seqno) = (&self.log.ledger, theirs.seqno);
        if seqno > self.log.end().seqno {
            return Some(false);
        }
        if let Some(own) = ledger.checkpoint_at(seqno) {
            return Some(own == theirs);
        }
        let history = self.upkeep.history();
        offload(move || history.has_passed(theirs).ok()).await
    }

    /// The same, for a keeper's rounds, which an archive that hangs must not hold up.
    async fn holds_at_hand(&self, theirs: Checkpoint) -> Option<bool> {
        timeout(AT_HAND, self.holds(theirs)).await.ok()?
    }
}

impl Keeper {
    /// Starts a keeper on the current runtime. It restores and wakes in the background.
    pub fn start(setup: Setup) -> Result<Arc<Self>, Refusal> {
        let (orders, queue) = mpsc::channel(16);
        let (supplied, host) = (setup.anchor.read()?, Arc::new(Host::new(setup)?));
        let pledger = Arc::new(Pledger::read(host.clone())?);
        let (note, anchor) = NoteFile::read(&host, &pledger, supplied)?;
        let keeper = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            anchor: ArcSwap::from_pointee(anchor),
            note: Arc::new(note),
            ledger: LocalLedger::new(host.setup.disk.clone(), pledger.clone()),
            pledger,
            held: ArcSwapOption::empty(),
            last_directory: ArcSwapOption::empty(),
            life: Mutex::default(),
            recovering: Default::default(),
            signs: Mutex::new(silence::Signs::new()),
            changed: Notify::new(),
            stirred: Notify::new(),
            orders,
            job: Mutex::default(),
            stopping: CancellationToken::new(),
            supervisor: TaskTracker::new(),
            host,
        });
        (keeper.supervisor).spawn(supervisor::run(keeper.clone(), queue));
        let (stopping, own) = (keeper.stopping.clone(), keeper.clone());
        let watching =
            async move { tokio::join!(biased; own.keep_time(), own.follow_until_listed()) };
        (keeper.supervisor).spawn(stopping.run_until_cancelled_owned(watching));
        keeper.supervisor.close();
        Ok(keeper)
    }

    /// Stops, and notes exactly how far the ledger reaches.
    pub async fn shutdown(&self) {
        self.stopping.cancel();
        self.job.lock().cancel();
        self.note_own_stop().await;
        self.supervisor.wait().await;
    }

    /// Waits for a fault that the process must not outlive, such as a failed sync.
    pub async fn failed(&self) -> Refusal {
        let mut failure = self.host.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await;
        (failure.expect("the host holds the sender").clone()).expect("it was waited for")
    }

    fn identity(&self) -> Fingerprint {
        self.anchor.load().fingerprint()
    }

    /// The ledger of `identity`, or else why that is not loaded.
    fn held(&self, identity: &Fingerprint) -> Result<Arc<Held>, Refusal> {
        let held = self.held.load_full();
        (held.filter(|held| held.log.ledger.identity == *identity)).ok_or_else(|| {
            let name = &self.host.setup.name;
            match self.stance().note.ended.contains(identity) {
                true => Refusal::new(
                    kedge_trust::Code::StaleIdentity,
                    format!(
                        "{name} has gone on under identity {}, after {identity}",
                        self.identity()
                    ),
                ),
                false => Refusal::catching_up(format!("{name} has yet to load that ledger")),
            }
        })
    }

    /// The directory as it was last released, if the keeper has had a ledger since it started.
    fn directory(&self) -> Option<Arc<Directory>> {
        let held = self.held.load_full();
        let own = held.map(|held| held.log.reach.borrow().released_directory().clone());
        own.or_else(|| self.last_directory.load_full())
    }

    /// Says why the keeper does not count, in its status and once in its log.
    fn wait_because(&self, reason: String) {
        if self.life.lock().waiting.replace(reason.clone()).as_ref() != Some(&reason) {
            tracing::info!("{reason}");
        }
    }
}
