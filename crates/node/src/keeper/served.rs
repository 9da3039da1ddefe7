//! What a keeper asks of the replicas, for want of the service key: its HTTPS certificate, and the
//! receipts of its snapshots. It checks both, and neither holds up a payment.

use std::convert::Infallible;
use std::time::Duration;

use kedge_protocol::{Certify, Inclusion, Request, ServiceCall};
use kedge_trust::{Receipt, certificate_spki};
use tokio::time::sleep;

use super::{Held, Keeper};

const INTERVAL: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

impl Keeper {
    pub(super) async fn be_served(&self, held: &Held) -> Infallible {
        let (ledger, identity) = (&held.log.ledger, held.log.ledger.identity);
        // An earlier release stored whatever it was sent.
        let mut is_certified = (self.stance().note.certificate.as_ref())
            .is_some_and(|(issuer, noted)| *issuer == identity && self.is_own_certificate(noted));
        loop {
            if !is_certified
                && let Some(issued) =
                    (self.ask_replicas(held, Certify(self.host.setup.spki.clone()))).await
                && self.is_own_certificate(&issued)
            {
                let note =
                    self.change_note(move |note, _| note.certificate = Some((identity, issued)));
                is_certified = note.await.is_ok();
            }
            let unpublished = ledger.seal_progress.borrow().unpublished.clone();
            if let Some(inclusion) = unpublished
                && let Some(receipt) = self.receipt(held, inclusion).await
            {
                ledger.publish(receipt).await;
            }
            sleep(INTERVAL).await;
        }
    }

    /// Whether the anchor has issued it for this keeper's key.
    fn is_own_certificate(&self, der: &[u8]) -> bool {
        self.anchor.load().has_issued(der)
            && certificate_spki(der).is_ok_and(|spki| spki == &self.host.setup.spki[..])
    }

    async fn receipt(&self, held: &Held, inclusion: Inclusion) -> Option<Receipt> {
        let signed = self.ask_replicas(held, inclusion.clone()).await?;
        let receipt = Receipt::from_bytes(&signed).ok()?;
        let (ledger, Inclusion { tree, leaf, path }) = (&held.log.ledger, inclusion);
        let is_as_asked = (receipt.ledger(), receipt.epoch(), receipt.size())
            == (ledger.head.ledger, ledger.head.epoch, tree.seqno)
            && (receipt.leaf(), receipt.path()) == (&leaf, &path)
            && receipt.authorship().is_none();
        (is_as_asked && receipt.verify_with_chain(&ledger.chain, &[]).is_ok()).then_some(receipt)
    }

    async fn ask_replicas<R: Request<Family = ServiceCall>>(
        &self,
        held: &Held,
        request: R,
    ) -> Option<R::Reply> {
        let (directory, call) = (self.directory()?, request.under(held.log.ledger.identity));
        (self.host.ask_any(directory.replicas(), &call, CALL_TIMEOUT)).await
    }
}
