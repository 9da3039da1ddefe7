//! The steps of a recovery that need the replica to itself. The supervisor runs them one at a time,
//! with no engine running.

use std::sync::Arc;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use futures::FutureExt;
use futures::future::{OptionFuture, join, select_ok};
use kedge_books::{Member, Plan, Proposal};
use kedge_local::Loaded;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Install, LogEnd, Mint, Open, PrepareBridge, Prepared, RaiseFence};
use kedge_protocol::{DiskReport, Minted, Prepare, RecoveryStep, Reply, Request};
use kedge_restore::{Finished, FirstSegment};
use kedge_rules::admission::{self, OperatorsView};
use kedge_rules::approvals;
use kedge_rules::fence::{Ballot, Fence};
use kedge_store::{Draft, Manifest, ReplicaId};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Chain, Code, Completeness, Fingerprint, Signature};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::steps::{admit, change_fence, interrupted};
use super::{bridging, minting, unseated};
use crate::host::Host;
use crate::replica::Replica;
use crate::replica::job::{Handover, Runner, SupervisorJob};
use crate::replica::restarting::key;

const KEY_RETRY: Duration = Duration::from_millis(100);
/// One each for votes, entries and heartbeats.
const CONNECTIONS_AHEAD: usize = 3;

/// What one run of the recover command has built in this replica's memory so far.
#[derive(Default)]
pub struct Attempt {
    /// The identity that it recovers.
    identity: Option<Fingerprint>,
    /// The anchor that the replica had when it was fenced.
    anchor_then: Option<Fingerprint>,
    restored: Option<RestoredLog>,
    /// The machines that were fenced with it.
    sources: Vec<Member>,
    /// Writes most of the old epoch's sealed copy while the state is restored.
    drafting: Option<JoinHandle<Option<Draft>>>,
    /// The opening that is durable on this disk, and its identity's chain.
    installed: Option<(FirstSegment, Chain)>,
}

struct RestoredLog {
    ballot: Ballot,
    log: (Anchor, LogEnd),
    finished: Finished,
}

impl Attempt {
    /// The replica has taken up this `anchor`. A machine that was started with an earlier certificate may
    /// follow the service, in the middle of a recovery, to the very identity that is being recovered.
    pub fn end_unless_of(&mut self, anchor: Fingerprint) {
        if self.identity != Some(anchor) {
            *self = Self::default();
        }
    }

    pub async fn step(
        &mut self,
        replica: &Arc<Replica>,
        runner: Runner,
        identity: Fingerprint,
        step: RecoveryStep,
        job: &SupervisorJob,
        handover: &mut Handover,
    ) -> Reply {
        if let Some(ballot) = step.ballot() {
            admit(&replica.host.durable_state.get(), &identity, ballot)?;
        }
        match step {
            RecoveryStep::Fence(step) => {
                RaiseFence::reply(self.fence(replica, identity, step).await)
            }
            RecoveryStep::Prepare(step) => {
                let prepared = self.prepare(replica, step, job).await;
                // A file may have gone since the rehearsal, and the next run must find that out.
                Prepare::reply(prepared.inspect_err(|_| replica.searches.forget_rehearsals()))
            }
            RecoveryStep::PrepareBridge(PrepareBridge(step)) => {
                PrepareBridge::reply(self.prepare_bridge(replica, step, job).await)
            }
            RecoveryStep::Mint(step) => Mint::reply(
                match runner {
                    Runner::Operator(key) => self.mint(replica, key, step).await,
                    Runner::Node => self.mint_unattended(replica, step).await,
                }
                .inspect(|minted| grant_key(replica, &minted.opening)),
            ),
            RecoveryStep::Install(step) => Install::reply(self.install(replica, step, job).await),
            RecoveryStep::Open(step) => {
                replica.keep_drill_pass(step.drill_pass.clone()).await?;
                *handover = self.open(replica, identity, step).await?;
                Open::reply(Ok(()))
            }
            _ => unreachable!("never queued"),
        }
    }

