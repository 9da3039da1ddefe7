//! Which steps a replica or spare takes from another node, in place of an operator.
//!
//! Invariant: it is stopped only once a majority of the keepers has signed that they are fenced for
//! that node, and takes an anchor only by their succession. Reports of silence would not do: a leader
//! is slow once, a spare keeps the reports, and weeks later closes a healthy service with them.

use kedge_protocol::steps::{MandatedFence, RaiseFence};
use kedge_protocol::{RecoveryStep, Refusal};
use kedge_rules::fence::Ballot;
use kedge_rules::mandate::{self, Word};
use kedge_trust::{Code, Fingerprint};
use tokio::time::Instant;

use crate::replica::Replica;
use crate::replica::recovering::steps::admit;

/// The keepers' leave for one node to run one attempt.
#[derive(Clone, Copy, PartialEq)]
pub struct Mandate {
    identity: Fingerprint,
    runner: Fingerprint,
    ballot: Ballot,
}

impl Replica {
    /// Whether `key` is that of a node which may recover the service unattended.
    pub(crate) fn stands_by_with(&self, key: &Fingerprint) -> bool {
        // Its own fence closes this node, and the runner's further steps must still get through.
        let is_runner = (self.unattended.mandate.lock()).is_some_and(|it| it.runner == *key)
            && (self.known_directory()).is_some_and(|it| it.log_holders().any(|it| it.key == *key));
        self.may_stand_by() && (is_runner || self.listed().iter().any(|node| node.key == *key))
    }

    /// Why this node is closed, if it was an unattended run that last fenced `identity` here.
    pub(crate) fn fenced_unattended(&self, identity: &Fingerprint) -> Option<Refusal> {
        let ballot = self.host.durable_state.get().fences.get(identity)?.ballot;
        (self.unattended.mandate.lock())
            .filter(|it| (it.identity, it.ballot) == (*identity, ballot))?;
        Some(Refusal::recovering(format!(
            "a recovery that started by itself has ended identity {identity}. If this lasts, the \
             nodes' alarms say why"
        )))
    }

    /// Refuses if this node knows of an end of `identity` that its keepers may not.
    pub(super) fn check_not_ended(
        &self,
        identity: &Fingerprint,
        keepers_have_record: bool,
    ) -> Result<(), Refusal> {
        let state = self.host.durable_state.get();
        if mandate::may_take_part(state.fences.get(identity), keepers_have_record) {
            return Ok(());
        }
        let message = format!(
            "operators have ended identity {identity} without its keepers, so it is not recovered \
             unattended. Stop those keepers"
        );
        Err(Refusal::new(Code::NotApproved, message))
    }

    /// The step to take for `runner`, or why it may not ask for it. `None` if that is no listed node.
    pub(crate) fn mandated(
        &self,
        runner: Fingerprint,
        identity: Fingerprint,
        step: RecoveryStep,
    ) -> Option<Result<RecoveryStep, Refusal>> {
        self.stands_by_with(&runner).then_some(())?;
        if matches!(step, RecoveryStep::Look(_)) && runner != self.host.setup.key {
            *self.unattended.looked_at.lock() = Some(Instant::now());
        }
        Some(match step {
            RecoveryStep::MandatedFence(step) => self.take_mandate(runner, identity, step),
            step if self.is_allowed(runner, identity, &step) => Ok(step),
            _ => Err(unmandated()),
        })
    }

    fn is_allowed(&self, runner: Fingerprint, identity: Fingerprint, step: &RecoveryStep) -> bool {
        use RecoveryStep as Step;
        let held = (*self.unattended.mandate.lock())
            .filter(|it| (it.identity, it.runner) == (identity, runner));
        let is_of_attempt = held.is_some_and(|it| Some(it.ballot) == step.ballot());
        match step {
            Step::Look(_) | Step::Watch(_) | Step::AwaitOpen(_) => true,
            Step::Reach(step) => {
                let keepers = self.known_keepers().into_iter().flat_map(|it| it.keepers);
                let mut known = keepers.map(|it| (&it).into()).chain(self.listed());
                known.any(|node| node == step.0)
            }
            Step::Prepare(step) => is_of_attempt && step.choices.snapshot.is_none(),
            Step::Mint(_) | Step::Install(_) => is_of_attempt,
            Step::Open(step) => {
                let lineage =
                    (step.lineage.as_ref()).filter(|it| it.certificate == step.certificate);
                let is_signed =
                    (lineage.zip(self.known_keepers())).is_some_and(|(lineage, keepers)| {
                        mandate::leads_on(&keepers, identity, lineage)
                    });
                held.is_some() && is_signed && step.notices.as_ref().is_none_or(Vec::is_empty)
            }
            _ => false,
        }
    }

    /// Gives the fence that `step` stands for.
    fn take_mandate(
        &self,
        runner: Fingerprint,
        identity: Fingerprint,
        MandatedFence {
            anchor,
            ballot,
            words,
        }: MandatedFence,
    ) -> Result<RecoveryStep, Refusal> {
        admit(&self.host.durable_state.get(), &identity, ballot)?;
        let mut fences = words.iter().flat_map(|it| &it.statement.fence);
        self.check_not_ended(&identity, fences.any(|it| it.record.is_some()))?;
        let keepers = (self.known_keepers()).filter(|list| list.identity == identity);
        let keepers = keepers.ok_or_else(unmandated)?;
        // Two lists may be in force.
        let words = words.iter().take(2 * keepers.keepers.len());
        let words = words.map(|word| Word {
            signers: word.signers(),
            identity: word.statement.report.answer.identity,
            ballot: word.statement.fence.as_ref().map(|fence| fence.ballot),
            runner: word.statement.runner,
        });
        if !mandate::is_given(&keepers, (identity, ballot, runner), words) {
            return Err(unmandated());
        }
        let everyone = self.listed().into_iter().collect();
        let mut held = self.unattended.mandate.lock();
        if held.is_some_and(|it| it.identity == identity && it.ballot > ballot) {
            return Err(Refusal::superseded());
        }
        *held = Some(Mandate {
            identity,
            runner,
            ballot,
        });
        Ok(RecoveryStep::Fence(RaiseFence {
            anchor,
            ballot,
            everyone,
            verify: false,
            approval: None,
            abandons: None,
        }))
    }
}

fn unmandated() -> Refusal {
    let why = "the keepers that it knows have not allowed that step";
    Refusal::new(Code::NotApproved, why)
}
