//! What a keeper asks of the replicas, for want of the service key: its HTTPS certificate, and the
//! receipts of its snapshots. It checks both, and neither holds up a payment.

use std::convert::Infallible;
use std::time::Duration;

use kedge_protocol::{Certify, Inclusion, Request, ServiceCall};
use kedge_trust::Receipt;
use tokio::time::sleep;

use super::{Held, Keeper};

const INTERVAL: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

impl Keeper {
    pub(super) async fn be_served(&self, held: &Held) -> Infallible {
        let (ledger, identity) = (&held.log.ledger, held.log.ledger.identity);
        loop {
            if (self.stance().note.certificate.as_ref())
                .is_none_or(|(issuer, _)| *issuer != identity)
                && let Some(issued) =
                    (self.ask_replicas(held, Certify(self.host.setup.spki.clone()))).await
            {
                let note =
                    self.change_note(move |note, _| note.certificate = Some((identity, issued)));
                let _failure_stops_the_node = note.await;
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

    async fn receipt(&self, held: &Held, inclusion: Inclusion) -> Option<Receipt> {
        let signed = self.ask_replicas(held, inclusion.clone()).await?;
        let receipt = Receipt::from_bytes(&signed).ok()?;
        let is_proved = (receipt.verify_with_chain(&held.log.ledger.chain, &[])).is_ok();
        (is_proved && receipt.leaf() == inclusion.leaf).then_some(receipt)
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
