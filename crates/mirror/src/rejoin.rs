//! Rejoining after a disaster recovery, without a restart.
//!
//! A [`Mirror`] lives under one identity. When the operator puts another in the node's anchor
//! file, it is stopped and a new one started on the same disk, so nothing in memory carries over.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use async_trait::async_trait;
use kedge_books::{Principal, Request};
use kedge_node::Refusal;
use kedge_node::api::query::{Answer, Query};
use kedge_node::peer::Stream;
use kedge_node::recovery::AnchorFile;
use kedge_node::service::{Acknowledgement, PeerStanding, Service, Status};
use kedge_trust::Fingerprint;
use kedge_trust::Seqno;
use tokio_util::sync::CancellationToken;

use super::{Mirror, Setup};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A node's mirror, under whichever identity its anchor file holds.
pub struct MirrorNode {
    mirror: ArcSwap<Mirror>,
    stopped: CancellationToken,
}

impl MirrorNode {
    /// Starts on the current runtime, and returns at once.
    pub fn start(setup: Setup, anchor: Arc<dyn AnchorFile>) -> Result<Arc<Self>, Refusal> {
        let mirror = ArcSwap::new(Mirror::start(setup.clone(), anchor.read()?));
        let node = Arc::new(Self {
            mirror,
            stopped: CancellationToken::new(),
        });
        tokio::spawn(node.clone().follow_file(setup, anchor));
        Ok(node)
    }

    /// Ends the mirror's tasks and streams. Its disk needs no clean stop.
    pub fn stop(&self) {
        self.stopped.cancel();
    }

    async fn follow_file(self: Arc<Self>, setup: Setup, file: Arc<dyn AnchorFile>) {
        while self
            .stopped
            .run_until_cancelled(tokio::time::sleep(LOOK_EVERY))
            .await
            .is_some()
        {
            let current = self.mirror.load_full();
            // A file that is being replaced may be unreadable for a moment.
            if let Ok(anchor) = file.read()
                && anchor.key() != current.swarm.anchor.key()
            {
                tracing::info!("rejoining under identity {}", anchor.fingerprint());
                current.stop();
                self.mirror.store(Mirror::start(setup.clone(), anchor));
            }
        }
        self.mirror.load().stop();
    }
}

#[async_trait]
impl Service for MirrorNode {
    fn status(&self) -> Status {
        self.mirror.load().status()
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

    fn peer_standing(&self, key: &Fingerprint) -> PeerStanding {
        self.mirror.load().peer_standing(key)
    }

    async fn serve_peer(&self, key: Fingerprint, stream: Stream) {
        self.mirror.load_full().serve_peer(key, stream).await;
    }
}
