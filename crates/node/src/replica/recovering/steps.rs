//! A replica's part in a disaster recovery. [`kedge_recovery`] gives the order of the steps.
//!
//! Every step that changes anything is refused if a higher ballot has been seen, or if the identity
//! is known to have been replaced.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use kedge_history::Coverage;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{
    AskLacking, AwaitArchive, AwaitLineage, AwaitOpen, CheckSealed, CompareRoots, Deliver,
    EndDrill, Lacking, Look, Open, Prefetch, Reach, Record, Rehearse, Search, Stage, TryChoices,
    Vitals, Watch, WatchStaging,
};
use kedge_protocol::{RecoveryStep, Reply, Request, Successor};
use kedge_rules::clearance::Clearance;
use kedge_rules::fence::{Ballot, Fence, Outbid};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint, Lineage};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::host::Host;
use crate::host::durable_state::DurableState;
use crate::replica::Replica;
use crate::replica::job::{Order, Runner};
use crate::replica::serving::calls::done;

/// How long a replica that has its new anchor, and is not restoring, may take to open.
const OPEN_TIMEOUT: Duration = Duration::from_secs(60);
/// No call waits longer for its connection.
const REACH_TIMEOUT: Duration = Duration::from_secs(3);
/// The same while a restore may be filling this machine's link.
const FULL_LINK_TIMEOUT: Duration = Duration::from_secs(12);

pub fn interrupted(host: &Host) -> Refusal {
    let message = format!(
        "{} restarted during the recovery; run the same command again",
        host.setup.name
    );
    Refusal::new(Code::NoReply, message)
}

pub fn admit(
    durable_state: &DurableState,
    identity: &Fingerprint,
    ballot: Ballot,
) -> Result<(), Refusal> {
    durable_state.check_current(identity)?;
    Ok(durable_state
        .fences
        .get(identity)
        .map_or(Ok(()), |fence| fence.admit(ballot))?)
}

/// Changes the fence on `identity` durably. Blocks.
pub fn change_fence(
    host: &Host,
    identity: Fingerprint,
    change: impl FnOnce(&mut Fence<Successor>) -> Result<(), Outbid>,
) -> Result<(), Refusal> {
    crate::replica::restarting::planned_stop::void(host)?;
    host.durable_state.update(|durable_state| {
        durable_state.check_current(&identity)?;
        Ok::<_, Refusal>(change(durable_state.fences.entry(identity).or_default())?)
    })??;
    host.marks.note_fence(identity)
}

