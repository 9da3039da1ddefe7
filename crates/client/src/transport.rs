//! The connection to each node, and what must be checked before a request is sent on it.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use hyper::http::uri::Authority;
use kedge_successor::Refused;
use kedge_trust::{Anchor, Checkpoint, Code};
use kedge_wire::{Problem, SignedCheckpoint, Signer, from_json};
use parking_lot::Mutex;

use crate::coalesce::Coalescer;
use crate::connection::{Connection, Failure, Reply, Versions};
use crate::flight::Flight;
use crate::follow::Pass;
use crate::key::Key;
use crate::orders::{HeldDate, HeldScope};
use crate::pace::Pace;
use crate::pulse::{Length, Pulse};
use crate::route::parse;
use crate::trust::{Era, Rank, Trust};
use crate::write::{Write, is_write};
use crate::{Error, Settings, follow, tls};

/// A node that names a version which it cannot give is asked no more often than this.
const PIN_GAP: Duration = Duration::from_secs(1);

/// These wait for every proof, and for files that can be written. A read, a revocation or a stop must
/// work without either.
const MOVE_MONEY: [&str; 2] = ["/v1/payments", "/v1/decisions"];

pub(crate) const MIRRORS_ARE_NOT_TRUSTED: &str =
    "Nothing proves what a mirror says, so one is read only with --trust-mirrors";

pub(crate) struct Transport {
    pub(crate) trust: Arc<Trust>,
    pub(crate) given: Vec<Authority>,
    /// The caller's own.
    pub(crate) key: Key,
    pub(crate) scope: HeldScope,
    pub(crate) date: HeldDate,
    pub(crate) pace: Arc<Pace>,
    pulses: Mutex<HashMap<Authority, Arc<Pulse>>>,
    tls: tls::Connector,
    links: Mutex<HashMap<Authority, Arc<Flight<Arc<Link>>>>>,
    coalescer: Mutex<Coalescer>,
}

pub(crate) struct Link {
    pub(crate) connection: Connection,
    /// The identity that its certificate was found to be under.
    issuer: OnceLock<Anchor>,
    checked: Flight<Pass, Era>,
    /// The versions that it was last asked for, and when.
    pinned: Mutex<Option<(Versions, Instant)>>,
}

/// A connection to a node of the service, whose history holds all that this caller has seen.
pub(crate) struct Checked {
    link: Arc<Link>,
    pass: Pass,
}

impl Transport {
    pub(crate) fn new(settings: &Settings) -> Result<Self, Error> {
        let key = Key::read(settings)?;
        Ok(Self {
            tls: tls::Connector::new(&key),
            key,
            scope: HeldScope::default(),
            date: HeldDate::default(),
            trust: Arc::new(Trust::open(settings)?),
            given: (settings.urls.iter().map(|url| parse(url))).collect::<Result<_, _>>()?,
            pace: Arc::default(),
            pulses: Mutex::default(),
            links: Mutex::default(),
            coalescer: Mutex::default(),
        })
    }

    pub(crate) async fn checked(self: &Arc<Self>, address: &Authority) -> Result<Checked, Failure> {
        self.check(self.link(address).await?, false).await
    }

    /// The same, checked afresh, and by a node that has just confirmed a commit.
    pub(crate) async fn confirmed(
        self: &Arc<Self>,
        address: &Authority,
    ) -> Result<Checked, Failure> {
        let link = self.link(address).await?;
        link.checked.forget();
        self.check(link, true).await
    }

    /// Fails unless a request for `path` may be sent. This can wait for a disk, so it comes before an
    /// attempt's time begins: one that is given up counts as sent.
    pub(crate) async fn check_ready(&self, on: &Checked, path: &str) -> Result<(), Failure> {
        if !MOVE_MONEY.contains(&path) {
            return Ok(());
        }
        if let Some(seqno) = on.pass.unread {
            on.doubt();
            return Err(follow::unread(&on.link.connection, &self.trust, seqno));
        }
        self.trust.check_stored().await.map_err(Failure::NotSent)
    }

