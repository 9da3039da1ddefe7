//! A mirror's life: fetch a snapshot, follow the ledger from it, and start again after a setback.
//!
//! A mirror that falls too far behind, or whose state goes wrong, starts a new round. That is
//! cheap, because it fetches only the pieces that its disk lacks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_books::{Executor, Member, State};
use kedge_protocol::Refusal;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Receipt, Seqno};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Mirror;
use super::backing::{Claim, PATIENCE};
use super::backoff::Backoff;
use super::host::Fleet;
use super::pieces::{Fetched, HeldSnapshot, Unavailable};
use super::position::Position;
use super::relay::{Backlog, Gone};
use super::wire::Introduction;

const LONGEST_GRACE: Duration = Duration::from_secs(8);
const ALARMS_KEPT: usize = 16;
/// How often a mirror saves its newest snapshot.
const SAVE_EVERY: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How far before a recovery's end a mirror's feed begins, unless its books end sooner. Mirrors stop
/// at slightly different seqnos, and with a common start each can feed any other.
const MARGIN: u64 = 1 << 14;
/// How long mirrors keep that much of the feed, for those that rejoin a little later.
const REJOINING: Duration = Duration::from_secs(30);

type Books = Arc<RwLock<Executor>>;
/// New books, their feed, and the receipt of any snapshot that was fetched for them.
type Started = (Executor, AbortOnDropHandle<Gone>, Option<(Bytes, Claim)>);

/// A recovery that the mirror has followed.
pub(super) struct Rejoining {
    pub anchor: Anchor,
    pub at: Instant,
    /// The last seqno before it.
    pub after: Seqno,
    pub replicas: Vec<Member>,
}

impl Rejoining {
    pub fn until(&self) -> Instant {
        self.at + REJOINING
    }
}

/// Why a round ended.
#[derive(Debug, thiserror::Error)]
pub(super) enum Setback {
    #[error(transparent)]
    NotIntroduced(#[from] Refusal),
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("this mirror fell too far behind the ledger, and is fetching a newer snapshot")]
    Behind,
    #[error("this mirror's state is wrong, and is being fetched again: {0}")]
    Diverged(String),
    #[error("the snapshot that this mirror fetched is forged, and is passed over: {0}")]
    Forged(String),
    #[error(
        "the feed has not brought the evidence of this mirror's snapshot, which is passed over"
    )]
    Unrecorded,
    #[error("the service's history lacks what this mirror executed, so it is starting again")]
    RolledBack,
}

impl Setback {
    pub fn diverged(cause: impl ToString) -> Self {
        Self::Diverged(cause.to_string())
    }
}

impl From<Gone> for Setback {
    fn from(_: Gone) -> Self {
        Self::Behind
    }
}

impl Mirror {
    pub(super) async fn live(self: Arc<Self>) {
        tokio::join!(
            self.go_round(),
            self.keep_checking(),
            self.keep_saving(),
            self.get_certified_soon(),
            self.keep_noting_contacts()
        );
    }

    async fn go_round(self: &Arc<Self>) {
        let mut backoff = Backoff::up_to(Duration::from_secs(3));
        let mut least = Seqno(0);
        for round in 0_u64.. {
            let Err(setback) = self.round(round == 0, least).await;
            // The books are the next identity's by now.
            if self.stopped.is_cancelled() {
                return;
            }
            // A replica that has just restarted may go on offering the snapshot that would not do.
            least = match (&setback, self.books.applied()) {
                (Setback::Behind, Some(applied)) => applied.seqno.next(),
                (Setback::Behind, None) => self.follower.end().next(),
                _ => Seqno(0),
            };
            self.books.close();
            *self.home.books.lock() = None;
            self.follower
                .relay
                .send_modify(|relayed| relayed.backlog = None);
            self.note(&setback);
            if matches!(setback, Setback::RolledBack) {
                self.swarm.stock.clear();
                (self.follower.relay).send_modify(|relayed| relayed.published = None);
            }
            if matches!(setback, Setback::Unavailable(_)) {
                // The introduction may be to blame.
                self.uplink.move_on();
            }
            backoff.wait().await;
        }
    }

    fn note(&self, setback: &Setback) {
        let mut mirror_status = self.mirror_status.lock();
        let message = setback.to_string();
        if mirror_status.message.as_ref() != Some(&message) {
            tracing::warn!("{message}");
        }
        if matches!(setback, Setback::Diverged(_) | Setback::Forged(_))
            && mirror_status.alarms.len() < ALARMS_KEPT
        {
            mirror_status.alarms.push(message.clone());
        }
        (mirror_status.current, mirror_status.has_trouble) = (false, true);
        mirror_status.message = Some(message);
    }

