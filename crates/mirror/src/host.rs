//! What a mirror serves to other mirrors: pieces, the feed, and introductions.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Directory, Member};
use kedge_peer::{self as peer, Stream};
use kedge_protocol::Refusal;
use kedge_trust::{Fingerprint, Seqno};
use tokio::time::timeout;

use super::books::Applied;
use super::pieces::{self, Ungated};
use super::position::{ACTIVE_NEIGHBOURS, Position};
use super::relay::{self, Gone, RUN_BYTES, Run, Span, Supply};
use super::slots::Claim;
use super::wire::{self, Call, Feed, Introduction, Replied, Reply, StreamPurpose, Writer};
use super::{Mirror, admitted};

/// Room for every neighbour, stand-ins included.
const PIECE_SLOTS: usize = 2 * ACTIVE_NEIGHBOURS + 4;
const CALL_SLOTS: usize = 256;
/// In a storm a peer may come a moment before this mirror knows of it, or has a feed to give.
pub(super) const EARLY: Duration = Duration::from_secs(8);

/// What a mirror knows of the others.
#[derive(Clone)]
pub(super) struct Fleet {
    pub position: Arc<Position>,
    listing: Listing,
    /// The replicas of a recovery that the books have yet to reach.
    rostered: Option<Vec<Member>>,
}

#[derive(Clone)]
enum Listing {
    /// Only the peers in the position are known, as of this seqno.
    Introduced(Seqno),
    Own(Arc<Directory>),
}

impl Fleet {
    pub fn introduced(position: Arc<Position>, as_of: Seqno) -> Self {
        Self {
            position,
            listing: Listing::Introduced(as_of),
            rostered: None,
        }
    }

    /// `None` if `directory` does not list the mirror that holds `key`.
    pub fn listed(
        key: &Fingerprint,
        directory: Arc<Directory>,
        rostered: Option<Vec<Member>>,
    ) -> Option<Self> {
        let position = match &rostered {
            Some(replicas) => Position::of(key, directory.mirrors(), replicas),
            None => Position::in_directory(key, &directory),
        };
        Some(Self {
            position: Arc::new(position?),
            listing: Listing::Own(directory),
            rostered,
        })
    }

    /// Takes the books' directory as of `seqno`, unless the introduction was newer. Returns whether
    /// anything changed.
    fn learn(&mut self, applied: &Applied, seqno: Seqno) -> bool {
        let directory = &applied.directory;
        let has_reached = self.rostered.take_if(|_| applied.is_own()).is_some();
        match &self.listing {
            Listing::Introduced(as_of) if seqno < *as_of => return false,
            Listing::Own(known) if Arc::ptr_eq(known, directory) && !has_reached => return false,
            _ => self.listing = Listing::Own(directory.clone()),
        }
        let (key, rostered) = (&self.position.me.key, self.rostered.clone());
        if let Some(listed) = Self::listed(key, directory.clone(), rostered) {
            *self = listed;
        }
        true
    }

    pub(super) fn admitted(&self, key: &Fingerprint) -> Option<Member> {
        match &self.listing {
            Listing::Introduced(_) => self.position.dependant(key).cloned(),
            Listing::Own(directory) => admitted(directory, key),
        }
    }
}

/// A mirror that this one feeds.
struct Child<'a> {
    parent: &'a Mirror,
    key: Fingerprint,
}

impl Supply for Child<'_> {
    /// Runs are relayed before they are executed, but not while a revocation is among those.
    ///
    /// A mirror is paused while its child is revoked. It then receives the revocation, and all that
    /// was paid since, sooner than its books get there.
    async fn runs_after(&self, seqno: Seqno) -> Result<Vec<Run>, Gone> {
        let Mirror {
            follower,
            fleet,
            books,
            ..
        } = self.parent;
        let (runs, revocation) = {
            let relayed = follower.relay.borrow();
            (relayed.read(seqno, RUN_BYTES)?, relayed.revocation)
        };
        let Some(last) = runs.last() else {
            return Ok(runs);
        };
        let needed = revocation.min(Span::last(last));
        while needed > Seqno(0) && books.reached(needed).await.is_none() {
            books.opened().await;
        }
        let child = (fleet.borrow().as_ref()).and_then(|fleet| fleet.admitted(&self.key));
        child.map(|_| runs).ok_or(Gone)
    }
}

impl Mirror {
    pub(super) fn position(&self) -> Option<Arc<Position>> {
        self.fleet
            .borrow()
            .as_ref()
            .map(|fleet| fleet.position.clone())
    }