    /// POSTs `body` if there is one, and otherwise GETs. With `claims` the node is also told of the
    /// newest checkpoint. What moves money has passed [`Self::check_ready`].
    pub(crate) async fn send(
        &self,
        on: &Checked,
        path: &str,
        body: Option<Write>,
        claims: bool,
        length: &Length,
    ) -> Result<Bytes, Failure> {
        let moves_money = MOVE_MONEY.contains(&path);
        let departure = self.coalescer.lock().join(Instant::now().into());
        if let Some(departure) = departure {
            tokio::time::sleep_until(departure).await;
        }
        let (left, ticket) = (Instant::now(), self.trust.ticket(on.pass.era));
        let (node, claim) = (
            &on.link.connection,
            claims.then(|| self.trust.claim()).flatten(),
        );
        let writes = is_write(body.as_ref());
        let reply = node.request(path, body, claim, usize::MAX, length).await;
        if let Ok(_) | Err(Failure::Answered { .. }) = reply {
            self.coalescer.lock().note_latency(left.elapsed());
            if !writes && on.pass.rank != Rank::Replica {
                let admitted = follow::admit_again(node, &self.trust).await;
                admitted.inspect_err(|_| on.doubt())?;
            }
        }
        if let Err(failure) = &reply
            && matches!(failure.code(), Some(Code::Recovering | Code::CatchingUp))
        {
            on.doubt();
        }
        let reply = match reply {
            // A thief of a mirror's key could say `sequence_conflict` of a payment that has settled.
            Err(refusal @ Failure::Answered { .. })
                if writes
                    && on.pass.rank != Rank::Replica
                    && refusal.code() != Some(Code::ReadOnly) =>
            {
                on.doubt();
                let story = format!("https://{} is no listed replica: {refusal}", node.address);
                return Err(match refusal.leaves_doubt() {
                    true => Failure::Lost(story),
                    false => Failure::NotSent(story),
                });
            }
            // A refusal has no checkpoint. A mirror that has gone on with a rolled-back history would
            // say that a payment does not exist, on a connection that was checked before.
            Err(
                refusal @ Failure::Answered {
                    status: 400 | 404 | 409,
                    ..
                },
            ) if on.pass.rank != Rank::Replica => {
                let proved = follow::prove_again(node, &self.trust).await;
                return Err(proved.inspect_err(|_| on.doubt()).err().unwrap_or(refusal));
            }
            reply => reply?,
        };
        // A thief has a mirror's key, and its certificate outlasts its revocation. A bank turns to
        // it while the replicas are down. It says "settled", and no ledger ever saw the payment.
        if writes && on.pass.rank != Rank::Replica {
            on.doubt();
            return Err(Failure::Lost(format!(
                "https://{} acknowledged a write, but no roster lists it as a replica",
                node.address
            )));
        }
        if self.trust.lacks(reply.versions) && on.link.may_pin(reply.versions) {
            follow::learn_from(node, &self.trust).await;
        }
        let checkpoint = match on.pass.rank {
            Rank::Replica => reply.checkpoint,
            _ => {
                let signed = self.signed_checkpoint(node, &reply).await?;
                if reply
                    .checkpoint
                    .is_some_and(|named| !self.trust.is_newest(named))
                {
                    let proved = follow::prove_again(node, &self.trust).await;
                    proved.inspect_err(|_| on.doubt())?;
                }
                signed
            }
        };
        match self.trust.deliver(ticket, checkpoint, on.pass.rank).await {
            Ok(()) if moves_money => {
                self.trust.check_stored().await.map_err(Failure::Lost)?;
                Ok(reply.body)
            }
            Ok(()) => Ok(reply.body),
            Err(_withheld) => Err(Failure::Lost(format!(
                "https://{} answered under an identity that has ended",
                node.address
            ))),
        }
    }

    /// The checkpoint that covers a mirror's reply, unless one that is stored does.
    ///
    /// A mirror names a seqno far beyond the ledger's end. Kept as the newest, that would hide the
    /// replicas' checkpoints, and stop the bank at its next connection.
    async fn signed_checkpoint(
        &self,
        node: &Connection,
        reply: &Reply,
    ) -> Result<Option<Checkpoint>, Failure> {
        if reply
            .checkpoint
            .is_none_or(|named| self.trust.has_stored(named))
        {
            return Ok(None);
        }
        let signed = match &reply.signed {
            Some(header) => BASE64_STANDARD.decode(header).ok(),
            None => {
                let answer = node.ask("/v1/checkpoint", None).await;
                let answer = answer.map_err(|why| Failure::Lost(why.to_string()))?;
                from_json(&answer.body)
                    .ok()
                    .map(|answer: SignedCheckpoint| answer.signed)
            }
        };
        let checkpoint = Checkpoint::verify(&signed.unwrap_or_default(), &self.trust.anchor());
        let unsigned = |why| Failure::Lost(format!("https://{}: {why}", node.address));
        checkpoint.map(Some).map_err(unsigned)
    }

    /// Checks only the node's certificate, since one that confirms no read can pass no other check.
    /// For `writes` it must be a replica too.
    pub(crate) async fn verified(
        self: &Arc<Self>,
        address: &Authority,
        writes: bool,
    ) -> Result<Arc<Link>, Failure> {
        let link = self.link(address).await?;
        if !link.is_under(&self.trust.newest())
            && let Err(failure) = self.check(link.clone(), false).await
            && !link.is_under(&self.trust.newest())
        {
            return Err(failure);
        }
        if writes {
            follow::check_replica(&link.connection, &self.trust).await?;
        }
        Ok(link)
    }

