//! A replica's part in a disaster recovery. [`crate::recovery`] gives the order of the steps.
//!
//! Every step that changes anything is refused if a higher ballot has been seen, or if the identity
//! is known to have been replaced.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use kedge_restore::{Finished, Options, Report};
use kedge_store::{FileSource, Tail};
use kedge_trust::{Anchor, Code, Fingerprint};
use tokio::sync::oneshot;

use super::Replica;
use super::calls::done;
use super::job::{Handover, Order, SupervisorJob};
use super::load::{Chosen, Supply};
use super::succession::{install, mint, opening_changes};
use crate::Refusal;
use crate::engine::Loaded;
use crate::host::Host;
use crate::host::durable_state::DurableState;
use crate::protocol::steps::{Install, Look, Mint, Open, RaiseFence, Record, Rehearse, Watch};
use crate::protocol::{Prepare, RecoveryStep, Reply, Request, Start, Successor};
use crate::rules::fence::{Ballot, Fence, Outbid};
use crate::tasks::offload;

impl From<Outbid> for Refusal {
    fn from(_: Outbid) -> Self {
        Self::superseded()
    }
}

fn interrupted(host: &Host) -> Refusal {
    let message = format!(
        "{} restarted during the recovery; run the same command again",
        host.setup.name
    );
    Refusal::new(Code::NoReply, message)
}

