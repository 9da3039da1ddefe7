//! A replica's life: serve under the anchor, unless a recovery's step is waiting.

use std::sync::Arc;
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder};
use kedge_protocol::Refusal;
use kedge_rules::clearance::Clearance;
use kedge_rules::fence::Outbid;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint, ServiceKey};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::job::{Handover, Order, SupervisorJob};
use super::recovering::attempt::Attempt;
use super::restarting::load::Loader;
use super::serving::maintenance::MaintenanceHandle;
use super::{
    Phase, Replica, Running, restarting::clearing, restarting::introduction, restarting::loss,
    restarting::notice, restarting::planned_stop,
};
use crate::engine::{Ending, Engine};

/// How often the anchor file is read, and how long a failed start waits before the next.
const INTERVAL: Duration = Duration::from_millis(250);
/// The wait doubles up to this, since a failed restore can be costly.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

pub async fn run(replica: Arc<Replica>, mut orders: mpsc::Receiver<Order>) {
    let mut recovery = Attempt::default();
    let mut handover = Handover::default();
    loop {
        // The job and the queue change together, so that no cancellation misses or hits wrongly.
        let (job, order) = {
            let mut current = replica.job.lock();
            let order = orders.try_recv().ok();
            *current = SupervisorJob {
                is_step: order.is_some(),
                ..SupervisorJob::default()
            };
            (current.clone(), order)
        };
        if replica.stopping.is_cancelled() || replica.host.has_failed() {
            return;
        }
        if let Some(Order {
            runner,
            identity,
            step,
            reply,
        }) = order
        {
            let ballot = step.ballot();
            let answer = recovery
                .step(&replica, runner, identity, step, &job, &mut handover)
                .await;
            // A step that a rival's fence called off fails in whatever it was doing just then.
            let outbid =
                ballot.filter(|_| job.cancelled.is_cancelled() && !replica.stopping.is_cancelled());
            let _ = reply.send(
                answer.map_err(|refusal| outbid.map_or(refusal, |ballot| Outbid(ballot).into())),
            );
            continue;
        }
        let anchor = replica.anchor.load_full();
        let serving = replica.serve(&anchor, &job, std::mem::take(&mut handover));
        let following = job.cancelled.run_until_cancelled(replica.follow(&anchor));
        let pulsing = (job.cancelled).run_until_cancelled(replica.keep_pulse(anchor.fingerprint()));
        let telling = (job.cancelled).run_until_cancelled(loss::spread_hidden(&replica));
        let leaving =
            (job.cancelled).run_until_cancelled(replica.leave_if_emptied_and_removed(&anchor));
        let asking = (job.cancelled).run_until_cancelled(replica.host.ask_after_operators());
        tokio::join!(
            asking,
            pulsing,
            telling,
            serving,
            following,
            leaving,
            replica.watch_anchor(&anchor, &job, &mut recovery)
        );
    }
}

impl Replica {
    /// Calls off `job` if the operator supplies another anchor.
    async fn watch_anchor(&self, anchor: &Anchor, job: &SupervisorJob, recovery: &mut Attempt) {
        while job
            .cancelled
            .run_until_cancelled(sleep(INTERVAL))
            .await
            .is_some()
        {
            let file = self.host.setup.anchor.clone();
            if let Ok(supplied) = offload(move || file.read()).await
                && supplied != *anchor
            {
                tracing::info!(
                    "the anchor file now holds identity {}",
                    supplied.fingerprint()
                );
                recovery.end_unless_of(supplied.fingerprint());
                self.set_anchor(supplied);
                job.cancel();
            }
        }
    }

    pub(super) fn set_anchor(&self, anchor: Anchor) {
        let key = self.host.service_key(&anchor.fingerprint());
        self.certify(key.as_ref());
        self.lasting.lock().restoring = None;
        self.lasting.lock().open_since = None;
        self.lasting.lock().not_following = None;
        self.host.set_anchor(&anchor);
        self.anchor.store(Arc::new(anchor));
    }

    /// Shows callers a certificate from the anchor's key, or none.
    pub(super) fn certify(&self, key: Option<&ServiceKey>) {
        let setup = &self.host.setup;
        let issue = |key: &ServiceKey| key.issue_own(&setup.spki, &setup.hosts);
        let issued = key
            .map(issue)
            .transpose()
            .inspect_err(|error| tracing::error!("{error}"));
        let mut lasting = self.lasting.lock();
        (lasting.certificate, lasting.is_certified_as_spare) = (issued.unwrap_or_default(), false);
    }

    /// Runs engines under `anchor`, one after another, until `job` is called off.
    async fn serve(self: &Arc<Self>, anchor: &Anchor, job: &SupervisorJob, mut handover: Handover) {
        if self.lasting.lock().certificate.is_none() {
            self.set_anchor(anchor.clone());
        }
        self.lasting.lock().serving_since = Some(Instant::now());
        let backoff = ExponentialBuilder::new()
            .with_min_delay(INTERVAL)
            .with_max_delay(LONGEST_WAIT)
            .without_max_times();
        let (mut loader, mut waits) = (Loader::new(self, anchor, job), backoff.build());
        while !job.cancelled.is_cancelled() {
            job.cancelled
                .run_until_cancelled(self.idle(anchor.fingerprint()))
                .await;
            if job.cancelled.is_cancelled() {
                return;
            }
            match self
                .run_engine(&mut loader, job, std::mem::take(&mut handover))
                .await
            {
                _ if self.host.has_failed() => job.cancel(),
                Ok(ending) => {
                    (loader.is_behind, waits) = (self.note_ending(anchor, ending), backoff.build())
                }
                Err(_) if job.cancelled.is_cancelled() => {}
                Err(refusal) => {
                    let was_cheap = refusal.is(Code::CatchingUp);
                    self.wait_because(refusal);
                    let wait = waits.next().expect("the waits have no end");
                    job.cancelled.run_until_cancelled(sleep(wait)).await;
                    if was_cheap {
                        waits = backoff.build();
                    }
                }
            }
        }
    }

