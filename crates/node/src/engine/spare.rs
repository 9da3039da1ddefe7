//! What a replica does for a spare or a keeper, which has no service key: it issues that node's
//! HTTPS certificate, and signs the receipts of its snapshots.

use kedge_books::{Principal, Signer};
use kedge_peer::tls::host_and_port;
use kedge_protocol::{Inclusion, Refusal, Request, ServiceCall};
use kedge_rules::clearance::Clearance;
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Code, Fingerprint};
use std::time::Duration;

use super::Engine;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

impl Engine {
    /// Whether `key` is a spare's, as far as this node has applied its log and its log reaches.
    pub fn is_spare(&self, key: &Fingerprint) -> bool {
        let votes = || {
            self.core
                .log
                .window
                .read()
                .quorum()
                .contains(&kedge_store::ReplicaId::of(key))
        };
        matches!(
            self.core.directory.load().principal(key),
            Some(Principal::Spare(_))
        ) && !votes()
    }

    /// Asks all the replicas at once, and takes the first answer.
    pub async fn ask_replicas<R: Request<Family = ServiceCall>>(
        &self,
        request: R,
    ) -> Option<R::Reply> {
        let (core, directory) = (&self.core, self.core.directory.load_full());
        let call = request.under(core.identity);
        let asking = core.host.ask_any(directory.replicas(), &call, CALL_TIMEOUT);
        asking.await
    }

    /// A certificate for the host in that node's URL, in DER.
    pub fn certify(&self, spki: &[u8], caller: &Fingerprint) -> Result<Vec<u8>, Refusal> {
        let (signer, directory) = (self.signer_if_cleared()?, self.core.directory.load_full());
        let mut nodes = directory.spares().chain(directory.keepers());
        let node = nodes.find(|node| node.key == *caller && Fingerprint::of_spki(spki) == *caller);
        let node = node.ok_or_else(|| {
            Refusal::new(
                Code::UnknownKey,
                "the key is not that of a listed spare or keeper",
            )
        })?;
        let (host, _port) = host_and_port(&node.url)?;
        Ok(signer.key.issue(spki, &[host])?)
    }

    /// Signs the receipt of evidence, under a root that this replica has applied too.
    pub fn sign_evidence(
        &self,
        Inclusion { tree, leaf, path }: Inclusion,
    ) -> Result<Vec<u8>, Refusal> {
        let signer = self.signer_if_cleared()?;
        let applied = self.core.applied.borrow().seqno;
        let is_committed = tree.seqno <= applied && self.checkpoint_at(tree.seqno) == Some(tree);
        (is_committed && leaf::kind(&leaf) == Some(Kind::Evidence))
            .then(|| {
                signer
                    .receipt(tree.seqno, tree.root, &leaf, path)
                    .to_bytes()
            })
            .ok_or_else(|| Refusal::catching_up("this replica has not committed that evidence"))
    }

    fn signer_if_cleared(&self) -> Result<&Signer, Refusal> {
        let signer = self
            .core
            .signer()
            .filter(|_| self.core.clearance() == Clearance::Cleared);
        signer.ok_or_else(|| Refusal::catching_up("this node cannot sign now"))
    }
}
