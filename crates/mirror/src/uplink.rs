//! A mirror's calls: to be introduced to the fleet, to confirm a commit point, to read history.
//!
//! It keeps one connection, and moves to the next node when that fails. Mirrors start at different
//! nodes, so the load is even. A reply made under another identity is never used.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kedge_api::query::{Answer, HistoryQuery, Query};
use kedge_books::{Member, Principal};
use kedge_peer::{CallError, Dialer, Network, Race, Stream, Version};
use kedge_protocol::Refusal;
use kedge_trust::{Code, Fingerprint, Hash};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::roots::Point;
use super::wire::{self, Call, Introduction, Replied, Reply, StreamPurpose};

/// How long a node has to accept a connection before the next is tried as well.
const HEAD_START: Duration = Duration::from_secs(2);
/// The same just after a recovery, for the whole of a call that needs no work.
const HURRIED_HEAD_START: Duration = Duration::from_millis(250);
/// A replica may first have to load a snapshot.
const INTRODUCE_WITHIN: Duration = Duration::from_secs(6);
const CONFIRM_WITHIN: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_secs(20);
/// Nodes tried for a caller who is waiting.
const ATTEMPTS: usize = 3;

pub struct Uplink {
    network: Arc<dyn Network>,
    identity: Fingerprint,
    /// Spreads the fleet over the nodes.
    offset: usize,
    current: Mutex<Current>,
    /// Held while a connection is being made.
    connecting: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Current {
    caller: Option<Arc<Dialer<Call, Replied>>>,
    /// How many nodes the mirror has moved past.
    moves: usize,
    last_failure: Option<Instant>,
}

/// Hands over a stream that is already open, and opens any later ones for calls too.
struct ForCalls {
    network: Arc<dyn Network>,
    first: Mutex<Option<Stream>>,
}

#[async_trait]
impl Network for ForCalls {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let first = self.first.lock().take();
        match first {
            Some(stream) => Ok(stream),
            None => wire::open(&*self.network, peer, StreamPurpose::Calls).await,
        }
    }
}

impl Uplink {
    pub fn new(network: Arc<dyn Network>, identity: Fingerprint, me: &Fingerprint) -> Self {
        let offset = usize::from(u16::from_be_bytes([me.0[30], me.0[31]]));
        Self {
            network,
            identity,
            offset,
            current: Mutex::default(),
            connecting: tokio::sync::Mutex::default(),
        }
    }

    /// Asks each of `peers` in turn, which may be replicas or mirrors, and says who answered.
    pub async fn introduce(
        &self,
        peers: &[Member],
        spki: Vec<u8>,
    ) -> Result<(Fingerprint, Introduction), Refusal> {
        match self
            .call(
                peers,
                peers.len(),
                &Call::Introduce { spki },
                INTRODUCE_WITHIN,
            )
            .await?
        {
            (from, Reply::Introduction(introduction)) if introduction.position.is_plausible() => {
                Ok((from, *introduction))
            }
            _ => {
                self.move_on();
                Err(unexpected())
            }
        }
    }

    /// Asks `replicas` for a certificate, and keeps to the first that gives one. Just after a recovery
    /// some may be dark, and others take a connection long before they can answer.
    pub async fn certify(
        &self,
        replicas: &[Member],
        spki: &[u8],
    ) -> Option<(Fingerprint, Vec<u8>)> {
        let _turn = self.connecting.lock().await;
        let call = &Call::Certify { spki: spki.into() };
        let ask = |moves: usize| async move {
            let caller = self.dialer(&replicas[(self.offset + moves) % replicas.len()], None);
            (
                moves,
                timeout(CONFIRM_WITHIN, caller.call(call, CONFIRM_WITHIN)).await,
                caller,
            )
        };
        let (mut turns, mut race) = (0..replicas.len(), Race::new(HURRIED_HEAD_START));
        loop {
            let (moves, replied, caller) = race.next(|| turns.next().map(ask)).await?;
            if let Ok(Ok(Ok((identity, Reply::Certificate(certificate))))) = replied
                && identity == self.identity
            {
                let (key, mut current) = (caller.peer().key, self.current.lock());
                (current.moves, current.caller) = (moves, Some(caller));
                return Some((key, certificate));
            }
        }
    }

    fn dialer(&self, node: &Member, first: Option<Stream>) -> Arc<Dialer<Call, Replied>> {
        let (network, first) = (self.network.clone(), Mutex::new(first));
        Arc::new(Dialer::new(
            Arc::new(ForCalls { network, first }),
            node.clone(),
        ))
    }

    /// A commit point that covers everything acknowledged before the call.
    pub async fn confirm(&self, replicas: &[Member]) -> Result<Point, Refusal> {
        match self
            .call(replicas, ATTEMPTS, &Call::Confirm, CONFIRM_WITHIN)
            .await?
        {
            (_, Reply::Confirmed(seqno, root @ Some(_))) => Ok(Point { seqno, root }),
            _ => Err(unexpected()),
        }
    }

    pub async fn query(
        &self,
        replicas: &[Member],
        caller: Principal,
        mut query: Query,
    ) -> Result<Answer, Refusal> {
        // While a replica of release 0.5.0 serves, nothing in the ledger is signed.
        if let Query::History(HistoryQuery::AuthoredReceipt(seqno)) = query
            && let Ok(Version::V3) = self.caller(replicas, ATTEMPTS).await?.version().await
        {
            query = Query::History(HistoryQuery::Receipt(seqno));
        }
        match self
            .call(
                replicas,
                ATTEMPTS,
                &Call::Query(caller, query),
                ANSWER_WITHIN,
            )
            .await?
        {
            (_, Reply::Answer(answer)) => Ok(answer),
            _ => Err(unexpected()),
        }
    }

