//! Fetching one snapshot: finding sources, choosing the snapshot, and driving the picker.
//!
//! The fleet agrees on a snapshot without a coordinator. Gateways take the offer of the first
//! replica, in name order, that makes one. Every other mirror takes the first offer of a
//! neighbour, and a neighbour offers what it is fetching. A mirror never changes its choice while
//! a source still holds that snapshot, however many newer ones appear.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Member, Piece};
use kedge_peer::Network;
use kedge_tasks::watch;
use kedge_trust::{Anchor, Seqno};
use rand::Rng;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::held_snapshot::Checked;
use super::link::{Event, Fetcher};
use super::picker::{Picker, Share, SourceId};
use super::{Cache, HeldSnapshot, PieceNumber, Stock, Verified};
use crate::backing::Shunned;
use crate::backoff::Backoff;
use crate::chance;
use crate::position::{ACTIVE_NEIGHBOURS, GATEWAYS, Position};
use crate::wire::{Offer, is_lie};

const TICK: Duration = Duration::from_millis(100);
/// With nothing arriving for this long, a mirror turns to every neighbour that it has.
const HUNGRY: Duration = Duration::from_secs(2);
/// How long a later replica's offer waits for an earlier replica to make one. It waits longer the
/// longer most replicas took to answer, since gateways that choose differently split the fleet.
const EARLIER_REPLICA: Duration = Duration::from_millis(1500);
const EARLIER_REPLICA_AT_MOST: Duration = Duration::from_secs(10);
/// With nothing arriving and nothing asked for this long, nobody has the snapshot any more.
const HOPELESS: Duration = Duration::from_secs(15);
/// The same, while sources owe pieces and merely keep their streams alive.
const ENDLESS: Duration = Duration::from_secs(120);

/// No source supplies the snapshot. What was fetched is on the disk for the next attempt.
#[derive(Debug, thiserror::Error)]
#[error("no peer supplies a snapshot that verifies against this mirror's identity")]
pub struct Unavailable;

/// A mirror's means of fetching snapshots.
pub struct Swarm {
    pub network: Arc<dyn Network>,
    pub anchor: Anchor,
    pub stock: Stock,
    pub shunned: Shunned,
    pub cache: Cache,
}

/// Where a snapshot's bytes came from.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub disk: u64,
    pub mirrors: u64,
    pub replicas: u64,
    /// Pieces that had come from another source by then.
    pub twice: u64,
}

/// All of a snapshot's pieces.
#[derive(Default)]
pub struct Fetched {
    pub pieces: Vec<Piece>,
    pub tally: Tally,
}

/// One fetch in progress. Dropping it closes its streams.
pub struct Fetch<'a> {
    swarm: &'a Swarm,
    position: &'a Position,
    links: Fetcher,
    chosen: watch::Sender<Option<Arc<HeldSnapshot>>>,
    events: mpsc::Receiver<(SourceId, Event)>,
    tasks: JoinSet<()>,
    /// Permits to be connected to a neighbour.
    active: Arc<Semaphore>,
    /// When the last piece arrived, or the grace at the start ends.
    fed: watch::Sender<Instant>,
    fetched: Fetched,
    calls_neighbours: bool,
    calls_replicas: bool,
}

impl Swarm {
    /// Begins to connect to the neighbours. For the length of `grace` it turns to nobody else.
    pub fn fetch<'a>(&'a self, position: &'a Position, grace: Duration) -> Fetch<'a> {
        let (events, received) = mpsc::channel(32);
        let chosen = watch::Sender::new(None);
        let mut fetch = Fetch {
            swarm: self,
            position,
            links: Fetcher {
                identity: self.anchor.fingerprint(),
                network: self.network.clone(),
                events,
                chosen: chosen.subscribe(),
            },
            chosen,
            events: received,
            tasks: JoinSet::new(),
            active: Arc::new(Semaphore::new(ACTIVE_NEIGHBOURS)),
            fed: watch::Sender::new(Instant::now() + grace),
            fetched: Fetched::default(),
            calls_neighbours: false,
            calls_replicas: false,
        };
        for (index, neighbour) in position.neighbours.iter().enumerate() {
            fetch.keep_linked(SourceId::Mirror(index), neighbour);
        }
        fetch
    }
}

