//! A keeper's answers to a recovery's steps.
//!
//! ```text
//! look -> fence -> prepare: execute the chosen log -> accept, for a node -> record, and sign -> deliver: go on
//! ```
//!
//! Invariant: a keeper takes nothing on the command's word. It judges the approvals by its own
//! directory, and the choice by what the other keepers have signed.

mod carrying;
mod fencing;
mod judging;
mod recording;
mod remaking;
mod reporting;
mod withdrawing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kedge_protocol::steps::{
    AcceptedRecord, AskVacancy, CheckSealed, Deliver, Enlist, KeeperAccept, KeeperFence,
    KeeperLook, KeeperPrepare, KeeperRecord, KeeperWithdraw, SealedHistory, SignedWithdraw, Vitals,
    Watch,
};
use kedge_protocol::{RecoveryStep, Refusal, Reply, Request};
use kedge_rules::keepers::NotFenced;
use kedge_trust::{Code, Fingerprint};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Held, Keeper};

/// A dry run names clean machines, and its plan is never approved. They must not read the running
/// service's payments for ever.
const VISIT: Duration = Duration::from_secs(3600);

/// Who takes a recovery's steps.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Runner {
    Operator(Fingerprint),
    /// A listed replica or spare, for a recovery that starts by itself.
    Node(Fingerprint),
}

impl Runner {
    fn is_automatic(self) -> bool {
        matches!(self, Self::Node(_))
    }
}

/// What recoveries have left in this keeper's memory.
#[derive(Default)]
pub struct Recovering {
    guests: Mutex<BTreeSet<Fingerprint>>,
    /// The machines that a dry run has had restore the state, with its operator and its time.
    visitors: Mutex<BTreeMap<Fingerprint, (Fingerprint, Instant)>>,
    /// The node whose automatic fence was last raised here, and when it last called.
    last_call: Arc<Mutex<Option<(Fingerprint, Instant)>>>,
    /// Whether the ledger was taken back, so that it neither appends nor executes.
    is_resting: AtomicBool,
    /// Held by the one step at a time that may use the disk.
    ended: tokio::sync::Mutex<Option<recording::EndedEpoch>>,
}

impl Recovering {
    /// The keeper has left the identity, by whatever way.
    pub fn forget(&self) {
        self.guests.lock().clear();
        self.visitors.lock().clear();
        self.is_resting.store(false, Ordering::SeqCst);
        let _unless_in_use = self.ended.try_lock().map(|mut ended| ended.take());
    }

    /// Whether an admitted fence has named that machine.
    pub fn is_guest(&self, key: &Fingerprint) -> bool {
        self.guests.lock().contains(key)
    }

    /// The operator whose dry run has lately named that machine. Nobody has approved that, so the
    /// machine may read only while this operator may.
    pub fn sponsor_of(&self, key: &Fingerprint) -> Option<Fingerprint> {
        let (operator, since) = *self.visitors.lock().get(key)?;
        (since.elapsed() < VISIT).then_some(operator)
    }
}

impl Keeper {
    /// Answers a step. The machines that an operator's look names may read the files, whatever the answer.
    ///
    /// The last keeper has a flipped bit in its last entry, and cannot load its ledger. The recovery
    /// would take last night's backup, and drop the sound segments on this disk.
    pub(super) async fn accept_step(
        self: Arc<Self>,
        caller: Fingerprint,
        identity: Fingerprint,
        step: RecoveryStep,
    ) -> Reply {
        let visitors = match &step {
            RecoveryStep::KeeperLook(look) => look.visitors.clone(),
            _ => Vec::new(),
        };
        let reply = self.clone().run_step(caller, identity, step).await;
        if self.is_operator(&caller) {
            let visit = |key| (key, (caller, Instant::now()));
            (self.recovering.visitors.lock()).extend(visitors.into_iter().map(visit));
        }
        reply
    }

    /// Takes a step. It is finished even if the caller dies, since it may have taken the state out of
    /// the ledger.
    async fn run_step(
        self: Arc<Self>,
        caller: Fingerprint,
        identity: Fingerprint,
        step: RecoveryStep,
    ) -> Reply {
        // Whoever waits for the keeper to load its ledger must not take it for dead.
        if matches!(step, RecoveryStep::Watch(_)) && !self.is_sure() {
            self.note_step_of(caller);
            return self.vitals();
        }
        // These are for a keeper that may have no ledger to go by.
        match step {
            RecoveryStep::AskVacancy(step) => {
                return AskVacancy::reply(self.vacancy(caller, identity, step));
            }
            RecoveryStep::Enlist(step) => return Enlist::reply(self.enlist(caller, step).await),
            RecoveryStep::CheckSealed(step) => {
                return CheckSealed::reply(self.check_sealed(caller, step).await);
            }
            _ => {}
        }
        let role = |held: &Held| match self.is_operator(&caller) {
            true => Some(Runner::Operator(caller)),
            false => held.has_node(&caller).then_some(Runner::Node(caller)),
        };
        // A keeper that has been away may have missed the caller's revocation, and no fence is lifted.
        if matches!(
            step,
            RecoveryStep::KeeperFence(_)
                | RecoveryStep::KeeperWithdraw(_)
                | RecoveryStep::SignedWithdraw(_)
        ) {
            self.until_sure(|_| None::<()>).await?;
        }
        let runner = (self.until_sure(role).await?).ok_or_else(|| self.stranger(&caller))?;
        if runner.is_automatic() {
            self.signs().note_call();
            self.note_step_of(caller);
        }
        let work = self.clone().take_step(runner, identity, step);
        let work = (self.supervisor).spawn(self.stopping.clone().run_until_cancelled_owned(work));
        let stopped = || Err(Refusal::new(Code::Interrupted, "this keeper is stopping"));
        work.await.ok().flatten().unwrap_or_else(stopped)
    }

