//! A replica's side of the fleet: it seeds the swarm, roots the relay tree, and vouches for reads.
//!
//! What it spends does not grow with the fleet. Streams are limited by slots, snapshot bytes by a
//! [`Budget`], and pieces wait while consensus needs the machine. None of it needs a leader except
//! confirming a read.

mod budget;
mod calls;
mod feed;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kedge_api::Shares;
use kedge_api::feed::{ReplicaStatus, Served, Snapshot, SnapshotState, Source, Subscriber};
use kedge_books::{Block, Member};
use kedge_peer::Stream;
use kedge_store::Entry;
use kedge_tasks::{in_background, offload};
use kedge_trust::{Fingerprint, Seqno};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::budget::{Budget, cost};
use super::packing::pack;
use super::pieces::{self, Gate, HeldSnapshot, PieceNumber, Stock};
use super::position::GATEWAYS;
use super::relay::{self, Backlog, Relay, fed_block};
use super::slots::{Claim, StreamSlots};
use super::wire::{self, Feed, Meter, Reader, StreamPurpose, Writer};

/// Streams of the live feed from all replicas together.
const FEEDS: usize = 8;
/// Streams of pieces from one replica: the gateways, and a few that starve.
const PIECE_SLOTS: usize = GATEWAYS + 4;
/// Pieces that one replica packs at once, at a low priority.
const PACKERS: usize = 2;
/// Connections for calls to one replica. Three replicas have room for 1,500 mirrors.
const CALL_SLOTS: usize = 512;
/// Reads of one kind that a replica answers for mirrors at once. Their callers share them.
const FORWARDED_READS: usize = 64;
/// A replica stops handing over snapshots when the last mirror is revoked. After this many cuts,
/// those in stock are not worth their memory.
const STALE_AFTER: usize = 16;
/// How soon a stream closes after its mirror is revoked.
const RECHECK: Duration = Duration::from_millis(250);

impl Meter {
    pub(super) fn served(&self) -> Served {
        let snapshot_bytes = self.snapshot_bytes.load(Ordering::Relaxed);
        Served {
            snapshot_bytes,
            bytes: self.bytes.load(Ordering::Relaxed),
        }
    }
}

/// Serves mirrors for one replica under one identity.
pub struct Seeder {
    stock: Stock,
    relay: Relay<Block>,
    /// Cuts since the newest snapshot in stock.
    unpublished: AtomicUsize,
    /// Held while the disk is searched for a snapshot.
    loading: tokio::sync::Mutex<()>,
    budget: Budget,
    packers: Arc<Semaphore>,
    piece_slots: StreamSlots,
    feed_slots: StreamSlots,
    call_slots: StreamSlots,
    forwarded_reads: Shares,
    /// What a bank needs before it can pay is not refused for its statements.
    urgent_reads: Shares,
    meter: Arc<Meter>,
    closed: CancellationToken,
}

/// One mirror's stream to the seeder.
#[derive(Clone)]
struct Visit {
    seeder: Arc<Seeder>,
    source: Arc<dyn Source>,
    mirror: Member,
}

impl Seeder {
    /// For [`kedge_node::host::Setup::subscribe`].
    pub fn start() -> Arc<dyn Subscriber> {
        Self::new()
    }

    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self {
            stock: Stock::default(),
            relay: Relay::default(),
            unpublished: AtomicUsize::new(0),
            loading: tokio::sync::Mutex::new(()),
            budget: Budget::new(Instant::now()),
            packers: Semaphore::new(PACKERS).into(),
            piece_slots: StreamSlots::default(),
            feed_slots: StreamSlots::default(),
            call_slots: StreamSlots::default(),
            forwarded_reads: Shares::new(FORWARDED_READS),
            urgent_reads: Shares::new(FORWARDED_READS),
            meter: Arc::default(),
            closed: CancellationToken::new(),
        })
    }
}

#[async_trait]
impl Subscriber for Seeder {
    fn committed(&self, entry: &Entry) {
        let Some(block) = fed_block(entry) else {
            return;
        };
        if entry.closes() {
            match self.unpublished.fetch_add(1, Ordering::Relaxed) {
                STALE_AFTER => self.stock.clear(),
                _ => self.stock.make_room(),
            }
        }
        let keeps_snapshots = self.stock.oldest().is_some();
        self.relay.send_modify(|relayed| {
            let before = Seqno(block.first.0 - 1);
            relayed
                .backlog
                .get_or_insert_with(|| Backlog::after(before))
                .push(block);
            // With no snapshot to go on from, a sealed segment is better read from the disk.
            if entry.closes() && !keeps_snapshots {
                relayed.trim(Some(before));
            }
        });
    }

    fn published(&self, snapshot: Snapshot) {
        let receipt = snapshot.receipt.to_bytes().into();
        let held_snapshot = Arc::new(match snapshot.state {
            SnapshotState::Past(past) => HeldSnapshot::of_past(receipt, past),
            SnapshotState::Whole(state) => HeldSnapshot::of_state(receipt, *state),
        });
        self.stock.add(held_snapshot.clone());
        self.unpublished.store(0, Ordering::Relaxed);
        self.relay.send_modify(|relayed| {
            relayed.publish(held_snapshot.seqno(), held_snapshot.offer().receipt.clone());
            relayed.trim(self.stock.oldest().min(self.stock.floor()));
        });
    }