    /// Takes no snapshot from before `least`.
    async fn round(
        self: &Arc<Self>,
        first: bool,
        least: Seqno,
    ) -> Result<std::convert::Infallible, Setback> {
        let (books, following, fetched) = match self.go_on() {
            Some((books, following)) => (books, following, None),
            None => {
                let (executor, following, fetched) = self.start_afresh(first, least).await?;
                (Arc::new(RwLock::new(executor)), following, fetched)
            }
        };
        let receipt = self
            .swarm
            .stock
            .newest()
            .and_then(|newest| Receipt::from_bytes(&newest.offer().receipt).ok());
        let (epoch, claim) = (
            receipt.map(|it| it.epoch()),
            fetched.as_ref().map(|it| it.1),
        );
        let is_overdue = async {
            sleep(PATIENCE).await;
            claim.is_some() && !self.books.are_own()
        };
        let Err(setback) = tokio::select! {
            ended = self.keep_books(books, epoch, claim) => ended,
            true = is_overdue => Err(Setback::Unrecorded),
            _gone = following => Err(Setback::Behind),
            () = self.contradicted.notified() => Err(Setback::RolledBack),
        };
        if let Some((receipt, claim)) = fetched.filter(|_| !self.books.are_own()) {
            self.swarm.stock.remove(claim.evidence.seqno);
            if !matches!(setback, Setback::Behind | Setback::RolledBack) {
                self.swarm.shunned.add(receipt);
            }
        }
        Err(setback)
    }

    /// Goes on from the books that the mirror had before a recovery. It needs no introduction.
    fn go_on(self: &Arc<Self>) -> Option<(Books, AbortOnDropHandle<Gone>)> {
        let (rejoining, books) = (self.rejoining.as_ref()?, self.home.books.lock().clone()?);
        let (tip, directory) = {
            let executor = books.read();
            (executor.tip(), executor.state().directory().clone())
        };
        let fleet = Fleet::listed(&self.key, directory, Some(rejoining.replicas.clone()))?;
        self.fleet.send_replace(Some(fleet));
        tracing::info!("going on from seqno {tip}");
        let from = Seqno(rejoining.after.0.saturating_sub(MARGIN)).min(tip);
        Some((books, self.follow_from(from)))
    }

    async fn start_afresh(self: &Arc<Self>, first: bool, least: Seqno) -> Result<Started, Setback> {
        // Dead addresses would delay the introduction. They are tried again in later rounds.
        let peers = match self.rejoining.as_ref().filter(|_| first) {
            Some(rejoining) => rejoining.replicas.clone(),
            None => self.home.contacts.to_ask(first),
        };
        let asked = Instant::now();
        match self.introduce(&peers).await {
            Ok(mut introduction) => {
                introduction.floor = introduction.floor.map(|floor| floor.max(least));
                self.join(introduction, asked.elapsed()).await
            }
            Err(refusal) if first => {
                self.mirror_status.lock().has_trouble = true;
                let (executor, following) = self.resume_alone().await.ok_or(refusal)?;
                Ok((executor, following, None))
            }
            Err(refusal) => Err(refusal.into()),
        }
    }

    pub(super) async fn introduce(&self, peers: &[Member]) -> Result<Introduction, Refusal> {
        let spki = self.home.setup.spki.clone();
        let (from, introduction) = self.uplink.introduce(peers, spki).await?;
        if let Some(certificate) = &introduction.certificate {
            self.certify(from, certificate.clone());
        }
        Ok(introduction)
    }

    /// After a recovery, banks may be waiting to hear from this mirror where the service has gone.
    async fn get_certified_soon(&self) {
        let mut backoff = Backoff::up_to(Duration::from_secs(2));
        while let Some(rejoining) = self.rejoining.as_ref().filter(|_| self.is_rejoining())
            && self.mirror_status.lock().certified_by.is_none()
            && !self.get_certified(&rejoining.replicas).await
        {
            backoff.wait().await;
        }
    }

    pub(super) async fn get_certified(&self, replicas: &[Member]) -> bool {
        let issued = self.uplink.certify(replicas, &self.home.setup.spki).await;
        issued
            .map(|(from, issued)| self.certify(from, issued))
            .is_some()
    }

