//! One step of a change of Raft's membership, which the sequencer takes between blocks.

use kedge_books::Member;
use kedge_store::Membership;
use openraft::ChangeMembers;

use super::Engine;

/// One change, and the membership that it was worked out from.
pub struct Edit {
    pub from: Membership,
    pub change: ChangeMembers<u64, Member>,
}

impl Edit {
    /// Returns once the change is committed, or this replica no longer leads.
    pub async fn apply(self, engine: &Engine) {
        if engine.core.log.window.read().membership() != self.from {
            return;
        }
        let deposed = engine.until_leader(|leader| leader != Some(engine.core.host.id));
        tokio::select! {
            biased;
            changed = engine.raft.change_membership(self.change, false) => match changed {
                Ok(_) => tracing::info!("changed the membership"),
                Err(error) => tracing::debug!("the membership is not changed yet: {error}"),
            },
            () = deposed => {}
        }
    }
}