    /// The service's signed word that this mirror is admitted now.
    pub async fn admission(&self, replicas: &[Member], challenge: Hash) -> Result<Bytes, Refusal> {
        let call = Call::Admission(challenge);
        match self.call(replicas, 1, &call, ANSWER_WITHIN).await?.1 {
            Reply::Admission(signed) => Ok(signed),
            _ => Err(unexpected()),
        }
    }

    /// Makes the next call go to another node.
    pub fn move_on(&self) {
        let caller = self.current.lock().caller.clone();
        caller.inspect(|caller| self.give_up_on(caller));
    }

    async fn call(
        &self,
        nodes: &[Member],
        attempts: usize,
        call: &Call,
        idle_timeout: Duration,
    ) -> Result<(Fingerprint, Reply), Refusal> {
        let mut refusal = no_replica();
        for _ in 0..attempts.min(nodes.len()) {
            let caller = self.caller(nodes, attempts).await?;
            let name = &caller.peer().name;
            // An introduction may come from a mirror, which could trickle bytes without end.
            let replied = match call {
                Call::Introduce { .. } => timeout(idle_timeout, caller.call(call, idle_timeout))
                    .await
                    .unwrap_or(Err(CallError::NoReply)),
                _ => caller.call(call, idle_timeout).await,
            };
            let answered = replied.is_ok();
            if let Err(error) = &replied {
                tracing::info!("{name} does not answer: {error}");
            }
            refusal = match replied {
                Ok(Ok((identity, reply))) if identity == self.identity => {
                    return Ok((caller.peer().key, reply));
                }
                Ok(Ok((identity, _))) => Refusal::recovering(format!(
                    "{name} serves identity {identity}, and this mirror holds {}. After a recovery \
                     it follows by itself, or its status says why it needs the new certificate",
                    self.identity
                )),
                Ok(Err(refusal)) if refusal.is(Code::NotAdmitted) => not_listed(name),
                Ok(Err(refusal)) => refusal,
                Err(error) => no_answer(caller.peer(), error),
            };
            if answered && !self.is_worth_moving(call, &refusal) {
                break;
            }
            self.give_up_on(&caller);
        }
        Err(refusal)
    }

    /// The connection that is kept, or else one to the first of the next `tries` nodes to accept.
    async fn caller(
        &self,
        nodes: &[Member],
        tries: usize,
    ) -> Result<Arc<Dialer<Call, Replied>>, Refusal> {
        let _turn = self.connecting.lock().await;
        let (kept, from) = {
            let current = self.current.lock();
            (current.caller.clone(), current.moves)
        };
        if let Some(kept) = kept.filter(|kept| nodes.contains(kept.peer())) {
            return Ok(kept);
        }
        let open = |moves: usize| async move {
            let node = &nodes[(self.offset + moves) % nodes.len()];
            let opened = wire::open(&*self.network, node, StreamPurpose::Calls).await;
            (moves, node, opened)
        };
        let mut turns = from..from + tries.min(nodes.len());
        let mut race = Race::new(HEAD_START);
        let mut refusal = no_replica();
        while let Some((moves, node, opened)) = race.next(|| turns.next().map(open)).await {
            match opened {
                Ok(stream) => {
                    let mut current = self.current.lock();
                    current.moves = moves;
                    let caller = self.dialer(node, Some(stream));
                    return Ok(current.caller.insert(caller).clone());
                }
                Err(error) => refusal = no_answer(node, error),
            }
        }
        self.current.lock().moves = turns.end;
        Err(refusal)
    }

    fn give_up_on(&self, caller: &Arc<Dialer<Call, Replied>>) {
        let mut current = self.current.lock();
        if current
            .caller
            .take_if(|kept| Arc::ptr_eq(kept, caller))
            .is_some()
        {
            current.moves += 1;
            current.last_failure = Some(Instant::now());
        }
    }

    /// Whether to try another node after this refusal. In an election or a recovery none would
    /// answer, and a fleet that kept going round them would bury them in handshakes.
    ///
    /// No refusal of an introduction is final: it may come from a removed replica or a lying mirror.
    fn is_worth_moving(&self, call: &Call, refusal: &Refusal) -> bool {
        let about_the_node =
            [Code::Recovering, Code::CatchingUp, Code::NoLeader].contains(&refusal.code);
        let moved = self.current.lock().last_failure;
        let settled = moved.is_none_or(|at| at.elapsed() > CONFIRM_WITHIN);
        matches!(call, Call::Introduce { .. }) || (about_the_node && settled)
    }
}

fn no_replica() -> Refusal {
    Refusal::catching_up("this mirror knows of no replica; list some under `peers`")
}

fn no_answer(node: &Member, error: impl Display) -> Refusal {
    Refusal::catching_up(format!(
        "this mirror cannot reach the service: {} does not answer ({error}). `kedge status` says \
         whether the service is open; the mirror goes on by itself once it is",
        node.name
    ))
}

/// A replica that has no ledger yet lists nobody, so its refusal says nothing of this mirror's key.
fn not_listed(replica: &str) -> Refusal {
    Refusal::catching_up(format!(
        "{replica} has no ledger that lists this mirror. If the service is closed, the mirror goes \
         on by itself once it opens; if it is open, run `kedge mirror admit`"
    ))
}

fn unexpected() -> Refusal {
    Refusal::catching_up("a peer's reply does not fit the call")
}
