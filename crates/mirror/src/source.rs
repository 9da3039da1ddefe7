//! A mirror as a source of a recovery, which believes nothing that the service did not sign.
//!
//! It answers in the replicas' protocol, whether or not it is current or has any books.

use std::future::ready;
use std::io;
use std::sync::Arc;

use kedge_books::Principal;
use kedge_peer::{self as peer, Limits, Stream};
use kedge_protocol::{AskSource, Call, FileCall, Refusal, Reply, Request, SourceReport, files};
use kedge_rules::rights::{self, FileReader};
use kedge_store::LEDGER;
use kedge_tasks::offload;
use kedge_trust::{Checkpoint, Code, Fingerprint};

use super::Mirror;
use super::ledger::Offered;

/// Room for the names and addresses of a recovery's machines.
const LIMITS: Limits = Limits {
    call_bytes: 64 << 10,
    open_calls: 8,
};

impl Mirror {
    /// Operators, replicas and spares may read the log, and so may those whom an operator named.
    pub(super) fn log_reader(&self, key: &Fingerprint) -> Option<FileReader> {
        let is_listed = matches!(
            self.holder(key),
            Ok(Some(Principal::Replica(_) | Principal::Spare(_)))
        );
        let is_named = (self.home.named.lock().iter()).any(|machine| machine.key == *key);
        rights::file_reader(None, is_listed || is_named || self.may_recover(key))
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

    /// For a mirror that knows no keys. If it has no log either, it says so to anyone: to hang up would
    /// tell a recovery that it may hold payments, and know the operator's key to be revoked.
    pub(super) async fn say_if_blank(&self, stream: Stream) {
        let home = self.home.clone();
        if offload(move || home.setup.disk.list(LEDGER).is_ok_and(|it| it.is_empty())).await {
            let message = format!("{} holds nothing, and knows no keys", self.home.setup.name);
            let refusal = Refusal::new(Code::UnknownIdentity, message);
            peer::turn_away(stream, &Reply::Err(refusal)).await;
        }
    }

    /// Blocks.
    pub(super) fn answer_recovery(&self, key: Fingerprint, call: Call) -> Reply {
        let (home, name) = (&self.home, &self.home.setup.name);
        let refused = || {
            Refusal::new(
                Code::NotAdmitted,
                format!("{name} is a mirror, and does not answer that to key {key}"),
            )
        };
        let reader = self.log_reader(&key).ok_or_else(refused)?;
        match call {
            Call::Files(FileCall::Source(asked)) => {
                let is_operator = self.may_recover(&key);
                AskSource::reply(if is_operator {
                    self.report(asked)
                } else {
                    Err(refused())
                })
            }
            Call::Files(call) => files::answer(reader, &Offered(&home.store), call),
            _ => Err(refused()),
        }
    }

    pub(super) fn take_claim(&self, bank: &str, claimed: Checkpoint) {
        let directory = self.books.applied().map(|applied| applied.directory);
        let under = (self.swarm.anchor.fingerprint(), directory.as_deref());
        self.home.claims.note(under, (bank, claimed));
    }

    fn report(&self, asked: AskSource) -> Result<SourceReport, Refusal> {
        let (home, identity) = (&self.home, asked.identity);
        home.name(&asked.replicas);
        if asked.has_opened && identity == self.swarm.anchor.fingerprint() {
            home.news.send_replace(asked.replicas);
        }
        let (header, checkpoint) = home.store.end_of(&identity)?;
        let directory = self.books.applied().map(|applied| applied.directory);
        let mut report = SourceReport {
            header,
            checkpoint,
            claims: home.claims.highest(&identity, directory.as_deref()),
            ..SourceReport::default()
        };
        if asked.with_mirrors {
            report.mirrors = home.known.borrow().mirrors.clone();
            report.lineage = self.lineage_from(identity).ok();
        }
        Ok(report)
    }
}
