//! Disaster recovery, as the operator's command drives it.
//!
//! The command holds no state and no service key. It can be killed at any point, or run twice at
//! once: every step carries the attempt's ballot, and the fenced disks record one successor only.
//! The order of the steps is the safety argument:
//!
//! 1. Look, and refuse where possible, before anything changes.
//! 2. Fence, so that the old service can commit nothing more. Only then count and read the disks.
//! 3. Restore the best log, mint a key, and install its epoch on the new replicas, still closed.
//!    Meanwhile confirm that the fenced replicas have not restarted.
//! 4. Record the new certificate on the fenced disks. It is final once as many hold it as were
//!    needed to go ahead. Each replica checks for itself, and answers with its signature.
//! 5. Have the new replicas store those signatures, and publish the certificate to the operator's file.
//! 6. Open.
//!
//! No step waits for more replicas than it needs. If one that it does need falls silent while
//! others could stand in, the command begins a new attempt, exactly as a second run would.

mod attempt;
mod choose_log;
mod contacts;
mod fenced;
mod look;
mod new_replicas;
mod outcome;
mod refusals;
mod reports;
mod signatures;
mod spares;
mod stopwatch;
mod successor;

use std::sync::Arc;

use kedge_books::{Change, Member, Proposal};
use kedge_peer::Network;
use kedge_protocol::AnchorFile;
use kedge_protocol::Refusal;
use kedge_trust::Anchor;

pub use outcome::{Outcome, Preview, ReplicaWork};
pub use stopwatch::StepTime;

pub use kedge_protocol::Choices;
pub use kedge_rules::disks::Attestation;

use attempt::{Attempt, Conclusion};
use contacts::Contacts;
use stopwatch::Stopwatch;

/// What the operator asks for.
#[derive(Clone)]
pub struct Plan {
    /// The identity to recover from: the newest certificate.
    pub anchor: Anchor,
    /// The replicas in the operator's file. No other node is ever stopped or changed.
    pub contacts: Vec<Member>,
    /// The new epoch's replicas. `None` takes those of the recovered ledger.
    pub replicas: Option<Vec<Member>>,
    /// Machines that wait to take the places of those replicas of the ledger that do not answer.
    pub spares: Vec<Member>,
    /// The operators' signatures, where more than one is needed.
    pub approval: Option<Proposal>,
    pub choices: Choices,
    pub attestation: Attestation,
    /// Make a practice copy on `replicas`, and call no other node.
    pub drill: bool,
    /// Recover the one-member history that the replicas were given with `--from`. Its operator and
    /// bank keys are revoked, and these changes take their place.
    pub import: Option<Vec<Change>>,
    /// Unique to this run: a random number.
    pub attempt: u64,
    /// Called after each step.
    pub passed: Arc<dyn Fn(Milestone) + Send + Sync>,
}

/// A step that a recovery has finished.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Milestone {
    Fence,
    /// The chosen log is restored.
    Choose,
    /// The new identity is installed.
    Mint,
    Record,
    Publish,
}

/// Recovers the service, and returns once it takes writes under a new identity.
///
/// `network` must present the operator's key. The new certificate goes to `published`.
pub async fn recover(
    mut plan: Plan,
    network: Arc<dyn Network>,
    published: &dyn AnchorFile,
) -> Result<Outcome, Refusal> {
    let (mut stopwatch, mut stalls) = (Stopwatch::start(), 0);
    let held = plan.anchor.clone();
    loop {
        let contacts = Contacts::new(&plan, network.clone());
        let attempt = Attempt::new(&contacts, &held, published, &mut stopwatch, stalls);
        match contacts.watching(attempt.run()).await? {
            Conclusion::Opened(outcome) => return Ok(*outcome),
            Conclusion::Adopted(successor) => plan.anchor = successor,
            Conclusion::Disagreed => {
                tracing::warn!("the replicas' states differ; beginning again from their files");
                // Under another number, no replica keeps what it has just built.
                (plan.choices.from_files, plan.attempt) = (true, plan.attempt.wrapping_add(1));
            }
            Conclusion::Stalled => {
                tracing::info!("a replica has fallen silent or has a false log; beginning again");
                stalls += 1;
            }
        }
    }
}

/// Says what [`recover`] would do, or refuses as it would before its first change.
pub async fn dry_run(plan: &Plan, network: Arc<dyn Network>) -> Result<Preview, Refusal> {
    let contacts = Contacts::new(plan, network);
    let seen = contacts.watching(look::look(&contacts, true)).await?;
    Ok(Preview::of(&contacts, &seen))
}
