//! Answering callers: linearizable reads, and how the mirror stands.
//!
//! Accounts and channels are read from the mirror's own books. It keeps no history and cannot sign,
//! so it passes reads of history to a replica.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use kedge_api::query::{Answer, Query, from_state};
use kedge_api::service::{Progress, Readiness, Role, Status, no_ancestor, no_succession_yet};
use kedge_books::Principal;
use kedge_protocol::Refusal;
use kedge_trust::{Admission, Anchor, Fingerprint, Lineage, Seqno, links_between};
use tokio::time::{Instant, sleep, timeout};

use super::Mirror;
use super::backoff::{Backoff, jittered};
use super::books::Applied;
use super::known::is_whole;
use super::roots::Point;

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

const ROLLED_BACK: &str = "the service lacks committed transactions that this mirror \
    executed, so its disks were rolled back. The mirror answers no read from those transactions. Have \
    every bank reconcile";

/// One confirmation, for every read that was waiting when it began.
pub(super) async fn confirm(mirror: Option<Arc<Mirror>>) -> Result<Point, Refusal> {
    let mirror = mirror.ok_or_else(not_ready)?;
    let applied = mirror.books.applied().ok_or_else(not_ready)?;
    let replicas = applied.replicas().ok_or_else(not_ready)?;
    let gap = CONFIRMATION_GAP * applied.directory.mirrors().len() as u32;
    let executed = applied.seqno;
    drop(applied);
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
    // A mirror is fed only what has committed, so no commit point is behind what it had.
    confirmed.and_then(|point| match point.seqno < executed {
        true => Err(mirror.has_lost_history()),
        false => Ok(point),
    })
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
                Some(applied) => Point {
                    seqno: applied.seqno.next(),
                    root: None,
                },
                None => self.confirmation.call().await?,
            };
            let began = Instant::now();
            let reached = timeout(PARENT_TIMEOUT, self.books_at(point)).await;
            if reached.is_err() && self.follower.end() < point.seqno {
                self.forget_introduction();
                self.follower.starved.notify_waiters();
                if let Some(applied) = &unsure {
                    self.check_not_ahead(applied).await?;
                }
            }
            let applied = reached.map_err(|_| not_ready())??;
            if unsure.is_none() && began.elapsed() <= CURRENT {
                return self.settle_in(&applied).await;
            }
        }
    }

    /// For books that nothing has followed. Their replicas may be retired, so their word only refuses.
    ///
    /// Every replica is rolled back, and this mirror starts first, from a snapshot that they have lost.
    /// It waits for the next block, and nobody learns that it alone holds those payments.
    async fn check_not_ahead(&self, applied: &Applied) -> Result<(), Refusal> {
        let replicas = Vec::from_iter(applied.directory.replicas().cloned());
        match self.uplink.confirm(&replicas).await {
            Ok(point) if point.seqno < applied.seqno => Err(self.has_lost_history()),
            _ => Ok(()),
        }
    }

    /// The books, once they have reached `point` by the service's own history.
    async fn books_at(&self, point: Point) -> Result<Applied, Refusal> {
        let applied = self.books.reached(point.seqno).await;
        let holds = self.roots.lock().hold(point);
        match applied.zip(holds).ok_or_else(not_ready)? {
            (applied, true) => Ok(applied),
            (_, false) => Err(self.has_lost_history()),
        }
    }

    /// Raises the alarm, and has the books fetched again.
    fn has_lost_history(&self) -> Refusal {
        if !self.home.was_contradicted.swap(true, Ordering::Relaxed) {
            tracing::error!("alarm: {ROLLED_BACK}");
        }
        self.mirror_status.lock().current = false;
        self.contradicted.notify_waiters();
        Refusal::catching_up(ROLLED_BACK)
    }

    fn forget_introduction(&self) {
        if let Some(applied) = self.books.applied() {
            self.learn(&applied, Seqno(u64::MAX));
        }
    }

    /// Once current, a mirror drops whatever it has only on another mirror's word.
    async fn settle_in(&self, applied: &Applied) -> Result<(), Refusal> {
        self.forget_introduction();
        let replicas = applied.replicas().ok_or_else(not_ready)?;
        if self
            .home
            .known
            .borrow()
            .is_after(self.swarm.anchor.fingerprint(), applied.seqno)
        {
            self.note_known(&self.books.applied().ok_or_else(not_ready)?);
        }
        let issuer = self.mirror_status.lock().certified_by;
        let is_certified = replicas.iter().any(|replica| Some(replica.key) == issuer);
        if !(is_certified || self.is_rejoining() && self.get_certified(&replicas).await) {
            self.introduce(&replicas).await?;
        }
        Ok(())
    }

    /// Returns books that reflect everything acknowledged before the call.
    pub(super) async fn barrier(&self) -> Result<Applied, Refusal> {
        self.books.applied().ok_or_else(not_ready)?;
        self.reach(self.confirmation.call()).await
    }

    async fn reach(
        &self,
        point: impl Future<Output = Result<Point, Refusal>>,
    ) -> Result<Applied, Refusal> {
        let reached = async {
            let point = point.await?;
            self.follower
                .awaited
                .fetch_max(point.seqno.0, Ordering::Relaxed);
            self.books_at(point).await
        };
        let reached = timeout(READ_TIMEOUT, reached).await;
        let reached = reached.unwrap_or_else(|_| Err(not_ready()));
        reached.inspect_err(|_| self.doubt.notify_waiters())
    }
}

