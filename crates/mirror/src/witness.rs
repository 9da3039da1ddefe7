//! What a mirror tells a last resort: the banks' claims, the other mirrors and the lineage.
//!
//! It answers in the replicas' protocol, whether or not it is current or has any books. The call also
//! names the machines on which a successor may open.

use std::future::ready;
use std::io;
use std::sync::Arc;

use kedge_books::Principal;
use kedge_peer::{self as peer, Limits, Stream};
use kedge_protocol::{AskSource, Call, FileCall, Refusal, Reply, Request, SourceReport};
use kedge_tasks::offload;
use kedge_trust::{Checkpoint, Code, Fingerprint};

use super::Mirror;

/// Room for the names and addresses of a recovery's machines.
const LIMITS: Limits = Limits {
    call_bytes: 64 << 10,
    open_calls: 8,
};

impl Mirror {
    /// Operators, replicas, spares, and those whom an operator named.
    pub(super) fn is_trusted(&self, key: &Fingerprint) -> bool {
        let is_listed = matches!(
            self.holder(key),
            Ok(Some(Principal::Replica(_) | Principal::Spare(_)))
        );
        let is_named = (self.home.named.lock().iter()).any(|machine| machine.key == *key);
        is_listed || is_named || self.may_recover(key)
    }

    fn may_recover(&self, key: &Fingerprint) -> bool {
        matches!(self.holder(key), Ok(Some(Principal::Operator)))
            || self.home.setup.named_by_root == Some((*key, self.swarm.anchor.fingerprint()))
    }

    pub(super) async fn serve_recovery(
        self: &Arc<Self>,
        key: Fingerprint,
        stream: Stream,
    ) -> io::Result<()> {
        let accept = |call| {
            let mirror = self.clone();
            ready(offload(move || mirror.answer_recovery(key, call)))
        };
        let serving = peer::serve(stream, LIMITS, accept);
        self.stopped
            .run_until_cancelled(serving)
            .await
            .unwrap_or(Ok(()))
    }

    /// For a mirror that knows no keys. To hang up would tell a recovery that it knows the operator's key
    /// to be revoked.
    pub(super) async fn say_blank(&self, stream: Stream) {
        let message = format!("{} holds nothing, and knows no keys", self.home.setup.name);
        let refusal = Refusal::new(Code::UnknownIdentity, message);
        peer::turn_away(stream, &Reply::Err(refusal)).await;
    }

    fn answer_recovery(&self, key: Fingerprint, call: Call) -> Reply {
        match call {
            Call::Files(FileCall::Source(asked)) if self.may_recover(&key) => {
                AskSource::reply(Ok(self.report(asked)))
            }
            _ => {
                let name = &self.home.setup.name;
                let why = format!("{name} is a mirror, and does not answer that to key {key}");
                Err(Refusal::new(Code::NotAdmitted, why))
            }
        }
    }

    pub(super) fn take_claim(&self, bank: &str, claimed: Checkpoint) {
        let directory = self.books.applied().map(|applied| applied.directory);
        let under = (self.swarm.anchor.fingerprint(), directory.as_deref());
        self.home.claims.note(under, (bank, claimed));
    }

    fn report(&self, asked: AskSource) -> SourceReport {
        let (home, identity) = (&self.home, asked.identity);
        home.name(&asked.replicas);
        if asked.has_opened && identity == self.swarm.anchor.fingerprint() {
            home.news.send_replace(asked.replicas);
        }
        let directory = self.books.applied().map(|applied| applied.directory);
        let mut report = SourceReport {
            claims: home.claims.highest(&identity, directory.as_deref()),
            ..SourceReport::default()
        };
        if asked.with_mirrors {
            report.mirrors = home.known.borrow().mirrors.clone();
            report.lineage = self.lineage_from(identity).ok();
        }
        report
    }
}