    /// Fetches a snapshot, while the feed from its seqno on gathers in the backlog.
    async fn join(
        self: &Arc<Self>,
        introduction: Introduction,
        took: Duration,
    ) -> Result<Started, Setback> {
        let position = Arc::new(introduction.position);
        self.fleet.send_replace(Some(Fleet::introduced(
            position.clone(),
            introduction.as_of,
        )));
        let Some(floor) = introduction.floor else {
            return Ok((
                Executor::new(State::empty()),
                self.follow_from(Seqno(0)),
                None,
            ));
        };
        self.mirror_status.lock().message = Some("fetching a snapshot".into());
        let began = Instant::now();
        // If connections are slow to start just now, opening more of them would make that worse.
        let mut fetch = self.swarm.fetch(&position, LONGEST_GRACE.min(took * 2));
        let verified = fetch.choose(floor).await?;
        let (seqno, chosen) = (verified.held_snapshot.seqno(), began.elapsed());
        let following = self.follow_from(seqno);
        let Fetched { pieces, tally } = fetch.complete(&verified.held_snapshot).await?;
        let fetched = began.elapsed();
        self.mirror_status.lock().message = Some("catching up with the ledger".into());
        let claimed = (
            verified.held_snapshot.offer().receipt.clone(),
            Claim::new(verified.evidence),
        );
        let state = offload(move || verified.load(pieces))
            .await
            .map_err(Setback::diverged)?;
        tracing::info!(%seqno, ?chosen, ?fetched, loaded = ?began.elapsed(), ?tally, "fetched a snapshot");
        Ok((
            offload(|| Executor::new(state)).await,
            following,
            Some(claimed),
        ))
    }

    /// With nobody to introduce it, a mirror starts from its own disk, so that it can serve others.
    /// It tries only in its first round: a snapshot that would not do then will not later.
    async fn resume_alone(self: &Arc<Self>) -> Option<(Executor, AbortOnDropHandle<Gone>)> {
        let (receipt, state) = self.swarm.cache.load(&self.swarm.anchor).await?;
        let listed = || Fleet::listed(&self.key, state.directory().clone(), None);
        let fleet = self.fleet_noted_since(&state).or_else(listed)?;
        self.fleet.send_replace(Some(fleet));
        self.swarm
            .stock
            .add(Arc::new(HeldSnapshot::of_state(receipt, state.clone())));
        let following = self.follow_from(state.seqno());
        Some((offload(|| Executor::new(state)).await, following))
    }

    /// The mirror's notes serve as its introduction if the replicas have changed since `state`.
    ///
    /// Every replica is replaced after the last snapshot, and then all nodes lose power. The
    /// snapshot names none that is left, and would even take the place of the notes.
    fn fleet_noted_since(&self, state: &State) -> Option<Fleet> {
        let replicas = self.home.contacts.replicas();
        let known = self.home.known.borrow().clone();
        let is_new = |noted| !state.directory().replicas().any(|listed| listed == noted);
        let has_changed = known.is_after(self.swarm.anchor.fingerprint(), state.seqno())
            && replicas.iter().any(is_new);
        let (_, as_of) = known.as_of.filter(|_| has_changed)?;
        let position = Position::of(&self.key, &known.mirrors, &replicas)?;
        Some(Fleet::introduced(Arc::new(position), as_of))
    }

    fn follow_from(self: &Arc<Self>, seqno: Seqno) -> AbortOnDropHandle<Gone> {
        self.follower.relay.send_modify(|relayed| {
            (relayed.backlog, relayed.revocation) = (Some(Backlog::after(seqno)), Seqno(0));
        });
        let mirror = self.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let position = || {
                mirror
                    .position_to_follow()
                    .expect("a round has a position before it follows")
            };
            mirror.follower.follow(&position).await
        }))
    }

    /// Spares a restart the fetch.
    async fn keep_saving(&self) {
        let mut saved = None;
        loop {
            sleep(LOOK_EVERY).await;
            let newest = self.swarm.stock.newest().filter(|it| it.is_complete());
            let newest = newest.filter(|_| self.books.are_own());
            if let Some(newest) = newest.filter(|it| Some(it.digest()) != saved) {
                let digest = newest.digest();
                if self.swarm.cache.save(newest).await {
                    saved = Some(digest);
                    sleep(SAVE_EVERY).await;
                }
            }
        }
    }
}
