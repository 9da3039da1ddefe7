//! Mirrors: read-only nodes that verify all that they take, and never hold the service key.
//!
//! A mirror lives in [`rounds`]: it is introduced to the fleet, fetches a snapshot from the swarm
//! ([`pieces`]), and follows the ledger from there through the relay tree ([`relay`]). Meanwhile it
//! serves both to its peers ([`host`]) and answers reads ([`reads`]). [`MirrorNode`] starts it again
//! under each new identity, in the same [`home`], which keeps its books. Its disk is only a cache. A last
//! resort asks it what it has seen ([`witness`]). The replicas' side is the [`Seeder`].
//!
//! Invariants:
//! - State comes only from pieces under evidence that the anchor signed, and from blocks that the
//!   anchor signed as committed. The feed must bear that evidence out ([`backing`]). Other mirrors are believed in nothing else.
//! - A read waits for a commit point that a replica confirmed after the read arrived.
//! - Ledger data goes only to keys that the ledger lists as mirrors.

mod anchor_file;
mod backing;
mod backoff;
mod books;
mod chance;
mod contacts;
mod home;
mod host;
mod known;
mod lookout;
mod node;
mod packing;
mod pieces;
mod position;
mod reads;
mod rejoin;
mod relay;
mod roots;
mod rounds;
mod seeder;
mod seen;
mod slots;
#[cfg(test)]
mod tests;
mod uplink;
pub mod wire;
mod witness;

use std::sync::{Arc, Weak};
use std::time::SystemTime;

use bytes::Bytes;
use kedge_books::{Directory, Member, Principal};
use kedge_peer::{AddressBook, Network};
use kedge_protocol::Refusal;
use kedge_store::Disk;
use kedge_tasks::{Batched, watch};
use kedge_trust::{Anchor, Checkpoint, Fingerprint};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use chance::seed_thread;
pub use node::MirrorNode;
pub use seeder::Seeder;

use self::books::MirrorState;
use self::home::Home;
use self::host::Fleet;
use self::pieces::{Cache, Stock, Swarm};
use self::relay::{Follower, Relay};
use self::roots::{Point, Roots};
use self::rounds::Rejoining;
use self::slots::StreamSlots;
use self::uplink::Uplink;

/// What a mirror starts from.
#[derive(Clone)]
pub struct Setup {
    pub name: String,
    /// The DER SubjectPublicKeyInfo of the key that `network` proves.
    pub spki: Vec<u8>,
    pub network: Arc<dyn Network>,
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// The folder of its key, which outlasts an emptied data directory.
    pub key_folder: Arc<dyn Disk>,
    /// Whom to ask for an introduction: replicas, and perhaps some mirrors.
    pub peers: Vec<Member>,
    /// The key that root has put in the operators' place, and the one identity that it may recover.
    pub named_by_root: Option<(Fingerprint, Fingerprint)>,
}

/// A running mirror, under one identity.
struct Mirror {
    home: Arc<Home>,
    key: Fingerprint,
    /// `None` until the mirror has been introduced or has a directory of its own.
    fleet: watch::Sender<Option<Fleet>>,
    swarm: Swarm,
    follower: Follower,
    books: MirrorState,
    /// Ends the round, since the service's history lacks what the books hold.
    contradicted: Notify,
    /// Set if the mirror came to this identity by following a recovery.
    rejoining: Option<Rejoining>,
    uplink: Uplink,
    /// Confirms a commit point, once for all the reads that are waiting.
    confirmation: Batched<Point>,
    roots: Mutex<Roots>,
    /// Asks for an early check that the mirror is current.
    doubt: Notify,
    feed_slots: StreamSlots,
    piece_slots: StreamSlots,
    call_slots: StreamSlots,
    mirror_status: Mutex<MirrorStatus>,
    stopped: CancellationToken,
}

/// What the mirror says of itself.
#[derive(Default)]
struct MirrorStatus {
    /// One that the anchor issued.
    certificate: Option<Vec<u8>>,
    /// The key of the node that last gave it one.
    certified_by: Option<Fingerprint>,
    /// The end of the newest run that it has begun to execute, under the service's signature.
    checkpoint: Option<(Checkpoint, Bytes)>,
    /// Whether it had caught up when it last checked with a replica.
    current: bool,
    /// Whether anything has failed since it was last current, or since it started.
    has_trouble: bool,
    /// When it first became current.
    open_since: Option<SystemTime>,
    /// Why it is not current.
    message: Option<String>,
    alarms: Vec<String>,
    /// When it may next ask for a commit point.
    next_confirmation: Option<Instant>,
}