    async fn check_sealed(
        &self,
        caller: Fingerprint,
        step: CheckSealed,
    ) -> Result<SealedHistory, Refusal> {
        if !self.is_operator(&caller) {
            return Err(self.stranger(&caller));
        }
        let (held, disk) = (self.held(&self.identity()), self.host.setup.disk.clone());
        let holdings = held
            .ok()
            .and_then(|held| held.upkeep.maintenance.holdings());
        let holdings = holdings.unwrap_or_default();
        let anchor = self.anchor.load_full();
        let check = move || match step.is_on_the_branch {
            true => crate::sealed_history::vouch(disk, &anchor, holdings.on_disk(), step),
            false => crate::sealed_history::check(&*disk, &anchor, &Default::default(), &step),
        };
        kedge_tasks::offload(check).await
    }

    fn vitals(&self) -> Reply {
        Watch::reply(Ok(Vitals {
            start: self.host.start,
            progress: None,
        }))
    }

    /// A keeper that lags may have begun to load another's log. If it rested then, it would have no
    /// ledger, and every later step would wait for one.
    async fn begin_rest(&self, identity: Fingerprint) -> Result<(), Refusal> {
        loop {
            self.until_loaded(&identity).await?;
            self.rest(identity).await?;
            if self.held(&identity).is_ok() {
                break;
            }
            self.reload().await?;
        }
        self.recovering.is_resting.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Ends any rest, for a later attempt that needs more of the ledger than the last one did.
    async fn end_rest(&self) -> Result<(), Refusal> {
        match self.recovering.is_resting.swap(false, Ordering::SeqCst) {
            true => self.reload().await,
            false => Ok(()),
        }
    }

    /// A keeper that lags may give its ledger up for a copy in the midst of a step. It then takes the step
    /// on that one, since the recovery would count it as absent.
    async fn take_step(
        self: Arc<Self>,
        runner: Runner,
        identity: Fingerprint,
        step: RecoveryStep,
    ) -> Reply {
        let loaded = || self.held.load().as_ref().map(|held| held.loaded);
        loop {
            let before = loaded();
            let reply = self.try_step(runner, identity, step.clone()).await;
            let was_unloaded = before.is_some() && before != loaded();
            if !(was_unloaded && reply.as_ref().is_err_and(|why| why.is(Code::CatchingUp))) {
                return reply;
            }
        }
    }

    async fn try_step(&self, runner: Runner, identity: Fingerprint, step: RecoveryStep) -> Reply {
        match step {
            RecoveryStep::Watch(_) => self.vitals(),
            RecoveryStep::KeeperLook(step) => {
                KeeperLook::reply(self.be_looked_at(identity, step).await)
            }
            RecoveryStep::KeeperFence(step) => {
                KeeperFence::reply(self.be_fenced(runner, identity, step).await)
            }
            RecoveryStep::KeeperPrepare(step) => {
                KeeperPrepare::reply(self.prepare(runner, identity, &step.0).await)
            }
            RecoveryStep::KeeperRecord(step) => {
                KeeperRecord::reply(self.record(runner, identity, step, &[]).await)
            }
            RecoveryStep::KeeperAccept(step) => {
                KeeperAccept::reply(self.accept_successor(runner, identity, step))
            }
            RecoveryStep::AcceptedRecord(AcceptedRecord { step, acceptances }) => {
                AcceptedRecord::reply(self.record(runner, identity, step, &acceptances).await)
            }
            RecoveryStep::KeeperWithdraw(step) => {
                KeeperWithdraw::reply(self.withdraw(runner, identity, (step, None)).await)
            }
            RecoveryStep::SignedWithdraw(SignedWithdraw { step, signature }) => {
                let withdrawing = self.withdraw(runner, identity, (step, Some(signature)));
                SignedWithdraw::reply(withdrawing.await)
            }
            RecoveryStep::Deliver(Deliver(lineage)) => {
                Deliver::reply(self.take_succession(lineage).await)
            }
            _ => Err(Refusal::new(
                Code::BadRequest,
                "this node is a keeper; list it under [[keepers]] in operator.toml",
            )),
        }
    }
}

fn refusal_of(why: NotFenced) -> Refusal {
    match why {
        NotFenced::Outbid(_) => Refusal::superseded(),
        NotFenced::Suspended => Refusal::new(Code::NotApproved, why.to_string()),
        NotFenced::TooFar(_) | NotFenced::Unreported => {
            Refusal::new(Code::Interrupted, why.to_string())
        }
    }
}