impl Fetch<'_> {
    /// Waits for an offer that verifies and is not older than `floor`.
    pub async fn choose(&mut self, floor: Seqno) -> Result<Verified, Unavailable> {
        let began = Instant::now();
        let mut from_replicas: BTreeMap<usize, Verified> = BTreeMap::new();
        let mut longest_wait = EARLIER_REPLICA_AT_MOST;
        let mut absent = BTreeSet::new();
        // If a replica has nothing so new, the floor is to blame, and another introduction mends it.
        let mut longest = HOPELESS;
        while self.hunger() < longest || !from_replicas.is_empty() {
            match self.next_event().await {
                Some((id, Event::Offered(offer))) => match (id, self.verify(offer, floor)) {
                    (SourceId::Mirror(_), Some(verified)) => return Ok(verified),
                    (SourceId::Replica(index), Some(verified)) => {
                        from_replicas.insert(index, verified);
                    }
                    (SourceId::Replica(_), None) => {
                        absent.insert(id);
                        longest = HUNGRY;
                    }
                    (SourceId::Mirror(_), None) => drop(absent.insert(id)),
                },
                Some((id, Event::Lost)) => drop(absent.insert(id)),
                _ => {}
            }
            let replicas = self.position.replicas.len();
            let is_heard = |index: &usize| {
                from_replicas.contains_key(index) || absent.contains(&SourceId::Replica(*index))
            };
            if (0..replicas).filter(is_heard).count() >= kedge_trust::majority(replicas) {
                longest_wait = longest_wait.min(EARLIER_REPLICA + began.elapsed() * 3);
            }
            if let Some(first) = from_replicas.first_entry() {
                let none_earlier =
                    (0..*first.key()).all(|index| absent.contains(&SourceId::Replica(index)));
                if none_earlier || began.elapsed() > longest_wait {
                    return Ok(first.remove());
                }
            }
        }
        Err(Unavailable)
    }

    /// Fetches every piece of `held_snapshot` that the disk lacks, and serves it meanwhile.
    pub async fn complete(
        mut self,
        held_snapshot: &Arc<HeldSnapshot>,
    ) -> Result<Fetched, Unavailable> {
        self.swarm.stock.add(held_snapshot.clone());
        // A neighbour that comes late is offered this one too, although the mirror has gone on.
        self.swarm.stock.hold(held_snapshot.seqno()).await;
        self.chosen.send_replace(Some(held_snapshot.clone()));
        let share = Share::new(self.position.place, self.position.fleet.min(GATEWAYS));
        let mut picker = Picker::new(
            held_snapshot
                .outline()
                .pieces
                .iter()
                .map(|piece| piece.size.into()),
            share,
            chance::random().random(),
            Instant::now(),
        );
        let (stored, mut from_disk) = self.swarm.cache.read(held_snapshot).await;
        stored.into_iter().for_each(|number| picker.reserve(number));
        let mut requests = BTreeMap::new();
        while !picker.is_complete() {
            tokio::select! {
                Some((number, read)) = from_disk.recv() => match read {
                    Some(piece) => self.accept(&mut picker, held_snapshot, None, piece),
                    None => picker.release(number),
                },
                event = self.next_event() => match event {
                    Some((id, Event::Joined(sender))) => drop(requests.insert(id, sender)),
                    Some((id, Event::Has(pieces))) => {
                        picker.offered(id, &pieces, Instant::now());
                        self.shed(&picker, held_snapshot, &pieces);
                    }
                    Some((id, Event::Piece(piece))) => self.accept(&mut picker, held_snapshot, Some(id), piece),
                    Some((id, Event::Lost)) => picker.lost(id),
                    Some((_, Event::Offered(_))) | None => {}
                },
            }
            for (id, number) in picker.requests(Instant::now()) {
                // A link that has just failed reports its loss next.
                let _ = requests[&id].send(number);
            }
            if self.hunger() > if picker.is_owed() { ENDLESS } else { HOPELESS } {
                self.swarm.stock.remove(held_snapshot.seqno());
                return Err(Unavailable);
            }
        }
        Ok(self.fetched)
    }

    fn accept(
        &mut self,
        picker: &mut Picker,
        held_snapshot: &Arc<HeldSnapshot>,
        from: Option<SourceId>,
        piece: Checked,
    ) {
        let number = piece.number();
        let new = picker.received(from, number, Instant::now());
        let tally = &mut self.fetched.tally;
        *match from {
            _ if !new => &mut tally.twice,
            None => &mut tally.disk,
            Some(SourceId::Mirror(_)) => &mut tally.mirrors,
            Some(SourceId::Replica(_)) => &mut tally.replicas,
        } += held_snapshot.size(number).unwrap_or(0);
        if new {
            if from.is_some() {
                self.swarm.cache.write(&piece);
            }
            self.fetched.pieces.push(held_snapshot.insert(piece));
            self.fed.send_replace(Instant::now());
            self.shed(picker, held_snapshot, &[number]);
        }
    }

    /// Frees the packed copies of those `pieces` that the neighbours all have. A mirror that is
    /// slower than they are thus keeps none, and touches that much less new memory.
    fn shed(&self, picker: &Picker, held_snapshot: &HeldSnapshot, pieces: &[PieceNumber]) {
        let neighbours = ACTIVE_NEIGHBOURS.min(self.position.neighbours.len());
        pieces
            .iter()
            .filter(|&&number| picker.holders(number) >= neighbours)
            .for_each(|&number| held_snapshot.shed(number));
    }

    fn verify(&self, offer: Offer, floor: Seqno) -> Option<Verified> {
        (!self.swarm.shunned.has(&offer.receipt)).then_some(())?;
        let verified = Verified::check(offer, &self.swarm.anchor);
        let verified =
            verified.inspect_err(|error| tracing::warn!("an offered snapshot is refused: {error}"));
        verified
            .ok()
            .filter(|verified| verified.held_snapshot.seqno() >= floor)
    }

    fn hunger(&self) -> Duration {
        self.fed.borrow().elapsed()
    }

    /// The next event, or `None` at a tick. Hunger brings in more sources.
    async fn next_event(&mut self) -> Option<(SourceId, Event)> {
        if !self.calls_neighbours && self.hunger() > HUNGRY {
            self.calls_neighbours = true;
            self.active.add_permits(self.position.neighbours.len());
        }
        if !self.calls_replicas && self.hunger() >= self.deference() {
            self.calls_replicas = true;
            for (index, replica) in self.position.replicas.iter().enumerate() {
                self.keep_linked(SourceId::Replica(index), replica);
            }
        }
        timeout(TICK, self.events.recv()).await.ok().flatten()
    }

    /// How long this mirror goes hungry before it troubles the replicas. Each doubling of the
    /// fleet waits a second longer, so a few mirrors end a famine before the rest join in.
    fn deference(&self) -> Duration {
        match (self.position.place / GATEWAYS).checked_ilog2() {
            None => Duration::ZERO,
            Some(doublings) => HUNGRY + Duration::from_secs(1 + u64::from(doublings)),
        }
    }

    /// Reconnects to `peer` for as long as the fetch lasts, unless it lies.
    fn keep_linked(&mut self, id: SourceId, peer: &Member) {
        let (links, peer, fed) = (self.links.clone(), peer.clone(), self.fed.subscribe());
        let active = matches!(id, SourceId::Mirror(_)).then(|| self.active.clone());
        // Taken here, so that the nearest neighbours go first.
        let mut permit = active
            .clone()
            .and_then(|active| active.try_acquire_owned().ok());
        self.tasks.spawn(async move {
            let mut backoff = Backoff::up_to(HUNGRY);
            loop {
                if let (None, Some(active)) = (&permit, &active) {
                    permit = active.clone().acquire_owned().await.ok();
                }
                let insist = fed.borrow().elapsed() > HUNGRY;
                let error = links.run(id, &peer, insist).await;
                if is_lie(&error) {
                    return tracing::warn!("dropping {} as a source: {error}", peer.name);
                }
                tracing::debug!("no pieces from {}: {error}", peer.name);
                drop(permit.take());
                backoff.wait().await;
            }
        });
    }
}