impl MirrorStatus {
    /// Records a check that the mirror is current.
    fn checked(&mut self, refusal: Option<&Refusal>) {
        (self.current, self.has_trouble) = (refusal.is_none(), refusal.is_some());
        let message = refusal.map(Refusal::to_string);
        if let Some(message) = message.as_ref().filter(|_| message != self.message) {
            tracing::info!("this mirror is not current: {message}");
        }
        self.message = message;
        if self.current && self.open_since.is_none() {
            tracing::info!("this mirror is verified and current");
            self.open_since = Some(SystemTime::now());
        }
    }
}

impl Mirror {
    /// Starts the mirror's tasks on the current runtime, and returns at once.
    fn start(home: Arc<Home>, anchor: Anchor, rejoining: Option<Rejoining>) -> Arc<Self> {
        let Setup {
            spki,
            network,
            disk,
            peers,
            ..
        } = home.setup.clone();
        let key = Fingerprint::of_spki(&spki);
        let network: Arc<dyn Network> = AddressBook::new(network, peers);
        let noted = home.known.borrow().certificate.clone();
        let mirror_status = Mutex::new(MirrorStatus {
            certificate: noted.filter(|noted| is_own_certificate(noted, &anchor, &key)),
            ..MirrorStatus::default()
        });
        let stopped = CancellationToken::new();
        let mirror = Arc::new_cyclic(|mirror: &Weak<Self>| {
            let mirror = mirror.clone();
            let (confirmation, confirming) = Batched::new(move || reads::confirm(mirror.upgrade()));
            tokio::spawn(confirming);
            Self {
                key,
                fleet: watch::Sender::new(None),
                uplink: Uplink::new(network.clone(), anchor.fingerprint(), &key),
                follower: Follower {
                    network: network.clone(),
                    anchor: anchor.clone(),
                    relay: Relay::default(),
                    starved: Notify::new(),
                    parted: home.news.clone(),
                    hurries_until: rejoining.as_ref().map(Rejoining::until),
                    awaited: 0.into(),
                    parent: Mutex::default(),
                    receipts: Mutex::default(),
                },
                swarm: Swarm {
                    network,
                    anchor,
                    stock: Stock::default(),
                    shunned: Default::default(),
                    cache: Cache::new(disk, home.old_ledger.is_none()),
                },
                books: MirrorState::default(),
                contradicted: Notify::new(),
                rejoining,
                home,
                confirmation,
                roots: Mutex::default(),
                doubt: Notify::new(),
                feed_slots: StreamSlots::default(),
                piece_slots: StreamSlots::default(),
                call_slots: StreamSlots::default(),
                mirror_status,
                stopped: stopped.clone(),
            }
        });
        tokio::spawn(stopped.run_until_cancelled_owned(mirror.clone().live()));
        mirror
    }

    /// Whether it has just come through a recovery.
    fn is_rejoining(&self) -> bool {
        (self.rejoining.as_ref()).is_some_and(|it| Instant::now() < it.until())
    }

    /// Takes a certificate from the node with the key `from`, which need not be trusted.
    fn certify(&self, from: Fingerprint, certificate: Vec<u8>) {
        if is_own_certificate(&certificate, &self.swarm.anchor, &self.key) {
            let certificate = Some(certificate);
            self.home.known.send_if_modified(|known| {
                std::mem::replace(&mut known.certificate, certificate.clone()) != certificate
            });
            let mut status = self.mirror_status.lock();
            (status.certificate, status.certified_by) = (certificate, Some(from));
        }
    }

    fn stop(&self) {
        self.stopped.cancel();
        self.books.close();
        // The next identity's first cut then reuses this memory, whoever still holds the mirror.
        self.swarm.stock.clear();
        (self.follower.relay).send_modify(|relayed| relayed.backlog = None);
    }
}

/// The mirror that holds `key`, if `directory` lists one.
fn admitted(directory: &Directory, key: &Fingerprint) -> Option<Member> {
    match directory.principal(key)? {
        Principal::Mirror(name) => directory.mirror(&name).cloned(),
        _ => None,
    }
}

/// A mirror that showed a retired identity's certificate would answer callers who missed a loss.
fn is_own_certificate(certificate: &[u8], anchor: &Anchor, key: &Fingerprint) -> bool {
    anchor.has_issued(certificate)
        && kedge_trust::certificate_fingerprint(certificate).is_ok_and(|its| its == *key)
}