fn admit(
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
fn change_fence(
    host: &Host,
    identity: Fingerprint,
    change: impl FnOnce(&mut Fence<Successor>) -> Result<(), Outbid>,
) -> Result<(), Refusal> {
    host.durable_state.update(|durable_state| {
        durable_state.check_current(&identity)?;
        Ok(change(durable_state.fences.entry(identity).or_default())?)
    })?
}

impl Replica {
    /// Answers a step at once if it can run beside the supervisor, and queues it otherwise.
    pub(super) fn accept_step(
        self: &Arc<Self>,
        operator: Fingerprint,
        identity: Fingerprint,
        step: RecoveryStep,
    ) -> BoxFuture<'static, Reply> {
        let replica = self.clone();
        let parse = |pem: String| Anchor::from_pem(pem.as_bytes());
        match step {
            RecoveryStep::Look(Look { anchor }) => {
                offload(move || Look::reply(Ok(replica.survey(&parse(anchor)?).0))).boxed()
            }
            RecoveryStep::Watch(_) => done(Watch::reply(Ok(self.restore_progress()))),
            RecoveryStep::Rehearse(Rehearse {
                anchor,
                choices,
                last,
            }) => async move {
                // The look reported entries that a running engine may not have written yet.
                if let Some(engine) = replica.engine(&identity) {
                    engine.flush().await?;
                }
                offload(move || Rehearse::reply(replica.rehearse(&parse(anchor)?, choices, last)))
                    .await
            }
            .boxed(),
            RecoveryStep::Record(Record {
                ballot,
                start,
                successor,
            }) => {
                offload(move || Record::reply(replica.record(identity, ballot, start, successor)))
                    .boxed()
            }
            step => self
                .queue(operator, identity, step)
                .unwrap_or_else(|refusal| done(Err(refusal))),
        }
    }

    fn queue(
        &self,
        operator: Fingerprint,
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
                operator,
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

    fn record(
        &self,
        identity: Fingerprint,
        ballot: Ballot,
        start: Start,
        successor: Successor,
    ) -> Result<(), Refusal> {
        if start != self.host.start {
            return Err(interrupted(&self.host));
        }
        change_fence(&self.host, identity, |fence| {
            fence.record(ballot, successor)
        })
    }
}

/// What one attempt has built in this replica's memory so far.
#[derive(Default)]
pub struct Attempt {
    /// The anchor that the replica had when it was fenced.
    anchor_then: Option<Fingerprint>,
    /// The log as it was read behind the fence, after which nothing appends to it.
    fenced_log: Option<Tail>,
    restored: Option<(Ballot, Finished)>,
    installed: Option<Loaded>,
}

impl Attempt {
    /// Runs one queued step. No engine is running.
    pub async fn step(
        &mut self,
        replica: &Arc<Replica>,
        operator: Fingerprint,
        identity: Fingerprint,
        step: RecoveryStep,
        job: &SupervisorJob,
        handover: &mut Handover,
    ) -> Reply {
        if let Some(ballot) = step.ballot() {
            admit(&replica.host.durable_state.get(), &identity, ballot)?;
        }
        match step {
            RecoveryStep::Fence(RaiseFence {
                anchor,
                ballot,
                everyone,
            }) => {
                *self = Self {
                    anchor_then: Some(replica.anchor.load().fingerprint()),
                    ..Self::default()
                };
                replica.host.introduce(everyone);
                let replica = replica.clone();
                let (survey, log) = offload(move || {
                    change_fence(&replica.host, identity, |fence| fence.raise(ballot))?;
                    replica.release();
                    Ok::<_, Refusal>(replica.survey(&Anchor::from_pem(anchor.as_bytes())?))
                })
                .await?;
                self.fenced_log = log;
                RaiseFence::reply(Ok(survey))
            }
            RecoveryStep::Prepare(prepare) => {
                Prepare::reply(self.prepare(replica, prepare, job).await)
            }
            RecoveryStep::Mint(Mint {
                ballot,
                completeness,
                replicas,
                changes,
                replace_keys,
            }) => {
                let finished = self.take_restored(&replica.host, ballot)?;
                let changes = opening_changes(
                    &finished.executor.committed().directory(),
                    &replicas,
                    operator,
                    changes,
                    replace_keys,
                );
                let (host, new_replicas) = (replica.host.clone(), replicas.clone());
                let (finished, minted) =
                    offload(move || mint(&host, finished, completeness, replicas, changes)).await?;
                let successor = minted.opening.head.key.fingerprint();
                *replica.new_replicas.lock() = new_replicas
                    .iter()
                    .map(|new_replica| (successor, new_replica.key))
                    .collect();
                self.restored = Some((ballot, finished));
                Mint::reply(Ok(minted))
            }
            RecoveryStep::Install(Install {
                ballot,
                minted,
                minter,
            }) => {
                // By the time that a slow replica asks, the minter may have restarted.
                let holders: Vec<_> = [minter].into_iter().chain(replica.contacts()).collect();
                let finished = self.take_restored(&replica.host, ballot)?;
                replica
                    .service_key(&minted.opening.head.key.fingerprint(), &holders, job)
                    .await?;
                let host = replica.host.clone();
                self.installed = Some(offload(move || install(&host, finished, minted)).await?);
                Install::reply(Ok(()))
            }
            RecoveryStep::Open(Open { certificate, first }) => {
                let successor = Anchor::from_pem(certificate.as_bytes())?;
                let Self {
                    anchor_then,
                    installed,
                    ..
                } = std::mem::take(self);
                let (file, new) = (replica.host.setup.anchor.clone(), successor.clone());
                let parents: Vec<_> = anchor_then.into_iter().chain([identity]).collect();
                offload(move || file.replace(&parents, &new)).await?;
                let loaded = installed.filter(|loaded| loaded.tail.head().key == successor.key());
                *handover = Handover { loaded, first };
                replica.release();
                replica.import.lock().take();
                replica.set_anchor(successor);
                Open::reply(Ok(()))
            }
            RecoveryStep::Look(_)
            | RecoveryStep::Watch(_)
            | RecoveryStep::Rehearse(_)
            | RecoveryStep::Record(_) => {
                unreachable!("never queued")
            }
        }
    }

    fn take_restored(&mut self, host: &Host, ballot: Ballot) -> Result<Finished, Refusal> {
        let restored = self.restored.take_if(|(under, _)| *under == ballot);
        restored
            .map(|(_, finished)| finished)
            .ok_or_else(|| interrupted(host))
    }

    async fn prepare(
        &mut self,
        replica: &Arc<Replica>,
        prepare: Prepare,
        job: &SupervisorJob,
    ) -> Result<Report, Refusal> {
        let Prepare {
            anchor,
            ballot,
            holder,
            last,
            shared,
            mut sources,
            choices,
        } = prepare;
        let anchor = Anchor::from_pem(anchor.as_bytes())?;
        replica.wait_because(Refusal::recovering("a recovery is restoring the state"));
        sources.retain(|source| source.key != replica.host.setup.key);
        sources.sort_by_key(|source| source.key != holder.key);
        let peers: Vec<_> = sources
            .iter()
            .map(|source| replica.source_of(source, &job.cancelled))
            .collect();
        let mut near = replica.host.own_sources();
        near.extend(replica.import.lock().clone());
        let options = Options {
            progress: job.progress.clone(),
            ..choices.into_options()
        };
        let (host, own) = (replica.host.clone(), replica.offered());
        let fenced_log = self.fenced_log.take();
        let finished = offload(move || {
            // Two logs that end in the same entry are the same log.
            let is_chosen = |tail: &Tail| tail.head().key == anchor.key() && tail.last_id() == last;
            let chosen = |file_source: &Arc<dyn FileSource>| {
                Tail::read(&**file_source, &anchor.fingerprint())
                    .ok()?
                    .filter(is_chosen)
            };
            // A replica that has restarted since its fence must read its log again.
            let own = fenced_log.map_or_else(|| chosen(&own), |log| Some(log).filter(is_chosen));
            let needs_peer = own.is_none();
            let tail = own
                .or_else(|| peers.iter().find_map(chosen))
                .ok_or_else(|| {
                    Refusal::new(
                        Code::NoReply,
                        format!("{} cannot read the log of {}", host.setup.name, holder.name),
                    )
                })?;
            let tail = Tail {
                damage: None,
                ..tail
            };
            let supply = Supply {
                near,
                peers,
                needs_peer,
                keep_on: host.setup.disk.clone(),
            };
            supply.finish(
                &host,
                &anchor,
                Chosen {
                    tail,
                    holder,
                    shared,
                },
                &options,
            )
        });
        let finished = finished.await?;
        let report = finished.report.clone();
        self.restored = Some((ballot, finished));
        Ok(report)
    }
}