    async fn fence(
        &mut self,
        replica: &Arc<Replica>,
        identity: Fingerprint,
        step: RaiseFence,
    ) -> Result<DiskReport, Refusal> {
        let (anchor, ballot) = (Anchor::from_pem(step.anchor.as_bytes())?, step.ballot);
        *self = Self {
            identity: Some(identity),
            anchor_then: Some(replica.anchor.load().fingerprint()),
            // A command that begins again without a silent replica need not restore twice.
            restored: (self.restored).take_if(|earlier| earlier.ballot.attempt == ballot.attempt),
            ..Self::default()
        };
        replica.host.introduce(step.everyone);
        if step.verify {
            replica.ledger.verify_reads();
        }
        let replica = replica.clone();
        let fencing = offload(move || {
            change_fence(&replica.host, identity, |fence| fence.raise(ballot))?;
            for abandoned in step.abandons.into_iter().flatten() {
                if !(replica.host.durable_state.get().retired).contains(&abandoned) {
                    // A higher ballot's fence will do as well.
                    let raise = |fence: &mut Fence<_>| fence.raise(ballot.max(fence.ballot));
                    change_fence(&replica.host, abandoned, raise)?;
                }
            }
            replica.release();
            let mut report = replica.disk_report(&anchor);
            report.lineage = (replica.host.durable_state.get().lineages.get(&identity)).cloned();
            Ok(report)
        });
        fencing.await
    }

    async fn prepare(
        &mut self,
        replica: &Arc<Replica>,
        step: Prepare,
        job: &SupervisorJob,
    ) -> Result<Prepared, Refusal> {
        let anchor = Anchor::from_pem(step.anchor.as_bytes())?;
        let (ballot, log) = (step.ballot, (anchor.clone(), step.log));
        replica.wait_because(Refusal::recovering("a recovery is restoring the state"));
        // The key's handover, the roll call and the first leader's messages then need no handshakes.
        let others = (step.sources.iter()).filter(|source| source.key != replica.host.setup.key);
        for other in others {
            // Keepers may have moved, and no change of the directory commits until they are found.
            replica.host.addresses.learn(other);
            replica.host.connection(other).warm();
            replica.host.ahead.dial(other, CONNECTIONS_AHEAD);
        }
        self.sources.clone_from(&step.sources);
        let (reader, own_anchor) = (replica.clone(), anchor.clone());
        if step.choices.from_files {
            replica.searches.forget_fetched();
        }
        let own = match step.found {
            Some(end) => Some(
                replica
                    .fetch_found(&anchor, &step.holder, end, |_| ())
                    .await?,
            ),
            None => offload(move || reader.read_log(&own_anchor)).await.ok(),
        };
        let is_staged = replica.is_staged();
        let at_hand = match &own {
            None if is_staged => {
                let staged = replica.staged_log(&anchor, &step);
                job.cancelled.run_until_cancelled(staged).await.flatten()
            }
            own => own.clone(),
        };
        self.drafting = (at_hand.as_ref()).and_then(|it| replica.ledger.begin_draft(it, step.log));
        let end_epoch = |log| replica.end_epoch(anchor.clone(), log, step.clone(), job);
        let finished = match self.restored.take().filter(|earlier| earlier.log == log) {
            Some(earlier) => earlier.finished,
            None => match end_epoch(at_hand).await {
                // The files that it was made from are still to be copied, and may have gone since.
                Err(why) if is_staged && !job.cancelled.is_cancelled() => {
                    tracing::warn!("restoring again, without what the dry run restored: {why}");
                    replica.forget_early_restore();
                    end_epoch(own).await?
                }
                finished => finished?,
            },
        };
        Ok(self.keep_restored(replica, ballot, log, finished))
    }

    /// The upgrade rests on the state, and an epoch can be ended only once. So this restores twice.
    async fn prepare_bridge(
        &mut self,
        replica: &Arc<Replica>,
        step: Prepare,
        job: &SupervisorJob,
    ) -> Result<Prepared, Refusal> {
        let prepared = self.prepare(replica, step.clone(), job).await?;
        let this = replica.clone();
        let upgrading = self.with_restored(&replica.host, step.ballot, move |restored| {
            let own = this.read_log(&restored.log.0).ok();
            let own = own.filter(|own| restored.log.1.is_end_of(own));
            Ok(own.and_then(|own| bridging::upgraded(&this.host, &mut restored.finished, own)))
        });
        let Some(upgraded) = upgrading.await? else {
            return Ok(prepared);
        };
        let RestoredLog { ballot, log, .. } = self.restored.take().expect("it was just lent");
        self.drafting = None;
        let step = Prepare {
            log: LogEnd::Entry(upgraded.last_id(), upgraded.last_seqno()),
            root: None,
            shared: None,
            ..step
        };
        let finished = (replica.end_epoch(log.0.clone(), Some(upgraded), step, job)).await?;
        Ok(self.keep_restored(replica, ballot, log, finished))
    }

