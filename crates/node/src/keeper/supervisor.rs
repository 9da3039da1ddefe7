//! A keeper's life: hold the anchor's ledger, unless a recovery has asked it to rest or to go on.
//!
//! Invariant: one job runs at a time, and has given the ledger back before the next begins, so a
//! load, the upkeep and a recovery never share the disk.

use std::sync::Arc;
use std::time::Duration;

use kedge_local::Loaded;
use kedge_protocol::Refusal;
use kedge_restore::Progress;
use kedge_rules::keepers::End;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint, Lineage};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::following::is_automatic;
use super::load::LogSource;
use super::note::Note;
use super::{Held, Keeper, shares};

/// How often the anchor file is read, and how long a failed load waits before the next.
const INTERVAL: Duration = Duration::from_millis(250);
/// The same after a restore that failed, which can be costly.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// One piece of the supervisor's work, which others can call off.
#[derive(Clone, Default)]
pub struct Job {
    pub progress: Arc<Progress>,
    pub cancelled: CancellationToken,
}

impl Job {
    pub fn cancel(&self) {
        self.progress.cancel();
        self.cancelled.cancel();
    }
}

pub struct Order {
    task: Task,
    done: oneshot::Sender<Result<(), Refusal>>,
}

enum Task {
    Rest(Fingerprint),
    Reload,
    /// The way to a successor, with its ledger if that is at hand.
    GoOn(Box<(Lineage, Option<Loaded>)>),
}

pub async fn run(keeper: Arc<Keeper>, mut orders: mpsc::Receiver<Order>) {
    let (mut rests, mut opened) = (false, None);
    loop {
        // The job and the queue change together, so that no cancellation misses or hits wrongly.
        let (job, order) = {
            let mut current = keeper.job.lock();
            *current = Job::default();
            (current.clone(), orders.try_recv().ok())
        };
        if order.is_some() || keeper.stopping.is_cancelled() || keeper.host.has_failed() {
            job.cancel();
        }
        let anchor = keeper.anchor.load_full();
        let working = async {
            match rests {
                true => drop((job.cancelled.run_until_cancelled(keeper.await_successor())).await),
                false => keeper.serve(&anchor, &job, opened.take()).await,
            }
        };
        let ((), supplied) = tokio::join!(working, keeper.watch_anchor(&anchor, &job));
        if keeper.stopping.is_cancelled() || keeper.host.has_failed() {
            return;
        }
        if let Some(supplied) = supplied {
            let _failure_stops_the_node = keeper.switch_to(supplied, |_| ()).await;
            rests = false;
        }
        let Some(Order { task, done }) = order else {
            continue;
        };
        let outcome = match task {
            Task::GoOn(onward) => (keeper.succeed(onward.0, onward.1).await).map(|it| (false, it)),
            // A slow keeper learns of the successor from the others, in the middle of a step. If that
            // step put the successor's ledger to rest, nothing would ever wake it.
            Task::Rest(identity) if identity != keeper.identity() => Err(Refusal::superseded()),
            Task::Rest(_) => Ok((true, None)),
            Task::Reload => {
                keeper.unload();
                Ok((false, None))
            }
        };
        let _ = done.send(outcome.map(|next| (rests, opened) = next));
    }
}

impl Keeper {
    /// Takes the ledger back from the leader and the upkeep, until the keeper goes on or reloads.
    /// What was loaded still answers for its end and its history.
    pub(super) async fn rest(&self, identity: Fingerprint) -> Result<(), Refusal> {
        self.order(Task::Rest(identity))?.await
    }

    /// Ends a rest, and begins to load the ledger again.
    pub(super) async fn reload(&self) -> Result<(), Refusal> {
        self.order(Task::Reload)?.await
    }

    /// The last step of [`Self::go_on`]. Without the successor's ledger, the keeper loads that from
    /// its own disk or from the others'.
    pub(super) async fn order_onward(
        &self,
        lineage: Lineage,
        loaded: Option<Loaded>,
    ) -> Result<(), Refusal> {
        self.order(Task::GoOn(Box::new((lineage, loaded))))?.await
    }

    /// The order is carried out even if nobody waits for it.
    fn order(
        &self,
        task: Task,
    ) -> Result<impl Future<Output = Result<(), Refusal>> + use<>, Refusal> {
        let (job, (done, outcome)) = (self.job.lock(), oneshot::channel());
        (self.orders.try_send(Order { task, done })).map_err(|_| Refusal::overloaded())?;
        job.cancel();
        let stopped = |_| Refusal::catching_up("this keeper is stopping");
        Ok(async move { outcome.await.map_err(stopped)? })
    }

    async fn succeed(
        &self,
        lineage: Lineage,
        loaded: Option<Loaded>,
    ) -> Result<Option<Arc<Held>>, Refusal> {
        let successor = Anchor::from_pem(lineage.certificate.as_bytes())?;
        let (parent, next) = (self.identity(), successor.fingerprint());
        if self.stance().note.ended.contains(&next) {
            return Err(Refusal::superseded());
        }
        // Another order got there first, and the log may have grown beyond `loaded` since.
        if next == parent {
            return Ok(None);
        }
        let ancestors = (lineage.links.iter()).map(|link| link.claims().previous.fingerprint());
        let ended = Vec::from_iter(ancestors.chain([parent]).filter(|one| *one != next));
        let is_automatic = (lineage.links.last()).is_some_and(|link| is_automatic(&lineage, link));
        let was_an_outage = is_automatic && !lineage.changes_keepers();
        let noted = shares::part_to_note(&lineage)?;
        self.switch_to(successor, move |note| {
            note.ended.extend(ended);
            note.lineage = Some(noted);
        })
        .await?;
        if was_an_outage {
            self.signs().note_automatic_recovery();
        }
        Ok(match loaded {
            Some(loaded) => self.open(loaded).await.ok(),
            None => None,
        })
    }

