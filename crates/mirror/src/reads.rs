//! Answering callers: linearizable reads, and how the mirror stands.
//!
//! Accounts and channels are read from the mirror's own books. It keeps no ledger and cannot sign,
//! so it passes reads of history to a replica.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use kedge_api::query::{Answer, Query, from_state};
use kedge_api::service::{Acknowledgement, PeerKind, Progress, Readiness, Role, Service, Status};
use kedge_books::{Principal, Request};
use kedge_peer::Stream;
use kedge_protocol::Refusal;
use kedge_trust::{Code, Fingerprint, Seqno};
use tokio::time::{Instant, sleep, timeout};

use super::Mirror;
use super::backoff::{Backoff, jittered};
use super::books::Applied;

/// How long a read waits for a commit point, and for the feed to bring it.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// A parent that has not brought a commit point by then is left. The tree mends sooner by itself.
const PARENT_TIMEOUT: Duration = Duration::from_secs(10);
/// A mirror is current if it reaches a commit point this soon after learning of it.
const CURRENT: Duration = Duration::from_millis(500);
const CHECK_EVERY: Duration = Duration::from_secs(10);
/// A mirror pauses this long, times the fleet's size, between confirmations. So the replicas
/// answer at most 50,000 a second however many mirrors are busy.
const CONFIRMATION_GAP: Duration = Duration::from_micros(20);

/// A failed confirmation may have cost the replicas several handshakes.
const AFTER_REFUSAL: Duration = Duration::from_millis(250);

/// One confirmation, for every read that was waiting when it began.
pub(super) async fn confirm(mirror: Option<Arc<Mirror>>) -> Result<Seqno, Refusal> {
    let known = mirror.and_then(|mirror| Some((mirror.books.applied()?, mirror)));
    let (applied, mirror) = known.ok_or_else(not_ready)?;
    let replicas = applied.replicas().ok_or_else(not_ready)?;
    let gap = CONFIRMATION_GAP * applied.directory.mirrors().len() as u32;
    let due = mirror.mirror_status.lock().next_confirmation;
    if let Some(due) = due.filter(|due| *due > Instant::now()) {
        tokio::time::sleep_until(due).await;
    }
    let asked = Instant::now();
    let confirmed = mirror.uplink.confirm(&replicas).await;
    let pause = if confirmed.is_ok() {
        gap
    } else {
        AFTER_REFUSAL
    };
    mirror.mirror_status.lock().next_confirmation = Some(asked + pause);
    confirmed
}

fn not_ready() -> Refusal {
    Refusal::catching_up(
        "this mirror has not caught up with the ledger; try again, or ask a replica",
    )
}

impl Mirror {
    /// Checks now and then that the mirror is current, which also exposes a parent that withholds
    /// the feed.
    pub(super) async fn keep_checking(&self) {
        let mut backoff = Backoff::up_to(CHECK_EVERY / 2);
        loop {
            self.books.opened().await;
            let verdict = self.check().await;
            self.mirror_status.lock().checked(verdict.as_ref().err());
            if verdict.is_err() {
                backoff.wait().await;
                continue;
            }
            backoff = Backoff::up_to(CHECK_EVERY / 2);
            tokio::select! {
                () = sleep(jittered(CHECK_EVERY)) => {}
                () = self.doubt.notified() => {}
                () = self.books.closed() => {}
            }
        }
    }

    async fn check(&self) -> Result<(), Refusal> {
        loop {
            // Until it knows whom to ask, all that it knows is that there is more to come.
            let unsure = self
                .books
                .applied()
                .filter(|applied| applied.replicas().is_none());
            let point = match &unsure {
                Some(applied) => applied.seqno.next(),
                None => self.confirmation.call().await?,
            };
            let began = Instant::now();
            let reached = timeout(PARENT_TIMEOUT, self.books.reached(point)).await;
            if reached.is_err() && self.follower.end() < point {
                self.forget_introduction();
                self.follower.starved.notify_waiters();
            }
            let applied = reached.ok().flatten().ok_or_else(not_ready)?;
            if unsure.is_none() && began.elapsed() <= CURRENT {
                return self.settle_in(&applied).await;
            }
        }
    }

    fn forget_introduction(&self) {
        if let Some(applied) = self.books.applied() {
            self.learn(&applied.directory, Seqno(u64::MAX));
        }
    }

    /// Once current, a mirror drops whatever it has only on another mirror's word.
    async fn settle_in(&self, applied: &Applied) -> Result<(), Refusal> {
        self.forget_introduction();
        let replicas = applied.replicas().ok_or_else(not_ready)?;
        let issuer = self
            .mirror_status
            .lock()
            .certificate
            .as_ref()
            .map(|(issuer, _)| *issuer);
        if !replicas.iter().any(|replica| Some(replica.key) == issuer) {
            self.introduce(&replicas).await?;
        }
        Ok(())
    }

