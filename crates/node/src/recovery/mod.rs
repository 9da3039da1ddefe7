//! Disaster recovery, as the operator's command drives it.
//!
//! The command holds no state and no service key. It can be killed at any point, or run twice at
//! once: every step carries the attempt's ballot, and the fenced disks record one successor only.
//! The order of the steps is the safety argument:
//!
//! 1. Look, and refuse where possible, before anything changes.
//! 2. Fence, so that the old service can commit nothing more. Only then count and read the disks,
//!    and confirm that they have not restarted since.
//! 3. Restore the best log, mint a key, and install its epoch on the new replicas, still closed.
//! 4. Record the new certificate on the fenced disks. It is final once as many hold it as were
//!    needed to go ahead.
//! 5. Publish it to the operator's file.
//! 6. Open.

mod anchor_file;
mod attempt;
mod choose_log;
mod gather;
mod new_replicas;
mod roster;

use std::sync::Arc;

use kedge_books::{Change, Member};
use kedge_restore::Report;
use kedge_trust::Anchor;

pub use anchor_file::{AnchorFile, AnchorPath};
pub(crate) use gather::gather;

pub use crate::protocol::Choices;
pub use crate::rules::disks::Attestation;

use crate::Refusal;
use crate::peer::Network;
use attempt::Conclusion;
use roster::Roster;

/// What the operator asks for.
#[derive(Clone)]
pub struct Plan {
    /// The identity to recover from: the newest certificate.
    pub anchor: Anchor,
    /// Where to look for disks. Other members that their logs name are asked too.
    pub contacts: Vec<Member>,
    /// The new epoch's replicas. `None` keeps the last membership.
    pub replicas: Option<Vec<Member>>,
    pub choices: Choices,
    pub attestation: Attestation,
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
) -> Result<Report, Refusal> {
    loop {
        match attempt::run(Roster::new(&plan, network.clone()), published).await? {
            Conclusion::Opened(report) => return Ok(*report),
            Conclusion::Adopted(successor) => {
                plan.anchor = Anchor::from_pem(successor.certificate.as_bytes())?;
                plan.contacts.extend(successor.replicas);
            }
        }
    }
}