    async fn switch_to(
        &self,
        anchor: Anchor,
        also: impl FnOnce(&mut Note) + Send + 'static,
    ) -> Result<(), Refusal> {
        let (next, is_new) = (anchor.clone(), anchor.fingerprint() != self.identity());
        self.change_note(move |note, waking| {
            note.move_to(waking, &next);
            also(note);
        })
        .await?;
        tracing::info!("going on under identity {}", anchor.fingerprint());
        self.life.lock().has_just_followed |= is_new;
        self.life.lock().unsupplied_since = None;
        self.anchor.store(Arc::new(anchor));
        self.recovering.forget();
        self.signs().forget();
        self.unload();
        Ok(())
    }

    fn unload(&self) {
        self.last_directory.store(self.directory());
        self.held.store(None);
        self.ledger.unload();
        self.changed.notify_waiters();
    }

    /// Keeps the anchor file up to date. Calls `job` off if a person puts a new identity there.
    async fn watch_anchor(&self, anchor: &Anchor, job: &Job) -> Option<Anchor> {
        loop {
            job.cancelled.run_until_cancelled(sleep(INTERVAL)).await?;
            let (file, stance, own) = (
                self.host.setup.anchor.clone(),
                self.stance(),
                anchor.clone(),
            );
            let read = move || {
                let supplied = file.read().ok().filter(|supplied| *supplied != own)?;
                if stance.note.ended.contains(&supplied.fingerprint()) {
                    let _the_note_will_do = file.replace(&[supplied.fingerprint()], &own);
                    return None;
                }
                Some(supplied)
            };
            if let Some(supplied) = offload(read).await {
                job.cancel();
                return Some(supplied);
            }
        }
    }

    /// Holds the anchor's ledger, loading it as often as it must, until `job` is called off.
    async fn serve(&self, anchor: &Anchor, job: &Job, mut opened: Option<Arc<Held>>) {
        let (mut source, mut failed_after) = (LogSource::Own, None);
        loop {
            if let Some(held) = opened.take() {
                match self.hold(&held, job, &mut failed_after).await {
                    Some(next) => source = next,
                    None => return,
                }
                self.unload();
            }
            if job.cancelled.is_cancelled() {
                return;
            }
            self.unload();
            let loading = async { self.open(self.load(anchor, &source, job).await?).await };
            let loaded = tokio::select! {
                biased;
                loaded = loading => loaded,
                never = self.await_successor() => match never {},
            };
            source = LogSource::Own;
            match loaded {
                Ok(held) => opened = Some(held),
                Err(_) if job.cancelled.is_cancelled() => return,
                Err(why) => {
                    let was_cheap = why.is(Code::CatchingUp);
                    self.life.lock().unloadable = (!was_cheap).then(|| why.message.clone());
                    self.wait_because(why.message);
                    self.changed.notify_waiters();
                    let wait = sleep(if was_cheap { INTERVAL } else { LONGEST_WAIT });
                    job.cancelled.run_until_cancelled(wait).await;
                }
            }
        }
    }

    async fn open(&self, loaded: Loaded) -> Result<Arc<Held>, Refusal> {
        // The first answer shows this start, which must be stored by then.
        self.change_note(|_, _| ()).await?;
        let ledger = self.ledger.open(loaded).await?;
        let (upkeep, reader) = (self.upkeep_of(&ledger), ledger.reader().into());
        let log = self.take_over(ledger).await;
        let end = log.end().checkpoint();
        (self.change_stance(move |it| it.proofs.past.note_loaded(end))).await?;
        let noted = self.stance().note.released;
        let noted = noted.filter(|it| log.ledger.checkpoint_at(it.seqno) == Some(*it));
        let released = log.reach.borrow().released;
        let released = noted.map_or(released, |it| it.seqno.max(released));
        let held = Arc::new(Held {
            released_before: log.ledger.checkpoint_at(released),
            upkeep,
            loaded: Instant::now(),
            has_history: false.into(),
            is_complete: false.into(),
            reader,
            log,
        });
        self.life.lock().has_just_followed = false;
        self.life.lock().unloadable = None;
        self.held.store(Some(held.clone()));
        self.changed.notify_waiters();
        Ok(held)
    }

    /// Runs the ledger, and gives it back. Says where the next load finds its log, if one is due.
    async fn hold(
        &self,
        held: &Arc<Held>,
        job: &Job,
        failed_after: &mut Option<Option<End>>,
    ) -> Option<LogSource> {
        let mut diverged = held.log.ledger.diverged.clone();
        let diverging = async { diverged.wait_for(Option::is_some).await.ok()?.clone() };
        let rebuild = |what: String| {
            (self.host).alarm(format!("{what}; this keeper is rebuilding from its ledger"));
            Some(LogSource::Own)
        };
        let next = tokio::select! {
            biased;
            () = job.cancelled.cancelled() => None,
            _ = self.failed() => { job.cancel(); None }
            what = self.judge(held, failed_after) => rebuild(what),
            Some(what) = diverging => rebuild(what),
            source = self.keep_up(held) => Some(source),
            never = self.be_served(held) => match never {},
            never = self.tend(held, job) => match never {},
        };
        held.upkeep.release_disk().await;
        held.log.close().await;
        held.log.ledger.take_back(None).await;
        next
    }
}