    /// Returns books that reflect everything acknowledged before the call.
    async fn barrier(&self) -> Result<Applied, Refusal> {
        self.books.applied().ok_or_else(not_ready)?;
        let reached = async {
            let point = self.confirmation.call().await?;
            self.follower.awaited.fetch_max(point.0, Ordering::Relaxed);
            self.books.reached(point).await.ok_or_else(not_ready)
        };
        let reached = timeout(READ_TIMEOUT, reached).await;
        let reached = reached.unwrap_or_else(|_| Err(not_ready()));
        reached.inspect_err(|_| self.doubt.notify_waiters())
    }
}

#[async_trait]
impl Service for Mirror {
    fn status(&self) -> Status {
        let mut status =
            Status::starting(&self.name, Role::Mirror, self.swarm.anchor.fingerprint());
        let applied = self.books.applied();
        if let Some(applied) = &applied {
            (status.epoch, status.commit) = (applied.epoch, applied.seqno);
            status.set_format(applied.format);
        }
        match self.swarm.stock.newest() {
            Some(newest) if newest.is_complete() => {
                (status.snapshot_seqno, status.snapshot_bytes) =
                    (Some(newest.seqno()), newest.bytes());
                status.snapshot_digest = Some(newest.digest());
            }
            Some(fetching) => {
                let (done, total) = (fetching.bytes_held(), fetching.bytes());
                status.progress = Some(Progress {
                    phase: "fetching".into(),
                    done,
                    total,
                    seconds_left: None,
                });
            }
            None => {}
        }
        let served = self.meter.served();
        (status.snapshot_bytes_served, status.bytes_served) = (served.snapshot_bytes, served.bytes);
        let mirror_status = self.mirror_status.lock();
        if mirror_status.current && applied.is_some() {
            status.state = Readiness::Open;
        }
        let since = mirror_status
            .open_since
            .and_then(|since| since.duration_since(UNIX_EPOCH).ok());
        status.open_since = since.map(|since| since.as_secs_f64());
        Status {
            message: mirror_status.message.clone(),
            alarms: mirror_status.alarms.clone(),
            ..status
        }
    }

    fn principal(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        Ok(self
            .books
            .applied()
            .ok_or_else(not_ready)?
            .directory
            .principal(key))
    }

    fn certificate(&self) -> Option<Vec<u8>> {
        let issued = self.mirror_status.lock().certificate.clone();
        issued.map(|(_, certificate)| certificate)
    }

    fn lineage(&self, from: Option<Fingerprint>) -> Result<kedge_trust::Lineage, Refusal> {
        let (anchor, applied) = (&self.swarm.anchor, self.books.applied());
        let applied = applied.filter(|applied| applied.replicas().is_some());
        let (applied, own) = (applied.ok_or_else(not_ready)?, anchor.fingerprint());
        let (from, links) = (from.unwrap_or(own), applied.links());
        match kedge_trust::links_between(&links, from, anchor) {
            Some(links) => Some(applied.directory.lineage().lineage(anchor, links))
                .filter(|lineage| !lineage.lacks_last_succession())
                .ok_or_else(kedge_api::service::no_succession_yet),
            None => Err(kedge_api::service::no_ancestor(from, own)),
        }
    }

    fn policy_version(&self) -> Option<u64> {
        let directory = self.books.applied()?.directory;
        (directory.lineage().policies().last()).map(|last| last.statement.version)
    }

    async fn submit(
        &self,
        _key: Fingerprint,
        _request: Request,
    ) -> Result<Acknowledgement, Refusal> {
        Err(Refusal::new(
            Code::ReadOnly,
            "this node is a mirror; send writes to a replica",
        ))
    }

    async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal> {
        let applied = self.barrier().await?;
        match query {
            Query::State(query) => from_state(&applied, &caller, query).await,
            history @ Query::History(_) => {
                self.uplink
                    .query(&applied.replicas().ok_or_else(not_ready)?, caller, history)
                    .await
            }
        }
    }

    async fn refresh(&self) -> Result<(), Refusal> {
        self.barrier().await.map(drop)
    }

    async fn committed_beyond(&self, seqno: Seqno) {
        self.books.reached(seqno.next()).await;
    }

    fn peer_kind(&self, key: &Fingerprint) -> PeerKind {
        let peer = self
            .fleet
            .borrow()
            .as_ref()
            .and_then(|fleet| fleet.admitted(key));
        peer.map_or(PeerKind::Unknown, |peer| PeerKind::Mirror(peer.name))
    }

    async fn serve_peer(&self, key: Fingerprint, stream: Stream) {
        if let Err(error) = self.host(key, stream).await {
            tracing::debug!("a stream from {key} ended: {error}");
        }
    }
}
