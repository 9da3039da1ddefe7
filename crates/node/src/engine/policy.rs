//! Keeps the signed policy in step with the committed directory.
//!
//! Any leader can pick this up at any point, since the policy that is due is worked out afresh from
//! the directory. The keepers sign only the one that their own directory calls for. A drill has
//! none, and no bank follows it.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Change, Request};
use kedge_protocol::Refusal;
use kedge_protocol::keeper::VouchForPolicy;
use kedge_rules::clearance::Clearance;
use kedge_trust::{Policy, Signed};
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};

use super::Engine;

const INTERVAL: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_millis(5);
/// How long a change waits for its policy before its outcome is declared unknown.
const SIGNING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct PolicyWork {
    /// Held while signatures are gathered.
    signing: Mutex<()>,
    reopened: Notify,
}

pub async fn run(engine: Arc<Engine>) {
    loop {
        if timeout(INTERVAL, engine.policy.reopened.notified())
            .await
            .is_ok()
        {
            engine.move_version().await;
        }
        if engine.has_majority() {
            engine.try_to_commit_policy().await;
        }
    }
}

impl Engine {
    /// Says that this replica is standing in a roll call, which reopens a service that had served.
    pub fn note_reopening(&self) {
        self.policy.reopened.notify_one();
    }

    /// The power fails, and the operators approve a recovery. The service reopens by itself first.
    /// Weeks later one of them carries the plan out, and every mirror leaves a healthy service.
    ///
    /// With `recover_after`, a plan outlasts whatever the service does by itself. Otherwise a spare in
    /// the wrong hands stalls each opening into a second roll call, and outruns the operators for ever.
    /// An intruder on the leader could do so too, so the same goes where operators must sign.
    async fn move_version(&self) {
        loop {
            if self.core.clearance() == Clearance::Cleared {
                let request = Request::Changes(vec![Change::Reopened]);
                let directory = self.core.directory.load_full();
                if !directory.follows_approved()
                    || directory.recover_after().is_some()
                    || directory.operators_must_sign()
                    || self.submit(self.core.host.setup.key, request).await.is_ok()
                {
                    return;
                }
            }
            sleep(RETRY).await;
        }
    }

    /// Returns once the policy that the committed directory calls for is committed too.
    ///
    /// A stolen operator's key is revoked, and the change is acknowledged. The replicas are lost
    /// before they have signed the policy. Banks still take that key for an operator's.
    pub(super) async fn commit_policy(&self) -> Result<(), Refusal> {
        // Likewise if every data directory goes back before any replica has noted it beside its key.
        let (seqno, directory) = self.view(|view| (view.seqno(), view.directory())).await;
        let host = &self.core.host;
        host.note_operators(self.core.identity, seqno, directory)
            .await;
        let committing = async {
            while !self.try_to_commit_policy().await {
                sleep(RETRY).await;
            }
        };
        (timeout(SIGNING_TIMEOUT, committing).await).map_err(|_| Refusal::outcome_unknown())
    }

    /// Says whether none is due any more.
    async fn try_to_commit_policy(&self) -> bool {
        let _one_at_a_time = self.policy.signing.lock().await;
        let directory = self.core.directory.load_full();
        let (Some(due), Some(list)) = (
            self.due_policy(),
            directory.keeper_list(&self.core.identity),
        ) else {
            return true;
        };
        let Some(signatures) = self.ask_keepers(list, VouchForPolicy(due.clone())).await else {
            return false;
        };
        let signed = Signed {
            statement: due,
            signatures,
        };
        self.record(Change::Policy(signed.into())).await && self.due_policy().is_none()
    }

    fn due_policy(&self) -> Option<Policy> {
        let directory = self.core.directory.load();
        directory.due_policy(self.core.identity)
    }
}