    /// Takes the mirror's own directory as of `seqno`.
    pub(super) fn learn(&self, applied: &Applied, seqno: Seqno) {
        self.fleet.send_if_modified(|fleet| {
            fleet
                .as_mut()
                .is_some_and(|fleet| fleet.learn(applied, seqno))
        });
    }

    /// The admitted mirror that holds `key`.
    pub(super) async fn admit(&self, key: &Fingerprint) -> io::Result<Member> {
        let mut fleet = self.fleet.subscribe();
        let known = timeout(EARLY, fleet.wait_for(Option::is_some)).await?;
        let peer = known.ok().and_then(|fleet| fleet.as_ref()?.admitted(key));
        peer.ok_or(io::ErrorKind::PermissionDenied.into())
    }

    /// Serves a stream from the holder of `key` for as long as that is an admitted mirror.
    pub(super) async fn host(
        self: &Arc<Self>,
        key: Fingerprint,
        opening: StreamPurpose,
        stream: Stream,
    ) -> io::Result<()> {
        let (peer, mut fleet) = (self.admit(&key).await?, self.fleet.subscribe());
        let admitted =
            |fleet: &Option<Fleet>| fleet.as_ref().and_then(|fleet| fleet.admitted(&key));
        tokio::select! {
            ended = self.serve(&peer, opening, stream) => ended,
            _revoked = fleet.wait_for(|fleet| admitted(fleet).is_none()) => Ok(()),
            () = self.stopped.cancelled() => Ok(()),
        }
    }

    async fn serve(
        self: &Arc<Self>,
        peer: &Member,
        opening: StreamPurpose,
        stream: Stream,
    ) -> io::Result<()> {
        match opening {
            opening if !opening.suits(&self.swarm.anchor.fingerprint()) => Ok(()),
            StreamPurpose::Calls => {
                let answer =
                    |call| std::future::ready(std::future::ready(self.answer(peer, &call)));
                self.call_slots
                    .serve(
                        peer,
                        CALL_SLOTS,
                        peer::serve(stream, wire::CALL_LIMITS, answer),
                    )
                    .await
            }
            StreamPurpose::Pieces { .. } => {
                let (reader, writer) = wire::split(stream, self.home.meter.clone());
                let serving = pieces::serve(reader, writer, &self.swarm.stock, &Ungated);
                self.piece_slots.serve(peer, PIECE_SLOTS, serving).await
            }
            StreamPurpose::Feed { after, .. } => {
                self.feed(peer, after, wire::split(stream, self.home.meter.clone()).1)
                    .await
            }
        }
    }

    async fn feed(&self, peer: &Member, after: Seqno, mut writer: Writer) -> io::Result<()> {
        let relay = &self.follower.relay;
        let _ = timeout(
            EARLY,
            relay
                .subscribe()
                .wait_for(|relayed| relayed.backlog.is_some()),
        )
        .await;
        if relay.borrow().read(after, 0).is_err() {
            return writer.send(&Feed::Gone).await;
        }
        let own = self
            .position()
            .is_some_and(|position| position.children.contains(peer));
        match self.feed_slots.take(
            peer,
            if own { Claim::Child } else { Claim::Stranger },
            relay::SLOTS,
        ) {
            Ok(slot) => {
                let (parent, key) = (self, peer.key);
                slot.while_held(relay::serve(writer, after, relay, &Child { parent, key }))
                    .await
            }
            Err(others) => writer.send(&Feed::Full(others)).await,
        }
    }

    /// A mirror with a directory can introduce others, so a restart does not hang on the replicas.
    fn answer(&self, peer: &Member, call: &Call) -> Replied {
        let refusal = || {
            Refusal::catching_up(format!(
                "{} is a mirror, and cannot answer that",
                self.home.setup.name
            ))
        };
        let (Call::Introduce { .. }, Some(applied)) = (call, self.books.applied()) else {
            return Err(refusal());
        };
        if self.is_rejoining() && self.swarm.stock.oldest().is_none() {
            return Err(refusal());
        }
        let introduction = Introduction {
            position: Position::in_directory(&peer.key, &applied.directory).ok_or_else(refusal)?,
            as_of: applied.seqno,
            floor: self.swarm.stock.floor(),
            certificate: None,
        };
        Ok((
            self.swarm.anchor.fingerprint(),
            Reply::Introduction(Box::new(introduction)),
        ))
    }
}
