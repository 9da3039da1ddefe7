//! The pieces of work that a replica's supervisor does, one at a time.

use std::sync::Arc;

use kedge_local::Loaded;
use kedge_protocol::{RecoveryStep, Reply};
use kedge_restore::Progress;
use kedge_trust::Fingerprint;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

/// Who takes a recovery's steps.
#[derive(Clone, Copy)]
pub enum Runner {
    Operator(Fingerprint),
    /// A listed replica or spare, for which the keepers are fenced.
    Node,
}

/// A recovery's step, which the supervisor runs even if its sender has gone.
pub struct Order {
    pub runner: Runner,
    pub identity: Fingerprint,
    pub step: RecoveryStep,
    pub reply: oneshot::Sender<Reply>,
}

/// One piece of the supervisor's work, which others can call off.
#[derive(Clone, Default)]
pub struct SupervisorJob {
    /// A recovery's step gives way only to a new fence, and serving to any step.
    pub is_step: bool,
    pub progress: Arc<Progress>,
    pub cancelled: CancellationToken,
}

impl SupervisorJob {
    pub fn cancel(&self) {
        self.progress.cancel();
        self.cancelled.cancel();
    }
}

/// What a recovery hands on to the engine that it opens.
#[derive(Default)]
pub struct Handover {
    pub loaded: Option<Loaded>,
    /// Call the roll without waiting for stragglers.
    pub first: bool,
}
