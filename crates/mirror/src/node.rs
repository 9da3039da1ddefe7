//! A mirror's process as its listener sees it, whichever identity it is under.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use kedge_api::query::{Answer, Query};
use kedge_api::service::{Acknowledgement, PeerKind, Service, Status, Submission};
use kedge_books::Principal;
use kedge_node_follow::{Search, unless_announcement, unless_inquiry};
use kedge_peer::Stream;
use kedge_protocol::{AnchorFile, Refusal};
use kedge_tasks::watch;
use kedge_trust::{Admission, Checkpoint, Code, Fingerprint, Lineage, Seqno};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::anchor_file::Watched;
use super::home::Home;
use super::host::EARLY;
use super::{Mirror, Setup, wire};

/// A node's mirror, under the newest identity that it has followed to or been given.
pub struct MirrorNode {
    this: std::sync::Weak<Self>,
    pub(super) home: Arc<Home>,
    pub(super) mirror: watch::Sender<Arc<Mirror>>,
    /// For the successor of that identity.
    pub(super) search: Mutex<Option<Arc<Search>>>,
}

impl MirrorNode {
    /// Starts on the current runtime, and returns at once.
    pub fn start(setup: Setup, file: Arc<dyn AnchorFile>) -> Result<Arc<Self>, Refusal> {
        let (anchor, home) = (file.read()?, Home::new(setup));
        let holds = anchor.fingerprint();
        let node = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            mirror: watch::Sender::new(Mirror::start(home.clone(), anchor, None)),
            home,
            search: Mutex::default(),
        });
        let running = node.clone();
        tokio::spawn(async move {
            let rejoining = running.keep_rejoining(Watched { file, holds });
            let living = async { tokio::join!(rejoining, running.home.keep_noting()) };
            running.home.stopping.run_until_cancelled(living).await;
        });
        Ok(node)
    }

    /// Ends the mirror's tasks and streams. Its disk needs no clean stop.
    pub fn stop(&self) {
        self.home.stopping.cancel();
        self.mirror().stop();
    }

    pub(super) fn mirror(&self) -> Arc<Mirror> {
        self.mirror.borrow().clone()
    }

    /// Takes a replica's word of where the service is, if that is what `stream` brings.
    async fn unless_announcement(&self, stream: Stream) -> Option<Stream> {
        let mirror = self.mirror();
        let is_astray = mirror.mirror_status.lock().has_trouble;
        let hear = |replicas: Vec<_>| {
            self.home.contacts.hear_of(replicas.clone());
            self.home.news.send_replace(replicas);
        };
        unless_announcement(stream, (&mirror.swarm.anchor, is_astray), hear).await
    }

    async fn serve(&self, key: Fingerprint, mut stream: Stream) -> io::Result<()> {
        let mut mirror = self.mirror();
        if mirror.is_trusted(&key) && !matches!(mirror.holder(&key), Ok(Some(Principal::Mirror(_))))
        {
            return mirror.serve_recovery(key, stream).await;
        }
        let opening = match wire::opening(&mut stream).await {
            Ok(opening) => opening,
            // It is no mirror that calls, so it may be an operator.
            Err(error) => {
                if !self.has_directory() {
                    mirror.say_blank(stream).await;
                }
                return Err(error);
            }
        };
        // A peer that asks under an identity unknown here may have followed a recovery first.
        if let Some(identity) = opening.identity()
            && identity != mirror.swarm.anchor.fingerprint()
            && mirror.lineage_from(identity).is_err()
        {
            self.home.news.send_replace(vec![mirror.admit(&key).await?]);
            let mut mirrors = self.mirror.subscribe();
            let is_same = |mirror: &Arc<Mirror>| mirror.swarm.anchor.fingerprint() == identity;
            timeout(EARLY, mirrors.wait_for(is_same)).await?.ok();
            mirror = self.mirror();
        }
        mirror.host(key, opening, stream).await
    }
}

#[async_trait]
impl Service for MirrorNode {
    fn status(&self) -> Status {
        let (mut status, search) = (self.mirror().status(), self.search.lock().clone());
        if let Some(search) = search {
            status.alarms.extend(search.alarm());
            let halt = search.halt().filter(|_| !status.serves());
            status.message = halt.or(status.message);
        }
        status
    }

    fn principal(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        self.mirror().holder(key)
    }

    fn has_directory(&self) -> bool {
        self.mirror().books.applied().is_some() || !self.home.known.borrow().keys.is_empty()
    }

    fn certificate(&self) -> Option<Vec<u8>> {
        self.mirror().mirror_status.lock().certificate.clone()
    }

    fn lineage(&self, from: Option<Fingerprint>) -> Result<Lineage, Refusal> {
        let mirror = self.mirror();
        mirror.lineage_from(from.unwrap_or(mirror.swarm.anchor.fingerprint()))
    }

    fn policy_version(&self) -> Option<u64> {
        let directory = self.mirror().books.applied()?.directory;
        (directory.lineage().policies().last()).map(|last| last.statement.version)
    }

    fn keepers_version(&self) -> Option<u64> {
        let directory = self.mirror().books.applied()?.directory;
        let identity = directory.lineage().last_roster()?.identity;
        Some(directory.keeper_list(&identity)?.version)
    }

    async fn submit_as(&self, _: Submission) -> Result<Acknowledgement, Refusal> {
        let message = "this node is a mirror; send writes to a replica";
        Err(Refusal::new(Code::ReadOnly, message))
    }

    async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal> {
        self.mirror().query(caller, query).await
    }

    async fn refresh(&self) -> Result<(), Refusal> {
        self.mirror().barrier().await.map(drop)
    }

    async fn committed_beyond(&self, seqno: Seqno) {
        self.mirror().books.reached(seqno.next()).await;
    }

    fn note_claim(&self, bank: &str, claimed: Checkpoint) {
        self.mirror().take_claim(bank, claimed);
    }

    fn signed_checkpoint(&self) -> Option<(Checkpoint, Bytes)> {
        self.mirror().mirror_status.lock().checkpoint.clone()
    }

    async fn admission(&self, asked: Admission) -> Result<Bytes, Refusal> {
        self.mirror().admission(asked).await
    }

    fn peer_kind(&self, key: &Fingerprint) -> PeerKind {
        let mirror = self.mirror();
        let peer = mirror
            .fleet
            .borrow()
            .as_ref()
            .and_then(|fleet| fleet.admitted(key));
        match peer {
            Some(peer) => PeerKind::Mirror(peer.name),
            None if mirror.is_trusted(key) => PeerKind::Trusted,
            None => PeerKind::Unknown,
        }
    }

    async fn serve_peer(&self, key: Fingerprint, stream: Stream) {
        if let Some(node) = self.this.upgrade()
            && let Some(stream) = unless_inquiry(node, key, stream).await
            && let Some(stream) = self.unless_announcement(stream).await
            && let Err(error) = self.serve(key, stream).await
        {
            tracing::debug!("a stream from {key} ended: {error}");
        }
    }
}