impl Replica {
    /// Answers a step at once if it can run beside the supervisor, and queues it otherwise.
    pub(crate) fn accept_step(
        self: &Arc<Self>,
        runner: Runner,
        identity: Fingerprint,
        step: RecoveryStep,
    ) -> BoxFuture<'static, Reply> {
        let replica = self.clone();
        let parse = |pem: String| Anchor::from_pem(pem.as_bytes());
        match step {
            RecoveryStep::Look(Look { anchor }) => offload(move || {
                let mut report = replica.look(&parse(anchor)?);
                if let (Runner::Node, Some(details)) = (runner, &mut report.details) {
                    details.links = replica.links();
                }
                Look::reply(Ok(report))
            })
            .boxed(),
            RecoveryStep::Search(step) => {
                let merged = self.sources_of(&step);
                replica.read_flushed(identity, |it| Search::reply(it.search(step, merged)))
            }
            RecoveryStep::Compare(step) => {
                offload(move || CompareRoots::reply(replica.compare_roots(&step))).boxed()
            }
            RecoveryStep::AwaitLineage(AwaitLineage(from)) => {
                async move { AwaitLineage::reply(replica.until_vouched_for(from).await) }.boxed()
            }
            RecoveryStep::EndDrill(_) => {
                async move { EndDrill::reply(replica.end_drill(runner).await) }.boxed()
            }
            RecoveryStep::Prefetch(step) => done(Prefetch::reply(replica.prefetch(step))),
            RecoveryStep::Stage(step) => {
                let (staging, gone) = (tokio::spawn(replica.stage(step)), interrupted(&self.host));
                (staging.map(|staged| Stage::reply(staged.unwrap_or(Err(gone))))).boxed()
            }
            RecoveryStep::WatchStaging(_) => done(WatchStaging::reply(Ok(self.early_progress()))),
            RecoveryStep::Rehearse(step) => Box::pin(async move {
                replica.rehearse_early().await;
                let rehearse = |replica: &Self| Rehearse::reply(replica.rehearse(step));
                replica.read_flushed(identity, rehearse).await
            }),
            RecoveryStep::TryChoices(step) => {
                replica.try_choices(step).map(TryChoices::reply).boxed()
            }
            RecoveryStep::CheckSealed(step) => {
                offload(move || CheckSealed::reply(replica.check_sealed(&step))).boxed()
            }
            RecoveryStep::KeepFile(file) => replica.keep_file(identity, file),
            RecoveryStep::Reach(Reach(other)) => Box::pin(async move {
                let limit = (replica.early_progress()).map_or(REACH_TIMEOUT, |_| FULL_LINK_TIMEOUT);
                let connecting = timeout(limit, replica.host.setup.network.connect(&other));
                let reached = connecting.await.unwrap_or_else(|late| Err(late.into()));
                Reach::reply(Ok(reached.map(drop).map_err(|why| why.to_string())))
            }),
            RecoveryStep::Watch(_) => done(Watch::reply(Ok(Vitals {
                start: self.host.start,
                progress: self.restore_progress().or_else(|| self.early_progress()),
            }))),
            RecoveryStep::AwaitOpen(_) => {
                async move { AwaitOpen::reply(replica.until_open(identity).await) }.boxed()
            }
            RecoveryStep::AwaitArchive(_) => {
                async move { AwaitArchive::reply(replica.until_archived(identity).await) }.boxed()
            }
            RecoveryStep::Record(step) => {
                offload(move || Record::reply(replica.record(identity, step))).boxed()
            }
            RecoveryStep::Deliver(Deliver(lineage)) => {
                offload(move || Deliver::reply(replica.note_lineage(identity, lineage))).boxed()
            }
            RecoveryStep::AskLacking(_) => done(AskLacking::reply(self.lacking(identity))),
            RecoveryStep::AskVacancy(_)
            | RecoveryStep::Enlist(_)
            | RecoveryStep::KeeperLook(_)
            | RecoveryStep::KeeperFence(_)
            | RecoveryStep::KeeperPrepare(_)
            | RecoveryStep::KeeperWithdraw(_)
            | RecoveryStep::SignedWithdraw(_)
            | RecoveryStep::KeeperAccept(_)
            | RecoveryStep::AcceptedRecord(_)
            | RecoveryStep::KeeperRecord(_) => done(Err(Refusal::new(
                Code::BadRequest,
                "this node is no keeper",
            ))),
            RecoveryStep::MandatedFence(_) => done(Err(Refusal::new(
                Code::BadRequest,
                "an operator's fence needs no mandate",
            ))),
            step => self
                .queue(runner, identity, step)
                .unwrap_or_else(|refusal| done(Err(refusal))),
        }
    }

    /// Runs `read` once a running engine has written all the entries that it reported.
    fn read_flushed(
        self: Arc<Self>,
        identity: Fingerprint,
        read: impl FnOnce(&Self) -> Reply + Send + 'static,
    ) -> BoxFuture<'static, Reply> {
        async move {
            if let Some(engine) = self.engine(&identity) {
                engine.flush().await?;
            }
            offload(move || read(&self)).await
        }
        .boxed()
    }

    async fn until_open(&self, identity: Fingerprint) -> Result<(), Refusal> {
        let mut since = Instant::now();
        while self.host.clearance(&identity) != Clearance::Cleared {
            if self.host.durable_state.get().is_fenced(&identity) {
                return Err(Refusal::superseded());
            }
            if self.restore_progress().is_some() {
                since = Instant::now();
            }
            if since.elapsed() > OPEN_TIMEOUT {
                let why = self.open().err().map(|why| why.message).unwrap_or_default();
                let message = format!("{} did not open: {why}", self.host.setup.name);
                return Err(Refusal::new(Code::NoReply, message));
            }
            sleep(Duration::from_millis(1) + since.elapsed() / 50).await;
        }
        Ok(())
    }

    async fn until_vouched_for(&self, from: Fingerprint) -> Result<Lineage, Refusal> {
        let since = Instant::now();
        loop {
            let lineage = self.known_lineage(from)?;
            if !lineage.awaits_opened() || since.elapsed() > OPEN_TIMEOUT {
                return Ok(lineage);
            }
            sleep(Duration::from_millis(1) + since.elapsed() / 50).await;
        }
    }

    async fn until_archived(&self, identity: Fingerprint) -> Result<(), Refusal> {
        self.until_open(identity).await?;
        while let Some(running) = self
            .running()
            .filter(|now| now.engine.core.identity == identity)
        {
            if running.maintenance.status().opening_archived {
                return Ok(());
            }
            sleep(Duration::from_millis(10)).await;
        }
        Err(Refusal::superseded())
    }

    fn lacking(&self, identity: Fingerprint) -> Result<Lacking, Refusal> {
        let running = (self.running()).filter(|now| now.engine.core.identity == identity);
        let status = running.map(|it| it.maintenance.status());
        let status = (status.filter(|it| it.arrival.is_some()))
            .ok_or_else(|| Refusal::catching_up("it has yet to read its history"))?;
        Ok(Lacking {
            seqnos: status.missing,
            is_in_vain: status.has_sought_in_vain,
            is_settled: status.coverage != Coverage::Partial,
        })
    }

    fn queue(
        &self,
        runner: Runner,
        identity: Fingerprint,
        step: RecoveryStep,
    ) -> Result<BoxFuture<'static, Reply>, Refusal> {
        let durable_state = self.host.durable_state.get();
        match (&step, step.ballot()) {
            (_, Some(ballot)) => admit(&durable_state, &identity, ballot)?,
            (RecoveryStep::Open(Open { certificate, .. }), _)
                if Anchor::from_pem(certificate.as_bytes())? == **self.anchor.load() =>
            {
                return Ok(done(Open::reply(Ok(()))));
            }
            _ => durable_state.check_current(&identity)?,
        }
        let is_fence = matches!(step, RecoveryStep::Fence(_));
        let (reply, replied) = oneshot::channel();
        // The lock keeps the supervisor from starting this very order before the cancellation.
        let job = self.job.lock();
        self.orders
            .try_send(Order {
                runner,
                identity,
                step,
                reply,
            })
            .map_err(|_| Refusal::overloaded())?;
        if !job.is_step || is_fence {
            job.cancel();
        }
        let gone = interrupted(&self.host);
        Ok(replied.map(|reply| reply.unwrap_or(Err(gone))).boxed())
    }

    fn record(&self, identity: Fingerprint, step: Record) -> Result<(), Refusal> {
        if step.start != self.host.start {
            return Err(interrupted(&self.host));
        }
        self.host.durable_state.update(|durable_state| {
            durable_state.check_current(&identity)?;
            let fence = durable_state.fences.entry(identity).or_default();
            Ok(fence.record(step.ballot, step.successor)?)
        })?
    }
}
