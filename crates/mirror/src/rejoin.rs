//! Rejoining after a disaster recovery, without a restart.
//!
//! A [`Mirror`] lives under one identity. When it finds that the replicas have signed a successor,
//! or the operator puts another in its anchor file, it is stopped and a new one started on the same
//! disk. Stopping closes its children's feeds, so the news goes down the tree at once.

use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use async_trait::async_trait;
use futures::future::{Either, select};
use kedge_api::query::{Answer, Query};
use kedge_api::service::{Acknowledgement, PeerKind, Service, Status};
use kedge_books::{Principal, Request};
use kedge_follow::{Search, Successor, members, unless_inquiry};
use kedge_peer::Stream;
use kedge_protocol::AnchorFile;
use kedge_protocol::Refusal;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Fingerprint, Seqno};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::backoff::jittered;
use super::seen::Seen;
use super::{Mirror, Setup};

const READ_FILE_EVERY: Duration = Duration::from_millis(500);
/// During an outage, 500 mirrors then cost each of seven replicas 70 handshakes a second.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const NOTE_EVERY: Duration = Duration::from_secs(5);

/// A node's mirror, under the newest identity that it has followed to or been given.
pub struct MirrorNode {
    this: Weak<Self>,
    mirror: ArcSwap<Mirror>,
    /// Why it has not followed a recovery that it has heard of.
    not_following: Mutex<Option<String>>,
    stopped: CancellationToken,
}

/// The anchor file, which may be behind if it cannot be written.
struct Watched {
    file: Arc<dyn AnchorFile>,
    holds: Fingerprint,
}

impl MirrorNode {
    /// Starts on the current runtime, and returns at once.
    pub fn start(setup: Setup, file: Arc<dyn AnchorFile>) -> Result<Arc<Self>, Refusal> {
        let anchor = file.read()?;
        let holds = anchor.fingerprint();
        let node = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            mirror: ArcSwap::new(Mirror::start(setup.clone(), anchor, None)),
            not_following: Mutex::default(),
            stopped: CancellationToken::new(),
        });
        let running = node.clone();
        tokio::spawn(async move {
            let rejoining = running.keep_rejoining(setup, Watched { file, holds });
            running.stopped.run_until_cancelled(rejoining).await;
            running.mirror.load().stop();
        });
        Ok(node)
    }

    /// Ends the mirror's tasks and streams. Its disk needs no clean stop.
    pub fn stop(&self) {
        self.stopped.cancel();
    }

    async fn keep_rejoining(&self, mut setup: Setup, mut file: Watched) {
        let mut seen = Seen::read(&*setup.disk, file.holds);
        loop {
            let mirror = self.mirror.load_full();
            let (anchor, carried) = tokio::select! {
                anchor = file.replaced(&mirror.swarm.anchor) => {
                    mirror.stop();
                    seen = Seen::default();
                    (anchor, None)
                }
                () = keep_noting(&mirror, &setup, &seen) => unreachable!("it has no end"),
                successor = self.successor(&mirror, &setup, &seen) => {
                    let (followed, carried) = (&successor.followed, mirror.hand_on(&successor).await);
                    let replicas = members(followed.roster());
                    // Dead addresses would delay the introduction. They are tried again after a restart.
                    setup.peers.clone_from(&replicas);
                    mirror.contacts.note_replicas(replicas).await;
                    file.store(followed.anchor()).await;
                    seen = Seen { roster: Some(followed.roster().clone()), checkpoint: successor.seen };
                    (followed.anchor().clone(), carried)
                }
            };
            tracing::info!("rejoining under identity {}", anchor.fingerprint());
            *self.not_following.lock() = None;
            self.mirror
                .store(Mirror::start(setup.clone(), anchor, carried));
        }
    }

    /// Looks for a successor whenever the mirror loses its parent, and while it is not current.
    async fn successor(&self, mirror: &Mirror, setup: &Setup, noted: &Seen) -> Successor {
        let search = || {
            Search::new(
                setup.network.clone(),
                mirror.swarm.anchor.clone(),
                &mirror.key,
            )
        };
        let (among_replicas, among_mirrors) = (search(), search());
        let seen = || std::future::ready(noted.or_later(mirror).checkpoint);
        // A fleet that starts or rejoins has handshakes enough to make.
        let mut has_parted = timeout(jittered(LOOK_EVERY), mirror.follower.parted.notified())
            .await
            .is_ok();
        loop {
            if has_parted {
                mirror.doubt.notify_waiters();
            }
            if has_parted || !mirror.mirror_status.lock().current {
                let (mirrors, others) = mirror.contacts.mirrors_and_others();
                let pinned = noted.or_later(mirror).roster;
                let first = std::pin::pin!(among_replicas.look(&others, pinned.as_ref(), seen));
                let second = std::pin::pin!(among_mirrors.look(&mirrors, pinned.as_ref(), seen));
                let found = match select(first, second).await {
                    Either::Left((None, other)) => other.await,
                    Either::Right((None, other)) => other.await,
                    Either::Left((found, _)) | Either::Right((found, _)) => found,
                };
                // The feed may have brought more while the proof was on its way.
                if let Some(found) =
                    found.filter(|found| found.seen == noted.or_later(mirror).checkpoint)
                {
                    return found;
                }
                *self.not_following.lock() = among_replicas.halt().or(among_mirrors.halt());
            }
            has_parted = timeout(jittered(LOOK_EVERY), mirror.follower.parted.notified())
                .await
                .is_ok();
        }
    }
}