    /// The identity that a node says is its own, if its certificate bears that out.
    pub(crate) async fn claimed(&self, address: &Authority) -> Option<follow::Claimed> {
        let held = self.trust.anchor().fingerprint();
        follow::claimed(&self.link(address).await.ok()?.connection, held).await
    }

    /// Whether the service has moved on from `checked`, or its node has fallen silent.
    pub(crate) fn is_outdated(&self, checked: &Checked) -> bool {
        let now = self.flight(&checked.link.connection.address).last();
        checked.pass.era != self.trust.era()
            || !now.is_some_and(|now| Arc::ptr_eq(&now, &checked.link))
    }

    pub(crate) fn is_connected(&self, address: &Authority) -> bool {
        let link = self.flight(address).last();
        link.is_some_and(|link| !link.connection.is_closed())
    }

    /// Makes the next request use a new connection. A machine that lost power closes none.
    pub(crate) fn abandon(&self, address: &Authority) {
        self.flight(address).forget();
    }

    pub(crate) fn pulse(&self, address: &Authority) -> Arc<Pulse> {
        let mut pulses = self.pulses.lock();
        pulses.entry(address.clone()).or_default().clone()
    }

    fn flight(&self, address: &Authority) -> Arc<Flight<Arc<Link>>> {
        self.links
            .lock()
            .entry(address.clone())
            .or_default()
            .clone()
    }

    pub(crate) async fn link(&self, address: &Authority) -> Result<Arc<Link>, Failure> {
        let open = || {
            let opening = Connection::open(address.clone(), self.tls.clone(), self.pulse(address));
            let (pace, began) = (self.pace.clone(), Instant::now());
            async move {
                let connection = opening.await?;
                pace.note_handshake(began.elapsed());
                Ok(Arc::new(Link {
                    connection,
                    issuer: OnceLock::new(),
                    checked: Flight::default(),
                    pinned: Mutex::default(),
                }))
            }
        };
        let is_open = |link: &Arc<Link>| !link.connection.is_closed();
        self.flight(address).get((), is_open, open).await
    }

    async fn check(self: &Arc<Self>, link: Arc<Link>, confirm: bool) -> Result<Checked, Failure> {
        let check = || {
            let (link, transport) = (link.clone(), self.clone());
            async move { follow::check(&link.connection, &transport, confirm).await }
        };
        let holds = |pass: &Pass| pass.era == self.trust.era();
        let pass = link.checked.get(self.trust.era(), holds, check).await?;
        Ok(Checked { link, pass })
    }
}

impl Link {
    fn may_pin(&self, versions: Versions) -> bool {
        let mut last = self.pinned.lock();
        let is_due = last.is_none_or(|(asked, at)| asked != versions || at.elapsed() >= PIN_GAP);
        if is_due {
            *last = Some((versions, Instant::now()));
        }
        is_due
    }

    fn is_under(&self, anchor: &Anchor) -> bool {
        if self.issuer.get().is_none() && self.connection.is_under(anchor).is_ok() {
            self.issuer.get_or_init(|| anchor.clone());
        }
        self.issuer.get() == Some(anchor)
    }
}

impl Checked {
    pub(crate) fn pulse(&self) -> &Pulse {
        &self.link.connection.pulse
    }

    pub(crate) fn era(&self) -> Era {
        self.pass.era
    }

    /// What a replica has said of the caller's key.
    pub(crate) fn signer(&self) -> Option<Signer> {
        let told = self.link.connection.signer.lock().clone();
        told.filter(|_| self.pass.rank == Rank::Replica)
    }

    pub(crate) fn is_mirror(&self) -> bool {
        self.pass.rank == Rank::Other
    }

    /// For a read that only a replica may answer. A mirror is turned away from as if it had refused.
    pub(crate) fn check_is_replica(&self) -> Result<(), Failure> {
        if self.pass.rank == Rank::Replica {
            return Ok(());
        }
        // It may have been made a replica since it was checked.
        self.doubt();
        let message = format!("https://{} is no replica", self.link.connection.address);
        Err(match self.is_mirror() {
            false => Failure::NotSent(message),
            true => Failure::Answered {
                status: 405,
                problem: Problem {
                    code: Code::ReadOnly.name().into(),
                    message: format!("{message}. {MIRRORS_ARE_NOT_TRUSTED}"),
                    ..Problem::default()
                },
            },
        })
    }

    /// Has the node checked again. One that a recovery left behind may know where the service went.
    pub(crate) fn doubt(&self) {
        self.link.checked.forget();
    }
}
