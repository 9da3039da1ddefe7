//! The connection to each node, and what must be checked before a request is sent on it.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use hyper::http::uri::Authority;
use kedge_trust::{Anchor, Code};
use parking_lot::Mutex;
use tokio_rustls::TlsConnector;

use crate::coalesce::Coalescer;
use crate::connection::{Connection, Failure};
use crate::flight::Flight;
use crate::trust::{Era, Trust};
use crate::{Error, Settings, follow, tls};

pub(crate) struct Transport {
    pub(crate) trust: Arc<Trust>,
    tls: TlsConnector,
    links: Mutex<HashMap<Authority, Arc<Flight<Arc<Link>>>>>,
    coalescer: Mutex<Coalescer>,
}

struct Link {
    connection: Connection,
    /// The identity that its certificate was found to be under.
    issuer: OnceLock<Anchor>,
    checked: Flight<Era>,
}

/// A connection to a node of the service, whose history holds all that this caller has seen.
pub(crate) struct Checked {
    link: Arc<Link>,
    era: Era,
}

impl Transport {
    pub(crate) fn new(settings: &Settings) -> Result<Self, Error> {
        Ok(Self {
            tls: tls::connector(&settings.certificate, &settings.key)?,
            trust: Arc::new(Trust::read(&settings.anchor)?),
            links: Mutex::default(),
            coalescer: Mutex::default(),
        })
    }

    pub(crate) async fn checked(&self, address: &Authority) -> Result<Checked, Failure> {
        self.check(self.link(address).await?, false).await
    }

    /// The same, checked afresh, and by a node that has just confirmed a commit.
    pub(crate) async fn confirmed(&self, address: &Authority) -> Result<Checked, Failure> {
        let link = self.link(address).await?;
        link.checked.forget();
        self.check(link, true).await
    }

    /// POSTs `body` if there is one, and otherwise GETs.
    pub(crate) async fn send(
        &self,
        on: &Checked,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<Bytes, Failure> {
        let departure = self.coalescer.lock().join(Instant::now().into());
        if let Some(departure) = departure {
            tokio::time::sleep_until(departure).await;
        }
        let left = Instant::now();
        let reply = on.link.connection.request(path, body, usize::MAX).await;
        if let Ok(_) | Err(Failure::Answered { .. }) = reply {
            self.coalescer.lock().note_latency(left.elapsed());
        }
        if let Err(Failure::Answered { problem, .. }) = &reply
            && matches!(
                Code::named(&problem.code),
                Code::Recovering | Code::CatchingUp
            )
        {
            on.doubt();
        }
        let reply = reply?;
        if let Some(checkpoint) = reply.checkpoint {
            self.trust.note(on.era, checkpoint);
        }
        Ok(reply.body)
    }

    /// A node's status needs only its certificate, since a closed node can pass no other check.
    pub(crate) async fn status(&self, address: &Authority) -> Result<Bytes, Failure> {
        let link = self.link(address).await?;
        if !link.is_under(&self.trust.newest())
            && let Err(failure) = self.check(link.clone(), false).await
            && !link.is_under(&self.trust.newest())
        {
            return Err(failure);
        }
        Ok(link
            .connection
            .request("/v1/status", None, usize::MAX)
            .await?
            .body)
    }

    /// The identity that a node says is its own, if its certificate bears that out.
    pub(crate) async fn claimed(&self, address: &Authority) -> Option<Anchor> {
        follow::claimed(&self.link(address).await.ok()?.connection).await
    }

    /// Whether the service has moved on from `checked`, or its node has fallen silent.
    pub(crate) fn is_outdated(&self, checked: &Checked) -> bool {
        let now = self.flight(&checked.link.connection.address).last();
        checked.era != self.trust.era() || !now.is_some_and(|now| Arc::ptr_eq(&now, &checked.link))
    }

    pub(crate) fn is_connected(&self, address: &Authority) -> bool {
        let link = self.flight(address).last();
        link.is_some_and(|link| !link.connection.is_closed())
    }

    /// Makes the next request use a new connection. A machine that lost power closes none.
    pub(crate) fn abandon(&self, address: &Authority) {
        self.flight(address).forget();
    }

    fn flight(&self, address: &Authority) -> Arc<Flight<Arc<Link>>> {
        self.links
            .lock()
            .entry(address.clone())
            .or_default()
            .clone()
    }

    async fn link(&self, address: &Authority) -> Result<Arc<Link>, Failure> {
        let open = || {
            let opening = Connection::open(address.clone(), self.tls.clone());
            async {
                Ok(Arc::new(Link {
                    connection: opening.await?,
                    issuer: OnceLock::new(),
                    checked: Flight::default(),
                }))
            }
        };
        let is_open = |link: &Arc<Link>| !link.connection.is_closed();
        self.flight(address).get(is_open, open).await
    }

    async fn check(&self, link: Arc<Link>, confirm: bool) -> Result<Checked, Failure> {
        let check = || {
            let (link, trust) = (link.clone(), self.trust.clone());
            async move { follow::check(&link.connection, &trust, confirm).await }
        };
        let era = link
            .checked
            .get(|era| *era == self.trust.era(), check)
            .await?;
        Ok(Checked { link, era })
    }
}

impl Link {
    fn is_under(&self, anchor: &Anchor) -> bool {
        if self.issuer.get().is_none() && self.connection.is_under(anchor).is_ok() {
            self.issuer.get_or_init(|| anchor.clone());
        }
        self.issuer.get() == Some(anchor)
    }
}

impl Checked {
    /// Has the node checked again. One that a recovery left behind may know where the service went.
    pub(crate) fn doubt(&self) {
        self.link.checked.forget();
    }
}
