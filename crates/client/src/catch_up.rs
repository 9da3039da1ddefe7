//! Following a recovery for a program that makes its calls by other means.

use std::io;
use std::time::{Duration, Instant};

use futures::future::select_ok;
use kedge_trust::{Anchor, Fingerprint};
use tokio::time::{sleep, timeout};

use crate::error::unusable;
use crate::route::{NodeShowed, PROBE_GAP};
use crate::trust::{Trust, is_before};
use crate::{Client, Error};

/// How long the other nodes get to say that the first one's identity has ended.
const GRACE: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The least time that nodes get to answer, however little patience there is.
const SHORTEST_WAIT: Duration = Duration::from_secs(3);

/// The service as it is now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Current {
    pub identity: Fingerprint,
    /// The replicas' URLs. Empty if the certificate names no roster.
    pub urls: Vec<String>,
}

impl Client {
    /// Asks every node where the service has gone, and brings the certificate's file up to date.
    /// Other calls do the same as far as they need to.
    pub async fn catch_up(&self) -> Result<Current, Error> {
        let (began, held, mut confirmed) = (Instant::now(), self.identity(), None);
        loop {
            self.route.confirm_all(began);
            sleep(POLL_INTERVAL).await;
            match self.route.verdict(began) {
                NodeShowed::Serving { all_heard } => {
                    // A stack that waits for the new addresses must not wait for the dark old ones.
                    let is_settled = all_heard || self.identity() != held;
                    if is_settled || confirmed.get_or_insert_with(Instant::now).elapsed() >= GRACE {
                        break;
                    }
                }
                NodeShowed::Halted(mut halted)
                    if halted.is_credible
                        || !halted.halt.may_pass() && self.route.have_all_halted(began) =>
                {
                    self.route.transport.trust.remember(&halted).await;
                    halted.is_credible = true;
                    return Err(Error::Halted(halted));
                }
                NodeShowed::Refused { status, problem } => {
                    return Err(Error::Refused { status, problem });
                }
                _ if began.elapsed() < self.patience.max(SHORTEST_WAIT) => {}
                NodeShowed::Halted(halted) => return Err(Error::Halted(halted)),
                NodeShowed::Unknown { last } => return Err(Error::Unavailable { last }),
            }
        }
        let trust = &self.route.transport.trust;
        self.write_files(|trust| {
            trust
                .save()
                .and_then(|()| trust.check_certificate_written())
        })
        .await?;
        let urls = trust
            .replicas()
            .into_iter()
            .map(|replica| replica.url)
            .collect();
        Ok(Current {
            identity: trust.anchor().fingerprint(),
            urls,
        })
    }

    /// Returns when a node that was serving has closed its connection, as each does at a recovery.
    pub async fn until_disturbed(&self) {
        while !self.route.is_disturbed() {
            sleep(PROBE_GAP).await;
        }
    }

    /// A person's decision to go on with `identity`, whatever it has lost. It stores the certificate
    /// and roster from any node that is under it, and forgets the checkpoint. Says whether one was.
    pub async fn accept(&self, identity: Fingerprint) -> Result<bool, Error> {
        self.accept_if(identity, |_| true).await
    }

    /// The same, unless `identity` is older than the one that is held. A decision that was left in
    /// a script must not lead back to an identity that has since ended.
    pub async fn accept_later(&self, identity: Fingerprint) -> Result<bool, Error> {
        self.accept_if(identity, |claimed| !is_before(claimed, &self.anchor()))
            .await
    }

    /// A person's decision on what clients have followed by themselves, up to the identity that is
    /// held. Programs that have started since wait for it.
    pub async fn accept_followed(&self) -> Result<(), Error> {
        self.write_files(Trust::accept_crossed).await
    }

    async fn accept_if(
        &self,
        identity: Fingerprint,
        is_wanted: impl Fn(&Anchor) -> bool,
    ) -> Result<bool, Error> {
        let transport = &self.route.transport;
        let ask = |address| {
            Box::pin(async move {
                let claimed = transport.claimed(&address).await;
                claimed
                    .filter(|claimed| claimed.anchor.fingerprint() == identity)
                    .ok_or(())
            })
        };
        let asked = select_ok(self.route.addresses().into_iter().map(ask));
        match timeout(SHORTEST_WAIT, asked).await {
            Ok(Ok((claimed, _))) if is_wanted(&claimed.anchor) => {
                let accept = move |trust: &Trust| trust.accept(&claimed);
                self.write_files(accept).await.map(|()| true)
            }
            _ => Ok(false),
        }
    }

    /// No reply waits for this, so it outwaits another process that is slow with the folder's lock.
    async fn write_files(
        &self,
        write: impl Fn(&Trust) -> io::Result<()> + Clone + Send + 'static,
    ) -> Result<(), Error> {
        let (began, trust) = (Instant::now(), &self.route.transport.trust);
        loop {
            match trust.blocking(write.clone()).await {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return written.map_err(unusable(trust.path())),
            }
            if began.elapsed() >= self.patience.max(SHORTEST_WAIT) {
                let path = trust.path().display();
                let last = format!("another process keeps the lock on the state of {path}");
                return Err(Error::Unavailable { last });
            }
        }
    }

    /// Whether this client's files hold `identity`, or have held it.
    pub fn has_held(&self, identity: Fingerprint) -> bool {
        self.route.transport.trust.has_held(identity)
    }

    /// The identity that this client has adopted.
    pub fn identity(&self) -> Fingerprint {
        self.route.transport.trust.anchor().fingerprint()
    }
}