    fn keep_restored(
        &mut self,
        replica: &Replica,
        ballot: Ballot,
        log: (Anchor, LogEnd),
        finished: Finished,
    ) -> Prepared {
        let directory = finished.executor.committed().directory();
        let prepared = Prepared {
            report: finished.report.clone(),
            manifest: finished.sealer.manifest().map(Manifest::hash),
            sites_needed: directory.sites_needed(),
            has_archive: replica.host.setup.archive.is_some(),
            replicas: directory.replicas().cloned().collect(),
            spares: directory.spares().cloned().collect(),
        };
        self.restored = Some(RestoredLog {
            ballot,
            log,
            finished,
        });
        prepared
    }

    async fn mint(
        &mut self,
        replica: &Arc<Replica>,
        operator: Fingerprint,
        mut step: Mint,
    ) -> Result<Minted, Refusal> {
        let (this, (views, version)) = (replica.clone(), self.later_views(replica, &step).await);
        let minting = self.with_restored(&replica.host, step.ballot, move |restored| {
            let directory = restored.finished.executor.committed().directory();
            let is_kept = directory
                .keeper_list(&restored.log.0.fingerprint())
                .is_some()
                && step.changes.is_empty()
                && !step.completeness.is_drill();
            let mut operators = this.operators_after(
                (operator, is_kept),
                (&restored.finished, &restored.log.0),
                (
                    views,
                    (step.witnessed.as_ref()).and_then(|it| it.mirrored.as_ref()),
                ),
            )?;
            operators.witnessed = operators.witnessed.max(version);
            let approval =
                this.approval_for((&restored.finished, restored.log.1), &step, &operators)?;
            step.changes.extend(approval);
            minting::mint(
                &this.host,
                &mut restored.finished,
                &restored.log,
                step,
                Some(&operators),
            )
        });
        minting.await
    }

    async fn mint_unattended(&mut self, replica: &Replica, step: Mint) -> Result<Minted, Refusal> {
        let host = replica.host.clone();
        let minting = self.with_restored(&replica.host, step.ballot, move |restored| {
            minting::mint(&host, &mut restored.finished, &restored.log, step, None)
        });
        minting.await
    }

    /// What the fenced machines know of the operators, if that may be more than the restored ledger
    /// does. The operator names the machines, so only those that the ledger lists are believed, and the new
    /// replicas if the ledger's own operators have named them. As to the directory's version they always are.
    async fn later_views(&mut self, replica: &Replica, step: &Mint) -> (Vec<OperatorsView>, u64) {
        let Some(RestoredLog { finished, log, .. }) = &self.restored else {
            return Default::default();
        };
        let directory = finished.executor.committed().directory();
        let identity = log.0.fingerprint();
        let is_ahead = |it: Proposal| it.version > directory.threshold().version;
        let may_know_more = matches!(step.completeness, Completeness::LossAccepted { .. })
            || replica.approved(&identity).is_some_and(is_ahead);
        let is_witness = |source: &&Member| {
            let mut believed = directory.log_holders().chain(&step.replicas);
            source.key != replica.host.setup.key && believed.any(|node| node.key == source.key)
        };
        let witnesses = (self.sources.iter()).filter(|it| may_know_more && is_witness(it));
        let mut views = replica
            .hear_witnesses(identity, witnesses.cloned().collect())
            .await;
        let version = views.values().map(|view| view.threshold.version).max();
        let is_planned = |it: &Proposal| {
            let is_as_planned =
                |plan| approvals::is_as_planned(plan, &step.replicas, step.completeness);
            it.identity == identity
                && matches!(&it.plan, Plan::Recovery(plan) if is_as_planned(plan))
        };
        let proposal = replica.approved(&identity).filter(is_planned);
        let proposal = proposal.filter(|it| it.version >= directory.threshold().version);
        let signers = proposal
            .map(|it| it.approval().signers())
            .unwrap_or_default();
        if !admission::believes_seats(&signers, &directory.operators(), &directory.threshold()) {
            let is_listed = |id: &ReplicaId| {
                directory
                    .log_holders()
                    .any(|node| ReplicaId::of(&node.key) == *id)
            };
            views.retain(|id, _| is_listed(id));
        }
        (views.into_values().collect(), version.unwrap_or_default())
    }

