//! Who the operator is: by the ledger while the replica is open, and otherwise by the host's note.

use std::time::Duration;

use kedge_books::Principal;
use kedge_trust::Fingerprint;

use super::Replica;
use crate::engine::Engine;
use crate::rules::clearance::Clearance;
use crate::tasks::offload;

const INTERVAL: Duration = Duration::from_millis(50);

impl Replica {
    pub(super) fn is_operator(&self, key: &Fingerprint) -> bool {
        let Ok(running) = self.open() else {
            return self.host.operators.admits(key);
        };
        let core = &running.engine.core;
        let applied = core.applied.borrow().seqno;
        if self.host.operators.is_after(&core.identity, applied) {
            return self.host.operators.admits(key);
        }
        core.directory.load().principal(key) == Some(Principal::Operator)
    }

    /// Keeps the note up to date, for as long as it is polled.
    pub(super) async fn follow_operators(&self, engine: &Engine) {
        loop {
            tokio::time::sleep(INTERVAL).await;
            self.note_operators(engine).await;
        }
    }

    pub(super) async fn note_operators(&self, engine: &Engine) {
        let (core, host) = (&engine.core, self.host.clone());
        if core.clearance() != Clearance::Cleared
            || host.operators.agrees_with(&core.directory.load())
        {
            return;
        }
        let identity = core.identity;
        let (seqno, directory) = engine.view(|view| (view.seqno(), view.directory())).await;
        if let Err(cause) = offload(move || host.operators.note(identity, seqno, &directory)).await
        {
            self.host.fail(cause);
        }
    }
}