    /// Returns at once if the replica may serve under `identity`, and otherwise never.
    async fn idle(&self, identity: Fingerprint) {
        if let Some(reason) = self.reason_to_idle(&identity) {
            self.wait_because(reason);
            return std::future::pending().await;
        }
        let Some(known) = self.host.durable_state.get().loss(&identity).cloned() else {
            return;
        };
        let (witness, through, after) = (&known.witness, known.through, known.after);
        let message = format!(
            "disks were rolled back: {witness} holds a ledger that was committed up to seqno \
             {through}, and a leader lacked what follows seqno {after}. No replica takes payments \
             until a recovery, which brings back all that the keepers hold. Copy {witness}'s data \
             directory, then run the recover command, which says how"
        );
        self.host.alarm_of_loss(message.clone());
        self.wait_because(Refusal::recovering(message));
        loss::spread(self, identity, &known).await;
    }

    fn reason_to_idle(&self, identity: &Fingerprint) -> Option<Refusal> {
        let durable_state = self.host.durable_state.get();
        if self.is_held() {
            self.phase.load().cleared().err()
        } else if let Err(stale) = durable_state.check_current(identity) {
            Some(Refusal::recovering(stale.message))
        } else {
            let fenced = (self.host.is_fenced(identity)).then(|| clearing::fenced(identity));
            self.fenced_unattended(identity).or(fenced)
        }
    }

    /// Returns why the engine ended, unless it was only called off.
    async fn run_engine(
        self: &Arc<Self>,
        loader: &mut Loader<'_>,
        job: &SupervisorJob,
        handover: Handover,
    ) -> Result<Option<Ending>, Refusal> {
        self.ledger.unload();
        let (replica, anchor) = (self.clone(), self.anchor.load_full());
        offload(move || replica.ledger.check_own(&anchor)).await?;
        let key = loader.key().await?;
        if key.is_some() && self.lasting.lock().certificate.is_none() {
            self.certify(key.as_ref());
        }
        let loaded = match handover.loaded {
            Some(loaded) => loaded,
            None => {
                tokio::join!(
                    loader.load(),
                    self.get_certified(self.anchor.load().fingerprint())
                )
                .0?
            }
        };
        let anchor = self.anchor.load_full();
        let is_kept = job
            .cancelled
            .run_until_cancelled(self.until_kept(&anchor, &loaded));
        if is_kept.await.is_none() {
            return Ok(None);
        }
        let ledger = self.ledger.open(loaded).await?;
        let started = Engine::start(self.host.clone(), ledger.clone(), key.map(Arc::new)).await;
        if started.is_err() {
            ledger.take_back(None).await;
            self.ledger.unload();
        }
        let engine = started?;
        let running = Arc::new(Running {
            engine: engine.clone(),
            maintenance: MaintenanceHandle::start(self, &engine),
            counted_for: self.host.durable_state.get().counts_for.clone(),
            pulse: self.pulse.clone(),
        });
        (engine.upkeep).get_or_init(|| running.maintenance.upkeep().clone());
        self.enter(Phase::of(running.clone()));
        self.lasting.lock().restoring = None;
        let ending = tokio::select! {
            biased;
            () = job.cancelled.cancelled() => None,
            _ = self.failed() => None,
            ending = engine.ended() => Some(ending),
            () = clearing::run(self, &running, handover.first) => None,
            () = self.tend_key(&engine, job) => None,
            () = loss::compare_ended(self, &running) => None,
            () = notice::run(self, &engine) => None,
            () = introduction::offer(self, &engine) => None,
            () = self.follow_operators(&engine) => None,
            () = self.until_unkept(&anchor, &engine) => None,
        };
        self.note_operators(&engine).await;
        self.directory.store(self.known_directory());
        self.note_logged_directory(&engine);
        self.enter(Phase::closed());
        engine.stop().await;
        if ending.is_none() && self.stopping.is_cancelled() {
            planned_stop::leave(&engine).await;
        }
        running.maintenance.stop().await;
        self.note_archived_end(&engine, running.maintenance.status());
        if ending.is_some() || engine.has_diverged() {
            self.ledger.unload();
        }
        let (served, total) = (
            engine.core.subscriber.served(),
            &mut self.lasting.lock().served,
        );
        total.snapshot_bytes += served.snapshot_bytes;
        total.bytes += served.bytes;
        Ok(ending)
    }

    /// Returns whether the next start should look for a snapshot on the other replicas.
    fn note_ending(&self, anchor: &Anchor, ending: Option<Ending>) -> bool {
        let what = match ending {
            None => return false,
            Some(Ending::Behind) => return true,
            Some(Ending::Diverged(what)) => format!("this replica's state is wrong: {what}"),
            Some(Ending::Halted(what)) => format!("consensus stopped: {what}"),
        };
        self.host
            .alarm(format!("{what}; it is rebuilding from its ledger"));
        self.host
            .change_clearance(anchor.fingerprint(), |_| Clearance::Suspect);
        false
    }
}
