//! Where a replica is in its life. Only the supervisor's own task moves it on.

use std::collections::BTreeSet;
use std::sync::Arc;

use kedge_protocol::Refusal;
use kedge_rules::clearance::Clearance;
use kedge_trust::{Code, Fingerprint, Seqno};

use super::restarting::waking::Pulse;
use super::serving::maintenance::MaintenanceHandle;
use crate::engine::Engine;

/// A running engine, with what reads and tends the history behind it.
pub struct Running {
    pub engine: Arc<Engine>,
    pub maintenance: MaintenanceHandle,
    /// The identities for which the disk counted as the engine started. Their logs are its own work.
    pub counted_for: BTreeSet<Fingerprint>,
    pub(super) pulse: Arc<Pulse>,
}

/// What a replica's own log says, while its state is being restored.
pub struct Restoring {
    pub identity: Fingerprint,
    /// The signed commit point, if the disk counts.
    pub committed: Option<Seqno>,
    pub members: Vec<Fingerprint>,
}

#[derive(Clone)]
pub enum Phase {
    /// It was started on hold, and does nothing until a recovery fences it.
    Held,
    /// No engine runs, for this reason: it is restoring, fenced, or in a recovery.
    Closed(Refusal),
    /// An engine runs. Whenever that is not cleared, this is what it last waited for.
    Running(Arc<Running>, Refusal),
}

impl Phase {
    pub fn closed() -> Self {
        Self::Closed(Refusal::catching_up("this replica is starting"))
    }

    pub fn of(running: Arc<Running>) -> Self {
        Self::Running(
            running,
            Refusal::catching_up("this replica is looking for a leader"),
        )
    }

    pub fn running(&self) -> Option<&Arc<Running>> {
        match self {
            Self::Running(running, _) => Some(running),
            Self::Held | Self::Closed(_) => None,
        }
    }

    /// The running engine if it is cleared, or else why the replica is not open.
    pub fn cleared(&self) -> Result<Arc<Running>, Refusal> {
        match self {
            Self::Held => Err(Refusal::recovering(
                "this replica is on hold for a recovery",
            )),
            Self::Running(running, _) if running.engine.core.clearance() == Clearance::Cleared => {
                Ok(running.clone())
            }
            Self::Closed(reason) | Self::Running(_, reason) if reason.is(Code::Recovering) => {
                Err(reason.clone())
            }
            Self::Closed(reason) | Self::Running(_, reason) => {
                Err(Refusal::catching_up(&reason.message))
            }
        }
    }

    /// The same phase with another reason for waiting, unless that is no news.
    pub fn because(&self, reason: Refusal) -> Option<Self> {
        match self {
            Self::Closed(known) if *known != reason => Some(Self::Closed(reason)),
            Self::Running(running, known) if *known != reason => {
                Some(Self::Running(running.clone(), reason))
            }
            _ => None,
        }
    }
}