    fn served(&self) -> Served {
        self.meter.served()
    }

    fn close(&self) {
        self.closed.cancel();
    }

    async fn serve(self: Arc<Self>, source: Arc<dyn Source>, key: Fingerprint, stream: Stream) {
        let now = source.replica_status();
        let Some(mirror) = now.and_then(|now| super::admitted(&now.directory, &key)) else {
            return;
        };
        let visit = Visit {
            seeder: self.clone(),
            source: source.clone(),
            mirror,
        };
        let revoked = async {
            while visit.while_admitted().is_some() {
                sleep(RECHECK).await;
            }
        };
        tokio::select! {
            ended = visit.serve(stream) => tracing::debug!("a stream from {} ended: {ended:?}", visit.mirror.name),
            () = revoked => {}
            () = self.closed.cancelled() => {}
        }
    }
}

impl Visit {
    /// How the replica stands, if it still lists this mirror. Ask once what is to be sent is at hand.
    ///
    /// A replica restarts, and lets in a mirror that its snapshot lists. It then commits its log in an
    /// instant: the revocation, and all that was paid since.
    fn while_admitted(&self) -> Option<ReplicaStatus> {
        let now = self.source.replica_status()?;
        super::admitted(&now.directory, &self.mirror.key).map(|_| now)
    }

    async fn serve(&self, mut stream: Stream) -> io::Result<()> {
        let opening = wire::opening(&mut stream).await?;
        let replica = self
            .source
            .replica_status()
            .ok_or(io::ErrorKind::NotConnected)?;
        let replicas = replica.directory.replicas().len().max(1);
        let spared = replica.leading && replicas > 1;
        let meter = self.seeder.meter.clone();
        match opening {
            opening if !opening.suits(&replica.signer.key.public().fingerprint()) => Ok(()),
            StreamPurpose::Calls => self.answer_calls(stream).await,
            StreamPurpose::Pieces { insist: false, .. }
            | StreamPurpose::Feed { insist: false, .. }
                if spared =>
            {
                Ok(())
            }
            StreamPurpose::Pieces { .. } => self.seed(wire::split(stream, meter)).await,
            StreamPurpose::Feed { after, insist, .. } => {
                let claim = Claim::at_replica(insist);
                self.feed(wire::split(stream, meter).1, after, claim, replicas)
                    .await
            }
        }
    }

    async fn seed(&self, (reader, writer): (Reader, Writer)) -> io::Result<()> {
        self.stock_up().await;
        let serving = pieces::serve(reader, writer, &self.seeder.stock, self);
        self.seeder
            .piece_slots
            .serve(&self.mirror, PIECE_SLOTS, serving)
            .await
    }

    async fn feed(
        &self,
        mut writer: Writer,
        after: Seqno,
        claim: Claim,
        replicas: usize,
    ) -> io::Result<()> {
        if !self.can_feed(after).await {
            return writer.send(&Feed::Gone).await;
        }
        match self
            .seeder
            .feed_slots
            .take(&self.mirror, claim, (FEEDS / replicas).max(1))
        {
            Ok(slot) => {
                slot.while_held(relay::serve(writer, after, &self.seeder.relay, self))
                    .await
            }
            Err(others) => writer.send(&Feed::Full(others)).await,
        }
    }

    /// A replica that has published nothing since it started serves what its disk holds.
    async fn stock_up(&self) {
        if self.seeder.stock.oldest().is_some() {
            return;
        }
        let Self { seeder, source, .. } = self.clone();
        let terms = source.terms().await;
        let load = async move {
            let _turn = seeder.loading.lock().await;
            if seeder.stock.oldest().is_none()
                && let Some(snapshot) = offload(move || source.load_snapshot(&terms)).await
            {
                seeder.published(snapshot);
            }
        };
        // A task of its own, so that a mirror that gives up waiting does not waste the work.
        let _ = tokio::spawn(load).await;
    }
}

impl Gate for Visit {
    async fn pass(&self, of: Arc<HeldSnapshot>, number: PieceNumber) -> Option<Bytes> {
        let replicas = loop {
            match self.while_admitted() {
                Some(now) if !now.strained => break now.directory.replicas().len(),
                _ => sleep(RECHECK).await,
            }
        };
        let (plain, whole) = (of.size(number)?, of.bytes());
        let balances = match of.in_ledger(number) {
            Some((past, chunk)) => Some(self.source.balances_at(past, chunk).await?),
            None => None,
        };
        let turn = self.seeder.packers.clone().acquire_owned().await;
        let packed = in_background(move || {
            let _until_it_is_packed = turn;
            balances.map(|it| pack(&it)).or_else(|| of.packed(number))
        });
        let packed = packed.await?;
        let (budget, bytes) = (&self.seeder.budget, cost(packed.len() as u64, plain));
        let booking = budget.book(bytes, whole, replicas, Instant::now());
        booking.wait().await;
        Some(packed)
    }
}
