//! Running without the service key: a spare for as long as it is one, a replica until it is sent it.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Principal;
use kedge_protocol::{Certify, Refusal, Request as _};
use kedge_tasks::offload;
use kedge_trust::Fingerprint;
use tokio::time::sleep;

use crate::engine::Engine;
use crate::host::NO_IDENTITY;
use crate::replica::job::SupervisorJob;
use crate::replica::{Replica, Running, restarting::key};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RIGHT_INTERVAL: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

impl Replica {
    /// Has a replica issue this spare's certificate, and fetches the key once it is a replica itself.
    /// Returns once it has given the key up, since only a new engine can do without it.
    pub(crate) async fn tend_key(&self, engine: &Engine, job: &SupervisorJob) {
        let (setup, identity) = (&self.host.setup, engine.core.identity);
        while engine.core.signer().is_none() {
            if !engine.is_spare(&setup.key) {
                if let Ok(key) = key::fetch(&self.host, &identity, &self.contacts(), job).await {
                    self.certify(Some(&key));
                    engine.take_key(Arc::new(key));
                }
            } else {
                self.get_certified(identity).await;
            }
            sleep(POLL_INTERVAL).await;
        }
        while !self.has_no_right_to_key(engine).await {
            sleep(RIGHT_INTERVAL).await;
        }
        tracing::info!("this node is not a replica, and erases the service key");
        let vault = setup.vault.clone();
        let erased = offload(move || vault.keep_only(&NO_IDENTITY)).await;
        erased.unwrap_or_else(|cause| self.host.fail(cause.into()));
        self.certify(None);
    }

    /// Whether this node has been listed as a spare, or removed before it came to vote. No roster shows
    /// that, so nobody dismisses it. If it errs, it is only sent the key again.
    async fn has_no_right_to_key(&self, engine: &Engine) -> bool {
        let (own, identity) = (&self.host.setup.key, engine.core.identity);
        if engine.log_summary().quorum.contains(&self.host.id) {
            return false;
        }
        match engine.catch_up().await {
            Ok(_) => engine.is_spare(own),
            Err(_) => {
                !engine.was_rostered() && self.is_turned_away(identity, &self.contacts()).await
            }
        }
    }

    /// Has a replica issue this node's certificate, if it has none and is a listed spare.
    pub(crate) async fn get_certified(&self, identity: Fingerprint) {
        if self.lasting.lock().certificate.is_some() {
            return;
        }
        let (call, contacts) = (
            Certify(self.host.setup.spki.clone()).under(identity),
            self.contacts(),
        );
        if let Some(issued) = self.host.ask_any(&contacts, &call, CALL_TIMEOUT).await {
            let mut lasting = self.lasting.lock();
            (lasting.certificate, lasting.is_certified_as_spare) = (Some(issued), true);
        }
    }

    /// By the directory that this node last verified, or until it has one, by a replica's word.
    ///
    /// Every voter is listed as a spare, and the newcomers need an hour to catch up. Nobody would take
    /// the banks' requests meanwhile. So a node is no spare while it votes.
    pub(crate) fn is_spare(&self) -> bool {
        let votes = |it: Arc<Running>| it.engine.log_summary().quorum.contains(&self.host.id);
        match (self.known_directory()).and_then(|known| known.principal(&self.host.setup.key)) {
            Some(role) => matches!(role, Principal::Spare(_)) && !self.running().is_some_and(votes),
            None => self.lasting.lock().is_certified_as_spare,
        }
    }

    /// The running engine if this spare is ready for a recovery, or else why it is not.
    pub(crate) fn standing_by(&self) -> Result<Arc<Running>, Refusal> {
        let keyless = Some(self.open()?).filter(|it| it.engine.core.signer().is_none());
        keyless.ok_or_else(|| Refusal::catching_up("this spare has yet to erase the service key"))
    }

    /// The running engine if this node takes banks' requests, or else why it does not.
    pub(crate) fn serving(&self) -> Result<Arc<Running>, Refusal> {
        let running = self.open()?;
        match (running.engine.core.signer(), self.is_spare()) {
            (Some(_), false) => Ok(running),
            (_, true) => Err(Refusal::catching_up("this node is a spare; ask a replica")),
            (None, false) => Err(Refusal::catching_up(
                "this replica is waiting for another to hand it the service key",
            )),
        }
    }
}
