//! Mirrors: read-only nodes that verify all that they take, and never hold the service key.
//!
//! A mirror lives in [`rounds`]: it is introduced to the fleet, fetches a snapshot from the swarm
//! ([`pieces`]), and follows the ledger from there through the relay tree ([`relay`]). Meanwhile it
//! serves both to its peers ([`host`]) and answers reads ([`reads`]). [`MirrorNode`] starts it again
//! under each new identity. The replicas' side is the [`Seeder`].
//!
//! Invariants:
//! - State comes only from pieces under evidence that the anchor signed, and from blocks that the
//!   anchor signed as committed. Other mirrors are believed in nothing else.
//! - A read waits for a commit point that a replica confirmed after the read arrived.
//! - Ledger data goes only to keys that the ledger lists as mirrors.

mod backoff;
mod books;
mod carried;
mod contacts;
mod host;
mod packing;
mod pieces;
mod position;
mod reads;
mod rejoin;
mod relay;
mod rounds;
mod seeder;
mod seen;
mod slots;
#[cfg(test)]
mod tests;
mod uplink;
pub mod wire;

use std::sync::Arc;
use std::time::SystemTime;

use kedge_books::{Directory, Member, Principal};
use kedge_peer::{AddressBook, Network};
use kedge_protocol::Refusal;
use kedge_store::Disk;
use kedge_tasks::Batched;
use kedge_trust::{Anchor, Fingerprint, Seqno};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use rejoin::MirrorNode;
pub use seeder::Seeder;

use self::books::MirrorState;
use self::carried::{Carried, MARGIN_LIFETIME};
use self::contacts::Contacts;
use self::host::Fleet;
use self::pieces::{Cache, Stock, Swarm};
use self::relay::{Follower, Relay};
use self::slots::StreamSlots;
use self::uplink::Uplink;
use self::wire::Meter;

/// What a mirror starts from.
#[derive(Clone)]
pub struct Setup {
    pub name: String,
    /// The DER SubjectPublicKeyInfo of the key that `network` proves.
    pub spki: Vec<u8>,
    pub network: Arc<dyn Network>,
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// Whom to ask for an introduction: replicas, and perhaps some mirrors.
    pub peers: Vec<Member>,
}

/// A running mirror, under one identity.
struct Mirror {
    name: String,
    spki: Vec<u8>,
    key: Fingerprint,
    contacts: Contacts,
    /// `None` until the mirror has been introduced or has a directory of its own.
    fleet: watch::Sender<Option<Fleet>>,
    swarm: Swarm,
    follower: Follower,
    books: MirrorState,
    /// The books from before a recovery, until the first round takes them.
    carried: Mutex<Option<Carried>>,
    carried_at: Option<Instant>,
    uplink: Uplink,
    /// Confirms a commit point, once for all the reads that are waiting.
    confirmation: Batched<Seqno>,
    /// Asks for an early check that the mirror is current.
    doubt: Notify,
    feed_slots: StreamSlots,
    piece_slots: StreamSlots,
    call_slots: StreamSlots,
    meter: Arc<Meter>,
    mirror_status: Mutex<MirrorStatus>,
    stopped: CancellationToken,
}

/// What the mirror says of itself.
#[derive(Default)]
struct MirrorStatus {
    /// With the key of the node that it came from.
    certificate: Option<(Fingerprint, Vec<u8>)>,
    /// Whether it had caught up when it last checked with a replica.
    current: bool,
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
        self.current = refusal.is_none();
        self.message = refusal.map(Refusal::to_string);
        if self.current && self.open_since.is_none() {
            tracing::info!("this mirror is verified and current");
            self.open_since = Some(SystemTime::now());
        }
    }
}

impl Mirror {
    /// Starts the mirror's tasks on the current runtime, and returns at once.
    fn start(setup: Setup, anchor: Anchor, carried: Option<Carried>) -> Arc<Self> {
        let Setup {
            name,
            spki,
            network,
            disk,
            peers,
        } = setup;
        let key = Fingerprint::of_spki(&spki);
        let network: Arc<dyn Network> = AddressBook::new(network, peers.clone());
        let stopped = CancellationToken::new();
        let mirror = Arc::new_cyclic(|mirror: &std::sync::Weak<Self>| {
            let mirror = mirror.clone();
            let (confirmation, confirming) = Batched::new(move || reads::confirm(mirror.upgrade()));
            tokio::spawn(confirming);
            Self {
                name,
                spki,
                key,
                contacts: Contacts::read(disk.clone(), peers),
                fleet: watch::Sender::new(None),
                uplink: Uplink::new(network.clone(), anchor.fingerprint(), &key),
                follower: Follower {
                    network: network.clone(),
                    anchor: anchor.clone(),
                    relay: Relay::default(),
                    starved: Notify::new(),
                    parted: Notify::new(),
                    awaited: 0.into(),
                },
                swarm: Swarm {
                    network,
                    anchor,
                    stock: Stock::default(),
                    cache: Cache::new(disk),
                },
                books: MirrorState::default(),
                carried_at: carried.as_ref().map(|_| Instant::now()),
                carried: Mutex::new(carried),
                confirmation,
                doubt: Notify::new(),
                feed_slots: StreamSlots::default(),
                piece_slots: StreamSlots::default(),
                call_slots: StreamSlots::default(),
                meter: Arc::default(),
                mirror_status: Mutex::default(),
                stopped: stopped.clone(),
            }
        });
        tokio::spawn(stopped.run_until_cancelled_owned(mirror.clone().live()));
        mirror
    }

    /// Whether it has just come through a recovery with its books.
    fn is_rejoining(&self) -> bool {
        self.carried_at
            .is_some_and(|at| at.elapsed() < MARGIN_LIFETIME)
    }

    fn stop(&self) {
        self.stopped.cancel();
    }
}

/// The mirror that holds `key`, if `directory` lists one.
fn admitted(directory: &Directory, key: &Fingerprint) -> Option<Member> {
    match directory.principal(key)? {
        Principal::Mirror(name) => directory.mirror(&name).cloned(),
        _ => None,
    }
}