    async fn install(
        &mut self,
        replica: &Arc<Replica>,
        step: Install,
        job: &SupervisorJob,
    ) -> Result<Option<Signature>, Refusal> {
        let (host, minted) = (replica.host.clone(), step.minted);
        let restored = self.restored.as_ref().ok_or_else(|| interrupted(&host))?;
        let threshold = restored.finished.executor.state().directory().threshold();
        let parent = (restored.log.0.fingerprint(), threshold);
        let successor = minted.opening.head.key.fingerprint();
        fetch_key(replica, &successor, step.minter, job).await?;
        let draft = OptionFuture::from(self.drafting.take()).await;
        let seated = members_of(&minted.opening);
        let mut others = self.sources.clone();
        others.retain(|other| seated.iter().all(|member| member.key != other.key));
        let disk = host.setup.disk.clone();
        let noting = offload(move || unseated::remember(&*disk, others));
        let own = host.clone();
        let unseen =
            offload(move || crate::replica::restarting::unseen::note(&own, successor, parent));
        let installing = self.with_restored(&replica.host, step.ballot, move |restored| {
            let RestoredLog { finished, log, .. } = restored;
            finished.draft = draft.and_then(Result::ok).flatten();
            let (chain, signature) = minting::install(&host, finished, log, &minted)?;
            Ok(((minted.opening, chain), signature))
        });
        let (installed, (noted, unseen)) = join(installing, join(noting, unseen)).await;
        let (installed, signature) = installed?;
        noted?;
        unseen?;
        grant_key(replica, &installed.0);
        replica.installed.lock().insert(successor);
        self.installed = Some(installed);
        Ok(signature)
    }

    async fn open(
        &mut self,
        replica: &Replica,
        identity: Fingerprint,
        step: Open,
    ) -> Result<Handover, Refusal> {
        let successor = Anchor::from_pem(step.certificate.as_bytes())?;
        let ended = std::mem::take(self);
        let (file, new) = (replica.host.setup.anchor.clone(), successor.clone());
        let parents = Vec::from_iter(ended.anchor_then.into_iter().chain([identity]));
        let host = replica.host.clone();
        offload(move || {
            if let Some(lineage) = step.lineage {
                host.durable_state
                    .update(|state| state.note_lineage(lineage))?;
            }
            crate::replica::restarting::notice::keep(&host, step.notices.unwrap_or_default())?;
            super::approvals::choose(&host, new.fingerprint())?;
            file.replace(&parents, &new)
        })
        .await?;
        let installed =
            (ended.installed).filter(|(opening, _)| opening.head.key == successor.key());
        let enter = |((opening, chain), restored): (_, RestoredLog)| {
            Loaded::installed(restored.finished.enter(chain, &opening), opening.tail())
        };
        replica.release();
        replica.import.lock().take();
        replica.searches.forget();
        replica.forget_early_restore();
        replica.set_anchor(successor);
        Ok(Handover {
            loaded: installed.zip(ended.restored).map(enter),
            first: step.first,
        })
    }

    /// Lends the state that was restored under `ballot` to some blocking work.
    async fn with_restored<T: Send + 'static>(
        &mut self,
        host: &Host,
        ballot: Ballot,
        work: impl FnOnce(&mut RestoredLog) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let restored = self.restored.take_if(|restored| restored.ballot == ballot);
        let mut restored = restored.ok_or_else(|| interrupted(host))?;
        let (result, restored) = offload(move || (work(&mut restored), restored)).await;
        self.restored = Some(restored);
        result
    }
}

/// Gets the key from its minter or, if that is slow or gone, from a replica that has installed it.
async fn fetch_key(
    replica: &Replica,
    identity: &Fingerprint,
    minter: Member,
    job: &SupervisorJob,
) -> Result<(), Refusal> {
    let mut others = replica.contacts();
    others.retain(|other| other.key != minter.key);
    let from = async |holders: Vec<Member>, delay| {
        sleep(delay).await;
        let fetch = || key::fetch(&replica.host, identity, &holders, job);
        let fetching = fetch.retry(ExponentialBuilder::new().with_min_delay(KEY_RETRY));
        (fetching
            .sleep(sleep)
            .when(|_| !job.cancelled.is_cancelled()))
        .await
    };
    let from_minter = from(vec![minter], Duration::ZERO);
    let fetched = select_ok([from_minter.boxed(), from(others, KEY_RETRY).boxed()]).await;
    (fetched.map(drop)).map_err(|why| Refusal::new(Code::Interrupted, why.message))
}

/// Lets the replicas of `opening`, and nobody else, fetch its key from this one.
fn grant_key(replica: &Replica, opening: &FirstSegment) {
    let successor = opening.head.key.fingerprint();
    let members = members_of(opening).into_iter();
    *replica.new_replicas.lock() = members.map(|member| (successor, member.key)).collect();
}

fn members_of(opening: &FirstSegment) -> Vec<Member> {
    let membership = opening.tail().membership().into_iter();
    (membership.flat_map(|(_, all)| all.members.into_values())).collect()
}