async fn keep_noting(mirror: &Mirror, setup: &Setup, since: &Seen) {
    let mut noted = Seen::default();
    loop {
        let now = since.or_later(mirror);
        if now != noted && now.checkpoint >= noted.checkpoint {
            noted = now.clone();
            now.write(setup.disk.clone(), mirror.swarm.anchor.fingerprint())
                .await;
        }
        sleep(NOTE_EVERY).await;
    }
}

impl Watched {
    /// Returns when somebody has put an identity other than `held` in the file.
    async fn replaced(&mut self, held: &Anchor) -> Anchor {
        loop {
            sleep(READ_FILE_EVERY).await;
            // A file that is being replaced may be unreadable for a moment.
            if let Ok(anchor) = self.file.read()
                && std::mem::replace(&mut self.holds, anchor.fingerprint()) != self.holds
                && anchor != *held
            {
                return anchor;
            }
        }
    }

    async fn store(&mut self, anchor: &Anchor) {
        let (file, holds, successor) = (self.file.clone(), self.holds, anchor.clone());
        match offload(move || file.replace(&[holds], &successor)).await {
            Ok(()) => self.holds = anchor.fingerprint(),
            Err(why) => tracing::warn!("{why}; this mirror follows only until it is restarted"),
        }
    }
}

#[async_trait]
impl Service for MirrorNode {
    fn status(&self) -> Status {
        let status = self.mirror.load().status();
        let not_following = self.not_following.lock().clone();
        Status {
            message: not_following
                .filter(|_| !status.serves())
                .or(status.message.clone()),
            ..status
        }
    }

    fn principal(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        self.mirror.load().principal(key)
    }

    fn certificate(&self) -> Option<Vec<u8>> {
        self.mirror.load().certificate()
    }

    fn lineage(&self, from: Option<Fingerprint>) -> Result<kedge_trust::Lineage, Refusal> {
        self.mirror.load().lineage(from)
    }

    fn policy_version(&self) -> Option<u64> {
        self.mirror.load().policy_version()
    }

    async fn submit(&self, key: Fingerprint, request: Request) -> Result<Acknowledgement, Refusal> {
        self.mirror.load_full().submit(key, request).await
    }

    async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal> {
        self.mirror.load_full().query(caller, query).await
    }

    async fn refresh(&self) -> Result<(), Refusal> {
        self.mirror.load_full().refresh().await
    }

    async fn committed_beyond(&self, seqno: Seqno) {
        self.mirror.load_full().committed_beyond(seqno).await;
    }

    fn peer_kind(&self, key: &Fingerprint) -> PeerKind {
        self.mirror.load().peer_kind(key)
    }

    async fn serve_peer(&self, key: Fingerprint, stream: Stream) {
        if let Some(node) = self.this.upgrade()
            && let Some(stream) = unless_inquiry(node, key, stream).await
        {
            self.mirror.load_full().serve_peer(key, stream).await;
        }
    }
}
