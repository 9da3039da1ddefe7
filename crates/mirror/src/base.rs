//! Keeps a *base* on the disk: a snapshot, with its manifest, from which the log leads on unbroken.
//!
//! Without this: a mirror starts from a snapshot that the archive has not reached, or outgrows its
//! log; every replica is lost; and the recovery drops all that the mirror executed, since its log
//! joins nothing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_store::Manifest;
use kedge_trust::{Evidence, Hash, Seqno};
use tokio::time::{Instant, timeout};

use super::Mirror;
use super::backoff::Backoff;
use super::log::Footing;
use super::pieces::{HeldSnapshot, proven_evidence};

/// How often the disk is brought up to the newest snapshot.
const SAVE_EVERY: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const LONGEST_RETRY: Duration = Duration::from_secs(5);
/// A new base may have to wait for the replicas' next snapshot.
const ALARM_AFTER: Duration = Duration::from_secs(15);

/// What has been saved under this identity since the mirror started.
#[derive(Default)]
struct Saved {
    /// The newest snapshot's digest, and when it was saved.
    last: Option<(Hash, Instant)>,
    base: Option<Seqno>,
    /// Whether the disk keeps a later snapshot than the books have, until they are current.
    has_later: bool,
    failure: Option<String>,
}

impl Saved {
    /// Whether a recovery could use all of the log's unbroken end.
    fn bears(&self, log: &Footing) -> bool {
        log.joins_archive || self.base.is_some_and(|cut| log.since <= cut.next())
    }

    /// Whether the snapshot at `cut` should become the base at once.
    fn is_urgent(&self, cut: Seqno, log: Option<Footing>) -> bool {
        // A base beyond the newest snapshot is of a history that the mirror has left.
        let Some(base) = self.base.filter(|base| *base <= cut) else {
            return true;
        };
        let wants_newer =
            |log: Footing| log.is_long || !self.bears(&log) && log.since <= cut.next();
        base < cut && log.is_some_and(wants_newer)
    }

    fn is_stale(&self, newest: Hash) -> bool {
        (self.last).is_none_or(|(digest, at)| digest != newest && at.elapsed() >= SAVE_EVERY)
    }
}

impl Mirror {
    pub(super) async fn keep_saving(&self) {
        let (mut saved, mut borne_at) = (Saved::default(), Instant::now());
        let mut backoff = Backoff::up_to(LONGEST_RETRY);
        loop {
            // The next round's log will begin at another snapshot.
            if self.books.applied().is_none() {
                saved.base = None;
            }
            self.books.opened().await;
            let newest = self.swarm.stock.newest().filter(|it| it.is_complete());
            let is_done = match newest {
                Some(newest) => self.save_if_due(newest, &mut saved).await,
                None => true,
            };
            let adrift = self
                .home
                .log
                .footing()
                .filter(|log| !saved.has_later && !saved.bears(log));
            if adrift.is_none() {
                borne_at = Instant::now();
            }
            let adrift = adrift.filter(|_| borne_at.elapsed() >= ALARM_AFTER);
            self.mirror_status.lock().baseless = adrift.map(|log| alarm(&log, &saved));
            if is_done {
                backoff = Backoff::up_to(LONGEST_RETRY);
                let _ = timeout(LOOK_EVERY, self.books.closed()).await;
            } else {
                backoff.wait().await;
            }
        }
    }

    /// Returns false if it should be tried again.
    async fn save_if_due(&self, newest: Arc<HeldSnapshot>, saved: &mut Saved) -> bool {
        let (cut, digest) = (newest.seqno(), newest.digest());
        let is_stale = saved.is_stale(digest);
        if !is_stale && !saved.is_urgent(cut, self.home.log.footing()) {
            return true;
        }
        // The service is lost, and this mirror restarts beside a survivor that is far behind. That
        // one's snapshot would take the place of the only base under the last payments.
        let is_current = self.mirror_status.lock().current;
        saved.has_later = !is_current && self.swarm.cache.may_have_later_than(cut).await;
        if saved.has_later {
            return true;
        }
        let Ok(evidence) = proven_evidence(&newest.offer().receipt, &self.swarm.anchor) else {
            return true;
        };
        let manifest = self.manifest(&evidence).await;
        saved.failure = manifest.as_ref().err().cloned();
        // Without its manifest it still spares a restart the fetch.
        if manifest.is_ok() || is_stale {
            let saving = (self.swarm.cache).save(newest, manifest.unwrap_or_default());
            match saving.await {
                Ok(base) => {
                    (saved.last, saved.base) = (Some((digest, Instant::now())), base);
                    self.home.log.rest_on(base);
                }
                Err(error) => saved.failure = Some(format!("it cannot be written: {error}")),
            }
        }
        saved.failure.is_none()
    }

    /// A replica cannot go on sealing from a state alone. Format 1 has no manifests.
    async fn manifest(&self, evidence: &Evidence) -> Result<Option<Bytes>, String> {
        if evidence.manifest.is_none() {
            return Ok(None);
        }
        if let Some(kept) = self.swarm.cache.manifest(*evidence).await {
            return Ok(Some(kept));
        }
        let replicas = self.position().map(|it| it.replicas.clone());
        let replicas = replicas.unwrap_or_default();
        let given = self.uplink.manifest(&replicas, evidence).await.ok();
        let manifest = given.and_then(|bytes| Manifest::decode(bytes).ok());
        match manifest.filter(|manifest| manifest.is_in(evidence)) {
            Some(manifest) => Ok(Some(manifest.bytes().clone())),
            None => Err("no replica gives its manifest, as none up to release 0.3.0 can".into()),
        }
    }
}

fn alarm(log: &Footing, saved: &Saved) -> String {
    format!(
        "this mirror's log begins at seqno {}, and a recovery could use it only with a backup that \
         reaches so far. It needs a snapshot, and {}",
        log.since,
        (saved.failure.as_deref()).unwrap_or("the replicas have yet to publish one")
    )
}
