//! Running without the service key: a spare for as long as it is one, a replica until it is sent it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Principal;
use kedge_protocol::{Certify, Refusal};
use tokio::time::sleep;

use super::job::SupervisorJob;
use super::{Replica, Running, key};
use crate::engine::Engine;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Replica {
    /// Has a replica issue this spare's certificate, and fetches the key once it is a replica itself.
    pub(super) async fn await_key(&self, engine: &Engine, job: &SupervisorJob) -> Infallible {
        let (setup, identity) = (&self.host.setup, engine.core.identity);
        while engine.core.signer().is_none() {
            if !engine.is_spare(&setup.key) {
                if let Ok(key) = key::fetch(&self.host, &identity, &self.contacts(), job).await {
                    self.certify(Some(&key));
                    engine.take_key(Arc::new(key));
                }
            } else if self.lasting.lock().certificate.is_none() {
                let issued = engine.ask_replicas(Certify(setup.spki.clone())).await;
                self.lasting.lock().certificate = issued;
            }
            sleep(POLL_INTERVAL).await;
        }
        std::future::pending().await
    }

    /// Whether the directory that this node last verified lists it as a spare.
    pub(super) fn is_spare(&self) -> bool {
        let role = (self.known_directory()).and_then(|known| known.principal(&self.host.setup.key));
        matches!(role, Some(Principal::Spare(_)))
    }

    /// The running engine if this node takes banks' requests, or else why it does not.
    pub(super) fn serving(&self) -> Result<Arc<Running>, Refusal> {
        let running = self.open()?;
        match (running.engine.core.signer(), self.is_spare()) {
            (Some(_), _) => Ok(running),
            (None, true) => Err(Refusal::catching_up("this node is a spare; ask a replica")),
            (None, false) => Err(Refusal::catching_up(
                "this replica is waiting for another to hand it the service key",
            )),
        }
    }
}