impl Mirror {
    pub(super) fn status(&self) -> Status {
        let mut status = Status::starting(
            &self.home.setup.name,
            Role::Mirror,
            self.swarm.anchor.fingerprint(),
        );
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
        let served = self.home.meter.served();
        (status.snapshot_bytes_served, status.bytes_served) = (served.snapshot_bytes, served.bytes);
        let mirror_status = self.mirror_status.lock();
        if mirror_status.current && applied.is_some() {
            status.state = Readiness::Open;
        }
        let since = mirror_status
            .open_since
            .and_then(|since| since.duration_since(UNIX_EPOCH).ok());
        status.open_since = since.map(|since| since.as_secs_f64());
        let was_contradicted = self.home.was_contradicted.load(Ordering::Relaxed);
        status.alarms = mirror_status.alarms.clone();
        status
            .alarms
            .extend(was_contradicted.then(|| ROLLED_BACK.into()));
        status.alarms.extend(self.home.old_ledger.clone());
        Status {
            message: mirror_status.message.clone(),
            ..status
        }
    }

    /// Who holds `key`, by the books, or by the note while that is newer.
    pub(super) fn holder(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        let (applied, known) = (self.books.applied(), self.home.known.borrow());
        let identity = self.swarm.anchor.fingerprint();
        match applied.filter(|applied| !known.is_after(identity, applied.seqno)) {
            Some(applied) => Ok(applied.directory.principal(key)),
            None => known.keys.get(key).cloned().map(Some).ok_or_else(not_ready),
        }
    }

    pub(super) fn lineage_from(&self, from: Fingerprint) -> Result<Lineage, Refusal> {
        let anchor = &self.swarm.anchor;
        let noted = self
            .home
            .known
            .borrow()
            .lineage
            .as_ref()
            .and_then(|it| it.since(from));
        // Between two identities the note is already the next one's. After a person's choice it is stale.
        let is_own = |it: &Lineage| {
            Anchor::from_pem(it.certificate.as_bytes()).is_ok_and(|its| its == *anchor)
        };
        let noted = noted.filter(|it| self.stopped.is_cancelled() || is_own(it));
        let lineage = match noted {
            Some(noted) => noted,
            None => {
                let applied = self
                    .books
                    .applied()
                    .filter(Applied::is_own)
                    .ok_or_else(not_ready)?;
                let links = applied.links();
                let links = links_between(&links, from, anchor);
                applied.lineage(
                    anchor,
                    links.ok_or_else(|| no_ancestor(from, anchor.fingerprint()))?,
                )
            }
        };
        Some(lineage).filter(is_whole).ok_or_else(no_succession_yet)
    }

    pub(super) async fn admission(&self, asked: Admission) -> Result<Bytes, Refusal> {
        if asked.mirror != Fingerprint::of_spki(&self.home.setup.spki) {
            return Ok(Bytes::new());
        }
        let replicas = self.books.applied().and_then(|applied| applied.replicas());
        self.uplink
            .admission(&replicas.ok_or_else(not_ready)?, asked.challenge)
            .await
    }

    pub(super) async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal> {
        let applied = self.barrier().await?;
        let Query::State(query) = query else {
            let replicas = applied.replicas().ok_or_else(not_ready)?;
            let answer = self.uplink.query(&replicas, caller, query).await?;
            // The reply carries this mirror's signed checkpoint, which must cover the replica's.
            if let Some(shown) = answer.checkpoint() {
                let (seqno, root) = (shown.seqno, None);
                self.reach(ready(Ok(Point { seqno, root }))).await?;
            }
            return Ok(answer);
        };
        from_state(&applied, &caller, query).await
    }
}
